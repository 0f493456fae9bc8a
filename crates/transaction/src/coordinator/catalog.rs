//! The catalog as one transaction sees it: a snapshot, under the transaction's own changes.
//!
//! An entry that a statement relied on is a read like any other. It must be unchanged when the
//! snapshot moves forward, and at commit. Planning looks entries up from many places, so the view
//! itself keeps the list.
//!
//! A clone may outlive a move of the snapshot. Each read is therefore recorded under the timestamp
//! of the view that it was made through, and is validated from there.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use parking_lot::Mutex;
use understudy_council::{
    Author, CatalogChange, CatalogEntry, CatalogVersion, CatalogView, Client, CouncilError,
    Resource, check_catalog_changes,
};
use understudy_placement::Timestamp;
use understudy_rows::TableId;

/// The catalog at a transaction's snapshot, with the transaction's own changes. It is cheap to
/// clone, and a clone does not see changes made after it was taken.
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    pub(super) committed: CatalogView,
    snapshot: Timestamp,
    pub(super) own: OwnChanges,
    /// Who is charged for `own`.
    pub(super) author: Author,
    /// See [`for_sources`](Self::for_sources).
    is_for_sources: bool,
    /// See [`changed_later`](Self::changed_later). It has the commits up to `later_upto`.
    later: Option<OwnChanges>,
    later_upto: Timestamp,
    /// Shared by all clones.
    reads: Arc<Mutex<CatalogReads>>,
}

#[derive(Debug, Default)]
struct CatalogReads {
    /// The entries that the transaction relies on.
    used: KeysByTimestamp,
    /// Those that it has read for the queries of its [copies](super::sources), and that may change.
    loose: KeysByTimestamp,
    /// The entries that were last looked up for a source, each with the key that stands for its
    /// definition alone. A plan that has yet to say why it wants one relies on its storage too.
    sources: BTreeMap<String, String>,
    /// The parts of the catalog that were listed for the client.
    listed: KeysByTimestamp,
    /// The entries of `used` that the transaction has yet to declare as read.
    newly_used: Vec<Resource>,
    /// There has been a listing that the transaction has yet to take note of.
    has_new_listing: bool,
    /// See [`Catalog::note_unrepeatable`].
    is_unrepeatable: bool,
    /// The keys that owned tables when they were last searched, if there were many.
    owners: BTreeMap<TableId, String>,
}

impl CatalogReads {
    fn keys(&self) -> impl Iterator<Item = &String> {
        self.used.0.values().chain(self.loose.0.values()).flatten()
    }
}

/// Which changes count against a listing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Extent {
    /// Those that [everybody](super::Audience::Everybody) can notice.
    Definitions,
    /// Those, and any other to the entries that were listed.
    Entries,
}

/// Keys, under the latest timestamp at which they are known to have been as they were read. A key
/// that ends in `*` stands for all that begin as it does.
#[derive(Debug, Default)]
struct KeysByTimestamp(BTreeMap<Timestamp, BTreeSet<String>>);

impl KeysByTimestamp {
    /// Says whether the key is new at this timestamp.
    fn add(&mut self, read_at: Timestamp, key: &str) -> bool {
        let keys = self.0.entry(read_at).or_default();
        !keys.contains(key) && keys.insert(key.to_owned())
    }

    /// Call this only after a successful check at `snapshot`.
    fn advance(&mut self, snapshot: Timestamp) {
        let merge = |mut all: BTreeSet<_>, mut more| {
            all.append(&mut more);
            all
        };
        let keys = std::mem::take(&mut self.0).into_values().reduce(merge);
        self.0.extend(keys.map(|keys| (snapshot, keys)));
    }
}

const SEPARATORS: [char; 2] = ['/', '.'];

/// What a reader of this entry may have declared: the entry itself, or any prefix of its key.
pub(super) fn resources_of(key: &str) -> impl Iterator<Item = Resource> {
    let prefixes = key.match_indices(SEPARATORS).map(|(at, _)| format!("{}*", &key[..=at]));
    prefixes.chain([key.to_owned()]).map(|key| Resource::catalog_key(&key))
}

pub(super) type OwnChanges = Arc<BTreeMap<String, Option<CatalogEntry>>>;

/// Gives the entries that a follower takes from one commit, by their keys.
pub(super) type ChangeFilter = fn(&[CatalogChange]) -> Vec<(&str, Option<&CatalogEntry>)>;

impl Catalog {
    pub(super) fn of(committed: CatalogView, own: OwnChanges) -> Catalog {
        Catalog { committed, own, ..Catalog::default() }
    }

    /// The same entries. What is read through it is no read of the transaction.
    pub fn detached(&self) -> Catalog {
        let entries = Catalog::of(self.committed.clone(), self.own.clone());
        Catalog { later: self.later.clone(), ..entries }
    }

    /// The same entries, for the query of a [copy](super::Transaction::begin_copy). What is read
    /// through it is taken as of the snapshot, as the rows are.
    pub fn for_sources(&self) -> Catalog {
        Catalog { is_for_sources: true, ..self.clone() }
    }

    /// Notes that the entry was last looked up in order to read a source.
    pub(super) fn note_source(&self, key: &str) {
        let definition = format!("{}{key}", CatalogChange::LISTING);
        self.reads.lock().sources.insert(key.to_owned(), definition);
    }

    /// Relies after all on the entries that were read for copies.
    pub(super) fn tighten(&self) {
        let CatalogReads { used, loose, .. } = &mut *self.reads.lock();
        for (read_at, keys) in std::mem::take(&mut loose.0) {
            used.0.entry(read_at).or_default().extend(keys);
        }
    }

    /// The entry, noting that the transaction relies on it, or on its absence.
    pub fn get(&self, key: &str) -> Option<&CatalogEntry> {
        self.rely_on(key);
        self.peek(key)
    }

    /// Notes the use of an entry that was taken from a cache.
    pub fn rely_on(&self, key: &str) {
        let mut reads = self.reads.lock();
        if !self.is_for_sources {
            reads.sources.remove(key);
        }
        let keys = if self.is_for_sources { &mut reads.loose } else { &mut reads.used };
        if keys.add(self.snapshot, key) {
            reads.newly_used.push(Resource::catalog_key(key));
        }
    }

    /// Notes that the transaction relies on no entry under `prefix` being added, changed or
    /// removed. The prefix must end in `/` or `.`.
    pub fn rely_on_all(&self, prefix: &str) {
        assert!(prefix.ends_with(SEPARATORS), "a backdated commit reserves only such prefixes");
        self.rely_on(&format!("{prefix}*"));
    }

    /// Notes that the client has been shown the entries under `prefix`. The snapshot will not move
    /// past any change to them, or past one that [everybody](super::Audience::Everybody) can
    /// notice. Unlike with [`rely_on_all`](Self::rely_on_all), the commit fails only for the second
    /// kind, and only if the transaction has changed something shared. Fewer changes count against
    /// a listing that is [explained](super::Transaction::explain_listing).
    pub fn note_listing(&self, prefix: &str) {
        let mut reads = self.reads.lock();
        reads.listed.add(self.snapshot, &format!("{prefix}*"));
        reads.listed.add(self.snapshot, CatalogChange::LISTING);
        reads.has_new_listing = true;
    }

    /// Notes that the running statement has an effect, or shows the present state of something, so
    /// that running it again would not tell whether its listing still holds.
    pub fn note_unrepeatable(&self) {
        self.reads.lock().is_unrepeatable = true;
    }

    /// Whether the running statement has listed the catalog, and could be run again.
    pub fn has_new_listing(&self) -> bool {
        let reads = self.reads.lock();
        reads.has_new_listing && !reads.is_unrepeatable
    }

    pub(super) fn take_new_listing(&self) -> bool {
        let mut reads = self.reads.lock();
        reads.is_unrepeatable = false;
        std::mem::take(&mut reads.has_new_listing)
    }

    /// Fails if the transaction's own changes are too large ever to commit.
    pub fn check_own_size(&self) -> Result<(), CouncilError> {
        check_catalog_changes(self.author, self.own.iter())
    }

    /// Looks an entry up without recording the read, so a change to it causes no conflict.
    pub fn peek(&self, key: &str) -> Option<&CatalogEntry> {
        self.own.get(key).map_or_else(|| self.committed.get(key), Option::as_ref)
    }

    /// The same without the transaction's own changes.
    pub fn committed(&self, key: &str) -> Option<&CatalogEntry> {
        self.committed.get(key)
    }

    /// What others have made of an entry since the snapshot, if that is something else, and the
    /// transaction [follows](super::Transaction::follow_catalog) it. The read is not recorded.
    pub fn changed_later(&self, key: &str) -> Option<Option<&CatalogEntry>> {
        let later = self.later.as_ref()?.get(key)?.as_ref();
        (later != self.committed.get(key)).then_some(later)
    }

    /// False only if no entry has been [changed later](Self::changed_later).
    pub fn has_later_changes(&self) -> bool {
        self.later.is_some()
    }

    pub(super) fn follow(&mut self, council: &Client, followed: ChangeFilter) {
        if self.later_upto <= self.snapshot {
            (self.later, self.later_upto) = (None, self.snapshot);
        }
        for (timestamp, commit) in council.catalog_commits(self.later_upto).into_iter().rev() {
            self.later_upto = timestamp;
            for (key, entry) in followed(&commit) {
                let later = Arc::make_mut(self.later.get_or_insert_default());
                later.insert(key.to_owned(), entry.cloned());
            }
        }
    }

    /// The entries whose keys start with `prefix`, in order. The read is not recorded.
    pub fn scan<'c>(
        &'c self,
        prefix: &'c str,
    ) -> impl Iterator<Item = (&'c str, &'c CatalogEntry)> {
        let committed = self.committed.scan(prefix).filter(|(key, _)| !self.own.contains_key(*key));
        let own = self.own.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        let own = own.take_while(|(key, _)| key.starts_with(prefix));
        let own = own.filter_map(|(key, entry)| Some((key.as_str(), entry.as_ref()?)));
        committed.chain(own).collect::<BTreeMap<_, _>>().into_iter()
    }

    /// The keys whose entries differ in `other`, some of them more than once.
    pub fn keys_that_differ<'c>(&'c self, other: &'c Catalog) -> impl Iterator<Item = &'c str> {
        let is_shared = Arc::ptr_eq(&self.own, &other.own);
        let own = [&self.own, &other.own].into_iter().filter(move |_| !is_shared);
        let own = own.flat_map(|changes| changes.keys()).map(String::as_str);
        let keys = self.committed.keys_that_differ(&other.committed).chain(own);
        keys.filter(|key| self.peek(key) != other.peek(key))
    }

    /// The timestamp at which it shows the others' commits.
    pub fn snapshot(&self) -> Timestamp {
        self.snapshot
    }

    /// A key for caches: equal versions hold equal entries. `None` once the transaction has changed
    /// any.
    pub fn version(&self) -> Option<CatalogVersion> {
        (self.own.is_empty() && !self.committed.has_gaps()).then(|| self.committed.version())
    }

    /// The key that stands for what must not have changed of an entry. One that the transaction has
    /// changed names the old storage still, and would bring that back.
    fn to_check<'r>(
        &self,
        reads: &'r CatalogReads,
        key: &'r String,
        sources: &BTreeSet<&str>,
    ) -> &'r String {
        let is_only_read = sources.contains(key.as_str()) && !self.own.contains_key(key);
        reads.sources.get(key).filter(|_| is_only_read).unwrap_or(key)
    }

    /// The keys to check. The entries of `sources` may have been given new storage.
    pub(super) fn used(&self, sources: &BTreeSet<&str>) -> Vec<String> {
        let reads = self.reads.lock();
        let keys = reads.used.0.values().flatten();
        keys.map(|key| self.to_check(&reads, key, sources)).cloned().collect()
    }

    /// Fails if one of [those](Self::used) has changed by `upto`.
    pub(super) fn check_used(
        &self,
        council: &Client,
        sources: &BTreeSet<&str>,
        upto: Timestamp,
    ) -> Result<(), CouncilError> {
        let reads = self.reads.lock();
        reads.used.0.range(..upto).try_for_each(|(&read_at, keys)| {
            let keys = keys.iter().map(|key| self.to_check(&reads, key, sources));
            council.check_catalog(keys, read_at, upto)
        })
    }

    /// Fails if a part of the catalog that the client was shown has changed by `upto`. Changes up
    /// to `held_at` are known to have made no difference there.
    pub(super) fn check_listed(
        &self,
        council: &Client,
        extent: Extent,
        held_at: Option<Timestamp>,
        upto: Timestamp,
    ) -> Result<(), CouncilError> {
        let counts = |key: &&String| extent == Extent::Entries || *key == CatalogChange::LISTING;
        self.reads.lock().listed.0.range(..upto).try_for_each(|(&read_at, keys)| {
            let since = held_at.filter(|&it| it <= upto).unwrap_or(read_at);
            council.check_catalog(keys.iter().filter(counts), since, upto)
        })
    }

    pub(super) fn was_listed(&self) -> bool {
        !self.reads.lock().listed.0.is_empty()
    }

    /// Moves to a later snapshot, unless a listing is different there. The entries in use must have
    /// been [checked](Self::check_used) up to it.
    pub(super) fn advance(
        &mut self,
        council: &Client,
        snapshot: Timestamp,
        listings_held_at: Option<Timestamp>,
    ) -> Result<(), CouncilError> {
        self.check_listed(council, Extent::Entries, listings_held_at, snapshot)?;
        let CatalogReads { used, listed, .. } = &mut *self.reads.lock();
        (self.committed, self.snapshot) = (council.catalog_at(snapshot)?, snapshot);
        used.advance(snapshot);
        listed.advance(snapshot);
        Ok(())
    }

    pub(super) fn take_newly_used(&self) -> Vec<Resource> {
        std::mem::take(&mut self.reads.lock().newly_used)
    }

    /// Fails if this view lacks a backdated change that `snapshot` should see, and the change is to
    /// an entry in use or the transaction `lists` the catalog.
    pub(super) fn check_backdated(
        &self,
        council: &Client,
        snapshot: Timestamp,
        lists: bool,
    ) -> Result<(), CouncilError> {
        let is_used = |change: &CatalogChange| {
            lists || self.reads.lock().keys().any(|key| change.affects(key))
        };
        let changes = council.backdated_changes(snapshot);
        let missed = changes
            .iter()
            .find(|it| self.committed.get(&it.key) != it.entry.as_ref() && is_used(it));
        missed.map_or(Ok(()), |change| Err(CouncilError::Conflict { key: change.key.clone() }))
    }

    /// Takes in the commits that have been backdated to before the snapshot since it was read.
    pub(super) fn refresh(&mut self, council: &Client) -> Result<(), CouncilError> {
        self.committed = council.catalog_at(self.snapshot)?;
        Ok(())
    }

    /// The key of the entry that owns a table, which the transaction must have looked up to use it.
    pub(super) fn key_of_table(&self, table: TableId) -> Option<String> {
        const FEW: usize = 64;
        let owned = |key: &String| self.committed.get(key)?.table;
        let mut reads = self.reads.lock();
        let likely = reads.owners.get(&table).into_iter().chain(reads.keys().take(FEW));
        if let Some(key) = { likely }.find(|key| owned(key) == Some(table)) {
            return Some(key.clone());
        }
        let rest = reads.keys().skip(FEW).filter_map(|key| Some((owned(key)?, key.clone())));
        reads.owners = rest.collect();
        reads.owners.get(&table).cloned()
    }

    /// The keys whose entries the transaction has made different.
    pub(super) fn changed_keys(&self) -> impl Iterator<Item = &str> {
        let changed =
            self.own.iter().filter(|(key, entry)| self.committed.get(key) != entry.as_ref());
        changed.map(|(key, _)| key.as_str())
    }

    /// `listed` has the keys whose entries a listing shows.
    pub(super) fn changes(
        &self,
        listed: &BTreeSet<String>,
        temporary: &BTreeSet<String>,
    ) -> Vec<CatalogChange> {
        let change = |(key, entry): (&String, &Option<CatalogEntry>)| CatalogChange {
            key: key.clone(),
            entry: entry.clone(),
            is_listed: listed.contains(key) && self.committed.get(key) != entry.as_ref(),
            is_temporary: temporary.contains(key),
        };
        self.own.iter().map(change).collect()
    }
}
