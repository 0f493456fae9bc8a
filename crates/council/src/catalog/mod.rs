//! The multi-version catalog: keys and opaque values, changed by transactions and read at a
//! timestamp.
//!
//! It is kept as a *base*, which holds the entries that every snapshot sees, and a list of the
//! recent commits that only some see. As the horizon advances, commits are folded into the base.
//! Gateways keep the same structure, fed by [`CatalogDelta`]s.
//!
//! A transaction's changes are validated, given their timestamp and installed by the one log entry
//! that decides its commit. That timestamp lies above every snapshot issued so far. So the catalog
//! at a snapshot is final by the time that anybody has the snapshot, and no reader waits for DDL.
//! The exception is a backdated commit: see `state::usage`.

mod quota;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};
use understudy_formats::Encoded;
use understudy_placement::Timestamp;
use understudy_rows::TableId;

pub use self::quota::{Author, check_catalog_changes};
use self::quota::{Charges, charge_for, charge_for_all};
use crate::CouncilError;
use crate::limits::MAX_UNCHARGED_BYTES;

/// Counts the commits that have changed the catalog.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct CatalogVersion(pub u64);

/// The value under one key of the catalog, such as a table's definition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogEntry {
    /// Encoded by the SQL layer. The council never looks inside it.
    pub value: Encoded,
    /// The stored rows that this entry keeps alive. Workers drop them once no snapshot can see any
    /// entry that owns them.
    pub table: Option<TableId>,
}

/// One transaction's write to one key of the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogChange {
    /// The key that is set or removed.
    pub key: String,
    /// `None` removes the entry.
    pub entry: Option<CatalogEntry>,
    /// Whether a listing of the catalog would show the change.
    pub is_listed: bool,
    /// The entry belongs to a temporary relation, and so is in no backup.
    #[serde(deserialize_with = "crate::old_formats::absent_before_holds")]
    pub is_temporary: bool,
}

impl CatalogChange {
    /// As a key to be checked, this stands for every change that [is listed](Self::is_listed).
    /// Before a key, it stands for those changes to that key.
    pub const LISTING: &str = "?";

    /// An entry whose key begins with this is *dated*. Its commit replaces the first eight bytes of
    /// its value with the timestamp of its decision, little-endian, which the writer cannot know.
    pub const DATED: &str = "dated/";

    /// A change whose key begins with this is a *remark* to those who follow the recent commits. It
    /// leaves no entry in the catalog.
    pub const REMARK: &str = "remark/";

    fn is_remark(&self) -> bool {
        self.key.starts_with(Self::REMARK)
    }

    /// Whether it concerns a reader of `key`. A key that ends in `*` stands for all that begin as
    /// it does.
    pub fn affects(&self, key: &str) -> bool {
        key == self.key
            || (key.strip_prefix(Self::LISTING))
                .is_some_and(|rest| self.is_listed && (rest.is_empty() || rest == self.key))
            || key.strip_suffix('*').is_some_and(|prefix| self.key.starts_with(prefix))
    }
}

/// The catalog as of one timestamp. Immutable, and cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CatalogView {
    #[serde(deserialize_with = "understudy_host::codec::untrusting_map")]
    entries: OrdMap<String, Stored>,
    charges: Charges,
    commits: u64,
    newest: Timestamp,
    /// It holds a backdated commit, and may lack one that was decided earlier.
    has_gaps: bool,
}

type Stored = (CatalogEntry, Author);

impl CatalogView {
    /// The entry with exactly this key, if it existed at the view's timestamp.
    pub fn get(&self, key: &str) -> Option<&CatalogEntry> {
        self.entries.get(key).map(|(entry, _)| entry)
    }

    /// The entries whose keys start with `prefix`, in the order of their keys.
    pub fn scan<'v>(
        &'v self,
        prefix: &'v str,
    ) -> impl Iterator<Item = (&'v str, &'v CatalogEntry)> {
        let from_prefix = self.entries.range::<_, str>((Bound::Included(prefix), Bound::Unbounded));
        from_prefix
            .map(|(key, (entry, _))| (key.as_str(), entry))
            .take_while(move |(key, _)| key.starts_with(prefix))
    }

    /// The keys whose entries differ in `other`. What the two share is not visited.
    pub fn keys_that_differ<'v>(&'v self, other: &'v CatalogView) -> impl Iterator<Item = &'v str> {
        use imbl::ordmap::DiffItem::{Add, Remove, Update};
        let differences = self.entries.diff(&other.entries);
        differences.map(|(Add(key, _) | Remove(key, _) | Update { new: (key, _), .. })| &**key)
    }

    /// Whether it shows a backdated commit without all those decided before it, so that its version
    /// does not identify it.
    pub fn has_gaps(&self) -> bool {
        self.has_gaps
    }

    /// Two views of equal version, and without gaps, hold the same entries, so this can key a
    /// cache.
    pub fn version(&self) -> CatalogVersion {
        CatalogVersion(self.commits)
    }

    /// Gives the before-image of each change.
    fn apply(&mut self, commit: &Commit) -> Vec<Option<Stored>> {
        self.commits += 1;
        self.newest = commit.timestamp;
        let change = |change: &CatalogChange| {
            let entry = change.entry.clone().filter(|_| !change.is_remark());
            self.replace(&change.key, entry.map(|entry| (entry, commit.author)))
        };
        commit.changes.iter().map(change).collect()
    }

    fn replace(&mut self, key: &str, new: Option<Stored>) -> Option<Stored> {
        let old = match new {
            Some((entry, author)) => {
                self.charges.add(author, charge_for(key, Some(&entry)));
                self.entries.insert(key.to_owned(), (entry, author))
            }
            None => self.entries.remove(key),
        };
        old.inspect(|(entry, author)| self.charges.refund(*author, charge_for(key, Some(entry))))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Commit {
    /// When it was decided. Conflicts go by this.
    timestamp: Timestamp,
    /// The first snapshot that sees it. This is earlier only if the commit was backdated.
    visible_from: Timestamp,
    changes: Arc<[CatalogChange]>,
    author: Author,
    /// The catalog's version once this commit was in it.
    version: CatalogVersion,
}

impl Commit {
    fn uncharged_bytes(&self) -> u64 {
        if self.author.is_none() { charge_for_all(&self.changes) } else { 0 }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Catalog {
    base: CatalogView,
    /// In the order of their timestamps.
    recent: Vector<Commit>,
    /// For each of `recent`, the entries that it replaced.
    before_images: Vector<Arc<[Option<Stored>]>>,
    /// The charges for the changes in `recent`. Once those are in the base, only the entries that
    /// remain are charged.
    recent_charges: Charges,
    /// The size of the changes in `recent` that nobody is charged for.
    uncharged_bytes: u64,
    /// `base` with all of `recent`: what nearly every reader wants.
    latest: CatalogView,
}

/// Brings a catalog of some known version, or of any later one, up to `version`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CatalogDelta {
    version: CatalogVersion,
    /// Sent to a catalog so old that some commits which it lacks have been folded into the base.
    base: Option<CatalogView>,
    commits: Vec<Commit>,
}

/// A commit's change of an entry that owned rows to one that owns others, or none.
pub(crate) struct Replacement {
    pub key: String,
    pub entry: CatalogEntry,
    pub table: TableId,
    /// Who made the change.
    pub author: Author,
    pub has_successor: bool,
    pub decided: Timestamp,
    /// The first snapshot that sees the change.
    pub until: Timestamp,
}

impl Catalog {
    pub fn latest(&self) -> &CatalogView {
        &self.latest
    }

    pub fn version(&self) -> CatalogVersion {
        self.latest.version()
    }

    pub fn last_change(&self) -> Timestamp {
        self.latest.newest
    }

    pub fn at(&self, snapshot: Timestamp) -> Result<CatalogView, CouncilError> {
        self.reaches(snapshot)?;
        if snapshot >= self.latest.newest {
            return Ok(self.latest.clone());
        }
        // Most snapshots are young, and the horizon may be hours old, so undo from the newest end.
        let mut view = self.latest.clone();
        view.newest = self.base.newest;
        for (commit, before_images) in self.recent.iter().rev().zip(self.before_images.iter().rev())
        {
            if commit.timestamp <= snapshot {
                view.newest = commit.timestamp;
                break;
            } else if commit.visible_from <= snapshot {
                // No commit that is undone after this one has changed its keys, or it would have
                // failed.
                view.has_gaps = true;
                continue;
            }
            for (change, before) in commit.changes.iter().zip(before_images.iter()).rev() {
                view.replace(&change.key, before.clone());
            }
            view.commits -= 1;
        }
        Ok(view)
    }

    /// The commits that were decided after `timestamp`, newest first.
    pub fn commits_after(&self, timestamp: Timestamp) -> Vec<(Timestamp, Arc<[CatalogChange]>)> {
        let later = self.recent.iter().rev().take_while(|commit| commit.timestamp > timestamp);
        later.map(|commit| (commit.timestamp, commit.changes.clone())).collect()
    }

    /// The changes that `snapshot` sees although they were decided after it was issued.
    pub fn backdated_changes(&self, snapshot: Timestamp) -> Vec<CatalogChange> {
        let later = self.recent.iter().rev().take_while(|commit| commit.timestamp > snapshot);
        let backdated = later.filter(|commit| commit.visible_from <= snapshot);
        let changes = backdated.flat_map(|commit| commit.changes.iter());
        changes.filter(|change| !change.is_remark()).cloned().collect()
    }

    /// Fails if a change in `(snapshot, upto]` [affects](CatalogChange::affects) one of the keys.
    pub fn check<'k>(
        &self,
        keys: impl Iterator<Item = &'k String> + Clone,
        snapshot: Timestamp,
        upto: Timestamp,
    ) -> Result<(), CouncilError> {
        self.reaches(snapshot)?;
        let unseen = self.recent.iter().rev().take_while(|commit| commit.timestamp > snapshot);
        let mut changes = unseen
            .filter(|commit| commit.timestamp <= upto)
            .flat_map(|commit| commit.changes.iter());
        match changes.find(|change| keys.clone().any(|key| change.affects(key))) {
            Some(change) => Err(CouncilError::Conflict { key: change.key.clone() }),
            None => Ok(()),
        }
    }

    /// Fails if the changes would take their author, or all users, over quota. Changes that remove
    /// more than they write always pass, so that a user who is at the limit can drop things.
    pub fn check_quota(
        &self,
        changes: &[CatalogChange],
        author: Author,
    ) -> Result<(), CouncilError> {
        let Some(user) = author else { return Ok(()) };
        let (mut written, mut removed) = (0, 0);
        for CatalogChange { key, entry, .. } in changes {
            match (entry, self.latest.get(key)) {
                (None, Some(old)) => removed += charge_for(key, Some(old)),
                _ => written += charge_for(key, entry.as_ref()),
            }
        }
        if written <= removed {
            Ok(())
        } else {
            self.base.charges.admit(&self.recent_charges, user, written)
        }
    }

    /// Whether the commits ahead of the horizon take much of some quota.
    pub fn is_crowded_by_old_versions(&self) -> bool {
        self.recent_charges.take_much_of_a_quota()
    }

    /// The least horizon that leaves few enough of the superusers' changes ahead of it. They have
    /// no quota, so that nobody can stop their work by holding a snapshot.
    pub fn least_horizon(&self) -> Timestamp {
        let (mut left, mut horizon) = (self.uncharged_bytes, Timestamp::default());
        for commit in &self.recent {
            if left <= MAX_UNCHARGED_BYTES {
                break;
            }
            (left, horizon) = (left - commit.uncharged_bytes(), commit.timestamp);
        }
        horizon
    }

    /// The least horizon after which the tables that are both made and replaced fit in `room`.
    /// Those that the horizon already sees took their space before, and are not counted.
    pub fn horizon_to_fit(&self, sizes: &BTreeMap<TableId, u64>, room: u64) -> Timestamp {
        let is_new =
            |it: &Replacement| self.base.get(&it.key).and_then(|old| old.table) != Some(it.table);
        let mut made = BTreeMap::new();
        for commit in &self.recent {
            for table in commit.changes.iter().filter_map(|change| change.entry.as_ref()?.table) {
                made.entry(table).or_insert(commit.timestamp);
            }
        }
        let sized = |it: Replacement| Some((*made.get(&it.table)?, *sizes.get(&it.table)?));
        let mut replaced = Vec::from_iter(self.replacements().filter(is_new).filter_map(sized));
        replaced.sort_unstable();
        let mut total = 0;
        let excess = replaced.into_iter().rfind(|(_, bytes)| {
            total += bytes;
            total > room
        });
        excess.map(|(made, _)| made).unwrap_or_default()
    }

    /// Installs the changes of a transaction that is decided at `timestamp`.
    pub fn commit(
        &mut self,
        timestamp: Timestamp,
        visible_from: Timestamp,
        mut changes: Vec<CatalogChange>,
        author: Author,
    ) {
        if !changes.is_empty() {
            assert!(timestamp > self.latest.newest, "catalog commits come in timestamp order");
            for change in changes.iter_mut().filter(|it| it.key.starts_with(CatalogChange::DATED)) {
                if let Some(CatalogEntry { value, .. }) = &mut change.entry {
                    let rest = value.bytes().get(size_of::<u64>()..).unwrap_or_default();
                    let dated = [&timestamp.0.to_le_bytes(), rest].concat();
                    *value = Encoded::in_format(value.format(), dated.into());
                }
            }
            let version = CatalogVersion(self.version().0 + 1);
            self.push(Commit { timestamp, visible_from, changes: changes.into(), author, version });
        }
    }

    /// Forgets what only snapshots below `horizon` could see, and gives the tables that lost their
    /// entry.
    pub fn advance_horizon(&mut self, horizon: Timestamp) -> Vec<TableId> {
        let mut disowned = BTreeSet::new();
        while let Some(commit) =
            self.recent.front().filter(|commit| commit.timestamp <= horizon).cloned()
        {
            let replaced = self.base.apply(&commit).into_iter().flatten();
            disowned.extend(replaced.filter_map(|(entry, _)| entry.table));
            self.recent_charges.refund(commit.author, charge_for_all(&commit.changes));
            self.uncharged_bytes -= commit.uncharged_bytes();
            self.recent.pop_front();
            self.before_images.pop_front();
        }
        if !disowned.is_empty() {
            let owned = self.base.entries.values().filter_map(|(entry, _)| entry.table);
            owned.for_each(|table| _ = disowned.remove(&table));
        }
        disowned.into_iter().collect()
    }

    /// For a gateway's copy. The council gives up a snapshot to free the rows that it keeps, but a
    /// transaction that needs no old rows can still commit if its entries are unchanged. So the
    /// commits after the `oldest_held` snapshot are kept for as long as there is room for them.
    pub fn follow_horizon(&mut self, horizon: Timestamp, oldest_held: Option<Timestamp>) {
        self.advance_horizon(match oldest_held.filter(|&held| held < horizon) {
            Some(held) if !self.is_crowded_by_old_versions() => {
                self.least_horizon().clamp(held, horizon)
            }
            _ => horizon,
        });
    }

    /// Each table that the newest catalog owns, with the key and the author of its entry.
    pub fn tables(&self) -> impl Iterator<Item = (TableId, &str, Author)> {
        let entries = self.latest.entries.iter();
        entries.filter_map(|(key, (entry, author))| Some((entry.table?, key.as_str(), *author)))
    }

    /// Those among the commits ahead of the horizon, oldest first.
    pub fn replacements(&self) -> impl Iterator<Item = Replacement> {
        self.recent.iter().zip(&self.before_images).flat_map(|(commit, before_images)| {
            commit.changes.iter().zip(before_images.iter()).filter_map(|(change, before)| {
                let (entry, _) = before.as_ref()?;
                let successor = change.entry.as_ref().and_then(|new| new.table);
                let table = entry.table.filter(|table| Some(*table) != successor)?;
                Some(Replacement {
                    key: change.key.clone(),
                    entry: entry.clone(),
                    table,
                    author: commit.author,
                    has_successor: successor.is_some(),
                    decided: commit.timestamp,
                    until: commit.visible_from,
                })
            })
        })
    }

    pub fn delta_since(&self, known: CatalogVersion) -> Option<CatalogDelta> {
        let first_unknown = known.0.saturating_sub(self.base.commits) as usize;
        (known < self.version()).then(|| CatalogDelta {
            version: self.version(),
            base: (known < self.base.version()).then(|| self.base.clone()),
            commits: self.recent.skip(first_unknown).into_iter().collect(),
        })
    }

    /// Deltas may arrive in any order.
    pub fn learn(&mut self, delta: CatalogDelta) {
        if delta.version <= self.version() {
            return;
        }
        if let Some(base) = delta.base {
            *self = Catalog { latest: base.clone(), base, ..Catalog::default() };
        }
        let known = self.version();
        delta
            .commits
            .into_iter()
            .filter(|commit| commit.version > known)
            .for_each(|commit| self.push(commit));
    }

    fn push(&mut self, commit: Commit) {
        self.before_images.push_back(self.latest.apply(&commit).into());
        self.recent_charges.add(commit.author, charge_for_all(&commit.changes));
        self.uncharged_bytes += commit.uncharged_bytes();
        self.recent.push_back(commit);
    }

    fn reaches(&self, snapshot: Timestamp) -> Result<(), CouncilError> {
        let horizon = self.base.newest;
        if snapshot < horizon {
            Err(CouncilError::SnapshotTooOld { snapshot, horizon })
        } else {
            Ok(())
        }
    }
}
