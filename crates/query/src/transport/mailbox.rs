//! Where rows that other workers push wait for the task that reads them.
//!
//! A full mailbox holds its senders back, but only for a while. Tasks need not read their exchanges
//! in one order, so a firm limit could deadlock. What comes in beyond it is charged to the memory
//! pool like the rest.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use datafusion::common::Result;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::time::timeout;
use understudy_placement::WorkerId;

use super::{FragmentId, decode_batches};
use crate::batches::Batches;
use crate::failure::Failure;

const MAX_QUEUED_MESSAGES: usize = 64;
const COMPLETED_REMEMBERED: usize = 256;
const HOLD_BACK: Duration = Duration::from_secs(1);

/// How long a message waits for its task to start. It may also have come after the task was
/// stopped.
const TASK_EXPECTED_WITHIN: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Address {
    /// Random, for one run of one plan.
    pub run: u64,
    pub fragment: FragmentId,
    pub hop: usize,
    pub position: u32,
}

/// Lets a mailbox drop a message that was sent twice. A sender waits for each message to be
/// delivered before it sends the next.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SequenceNumber {
    /// Among the mailbox's senders.
    pub sender: usize,
    /// Rises with each message, and is never zero.
    pub number: u64,
    pub last: bool,
}

/// One worker's open mailboxes.
pub(crate) struct Mailboxes {
    me: WorkerId,
    open: watch::Sender<HashMap<Address, Arc<Mailbox>>>,
    /// The latest to have got all their messages. Anything more for them is a copy.
    completed: Mutex<VecDeque<Address>>,
}

struct Mailbox {
    messages: mpsc::UnboundedSender<Message>,
    room: Arc<Semaphore>,
    memory: MemoryReservation,
    unfinished_senders: watch::Sender<usize>,
    /// The number of each sender's latest message.
    latest: Mutex<Vec<u64>>,
}

struct Message {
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
        Arc::new(Mailboxes { me, open: watch::Sender::default(), completed: Mutex::default() })
    }

    /// The rows end only when every sender has said that it has finished. Once they are dropped,
    /// messages are discarded.
    pub fn open(
        self: &Arc<Self>,
        address: Address,
        senders: usize,
        memory: MemoryReservation,
    ) -> (Opened, Batches) {
        let ((messages, received), (unfinished_senders, watched)) =
            (mpsc::unbounded_channel(), watch::channel(senders));
        let room = Arc::new(Semaphore::new(MAX_QUEUED_MESSAGES));
        let latest = Mutex::new(vec![0; senders]);
        let mailbox = Arc::new(Mailbox { messages, room, memory, unfinished_senders, latest });
        self.open.send_modify(|open| drop(open.insert(address, mailbox)));
        let me = self.me;
        let messages =
            stream::try_unfold((received, senders), move |(mut received, senders)| async move {
                if senders == 0 {
                    return Result::<_>::Ok(None);
                }
                let message: Message = received.recv().await.ok_or(Failure::Lost(me))?;
                let batches = stream::iter(decode_batches(&message.batches)?).map(Ok);
                Ok(Some((batches, (received, senders - usize::from(message.last)))))
            });
        (
            Opened { mailboxes: self.clone(), address, unfinished_senders: watched },
            messages.try_flatten().boxed(),
        )
    }

    pub async fn deliver(
        self: Arc<Self>,
        address: Address,
        SequenceNumber { sender, number, last }: SequenceNumber,
        batches: Bytes,
    ) -> Result<(), Failure> {
        let is_complete = || last && self.completed.lock().contains(&address);
        if is_complete() {
            return Ok(());
        }
        let Some(mailbox) = self.find(address).await else {
            return if is_complete() { Ok(()) } else { Err(Failure::Lost(self.me)) };
        };
        let place = timeout(HOLD_BACK, mailbox.room.clone().acquire_owned())
            .await
            .ok()
            .and_then(Result::ok);
        let memory = mailbox.memory.new_empty();
        memory.try_grow(batches.len())?;
        let mut latest = mailbox.latest.lock();
        let latest =
            latest.get_mut(sender).ok_or_else(|| Failure::internal("a message from a stranger"))?;
        if number <= *latest {
            return Ok(());
        }
        *latest = number;
        drop(mailbox.messages.send(Message { batches, last, _charges: (place, memory) }));
        if last {
            if *mailbox.unfinished_senders.borrow() == 1 {
                let mut completed = self.completed.lock();
                completed.truncate(COMPLETED_REMEMBERED - 1);
                completed.push_front(address);
            }
            mailbox.unfinished_senders.send_modify(|senders| *senders = senders.saturating_sub(1));
        }
        Ok(())
    }

    async fn find(&self, address: Address) -> Option<Arc<Mailbox>> {
        let mut open = self.open.subscribe();
        let opened =
            timeout(TASK_EXPECTED_WITHIN, open.wait_for(|open| open.contains_key(&address))).await;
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

#[cfg(test)]
mod tests {
    use datafusion::arrow::array::{ArrayRef, Int32Array, RecordBatch};
    use datafusion::execution::memory_pool::MemoryConsumer;
    use datafusion::execution::runtime_env::RuntimeEnv;

    use super::*;
    use crate::transport::encode_compressed;

    #[tokio::test]
    async fn a_resent_message_counts_once_even_after_its_mailbox_has_closed() -> Result<(), Failure>
    {
        let mailboxes = Mailboxes::new(WorkerId(0));
        let address = Address { run: 1, fragment: 1, hop: 0, position: 0 };
        let memory = MemoryConsumer::new("messages").register(&RuntimeEnv::default().memory_pool);
        let (opened, rows) = mailboxes.open(address, 2, memory);
        let column: ArrayRef = Arc::new(Int32Array::from(vec![1]));
        let row = encode_compressed(&RecordBatch::try_from_iter([("a", column)]).unwrap())?;
        let post = |sender, number, last| {
            mailboxes.clone().deliver(address, SequenceNumber { sender, number, last }, row.clone())
        };
        for (sender, number, last) in
            [(0, 1, false), (0, 1, false), (0, 3, true), (0, 3, true), (0, 1, false)]
        {
            post(sender, number, last).await?;
        }
        post(1, 1, true).await?;
        opened.close_when_senders_finish().await;
        post(1, 1, true).await?;
        assert_eq!(rows.try_collect::<Vec<_>>().await?.len(), 3);
        Ok(())
    }
}
