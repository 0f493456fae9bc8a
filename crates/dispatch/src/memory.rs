//! A node's memory for queries, shared so that the large cannot starve the small.
//!
//! Operators that can spill are refused first, which leaves room for joins, which cannot. Joins are
//! refused before the pool is empty, which leaves room for short queries.
//!
//! Memory cannot be taken back from an operator, so one user's queries could still fill the pool. A
//! user who holds less than another may therefore overdraw it, by up to a quarter. While it is
//! overdrawn the larger user is refused everything, and so spills or starts again with less.

use std::collections::HashMap;
use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use datafusion_common::{DataFusionError, Result};
use datafusion_execution::memory_pool::{
    MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation, human_readable_size,
};
use parking_lot::Mutex;
use understudy_budget::{Budget, Crowd, UserId};
use understudy_placement::NodeId;
use understudy_values::{SqlError, SqlState, blame, checkpoint, reserve};

/// The pause doubles with each setback, and they take up to 25 s in all. Without a limit, a query
/// that can never fit would run for as long as the workers are busy.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const MAX_SETBACKS: u32 = 7;
/// Some tries are left for when the long statements have ended, and all who waited start at once.
const MAX_LONG_SETBACKS: u32 = 5;

/// In a frugal attempt, an operator that can spill gets this fraction of the pool.
const FRUGAL_SHARE: usize = 8;

/// Whether this thread is working for a [frugal](Savings::is_frugal) attempt.
pub fn is_frugal() -> bool {
    Budget::current().is_some_and(|budget| budget.is_frugal())
}

#[derive(Debug)]
pub(crate) struct QueryMemory {
    node: NodeId,
    capacity: usize,
    /// The part of that which is one worker's, if several share it. Sizes are judged against this.
    share: usize,
    reserved: AtomicUsize,
    /// The user and the bytes of each consumer, by its id.
    consumers: Mutex<HashMap<usize, (UserId, usize)>>,
}

impl QueryMemory {
    pub fn new(node: NodeId, share: usize, sharers: usize) -> QueryMemory {
        let (reserved, consumers) = Default::default();
        QueryMemory { node, capacity: share * sharers, share, reserved, consumers }
    }

    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// How far past its ceiling the reservation may take the pool: as far as the user who holds
    /// most has filled it, unless this reservation's user would then be that one.
    fn overdraft(&self, reservation: &MemoryReservation, additional: usize) -> usize {
        let consumers = self.consumers.lock();
        let Some(&(user, _)) = consumers.get(&reservation.consumer().id()) else { return 0 };
        let mut held = HashMap::<UserId, usize>::new();
        consumers.values().for_each(|&(user, bytes)| *held.entry(user).or_default() += bytes);
        let own = held.remove(&user).unwrap_or_default().saturating_add(additional);
        held.into_values()
            .filter(|&other| other > own)
            .max()
            .unwrap_or_default()
            .min(self.capacity / 4)
    }

    fn account(&self, reservation: &MemoryReservation, change: impl FnOnce(usize) -> usize) {
        if let Some((_, bytes)) = self.consumers.lock().get_mut(&reservation.consumer().id()) {
            *bytes = change(*bytes);
        }
    }

    /// How full the pool may get by giving this reservation more.
    fn ceiling(&self, reservation: &MemoryReservation, additional: usize) -> usize {
        let size = reservation.size().saturating_add(additional);
        let percent = match reservation.consumer().can_spill() {
            true if size > self.share / FRUGAL_SHARE && is_frugal() => 0,
            _ if size <= self.share / 128 => 100,
            // An operator that has just spilled needs some room to go on at all.
            true if size > self.share / 16 => 60,
            _ => 90,
        };
        self.capacity / 100 * percent
    }
}

impl MemoryPool for QueryMemory {
    fn name(&self) -> &str {
        if matches!(self.node, NodeId::Worker(_)) { "worker_memory" } else { "gateway_memory" }
    }

    fn register(&self, consumer: &MemoryConsumer) {
        // The table outlives the statement, which must not be charged for it.
        understudy_budget::uncounted(|| {
            self.consumers.lock().insert(consumer.id(), (UserId::current(), 0))
        });
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        self.consumers.lock().remove(&consumer.id());
    }

    fn grow(&self, reservation: &MemoryReservation, additional: usize) {
        self.reserved.fetch_add(additional, Ordering::Relaxed);
        self.account(reservation, |bytes| bytes + additional);
    }

    fn shrink(&self, reservation: &MemoryReservation, released: usize) {
        self.reserved.fetch_sub(released, Ordering::Relaxed);
        self.account(reservation, |bytes| bytes - released);
    }

    fn try_grow(&self, reservation: &MemoryReservation, additional: usize) -> Result<()> {
        // Callers that ask for less and less rely on this to end their loops.
        if additional == 0 {
            return Ok(());
        }
        // The only call that some operators make to our code for a long time.
        checkpoint()?;
        if reservation.consumer().can_spill() && reservation.size() > self.share / 16 {
            // Spilling makes a sorted copy first, so it must begin while there is room for that.
            reserve(reservation.size() + additional).map_err(|error| match error.state {
                SqlState::OUT_OF_MEMORY => DataFusionError::ResourcesExhausted(error.message),
                _ => error.into(),
            })?;
        }
        let ceiling = self.ceiling(reservation, additional);
        let grow_upto = |ceiling: usize| {
            let grown = |reserved: usize| {
                reserved.checked_add(additional).filter(|&total| total <= ceiling)
            };
            self.reserved.try_update(Ordering::Relaxed, Ordering::Relaxed, grown)
        };
        let grown = grow_upto(ceiling)
            .or_else(|_| grow_upto(ceiling + self.overdraft(reservation, additional)));
        grown.map(|_| self.account(reservation, |bytes| bytes + additional)).map_err(|_| {
            let is_modest = reservation.size().saturating_add(additional) < self.capacity / 2;
            let cause = match Budget::current().and_then(|budget| budget.crowd()) {
                _ if !is_modest => "and one operator wants most of it",
                Some(crowd) if ceiling > 0 => blame(crowd),
                _ => "mostly by this query",
            };
            DataFusionError::ResourcesExhausted(format!(
                "{} is out of memory for queries ({self}, {cause}): raise {}",
                self.node,
                self.name()
            ))
        })
    }

    fn reserved(&self) -> usize {
        self.reserved.load(Ordering::Relaxed)
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.capacity)
    }
}

impl fmt::Display for QueryMemory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (reserved, capacity) =
            (human_readable_size(self.reserved()), human_readable_size(self.capacity));
        write!(formatter, "{reserved} of {capacity} in use")
    }
}

/// How often some work has been crowded out of memory by statements that were running.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Setbacks(pub u32);

impl Setbacks {
    /// The count after `error`, unless there is no use in waiting. Long statements are waited for
    /// as long as they run.
    pub fn after(self, error: &SqlError) -> Option<Setbacks> {
        match error.crowd()? {
            Crowd::Idle => None,
            Crowd::Running => (self.0 < MAX_SETBACKS).then_some(Setbacks(self.0 + 1)),
            Crowd::Long => Some(Setbacks(MAX_LONG_SETBACKS.min(self.0 + 1))),
        }
    }

    /// How long to wait before the next try. It is random, or the work of two gateways would meet
    /// again.
    pub fn pause(self, random: impl FnOnce() -> u64) -> Option<Duration> {
        let doublings = self.0.checked_sub(1)?;
        Some(FIRST_PAUSE * 2u32.pow(doublings) * (50 + (random() % 100) as u32) / 100)
    }
}

/// How an attempt uses the workers' memory. A query that runs out moves to the next mode.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum MemoryMode {
    #[default]
    InMemory,
    /// It has run out, so large joins go through the disk, and the query waits with the heavy ones.
    Spilling,
    /// It has run out again, so the query runs beside none of its user's others but short ones. It
    /// also waits a while for other users' to end, but never holds those up.
    ///
    /// A gateway cannot ensure that a query is alone. The workers may still be dropping the query
    /// before it, or be running those of other gateways. `setbacks` counts the times that a worker
    /// has found this to be so.
    ///
    /// Between two setbacks comes a *round* of attempts, from all the [`Savings`] down to none,
    /// since each of those makes a few queries need more.
    Exclusive(Round),
}

/// The ways in which an attempt spends time to save memory.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Savings {
    /// Its plan takes no input to be small.
    pub is_cautious: bool,
    /// It has one thread on each worker, small batches, and operators that spill early. A shuffle's
    /// buffers are outside the pool, and otherwise it is chance whether they fill at the same time.
    pub is_frugal: bool,
}

impl Savings {
    /// The next lesser choice among those that are `possible`.
    fn next(self, possible: Savings) -> Option<Savings> {
        match self {
            Savings { is_frugal: true, .. } => Some(Savings { is_frugal: false, ..self }),
            Savings { is_cautious: true, .. } => Some(Savings { is_cautious: false, ..possible }),
            _ => None,
        }
    }
}

/// How far a query has got in [`MemoryMode::Exclusive`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Round {
    pub setbacks: Setbacks,
    pub savings: Savings,
    /// Present if the round's first attempt was crowded out. The later ones need more, so that they
    /// fail by themselves does not show that the query can never fit.
    pub next_setbacks: Option<Setbacks>,
}

impl MemoryMode {
    /// The mode in which to try again after running out, unless that would not help. `possible` are
    /// the savings that could make a difference to the query.
    pub fn after(self, error: &SqlError, has_join: bool, possible: Savings) -> Option<MemoryMode> {
        use MemoryMode::*;
        let begin =
            |setbacks| Exclusive(Round { setbacks, savings: possible, next_setbacks: None });
        match self {
            InMemory if has_join || error.crowd().is_some() => Some(Spilling),
            // Nothing but running it alone shows whether it fits.
            InMemory | Spilling => Some(begin(Setbacks(0))),
            Exclusive(Round { setbacks, savings, mut next_setbacks }) => {
                if savings == possible {
                    next_setbacks = setbacks.after(error);
                }
                // With another round to come, those between the first and the last are left to it.
                let skipping = |next| next_setbacks.map_or(next, |_| Savings::default());
                match savings.next(possible).map(skipping) {
                    Some(savings) => Some(Exclusive(Round { setbacks, savings, next_setbacks })),
                    None => setbacks.after(error).or(next_setbacks).map(begin),
                }
            }
        }
    }

    pub fn savings(self) -> Savings {
        if let MemoryMode::Exclusive(round) = self { round.savings } else { Savings::default() }
    }

    /// How long an attempt keeps its slot idle before it starts, so that the workers may empty.
    pub fn pause(self, random: impl FnOnce() -> u64) -> Option<Duration> {
        let MemoryMode::Exclusive(round) = self else { return None };
        round.setbacks.pause(random)
    }
}

#[cfg(test)]
mod tests {
    use std::iter::successors;
    use std::sync::Arc;

    use understudy_placement::WorkerId;

    use super::*;

    #[test]
    fn a_user_who_has_filled_the_pool_shuts_out_only_itself() {
        let pool: Arc<dyn MemoryPool> = Arc::new(QueryMemory::new(WorkerId(0).into(), 128_000, 1));
        let reserve = |user, bytes| {
            let reservation = UserId(user).run(|| MemoryConsumer::new("a join").register(&pool));
            reservation.try_grow(bytes).ok().map(|()| reservation)
        };
        let _hog = Vec::from_iter(std::iter::from_fn(|| reserve(1, 1_000)));
        assert_eq!(pool.reserved(), 128_000);
        let _others = Vec::from_iter((2..).map_while(|user| reserve(user, 1_000)));
        assert_eq!(pool.reserved(), 160_000);
        assert!(reserve(1, 1).is_none());
    }

    #[test]
    fn a_frugal_query_spills_early_and_is_refused_only_once_it_has_had_the_whole_pool() {
        let pool: Arc<dyn MemoryPool> = Arc::new(QueryMemory::new(WorkerId(0).into(), 128_000, 1));
        let sort = MemoryConsumer::new("a sort").with_can_spill(true).register(&pool);
        let query = Budget::until_dropped();
        let error = SqlState::OUT_OF_MEMORY.error("out of memory");
        let possible = Savings { is_cautious: false, is_frugal: true };
        let modes = successors(Some(MemoryMode::InMemory), |it| it.after(&error, false, possible));
        let is_granted = |mode: MemoryMode| {
            query.budget().set_frugal(mode.savings().is_frugal);
            sort.free();
            query.budget().run(|| sort.try_grow(32_000)).is_ok()
        };
        assert_eq!(Vec::from_iter(modes.map(is_granted)), [true, false, true]);
    }

    #[test]
    fn a_query_whose_most_saving_attempt_was_crowded_out_gets_another_round() {
        let all = Savings { is_cautious: true, is_frugal: true };
        let attempts = |first_cause| {
            let after = |mode: &MemoryMode| {
                let cause = if mode.savings() == all { first_cause } else { "by itself" };
                mode.after(&SqlState::OUT_OF_MEMORY.error(cause), false, all)
            };
            successors(Some(MemoryMode::InMemory), after).skip(1).count()
        };
        assert_eq!(["by itself", blame(Crowd::Running)].map(attempts), [4, 7 * 2 + 4]);
    }

    #[test]
    fn only_running_statements_are_waited_for_and_only_long_ones_without_limit() {
        let tries = |crowd| {
            let error = SqlState::OUT_OF_MEMORY.error(blame(crowd));
            successors(Some(Setbacks::default()), |it| it.after(&error)).take(100).count()
        };
        assert_eq!([Crowd::Idle, Crowd::Running, Crowd::Long].map(tries), [1, 8, 100]);
    }

    #[test]
    fn a_stopped_statement_is_refused_everything_but_nothing() {
        let pool: Arc<dyn MemoryPool> = Arc::new(QueryMemory::new(NodeId::Operator, 1 << 20, 1));
        let (reservation, stopped) =
            (MemoryConsumer::new("test").register(&pool), Budget::until_dropped().budget());
        assert!(stopped.run(|| reservation.try_grow(1)).is_err());
        assert!(stopped.run(|| reservation.try_grow(0)).is_ok());
    }
}
