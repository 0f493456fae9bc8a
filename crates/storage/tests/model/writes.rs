//! The steps that change rows. Each is made to storage and to the oracle, or refused for a reason
//! that the oracle agrees with.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::Rng;
use rand::seq::IteratorRandom;
use understudy_placement::{Outcome, Statement, Timestamp, TransactionId};
use understudy_rows::{Filter, Key, Row, TableShape, batch_of};
use understudy_storage::{BulkAction, Change, Edit, Planned, StorageError, Write};

use crate::oracle::{Cells, cells_of, row_of};
use crate::support::{self, SLICE};
use crate::{History, random};

pub struct StartedBulk {
    write: Write,
    shape: Arc<TableShape>,
    statement: Statement,
    action: BulkAction,
    rows: Vec<Row>,
}

impl History {
    /// Mostly rows that no other transaction is changing.
    fn random_rows(&mut self, most: usize, transaction: TransactionId) -> Vec<Row> {
        let count = self.random.random_range(0..=most);
        let mut rows: Vec<Row> =
            (0..count).map(|_| random::row(&mut self.random, &self.shape)).collect();
        if self.random.random_bool(0.9) {
            rows.retain(|row| {
                self.oracle.other_writer(&self.shape.key_of(row), transaction).is_none()
            });
        }
        rows
    }

    pub fn edit(&mut self, transaction: TransactionId) {
        let (shape, mut edits, mut expected) = (self.shape.clone(), Vec::new(), Vec::new());
        let rows = self.random_rows(10, transaction);
        for (index, row) in rows.iter().enumerate() {
            let statement = Statement(self.clock as u32 + u32::from(index > rows.len() / 2));
            let deletes = self.random.random_bool(0.25);
            edits.push((
                statement,
                if deletes { Edit::Delete(shape.key_of(row)) } else { Edit::Put(row.clone()) },
            ));
            expected.push((
                statement,
                shape.key_of(row),
                (!deletes).then(|| cells_of(&shape, row)),
            ));
        }
        self.plan(&mut Write::edits(shape, edits).unwrap(), transaction, false, expected);
    }

    /// Finishes the bulk write begun last time, if any, and begins another.
    pub fn bulk(&mut self, transaction: TransactionId) {
        if let Some(earlier) = self.started_bulk.take() {
            let fresh = support::transaction(earlier.statement.0.into());
            self.oracle.open.insert(fresh, Vec::new());
            self.finish_bulk(earlier, fresh);
            if self.oracle.open[&fresh].is_empty() {
                self.resolve(fresh, false);
            }
        }
        let action = [BulkAction::Insert, BulkAction::Replace, BulkAction::Delete]
            [self.random.random_range(0..3)];
        let mut rows = self.random_rows(120, transaction);
        let (shape, statement) = (self.shape.clone(), Statement(self.clock as u32 + 1));
        if action == BulkAction::Insert && self.random.random_bool(0.8) {
            let absent = rows
                .iter()
                .filter(|row| self.oracle.current(&shape.key_of(row), transaction).is_none());
            rows = absent
                .map(|row| (shape.key_of(row), row.clone()))
                .collect::<BTreeMap<_, _>>()
                .into_values()
                .collect();
        }
        let batch = |rows| match action {
            BulkAction::Delete => batch_of(&shape, rows).unwrap().project(&shape.key).unwrap(),
            _ => batch_of(&shape, rows).unwrap(),
        };
        let batches: Vec<_> = rows.chunks(50).map(batch).collect();
        match Write::bulk(&self.store, SLICE, shape.clone(), statement, action, &batches) {
            Ok(mut write) if self.random.random_bool(0.5) => {
                // What this attempt learns must do no harm when it is out of date.
                drop(support::plan(&self.copies[0], &mut write, transaction, None));
                self.started_bulk = Some(StartedBulk { write, shape, statement, action, rows });
            }
            Ok(write) => {
                self.finish_bulk(StartedBulk { write, shape, statement, action, rows }, transaction)
            }
            Err(StorageError::DuplicateKey { key }) => {
                assert!(rows.iter().filter(|row| shape.key_of(row) == key).count() > 1);
            }
            Err(error) => panic!("{error}"),
        }
    }

    fn finish_bulk(&mut self, bulk: StartedBulk, transaction: TransactionId) {
        let StartedBulk { mut write, shape, statement, action, rows } = bulk;
        let cells = |row| (action != BulkAction::Delete).then(|| cells_of(&shape, row));
        let latest: BTreeMap<Key, _> =
            rows.iter().map(|row| (shape.key_of(row), cells(row))).collect();
        let present =
            latest.keys().filter(|key| self.oracle.current(key, transaction).is_some()).count();
        let affected = if action == BulkAction::Delete { present } else { latest.len() };
        let edits = latest.into_iter().map(|(key, cells)| (statement, key, cells)).collect();
        if let Some(planned) =
            self.plan(&mut write, transaction, action == BulkAction::Insert, edits)
        {
            assert_eq!(planned.affected, affected as u64);
        }
    }

    /// Storage may delete any of the rows that pass, so the oracle is told which it took.
    pub fn delete_segments(&mut self, transaction: TransactionId) {
        let (shape, snapshot) = (self.shape.clone(), self.snapshot());
        let (filter, statement) =
            (random::filter(&mut self.random, &shape), Statement(self.clock as u32));
        let keys = |history: &History| {
            let own = Some((transaction, Statement(u32::MAX)));
            let view = history.copies[0].view(shape.clone(), Timestamp(u64::MAX), own, |_| false);
            let rows = view.unwrap().rows(&Filter::default()).unwrap();
            BTreeSet::from_iter(rows.iter().map(|row| shape.key_of(row)))
        };
        let planned = self.copies[0].plan_segment_deletes(
            &shape,
            &filter,
            (transaction, statement),
            snapshot,
        );
        let (planned, before) = (planned.unwrap(), keys(self));
        self.apply(planned.change);
        let deleted = &before - &keys(self);
        assert_eq!(planned.affected, deleted.len() as u64);
        for key in deleted {
            let row = row_of(&shape, self.oracle.current(&key, transaction).unwrap());
            assert!(filter.passes(&shape, &row));
            assert_eq!(self.oracle.other_writer(&key, transaction), None);
            assert_eq!(
                self.oracle
                    .changed_at(&key, snapshot)
                    .filter(|_| !self.has_written(transaction, &key)),
                None
            );
            self.oracle.edit(transaction, statement, key, None);
        }
    }

    fn has_written(&self, transaction: TransactionId, key: &Key) -> bool {
        self.oracle.open[&transaction].iter().any(|(_, written, _)| written == key)
    }

    /// Applies the write, or checks that it was rightly refused.
    fn plan(
        &mut self,
        write: &mut Write,
        transaction: TransactionId,
        inserts: bool,
        edits: Vec<(Statement, Key, Option<Cells>)>,
    ) -> Option<Planned> {
        let since = Some(self.snapshot()).filter(|_| self.random.random_bool(0.3));
        let oracle = &self.oracle;
        let written = |key: &Key| edits.iter().any(|(_, edited, _)| edited == key);
        let duplicate = |key: &Key| inserts && oracle.current(key, transaction).is_some();
        let changed_at = |key: &Key| oracle.changed_at(key, since?);
        match support::plan(&self.copies[0], write, transaction, since) {
            Err(StorageError::Pending { key, by }) => {
                assert!(written(&key) && oracle.other_writer(&key, transaction) == Some(by))
            }
            Err(StorageError::DuplicateKey { key }) => assert!(written(&key) && duplicate(&key)),
            Err(StorageError::ChangedSince { key, at }) => {
                assert!(written(&key) && changed_at(&key) == Some(at))
            }
            Err(error) => panic!("{error}"),
            Ok(planned) => {
                for (_, key, _) in &edits {
                    assert!(
                        oracle.other_writer(key, transaction).is_none()
                            && !duplicate(key)
                            && changed_at(key).is_none()
                    );
                }
                edits.into_iter().for_each(|(statement, key, cells)| {
                    self.oracle.edit(transaction, statement, key, cells)
                });
                self.apply(planned.change.clone());
                return Some(planned);
            }
        }
        None
    }

    /// The earliest timestamp at which the transaction could commit. Commits need not arrive in
    /// order.
    pub fn earliest_commit(&self, transaction: TransactionId) -> u64 {
        let changes = self.oracle.open[&transaction]
            .iter()
            .filter_map(|(_, key, _)| self.oracle.changed_at(key, Timestamp(0)));
        changes.fold(self.copies[0].horizon(), Timestamp::max).0 + 1
    }

    pub fn resolve(&mut self, transaction: TransactionId, commits: bool) {
        let at = Timestamp(
            self.earliest_commit(transaction).max(self.clock - self.random.random_range(0..8)),
        );
        if commits {
            self.oracle.commit(transaction, at);
        }
        self.oracle.open.remove(&transaction);
        self.apply(Change::Resolve {
            transaction,
            outcome: if commits { Outcome::Committed(at) } else { Outcome::Aborted },
        });
        assert_eq!(self.copies[0].undo_bytes_of(transaction), 0);
    }

    pub fn undo(&mut self, transaction: TransactionId) {
        let edits = self.oracle.open.get_mut(&transaction).unwrap();
        let from = edits
            .iter()
            .map(|(statement, _, _)| *statement)
            .choose(&mut self.random)
            .unwrap_or_default();
        edits.retain(|(statement, _, _)| *statement < from);
        self.apply(Change::Undo { transaction, from });
    }
}
