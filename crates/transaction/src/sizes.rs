//! Bounds on the size of a row, of a small write, and of what a request searches for.
//!
//! A worker holds about ten copies of a row while it logs, replicates and flushes it, outside any
//! statement's budget. It cannot refuse a message before it has read it, so the sender must.

use std::ops::Bound;

use understudy_rows::{Condition, Filter, Key, TableShape, Test, Value};
use understudy_storage::{Edit, Operation, Operations};

use crate::{Result, TransactionError};

/// One request carries about this much of a statement's rows at most, unless it has only one.
pub const MAX_WRITE_BYTES: usize = 4 << 20;

/// Fails if a row is larger than `max_bytes`. The columns by which it is found and sorted count
/// twice, since they are also copied into keys.
pub fn require_storable(
    table: &TableShape,
    bytes_at: impl Fn(usize) -> usize,
    max_bytes: usize,
) -> Result<()> {
    let sorted_by = table.order.iter().filter(|position| !table.key.contains(position));
    let in_keys = table.key.iter().chain(sorted_by).copied();
    match (0..table.columns.len()).chain(in_keys).map(bytes_at).sum() {
        bytes if bytes > max_bytes => Err(TransactionError::RowTooLarge { bytes, max_bytes }),
        _ => Ok(()),
    }
}

pub fn of_values<'v>(values: impl IntoIterator<Item = &'v Value>) -> usize {
    values.into_iter().map(|value| size_of::<Value>() + value.heap_bytes()).sum()
}

pub fn of_keys(keys: &[Key]) -> usize {
    keys.iter().map(of_values).sum()
}

pub fn of_filter(filter: &Filter) -> usize {
    let of_test = |test: &Test| match test {
        Test::OneOf(values) => of_values(values),
        Test::Between(lower, upper) => {
            of_values([lower, upper].into_iter().filter_map(|bound| match bound {
                Bound::Included(value) | Bound::Excluded(value) => Some(value),
                Bound::Unbounded => None,
            }))
        }
    };
    filter.conditions.iter().map(|it| size_of::<Condition>() + of_test(&it.test)).sum()
}

pub fn of_edit(edit: &Edit) -> usize {
    let (Edit::Put(values) | Edit::Delete(values)) = edit;
    of_values(values)
}

pub fn of_operations(operations: &Operations) -> usize {
    operations.rows.iter().map(of_operation).sum()
}

fn of_operation(operation: &Operation) -> usize {
    use Operation::{Add, Insert, InsertOrAdd};
    let (Insert(values) | InsertOrAdd(values, _) | Add(values, _)) = operation;
    of_values(values)
}
