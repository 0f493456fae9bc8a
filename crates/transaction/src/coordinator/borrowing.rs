//! Changing a hot row before its last writer has finished committing.
//!
//! A transaction that is prepared, and has no reads left to check, *lends* its new rows to the next in
//! line. The borrower computes its own change from them and prepares behind the lender, so the two wait for their
//! disks together. Its prepare is answered only once the lender has committed, and fails if the lender did not:
//! a prepare may yet meet a range lock on another slice, and lose a deadlock or run out of time there.
//!
//! The invariant: nothing computed from a borrowed row reaches a client until the loan is *settled*, by waiting
//! for the lenders and finding the committed row equal to the borrowed one.

use std::collections::BTreeMap;
use std::sync::Arc;

use understudy_host::probe;
use understudy_placement::{Layout, SliceId};
use understudy_rows::{Key, Row, TableId, TableShape};

use super::Transaction;
use crate::protocol::Loan;
use crate::{Result, TransactionError};

#[derive(Default)]
pub struct Loans(BTreeMap<TableId, Loan>);

impl Loans {
    pub fn add(&mut self, table: &Arc<TableShape>, key: Key, row: Option<Row>) {
        let new = || Loan { table: table.clone(), rows: BTreeMap::new() };
        self.0.entry(table.id).or_insert_with(new).rows.insert(key, row);
    }

    fn include_any(&self, table: TableId, keys: &[Key]) -> bool {
        self.0.get(&table).is_some_and(|loan| keys.iter().any(|key| loan.rows.contains_key(key)))
    }

    pub fn by_slice(&self, layout: &Layout) -> BTreeMap<SliceId, Vec<Loan>> {
        let mut slices = BTreeMap::<SliceId, Loans>::new();
        for Loan { table, rows } in self.0.values() {
            for (key, row) in rows {
                slices.entry(layout.slice_for_key(table, key)).or_default().add(
                    table,
                    key.clone(),
                    row.clone(),
                );
            }
        }
        slices.into_iter().map(|(slice, loans)| (slice, loans.0.into_values().collect())).collect()
    }
}

impl Transaction {
    /// Like [`lock`](Self::lock), but a row may be one that is still being committed. Whether a key has a row may
    /// be shown to the client. Anything else about it, an error included, must wait for
    /// [`settle_loans`](Self::settle_loans).
    pub async fn borrow(&mut self, table: &Arc<TableShape>, keys: &[Key]) -> Result<Vec<Option<Row>>> {
        self.lock_or_borrow(table, keys, true).await
    }

    /// Waits until every borrowed row is committed. If one never will be, this fails, and so will the commit.
    pub async fn settle_loans(&mut self) -> Result<()> {
        while let Some(loan) = self.loans.0.values().next().cloned() {
            probe!("transaction: a loan is settled before the commit");
            let keys = Vec::from_iter(loan.rows.keys().cloned());
            if !loan.has_rows(&self.take_locks(&loan.table, &keys, false).await?) {
                return Err(TransactionError::LenderAborted);
            }
            self.loans.0.remove(&loan.table.id);
        }
        Ok(())
    }

    pub(super) async fn settle_loans_of(&mut self, table: TableId, keys: &[Key]) -> Result<()> {
        if self.loans.include_any(table, keys) { Box::pin(self.settle_loans()).await } else { Ok(()) }
    }
}
