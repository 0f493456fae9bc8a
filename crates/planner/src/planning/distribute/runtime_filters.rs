//! Runtime filters: the keys of a join's small side, pushed down to the large scans of its other
//! side.
//!
//! A join that keeps one row in a hundred should not wait for the other ninety-nine to be copied,
//! grouped, joined to something else and shuffled. So they are dropped just above the scan, by a
//! bitmap or a Bloom filter of the small side's keys. The keys are found in one of two ways.
//!
//! - The gateway *prefetches* them before it plans the large side, and sends them inside the plan.
//!   It can then plan for the rows that are left. If the set is exact and the join only tests
//!   whether a match exists, the join is removed altogether.
//! - Where both sides meet within a task, the task collects the keys as it builds its hash table.
//!   Such a *local* filter costs no message, and is switched off if it drops too few rows.
//!
//! The invariant is that a filter drops only rows that the join would drop. It is therefore pushed
//! through a node only if dropping an input row removes nothing but output rows with that key,
//! which `routes` decides. And keys are read apart from the join only from a plan that gives the
//! same rows each time.
//!
//! Nor may a filter make a row that the query would not have made, even one that the join then
//! drops: an expression in between could fail on it, and quote what a view hides.
//!
//! A filter tests a single column, of integers, dates or text. It skips no storage:
//! `scan_conditions` does that, for keys that make a short list or a tight range.

use std::sync::Arc;

use datafusion::common::{JoinType, Result};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::projection::ProjectionExec;
use understudy_operators::{
    Barrier, CollectKeys, Concat, DistinctBits, Exchange, Expression, GatewayBroadcast, KeyFilter,
    KeySet, Keys, Operation, Plan, RuntimeFilter, Scan, nodes_of, with_inputs,
};

use super::Distributor;
use super::aggregates::MAX_CACHED_GROUPS;
use super::gateway_broadcasts::Fetched;
use super::placement::Placed;
use crate::planning::join_order;
use crate::planning::lineage::{Join, column_of, is_repeatable, origin, scanned_row_by_row};

const MAX_SPARE_KEYS: f64 = 1.5;

/// What became of a join once the keys of its left side were known.
pub(super) enum Prefetched {
    /// The join only tested whether a match exists, so this plan replaces it.
    JoinEliminated(Plan),
    /// The join over a filtered right side, and the left side's rows if all of them were fetched.
    Filtered(Plan, Option<Fetched>),
}

/// A pair of a join's key columns.
struct CandidateKey {
    ours: usize,
    theirs: usize,
    /// About what share of the right side's rows have a key of the left.
    share: f64,
    /// The rows of the largest scan that it would filter.
    scanned: f64,
}

/// The columns of the left and the right side by which rows of the right can be dropped early.
fn filter_keys(join: &Join) -> Vec<(usize, usize)> {
    if !join.nulls_differ || !join.drops_unmatched(1) {
        return Vec::new();
    }
    let fits = |side: usize, column: usize| {
        KeySet::can_hold(join.sides[side].schema().field(column).data_type())
    };
    equated(join, 0).filter(|&(left, right)| fits(0, left) && fits(1, right)).collect()
}

/// Columns of this side, each with a column of the other that it must equal.
fn equated(join: &Join, side: usize) -> impl Iterator<Item = (usize, usize)> + use<> {
    join.key_columns(side)
        .into_iter()
        .zip(join.key_columns(1 - side))
        .filter_map(|(ours, theirs)| ours.zip(theirs))
}

impl Distributor<'_> {
    /// Finds the keys of `left`, the join's left side as placed, if that promises to save more than
    /// it costs.
    pub(super) async fn prefetch_keys(
        &self,
        node: &Plan,
        join: &Join<'_>,
        left: &Placed,
    ) -> Result<Option<Prefetched>> {
        let wanted = self.candidate_keys(join, left);
        let Some(best) = wanted
            .first()
            .filter(|best| best.share <= self.context.tuning.passing && self.context.executes)
        else {
            return Ok(None);
        };
        let [small, large] = join.sides;
        let is_cheap = |plan: &Plan| {
            is_repeatable(plan)
                && self.estimator.rows_scanned(plan)
                    <= best.scanned * self.context.tuning.read_twice
        };
        if is_cheap(small) && self.estimator.of(small).bytes(&small.schema()) <= self.inline_bytes()
        {
            let Some(fetched) = self.broadcast_from_gateway(left, false).await? else {
                return Ok(None);
            };
            self.context.note_dependence_on_rows();
            return self.filter_by_rows(node, join, &wanted, fetched).map(Some);
        }
        let (source, column) = self.source_of_keys(small, best.ours);
        let only_key = |plan: &Plan| -> Result<Plan> {
            Ok(Arc::new(ProjectionExec::try_new(
                [(column_of(plan, column), "key".to_owned())],
                plan.clone(),
            )?))
        };
        let keys = only_key(&source)?;
        if !is_cheap(&source)
            || self.estimator.of(&keys).bytes(&keys.schema()) > self.inline_bytes()
        {
            return Ok(None);
        }
        let mut placed =
            if Arc::ptr_eq(&source, small) { left.clone() } else { self.place(&source).await? };
        if nodes_of(&placed.plan).any(|node| Exchange::of(node).is_some()) {
            return Ok(None);
        }
        placed.plan = only_key(&placed.plan)?;
        let Some(fetched) = self.broadcast_from_gateway(&placed, false).await? else {
            return Ok(None);
        };
        self.context.note_dependence_on_rows();
        let key_filter = self.key_filter(&fetched, 0, large, best.theirs);
        if key_filter.share > self.context.tuning.passing {
            return Ok(None);
        }
        let right = join_order::rewrite(&self.push(large, key_filter)?, self.estimator)?;
        Ok(Some(Prefetched::Filtered(with_inputs(node, vec![small.clone(), right])?, None)))
    }

    /// The keys that would filter a scan before the join's tasks could, the most selective first.
    fn candidate_keys(&self, join: &Join, left: &Placed) -> Vec<CandidateKey> {
        let is_one_table = nodes_of(join.sides[1]).filter_map(Scan::of).count() == 1;
        let wanted = |(ours, theirs): (usize, usize)| {
            let meets_left = |(scan, column): &(Plan, usize)| {
                Scan::of(scan)
                    .is_some_and(|scan| scan.table.distribution == [scan.projection[*column]])
                    && (is_one_table || left.keeps_together(&[column_of(&left.plan, ours)]))
            };
            let scans = self
                .large_scans(join.sides[1], theirs)
                .into_iter()
                .filter(|scan| !meets_left(scan));
            let scanned = scans.map(|(scan, _)| self.estimator.of(&scan).rows).reduce(f64::max)?;
            let share = self.count_of(join.sides[0], ours)
                / self.estimator.of(join.sides[1]).domains[theirs].distinct;
            Some(CandidateKey { ours, theirs, share, scanned })
        };
        let mut wanted: Vec<_> = filter_keys(join).into_iter().filter_map(wanted).collect();
        wanted.sort_by(|one, other| one.share.total_cmp(&other.share));
        wanted
    }

    /// For a left side of which the gateway now has every row.
    fn filter_by_rows(
        &self,
        node: &Plan,
        join: &Join,
        wanted: &[CandidateKey],
        fetched: Fetched,
    ) -> Result<Prefetched> {
        let (broadcast_input, rows) = &fetched;
        self.estimator.observe(join.sides[0], broadcast_input.rows);
        let mut right = self.add_key_conditions(join.sides[1], join, 0, &fetched)?;
        for key in wanted {
            let mut key_filter = self.key_filter(&fetched, key.ours, &right, key.theirs);
            let count =
                if let Keys::Given(set) = &key_filter.keys { set.exact_count() } else { None };
            if count.is_some_and(|count| only_tests_existence(node, join, count == rows.num_rows()))
            {
                let right = join_order::rewrite(&self.push(&right, key_filter)?, self.estimator)?;
                return columns_of_right(node, right).map(Prefetched::JoinEliminated);
            } else if key_filter.share <= self.context.tuning.passing {
                key_filter.source = None;
                right = self.push(&right, key_filter)?;
            }
        }
        let sides = vec![join.sides[0].clone(), join_order::rewrite(&right, self.estimator)?];
        Ok(Prefetched::Filtered(with_inputs(node, sides)?, Some(fetched)))
    }

    fn key_filter(
        &self,
        (broadcast_input, rows): &Fetched,
        ours: usize,
        filtered: &Plan,
        column: usize,
    ) -> KeyFilter {
        let set = KeySet::of(std::slice::from_ref(rows.column(ours)));
        let count = set.exact_count().unwrap_or(rows.num_rows()) as f64;
        let share = (count / self.estimator.of(filtered).domains[column].distinct).min(1.0);
        let source = GatewayBroadcast::of(&broadcast_input.plan)
            .and_then(|broadcast_input| broadcast_input.source.clone());
        KeyFilter { column, keys: Keys::Given(set), share, source }
    }

    /// The part of `plan` with the least to read that has all of a column's values, and not many
    /// more.
    fn source_of_keys(&self, plan: &Plan, column: usize) -> (Plan, usize) {
        let most = self.count_of(plan, column) * MAX_SPARE_KEYS;
        let (mut best, mut unvisited) = ((plan.clone(), column), vec![(plan.clone(), column)]);
        while let Some((node, column)) = unvisited.pop() {
            let fits = KeySet::can_hold(node.schema().field(column).data_type());
            if fits
                && self.count_of(&node, column) <= most
                && self.estimator.rows_scanned(&node) < self.estimator.rows_scanned(&best.0)
            {
                best = (node.clone(), column);
            }
            let mut routes = self.routes(&node, column);
            // Other joins keep values that their other side lacks.
            if Join::of(&node)
                .is_some_and(|join| !join.drops_unmatched(0) || !join.drops_unmatched(1))
            {
                routes.truncate(1);
            }
            unvisited.extend(
                routes.into_iter().map(|(input, column)| (node.children()[input].clone(), column)),
            );
        }
        best
    }

    /// About how many different values the column has.
    fn count_of(&self, plan: &Plan, column: usize) -> f64 {
        let estimate = self.estimator.of(plan);
        estimate.rows.min(estimate.domains[column].distinct)
    }

    /// Adds local filters: each task of the join filters its own scans by the keys that it has
    /// hashed.
    pub(super) fn add_local_filters(&self, join: &Join, sides: &mut [Placed; 2]) -> Result<()> {
        // The join tests all its keys at once on such a scan's blocks, and each alone drops less.
        let is_number = |key: &Expression| {
            key.data_type(&join.sides[1].schema()).is_ok_and(|it| it.is_primitive())
        };
        if join.on.len() > 1
            && join.keys(1).all(is_number)
            && scanned_row_by_row(&sides[1].plan).is_some()
            && !self.context.spills_joins
        {
            return Ok(());
        }
        let mut collected_keys = Vec::new();
        for (ours, theirs) in filter_keys(join) {
            if !self.large_scans(&sides[1].plan, theirs).is_empty() {
                let id = self.context.next_fragment();
                let key_filter = KeyFilter {
                    column: theirs,
                    keys: Keys::Collected { id, is_optional: true },
                    share: 1.0,
                    source: None,
                };
                sides[1].plan = self.push(&sides[1].plan, key_filter)?;
                collected_keys.push((id, ours));
            }
        }
        if !collected_keys.is_empty() {
            sides[0].plan = CollectKeys(collected_keys)
                .plan(sides[0].plan.schema(), vec![sides[0].plan.clone()]);
        }
        Ok(())
    }

    /// The inputs, with their columns, from which dropping the rows with some value drops from
    /// `plan` exactly those with that value in `column`. The first is where the column comes from,
    /// and any other is only joined to that.
    fn routes(&self, plan: &Plan, column: usize) -> Vec<(usize, usize)> {
        let Some((input, below)) = origin(plan, column).filter(|_| plan.fetch().is_none()) else {
            return Vec::new();
        };
        if let Some(join) = Join::of(plan) {
            if join.null_aware || join.preserves(1 - input) {
                return Vec::new();
            }
            let equals =
                equated(&join, input).filter(|&(ours, _)| ours == below && join.nulls_differ);
            return [(input, below)]
                .into_iter()
                .chain(equals.take(1).map(|(_, theirs)| (1 - input, theirs)))
                .collect();
        }
        // What is cached for each segment must not depend on another table.
        let is_cached = |aggregate: &AggregateExec| {
            let groups = aggregate.group_expr().input_exprs();
            self.context.may_reuse
                && self.estimator.of(aggregate.input()).combinations(&groups) <= MAX_CACHED_GROUPS
        };
        let passes = plan.is::<ProjectionExec>()
            || plan.is::<FilterExec>()
            || plan.is::<CooperativeExec>()
            || Barrier::of(plan).is_some()
            || RuntimeFilter::of(plan).is_some()
            || CollectKeys::of(plan).is_some()
            || DistinctBits::of(plan).is_some()
            || plan.downcast_ref::<AggregateExec>().is_some_and(|aggregate| !is_cached(aggregate));
        Vec::from_iter(passes.then_some((input, below)))
    }

    /// The scans, with their columns, that a key filter on `column` would reach, if they are large
    /// and have none there yet.
    fn large_scans(&self, plan: &Plan, column: usize) -> Vec<(Plan, usize)> {
        if let Some(scan) = Scan::of(plan) {
            let is_worth_it = self.is_large(plan) && !scan.has_labelled_keys();
            return Vec::from_iter(is_worth_it.then(|| (plan.clone(), column)));
        }
        let is_given = |key_filter: &KeyFilter| {
            key_filter.column == column && matches!(key_filter.keys, Keys::Given(_))
        };
        if RuntimeFilter::of(plan)
            .is_some_and(|runtime_filter| runtime_filter.0.iter().any(is_given))
        {
            return Vec::new();
        }
        let inputs = plan.children();
        self.branches(plan, column)
            .into_iter()
            .flat_map(|(input, column)| self.large_scans(inputs[input], column))
            .collect()
    }

    fn branches(&self, plan: &Plan, column: usize) -> Vec<(usize, usize)> {
        match Concat::of(plan) {
            Some(_) => (0..plan.children().len()).map(|input| (input, column)).collect(),
            None => self.routes(plan, column),
        }
    }

    /// `plan` without the rows that fail the key filter, dropped as far down as they can be.
    fn push(&self, plan: &Plan, mut key_filter: KeyFilter) -> Result<Plan> {
        let mut inputs: Vec<_> = plan.children().into_iter().cloned().collect();
        let mut branches = self.branches(plan, key_filter.column);
        branches.retain(|&(input, column)| {
            KeySet::can_hold(inputs[input].schema().field(column).data_type())
        });
        let is_complete = Concat::of(plan).is_none() || branches.len() == inputs.len();
        if let Some(RuntimeFilter(key_filters)) = RuntimeFilter::of(plan) {
            return Ok(RuntimeFilter([&key_filters[..], &[key_filter]].concat())
                .plan(plan.schema(), inputs));
        } else if branches.is_empty() || !is_complete {
            return Ok(RuntimeFilter(vec![key_filter]).plan(plan.schema(), vec![plan.clone()]));
        }
        let own_side = origin(plan, key_filter.column).map(|(input, _)| input);
        if let Keys::Collected { is_optional, .. } = &mut key_filter.keys {
            // A group that had lost only some of its rows would have false results.
            *is_optional &= !plan.is::<AggregateExec>();
            // Each copy of the filter works alone, so a row could outlive its matches.
            if Join::of(plan).is_some_and(|it| !it.drops_unmatched(0) || !it.drops_unmatched(1)) {
                branches.retain(|&(input, _)| Some(input) == own_side);
            }
        }
        for (input, column) in branches {
            if own_side.is_none_or(|own| own == input)
                || !self.large_scans(&inputs[input], column).is_empty()
            {
                let source = key_filter.source.take();
                inputs[input] =
                    self.push(&inputs[input], KeyFilter { column, source, ..key_filter.clone() })?;
            }
        }
        with_inputs(plan, inputs)
    }
}

/// Whether the join gives each right row that has a match once, and nothing of the left.
fn only_tests_existence(node: &Plan, join: &Join, keys_are_unique: bool) -> bool {
    let is_of_right = |column| origin(node, column).is_some_and(|(side, _)| side == 1);
    (join.kind == JoinType::RightSemi || (join.kind == JoinType::Inner && keys_are_unique))
        && join.on.len() == 1
        && node.downcast_ref::<HashJoinExec>().is_some_and(|join| join.filter().is_none())
        && (0..node.schema().fields().len()).all(is_of_right)
}

fn columns_of_right(join: &Plan, right: Plan) -> Result<Plan> {
    let schema = join.schema();
    let column = |(position, field): (usize, &Arc<datafusion::arrow::datatypes::Field>)| {
        let (_, below) = origin(join, position).expect("all are columns of the right side");
        (column_of(&right, below), field.name().clone())
    };
    Ok(Arc::new(ProjectionExec::try_new(
        schema.fields().iter().enumerate().map(column),
        right.clone(),
    )?))
}
