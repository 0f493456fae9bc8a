//! Lifting constants out of a syntax tree, so that one plan can serve many values.
//!
//! A *constant* is a whole expression that reads no row, such as `7`, `$1`, `DATE '2026-01-01' + 3`
//! or `date_trunc('month', now())`. Lifting puts a new parameter in its place. At each execution
//! the constant is bound by itself, with its real literals, and gives the parameter's value and
//! type. So whatever happens within a constant, such as reading a date in the session's zone, is
//! done by the ordinary binder and cannot go stale.
//!
//! Constants are lifted only from positions where SQL gives a parameter the same meaning as a
//! literal: the operands of comparisons, and the values that are assigned to columns. `GROUP BY 1`,
//! `LIMIT 10` and the `2` of `round(x, 2)` therefore stay in the tree.

use std::ops::ControlFlow;

use understudy_parser::ast::{self, BinaryOperator, Expr, Value};
use understudy_parser::walk;

use crate::bind::{function_name, is_aggregate, looks_constant, looks_immutable, unparenthesized};

/// Replaces the constants of one statement by parameters.
pub struct Lifter {
    /// How many parameters the statement had. The new ones are numbered after them.
    own_parameters: usize,
    constants: Vec<Expr>,
}

impl Lifter {
    pub fn new(own_parameters: usize) -> Lifter {
        Lifter { own_parameters, constants: Vec::new() }
    }

    /// What was lifted, in the order of the new parameters.
    pub fn into_constants(self) -> Vec<Expr> {
        self.constants
    }

    /// Lifts from every `WHERE`, `ON` and `HAVING` of a query, and from the arguments of its
    /// aggregates. Other results are left alone, since one may have to match a `GROUP BY` key.
    pub fn query(&mut self, query: &mut ast::Query) {
        if !has_grouping_sets(query) {
            let _ = walk::visit_mut(query, self);
        } else if let ast::SetExpr::Select(select) = &mut *query.body {
            // It is tested before the rows are grouped, and no query around it has keys.
            self.condition(&mut select.selection);
        }
    }

    /// Lifts whatever is compared with something that is not constant, anywhere in `condition`.
    pub fn condition(&mut self, condition: &mut impl walk::Tree) {
        if !has_grouping_sets(condition) {
            self.comparisons(condition);
        }
    }

    fn comparisons(&mut self, condition: &mut impl walk::Tree) {
        let _ = walk::visit_expressions_mut(condition, |part| {
            self.comparison(part);
            ControlFlow::<()>::Continue(())
        });
    }

    /// As [`Lifter::value`], for a value that no row may get. Once it was a parameter, one that
    /// reads the clock could not be told from one that must fail even then.
    pub fn assignment(&mut self, value: &mut Expr) {
        if !self.is_constant(value) || looks_immutable(value) {
            self.value(value);
        }
    }

    /// Lifts a value that is assigned to a column, or else the constants in its arithmetic.
    #[recursive::recursive]
    pub fn value(&mut self, value: &mut Expr) {
        use BinaryOperator::{Divide, Minus, Multiply, Plus, StringConcat};
        match value {
            _ if self.is_constant(value) => self.lift(value),
            Expr::Nested(inner) => self.value(inner),
            Expr::BinaryOp { left, op: Plus | Minus | Multiply | Divide | StringConcat, right } => {
                self.value(left);
                self.value(right);
            }
            _ => self.condition(value),
        }
    }

    fn comparison(&mut self, expr: &mut Expr) {
        use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        let (tested, operands): (_, Vec<&mut Expr>) = match expr {
            Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right } => {
                if self.is_constant(left) { (right, vec![left]) } else { (left, vec![right]) }
            }
            Expr::AnyOp { left, compare_op: Eq, right, .. }
                if !matches!(unparenthesized(right), Expr::Subquery(_)) =>
            {
                (left, vec![right])
            }
            Expr::Between { expr, low, high, .. } => (expr, vec![low, high]),
            Expr::InList { expr, list, .. } => (expr, list.iter_mut().collect()),
            _ => return,
        };
        // The optimizer can decide a comparison of two constants, and drop what it rules out.
        if self.is_constant(tested) || self.is_lifted(tested) {
            return;
        }
        for operand in operands {
            let members = match operand {
                Expr::Tuple(members) => members,
                single => std::slice::from_mut(single),
            };
            for member in members {
                if self.is_constant(member) {
                    self.lift(member);
                }
            }
        }
    }

    /// One that can have no other value, such as `NULL` or `true`, is better left to the optimizer.
    fn lift(&mut self, constant: &mut Expr) {
        let varies = walk::visit_expressions(constant, |part| match part {
            Expr::Value(value) if matches!(value.value, Value::Null | Value::Boolean(_)) => {
                ControlFlow::Continue(())
            }
            Expr::Value(_) | Expr::TypedString(_) | Expr::Function(_) => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        });
        if varies.is_break() {
            let number = self.own_parameters + self.constants.len() + 1;
            let parameter = Expr::value(Value::Placeholder(format!("${number}")));
            self.constants.push(std::mem::replace(constant, parameter));
        }
    }

    fn is_constant(&self, expr: &Expr) -> bool {
        looks_constant(expr, |value| !self.is_lifted(value))
    }

    fn is_lifted(&self, expr: &Expr) -> bool {
        matches!(expr, Expr::Value(value)
            if parameter_number(&value.value).is_some_and(|number| number > self.own_parameters))
    }

    fn joins(&mut self, table: &mut ast::TableWithJoins) {
        table.joins.iter_mut().for_each(|join| self.comparisons(&mut join.join_operator));
    }
}

/// Little is lifted from a query that has them. With a parameter in it, `a > 3` no longer matches
/// that key of `GROUP BY`. It would be computed from the key `a`, which is null in other sets.
fn has_grouping_sets(syntax: &mut impl walk::Tree) -> bool {
    let stop_at_sets = |part: &mut Expr| match part {
        Expr::GroupingSets(_) | Expr::Rollup(_) | Expr::Cube(_) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    walk::visit_expressions_mut(syntax, stop_at_sets).is_break()
}

/// The `n` of `$n`.
pub fn parameter_number(value: &Value) -> Option<usize> {
    let Value::Placeholder(name) = value else { return None };
    name.strip_prefix('$')?.parse().ok()
}

impl ast::VisitorMut for Lifter {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<()> {
        select.from.iter_mut().for_each(|table| self.joins(table));
        self.comparisons(&mut select.selection);
        self.comparisons(&mut select.having);
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, table: &mut ast::TableFactor) -> ControlFlow<()> {
        if let ast::TableFactor::NestedJoin { table_with_joins, .. } = table {
            self.joins(table_with_joins);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let Expr::Function(call) = expr
            && is_aggregate(&function_name(&call.name))
        {
            self.comparisons(&mut call.args);
            self.comparisons(&mut call.filter);
        }
        ControlFlow::Continue(())
    }
}
