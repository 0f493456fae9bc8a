//! The primary's progress in sending its log to one receiver, which is the other copy or the
//! third worker.
//!
//! Messages are pipelined. When one fails, everything after the last ack is sent again as a new
//! *attempt*, and acks of the earlier attempt are ignored.

use crate::messages::Purpose;
use crate::settings::STALL_TICKS;

const MAX_IN_FLIGHT: u32 = 64;

#[derive(Debug)]
pub struct Stream {
    /// Tells this attempt's acks from those of any other attempt or stream of the copy.
    attempt: u64,
    in_flight: u32,
    pub sent: u64,
    pub sync_requested: u64,
    /// The same for syncs of either kind, prompt or at leisure.
    pub sync_offered: u64,
    pub received: u64,
    pub durable: u64,
    /// The receiver will take no more in this epoch.
    pub refused: bool,
    /// The receiver's disk has refused a file, and nothing has been acknowledged since.
    pub has_no_room: bool,
    /// While the receiver is backfilling, its last count of what it has fetched.
    backfilled: Option<u64>,
    ticks_without_progress: u32,
}

/// Identifies a message that is in flight, so that its ack can be matched to it.
#[derive(Clone, Copy, Debug)]
pub struct SentMessage {
    attempt: u64,
    upto: u64,
    sync: bool,
}

impl Stream {
    /// A stream to a receiver that already has everything up to `index`.
    pub fn after(index: u64, attempt: u64) -> Stream {
        Stream {
            attempt,
            in_flight: 0,
            sent: index,
            sync_requested: index,
            sync_offered: index,
            received: index,
            durable: index,
            refused: false,
            has_no_room: false,
            backfilled: None,
            ticks_without_progress: 0,
        }
    }

    pub fn has_room(&self) -> bool {
        // One message at a time is enough to learn when a backfill has ended.
        !self.refused && self.in_flight < if self.backfilled.is_some() { 1 } else { MAX_IN_FLIGHT }
    }

    pub fn record_sent(&mut self, upto: u64, purpose: Purpose) -> SentMessage {
        self.in_flight += 1;
        self.sent = upto;
        if purpose == Purpose::Sync {
            self.sync_requested = upto;
        }
        if purpose.syncs() {
            self.sync_offered = upto;
        }
        SentMessage { attempt: self.attempt, upto, sync: purpose.syncs() }
    }

    pub fn owns(&self, message: SentMessage) -> bool {
        message.attempt == self.attempt
    }

    pub fn acknowledge(&mut self, message: SentMessage) {
        (self.in_flight, self.backfilled, self.has_no_room) = (self.in_flight - 1, None, false);
        self.received = self.received.max(message.upto);
        if message.sync && message.upto > self.durable {
            (self.durable, self.ticks_without_progress) = (message.upto, 0);
        }
    }

    pub fn rewind(&mut self, attempt: u64) {
        (self.attempt, self.in_flight, self.refused) = (attempt, 0, false);
        (self.sent, self.sync_requested, self.sync_offered) =
            (self.received, self.durable, self.durable);
    }

    /// A receiver that keeps fetching is not stalled, however long that takes.
    pub fn note_backfill(&mut self, fetched_bytes: u64) {
        if self.backfilled.replace(fetched_bytes).is_some_and(|before| before != fetched_bytes) {
            self.ticks_without_progress = 0;
        }
    }

    pub fn tick(&mut self, awaited: bool) {
        self.ticks_without_progress = if awaited { self.ticks_without_progress + 1 } else { 0 };
    }

    pub fn is_stalled(&self) -> bool {
        self.ticks_without_progress > STALL_TICKS
    }
}
