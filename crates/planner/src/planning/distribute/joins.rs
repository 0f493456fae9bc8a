//! Distributed joins: co-located, broadcast or shuffled, whichever moves the fewest bytes.
//!
//! If both sides are distributed by keys that the join equates, and hashed in the same way, they
//! are co-located and nothing moves. Otherwise one side is broadcast to all tasks of the other, or
//! rows are shuffled by key. A side that is already distributed by a join key stays, and only the
//! other is shuffled. A [dimension table](crate::planning::dimensions) is always broadcast.
//!
//! The gateway runs a join that allows none of these, such as a full join without keys. It also
//! joins a few aggregated groups to a table that it has cached.

use datafusion::common::{JoinType, Result};
use datafusion::physical_plan::aggregates::AggregateExec;
use understudy_operators::{
    Indexing, Operation, Plan, RowPartitioning, Spilling, nodes_of, with_inputs,
};
use understudy_placement::Hashing;

use super::gateway_broadcasts::Fetched;
use super::placement::{Key, KeyPart, Place, Placed, is_hashable};
use super::runtime_filters::Prefetched;
use super::{Distributor, rebuild};
use crate::planning::estimate::{Estimate, PAIRS_PER_LOOKUP, matches};
use crate::planning::lineage::Join;
use crate::planning::materialized::can_run_first;
use crate::planning::{Tuning, join_order, merge_again};

/// A cached broadcast costs as much as this many copies, at most. Workers are not sent it, and all
/// hash it at the same time.
const MAX_CACHED_COPIES: f64 = 16.0;

/// Setting up an exchange costs its usual amount among this many workers, and more in proportion
/// among more, since each of them runs a task on both of its sides.
const WORKERS_OF_USUAL_EXCHANGE: f64 = 16.0;

#[derive(Clone)]
enum Strategy {
    /// Copies this side to every task of the other, through the gateway.
    GatewayBroadcast(usize),
    /// Copies this side to every task of the other, from worker to worker.
    Broadcast(usize),
    /// Shuffles these sides by these of the join's keys, hashed as the other side's are if it
    /// stays.
    Shuffle { sides: Vec<usize>, keys: Vec<usize>, hashing: Hashing },
}

impl Distributor<'_> {
    pub(super) async fn join(&self, node: &Plan, join: Join<'_>) -> Result<Placed> {
        let left = self.place(join.sides[0]).await?;
        if let Some((plan, fetched)) = self.compute_scalar(node, &join, &left).await? {
            let join = Join::of(&plan).expect("only its sides have changed");
            let left = Placed::at_gateway(fetched.0.plan.clone());
            let placed = self.meet(&plan, join, left, Some(fetched)).await?;
            self.estimator.observe(node, self.estimator.of(&plan).rows);
            return Ok(placed);
        }
        let (settled, placed) = match self.prefetch_keys(node, &join, &left).await? {
            None => return self.meet(node, join, left, None).await,
            Some(Prefetched::JoinEliminated(plan)) => (plan.clone(), self.place(&plan).await?),
            Some(Prefetched::Filtered(plan, fetched)) => {
                let join = Join::of(&plan).expect("only its sides have changed");
                (plan.clone(), self.meet(&plan, join, left, fetched).await?)
            }
        };
        self.estimator.observe(node, self.estimator.of(&settled).rows);
        Ok(placed)
    }

    /// For an [`Indexing`] that is already in the plan. The join must stay as it is.
    pub(super) async fn nearest_join(&self, node: &Plan, indexing: &Indexing) -> Result<Placed> {
        let node = node.children()[0];
        let Some(mut join) = Join::of(node).filter(|_| self.runs_on_workers(node)) else {
            return self.place(node).await;
        };
        join.nearest = indexing.nearest;
        let left = self.place(join.sides[0]).await?;
        self.meet(node, join, left, None).await
    }

    /// Moves rows until those that match are in one task, and joins them there. `fetched` is the
    /// left side, if the gateway has computed it already.
    async fn meet(
        &self,
        node: &Plan,
        join: Join<'_>,
        left: Placed,
        fetched: Option<Fetched>,
    ) -> Result<Placed> {
        let sides = [left, self.place(join.sides[1]).await?];
        let estimates = join.sides.map(|side| self.estimator.of(side));
        let is_co_located = have_met(&join, &sides);
        let is_lookup = !is_co_located && self.estimator.can_look_up(&join, 0);
        let hashed_rows = if is_lookup { 0.0 } else { estimates[0].rows };
        self.context.expect_work(hashed_rows + estimates[1].rows);
        if is_co_located {
            return self.join_on_workers(node, &join, sides);
        }
        if let Some(labels) = self.labels_at_gateway(&join, &sides, &estimates)
            && let Some((cached, _)) = self.fetch(&sides, labels, &fetched).await?
        {
            // Each worker sends its own copy of most groups, and only one need be labelled.
            let groups =
                self.gather_few(sides[1 - labels].clone(), estimates[1 - labels].rows).plan;
            let mut inputs = vec![merge_again(join.sides[1 - labels], groups)?];
            inputs.insert(labels, cached.plan);
            return Ok(Placed::at_gateway(rebuild(node, inputs)?));
        }
        self.join_apart(node, &join, sides, fetched).await
    }

    /// Joins sides that have not met, by the cheapest strategy whose premise holds.
    async fn join_apart(
        &self,
        node: &Plan,
        join: &Join<'_>,
        mut sides: [Placed; 2],
        fetched: Option<Fetched>,
    ) -> Result<Placed> {
        let estimate = || join.sides.map(|side| self.estimator.of(side));
        let bytes = |side: usize| estimate()[side].bytes(&join.sides[side].schema());
        let mut untried = self.strategies(join, &sides, &estimate(), fetched.is_some());
        loop {
            let mut has_learned = false;
            for (node, placed) in join.sides.into_iter().zip(&mut sides) {
                has_learned |= self.recount(node, placed).await?;
            }
            if !has_learned && !untried.is_empty() {
                let strategy = untried.remove(0);
                match self.apply(strategy, join, sides.clone(), &estimate(), &fetched).await? {
                    Some(moved) => return self.join_on_workers(node, join, moved),
                    None => continue,
                }
            } else if !has_learned {
                let Some(side) = side_to_deposit(join, &sides).filter(|&side| {
                    (estimate()[side].rows > 1.0 || self.is_oversized(&sides[side]))
                        && self.is_worth_depositing(bytes(side), bytes(1 - side))
                }) else {
                    break;
                };
                sides[side] = self.deposit(&sides[side].plan, &sides[1 - side]).await?;
                self.estimator.observe(join.sides[side], sides[side].rows);
            }
            let cost = |side: usize| estimate()[side].hashing_cost(&join.sides[side].schema());
            if cost(0) > cost(1)
                && fetched.is_none()
                && join.nearest.is_none()
                && let swapped = join_order::swapped(node)?
                && !Plan::ptr_eq(&swapped, node)
            {
                let inner = nodes_of(&swapped).find(|it| Join::of(it).is_some());
                let (inner, [left, right]) = (inner.expect("it is a join still"), sides);
                let join = Join::of(inner).expect("it has been tested");
                let placed = Box::pin(self.join_apart(inner, &join, [right, left], None)).await?;
                let has_projection = !Plan::ptr_eq(inner, &swapped);
                return if has_projection { placed.under(&swapped) } else { Ok(placed) };
            }
            untried = self.strategies(join, &sides, &estimate(), fetched.is_some());
        }
        let has_choice = side_to_deposit(join, &sides).is_some();
        let gathered = [0, 1].map(|side| match has_choice {
            true => self.gather_few(sides[side].clone(), estimate()[side].rows).plan,
            false => self.gather(sides[side].clone(), None).plan,
        });
        let mut plan = rebuild_join(node, gathered, self.indexing(node, join))?;
        if self.context.tuning.spills_at_gateway && can_run_first(&plan) {
            plan = Spilling.plan(plan.schema(), vec![plan]);
        }
        Ok(Placed::at_gateway(plan))
    }

    /// The side that the gateway can keep, if the other has been aggregated down to less than
    /// copies of it would be. Other rows stay on their workers, since a wrong estimate of them
    /// could flood the gateway.
    fn labels_at_gateway(
        &self,
        join: &Join,
        sides: &[Placed; 2],
        estimates: &[Estimate; 2],
    ) -> Option<usize> {
        let bytes = |side: usize| estimates[side].bytes(&join.sides[side].schema());
        (0..2).find(|&labels| {
            let groups = 1 - labels;
            let copies = bytes(labels) * self.estimator.workers as f64;
            join.kind == JoinType::Inner
                && join.sides[groups].is::<AggregateExec>()
                && bytes(labels) <= self.gateway_broadcast_bytes(&sides[labels])
                && bytes(groups) <= self.gateway_broadcast_bytes(&sides[groups]).min(2.0 * copies)
                && estimates[groups].combinations(join.keys(groups)) * self.estimator.workers as f64
                    <= self.context.tuning.gather_rows
                && self.cacheable_scan(&sides[labels]).is_some()
        })
    }

    /// The ways to join on workers, the cheapest first.
    fn strategies(
        &self,
        join: &Join,
        sides: &[Placed; 2],
        estimates: &[Estimate; 2],
        has_left: bool,
    ) -> Vec<Strategy> {
        let Tuning { gather_bytes, round_bytes, exchange_bytes, .. } = self.context.tuning;
        let exchange_bytes =
            exchange_bytes * (self.estimator.workers as f64 / WORKERS_OF_USUAL_EXCHANGE).max(1.0);
        let bytes = [0, 1].map(|side| estimates[side].bytes(&join.sides[side].schema()));
        let on_workers = [0, 1].map(|side| sides[side].is_on_workers());
        if on_workers != [true, true]
            && (0..2).all(|side| !on_workers[side] || bytes[side] <= gather_bytes)
        {
            return Vec::new();
        }
        let mut costed = Vec::new();
        if on_workers[1] && self.estimator.can_look_up(join, 0) {
            costed.push((0.0, Strategy::GatewayBroadcast(0)));
        }
        for side in (0..2).filter(|&side| !join.preserves(side) && on_workers[1 - side]) {
            // Each task that gets a copy must also hash it or probe with it.
            let copies =
                2.0 * bytes[side] * self.context.tasks_for(sides[1 - side].rows, true) as f64;
            if bytes[side] <= self.gateway_broadcast_bytes(&sides[side]) {
                // Workers keep the hash table of an unchanged table, so only its first use pays.
                let copies = if side == 0 && self.cacheable_scan(&sides[side]).is_some() {
                    copies.min(2.0 * bytes[side])
                } else if self.is_cached_by_workers(&sides[side]) {
                    copies.min(2.0 * bytes[side] * MAX_CACHED_COPIES)
                } else {
                    copies
                };
                let needs_round = on_workers[side]
                    && !(side == 0 && has_left)
                    && self.cacheable_scan(&sides[side]).is_none();
                costed.push((
                    copies + if needs_round { round_bytes } else { 0.0 },
                    Strategy::GatewayBroadcast(side),
                ));
            }
            if on_workers[side] {
                costed.push((copies + exchange_bytes, Strategy::Broadcast(side)));
            }
        }
        let movable = |side: usize| {
            on_workers[side] || bytes[side] <= self.gateway_broadcast_bytes(&sides[side])
        };
        let mut shuffle = |sides: Vec<usize>, keys: Vec<usize>, hashing| {
            if !join.null_aware && !keys.is_empty() && sides.iter().all(|&side| movable(side)) {
                let cost: f64 = sides.iter().map(|&side| bytes[side] + exchange_bytes).sum();
                costed.push((cost, Strategy::Shuffle { sides, keys, hashing }));
            }
        };
        let hashable = |nth: &usize| can_shuffle_by(join, *nth);
        for (staying, side) in sides.iter().enumerate() {
            let columns = join.key_columns(staying);
            let equated = |part: &KeyPart| {
                columns.iter().position(|key| key.is_some_and(|key| part.is_joined_by(key, join)))
            };
            let Some(key) = side.key() else { continue };
            let keys = key.parts.iter().map(equated).collect::<Option<Vec<_>>>();
            shuffle(
                vec![1 - staying],
                keys.filter(|keys| keys.iter().all(hashable)).unwrap_or_default(),
                key.hashing,
            );
        }
        shuffle(vec![0, 1], (0..join.on.len()).filter(hashable).collect(), Hashing::OneLevel);
        costed.sort_by(|(one, _), (other, _)| one.total_cmp(other));
        // No other strategy rests on a size that is never checked.
        if self.context.tuning.distrusts_estimates {
            costed.sort_by_key(|(_, strategy)| matches!(strategy, Strategy::Broadcast(_)));
        }
        costed.into_iter().map(|(_, strategy)| strategy).collect()
    }

    /// Gives `None` if a side turns out too large to broadcast.
    async fn apply(
        &self,
        strategy: Strategy,
        join: &Join<'_>,
        mut sides: [Placed; 2],
        estimates: &[Estimate; 2],
        fetched: &Option<Fetched>,
    ) -> Result<Option<[Placed; 2]>> {
        match strategy {
            Strategy::GatewayBroadcast(side) => {
                let Some(known) = self.fetch(&sides, side, fetched).await? else {
                    return Ok(None);
                };
                let is_restricted = side == 0 && fetched.is_some();
                if join.nulls_differ
                    && !is_restricted
                    && join.drops_unmatched(1 - side)
                    && self.context.executes
                {
                    sides[1 - side].plan =
                        self.add_key_conditions(&sides[1 - side].plan, join, side, &known)?;
                }
                let (broadcast_input, _) = known;
                if self.context.executes {
                    self.estimator.observe(join.sides[side], broadcast_input.rows);
                }
                sides[side] = broadcast_input;
                // No task reads the rows of a table whose index is kept.
                if side == 0 && self.estimator.can_look_up(join, side) {
                    sides[side].rows = 0.0;
                }
            }
            Strategy::Broadcast(side) => {
                sides[side] = self.exchange(
                    sides[side].clone(),
                    RowPartitioning::Broadcast,
                    estimates[side].rows,
                );
            }
            Strategy::Shuffle { sides: mut moving, keys, mut hashing } => {
                let skews = self.skews(join, &moving, &keys, estimates);
                if !skews[0].popular.is_empty() {
                    (moving, hashing) = (vec![0, 1], Hashing::OneLevel);
                }
                for side in moving {
                    let Some(on_workers) = self.move_to_workers(&sides[side]).await? else {
                        return Ok(None);
                    };
                    let all: Vec<_> = join.keys(side).collect();
                    let partitioning = RowPartitioning::Shuffle(
                        keys.iter().map(|&nth| all[nth].clone()).collect(),
                        hashing,
                    );
                    let (skew, rows) = (skews[side].clone(), estimates[side].rows);
                    sides[side] = self.skewed_exchange(on_workers, partitioning, skew, rows);
                }
            }
        }
        Ok(Some(sides))
    }

    async fn fetch(
        &self,
        sides: &[Placed; 2],
        side: usize,
        left: &Option<Fetched>,
    ) -> Result<Option<Fetched>> {
        if side == 0 && left.is_some() {
            Ok(left.clone())
        } else {
            self.broadcast_from_gateway(&sides[side], false).await
        }
    }

    fn indexing(&self, node: &Plan, join: &Join) -> Option<Indexing> {
        (join.nearest.is_some() || self.is_worth_indexing(node, join))
            .then_some(Indexing { nearest: join.nearest })
    }

    fn is_worth_indexing(&self, node: &Plan, join: &Join) -> bool {
        if self.context.spills_joins || !Indexing::suits(node) {
            return false;
        }
        let [left, right] = join.sides.map(|side| self.estimator.of(side));
        let tolerable = PAIRS_PER_LOOKUP * (left.rows + right.rows);
        matches(&left, &right, join.on) > tolerable + self.context.tuning.gather_rows
    }

    fn join_on_workers(&self, node: &Plan, join: &Join, mut sides: [Placed; 2]) -> Result<Placed> {
        // The keys of a local filter must all be read before the right side, and blocks are not.
        let indexing = self.indexing(node, join);
        if !self.writes && indexing.is_none() {
            self.add_local_filters(join, &mut sides)?;
        }
        let mut placed = joined(node, join, sides, indexing)?;
        if self.context.spills_joins {
            placed.plan = Spilling.plan(placed.plan.schema(), vec![placed.plan]);
        }
        Ok(placed)
    }
}

/// The side that is at the gateway, if it could meet the other on its workers.
fn side_to_deposit(join: &Join, sides: &[Placed; 2]) -> Option<usize> {
    let can_shuffle = !join.null_aware && (0..join.on.len()).any(|nth| can_shuffle_by(join, nth));
    (0..2).find(|&side| {
        !sides[side].is_on_workers()
            && sides[1 - side].is_on_workers()
            && (can_shuffle || !join.preserves(side))
            && can_run_first(&sides[side].plan)
    })
}

fn can_shuffle_by(join: &Join, nth: usize) -> bool {
    is_hashable(&join.on[nth].0, join.sides[0]) && is_hashable(&join.on[nth].1, join.sides[1])
}

/// Whether rows that match are sure to have one bucket.
fn have_met(join: &Join, sides: &[Placed; 2]) -> bool {
    let (Some(left), Some(right)) = (sides[0].key(), sides[1].key()) else {
        return false;
    };
    let pairs: Vec<_> = join
        .key_columns(0)
        .into_iter()
        .zip(join.key_columns(1))
        .filter_map(|(l, r)| l.zip(r))
        .collect();
    let equal = |(left, right): (&KeyPart, &KeyPart)| {
        (left.constant.is_some() && left.constant == right.constant)
            || pairs.iter().any(|&(one, other)| {
                left.is_joined_by(one, join) && right.is_joined_by(other, join)
            })
    };
    !join.null_aware
        && left.hashing == right.hashing
        && left.parts.len() == right.parts.len()
        && left.parts.iter().zip(&right.parts).all(equal)
}

fn rebuild_join(node: &Plan, sides: [Plan; 2], indexing: Option<Indexing>) -> Result<Plan> {
    let Some(indexing) = indexing else { return rebuild(node, sides.into()) };
    let join = with_inputs(node, sides.into())?;
    Ok(indexing.plan(join.schema(), vec![join]))
}

fn joined(
    node: &Plan,
    join: &Join,
    sides: [Placed; 2],
    indexing: Option<Indexing>,
) -> Result<Placed> {
    // A side that is padded with nulls no longer holds the values that placed its rows.
    let intact = (0..2).filter(|&side| !join.preserves(1 - side));
    let mut key = intact
        .filter_map(|side| Some(with_equals(node, join, side, sides[side].key()?)))
        .reduce(|mut key, other| {
            assert_eq!(key.hashing, other.hashing, "sides that both have keys have met by them");
            key.parts
                .iter_mut()
                .zip(other.parts)
                .for_each(|(part, other)| part.columns.extend(other.columns));
            key
        });
    if let Some(key) = key.as_mut().filter(|_| have_met(join, &sides)) {
        for side in (0..2).filter(|&side| join.preserves(1 - side)) {
            let padded =
                sides[side].key().into_iter().flat_map(|key| key.through(node, side).parts);
            key.parts
                .iter_mut()
                .zip(padded)
                .for_each(|(part, padded)| part.or_null.extend(padded.columns));
        }
    }
    let rows = sides[0].rows + sides[1].rows;
    Ok(Placed {
        plan: rebuild_join(node, sides.map(|side| side.plan), indexing)?,
        place: Place::Workers(key),
        rows,
    })
}

/// A side's key in terms of the join's columns, with those of the other side that an inner join
/// makes equal to it.
fn with_equals(node: &Plan, join: &Join, side: usize, key: &Key) -> Key {
    let mut carried = key.through(node, side);
    if join.kind == JoinType::Inner {
        let pairs: Vec<_> =
            join.key_columns(side).into_iter().zip(join.key_columns(1 - side)).collect();
        let equals = |part: &KeyPart| {
            let equated = pairs
                .iter()
                .filter(|(ours, _)| ours.is_some_and(|ours| part.columns.contains(&ours)));
            KeyPart {
                columns: equated.filter_map(|(_, theirs)| *theirs).collect(),
                ..KeyPart::default()
            }
        };
        let others = Key { parts: key.parts.iter().map(equals).collect(), hashing: key.hashing }
            .through(node, 1 - side);
        carried
            .parts
            .iter_mut()
            .zip(others.parts)
            .for_each(|(part, other)| part.columns.extend(other.columns));
    }
    carried
}
