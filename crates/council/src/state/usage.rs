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
//!
//! The horizon clears all this away, but one held snapshot stops the horizon. So each record also
//! has a limit, past which its older half is replaced by one timestamp that stands for all of it.
//! That can only cause a needless conflict.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use understudy_placement::{Timestamp, TransactionId};
use understudy_rows::TableId;
use xxhash_rust::xxh3::xxh3_64;

/// How many resources are remembered one by one, besides those that are reserved.
pub(crate) const MAX_RESOURCES: usize = 1 << 15;
/// The reservations of finished transactions are kept for this many changes, so that gateways
/// nearly always hear of their end. One that does not will revoke them needlessly, once.
const FINISHED_KEPT_FOR: u64 = 256;

/// Removes the older half of `records`, except what `is_kept` picks. Gives a bound on their times.
pub(crate) fn forget_older_half<T>(
    records: &mut BTreeMap<Resource, T>,
    time: impl Fn(&T) -> Timestamp,
    is_kept: impl Fn(&Resource) -> bool,
) -> Timestamp {
    let others = records.iter().filter(|(resource, _)| !is_kept(resource));
    let mut times = Vec::from_iter(others.map(|(_, record)| time(record)));
    times.sort_unstable();
    let median = times.get(times.len() / 2).copied().unwrap_or_default();
    records.retain(|resource, record| time(record) > median || is_kept(resource));
    median
}

/// A table or a catalog entry. Keys are hashed, and a collision can only cause a needless conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Resource(u64);

impl Resource {
    /// The list of all definitions, as `pg_catalog` shows it.
    pub const LISTING: Resource = Resource(u64::MAX);

    /// Reserved together with `LISTING` by a transaction that then moves its snapshot past the
    /// reservation. Every writer that lists after that snapshot finds the reservation here when it
    /// commits, and so can [spare](Self::sparing) it.
    pub const SPARABLE: Resource = Resource(u64::MAX - 1);

    /// Used by a writer to say that its listings hold whether or not `holder` is backdated.
    pub fn sparing(holder: TransactionId) -> Resource {
        Resource(xxh3_64(&understudy_host::codec::encode(&holder)))
    }

    /// All the rows of a table.
    pub fn table(table: TableId) -> Resource {
        Resource(table.0)
    }

    /// What a transaction uses of a table if it only inserts rows: that their keys are vacant.
    pub fn inserts(table: TableId) -> Resource {
        Resource(xxh3_64(&table.0.to_le_bytes()))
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
    /// Each with the version of its last change. One that has ended is kept, with no resources, so
    /// that gateways hear of its end and a repeated request cannot renew it.
    reservations: BTreeMap<TransactionId, (Reservation, u64)>,
    /// Counts the changes to `reservations`.
    version: u64,
    /// The latest place in the serial order of a committed writer that used each resource.
    last_used: BTreeMap<Resource, Timestamp>,
    /// Any resource may have been used up to here, unless it was reserved when this was set.
    used_upto: Timestamp,
    /// When a backdated commit to each resource was last decided.
    last_backdated: BTreeMap<Resource, Timestamp>,
    /// The latest timestamp that has been removed from `last_backdated`.
    forgotten_upto: Timestamp,
}

impl Usage {
    pub fn version(&self) -> u64 {
        self.version
    }

    /// The reservations that have changed since this version.
    pub fn changed_since(&self, known: u64) -> Vec<Reservation> {
        if known >= self.version {
            return Vec::new();
        }
        let changed = self.reservations.values().filter(|(_, version)| *version > known);
        changed.map(|(reservation, _)| reservation.clone()).collect()
    }

    /// Makes or widens a reservation, unless the transaction has had one that ended. `is_over` says
    /// which transactions can never again be decided.
    pub fn reserve(&mut self, wanted: Reservation, is_over: impl Fn(TransactionId) -> bool) {
        if is_over(wanted.transaction) {
            return;
        }
        self.version += 1;
        let oldest = self.version.saturating_sub(FINISHED_KEPT_FOR);
        self.reservations.retain(|holder, (_, changed)| *changed > oldest || !is_over(*holder));
        if self.used_upto > wanted.since {
            let held = self.reservations.get(&wanted.transaction).map(|(it, _)| &it.resources);
            for resource in wanted.resources.difference(held.unwrap_or(&BTreeSet::new())) {
                let last = self.last_used.entry(*resource).or_default();
                *last = self.used_upto.max(*last);
            }
        }
        match self.reservations.get_mut(&wanted.transaction) {
            None => _ = self.reservations.insert(wanted.transaction, (wanted, self.version)),
            Some((ended, _)) if ended.resources.is_empty() => {}
            Some((reservation, version)) => {
                reservation.resources.extend(wanted.resources);
                *version = self.version;
            }
        }
    }

    /// Ends the transaction's reservation, if it has one, and gives what it had reserved.
    pub fn revoke(&mut self, transaction: TransactionId) -> BTreeSet<Resource> {
        let Some((reservation, version)) = self.reservations.get_mut(&transaction) else {
            return BTreeSet::new();
        };
        self.version += 1;
        *version = self.version;
        std::mem::take(&mut reservation.resources)
    }

    /// Whether nobody ordered after `snapshot` has used what the transaction reserved.
    pub fn can_backdate(&self, transaction: TransactionId, snapshot: Timestamp) -> bool {
        let is_unused =
            |resource| self.last_used.get(resource).is_none_or(|&used| used <= snapshot);
        self.reservations.get(&transaction).is_some_and(|(Reservation { resources, .. }, _)| {
            let is_spared =
                |it: &Resource| *it == Resource::LISTING && resources.contains(&Resource::SPARABLE);
            !resources.is_empty() && resources.iter().all(|it| is_spared(it) || is_unused(it))
        })
    }

    /// Whether a commit that is ordered after `snapshot` has inserted into the table.
    pub fn has_inserts_after(&self, table: TableId, snapshot: Timestamp) -> bool {
        self.last_used.get(&Resource::inserts(table)).is_some_and(|&at| at > snapshot)
    }

    /// Whether a commit that is ordered after `since` may have used the resource.
    pub fn was_used(&self, resource: Resource, since: Timestamp) -> bool {
        self.used_upto > since || self.last_used.get(&resource).is_some_and(|&at| at > since)
    }

    /// Has a commit that uses one of the resources refused, if its stamp is before `now`.
    pub fn refuse_uses_before(
        &mut self,
        resources: impl Iterator<Item = Resource>,
        now: Timestamp,
    ) {
        self.last_backdated.extend(resources.map(|resource| (resource, now)));
    }

    /// Records that the transaction was backdated, by a decision taken at `now`.
    pub fn note_backdated(&mut self, transaction: TransactionId, now: Timestamp) {
        let resources = self.revoke(transaction);
        self.last_backdated.extend(resources.into_iter().map(|resource| (resource, now)));
        if self.last_backdated.len() > MAX_RESOURCES {
            let upto = forget_older_half(&mut self.last_backdated, |at| *at, |_| false);
            self.forgotten_upto = self.forgotten_upto.max(upto);
        }
    }

    /// Whether a commit may have been backdated past `checked_at` since that timestamp was issued.
    /// A writer that validated its reads there may have done so too early to see it.
    pub fn was_backdated_past(&self, used: &[Resource], checked_at: Timestamp) -> bool {
        let is_later =
            |resource| self.last_backdated.get(resource).is_some_and(|&at| at > checked_at);
        checked_at < self.forgotten_upto || used.iter().any(is_later)
    }

    /// Records a commit, whose place in the serial order is `at`.
    pub fn note_commit(&mut self, transaction: TransactionId, used: &[Resource], at: Timestamp) {
        for &resource in used {
            let last = self.last_used.entry(resource).or_default();
            *last = at.max(*last);
        }
        self.revoke(transaction);
        let reserved = || self.reservations.values().map(|(it, _)| &it.resources);
        let excess = self.last_used.len().saturating_sub(MAX_RESOURCES);
        if excess > 0 && excess > reserved().map(BTreeSet::len).sum() {
            // `has_inserts_after` must not forget those into a reserved table.
            let with_inserts = |&it: &Resource| [it, Resource::inserts(TableId(it.0))];
            let reserved = BTreeSet::from_iter(reserved().flatten().flat_map(with_inserts));
            let upto = forget_older_half(&mut self.last_used, |at| *at, |it| reserved.contains(it));
            self.used_upto = self.used_upto.max(upto);
        }
    }

    /// For a commit that takes a place later than its snapshot. If it has listed the catalog, this
    /// ends the sparable reservations that it has not spared.
    pub fn revoke_unspared(&mut self, used: &[Resource], at: Timestamp) {
        if used.contains(&Resource::LISTING) {
            let is_noticed = |it: &&Reservation| {
                it.since < at
                    && it.resources.contains(&Resource::SPARABLE)
                    && !used.contains(&Resource::sparing(it.transaction))
            };
            let noticed = self.reservations.values().map(|(it, _)| it).filter(is_noticed);
            for holder in Vec::from_iter(noticed.map(|it| it.transaction)) {
                self.revoke(holder);
            }
        }
    }

    /// Lets one timestamp stand for the uses that the horizon is about to pass. The horizon can
    /// pass the snapshot of a silent gateway, whose proposal may still be on its way.
    pub fn summarize_before(&mut self, horizon: Timestamp) {
        let passed = self.last_used.values().copied().filter(|&used| used <= horizon);
        self.used_upto = passed.fold(self.used_upto, Timestamp::max);
    }

    /// A transaction holds the horizon at or below its `since` for as long as it runs. So this is
    /// also what clears away the reservations of those that rolled back or lost their gateway.
    pub fn forget_before(&mut self, horizon: Timestamp) {
        self.reservations.retain(|_, (reservation, _)| reservation.since >= horizon);
        self.last_used.retain(|_, used| *used > horizon);
        let forgotten = self.last_backdated.extract_if(.., |_, at| *at <= horizon);
        self.forgotten_upto = forgotten.map(|(_, at)| at).fold(self.forgotten_upto, Timestamp::max);
    }
}
