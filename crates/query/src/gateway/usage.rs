//! What the engine tells a statement's session about it, for the history of queries.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;

/// The most of a plan's text that is kept.
const MAX_PLAN_BYTES: usize = 8 << 10;

/// The processor time and the plan of one statement, which may run several queries.
#[derive(Debug, Default)]
pub struct Usage {
    processor_nanoseconds: AtomicU64,
    wants_plan: bool,
    plan: Mutex<Option<Arc<str>>>,
}

impl Usage {
    /// Writing a plan out would slow a short query, so unless the caller `wants_plan` that is done
    /// only for one that is expected to be long.
    pub fn new(wants_plan: bool) -> Usage {
        Usage { wants_plan, ..Usage::default() }
    }

    /// The time that the query engine's threads have spent on the statement, on all nodes. It goes
    /// on growing for a moment after the statement has been cancelled.
    pub fn processor_time(&self) -> Duration {
        Duration::from_nanos(self.processor_nanoseconds.load(Ordering::Relaxed))
    }

    /// The text of a plan, if one was written out. It is that of the statement's longest plan.
    pub fn plan(&self) -> Option<Arc<str>> {
        self.plan.lock().clone()
    }

    pub(super) fn add_processor_time(&self, time: Duration) {
        self.processor_nanoseconds.fetch_add(time.as_nanos() as u64, Ordering::Relaxed);
    }

    pub(super) fn wants_plan(&self) -> bool {
        self.wants_plan
    }

    /// A change also runs small queries, which check its constraints and return its rows.
    pub(super) fn note_plan(&self, text: &str) {
        let (text, plan) =
            (&text[..text.floor_char_boundary(MAX_PLAN_BYTES)], &mut *self.plan.lock());
        if plan.as_ref().is_none_or(|longest| longest.len() < text.len()) {
            *plan = Some(understudy_budget::uncounted(|| text.into()));
        }
    }
}
