//! Reading as of an earlier point in the same transaction.
//!
//! Every written row carries its statement's number, and the slices keep each statement's version
//! until the transaction ends. So a point is little more than such a number, and costs no message.

use std::collections::BTreeMap;
use std::sync::Arc;

use understudy_placement::Statement;
use understudy_rows::TableId;

use super::Writes;
use crate::coordinator::catalog::OwnChanges;
use crate::coordinator::{Catalog, Transaction};

/// Which of its transaction's changes a query is to see. The default is none of them. It must not
/// be used after a rollback to a savepoint that precedes it.
#[derive(Clone, Debug, Default)]
pub struct ReadPoint {
    /// The first statement whose changes are not seen.
    statement: Statement,
    catalog: OwnChanges,
}

/// For each table, the last statement of each kind that has not been rolled back.
#[derive(Clone, Debug, Default)]
pub(super) struct LastChanges {
    pub writes: BTreeMap<TableId, Statement>,
    /// Those that updated or deleted rows.
    overwrites: BTreeMap<TableId, Statement>,
    /// Those that may have deleted rows, or moved them to other keys.
    removals: BTreeMap<TableId, Statement>,
}

impl Transaction {
    /// The present point. Call it between statements.
    pub fn read_point(&self) -> ReadPoint {
        // A transaction that has written nothing may yet be replaced by one that counts afresh.
        let has_rows = !self.writes.last_changes.writes.is_empty();
        let statement = if has_rows { self.writes.statement.next() } else { Statement::default() };
        ReadPoint { statement, catalog: self.catalog.own.clone() }
    }

    /// Notes that the running statement has updated or deleted rows, which a write does not tell.
    pub fn note_overwrite(&mut self, table: TableId) {
        let Writes { last_changes, statement, .. } = &mut self.writes;
        Arc::make_mut(last_changes).overwrites.insert(table, *statement);
    }

    /// Notes that the running statement may remove keys, which a bulk grant does not tell.
    pub fn note_removal(&mut self, table: TableId) {
        let Writes { last_changes, statement, .. } = &mut self.writes;
        Arc::make_mut(last_changes).removals.insert(table, *statement);
    }

    /// Whether it may have removed a key of the table since then.
    pub fn has_removed_since(&self, point: &ReadPoint, table: TableId) -> bool {
        self.writes.last_changes.removals.get(&table).is_some_and(|&last| last >= point.statement)
    }

    /// Whether it may have changed any row or catalog entry since then.
    pub fn has_changed_since(&self, point: &ReadPoint) -> bool {
        self.writes.last_changes.writes.values().any(|&last| last >= point.statement)
            || self.catalog.own != point.catalog
    }

    /// Whether it may have changed rows of the table since then.
    pub fn has_written_since(&self, point: &ReadPoint, table: TableId) -> bool {
        self.writes.last_changes.writes.get(&table).is_some_and(|&last| last >= point.statement)
    }

    /// Whether an overwrite of the table has been [noted](Self::note_overwrite) since then.
    pub fn has_overwritten_since(&self, point: &ReadPoint, table: TableId) -> bool {
        self.writes.last_changes.overwrites.get(&table).is_some_and(|&last| last >= point.statement)
    }

    /// Makes the running statement's [views](Self::view) show only the changes from before `point`,
    /// and gives the catalog to plan them with. Reads by key still show all changes.
    pub fn look_back_to(&mut self, point: &ReadPoint) -> Catalog {
        self.writes.statement_began = point.statement;
        let mut catalog = self.catalog.clone();
        catalog.own = point.catalog.clone();
        catalog
    }
}
