//! Aggregates and windows: nodes that need each group's rows in one place.
//!
//! If the groups already lie together nothing moves. Otherwise each task aggregates what it has,
//! and the partial states meet at the gateway if they are few, and are shuffled among workers if
//! they are many.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use understudy_functions::OrderStatistic;
use understudy_operators::{
    DistinctBits, Exchange, Expression, Operation, PerPart, Plan, RowPartitioning, Scan, nodes_of,
    with_inputs,
};
use understudy_placement::Hashing;

use super::Distributor;
use super::placement::{Place, Placed, is_hashable};
use crate::planning::early_aggregate::{has_simple_states, reduce};
use crate::planning::estimate::Domain;
use crate::planning::lineage::{as_column, column_of, is_deterministic, labels_one_scan};
use crate::planning::{Tuning, merge_again};

/// With more groups than this, a segment's partial aggregate is not much smaller than the segment.
pub(super) const MAX_CACHED_GROUPS: f64 = 10_000.0;
/// More are cached for many segments together, if a worker has so many rows for each group.
const MAX_GROUPS_OF_STRETCH: f64 = 100_000.0;
const ROWS_PER_GROUP: f64 = 8.0;
/// A state whose group is known takes no memory and little time. The estimate of their number is
/// also high, since it takes each task to draw its groups at random.
const MERGES_PER_NEW_GROUP: f64 = 4.0;
const VALUES_IN_A_DENSE_WORD: f64 = 16.0;

impl Distributor<'_> {
    pub(super) async fn aggregate(&self, node: &Plan, aggregate: &AggregateExec) -> Result<Placed> {
        let below = aggregate.input();
        if let Some(bits) = DistinctBits::of(below) {
            return self.merge_bitmaps(node, aggregate, bits).await;
        }
        if *aggregate.mode() != AggregateMode::Final {
            let input = self.place(below).await?;
            return match aggregate.mode() {
                AggregateMode::Partial | AggregateMode::PartialReduce => {
                    self.partial(node, aggregate, input)
                }
                _ => self.gather(input, None).under(node),
            };
        }

        let partial = below
            .downcast_ref::<AggregateExec>()
            .filter(|partial| *partial.mode() == AggregateMode::Partial);
        let states = match partial.filter(|_| self.runs_on_workers(below)) {
            None => self.place(below).await?,
            Some(partial) => {
                let mut input = self.place(partial.input()).await?;
                let groups = partial.group_expr();
                // Every task gives a grand total, even one that has none of the rows.
                if !groups.is_single() && input.is_on_workers() {
                    input.place = Place::Workers(None);
                }
                if groups.is_single()
                    && !groups.is_empty()
                    && input.keeps_together(&groups.input_exprs())
                {
                    self.context.expect_work(self.estimator.of(node).rows);
                    return input.under(&in_one_step(partial)?);
                }
                if input.is_on_workers()
                    && is_deterministic(below)
                    && self.is_better_unaggregated(partial)
                {
                    let rows = self.estimator.of(partial.input()).rows;
                    let together = self.bring_together(input, &groups.input_exprs(), rows);
                    return together.under(&in_one_step(partial)?);
                }
                self.partial(below, partial, input)?
            }
        };
        let groups = aggregate.group_expr().input_exprs();
        let rows = self.estimator.of(below).rows;
        let Tuning { max_direct_tasks, gather_rows, .. } = self.context.tuning;
        // The gateway gets each group once from each process, or from each intermediate aggregator.
        let peers = &self.context.environment.node.peers;
        let tasks = peers.processes();
        let has_aggregators = peers.machines().needs_groups(tasks, max_direct_tasks);
        let senders = if has_aggregators { tasks.isqrt() } else { tasks };
        if senders < self.estimator.workers
            && states.is_on_workers()
            && !states.keeps_together(&groups)
        {
            let merges = merge_again(&states.plan, states.plan.clone())
                .is_ok_and(|merged| merged.is::<AggregateExec>());
            let merged = self.estimator.of(node).rows * senders as f64;
            if merges && merged <= gather_rows {
                self.context.expect_work(rows);
                return self.gather_few(states, merged).under(node);
            }
        }
        let of_all = self.estimator.of(node).rows;
        let merged = (rows.min(of_all * tasks as f64) / MERGES_PER_NEW_GROUP).max(of_all);
        self.shuffle_states(states, &groups, rows, merged).under(node)
    }

    /// As [`bring_together`](Self::bring_together), for states that are as much work to merge as
    /// `merged` rows would be. Each task that is spared saves a message from every machine.
    fn shuffle_states(
        &self,
        states: Placed,
        keys: &[Expression],
        rows: f64,
        merged: f64,
    ) -> Placed {
        let mut together = self.bring_together(states, keys, rows);
        if Exchange::of(&together.plan).is_some()
            && !self.context.environment.node.peers.machines().is_single()
            && !self.context.tuning.distrusts_estimates
            && !self.context.spills_joins
        {
            together.rows = together.rows.min(merged);
        }
        together
    }

    fn partial(&self, node: &Plan, partial: &AggregateExec, input: Placed) -> Result<Placed> {
        let groups =
            || self.estimator.of(partial.input()).combinations(&partial.group_expr().input_exprs());
        let mut placed = input.under(node)?;
        if !self.context.may_reuse || !has_simple_states(partial) {
            return Ok(placed);
        }
        let whole = without_large_caches(&placed.plan)?;
        if !labels_one_scan(whole.children()[0]) || !nodes_of(&whole).all(is_deterministic) {
            return Ok(placed);
        }
        let scan = nodes_of(&whole).find(|it| Scan::of(it).is_some()).expect("it has one scan");
        let (rows, groups) =
            (self.estimator.of(scan).rows / self.estimator.workers as f64, groups());
        if groups <= (rows / ROWS_PER_GROUP).clamp(MAX_CACHED_GROUPS, MAX_GROUPS_OF_STRETCH) {
            let merging = reduce(partial, whole)?;
            placed.plan = PerPart::new(groups, rows).plan(node.schema(), vec![merging]);
        }
        Ok(placed)
    }

    /// Whether a task would have about one row of each group, and a histogram of that as its
    /// state. Such states cost several times as much to send and to merge as their rows do.
    fn is_better_unaggregated(&self, partial: &AggregateExec) -> bool {
        let (input, groups) = (partial.input(), partial.group_expr());
        let (estimate, keys) = (self.estimator.of(input), groups.input_exprs());
        let is_even = |key: &Expression| {
            let column = as_column(key, input).filter(|_| is_hashable(key, input));
            column.is_some_and(|column| self.estimator.popular(input, column).is_empty())
        };
        groups.is_single()
            && !keys.is_empty()
            // A query that has run out of memory may have had one group with most of the rows.
            && !self.context.spills_joins
            && partial.aggr_expr().iter().any(|call| OrderStatistic::of(call.fun()).is_some())
            && keys.iter().all(is_even)
            && estimate.rows > self.context.tuning.gather_rows
            && estimate.groups(&keys) * self.estimator.workers as f64 >= estimate.rows
    }

    /// The premise is that only the number of bits matters above. So a word may stay apart from its
    /// copies in other tasks, if no value of a group can be in two of them.
    async fn merge_bitmaps(
        &self,
        node: &Plan,
        merging: &AggregateExec,
        &DistinctBits { keys }: &DistinctBits,
    ) -> Result<Placed> {
        let (bits, rows) = (merging.input(), merging.input().children()[0]);
        let input = self.place(rows).await?;
        let is_in_place = |argument| {
            let columns = (0..keys).chain([argument]).map(|column| column_of(rows, column));
            input.keeps_together(&Vec::from_iter(columns))
        };
        let is_in_place = (keys..rows.schema().fields().len()).all(is_in_place);
        let (words, count) = (input.under(bits)?, self.estimator.of(bits).rows);
        if is_in_place {
            self.context.expect_work(count);
            return words.under(node);
        }
        let (estimate, column) = (self.estimator.of(rows), |column| column_of(rows, column));
        let tasks = self.context.environment.node.peers.processes() as f64;
        let sets = estimate.groups(&Vec::from_iter((0..keys).map(column))) * tasks;
        let of_one = count / (estimate.domains.len() - keys) as f64;
        let sent = |domain: &Domain| of_one.min(sets * domain.distinct / VALUES_IN_A_DENSE_WORD);
        let merged = estimate.domains[keys..].iter().map(sent).sum();
        self.shuffle_states(words, &merging.group_expr().input_exprs(), count, merged).under(node)
    }

    pub(super) async fn window(&self, node: &Plan, partition: Vec<Expression>) -> Result<Placed> {
        let input = node.children()[0];
        let rows = self.estimator.of(input).rows;
        self.bring_together(self.place(input).await?, &partition, rows).under(node)
    }

    /// Moves about `rows` rows, if it must, so that those that agree on `keys` are in one place.
    fn bring_together(&self, placed: Placed, keys: &[Expression], rows: f64) -> Placed {
        self.context.expect_work(rows);
        // With no keys there is one group, and a row for it even from a task that has no input.
        if matches!(placed.place, Place::Gateway)
            || (!keys.is_empty() && placed.keeps_together(keys))
        {
            return placed;
        }
        let keys: Vec<_> =
            keys.iter().filter(|key| is_hashable(key, &placed.plan)).cloned().collect();
        if keys.is_empty() {
            return self.gather(placed, None);
        } else if rows <= self.context.tuning.gather_rows {
            return self.gather_few(placed, rows);
        }
        self.exchange(placed, RowPartitioning::Shuffle(keys, Hashing::OneLevel), rows)
    }
}

/// An early aggregate of many groups is better cached after its join, where it has fewer.
fn without_large_caches(plan: &Plan) -> Result<Plan> {
    if PerPart::of(plan).is_some_and(|it| it.groups as f64 > MAX_CACHED_GROUPS) {
        return Ok(PerPart::partial_beneath(plan).clone());
    }
    with_inputs(plan, plan.children().into_iter().map(without_large_caches).collect::<Result<_>>()?)
}

/// If the node computes windows, the expressions by which all of them are partitioned.
pub(super) fn window_partition(node: &Plan) -> Option<Vec<Expression>> {
    let windows =
        (node.downcast_ref::<WindowAggExec>().map(WindowAggExec::window_expr)).or_else(|| {
            node.downcast_ref::<BoundedWindowAggExec>().map(BoundedWindowAggExec::window_expr)
        })?;
    let shared =
        |key: &&Expression| windows.iter().all(|window| window.partition_by().contains(key));
    Some(windows.first()?.partition_by().iter().filter(shared).cloned().collect())
}

fn in_one_step(partial: &AggregateExec) -> Result<Plan> {
    Ok(Arc::new(AggregateExec::try_new(
        AggregateMode::Single,
        partial.group_expr().clone(),
        partial.aggr_expr().to_vec(),
        partial.filter_expr().to_vec(),
        partial.input().clone(),
        partial.input_schema(),
    )?))
}
