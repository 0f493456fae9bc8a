//! Which copies of each slice are current. The council holds the true map; everyone else has an older or
//! equal one, and epochs make acting on an old one harmless.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Incarnation, Layout, MapVersion, Slice, SliceId, WorkerId};

/// One run of a worker's process. Being current belongs to a member and not to a worker, because a
/// restarted worker may have any disk at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Member {
    pub worker: WorkerId,
    pub incarnation: Incarnation,
}

/// An entry's place in a slice's log. One primary writes each epoch, so a position names one entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position {
    pub epoch: Epoch,
    pub index: u64,
}

/// Who remembers how far a slice's log has got, so that a copy with no peer to ask can learn whether its
/// own disk is old.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Witness {
    Worker(Member),
    Council,
}

/// The current copies of one slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roles {
    pub epoch: Epoch,
    /// The acting primary, which writes the log.
    pub acting: Member,
    /// The other copy, while it is current.
    pub standby: Option<Member>,
    pub witness: Witness,
    /// Every entry that counted before this epoch is at or below this position.
    pub floor: Position,
}

impl Roles {
    /// The roles before either worker has ever started.
    pub fn initial(slice: &Slice) -> Roles {
        let unstarted = |worker| Member { worker, incarnation: Incarnation::default() };
        Roles {
            epoch: Epoch::default(),
            acting: unstarted(slice.primary),
            standby: Some(unstarted(slice.fallback)),
            witness: Witness::Council,
            floor: Position::default(),
        }
    }

    /// The current copies, the acting primary first.
    pub fn copies(&self) -> impl Iterator<Item = Member> + use<> {
        [self.acting].into_iter().chain(self.standby)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Map {
    pub version: MapVersion,
    pub layout: Arc<Layout>,
    roles: Vec<Roles>,
}

impl Map {
    pub fn initial(layout: Arc<Layout>) -> Map {
        let roles = layout.slices().iter().map(Roles::initial).collect();
        Map { version: MapVersion::default(), layout, roles }
    }

    pub fn roles(&self, slice: SliceId) -> &Roles {
        &self.roles[slice.0 as usize]
    }

    /// Takes `roles` unless newer ones are already known, so that news may arrive in any order.
    pub fn learn(&mut self, slice: SliceId, roles: Roles) {
        let known = &mut self.roles[slice.0 as usize];
        if roles.epoch > known.epoch {
            *known = roles;
        }
    }
}
