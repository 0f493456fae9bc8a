//! Planning a statement that is sent as operations: inserts, and additions to existing rows.
//!
//! Their outcome does not depend on a value that the caller would have to see first, so they are
//! checked and logged in one step. That step never waits. It admits all of a statement's operations
//! or none, and the caller then takes another course.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use understudy_placement::{Statement, Timestamp, TransactionId};
use understudy_rows::{
    ColumnId, ColumnType, FetchedBytes, Filter, Key, Row, TableId, TableShape, Value,
};

use super::plan::WriteBuilder;
use super::{Attempt, Lookup};
use crate::column::check_types;
use crate::escrow::{EscrowRow, may_pass};
use crate::journal::{Addition, Amounts};
use crate::key::{self, IndexKey};
use crate::{Change, Result, SliceRows};

/// A row in escrow is logged and kept whole, at the word of a request of a few bytes. A larger one
/// must be locked and written, so that it counts against its gateway's memory.
const MAX_ESCROW_ROW_BYTES: usize = 32 << 10;

/// What one statement does to rows of one table. No key may occur twice.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operations {
    /// The table that is written.
    pub table: Arc<TableShape>,
    /// The columns that are added to. Each addition has one amount for each.
    pub columns: Vec<AddedColumn>,
    /// One operation for each key.
    pub rows: Vec<Operation>,
}

/// An integer or numeric column that is not part of the key. A numeric's bounds and amounts are in
/// units of its last digit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddedColumn {
    /// Its position in the table.
    pub position: usize,
    /// The values for which the statement is sure to succeed, and to find its rows. The column's
    /// type limits them further.
    pub bounds: RangeInclusive<i128>,
}

/// What to do under one key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Operation {
    /// Inserts the row. The statement is refused if the key is taken.
    Insert(Row),
    /// Adds the amounts to the row with this key, if there is one.
    Add(Key, Vec<i128>),
    /// Inserts the row, or else adds the amounts to the one that has its key. With no amounts, this
    /// is `ON CONFLICT DO NOTHING`.
    InsertOrAdd(Row, Vec<i128>),
}

impl Operation {
    /// The primary key of its row.
    pub fn key(&self, table: &TableShape) -> Key {
        match self {
            Operation::Insert(row) | Operation::InsertOrAdd(row, _) => table.key_of(row),
            Operation::Add(key, _) => key.clone(),
        }
    }

    /// The row that it inserts if the key is free.
    pub fn new_row(&self) -> Option<&Row> {
        match self {
            Operation::Insert(row) | Operation::InsertOrAdd(row, _) => Some(row),
            Operation::Add(..) => None,
        }
    }

    fn amounts(&self) -> Option<&[i128]> {
        match self {
            Operation::Add(_, amounts) | Operation::InsertOrAdd(_, amounts) => Some(amounts),
            Operation::Insert(_) => None,
        }
    }
}

/// What admitted operations have found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applied {
    /// How many rows were inserted.
    pub inserted: u64,
    /// How many rows existed, and were added to.
    pub existing: u64,
    /// If any of the rows is newer than the transaction's snapshot, none is newer than this.
    pub changed_by: Option<Timestamp>,
}

impl std::ops::AddAssign for Applied {
    fn add_assign(&mut self, other: Applied) {
        self.inserted += other.inserted;
        self.existing += other.existing;
        self.changed_by = self.changed_by.max(other.changed_by);
    }
}

/// The result of planning [`Operations`].
#[derive(Debug)]
pub enum Admission {
    /// They can be logged.
    Admitted {
        /// The log record, to be applied before the slice's lock is released.
        change: Change,
        /// What to tell the statement.
        applied: Applied,
        /// The keys of the additions that found no row. The caller must keep them vacant.
        absent: Vec<Key>,
        /// The indexes of the operations that change nothing: those additions, and the inserts that
        /// give way to a row.
        skipped: Vec<u32>,
    },
    /// Another transaction is changing or has locked one of the rows.
    Obstructed,
    /// The statement needs the rows themselves: it may fail, or it has written them already.
    Refused,
}

/// Who is writing, and what it must keep out of.
pub struct Applicant<'a> {
    /// The transaction that the operations belong to.
    pub transaction: TransactionId,
    /// Its present statement.
    pub statement: Statement,
    /// Its snapshot, which affects only [`Applied::changed_by`].
    pub snapshot: Timestamp,
    /// The ranges that other transactions have locked.
    pub ranges: &'a [&'a Filter],
    /// False only for a bug that the simulator plants.
    pub heeds_pending_amounts: bool,
}

impl Operations {
    /// Checks the rows' types, and prepares the search for their keys. Call it without the slice's
    /// lock.
    pub fn lookup(&self) -> Result<Lookup> {
        let types = || self.table.columns.iter().map(|column| column.column_type);
        let mut new_rows = self.rows.iter().filter_map(Operation::new_row);
        new_rows.try_for_each(|row| check_types(row, types()))?;
        let keys = Vec::from_iter(self.rows.iter().map(|operation| operation.key(&self.table)));
        Ok(Lookup::new(self.table.clone(), &keys).limited())
    }

    fn column_id(&self, added: &AddedColumn) -> Option<ColumnId> {
        let column = self.table.columns.get(added.position);
        column.filter(|_| !self.table.key.contains(&added.position)).map(|column| column.id)
    }

    /// The amounts, if the row stays within its bounds whichever of these and of the pending ones
    /// are added. That is the escrow test.
    fn admit(&self, row: &EscrowRow, amounts: &[i128]) -> Option<Amounts> {
        let admit = |(added, &amount): (&AddedColumn, &i128)| {
            let column = self.column_id(added)?;
            let value = match row.values[added.position] {
                Value::Integer(integer) => i128::from(integer),
                Value::Numeric(unscaled) => unscaled,
                _ => return None,
            };
            let pending = row.pending_in(column);
            let (debits, credits) = pending.map_or((0, 0), |it| (it.debits, it.credits));
            let lowest = value.checked_add(debits.checked_add(amount.min(0))?)?;
            let highest = value.checked_add(credits.checked_add(amount.max(0))?)?;
            let of_type = range_of(self.table.columns[added.position].column_type)?;
            let of_others = pending.map_or(&of_type, |pending| &pending.bounds);
            let fits = |extreme| {
                [&added.bounds, &of_type, of_others].iter().all(|it| it.contains(extreme))
            };
            (fits(&lowest) && fits(&highest)).then_some((column, amount))
        };
        let is_well_formed = amounts.len() == self.columns.len()
            && self.columns.is_sorted_by(|earlier, later| earlier.position < later.position);
        is_well_formed.then(|| self.columns.iter().zip(amounts).map(admit).collect())?
    }
}

fn range_of(column_type: ColumnType) -> Option<RangeInclusive<i128>> {
    Some(match column_type {
        ColumnType::Int16 => i16::MIN.into()..=i16::MAX.into(),
        ColumnType::Int32 => i32::MIN.into()..=i32::MAX.into(),
        ColumnType::Int64 => i64::MIN.into()..=i64::MAX.into(),
        ColumnType::Numeric { precision, .. } => {
            let greatest = 10_i128.checked_pow(precision.into())? - 1;
            -greatest..=greatest
        }
        _ => return None,
    })
}

impl SliceRows {
    /// Plans the operations, given the [lookup](Operations::lookup) of their keys.
    pub fn plan_operations(
        &self,
        operations: &Operations,
        lookup: &mut Lookup,
        Applicant { transaction, statement, snapshot, ranges, heeds_pending_amounts }: Applicant<
            '_,
        >,
    ) -> Result<Attempt<Admission>> {
        let (shape, since) = (&operations.table, snapshot.max(self.horizon()));
        let Some((mut rows, findings)) = self.find_rows(lookup, transaction, since)? else {
            return Ok(Attempt::Cold);
        };
        if !findings.pending.is_empty() {
            return Ok(Attempt::Ready(Admission::Obstructed));
        } else if rows.len() < operations.rows.len() {
            return Ok(Attempt::Ready(Admission::Refused));
        }
        let tablet = self.tablet(shape.id);
        let mut builder = WriteBuilder::new(tablet, self.full_run_rows(shape.id));
        let changes = findings.changed.iter().map(|(_, at)| *at);
        let changed_by = changes.max().or((since > snapshot).then_some(since));
        let (mut applied, mut absent) = (Applied { changed_by, ..Applied::default() }, vec![]);
        let mut skipped = Vec::new();
        for ((operation, &index), nth) in operations.rows.iter().zip(&lookup.asked).zip(0..) {
            let (Some((address, values)), Some(tablet)) = (rows[index as usize].take(), tablet)
            else {
                let is_in_a_range = if let Some(row) = operation.new_row() {
                    builder.append(statement, &row.as_slice().into());
                    applied.inserted += 1;
                    ranges.iter().any(|range| range.passes(shape, row))
                } else {
                    absent.push(operation.key(shape));
                    skipped.push(nth);
                    ranges.iter().any(|range| range.may_pass_key(shape, &absent[absent.len() - 1]))
                };
                if is_in_a_range {
                    return Ok(Attempt::Ready(Admission::Obstructed));
                }
                continue;
            };
            if FetchedBytes::of(&values) > MAX_ESCROW_ROW_BYTES {
                return Ok(Attempt::Ready(Admission::Refused));
            }
            let key = IndexKey::from_slice(lookup.search.keys.get(index as usize));
            let (held, new) = (tablet.escrow.rows.get(&key), values.into());
            let new = EscrowRow::new(shape.clone(), new, address);
            let row = held.filter(|_| heeds_pending_amounts).map_or(&new, |held| held);
            let is_changing = |column| {
                row.pending_in(column).is_some()
                    || operations.columns.iter().any(|it| operations.column_id(it) == Some(column))
            };
            if ranges.iter().any(|range| may_pass(range, shape, &new.values, is_changing)) {
                return Ok(Attempt::Ready(Admission::Obstructed));
            }
            // A fold writes the columns that the row's first adder knew of.
            let is_shareable =
                !tablet.parts[&address.0].hidden.contains(address.1) && row.shape == *shape;
            let amounts = operation.amounts().filter(|_| is_shareable);
            let Some(amounts) = amounts.and_then(|amounts| operations.admit(row, amounts)) else {
                return Ok(Attempt::Ready(Admission::Refused));
            };
            skipped.extend(operations.columns.is_empty().then_some(nth));
            let addition = Addition { key, statement, amounts, is_undone: false };
            builder.additions.push((addition, held.is_none().then_some((address, new.values))));
            applied.existing += 1;
        }
        let bounds = |it: &AddedColumn| Some((operations.column_id(it)?, it.bounds.clone()));
        builder.bounds = operations.columns.iter().filter_map(bounds).collect();
        let change = builder.into_change(shape.clone(), transaction);
        Ok(Attempt::Ready(Admission::Admitted { change, applied, absent, skipped }))
    }

    /// Whether the transaction has a pending addition to the row with this key.
    pub fn is_adding_to(&self, transaction: TransactionId, table: TableId, key: &Key) -> bool {
        let tablet = self.tablet(table).filter(|it| it.journals.contains_key(&transaction));
        let row = tablet.and_then(|it| it.escrow.rows.get(&key::index_key(&it.shape, key)));
        row.is_some_and(|row| row.adders.contains(&transaction))
    }

    /// All the transactions that have one.
    pub fn adders_to(&self, table: TableId, key: &Key) -> &[TransactionId] {
        let tablet = self.tablet(table);
        let row = tablet.and_then(|it| it.escrow.rows.get(&key::index_key(&it.shape, key)));
        row.map_or(&[], |row| &row.adders)
    }
}
