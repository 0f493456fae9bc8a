//! What a session does for the body of a procedure: it runs each piece of SQL as a statement of its
//! own, with the procedure's variables as parameters.

use async_trait::async_trait;
use bytes::BytesMut;
use datafusion::common::ScalarValue;
use datafusion::logical_expr::lit;
use futures::{FutureExt, StreamExt};
use understudy_binder::assignment_cast;
use understudy_catalog::Body;
use understudy_compiler::expression::{Arguments, CompiledExpression, Compiler, Inputs};
use understudy_compiler::scope::{Dependencies, Environment, Scope};
use understudy_parser::{Variables, ast};
use understudy_procedures::{Datum, Declared, Host, Level, Outcome, Rows, Wanted};
use understudy_syntax::{Command, Control, Parsed, build};
use understudy_values::{
    ColumnEncoder, Format, Result, SqlError, SqlState, SqlType, checkpoint, round_column,
};

use super::Session;
use super::run::{Execution, Retries};
use crate::statements::{Response, declared};

/// An expression up to this long is compiled and computed on the session's own thread.
const MAX_COMPUTED_BYTES: usize = 1024;
/// That thread carries commits, and is given up after so many steps.
const STEPS_IN_A_TURN: u32 = 32;
/// The name of a block's savepoint. No statement can spell it.
const SUBTRANSACTION: &str = "\0";

pub(super) struct SessionHost<'s> {
    session: &'s mut Session,
    steps: u32,
}

pub(super) struct Statement {
    parsed: Parsed,
    /// False once it is known to need a plan.
    may_be_computed: bool,
    compiled: Option<Compiled>,
}

/// The only expression of a query, and what it was compiled for.
struct Compiled {
    expression: CompiledExpression,
    types: Vec<SqlType>,
    environment: Environment,
    dependencies: Dependencies,
    is_momentary: bool,
}

fn only_expression(statement: &Parsed) -> Option<&ast::Expr> {
    let Command::Select { query, lock: None, .. } = &*statement.command else { return None };
    let select = build::bare_body(query)?.as_select()?;
    let [ast::SelectItem::UnnamedExpr(expr)] = &select.projection[..] else { return None };
    let is_alone = select.from.is_empty() && select.selection.is_none() && query.order_by.is_none();
    (is_alone && build::is_plain(select)).then_some(expr)
}

impl Compiled {
    /// `None` if it has an effect, reads a table, or is in error.
    fn new(scope: &Scope, statement: &Parsed, types: Vec<SqlType>) -> Option<Compiled> {
        let mut compiler = Compiler::new(scope, &declared(&types));
        compiler.binder = compiler.binder.leaving_now_open();
        let expr = only_expression(statement)?;
        let expression = scope.with_waiting(false, || compiler.compile(expr, &[], None)).ok()?;
        let dependencies = scope.notes.lock().dependencies.clone();
        let is_plain = !dependencies.is_single_use
            && !dependencies.has_effects
            && compiler.binder.pause().is_zero()
            && !expression.sql_type.element().unwrap_or(expression.sql_type).is_alias();
        let (environment, is_momentary) =
            (scope.environment.clone(), compiler.binder.is_momentary());
        is_plain.then_some(Compiled { expression, types, environment, dependencies, is_momentary })
    }
}

impl<'s> SessionHost<'s> {
    pub fn new(session: &'s mut Session) -> SessionHost<'s> {
        SessionHost { session, steps: 0 }
    }

    async fn respond(&mut self, execution: Execution<'_>) -> Result<Response> {
        let session = &mut *self.session;
        match &*execution.statement.command {
            Command::Control(_) => {
                return Err(SqlError::unsupported("this transaction command in a procedure")
                    .with_hint("PL/pgSQL has COMMIT, ROLLBACK and blocks with EXCEPTION."));
            }
            Command::CopyFrom { .. } | Command::CopyTo { .. } => {
                return Err(SqlError::unsupported("COPY from or to the client in a procedure"));
            }
            Command::Define(_) => {
                let arguments = execution.types.iter().copied().zip(execution.values.to_vec());
                session.client.calls.arguments = arguments.collect();
            }
            _ => {}
        }
        session.client.memory.check()?;
        let response = session.attempt_until_told(execution, &mut Retries::default()).await;
        session.client.calls.arguments.clear();
        response
    }

    async fn control(&mut self, control: fn(String) -> Control) -> Result<()> {
        self.session.control(&control(SUBTRANSACTION.to_owned())).await.map(drop)
    }

    fn cast(&self, datum: Datum, to: SqlType) -> Result<Datum> {
        let context = self.session.context();
        let value = match assignment_cast(lit(datum.value.clone()), datum.sql_type, to, context) {
            Ok(cast) => understudy_functions::evaluate(&cast)
                .ok_or_else(|| SqlError::unsupported(format!("a variable of type {to}")))??,
            Err(error) if error.state == SqlState::DATATYPE_MISMATCH => {
                let text = self.show(&datum)?;
                understudy_values::decode(
                    text.as_deref().map(str::as_bytes),
                    to,
                    Format::Text,
                    context,
                )?
            }
            Err(error) => return Err(error),
        };
        Ok(Datum { value, sql_type: to })
    }
}

#[async_trait]
impl Host for SessionHost<'_> {
    type Statement = Statement;

    #[expect(clippy::disallowed_methods, reason = "these are a client's statements")]
    fn parse(&mut self, text: &str, variables: &mut Variables) -> Result<Vec<Statement>> {
        let may_be_computed = text.len() <= MAX_COMPUTED_BYTES;
        let statements = understudy_syntax::parse_in_procedure(text, variables)?.into_iter();
        Ok(statements.map(|parsed| Statement { parsed, may_be_computed, compiled: None }).collect())
    }

    fn limit(&self, statement: &mut Statement, rows: usize) {
        statement.parsed.limit_rows(rows);
    }

    fn compute(&mut self, query: &mut Statement, values: &[Datum]) -> Result<Option<Datum>> {
        if !query.may_be_computed {
            return Ok(None);
        }
        self.session.apply_pending_settings()?;
        let has_snapshot = self.session.open()?.has_snapshot();
        let (context, types) =
            (self.session.running_statement()?, values.iter().map(|it| it.sql_type));
        // Before the transaction has a snapshot, there is no catalog to look anything up in.
        let is_valid = |dependencies: &Dependencies| {
            dependencies.is_empty()
                || has_snapshot && dependencies.are_valid_in(context.transaction)
        };
        query.compiled.take_if(|it| {
            it.is_momentary
                || !types.clone().eq(it.types.iter().copied())
                || it.environment != context.client.environment()
                || has_snapshot && !is_valid(&it.dependencies)
        });
        if query.compiled.is_none() {
            let scope = context.scope();
            let scope = Scope { catalog: scope.catalog.detached(), ..scope };
            query.compiled = Compiled::new(&scope, &query.parsed, types.collect());
            query.may_be_computed = query.compiled.is_some() || !has_snapshot;
        }
        let Some(Compiled { expression, .. }) =
            query.compiled.as_ref().filter(|it| is_valid(&it.dependencies))
        else {
            return Ok(None);
        };
        let values = Vec::from_iter(values.iter().map(|datum| datum.value.clone()));
        let array = expression
            .array(Inputs::Arrays(&[], 1), Arguments::new(&values, context.evaluation))?;
        Ok(Some(Datum {
            value: ScalarValue::try_from_array(&array, 0)?,
            sql_type: expression.sql_type,
        }))
    }

    async fn run(
        &mut self,
        Statement { parsed, .. }: &mut Statement,
        values: &[Datum],
        wanted: Wanted,
        may_commit: bool,
    ) -> Result<Outcome> {
        self.session.apply_pending_settings()?;
        let (types, values): (Vec<_>, Vec<_>) =
            values.iter().map(|it| (it.sql_type, it.value.clone())).unzip();
        let execution = Execution { types: &types, values: &values, ..Execution::of(parsed) };
        let (response, outputs) = match &*parsed.command {
            Command::Call(call) => {
                let (response, outputs) =
                    Box::pin(self.session.call(call, &execution, may_commit)).await?;
                (response, Some(outputs))
            }
            _ => (Box::pin(self.respond(execution)).await?, None),
        };
        let outcome =
            Outcome { is_change: parsed.command.change().is_some(), outputs, ..Outcome::default() };
        let mut rows = match response {
            Response::Rows(rows) => rows,
            Response::Done(tag) => {
                let count = tag.rsplit(' ').next().and_then(|last| last.parse().ok());
                return Ok(Outcome { count: count.unwrap_or_default(), ..outcome });
            }
            _ => return Ok(outcome),
        };
        let interrupt = self.session.client.interrupt.clone();
        let spooled = match wanted {
            Wanted::Later => Some(Box::pin(interrupt.guard(self.session.spool(&mut rows))).await?),
            Wanted::AtOnce => None,
        };
        let columns = rows.columns.clone();
        let batches = futures::stream::try_unfold((rows, spooled), |(mut rows, spooled)| async {
            Ok(rows.next().await?.map(|batch| (batch, (rows, spooled))))
        });
        Ok(Outcome { rows: Some(Rows { columns, batches: batches.boxed() }), ..outcome })
    }

    fn convert(&self, mut datum: Datum, to: Declared) -> Result<Datum> {
        let plain = to.sql_type.unconstrained();
        if datum.value.is_null() {
            return Ok(Datum::null(plain));
        }
        for step in [to.sql_type, plain] {
            if datum.sql_type != step {
                datum = self.cast(datum, step)?;
            }
        }
        if let Some(precision) = to.precision {
            datum.value = ScalarValue::try_from_array(
                &round_column(&datum.value.to_array()?, precision)?,
                0,
            )?;
        }
        Ok(datum)
    }

    fn show(&self, Datum { value, sql_type }: &Datum) -> Result<Option<String>> {
        if value.is_null() {
            return Ok(None);
        }
        let (mut text, zone) = (BytesMut::new(), self.session.client.variables.time_zone);
        ColumnEncoder::new(&value.to_array()?, *sql_type, Format::Text, zone)?.write(0, &mut text);
        Ok(Some(String::from_utf8_lossy(&text).into_owned()))
    }

    async fn columns_of(&mut self, table: &[String]) -> Result<Vec<(String, Declared)>> {
        let interrupt = self.session.client.interrupt.clone();
        let relation =
            interrupt.guard(self.session.statement_context()).await?.scope().require(table)?;
        Ok(match relation.body {
            Body::Table(table) => {
                let visible = table.columns.into_iter().filter(|column| !column.is_hidden());
                visible
                    .map(|it| {
                        (it.name, Declared { sql_type: it.sql_type, precision: it.precision })
                    })
                    .collect()
            }
            Body::View(view) => view.columns.into_iter().map(|it| (it.0, it.1.into())).collect(),
            _ => {
                let message = format!("\"{}\" has no row type", relation.name);
                return Err(SqlState::WRONG_OBJECT_TYPE.error(message));
            }
        })
    }

    fn type_named(&self, written: &str) -> Result<Option<Declared>> {
        match understudy_syntax::parse_type(written) {
            Ok((sql_type, precision)) => Ok(Some(Declared { sql_type, precision })),
            Err(error) if error.state == SqlState::UNDEFINED_OBJECT => Ok(None),
            Err(error) => Err(error),
        }
    }

    async fn notify(&mut self, level: Level, notice: SqlError) -> Result<()> {
        let (severity, silenced_by): (_, &[&str]) = match level {
            Level::Debug => ("DEBUG", &["log", "notice", "warning", "error"]),
            Level::Log => ("LOG", &["notice", "warning", "error"]),
            Level::Info => ("INFO", &[]),
            Level::Notice => ("NOTICE", &["warning", "error"]),
            Level::Warning => ("WARNING", &["error"]),
        };
        self.session.client.add_notice(severity, silenced_by, notice);
        self.pause().await
    }

    async fn save(&mut self) -> Result<()> {
        self.session.apply_pending_settings()?;
        self.control(Control::Savepoint).await
    }

    async fn release(&mut self, undoes: bool) -> Result<()> {
        if undoes {
            self.session.client.pending_settings.take();
            self.control(Control::RollbackTo).await?;
        }
        self.control(Control::Release).await
    }

    async fn end_transaction(&mut self, commits: bool, chains: bool) -> Result<()> {
        self.session.apply_pending_settings()?;
        self.session.end_transaction(commits, chains).await?;
        self.session.open().map(drop)
    }

    async fn pause(&mut self) -> Result<()> {
        checkpoint()?;
        self.steps += 1;
        let client = &mut self.session.client;
        if let Some(listener) = client.calls.listener.as_ref() {
            for notice in std::mem::take(&mut client.notices) {
                // A client that has gone is noticed elsewhere.
                client.interrupt.guard(listener.send(notice).map(|_| Ok(()))).await?;
            }
        }
        if self.steps.is_multiple_of(STEPS_IN_A_TURN) {
            client.interrupt.guard(tokio::task::yield_now().map(Ok)).await?;
        }
        Ok(())
    }
}
