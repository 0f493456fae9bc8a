//! What the connections to one node, and to one machine, know of the way there.
//!
//! A path belongs to two machines, whichever nodes use it. So it is tested and bypassed once for
//! all of them, within the [budget](crate::health_budget).

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout};
use understudy_placement::NodeId;

use crate::{Backoff, MachineId};

pub const PROXIES_TRIED: u32 = 6;
/// These are asked all at once, and by everybody who calls a dead node.
pub const PROXIES_ASKED_ABOUT_A_REFUSAL: u32 = 3;
pub const DIRECT_RETRY: Duration = Duration::from_secs(5);
pub const FULL_PACKET_PERIOD: Duration = Duration::from_millis(250);

const REOPEN_AFTER: Duration = Duration::from_millis(250);
const SEARCH_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A dead node is called again and again, so the proxies are asked about it no more often than
/// this.
const REFUSAL_STANDS: Duration = Duration::from_secs(1);
/// What a handshake costs its receiver, in pings.
const HANDSHAKE_COST: u32 = 2;

/// What the connections to one node share.
pub struct Way {
    pub path: Arc<Path>,
    /// When one times out all the direct ones end, so that they need not each take as long to find
    /// out.
    pub cut_off: Notify,
    /// When one has had to go through a proxy, the direct ones that a small write waits for end.
    pub detoured: Notify,
    /// The latest attempt at a direct connection ran out of time.
    pub has_failed_to_open: AtomicBool,
    /// A refusal is believed while its pause lasts.
    pub refusals: Mutex<Backoff>,
    /// When a direct connection last lost data.
    doubted_at: Mutex<Option<Instant>>,
    replies: AtomicU64,
    openings: Mutex<Backoff>,
    revived: Notify,
}

/// What the connections to all the nodes of one machine share.
pub struct Path {
    pub machine: MachineId,
    /// This process's [share](crate::Host::health_share).
    pub share: Duration,
    /// The last that got through. It is tried first, so that only one connection has to search. It
    /// is forgotten when a connection through it ends, since it may pass only greetings.
    pub proxy: watch::Sender<Option<NodeId>>,
    /// Held by the one connection that is searching for a proxy.
    pub search: tokio::sync::Mutex<Backoff>,
    /// The turns of detours to try the direct way again.
    pub direct_retries: Mutex<Backoff>,
    direct_frames: AtomicU64,
    full_packets: Mutex<FullPackets>,
}

struct FullPackets {
    /// One is in flight while its pause lasts. It may be for a paused node, whose neighbours must
    /// still get a turn.
    turns: Backoff,
    echoed_at: Option<Instant>,
    /// When one last went there and back without a proxy.
    passed_at: Option<Instant>,
}

impl Way {
    pub fn new(path: Arc<Path>) -> Way {
        let refusals = REFUSAL_STANDS.max(path.share * PROXIES_ASKED_ABOUT_A_REFUSAL);
        let openings = REOPEN_AFTER.max(path.share * HANDSHAKE_COST);
        Way {
            path,
            cut_off: Notify::new(),
            detoured: Notify::new(),
            has_failed_to_open: AtomicBool::new(false),
            refusals: Mutex::new(Backoff::new(refusals)),
            doubted_at: Mutex::new(None),
            replies: AtomicU64::new(0),
            openings: Mutex::new(Backoff::new(openings)),
            revived: Notify::new(),
        }
    }

    pub fn note_lost_data(&self) {
        *self.doubted_at.lock() = Some(Instant::now());
    }

    /// Whether a direct connection has lost data, and no full packet has passed since.
    pub fn is_in_doubt(&self) -> bool {
        self.doubted_at.lock().is_some_and(|at| !self.path.has_passed_full_packet_since(at))
    }

    pub fn note_direct_connection(&self) {
        *self.doubted_at.lock() = None;
        self.has_failed_to_open.store(false, Relaxed);
    }

    pub fn note_reply(&self) {
        self.replies.fetch_add(1, Relaxed);
    }

    pub fn replies(&self) -> u64 {
        self.replies.load(Relaxed)
    }

    /// A connection has cost the node a handshake, and then timed out.
    pub fn put_off_openings(&self) {
        self.openings.lock().defer();
    }

    /// A new connection to or from the node has worked, so the others need wait no longer.
    pub fn note_revival(&self) {
        self.openings.lock().reset();
        self.revived.notify_waiters();
    }

    /// The pause is varied, since the connections of thousands may have timed out together.
    pub async fn until_opening_is_due(&self) {
        let revived = self.revived.notified();
        let pause = self.openings.lock().remaining();
        if !pause.is_zero() {
            _ = timeout(pause.mul_f32(rand::random_range(0.5..1.5)), revived).await;
        }
    }
}

impl Path {
    pub fn new(machine: MachineId, share: Duration) -> Path {
        let turns = Backoff::new(FULL_PACKET_PERIOD);
        Path {
            machine,
            share,
            proxy: watch::Sender::new(None),
            search: Backoff::new(SEARCH_AGAIN_AFTER.max(share * PROXIES_TRIED)).into(),
            direct_retries: Mutex::new(Backoff::new(SEARCH_AGAIN_AFTER.max(share * PROXIES_TRIED))),
            direct_frames: AtomicU64::new(0),
            full_packets: Mutex::new(FullPackets { turns, echoed_at: None, passed_at: None }),
        }
    }

    pub fn note_direct_frame(&self) {
        self.direct_frames.fetch_add(1, Relaxed);
    }

    /// Rises while any direct connection to the machine carries data.
    pub fn direct_frames(&self) -> u64 {
        self.direct_frames.load(Relaxed)
    }

    /// Whether the caller is to send a full packet: none is in flight, and none has come back
    /// within `rest`.
    pub fn take_full_packet_turn(&self, rest: Duration) -> bool {
        let mut packets = self.full_packets.lock();
        packets.echoed_at.is_none_or(|at| at.elapsed() >= rest) && packets.turns.take_turn()
    }

    pub fn note_echo(&self, is_direct: bool) {
        let (mut packets, now) = (self.full_packets.lock(), Some(Instant::now()));
        packets.turns.reset();
        packets.echoed_at = now;
        if is_direct {
            packets.passed_at = now;
        }
    }

    pub fn has_passed_full_packet_since(&self, moment: Instant) -> bool {
        self.full_packets.lock().passed_at > Some(moment)
    }
}
