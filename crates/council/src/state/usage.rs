//! What the council needs in order to let a transaction commit at its snapshot.
//!
//! A transaction whose reads have been overwritten since its snapshot can still be serialized *at*
//! that snapshot, provided that nobody ordered after it has used what it writes. Committing it
//! there is called backdating. There are two kinds of user, and each has its own record.
//!
//! - Writers come through the council anyway. Each commit names the resources that it used, and
//!   the latest timestamp is kept for each.
//! - Readers do not, and must not pay for a rare event. So the transaction first *reserves* its
//!   targets. Every later snapshot arrives with the list of reservations, and only a reader that
//!   wants a reserved resource tells the council, which revokes the reservation.
//!
//! One log orders the revocation and the commit. Either the transaction cannot be backdated, or it
//! has committed before the reader looks, and the reader sees its rows.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use understudy_placement::{Timestamp, TransactionId};
use understudy_rows::TableId;
use xxhash_rust::xxh3::xxh3_64;

/// A table or a catalog entry. Keys are hashed, and a collision can only cause a needless conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Resource(u64);

impl Resource {
    /// The list of all definitions, as `pg_catalog` shows it.
    pub const LISTING: Resource = Resource(u64::MAX);

    /// All the rows of a table.
    pub fn table(table: TableId) -> Resource {
        Resource(table.0)
    }

    /// The catalog entry with this key, present or absent.
    pub fn catalog_key(key: &str) -> Resource {
        Resource(xxh3_64(key.as_bytes()))
    }
}

/// The resources that one transaction writes and hopes that nobody else will use.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Reservation {
    pub transaction: TransactionId,
    /// The transaction is not ordered before this, so reads up to here do not concern it.
    pub since: Timestamp,
    pub resources: BTreeSet<Resource>,
}

/// The part of the council's state that decides whether a transaction may be backdated.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Usage {
    reservations: BTreeMap<TransactionId, Reservation>,
    /// Each with its `since`. They are remembered so that a repeated request cannot renew one.
    revoked: BTreeMap<TransactionId, Timestamp>,
    /// Counts the changes to `reservations`.
    version: u64,
    /// The latest place in the serial order of a committed writer that used each resource.
    last_used: BTreeMap<Resource, Timestamp>,
    /// When a backdated commit to each resource was last decided.
    last_backdated: BTreeMap<Resource, Timestamp>,
    /// The latest timestamp that has been removed from `last_backdated`.
    forgotten_upto: Timestamp,
}

impl Usage {
    pub fn version(&self) -> u64 {
        self.version
    }

    /// All reservations, unless a client that knows this version has them already.
    pub fn reservations_unless(&self, known: u64) -> Option<Vec<Reservation>> {
        (known < self.version).then(|| self.reservations.values().cloned().collect())
    }

    /// Makes or widens a reservation, unless the transaction has had one revoked.
    pub fn reserve(&mut self, wanted: Reservation) {
        if !self.revoked.contains_key(&wanted.transaction) {
            let empty = || Reservation { resources: BTreeSet::new(), ..wanted };
            let reservation = self.reservations.entry(wanted.transaction).or_insert_with(empty);
            reservation.resources.extend(wanted.resources);
            self.version += 1;
        }
    }

    pub fn revoke(&mut self, transaction: TransactionId) {
        if let Some(reservation) = self.reservations.remove(&transaction) {
            self.revoked.insert(transaction, reservation.since);
            self.version += 1;
        }
    }

    /// Whether nobody ordered after `snapshot` has used what the transaction reserved.
    pub fn can_backdate(&self, transaction: TransactionId, snapshot: Timestamp) -> bool {
        let is_unused = |resource| self.last_used.get(resource).is_none_or(|&used| used <= snapshot);
        self.reservations.get(&transaction).is_some_and(|reserved| reserved.resources.iter().all(is_unused))
    }

    /// Records that the transaction was backdated, by a decision taken at `now`.
    pub fn note_backdated(&mut self, transaction: TransactionId, now: Timestamp) {
        let resources = self.reservations.get(&transaction).into_iter().flat_map(|it| &it.resources);
        self.last_backdated.extend(resources.map(|&resource| (resource, now)));
    }

    /// Whether a commit may have been backdated past `checked_at` since that timestamp was issued.
    /// A writer that validated its reads there may have done so too early to see it.
    pub fn was_backdated_past(&self, used: &[Resource], checked_at: Timestamp) -> bool {
        let is_later = |resource| self.last_backdated.get(resource).is_some_and(|&at| at > checked_at);
        checked_at < self.forgotten_upto || used.iter().any(is_later)
    }

    /// Records a commit, whose place in the serial order is `at`.
    pub fn note_commit(&mut self, transaction: TransactionId, used: &[Resource], at: Timestamp) {
        for &resource in used {
            let last = self.last_used.entry(resource).or_default();
            *last = at.max(*last);
        }
        self.version += u64::from(self.reservations.remove(&transaction).is_some());
    }

    /// A transaction holds the horizon at or below its `since` for as long as it runs. So this is
    /// also what clears away the reservations of those that rolled back or lost their gateway.
    pub fn forget_before(&mut self, horizon: Timestamp) {
        let ended = self.reservations.extract_if(.., |_, reservation| reservation.since < horizon);
        self.version += ended.count() as u64;
        self.revoked.retain(|_, since| *since >= horizon);
        self.last_used.retain(|_, used| *used > horizon);
        let forgotten = self.last_backdated.extract_if(.., |_, at| *at <= horizon);
        self.forgotten_upto = forgotten.map(|(_, at)| at).fold(self.forgotten_upto, Timestamp::max);
    }
}
