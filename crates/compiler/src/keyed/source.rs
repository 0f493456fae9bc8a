//! Rows that a statement carries with it, to be joined to a table: `(VALUES ..) AS v (a, b)`, or
//! `unnest($1, $2) AS v (a, b)`.

use arrow::array::{Array, AsArray};
use understudy_binder::{RelationColumn, RowTable};
use understudy_parser::ast;
use understudy_rows::{Row, Value};
use understudy_syntax::build;
use understudy_values::{Result, SqlType, identifier};

use crate::expression::{Arguments, CompiledExpression, Compiler, Inputs, values_of};

const UNNAMED: &str = "\0";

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
        let (alias, compiled) = match &from.relation {
            _ if !from.joins.is_empty() => return Ok(None),
            ast::TableFactor::Derived {
                subquery, alias: alias @ Some(_), sample: None, ..
            } => (alias, Source::of_values(compiler, subquery)?),
            ast::TableFactor::UNNEST {
                alias,
                array_exprs,
                with_offset: false,
                with_ordinality: false,
                ..
            } => (alias, Source::of_arrays(compiler, array_exprs)?),
            _ => return Ok(None),
        };
        let Some(alias) = alias else { return Ok(compiled) };
        let Some(mut source) = compiled.filter(|it| it.columns.len() == alias.columns.len()) else {
            return Ok(None);
        };
        source.name = identifier(&alias.name);
        for (column, named) in source.columns.iter_mut().zip(&alias.columns) {
            column.name = identifier(&named.name);
        }
        Ok(Some(source))
    }

    /// For a query that is `VALUES` and nothing more.
    pub fn of_values(compiler: &mut Compiler, query: &ast::Query) -> Result<Option<Source>> {
        let Some(rows) = build::rows_of_values(query) else { return Ok(None) };
        let columns = compiler.binder.query(query)?.columns;
        let mut row = |cells: &[ast::Expr]| -> Result<Vec<CompiledExpression>> {
            let cell = |(cell, column)| compiler.compile(cell, &[], Some(column));
            cells.iter().zip(&columns).map(cell).collect()
        };
        let rows = rows.into_iter().map(&mut row).collect::<Result<_>>()?;
        Ok(Source::unnamed(columns.iter().map(|column| Some(column.sql_type)), Form::Rows(rows)))
    }

    fn of_arrays(compiler: &mut Compiler, arrays: &[ast::Expr]) -> Result<Option<Source>> {
        let arrays = arrays.iter().map(|array| compiler.compile(array, &[], None));
        let arrays: Vec<_> = arrays.collect::<Result<_>>()?;
        let types = Vec::from_iter(arrays.iter().map(|array| array.sql_type.element()));
        Ok(Source::unnamed(types.into_iter(), Form::Arrays(arrays)))
    }

    /// Its names start with a zero byte, which no statement can hold, so only `*` reaches it.
    fn unnamed(types: impl Iterator<Item = Option<SqlType>>, form: Form) -> Option<Source> {
        let column = |(nth, sql_type): (usize, Option<SqlType>)| {
            let sql_type = sql_type.filter(|sql_type| sql_type.column_type().is_ok())?;
            Some(RelationColumn {
                name: format!("\0{nth}"),
                sql_type,
                hidden: false,
                precision: None,
            })
        };
        let columns = types.enumerate().map(column).collect::<Option<_>>()?;
        Some(Source { name: UNNAMED.to_owned(), columns, form })
    }

    pub fn table(&self) -> RowTable<'_> {
        let is_lone_value = matches!(&self.form, Form::Arrays(arrays) if arrays.len() == 1);
        RowTable { is_lone_value, ..RowTable::aliased(&self.name, &self.columns) }
    }

    pub fn is_named(&self) -> bool {
        self.name != UNNAMED
    }

    /// `None` if there are more than `limit`.
    pub fn rows_within(&self, limit: usize, arguments: Arguments) -> Result<Option<Vec<Row>>> {
        match &self.form {
            Form::Rows(rows) if rows.len() * arguments.repetitions > limit => Ok(None),
            Form::Rows(rows) => rows_of(rows, arguments).map(Some),
            Form::Arrays(arrays) => {
                let columns: Vec<_> =
                    arrays.iter().map(|array| elements(array, arguments)).collect::<Result<_>>()?;
                let row = |index| {
                    columns
                        .iter()
                        .map(|values| values.get(index).cloned().unwrap_or(Value::Null))
                        .collect()
                };
                let count = columns.iter().map(Vec::len).max().unwrap_or(0);
                Ok((count <= limit).then(|| (0..count).map(row).collect()))
            }
        }
    }
}

/// A row of these cells for each of `inputs`.
pub fn rows_from(
    cells: &[CompiledExpression],
    inputs: &[Row],
    arguments: Arguments,
) -> Result<Vec<Row>> {
    let mut rows = Vec::from_iter(inputs.iter().map(|_| Row::with_capacity(cells.len())));
    for cell in cells {
        rows.iter_mut().zip(cell.values(inputs, arguments)?).for_each(|(row, it)| row.push(it));
    }
    Ok(rows)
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
