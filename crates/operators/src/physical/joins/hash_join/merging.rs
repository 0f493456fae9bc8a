//! Merging a hash join's left side with a table that is stored in the order of the join's keys.
//!
//! The index of [each slice](super::by_slice) is then sorted and not hashed. Its keys are looked
//! for in each block, whose leading keys stay as the runs in which they are stored.
//!
//! The table's order only chooses that index. Each block's own order is checked, and rows that lack
//! it, as recent ones do, are looked up one by one.

use datafusion::arrow::array::UInt32Array;
use datafusion::arrow::compute::take;
use datafusion::common::Result;
use datafusion::physical_expr::expressions::Column;
use understudy_host::miniature::Shortcut;
use understudy_kernels::{Arrival, Found, KeyIndex, Runs};
use understudy_storage::{Coded, Codes};

use crate::physical::joins::pairing::Pairing;
use crate::physical::reading::rows::Rows;
use crate::physical::reading::steps::stored_column;
use crate::physical::{Expression, Plan};

/// How many other columns sort a segment's rows before this key of the `right` side does.
fn rank_of(key: &Expression, right: &Plan) -> Option<usize> {
    let (scan, position) = stored_column(right, key.downcast_ref::<Column>()?.index())?;
    let (order, key) = (&scan.table.order, &scan.table.key);
    let mut sorting = order.iter().chain(key.iter().filter(|it| !order.contains(it)));
    sorting.position(|&it| it == position)
}

/// The same join, with its keys in the order in which they sort the `right` side.
pub(super) fn in_stored_order(mut pairing: Pairing, right: &Plan) -> Pairing {
    pairing.on.sort_by_key(|(_, key)| rank_of(key, right));
    pairing
}

pub(super) fn arrival_of(pairing: &Pairing, right: &Plan) -> Arrival {
    let mut keys = pairing.on.iter().enumerate();
    match keys.all(|(nth, (_, key))| rank_of(key, right) == Some(nth)) {
        true => Arrival::Ordered,
        false => Arrival::Unordered,
    }
}

/// The rows that have matches, if they can be found by merging.
pub(super) fn merged(index: &KeyIndex, keys: &[Expression], rows: &Rows) -> Result<Option<Found>> {
    let Some((last, leading)) = keys.split_last().filter(|_| index.is_sorted()) else {
        return Ok(None);
    };
    let mut coded = Vec::new();
    for key in leading {
        let Some(column) = key.downcast_ref::<Column>() else { return Ok(None) };
        let Some(runs) = rows.runs(column.index())? else { return Ok(None) };
        coded.push(runs);
    }
    let whole = Codes::constant(rows.len());
    let lists = coded.iter().map(|it| &it.codes).chain(coded.is_empty().then_some(&whole));
    let (Some(ends), codes) = Codes::aligned(&Vec::from_iter(lists)) else { return Ok(None) };
    let of_runs =
        |(key, codes): (&Coded, _)| take(&key.values, &UInt32Array::new(codes, None), None);
    let keys = coded.iter().zip(codes).map(of_runs).collect::<Result<Vec<_>, _>>()?;
    let last = rows.evaluate(last)?.into_array()?;
    let found = index.merge(Runs { ends: &ends, keys: &keys }, &last)?;
    Ok(found.inspect(|_| Shortcut::MergedJoin.note()))
}
