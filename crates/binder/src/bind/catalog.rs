//! What the binder asks of its caller: the meaning of the names of tables, views and the session's
//! functions.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, LogicalPlan, ScalarUDF, TableSource};
use serde::{Deserialize, Serialize};
use understudy_functions::Effects;
use understudy_parser::ast;
use understudy_values::{Result, SqlError, SqlType};

/// How a [`Binder`](crate::Binder) learns what names mean.
pub trait Catalog {
    /// The table or view with this possibly qualified name. `None` becomes `42P01`.
    fn relation(&self, name: &[String]) -> Result<Option<Relation>>;

    /// The names among which [`relation`](Self::relation) looked for `name`, so that an error can
    /// suggest one of them.
    fn relations_beside(&self, _name: &[String]) -> Vec<String> {
        Vec::new()
    }

    /// The columns that the relation has lost since the query was written, each with the place
    /// that it had among the visible ones, in order. They keep their places in a list of aliases,
    /// and their names come to mean nothing else.
    fn dropped_columns(&self, _name: &[String]) -> Result<Vec<(usize, String)>> {
        Ok(Vec::new())
    }

    /// As [`relation`](Self::relation), for one whose rows the query locks.
    fn relation_to_lock(&self, name: &[String]) -> Result<Option<Relation>> {
        self.relation(name)
    }

    /// The present names of the relation's columns that have been added or renamed since the query
    /// was written, by their positions. A whole row has them, as in PostgreSQL.
    fn new_column_names(&self, _name: &[String]) -> Result<Vec<(usize, String)>> {
        Ok(Vec::new())
    }

    /// What a name meant when the function with this oid was made, if its body keeps that meaning.
    /// `time` is as for [`relation_as_of`](Self::relation_as_of).
    fn relation_known_to(
        &self,
        _function: u64,
        _name: &[String],
        _time: Option<&Expr>,
    ) -> Result<Option<KnownRelation>> {
        Ok(None)
    }

    /// Whether a name in `FROM` and a column's qualifier, which has a schema, mean one relation.
    fn is_same_relation(&self, _written: &[String], _qualifier: &[String]) -> Result<bool> {
        Ok(true)
    }

    /// The same as [`relation`](Self::relation), with the rows that it had at `time`. That is a
    /// `timestamptz` that reads no column and has no effect.
    fn relation_as_of(&self, _name: &[String], _time: &Expr) -> Result<Option<Relation>> {
        Err(SqlError::unsupported("FOR SYSTEM_TIME in this place"))
    }

    /// As [`relation_as_of`](Self::relation_as_of) for each time, but a row that it had at both may
    /// be left out of both.
    fn relation_at_two_times(
        &self,
        _name: &[String],
        _times: &[Expr; 2],
    ) -> Result<Option<[Relation; 2]>> {
        Err(SqlError::unsupported("understudy.changes in a view, a function or a policy"))
    }

    fn session(&self) -> &dyn Session {
        &NoSession
    }

    /// The functions written in SQL that have this possibly qualified name and take so many
    /// arguments, in the order of the search path.
    fn sql_functions(
        &self,
        _name: &[String],
        _arguments: usize,
        _rival: BuiltInRival,
    ) -> Result<Vec<SqlFunction<'_>>> {
        Ok(Vec::new())
    }

    /// Says which of those a call means. It fails if the function may not be called.
    fn use_function(
        &self,
        _name: &[String],
        _arguments: usize,
        _function: &SqlFunction,
    ) -> Result<()> {
        Ok(())
    }

    /// Tells of the rows of a function's body, where it may be called for each of several rows.
    fn use_body(&self, _function: u64, _body: &LogicalPlan) -> Result<()> {
        Ok(())
    }

    /// Any other scalar function, for a call with so many arguments.
    fn function(&self, _name: &str, _arguments: usize) -> Result<Option<ForeignFunction>> {
        Ok(None)
    }
}

/// What is the same for a statement and for the views and functions that it uses.
pub trait Session {
    /// The microseconds by which the clock of `AS OF` was ahead of the context's when the
    /// transaction began.
    fn history_clock_offset(&self) -> Result<i64> {
        Ok(0)
    }

    /// A function in `FROM` that the dialect does not know, given its constant arguments (a string
    /// literal has the type `Unknown`).
    fn table_function(
        &self,
        _name: &[String],
        _arguments: &[(ScalarValue, SqlType)],
    ) -> Result<Option<Relation>> {
        Ok(None)
    }

    /// A function of the session, such as `current_user`, `version()` or `current_setting('x')`,
    /// given its constant arguments. Asked only of names that the dialect does not know.
    fn session_function(
        &self,
        _name: &str,
        _arguments: &[ScalarValue],
    ) -> Result<Option<(ScalarValue, SqlType)>> {
        Ok(None)
    }
}

struct NoSession;

impl Session for NoSession {}

/// A function that the catalog supplies. The binder brings its arguments to the types of its
/// parameters.
pub struct ForeignFunction {
    pub parameters: Vec<SqlType>,
    /// How many of the last parameters may be left out.
    pub optional: usize,
    pub returns: SqlType,
    pub body: Arc<ScalarUDF>,
    /// Gives the effects of a call with these arguments, if its volatility does not tell them.
    pub effects: Option<EffectsOfCall>,
}

pub type EffectsOfCall = Box<dyn Fn(&[Expr]) -> Effects>;

/// How strong a claim the built-in functions have to a call.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BuiltInRival {
    None,
    SameName,
    /// Only a function that [precedes](SqlFunction::precedes_built_ins) it can take the call.
    ExactMatch,
}

/// A function that a user has written in SQL.
pub struct SqlFunction<'c> {
    pub oid: u64,
    pub schema: String,
    /// Whether it hides a built-in function with the same name and parameters.
    pub precedes_built_ins: bool,
    pub name: String,
    pub parameters: Vec<(String, SqlType)>,
    pub returns: Returns,
    /// Whether a null argument gives null, or no rows, whatever the body says.
    pub is_strict: bool,
    pub body: Box<ast::Query>,
    /// Those of its last parameters.
    pub defaults: Vec<ast::Expr>,
    /// If its body keeps the meaning that it first had, the oids of the functions that it calls.
    pub callees: Option<Vec<u64>>,
    /// What the names in the body mean.
    pub catalog: &'c dyn Catalog,
}

/// What a function written in SQL gives.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Returns {
    /// The first column of its body's first row, or null.
    Value(SqlType),
    /// All of its body's rows. The one column of `SETOF` has an empty name.
    Rows(Vec<(String, SqlType)>),
}

#[derive(Clone)]
pub enum Relation {
    /// `columns` describes the fields of the source's schema, in order. `primary_key` holds
    /// positions, and may be empty; grouping by it lets a query select the table's other columns.
    Table { source: Arc<dyn TableSource>, columns: Vec<RelationColumn>, primary_key: Vec<usize> },
    /// `column_names` renames the query's first columns.
    View { query: Box<ast::Query>, column_names: Vec<String> },
    /// See [`Relation::without`].
    Restricted { whole: Box<Relation>, denied: Vec<usize>, error: Arc<SqlError> },
}

impl Relation {
    /// The same, except that a query gets `error` if it uses a column at one of these positions.
    pub fn without(self, denied: Vec<usize>, error: SqlError) -> Relation {
        match denied.is_empty() {
            true => self,
            false => Relation::Restricted { whole: Box::new(self), denied, error: Arc::new(error) },
        }
    }
}

/// A relation, with its [new names](Catalog::new_column_names) and its
/// [dropped columns](Catalog::dropped_columns).
pub struct KnownRelation {
    pub relation: Relation,
    pub new_names: Vec<(usize, String)>,
    pub dropped: Vec<(usize, String)>,
}

/// A table whose columns an [expression over single rows](crate::Binder::expression) can name.
#[derive(Clone, Copy)]
pub struct RowTable<'t> {
    /// `None` if the name is an alias, which no qualifier with a schema can mean.
    pub schema: Option<&'t str>,
    pub name: &'t str,
    pub columns: &'t [RelationColumn],
    /// Whether it is a function of single values, whose name stands for its only column.
    pub is_lone_value: bool,
}

impl<'t> RowTable<'t> {
    pub fn aliased(name: &'t str, columns: &'t [RelationColumn]) -> RowTable<'t> {
        RowTable { schema: None, name, columns, is_lone_value: false }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelationColumn {
    pub name: String,
    pub sql_type: SqlType,
    /// Left out of `*`, and named only by a
    /// [`hidden_identifier`](understudy_parser::hidden_identifier).
    pub hidden: bool,
    /// The decimals of a second to which a time or a timestamp is rounded, if it was given any.
    pub precision: Option<u8>,
}
