//! Deciding whether to evict a worker that a peer cannot hear. No I/O happens here.
//!
//! Either choice is safe, but not equally wise. A machine with a bad network accuses all its peers,
//! and if it were believed it would hold the only current copy of all its slices. So the leader
//! goes first by its own [`Evidence`] about the two workers. If that does not tell them apart, the
//! side that is in more quarrels loses. Quarrels are counted by machine, since a machine's workers
//! share its network, and are remembered for a minute, so that all its slices go the same way.
//!
//! An accusation of a worker that answers the leader must be kept up for a while, which lets a busy
//! moment pass. The less the accuser is trusted, the longer that is.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use understudy_host::MachineId;
use understudy_placement::{Incarnation, Member, WorkerId};

use crate::Accusation;

/// How long an accusation must be kept up.
const HEARING: Duration = Duration::from_millis(600);
/// After this long even a doubtful accuser wins, if nobody accuses it: someone must, or the slice
/// stays stuck.
const UNANSWERED: Duration = Duration::from_millis(1_500);
/// After this long it wins in any case, for the same reason.
const DEADLOCKED: Duration = Duration::from_secs(4);
/// The same, if the leader has seen that the accuser's link is the worse. Long before this, the
/// accused has usually won, or the accuser has been quarantined.
const AGAINST_THE_EVIDENCE: Duration = Duration::from_secs(9);
/// An accusation that is not repeated within this time is withdrawn.
const WITHDRAWN: Duration = Duration::from_millis(1_500);
/// For how long quarrels and evictions are remembered.
const MEMORY: Duration = Duration::from_secs(60);
/// A worker is flapping if one peer has had it evicted this often within [`MEMORY`].
const EVICTIONS_OF_A_FLAPPING_WORKER: usize = 3;

/// How a worker that may be alive answers the leader's pings, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Link {
    Steady,
    Unsteady,
    Silent,
}

/// What the leader has seen for itself.
#[derive(Clone, Copy, Debug)]
pub(super) struct Evidence {
    pub accuser: Link,
    pub accused: Link,
    /// False if the leader has no steady link to the rest of the council, so that what it saw may
    /// be the fault of its own machine.
    pub is_reliable: bool,
}

/// One outage, as its accuser counts them. The count starts anew in each incarnation.
type Episode = (Incarnation, u32);

#[derive(Clone, Copy)]
struct Case {
    episode: Episode,
    first_made: Instant,
    last_made: Instant,
}

/// How much speaks against a worker. The fields are compared in order, so the past only breaks ties.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Suspicion {
    machines_in_open_quarrels: usize,
    workers_in_open_quarrels: usize,
    machines_in_recent_quarrels: usize,
    was_evicted_recently: bool,
}

pub(super) struct Accusations {
    /// The machine of each worker, in order.
    machines: Vec<MachineId>,
    /// The latest case of each accuser and accused.
    cases: BTreeMap<(WorkerId, WorkerId), Case>,
    /// When each accused was evicted, by whom, and in which outage.
    evictions: BTreeMap<WorkerId, BTreeMap<(WorkerId, Episode), Instant>>,
    tidied_at: Instant,
}

impl Accusations {
    pub fn new(machines: Vec<MachineId>) -> Accusations {
        Accusations {
            machines,
            cases: BTreeMap::new(),
            evictions: BTreeMap::new(),
            tidied_at: Instant::now(),
        }
    }

    /// Notes an accusation, and gives for how long it has been kept up. Gives `None` for a late
    /// message about an outage that has ended.
    pub fn note(&mut self, from: Member, accusation: Accusation, now: Instant) -> Option<Duration> {
        self.forget_old(now);
        let episode = (from.incarnation, accusation.episode);
        let fresh = Case { episode, first_made: now, last_made: now };
        let case = self.cases.entry((from.worker, accusation.accused)).or_insert(fresh);
        match episode.cmp(&case.episode) {
            Ordering::Less => return None,
            Ordering::Equal if case.is_open(now) => case.last_made = now,
            Ordering::Equal | Ordering::Greater => *case = fresh,
        }
        Some(now - case.first_made)
    }

    /// Notes an accusation, and says whether to act on it now.
    pub fn uphold(&mut self, from: Member, accusation: Accusation, evidence: Evidence, now: Instant) -> bool {
        let (accuser, accused) = (from.worker, accusation.accused);
        let kept_up = self.note(from, accusation, now);
        let needed = self.time_needed(accuser, accused, evidence, now);
        let is_upheld = kept_up.zip(needed).is_some_and(|(kept_up, needed)| kept_up >= needed);
        if is_upheld {
            let outage = (accuser, (from.incarnation, accusation.episode));
            self.evictions.entry(accused).or_default().insert(outage, now);
        }
        is_upheld
    }

    /// Whether the worker keeps falling silent and coming back. All its peers evict it in each
    /// outage, so they are counted apart.
    pub fn is_flapping(&self, worker: WorkerId) -> bool {
        let accusers = || self.evictions.get(&worker).into_iter().flatten().map(|((accuser, _), _)| accuser);
        accusers()
            .any(|one| accusers().filter(|other| *other == one).count() >= EVICTIONS_OF_A_FLAPPING_WORKER)
    }

    /// For how long the accusation must be kept up. `None` if it cannot succeed.
    fn time_needed(
        &self,
        accuser: WorkerId,
        accused: WorkerId,
        evidence: Evidence,
        now: Instant,
    ) -> Option<Duration> {
        Some(match (evidence.accuser, evidence.accused) {
            // An accuser that can speak but not hear would win every copy, and serve none of them.
            (Link::Silent, _) => return None,
            _ if !evidence.is_reliable => DEADLOCKED,
            (_, Link::Silent) => Duration::ZERO,
            (Link::Steady, Link::Unsteady) => HEARING,
            (Link::Unsteady, Link::Steady) => AGAINST_THE_EVIDENCE,
            _ if self.suspicion(accuser, now) <= self.suspicion(accused, now) => HEARING,
            _ if self.cases.get(&(accused, accuser)).is_some_and(|case| case.is_open(now)) => DEADLOCKED,
            _ => UNANSWERED,
        })
    }

    fn suspicion(&self, worker: WorkerId, now: Instant) -> Suspicion {
        let machine_of = |worker: WorkerId| self.machines.get(worker.0 as usize);
        let (mut open_machines, mut open_workers, mut recent_machines) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for (&(accuser, accused), case) in &self.cases {
            for (party, opponent) in [(accuser, accused), (accused, accuser)] {
                open_workers.extend((party == worker && case.is_open(now)).then_some(opponent));
                if machine_of(party) == machine_of(worker) && machine_of(opponent) != machine_of(worker) {
                    recent_machines.insert(machine_of(opponent));
                    open_machines.extend(case.is_open(now).then_some(machine_of(opponent)));
                }
            }
        }
        Suspicion {
            machines_in_open_quarrels: open_machines.len(),
            workers_in_open_quarrels: open_workers.len(),
            machines_in_recent_quarrels: recent_machines.len(),
            was_evicted_recently: self.evictions.contains_key(&worker),
        }
    }

    /// Thousands of accusations may arrive together, so this is not done for each.
    fn forget_old(&mut self, now: Instant) {
        if now - self.tidied_at < WITHDRAWN {
            return;
        }
        self.tidied_at = now;
        self.cases.retain(|_, case| now - case.last_made < MEMORY);
        self.evictions.retain(|_, outages| {
            outages.retain(|_, evicted_at| now - *evicted_at < MEMORY);
            !outages.is_empty()
        });
    }
}

impl Case {
    fn is_open(&self, now: Instant) -> bool {
        now - self.last_made < WITHDRAWN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BOTH_STEADY: Evidence =
        Evidence { accuser: Link::Steady, accused: Link::Steady, is_reliable: true };

    impl Default for Accusations {
        /// All the workers share a machine.
        fn default() -> Accusations {
            Accusations::new(vec![MachineId(0); 8])
        }
    }

    impl Accusations {
        fn hear(&mut self, accuser: u32, accused: u32, episode: u32, now: Instant) -> bool {
            self.weigh((accuser, accused, episode), BOTH_STEADY, now)
        }

        fn weigh(
            &mut self,
            (accuser, accused, episode): (u32, u32, u32),
            seen: Evidence,
            now: Instant,
        ) -> bool {
            let from = Member { worker: WorkerId(accuser), incarnation: Incarnation(1) };
            self.uphold(from, Accusation { accused: WorkerId(accused), episode }, seen, now)
        }
    }

    /// After how many milliseconds a lone accusation is upheld.
    fn time_to_uphold(evidence: Evidence) -> Option<u64> {
        let (mut court, start) = (Accusations::default(), Instant::now());
        (0..10_000)
            .step_by(100)
            .find(|&at| court.weigh((0, 1, 0), evidence, start + Duration::from_millis(at)))
    }

    #[test]
    fn the_leader_goes_by_what_it_has_seen_itself() {
        use Link::*;
        let time = |accuser, accused| time_to_uphold(Evidence { accuser, accused, is_reliable: true });
        assert_eq!(time(Steady, Silent), Some(0));
        assert_eq!(time(Steady, Unsteady), Some(600));
        assert_eq!(time(Unsteady, Steady), Some(9_000));
        assert_eq!(time(Silent, Steady), None);
    }

    #[test]
    fn a_leader_with_a_bad_network_does_not_believe_its_own_pings() {
        let evidence = Evidence { accuser: Link::Steady, accused: Link::Silent, is_reliable: false };
        assert_eq!(time_to_uphold(evidence), Some(4_000));
    }

    #[test]
    fn a_worker_answers_for_the_past_quarrels_of_its_machine() {
        // Workers 0 and 4 share a machine.
        let mut court = Accusations::new((0..8).map(|worker| MachineId(worker % 4)).collect());
        let start = Instant::now();
        court.hear(4, 6, 0, start);
        court.hear(7, 4, 0, start);
        let later = start + Duration::from_secs(30);
        let mut round = |now| [court.hear(0, 1, 0, now), court.hear(1, 0, 0, now)];
        round(later);
        assert_eq!(round(later + HEARING), [false, true]);
    }

    #[test]
    fn three_outages_in_a_minute_are_flapping_but_three_accusers_are_not() {
        let (mut court, start) = (Accusations::default(), Instant::now());
        let silent = Evidence { accused: Link::Silent, ..BOTH_STEADY };
        let flapping = [(0, 0), (1, 50), (2, 70), (3, 80)].map(|(outage, second)| {
            let now = start + Duration::from_secs(second);
            assert!((1..=3).all(|accuser| court.weigh((accuser, 0, outage), silent, now)));
            court.is_flapping(WorkerId(0))
        });
        assert_eq!(flapping, [false, false, false, true]);
    }

    /// Repeats the accusations every 100 ms, and gives those upheld in the first round that upholds any.
    fn first_upheld(accusations: &[(u32, u32)]) -> (u64, Vec<(u32, u32)>) {
        let (mut court, start) = (Accusations::default(), Instant::now());
        let round = |milliseconds| {
            let now = start + Duration::from_millis(milliseconds);
            let upheld = |&(accuser, accused): &(u32, u32)| court.hear(accuser, accused, 0, now);
            (milliseconds, accusations.iter().copied().filter(upheld).collect::<Vec<_>>())
        };
        (0..10_000).step_by(100).map(round).find(|(_, upheld)| !upheld.is_empty()).unwrap()
    }

    #[test]
    fn of_two_that_accuse_each_other_only_one_wins() {
        assert_eq!(first_upheld(&[(0, 1), (1, 0)]), (600, vec![(0, 1)]));
    }

    #[test]
    fn the_worker_that_quarrels_with_everybody_loses() {
        let accusations = [(0, 1), (0, 2), (0, 3), (1, 0), (2, 0), (3, 0)];
        assert_eq!(first_upheld(&accusations), (600, vec![(1, 0), (2, 0), (3, 0)]));
    }

    #[test]
    fn an_earlier_defeat_does_not_outweigh_the_number_of_quarrels() {
        let (mut court, start) = (Accusations::default(), Instant::now());
        court.evictions.entry(WorkerId(1)).or_default().insert((WorkerId(2), (Incarnation(1), 0)), start);
        let mut round = |now| [(0, 1), (0, 2), (1, 0), (2, 0)].map(|(by, of)| court.hear(by, of, 0, now));
        round(start);
        assert_eq!(round(start + HEARING), [false, false, true, true]);
    }

    #[test]
    fn an_accuser_that_nobody_answers_wins_in_the_end() {
        assert_eq!(first_upheld(&[(0, 1), (0, 2)]), (1_500, vec![(0, 1), (0, 2)]));
    }

    #[test]
    fn an_outage_that_has_ended_counts_nothing_towards_the_next() {
        let (mut court, start) = (Accusations::default(), Instant::now());
        let again = start + Duration::from_millis(1_200);
        assert!(!court.hear(0, 1, 0, start));
        assert!(!court.hear(0, 1, 1, again));
        assert!(!court.hear(0, 1, 0, again + HEARING), "a late message of the first");
        assert!(court.hear(0, 1, 1, again + HEARING));
    }

    #[test]
    fn occasional_accusations_evict_nobody() {
        let (mut court, start) = (Accusations::default(), Instant::now());
        assert!((0..100).all(|nth| !court.hear(0, 1, 0, start + Duration::from_secs(2 * nth))));
    }
}
