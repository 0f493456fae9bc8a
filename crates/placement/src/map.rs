//! The replica configuration: which copies of each slice are current.
//!
//! The council holds the authoritative map. Every other node has a cached one, which may be older.
//! Acting on an old map is harmless, because a copy refuses messages from an epoch earlier than its
//! own.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Incarnation, Layout, MapVersion, Slice, SliceId, WorkerId};

/// One run of a worker's process. Roles are given to members and not to workers, because a worker
/// may restart with an old or empty disk, and must not inherit the trust that its last run had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Member {
    pub worker: WorkerId,
    pub incarnation: Incarnation,
}

/// The position of an entry in a slice's log. Only one primary writes in each epoch, so a position
/// identifies one entry.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Position {
    pub epoch: Epoch,
    pub index: u64,
}

/// The configuration of one slice in one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roles {
    pub epoch: Epoch,
    /// The acting primary, which writes the log. It is either the slice's primary worker or its
    /// fallback worker.
    pub acting: Member,
    /// The other copy, or `None` while that is down or catching up.
    pub standby: Option<Member>,
    /// While there is no standby: the worker that stores the missed-change record too, so that the
    /// evicted copy can take over if the acting primary is lost.
    pub third_worker: Option<Member>,
}

impl Roles {
    /// The roles before either worker has ever started.
    pub fn initial(slice: &Slice) -> Roles {
        let unstarted = |worker| Member { worker, incarnation: Incarnation::default() };
        Roles {
            epoch: Epoch::default(),
            acting: unstarted(slice.primary),
            standby: Some(unstarted(slice.fallback)),
            third_worker: None,
        }
    }

    /// The current copies, the acting primary first.
    pub fn copies(&self) -> impl Iterator<Item = Member> + use<> {
        [self.acting].into_iter().chain(self.standby)
    }
}

/// The layout, and the latest known [`Roles`] of every slice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Map {
    pub version: MapVersion,
    pub layout: Arc<Layout>,
    roles: Vec<Roles>,
}

impl Map {
    /// The map of a new system, in which no worker has started.
    pub fn initial(layout: Arc<Layout>) -> Map {
        let roles = layout.slices().iter().map(Roles::initial).collect();
        Map { version: MapVersion::default(), layout, roles }
    }

    pub fn roles(&self, slice: SliceId) -> &Roles {
        &self.roles[slice.0 as usize]
    }

    /// Whether the worker has started, and has a current copy of some slice.
    pub fn has_role(&self, worker: WorkerId) -> bool {
        let mut copies = self.layout.slices_on(worker).flat_map(|it| self.roles(it.id).copies());
        copies.any(|copy| copy.worker == worker && copy.incarnation.0 > 0)
    }

    /// The slices that seem to have no copy that is up. A last copy is never evicted, so this goes
    /// by whether its worker has been evicted from another slice.
    pub fn slices_that_seem_down(&self) -> BTreeSet<SliceId> {
        let slices = || self.layout.slices().iter().map(|slice| (slice, self.roles(slice.id)));
        let alone = slices().filter(|(_, roles)| roles.standby.is_none());
        let evicted: BTreeSet<_> =
            alone.map(|(slice, roles)| slice.peer_of(roles.acting.worker)).collect();
        let is_down = |roles: &Roles| roles.copies().all(|copy| evicted.contains(&copy.worker));
        slices().filter(|(_, roles)| is_down(roles)).map(|(slice, _)| slice.id).collect()
    }

    /// Adopts `roles` unless a later epoch is already known, so that updates may arrive in any
    /// order.
    pub fn learn(&mut self, slice: SliceId, roles: Roles) {
        let known = &mut self.roles[slice.0 as usize];
        if roles.epoch > known.epoch {
            *known = roles;
        }
    }
}
