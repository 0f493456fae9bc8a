//! The query of an `INSERT .. SELECT` that only passes on rows which the statement carries with it.
//!
//! Drivers send a batch in this way so that one prepared statement serves for any number of rows,
//! as in `SELECT * FROM unnest($1::int[], $2::text[])`, or so that `RETURNING` keeps their order.

use understudy_parser::ast;
use understudy_syntax::build;
use understudy_values::Result;

use understudy_rows::Row;

use super::MAX_LOADED_ROWS;
use super::projection::named_items;
use super::source::Source;
use crate::expression::{Arguments, Compiler};

#[derive(Debug)]
pub struct Selected {
    pub source: Source,
    /// The integer column of the source by which the query orders its rows, if it does.
    ordered_by: Option<usize>,
}

impl Selected {
    /// Also gives the select list.
    pub fn compile(
        compiler: &mut Compiler,
        query: &ast::Query,
    ) -> Result<Option<(Selected, Vec<ast::Expr>)>> {
        let Some(ast::SetExpr::Select(select)) = build::bare_body(query) else { return Ok(None) };
        let ([from], None, true) = (&select.from[..], &select.selection, build::is_plain(select))
        else {
            return Ok(None);
        };
        let Some(source) = Source::compile(compiler, from)? else { return Ok(None) };
        let tables = [source.table()];
        let (names, items): (Vec<_>, Vec<_>) =
            named_items(&select.projection, &tables)?.into_iter().unzip();
        let ordered_by = match query.order_by.as_ref().map(|order_by| &order_by.kind) {
            None => None,
            Some(ast::OrderByKind::Expressions(keys)) if let [key] = &keys[..] => {
                // A bare name means a column of the result before one of the source.
                let is_plain = key.options == ast::OrderByOptions::default()
                    && build::column_reference(&key.expr).is_some_and(|it| !names.contains(&it.1));
                let compiled = compiler.compile(&key.expr, &tables, None)?;
                match compiled.as_column().filter(|_| is_plain && compiled.sql_type.is_integer()) {
                    None => return Ok(None),
                    column => column,
                }
            }
            Some(_) => return Ok(None),
        };
        let is_valid = !items.iter().any(build::is_default);
        Ok(is_valid.then_some((Selected { source, ordered_by }, items)))
    }

    /// The source's rows, in order. `None` if there are too many for the keyed path.
    pub fn rows(&self, arguments: Arguments) -> Result<Option<Vec<Row>>> {
        let mut rows = self.source.rows_within(MAX_LOADED_ROWS, arguments)?;
        if let Some((rows, column)) = rows.as_mut().zip(self.ordered_by) {
            rows.sort_by(|left, right| left[column].cmp(&right[column]));
        }
        Ok(rows)
    }
}
