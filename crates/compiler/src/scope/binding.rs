//! A scope as the binder's catalog: the questions that binding asks, and who answers each.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, LogicalPlan, Volatility};
use understudy_binder as binder;
use understudy_catalog::{self as catalog, Oid};
use understudy_syntax::build::PROVIDED;
use understudy_values::{Result, SqlError, SqlType};

use super::{Reading, Scope};

/// The name itself, or that of the table which a provided relation stands for.
fn real_name(name: &[String]) -> &[String] {
    match name {
        [schema, _, table @ ..] if schema == PROVIDED && !table.is_empty() => table,
        _ => name,
    }
}

impl binder::Session for Scope {
    fn history_clock_offset(&self) -> Result<i64> {
        self.council_clock_offset()
    }

    fn table_function(
        &self,
        name: &[String],
        arguments: &[(ScalarValue, SqlType)],
    ) -> Result<Option<binder::Relation>> {
        match name.join(".").as_str() {
            "understudy.locate" => self.locate(arguments).map(Some),
            "pg_show_all_settings" | "pg_catalog.pg_show_all_settings" if arguments.is_empty() => {
                Ok(self.unrecorded_inventory()?.table("pg_catalog", "pg_settings"))
            }
            "pg_get_keywords" | "pg_catalog.pg_get_keywords" if arguments.is_empty() => {
                Ok(Some(self.unrecorded_inventory()?.keywords()))
            }
            _ => Ok(None),
        }
    }

    fn session_function(
        &self,
        name: &str,
        arguments: &[ScalarValue],
    ) -> Result<Option<(ScalarValue, SqlType)>> {
        match self.view_path {
            Some(_) => self.with_view_path(None).about_session(name, arguments),
            None => self.about_session(name, arguments),
        }
    }
}

impl binder::Catalog for Scope {
    fn relations_beside(&self, name: &[String]) -> Vec<String> {
        let schemas = match self.split(name) {
            Ok((Some(schema), _)) => vec![schema],
            _ => self.schemas_searched(true).collect(),
        };
        schemas.into_iter().flat_map(|schema| catalog::names_in(&self.catalog, schema)).collect()
    }

    fn relation(&self, name: &[String]) -> Result<Option<binder::Relation>> {
        if let [schema, name, ..] = name
            && schema == PROVIDED
        {
            let missing = || SqlError::no_relation(std::slice::from_ref(name), &[]);
            return self.notes.lock().provided.get(name).cloned().ok_or_else(missing).map(Some);
        }
        if let Some(table) = self.system_table(name)? {
            self.notes.lock().dependencies.reads_rows = true;
            return Ok(Some(table));
        }
        self.relation_to_read(name, &[], Reading::Plain)
    }

    fn relation_to_lock(&self, name: &[String]) -> Result<Option<binder::Relation>> {
        match name[0] == PROVIDED || self.system_schema_of(name)?.is_some() {
            true => self.relation(name),
            false => self.relation_to_read(name, &[], Reading::Locking),
        }
    }

    fn relation_known_to(
        &self,
        function: u64,
        name: &[String],
        time: Option<&Expr>,
    ) -> Result<Option<binder::KnownRelation>> {
        self.read_for_function(Oid(function), name, time, &[], None)
    }

    fn is_same_relation(&self, written: &[String], qualifier: &[String]) -> Result<bool> {
        let (written, qualifier) = (real_name(written), real_name(qualifier));
        let meaning = |name| match self.system_schema_of(name)? {
            Some(schema) => Ok::<_, SqlError>(Some(schema.to_owned())),
            None => Ok(self.find(name)?.map(|relation| relation.schema)),
        };
        Ok(match (meaning(written)?, meaning(qualifier)?) {
            // Such as `excluded`, or a table that is still being defined.
            (None, None) => match (written, qualifier) {
                ([.., ours, _], [.., theirs, _]) if theirs == "pg_temp" => {
                    ours.starts_with(catalog::TEMPORARY_PREFIX)
                }
                _ => qualifier.ends_with(written),
            },
            (ours, theirs) => ours == theirs,
        })
    }

    fn relation_as_of(&self, name: &[String], time: &Expr) -> Result<Option<binder::Relation>> {
        match self.system_table(name)? {
            Some(_) => Err(SqlError::unsupported("AS OF for a system table")),
            None => self.relation_to_read(name, &[], Reading::AsOf(self.timestamp_at(time)?)),
        }
    }

    fn relation_at_two_times(
        &self,
        name: &[String],
        times: &[Expr; 2],
    ) -> Result<Option<[binder::Relation; 2]>> {
        self.sides_of_changes(name, times)
    }

    fn session(&self) -> &dyn binder::Session {
        self
    }

    fn sql_functions(
        &self,
        name: &[String],
        arguments: usize,
        rival: binder::BuiltInRival,
    ) -> Result<Vec<binder::SqlFunction<'_>>> {
        self.find_functions(name, arguments, rival)
    }

    fn use_function(
        &self,
        name: &[String],
        arguments: usize,
        function: &binder::SqlFunction,
    ) -> Result<()> {
        self.bind_call(name, arguments, function)
    }

    fn use_body(&self, function: u64, body: &LogicalPlan) -> Result<()> {
        self.note_volatile_reads(Oid(function), body, false)
    }

    fn function(&self, name: &str, arguments: usize) -> Result<Option<binder::ForeignFunction>> {
        let found = (self.sequence_function(name, arguments)?)
            .or(self.advisory_function(name, arguments)?)
            .map_or_else(|| self.catalog_function(name, arguments), |found| Ok(Some(found)))?;
        if found.iter().any(|it| it.body.signature().volatility == Volatility::Volatile) {
            self.catalog.note_unrepeatable();
            self.notes.lock().dependencies.has_effects |= name != "nextval";
        }
        Ok(found)
    }
}
