//! What the threads that run one scan share: the parts still to be read, and a top-N's best rows.
//!
//! It belongs to one run of a plan, so it is provided by the context and not kept in the plan.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use parking_lot::Mutex;
use understudy_placement::SliceId;
use understudy_storage::PartView;

use super::best::Leaders;
use super::scan::Parts;
use crate::environment::{Environment, provided};
use crate::physical::aggregates::grouping::distinct_bits::Bequests;
use crate::physical::{Operation, Plan, Scan};

#[derive(Default)]
pub(crate) struct Shared {
    /// The scan that it is for. Any other under the same context reads its parts by itself.
    scan: Option<Plan>,
    /// `None` until the scan has opened its views.
    pub(super) queue: Mutex<Option<Queue>>,
    pub(super) leaders: Mutex<Leaders>,
    /// Rows that stand for parts which have been left out of the queue.
    pub bundles: Mutex<Vec<RecordBatch>>,
    pub bitmaps: Bequests,
}

impl Shared {
    /// If `parts` are given, the scan reads only those.
    pub fn new(scan: &Plan, parts: Option<Parts>) -> Arc<Shared> {
        let queue = Mutex::new(parts.map(Queue::new));
        Arc::new(Shared { scan: Some(scan.clone()), queue, ..Shared::default() })
    }

    pub fn provide(self: &Arc<Self>, context: &TaskContext) -> Result<Arc<TaskContext>> {
        let config = context.session_config().clone().with_extension(self.clone());
        Ok(provided::<Environment>(context)?.context(config))
    }

    /// The one that the context has for this scan, or else a new one.
    pub(super) fn of(scan: &Scan, context: &TaskContext) -> Arc<Shared> {
        let is_ours = |shared: &Arc<Shared>| {
            shared.scan.as_ref().and_then(Scan::of).is_some_and(|it| std::ptr::eq(it, scan))
        };
        context.session_config().get_extension().filter(is_ours).unwrap_or_default()
    }

    /// The same, for the scan at the end of a pipeline.
    pub fn of_pipeline(mut plan: &Plan, context: &TaskContext) -> Arc<Shared> {
        while let Some(input) = plan.children().pop() {
            plan = input;
        }
        Scan::of(plan).map(|scan| Shared::of(scan, context)).unwrap_or_default()
    }
}

pub(super) struct Queue {
    parts: VecDeque<(SliceId, PartView)>,
    is_sorted: bool,
    /// How many of the first parts have been [given for prefetching](Self::next_to_prefetch).
    prefetched: usize,
    pub rows_taken: usize,
    pub rows_left: usize,
}

impl Queue {
    pub fn new(parts: Parts) -> Queue {
        let rows_left = parts.iter().map(|(_, part)| part.stored_rows()).sum();
        Queue { parts: parts.into(), is_sorted: false, prefetched: 0, rows_taken: 0, rows_left }
    }

    pub fn len(&self) -> usize {
        self.parts.len()
    }

    pub fn first(&self) -> Option<&PartView> {
        self.parts.front().map(|(_, part)| part)
    }

    pub fn take(&mut self) -> Option<(SliceId, PartView)> {
        let next = self.parts.pop_front()?;
        self.prefetched = self.prefetched.saturating_sub(1);
        self.rows_taken += next.1.stored_rows();
        self.rows_left -= next.1.stored_rows();
        Some(next)
    }

    /// Those of the next few parts that the disk has not yet been told of.
    pub fn next_to_prefetch(&mut self) -> Vec<PartView> {
        const AHEAD: usize = 3;
        let told = std::mem::replace(&mut self.prefetched, AHEAD);
        self.parts.iter().take(AHEAD).skip(told).map(|(_, part)| part.clone()).collect()
    }

    /// The first order that is asked for stays.
    pub fn sort<K: Ord>(&mut self, key: impl Fn(&PartView) -> K) {
        if !std::mem::replace(&mut self.is_sorted, true) {
            self.parts.make_contiguous().sort_by_cached_key(|(_, part)| key(part));
            self.prefetched = 0;
        }
    }

    /// With the smallest parts last, threads finish together.
    pub fn sort_for_threads(&mut self) {
        self.sort(|part| Reverse(part.stored_rows().checked_ilog2()));
    }
}
