//! Keeping the order of rows that a statement lists, in `VALUES` or in a `UNION ALL` of constants.
//!
//! Clients pair such rows with their results by position. But a row that holds a subquery needs a
//! plan of its own, and the inputs of a union are read in any order. So each row gets its *place*
//! as a column, and the union is sorted by that.
//!
//! A value that calls `nextval` or its kin must also be computed in its turn. It is *postponed*:
//! its row brings only its subqueries' answers through the sort, and a `CASE` on the place computes
//! it afterwards. Nothing is postponed if a subquery itself draws numbers, since that would come
//! first. The engine reads the inputs of such a union one after another.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::TreeNode;
use datafusion::common::{Column, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, JoinType, LogicalPlan, Values, lit};
use understudy_functions::can_fail;
use understudy_parser::ast::SetExpr;
use understudy_rewrite::drawn_numbers::{PLACE_IN_LIST, WHOLE_FIRST_ROW, as_draw, as_read};
use understudy_rewrite::logic::lazy_case;
use understudy_rewrite::nodes::{self, named};
use understudy_values::Result;

use super::Binder;
use super::query::{Output, sorted};
use super::series::is_streamed;
use super::volatility::with_effects_kept;

/// Some of a list's rows, which are the values of `exprs` over `plan`.
pub struct Part {
    pub plan: LogicalPlan,
    pub exprs: Vec<Expr>,
}

impl Part {
    /// Such rows are all computed when the query is planned, even those that a condition rejects.
    fn is_constant_row(&self) -> bool {
        matches!(&self.plan, LogicalPlan::EmptyRelation(rows) if rows.produce_one_row)
            && !self.contains(|part| is_draw(part) || can_fail(part))
    }

    fn contains(&self, test: impl Fn(&Expr) -> bool) -> bool {
        self.exprs.iter().any(|expr| nodes::contains(expr, &test))
            || nodes::plan_contains(&self.plan, &test)
    }

    /// Whether PostgreSQL computes all of its subqueries to their ends, before any other call of a
    /// sequence.
    fn is_computed_whole(&self) -> bool {
        let is_conditional = |part: &Expr| {
            matches!(part, Expr::Case(_))
                || matches!(part, Expr::BinaryExpr(both) if both.op.is_logic_operator())
        };
        let may_skip = |node: &LogicalPlan| {
            Ok(match node {
                LogicalPlan::Join(join) => {
                    join.join_type != JoinType::Inner || join.filter.is_some()
                }
                LogicalPlan::Aggregate(total) => !total.group_expr.is_empty(),
                LogicalPlan::Filter(filter) => !is_always_true(&filter.predicate),
                // A `WITH` query with effects has one that keeps all its rows.
                LogicalPlan::Limit(limit) => limit.fetch.as_deref() != Some(&lit(i64::MAX)),
                LogicalPlan::EmptyRelation(rows) => !rows.produce_one_row,
                LogicalPlan::Projection(_) | LogicalPlan::Extension(_) => false,
                _ => true,
            })
        };
        !self.exprs.iter().any(calls_sequence)
            && !self.contains(is_conditional)
            && matches!(self.plan.exists(may_skip), Ok(false))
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

/// A plan of rows that need no input.
pub fn constant_rows(rows: Vec<Vec<Expr>>, columns: &[Slot]) -> Result<LogicalPlan> {
    let field = |(column, data_type): &Slot| Field::new(&column.name, data_type.clone(), true);
    let schema = Schema::new(Vec::from_iter(columns.iter().map(field)));
    Ok(LogicalPlan::Values(Values { schema: Arc::new(schema.try_into()?), values: rows }))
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
        let mut slots = Vec::from_iter(
            columns.iter().map(|(name, data_type)| (self.fresh(&name.name), data_type.clone())),
        );
        let position = if parts[0].is_computed_whole() { WHOLE_FIRST_ROW } else { "position" };
        let results = self.postpone_calls(&mut parts, &mut slots)?;
        let keys = [self.fresh(PLACE_IN_LIST), self.fresh(position)];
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
        let is_constant = |part: &Part| !is_union && part.is_constant_row();
        let rows = sorted(with_constants_together(parts, &slots, is_constant)?, order.collect())?;
        let place = Expr::Column(keys[0].clone());
        let result = |(runs, (name, _)): (&Vec<Run>, &Slot)| named(by_place(&place, runs), name);
        with_effects_kept(nodes::project(rows, results.iter().zip(columns).map(result).collect())?)
    }

    /// The same rows, as a projection that computes their volatile values over a list of the rest.
    pub(super) fn computed_by_place(&mut self, list: Values) -> Result<LogicalPlan> {
        let (names, mut rows) = (list.schema.columns(), list.values);
        let fields = list.schema.fields().iter();
        let mut slots =
            Vec::from_iter(fields.map(|it| (self.fresh("listed"), it.data_type().clone())));
        let (place, mut results) = (self.fresh("place"), Vec::new());
        for (at, slot) in slots.iter().enumerate() {
            let mut runs: Vec<Run> = Vec::new();
            for (place, row) in rows.iter_mut().enumerate() {
                let value = match row[at].is_volatile() {
                    true => std::mem::replace(&mut row[at], null_in(slot)?),
                    false => Expr::Column(slot.0.clone()),
                };
                if runs.last().is_none_or(|run| run.value != value) {
                    runs.push(Run { first_place: place as u64, value });
                }
            }
            results.push(named(by_place(&Expr::Column(place.clone()), &runs), &names[at]));
        }
        rows.iter_mut().enumerate().for_each(|(place, row)| row.push(lit(place as u64)));
        slots.push((place, DataType::UInt64));
        nodes::project(constant_rows(rows, &slots)?, results)
    }

    /// Takes the calls of sequences out of the parts, and adds the slots for what those calls need.
    /// Gives the runs of each of the list's columns.
    fn postpone_calls(
        &mut self,
        parts: &mut [Part],
        slots: &mut Vec<Slot>,
    ) -> Result<Vec<Vec<Run>>> {
        let may_postpone = !parts.iter().any(|part| nodes::plan_contains(&part.plan, is_draw));
        let mut results: Vec<Vec<Run>> = vec![Vec::new(); slots.len()];
        let mut answers = Vec::new();
        for (place, part) in parts.iter_mut().enumerate() {
            let mut filled: Vec<(Expr, Expr)> = Vec::new();
            for (at, expr) in part.exprs.iter_mut().enumerate() {
                let mut value = Expr::Column(slots[at].0.clone());
                if may_postpone && calls_sequence(expr) {
                    value = std::mem::replace(expr, null_in(&slots[at])?);
                    for answer in nodes::find_all([&value], |it| it.try_as_col().is_some()) {
                        if filled.iter().all(|(known, _)| *known != answer) {
                            let data_type = answer.get_type(part.plan.schema())?;
                            let slot = self.free_slot(slots, results.len(), &filled, data_type);
                            filled.push((answer, slot));
                        }
                    }
                    value = nodes::substitute(value, &filled)?;
                }
                if results[at].last().is_none_or(|run| run.value != value) {
                    results[at].push(Run { first_place: place as u64, value });
                }
            }
            answers.push(filled);
        }
        for (part, filled) in parts.iter_mut().zip(answers) {
            for slot in &slots[results.len()..] {
                let answer = filled.iter().find(|(_, it)| it.try_as_col() == Some(&slot.0));
                part.exprs.push(answer.map_or_else(|| null_in(slot), |(it, _)| Ok(it.clone()))?);
            }
        }
        Ok(results)
    }

    /// A slot after the list's own `width` which the row has not `filled` yet. Rows share them, so
    /// that the union is no wider than its widest row needs.
    fn free_slot(
        &mut self,
        slots: &mut Vec<Slot>,
        width: usize,
        filled: &[(Expr, Expr)],
        data_type: DataType,
    ) -> Expr {
        let is_free = |name| filled.iter().all(|(_, it)| it.try_as_col() != Some(name));
        let found = slots[width..].iter().find(|(name, it)| *it == data_type && is_free(name));
        let name = found.map(|(name, _)| name.clone()).unwrap_or_else(|| {
            let name = self.fresh("answer");
            slots.push((name.clone(), data_type));
            name
        });
        Expr::Column(name)
    }
}

/// Consecutive places in which one expression gives a column's value.
#[derive(Clone)]
struct Run {
    first_place: u64,
    value: Expr,
}

/// A binary search, since there may be thousands of runs.
fn by_place(place: &Expr, runs: &[Run]) -> Expr {
    if let [only] = runs {
        return only.value.clone();
    }
    let (earlier, later) = runs.split_at(runs.len() / 2);
    let is_earlier = place.clone().lt(lit(later[0].first_place));
    lazy_case(vec![(is_earlier, by_place(place, earlier))], by_place(place, later))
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

/// Whether it is only there to keep some calls from being optimized away.
fn is_always_true(condition: &Expr) -> bool {
    matches!(condition, Expr::ScalarFunction(call)
        if call.name() == "unchanged" && call.args[0] == lit(true))
}

fn is_draw(part: &Expr) -> bool {
    as_draw(part).is_some()
}

fn calls_sequence(expr: &Expr) -> bool {
    nodes::contains(expr, |part| is_draw(part) || as_read(part).is_some())
}

fn names_of(slots: &[Slot]) -> Vec<Column> {
    slots.iter().map(|(name, _)| name.clone()).collect()
}

fn null_in((_, data_type): &Slot) -> Result<Expr> {
    Ok(lit(ScalarValue::try_from(data_type)?))
}
