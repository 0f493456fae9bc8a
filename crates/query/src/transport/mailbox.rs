//! Where rows that other workers push wait for the task that reads them.
//!
//! A full mailbox holds its senders back, but only for a while. Tasks need not read their exchanges in one order, so a
//! firm limit could deadlock. What comes in beyond it is charged to the memory pool like the rest.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::time::timeout;
use understudy_placement::WorkerId;

use super::{FragmentId, decode_batches};
use crate::failure::Failure;
use crate::operators::Batches;

const ROOM_IN_LETTERS: usize = 64;
const HOLD_BACK: Duration = Duration::from_secs(1);

/// How long a letter waits for its task to start. It may also have come after the task was stopped.
const TASK_EXPECTED_WITHIN: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Address {
    /// Random, for one run of one plan.
    pub run: u64,
    pub fragment: FragmentId,
    pub hop: usize,
}

/// One worker's open mailboxes.
pub(crate) struct Mailboxes {
    me: WorkerId,
    open: watch::Sender<HashMap<Address, Arc<Mailbox>>>,
}

struct Mailbox {
    letters: mpsc::UnboundedSender<Letter>,
    room: Arc<Semaphore>,
    memory: MemoryReservation,
    unfinished_senders: watch::Sender<usize>,
}

struct Letter {
    batches: Bytes,
    last: bool,
    _charges: (Option<OwnedSemaphorePermit>, MemoryReservation),
}

/// Keeps a mailbox open.
pub(crate) struct Opened {
    mailboxes: Arc<Mailboxes>,
    address: Address,
    unfinished_senders: watch::Receiver<usize>,
}

impl Mailboxes {
    pub fn new(me: WorkerId) -> Arc<Mailboxes> {
        Arc::new(Mailboxes { me, open: watch::Sender::default() })
    }

    /// The rows end only when every sender has said that it has finished. Once they are dropped, letters are discarded.
    pub fn open(
        self: &Arc<Self>,
        address: Address,
        senders: usize,
        memory: MemoryReservation,
    ) -> (Opened, Batches) {
        let ((letters, received), (unfinished_senders, watched)) =
            (mpsc::unbounded_channel(), watch::channel(senders));
        let room = Arc::new(Semaphore::new(ROOM_IN_LETTERS));
        let mailbox = Arc::new(Mailbox { letters, room, memory, unfinished_senders });
        self.open.send_modify(|open| drop(open.insert(address, mailbox)));
        let me = self.me;
        let letters = stream::try_unfold((received, senders), move |(mut received, senders)| async move {
            if senders == 0 {
                return Result::<_>::Ok(None);
            }
            let letter: Letter = received.recv().await.ok_or(Failure::Lost(me))?;
            let batches = stream::iter(decode_batches(&letter.batches)?).map(Ok);
            Ok(Some((batches, (received, senders - usize::from(letter.last)))))
        });
        (
            Opened { mailboxes: self.clone(), address, unfinished_senders: watched },
            letters.try_flatten().boxed(),
        )
    }

    pub async fn deliver(
        self: Arc<Self>,
        address: Address,
        batches: Bytes,
        last: bool,
    ) -> Result<(), Failure> {
        let mailbox = self.find(address).await.ok_or(Failure::Lost(self.me))?;
        let place = timeout(HOLD_BACK, mailbox.room.clone().acquire_owned()).await.ok().and_then(Result::ok);
        let memory = mailbox.memory.new_empty();
        memory.try_grow(batches.len())?;
        drop(mailbox.letters.send(Letter { batches, last, _charges: (place, memory) }));
        if last {
            mailbox.unfinished_senders.send_modify(|senders| *senders -= 1);
        }
        Ok(())
    }

    async fn find(&self, address: Address) -> Option<Arc<Mailbox>> {
        let mut open = self.open.subscribe();
        let opened = timeout(TASK_EXPECTED_WITHIN, open.wait_for(|open| open.contains_key(&address))).await;
        Some(opened.ok()?.ok()?[&address].clone())
    }
}

impl Opened {
    /// Closing any sooner would fail a sender.
    pub async fn close_when_senders_finish(mut self) {
        _ = self.unfinished_senders.wait_for(|senders| *senders == 0).await;
    }
}

impl Drop for Opened {
    fn drop(&mut self) {
        self.mailboxes.open.send_if_modified(|open| {
            open.remove(&self.address);
            false
        });
    }
}
