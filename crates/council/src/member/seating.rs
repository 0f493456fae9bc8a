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

use std::sync::Arc;

use tokio::sync::{Mutex, watch};
use understudy_formats::{Encoded, Format, seal, unseal_any};
use understudy_host::{Bug, Disk, Host, probe};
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
}

/// The seats that a member has saved in its directory, if any.
pub fn seats_of_member(disk: &dyn Disk) -> Option<Seats> {
    let sealed = disk.read(FILE).ok()??;
    let (format, body) = unseal_any(&sealed).ok()?;
    Seats::from_stored(&Encoded::in_format(Format(format), body.to_vec().into())).ok()
}

/// Those of the sender's seat and of the receiver's.
pub(super) type Generations = [u64; 2];

pub(super) struct KnownSeats {
    host: Host,
    generation: u64,
    seats: watch::Sender<Arc<Seats>>,
    saving: Mutex<()>,
}

impl KnownSeats {
    /// A file that is lost or damaged is made good by recovery, as the log is.
    pub async fn load(host: &Host, seats: watch::Sender<Arc<Seats>>) -> KnownSeats {
        let generation = seats.borrow().generation(host.node);
        let known = KnownSeats { host: host.clone(), generation, seats, saving: Mutex::default() };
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
        if let Err(error) = host.disk.replace(FILE, seal(&*seats)).await
            && has_member_moved
        {
            return host.halt(format!("cannot save the seats: {error}")).await;
        }
        self.seats.send_replace(seats);
    }

    pub fn has_version(&self, version: u64) -> bool {
        self.seats.borrow().version == version
    }

    pub fn for_message_to(&self, member: CouncilId) -> Generations {
        [self.generation, self.seats.borrow().generation(member.into())]
    }

    pub fn admits(&self, from: CouncilId, generations: Generations) -> bool {
        let agrees = generations == [self.seats.borrow().generation(from.into()), self.generation];
        if !agrees {
            probe!("council: a message from or for another seat is ignored");
        }
        agrees || self.host.planted(Bug::HearFormerMember)
    }
}
