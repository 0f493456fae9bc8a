//! What storage must behave like: a map from each key to all its versions, and a list of edits for
//! each open transaction. It forgets nothing and has no layout.

use std::collections::BTreeMap;

use understudy_placement::{Statement, Timestamp, TransactionId};
use understudy_rows::{ColumnId, Key, Row, TableShape, Value};

/// A row as it was written, whatever columns the table had then.
pub type Cells = BTreeMap<ColumnId, Value>;

pub fn cells_of(shape: &TableShape, row: &Row) -> Cells {
    shape.columns.iter().map(|column| column.id).zip(row.iter().cloned()).collect()
}

pub fn row_of(shape: &TableShape, cells: &Cells) -> Row {
    shape
        .columns
        .iter()
        .map(|column| cells.get(&column.id).unwrap_or(&column.missing).clone())
        .collect()
}

#[derive(Clone, Default)]
pub struct Oracle {
    /// `None` is a deletion.
    pub committed: BTreeMap<Key, BTreeMap<Timestamp, Option<Cells>>>,
    pub open: BTreeMap<TransactionId, Vec<(Statement, Key, Option<Cells>)>>,
}

impl Oracle {
    pub fn at(&self, key: &Key, snapshot: Timestamp) -> Option<&Cells> {
        self.committed.get(key)?.range(..=snapshot).next_back()?.1.as_ref()
    }

    pub fn current(&self, key: &Key, transaction: TransactionId) -> Option<&Cells> {
        match self.open[&transaction].iter().rfind(|(_, edited, _)| edited == key) {
            Some((_, _, cells)) => cells.as_ref(),
            None => self.at(key, Timestamp(u64::MAX)),
        }
    }

    pub fn changed_at(&self, key: &Key, snapshot: Timestamp) -> Option<Timestamp> {
        self.committed.get(key)?.keys().next_back().copied().filter(|at| *at > snapshot)
    }

    pub fn other_writer(&self, key: &Key, own: TransactionId) -> Option<TransactionId> {
        let mut writers =
            self.open.iter().filter(|(_, edits)| edits.iter().any(|(_, edited, _)| edited == key));
        writers.find(|(writer, _)| **writer != own).map(|(writer, _)| *writer)
    }

    pub fn edit(
        &mut self,
        transaction: TransactionId,
        statement: Statement,
        key: Key,
        cells: Option<Cells>,
    ) {
        if cells.is_some() || self.current(&key, transaction).is_some() {
            self.open.get_mut(&transaction).unwrap().push((statement, key, cells));
        }
    }

    /// The last version that a transaction's statements before `statement` gave each key that they
    /// changed.
    pub fn net_edits(
        &self,
        transaction: TransactionId,
        statement: Statement,
    ) -> BTreeMap<Key, Option<Cells>> {
        let earlier = self.open[&transaction].iter().filter(|(made_in, _, _)| *made_in < statement);
        let mut net: BTreeMap<_, _> =
            earlier.map(|(_, key, cells)| (key.clone(), cells.clone())).collect();
        net.retain(|key, cells| cells.is_some() || self.at(key, Timestamp(u64::MAX)).is_some());
        net
    }

    pub fn commit(&mut self, transaction: TransactionId, at: Timestamp) {
        for (key, cells) in self.net_edits(transaction, Statement(u32::MAX)) {
            self.committed.entry(key).or_default().insert(at, cells);
        }
        self.open.remove(&transaction);
    }

    pub fn table_at(&self, snapshot: Timestamp) -> BTreeMap<Key, Option<Cells>> {
        self.committed.keys().map(|key| (key.clone(), self.at(key, snapshot).cloned())).collect()
    }

    /// Every version that a commit after `after` and by `upto` wrote or replaced.
    pub fn touched(&self, after: Timestamp, upto: Timestamp) -> Vec<&Cells> {
        let mut touched = Vec::new();
        for (key, versions) in &self.committed {
            for (at, cells) in versions.iter().filter(|(at, _)| after < **at && **at <= upto) {
                touched.extend(cells.iter().chain(self.at(key, Timestamp(at.0 - 1))));
            }
        }
        touched
    }
}
