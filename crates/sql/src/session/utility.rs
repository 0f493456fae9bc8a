//! Utility statements: any other than a query, a change of rows or transaction control.

use std::time::Duration;

use datafusion::common::ScalarValue;
use futures::FutureExt;
use understudy_compiler::expression::{Arguments, Compiler, Inputs};
use understudy_parser::ast;
use understudy_syntax::variables::ROLE_VARIABLES;
use understudy_syntax::{Command, Discard, Name};
use understudy_values::{Result, ResultColumn, SqlError, SqlState, SqlType};

use super::run::Execution;
use super::{Prepared, Session};
use crate::activity::TransactionStatus;
use crate::results::{Rows, text_columns};
use crate::statements::{
    CopyIn, CopyOut, Response, current_plan, define, drop_temporary_relations, erase, explain,
    export, load, lock_tables, maintain, tables_to_erase,
};

/// The one column of `SHOW CREATE`.
pub(super) const CREATE_STATEMENT: &str = "create_statement";

impl Session {
    pub(super) async fn utility(&mut self, execution: &Execution<'_>) -> Result<Response> {
        let tag = match &*execution.statement.command {
            Command::Select { .. }
            | Command::Change(_)
            | Command::ModifyingWith(_)
            | Command::Control(_) => {
                unreachable!("these are run apart")
            }
            Command::Call(_) => return Err(SqlError::unsupported("EXECUTE of a CALL or a DO")),
            Command::Empty => return Ok(Response::Empty),
            Command::Define(definition) => {
                return define(&mut self.statement_context().await?, definition)
                    .await
                    .map(Response::Done);
            }
            Command::CopyFrom { table, columns, options } => {
                let options = &options.for_client(self.encoding())?;
                let copy =
                    CopyIn::start(&mut self.statement_context().await?, table, columns, options)?;
                return Ok(self.request.copy.insert(copy).response());
            }
            Command::CopyTo { source, options } => {
                let options = &options.for_client(self.encoding())?;
                let rows = self.rows_of(Execution::of(source)).await?;
                let time_zone = self.client.variables.time_zone;
                return CopyOut::new(self.services.clone(), rows, options, time_zone)
                    .map(Response::CopyOut);
            }
            Command::Load(statement) => {
                let count = load(&mut self.statement_context().await?, statement).boxed().await?;
                return Ok(Response::Done(format!("COPY {count}")));
            }
            Command::Export(statement) => {
                let count = export(&mut self.statement_context().await?, statement).boxed().await?;
                return Ok(Response::Done(format!("COPY {count}")));
            }
            Command::Explain { statement, options } => {
                if options.asks_for_detail {
                    self.client.notice(
                        "EXPLAIN has one level of detail, which has rows and times but no buffers"
                            .to_owned(),
                    );
                }
                let mut context = self.statement_context().await?;
                let own_plan = execution.prepared.and_then(Prepared::plan);
                let plan = current_plan(&mut context, statement, own_plan).await?;
                return explain(&mut context, statement, plan, execution.values, *options).await;
            }
            Command::Show(name) => {
                // `transaction_read_only` gets its value when a transaction begins.
                self.open()?;
                return self.show(name.as_deref()).map(Response::Rows);
            }
            Command::ShowCreate(kind, name) => {
                let text = self.statement_context().await?.scope().create_statement(*kind, name)?;
                let columns = text_columns(&[CREATE_STATEMENT]);
                return self
                    .client
                    .text_rows(columns, vec![vec![text]], "SHOW")
                    .map(Response::Rows);
            }
            Command::Execute { name, arguments } => {
                let prepared = self.named_statement(name)?;
                let values = self.arguments(name, arguments, prepared.parameter_types()).await?;
                if let Command::Control(_) | Command::Discard(_) | Command::Execute { .. } =
                    *prepared.parsed().command
                {
                    return Err(SqlError::unsupported("EXECUTE of this kind of statement"));
                }
                self.resume(&prepared);
                return self.dispatch(&prepared.with(&values)).await;
            }
            Command::Fetch { name, count, send: true } => return self.fetch(name, *count, "FETCH"),
            Command::Fetch { name, count, .. } => {
                return self.fetch(name, *count, "MOVE")?.drain().await.map(Response::Done);
            }
            Command::Declare { name, query, is_held } => {
                if !is_held {
                    self.expect_more_statements("DECLARE CURSOR")?;
                }
                let rows = self.rows_of(Execution { statement: query, ..*execution }).await?;
                self.declare(name, rows, *is_held).await.map(|()| "DECLARE CURSOR")?
            }
            Command::Close(name) => {
                self.close(name.as_deref())?;
                if name.is_none() {
                    // Every portal ends too.
                    self.note_ended(Default::default());
                }
                if name.is_some() { "CLOSE CURSOR" } else { "CLOSE CURSOR ALL" }
            }
            Command::Lock { tables, mode, never_waits } => {
                self.expect_more_statements("LOCK TABLE")?;
                let mut context = self.statement_context().await?;
                if *never_waits {
                    context.transaction.set_lock_timeout(Some(Duration::ZERO));
                }
                lock_tables(&mut context, tables, *mode).await.map(|()| "LOCK TABLE")?
            }
            Command::Maintain { tag, tables } => {
                maintain(&mut self.statement_context().await?, tables).await.map(|()| *tag)?
            }
            Command::Erase(tables) => self.erase(tables).await.map(|()| "VACUUM")?,
            Command::Set { name, .. } | Command::Reset(Some(name))
                if let Err(refusal) = self.client.calls.may_set(name) =>
            {
                return Err(refusal);
            }
            Command::Set { name, value, local } => {
                if let Some(value) = value.as_ref().filter(|_| ROLE_VARIABLES.contains(&&**name)) {
                    self.check_role(name, value).await?;
                }
                self.set(name, value.as_deref(), *local).map(|()| "SET")?
            }
            Command::Reset(Some(name)) => self.set(name, None, false).map(|()| "RESET")?,
            Command::Reset(None) => self.reset_all().map(|()| "RESET")?,
            Command::Prepare { name, types, statement } => {
                let prepared = self
                    .describe(statement, &types.iter().copied().map(Some).collect::<Vec<_>>())
                    .await?;
                self.name_statement(name, prepared).map(|()| "PREPARE")?
            }
            Command::Deallocate(Some(name)) => {
                self.named_statement(name)?;
                self.close_statement(name);
                "DEALLOCATE"
            }
            Command::Deallocate(None) => {
                self.statements.retain(|name, _| name.is_empty());
                "DEALLOCATE ALL"
            }
            Command::Unlisten => "UNLISTEN",
            Command::Discard(what) => self.discard(*what).await?,
        };
        Ok(Response::Done(tag.to_owned()))
    }

    async fn rows_of(&mut self, execution: Execution<'_>) -> Result<Rows> {
        match self.dispatch(&execution).await? {
            Response::Rows(rows) => Ok(rows),
            _ => Err(SqlError::unsupported("COPY of a statement that returns no rows")),
        }
    }

    pub(super) fn show(&self, name: Option<&str>) -> Result<Rows> {
        let variables = &self.client.variables;
        let Some(name) = name else {
            let (names, values): (Vec<_>, _) =
                variables.all().map(|(name, value)| (name.to_owned(), value.to_owned())).unzip();
            let descriptions = vec![String::new(); names.len()];
            let columns = text_columns(&["name", "setting", "description"]);
            return self.client.text_rows(columns, vec![names, values, descriptions], "SHOW");
        };
        let (name, value) = variables.get(name)?;
        self.client.text_rows(text_columns(&[name]), vec![vec![value.to_owned()]], "SHOW")
    }

    async fn arguments(
        &mut self,
        name: &str,
        written: &[ast::Expr],
        types: &[SqlType],
    ) -> Result<Vec<ScalarValue>> {
        if written.len() != types.len() {
            return Err(SqlError::syntax(format!(
                "wrong number of parameters for prepared statement \"{name}\""
            ))
            .with_detail(format!(
                "Expected {} parameters but got {}.",
                types.len(),
                written.len()
            )));
        }
        let scope = self.statement_context().await?.scope();
        scope.notes.lock().cannot_wait = true;
        let mut compiler = Compiler::new(&scope, &[]);
        let value = |((number, expr), &sql_type): ((usize, _), _)| {
            let compiled = compiler.compile(
                expr,
                &[],
                Some(&ResultColumn { name: format!("${number}"), sql_type }),
            )?;
            Ok(ScalarValue::try_from_array(
                &compiled.array(Inputs::Arrays(&[], 1), Arguments::none(scope.context))?,
                0,
            )?)
        };
        (1..).zip(written).zip(types).map(value).collect()
    }

    fn require_own_transaction(&self, what: &str) -> Result<()> {
        let is_alone =
            !self.request.is_script && self.open.as_ref().is_none_or(|it| it.is_unseen());
        if self.status() != TransactionStatus::Idle || !is_alone || self.client.calls.depth > 0 {
            let message = format!("{what} cannot run inside a transaction block");
            return Err(SqlState::ACTIVE_SQL_TRANSACTION.error(message));
        }
        Ok(())
    }

    /// `VACUUM FULL`. It waits for every older snapshot to end, and so must give up its own.
    async fn erase(&mut self, names: &[Name]) -> Result<()> {
        self.require_own_transaction("VACUUM FULL")?;
        let tables = tables_to_erase(&mut self.statement_context().await?, names)?;
        self.end_transaction(false, false).await?;
        erase(&self.services, &tables, self.client.variables.lock_timeout).await
    }

    async fn discard(&mut self, what: Discard) -> Result<&'static str> {
        if what == Discard::All {
            // It commits at once, and must not take other statements with it.
            self.require_own_transaction("DISCARD ALL")?;
            self.statements.retain(|name, _| name.is_empty());
            self.reset_all()?;
            ROLE_VARIABLES.iter().try_for_each(|name| self.set(name, None, false))?;
            self.held_cursors.clear();
            self.client.identity.advisory.iter().for_each(|locks| locks.release_those_of_session());
        }
        if matches!(what, Discard::All | Discard::Sequences) {
            std::mem::take(&mut *self.client.identity.last_values.lock());
        }
        if matches!(what, Discard::All | Discard::Temporary) && self.client.has_temporary_schema {
            drop_temporary_relations(&mut self.statement_context().await?)?;
        }
        Ok(match what {
            Discard::All => "DISCARD ALL",
            Discard::Sequences => "DISCARD SEQUENCES",
            Discard::Temporary => "DISCARD TEMP",
            // A plan is checked against the catalog each time that it is used, so none is ever
            // stale.
            Discard::Plans => "DISCARD PLANS",
        })
    }
}
