//! The names that an expression can see, and what the clause that it stands in allows.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::Field;
use datafusion::common::Column;
use datafusion::logical_expr::{Expr, SortExpr};
use understudy_parser::{Variable, ast};
use understudy_values::{Result, SqlError, SqlState, SqlType};

use super::table_names::Unaliased;
use super::{Binder, RelationColumn, Typed};

#[derive(Clone, Default)]
pub struct Scope {
    pub columns: Vec<ScopeColumn>,
    /// For each table with a primary key: the key's columns, and all of its columns.
    pub keys: Vec<(Vec<Column>, Vec<Column>)>,
    /// Likewise for each column of `USING` that is converted: its source, and itself.
    pub converted: Vec<(Vec<Column>, Vec<Column>)>,
    pub unaliased: Vec<Unaliased>,
    /// The only columns of functions that give values and not rows. Each is what the name of its
    /// table stands for.
    pub lone_values: Vec<Column>,
    /// What a whole row calls the columns that have aliases, and those that [are
    /// newer](super::Catalog::new_column_names) than the query or whose names are.
    pub names_in_rows: HashMap<Column, String>,
    /// The order in which PostgreSQL would give the rows of a lateral join, if a subquery in it has
    /// one. Our joins keep none, so a query that would show it must sort.
    pub lateral_order: Vec<SortExpr>,
    /// The tables that an outer join may fill with nulls.
    pub padded: Vec<String>,
    /// Whether its rows have been grouped by now, so that some of its columns are gone.
    pub is_grouped: bool,
    /// Whether its `FROM` draws numbers that the statement reads, or the reverse.
    pub is_over_draws: bool,
    /// The addresses of the queries of `EXISTS` that are whole conditions of its `WHERE`.
    pub whole_conditions: Vec<usize>,
    /// In a query that groups or has `DISTINCT`, its scalar subqueries so far: one that is written
    /// twice is one value.
    pub subqueries: Option<Vec<(ast::Query, Typed)>>,
    /// Likewise its calls of functions that have become subqueries.
    pub calls: Vec<(super::sql_functions::CallKey, Typed)>,
    /// In such a query, its other uses of subqueries so far. Each has a value of its own.
    pub questions: Vec<(super::subquery::Question, Expr)>,
    /// Its results and keys so far that have subqueries of any kind, as written and as bound.
    pub keys_with_subqueries: Vec<(ast::Expr, Typed)>,
    pub written_keys: super::written_keys::WrittenKeys,
    /// The aggregates in its subqueries that belong to this query, each under a name. `None` where
    /// there can be none.
    pub aggregates_for_subqueries: Option<Vec<Expr>>,
    /// The expressions so far of which all copies have one value, and their results.
    pub shared_values: Vec<(ast::Expr, Vec<Typed>)>,
    pub windows: Vec<ast::NamedWindowDefinition>,
    pub aliases: super::aliases::Aliases,
    pub clause: Clause,
}

#[derive(Clone)]
pub struct ScopeColumn {
    pub table: Option<String>,
    pub name: String,
    pub column: Column,
    pub sql_type: SqlType,
    /// Whether the type's precision was written by the user, and not derived by us.
    pub declared: bool,
    /// As [`RelationColumn::precision`].
    pub precision: Option<u8>,
    /// Left out of `*`.
    pub hidden: bool,
    /// Replaced by the common column of a `USING`, and so reached only through its table's name.
    pub merged: bool,
    /// Only holds the place and the name of a [dropped](super::Catalog::dropped_columns) column.
    pub dropped: bool,
    /// The error for using it, if the user may not.
    pub denied: Option<Arc<SqlError>>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Clause {
    /// The select list and `ORDER BY`, where everything is allowed.
    #[default]
    Results,
    Having,
    /// A clause without aggregates, windows or sets, by its name in messages.
    Plain(&'static str),
    /// Not part of a query, so without subqueries either.
    SingleRow,
}

impl Clause {
    pub fn name(self) -> &'static str {
        match self {
            Clause::Results => "the select list",
            Clause::Having => "HAVING",
            Clause::Plain(name) => name,
            Clause::SingleRow => "this expression",
        }
    }
}

impl ScopeColumn {
    pub fn stored(table: &str, stored: &RelationColumn, column: Column) -> ScopeColumn {
        let RelationColumn { name, sql_type, hidden, precision } = stored.clone();
        ScopeColumn {
            table: Some(table.to_owned()),
            name,
            column,
            sql_type,
            declared: true,
            precision,
            hidden,
            merged: false,
            dropped: false,
            denied: None,
        }
    }

    pub fn dropped(table: &str, column: Column, name: String) -> ScopeColumn {
        ScopeColumn {
            table: Some(table.to_owned()),
            column,
            name,
            sql_type: SqlType::Unknown,
            declared: false,
            precision: None,
            hidden: true,
            merged: false,
            dropped: true,
            denied: None,
        }
    }

    /// Whether a list of column aliases has a place for it.
    pub fn is_listed(&self) -> bool {
        !self.hidden || self.dropped
    }

    pub fn may_be_read(&self) -> Result<()> {
        self.denied.as_deref().cloned().map_or(Ok(()), Err)
    }

    pub fn value(&self) -> Typed {
        Typed::new(Expr::Column(self.column.clone()), self.sql_type)
    }

    /// From within so many subqueries.
    pub fn seen_from(&self, distance: usize) -> Typed {
        if distance == 0 {
            return self.value();
        }
        let field = Arc::new(Field::new("", self.sql_type.arrow(), true));
        Typed::new(Expr::OuterReferenceColumn(field, self.column.clone()), self.sql_type)
    }
}

impl Scope {
    /// What a subquery's reference to this column is in this query, if it is to this query.
    pub fn value_of(&self, column: &Column) -> Option<Expr> {
        let own = self.columns.iter().any(|known| known.column == *column);
        own.then(|| Expr::Column(column.clone())).or_else(|| {
            self.aggregates_for_subqueries.iter().flatten().find_map(|it| match it {
                Expr::Alias(named) if named.name == column.name => Some((*named.expr).clone()),
                _ => None,
            })
        })
    }

    pub fn has_table(&self, table: &str) -> bool {
        self.columns.iter().any(|column| column.table.as_deref() == Some(table))
    }

    pub fn find(&self, table: Option<&str>, name: &str) -> Result<Option<&ScopeColumn>> {
        self.find_among(table, name, false)
    }

    /// Looks either among the hidden columns of stored tables, or among all the others.
    fn find_among(
        &self,
        table: Option<&str>,
        name: &str,
        hidden: bool,
    ) -> Result<Option<&ScopeColumn>> {
        let reached = |column: &ScopeColumn| {
            (column.hidden && column.declared) == hidden
                && if table.is_some() { column.table.as_deref() == table } else { !column.merged }
        };
        let mut matches =
            self.columns.iter().filter(|column| column.name == name && reached(column));
        match (matches.next(), matches.next()) {
            (_, Some(_)) => Err(SqlState::AMBIGUOUS_COLUMN
                .error(format!("column reference \"{name}\" is ambiguous"))),
            (found, None) => Ok(found),
        }
    }

    /// The names of two parts of one `FROM`.
    pub fn beside(mut self, mut other: Scope) -> Result<Scope> {
        self.part_namesakes(&mut other)?;
        self.columns.extend(other.columns);
        self.keys.extend(other.keys);
        self.converted.extend(other.converted);
        self.unaliased.extend(other.unaliased);
        self.lone_values.extend(other.lone_values);
        self.names_in_rows.extend(other.names_in_rows);
        self.padded.extend(other.padded);
        Ok(self)
    }
}

/// The name of a kind of [`ast::Expr::Named`], a form that PostgreSQL's grammar never makes.
pub const WITHOUT_TABLE: &str = "without a table";

/// For a caller that builds a query: `expr`, which cannot see one of the tables in its `FROM`.
pub fn without_table(table: &str, expr: ast::Expr) -> ast::Expr {
    let parts = vec![ast::Expr::value(ast::Value::SingleQuotedString(table.to_owned())), expr];
    ast::Expr::Named { expr: Box::new(ast::Expr::Tuple(parts)), name: WITHOUT_TABLE.into() }
}

pub fn missing_table(table: &str) -> SqlError {
    SqlState::UNDEFINED_TABLE.error(format!("missing FROM-clause entry for table \"{table}\""))
}

impl Binder<'_> {
    /// Binds with `scope` innermost, and gives it back.
    pub(super) fn within<T>(
        &mut self,
        scope: Scope,
        clause: Clause,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, Scope)> {
        self.scopes.push(Scope { clause, ..scope });
        let may_pad_scale = std::mem::take(&mut self.may_pad_scale);
        let bound = self.apart_from_form(bind);
        self.may_pad_scale = may_pad_scale;
        let scope = self.scopes.pop().expect("pushed above");
        Ok((bound?, scope))
    }

    /// Binds the parts of what [`without_table`] made.
    pub(super) fn bind_without_table(&mut self, parts: &ast::Expr) -> Result<Typed> {
        let ast::Expr::Tuple(parts) = parts else { unreachable!("it was made of a tuple") };
        let [ast::Expr::Value(table), expr] = &parts[..] else { unreachable!("it has two parts") };
        let (table, all) = (table.value.clone().into_string(), self.scope().columns.clone());
        self.scope().columns.retain(|column| column.table != table);
        let bound = self.bind(expr);
        self.scope().columns = all;
        bound
    }

    pub(super) fn in_clause<T>(
        &mut self,
        clause: Clause,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let outer = std::mem::replace(&mut self.scope().clause, clause);
        let bound = bind(self);
        self.scope().clause = outer;
        bound
    }

    pub(super) fn padding_scale<T>(
        &mut self,
        allowed: bool,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let outer = std::mem::replace(&mut self.may_pad_scale, allowed);
        let bound = bind(self);
        self.may_pad_scale = outer;
        bound
    }

    pub(super) fn scope(&mut self) -> &mut Scope {
        self.scopes.last_mut().expect("expressions are bound within a scope")
    }

    /// Called for each column that the query uses: by its name, by `*`, or in `USING` or `NATURAL`.
    pub(super) fn use_column(&self, used: &ScopeColumn) -> Result<()> {
        used.may_be_read()?;
        if used.dropped {
            return Err(SqlState::UNDEFINED_COLUMN
                .error(format!("column \"{}\" has been dropped", used.name)));
        }
        if let Some(fields) = &self.used_fields {
            fields.borrow_mut().insert(used.column.name.clone());
        }
        Ok(())
    }

    /// A column, or a variable of the procedure that the statement is a part of.
    pub(super) fn column(&self, parts: &[ast::Ident]) -> Result<Typed> {
        let column = self.nearest_column(parts);
        let Some(variable) = parts.first().and_then(Variable::named_by) else { return column };
        let name = Vec::from_iter(parts.iter().map(understudy_values::identifier));
        match column {
            Ok(_) if !variable.yields_to_column => {
                Err(understudy_parser::ambiguous_variable(&name.join(".")))
            }
            // It could also be a whole row.
            Err(_)
                if !variable.yields_to_column
                    && matches!(&name[..], [it] if self.scopes.iter().any(|of| of.has_table(it))) =>
            {
                Err(understudy_parser::ambiguous_variable(&name.join(".")))
            }
            Err(error)
                if [SqlState::UNDEFINED_COLUMN, SqlState::UNDEFINED_TABLE]
                    .contains(&error.state) =>
            {
                self.variables_used.borrow_mut().extend(name.last().cloned());
                self.known_parameter(variable.parameter).ok_or(error)
            }
            column => column,
        }
    }

    /// A column of this query or, failing that, of the nearest enclosing one.
    fn nearest_column(&self, parts: &[ast::Ident]) -> Result<Typed> {
        let mut qualifier = Vec::from_iter(parts.iter().map(understudy_values::identifier));
        let (name, table) = (qualifier.pop().unwrap_or_default(), qualifier.last().cloned());
        let hidden = parts.last().is_some_and(understudy_parser::is_hidden_identifier);
        // Each system catalog has this hidden column, which anybody may name.
        let find = |scope: &Scope, table: Option<&str>, distance| {
            let found = match scope.find_among(table, &name, hidden)? {
                None if name == "tableoid" => scope.find_among(table, &name, true)?,
                found => found,
            };
            found.map(|it| self.use_column(it).map(|()| it.seen_from(distance))).transpose()
        };
        if let (Some(table), Some(found)) = (&table, self.table_named(&qualifier)?) {
            self.mention_table(&parts[..qualifier.len()])?;
            if let Some(value) = find(found.scope, Some(&found.label), found.distance)? {
                return Ok(value);
            }
            let is_call = matches!(name.as_str(), "to_json" | "to_jsonb" | "row_to_json");
            super::query::refuse(&[(is_call, "a function written as a column of its argument")])?;
            let message = format!("column {table}.{name} does not exist");
            return Err(self.no_column(message, Some(table), &name).written_as(parts));
        } else if table.is_none() {
            for (distance, scope) in self.scopes.iter().rev().enumerate() {
                if let Some(value) = find(scope, None, distance)? {
                    return Ok(value);
                }
            }
            if let Some(found) = self.table_named(std::slice::from_ref(&name))?
                && let Some(value) = found.lone_value()
            {
                return Ok(value.seen_from(found.distance));
            }
        }
        if let Some(argument) = self.calls.last().and_then(|it| it.named(table.as_deref(), &name)) {
            return Ok(argument);
        }
        Err(match table {
            Some(table) => {
                let columns = self.scopes.iter().rev().flat_map(|scope| &scope.columns);
                let tables = columns.filter_map(|column| Some((None, column.table.as_deref()?)));
                missing_table(&table)
                    .suggesting("table", &table, tables)
                    .about(&[name])
                    .written_as(parts)
            }
            None if self.scopes.iter().any(|scope| scope.has_table(&name)) => {
                SqlError::unsupported("a whole row as a value")
            }
            None if matches!(
                name.as_str(),
                "ctid" | "xmin" | "xmax" | "cmin" | "cmax" | "tableoid"
            ) =>
            {
                SqlError::unsupported(format!("the system column {name}"))
            }
            None => self
                .no_column(format!("column \"{name}\" does not exist"), None, &name)
                .written_as(parts),
        })
    }

    /// Of columns that are equally near, one of the table that was named is suggested first.
    fn no_column(&self, message: String, table: Option<&str>, name: &str) -> SqlError {
        let columns = self.scopes.iter().rev().flat_map(|scope| &scope.columns);
        let mut known: Vec<_> =
            columns.filter(|it| !it.hidden).map(|it| (it.table.as_deref(), &*it.name)).collect();
        known.sort_by_key(|(its_table, _)| table.is_some() && *its_table != table);
        SqlState::UNDEFINED_COLUMN
            .error(message)
            .suggesting("column", name, known)
            .about(&[name.to_owned()])
    }
}
