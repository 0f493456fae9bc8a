//! Carries the logs of a worker's acting primaries to their followers and witnesses.
//!
//! One task sends for all slices, so whatever has gathered for one worker since the last look travels in one
//! shipment. Entries that need only be received go apart from those that must be synced, so that a lock never
//! waits for another slice's disk.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::sleep;
use understudy_host::Service;
use understudy_placement::{SliceId, Witness, WorkerId};

use crate::messages::{Item, Receipt, Refusal, Shipment};
use crate::stream::Dispatch;
use crate::witness::Note;
use crate::{Fallback, Machine};

const RESEND_DELAY: Duration = Duration::from_millis(20);
/// The longest that a lazy entry waits for somebody else's sync.
const LAZY_DELAY: Duration = Duration::from_millis(20);

type Sent = (SliceId, Dispatch);
type Call = BoxFuture<'static, Vec<(Sent, Receipt)>>;

impl<M: Machine> Fallback<M> {
    pub(crate) async fn send_entries(self) {
        let mut calls = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(receipts) = calls.next() => self.take_receipts(receipts),
                () = self.node.outbox_filled.notified() => calls.extend(self.empty_outbox()),
            }
        }
    }

    fn empty_outbox(&self) -> Vec<Call> {
        let mut calls = Vec::new();
        let mut shipments: BTreeMap<(bool, WorkerId), (Shipment, Vec<Sent>)> = BTreeMap::new();
        let mut add = |sync, worker, item, sent| {
            let (items, dispatches) = shipments.entry((sync, worker)).or_default();
            items.push(item);
            dispatches.push(sent);
        };
        let slices = std::mem::take(&mut *self.node.outbox.lock());
        for slice in slices {
            let state = &mut *self.copies[&slice].state.lock();
            let Some(tenure) = &mut state.tenure else { continue };
            while let Some((to, append, dispatch)) = tenure.next_append(slice, state.roles) {
                add(append.sync, to.worker, Item::Append(append), (slice, dispatch));
            }
            while let Some((note, record, dispatch)) = tenure.next_note(slice, &state.roles) {
                match state.roles.witness {
                    Witness::Worker(to) => {
                        add(
                            true,
                            to.worker,
                            Item::Note { to: to.incarnation, note, record },
                            (slice, dispatch),
                        );
                    }
                    Witness::Council => calls.push(self.tell_council(note, dispatch)),
                }
            }
        }
        calls.extend(shipments.into_iter().map(|((_, to), (items, sent))| self.ship(to, &items, sent)));
        calls
    }

    fn ship(&self, to: WorkerId, shipment: &Shipment, sent: Vec<Sent>) -> Call {
        let call = self.node.host.call::<_, Vec<Receipt>>(to.into(), Service::Replication, shipment);
        async move {
            let receipts = call.await.ok().filter(|receipts| receipts.len() == sent.len());
            let receipts = receipts.unwrap_or_else(|| vec![Err(Refusal::Gap); sent.len()]);
            if receipts
                .iter()
                .any(|receipt| matches!(receipt, Err(Refusal::Gap | Refusal::Backfilling { .. })))
            {
                sleep(RESEND_DELAY).await;
            }
            sent.into_iter().zip(receipts).collect()
        }
        .boxed()
    }

    fn tell_council(&self, note: Note, dispatch: Dispatch) -> Call {
        let council = self.node.council.clone();
        async move {
            let receipt = match council.witness(note.slice, note.epoch, note.secured).await {
                Ok(true) => Ok(()),
                Ok(false) => Err(Refusal::Unwilling),
                Err(_) => sleep(RESEND_DELAY).map(|()| Err(Refusal::Gap)).await,
            };
            vec![((note.slice, dispatch), receipt)]
        }
        .boxed()
    }

    fn take_receipts(&self, receipts: Vec<(Sent, Receipt)>) {
        for ((slice, dispatch), receipt) in receipts {
            let copy = &self.copies[&slice];
            let state = &mut *copy.state.lock();
            match receipt {
                Err(Refusal::Outdated(roles)) => copy.learn_locked(state, roles),
                Err(Refusal::Unwilling) => self.node.review_roles.notify_one(),
                Ok(()) | Err(_) => {}
            }
            if let Some(tenure) = &mut state.tenure {
                tenure.take_receipt(dispatch, receipt);
                copy.settle(state);
            }
        }
    }

    pub(crate) async fn hurry_lazy_entries(self) {
        loop {
            self.node.appended_lazily.notified().await;
            sleep(LAZY_DELAY).await;
            for copy in self.copies() {
                let state = &mut *copy.state.lock();
                if state.tenure.as_ref().is_some_and(|tenure| tenure.urgent < state.last.index) {
                    copy.hurry(state);
                    copy.settle(state);
                }
            }
        }
    }
}
