//! Statements that have arrived together, and go to their slices in one call.
//!
//! They have the same effect as they would in turn, because no two name the same row, and each is
//! [operations](super::operations), which read nothing else. The call succeeds for all of them or
//! has no effect, and the caller then runs them in turn. So it is never here that a statement
//! fails for what it found, or waits long for a lock beside others.
//!
//! Where a transaction has gone back to locks, inserts into one table still share their lock call.
//! So do those whose rows the caller is about to read, to check constraints.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use understudy_host::probe;
use understudy_rows::{Key, Row, TableId};
use understudy_storage::{Operation, Operations};

use super::StatementHistory;
use super::operations::Operating;
use crate::coordinator::Transaction;
use crate::{Result, TransactionError, sizes};

/// Beyond these, a round trip is little beside the work on the rows.
const FULL_AT_ROWS: usize = 2_000;
const FULL_AT_BYTES: usize = 1 << 20;

/// Statements that can share a call, in their order.
#[derive(Default)]
pub struct Together {
    statements: Vec<Operating>,
    tables: BTreeMap<TableId, OfTable>,
    rows: usize,
    bytes: usize,
    needs_locks: bool,
}

struct OfTable {
    /// The others add to the same columns, within the same bounds.
    first: Arc<Operations>,
    keys: HashSet<Key>,
}

/// Whether a statement has been put [together](Together) with others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Joining {
    /// It will go with them.
    Joined,
    /// It can begin another call, once they have gone.
    AfterThese,
    /// It must be run by itself.
    Alone,
}

impl Together {
    /// Whether there is nothing to gain by waiting for more.
    pub fn is_full(&self) -> bool {
        self.rows >= FULL_AT_ROWS || self.bytes >= FULL_AT_BYTES
    }

    /// How many operations they have in all.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// For inserts into one table, whose rows will be read back. Gives those rows.
    pub fn keep_for_checks(&mut self) -> Vec<Row> {
        self.needs_locks = true;
        let operations = self.statements.iter().flat_map(|it| &it.operations.rows);
        operations.filter_map(Operation::new_row).cloned().collect()
    }
}

impl Transaction {
    /// Adds a statement to `together`, if it can go with those that are there. This sends nothing.
    pub fn join(
        &self,
        together: &mut Together,
        operations: Operations,
        history: &StatementHistory,
    ) -> Joining {
        let Operations { table, columns, rows } = &operations;
        let keys = HashSet::<Key>::from_iter(rows.iter().map(|operation| operation.key(table)));
        let may_operate = || self.may_send([&operations].into_iter());
        if rows.is_empty() || keys.len() < rows.len() || !(columns.is_empty() || may_operate()) {
            return Joining::Alone;
        }
        let fits = match together.tables.get(&table.id) {
            Some(OfTable { first, keys: taken }) => {
                (&first.table, &first.columns) == (table, columns) && keys.is_disjoint(taken)
            }
            None => {
                let others = together.tables.values().map(|it| &*it.first);
                together.tables.is_empty() || self.may_send(others.chain([&operations]))
            }
        };
        if !fits {
            return Joining::AfterThese;
        }
        together.rows += rows.len();
        together.bytes += sizes::of_operations(&operations);
        let (table, operations) = (table.id, Arc::new(operations));
        let new = || OfTable { first: operations.clone(), keys: HashSet::new() };
        together.tables.entry(table).or_insert_with(new).keys.extend(keys);
        together.statements.push(Operating { operations, history: history.clone() });
        Joining::Joined
    }

    /// Runs the statements, and gives the number of rows that each has changed. `None` means that
    /// they have had no effect, and that the caller must run them in turn.
    pub async fn try_together(&mut self, together: Together) -> Result<Option<Vec<u64>>> {
        self.require_snapshot()?;
        // A client that sends statements together usually sends its commit with them.
        self.expect_client_to_pause(false);
        let Together { statements, tables, needs_locks, .. } = together;
        if !needs_locks && self.should_operate(&statements) {
            Ok(self.operate(&statements).await?.map(|admitted| admitted.counts))
        } else if tables.len() == 1 && statements[0].operations.columns.is_empty() {
            Box::pin(self.insert_under_locks(statements)).await
        } else {
            Ok(None)
        }
    }

    async fn insert_under_locks(&mut self, inserts: Vec<Operating>) -> Result<Option<Vec<u64>>> {
        let table = inserts[0].operations.table.clone();
        let all = || inserts.iter().flat_map(|it| &it.operations.rows);
        let keys = Vec::from_iter(all().map(|operation| operation.key(&table)));
        // In turn, an earlier statement might fail before a later one waited.
        let (before, timeout) = (self.retry_point(), self.locks.timeout.replace(Duration::ZERO));
        let earlier_call = self.participants.last_request();
        let present = self.lock_to_insert(&table, &keys).await;
        self.locks.timeout = timeout;
        let present = match present {
            Err(TransactionError::LockTimeout | TransactionError::FetchTooLarge) => {
                return self.retry_from(&before).await.map(|()| None);
            }
            present => present?,
        };
        let is_duplicate = |(operation, row): (_, &Option<_>)| {
            matches!(operation, &Operation::Insert(_)) && row.is_some()
        };
        if all().zip(&present).any(is_duplicate) {
            // In turn, the statements after the one that fails would lock nothing.
            return self.release_keys_since(earlier_call, &table, &keys).await.map(|()| None);
        }
        probe!("transaction: inserts share a lock call");
        let (mut present, mut counts) = (present.into_iter(), Vec::new());
        for insert in inserts {
            let mut count = 0;
            for (operation, row) in insert.operations.rows.iter().zip(&mut present) {
                if let (Some(new), None) = (operation.new_row(), row) {
                    self.put(&table, new.clone());
                    count += 1;
                }
            }
            counts.push(count);
        }
        Ok(Some(counts))
    }
}
