//! Rows as values. There is no record type, so a row is taken apart wherever that will do: to count
//! it, to test it for null, and to write it as text or JSON.

use std::collections::BTreeSet;

use datafusion::logical_expr::{Expr, lit};
use understudy_functions::call;
use understudy_parser::ast::{self, FunctionArg, FunctionArgExpr};
use understudy_parser::{Variable, walk};
use understudy_rewrite::nodes::{self, text};
use understudy_values::{Result, SqlError, SqlType, identifier};

use super::expression::unparenthesized;
use super::from::Source;
use super::query::refuse;
use super::scope::{Clause, Scope, ScopeColumn};
use super::table_names::FoundTable;
use super::{Binder, RelationColumn, Typed};

/// Stands among the [fields that a query uses](Binder::fields_used) if one of its whole rows has a
/// column that is newer than the query, or whose name is.
pub const NEWER_ROW: &str = "a newer row";

pub struct Record {
    pub fields: Vec<(String, Typed)>,
    /// False where an outer join has found no row. `None` if that cannot be told from a row of
    /// nulls.
    exists: Option<Expr>,
}

impl Record {
    /// `value` where there is a row, and otherwise null.
    pub fn guarding(&self, value: Expr, sql_type: SqlType) -> Result<Typed> {
        let unknown =
            || SqlError::unsupported("a whole row of a subquery that an outer join may not find");
        let exists = self.exists.clone().ok_or_else(unknown)?;
        let guarded = if exists == lit(true) {
            value
        } else {
            nodes::case(vec![(exists, value)], lit(sql_type.null()))
        };
        Ok(Typed::new(guarded, sql_type))
    }
}

impl Scope {
    fn columns_of<'s>(&'s self, table: &'s str) -> impl Iterator<Item = &'s ScopeColumn> {
        self.columns.iter().filter(move |it| !it.dropped && it.table.as_deref() == Some(table))
    }

    /// Notes that an outer join may fill these tables with nulls.
    pub(super) fn pad(&mut self) {
        self.padded = self.columns.iter().filter_map(|column| column.table.clone()).collect();
        self.padded.dedup();
    }

    /// A column that is null in none of a stored table's rows.
    fn witness<'s>(&'s self, table: &'s str) -> Option<&'s ScopeColumn> {
        let columns = || self.columns_of(table);
        let key =
            self.keys.iter().find(|(_, all)| all.iter().eq(columns().map(|known| &known.column)));
        columns().find(|known| {
            key.map_or(known.hidden && known.declared, |(key, _)| key[0] == known.column)
        })
    }
}

impl Binder<'_> {
    /// Notes the names that may stand for whole rows, somewhere in the query.
    pub(super) fn note_row_names(&mut self, query: &ast::Query) {
        let _ = walk::visit_expressions(query, |part| {
            let last = |name| understudy_parser::name_parts(name).pop();
            match part {
                ast::Expr::Identifier(name) => _ = self.row_names.insert(identifier(name)),
                ast::Expr::QualifiedWildcard(name, _) => self.row_names.extend(last(name)),
                ast::Expr::Function(ast::Function {
                    args: ast::FunctionArguments::List(list),
                    ..
                }) => {
                    self.row_names.extend(list.args.iter().filter_map(|argument| match argument {
                        FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(it)) => last(it),
                        _ => None,
                    }))
                }
                _ => {}
            }
            std::ops::ControlFlow::<()>::Continue(())
        });
    }

    /// For the side of an outer join that may be filled with nulls. A subquery or a view has no
    /// key, so it is given a [witness](Scope::witness) if its whole row may be asked for.
    pub(super) fn with_witnesses(&mut self, (mut plan, mut scope): Source) -> Result<Source> {
        let tables = scope.columns.iter().filter_map(|column| column.table.as_ref());
        let named = BTreeSet::from_iter(tables.filter(|it| self.row_names.contains(*it)).cloned());
        for table in named {
            let is_value =
                scope.columns_of(&table).any(|it| scope.lone_values.contains(&it.column));
            if !is_value && !scope.padded.contains(&table) && scope.witness(&table).is_none() {
                let column = self.fresh("exists");
                plan = nodes::extend(plan, vec![nodes::named(lit(true), &column)])?;
                let (name, sql_type) = (column.name.clone(), SqlType::Bool);
                let hidden = RelationColumn { name, sql_type, hidden: true, precision: None };
                scope.columns.push(ScopeColumn::stored(&table, &hidden, column));
            }
        }
        Ok((plan, scope))
    }

    /// A row constructor or a table's name, if the expression is either.
    pub(super) fn record(&mut self, expr: &ast::Expr) -> Result<Option<Record>> {
        if let Some(table) = self.table_of_row(expr)? {
            return self.row_of_table(&table);
        }
        let is_constructor = match unparenthesized(expr) {
            ast::Expr::Function(row) => understudy_parser::name_parts(&row.name) == ["row"],
            other => matches!(other, ast::Expr::Tuple(_)),
        };
        let named = |(value, number)| (format!("f{number}"), value);
        let fields = is_constructor.then(|| self.fields(expr)).transpose()?;
        Ok(fields.map(|fields| Record {
            fields: fields.into_iter().zip(1..).map(named).collect(),
            exists: Some(lit(true)),
        }))
    }

    /// The table, if the expression is its whole row.
    pub(super) fn table_of_row(&self, expr: &ast::Expr) -> Result<Option<Vec<String>>> {
        let is_column = |name: &str| {
            self.scopes.iter().any(|scope| !matches!(scope.find(None, name), Ok(None)))
        };
        let table = match unparenthesized(expr) {
            // It is a procedure's variable, or else ambiguous.
            ast::Expr::Identifier(name)
                if Variable::named_by(name).is_some_and(|it| !it.yields_to_column) =>
            {
                return Ok(None);
            }
            ast::Expr::Identifier(name) if !is_column(&identifier(name)) => {
                self.mention_table([name])?;
                vec![identifier(name)]
            }
            ast::Expr::QualifiedWildcard(table, _) => {
                self.mention_table(table.0.iter().filter_map(|part| part.as_ident()))?;
                understudy_parser::name_parts(table)
            }
            _ => return Ok(None),
        };
        Ok(self.row_of_table(&table)?.map(|_| table))
    }

    pub(super) fn record_argument(&mut self, argument: &FunctionArg) -> Result<Option<Record>> {
        match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => self.record(expr),
            FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(table)) => {
                self.mention_table(table.0.iter().filter_map(|part| part.as_ident()))?;
                self.row_of_table(&understudy_parser::name_parts(table))
            }
            _ => Ok(None),
        }
    }

    fn row_of_table(&self, name: &[String]) -> Result<Option<Record>> {
        let found = self.table_named(name)?.filter(|found| found.lone_value().is_none());
        let Some(FoundTable { distance, scope, label: ref table }) = found else { return Ok(None) };
        // Its text would go on meaning the table's old name and columns.
        refuse(&[(
            scope.clause == Clause::SingleRow && self.literal_notes.is_some(),
            "a whole row in a check or an index",
        )])?;
        if let Some(fields) = &self.used_fields
            && scope.columns_of(table).any(|it| scope.names_in_rows.contains_key(&it.column))
        {
            fields.borrow_mut().insert(NEWER_ROW.to_owned());
        }
        let field = |column: &ScopeColumn| {
            let own_name = (!column.hidden).then_some(&column.name);
            let name = scope.names_in_rows.get(&column.column).or(own_name)?;
            Some(column.may_be_read().map(|()| (name.clone(), column.seen_from(distance))))
        };
        Ok(Some(Record {
            fields: scope.columns_of(table).filter_map(field).collect::<Result<_>>()?,
            exists: match scope.padded.iter().any(|padded| padded == table) {
                true => {
                    scope.witness(table).map(|column| column.seen_from(distance).expr.is_not_null())
                }
                false => Some(lit(true)),
            },
        }))
    }

    pub(super) fn record_as_json(&mut self, record: &Record) -> Result<Typed> {
        let mut parts = Vec::new();
        for (name, value) in &record.fields {
            parts.extend([
                text(understudy_values::json::quoted(name)),
                self.as_json(value.clone())?,
            ]);
        }
        record.guarding(call("json_of_record", parts), SqlType::Json)
    }

    pub(super) fn record_as_text(&mut self, record: &Record) -> Result<Typed> {
        let texts = record.fields.iter().map(|(_, value)| self.padded(value.clone()));
        record.guarding(call("text_of_record", texts.collect::<Result<Vec<_>>>()?), SqlType::Text)
    }
}
