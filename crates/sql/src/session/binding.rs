//! Checking, when a prepared statement is bound, that it still gives the columns that it was
//! described with. Drivers keep that description, and would put new values under the old names.

use understudy_syntax::Command;
use understudy_values::{Result, ResultColumn, SqlError, SqlState};

use super::{Prepared, Session};

const CHANGED_RESULT: &str = "cached plan must not change result type";

/// The error after which drivers prepare a statement again.
pub fn changed_result() -> SqlError {
    SqlState::FEATURE_NOT_SUPPORTED.error(CHANGED_RESULT)
}

pub fn is_changed_result(error: &SqlError) -> bool {
    error.state == SqlState::FEATURE_NOT_SUPPORTED && error.message == CHANGED_RESULT
}

/// All that a client is told of a column.
fn description(column: &ResultColumn) -> (&str, u32, i32) {
    (&column.name, column.sql_type.oid(), column.sql_type.typmod())
}

impl Session {
    /// Call this before decoding parameters. It fails if the session has no room for another
    /// portal, or if the statement's columns have changed. Gives the statement for the portal, in
    /// which a `FETCH` has the columns of the cursor that now has its name.
    pub async fn start_binding(&mut self, portal: &str, prepared: &Prepared) -> Result<Prepared> {
        self.activity().end_statement(&self.registry, None);
        let interrupt = self.start_statement(prepared.parsed())?;
        if !portal.is_empty() {
            self.client.memory.check()?;
        }
        match &*prepared.parsed().command {
            Command::Fetch { name, send: true, .. } => {
                return Ok(prepared.with_columns(self.cursor_columns(name)));
            }
            command if command.has_plan() && prepared.columns().is_some() => {
                interrupt.guard(Box::pin(self.ensure_same_result(prepared))).await?
            }
            _ => {}
        }
        Ok(prepared.clone())
    }

    async fn ensure_same_result(&mut self, prepared: &Prepared) -> Result<()> {
        let context = self.statement_context().await?;
        if prepared.described_by().is_some_and(|plan| {
            plan.environment == context.client.environment()
                && plan.dependencies.are_unchanged_in(context.transaction)
        }) {
            return Ok(());
        }
        self.resume(prepared);
        let declared = Vec::from_iter(prepared.parameter_types().iter().copied().map(Some));
        let anew = Box::pin(self.describe_for_client(prepared.parsed(), &declared)).await?;
        let [old, new] = [prepared, &anew].map(|it| it.columns().unwrap_or_default().iter());
        match old.map(description).eq(new.map(description)) {
            true => Ok(()),
            false => Box::pin(self.confirm(Err(changed_result()), false)).await,
        }
    }
}
