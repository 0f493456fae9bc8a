//! `UNION`, `INTERSECT` and `EXCEPT`.
//!
//! The last two count each distinct row on either side in one aggregation over both, and repeat it
//! as often as the counts say. That treats nulls as equal and gives `ALL` its true multiplicities.

use datafusion::logical_expr::{Expr, lit};
use understudy_functions::call;
use understudy_parser::ast::{SetExpr, SetOperator, SetQuantifier};
use understudy_rewrite::nodes::{self, named};
use understudy_values::{Result, SqlError, SqlType};

use super::grouping::Grouping;
use super::listed_rows::{Part, is_list, slots_of, unordered};
use super::query::{Output, Rows};
use super::volatility::{fence, has_effects};
use super::{Binder, Typed};

impl Binder<'_> {
    pub(super) fn set_operation(&mut self, body: &SetExpr) -> Result<Rows> {
        let SetExpr::SetOperation { left, op, set_quantifier, right } = body else {
            return self.rows_of_body(body, &[]);
        };
        let all = match (op, set_quantifier) {
            (SetOperator::Minus, _)
            | (
                _,
                SetQuantifier::ByName | SetQuantifier::AllByName | SetQuantifier::DistinctByName,
            ) => {
                return Err(SqlError::unsupported(format!("{op} {set_quantifier}").trim_end()));
            }
            (_, quantifier) => *quantifier == SetQuantifier::All,
        };
        // A chain of like unions is one node, however long.
        let (mut first, mut later) = (&**left, vec![&**right]);
        while let SetExpr::SetOperation {
            left,
            op: SetOperator::Union,
            set_quantifier: inner,
            right,
        } = first
            && (*op, inner) == (SetOperator::Union, set_quantifier)
        {
            later.push(right);
            first = left;
        }
        later.push(first);
        let mut sides = later
            .into_iter()
            .rev()
            .map(|side| self.rows_of_body(side, &[]))
            .collect::<Result<Vec<_>>>()?;
        if sides.iter().any(|side| side.columns.len() != sides[0].columns.len()) {
            return Err(SqlError::syntax(format!(
                "each {op} query must have the same number of columns"
            )));
        }
        if *op == SetOperator::Union {
            let rows = self.union_all(sides, "UNION", all && is_list(body))?;
            return if all { Ok(rows) } else { Ok(self.distinct_rows(rows, Vec::new())?.0) };
        }
        for side in
            sides.iter_mut().filter(|it| *op == SetOperator::Except && has_effects(&it.columns))
        {
            side.columns.iter_mut().for_each(fence);
        }
        let (rows, [lefts, rights]) = self.counted_on_each_side(sides, &op.to_string())?;
        let copies = match (op, all) {
            (SetOperator::Intersect, false) => {
                return kept(rows, lefts.gt(lit(0i64)).and(rights.gt(lit(0i64))));
            }
            (_, false) => return kept(rows, rights.eq(lit(0i64))),
            (SetOperator::Intersect, true) => {
                nodes::case(vec![(lefts.clone().lt(rights.clone()), lefts)], rights)
            }
            (_, true) => lefts - rights,
        };
        self.with_copies(rows, copies)
    }

    /// One of each row of two sides, and how often each side has it.
    pub(super) fn counted_on_each_side(
        &mut self,
        mut sides: Vec<Rows>,
        construct: &str,
    ) -> Result<(Rows, [Expr; 2])> {
        for (side, is_left) in sides.iter_mut().zip([true, false]) {
            side.columns.push(Output {
                name: "is_left".to_owned(),
                value: Typed::boolean(lit(is_left)),
                declared: false,
                precision: None,
            });
        }
        let mut rows = self.union_all(sides, construct, false)?;
        let is_left = rows.columns.pop().expect("added above").value.expr;
        let (rows, counts) = self.distinct_rows(
            rows,
            vec![nodes::count_rows(Some(is_left.clone())), nodes::count_rows(Some(!is_left))],
        )?;
        Ok((rows, counts.try_into().expect("two were asked for")))
    }

    /// Each row so many times.
    pub(super) fn with_copies(&mut self, rows: Rows, copies: Expr) -> Result<Rows> {
        let copy = self.fresh("copy");
        let numbered = nodes::extend(
            rows.plan,
            vec![named(call("integer_series", [lit(1i64), copies, lit(1i64)]), &copy)],
        )?;
        Ok(Rows { plan: nodes::unnest(numbered, vec![copy])?, ..rows })
    }

    /// PostgreSQL finds the type of a chain pair by pair. That shows only where a number is rounded
    /// to `real` on its way to `double precision`.
    fn round_early_sides(&mut self, sides: &mut [Rows], position: usize) -> Result<()> {
        let type_of = |side: &Rows| side.columns[position].value.sql_type;
        let end = sides.iter().position(|side| type_of(side) == SqlType::Float8).unwrap_or(0);
        if sides[..end].iter().any(|side| type_of(side) == SqlType::Float4) {
            for Output { value, .. } in sides[..end].iter_mut().map(|it| &mut it.columns[position])
            {
                *value = self.coerce(value.clone(), SqlType::Float4)?;
            }
        }
        Ok(())
    }

    fn union_all(&mut self, mut sides: Vec<Rows>, construct: &str, is_list: bool) -> Result<Rows> {
        for position in 0..sides[0].columns.len() {
            self.round_early_sides(&mut sides, position)?;
        }
        let mut columns = Vec::new();
        for (position, first) in sides[0].columns.iter().enumerate() {
            let outputs = || sides.iter().map(|side| &side.columns[position]);
            let sql_type: SqlType = self.common_type(
                &outputs().map(|output| &output.value).collect::<Vec<_>>(),
                construct,
            )?;
            let declared =
                outputs().all(|output| output.declared && output.value.sql_type == sql_type);
            columns.push(Output {
                name: first.name.clone(),
                value: Typed::new(Expr::Column(self.fresh(&first.name)), sql_type),
                declared,
                precision: first
                    .precision
                    .filter(|_| outputs().all(|it| it.precision == first.precision)),
            });
        }
        let mut parts = Vec::new();
        for side in sides {
            let exprs =
                side.columns.into_iter().zip(&columns).map(|(output, common)| {
                    Ok(self.coerce(output.value, common.value.sql_type)?.expr)
                });
            parts.push(Part { exprs: exprs.collect::<Result<_>>()?, plan: side.plan });
        }
        let slots = slots_of(&columns);
        let plan =
            if is_list { self.listed(parts, &slots, true)? } else { unordered(parts, &slots)? };
        Ok(Rows { plan, columns })
    }

    /// One of each row, and the aggregates of its copies.
    fn distinct_rows(
        &mut self,
        mut rows: Rows,
        aggregates: Vec<Expr>,
    ) -> Result<(Rows, Vec<Expr>)> {
        let keys: Vec<Typed> = rows.columns.iter().map(|output| output.value.clone()).collect();
        let mut exprs: Vec<Expr> =
            keys.iter().map(|key| key.expr.clone()).chain(aggregates).collect();
        let plan = self.group(rows.plan, Grouping::by(keys), &mut exprs)?;
        let mut exprs = exprs.into_iter();
        rows.columns.iter_mut().zip(&mut exprs).for_each(|(output, expr)| output.value.expr = expr);
        Ok((Rows { plan, columns: rows.columns }, exprs.collect()))
    }
}

fn kept(rows: Rows, condition: Expr) -> Result<Rows> {
    Ok(Rows { plan: nodes::filter(rows.plan, vec![condition])?, ..rows })
}
