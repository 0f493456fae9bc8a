//! Sends the logs of a worker's acting primaries to their followers and third workers.
//!
//! One task sends for all slices, so everything that is waiting for one worker travels in one
//! request. Entries that need only be received travel apart from those that must be synced, so that
//! a row lock never waits for another slice's disk. So do those that nobody waits for, which leave with
//! the next packet that this process sends to the other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::sleep;
use understudy_host::Service;
use understudy_placement::{SliceId, WorkerId};

use crate::copy::local::LocalCopies;
use crate::copy::stream::SentMessage;
use crate::machine::Machine;
use crate::messages::{Ack, Item, Purpose, Refusal, ReplicationRequest};
use crate::node::Node;

const RESEND_DELAY: Duration = Duration::from_millis(20);
/// How often the entries that have waited in vain for somebody else's sync are given their own.
/// It outlasts three more statements of a transaction, if a message takes up to 2 ms.
const LAZY_PERIOD: Duration = Duration::from_millis(30);
/// Younger ones are left for the next time.
const MIN_LAZY_WAIT: Duration = Duration::from_millis(10);
/// A process has few peers and sends them much, so a message to one gets this part of the leisure.
const SHARE_OF_LEISURE: u32 = 3;

type Sent = (SliceId, SentMessage);

type Call = BoxFuture<'static, Vec<(Sent, Ack)>>;

pub(crate) async fn send_entries<M: Machine>(local: LocalCopies<M>) {
    let mut calls = FuturesUnordered::new();
    loop {
        tokio::select! {
            biased;
            Some(acks) = calls.next() => take_acks(&local, acks),
            () = local.node.outbox_filled.notified() => calls.extend(empty_outbox(&local)),
        }
    }
}

fn empty_outbox<M: Machine>(local: &LocalCopies<M>) -> Vec<Call> {
    let mut requests: BTreeMap<(Purpose, WorkerId), (ReplicationRequest, Vec<Sent>)> =
        BTreeMap::new();
    let mut add = |purpose, worker, item, sent| {
        let (items, messages) = requests.entry((purpose, worker)).or_default();
        items.push(item);
        messages.push(sent);
    };
    let slices = std::mem::take(&mut *local.node.outbox.lock());
    for slice in slices {
        let state = &mut *local.copies[&slice].state.lock();
        let Some(primary) = &mut state.primary else { continue };
        while let Some((to, append, message)) = primary.next_append(slice, state.roles) {
            add(append.purpose, to.worker, Item::Append(append), (slice, message));
        }
        while let Some((to, missed, message)) = primary.next_missed(slice, &state.roles) {
            add(Purpose::Sync, to, Item::Missed(missed), (slice, message));
        }
    }
    let (network, mut calls) = (&local.node.host.network, Vec::new());
    let send = |((_, to), (items, sent))| send_request(local, to, &items, sent);
    calls.extend(requests.extract_if(.., |(purpose, _), _| !purpose.is_at_leisure()).map(send));
    if !requests.is_empty() {
        let mut unhurried = requests.into_iter().map(send);
        let patience = network.leisure() / SHARE_OF_LEISURE;
        network.gather_unhurried(patience, &mut || calls.extend(&mut unhurried));
    }
    calls
}

fn send_request<M: Machine>(
    local: &LocalCopies<M>,
    to: WorkerId,
    request: &ReplicationRequest,
    sent: Vec<Sent>,
) -> Call {
    let call = local.node.host.call::<_, Vec<Ack>>(to.into(), Service::Replication, request);
    async move {
        let acks = call.await.ok().filter(|acks| acks.len() == sent.len());
        let acks = acks.unwrap_or_else(|| vec![Err(Refusal::Gap); sent.len()]);
        if acks.iter().any(|ack| {
            matches!(ack, Err(Refusal::Gap | Refusal::Backfilling { .. } | Refusal::NoRoom))
        }) {
            sleep(RESEND_DELAY).await;
        }
        sent.into_iter().zip(acks).collect()
    }
    .boxed()
}

fn take_acks<M: Machine>(local: &LocalCopies<M>, acks: Vec<(Sent, Ack)>) {
    for ((slice, message), ack) in acks {
        let copy = &local.copies[&slice];
        let state = &mut *copy.state.lock();
        match ack {
            Err(Refusal::Outdated(roles)) => copy.adopt_roles_locked(state, roles),
            Err(Refusal::Unwilling) => local.node.review_roles.notify_one(),
            Ok(()) | Err(_) => {}
        }
        if let Some(primary) = &mut state.primary {
            if let (Err(Refusal::NoRoom), Some(third)) = (ack, state.roles.third_worker)
                && primary.third_worker.owns(message)
            {
                local.node.note_short_of_room(third.worker);
            }
            primary.take_ack(message, ack);
            copy.propagate(state);
        }
    }
}

pub(crate) async fn sync_lazy_entries<M: Machine>(local: LocalCopies<M>) {
    loop {
        local.node.appended_lazily.notified().await;
        sleep(LAZY_PERIOD).await;
        local.node.log.request_sync(local.node.sync_groups.lock().last_held);
        for copy in local.copies() {
            let state = &mut *copy.state.lock();
            let Some(since) = state.primary.as_ref().and_then(|it| it.lazy_since) else { continue };
            if since.elapsed() < MIN_LAZY_WAIT {
                local.node.appended_lazily.notify_one();
            } else {
                copy.request_sync_at_leisure(state);
                copy.propagate(state);
            }
        }
    }
}

/// The workers of a process wake together for this, so that their answers share packets.
pub(crate) async fn sync_at_leisure(node: Arc<Node>) {
    let mut records = node.leisurely_record.subscribe();
    while records.changed().await.is_ok() {
        let record = *records.borrow_and_update();
        node.sleep_aligned(node.host.network.leisure()).await;
        node.log.request_sync(record);
    }
}
