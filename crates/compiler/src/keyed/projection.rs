//! A list of results computed from rows at the gateway: a keyed statement's `SELECT` or
//! `RETURNING`.

use std::sync::Arc;

use arrow::array::RecordBatch;
use understudy_binder::column_name;
use understudy_parser::ast::{Expr, SelectItem, SelectItemQualifiedWildcardKind};
use understudy_parser::name_parts;
use understudy_syntax::build;
use understudy_values::{Result, ResultColumn, SqlError, SqlState, identifier};

use crate::expression::{Arguments, CompiledExpression, Compiler, Inputs, Tables};

#[derive(Debug)]
pub struct Projection {
    pub columns: Arc<[ResultColumn]>,
    pub expressions: Vec<CompiledExpression>,
}

impl Projection {
    /// `None` for an empty list. The target is the last of `tables`, and the first that `*` shows.
    pub fn compile(
        compiler: &mut Compiler,
        items: &[SelectItem],
        tables: &Tables,
    ) -> Result<Option<Projection>> {
        let (mut columns, mut expressions) = (Vec::new(), Vec::new());
        for (name, expr) in named_items(items, tables)? {
            let compiled = compiler.compile(&expr, tables, None)?;
            columns.push(ResultColumn { name, sql_type: compiled.sql_type });
            expressions.push(compiled);
        }
        Ok((!expressions.is_empty()).then(|| Projection { columns: columns.into(), expressions }))
    }

    pub fn batch(&self, inputs: Inputs, arguments: Arguments) -> Result<RecordBatch> {
        let array = |(compiled, column): (&CompiledExpression, &ResultColumn)| {
            Ok((column.name.clone(), compiled.array(inputs, arguments)?))
        };
        let arrays: Vec<_> =
            self.expressions.iter().zip(&*self.columns).map(array).collect::<Result<_>>()?;
        Ok(RecordBatch::try_from_iter(arrays)?)
    }
}

/// The name and the expression of each column that a list gives.
pub fn named_items(items: &[SelectItem], tables: &Tables) -> Result<Vec<(String, Expr)>> {
    let mut named = Vec::new();
    for item in items {
        match item {
            SelectItem::UnnamedExpr(expr) => named.push((column_name(expr), expr.clone())),
            SelectItem::ExprWithAlias { expr, alias } => {
                named.push((identifier(alias), expr.clone()))
            }
            _ => named.extend(expand(item, tables)?),
        }
    }
    Ok(named)
}

fn expand(wildcard: &SelectItem, tables: &Tables) -> Result<Vec<(String, Expr)>> {
    understudy_values::checkpoint()?;
    let qualifier = match wildcard {
        SelectItem::Wildcard(options) if options.to_string().is_empty() => Vec::new(),
        SelectItem::QualifiedWildcard(
            SelectItemQualifiedWildcardKind::ObjectName(name),
            options,
        ) if options.to_string().is_empty() => name_parts(name),
        other => return Err(SqlError::unsupported(other)),
    };
    let only = qualifier.last();
    let shown = tables.iter().rev().filter(|table| only.is_none_or(|only| only == table.name));
    // The qualifier is kept as it was written, for the binder to check its schema.
    let reference = |table: &str, name: &str| match only {
        Some(_) => build::qualified_column(&qualifier, name),
        None => build::column(table, name),
    };
    let columns = shown.flat_map(|table| {
        let visible = table.columns.iter().filter(|column| !column.hidden);
        visible.map(|column| (column.name.clone(), reference(table.name, &column.name)))
    });
    match (columns.collect::<Vec<_>>(), only) {
        (columns, Some(table)) if columns.is_empty() => Err(SqlState::UNDEFINED_TABLE
            .error(format!("missing FROM-clause entry for table \"{table}\""))),
        (columns, _) => Ok(columns),
    }
}
