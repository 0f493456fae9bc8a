//! A bulk change's `RETURNING`, as a projection of its staged rows.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan};
use understudy_binder::RelationColumn;
use understudy_functions::packed;
use understudy_parser::ast::SelectItem;
use understudy_rewrite::is_repeatable_expression;
use understudy_values::{Result, ResultColumn};

use super::layout::{column_at, columns_of, name_at, project};
use super::own_numbers::carry_numbers;
use crate::expression::{Compiler, Tables, locate};
use crate::keyed::named_items;

#[derive(Debug)]
pub struct Returning {
    pub columns: Arc<[ResultColumn]>,
    exprs: Vec<Expr>,
}

impl Returning {
    /// `None` for an empty list. The columns of `tables` are the first of the lowered plan's.
    pub fn bind(
        compiler: &mut Compiler,
        items: &[SelectItem],
        tables: &Tables,
    ) -> Result<Option<Returning>> {
        let (mut columns, mut exprs) = (Vec::new(), Vec::new());
        for (name, expr) in named_items(items, tables)? {
            let bound = compiler.binder.expression(&expr, tables, None)?;
            columns.push(ResultColumn { name, sql_type: bound.sql_type });
            exprs.push(by_position(bound.expr, tables, column_at)?);
        }
        Ok((!exprs.is_empty()).then(|| Returning { columns: columns.into(), exprs }))
    }

    /// `rows` is the lowered plan, or the scan of a table that it was staged in.
    pub fn of(&self, rows: LogicalPlan) -> Result<LogicalPlan> {
        project(rows, self.exprs.clone())
    }

    /// Likewise in the form in which a table stores it, and with `order` as one more column.
    pub fn stored(&self, rows: LogicalPlan, order: Option<Expr>) -> Result<LogicalPlan> {
        let typed = self.exprs.iter().zip(self.columns.iter());
        let values = typed.map(|(expr, column)| packed(expr.clone(), column.sql_type));
        project(rows, values.chain(order).collect())
    }

    /// Whether it reads the lowered plan's column at this position.
    pub(super) fn reads(&self, position: usize) -> bool {
        let mut columns = self.exprs.iter().flat_map(Expr::column_refs);
        columns.any(|column| column.name == name_at(position))
    }

    pub fn is_repeatable(&self) -> bool {
        self.exprs.iter().all(is_repeatable_expression)
    }

    /// It is computed once all the rows have been written, when `currval` would give each the last
    /// number. This adds to the lowered plan what each row's own calls give, for it to use instead.
    pub(super) fn with_own_numbers(&mut self, rows: LogicalPlan) -> Result<LogicalPlan> {
        let width = rows.schema().fields().len();
        let rows = carry_numbers(rows, &mut self.exprs, |at, _| column_at(at))?;
        let columns = columns_of(&rows);
        if columns.len() == width { Ok(rows) } else { project(rows, columns) }
    }

    pub fn described(&self) -> Vec<RelationColumn> {
        let described = |column: &ResultColumn| RelationColumn {
            name: column.name.clone(),
            sql_type: column.sql_type,
            hidden: false,
            precision: None,
        };
        self.columns.iter().map(described).collect()
    }
}

/// Replaces each column in an expression that was bound over `tables`, given its position among
/// theirs.
pub fn by_position(expr: Expr, tables: &Tables, column: impl Fn(usize) -> Expr) -> Result<Expr> {
    let replaced = expr.transform_up(|expr| match &expr {
        Expr::Column(used) => Ok(Transformed::yes(column(locate(tables, used)?.0))),
        _ => Ok(Transformed::no(expr)),
    });
    Ok(replaced?.data)
}
