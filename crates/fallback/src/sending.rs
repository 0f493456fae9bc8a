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

use crate::messages::{Ack, Item, Refusal, ReplicationRequest};
use crate::stream::SentMessage;
use crate::witness::Note;
use crate::{Fallback, Machine};

const RESEND_DELAY: Duration = Duration::from_millis(20);
/// The longest that a lazy entry waits for somebody else's sync.
const LAZY_DELAY: Duration = Duration::from_millis(20);

type Sent = (SliceId, SentMessage);
type Call = BoxFuture<'static, Vec<(Sent, Ack)>>;

impl<M: Machine> Fallback<M> {
    pub(crate) async fn send_entries(self) {
        let mut calls = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(acks) = calls.next() => self.take_acks(acks),
                () = self.node.outbox_filled.notified() => calls.extend(self.empty_outbox()),
            }
        }
    }

    fn empty_outbox(&self) -> Vec<Call> {
        let mut calls = Vec::new();
        let mut requests: BTreeMap<(bool, WorkerId), (ReplicationRequest, Vec<Sent>)> = BTreeMap::new();
        let mut add = |sync, worker, item, sent| {
            let (items, messages) = requests.entry((sync, worker)).or_default();
            items.push(item);
            messages.push(sent);
        };
        let slices = std::mem::take(&mut *self.node.outbox.lock());
        for slice in slices {
            let state = &mut *self.copies[&slice].state.lock();
            let Some(primary) = &mut state.primary else { continue };
            while let Some((to, append, message)) = primary.next_append(slice, state.roles) {
                add(append.sync, to.worker, Item::Append(append), (slice, message));
            }
            while let Some((note, record, message)) = primary.next_note(slice, &state.roles) {
                match state.roles.witness {
                    Witness::Worker(to) => {
                        add(
                            true,
                            to.worker,
                            Item::Note { to: to.incarnation, note, record },
                            (slice, message),
                        );
                    }
                    Witness::Council => calls.push(self.tell_council(note, message)),
                }
            }
        }
        calls.extend(requests.into_iter().map(|((_, to), (items, sent))| self.ship(to, &items, sent)));
        calls
    }

    fn ship(&self, to: WorkerId, request: &ReplicationRequest, sent: Vec<Sent>) -> Call {
        let call = self.node.host.call::<_, Vec<Ack>>(to.into(), Service::Replication, request);
        async move {
            let acks = call.await.ok().filter(|acks| acks.len() == sent.len());
            let acks = acks.unwrap_or_else(|| vec![Err(Refusal::Gap); sent.len()]);
            if acks.iter().any(|ack| matches!(ack, Err(Refusal::Gap | Refusal::Backfilling { .. }))) {
                sleep(RESEND_DELAY).await;
            }
            sent.into_iter().zip(acks).collect()
        }
        .boxed()
    }

    fn tell_council(&self, note: Note, message: SentMessage) -> Call {
        let council = self.node.council.clone();
        async move {
            let ack = match council.witness(note.slice, note.epoch, note.replicated).await {
                Ok(true) => Ok(()),
                Ok(false) => Err(Refusal::Unwilling),
                Err(_) => sleep(RESEND_DELAY).map(|()| Err(Refusal::Gap)).await,
            };
            vec![((note.slice, message), ack)]
        }
        .boxed()
    }

    fn take_acks(&self, acks: Vec<(Sent, Ack)>) {
        for ((slice, message), ack) in acks {
            let copy = &self.copies[&slice];
            let state = &mut *copy.state.lock();
            match ack {
                Err(Refusal::Outdated(roles)) => copy.adopt_roles_locked(state, roles),
                Err(Refusal::Unwilling) => self.node.review_roles.notify_one(),
                Ok(()) | Err(_) => {}
            }
            if let Some(primary) = &mut state.primary {
                primary.take_ack(message, ack);
                copy.propagate(state);
            }
        }
    }

    pub(crate) async fn sync_lazy_entries(self) {
        loop {
            self.node.appended_lazily.notified().await;
            sleep(LAZY_DELAY).await;
            for copy in self.copies() {
                let state = &mut *copy.state.lock();
                if state.primary.as_ref().is_some_and(|primary| primary.sync_upto < state.last.index) {
                    copy.request_sync(state);
                    copy.propagate(state);
                }
            }
        }
    }
}
