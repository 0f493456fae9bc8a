//! The one policy for when to try again, and when to give up. It does no I/O and reads no clock.
//!
//! Slowness is never a reason to give up. Nor are failures that come one at a time, however many
//! they are. Only three things are:
//!
//! - An [`Obstacle`] has lasted for longer than any remedy takes.
//! - The work keeps failing while nothing changes in the map. Those are not deaths or pauses, and
//!   another try will go the same way.
//! - The work is killing its workers. One that was drained, killed by an operator or cut off was
//!   not killed by it, and nor was one whose disk failed. So only *crashes* count: the process
//!   aborted, panicked or was killed for lack of memory, and that is not known to be another's
//!   doing. A few that name no culprit count only if they come back to the same worker.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use understudy_placement::{Layout, Map, WorkerId};

use crate::{HUNG_AFTER, MIN_OUTAGE_WAIT, REPAIR_TIMEOUT, SECOND_DISK_TIMEOUT, TAKEOVER_TIMEOUT};

/// Work under which workers have crashed this many times is taken for the cause.
pub const MAX_CRASHES: usize = 3;
/// The same, for crashes that name no culprit and each befall another worker.
const MAX_SCATTERED_CRASHES: usize = 8;
/// Failures further apart than this had progress between them.
const STREAK_GAP: Duration = Duration::from_secs(3);
/// So many runs of failures are borne while the map has no news of the workers that fail.
const MAX_STREAKS: usize = 20;
const MIN_PAUSE: Duration = Duration::from_millis(50);
const MAX_PAUSE: Duration = Duration::from_secs(1);

/// Why one attempt failed.
#[derive(Clone, Copy)]
pub enum Setback {
    /// A worker or a store gave no answer, or could not serve just then.
    Passing,
    Damage {
        is_being_repaired: bool,
    },
}

/// What may keep every attempt from succeeding.
#[derive(Clone, Copy)]
pub enum Obstacle {
    /// A slice or the council has been found down.
    Outage,
    /// A slice's only current copy finds no other worker to store a write.
    NoSecondDisk {
        hears_evicted_copy: bool,
    },
    Damage,
    /// Nothing is known to be wrong, and yet no attempt succeeds.
    Hang,
}

/// The failures of one request, statement or task.
#[derive(Clone, Default)]
pub struct Retry {
    pub(crate) losses: BTreeMap<WorkerId, Loss>,
    /// When the present run of failures began, and its latest.
    streak: Option<(Instant, Instant)>,
    streaks: usize,
    /// The first report of damage.
    damaged_since: Option<Instant>,
    /// The first and the latest of the reports in a row that no repair is getting anywhere.
    unrepaired: Option<(Instant, Instant)>,
    /// How long the work had waited when it last saw a takeover make progress.
    pub waited_for_takeover: Duration,
}

#[derive(Clone)]
pub(crate) struct Loss {
    pub first: Instant,
    pub count: usize,
    /// As of the latest.
    epochs: u64,
}

/// One worker's crashes under some work, less those that were another's doing.
#[derive(Clone, Copy, Default)]
pub(crate) struct Crashes {
    pub count: usize,
    /// How many of them named the work as their culprit.
    pub named: usize,
}

/// Rises whenever one of the worker's slices changes its roles.
fn epochs_on(map: &Map, worker: WorkerId) -> u64 {
    map.layout.slices_on(worker).map(|slice| map.roles(slice.id).epoch.0).sum()
}

impl Retry {
    /// The pause before the next attempt, or `None` if there should be none.
    pub fn after(&mut self, setback: Setback, now: Instant) -> Option<Duration> {
        let going_on = self.streak.filter(|(_, latest)| now - *latest < STREAK_GAP);
        if going_on.is_none() {
            (self.streaks, self.damaged_since, self.unrepaired) = (self.streaks + 1, None, None);
        }
        self.streak = Some((going_on.map_or(now, |(began, _)| began), now));
        if let Setback::Damage { is_being_repaired } = setback {
            self.note_damage(is_being_repaired, now);
        }
        let waited = self.failing_for(now);
        let is_hopeless =
            self.streaks > MAX_STREAKS || self.has_outwaited(Obstacle::Damage, waited);
        let pause = going_on.map_or(Duration::ZERO, |_| (waited / 20).clamp(MIN_PAUSE, MAX_PAUSE));
        (!is_hopeless).then_some(pause)
    }

    /// Whether work that has `waited` so long is to be given up for `obstacle`.
    pub fn has_outwaited(&self, obstacle: Obstacle, waited: Duration) -> bool {
        let since_progress = waited.saturating_sub(self.waited_for_takeover);
        match obstacle {
            Obstacle::Outage => waited >= MIN_OUTAGE_WAIT,
            Obstacle::NoSecondDisk { hears_evicted_copy: true } => {
                since_progress >= TAKEOVER_TIMEOUT
            }
            Obstacle::NoSecondDisk { .. } => since_progress >= SECOND_DISK_TIMEOUT,
            // Only a further report shows that the damage lasts. A slow attempt may be succeeding.
            Obstacle::Damage => {
                let has_lasted = |(since, (first, last)): (Instant, (Instant, Instant))| {
                    last - since >= REPAIR_TIMEOUT && last - first >= MIN_OUTAGE_WAIT
                };
                self.damaged_since.zip(self.unrepaired).is_some_and(has_lasted)
                    || waited >= HUNG_AFTER
            }
            Obstacle::Hang => since_progress >= HUNG_AFTER,
        }
    }

    /// For how long the present run of failures has lasted.
    pub fn failing_for(&self, now: Instant) -> Duration {
        self.streak.map_or(Duration::ZERO, |(began, _)| now - began)
    }

    pub fn note_damage(&mut self, is_being_repaired: bool, now: Instant) {
        self.damaged_since.get_or_insert(now);
        let first = self.unrepaired.map_or(now, |(first, _)| first);
        self.unrepaired = (!is_being_repaired).then_some((first, now));
    }

    pub fn note_progress(&mut self) {
        (self.streak, self.streaks) = (None, 0);
    }

    /// Call this before [`after`](Self::after), if a worker is to blame.
    pub fn note_loss(&mut self, map: &Map, worker: WorkerId, now: Instant) {
        if !self.still_blames(map, worker) {
            self.note_progress();
        }
        let loss = self.losses.entry(worker).or_insert(Loss { first: now, count: 0, epochs: 0 });
        (loss.count, loss.epochs) = (loss.count + 1, epochs_on(map, worker));
    }

    /// Whether the worker has failed, and the map has had no news of it since.
    pub fn still_blames(&self, map: &Map, worker: WorkerId) -> bool {
        self.losses.get(&worker).is_some_and(|loss| loss.epochs == epochs_on(map, worker))
    }

    pub fn losses(&self) -> usize {
        self.losses.values().map(|loss| loss.count).sum()
    }

    pub fn lost_workers(&self) -> impl Iterator<Item = WorkerId> {
        self.losses.keys().copied()
    }

    /// Whether work that must run where its rows are is to be given up. If it kills a worker, it
    /// does so again when it returns there. Crashes with another cause have no reason to follow it.
    pub(crate) fn blames_work(crashes: &[Crashes]) -> bool {
        let total: usize = crashes.iter().map(|it| it.count).sum();
        let is_implicated = crashes.iter().any(|it| it.named > 0 || it.count > 1);
        total >= if is_implicated { MAX_CRASHES } else { MAX_SCATTERED_CRASHES }
    }

    /// Whether a task that any worker can run, and so could kill them all, is to be given up. Of
    /// its lost workers, some have had `crashes`. Those that are still `down` cannot say, but one
    /// in each cluster may be down at once, so it takes more than two such, unless they are peers.
    pub(crate) fn blames_task(crashes: usize, down: &[WorkerId], layout: &Layout) -> bool {
        let clusters = BTreeSet::from_iter(down.iter().map(|worker| layout.cluster_of(*worker)));
        (crashes > 0 && crashes + down.len() > 1) || down.len() > 2 || clusters.len() < down.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how long failures that come `gap` apart end the work.
    fn patience(setback: Setback, gap: Duration) -> Duration {
        let (mut retry, began) = (Retry::default(), Instant::now());
        let mut times = (0..).map(|nth| gap * nth);
        times.find(|&waited| retry.after(setback, began + waited).is_none()).unwrap()
    }

    #[test]
    fn crashes_are_blamed_on_work_that_they_name_or_follow() {
        let (once, twice) = (Crashes { count: 1, named: 0 }, Crashes { count: 2, named: 0 });
        assert!(!Retry::blames_work(&[once; MAX_SCATTERED_CRASHES - 1]));
        assert!(Retry::blames_work(&[once; MAX_SCATTERED_CRASHES]));
        assert!(!Retry::blames_work(&[twice]) && Retry::blames_work(&[twice, once]));
        assert!(Retry::blames_work(&[once, once, Crashes { named: 1, ..once }]));
    }

    #[test]
    fn work_that_keeps_failing_ends_and_sooner_if_a_repair_has_failed() {
        let (quickly, slowly) = (Duration::from_secs(1), Duration::from_secs(10));
        assert_eq!(patience(Setback::Passing, quickly), HUNG_AFTER);
        assert_eq!(patience(Setback::Passing, slowly), slowly * MAX_STREAKS as u32);
        assert_eq!(patience(Setback::Damage { is_being_repaired: true }, quickly), HUNG_AFTER);
        assert_eq!(patience(Setback::Damage { is_being_repaired: false }, quickly), REPAIR_TIMEOUT);
    }
}
