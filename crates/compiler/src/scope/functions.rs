//! The functions whose answers come from the session or the catalog, most of which are constants to
//! a plan.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringViewArray};
use datafusion::common::ScalarValue;
use datafusion::datasource::{MemTable, provider_as_source};
use datafusion::logical_expr::Volatility::{Stable, Volatile};
use understudy_binder::{self as binder, ForeignFunction, RelationColumn};
use understudy_catalog::{Table, stored_value};
use understudy_introspection::function;
use understudy_placement::{Hashing, Slice};
use understudy_rows::Value;
use understudy_syntax::variables::{ROLE_VARIABLES, SERVER_VERSION};
use understudy_values::{Format, Result, SqlError, SqlState, SqlType};

use super::{Identity, Scope};

impl Scope {
    pub(super) fn about_session(
        &self,
        name: &str,
        arguments: &[ScalarValue],
    ) -> Result<Option<(ScalarValue, SqlType)>> {
        let text = |text: Option<&str>| ScalarValue::Utf8View(text.map(str::to_owned));
        Ok(Some(match (name.trim_start_matches("pg_catalog."), arguments) {
            ("version", []) => {
                let version = format!(
                    "PostgreSQL {SERVER_VERSION} (Understudy {})",
                    env!("CARGO_PKG_VERSION")
                );
                (text(Some(&version)), SqlType::Text)
            }
            ("session_user", []) => (text(Some(&self.identity.session.name)), SqlType::Name),
            ("pg_export_snapshot", []) => {
                let (Identity { exported, process_id, .. }, host) =
                    (&*self.identity, self.services.host());
                let name = exported.name(*process_id, host.random());
                (text(Some(&name)), SqlType::Text)
            }
            ("current_user" | "current_role" | "user", []) => {
                (text(Some(&self.identity.user)), SqlType::Name)
            }
            ("current_database" | "current_catalog", []) => {
                (text(Some(&self.identity.database)), SqlType::Name)
            }
            ("current_schema", []) => {
                (text(self.present_schemas(false).first().map(String::as_str)), SqlType::Name)
            }
            ("current_schemas", [implicit]) => {
                let schemas = self.present_schemas(*implicit == ScalarValue::from(true));
                let names: Vec<_> = schemas.iter().map(|name| text(Some(name))).collect();
                (
                    ScalarValue::List(ScalarValue::new_list_nullable(
                        &names,
                        &SqlType::Name.arrow(),
                    )),
                    SqlType::Name.array(),
                )
            }
            ("pg_backend_pid", []) => (self.identity.process_id.into(), SqlType::Int4),
            _ => return Ok(None),
        }))
    }

    /// The schemas that the session searches now, even if the query is planned as of its `Bind`.
    fn present_schemas(&self, implicit: bool) -> Vec<String> {
        let catalog = self.notes.lock().present_catalog.clone();
        let present = catalog.map(|catalog| {
            let mut scope = Scope { catalog, ..self.fork() };
            scope.environment.search_path = self.variables.search_path.clone();
            scope
        });
        present.as_ref().unwrap_or(self).schemas_searched(implicit).map(str::to_owned).collect()
    }

    /// `current_setting` and `set_config`, whose arguments need not be constants.
    pub(super) fn settings_function(&self, name: &str) -> Option<ForeignFunction> {
        use SqlType::{Bool, Text};
        let (variables, pending_settings) = (self.variables.clone(), self.pending_settings.clone());
        match name {
            "current_setting" => {
                Some(function(name, (&[Text, Bool], 1), Text, Stable, move |it| {
                    match variables.get(it.text(0)) {
                        Err(error)
                            if it.is_true(1) && error.state == SqlState::UNDEFINED_OBJECT =>
                        {
                            Ok(None)
                        }
                        found => found.map(|(_, value)| Some(value.to_owned())),
                    }
                }))
            }
            "set_config" => {
                let (identity, catalog) = (self.identity.clone(), self.catalog.clone());
                Some(function(name, (&[Text, Text, Bool], 0), Text, Volatile, move |it| {
                    if ROLE_VARIABLES.iter().any(|name| it.text(0).eq_ignore_ascii_case(name)) {
                        let mut trial = variables.clone();
                        trial.set(it.text(0), it.text(1))?;
                        identity.following(&trial, &catalog)?;
                    }
                    pending_settings.add(&variables, it.text(0), it.text(1), it.is_true(2))
                }))
            }
            _ => None,
        }
    }

    /// `understudy.locate(table, values of its distribution columns..)`: the two workers that hold
    /// such rows.
    pub(super) fn locate(&self, arguments: &[(ScalarValue, SqlType)]) -> Result<binder::Relation> {
        let (table, values) = arguments.split_first().ok_or_else(|| {
            SqlState::UNDEFINED_FUNCTION
                .error("understudy.locate needs a table's name and its distribution values")
        })?;
        let slice =
            table.0.try_as_str().flatten().map(|table| self.slice_of(table, values)).transpose()?;
        let workers = [
            ("primary_worker", slice.map(|slice| slice.primary)),
            ("fallback_worker", slice.map(|slice| slice.fallback)),
        ];
        let batch = RecordBatch::try_from_iter(workers.map(|(name, worker)| {
            (
                name,
                Arc::new(StringViewArray::from_iter_values(worker.map(|worker| worker.to_string())))
                    as ArrayRef,
            )
        }))?;
        let column = |(name, _)| RelationColumn {
            name: String::from(name),
            sql_type: SqlType::Text,
            hidden: false,
            precision: None,
        };
        Ok(binder::Relation::Table {
            source: provider_as_source(Arc::new(MemTable::try_new(
                batch.schema(),
                vec![vec![batch]],
            )?)),
            columns: workers.map(column).into(),
            primary_key: Vec::new(),
        })
    }

    fn slice_of(&self, table: &str, values: &[(ScalarValue, SqlType)]) -> Result<Slice> {
        let table = Table::new(self.require(&understudy_parser::parse_name(table)?)?)?;
        let columns: Vec<_> =
            table.shape.distribution.iter().map(|&position| &table.columns[position]).collect();
        if columns.iter().any(|column| column.hidden) {
            let message =
                format!("the rows of \"{}\" are spread evenly, by none of its columns", table.name);
            return Err(SqlState::INVALID_PARAMETER_VALUE.error(message));
        }
        if columns.len() != values.len() {
            let names = columns.iter().map(|column| &*column.name).collect::<Vec<_>>().join(", ");
            let message =
                format!("\"{}\" is distributed by ({names}): give one value for each", table.name);
            return Err(SqlState::INVALID_PARAMETER_VALUE.error(message));
        }
        let stored =
            |(column, (value, from)): (&&RelationColumn, &(ScalarValue, SqlType))| match value
                .try_as_str()
            {
                Some(text) => understudy_values::decode_value(
                    text.map(str::as_bytes),
                    column.sql_type,
                    Format::Text,
                    self.context,
                ),
                None if from.element().is_some() => {
                    Err(SqlError::unsupported("an array in understudy.locate"))
                }
                None => {
                    binder::assign_value(stored_value(value)?, *from, column.sql_type, self.context)
                }
            };
        let values: Vec<Value> = columns.iter().zip(values).map(stored).collect::<Result<_>>()?;
        let layout = self.services.council().map().layout.clone();
        Ok(*layout.slice(layout.slice_for_values(Hashing::of(&table.shape), values.iter())))
    }
}
