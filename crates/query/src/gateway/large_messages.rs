//! Admission of clients' large messages, of which a gateway works on only a few at once.
//!
//! A statement takes many times the memory of its text, and a write keeps it until it is durable.
//! Hundreds that arrive together would each get a part of what they need, and all fail. So a large
//! message waits for its turn while it is still in the socket, where it costs the gateway nothing.

use std::time::Duration;

use understudy_budget::plan::queries::LARGE_MESSAGES;
use understudy_budget::{Claim, FairQueue, Permit, UserId};

/// A client may stop in the middle of a message, and a statement may wait for a lock whose holder
/// is in the queue. So a turn is counted for only this long at first. See [`FairQueue`].
const TURN_TIMEOUT: Duration = Duration::from_secs(2);
/// For the same reasons a message goes ahead after this long, and takes its chance.
const MAX_WAIT: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub(crate) struct LargeMessages {
    queue: FairQueue,
    capacity: usize,
}

/// Given up when dropped.
pub struct MessageTurn(#[expect(dead_code)] Permit);

impl MessageTurn {
    /// Shorter messages need none.
    pub const MIN_BYTES: usize = 64 << 10;
}

impl LargeMessages {
    pub fn new(memory_bytes: usize) -> LargeMessages {
        let capacity = LARGE_MESSAGES.of(memory_bytes).max(MessageTurn::MIN_BYTES);
        LargeMessages { queue: FairQueue::new(capacity, TURN_TIMEOUT), capacity }
    }

    pub async fn turn(&self, user: UserId, bytes: usize) -> Option<MessageTurn> {
        // However large it is, one message leaves room for others.
        let claim = Claim::Slots(bytes.min(self.capacity / 4));
        tokio::time::timeout(MAX_WAIT, self.queue.acquire(user, claim)).await.ok().map(MessageTurn)
    }
}
