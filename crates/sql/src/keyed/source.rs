//! Rows that a statement carries with it, to be joined to a table: `(VALUES ..) AS v (a, b)`, or
//! `unnest($1, $2) AS v (a, b)`.

use arrow::array::{Array, AsArray};
use understudy_dialect::{RelationColumn, Result, ResultColumn, ast, identifier};
use understudy_rows::{Row, Value};

use crate::expression::{Arguments, CompiledExpression, Compiler, Inputs, values_of};
use crate::syntax::build;

#[derive(Debug)]
pub struct Source {
    pub name: String,
    pub columns: Vec<RelationColumn>,
    form: Form,
}

#[derive(Debug)]
enum Form {
    Rows(Vec<Vec<CompiledExpression>>),
    /// One array for each column. The shorter ones are padded with nulls.
    Arrays(Vec<CompiledExpression>),
}

impl Source {
    pub fn compile(compiler: &mut Compiler, from: &ast::TableWithJoins) -> Result<Option<Source>> {
        let (alias, types, form) = match &from.relation {
            _ if !from.joins.is_empty() => return Ok(None),
            ast::TableFactor::Derived { subquery, alias: Some(alias), sample: None, .. } => {
                let Some(rows) = build::rows_of_values(subquery) else { return Ok(None) };
                let columns = compiler.binder.query(subquery)?.columns;
                let mut row = |cells: &[ast::Expr]| -> Result<Vec<CompiledExpression>> {
                    let cell = |(cell, column): (_, &ResultColumn)| {
                        compiler.compile(cell, &[], Some(column))
                    };
                    cells.iter().zip(&columns).map(cell).collect()
                };
                let rows = rows.into_iter().map(&mut row).collect::<Result<_>>()?;
                (
                    alias,
                    columns.iter().map(|column| Some(column.sql_type)).collect(),
                    Form::Rows(rows),
                )
            }
            ast::TableFactor::UNNEST {
                alias: Some(alias),
                array_exprs,
                with_offset: false,
                with_ordinality: false,
                ..
            } => {
                let arrays: Vec<_> = array_exprs
                    .iter()
                    .map(|array| compiler.compile(array, &[], None))
                    .collect::<Result<_>>()?;
                (
                    alias,
                    arrays.iter().map(|array| array.sql_type.element()).collect::<Vec<_>>(),
                    Form::Arrays(arrays),
                )
            }
            _ => return Ok(None),
        };
        let column = |(named, sql_type): (&ast::TableAliasColumnDef, &Option<_>)| {
            let sql_type = sql_type
                .filter(|sql_type: &understudy_dialect::SqlType| sql_type.column_type().is_ok())?;
            Some(RelationColumn { name: identifier(&named.name), sql_type, hidden: false })
        };
        let columns: Option<Vec<_>> = alias.columns.iter().zip(&types).map(column).collect();
        let columns = columns.filter(|_| alias.columns.len() == types.len());
        Ok(columns.map(|columns| Source { name: identifier(&alias.name), columns, form }))
    }

    pub fn rows(&self, arguments: Arguments) -> Result<Vec<Row>> {
        match &self.form {
            Form::Rows(rows) => rows_of(rows, arguments),
            Form::Arrays(arrays) => {
                let columns: Vec<_> =
                    arrays.iter().map(|array| elements(array, arguments)).collect::<Result<_>>()?;
                let row = |index| {
                    columns
                        .iter()
                        .map(|values| values.get(index).cloned().unwrap_or(Value::Null))
                        .collect()
                };
                Ok((0..columns.iter().map(Vec::len).max().unwrap_or(0)).map(row).collect())
            }
        }
    }
}

pub fn rows_of(expressions: &[Vec<CompiledExpression>], arguments: Arguments) -> Result<Vec<Row>> {
    let mut rows = Vec::with_capacity(expressions.len() * arguments.repetitions);
    for arguments in arguments.repeated() {
        for cells in expressions {
            let mut row = Row::with_capacity(cells.len());
            for cell in cells {
                row.push(cell.value(arguments)?);
            }
            rows.push(row);
        }
    }
    Ok(rows)
}

/// The elements of an array that depends on no column. A null array has none.
pub fn elements(array: &CompiledExpression, arguments: Arguments) -> Result<Vec<Value>> {
    let lists = array.array(Inputs::Arrays(&[], 1), arguments)?;
    match lists.as_list_opt::<i32>() {
        Some(lists) if lists.is_valid(0) => values_of(&lists.value(0)),
        _ => Ok(Vec::new()),
    }
}
