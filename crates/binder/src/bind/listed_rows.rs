//! Keeping the order of rows that a statement lists, in `VALUES` or in a `UNION ALL` of constants.
//!
//! Clients pair such rows with their results by position. But a row that holds a subquery needs a
//! plan of its own, and the inputs of a union are read in any order. So each row gets its *place*
//! as a column, and the union is sorted by that.
//!
//! A list with effects needs no sort, since the engine reads the inputs of such a union one after
//! another, and each only when its rows are wanted.

use arrow::datatypes::DataType;
use datafusion::common::Column;
use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use understudy_functions::{can_fail, has_effect};
use understudy_parser::ast::SetExpr;
use understudy_rewrite::PLACE_IN_LIST;
use understudy_rewrite::nodes::{self, constant_rows, named};
use understudy_values::Result;

use super::Binder;
use super::query::{Output, sorted};
use super::series::is_streamed;

/// Some of a list's rows, which are the values of `exprs` over `plan`.
pub struct Part {
    pub plan: LogicalPlan,
    pub exprs: Vec<Expr>,
}

impl Part {
    /// Such rows are all computed when the query is planned, even those that a condition rejects.
    fn is_constant_row(&self) -> bool {
        matches!(&self.plan, LogicalPlan::EmptyRelation(rows) if rows.produce_one_row)
            && !self.contains(can_fail)
    }

    fn contains(&self, test: impl Fn(&Expr) -> bool) -> bool {
        self.exprs.iter().any(|expr| nodes::contains(expr, &test))
            || nodes::plan_contains(&self.plan, &test)
    }

    fn projected(self, columns: &[Column]) -> Result<LogicalPlan> {
        let exprs = self.exprs.into_iter().zip(columns).map(|(expr, name)| named(expr, name));
        nodes::project(self.plan, exprs.collect())
    }
}

/// A column of the union.
type Slot = (Column, DataType);

/// Those of a result whose values are columns.
pub fn slots_of(columns: &[Output]) -> Vec<Slot> {
    let slot = |Output { value, .. }: &Output| {
        (value.expr.try_as_col().expect("it is a column").clone(), value.sql_type.arrow())
    };
    columns.iter().map(slot).collect()
}

/// Whether a query reads no table but in subqueries, and so gives its rows in their written order.
#[recursive::recursive]
pub fn is_list(body: &SetExpr) -> bool {
    match body {
        SetExpr::Values(_) => true,
        SetExpr::Select(select) => select.from.is_empty(),
        SetExpr::Query(query) => is_list(&query.body),
        SetExpr::SetOperation { left, right, .. } => is_list(right) && is_list(left),
        _ => false,
    }
}

/// The parts' rows in any order.
pub fn unordered(parts: Vec<Part>, columns: &[Slot]) -> Result<LogicalPlan> {
    let names = names_of(columns);
    nodes::union_all(parts.into_iter().map(|part| part.projected(&names)).collect::<Result<_>>()?)
}

impl Binder<'_> {
    /// The parts' rows, one part after another. The branches of a union stay apart, since unlike a
    /// row of `VALUES` a branch computes only the columns that are read.
    pub(super) fn listed(
        &mut self,
        mut parts: Vec<Part>,
        columns: &[Slot],
        is_union: bool,
    ) -> Result<LogicalPlan> {
        // Correlated rows get their order when they are decorrelated.
        let is_reference = |part: &Expr| matches!(part, Expr::OuterReferenceColumn(..));
        if parts.len() == 1 || parts.iter().any(|part| part.contains(is_reference)) {
            return unordered(parts, columns);
        }
        let is_constant = |part: &Part| !is_union && part.is_constant_row();
        if parts.iter().any(|part| part.contains(has_effect)) {
            return with_constants_together(parts, columns, is_constant);
        }
        let (mut slots, keys) =
            (columns.to_vec(), [self.fresh(PLACE_IN_LIST), self.fresh("position")]);
        slots.extend(keys.iter().map(|key| (key.clone(), DataType::UInt64)));
        for (place, part) in parts.iter_mut().enumerate() {
            let position = if is_series(&part.plan) {
                let mut order;
                (part.plan, order) = self.ordered(&part.plan)?;
                order.remove(0).expr
            } else {
                self.number_in_order(&mut part.plan)?
            };
            part.exprs.extend([lit(place as u64), position]);
        }
        let order = keys.iter().map(|key| Expr::Column(key.clone()).sort(true, false));
        let rows = sorted(with_constants_together(parts, &slots, is_constant)?, order.collect())?;
        nodes::project(rows, names_of(columns).into_iter().map(Expr::Column).collect())
    }
}

/// A union in which neighbouring rows that `is_constant` are one input.
fn with_constants_together(
    parts: Vec<Part>,
    slots: &[Slot],
    is_constant: impl Fn(&Part) -> bool,
) -> Result<LogicalPlan> {
    let (mut parts, mut inputs) = (parts.into_iter().peekable(), Vec::new());
    while parts.peek().is_some() {
        let constants = std::iter::from_fn(|| parts.next_if(&is_constant));
        let rows = Vec::from_iter(constants.map(|part| part.exprs));
        if !rows.is_empty() {
            let plan = constant_rows(rows, slots)?;
            inputs.push(Part { exprs: nodes::columns_of(&plan), plan });
        }
        inputs.extend(parts.next());
    }
    unordered(inputs, slots)
}

/// Whether the rows are those of a series that streams, which a sort would have to read whole.
fn is_series(mut plan: &LogicalPlan) -> bool {
    while let LogicalPlan::Projection(_) | LogicalPlan::Filter(_) = plan {
        plan = plan.inputs()[0];
    }
    matches!(plan, LogicalPlan::TableScan(scan) if is_streamed(scan))
}

fn names_of(slots: &[Slot]) -> Vec<Column> {
    slots.iter().map(|(name, _)| name.clone()).collect()
}
