//! Planning: turning a [`Write`] into a [`Change`], under the slice's lock.
//!
//! Planning finds the before-images, refuses the write if it conflicts with another transaction,
//! and gives the new versions their addresses. It changes no state, so a refused write leaves
//! behind at most some files that no log record names.

use std::collections::BTreeMap;
use std::sync::Arc;

use understudy_placement::{Statement, Timestamp, TransactionId};
use understudy_rows::TableShape;

use super::Attempt;
use super::request::{After, Bulk, Content, KeyedEdit};
use super::search::FoundVersions;
use crate::escrow::{Address, Bounds};
use crate::journal::{Addition, Effect};
use crate::part_id::PartId;
use crate::recent::SharedRow;
use crate::segment::Segment;
use crate::slice::check_horizon;
use crate::tablet::Tablet;
use crate::{BulkAction, Change, Result, SliceRows, StorageError, Write, Written};

/// A write that is ready to be logged, with the counts that its statement reports.
#[derive(Debug)]
pub struct Planned {
    /// The log record. Apply it before releasing the lock, and before planning another write to the
    /// same table, because both would be given the same addresses.
    pub change: Change,
    /// For a bulk write, the rows inserted, replaced or deleted, counting each key once in a
    /// statement. Otherwise, the number of edits.
    pub affected: u64,
    /// The rows of a bulk `Replace` or `Delete` whose key the same statement had already written.
    pub repeated: u64,
    /// The keys of a bulk write that had no row, perhaps because the same statement had deleted it.
    pub absent: u64,
}

impl SliceRows {
    /// Plans `write` on behalf of `transaction`.
    ///
    /// It fails with [`StorageError::Pending`] if another transaction has an unresolved change to
    /// one of the keys, and with [`StorageError::ChangedSince`] if one of them was changed after
    /// `unchanged_since`. A write that has failed can be planned again.
    pub fn plan(
        &self,
        write: &mut Write,
        transaction: TransactionId,
        unchanged_since: Option<Timestamp>,
    ) -> Result<Attempt<Planned>> {
        let snapshot = unchanged_since.unwrap_or(Timestamp(u64::MAX));
        check_horizon(snapshot, self.horizon())?;
        let Some(findings) = write.search.attempt(self, write.shape.id, transaction, snapshot)
        else {
            return Ok(Attempt::Cold);
        };
        write.refuse_conflicts(transaction, &findings)?;

        let tablet = self.tablet(write.shape.id);
        let mut builder = WriteBuilder::new(tablet, self.full_run_rows(write.shape.id));
        let (affected, repeated, absent) = match &write.content {
            Content::Edits(edits) => {
                builder.edit(edits, write.search.keys.len(), &findings);
                (edits.len() as u64, 0, 0)
            }
            Content::Bulk(bulk) => {
                builder.bulk(bulk, &findings);
                bulk.counts(
                    &findings,
                    tablet.map_or(0, |tablet| builder.rewritten(tablet, transaction)),
                )
            }
        };
        Ok(Attempt::Ready(Planned {
            change: builder.into_change(write.shape.clone(), transaction),
            affected,
            repeated,
            absent,
        }))
    }
}

impl Write {
    fn refuse_conflicts(&self, own: TransactionId, findings: &FoundVersions) -> Result<()> {
        let inserting =
            matches!(self.content, Content::Bulk(Bulk { action: BulkAction::Insert, .. }));
        let added = findings.in_escrow.iter().find_map(|(key, row)| {
            row.adders.iter().find(|adder| **adder != own).map(|adder| (*key, *adder))
        });
        let changed = || match findings.changed.iter().max_by_key(|(_, at)| at) {
            Some(&(key, at)) => Err(StorageError::ChangedSince { key: self.key_values(key), at }),
            None => Ok(()),
        };
        if let Some(&(key, by)) = findings.pending.first() {
            Err(StorageError::Pending { key: self.key_values(key), by })
        } else if let Some((_, hit)) = inserting.then(|| findings.current().next()).flatten() {
            // A key is only reported as taken if it was so at the writer's snapshot too.
            changed().and(Err(StorageError::DuplicateKey { key: self.key_values(hit.key) }))
        } else if let Some((key, by)) = added {
            Err(StorageError::Pending { key: self.key_values(key), by })
        } else {
            changed()
        }
    }
}

impl Bulk {
    /// The counts for [`Planned`]: affected, repeated and absent. `rewritten` is the number of
    /// before-images that the same statement created.
    fn counts(&self, findings: &FoundVersions, rewritten: u64) -> (u64, u64, u64) {
        let (keys, present) = (
            self.by_key.len() as u64,
            findings.replaceable.iter().map(|found| found.positions.len()).sum::<u64>(),
        );
        let affected = if self.action == BulkAction::Delete { present } else { keys - rewritten };
        (affected, self.repeated + rewritten, keys - present)
    }
}

/// Collects the contents of a [`Written`].
pub(super) struct WriteBuilder {
    next_part: PartId,
    /// The run that takes the new rows, and the position that the first of them will have.
    run: (PartId, u32),
    rows: Vec<SharedRow>,
    segments: Vec<(PartId, Arc<Segment>)>,
    entries: BTreeMap<(PartId, Statement), Effect>,
    pub additions: Vec<(Addition, Option<(Address, SharedRow)>)>,
    pub bounds: Bounds,
}

impl WriteBuilder {
    pub fn new(tablet: Option<&Tablet>, flush_rows: usize) -> WriteBuilder {
        let next_part = tablet.map_or(PartId(0), |tablet| tablet.next_part);
        let open = tablet.and_then(|tablet| tablet.open_run.map(|id| (id, &tablet.parts[&id])));
        let run = open
            .filter(|(_, run)| run.weight() < flush_rows)
            .map_or((next_part, 0), |(id, run)| (id, run.rows()));
        WriteBuilder {
            next_part,
            run,
            rows: Vec::new(),
            segments: Vec::new(),
            entries: BTreeMap::new(),
            additions: Vec::new(),
            bounds: Bounds::new(),
        }
    }

    fn edit(&mut self, edits: &[KeyedEdit], keys: usize, findings: &FoundVersions) {
        let mut addresses = vec![None; keys];
        for (id, hit) in findings.current() {
            addresses[hit.key as usize] = Some((id, hit.position));
        }
        for KeyedEdit { statement, key, after } in edits {
            if let Some((id, position)) = addresses[*key as usize].take() {
                self.effect(id, *statement).replaced.insert(position);
            }
            if let After::Row(row) = after {
                addresses[*key as usize] = Some(self.append(*statement, row));
            }
        }
    }

    fn bulk(&mut self, bulk: &Bulk, findings: &FoundVersions) {
        for found in &findings.replaceable {
            self.effect(found.part, bulk.statement).replaced = found.positions.clone();
        }
        for row in &bulk.rows {
            self.append(bulk.statement, row);
        }
        for (number, segment) in (self.next_part.0..).zip(&bulk.segments) {
            self.effect(PartId(number), bulk.statement).created.insert_range(0..segment.rows);
            self.segments.push((PartId(number), segment.clone()));
        }
    }

    pub fn append(&mut self, statement: Statement, row: &SharedRow) -> (PartId, u32) {
        let (run, position) = (self.run.0, self.run.1 + self.rows.len() as u32);
        self.rows.push(row.clone());
        self.effect(run, statement).created.insert(position);
        (run, position)
    }

    pub fn effect(&mut self, part: PartId, statement: Statement) -> &mut Effect {
        self.entries.entry((part, statement)).or_default()
    }

    /// How many of its before-images were created by an earlier write of the same statement.
    fn rewritten(&self, tablet: &Tablet, transaction: TransactionId) -> u64 {
        let count = |((id, statement), effect): (&(PartId, Statement), &Effect)| {
            let earlier = tablet.journals.get(&transaction)?.parts.get(id)?.of(*statement)?;
            Some(earlier.created.intersection_len(&effect.replaced))
        };
        self.entries.iter().filter_map(count).sum()
    }

    pub fn into_change(self, shape: Arc<TableShape>, transaction: TransactionId) -> Change {
        let recent = (!self.rows.is_empty()).then_some((self.run.0, self.rows));
        let entries = self
            .entries
            .into_iter()
            .map(|((id, statement), effect)| (id, statement, effect))
            .collect();
        Change::Write(Box::new(Written {
            shape,
            transaction,
            recent,
            segments: self.segments,
            entries,
            closes_run: !self.additions.is_empty() && self.run.0 == self.next_part,
            additions: self.additions,
            bounds: self.bounds,
        }))
    }
}
