//! The catalog: keys and opaque values, changed by transactions and read at a timestamp.
//!
//! It is kept as the entries that every snapshot sees, and the commits that only some see. The horizon moves
//! commits from the second part to the first. Gateways keep the same structure, fed by [`CatalogDelta`]s.
//!
//! A transaction prepares its changes before it takes its commit timestamp. So a catalog that is as new as a
//! timestamp holds every change that may commit below it, as a commit or as prepared, and a reader need only
//! wait for the prepared ones. The first writer of a key wins, which keeps each key's commits in timestamp
//! order although the commits of different keys may arrive in any.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use understudy_placement::{Outcome, Timestamp, TransactionId};
use understudy_rows::TableId;

use crate::CouncilError;

/// Counts the changes to the catalog.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CatalogVersion(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogEntry {
    pub value: Bytes,
    /// The stored rows that this entry keeps alive. Workers drop them once no snapshot can see any entry
    /// that owns them.
    pub table: Option<TableId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogChange {
    pub key: String,
    /// `None` removes the entry.
    pub entry: Option<CatalogEntry>,
}

/// The catalog as of one timestamp. Immutable, and cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CatalogView {
    #[serde(deserialize_with = "understudy_host::codec::untrusting_map")]
    entries: OrdMap<String, CatalogEntry>,
    commits: u64,
    newest: Timestamp,
}

impl CatalogView {
    pub fn get(&self, key: &str) -> Option<&CatalogEntry> {
        self.entries.get(key)
    }

    /// The entries whose keys start with `prefix`, in the order of their keys.
    pub fn scan<'v>(&'v self, prefix: &'v str) -> impl Iterator<Item = (&'v str, &'v CatalogEntry)> {
        let from_prefix = self.entries.range::<_, str>((Bound::Included(prefix), Bound::Unbounded));
        from_prefix
            .map(|(key, entry)| (key.as_str(), entry))
            .take_while(move |(key, _)| key.starts_with(prefix))
    }

    /// Two views of equal version hold the same entries, so this can key a cache. It counts the commits in
    /// view, and is not comparable with a stamp's version, which also counts prepares and aborts.
    pub fn version(&self) -> CatalogVersion {
        CatalogVersion(self.commits)
    }

    fn apply(&mut self, commit: &Commit) {
        for CatalogChange { key, entry } in commit.changes.iter() {
            match entry {
                Some(entry) => self.entries.insert(key.clone(), entry.clone()),
                None => self.entries.remove(key),
            };
        }
        self.commits += 1;
        self.newest = self.newest.max(commit.timestamp);
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Commit {
    timestamp: Timestamp,
    changes: Arc<[CatalogChange]>,
    /// The catalog's version once this commit was in it.
    version: CatalogVersion,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Prepared {
    /// Issued before the changes were prepared, so their commit timestamp will be higher.
    above: Timestamp,
    changes: Arc<[CatalogChange]>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Catalog {
    version: CatalogVersion,
    settled: CatalogView,
    /// The version of the last commit in `settled`.
    settled_version: CatalogVersion,
    recent: Vector<Commit>,
    /// `settled` with all of `recent`: what nearly every reader wants.
    latest: CatalogView,
    prepared: BTreeMap<TransactionId, Prepared>,
}

/// Brings a catalog of some known version, or of any later one, up to `version`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CatalogDelta {
    version: CatalogVersion,
    /// For a catalog so old that commits which it lacks have been settled.
    settled: Option<(CatalogView, CatalogVersion)>,
    commits: Vec<Commit>,
    prepared: BTreeMap<TransactionId, Prepared>,
}

impl Catalog {
    pub fn version(&self) -> CatalogVersion {
        self.version
    }

    pub fn prepared(&self) -> impl Iterator<Item = TransactionId> {
        self.prepared.keys().copied()
    }

    /// `None` while a prepared change may yet commit at or below `snapshot`.
    pub fn at(&self, snapshot: Timestamp) -> Result<Option<CatalogView>, CouncilError> {
        self.reaches(snapshot)?;
        if self.prepared.values().any(|prepared| prepared.above < snapshot) {
            return Ok(None);
        }
        if snapshot >= self.latest.newest {
            return Ok(Some(self.latest.clone()));
        }
        let mut view = self.settled.clone();
        self.recent
            .iter()
            .filter(|commit| commit.timestamp <= snapshot)
            .for_each(|commit| view.apply(commit));
        Ok(Some(view))
    }

    /// Fails if a key changed in `(snapshot, upto]`, and gives `None` while that hangs on a prepared change.
    /// A transaction that has itself prepared fails instead of waiting, since two such could wait for ever.
    /// A key that ends in `*` stands for all that begin as it does.
    pub fn check(
        &self,
        transaction: TransactionId,
        keys: &[String],
        snapshot: Timestamp,
        upto: Timestamp,
    ) -> Result<Option<()>, CouncilError> {
        self.reaches(snapshot)?;
        for commit in
            self.recent.iter().filter(|commit| snapshot < commit.timestamp && commit.timestamp <= upto)
        {
            disjoint(&commit.changes, keys)?;
        }
        let mut others = self.prepared.iter().filter(|&(&id, other)| id != transaction && other.above < upto);
        match others.try_for_each(|(_, other)| disjoint(&other.changes, keys)) {
            Err(_) if !self.prepared.contains_key(&transaction) => Ok(None),
            result => result.map(Some),
        }
    }

    pub fn prepare(
        &mut self,
        transaction: TransactionId,
        snapshot: Timestamp,
        above: Timestamp,
        changes: Vec<CatalogChange>,
    ) -> Result<(), CouncilError> {
        if self.prepared.contains_key(&transaction) {
            return Ok(());
        }
        self.reaches(snapshot)?;
        let keys: Vec<_> = changes.iter().map(|change| change.key.clone()).collect();
        let unseen =
            self.recent.iter().filter(|commit| commit.timestamp > snapshot).map(|commit| &commit.changes);
        let pending = self.prepared.values().map(|prepared| &prepared.changes);
        unseen.chain(pending).try_for_each(|theirs| disjoint(theirs, &keys))?;
        self.prepared.insert(transaction, Prepared { above, changes: changes.into() });
        self.version.0 += 1;
        Ok(())
    }

    pub fn resolve(&mut self, transaction: TransactionId, outcome: Outcome) {
        let Some(Prepared { changes, .. }) = self.prepared.remove(&transaction) else { return };
        self.version.0 += 1;
        if let Outcome::Committed(timestamp) = outcome {
            self.push(Commit { timestamp, changes, version: self.version });
        }
    }

    /// Forgets what only snapshots below `horizon` could see, and gives the tables that lost their entry.
    pub fn settle(&mut self, horizon: Timestamp) -> Vec<TableId> {
        let mut disowned = Vec::new();
        while let Some(commit) = self.recent.front().filter(|commit| commit.timestamp <= horizon).cloned() {
            disowned.extend(commit.changes.iter().filter_map(|change| self.settled.get(&change.key)?.table));
            self.settled.apply(&commit);
            self.settled_version = commit.version;
            self.recent.pop_front();
        }
        disowned.retain(|&table| self.settled.entries.values().all(|entry| entry.table != Some(table)));
        disowned
    }

    pub fn delta_since(&self, known: CatalogVersion) -> Option<CatalogDelta> {
        (known < self.version).then(|| CatalogDelta {
            version: self.version,
            settled: (known < self.settled_version).then(|| (self.settled.clone(), self.settled_version)),
            commits: self.recent.iter().filter(|commit| commit.version > known).cloned().collect(),
            prepared: self.prepared.clone(),
        })
    }

    /// Deltas may arrive in any order.
    pub fn learn(&mut self, delta: CatalogDelta) {
        if delta.version <= self.version {
            return;
        }
        if let Some((settled, version)) = delta.settled {
            let latest = settled.clone();
            *self = Catalog { version, settled, settled_version: version, latest, ..Catalog::default() };
        }
        let known = self.version;
        delta
            .commits
            .into_iter()
            .filter(|commit| commit.version > known)
            .for_each(|commit| self.push(commit));
        self.prepared = delta.prepared;
        self.version = delta.version;
    }

    fn push(&mut self, commit: Commit) {
        self.latest.apply(&commit);
        self.recent.push_back(commit);
    }

    fn reaches(&self, snapshot: Timestamp) -> Result<(), CouncilError> {
        let horizon = self.settled.newest;
        if snapshot < horizon { Err(CouncilError::SnapshotTooOld { snapshot, horizon }) } else { Ok(()) }
    }
}

fn disjoint(changes: &[CatalogChange], keys: &[String]) -> Result<(), CouncilError> {
    let names = |key: &String, changed: &String| {
        key == changed || key.strip_suffix('*').is_some_and(|prefix| changed.starts_with(prefix))
    };
    match changes.iter().find(|change| keys.iter().any(|key| names(key, &change.key))) {
        Some(change) => Err(CouncilError::Conflict { key: change.key.clone() }),
        None => Ok(()),
    }
}
