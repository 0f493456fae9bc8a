//! Keeps the threads that carry a shared process's commits on one core, while that is enough.
//!
//! A commit's message wakes two or three of those threads in turn, each for some tens of
//! microseconds. Linux would wake each on another idle core, which takes an interrupt and finds the
//! caches cold. On one *home core* the same work takes a quarter less time. The figures are in
//! `journal/cost-of-a-row.md`.
//!
//! A thread that is kept to one core cannot leave it for a better one. So the threads are let go
//! whenever they nearly fill their home, or have to wait long for it. Any failure costs only time.

use std::cell::OnceCell;
use std::ops::Range;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::{Pid, gettid};
use parking_lot::Mutex;

const REVIEW_EVERY: Duration = Duration::from_millis(250);
/// The part of a core that the threads must be using to be brought home, where they will use less.
const WORTH_MOVING: Range<f64> = 0.05..1.0;
/// They stay for as long as they use this much of it.
const WORTH_STAYING: Range<f64> = 0.02..0.8;
/// On average, from being woken to running.
const MAX_WAIT: Duration = Duration::from_millis(1);
/// Once they have filled their home or waited longer, they stay away for this long.
const ABSENCE: Duration = Duration::from_secs(3);

static HOME: OnceLock<Mutex<Home>> = OnceLock::new();

thread_local! {
    static MEMBERSHIP: OnceCell<Membership> = const { OnceCell::new() };
}

struct Home {
    /// Which of the cores that the process may use.
    place: usize,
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
    is_home: bool,
    absence_left: Duration,
}

impl Policy {
    fn review(&mut self, used: Usage, period: Duration) {
        let (load, wait) =
            (used.ran.div_duration_f64(period), used.waited.div_f64(used.turns.max(1) as f64));
        let is_cramped = wait > MAX_WAIT || load >= WORTH_STAYING.end;
        self.absence_left = match self.is_home && is_cramped {
            true => ABSENCE,
            false => self.absence_left.saturating_sub(period),
        };
        let suitable = if self.is_home { WORTH_STAYING } else { WORTH_MOVING };
        self.is_home = suitable.contains(&load) && self.absence_left.is_zero();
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
pub fn choose(place: usize) {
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
        let (mut used, was_home) = (Usage::default(), self.policy.is_home);
        for (thread, usage) in &mut self.members {
            let now = Usage::of(*thread).unwrap_or(*usage);
            used.add_since(std::mem::replace(usage, now), now);
        }
        self.policy.review(used, period);
        if (was_home || self.policy.is_home)
            && let Some(cores) = self.cores()
        {
            self.members.iter().for_each(|(thread, _)| _ = sched_setaffinity(*thread, &cores));
        }
    }

    /// The process's first thread is no member, and so has all the cores that the others may.
    /// Homes are counted from the first of them, since bulk writes keep to the last.
    fn cores(&self) -> Option<CpuSet> {
        let all = sched_getaffinity(Pid::this()).ok()?;
        let mut allowed = (0..CpuSet::count()).filter(|&core| all.is_set(core) == Ok(true));
        let Some(core) = allowed.nth(self.place).filter(|_| self.policy.is_home) else {
            return Some(all);
        };
        let mut home = CpuSet::new();
        home.set(core).ok().map(|()| home)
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
            policy.review(Usage { ran, waited, turns: 1_000 }, Duration::from_secs(1));
            policy.is_home
        };
        let by_load = [10, 1_200, 900, 700, 30, 10].map(|ran_ms| second(ran_ms, 200));
        assert_eq!(by_load, [false, false, true, true, true, false]);
        let when_full = [400, 900, 900, 900, 400, 10].map(|ran_ms| second(ran_ms, 200));
        assert_eq!(when_full, [true, false, false, false, true, false]);
        let by_wait = [200, 5_000, 200, 200, 200].map(|wait_us| second(400, wait_us));
        assert_eq!(by_wait, [true, false, false, false, true]);
    }

    #[test]
    fn a_review_moves_the_members_and_lets_them_go() {
        let member = || {
            let cores = || sched_getaffinity(gettid()).unwrap();
            let count =
                |set: CpuSet| (0..CpuSet::count()).filter(move |&it| set.is_set(it).unwrap());
            let members = vec![(gettid(), Usage::of(gettid()).unwrap())];
            let policy = Policy { is_home: true, ..Policy::default() };
            let reviewed_at = Instant::now() - Duration::from_secs(60);
            let mut home = Home { place: 0, members, reviewed_at, policy };
            sched_setaffinity(gettid(), &home.cores().unwrap()).unwrap();
            assert_eq!(count(cores()).count(), 1);
            home.review();
            assert_eq!(cores(), sched_getaffinity(Pid::this()).unwrap(), "it has been idle");
        };
        std::thread::spawn(member).join().unwrap();
    }
}
