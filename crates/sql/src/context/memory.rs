//! What a session holds of its gateway's memory.
//!
//! The connection's task runs under the session's [`Budget`], so whatever it allocates and keeps is
//! counted automatically: portals, variables, savepoints, locks and buffered writes. Two kinds of
//! thing are allocated elsewhere, and are added here. Trees and plans are shared through the cache,
//! and each session that keeps one is charged its whole size. A query has a budget of its own, and
//! counts for as long as a cursor or a portal keeps it open.

use std::sync::Arc;

use understudy_budget::{Budget, Charge, KeptBytes, Stopped};
use understudy_values::{Result, SqlState};

use crate::activity::Activity;

pub struct Memory {
    pub budget: Budget,
    /// The running statement's syntax trees, and below its plan. They count against the statement's
    /// limit, but not against what the session may keep between statements.
    trees: Option<Charge>,
    plan: Option<Charge>,
    queries: Vec<Budget>,
    kept: KeptBytes,
}

impl Memory {
    pub fn new(activity: &Activity) -> Memory {
        let (interrupt, termination) = (activity.interrupt.clone(), activity.termination.clone());
        let budget = Budget::watched(move |time_computing| match termination.is_cancelled() {
            true => Some(Stopped::Abandoned),
            false => interrupt.reason_to_stop(time_computing),
        });
        budget.share_threads_of(activity.identity.login.oid.0);
        Memory { budget, trees: None, plan: None, queries: Vec::new(), kept: KeptBytes::default() }
    }

    pub fn use_trees(&mut self, bytes: usize) {
        self.trees = Some(Charge::new(&self.budget, bytes));
    }

    pub fn use_plan(&mut self, bytes: usize) {
        self.plan = Some(Charge::new(&self.budget, bytes));
    }

    pub fn open_query(&mut self, query: Budget) {
        self.queries.push(query);
    }

    /// Counts `bytes` as kept until the result is dropped. Fails if the session may not keep them.
    pub fn keep(&mut self, bytes: usize) -> Result<Arc<Charge>> {
        let charge = Arc::new(Charge::new(&self.budget, bytes));
        self.check().map(|()| charge)
    }

    /// `54000` if the session keeps more than its share.
    pub fn check(&mut self) -> Result<()> {
        self.count();
        self.kept.check().map_err(|shortage| {
            SqlState::PROGRAM_LIMIT_EXCEEDED
                .error(shortage.to_string())
                .with_hint("Close prepared statements, portals or cursors, or end the transaction.")
        })
    }

    /// The session is waiting for its client.
    pub fn become_idle(&mut self) {
        (self.trees, self.plan) = (None, None);
        self.count();
    }

    pub fn counted_bytes(&self) -> usize {
        self.kept.bytes()
    }

    pub fn count(&mut self) {
        self.queries.retain(|query| !query.is_abandoned());
        self.queries.iter().for_each(Budget::set_kept);
        let of_statement: usize = self.trees.iter().chain(&self.plan).map(Charge::bytes).sum();
        let of_queries: usize = self.queries.iter().map(Budget::bytes).sum();
        self.kept.set(self.budget.bytes().saturating_sub(of_statement) + of_queries);
    }
}
