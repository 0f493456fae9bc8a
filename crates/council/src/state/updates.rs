//! The incremental updates that keep a client's cache of the council's state fresh.
//!
//! The client says how far it has got with a [`Cursor`], and gets only what has changed since and
//! concerns it. An update is always of state that the log has committed, and each part carries its
//! version, so updates may arrive in any order.

use std::collections::BTreeMap;
use std::sync::Arc;

use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};
use understudy_placement::{
    GatewayId, Incarnation, MapVersion, Roles, SliceId, Timestamp, TransactionId, WorkerId,
};
use understudy_rows::TableId;

use crate::CatalogVersion;
use crate::catalog::CatalogDelta;
use crate::quarantine::Quarantine;
use crate::seats::Seats;
use crate::state::{ListUpdate, Reservation};

/// Which parts of the state a client wants to hear of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Subscription {
    Map,
    MapAndCatalog,
    /// The slices that this worker holds, dropped tables, and which gateways live.
    Worker(WorkerId),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cursor {
    pub map: MapVersion,
    pub catalog: CatalogVersion,
    /// Counts the changes to the reservations.
    pub reservations: u64,
    /// Counts the changes to any gateway's [`GatewayStatus`].
    pub gateways: u64,
    /// Counts the tables dropped.
    pub dropped: usize,
    /// Counts the cuts in the history of single tables.
    pub cuts: u64,
    /// Counts the tables that have been replaced and kept as history.
    pub replacements: u64,
    /// The version of the [`Quarantine`].
    pub quarantine: u64,
    /// Counts the changes to the list of unsettled transactions.
    pub unsettled: u64,
    /// The version of the [`Seats`].
    pub seats: u64,
}

impl Cursor {
    /// The part that changes with each [urgent](Update::is_urgent) update for a worker.
    pub fn urgent_part(self) -> Cursor {
        let Cursor { map, gateways, quarantine, seats, .. } = self;
        Cursor { map, gateways, quarantine, seats, ..Cursor::default() }
    }
}

/// What the council knows of a gateway's newest incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct GatewayStatus {
    pub incarnation: Incarnation,
    /// Dead or long silent. It may yet come back.
    pub expired: bool,
    /// The cursor's count of gateway changes, as of the last change to this one.
    pub changed: u64,
}

impl GatewayStatus {
    /// Whether the process that began `transaction`, on this gateway, seems to be gone.
    pub fn orphans(&self, transaction: TransactionId) -> bool {
        transaction.incarnation < self.incarnation
            || (transaction.incarnation == self.incarnation && self.expired)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Update {
    pub cursor: Cursor,
    pub horizon: Timestamp,
    pub history_horizon: Timestamp,
    /// For a worker: the tables that are now kept only as history, each with when it ended and
    /// whether it was dropped.
    pub former: Vec<(TableId, (Timestamp, bool))>,
    pub roles: Vec<(SliceId, Roles)>,
    pub catalog: Option<CatalogDelta>,
    /// Those that have changed. One that has ended has no resources.
    pub reservations: Vec<Reservation>,
    pub gateways: BTreeMap<GatewayId, GatewayStatus>,
    /// For a worker: the numbers of the tables that have been dropped.
    pub dropped: Option<RoaringTreemap>,
    /// For a worker: the tables whose history has been cut, and the timestamps from which it stays.
    pub cuts: Vec<(TableId, Timestamp)>,
    pub quarantine: Option<Quarantine>,
    pub unsettled: Option<ListUpdate>,
    pub seats: Option<Arc<Seats>>,
}

impl Update {
    /// The horizon always moves, and reservations and unsettled transactions matter only to later
    /// timestamps, which bring them. Cuts can wait. So none of these is worth waking anybody for.
    pub fn is_empty(&self) -> bool {
        !self.is_urgent() && self.dropped.is_none() && self.former.is_empty()
    }

    /// Whether a request may be waiting for it. Tables that have ended only take up room.
    pub fn is_urgent(&self) -> bool {
        !self.roles.is_empty()
            || self.catalog.is_some()
            || !self.gateways.is_empty()
            || self.quarantine.is_some()
            || self.seats.is_some()
    }
}
