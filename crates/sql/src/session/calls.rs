//! `CALL` and `DO`: finding the body, and what surrounds its run.
//!
//! A call is never run again. Each of its statements is, on the terms of a client's own. A cancel
//! stops the statement that is running, and never drops the call, which may be in a commit.

use std::sync::Arc;

use arrow::array::RecordBatch;
use tokio::sync::mpsc;
use understudy_catalog::access::{RoleId, lock_policy};
use understudy_compiler::call::BoundCall;
use understudy_compiler::scope::Scope;
use understudy_procedures::{Datum, Language, Program};
use understudy_syntax::{Call, Command, Mode, Parsed};
use understudy_values::{Result, SqlError, SqlState, SqlType};

use super::Session;
use super::hosting::SessionHost;
use super::run::Execution;
use crate::activity::TransactionStatus;
use crate::results::{Notice, Tag, one_batch};
use crate::statements::{Response, check_syntax, declared, program_of};

/// Each takes room on the stack of a thread that carries commits.
const MAX_CALL_DEPTH: usize = 32;
/// A call waits for its client once so many of its notices are unsent.
const MAX_UNSENT_NOTICES: usize = 64;

/// A call's answer, and [which parameters](BoundCall::outputs) its columns are for.
pub(super) type Called = (Response, Vec<Option<usize>>);

impl Session {
    /// If the statement is a call, gives its notices as they are raised, until
    /// [`stop_listening`](Self::stop_listening).
    pub fn listen_to(&mut self, statement: &Parsed) -> Option<mpsc::Receiver<Notice>> {
        let Command::Call(_) = *statement.command else { return None };
        let (sender, receiver) = mpsc::channel(MAX_UNSENT_NOTICES);
        self.client.calls.listener = Some(sender);
        Some(receiver)
    }

    pub fn stop_listening(&mut self) {
        self.client.calls.listener = None;
    }

    pub(super) async fn call_for_client(
        &mut self,
        call: &Call,
        execution: &Execution<'_>,
    ) -> Result<Response> {
        let may_commit = self.status() == TransactionStatus::Idle && !self.request.is_script;
        let types = execution.prepared.map_or(&[][..], |prepared| prepared.parameter_types());
        let outcome = self.call(call, &Execution { types, ..*execution }, may_commit).await;
        self.end_statement(outcome.map(|(response, _)| response))
    }

    /// Binds a `CALL`, and has `then` go on with it on the same thread.
    pub(super) async fn bind_call<T: Send + 'static>(
        &mut self,
        statement: &Parsed,
        declared: Vec<Option<SqlType>>,
        then: impl FnOnce(BoundCall, &Scope) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (command, scope) = (statement.command.clone(), self.statement_context().await?.scope());
        let binding = move || match &*command {
            Command::Call(call) if let Call::Procedure { name, arguments } = &**call => {
                then(BoundCall::new(&scope, (name, arguments), &declared)?, &scope)
            }
            _ => Err(SqlError::internal("the statement is no CALL")),
        };
        self.services.on_planning_thread(binding).await
    }

    pub(super) async fn call(
        &mut self,
        call: &Call,
        execution: &Execution<'_>,
        may_commit: bool,
    ) -> Result<Called> {
        if self.client.calls.depth == MAX_CALL_DEPTH {
            let message = format!("calls can be nested at most {MAX_CALL_DEPTH} deep");
            return Err(SqlState::STATEMENT_TOO_COMPLEX.error(message));
        }
        let interrupt = self.client.interrupt.clone();
        if let Call::Block(body) = call {
            let body = body.clone();
            let reading = move || {
                let program = Program::read(
                    ("inline_code_block", "inline_code_block"),
                    Language::PlPgSql,
                    &[],
                    &body,
                )?;
                check_syntax(&program).map(|()| program)
            };
            let program = interrupt.guard(self.services.on_planning_thread(reading)).await?;
            self.run_body(&program, Vec::new(), may_commit).await?;
            return Ok((Response::Done("DO".to_owned()), Vec::new()));
        }
        let values = execution.values.to_vec();
        let prepare = move |bound: BoundCall, scope: &Scope| {
            let arguments = bound.arguments(&values, scope.context)?;
            Ok((program_of(&bound.procedure, &bound.signature)?, arguments, bound))
        };
        let binding = async {
            self.heed_revocations(&execution.statement.command);
            let bound =
                self.bind_call(execution.statement, declared(execution.types), prepare).await;
            self.confirm(bound, true).await
        };
        let (program, arguments, bound) = Box::pin(interrupt.guard(binding)).await?;
        let (procedure, before) = (&bound.procedure, self.client.variables.clone());
        let datum = |(value, sql_type)| Datum { value, sql_type };
        let types = procedure.parameters.iter().map(|parameter| parameter.sql_type);
        let arguments = arguments.into_iter().zip(types).map(datum).collect();

        // Neither a role nor a setting could be put back across the end of a transaction.
        let may_commit =
            may_commit && !procedure.is_security_definer && procedure.settings.is_empty();
        let mut inside = before.clone();
        procedure.settings.iter().try_for_each(|(name, value)| inside.set(name, value))?;
        self.client.variables = inside;
        let outer = procedure.is_security_definer.then(|| self.become_definer(bound.owner.clone()));
        let outcome = self.run_body(&program, arguments, may_commit).await;
        if let Some((definer, identity)) = outer {
            self.client.lock_policy = Some(lock_policy(identity.role.clone()));
            (self.client.calls.definer, self.client.identity) = (definer, identity);
        }
        procedure
            .settings
            .iter()
            .try_for_each(|(name, _)| self.client.variables.reset(name, &before))?;

        let results =
            outcome?.into_iter().zip(&procedure.parameters).filter(|it| it.1.mode != Mode::In);
        let Some(columns) = bound.columns() else {
            return Ok((Response::Done("CALL".to_owned()), Vec::new()));
        };
        let arrays =
            results.map(|(datum, _)| datum.value.to_array()).collect::<Result<Vec<_>, _>>()?;
        let batch = RecordBatch::try_from_iter(columns.iter().map(|it| &it.name).zip(arrays))?;
        let rows = self.client.rows(columns, one_batch(batch), Tag::Fixed("CALL".to_owned()));
        Ok((Response::Rows(rows), bound.outputs))
    }

    /// Gives the definer and the identity that the session had.
    fn become_definer(
        &mut self,
        owner: RoleId,
    ) -> (Option<RoleId>, Arc<understudy_compiler::scope::Identity>) {
        // The history would show its plans, with their constants, to the caller.
        self.activity().hidden_rows.mark();
        self.client.lock_policy = Some(lock_policy(owner.clone()));
        let identity = Arc::new(self.client.identity.as_definer(owner.clone()));
        (
            self.client.calls.definer.replace(owner),
            std::mem::replace(&mut self.client.identity, identity),
        )
    }

    async fn run_body(
        &mut self,
        program: &Program,
        arguments: Vec<Datum>,
        may_commit: bool,
    ) -> Result<Vec<Datum>> {
        self.open()?;
        self.client.calls.depth += 1;
        let outcome =
            understudy_procedures::run(program, &mut SessionHost::new(self), arguments, may_commit)
                .await;
        self.client.calls.depth -= 1;
        // They are made before the procedure's own settings are put back.
        outcome.and_then(|values| self.apply_pending_settings().map(|()| values))
    }
}
