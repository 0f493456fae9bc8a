//! What a member knows of the seats, by which it tells another member from that one's predecessor.
//!
//! A member that is made again keeps its name and its vote, and recovers as on an empty disk. That
//! is safe only if its predecessor has fallen silent for good, and one that was merely cut off has
//! not. So these rules silence it:
//!
//! 1. Each message between members names the generations of both seats, and is ignored unless the
//!    receiver has the same. A member saves a new generation before it acts on it.
//! 2. Both an inspection and its answer carry the seats. So those who answer the new member's
//!    recovery never hear the old one again. One that was absent from it learns the seats before it
//!    names the term to be fenced, and so has no promise from the old one in any later term.
//!
//! While the council is stopped or has no majority, nothing can be logged, and a member is moved by
//! the topology alone. Its seat then keeps its generation, so one more rule is needed:
//!
//! 3. Each message names every member's address, and is ignored if the receiver has another for a
//!    seat of the same generation. So those who hear a member's predecessor make no majority with
//!    those who hear its successor. To change sides a member must start again, and so recover.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, watch};
use understudy_formats::{Encoded, Format, seal, unseal_any};
use understudy_host::{Bug, Disk, Host, outlast_exhaustion, probe};
use understudy_placement::{CouncilId, NodeId};

use crate::{CouncilError, Fleet, Seats};

const FILE: &str = "seats";

/// What a member shares with the rest of its process.
#[derive(Clone, Default)]
pub struct Seating {
    /// At first, those under which the process was started. The member keeps them up to date.
    pub seats: watch::Sender<Arc<Seats>>,
    /// The process keeps this up to date. Nothing is healed while it has fewer than two machines.
    pub fleet: watch::Sender<Arc<Fleet>>,
    /// Where the process takes each member to be, which it also keeps up to date.
    pub members: watch::Sender<Vec<MemberAddress>>,
}

/// Where a member of the council is called.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MemberAddress {
    /// That of the seat which has the address.
    pub generation: u64,
    /// A hash of the address.
    pub hash: u64,
}

/// The seats that a member has saved in its directory, if any.
pub fn seats_of_member(disk: &dyn Disk) -> Option<Seats> {
    let sealed = disk.read(FILE).ok()??;
    let (format, body) = unseal_any(&sealed).ok()?;
    Seats::from_stored(&Encoded::in_format(Format(format), body.to_vec().into())).ok()
}

/// What the sender of a message takes the council to be.
#[derive(Serialize, Deserialize)]
pub(super) struct Membership {
    /// Those of the sender's seat and of the receiver's.
    generations: [u64; 2],
    addresses: Vec<MemberAddress>,
}

pub(super) struct KnownSeats {
    host: Host,
    generation: u64,
    seats: watch::Sender<Arc<Seats>>,
    members: watch::Sender<Vec<MemberAddress>>,
    saving: Mutex<()>,
    has_warned: AtomicBool,
}

impl KnownSeats {
    /// A file that is lost or damaged is made good by recovery, as the log is.
    pub async fn load(host: &Host, seating: &Seating) -> KnownSeats {
        let Seating { seats, members, .. } = seating.clone();
        let (saving, has_warned) = Default::default();
        let generation = seats.borrow().generation(host.node);
        let known =
            KnownSeats { host: host.clone(), generation, seats, members, saving, has_warned };
        if let Some(saved) = seats_of_member(&*host.disk) {
            known.learn(Arc::new(saved)).await;
        }
        known
    }

    pub fn get(&self) -> Arc<Seats> {
        self.seats.borrow().clone()
    }

    /// Halts the member if it has been made again elsewhere.
    pub async fn learn(&self, seats: Arc<Seats>) {
        if !seats.supersedes(&self.get()) {
            return;
        }
        let (host, _saving) = (&self.host, self.saving.lock().await);
        let known = self.get();
        if !seats.supersedes(&known) {
            return;
        } else if seats.generation(host.node) > self.generation {
            return host.halt(CouncilError::Reseated(host.node)).await;
        }
        let mut members = seats.moved.keys().filter(|it| matches!(it, NodeId::Council(_)));
        let has_member_moved = members.any(|&it| seats.generation(it) != known.generation(it));
        if let Err(error) = outlast_exhaustion(|| host.disk.replace(FILE, seal(&*seats))).await
            && has_member_moved
        {
            return host.halt(format!("cannot save the seats: {error}")).await;
        }
        self.seats.send_replace(seats);
    }

    pub fn has_version(&self, version: u64) -> bool {
        self.seats.borrow().version == version
    }

    pub fn for_message_to(&self, member: CouncilId) -> Membership {
        let generations = [self.generation, self.seats.borrow().generation(member.into())];
        Membership { generations, addresses: self.members.borrow().clone() }
    }

    /// Whether the sender has some member at another address, which no logged move explains.
    pub fn is_disputed_by(&self, from: CouncilId, theirs: &Membership) -> bool {
        let differ = |(own, other): (&MemberAddress, &MemberAddress)| {
            own.generation == other.generation && own.hash != other.hash
        };
        let disputed = self.members.borrow().iter().zip(&theirs.addresses).position(differ);
        let Some(member) = disputed.map(|it| CouncilId(it as u32)) else { return false };
        if !self.has_warned.swap(true, Relaxed) {
            tracing::warn!(
                "{from} is ignored while its topology has {member} at another address. Give every \
                 machine the latest file"
            );
        }
        !self.host.planted(Bug::HearOtherMembership)
    }

    pub fn admits(&self, from: CouncilId, theirs: &Membership) -> bool {
        let agrees =
            theirs.generations == [self.seats.borrow().generation(from.into()), self.generation];
        if !agrees {
            probe!("council: a message from or for another seat is ignored");
        }
        agrees || self.host.planted(Bug::HearFormerMember)
    }
}
