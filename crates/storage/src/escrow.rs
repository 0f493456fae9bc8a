//! Escrow: rows to which several unresolved transactions are adding at once.
//!
//! An *addition* says by how much to change some columns of a row, and not what they become.
//! Additions commute, so they need not wait for each other. Each is kept in its transaction's undo
//! journal, under the row's key, and rollback forgets it. Commit *folds* it: the row's committed
//! version is replaced by one with the amounts added.
//!
//! For each row that has pending additions, the tablet keeps the committed version at hand, so that
//! a fold needs no search and no disk. It also keeps the sums of the pending amounts of either
//! sign, which bound what the row can become whichever transactions commit.
//!
//! Outcomes arrive only roughly in the order of their timestamps, but a row's versions must be in
//! that order. An addition that arrives after one with a later timestamp is *late*. It is folded at
//! that later timestamp, and is remembered until the horizon passes, because a snapshot between the
//! two must add it for itself:
//!
//! ```text
//!                       stored versions               a snapshot at 15 sees
//! committed at 5        100 from 5                    100 + 1, once it learns of T
//! U (+7) commits at 20  100 from 5, 107 from 20       the same
//! T (+1) commits at 10  100 from 5, 108 from 20       100 + 1, since T is late
//! ```
//!
//! # Invariants
//!
//! 1. A row is in escrow exactly while some journal has an addition to it.
//! 2. Meanwhile its committed version changes only by folds, or by the commit of a transaction that
//!    is the only one with additions to it.
//! 3. The committed version plus any of the pending additions is within the bounds of every
//!    statement that made one of them.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use understudy_placement::{Statement, Timestamp, TransactionId};
use understudy_rows::{ColumnId, Filter, TableShape, Value};

use crate::column::row_bytes;
use crate::journal::{Addition, Amounts, Effect, UndoJournal};
use crate::key::{IndexKey, Keys};
use crate::part_id::PartId;
use crate::recent::SharedRow;
use crate::timeline::{Entry, Timeline};

/// What a pending or a late addition is taken to cost, beside its row.
const ADDITION_BYTES: u64 = 160;

/// A part, and a position in it.
pub(crate) type Address = (PartId, u32);

/// One tablet's rows in escrow, and its late additions.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Escrow {
    #[serde(deserialize_with = "understudy_host::codec::untrusting_map")]
    pub rows: OrdMap<IndexKey, Arc<EscrowRow>>,
    late: Timeline<Folding>,
}

/// A late addition, after the timestamp at which it was folded, its transaction, its statement and
/// its row's key.
type Folding = ((Timestamp, TransactionId, Statement, IndexKey), Arc<LateAddition>);

impl Entry for Folding {
    fn at(&self) -> Timestamp {
        self.0.0
    }

    fn since(&self) -> Timestamp {
        self.1.committed_at
    }
}

/// For each column that a statement adds to, the values on which its answer relies.
pub(crate) type Bounds = Vec<(ColumnId, RangeInclusive<i128>)>;

/// The committed version of a row in escrow, and what may yet be added to it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct EscrowRow {
    pub shape: Arc<TableShape>,
    pub values: SharedRow,
    pub address: Address,
    /// The timestamp of the latest fold, or zero if there has been none.
    pub folded_at: Timestamp,
    /// The transaction of each pending addition.
    pub adders: SmallVec<[TransactionId; 2]>,
    /// Every column that has been added to since the row came into escrow.
    pub pending: SmallVec<[PendingAmounts; 1]>,
}

/// The sums of the negative and of the positive amounts that are pending in one column.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PendingAmounts {
    pub column: ColumnId,
    pub debits: i128,
    pub credits: i128,
    /// The values that all the statements which have added to it allow.
    pub bounds: RangeInclusive<i128>,
}

/// An addition that was folded at a later timestamp than its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LateAddition {
    pub committed_at: Timestamp,
    pub addition: Addition,
    pub row: EscrowRow,
}

/// A new version, with the columns that it has.
pub(crate) type FoldedVersion = (Arc<TableShape>, SharedRow);

/// The versions that one commit's additions have made.
#[derive(Default)]
pub(crate) struct Folded {
    /// In order of position.
    pub versions: Vec<FoldedVersion>,
    pub effects: BTreeMap<(Timestamp, PartId), Effect>,
}

impl EscrowRow {
    pub fn new(shape: Arc<TableShape>, values: SharedRow, address: Address) -> EscrowRow {
        let (folded_at, adders, pending) = Default::default();
        EscrowRow { shape, values, address, folded_at, adders, pending }
    }

    pub fn pending_in(&self, column: ColumnId) -> Option<&PendingAmounts> {
        self.pending.iter().find(|pending| pending.column == column)
    }

    /// Whether the row might pass the filter, whatever the columns that are added to may hold.
    pub fn may_pass(&self, filter: &Filter) -> bool {
        may_pass(filter, &self.shape, &self.values, |column| self.pending_in(column).is_some())
    }

    pub fn memory_bytes(&self) -> u64 {
        ADDITION_BYTES + row_bytes(&self.values) as u64
    }

    fn pending_mut(&mut self, column: ColumnId) -> &mut PendingAmounts {
        let index = self.pending.iter().position(|pending| pending.column == column);
        let index = index.unwrap_or_else(|| {
            let bounds = i128::MIN..=i128::MAX;
            self.pending.push(PendingAmounts { column, debits: 0, credits: 0, bounds });
            self.pending.len() - 1
        });
        &mut self.pending[index]
    }

    /// Counts amounts in with a `sign` of 1, and out again with -1.
    fn count(&mut self, amounts: &Amounts, sign: i128) {
        for &(column, amount) in amounts {
            let pending = self.pending_mut(column);
            pending.debits += sign * amount.min(0);
            pending.credits += sign * amount.max(0);
        }
    }
}

impl Escrow {
    /// Takes in a new addition. `row` is given if the row is not in escrow yet.
    pub fn deposit(
        &mut self,
        adder: TransactionId,
        addition: &Addition,
        bounds: &Bounds,
        row: Option<EscrowRow>,
    ) {
        if let Some(row) = row {
            let earlier = self.rows.insert(addition.key.clone(), Arc::new(row));
            assert!(earlier.is_none(), "a row was put in escrow twice");
        }
        let row = self.row_mut(&addition.key);
        row.adders.push(adder);
        row.count(&addition.amounts, 1);
        for (column, new) in bounds {
            let held = &mut row.pending_mut(*column).bounds;
            *held = *held.start().max(new.start())..=*held.end().min(new.end());
        }
    }

    /// Lets go of an addition that is no longer pending.
    pub fn release(&mut self, adder: TransactionId, addition: &Addition) {
        if self.rows[&addition.key].adders.len() == 1 {
            self.rows.remove(&addition.key);
            return;
        }
        let row = self.row_mut(&addition.key);
        let index = row.adders.iter().position(|other| *other == adder);
        row.adders.remove(index.expect("a pending addition is counted in its row"));
        row.count(&addition.amounts, -1);
    }

    /// The journal's additions that change their rows, among the statements `before` one or among
    /// all. If the transaction has gone on to replace a row, its new version includes the amounts.
    pub fn effective<'j>(
        &self,
        journal: &'j UndoJournal,
        before: Option<Statement>,
    ) -> impl Iterator<Item = &'j Addition> {
        let counts = move |statement: &Statement| before.is_none_or(|before| *statement < before);
        let is_replaced = move |(part, position): Address| {
            let entries = journal.parts.get(&part);
            let entries = entries.filter(|entries| entries.total.replaced.contains(position));
            let mut effects = entries.into_iter().flat_map(|entries| &entries.by_statement);
            effects.any(|(statement, it)| counts(statement) && it.replaced.contains(position))
        };
        journal.additions.iter().filter(move |addition| {
            addition.changes_the_row()
                && counts(&addition.statement)
                && (journal.parts.is_empty() || !is_replaced(self.rows[&addition.key].address))
        })
    }

    /// Makes a new version for each addition, at the addresses from `first` on.
    pub fn fold<'a>(
        &mut self,
        adder: TransactionId,
        committed_at: Timestamp,
        additions: impl IntoIterator<Item = &'a Addition>,
        (run, first): Address,
    ) -> Folded {
        let mut folded = Folded::default();
        for (position, addition) in (first..).zip(additions) {
            let row = self.row_mut(&addition.key);
            let at = committed_at.max(row.folded_at);
            folded.effects.entry((at, row.address.0)).or_default().replaced.insert(row.address.1);
            folded.effects.entry((at, run)).or_default().created.insert(position);
            add_amounts(&row.shape, Arc::make_mut(&mut row.values), &addition.amounts);
            (row.address, row.folded_at) = ((run, position), at);
            folded.versions.push((row.shape.clone(), row.values.clone()));
            if at > committed_at {
                understudy_host::probe!("storage: an addition is folded late");
                let late =
                    LateAddition { committed_at, addition: addition.clone(), row: row.clone() };
                let name = (at, adder, addition.statement, addition.key.clone());
                self.late.push((name, Arc::new(late)));
            }
        }
        folded
    }

    /// The late additions that the stored versions show only after `after`, of those that had
    /// committed by `upto`.
    pub fn late(&self, after: Timestamp, upto: Timestamp) -> impl Iterator<Item = &LateAddition> {
        self.late_folds(after, upto).map(|(_, late)| late)
    }

    /// The same, each after the timestamp of its fold.
    pub fn late_folds(
        &self,
        after: Timestamp,
        upto: Timestamp,
    ) -> impl Iterator<Item = (Timestamp, &LateAddition)> {
        let found = (self.late.len() > 0).then(|| self.late.overlapping(after, upto));
        found.into_iter().flatten().map(|((at, ..), late)| (*at, &**late))
    }

    /// Gives the late additions that the horizon has passed, each after the time of its fold.
    pub fn trim(&mut self, horizon: Timestamp) -> Vec<(Timestamp, Arc<LateAddition>)> {
        let mut passed = self.late.trim(horizon);
        passed.sort_by(|(one, _), (other, _)| one.cmp(other));
        passed.into_iter().map(|((at, ..), late)| (at, late)).collect()
    }

    pub fn late_bytes(&self) -> u64 {
        self.late.len() as u64 * 2 * ADDITION_BYTES
    }

    /// The rows in escrow that have one of these sorted keys, each with the index of its key.
    pub fn among(&self, keys: &Keys) -> Vec<(u32, Arc<EscrowRow>)> {
        let found = |index: usize, row: &Arc<EscrowRow>| (index as u32, row.clone());
        if self.rows.len() < keys.len() {
            let rows = self.rows.iter();
            rows.filter_map(|(key, row)| Some(found(keys.position(key)?, row))).collect()
        } else {
            let keys = keys.iter().enumerate();
            keys.filter_map(|(index, key)| Some(found(index, self.rows.get(key)?))).collect()
        }
    }

    pub fn row_mut(&mut self, key: &IndexKey) -> &mut EscrowRow {
        Arc::make_mut(self.rows.get_mut(key).expect("a pending addition's row is in escrow"))
    }
}

/// Whether a row might pass the filter, if the columns that are `changing` may hold anything.
pub(crate) fn may_pass(
    filter: &Filter,
    shape: &TableShape,
    row: &[Value],
    changing: impl Fn(ColumnId) -> bool,
) -> bool {
    filter.conditions.iter().all(|condition| {
        let position = shape.position_of(condition.column);
        position.is_none_or(|at| changing(condition.column) || condition.test.passes(&row[at]))
    })
}

/// Adds the amounts to those of their columns that `shape` has. The sums wrap, because only the
/// total of several additions need be in range.
pub(crate) fn add_amounts(shape: &TableShape, row: &mut [Value], amounts: &Amounts) {
    for &(column, amount) in amounts {
        match shape.position_of(column).map(|position| &mut row[position]) {
            Some(Value::Integer(integer)) => *integer = integer.wrapping_add(amount as i64),
            Some(Value::Numeric(unscaled)) => *unscaled = unscaled.wrapping_add(amount),
            _ => {}
        }
    }
}
