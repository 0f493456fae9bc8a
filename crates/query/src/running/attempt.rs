//! One try at a query: the fragments that it has planned, and the means to run them.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryFutureExt};
use parking_lot::Mutex;
use understudy_placement::{Layout, Timestamp};
use understudy_transaction::ReadView;

use super::admission::{Demand, Place, Queueing, Room};
use super::premises::Premises;
use super::routing::Share;
use super::spool::Spool;
use super::{Kept, Relay, Setbacks, direct, staged};
use crate::engine::{Gateway, Reuse, Tuning};
use crate::lanes::Lane;
use crate::node::Node;
use crate::operators::{Batches, Fragment, Gather, Operation, Plan, for_running, nodes_of};
use crate::transport::{FragmentId, Line, QueryId};

/// Rows for each worker to join, sort or group, from which a query counts as steady or as heavy.
const STEADY_WORK: f64 = 30_000.0;
const HEAVY_WORK: f64 = 2_000_000.0;

/// A worker with this many rows to read gets a task for each slice, and so several threads.
const ROWS_TO_SPLIT: f64 = 200_000.0;

const ROWS_TO_OUTLAST_QUICK: f64 = 100_000.0;

/// Streams between stages grow as the square of their tasks, so only small systems split theirs.
const MOST_SPLIT_TASKS: usize = 64;
const MOST_SPLIT_STAGE_TASKS: usize = 24;

/// Workers stop their tasks once this is dropped, even if nothing tells them to.
pub(crate) struct Attempt {
    pub(super) gateway: Arc<Gateway>,
    pub(super) line: Line,
    pub(super) setbacks: Setbacks,
    pub(super) view: ReadView,
    pub(super) premises: Premises,
    queueing: Queueing,
    layout: Arc<Layout>,
    reuse: Reuse,
    /// False for a plain `EXPLAIN`.
    executes: bool,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    fragments: FragmentId,
    work: f64,
    gathered: Vec<Fragment>,
    materializations: Vec<Plan>,
    admitted: Option<(Demand, Option<Place>)>,
}

impl Attempt {
    pub(super) fn new(
        gateway: Arc<Gateway>,
        view: ReadView,
        queueing: Queueing,
        reuse: Reuse,
        setbacks: Setbacks,
        executes: bool,
    ) -> Arc<Attempt> {
        let node = gateway.node.clone();
        let query = QueryId { gateway: node.host.node, number: node.host.random(), user: queueing.user };
        gateway.live.lock().insert(query);
        let (layout, progress) = (node.council.map().layout.clone(), Mutex::default());
        let line = Line { node, query, tally: Arc::default() };
        Arc::new(Attempt {
            gateway,
            line,
            setbacks,
            view,
            premises: Premises::default(),
            queueing,
            layout,
            reuse,
            executes,
            progress,
        })
    }

    pub fn node(&self) -> &Arc<Node> {
        &self.line.node
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn tuning(&self) -> &Tuning {
        &self.gateway.tuning
    }

    pub fn executes(&self) -> bool {
        self.executes
    }

    pub fn snapshot(&self) -> Timestamp {
        self.view.snapshot
    }

    pub fn spills_joins(&self) -> bool {
        self.setbacks.room > Room::Ample
    }

    pub fn may_reuse(&self) -> bool {
        self.reuse == Reuse::Allowed
    }

    /// What the gateway keeps, if this attempt may use it or add to it. One that has written sees rows of its own.
    pub fn kept(&self) -> Option<&Kept> {
        (self.may_reuse() && self.view.own.is_none() && !self.setbacks.wary).then_some(&*self.gateway.kept)
    }

    /// The kept rows of a plan. Nothing more comes out of this attempt unless they prove to be right.
    pub fn assume_kept(&self, fingerprint: u128) -> Option<Arc<Relay>> {
        let (relay, premise) = self.kept()?.get(fingerprint, self.view.snapshot)?;
        self.premises.assume(premise);
        Some(relay)
    }

    pub fn next_fragment(&self) -> FragmentId {
        let mut progress = self.progress.lock();
        progress.fragments += 1;
        progress.fragments
    }

    /// Notes a plan that was run first and materialized, for `EXPLAIN`.
    pub fn note_materialization(&self, plan: Plan) {
        self.progress.lock().materializations.push(plan);
    }

    pub(super) fn materializations(&self) -> Vec<Plan> {
        self.progress.lock().materializations.clone()
    }

    /// Notes that the plan joins, sorts, groups or moves about this many more rows.
    pub fn expect_work(&self, rows: f64) {
        self.progress.lock().work += rows;
    }

    /// The lane for work that cannot find its own, because it is spread over tasks that the library spawns.
    pub(super) fn expected_lane(&self) -> Lane {
        match self.progress.lock().work / self.layout.worker_count() as f64 {
            HEAVY_WORK.. => Lane::Heavy,
            STEADY_WORK.. => Lane::Steady,
            _ => Lane::Quick,
        }
    }

    /// The fragment, with what is known of it from earlier runs. This run is noted in its turn.
    pub(super) fn as_expected(&self, fragment: &Fragment) -> Fragment {
        self.progress.lock().gathered.push(fragment.clone());
        Fragment { rows: self.gateway.recall.rows_of(fragment), ..fragment.clone() }
    }

    /// Tasks that are sure to outlast the quick lane stay out of it. There they would all start at once, and for
    /// some milliseconds take every core from the commits and the short queries.
    pub(super) fn first_lane(&self, fragment: &Fragment) -> Lane {
        if fragment.rows / self.layout.worker_count() as f64 >= ROWS_TO_OUTLAST_QUICK {
            Lane::Steady
        } else {
            Lane::Quick
        }
    }

    fn demand_of(&self, plan: &Plan) -> Demand {
        let of_reading = |Gather { fragment, .. }: &Gather| {
            if self.gateway.recall.rows_of(fragment) / self.layout.worker_count() as f64
                >= ROWS_TO_OUTLAST_QUICK
            {
                Demand::Scanning
            } else if fragment.slices(&self.layout).len() == 1 {
                Demand::Negligible
            } else {
                Demand::Slight
            }
        };
        match self.expected_lane() {
            Lane::Quick if self.gateway.admission.limits(Demand::Slight) => {
                nodes_of(plan).filter_map(Gather::of).map(of_reading).max().unwrap_or(Demand::Negligible)
            }
            Lane::Quick => Demand::Negligible,
            Lane::Steady => Demand::Steady,
            Lane::Heavy | Lane::Bulk => Demand::Heavy,
        }
    }

    /// Starts a plan whose top runs at the gateway, once there is room for the work expected so far.
    pub async fn execute(self: &Arc<Self>, plan: &Plan) -> Result<Batches> {
        if !self.executes {
            return Ok(futures::stream::empty().boxed());
        }
        let carries = |gather: &Gather| direct::can_confirm(self, &gather.fragment);
        if !self.premises.are_confirmed() && !nodes_of(plan).filter_map(Gather::of).any(carries) {
            self.confirm().await?;
        }
        let demand = self.demand_of(plan);
        if self.progress.lock().admitted.as_ref().is_none_or(|(admitted, _)| *admitted < demand) {
            self.leave_admission();
            let place = self
                .gateway
                .admission
                .enter(&self.node().host, demand, self.setbacks.room, &self.queueing)
                .await;
            self.progress.lock().admitted = Some((demand, place));
        }
        let node = self.node();
        let batches =
            for_running(plan)?.execute(0, node.context(node.config().with_extension(self.clone())))?.boxed();
        Ok(if self.premises.are_confirmed() { batches } else { self.clone().once_confirmed(batches) })
    }

    pub(super) fn leave_admission(&self) {
        self.progress.lock().admitted = None;
    }

    pub fn gather(self: Arc<Self>, gather: &Gather, context: &Arc<TaskContext>) -> Result<Batches> {
        if self.is_direct(&gather.fragment) || self.is_wide() {
            direct::gather(&self, gather, context)
        } else if self.setbacks.holds_rows() {
            // Its tasks cannot be replaced singly, but at least they need not outlive a slow client.
            let spool = Spool::new(self.node().state().runtime_env());
            Ok(spool.fill(staged::gather(self, gather)?).try_flatten_stream().boxed())
        } else {
            staged::gather(self, gather)
        }
    }

    /// Whether there are too many workers for each to talk to all the others, or for the gateway to send each a table.
    pub fn is_wide(&self) -> bool {
        self.layout.worker_count() > self.tuning().most_narrow_workers && !self.tuning().always_staged
    }

    pub(super) fn is_direct(&self, fragment: &Fragment) -> bool {
        fragment.exchanges().next().is_none() && !self.tuning().always_staged
    }

    /// How many tasks share a fragment that takes in this many rows, if it visits every slice.
    pub fn tasks_for(&self, rows: f64, staged: bool) -> usize {
        let (workers, slices) = (self.layout.worker_count(), self.layout.slices().len());
        let most_split = if staged { MOST_SPLIT_STAGE_TASKS } else { MOST_SPLIT_TASKS };
        if rows / workers as f64 >= ROWS_TO_SPLIT && slices <= most_split { slices } else { workers }
    }

    /// A fragment's tasks. Between them they hold each of its slices once.
    pub(super) fn route(&self, fragment: &Fragment, staged: bool) -> Vec<Share> {
        let (node, map) = (self.node(), self.node().council.map());
        let most = self.tasks_for(fragment.rows, staged);
        let slices = fragment.slices(&self.layout);
        if slices.is_empty() {
            let count = ((fragment.rows / self.tuning().rows_per_task) as usize).clamp(1, most);
            return self
                .setbacks
                .pick(node, &map, count)
                .into_iter()
                .map(|worker| (worker, Vec::new()))
                .collect();
        }
        let shares = self.setbacks.share_out(node, &map, slices);
        let split = |(worker, slices): Share| slices.into_iter().map(move |slice| (worker, vec![slice]));
        if most > self.layout.worker_count() { shares.into_iter().flat_map(split).collect() } else { shares }
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        self.gateway.live.lock().remove(&self.line.query);
        let counts = self.line.tally.take();
        self.progress
            .get_mut()
            .gathered
            .iter()
            .for_each(|fragment| self.gateway.recall.note(fragment, &counts));
    }
}
