//! Joins of which each right row needs only its nearest few matches, as a sale needs only the
//! latest price before it.
//!
//! The index is sorted by the column that the condition bounds. So a row's candidates are tried
//! from one end, a few at a time, until enough have passed. All those with equal values are tried
//! together. What is left untried then comes strictly after the matches that have been given.

use datafusion::common::{JoinSide, JoinType};
use datafusion::physical_expr::expressions::Column;
use serde::{Deserialize, Serialize};

use super::lookups::{Bound, Lookups};
use crate::physical::Plan;
use crate::physical::joins::pairing::Pairing;

/// Lets a join omit a pair if it gives `count` others of that right row which come before it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Nearest {
    /// The column of the left side by which pairs are in order.
    pub column: usize,
    pub descends: bool,
    pub count: u32,
}

impl Nearest {
    /// Whether the join's one index would be sorted by the column, which is then never null.
    pub fn suits(&self, join: &Plan) -> bool {
        let Pairing { kind, filter, .. } = Pairing::of(join);
        let Lookups { operands, all } = Lookups::of(&filter);
        let is_of_column = |bound: &Bound| {
            let operand = operands[0][bound.operands[0]].downcast_ref::<Column>();
            let source = operand.map(|it| &filter.column_indices()[it.index()]);
            source.is_some_and(|it| it.side == JoinSide::Left && it.index == self.column)
        };
        let [lookup] = &all[..] else { return false };
        matches!(kind, JoinType::Inner | JoinType::Right)
            && lookup.element.is_none()
            && !lookup.bounds.is_empty()
            && lookup.bounds.iter().all(is_of_column)
            // A sort may tell zeros or NaNs apart otherwise than the index does.
            && !join.children()[0].schema().field(self.column).data_type().is_floating()
    }
}
