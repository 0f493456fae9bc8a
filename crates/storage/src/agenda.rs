//! Which of a slice's tablets the horizons concern, so that idle tables cost nothing.
//!
//! A tablet is *unsettled* while it has a journal, or anything that the horizon will trim. Only
//! those count against the undo budget, and every advance visits them. Any other is *at rest*, and
//! is visited only once the history horizon reaches the oldest thing that it keeps for `AS OF`.
//!
//! The agenda is derived from the tablets alone, so a copy that is restored from a checkpoint
//! visits the same ones as a copy that has applied every change.

use std::collections::{BTreeMap, BTreeSet};

use roaring::RoaringTreemap;
use understudy_placement::Timestamp;
use understudy_rows::TableId;

use crate::tablet::Tablet;

#[derive(Default)]
pub(crate) struct Agenda {
    pub unsettled: BTreeSet<TableId>,
    /// The tablets at rest, by their latest commits.
    by_commit: Schedule,
    /// Those of them that keep any history, by the history horizon at which some of it expires.
    by_expiry: Schedule,
    /// The [numbers](TableId::number) of all the tables.
    pub numbers: RoaringTreemap,
    /// By their numbers, from which their ids cannot be told.
    temporary: BTreeMap<u64, TableId>,
}

/// Tables in the order of a timestamp that each has.
#[derive(Default)]
struct Schedule {
    in_order: BTreeSet<(Timestamp, TableId)>,
    by_table: BTreeMap<TableId, Timestamp>,
}

impl Schedule {
    fn set(&mut self, table: TableId, at: Option<Timestamp>) {
        if let Some(before) = self.by_table.remove(&table) {
            self.in_order.remove(&(before, table));
        }
        self.by_table.extend(at.map(|at| (table, at)));
        self.in_order.extend(at.map(|at| (at, table)));
    }
}

impl Agenda {
    /// Call it whenever a tablet has been made, changed or dropped.
    pub fn note(&mut self, table: TableId, tablet: Option<&Tablet>, horizon: Timestamp) {
        let is_temporary = table.temporary_owner().is_some();
        let resting = tablet.filter(|it| it.is_at_rest(horizon));
        // The history of a temporary table follows the horizon itself.
        let resting = resting.filter(|it| !is_temporary || it.archive.next_expiry().is_none());
        if tablet.is_none() || resting.is_some() {
            self.unsettled.remove(&table);
        } else if !self.unsettled.insert(table) {
            return;
        }
        self.by_commit.set(table, resting.map(|it| it.latest_commit));
        self.by_expiry.set(table, resting.and_then(|it| it.archive.next_expiry()));
        if tablet.is_some() {
            self.numbers.insert(table.number());
            self.temporary.extend(is_temporary.then_some((table.number(), table)));
        } else {
            self.numbers.remove(table.number());
            self.temporary.remove(&table.number());
        }
    }

    /// The tables that an advance to this history horizon must visit.
    pub fn due_at(&self, history_horizon: Timestamp) -> Vec<TableId> {
        let expiring = self.by_expiry.in_order.range(..=(history_horizon, TableId(u64::MAX)));
        self.unsettled.iter().chain(expiring.map(|(_, table)| table)).copied().collect()
    }

    /// Includes every table that has a commit after `timestamp`.
    pub fn maybe_changed_after(&self, timestamp: Timestamp) -> impl Iterator<Item = TableId> {
        let later = self.by_commit.in_order.iter().rev().take_while(move |(at, _)| *at > timestamp);
        self.unsettled.iter().chain(later.map(|(_, table)| table)).copied()
    }

    pub fn table_numbered(&self, number: u64) -> TableId {
        self.temporary.get(&number).copied().unwrap_or(TableId(number))
    }
}
