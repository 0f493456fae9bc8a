//! Point lookups: the current rows of some keys, for a writer that has locked them.

use std::collections::BTreeMap;
use std::sync::Arc;

use understudy_placement::{Timestamp, TransactionId};
use understudy_rows::{FetchedBytes, Key, Row, TableShape};

use super::Attempt;
use super::bounds::KeyBounds;
use super::search::{FoundVersions, Search};
use crate::escrow::{Address, add_amounts};
use crate::file::FileId;
use crate::key::{self, Keys};
use crate::part::Body;
use crate::segment::Segment;
use crate::slice::check_horizon;
use crate::store::{CacheOnly, CacheOrDisk};
use crate::{Result, SliceRows, Store};

/// A stored version, if there is one, for each key of a search.
type Versions = Vec<Option<(Address, Row)>>;

/// A search for the current rows of some keys, which may take several [`Attempt`]s.
pub struct Lookup {
    shape: Arc<TableShape>,
    pub(super) search: Search,
    /// For each key asked for, its index in the search.
    pub(super) asked: Vec<u32>,
    /// Rows that were read without the lock. They are kept here because the cache might evict them
    /// before the next attempt.
    fetched: BTreeMap<(FileId, u32), Row>,
    cold_rows: Vec<(Arc<Store>, Arc<Segment>, u32)>,
    is_limited: bool,
}

/// The state of one key, as a writer finds it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Current {
    /// The asking transaction's own latest version, or else the newest committed one with the
    /// transaction's own additions.
    pub row: Option<Row>,
    /// The newest commit that inserted, changed or deleted the row, if it came after the given
    /// snapshot.
    pub changed_at: Option<Timestamp>,
    /// Another transaction that has changed the row and is not yet resolved here.
    pub pending: Option<TransactionId>,
    /// The other transactions that have pending additions to the row.
    pub adders: Vec<TransactionId>,
}

impl Lookup {
    /// Prepares a lookup of these primary keys, which may repeat and may come in any order.
    pub fn new(shape: Arc<TableShape>, keys: &[Key]) -> Lookup {
        let (columns, mut encoded) = (key::index_columns(&shape), Keys::default());
        for key in keys {
            encoded
                .push_values(columns.iter().filter_map(|&position| shape.key_value(key, position)));
        }
        let (distinct, asked) = encoded.distinct();
        let table = &*shape;
        let bounds = KeyBounds::of_values(table, |at| {
            keys.iter().filter_map(move |key| table.key_value(key, at))
        });
        Lookup {
            shape,
            search: Search::new(distinct, bounds),
            asked,
            fetched: BTreeMap::new(),
            cold_rows: Vec::new(),
            is_limited: false,
        }
    }

    /// Makes the lookup fail rather than copy out more than [`FetchedBytes`] allows. A lookup of
    /// one key never fails so.
    pub fn limited(self) -> Lookup {
        Lookup { is_limited: self.asked.len() > 1, ..self }
    }

    fn count(&self, bytes: &mut FetchedBytes, row: Option<&Row>) -> Result<()> {
        row.filter(|_| self.is_limited).map_or(Ok(()), |row| Ok(bytes.add(row)?))
    }

    /// Reads from disk what the last attempt lacked. Call it without the slice's lock.
    pub fn fetch(&mut self) -> Result<()> {
        self.search.fetch()?;
        // The rows that were current a moment ago probably still are, so reading them now usually
        // saves a further attempt.
        for (store, _, part) in &self.search.cold {
            let Some(segment) = part.segment() else { continue };
            let current = self
                .search
                .hits_in(segment)
                .iter()
                .filter(|hit| !part.hidden.contains(hit.position));
            self.cold_rows
                .extend(current.map(|hit| (store.clone(), segment.clone(), hit.position)));
        }
        let mut bytes = FetchedBytes::default();
        for (store, segment, position) in std::mem::take(&mut self.cold_rows) {
            let row = segment.row::<CacheOrDisk>(&store, &self.shape.columns, position)?;
            self.count(&mut bytes, Some(&row))?;
            self.fetched.insert((segment.file, position), row);
        }
        Ok(())
    }

    /// Lets go of the rows that it has read. Call it before a wait, since they count against no
    /// budget, and any number of requests may be waiting.
    pub fn release_rows(&mut self) {
        self.fetched.clear();
    }

    fn row_at(&mut self, store: &Arc<Store>, body: &Body, position: u32) -> Option<Row> {
        let segment = match body {
            Body::Recent(run) => return Some(run.row(&self.shape.columns, position)),
            Body::Segment(segment) => segment,
        };
        let row = (self.fetched.get(&(segment.file, position)).cloned())
            .or_else(|| segment.row::<CacheOnly>(store, &self.shape.columns, position).ok());
        if row.is_none() {
            self.cold_rows.push((store.clone(), segment.clone(), position));
        }
        row
    }
}

impl SliceRows {
    /// The state of each of the lookup's keys, in the order in which they were given, as
    /// `transaction` finds it. `snapshot` affects only [`Current::changed_at`].
    pub fn look_up(
        &self,
        lookup: &mut Lookup,
        transaction: TransactionId,
        snapshot: Timestamp,
    ) -> Result<Attempt<Vec<Current>>> {
        check_horizon(snapshot, self.horizon())?;
        let Some((rows, findings)) = self.find_rows(lookup, transaction, snapshot)? else {
            return Ok(Attempt::Cold);
        };
        let current = |stored: Option<(_, Row)>| Current {
            row: stored.map(|(_, row)| row),
            ..Current::default()
        };
        let mut found = Vec::from_iter(rows.into_iter().map(current));
        for (key, row) in &findings.in_escrow {
            let others = row.adders.iter().filter(|adder| **adder != transaction);
            found[*key as usize].adders = others.copied().collect();
        }
        if let Some(tablet) = self.tablet(lookup.shape.id)
            && let Some(own) = tablet.journals.get(&transaction)
            && !findings.in_escrow.is_empty()
        {
            for addition in tablet.escrow.effective(own, None) {
                let key = lookup.search.keys.position(&addition.key);
                if let Some(row) = key.and_then(|key| found[key].row.as_mut()) {
                    add_amounts(&lookup.shape, row, &addition.amounts);
                }
            }
        }
        for (key, by) in findings.pending {
            found[key as usize].pending = Some(by);
        }
        for (key, at) in findings.changed {
            let changed_at = &mut found[key as usize].changed_at;
            *changed_at = Some(at).max(*changed_at);
        }
        if lookup.asked.is_sorted_by(|earlier, later| earlier < later) {
            return Ok(Attempt::Ready(found));
        }
        let mut bytes = FetchedBytes::default();
        let copy = |&key: &u32| {
            let current = &found[key as usize];
            lookup.count(&mut bytes, current.row.as_ref()).map(|()| current.clone())
        };
        lookup.asked.iter().map(copy).collect::<Result<_>>().map(Attempt::Ready)
    }

    /// The stored version that `transaction` would replace under each of the search's keys. `None`
    /// if segments must be fetched first.
    pub(super) fn find_rows(
        &self,
        lookup: &mut Lookup,
        transaction: TransactionId,
        snapshot: Timestamp,
    ) -> Result<Option<(Versions, FoundVersions)>> {
        let table = lookup.shape.id;
        lookup.cold_rows.clear();
        let Some(findings) = lookup.search.attempt(self, table, transaction, snapshot) else {
            return Ok(None);
        };
        let (mut rows, mut bytes) = (vec![None; lookup.search.keys.len()], FetchedBytes::default());
        for (id, hit) in findings.current() {
            let body = &self.state.tablets[&table].parts[&id].body;
            let row = lookup.row_at(&self.store, body, hit.position);
            lookup.count(&mut bytes, row.as_ref())?;
            rows[hit.key as usize] = row.map(|row| ((id, hit.position), row));
        }
        Ok(lookup.cold_rows.is_empty().then_some((rows, findings)))
    }
}
