//! Keeps the threads that carry a shared process's commits on as few cores as are enough.
//!
//! A commit's message wakes two or three of those threads in turn, each for some tens of
//! microseconds. Linux would wake each on another idle core, which takes an interrupt and finds the
//! caches cold. On a few *home cores* the same work takes a quarter less time. The figures are in
//! `journal/cost-of-a-row.md`.
//!
//! A thread that is kept there cannot leave for a better core. So the home grows by one whenever
//! the threads nearly fill it, or have to wait long for it. Past the process's share of the cores,
//! they are let go. Any failure costs only time.

use std::cell::OnceCell;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::{Pid, gettid};
use parking_lot::Mutex;

const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// The part of a core that the threads must be using to be brought home, where they will use less.
const WORTH_MOVING: f64 = 0.05;
const WORTH_STAYING: f64 = 0.02;
/// The part of its cores at which a home is full.
const FULL: f64 = 0.8;
/// It gives up a core if the rest would be no fuller than this.
const ROOMY: f64 = 0.6;
/// On average, from being woken to running.
const MAX_WAIT: Duration = Duration::from_millis(1);
/// Once they have filled their home or waited longer, it is larger for at least this long.
const ENLARGED_FOR: Duration = Duration::from_secs(3);

static HOME: OnceLock<Mutex<Home>> = OnceLock::new();

thread_local! {
    static MEMBERSHIP: OnceCell<Membership> = const { OnceCell::new() };
}

/// Which of its machine's shared processes this one is.
#[derive(Clone, Copy)]
pub struct Place {
    pub nth: usize,
    pub processes: usize,
}

struct Home {
    place: Place,
    members: Vec<(Pid, Usage)>,
    reviewed_at: Instant,
    policy: Policy,
}

/// What the scheduler has counted for some threads.
#[derive(Clone, Copy, Default)]
struct Usage {
    ran: Duration,
    waited: Duration,
    turns: u64,
}

impl Usage {
    fn of(thread: Pid) -> Option<Usage> {
        let line = std::fs::read_to_string(format!("/proc/self/task/{thread}/schedstat")).ok()?;
        let mut counts = line.split_whitespace().map(|count| count.parse().ok());
        let (ran, waited, turns) = (counts.next()??, counts.next()??, counts.next()??);
        Some(Usage { ran: Duration::from_nanos(ran), waited: Duration::from_nanos(waited), turns })
    }

    fn add_since(&mut self, before: Usage, now: Usage) {
        self.ran += now.ran.saturating_sub(before.ran);
        self.waited += now.waited.saturating_sub(before.waited);
        self.turns += now.turns.saturating_sub(before.turns);
    }
}

#[derive(Default)]
struct Policy {
    /// How many cores the home has, or none while the threads may go anywhere.
    cores: usize,
    /// It was lately cramped with so many, and that is remembered for so much longer.
    cramped: (usize, Duration),
}

impl Policy {
    fn review(&mut self, used: Usage, period: Duration, most_cores: usize) {
        let (load, wait) =
            (used.ran.div_duration_f64(period), used.waited.div_f64(used.turns.max(1) as f64));
        let (cores, (too_few, left)) = (self.cores, self.cramped);
        self.cramped = match left.saturating_sub(period) {
            _ if cores > 0 && (wait > MAX_WAIT || load >= FULL * cores as f64) => {
                (cores, ENLARGED_FOR)
            }
            Duration::ZERO => (0, Duration::ZERO),
            left => (too_few, left),
        };
        let (wanted, least_load) = match cores {
            0 => (load as usize + 1, WORTH_MOVING),
            _ => (cores - usize::from(load < ROOMY * (cores - 1) as f64), WORTH_STAYING),
        };
        let wanted = wanted.max(self.cramped.0 + 1);
        self.cores = if load >= least_load && wanted <= most_cores { wanted } else { 0 };
    }
}

/// Takes an ending thread off the list, before its number can be another's.
struct Membership(Pid);

impl Drop for Membership {
    fn drop(&mut self) {
        HOME.get().inspect(|home| home.lock().members.retain(|(thread, _)| *thread != self.0));
    }
}

/// Gives the process a home, which should be no other's. Call it before its threads start.
pub fn choose(place: Place) {
    let (members, policy) = Default::default();
    _ = HOME.set(Mutex::new(Home { place, members, reviewed_at: Instant::now(), policy }));
}

/// Counts the calling thread among those that carry commits. From now on it may find that it has
/// only one core, so it must not size anything by its cores.
pub fn join() {
    let thread = gettid();
    if let Some(home) = HOME.get()
        && let Some(usage) = Usage::of(thread)
        && MEMBERSHIP.with(|it| it.set(Membership(thread)).is_ok())
    {
        home.lock().members.push((thread, usage));
    }
}

/// Any member may make the review, since those that are starved or busy cannot.
pub(super) fn before_sleep() {
    let is_member = MEMBERSHIP.try_with(|it| it.get().is_some()) == Ok(true);
    if let Some(mut home) = HOME.get().filter(|_| is_member).and_then(Mutex::try_lock)
        && home.reviewed_at.elapsed() >= REVIEW_EVERY
    {
        home.review();
    }
}

impl Home {
    fn review(&mut self) {
        let period = std::mem::replace(&mut self.reviewed_at, Instant::now()).elapsed();
        let (mut used, was_home) = (Usage::default(), self.policy.cores > 0);
        for (thread, usage) in &mut self.members {
            let now = Usage::of(*thread).unwrap_or(*usage);
            used.add_since(std::mem::replace(usage, now), now);
        }
        // The process's first thread is no member, and so has all the cores that the others may.
        let Ok(all) = sched_getaffinity(Pid::this()) else { return };
        self.policy.review(used, period, self.share_of(&all).count());
        if was_home || self.policy.cores > 0 {
            let cores = self.cores_among(&all);
            self.members.iter().for_each(|(thread, _)| _ = sched_setaffinity(*thread, &cores));
        }
    }

    /// The cores are dealt from the first, since bulk writes keep to the last.
    fn share_of(&self, all: &CpuSet) -> impl Iterator<Item = usize> {
        let allowed = (0..CpuSet::count()).filter(|&core| all.is_set(core) == Ok(true));
        allowed.skip(self.place.nth).step_by(self.place.processes)
    }

    fn cores_among(&self, all: &CpuSet) -> CpuSet {
        let mut home = CpuSet::new();
        self.share_of(all).take(self.policy.cores).for_each(|core| _ = home.set(core));
        if self.policy.cores > 0 { home } else { *all }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_are_home_only_while_one_core_serves_them_well() {
        let mut policy = Policy::default();
        let mut second = |ran_ms, wait_us: u64| {
            let (ran, waited) = (Duration::from_millis(ran_ms), Duration::from_millis(wait_us));
            policy.review(Usage { ran, waited, turns: 1_000 }, Duration::from_secs(1), 1);
            policy.cores == 1
        };
        let by_load = [10, 1_200, 900, 700, 30, 10].map(|ran_ms| second(ran_ms, 200));
        assert_eq!(by_load, [false, false, true, true, true, false]);
        let when_full = [400, 900, 900, 900, 400, 10].map(|ran_ms| second(ran_ms, 200));
        assert_eq!(when_full, [true, false, false, false, true, false]);
        let by_wait = [200, 5_000, 200, 200, 200].map(|wait_us| second(400, wait_us));
        assert_eq!(by_wait, [true, false, false, false, true]);
    }

    #[test]
    fn a_home_grows_and_shrinks_with_its_load_within_the_share_of_its_process() {
        let mut policy = Policy::default();
        let second = |ran_ms| {
            let used = Usage { ran: Duration::from_millis(ran_ms), ..Usage::default() };
            policy.review(used, Duration::from_secs(1), 3);
            policy.cores
        };
        let loads = [1_900, 1_500, 1_700, 1_100, 1_100, 1_100, 500, 900, 1_700, 2_500, 2_500];
        assert_eq!(loads.map(second), [2, 2, 3, 3, 3, 2, 1, 2, 3, 0, 0]);
    }

    #[test]
    fn a_review_moves_the_members_and_lets_them_go() {
        let member = || {
            let cores = || sched_getaffinity(gettid()).unwrap();
            let count =
                |set: CpuSet| (0..CpuSet::count()).filter(move |&it| set.is_set(it).unwrap());
            let members = vec![(gettid(), Usage::of(gettid()).unwrap())];
            let policy = Policy { cores: 1, ..Policy::default() };
            let reviewed_at = Instant::now() - Duration::from_secs(60);
            let place = Place { nth: 0, processes: 2 };
            let mut home = Home { place, members, reviewed_at, policy };
            sched_setaffinity(gettid(), &home.cores_among(&cores())).unwrap();
            assert_eq!(count(cores()).count(), 1);
            home.review();
            assert_eq!(cores(), sched_getaffinity(Pid::this()).unwrap(), "it has been idle");
        };
        std::thread::spawn(member).join().unwrap();
    }
}
