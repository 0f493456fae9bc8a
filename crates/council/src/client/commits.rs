//! A gateway's commits, which are proposed in batches, and its copy of the list of unsettled
//! transactions.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};
use understudy_host::{Host, codec};
use understudy_placement::{GatewayId, SliceId, Timestamp, TransactionId};

use super::Client;
use super::cache::StateCache;
use super::link::Link;
use crate::batcher::Batcher;
use crate::protocol::Question;
use crate::state::updates::Subscription;
use crate::state::{Command, Settled, SliceMask};
use crate::{CommitDecision, CouncilError, Outcomes, Proposal, When};

/// What the large proposals that one gateway has under way may come to, unless there is only one.
const MAX_LARGE_BYTES: usize = 1 << 20;

/// A report, and who is to hear whether it was accepted.
type Report = (Settled, oneshot::Sender<bool>);

pub(super) struct Commits {
    proposals: Batcher<Proposal, CommitDecision>,
    /// These wait to travel with the next batch of proposals.
    settled: Arc<Mutex<Vec<Report>>>,
    large_bytes: Semaphore,
}

impl Commits {
    pub fn start(host: &Host, link: Arc<Link>, cache: Arc<StateCache>) -> Commits {
        let settled = Arc::<Mutex<Vec<_>>>::default();
        let proposals = Batcher::overlapping(host, {
            let settled = settled.clone();
            move |proposals| {
                let (link, cache) = (link.clone(), cache.clone());
                let settled = std::mem::take(&mut *settled.lock());
                async move { propose(&link, &cache, proposals, settled).await }
            }
        });
        Commits { proposals, settled, large_bytes: Semaphore::new(MAX_LARGE_BYTES) }
    }
}

async fn propose(
    link: &Link,
    cache: &StateCache,
    proposals: Vec<Proposal>,
    reports: Vec<Report>,
) -> Vec<CommitDecision> {
    let (settled, reporters): (Vec<_>, Vec<_>) = reports.into_iter().unzip();
    let command = Command::Commit { proposals, settled };
    let known = cache.cursor(Subscription::MapAndCatalog);
    let (answer, update): (Bytes, _) =
        link.ask(Question::ProposeAndUpdate { command, known }).await;
    cache.learn(Subscription::MapAndCatalog, update);
    let (decisions, accepted): (_, Vec<bool>) = codec::decode(&answer).unwrap_or_default();
    reporters.into_iter().zip(accepted).for_each(|(reporter, it)| _ = reporter.send(it));
    decisions
}

impl Client {
    /// Waits for the turn of a proposal that changes much of the catalog, which is to be kept until
    /// it is decided. Fails if the council would refuse it just now. No quota limits the proposals
    /// that are refused, and each would hold up every commit while it was logged.
    pub async fn wait_to_propose(
        &self,
        when: &When,
    ) -> Result<Option<SemaphorePermit<'_>>, CouncilError> {
        let Some(bytes) = when.large_size() else { return Ok(None) };
        let turn = self.commits.large_bytes.acquire_many(bytes.min(MAX_LARGE_BYTES) as u32).await;
        self.timestamp().await?;
        when.check_against(&self.cache.catalog.read())?;
        Ok(turn.ok())
    }

    /// Proposes a commit. The proposal is queued before this returns, but those that are under way
    /// together may be decided in any order. After an error it may still commit, at any later time.
    /// With a decision, the map and the catalog are at least as new as that decision. With an early
    /// stamp, so is the list of unsettled transactions.
    pub fn commit(
        &self,
        proposal: Proposal,
    ) -> impl Future<Output = Result<CommitDecision, CouncilError>> + use<> {
        let (link, decision) = (self.link.clone(), self.commits.proposals.call_now(proposal));
        async move { link.bounded(decision).await }
    }

    /// Takes back an undecided stamp, so that later readers do not wait for the transaction.
    pub async fn withdraw_stamp(&self, transaction: TransactionId) -> Result<(), CouncilError> {
        self.propose(Command::WithdrawStamp(transaction)).await
    }

    /// The unsettled transactions with timestamps up to `upto`, on one slice or on all. None is
    /// missing up to the newest timestamp or early stamp that this client has obtained. A request that
    /// carries them must take its epochs from the map *afterwards*.
    pub fn outcomes(&self, slice: Option<SliceId>, upto: Timestamp) -> Outcomes {
        self.cache.unsettled.read().outcomes(slice, upto)
    }

    /// The unsettled commits of gateways that have gone, if it falls to `gateway` to settle them,
    /// each with its timestamp and a superset of its slices. It falls to the first gateway that has
    /// not expired.
    pub fn commits_to_adopt(
        &self,
        gateway: GatewayId,
    ) -> Vec<(TransactionId, Timestamp, Vec<SliceId>)> {
        let is_first = {
            let gateways = &self.cache.rest.read().gateways;
            gateways.iter().find(|(_, it)| !it.expired).is_some_and(|(first, _)| *first == gateway)
        };
        if !is_first {
            return Vec::new();
        }
        let (map, listed) = (self.map(), Vec::from_iter(self.cache.unsettled.read().iter()));
        let slices = |mask: SliceMask| {
            map.layout.slices().iter().map(|it| it.id).filter(|&it| mask.may_include(it)).collect()
        };
        listed
            .into_iter()
            .filter(|(transaction, it)| it.stamp.is_decided && self.is_orphan(*transaction))
            .map(|(transaction, it)| (transaction, it.stamp.timestamp, slices(it.slices)))
            .collect()
    }

    /// Lets the council take transactions off its list. The report waits for the next proposal, or
    /// for half a second. The future gives false if the outcomes must be sent to the slices again.
    pub fn report_settled(&self, settled: Settled) -> impl Future<Output = bool> + use<> {
        let (reporter, accepted) = oneshot::channel();
        self.commits.settled.lock().push((settled, reporter));
        async { accepted.await == Ok(true) }
    }

    /// Sends the reports that are waiting for a proposal to travel with.
    pub async fn flush_reports(&self) {
        let settled = std::mem::take(&mut *self.commits.settled.lock());
        if !settled.is_empty() {
            propose(&self.link, &self.cache, Vec::new(), settled).await;
        }
    }
}
