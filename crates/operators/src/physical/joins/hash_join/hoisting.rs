//! Computing once for each left row what a join's filter would compute for each of its pairs.
//!
//! In `quantity > 2 * total / count`, where the last two are of a product, the division is far the
//! dearest part. The premise is that it is not volatile. It may still fail for a row that has no
//! pair, so any error leaves the filter as it was written.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use datafusion::arrow::array::{Array, ArrayRef, RecordBatch, UInt32Array};
use datafusion::arrow::compute::{concat, take};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{JoinSide, Result};
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{BinaryExpr, CastExpr, Column, NotExpr};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr_common::physical_expr::with_new_children_if_necessary;
use understudy_dispatch::BATCH_ROWS;
use understudy_host::miniature::Shortcut;
use understudy_values::{checkpoint, held_bytes, reserve};

use super::build::batch_of;
use crate::physical::Expression;
use crate::physical::bounds::checked::without_checkpoint;
use crate::physical::joins::pairing::{Pairing, Taken, passing};
use crate::physical::reading::rows::can_compute;

/// What is hoisted is not reserved from the pool, so it must be small.
const MAX_BYTES: usize = 16 << 20;
/// It is done only once there have been so many pairs for each left row.
const PAIRS_PER_ROW: usize = 2;

/// Belongs to one left side.
#[derive(Default)]
pub(super) struct Hoisting {
    pairs: AtomicUsize,
    hoisted: OnceLock<Option<Hoisted>>,
}

struct Hoisted {
    /// Its columns are the original's, and then the parts.
    filter: Expression,
    parts: Vec<ArrayRef>,
}

impl Hoisting {
    /// As [`Pairing::filtered`].
    pub fn filtered(
        &self,
        pairing: &Pairing,
        [left, right]: [&RecordBatch; 2],
        pairs: [UInt32Array; 2],
    ) -> Result<[UInt32Array; 2]> {
        let count = pairs[0].len();
        let pays = || self.pairs.fetch_add(count, Relaxed) > PAIRS_PER_ROW * left.num_rows();
        let hoist = || self.hoisted.get_or_init(|| Hoisted::of(pairing, left)).as_ref();
        let hoisted = (pairing.has_filter && count > 0 && pays()).then(hoist).flatten();
        let Some(Hoisted { filter, parts }) = hoisted else {
            return pairing.filtered([left, right], pairs);
        };
        let sides = [Taken::At(left, &pairs[0]), Taken::At(right, &pairs[1])];
        let (_, mut columns, _) = pairing.filter_input(sides, count)?.into_parts();
        for part in parts {
            columns.push(take(part, &pairs[0], None)?);
        }
        passing(pairs, filter.evaluate(&batch_of(columns, count)?)?)
    }
}

impl Hoisted {
    fn of(pairing: &Pairing, left: &RecordBatch) -> Option<Hoisted> {
        let (mut expressions, mut bytes) = (Vec::new(), 0);
        let filter = without_left_parts(pairing.filter.expression(), pairing, &mut expressions, 0);
        let filter = filter.ok().filter(|_| !expressions.is_empty())?;
        let mut parts = vec![Vec::new(); expressions.len()];
        for start in (0..left.num_rows()).step_by(BATCH_ROWS) {
            checkpoint().ok()?;
            let rows = left.slice(start, BATCH_ROWS.min(left.num_rows() - start));
            let input = pairing.filter_input([Taken::All(&rows), Taken::Nulls], rows.num_rows());
            let input = input.ok().filter(|it| fits(it.columns(), &mut 0))?;
            for (expression, part) in expressions.iter().zip(&mut parts) {
                let values = expression.evaluate(&input).ok()?.into_array(rows.num_rows()).ok()?;
                fits(std::slice::from_ref(&values), &mut bytes).then(|| part.push(values))?;
            }
        }
        reserve(bytes).ok()?;
        Shortcut::HoistedJoinFilter.note();
        let whole = |part: &Vec<ArrayRef>| {
            concat(&Vec::from_iter(part.iter().map(|it| &**it as &dyn Array))).ok()
        };
        Some(Hoisted { filter, parts: parts.iter().map(whole).collect::<Option<_>>()? })
    }
}

/// A plain `numeric` is held as bytes.
fn is_number(data_type: &DataType) -> bool {
    data_type.is_primitive() || *data_type == DataType::BinaryView
}

fn fits(columns: &[ArrayRef], bytes: &mut usize) -> bool {
    *bytes += columns.iter().map(|it| held_bytes(it)).sum::<usize>();
    *bytes <= MAX_BYTES
}

/// Adds the largest such parts to `parts`, and puts columns in their places. Nothing is taken out
/// of a `CASE`, which may guard a slow call, or out of a function of arrays.
fn without_left_parts(
    expression: &Expression,
    pairing: &Pairing,
    parts: &mut Vec<Expression>,
    depth: usize,
) -> Result<Expression> {
    const MAX_DEPTH: usize = 8;
    let (sources, schema) = (pairing.filter.column_indices(), pairing.filter.schema());
    let is_checkpoint = !Arc::ptr_eq(without_checkpoint(expression), expression);
    let takes_values = expression.is::<ScalarFunctionExpr>()
        || expression.is::<BinaryExpr>()
        || expression.is::<CastExpr>()
        || expression.is::<NotExpr>();
    if !(takes_values || is_checkpoint) || depth == MAX_DEPTH {
        return Ok(expression.clone());
    }
    let columns = collect_columns(expression);
    if !is_checkpoint
        && !columns.is_empty()
        && columns.iter().all(|it| sources[it.index()].side == JoinSide::Left)
        && can_compute(expression, schema)
        && is_number(&expression.data_type(schema)?)
    {
        parts.push(expression.clone());
        return Ok(Arc::new(Column::new("", sources.len() + parts.len() - 1)));
    }
    let within = |part| without_left_parts(part, pairing, parts, depth + 1);
    let operands = expression.children().into_iter().map(within).collect::<Result<_>>()?;
    with_new_children_if_necessary(expression.clone(), operands)
}
