//! A gateway's commits, which are proposed in batches, and what it has heard of them.
//!
//! Every timestamp arrives with a list of the gateway's own commits below it. So the gateway can
//! tell a reader whether a proposal is visible at its snapshot, without waiting for the decision. A
//! proposal that is not listed can only commit later.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use understudy_host::Host;
use understudy_placement::{GatewayId, Incarnation, Timestamp, TransactionId, Watermark};

use super::Client;
use super::link::Link;
use crate::batcher::Batcher;
use crate::protocol::Question;
use crate::state::{Command, GatewayProcess};
use crate::{Commit, CommitDecision, CouncilError, Proposal};

pub(super) struct Commits {
    proposals: Batcher<Proposal, CommitDecision>,
    /// The commits that the council may forget, each with the gateway's watermark when it finished.
    /// They are sent with the next batch of proposals.
    finished: Arc<Mutex<Vec<(TransactionId, Watermark)>>>,
    known: Mutex<KnownCommits>,
}

#[derive(Default)]
struct KnownCommits {
    process: Option<GatewayProcess>,
    /// Every commit up to here is in `committed`, unless it has been forgotten.
    upto: Timestamp,
    committed: BTreeMap<u64, Timestamp>,
}

/// Whether a proposed commit is visible at a snapshot, as far as this client has heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProposalVisibility {
    /// It has committed at this timestamp, which may be on either side of the snapshot.
    Committed(Timestamp),
    /// It commits after the snapshot, if at all.
    Later,
    /// The snapshot is newer than any timestamp that this client has obtained.
    Unknown,
}

impl Commits {
    pub fn start(host: &Host, link: Arc<Link>) -> Commits {
        let finished = Arc::<Mutex<Vec<_>>>::default();
        let proposals = Batcher::start(host, {
            let finished = finished.clone();
            move |proposals| {
                let (link, forget) = (link.clone(), std::mem::take(&mut *finished.lock()));
                let command = Command::Commit { proposals, forget };
                async move { link.ask(Question::Propose(command)).await }
            }
        });
        Commits { proposals, finished, known: Mutex::default() }
    }

    pub fn belong_to(&self, process: GatewayProcess) {
        self.known.lock().process = Some(process);
    }

    /// What to ask for along with timestamps.
    pub fn wanted(&self) -> Option<(GatewayProcess, Timestamp)> {
        let known = self.known.lock();
        known.process.map(|process| (process, known.upto))
    }

    pub fn learn(&self, committed: Vec<(u64, Timestamp)>, upto: Timestamp) {
        let mut known = self.known.lock();
        known.committed.extend(committed);
        known.upto = upto;
    }
}

impl Client {
    /// Proposes a commit. The proposal is queued before this returns, so proposals keep their
    /// order. After an error it may still commit, at any later time.
    pub fn commit(
        &self,
        proposal: Proposal,
    ) -> impl Future<Output = Result<CommitDecision, CouncilError>> + use<> {
        let (link, decision) = (self.link.clone(), self.commits.proposals.call_now(proposal));
        async move { link.bounded(decision).await }
    }

    /// For a transaction that this client has proposed, and not yet told the council to forget.
    pub fn visibility_of(
        &self,
        transaction: TransactionId,
        snapshot: Timestamp,
    ) -> ProposalVisibility {
        let known = self.commits.known.lock();
        match known.committed.get(&transaction.sequence) {
            Some(&timestamp) => ProposalVisibility::Committed(timestamp),
            None if known.upto >= snapshot => ProposalVisibility::Later,
            None => ProposalVisibility::Unknown,
        }
    }

    /// Lets the council drop a commit's record, once every participant has logged it. Only its
    /// gateway may call this, and it thereby promises to propose nothing more for the transactions
    /// that `watermark` covers.
    pub fn forget(&self, transaction: TransactionId, watermark: Watermark) {
        let mut known = self.commits.known.lock();
        if known.process == Some((transaction.gateway, transaction.incarnation)) {
            known.committed.remove(&transaction.sequence);
            // An update that was on its way may have brought back some that were forgotten earlier.
            known.committed.retain(|&sequence, _| !watermark.covers(sequence));
        }
        drop(known);
        self.commits.finished.lock().push((transaction, watermark));
    }

    /// The commits whose second phase the gateway's earlier incarnations did not finish. No more
    /// can follow once it has registered.
    pub async fn unfinished_commits(
        &self,
        gateway: GatewayId,
        incarnation: Incarnation,
    ) -> Vec<(TransactionId, Commit)> {
        self.link.ask(Question::UnfinishedCommits((gateway, incarnation))).await
    }

    /// Sends what [`forget`](Self::forget) has left waiting for a proposal to travel with.
    pub async fn finish_forgetting(&self) {
        let forget = std::mem::take(&mut *self.commits.finished.lock());
        if !forget.is_empty() {
            let command = Command::Commit { proposals: Vec::new(), forget };
            self.link.ask::<Vec<CommitDecision>>(Question::Propose(command)).await;
        }
    }
}
