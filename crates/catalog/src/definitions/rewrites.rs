//! A table's latest rewrites, from which a salvage can tell what rows it has lost by them.
//!
//! Only a rewrite whose transaction deleted no row and changed no row's key is listed. Each one in
//! the list copied the rows that the one before it made.

use serde::{Deserialize, Serialize};
use understudy_placement::Timestamp;
use understudy_rows::TableId;
use understudy_transaction::Transaction;
use understudy_values::Result;

use super::dated::{Dated, UNCOMMITTED, forget_dates};
use super::{Entries, Oid};

const MAX_COPYINGS: usize = 256;

/// A commit that copied a table's rows.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Copying {
    /// `to` began with a row for each that `from` had.
    Rewrite { from: TableId, to: TableId },
    /// The rows that a salvage had taken from the earlier rewrites were put back.
    Refill,
}

impl Copying {
    /// The oldest comes first.
    pub fn all_of(catalog: &impl Entries, table: Oid) -> Result<Dated<Copying>> {
        Dated::of(catalog, &subject(table))
    }

    /// The stored table that the last of these rewrites made.
    pub fn last_made(all: &[(Copying, Timestamp)]) -> Option<TableId> {
        all.iter().rev().find_map(|(copying, _)| match *copying {
            Copying::Rewrite { to, .. } => Some(to),
            Copying::Refill => None,
        })
    }

    /// Stores `all` with this added, and without those that no readable time is before. Only the
    /// oldest are forgotten, so no rewrite outlasts its refills.
    pub fn add_to(
        self,
        mut all: Dated<Copying>,
        transaction: &mut Transaction,
        horizon: Timestamp,
    ) {
        if let Copying::Rewrite { from, .. } = self
            && Copying::last_made(&all.items) != Some(from)
        {
            all.items.clear();
        }
        all.items.retain(|(_, date)| *date > horizon);
        all.items.push((self, UNCOMMITTED));
        all.items.drain(..all.items.len().saturating_sub(MAX_COPYINGS));
        all.store(transaction);
    }

    pub fn forget_all(transaction: &mut Transaction, table: Oid) {
        forget_dates(transaction, &subject(table));
    }
}

fn subject(table: Oid) -> String {
    format!("rewrites/{}", table.0)
}
