//! Which worker runs which task, and when to stop trying.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use understudy_dialect::SqlState;
use understudy_host::Service;
use understudy_placement::{Epoch, Map, Roles, SliceId, WorkerId};

use crate::failure::Failure;
use crate::node::Node;

/// Longer than any failover, and short enough that with the time to notice a silent worker it is under 10 seconds.
const PATIENCE: Duration = Duration::from_secs(6);

/// Failures further apart than this had progress between them.
const STREAK_GAP: Duration = Duration::from_secs(3);
const HEARTBEAT_PATIENCE: Duration = Duration::from_millis(500);
const MOST_STREAKS: usize = 20;
const PAUSE: Duration = Duration::from_millis(50);

pub(crate) type Share = (WorkerId, Vec<(SliceId, Epoch)>);

/// The workers that have failed one query, or one task of it.
#[derive(Clone, Default)]
pub(crate) struct Setbacks {
    failures: BTreeMap<WorkerId, usize>,
    /// Those that have answered with a refusal, and so are no help however alive.
    refusing: BTreeSet<WorkerId>,
    /// When the present run of failures began, and its latest.
    streak: Option<(Instant, Instant)>,
    streaks: usize,
    /// Whether to do without kept rows.
    pub wary: bool,
    /// Whether memory has run out, so that joins must now go through the disk.
    pub cramped: bool,
}

impl Setbacks {
    /// Gives each slice to a current copy: the one that has failed least, then one that is not suspect, then the
    /// acting primary, whose cache is warm.
    pub fn choose_copies<'r>(
        &self,
        node: &Node,
        slices: impl Iterator<Item = (SliceId, &'r Roles)>,
    ) -> Vec<Share> {
        share_by(slices, |worker| self.standing(node, worker))
    }

    /// Every slice, heeding failures but no passing suspicion, so that the same workers keep talking to each other.
    pub fn share_out_all(&self, map: &Map) -> Vec<Share> {
        let slices = map.layout.slices().iter().map(|slice| (slice.id, map.roles(slice.id)));
        share_by(slices, |worker| self.failures.get(&worker))
    }

    pub fn share_out(&self, node: &Node, map: &Map, slices: impl IntoIterator<Item = SliceId>) -> Vec<Share> {
        self.choose_copies(node, slices.into_iter().map(|slice| (slice, map.roles(slice))))
    }

    /// Workers for up to `count` tasks that read no slice, from a random start so that queries share the load.
    pub fn pick(&self, node: &Node, map: &Map, count: usize) -> Vec<WorkerId> {
        let shares = self.share_out(node, map, map.layout.slices().iter().map(|slice| slice.id));
        let mut workers: Vec<_> =
            shares.into_iter().map(|(worker, _)| (self.standing(node, worker), worker)).collect();
        let best = workers.iter().map(|(standing, _)| *standing).min();
        workers.retain(|(standing, _)| Some(*standing) == best);
        let start = node.host.random() as usize % workers.len();
        workers.iter().cycle().skip(start).take(count).map(|(_, worker)| *worker).collect()
    }

    fn standing(&self, node: &Node, worker: WorkerId) -> (usize, bool) {
        (self.failures.get(&worker).copied().unwrap_or(0), node.peers.is_suspect(worker))
    }

    pub fn has_any(&self) -> bool {
        !self.failures.is_empty()
    }

    pub fn avoid(&mut self, worker: WorkerId) {
        *self.failures.entry(worker).or_default() += 1;
    }

    /// Returns when it is time to try again. Gives the error for the client instead if that would not help, or has
    /// not for too long, naming the copies of whichever of `slices` seem to have none left.
    pub async fn recover(
        &mut self,
        failure: Failure,
        node: &Node,
        slices: &[SliceId],
    ) -> Result<(), Failure> {
        let Some(culprit) = failure.culprit() else { return Err(failure) };
        tracing::debug!(%failure, "a query goes on without a worker");
        self.avoid(culprit);
        if !matches!(failure, Failure::Lost(_)) {
            self.refusing.insert(culprit);
        }
        let now = Instant::now();
        let began = match self.streak {
            Some((began, latest)) if now - latest < STREAK_GAP => began,
            _ => {
                self.streaks += 1;
                now
            }
        };
        self.streak = Some((began, now));
        if now - began > PATIENCE
            && matches!(failure, Failure::Lost(_))
            && self.has_live_copies(node, slices).await
        {
            // Workers have failed one after another, or are only slow. Neither is a reason to refuse.
            (self.streak, self.refusing) = Default::default();
        } else if now - began > PATIENCE || self.streaks > MOST_STREAKS {
            return Err(self.give_up(failure, &node.council.map(), slices));
        }
        if self.failures[&culprit] > 1 {
            sleep(PAUSE).await;
        }
        Ok(())
    }

    /// Whether each slice has a copy that has not failed, or has only been slow and still has a heartbeat.
    async fn has_live_copies(&self, node: &Node, slices: &[SliceId]) -> bool {
        let ping = async |&worker: &WorkerId| {
            let reply = node.host.network.call(worker.into(), Service::Ping, Bytes::new());
            matches!(timeout(HEARTBEAT_PATIENCE, reply).await, Ok(Ok(_))).then_some(worker)
        };
        let slow = self.failures.keys().filter(|worker| !self.refusing.contains(worker));
        let beating: BTreeSet<_> = join_all(slow.map(ping)).await.into_iter().flatten().collect();
        let is_live = |worker| !self.failures.contains_key(&worker) || beating.contains(&worker);
        let map = node.council.map();
        slices.iter().all(|&slice| map.roles(slice).copies().any(|copy| is_live(copy.worker)))
    }

    fn give_up(&self, last: Failure, map: &Map, slices: &[SliceId]) -> Failure {
        if let Failure::Refused(_, error) = &last
            && error.sqlstate() != SqlState::SYSTEM_ERROR.code()
        {
            return Failure::Transaction(error.clone());
        }
        let failures = |slice: &&SliceId| {
            map.roles(**slice)
                .copies()
                .map(|copy| self.failures.get(&copy.worker).copied().unwrap_or(0))
                .min()
        };
        let Some(&slice) = slices.iter().max_by_key(failures) else { return Failure::Sql(last.into()) };
        let (primary, fallback) = (map.layout.slice(slice).primary, map.layout.slice(slice).fallback);
        Failure::Transaction(understudy_transaction::TransactionError::Unavailable {
            slice,
            primary,
            fallback,
        })
    }
}

/// Gives each slice to its copy of least `cost`, or at equal cost to the acting primary.
fn share_by<'r, Cost: Ord>(
    slices: impl Iterator<Item = (SliceId, &'r Roles)>,
    cost: impl Fn(WorkerId) -> Cost,
) -> Vec<Share> {
    let mut shares: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (slice, roles) in slices {
        let copies = roles.copies().map(|copy| copy.worker);
        let best = copies.min_by_key(|&worker| cost(worker)).expect("a slice has an acting primary");
        shares.entry(best).or_default().push((slice, roles.epoch));
    }
    shares.into_iter().collect()
}
