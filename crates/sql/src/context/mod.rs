//! The statement context: everything that a running statement may read or change.
//!
//! The session builds one for each statement, and passes it to a function in `statements`. It is a
//! plain record of references. Its few methods only combine its fields in the ways that most
//! statements need, and it knows nothing about any one kind of statement.

mod at_commit;
mod client;
mod memory;

use std::borrow::Cow;
use std::sync::Arc;

use datafusion::logical_expr::LogicalPlan;
use futures::StreamExt;
use understudy_catalog::Table;
use understudy_catalog::access::{changes_of_rules, lock_policy};
use understudy_catalog::error::failed;
use understudy_catalog::sequences::{Drawer, RowDraws};
use understudy_compiler::plan::PlanCache;
use understudy_compiler::query::Query;
use understudy_compiler::scope::{Dependencies, Scope};
use understudy_compiler::services::Services;
use understudy_query::{BoundPlan, Engine, Reuse, Tuning, UserId};
use understudy_rows::Filter;
use understudy_syntax::Parsed;
use understudy_syntax::variables::SESSION_USER;
use understudy_transaction::{BulkGrant, LockMode, ReadView, Transaction};
use understudy_values::{Context, Result, SqlState};

pub use at_commit::{Bound, Bounds, ForeignKeyCheck, Rewrite};
pub use client::ClientState;

use crate::results::Batches;

/// Borrows from the session for the length of one statement.
pub struct StatementContext<'s> {
    pub services: &'s Services,
    pub plans: &'s PlanCache,
    pub transaction: &'s mut Transaction,
    pub client: &'s mut ClientState,
    /// The time zone and the value of `now()` with which expressions are evaluated.
    pub evaluation: Context,
    /// Whether the client has seen nothing of the transaction, so that a statement which fails with
    /// `40001` is run again in a new one.
    pub can_restart: bool,
}

impl StatementContext<'_> {
    /// Lets any node write to the table in bulk, until the next statement.
    pub async fn bulk_grant(&mut self, table: &Table) -> Result<BulkGrant> {
        let mut grant = self.transaction.bulk_grant(&table.shape).await.map_err(failed)?;
        grant.tracks_keys &= table.row_id().is_none();
        Ok(grant)
    }

    /// Starts a new step of the transaction, which sees the changes of the steps before it.
    pub async fn next_statement(&mut self) -> Result<()> {
        self.transaction.next_statement().await.map_err(failed)
    }

    /// Takes on the roles that the variables name, and the rules of access that the gateway has
    /// heard of. This is done for every statement, so it does not matter how the variables got
    /// their values, and whatever is revoked ends at once.
    pub fn follow_access(&mut self) -> Result<()> {
        let (identity, definer) = (&self.client.identity, self.client.calls.definer.clone());
        let is_as_at_login = definer.is_none() && identity.is_as_at_login(&self.client.variables);
        if !(is_as_at_login && identity.is_administrator()) {
            self.transaction.follow_catalog(changes_of_rules);
        }
        if !is_as_at_login {
            // A reset would bring back a role that is the user's default.
            let hint = match self.client.variables.changed(SESSION_USER) {
                Some(name) if name != identity.login.name => {
                    "Use RESET SESSION AUTHORIZATION to go on as the user who logged in."
                }
                _ => "Use SET ROLE NONE to go on as the user who logged in.",
            };
            let new = identity.following(&self.client.variables, &self.scope());
            let new = new.map_err(|error| error.with_hint(hint))?;
            let new = definer.map(|role| new.as_definer(role)).unwrap_or(new);
            if new.role != identity.role {
                self.client.lock_policy = Some(lock_policy(new.role.clone()));
            }
            self.client.identity = Arc::new(new);
        }
        self.client.lock_policy.iter().for_each(|policy| self.transaction.restrict_locks(policy));
        Ok(())
    }

    /// Fails if a rule of access that a plan relies on has changed, and the gateway had not heard
    /// of that when the statement began. A transaction's first statement has just asked.
    pub async fn confirm_access(&mut self, plan: &Dependencies) -> Result<()> {
        if self.can_restart || self.client.identity.is_administrator() {
            return Ok(());
        }
        let heard = self.transaction.catalog().clone();
        self.services.council().timestamp().await.map_err(failed)?;
        self.transaction.follow_catalog(changes_of_rules);
        let newest = self.transaction.catalog();
        match plan.keys_of_rules().any(|key| heard.changed_later(key) != newest.changed_later(key))
        {
            true => Err(SqlState::SERIALIZATION_FAILURE
                .error("a concurrent transaction changed the privileges that the statement uses")),
            false => Ok(()),
        }
    }

    /// A new scope for resolving names. It does not see later changes to the catalog, even the
    /// transaction's own.
    pub fn scope(&self) -> Scope {
        Scope {
            services: self.services.clone(),
            catalog: self.transaction.catalog().clone(),
            moments: self.client.moments.clone(),
            identity: self.client.identity.clone(),
            environment: self.client.environment(),
            variables: self.client.variables.clone(),
            pending_settings: self.client.pending_settings.clone(),
            context: self.evaluation,
            notes: Default::default(),
            hidden_rows: self.client.activity.hidden_rows.clone(),
            view_path: None,
            keyless_table: None,
        }
    }

    /// The statement with its own tree, which is parsed now if it arrived with a shortcut.
    #[expect(clippy::disallowed_methods, reason = "this is a client's statement")]
    pub fn as_written<'p>(&mut self, statement: &'p Parsed) -> Result<Cow<'p, Parsed>> {
        if statement.shortcut.is_none() {
            return Ok(Cow::Borrowed(statement));
        }
        let written = self.plans.parse(&statement.text)?.swap_remove(0);
        self.client.memory.use_trees(written.bytes);
        Ok(Cow::Owned(written))
    }

    /// The query engine, configured with this session's settings and its user's queue.
    pub fn engine(&self) -> Engine {
        let is_forbidden = self.client.variables.is_on("forbid_result_reuse");
        let reuse = if is_forbidden { Reuse::Forbidden } else { Reuse::Allowed };
        let engine = match self.client.variables.changed("force_plan_shape") {
            Some("compiled") => &self.services.engine().tuned(Tuning::compiled()),
            Some("sifting") => &self.services.engine().tuned(Tuning::runtime_filters()),
            Some("exchanging") => &self.services.engine().tuned(Tuning::exchanging()),
            Some("relaying") => &self.services.engine().tuned(Tuning::relaying()),
            Some("spooling") => &self.services.engine().tuned(Tuning::spooling()),
            _ => self.services.engine(),
        };
        let queueing =
            self.client.activity.queueing.holding_locks(self.transaction.may_hold_locks());
        let queueing = queueing.noting(Some(self.client.activity.usage()));
        engine
            .watched(&queueing.of_user(UserId(self.client.identity.login.oid.0)))
            .with_reuse(reuse)
    }

    /// Fails in a read-only transaction, which may change only the rows of temporary tables. `what`
    /// names the statement in the error.
    pub fn refuse_if_read_only(&self, what: &str, table: Option<&Table>) -> Result<()> {
        if self.client.variables.is_on("transaction_read_only")
            && !table.is_some_and(|table| table.is_temporary)
        {
            let message = format!("cannot execute {what} in a read-only transaction");
            return Err(SqlState::READ_ONLY_SQL_TRANSACTION.error(message));
        }
        Ok(())
    }

    /// The same, and it also fails in a system that follows another's backups.
    pub fn may_write(&self, what: &str, table: Option<&Table>) -> Result<()> {
        self.refuse_if_read_only(what, table)?;
        understudy_catalog::refuse_on_follower(self.transaction.catalog(), what)
    }

    /// Starts a query at the transaction's snapshot, and returns its rows as they arrive.
    pub async fn stream(&mut self, query: &Query) -> Result<Batches> {
        let view = self.transaction.view(&query.reads).await.map_err(failed)?;
        Ok(self.stream_at(query.plan.clone().into(), view))
    }

    /// Starts a query whose reads the transaction has been told of, at the view that it gave.
    pub fn stream_at(&mut self, query: BoundPlan, view: ReadView) -> Batches {
        let rows = self.engine().run(query, view);
        self.client.memory.open_query(rows.budget());
        rows.boxed()
    }

    /// Fails a query in place of any batch with numbers that a sequence will give again. A cursor
    /// may never be read to its end, so one check there would not do. Without `only`, it
    /// answers for all that the session draws while it is open.
    pub fn with_draws_checked(&self, rows: Batches, only: Option<Drawer>) -> (Batches, RowDraws) {
        let draws = self.client.moments.draws.lock().follow(only);
        let draws = RowDraws { counters: self.services.counters().clone(), draws };
        let next = |(mut rows, draws): (Batches, RowDraws)| async move {
            let batch = rows.next().await.transpose()?;
            draws.check().await?;
            Ok(batch.map(|batch| (batch, (rows, draws))))
        };
        (futures::stream::try_unfold((rows, draws.clone()), next).boxed(), draws)
    }

    /// Locks all of a table's rows. A temporary table needs no lock, since no other session can use
    /// it.
    pub async fn lock_table(&mut self, table: &Table, mode: LockMode) -> Result<()> {
        if table.is_temporary {
            self.transaction.mark_private(table.shape.id);
            return Ok(());
        }
        if table.definition.query.is_some() {
            self.transaction.note_old_copy(table.shape.id);
        }
        self.transaction.lock_where(&table.shape, &Filter::default(), mode).await.map_err(failed)
    }

    /// Optimizes a plan that the statement has built for itself.
    pub async fn optimize(&self, plan: LogicalPlan) -> Result<Query> {
        let services = self.services.clone();
        self.services
            .on_planning_thread(move || Query::optimize(services.engine().state(), &plan))
            .await
    }
}
