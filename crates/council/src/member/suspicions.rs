//! The failure detector's policy: whether to evict a worker that a peer cannot hear. It does no
//! I/O.
//!
//! The peer is the *reporter* of a suspicion, and the other worker is the *suspect*. Evicting
//! either is safe, but not equally wise. A machine with a bad network suspects all its peers, and
//! if it were believed it would hold the only current copy of all its slices.
//!
//! So the leader goes first by its own [`Evidence`] about the two workers. If that does not tell
//! them apart, a side that hears no third worker loses, since it could commit nothing. Failing
//! that, the side that is in more *disputes* loses. A dispute is a suspicion in either direction.
//! Disputes are counted by machine, since a machine's workers share its network. They are
//! remembered for a minute, so that all of a machine's slices go the same way.
//!
//! If the suspect answers the leader, the suspicion must be repeated for a while, which lets a busy
//! moment pass. The less the reporter is trusted, the longer that is.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use understudy_host::MachineId;
use understudy_placement::{Incarnation, Member, WorkerId};

use crate::Suspicion;

/// For how long a suspicion of a worker that answers the leader must be repeated, at the least.
const MIN_SUSPICION_TIME: Duration = Duration::from_millis(600);
/// After this long even a doubtful reporter wins, if the suspect does not suspect it in return. One
/// side must win, or the slice stays stuck.
const UNDISPUTED_SUSPICION_TIME: Duration = Duration::from_millis(1_500);
/// After this long it wins in any case, for the same reason.
const DISPUTED_SUSPICION_TIME: Duration = Duration::from_secs(4);
/// The same, if the leader has seen that the reporter's link is the worse one. Long before this the
/// suspect has usually won, or the reporter has been quarantined.
const CONTRADICTED_SUSPICION_TIME: Duration = Duration::from_secs(9);
/// The same, if the reporter shares the machine of a leader that doubts its own network, and the
/// suspect has been heard. Long before this the leader has usually handed over.
const SHARED_FAULT_SUSPICION_TIME: Duration = Duration::from_secs(20);
/// A suspicion that is not repeated within this time is withdrawn.
const SUSPICION_EXPIRY: Duration = Duration::from_millis(1_500);
/// For how long disputes and evictions are remembered.
const EVICTION_MEMORY: Duration = Duration::from_secs(60);
/// A worker is flapping if one peer has had it evicted this often within [`EVICTION_MEMORY`].
const EVICTIONS_OF_A_FLAPPING_WORKER: usize = 3;

/// How a worker that may be alive answers the leader's pings, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum LinkQuality {
    Steady,
    Unsteady,
    Silent,
}

/// What the leader has seen for itself.
#[derive(Clone, Copy, Debug)]
pub(super) struct Evidence {
    pub reporter: LinkQuality,
    pub suspect: LinkQuality,
    /// False if the leader has no steady link to the rest of the council, so that what it saw may
    /// be the fault of its own machine.
    pub is_reliable: bool,
    /// The reporter is on the leader's machine, and the suspect is not.
    pub is_reporter_local: bool,
    /// The reporter names no third worker for the slices.
    pub lacks_third_worker: bool,
}

/// One outage, as its reporter counts them. The count starts anew in each incarnation.
type Episode = (Incarnation, u32);

#[derive(Clone, Copy)]
struct Report {
    episode: Episode,
    first_made: Instant,
    last_made: Instant,
    /// The suspect has answered the leader since the report was first made.
    was_suspect_heard: bool,
    lacks_third_worker: bool,
}

/// How much speaks against a worker. The fields are compared in order, so the past only breaks
/// ties.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct FaultScore {
    machines_in_open_disputes: usize,
    workers_in_open_disputes: usize,
    machines_in_recent_disputes: usize,
    was_evicted_recently: bool,
}

pub(super) struct Suspicions {
    /// The machine of each worker, in order.
    machines: Vec<MachineId>,
    /// The latest case of each reporter and suspect.
    reports: BTreeMap<(WorkerId, WorkerId), Report>,
    /// When each suspect was evicted, by whom, and in which outage.
    evictions: BTreeMap<WorkerId, BTreeMap<(WorkerId, Episode), Instant>>,
    tidied_at: Instant,
    /// How much longer a slow network makes it take to hear a suspicion again.
    delay: Duration,
}

impl Suspicions {
    pub fn new(machines: Vec<MachineId>) -> Suspicions {
        Suspicions {
            machines,
            reports: BTreeMap::new(),
            evictions: BTreeMap::new(),
            tidied_at: Instant::now(),
            delay: Duration::ZERO,
        }
    }

    /// Takes the allowance for a slow network. Between two hearings of a suspicion come the
    /// leader's own ping, which may use all of it, and then the answer and the next request.
    pub fn allow(&mut self, allowance: Duration) {
        self.delay = 2 * allowance;
    }

    /// The worker may have been moved since the leader began.
    pub fn place(&mut self, worker: WorkerId, machine: MachineId) {
        self.machines.get_mut(worker.0 as usize).into_iter().for_each(|known| *known = machine);
    }

    /// Notes a suspicion, and gives for how long it has been repeated. Gives `None` for a late
    /// message about an outage that has ended.
    pub fn note(&mut self, from: Member, suspicion: Suspicion, now: Instant) -> Option<Duration> {
        self.forget_old(now);
        let episode = (from.incarnation, suspicion.episode);
        let fresh = Report {
            episode,
            first_made: now,
            last_made: now,
            was_suspect_heard: false,
            lacks_third_worker: false,
        };
        let report = self.reports.entry((from.worker, suspicion.suspect)).or_insert(fresh);
        match episode.cmp(&report.episode) {
            Ordering::Less => return None,
            Ordering::Equal if report.is_open(now, self.delay) => report.last_made = now,
            Ordering::Equal | Ordering::Greater => *report = fresh,
        }
        Some(now - report.first_made)
    }

    /// Notes a suspicion, and says whether to evict the suspect now.
    pub fn should_evict(
        &mut self,
        from: Member,
        suspicion: Suspicion,
        evidence: Evidence,
        now: Instant,
    ) -> bool {
        let (reporter, suspect) = (from.worker, suspicion.suspect);
        let repeated_for = self.note(from, suspicion, now);
        if let Some(report) = self.reports.get_mut(&(reporter, suspect)) {
            report.was_suspect_heard |= evidence.suspect != LinkQuality::Silent;
            report.lacks_third_worker = evidence.lacks_third_worker;
        }
        // One hearing, however slow, is not a repetition.
        let delay =
            if evidence.suspect == LinkQuality::Silent { Duration::ZERO } else { self.delay };
        let needed = self.time_needed(reporter, suspect, evidence, now).map(|time| time + delay);
        let is_accepted =
            repeated_for.zip(needed).is_some_and(|(repeated_for, needed)| repeated_for >= needed);
        assert!(
            !is_accepted || evidence.reporter != LinkQuality::Silent,
            "a worker that does not answer the leader evicts nobody"
        );
        if is_accepted {
            let outage = (reporter, (from.incarnation, suspicion.episode));
            self.evictions.entry(suspect).or_default().insert(outage, now);
        }
        is_accepted
    }

    /// Whether the worker keeps falling silent and coming back. All its peers evict it in each
    /// outage, so they are counted apart.
    pub fn is_flapping(&self, worker: WorkerId) -> bool {
        let reporters =
            || self.evictions.get(&worker).into_iter().flatten().map(|((reporter, _), _)| reporter);
        reporters().any(|one| {
            reporters().filter(|other| *other == one).count() >= EVICTIONS_OF_A_FLAPPING_WORKER
        })
    }

    /// For how long the suspicion must be repeated. `None` if it cannot succeed.
    fn time_needed(
        &self,
        reporter: WorkerId,
        suspect: WorkerId,
        evidence: Evidence,
        now: Instant,
    ) -> Option<Duration> {
        let was_heard =
            self.reports.get(&(reporter, suspect)).is_some_and(|it| it.was_suspect_heard);
        let in_return =
            self.reports.get(&(suspect, reporter)).filter(|it| it.is_open(now, self.delay));
        Some(match (evidence.reporter, evidence.suspect) {
            // An reporter that can speak but not hear would win every copy, and serve none of them.
            (LinkQuality::Silent, _) => return None,
            _ if !evidence.is_reliable && evidence.is_reporter_local && was_heard => {
                SHARED_FAULT_SUSPICION_TIME
            }
            _ if !evidence.is_reliable => DISPUTED_SUSPICION_TIME,
            (_, LinkQuality::Silent) => Duration::ZERO,
            (LinkQuality::Steady, LinkQuality::Unsteady) => MIN_SUSPICION_TIME,
            (LinkQuality::Unsteady, LinkQuality::Steady) => CONTRADICTED_SUSPICION_TIME,
            _ if in_return
                .is_some_and(|it| it.lacks_third_worker != evidence.lacks_third_worker) =>
            {
                if evidence.lacks_third_worker {
                    DISPUTED_SUSPICION_TIME
                } else {
                    MIN_SUSPICION_TIME
                }
            }
            _ if self.fault_score(reporter, now) <= self.fault_score(suspect, now) => {
                MIN_SUSPICION_TIME
            }
            _ if in_return.is_some() => DISPUTED_SUSPICION_TIME,
            _ => UNDISPUTED_SUSPICION_TIME,
        })
    }

    fn fault_score(&self, worker: WorkerId, now: Instant) -> FaultScore {
        let machine_of = |worker: WorkerId| self.machines.get(worker.0 as usize);
        let (mut open_machines, mut open_workers, mut recent_machines) =
            (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for (&(reporter, suspect), report) in &self.reports {
            for (party, opponent) in [(reporter, suspect), (suspect, reporter)] {
                open_workers.extend(
                    (party == worker && report.is_open(now, self.delay)).then_some(opponent),
                );
                if machine_of(party) == machine_of(worker)
                    && machine_of(opponent) != machine_of(worker)
                {
                    recent_machines.insert(machine_of(opponent));
                    open_machines
                        .extend(report.is_open(now, self.delay).then_some(machine_of(opponent)));
                }
            }
        }
        FaultScore {
            machines_in_open_disputes: open_machines.len(),
            workers_in_open_disputes: open_workers.len(),
            machines_in_recent_disputes: recent_machines.len(),
            was_evicted_recently: self.evictions.contains_key(&worker),
        }
    }

    /// Thousands of suspicions may arrive together, so this is not done for each.
    fn forget_old(&mut self, now: Instant) {
        if now - self.tidied_at < SUSPICION_EXPIRY {
            return;
        }
        self.tidied_at = now;
        self.reports.retain(|_, report| now - report.last_made < EVICTION_MEMORY);
        self.evictions.retain(|_, outages| {
            outages.retain(|_, evicted_at| now - *evicted_at < EVICTION_MEMORY);
            !outages.is_empty()
        });
    }
}

impl Report {
    fn is_open(&self, now: Instant, delay: Duration) -> bool {
        now - self.last_made < SUSPICION_EXPIRY + delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BOTH_STEADY: Evidence = Evidence {
        reporter: LinkQuality::Steady,
        suspect: LinkQuality::Steady,
        is_reliable: true,
        is_reporter_local: false,
        lacks_third_worker: false,
    };

    impl Default for Suspicions {
        /// All the workers share a machine.
        fn default() -> Suspicions {
            Suspicions::new(vec![MachineId(0); 8])
        }
    }

    impl Suspicions {
        fn hear(&mut self, reporter: u32, suspect: u32, episode: u32, now: Instant) -> bool {
            self.weigh((reporter, suspect, episode), BOTH_STEADY, now)
        }

        fn weigh(
            &mut self,
            (reporter, suspect, episode): (u32, u32, u32),
            seen: Evidence,
            now: Instant,
        ) -> bool {
            let from = Member { worker: WorkerId(reporter), incarnation: Incarnation(1) };
            self.should_evict(from, Suspicion { suspect: WorkerId(suspect), episode }, seen, now)
        }
    }

    /// After how many milliseconds a lone suspicion is accepted.
    fn time_to_evict(evidence: Evidence) -> Option<u64> {
        let (mut table, start) = (Suspicions::default(), Instant::now());
        (0..10_000)
            .step_by(100)
            .find(|&at| table.weigh((0, 1, 0), evidence, start + Duration::from_millis(at)))
    }

    #[test]
    fn the_leader_goes_by_what_it_has_seen_itself() {
        use LinkQuality::*;
        let time = |reporter, suspect| time_to_evict(Evidence { reporter, suspect, ..BOTH_STEADY });
        assert_eq!(time(Steady, Silent), Some(0));
        assert_eq!(time(Steady, Unsteady), Some(600));
        assert_eq!(time(Unsteady, Steady), Some(9_000));
        assert_eq!(time(Silent, Steady), None);
    }

    #[test]
    fn a_leader_with_a_bad_network_does_not_believe_its_own_pings() {
        let evidence = Evidence {
            reporter: LinkQuality::Steady,
            suspect: LinkQuality::Silent,
            is_reliable: false,
            ..BOTH_STEADY
        };
        assert_eq!(time_to_evict(evidence), Some(4_000));
    }

    #[test]
    fn nor_does_it_believe_a_worker_of_its_own_machine_against_one_that_it_has_heard() {
        let heard = Evidence { is_reliable: false, is_reporter_local: true, ..BOTH_STEADY };
        let silent = Evidence { suspect: LinkQuality::Silent, ..heard };
        assert_eq!(time_to_evict(silent), Some(4_000));
        let (mut table, start) = (Suspicions::default(), Instant::now());
        let accepted = (0..30).find(|&second| {
            let evidence = if second == 1 { heard } else { silent };
            table.weigh((0, 1, 0), evidence, start + Duration::from_secs(second))
        });
        assert_eq!(accepted, Some(20));
    }

    #[test]
    fn a_worker_answers_for_the_past_disputes_of_its_machine() {
        // Workers 0 and 4 share a machine.
        let mut table = Suspicions::new((0..8).map(|worker| MachineId(worker % 4)).collect());
        let start = Instant::now();
        table.hear(4, 6, 0, start);
        table.hear(7, 4, 0, start);
        let later = start + Duration::from_secs(30);
        let mut round = |now| [table.hear(0, 1, 0, now), table.hear(1, 0, 0, now)];
        round(later);
        assert_eq!(round(later + MIN_SUSPICION_TIME), [false, true]);
    }

    #[test]
    fn three_outages_in_a_minute_are_flapping_but_three_reporters_are_not() {
        let (mut table, start) = (Suspicions::default(), Instant::now());
        let silent = Evidence { suspect: LinkQuality::Silent, ..BOTH_STEADY };
        let flapping = [(0, 0), (1, 50), (2, 70), (3, 80)].map(|(outage, second)| {
            let now = start + Duration::from_secs(second);
            assert!((1..=3).all(|reporter| table.weigh((reporter, 0, outage), silent, now)));
            table.is_flapping(WorkerId(0))
        });
        assert_eq!(flapping, [false, false, false, true]);
    }

    /// Repeats the suspicions every 100 ms, and gives those accepted in the first round that
    /// accepts any.
    fn first_accepted(suspicions: &[(u32, u32)]) -> (u64, Vec<(u32, u32)>) {
        let (mut table, start) = (Suspicions::default(), Instant::now());
        let round = |milliseconds| {
            let now = start + Duration::from_millis(milliseconds);
            let upheld = |&(reporter, suspect): &(u32, u32)| table.hear(reporter, suspect, 0, now);
            (milliseconds, suspicions.iter().copied().filter(upheld).collect::<Vec<_>>())
        };
        (0..10_000).step_by(100).map(round).find(|(_, upheld)| !upheld.is_empty()).unwrap()
    }

    #[test]
    fn of_two_that_suspect_each_other_only_one_wins() {
        assert_eq!(first_accepted(&[(0, 1), (1, 0)]), (600, vec![(0, 1)]));
    }

    #[test]
    fn the_worker_in_dispute_with_everybody_loses() {
        let suspicions = [(0, 1), (0, 2), (0, 3), (1, 0), (2, 0), (3, 0)];
        assert_eq!(first_accepted(&suspicions), (600, vec![(1, 0), (2, 0), (3, 0)]));
    }

    #[test]
    fn an_earlier_defeat_does_not_outweigh_the_number_of_disputes() {
        let (mut table, start) = (Suspicions::default(), Instant::now());
        table
            .evictions
            .entry(WorkerId(1))
            .or_default()
            .insert((WorkerId(2), (Incarnation(1), 0)), start);
        let mut round =
            |now| [(0, 1), (0, 2), (1, 0), (2, 0)].map(|(by, of)| table.hear(by, of, 0, now));
        round(start);
        assert_eq!(round(start + MIN_SUSPICION_TIME), [false, false, true, true]);
    }

    #[test]
    fn a_reporter_that_nobody_answers_wins_in_the_end() {
        assert_eq!(first_accepted(&[(0, 1), (0, 2)]), (1_500, vec![(0, 1), (0, 2)]));
    }

    #[test]
    fn an_outage_that_has_ended_counts_nothing_towards_the_next() {
        let (mut table, start) = (Suspicions::default(), Instant::now());
        let again = start + Duration::from_millis(1_200);
        assert!(!table.hear(0, 1, 0, start));
        assert!(!table.hear(0, 1, 1, again));
        assert!(!table.hear(0, 1, 0, again + MIN_SUSPICION_TIME), "a late message of the first");
        assert!(table.hear(0, 1, 1, again + MIN_SUSPICION_TIME));
    }

    #[test]
    fn occasional_suspicions_evict_nobody() {
        let (mut table, start) = (Suspicions::default(), Instant::now());
        assert!((0..100).all(|nth| !table.hear(0, 1, 0, start + Duration::from_secs(2 * nth))));
    }
}
