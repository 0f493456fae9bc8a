//! The history of queries: the latest statements that have ended on this gateway.
//!
//! It is kept in memory, and is lost with the gateway. A feed sends thousands of statements a
//! second, and would push everything else out of one list at once. So there is a list for each
//! [`Class`], and a failed or slow statement stays until a thousand more of its kind have come.
//!
//! An entry costs one allocation and one short lock. Its plan is text that was written when the
//! plan was made, and that later statements with the same plan share.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use understudy_budget::uncounted;
use understudy_catalog::access::{Actor, RoleId};
use understudy_compiler::scope::Identity;
use understudy_placement::NodeId;
use understudy_query::Usage;
use understudy_values::SqlState;

const ENTRIES_OF_A_CLASS: usize = 1000;
const SLOW: Duration = Duration::from_secs(1);
/// For a statement's text, and for an error's message.
const MAX_TEXT_BYTES: usize = 2048;

/// Comes before a plan whose constants may be those of another statement.
const BORROWED_PLAN: &str = "Planned for an earlier statement of the same shape:";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Class {
    Query,
    /// A change of rows or of definitions.
    Change,
    Slow,
    Failed,
}

/// A statement that has just ended.
pub(super) struct Ending<'e> {
    pub identity: &'e Arc<Identity>,
    /// `None` for one such as `BEGIN` or `SET`, which is of interest only if it is slow or fails.
    pub class: Option<Class>,
    pub text: &'e str,
    /// In microseconds since 1970.
    pub began: i64,
    pub wait: Duration,
    pub usage: Option<Arc<Usage>>,
    /// The plan to show if `usage` has none, and whether its constants are sure to be right.
    pub plan: Option<(Arc<str>, bool)>,
    pub shows_own_plan: bool,
    pub failure: Option<(SqlState, &'e str)>,
}

struct Entry {
    identity: Arc<Identity>,
    text: Box<str>,
    began: i64,
    wait: Duration,
    usage: Option<Arc<Usage>>,
    plan: Option<(Arc<str>, bool)>,
    shows_own_plan: bool,
    failure: Option<(SqlState, Box<str>)>,
}

/// One entry of the history, as other nodes are told of it.
#[derive(Clone, Serialize, Deserialize)]
pub struct PastStatement {
    pub process_id: i32,
    pub gateway: NodeId,
    pub role: RoleId,
    /// In microseconds since 1970, by its gateway's clock.
    pub began: i64,
    /// Until its last row was sent, and its transaction had committed if that was its own.
    pub wait: Duration,
    /// `None` if it did not use the query engine, as on the keyed path.
    pub processor_time: Option<Duration>,
    /// The SQLSTATE and the message, if it failed.
    pub failure: Option<(SqlState, String)>,
    pub text: String,
    pub plan: Option<String>,
}

#[derive(Default)]
pub(super) struct History([Mutex<VecDeque<Arc<Entry>>>; 4]);

impl History {
    pub fn add(&self, ending: Ending<'_>) {
        let Ending { identity, class, text, began, wait, usage, plan, shows_own_plan, failure } =
            ending;
        let class = match class {
            _ if failure.is_some() => Class::Failed,
            _ if wait >= SLOW => Class::Slow,
            Some(class) => class,
            None => return,
        };
        let cut = |text: &str| Box::from(&text[..text.floor_char_boundary(MAX_TEXT_BYTES)]);
        // The entry outlasts the statement, so its session must not be charged for it.
        let _oldest = uncounted(|| {
            let (identity, text) = (identity.clone(), cut(text));
            let failure = failure.map(|(state, message)| (state, cut(message)));
            let entry = Arc::new(Entry {
                identity,
                text,
                began,
                wait,
                usage,
                plan,
                shows_own_plan,
                failure,
            });
            let mut entries = self.0[class as usize].lock();
            let oldest = (entries.len() == ENTRIES_OF_A_CLASS).then(|| entries.pop_front());
            entries.push_back(entry);
            oldest
        });
    }

    /// The latest statements of the users for whom `viewer` acts, up to `most` of each class.
    pub fn report(&self, gateway: NodeId, viewer: &Actor, most: usize) -> Vec<PastStatement> {
        let entries = self.0.iter().flat_map(|entries| {
            let latest = Vec::from_iter(entries.lock().iter().rev().cloned());
            latest.into_iter().filter(|entry| viewer.acts_for(&entry.identity.login)).take(most)
        });
        entries.map(|entry| entry.report(gateway)).collect()
    }
}

impl Entry {
    fn report(&self, gateway: NodeId) -> PastStatement {
        let own = self.usage.as_ref().filter(|_| self.shows_own_plan).and_then(|it| it.plan());
        let plan = match (own, &self.plan) {
            (Some(own), _) => Some(own.to_string()),
            (None, Some((shared, true))) => Some(shared.to_string()),
            (None, Some((shared, false))) => Some(format!("{BORROWED_PLAN}\n{shared}")),
            (None, None) => None,
        };
        PastStatement {
            process_id: self.identity.process_id,
            gateway,
            role: self.identity.login.clone(),
            began: self.began,
            wait: self.wait,
            processor_time: self.usage.as_ref().map(|usage| usage.processor_time()),
            failure: self.failure.as_ref().map(|(state, message)| (*state, message.to_string())),
            text: self.text.to_string(),
            plan,
        }
    }
}
