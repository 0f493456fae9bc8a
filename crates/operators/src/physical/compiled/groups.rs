//! Dividing the rows of one batch into groups.

use datafusion::arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use datafusion::arrow::compute::take;
use datafusion::arrow::datatypes::{
    DataType, Date32Type, Int16Type, Int32Type, Int64Type, SchemaRef,
};
use datafusion::common::Result;
use datafusion::logical_expr::EmitTo;
use datafusion::physical_plan::aggregates::group_values::new_group_values;
use datafusion::physical_plan::aggregates::order::GroupOrdering;

/// Clearing this many slots takes about as long as hashing one row, or as making a hash table.
const SLOTS_PER_ROW: u64 = 16;
const FREE_SLOTS: u64 = 1024;

/// The number of each row's group, and the keys of the groups in the order of their first rows.
type Groups = (Vec<usize>, Vec<ArrayRef>);

pub(super) fn groups_of(keys: &[ArrayRef], schema: &SchemaRef) -> Result<Groups> {
    if let [key] = keys
        && key.null_count() == 0
        && let Some((groups, first_rows)) = match key.data_type() {
            DataType::Int16 => by_slots(key.as_primitive::<Int16Type>().values()),
            DataType::Int32 => by_slots(key.as_primitive::<Int32Type>().values()),
            DataType::Int64 => by_slots(key.as_primitive::<Int64Type>().values()),
            DataType::Date32 => by_slots(key.as_primitive::<Date32Type>().values()),
            _ => None,
        }
    {
        return Ok((groups, vec![take(key, &first_rows, None)?]));
    }
    by_hashes(keys, schema)
}

fn by_hashes(keys: &[ArrayRef], schema: &SchemaRef) -> Result<Groups> {
    let mut table = new_group_values(schema.clone(), &GroupOrdering::None)?;
    let mut groups = Vec::with_capacity(keys[0].len());
    table.intern(keys, &mut groups)?;
    Ok((groups, table.emit(EmitTo::All)?))
}

/// For integers of a small range: each row's group, and each group's first row.
fn by_slots<T: Copy + Ord + Into<i64>>(keys: &[T]) -> Option<(Vec<usize>, UInt32Array)> {
    let least: i64 = keys.iter().copied().min()?.into();
    let range = least.abs_diff(keys.iter().copied().max()?.into());
    if range >= FREE_SLOTS + SLOTS_PER_ROW * keys.len() as u64 {
        return None;
    }
    // A slot has one more than its group's number, or zero.
    let mut slots = vec![0u32; range as usize + 1];
    let mut first_rows = Vec::with_capacity(slots.len().min(keys.len()));
    let group_of = |(row, &key): (usize, &T)| {
        let slot = &mut slots[(key.into() - least) as usize];
        if *slot == 0 {
            first_rows.push(row as u32);
            *slot = first_rows.len() as u32;
        }
        *slot as usize - 1
    };
    let groups = keys.iter().enumerate().map(group_of).collect();
    Some((groups, first_rows.into()))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::arrow::array::{Int64Array, RecordBatch};

    use super::*;

    #[test]
    fn slots_give_the_groups_that_hashes_do() -> Result<()> {
        let values = [i64::MIN, i64::MIN + 1, -3, 0, 900, 5000, i64::MAX - 1, i64::MAX].map(Some);
        let values = || values.into_iter().chain([None]);
        for (one, other) in values().flat_map(|one| values().map(move |other| (one, other))) {
            let keys: ArrayRef = Arc::new(Int64Array::from(vec![None, one, other, other, one]));
            let rows = RecordBatch::try_from_iter([("key", keys.slice(1, 4))])?;
            let (keys, schema) = (rows.columns(), rows.schema_ref());
            assert_eq!(groups_of(keys, schema)?, by_hashes(keys, schema)?);
        }
        Ok(())
    }
}
