//! The signatures of the parts whose bodies follow.

use std::sync::Arc;

use arrow::array::ArrayRef;
use bytes::BytesMut;
use datafusion::common::ScalarValue;
use datafusion::execution::SessionStateBuilder;
use datafusion::logical_expr::{Expr, LogicalPlan, ScalarUDF, TableSource};

use crate::{Result, SqlType, TimeZone, ast};

/// What the meaning of a statement or of a value's text depends on, besides the catalog.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Context {
    pub time_zone: TimeZone,
    /// When the transaction began, in microseconds since 1970: the value of `now()`.
    pub now: i64,
}

/// Converts a stored value as an assignment to a column does, without building an expression.
pub fn assign_value(
    value: understudy_rows::Value,
    from: SqlType,
    to: SqlType,
    context: Context,
) -> Result<understudy_rows::Value> {
    todo!()
}

/// Converts as an assignment to a column does: rounds, and checks ranges and lengths. `42804` where
/// PostgreSQL has no assignment cast.
pub fn assignment_cast(expr: Expr, from: SqlType, to: SqlType, context: Context) -> Result<Expr> {
    todo!()
}

/// Registers the functions and rules that plans from [`Planner`] need. Call it after `with_default_features`.
pub fn install(builder: SessionStateBuilder) -> SessionStateBuilder {
    builder
}

/// How a [`Planner`] learns what names mean.
pub trait Catalog {
    /// The table or view with this possibly qualified name. `None` becomes `42P01`.
    fn relation(&self, name: &[String]) -> Result<Option<Relation>>;

    /// A function in `FROM` that the dialect does not know, given its constant arguments (a string literal
    /// has the type `Unknown`).
    fn table_function(
        &self,
        name: &[String],
        arguments: &[(ScalarValue, SqlType)],
    ) -> Result<Option<Relation>> {
        Ok(None)
    }

    /// A function of the session, such as `current_user`, `version()` or `current_setting('x')`, given its
    /// constant arguments. Asked only of names that the dialect does not know.
    fn session_function(
        &self,
        name: &str,
        arguments: &[ScalarValue],
    ) -> Result<Option<(ScalarValue, SqlType)>> {
        Ok(None)
    }

    /// Any other scalar function. Its arguments are coerced by its own signature.
    fn function(&self, name: &str) -> Option<Arc<ScalarUDF>> {
        None
    }
}

pub enum Relation {
    /// `columns` describes the fields of the source's schema, in order. `primary_key` holds positions, and
    /// may be empty; grouping by it lets a query select the table's other columns.
    Table { source: Arc<dyn TableSource>, columns: Vec<RelationColumn>, primary_key: Vec<usize> },
    /// `column_names` renames the query's first columns.
    View { query: Box<ast::Query>, column_names: Vec<String> },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelationColumn {
    pub name: String,
    pub sql_type: SqlType,
    /// Left out of `*`, but can be named.
    pub hidden: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ResultColumn {
    /// Not necessarily unique, so not the name of the plan's field.
    pub name: String,
    pub sql_type: SqlType,
}

#[derive(Clone, Debug)]
pub struct PlannedQuery {
    /// Fully typed and not yet optimised. Its fields are the `columns`, in order, each of `sql_type.arrow()`.
    pub plan: LogicalPlan,
    pub columns: Vec<ResultColumn>,
}

/// An expression and its type.
#[derive(Clone, Debug, PartialEq)]
pub struct Typed {
    pub expr: Expr,
    pub sql_type: SqlType,
}

/// Binds the queries and expressions of one statement, which share its parameters.
pub struct Planner<'a>(&'a dyn Catalog);

impl<'a> Planner<'a> {
    /// `parameter_types` are those that the client declared; the rest are inferred. `$n` becomes a typed
    /// placeholder, for `LogicalPlan::with_param_values`.
    pub fn new(
        catalog: &'a dyn Catalog,
        context: Context,
        parameter_types: &[Option<SqlType>],
    ) -> Planner<'a> {
        todo!()
    }

    /// Makes each `$n` a literal. Every parameter's type must have been given to [`Planner::new`].
    pub fn with_values(self, values: &'a [ScalarValue]) -> Planner<'a> {
        todo!()
    }

    /// `FOR UPDATE` and `INTO` are refused: the caller takes them out first.
    pub fn query(&mut self, query: &ast::Query) -> Result<PlannedQuery> {
        todo!()
    }

    /// A query whose results are assigned to columns, as for `INSERT` and `UPDATE`: each column that has a
    /// target is cast to it as by [`assignment_cast`], and literals and parameters there (in every row of
    /// `VALUES`) take its type. Columns beyond `targets` are left alone.
    pub fn query_into(
        &mut self,
        query: &ast::Query,
        targets: &[Option<ResultColumn>],
    ) -> Result<PlannedQuery> {
        todo!()
    }

    /// An expression without subqueries or aggregates over one row of each of `tables`, as for a default, a
    /// `CHECK` or a keyed write. Its columns are `Column::new(Some(TableReference::bare(table)), column)`, and it
    /// is ready for `create_physical_expr`. With a `target`, it is assigned to that column.
    pub fn expression(
        &mut self,
        expr: &ast::Expr,
        tables: &[(&str, &[RelationColumn])],
        target: Option<&ResultColumn>,
    ) -> Result<Typed> {
        todo!()
    }

    /// The type of every parameter so far; `42P18` if one was skipped.
    pub fn parameter_types(&self) -> Result<Vec<SqlType>> {
        todo!()
    }

    /// Whether what was bound holds `now()` or a function of the session as a literal, and so must be bound
    /// again for another statement. Otherwise it is good for as long as the catalog and the time zone stand.
    pub fn is_momentary(&self) -> bool {
        todo!()
    }
}
