//! Finding the function written in SQL that a call means.
//!
//! As in PostgreSQL, the names in its body are looked up at each call, and with the caller's
//! privileges even when the call is in somebody else's view. So whoever replaces a function gains
//! no sight of what the views that call it may read. But within a view the caller's search path
//! [is not used](BodyScope).

use datafusion::common::ScalarValue;
use datafusion::logical_expr::Expr;
use understudy_dialect::{self as dialect, Result, Returns, SqlError, SqlFunction, SqlType};
use understudy_placement::Timestamp;

use super::{Purpose, Scope};
use crate::access::RoleId;
use crate::catalog::{self, Binding, Body, Entries, Relation};
use crate::syntax::{FunctionDefinition, Name, Privileges, build};

/// How a view's binding records a call. No name of a table has an empty part.
pub(super) fn written_call(name: &[String], arguments: usize) -> Name {
    [name, &[String::new(), arguments.to_string()]].concat()
}

/// The name, if a binding is that of a call.
pub(super) fn called_name(binding: &Binding) -> Option<&[String]> {
    match &binding.written[..] {
        [name @ .., empty, _] if empty.is_empty() => Some(name),
        _ => None,
    }
}

impl Scope {
    /// A schema has at most one function of a name for each number of arguments.
    pub fn function_in(&self, schema: &str, name: &str, count: usize) -> Result<Option<Relation>> {
        let oid = self.decoded(catalog::function_key(schema, name, count))?;
        oid.map_or(Ok(None), |oid| self.find_oid(oid))
    }

    pub(super) fn find_function(
        &self,
        name: &[String],
        arguments: usize,
    ) -> Result<Option<SqlFunction<'_>>> {
        let (schema, own) = self.split(name)?;
        for schema in schema.map_or_else(|| self.search_path().collect(), |schema| vec![schema]) {
            if let Some(found) = self.function_in(schema, own, arguments)? {
                if !self.is_outlining() {
                    self.may_in_schema(schema, Privileges::USAGE)?;
                }
                let written = written_call(name, arguments);
                let binding = Binding { written, oid: found.oid, columns: Vec::new() };
                self.notes.lock().bindings.push(binding);
                return self.callable(&found);
            }
        }
        Ok(None)
    }

    pub(super) fn callable(&self, relation: &Relation) -> Result<Option<SqlFunction<'_>>> {
        let Body::Function(function) = &relation.body else { return Ok(None) };
        let mut function = self.for_binder(function)?;
        if self.notes.lock().purpose == (Purpose::Outlining { binds_bodies: false }) {
            let count =
                if let Returns::Rows(columns) = &function.returns { columns.len() } else { 1 };
            function.body = build::select(vec![build::null(); count], Vec::new(), None);
        }
        Ok(Some(function))
    }

    pub fn for_binder(&self, function: &FunctionDefinition) -> Result<SqlFunction<'_>> {
        let FunctionDefinition { name, parameters, returns, is_strict, body, .. } =
            function.clone();
        Ok(SqlFunction { name, parameters, returns, is_strict, body: body.query()?, catalog: self })
    }

    /// The function that a statement names, by its signature or, if it has no namesake, without.
    pub fn function_named(&self, name: &[String]) -> Result<Option<Relation>> {
        let (schema, own) = self.split(name)?;
        if own.ends_with(')') {
            return self.find(name);
        }
        let mut found = Vec::new();
        for schema in schema.map_or_else(|| self.search_path().collect(), |schema| vec![schema]) {
            catalog::rely_on_functions(&self.catalog, schema, own);
            let mut members = catalog::relations_in(&self.catalog, schema)?;
            members.retain(|it| it.function().is_some_and(|function| function.name == own));
            found.extend(members);
        }
        if found.len() > 1 {
            let message = format!("function name \"{own}\" is not unique");
            return Err(understudy_dialect::SqlState::new("42725").error(message));
        }
        found.pop().map_or(Ok(None), |function| self.find_oid(function.oid))
    }
}

/// What names mean in the bodies of the functions that one view calls.
///
/// The view may hide rows by such a function. If its reader's search path were used, a temporary
/// table or a function of the reader's own could take the place of what decides which rows.
pub(super) struct BodyScope<'s> {
    /// One [within the view](Scope::within_view), so that no name is found by the reader's path.
    pub scope: &'s Scope,
    /// The view's. They include the names that the bodies had when it was made.
    pub bindings: &'s [Binding],
    /// Those of the views so far, whose number bounds a circle of views and functions.
    pub owners: &'s [RoleId],
    pub as_of: Option<Timestamp>,
}

impl BodyScope<'_> {
    pub fn adopt<'a>(&'a self, function: SqlFunction<'a>) -> SqlFunction<'a> {
        SqlFunction { catalog: self, ..function }
    }

    /// Tries a bare name in the schema where the view first found it. One that is new, since a
    /// function was replaced, is tried in the schemas of the view's functions and then in `public`.
    /// `written` is the name as a binding would have it.
    fn search<T>(
        &self,
        name: &[String],
        written: &[String],
        find: impl Fn(&[String]) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let [bare] = name else { return find(name) };
        let known = self.bindings.iter().filter(|binding| binding.written == written);
        let calls = self.bindings.iter().filter(|binding| called_name(binding).is_some());
        for binding in known.chain(calls) {
            if let Some(Relation { schema, .. }) = self.scope.find_oid(binding.oid)?
                && let Some(found) = find(&[schema, bare.clone()])?
            {
                return Ok(Some(found));
            }
        }
        find(&["public".to_owned(), bare.clone()])
    }

    fn read(&self, name: &[String], as_of: Option<Timestamp>) -> Result<Option<dialect::Relation>> {
        let system_table = |name: &[String]| match (self.scope.system_table(name)?, as_of) {
            (Some(_), Some(_)) => Err(SqlError::unsupported("AS OF for a system table")),
            (found, _) => Ok(found),
        };
        let stored = |name: &[String]| self.scope.relation_to_read(name, self.owners, as_of);
        let mut found = system_table(name)?;
        if found.is_none() {
            found = self.search(name, name, stored)?;
        }
        // The view's maker may have had one of these in the path. Their tables leave no binding.
        for schema in ["understudy", "information_schema"] {
            if let (None, [bare]) = (&found, name) {
                found = system_table(&[schema.to_owned(), bare.clone()])?;
            }
        }
        Ok(found)
    }
}

impl dialect::Catalog for BodyScope<'_> {
    fn relation(&self, name: &[String]) -> Result<Option<dialect::Relation>> {
        self.read(name, self.as_of)
    }

    fn relation_as_of(&self, name: &[String], time: &Expr) -> Result<Option<dialect::Relation>> {
        self.read(name, Some(self.scope.timestamp_at(time)?))
    }

    fn table_function(
        &self,
        name: &[String],
        arguments: &[(ScalarValue, SqlType)],
    ) -> Result<Option<dialect::Relation>> {
        self.scope.table_function(name, arguments)
    }

    fn session_function(
        &self,
        name: &str,
        arguments: &[ScalarValue],
    ) -> Result<Option<(ScalarValue, SqlType)>> {
        self.scope.session_function(name, arguments)
    }

    fn sql_function(&self, name: &[String], arguments: usize) -> Result<Option<SqlFunction<'_>>> {
        let find = |name: &[String]| self.scope.find_function(name, arguments);
        let function = self.search(name, &written_call(name, arguments), find)?;
        Ok(function.map(|function| self.adopt(function)))
    }

    fn function(&self, name: &str, arguments: usize) -> Result<Option<dialect::ForeignFunction>> {
        self.scope.function(name, arguments)
    }
}
