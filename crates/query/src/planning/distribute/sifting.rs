//! Carrying the keys of a join's small side down to the large scans of its other side.
//!
//! A join that will keep one row in a hundred should not wait for the other ninety-nine to be copied, grouped,
//! joined to something else and shuffled. So the gateway *surveys* the small side before it plans the large one,
//! which it can then plan for the rows that are left. Where the sides meet within a task, the task does it alone.

use std::sync::Arc;

use datafusion::common::{JoinType, NullEquality, Result};
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;
use datafusion::physical_plan::projection::ProjectionExec;

use super::Distributor;
use super::aggregates::MOST_CACHED_GROUPS;
use super::placement::Placed;
use super::relays::Fetched;
use crate::operators::{
    Barrier, Concat, Exchange, KeySet, Keys, NoteKeys, Operation, Plan, Relayed, Scan, Sieve, Sift, nodes_of,
    with_inputs,
};
use crate::planning::join_order;
use crate::planning::lineage::{Join, column_of, is_steady, origin};

const MOST_SPARE_KEYS: f64 = 1.5;

/// What became of a join once the keys of its left side were known.
pub(super) enum Surveyed {
    /// It only asked which rows match, so this takes its place.
    Answered(Plan),
    /// The join over a sifted right side, and the left side's rows if all of them were fetched.
    Sifted(Plan, Option<Fetched>),
}

/// A pair of a join's key columns.
struct Wanted {
    ours: usize,
    theirs: usize,
    /// About what share of the right side's rows have a key of the left.
    share: f64,
    /// The rows of the largest scan that it would sift.
    scanned: f64,
}

/// The columns of the left and the right side by which rows of the right can be dropped early.
fn sifting_keys(node: &Plan, join: &Join) -> Vec<(usize, usize)> {
    if !nulls_differ(node) || !join.drops_unmatched(1) {
        return Vec::new();
    }
    let fits =
        |side: usize, column: usize| KeySet::can_hold(join.sides[side].schema().field(column).data_type());
    equated(join, 0).filter(|&(left, right)| fits(0, left) && fits(1, right)).collect()
}

fn nulls_differ(node: &Plan) -> bool {
    node.downcast_ref::<HashJoinExec>()
        .is_some_and(|join| join.null_equality() == NullEquality::NullEqualsNothing)
}

/// Columns of this side, each with a column of the other that it must equal.
fn equated(join: &Join, side: usize) -> impl Iterator<Item = (usize, usize)> + use<> {
    join.key_columns(side)
        .into_iter()
        .zip(join.key_columns(1 - side))
        .filter_map(|(ours, theirs)| ours.zip(theirs))
}

impl Distributor<'_> {
    /// Finds the keys of `left`, the join's left side as placed, if that promises to save more than it costs.
    pub(super) async fn survey(
        &self,
        node: &Plan,
        join: &Join<'_>,
        left: &Placed,
    ) -> Result<Option<Surveyed>> {
        let wanted = self.wanted_keys(node, join, left);
        let Some(best) = wanted
            .first()
            .filter(|best| best.share <= self.attempt.tuning().passing && self.attempt.executes())
        else {
            return Ok(None);
        };
        let [small, large] = join.sides;
        let is_cheap = |plan: &Plan| {
            is_repeatable(plan) && self.rows_scanned(plan) <= best.scanned * self.attempt.tuning().read_twice
        };
        if is_cheap(small) && self.estimator.of(small).bytes(&small.schema()) <= self.inline_bytes() {
            let Some(fetched) = self.relay(left, false).await? else { return Ok(None) };
            return self.sift_by_rows(node, join, &wanted, fetched).map(Some);
        }
        let (source, column) = self.source_of_keys(small, best.ours);
        let only_key = |plan: &Plan| -> Result<Plan> {
            Ok(Arc::new(ProjectionExec::try_new(
                [(column_of(plan, column), "key".to_owned())],
                plan.clone(),
            )?))
        };
        let keys = only_key(&source)?;
        if !is_cheap(&source) || self.estimator.of(&keys).bytes(&keys.schema()) > self.inline_bytes() {
            return Ok(None);
        }
        let mut placed = if Arc::ptr_eq(&source, small) { left.clone() } else { self.place(&source).await? };
        if nodes_of(&placed.plan).any(|node| Exchange::of(node).is_some()) {
            return Ok(None);
        }
        placed.plan = only_key(&placed.plan)?;
        let Some(fetched) = self.relay(&placed, false).await? else { return Ok(None) };
        let sieve = self.sieve(&fetched, 0, large, best.theirs);
        if sieve.share > self.attempt.tuning().passing {
            return Ok(None);
        }
        let right = join_order::rewrite(&self.push(large, sieve)?, self.estimator)?;
        Ok(Some(Surveyed::Sifted(with_inputs(node, vec![small.clone(), right])?, None)))
    }

    /// The keys that would sift a scan before the join's tasks could, the most selective first.
    fn wanted_keys(&self, node: &Plan, join: &Join, left: &Placed) -> Vec<Wanted> {
        let is_one_table = nodes_of(join.sides[1]).filter_map(Scan::of).count() == 1;
        let wanted = |(ours, theirs): (usize, usize)| {
            let meets_left = |(scan, column): &(Plan, usize)| {
                Scan::of(scan).is_some_and(|scan| scan.table.distribution == [scan.projection[*column]])
                    && (is_one_table || left.keeps_together(&[column_of(&left.plan, ours)]))
            };
            let scans = self.large_scans(join.sides[1], theirs).into_iter().filter(|scan| !meets_left(scan));
            let scanned = scans.map(|(scan, _)| self.estimator.of(&scan).rows).reduce(f64::max)?;
            let share = self.count_of(join.sides[0], ours)
                / self.estimator.of(join.sides[1]).domains[theirs].distinct;
            Some(Wanted { ours, theirs, share, scanned })
        };
        let mut wanted: Vec<_> = sifting_keys(node, join).into_iter().filter_map(wanted).collect();
        wanted.sort_by(|one, other| one.share.total_cmp(&other.share));
        wanted
    }

    /// For a left side of which the gateway now has every row.
    fn sift_by_rows(
        &self,
        node: &Plan,
        join: &Join,
        wanted: &[Wanted],
        fetched: Fetched,
    ) -> Result<Surveyed> {
        let (relayed, rows) = &fetched;
        self.estimator.observe(join.sides[0], relayed.rows);
        let mut right = self.narrow_to_matches(join.sides[1], join, 0, rows)?;
        for key in wanted {
            let mut sieve = self.sieve(&fetched, key.ours, &right, key.theirs);
            let count = if let Keys::Given(set) = &sieve.keys { set.exact_count() } else { None };
            if count.is_some_and(|count| only_asks(node, join, count == rows.num_rows())) {
                let right = join_order::rewrite(&self.push(&right, sieve)?, self.estimator)?;
                return columns_of_right(node, right).map(Surveyed::Answered);
            } else if sieve.share <= self.attempt.tuning().passing {
                sieve.source = None;
                right = self.push(&right, sieve)?;
            }
        }
        let sides = vec![join.sides[0].clone(), join_order::rewrite(&right, self.estimator)?];
        Ok(Surveyed::Sifted(with_inputs(node, sides)?, Some(fetched)))
    }

    fn sieve(&self, (relayed, rows): &Fetched, ours: usize, sifted: &Plan, column: usize) -> Sieve {
        let set = KeySet::of(std::slice::from_ref(rows.column(ours)));
        let count = set.exact_count().unwrap_or(rows.num_rows()) as f64;
        let share = (count / self.estimator.of(sifted).domains[column].distinct).min(1.0);
        let source = Relayed::of(&relayed.plan).and_then(|relayed| relayed.source.clone());
        Sieve { column, keys: Keys::Given(set), share, source }
    }

    /// The part of `plan` with the least to read that has all of a column's values, and not many more.
    fn source_of_keys(&self, plan: &Plan, column: usize) -> (Plan, usize) {
        let most = self.count_of(plan, column) * MOST_SPARE_KEYS;
        let (mut best, mut unvisited) = ((plan.clone(), column), vec![(plan.clone(), column)]);
        while let Some((node, column)) = unvisited.pop() {
            let fits = KeySet::can_hold(node.schema().field(column).data_type());
            if fits
                && self.count_of(&node, column) <= most
                && self.rows_scanned(&node) < self.rows_scanned(&best.0)
            {
                best = (node.clone(), column);
            }
            let mut routes = self.routes(&node, column);
            // Other joins keep values that their other side lacks.
            if Join::of(&node).is_some_and(|join| !join.drops_unmatched(0) || !join.drops_unmatched(1)) {
                routes.truncate(1);
            }
            unvisited
                .extend(routes.into_iter().map(|(input, column)| (node.children()[input].clone(), column)));
        }
        best
    }

    /// About how many different values the column has.
    fn count_of(&self, plan: &Plan, column: usize) -> f64 {
        let estimate = self.estimator.of(plan);
        estimate.rows.min(estimate.domains[column].distinct)
    }

    fn rows_scanned(&self, plan: &Plan) -> f64 {
        nodes_of(plan).filter(|node| Scan::of(node).is_some()).map(|scan| self.estimator.of(scan).rows).sum()
    }

    /// Has each task of a join sift its own scans by the keys that it has just hashed.
    pub(super) fn sift_within_tasks(&self, node: &Plan, join: &Join, sides: &mut [Placed; 2]) -> Result<()> {
        let mut notes = Vec::new();
        for (ours, theirs) in sifting_keys(node, join) {
            if !self.large_scans(&sides[1].plan, theirs).is_empty() {
                let id = self.attempt.next_fragment();
                let sieve = Sieve { column: theirs, keys: Keys::Noted(id), share: 1.0, source: None };
                sides[1].plan = self.push(&sides[1].plan, sieve)?;
                notes.push((id, ours));
            }
        }
        if !notes.is_empty() {
            sides[0].plan = NoteKeys(notes).in_place_of(&sides[0].plan, vec![sides[0].plan.clone()]);
        }
        Ok(())
    }

    /// The inputs, with their columns, from which dropping the rows with some value drops from `plan` exactly those with
    /// that value in `column`. The first is where the column comes from, and any other is only joined to that.
    fn routes(&self, plan: &Plan, column: usize) -> Vec<(usize, usize)> {
        let Some((input, below)) = origin(plan, column).filter(|_| plan.fetch().is_none()) else {
            return Vec::new();
        };
        if let Some(join) = Join::of(plan) {
            if join.null_aware || join.preserves(1 - input) {
                return Vec::new();
            }
            let equals = equated(&join, input).filter(|&(ours, _)| ours == below && nulls_differ(plan));
            return [(input, below)]
                .into_iter()
                .chain(equals.take(1).map(|(_, theirs)| (1 - input, theirs)))
                .collect();
        }
        // What is cached for each segment must not depend on another table.
        let is_cached = |aggregate: &AggregateExec| {
            let groups = aggregate.group_expr().input_exprs();
            self.attempt.may_reuse()
                && self.estimator.of(aggregate.input()).combinations(&groups) <= MOST_CACHED_GROUPS
        };
        let passes = plan.is::<ProjectionExec>()
            || plan.is::<FilterExec>()
            || plan.is::<CooperativeExec>()
            || Barrier::of(plan).is_some()
            || Sift::of(plan).is_some()
            || NoteKeys::of(plan).is_some()
            || plan.downcast_ref::<AggregateExec>().is_some_and(|aggregate| !is_cached(aggregate));
        Vec::from_iter(passes.then_some((input, below)))
    }

    /// The scans, with their columns, that a sieve on `column` would reach, if they are large and have none there yet.
    fn large_scans(&self, plan: &Plan, column: usize) -> Vec<(Plan, usize)> {
        if Scan::of(plan).is_some() {
            return Vec::from_iter(self.is_large(plan).then(|| (plan.clone(), column)));
        }
        let is_given = |sieve: &Sieve| sieve.column == column && matches!(sieve.keys, Keys::Given(_));
        if Sift::of(plan).is_some_and(|sift| sift.0.iter().any(is_given)) {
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

    /// `plan` without the rows that fail the sieve, dropped as far down as they can be.
    fn push(&self, plan: &Plan, mut sieve: Sieve) -> Result<Plan> {
        let mut inputs: Vec<_> = plan.children().into_iter().cloned().collect();
        let mut branches = self.branches(plan, sieve.column);
        branches
            .retain(|&(input, column)| KeySet::can_hold(inputs[input].schema().field(column).data_type()));
        let is_complete = Concat::of(plan).is_none() || branches.len() == inputs.len();
        if let Some(Sift(sieves)) = Sift::of(plan) {
            return Ok(Sift([&sieves[..], &[sieve]].concat()).in_place_of(plan, inputs));
        } else if branches.is_empty() || !is_complete {
            return Ok(Sift(vec![sieve]).in_place_of(plan, vec![plan.clone()]));
        }
        let own_side = origin(plan, sieve.column).map(|(input, _)| input);
        for (input, column) in branches {
            if own_side.is_none_or(|own| own == input) || !self.large_scans(&inputs[input], column).is_empty()
            {
                let source = sieve.source.take();
                inputs[input] = self.push(&inputs[input], Sieve { column, source, ..sieve.clone() })?;
            }
        }
        with_inputs(plan, inputs)
    }
}

/// Whether running it twice gives the same rows.
fn is_repeatable(plan: &Plan) -> bool {
    nodes_of(plan).all(|node| {
        let is_plain = Scan::of(node).is_some()
            || Sift::of(node).is_some()
            || Join::of(node).is_some()
            || Barrier::of(node).is_some()
            || node.is::<ProjectionExec>()
            || node.is::<FilterExec>();
        is_plain && is_steady(node) && node.fetch().is_none()
    })
}

/// Whether the join gives each right row that has a match once, and nothing of the left.
fn only_asks(node: &Plan, join: &Join, keys_are_unique: bool) -> bool {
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
    Ok(Arc::new(ProjectionExec::try_new(schema.fields().iter().enumerate().map(column), right.clone())?))
}
