//! Choosing between two live workers that cannot hear each other.
//!
//! Either choice is safe, but not equally wise. A worker with a bad link accuses all its peers, and if it were
//! believed it would become the only copy of all its slices. So an accusation of a worker that answers the
//! leader must be kept up for a while, which also lets a busy moment pass. Then the worker in more quarrels
//! loses, and keeps losing for a time, so that all the slices of one pair go the same way.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use understudy_placement::{Incarnation, Member, WorkerId};

use crate::Accusation;

/// How long an accusation must be kept up.
const HEARING: Duration = Duration::from_millis(600);
/// After this long even a doubtful accuser wins, if nobody accuses it: someone must, or the slice stays stuck.
const UNANSWERED: Duration = Duration::from_millis(1_500);
/// After this long it wins in any case, for the same reason.
const DEADLOCKED: Duration = Duration::from_secs(4);
/// An accusation that is not repeated within this time is withdrawn.
const WITHDRAWN: Duration = Duration::from_millis(1_500);
const DISGRACE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
struct Case {
    /// The accuser's, which counts episodes anew in each incarnation.
    episode: (Incarnation, u32),
    first_made: Instant,
    last_made: Instant,
}

#[derive(Default)]
pub(super) struct Accusations {
    /// By accuser and accused.
    open: BTreeMap<(WorkerId, WorkerId), Case>,
    lost_at: BTreeMap<WorkerId, Instant>,
}

impl Accusations {
    /// Notes an accusation of a live worker, and says whether to act on it now.
    pub fn uphold(
        &mut self,
        from: Member,
        Accusation { accused, episode }: Accusation,
        now: Instant,
    ) -> bool {
        self.open.retain(|_, case| now - case.last_made < WITHDRAWN);
        self.lost_at.retain(|_, lost_at| now - *lost_at < DISGRACE);
        let (accuser, episode) = (from.worker, (from.incarnation, episode));
        let fresh = Case { episode, first_made: now, last_made: now };
        let case = self.open.entry((accuser, accused)).or_insert(fresh);
        match episode.cmp(&case.episode) {
            Ordering::Less => return false,
            Ordering::Equal => case.last_made = now,
            Ordering::Greater => *case = fresh,
        }
        let kept_up = now - case.first_made;
        let needed = match self.suspicion(accuser) <= self.suspicion(accused) {
            true => HEARING,
            false if self.open.contains_key(&(accused, accuser)) => DEADLOCKED,
            false => UNANSWERED,
        };
        if kept_up >= needed {
            self.lost_at.insert(accused, now);
        }
        kept_up >= needed
    }

    /// How many workers it is quarrelling with, and whether it lost lately: an old defeat only breaks a tie.
    fn suspicion(&self, worker: WorkerId) -> (usize, bool) {
        let opponent = |&(accuser, accused): &(WorkerId, WorkerId)| {
            (accuser == worker).then_some(accused).or((accused == worker).then_some(accuser))
        };
        let opponents: BTreeSet<_> = self.open.keys().filter_map(opponent).collect();
        (opponents.len(), self.lost_at.contains_key(&worker))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Accusations {
        fn hear(&mut self, accuser: u32, accused: u32, episode: u32, now: Instant) -> bool {
            let from = Member { worker: WorkerId(accuser), incarnation: Incarnation(1) };
            self.uphold(from, Accusation { accused: WorkerId(accused), episode }, now)
        }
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
        court.lost_at.insert(WorkerId(1), start);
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
