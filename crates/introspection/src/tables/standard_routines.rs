//! The functions and procedures in `information_schema`: those of users that the reader may call.

use std::sync::Arc;

use understudy_binder::Returns;
use understudy_values::SqlType::{self, Int4, Name, Text, TimestampTz};
use understudy_values::{MAX_NAME_BYTES, clip_name};

use super::Tables;
use super::standard::{data_type, has_role, listing, yes_or_no};
use super::types::catalog_name;
use crate::{Function, Inventory, Key, SystemTable, Table};

pub fn tables() -> Tables {
    vec![routines(), parameters()]
}

#[derive(Clone)]
struct Routine {
    function: Arc<Function>,
    /// Only its owner is shown its body and its defaults.
    is_own: bool,
}

impl Routine {
    fn all(all: &Inventory) -> Vec<Routine> {
        let routine = |function: Arc<Function>| Routine {
            is_own: has_role(all, all.owner(Some(&function.access)).0),
            function,
        };
        let may_call = |it: &Routine| {
            it.is_own || it.is_function() || !it.function.access.privileges.is_empty()
        };
        all.functions().into_iter().map(routine).filter(may_call).collect()
    }

    fn is_function(&self) -> bool {
        self.function.procedure.is_none()
    }

    fn is_plpgsql(&self) -> bool {
        self.function.procedure.iter().any(|it| it.is_plpgsql)
    }

    /// A name of the type that a function gives.
    fn result(&self, name: fn(SqlType) -> String) -> Option<String> {
        self.is_function().then(|| match &self.function.returns {
            Returns::Value(sql_type) => name(*sql_type),
            Returns::Rows(columns) if columns.len() == 1 => name(columns[0].1),
            Returns::Rows(_) => "record".to_owned(),
        })
    }

    /// And then the columns of `RETURNS TABLE`.
    fn parameters(self) -> Vec<Parameter> {
        let Function { parameters, defaults, .. } = &*self.function;
        let parameter = |(at, (name, sql_type)): (usize, &(String, SqlType))| Parameter {
            routine: self.clone(),
            number: at + 1,
            mode: match (at < parameters.len()).then(|| self.function.mode(at)) {
                None | Some(Some("o")) => "OUT",
                Some(Some("b")) => "INOUT",
                _ => "IN",
            },
            name: Some(name.clone()).filter(|name| !name.is_empty()),
            sql_type: *sql_type,
            default: (at + defaults.len())
                .checked_sub(parameters.len())
                .and_then(|nth| defaults.get(nth).filter(|_| self.is_own).cloned()),
        };
        let results = self.function.named_results().unwrap_or_default();
        parameters.iter().chain(results).enumerate().map(parameter).collect()
    }
}

struct Parameter {
    routine: Routine,
    number: usize,
    mode: &'static str,
    name: Option<String>,
    sql_type: SqlType,
    default: Option<String>,
}

impl<T: Send + 'static> Table<(String, T)> {
    /// The name that tells a routine from its overloads.
    fn specific_name(self, of: fn(&T) -> &Function) -> Self {
        self.database("specific_catalog")
            .column("specific_schema", Name, move |(_, row)| of(row).schema.clone())
            .key(Key::Schema)
            .column("specific_name", Name, move |(_, row)| {
                let suffix = format!("_{}", of(row).oid);
                clip_name(&of(row).name, MAX_NAME_BYTES - suffix.len()).to_owned() + &suffix
            })
    }

    /// What the standard tells of a type beyond its name. Parameters and results keep none of it.
    fn without_modifiers(self) -> Self {
        self.null("character_maximum_length character_octet_length", Int4)
            .null("character_set_catalog character_set_schema character_set_name", Name)
            .null("collation_catalog collation_schema collation_name", Name)
            .null("numeric_precision numeric_precision_radix numeric_scale", Int4)
            .null("datetime_precision", Int4)
            .null("interval_type", Text)
            .null("interval_precision", Int4)
    }
}

fn routines() -> Arc<dyn SystemTable> {
    listing("information_schema.routines", Routine::all)
        .specific_name(|it| &it.function)
        .database("routine_catalog")
        .column("routine_schema", Name, |(_, it)| it.function.schema.clone())
        .key(Key::Schema)
        .column("routine_name", Name, |(_, it)| it.function.name.clone())
        .key(Key::Name)
        .column("routine_type", Text, |(_, it)| match it.is_function() {
            true => "FUNCTION",
            false => "PROCEDURE",
        })
        .null("module_catalog module_schema module_name udt_catalog udt_schema udt_name", Name)
        .column("data_type", Text, |(_, it)| it.result(data_type))
        .without_modifiers()
        .column("type_udt_catalog", Name, |(database, it)| {
            it.is_function().then(|| database.clone())
        })
        .column("type_udt_schema", Name, |(_, it)| it.is_function().then_some("pg_catalog"))
        .column("type_udt_name", Name, |(_, it)| it.result(catalog_name))
        .null("scope_catalog scope_schema scope_name", Name)
        .null("maximum_cardinality", Int4)
        .column("dtd_identifier", Name, |(_, it)| it.is_function().then_some("0"))
        .column("routine_body", Text, |(_, it)| if it.is_plpgsql() { "EXTERNAL" } else { "SQL" })
        .column("routine_definition", Text, |(_, it)| it.is_own.then(|| it.function.body.clone()))
        .null("external_name", Text)
        .column("external_language", Text, |(_, it)| match it.is_plpgsql() {
            true => "PLPGSQL",
            false => "SQL",
        })
        .fixed("parameter_style", Text, "GENERAL")
        .column("is_deterministic", Text, |(_, it)| yes_or_no(it.function.volatility == 'i'))
        .fixed("sql_data_access", Text, "MODIFIES")
        .column("is_null_call", Text, |(_, it)| {
            it.is_function().then(|| yes_or_no(it.function.is_strict))
        })
        .null("sql_path", Text)
        .fixed("schema_level_routine", Text, "YES")
        .fixed("max_dynamic_result_sets", Int4, 0)
        .null("is_user_defined_cast is_implicitly_invocable", Text)
        .column("security_type", Text, |(_, it)| match &it.function.procedure {
            Some(procedure) if procedure.is_security_definer => "DEFINER",
            _ => "INVOKER",
        })
        .null("to_sql_specific_catalog to_sql_specific_schema to_sql_specific_name", Name)
        .fixed("as_locator", Text, "NO")
        .null("created last_altered", TimestampTz)
        .null("new_savepoint_level", Text)
        .fixed("is_udt_dependent", Text, "NO")
        .null("result_cast_from_data_type result_cast_as_locator", Text)
        .null("result_cast_char_max_length result_cast_char_octet_length", Int4)
        .null(
            "result_cast_char_set_catalog result_cast_char_set_schema result_cast_char_set_name \
             result_cast_collation_catalog result_cast_collation_schema result_cast_collation_name",
            Name,
        )
        .null(
            "result_cast_numeric_precision result_cast_numeric_precision_radix \
             result_cast_numeric_scale result_cast_datetime_precision",
            Int4,
        )
        .null("result_cast_interval_type", Text)
        .null("result_cast_interval_precision", Int4)
        .null(
            "result_cast_type_udt_catalog result_cast_type_udt_schema result_cast_type_udt_name \
             result_cast_scope_catalog result_cast_scope_schema result_cast_scope_name",
            Name,
        )
        .null("result_cast_maximum_cardinality", Int4)
        .null("result_cast_dtd_identifier", Name)
        .finish()
}

fn parameters() -> Arc<dyn SystemTable> {
    listing("information_schema.parameters", |all| {
        Routine::all(all).into_iter().flat_map(Routine::parameters).collect()
    })
    .specific_name(|it| &it.routine.function)
    .column("ordinal_position", Int4, |(_, it)| it.number)
    .column("parameter_mode", Text, |(_, it)| it.mode)
    .fixed("is_result as_locator", Text, "NO")
    .column("parameter_name", Name, |(_, it)| it.name.clone())
    .column("data_type", Text, |(_, it)| data_type(it.sql_type))
    .without_modifiers()
    .database("udt_catalog")
    .fixed("udt_schema", Name, "pg_catalog")
    .column("udt_name", Name, |(_, it)| catalog_name(it.sql_type))
    .null("scope_catalog scope_schema scope_name", Name)
    .null("maximum_cardinality", Int4)
    .column("dtd_identifier", Name, |(_, it)| it.number)
    .column("parameter_default", Text, |(_, it)| it.default.clone())
    .finish()
}
