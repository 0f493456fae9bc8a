//! Describing each kind of statement, and handing it to what runs it.

use std::sync::Arc;
use std::time::Duration;

use datafusion::common::ScalarValue;
use futures::FutureExt;
use understudy_parser::ast;
use understudy_values::{Result, ResultColumn, SqlError, SqlState, SqlType};

use super::{Prepared, Session};
use crate::activity::TransactionStatus;
use crate::context::StatementContext;
use crate::expression::{Arguments, Compiler, Inputs};
use crate::plan::Plan;
use crate::results::{Rows, text_columns};
use crate::statements::{
    BindPoint, CopyIn, CopyOut, Response, current_plan, define, describe_shape,
    drop_temporary_relations, execute, explain, explain_columns, export, find_plan, load,
    lock_tables, maintain, run_as_bound, run_generic,
};
use crate::syntax::{Command, Discard, Parsed};

/// The one column of `SHOW CREATE`.
const CREATE_STATEMENT: &str = "create_statement";

impl Session {
    /// Finds the types of a statement's parameters and results, which may require planning it.
    pub(super) async fn describe(
        &mut self,
        parsed: &Parsed,
        declared: &[Option<SqlType>],
    ) -> Result<Prepared> {
        let written;
        let parsed = match &parsed.lifted {
            None => parsed,
            Some(lifted) => {
                let mut context = self.statement_context().await?;
                if declared.is_empty()
                    && let Some((plan, _)) =
                        describe_shape(&mut context, lifted, (&[], &[])).await?
                {
                    return Ok(Prepared {
                        statement: parsed.clone(),
                        parameter_types: Arc::default(),
                        columns: plan.columns.clone(),
                        reads_rows: plan.reads_rows(),
                        gains_by_early_start: plan.gains_by_early_start(),
                        plan: None,
                        charge: None,
                        context: self.context(),
                    });
                }
                written = context.as_written(&parsed.text)?;
                &written
            }
        };
        let planned = match &*parsed.command {
            Command::Select { .. } | Command::Change(_) | Command::ModifyingWith(_) => Some(parsed),
            Command::Explain { statement: inner, .. } | Command::Declare { query: inner, .. } => {
                Some(inner)
            }
            Command::Templated(templated) => {
                return Box::pin(self.describe_templated(parsed, templated, declared)).await;
            }
            _ => None,
        };
        let plan = match planned {
            Some(statement) => {
                let mut context = self.statement_context().await?;
                let plan = find_plan(&mut context, statement, declared.to_vec(), None).await?;
                // A plan that lists the catalog is made again when it is run.
                context.transaction.dismiss_listing();
                Some(plan)
            }
            None => None,
        };
        let columns = match &*parsed.command {
            Command::Select { .. } | Command::Change(_) | Command::ModifyingWith(_) => {
                plan.as_ref().and_then(|plan| plan.columns.clone())
            }
            Command::Explain { options, .. } => Some(explain_columns(*options)),
            Command::Show(name) => Some(self.show(name.as_deref())?.columns),
            Command::ShowCreate(..) => Some(text_columns(&[CREATE_STATEMENT])),
            Command::Fetch { name, send: true, .. } => self.cursor_columns(name),
            Command::Execute { name, .. } => self.named_statement(name)?.columns,
            _ => None,
        };
        let parameter_types =
            plan.as_ref().map_or_else(Arc::default, |plan| plan.parameter_types.clone());
        if plan.is_none() && !declared.is_empty() {
            return Err(SqlError::unsupported("a parameter in this kind of statement"));
        }
        Ok(Prepared {
            statement: parsed.clone(),
            parameter_types,
            columns,
            reads_rows: plan.as_ref().is_some_and(|plan| plan.reads_rows()),
            gains_by_early_start: plan.as_ref().is_some_and(|plan| plan.gains_by_early_start()),
            plan,
            charge: None,
            context: self.context(),
        })
    }

    /// Runs a statement. `plan` is the one that it was prepared with, if it was prepared.
    pub(super) async fn dispatch(
        &mut self,
        parsed: &Parsed,
        plan: Option<&Arc<Plan>>,
        values: &[ScalarValue],
    ) -> Result<Response> {
        match &*parsed.command {
            Command::Select { .. } | Command::Change(_) | Command::ModifyingWith(_) => {
                let mut context = self.context_for(&parsed.command).await?;
                // A prepared statement needs its shape only if its own plan is not ready to run.
                let mode = context.client.variables.plan_cache_mode();
                let of_prepared = plan
                    .filter(|it| !it.is_ready())
                    .and_then(|_| context.plans.lift(&parsed.text, mode));
                let types = plan.map_or(&[][..], |plan| &plan.parameter_types);
                if let Some(lifted) = parsed.lifted.as_ref().or(of_prepared.as_ref())
                    && let Some(response) =
                        run_generic(&mut context, lifted, (types, values)).await?
                {
                    return Ok(response);
                }
                let written = parsed.lifted.as_ref().map(|it| context.as_written(&it.text));
                let written = written.transpose()?;
                let parsed = written.as_ref().unwrap_or(parsed);
                let plan = current_plan(&mut context, parsed, plan).await?;
                execute(&mut context, parsed, &plan, values).await
            }
            Command::Templated(templated) => Box::pin(self.run_templated(parsed, templated)).await,
            // Boxed, so that the futures of the common statements stay small.
            other => Box::pin(self.utility(other, plan, values)).await,
        }
    }

    /// Runs a query whose session has changed something since it was bound.
    pub(super) async fn dispatch_as_bound(
        &mut self,
        query: &Prepared,
        values: &[ScalarValue],
        point: &BindPoint,
    ) -> Result<Response> {
        let mut context = self.context_for(&query.statement.command).await?;
        run_as_bound(&mut context, &query.statement, (&query.parameter_types, values), point).await
    }

    async fn context_for(&mut self, command: &Command) -> Result<StatementContext<'_>> {
        let context = self.statement_context().await?;
        if let Command::Select { never_waits: true, .. } = command {
            context.transaction.set_lock_timeout(Some(Duration::ZERO));
        }
        Ok(context)
    }

    /// Runs any statement other than a query, a change of rows or transaction control.
    async fn utility(
        &mut self,
        command: &Command,
        plan: Option<&Arc<Plan>>,
        values: &[ScalarValue],
    ) -> Result<Response> {
        let tag = match command {
            Command::Select { .. }
            | Command::Change(_)
            | Command::Templated(_)
            | Command::ModifyingWith(_)
            | Command::Control(_) => {
                unreachable!("these are run apart")
            }
            Command::Empty => return Ok(Response::Empty),
            Command::Define(definition) => {
                return define(&mut self.statement_context().await?, definition)
                    .await
                    .map(Response::Done);
            }
            Command::CopyFrom { table, columns, options } => {
                let copy =
                    CopyIn::start(&mut self.statement_context().await?, table, columns, options)?;
                return Ok(self.copy.insert(copy).response());
            }
            Command::CopyTo { source, options } => {
                let rows = self.rows_of(source, None, &[]).await?;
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
                let plan = current_plan(&mut context, statement, plan).await?;
                return explain(&mut context, statement, &plan, values, *options).await;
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
                let values = self.arguments(name, arguments, &prepared.parameter_types).await?;
                if let Command::Control(_) | Command::Execute { .. } = *prepared.statement.command {
                    return Err(SqlError::unsupported("EXECUTE of this kind of statement"));
                }
                let plan = self.resume(&prepared);
                return self.dispatch(&prepared.statement, plan, &values).await;
            }
            Command::Fetch { name, count, send: true } => return self.fetch(name, *count, "FETCH"),
            Command::Fetch { name, count, .. } => {
                return self.fetch(name, *count, "MOVE")?.drain().await.map(Response::Done);
            }
            Command::Declare { name, query, is_held } => {
                if !is_held {
                    self.expect_more_statements("DECLARE CURSOR")?;
                }
                let rows = self.rows_of(query, plan, values).await?;
                self.declare(name, rows, *is_held).await.map(|()| "DECLARE CURSOR")?
            }
            Command::Close(name) => {
                self.close(name.as_deref())?;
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
            Command::Set { name, value, local } => {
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

    async fn rows_of(
        &mut self,
        statement: &Parsed,
        plan: Option<&Arc<Plan>>,
        values: &[ScalarValue],
    ) -> Result<Rows> {
        match self.dispatch(statement, plan, values).await? {
            Response::Rows(rows) => Ok(rows),
            _ => Err(SqlError::unsupported("COPY of a statement that returns no rows")),
        }
    }

    fn show(&self, name: Option<&str>) -> Result<Rows> {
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

    async fn discard(&mut self, what: Discard) -> Result<&'static str> {
        if what == Discard::All {
            if self.status() != TransactionStatus::Idle {
                return Err(SqlState::ACTIVE_SQL_TRANSACTION
                    .error("DISCARD ALL cannot run inside a transaction block"));
            }
            self.statements.retain(|name, _| name.is_empty());
            self.reset_all()?;
            self.held_cursors.clear();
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
