//! Limits on the catalog, which every council member and every gateway holds in memory.
//!
//! Each version of an entry is charged to the user who wrote it, for as long as any snapshot can
//! see it. Charging old versions too matters: otherwise a user could hold a snapshot open and
//! rewrite one comment for ever. The council tests a quota in the log entry that decides the
//! commit, so concurrent transactions cannot pass it together, and they share no counter on which
//! to conflict.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::{CatalogChange, CatalogEntry};
use crate::CouncilError;
use crate::limits::{MAX_ENTRY_BYTES, MAX_TOTAL_BYTES, MAX_USER_BYTES};

/// Roughly what an entry costs in memory beside its key and value. It also bounds their number.
const OVERHEAD_BYTES: u64 = 256;

/// The user who is charged for a commit. Superusers and the system itself are not charged.
pub type Author = Option<u64>;

pub(crate) fn charge_for(key: &str, entry: Option<&CatalogEntry>) -> u64 {
    OVERHEAD_BYTES + (key.len() + entry.map_or(0, |entry| entry.value.bytes().len())) as u64
}

pub(crate) fn charge_for_all(changes: &[CatalogChange]) -> u64 {
    changes.iter().map(|change| charge_for(&change.key, change.entry.as_ref())).sum()
}

/// Refuses changes that could never commit, so that a gateway need not send them to the council.
pub fn check_catalog_changes<'c>(
    author: Author,
    changes: impl IntoIterator<Item = (&'c String, &'c Option<CatalogEntry>)>,
) -> Result<(), CouncilError> {
    let mut written = 0;
    for (key, entry) in changes {
        let Some(entry) = entry else { continue };
        if entry.value.bytes().len() as u64 > MAX_ENTRY_BYTES {
            return Err(CouncilError::EntryTooLarge { bytes: entry.value.bytes().len() as u64 });
        }
        written += charge_for(key, Some(entry));
    }
    if author.is_some() && written > MAX_USER_BYTES { Err(CouncilError::UserQuota) } else { Ok(()) }
}

/// The bytes that are charged to each user.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Charges {
    #[serde(deserialize_with = "understudy_host::codec::untrusting_map")]
    by_user: OrdMap<u64, u64>,
    total: u64,
}

impl Charges {
    pub fn add(&mut self, author: Author, bytes: u64) {
        let Some(user) = author else { return };
        *self.by_user.entry(user).or_default() += bytes;
        self.total += bytes;
    }

    pub fn refund(&mut self, author: Author, bytes: u64) {
        let Some(user) = author else { return };
        match self.of(user).checked_sub(bytes).expect("only what was charged is refunded") {
            0 => self.by_user.remove(&user),
            left => self.by_user.insert(user, left),
        };
        self.total -= bytes;
    }

    fn of(&self, user: u64) -> u64 {
        self.by_user.get(&user).copied().unwrap_or(0)
    }

    /// A quarter, which leaves time to free them before anybody is refused.
    pub fn take_much_of_a_quota(&self) -> bool {
        self.total > MAX_TOTAL_BYTES / 4 || self.by_user.values().any(|&it| it > MAX_USER_BYTES / 4)
    }

    /// Whether `user` may be charged `bytes` more, beside these charges and the `others`.
    pub fn admit(&self, others: &Charges, user: u64, bytes: u64) -> Result<(), CouncilError> {
        if self.of(user) + others.of(user) + bytes > MAX_USER_BYTES {
            Err(CouncilError::UserQuota)
        } else if self.total + others.total + bytes > MAX_TOTAL_BYTES {
            Err(CouncilError::CatalogFull)
        } else {
            Ok(())
        }
    }
}
