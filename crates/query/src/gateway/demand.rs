//! Which class of [admission slot](super::admission) a plan needs.
//!
//! A shape that has proved [brief](super::costs) is a dashboard's, and is short whatever the
//! planner expects, unless that is a heavy use of memory or its tasks will not start in the quick
//! pool. One that has proved costly is large, however few rows it gives, and so is a new one that
//! must examine many.
//!
//! Otherwise the planner's estimate decides. It takes every value to be its column's most common
//! one, so a dashboard of a thousand rows may be estimated at a hundred thousand. A query that
//! would have to wait among the large ones therefore has its rows *counted*. It keeps its place in
//! their queue, takes a short slot, and asks each worker how many rows its scans give. If they
//! prove to be few, it runs in that slot.
//!
//! A count is a [bounded read](understudy_storage::Allowance) of no columns at the query's own
//! snapshot. So it costs a large query little, and a query that it lets in reads no more rows than
//! any other short one may.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use futures::future::FusedFuture;
use futures::{FutureExt, TryStreamExt};
use understudy_dispatch::{Division, MemoryMode, PriorityPool, Read, Scanned, Scatter};
use understudy_host::codec;
use understudy_operators::{
    Exchange, Fragment, GatewayBroadcast, Gather, Operation, Plan, Scan, is_light, nodes_of,
};
use understudy_values::SqlError;

use super::Attempt;
use super::admission::{AdmissionSlot, Application, Demand};
use super::attempt::STEADY_WORK;
use super::costs::Basis;
use super::groups::in_groups;
use super::pushback::{MAX_SCAN_BYTES, suits_gateway};
use super::small_tables::are_at_hand;

/// Light operators over no more rows than this are no work to speak of.
const LOOKUP_ROWS: f64 = 1024.0;
/// A large query that waits is judged again this often. It takes a new place if it proves to be
/// short, or so many times cheaper.
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
const MISJUDGED_BY: u32 = 3;

impl Attempt {
    pub(super) fn demand_of(&self, plan: &Plan) -> Demand {
        let layout = &self.context.layout;
        let is_brief = self.cost().is_brief && self.retry_state.memory_mode == MemoryMode::InMemory;
        let of_reading = |fragment: &Fragment| {
            // Its slot is held for as long as the workers' long work makes it wait.
            let starts_low = || self.first_pool(&self.as_expected(fragment)) > PriorityPool::Quick;
            if is_brief && !self.view.holds_locks && starts_low() {
                return Demand::Scanning;
            }
            let mut slices = fragment.slices(layout).len();
            if slices > 1 && are_at_hand(self, fragment, slices.min(layout.worker_count())) {
                slices = 1;
            }
            let workers = slices.clamp(1, layout.worker_count());
            let rows = if is_brief { 0.0 } else { self.rows_of(fragment) };
            match self.gateway.admission.demand_of_reading(rows, workers) {
                Demand::Short(_) if slices == 1 => Demand::Negligible,
                demand => demand,
            }
        };
        let work = self.context.expected_work() * self.share_of_work(plan);
        match self.pool_for(work) {
            // The work that has been noted is then that of the plan for which this is fetched.
            PriorityPool::Steady | PriorityPool::Heavy if is_lookup(plan) => {}
            PriorityPool::Quick => {}
            PriorityPool::Steady if is_brief => {}
            PriorityPool::Steady => return Demand::Steady,
            PriorityPool::Heavy | PriorityPool::Locking | PriorityPool::Bulk => {
                return Demand::Heavy;
            }
        }
        if self.examines_much(plan) {
            return Demand::Scanning;
        }
        fragments_of(plan).map(of_reading).max().unwrap_or(Demand::Negligible)
    }

    /// Whether the plan, which may be only a part of the query, is large for what it must examine.
    /// A holder of locks is not made to wait for that, since commits may be waiting for it.
    fn examines_much(&self, plan: &Plan) -> bool {
        let admission = &self.gateway.admission;
        if self.cost().is_brief || self.view.holds_locks {
            return false;
        }
        let rows_in = |counts: fn(&Scan) -> bool| {
            let scans = all_nodes(plan).filter_map(Scan::of).filter(|scan| counts(scan));
            let tables = Vec::from_iter(scans.map(|scan| scan.table.id));
            self.shape.rows_in(|table| tables.contains(&table))
        };
        match (self.cost().basis, self.counted_share(plan)) {
            // A count that has succeeded has examined few rows.
            (Basis::Rows, Some(_)) => false,
            (Basis::Rows, None) => {
                admission.demand_of_reading(rows_in(has_no_shortcut), 1) == Demand::Scanning
            }
            (_, counted) => {
                let share = counted.unwrap_or(1.0) * rows_in(|_| true) / self.shape.rows();
                admission.costs.is_large(self.cost().time.mul_f64(share.min(1.0)))
            }
        }
    }

    /// How much of the planner's estimate is left by what is cached, or by what has been counted.
    fn share_of_work(&self, plan: &Plan) -> f64 {
        let uncached = self.gateway.feedback.uncached_share(fragments_of(plan));
        self.counted_share(plan).map_or(uncached, |counted| counted.min(uncached))
    }

    fn counted_share(&self, plan: &Plan) -> Option<f64> {
        let estimated: f64 = fragments_of(plan).map(|fragment| fragment.rows).sum();
        let counted = fragments_of(plan).map(|it| self.counted_rows_of(it)).sum::<Option<f64>>()?;
        (estimated > 0.0).then(|| counted / estimated)
    }

    /// Waits for a slot for `demand`, or for a lesser one if the plan proves to need no more.
    pub(super) async fn admit(
        &self,
        plan: &Plan,
        mut demand: Demand,
    ) -> Result<(Demand, AdmissionSlot), SqlError> {
        while demand >= Demand::Scanning && self.retry_state.memory_mode == MemoryMode::InMemory {
            demand = tokio::select! {
                biased;
                admitted = self.admit_as_large(plan, demand) => return admitted,
                less = self.until_cheaper(plan, demand) => less,
            };
        }
        Ok((demand, self.enter(plan, demand).await?))
    }

    /// Ends, with its new demand, if the query was misjudged and its shape proves brief. After a
    /// start all are, and each would otherwise be passed by every later one until it timed out.
    async fn until_cheaper(&self, plan: &Plan, demand: Demand) -> Demand {
        let queued_at = self.cost().time;
        loop {
            tokio::time::sleep(REVIEW_INTERVAL).await;
            self.review_cost();
            // A run or two with other constants show nothing about this one.
            if !self.cost().is_brief {
                continue;
            }
            let now = self.demand_of(plan);
            if now < Demand::Scanning || self.cost().time < queued_at / MISJUDGED_BY {
                return now.min(demand);
            }
        }
    }

    async fn admit_as_large(
        &self,
        plan: &Plan,
        demand: Demand,
    ) -> Result<(Demand, AdmissionSlot), SqlError> {
        let mut as_short = Box::pin(self.admit_if_short(plan)).fuse();
        let entered = tokio::select! {
            biased;
            entered = self.enter(plan, demand) => entered,
            Some(admitted) = &mut as_short => return Ok(admitted),
        };
        match entered {
            Err(refusal) if !as_short.is_terminated() => as_short.await.ok_or(refusal),
            entered => Ok((demand, entered?)),
        }
    }

    async fn enter(&self, plan: &Plan, demand: Demand) -> Result<AdmissionSlot, SqlError> {
        let memory_mode = self.retry_state.memory_mode;
        let is_retry = memory_mode != MemoryMode::InMemory || self.retry_state.has_failures();
        let application =
            Application { line: line_of(plan), demand, cost: self.cost(), memory_mode, is_retry };
        self.gateway.admission.enter(application, &self.queueing).await
    }

    async fn admit_if_short(&self, plan: &Plan) -> Option<(Demand, AdmissionSlot)> {
        let layout = &self.context.layout;
        let fragments = Some(all_fragments(plan)).filter(|_| reads_only_tables(plan))?;
        let slices = fragments.iter().map(|fragment| fragment.slices(layout).len()).max()?;
        let short = Demand::Short(slices.clamp(1, layout.worker_count()));
        let slot = self.enter(plan, short).await.ok()?;
        let mut counts = Vec::with_capacity(fragments.len());
        for fragment in &fragments {
            counts.push(self.count(fragment).await?);
        }
        // The rows that pass between fragments are taken to shrink as those that are read do.
        let exchanged = |it: &Fragment| it.exchanges().map(|exchange| exchange.rows).sum::<f64>();
        let estimated: f64 = fragments.iter().map(|it| it.rows - exchanged(it)).sum();
        let share = counts.iter().sum::<f64>() / estimated.max(1.0);
        for (fragment, count) in fragments.into_iter().zip(counts) {
            self.note_counted(fragment, count + share * exchanged(fragment));
        }
        let demand = self.demand_of(plan);
        (demand < Demand::Scanning).then_some((demand, slot))
    }

    /// The rows of the fragment's scans and gateway broadcasts. It is `None` if they are many, and
    /// after a failure, which the query itself will meet and deal with.
    async fn count(&self, fragment: &Fragment) -> Option<f64> {
        let broadcasts = nodes_of(&fragment.plan).filter_map(GatewayBroadcast::of);
        let broadcast = broadcasts.map(|it| Some(it.rows.as_ref()?.num_rows()));
        let broadcast = broadcast.sum::<Option<usize>>()?;
        let slices = fragment.slices(&self.context.layout);
        if slices.is_empty() {
            return Some(broadcast as f64);
        }
        let scans = nodes_of(&fragment.plan).filter_map(Scan::of);
        let scans = Vec::from_iter(scans.map(|it| Scan { projection: Vec::new(), ..it.clone() }));
        let scans = Some(codec::encode(&scans)).filter(|it| it.len() <= MAX_SCAN_BYTES)?;
        let (node, division) = (self.node(), Division::ONE_FOR_EACH_PROCESS);
        let assignments = self.retry_state.divide(node, &node.council.map(), slices, division);
        let workers_each = self.workers_for(fragment).div_ceil(assignments.len());
        let (view, max_rows) = (self.view.clone(), STEADY_WORK as usize * workers_each);
        let read = Read { view, scans, max_rows, tasks: assignments.len() };
        let requests = in_groups::<Read>(self, assignments, Ok).ok()?;
        let answers = Scatter::start(self.caller.clone(), read, None, requests, &self.retry_state);
        let scanned = answers.try_concat().await.ok()?.into_iter().map(|answer| match answer {
            Scanned::Rows(_, scans) => Some(scans.iter().map(|scan| scan.rows).sum::<usize>()),
            Scanned::TooMany(..) => None,
        });
        Some((scanned.sum::<Option<usize>>()? + broadcast) as f64)
    }
}

/// A hash of the tables that the plan scans and of the columns by which it searches them, since
/// those decide how much it must examine for each row that it finds.
fn line_of(plan: &Plan) -> usize {
    let mut hasher = DefaultHasher::new();
    for Scan { table, filter, .. } in all_nodes(plan).filter_map(Scan::of) {
        table.id.hash(&mut hasher);
        filter.conditions.iter().for_each(|condition| condition.column.hash(&mut hasher));
    }
    hasher.finish() as usize
}

/// Whether neither a view nor an index spares the scan any rows.
fn has_no_shortcut(scan: &Scan) -> bool {
    let is_indexed = scan.filter.conditions.iter().any(|it| scan.indexed.contains(&it.column));
    scan.groups.is_none() && !is_indexed
}

fn fragments_of(plan: &Plan) -> impl Iterator<Item = &Fragment> {
    nodes_of(plan).filter_map(Gather::of).map(|gather| &gather.fragment)
}

/// Those that the plan gathers, and those beneath them.
fn all_fragments(plan: &Plan) -> Vec<&Fragment> {
    let (mut all, mut visited) = (Vec::from_iter(fragments_of(plan)), 0);
    while let Some(&fragment) = all.get(visited) {
        all.extend(fragment.exchanges().map(|exchange| &exchange.fragment));
        visited += 1;
    }
    all
}

/// The nodes of a plan and of all its fragments, apart from the gathers.
fn all_nodes(plan: &Plan) -> impl Iterator<Item = &Plan> {
    let at_gateway = nodes_of(plan).filter(|node| Gather::of(node).is_none());
    at_gateway.chain(all_fragments(plan).into_iter().flat_map(|fragment| nodes_of(&fragment.plan)))
}

/// Whether all of its rows come from scans and gateway broadcasts.
fn reads_only_tables(plan: &Plan) -> bool {
    all_nodes(plan).filter(|node| node.children().is_empty()).all(|leaf| {
        Scan::of(leaf).is_some()
            || GatewayBroadcast::of(leaf).is_some()
            || Exchange::of(leaf).is_some()
    })
}

/// Whether it does little with few rows, as when a join's small side is fetched.
fn is_lookup(plan: &Plan) -> bool {
    fragments_of(plan).map(|fragment| fragment.rows).sum::<f64>() <= LOOKUP_ROWS
        && all_nodes(plan).all(|node| suits_gateway(node) && is_light(node))
}
