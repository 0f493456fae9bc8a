//! A bulk change's `RETURNING`, as a projection of its staged rows.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Expr, LogicalPlan};
use understudy_dialect::ast::SelectItem;
use understudy_dialect::{RelationColumn, Result, ResultColumn, SqlError};

use super::layout::{column_at, project};
use crate::expression::{Compiler, Tables, locate};
use crate::keyed::named_items;

#[derive(Debug)]
pub struct Returning {
    pub columns: Arc<[ResultColumn]>,
    exprs: Vec<Expr>,
    /// Whether it reads the last number that the change has drawn, which suits only one row.
    pub is_for_one_row: bool,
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
        Ok((!exprs.is_empty()).then(|| Returning {
            columns: columns.into(),
            exprs,
            is_for_one_row: false,
        }))
    }

    /// `rows` is the lowered plan, or the scan of a table that it was staged in.
    pub fn of(&self, rows: LogicalPlan) -> Result<LogicalPlan> {
        project(rows, self.exprs.clone())
    }

    pub fn refusal_of_several_rows() -> SqlError {
        SqlError::unsupported("currval or lastval in RETURNING, for several rows that call nextval")
            .with_hint("Return the column that takes the number.")
    }

    pub(super) fn reads_sequences(&self) -> bool {
        self.exprs.iter().any(|expr| calls_any(expr, &["currval", "lastval"]))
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
pub(super) fn by_position(
    expr: Expr,
    tables: &Tables,
    column: impl Fn(usize) -> Expr,
) -> Result<Expr> {
    let replaced = expr.transform_up(|expr| match &expr {
        Expr::Column(used) => Ok(Transformed::yes(column(locate(tables, used)?.0))),
        _ => Ok(Transformed::no(expr)),
    });
    Ok(replaced?.data)
}

pub(super) fn calls_any(expr: &Expr, functions: &[&str]) -> bool {
    let is_call = |part: &Expr| {
        let Expr::ScalarFunction(call) = part else { return Ok(false) };
        Ok(functions.contains(&call.name().trim_start_matches("pg_catalog.")))
    };
    matches!(expr.exists(is_call), Ok(true))
}
