//! The catalog as one transaction sees it: a snapshot, under the transaction's own changes.
//!
//! An entry that a statement relied on is a read like any other, and must be unchanged at commit. Planning
//! looks entries up from many places, so the view itself keeps the list.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use parking_lot::Mutex;
use understudy_council::{CatalogChange, CatalogEntry, CatalogVersion, CatalogView};

/// Cheap to clone. A clone does not see changes made after it was taken.
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    pub(super) committed: CatalogView,
    pub(super) own: OwnChanges,
    used: Arc<Mutex<BTreeSet<String>>>,
}

pub(super) type OwnChanges = Arc<BTreeMap<String, Option<CatalogEntry>>>;

impl Catalog {
    /// The entry, noting that the transaction relies on it, or on its absence.
    pub fn get(&self, key: &str) -> Option<&CatalogEntry> {
        self.rely_on(key);
        self.peek(key)
    }

    /// Notes the use of an entry that was taken from a cache.
    pub fn rely_on(&self, key: &str) {
        let mut used = self.used.lock();
        if !used.contains(key) {
            used.insert(key.to_owned());
        }
    }

    /// Notes that the transaction relies on no entry under `prefix` being added, changed or removed.
    pub fn rely_on_all(&self, prefix: &str) {
        self.rely_on(&format!("{prefix}*"));
    }

    /// The entry, with no note made.
    pub fn peek(&self, key: &str) -> Option<&CatalogEntry> {
        self.own.get(key).map_or_else(|| self.committed.get(key), Option::as_ref)
    }

    /// The entries whose keys start with `prefix`, in order, with no note made.
    pub fn scan<'c>(&'c self, prefix: &'c str) -> impl Iterator<Item = (&'c str, &'c CatalogEntry)> {
        let committed = self.committed.scan(prefix).filter(|(key, _)| !self.own.contains_key(*key));
        let own = self.own.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        let own = own.take_while(|(key, _)| key.starts_with(prefix));
        let own = own.filter_map(|(key, entry)| Some((key.as_str(), entry.as_ref()?)));
        committed.chain(own).collect::<BTreeMap<_, _>>().into_iter()
    }

    /// A key for caches: equal versions hold equal entries. `None` once the transaction has changed any.
    pub fn version(&self) -> Option<CatalogVersion> {
        self.own.is_empty().then(|| self.committed.version())
    }

    pub(super) fn used(&self) -> Vec<String> {
        self.used.lock().iter().cloned().collect()
    }

    pub(super) fn changes(&self) -> Vec<CatalogChange> {
        self.own.iter().map(|(key, entry)| CatalogChange { key: key.clone(), entry: entry.clone() }).collect()
    }
}
