//! What a query will cost, in processor time, before it has run.
//!
//! The first guess goes by the rows that its scans must *examine*, however few of them pass. But a
//! row may cost 1 ns or 500, or be spared by a cache. So once a query has finished, the next of its
//! *shape* is expected to cost what it did. A shape is the outline of a logical plan without its
//! constants, and the power of two of those rows.
//!
//! A query that was cancelled or has failed shows only the least that its shape can cost. It may
//! show that a shape is large, and never that it is brief.
//!
//! Costs decide only when a query runs. Two plans may share a shape without harm to their answers.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::mem::discriminant;
use std::time::Duration;

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan};
use quick_cache::sync::Cache;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use understudy_planner::{BoundPlan, Estimator, with_materializations};
use understudy_rows::TableId;

const SHAPES_REMEMBERED: usize = 8192;
/// About what a scan and a simple aggregate take.
const SECONDS_PER_ROW: f64 = 20e-9;
/// The mean is of about so many of the latest runs.
const RUNS_AVERAGED: u32 = 32;
/// One run counts as no more than this many times the usual, so that one cold cache does not turn a
/// dashboard into a large query. Two in a row may.
const MAX_OUTLIER: f64 = 16.0;
/// A shape is trusted to be brief after so many runs.
const MIN_BRIEF_RUNS: u32 = 4;
/// Nor is it brief if it outlasts the gateway's quick pool.
const BRIEF_AT_GATEWAY: f64 = 0.015;
/// A slight query costs no more than this fraction of what a brief one may.
const SLIGHT_SHARE: u32 = 4;
/// An older figure refuses no query. Otherwise a shape that has become cheap could never show it.
const RECENT: Duration = Duration::from_secs(60);

/// What is known of a query before it is planned.
#[derive(Clone, Debug)]
pub(crate) struct Shape {
    outline: u64,
    /// The rows that each scan must examine.
    scans: Vec<(TableId, f64)>,
}

/// The processor time that a query is expected to use on all the workers together.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Cost {
    pub time: Duration,
    pub basis: Basis,
    /// Its shape has proved to be a dashboard's.
    pub is_brief: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Basis {
    #[default]
    Rows,
    /// Runs of long ago, or of the same outline over another number of rows.
    LikeRuns,
    RecentRuns,
}

/// The processor time that one attempt has used.
#[derive(Clone, Copy)]
pub(crate) struct Spent {
    pub on_workers: Duration,
    pub at_gateway: Duration,
    pub is_finished: bool,
}

/// Means, in seconds.
#[derive(Clone, Copy)]
struct Record {
    on_workers: f64,
    at_gateway: f64,
    runs: u32,
    rows: f64,
    noted_at: Instant,
}

pub(crate) struct Costs {
    /// By outline and magnitude. Without a magnitude, it is the outline's latest record.
    records: Cache<(u64, Option<u32>), Record>,
    /// The most that a brief query uses on the workers.
    brief: Duration,
    #[cfg(test)]
    supposed: parking_lot::Mutex<Option<Cost>>,
}

impl Shape {
    /// `variant` is whatever else changes the cost of running the plan.
    pub fn of(plan: &BoundPlan, estimator: &Estimator, variant: impl Hash) -> Shape {
        let mut hasher = DefaultHasher::new();
        variant.hash(&mut hasher);
        for part in with_materializations(plan.outline()) {
            part.apply(|node| hash_node(node, &mut hasher)).expect("it only visits");
        }
        let scans = Vec::from_iter(plan.reads().iter().map(|(table, filter)| {
            table.id.hash(&mut hasher);
            (table.id, estimator.rows_to_examine(table, filter))
        }));
        Shape { outline: hasher.finish(), scans }
    }

    /// The rows to examine in the tables that are `wanted`.
    pub fn rows_in(&self, wanted: impl Fn(TableId) -> bool) -> f64 {
        self.scans.iter().filter(|(table, _)| wanted(*table)).map(|(_, rows)| rows).sum()
    }

    pub fn rows(&self) -> f64 {
        self.rows_in(|_| true).max(1.0)
    }

    fn key(&self) -> (u64, Option<u32>) {
        (self.outline, Some((self.rows() as u64).ilog2()))
    }
}

fn hash_node(
    node: &LogicalPlan,
    hasher: &mut DefaultHasher,
) -> datafusion::common::Result<TreeNodeRecursion> {
    discriminant(node).hash(hasher);
    if let LogicalPlan::Values(_) = node {
        return Ok(TreeNodeRecursion::Continue);
    }
    let mut visit = |part: &Expr| {
        discriminant(part).hash(hasher);
        match part {
            Expr::Column(column) => column.name.hash(hasher),
            Expr::BinaryExpr(binary) => binary.op.hash(hasher),
            Expr::ScalarFunction(call) => call.name().hash(hasher),
            Expr::AggregateFunction(call) => (call.func.name(), call.params.distinct).hash(hasher),
            Expr::InList(list) => {
                list.list.len().checked_ilog2().hash(hasher);
                return Ok(TreeNodeRecursion::Jump);
            }
            _ => {}
        }
        Ok(TreeNodeRecursion::Continue)
    };
    node.apply_expressions(|expression| expression.apply(&mut visit))
}

impl Costs {
    pub fn new(brief: Duration) -> Costs {
        Costs {
            records: Cache::new(SHAPES_REMEMBERED),
            brief,
            #[cfg(test)]
            supposed: Default::default(),
        }
    }

    /// Whether it is a dashboard whose tasks would seldom use up their time in the quick pool.
    pub fn is_slight(&self, cost: Cost) -> bool {
        cost.is_brief && !self.is_report(cost)
    }

    /// Whether its shape has been seen to cost more than that.
    pub fn is_report(&self, cost: Cost) -> bool {
        cost.basis != Basis::Rows && cost.time > self.brief / SLIGHT_SHARE
    }

    /// Whether so much time on the workers would hold up the short queries.
    pub fn is_large(&self, time: Duration) -> bool {
        time > self.brief
    }

    pub fn of(&self, shape: &Shape) -> Cost {
        #[cfg(test)]
        if let Some(cost) = *self.supposed.lock() {
            return cost;
        }
        let Some((record, basis)) = self.record_for(shape) else {
            let time = seconds(shape.rows() * SECONDS_PER_ROW);
            return Cost { time, basis: Basis::Rows, is_brief: false };
        };
        let time = seconds(record.on_workers);
        let is_brief = record.runs >= MIN_BRIEF_RUNS
            && !self.is_large(time)
            && record.at_gateway <= BRIEF_AT_GATEWAY;
        Cost { time, basis, is_brief }
    }

    fn record_for(&self, shape: &Shape) -> Option<(Record, Basis)> {
        if let Some(record) = self.records.get(&shape.key()) {
            let is_recent = record.noted_at.elapsed() < RECENT;
            return Some((record, if is_recent { Basis::RecentRuns } else { Basis::LikeRuns }));
        }
        let like = self.records.get(&(shape.outline, None))?;
        let scale = shape.rows() / like.rows;
        Some((Record { on_workers: like.on_workers * scale, ..like }, Basis::LikeRuns))
    }

    pub fn note(&self, shape: &Shape, spent: Spent) {
        if !spent.is_finished && spent.on_workers <= self.of(shape).time.max(self.brief) {
            return;
        }
        let (rows, noted_at) = (shape.rows(), Instant::now());
        let latest = Record {
            on_workers: spent.on_workers.as_secs_f64(),
            at_gateway: spent.at_gateway.as_secs_f64(),
            runs: 1,
            rows,
            noted_at,
        };
        let record = match self.record_for(shape) {
            None => latest,
            Some((before, basis)) => {
                // A dashboard stays one as its table grows, but a doubtful figure soon gives way.
                let kept = if basis == Basis::RecentRuns { RUNS_AVERAGED } else { MIN_BRIEF_RUNS };
                let runs = (before.runs + 1).min(kept);
                let mean = |before: f64, latest: f64, floor: f64| {
                    let latest = latest.min(MAX_OUTLIER * before.max(floor));
                    before + (latest - before) / f64::from(runs)
                };
                let brief = self.brief.as_secs_f64();
                let on_workers = mean(before.on_workers, latest.on_workers, brief);
                let at_gateway = mean(before.at_gateway, latest.at_gateway, BRIEF_AT_GATEWAY);
                Record { on_workers, at_gateway, runs, ..latest }
            }
        };
        // The cache outlives the statement, which must not be charged for it.
        understudy_budget::uncounted(|| {
            self.records.insert(shape.key(), record);
            self.records.insert((shape.outline, None), record);
        });
    }
}

/// An estimate may be absurd, and sums of costs must not overflow.
fn seconds(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds.min(1e9))
}

#[cfg(test)]
impl super::Engine {
    /// As if every shape had often run, and had cost so much.
    pub(crate) fn suppose_brief(&self, time: Duration) {
        let cost = Cost { time, basis: Basis::RecentRuns, is_brief: true };
        *self.gateway.admission.costs.supposed.lock() = Some(cost);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BRIEF: Duration = Duration::from_millis(20);

    fn shape(rows: f64) -> Shape {
        Shape { outline: 1, scans: vec![(TableId(1), rows)] }
    }

    fn note(costs: &Costs, rows: f64, runs: u32, milliseconds: u64, is_finished: bool) {
        let on_workers = Duration::from_millis(milliseconds);
        let spent = Spent { on_workers, at_gateway: Duration::ZERO, is_finished };
        (0..runs).for_each(|_| costs.note(&shape(rows), spent));
    }

    #[test]
    fn unfinished_work_may_show_that_a_shape_is_large_but_never_that_it_is_brief() {
        for rows in [10.0, 1e7] {
            let costs = Costs::new(BRIEF);
            note(&costs, rows, 100, 5, false);
            assert_eq!(costs.of(&shape(rows)).basis, Basis::Rows);
            note(&costs, rows, 1, 4000, false);
            note(&costs, rows, 100, 30, false);
            assert_eq!(costs.of(&shape(rows)).time, Duration::from_secs(4));
        }
    }

    #[test]
    fn a_dashboard_stays_brief_through_one_cold_run_and_as_its_table_grows() {
        let costs = Costs::new(BRIEF);
        note(&costs, 1e8, 1, 3, true);
        assert!(!costs.of(&shape(1e8)).is_brief);
        note(&costs, 1e8, 50, 3, true);
        note(&costs, 1e8, 1, 60_000, true);
        assert!(costs.of(&shape(1e8)).is_brief);
        note(&costs, 1e8, 50, 3, true);
        assert!(costs.of(&shape(2e8)).is_brief);
        assert!(!costs.of(&shape(2e10)).is_brief);
    }

    #[test]
    fn a_shape_that_is_usually_brief_is_judged_by_its_mean() {
        let costs = Costs::new(BRIEF);
        for _ in 0..20 {
            note(&costs, 1e6, 1, 300, true);
            note(&costs, 1e6, 4, 2, true);
        }
        assert!(costs.is_large(costs.of(&shape(1e6)).time));
    }

    #[tokio::test(start_paused = true)]
    async fn an_old_figure_is_doubted() {
        let costs = Costs::new(BRIEF);
        note(&costs, 1e6, 1, 300, true);
        assert_eq!(costs.of(&shape(1e6)).basis, Basis::RecentRuns);
        tokio::time::advance(RECENT).await;
        assert_eq!(costs.of(&shape(1e6)).basis, Basis::LikeRuns);
    }
}
