//! Taking the parts that have a quick way out of an expression that has none as a whole.
//!
//! In `url LIKE '%x' OR lower(agent) = 'y'`, the second test is computed once for each agent, and
//! becomes a column for the `OR`. A part that fails is left where it is, since DataFusion might not
//! have computed it for that row. Nothing is taken out of a `CASE`, which may guard a slow call.

use std::sync::Arc;

use datafusion::arrow::array::ArrayRef;
use datafusion::common::Result;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{
    BinaryExpr, CastExpr, Column, IsNotNullExpr, IsNullExpr, NotExpr,
};
use datafusion::physical_expr_common::physical_expr::with_new_children_if_necessary;

use super::arithmetic;
use super::rows::{Rows, Values};
use crate::physical::Expression;

/// Each level looks at all that is beneath it.
const MAX_DEPTH: usize = 8;
/// They are all held at once.
const MAX_PARTS: usize = 16;

/// Adds the values of such parts to `computed`. They stand for the columns from `width` on.
pub(super) fn without_quick_parts(
    expression: &Expression,
    rows: &Rows,
    width: usize,
    computed: &mut Vec<ArrayRef>,
    depth: usize,
) -> Result<Expression> {
    let takes_values = expression.is::<ScalarFunctionExpr>()
        || expression.is::<BinaryExpr>()
        || expression.is::<CastExpr>()
        || expression.is::<NotExpr>()
        || expression.is::<IsNullExpr>()
        || expression.is::<IsNotNullExpr>();
    if !takes_values || depth == MAX_DEPTH || rows.zone().is_none() {
        return Ok(expression.clone());
    }
    let mut parts = Vec::<Expression>::new();
    for part in expression.children() {
        if !part.children().is_empty()
            && computed.len() < MAX_PARTS
            && let Ok(Some(values)) = quickly(part, rows)
        {
            parts.push(Arc::new(Column::new("", width + computed.len())));
            computed.push(values.into_array()?);
        } else {
            parts.push(without_quick_parts(part, rows, width, computed, depth + 1)?);
        }
    }
    with_new_children_if_necessary(expression.clone(), parts)
}

fn quickly(part: &Expression, rows: &Rows) -> Result<Option<Values>> {
    match arithmetic::evaluate(part, rows)? {
        Some(narrow) => Ok(Some(Values::Narrow(narrow))),
        None => Ok(rows.evaluate_coded(part)?.map(Values::Coded)),
    }
}
