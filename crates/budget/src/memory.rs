//! How much memory a statement may hold, and how much a session may keep.
//!
//! Both limits are *dynamic thresholds*, as a network switch has for its ports: nobody may hold
//! more than a multiple of what is still free. One statement on a quiet node can so have over half
//! of it. Many greedy ones end up with equal shares, the largest failing first, and some room
//! always remains for small ones. Nothing has to be divided up beforehand, and the sum cannot pass
//! the node's setting.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytesize::ByteSize;

use crate::allocator::heap_growth;
use crate::plan::cache_bytes_beside;
use crate::plan::gateway::{ONE_SESSION, SESSIONS};
use crate::{Budget, Crowd, heap_bytes};

/// A statement may hold this many times what is still free.
const TIMES_FREE: usize = 4;
/// Between two checkpoints a statement may copy all that it holds, as when a table doubles. Even
/// then the heap passes the limit by no more than this fraction, or on a very small node this many
/// bytes.
const OVERSHOOT_SHARE: usize = 8;
const MIN_OVERSHOOT_BYTES: usize = 16 << 20;
/// No statement is refused this much, so that short ones go on while the node is full.
const MIN_STATEMENT_BYTES: usize = 512 << 10;

const MIN_SESSION_BYTES: usize = 256 << 10;
const KEPT_STEP_BYTES: usize = 32 << 10;

/// What is resident is looked at whenever the heap has grown by this fraction of the limit.
const TRIM_STEPS: usize = 16;

static LIMIT: OnceLock<MemoryLimit> = OnceLock::new();
static SHARERS: AtomicUsize = AtomicUsize::new(1);
static RESERVED_BYTES: AtomicUsize = AtomicUsize::new(0);
static GROWTH_AT_LAST_TRIM: AtomicUsize = AtomicUsize::new(0);
static KEPT_BY_ALL_SESSIONS: AtomicUsize = AtomicUsize::new(0);

/// The most that this process's heap may hold for each of its [nodes](sharers), and how to name
/// that in an error.
#[derive(Debug)]
pub struct MemoryLimit {
    pub bytes: usize,
    pub node: String,
    pub setting: &'static str,
    /// Makes the allocator give freed memory back to the system, if more than so many bytes are
    /// resident.
    pub trim_above: fn(usize),
}

impl MemoryLimit {
    fn total(&self) -> usize {
        self.bytes.saturating_mul(sharers())
    }

    /// The most that a statement may hold while the rest of the node holds so much.
    fn share_beside(&self, held_by_others: usize) -> usize {
        let free_without_it = self.total().saturating_sub(held_by_others);
        let leaving_some_free = free_without_it / (TIMES_FREE + 1) * TIMES_FREE;
        let with_room_to_double =
            (free_without_it + (self.total() / OVERSHOOT_SHARE).max(MIN_OVERSHOOT_BYTES)) / 2;
        leaving_some_free.min(with_room_to_double).max(MIN_STATEMENT_BYTES)
    }

    /// An allocator keeps freed memory for a while, and cannot always use it for blocks of other
    /// sizes. So what is resident can be several times the heap.
    fn trim_now_and_then(&self, more: usize) {
        let (growth, step) = (heap_growth(), self.total() / TRIM_STEPS);
        if growth.saturating_sub(GROWTH_AT_LAST_TRIM.load(Ordering::Relaxed)) + more >= step {
            GROWTH_AT_LAST_TRIM.store(growth, Ordering::Relaxed);
            (self.trim_above)(self.total().saturating_sub(2 * step + more));
        }
    }
}

/// Until this is called there is no limit. Only the first call counts.
pub fn set_memory_limit(limit: MemoryLimit) {
    LIMIT.get_or_init(|| limit);
}

/// Gives the process the memory of at least so many nodes. It keeps the share of one that stops,
/// because pools that were sized by the limit must still fit within it.
pub fn share_among(nodes: usize) {
    SHARERS.fetch_max(nodes, Ordering::Relaxed);
}

/// How many nodes' memory this process has.
pub fn sharers() -> usize {
    SHARERS.load(Ordering::Relaxed)
}

/// The most that this process's heap may hold, if there is a limit.
pub fn limit_bytes() -> Option<usize> {
    LIMIT.get().map(|limit| limit.total())
}

/// How much more the heap may hold. This is for work outside any budget that can do with less.
pub fn free_memory_bytes() -> usize {
    LIMIT.get().map_or(usize::MAX, |limit| {
        limit.trim_now_and_then(0);
        limit.total().saturating_sub(heap_bytes())
    })
}

/// Whether less than a quarter of the heap is left, so that what nobody is using should be let go.
pub fn is_nearly_full() -> bool {
    limit_bytes().is_some_and(|limit| heap_bytes() > limit / 4 * 3)
}

/// The size that this worker's cache should have now, if it has a limit. It holds `cached_bytes`.
/// Workers that share a process have equal parts of its free room, or of its excess.
pub fn cache_bytes_now(cached_bytes: usize) -> Option<usize> {
    Some(cache_bytes_beside(
        LIMIT.get()?.bytes,
        (heap_bytes() / sharers()).saturating_sub(cached_bytes),
    ))
}

/// A statement or a session has wanted more than its share.
#[derive(Clone, Debug, thiserror::Error)]
#[error(
    "{} is out of memory: this {holder} needs {}, and may have {} of {} ({})",
    limit.node, size(*needed_bytes), size(*allowed_bytes), limit.setting, size(limit.total())
)]
pub struct OutOfMemory {
    holder: &'static str,
    needed_bytes: usize,
    allowed_bytes: usize,
    limit: &'static MemoryLimit,
    crowd: Option<Crowd>,
}

fn size(bytes: usize) -> ByteSize {
    ByteSize::b(bytes as u64)
}

impl OutOfMemory {
    /// The others without whom the statement might well fit.
    pub fn crowd(&self) -> Option<Crowd> {
        self.crowd
    }
}

impl Budget {
    /// Notes that a session keeps the work open between its statements, as a cursor does.
    pub fn set_kept(&self) {
        self.0.is_kept.store(true, Ordering::Relaxed);
    }

    /// The most that such a session may keep, if this work is [kept](Self::set_kept).
    pub fn share_of_keeper(&self) -> Option<usize> {
        limit_bytes()
            .filter(|_| self.0.is_kept.load(Ordering::Relaxed))
            .map(|it| ONE_SESSION.of(it))
    }

    /// The others that hold much of the node's memory, for work that has been refused some by a
    /// pool.
    pub fn crowd(&self) -> Option<Crowd> {
        self.note_shortage(LIMIT.get()?.total()).crowd(|_| true)
    }
}

/// Room for an allocation that is about to be made. Without it, many threads could each find the
/// same room free.
#[derive(Default)]
pub(crate) struct Reservation(usize);

impl Drop for Reservation {
    fn drop(&mut self) {
        if self.0 > 0 {
            RESERVED_BYTES.fetch_sub(self.0, Ordering::Relaxed);
        }
    }
}

/// Whether a statement that holds `held` bytes may go on, and allocate `more`.
pub(crate) fn admit(budget: &Budget, held: usize, more: usize) -> Result<Reservation, OutOfMemory> {
    let Some(limit) = LIMIT.get() else { return Ok(Reservation(0)) };
    if held > MIN_STATEMENT_BYTES {
        budget.list_as_large();
    }
    // A request that could never be met must not frighten others meanwhile.
    let reservation =
        Reservation(if more <= limit.total().saturating_sub(heap_bytes()) { more } else { 0 });
    let reserved_by_others = match reservation.0 {
        0 => RESERVED_BYTES.load(Ordering::Relaxed),
        bytes => RESERVED_BYTES.fetch_add(bytes, Ordering::Relaxed),
    };
    let held_by_others = heap_bytes().saturating_sub(held);
    let allowed_bytes = limit.share_beside(held_by_others + reserved_by_others);
    let needed_bytes = held.saturating_add(more);
    if needed_bytes <= allowed_bytes {
        limit.trim_now_and_then(more);
        return Ok(reservation);
    }
    let holdings = budget.note_shortage(limit.total());
    let fits_without =
        |freed| needed_bytes <= limit.share_beside(held_by_others.saturating_sub(freed));
    // One that is refused even a quarter, and not for any statement's sake, has met something that
    // passes, such as a catch-up.
    let is_passing = needed_bytes < limit.total() / 4 && holdings.idle == 0;
    let crowd = holdings.crowd(fits_without).or(is_passing.then_some(Crowd::Running));
    Err(OutOfMemory { holder: "statement", needed_bytes, allowed_bytes, limit, crowd })
}

/// One session's part of what all sessions keep between their statements.
#[derive(Default)]
pub struct KeptBytes(usize);

impl KeptBytes {
    /// Records what the session keeps now.
    pub fn set(&mut self, bytes: usize) {
        // Small changes are left out, or every statement would write to one shared word.
        if bytes == 0 || bytes.abs_diff(self.0) >= KEPT_STEP_BYTES {
            KEPT_BY_ALL_SESSIONS.fetch_add(bytes.wrapping_sub(self.0), Ordering::Relaxed);
            self.0 = bytes;
        }
    }

    /// About what was last recorded.
    pub fn bytes(&self) -> usize {
        self.0
    }

    /// Fails if that is more than its share.
    pub fn check(&self) -> Result<(), OutOfMemory> {
        let Some(limit) = LIMIT.get() else { return Ok(()) };
        let by_others = KEPT_BY_ALL_SESSIONS.load(Ordering::Relaxed).saturating_sub(self.0);
        let free_without_it = SESSIONS.of(limit.total()).saturating_sub(by_others);
        let allowed_bytes =
            (free_without_it / 2).min(ONE_SESSION.of(limit.total())).max(MIN_SESSION_BYTES);
        if self.0 <= allowed_bytes {
            return Ok(());
        }
        let crowd = (self.0 <= ONE_SESSION.of(limit.total())).then_some(Crowd::Idle);
        Err(OutOfMemory { holder: "session", needed_bytes: self.0, allowed_bytes, limit, crowd })
    }
}

impl Drop for KeptBytes {
    fn drop(&mut self) {
        self.set(0);
    }
}

/// Counts, against a budget, memory that it keeps alive but did not allocate. Dropping this ends
/// that.
pub struct Charge {
    budget: Budget,
    bytes: isize,
}

impl Charge {
    /// Adds `bytes` to what `budget` holds.
    pub fn new(budget: &Budget, bytes: usize) -> Charge {
        let bytes = bytes as isize;
        budget.0.account.adjust(bytes);
        Charge { budget: budget.clone(), bytes }
    }

    /// As given to [`Charge::new`].
    pub fn bytes(&self) -> usize {
        self.bytes as usize
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.budget.0.account.adjust(-self.bytes);
    }
}

impl std::fmt::Debug for Charge {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Charge({})", self.bytes)
    }
}
