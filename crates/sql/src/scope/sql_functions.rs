//! Finding the function written in SQL that a call means.
//!
//! As in PostgreSQL, the names in its body are looked up at each call, with the caller's search
//! path and privileges, even when the call is in somebody else's view. So whoever replaces a
//! function gains no sight of what the views that call it may read.

use understudy_dialect::{Result, SqlFunction};

use super::Scope;
use crate::catalog::{self, Binding, Body, Entries, Relation};
use crate::syntax::{FunctionDefinition, Name, Privileges};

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
                self.may_in_schema(schema, Privileges::USAGE)?;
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
        self.for_binder(function).map(Some)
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
