//! The second phase of two-phase commit: telling the participants the outcome.
//!
//! The client does not wait for this. A slice that is never told learns the outcome from the
//! council, once the gateway no longer knows the transaction. So the council must keep a commit
//! until every participant has acknowledged it, either to this gateway process or to its successor.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use tokio::time::sleep;
use understudy_council::CouncilError;
use understudy_host::probe;
use understudy_placement::{GatewayId, Incarnation, Outcome, SliceId, TransactionId, Watermark};

use super::Coordinator;
use super::phase::Phase;
use crate::protocol::Request;

const TELL_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// How rarely an outcome carries the list of all open transactions. A slice remembers about this
/// many finished ones for each gateway, however long another stays open.
const COMPLETE_WATERMARK_ONE_IN: u64 = 64;

pub struct Completion {
    pub coordinator: Coordinator,
    pub id: TransactionId,
    pub participants: Vec<SliceId>,
}

impl Completion {
    /// Tells the participants. `on_sent` runs once the messages are on their way, so that the next
    /// transaction in line for a hot row does not wait while the client is answered.
    pub async fn notify_participants(self, outcome: Outcome, on_sent: impl FnOnce()) {
        let Completion { ref coordinator, id: transaction, .. } = self;
        // The choice is random, so that no pattern in a workload can keep the complete list from
        // reaching some slice.
        let complete = coordinator.host().random().is_multiple_of(COMPLETE_WATERMARK_ONE_IN);
        let watermark = {
            let mut registry = coordinator.registry();
            registry.set_phase(transaction, Phase::Ended(outcome));
            registry.watermark(complete)
        };
        let requests = resolutions(transaction, outcome, &self.participants, &watermark);
        let answers = coordinator.router().ask_all(&requests);
        on_sent();
        let all_told =
            answers.fold(true, |all, (_, answer)| std::future::ready(all && answer.is_ok())).await;
        coordinator.registry().remove(transaction);
        match outcome {
            Outcome::Aborted => {}
            Outcome::Committed(_) if all_told => {
                coordinator.council().forget(transaction, watermark)
            }
            Outcome::Committed(_) => {
                coordinator.notify_until_acknowledged(transaction, requests).await
            }
        }
    }

    /// Handles a commit that the council has not answered in time. The gateway forgets the
    /// transaction, so that readers ask the council themselves.
    pub async fn recover_unknown_outcome(self, on_removed: impl FnOnce()) {
        probe!("transaction: the outcome of a commit is unknown");
        self.coordinator.registry().remove(self.id);
        on_removed();
        if let Some(outcome) = self.abort_unless_decided().await {
            self.notify_participants(outcome, || ()).await;
        }
    }

    /// The council keeps a commit until this gateway has told the slices, so this never gives up.
    async fn abort_unless_decided(&self) -> Option<Outcome> {
        loop {
            match self.coordinator.council().abort(self.id).await {
                Err(CouncilError::Unavailable { .. }) => {}
                decided => return decided.ok(),
            }
        }
    }
}

impl Coordinator {
    pub(super) async fn finish_earlier_incarnations(
        self,
        gateway: GatewayId,
        incarnation: Incarnation,
    ) {
        for (transaction, commit) in self.council().unfinished_commits(gateway, incarnation).await {
            probe!("transaction: a gateway finishes a commit of its last run");
            let (coordinator, outcome) = (self.clone(), Outcome::Committed(commit.timestamp));
            let requests =
                resolutions(transaction, outcome, &commit.participants, &Watermark::default());
            self.host().spawn(async move {
                coordinator.notify_until_acknowledged(transaction, requests).await
            });
        }
    }

    async fn notify_until_acknowledged(
        &self,
        transaction: TransactionId,
        requests: BTreeMap<SliceId, Request>,
    ) {
        while self.router().gather(&requests).await.is_err() {
            sleep(TELL_AGAIN_AFTER).await;
        }
        self.council().forget(transaction, Watermark::default());
    }
}

fn resolutions(
    transaction: TransactionId,
    outcome: Outcome,
    participants: &[SliceId],
    watermark: &Watermark,
) -> BTreeMap<SliceId, Request> {
    participants
        .iter()
        .map(|&slice| {
            (slice, Request::Resolve { transaction, outcome, watermark: watermark.clone() })
        })
        .collect()
}
