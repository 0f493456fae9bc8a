//! The catalogs of functions and their languages.
//!
//! Of the built-in functions, only those that `pg_type` names are listed. Drivers tell what a type
//! is from the name of the function that receives it.

use std::sync::{Arc, LazyLock};

use understudy_binder::Returns;
use understudy_values::SqlType::{
    self, Bool, Float4, Int2, Letter, Name, Oid, OidVector, RegProc, Text,
};
use understudy_values::quote_identifier;

use super::Tables;
use crate::inventory::CATALOG_SCHEMA;
use crate::{Function, Grant, Inventory, Key, Procedure, Role, SystemTable, Table};

const INTERNAL_LANGUAGE: u32 = 12;
const SQL_LANGUAGE: u32 = 14;
const PLPGSQL_LANGUAGE: u32 = 13003;
const RECORD: u32 = 2249;
/// PostgreSQL leaves the oids from here to 9,999 unused in its releases.
const FIRST_BUILT_IN: crate::Oid = 8000;

/// The functions that convert each type from and to text and bytes, in the order of their oids.
static CONVERSIONS: LazyLock<Vec<String>> = LazyLock::new(|| {
    let of_type = |it| ["in", "out", "recv", "send"].map(|suffix| conversion_name(it, suffix));
    Vec::from_iter(std::collections::BTreeSet::from_iter(SqlType::all().flat_map(of_type)))
});

fn conversion_name(sql_type: SqlType, suffix: &str) -> String {
    use SqlType::{Date, Interval, Json, Jsonb, Numeric, Time, Timestamp, TimestampTz, Uuid};
    match sql_type {
        SqlType::Array(_) => format!("array_{suffix}"),
        Date | Interval | Json | Jsonb | Numeric | Time | Timestamp | TimestampTz | Uuid => {
            format!("{}_{suffix}", sql_type.name())
        }
        _ => format!("{}{suffix}", sql_type.name()),
    }
}

/// The oid of the function that converts a type, by the end of its name, such as `recv`.
pub fn conversion(sql_type: SqlType, suffix: &str) -> Option<crate::Oid> {
    built_in_named(&conversion_name(sql_type, suffix))
}

pub fn built_in_named(name: &str) -> Option<crate::Oid> {
    let position = CONVERSIONS.binary_search_by(|known| known.as_str().cmp(name)).ok()?;
    Some(FIRST_BUILT_IN + position as crate::Oid)
}

pub fn built_in_name(oid: crate::Oid) -> Option<&'static str> {
    CONVERSIONS.get(oid.checked_sub(FIRST_BUILT_IN)? as usize).map(String::as_str)
}

pub fn tables() -> Tables {
    vec![functions(), languages()]
}

/// A row of `pg_proc`.
struct Routine {
    function: Function,
    namespace: crate::Oid,
    owner: crate::Oid,
}

impl Routine {
    fn all(inventory: &Arc<Inventory>) -> Vec<Routine> {
        let built_in = (FIRST_BUILT_IN..).zip(&*CONVERSIONS).map(|(oid, name)| Function {
            oid,
            schema: "pg_catalog".to_owned(),
            name: name.clone(),
            parameters: Vec::new(),
            returns: Returns::Value(SqlType::Void),
            is_strict: true,
            volatility: 'i',
            body: name.clone(),
            has_return: false,
            defaults: Vec::new(),
            procedure: None,
            uses: Vec::new(),
            comment: None,
            access: Default::default(),
        });
        let routine = |function: Function| Routine {
            namespace: inventory.schema_oid(&function.schema),
            owner: inventory.owner(Some(&function.access)).0,
            function,
        };
        built_in
            .chain(inventory.functions().into_iter().map(Arc::unwrap_or_clone))
            .map(routine)
            .collect()
    }

    /// The parameters and then the columns of `RETURNS TABLE`, unless all are plain inputs.
    fn with_results(&self) -> Option<Vec<(&'static str, &(String, SqlType))>> {
        let Function { parameters, procedure, .. } = &self.function;
        if let Some(Procedure { modes, .. }) = procedure {
            let has_outputs = modes.iter().any(|&mode| mode != "i");
            return has_outputs.then(|| modes.iter().copied().zip(parameters).collect());
        }
        let results = self.function.named_results()?.iter().map(|it| ("t", it));
        Some(parameters.iter().map(|it| ("i", it)).chain(results).collect())
    }

    fn input_types(&self) -> Vec<SqlType> {
        let is_input = |&(at, _): &(usize, _)| self.function.mode(at) != Some("o");
        self.function.parameters.iter().enumerate().filter(is_input).map(|(_, it)| it.1).collect()
    }

    /// Absent while everybody may call it, and nothing else has been granted.
    fn acl(&self) -> Option<Vec<String>> {
        let grants = &self.function.access.grants;
        let is_default = matches!(&grants[..], [_, public] if public.grantee.is_empty());
        let (public, others): (Vec<_>, Vec<_>) =
            grants.iter().partition(|it| it.grantee.is_empty());
        let items = public.into_iter().chain(others).map(Grant::item);
        (self.function.procedure.is_some() && !is_default).then(|| items.collect())
    }
}

impl Function {
    pub(super) fn named_results(&self) -> Option<&[(String, SqlType)]> {
        match &self.returns {
            Returns::Rows(columns) if !columns[0].0.is_empty() => Some(columns),
            _ => None,
        }
    }

    pub(super) fn mode(&self, parameter: usize) -> Option<&'static str> {
        Some(self.procedure.as_ref()?.modes[parameter])
    }

    /// As `CREATE FUNCTION` lists them.
    pub(crate) fn arguments(&self, with_defaults: bool) -> String {
        let first_default = self.parameters.len() - self.defaults.len();
        let spelled = |(at, parameter): (usize, _)| {
            let mode = match self.mode(at) {
                None => "",
                Some("i") => "IN ",
                Some("o") => "OUT ",
                Some(_) => "INOUT ",
            };
            let default = at.checked_sub(first_default).filter(|_| with_defaults);
            let default = default.map(|nth| format!(" DEFAULT {}", self.defaults[nth]));
            format!(
                "{mode}{}{}",
                listed(std::slice::from_ref(parameter)),
                default.unwrap_or_default()
            )
        };
        Vec::from_iter(self.parameters.iter().enumerate().map(spelled)).join(", ")
    }

    /// What follows `RETURNS`.
    pub(crate) fn result(&self) -> String {
        match (&self.returns, self.named_results()) {
            (_, Some(columns)) => format!("TABLE({})", listed(columns)),
            (Returns::Rows(columns), None) => format!("SETOF {}", columns[0].1),
            (Returns::Value(sql_type), None) => sql_type.to_string(),
        }
    }

    /// `RETURN` and its expression, if it was made so.
    pub(crate) fn return_clause(&self) -> Option<String> {
        let value = self.body.strip_prefix("SELECT ").filter(|_| self.has_return)?;
        Some(format!("RETURN {value}"))
    }

    /// The statement that would make it again.
    pub(crate) fn definition(&self) -> String {
        let name = [&self.schema, &self.name].map(|part| quote_identifier(part)).join(".");
        let volatility = match self.volatility {
            'i' => " IMMUTABLE",
            's' => " STABLE",
            _ => "",
        };
        let as_string = || format!("AS '{}'", self.body.replace('\'', "''"));
        if let Some(Procedure { is_plpgsql, is_security_definer, settings, .. }) = &self.procedure {
            let setting = |(name, value): &(String, String)| match &**name {
                "search_path" if value != "\"\"" => format!(" SET {name} TO {value}\n"),
                "search_path" => format!(" SET {name} TO ''\n"),
                _ => {
                    format!(" SET {} TO '{}'\n", quote_identifier(name), value.replace('\'', "''"))
                }
            };
            return format!(
                "CREATE OR REPLACE PROCEDURE {name}({})\n LANGUAGE {}\n{}{}{}\n",
                self.arguments(true),
                if *is_plpgsql { "plpgsql" } else { "sql" },
                if *is_security_definer { " SECURITY DEFINER\n" } else { "" },
                String::from_iter(settings.iter().map(setting)),
                as_string(),
            );
        }
        format!(
            "CREATE OR REPLACE FUNCTION {name}({})\n RETURNS {}\n LANGUAGE sql{volatility}{}\n\
             {}\n",
            self.arguments(true),
            self.result(),
            if self.is_strict { " STRICT" } else { "" },
            self.return_clause().unwrap_or_else(as_string),
        )
    }
}

fn listed(columns: &[(String, SqlType)]) -> String {
    let spelled = |(name, sql_type): &(String, SqlType)| match name.as_str() {
        "" => sql_type.to_string(),
        name => format!("{} {sql_type}", quote_identifier(name)),
    };
    Vec::from_iter(columns.iter().map(spelled)).join(", ")
}

fn functions() -> Arc<dyn SystemTable> {
    let is_built_in = |it: &Routine| it.namespace == CATALOG_SCHEMA;
    let returns_rows = |it: &Routine| matches!(it.function.returns, Returns::Rows(_));
    Table::new("pg_proc", Routine::all)
        .column("oid", Oid, |it| it.function.oid)
        .key(Key::Oid)
        .column("proname", Name, |it| it.function.name.clone())
        .key(Key::Name)
        .column("pronamespace", Oid, |it| it.namespace)
        .key(Key::Schema)
        .column("proowner", Oid, |it| it.owner)
        .column("prolang", Oid, move |it| match &it.function.procedure {
            _ if is_built_in(it) => INTERNAL_LANGUAGE,
            Some(procedure) if procedure.is_plpgsql => PLPGSQL_LANGUAGE,
            _ => SQL_LANGUAGE,
        })
        .column("procost", Float4, move |it| if is_built_in(it) { 1 } else { 100 })
        .column("prorows", Float4, move |it| if returns_rows(it) { 1000 } else { 0 })
        .fixed("provariadic", Oid, 0)
        .fixed("prosupport", RegProc, 0)
        .column("prokind", Letter, |it| if it.function.procedure.is_some() { "p" } else { "f" })
        .column("prosecdef", Bool, |it| {
            it.function.procedure.iter().any(|it| it.is_security_definer)
        })
        .fixed("proleakproof", Bool, false)
        .column("proisstrict", Bool, |it| it.function.is_strict)
        .column("proretset", Bool, returns_rows)
        .column("provolatile", Letter, |it| it.function.volatility.to_string())
        .fixed("proparallel", Letter, "u")
        .column("pronargs", Int2, |it| it.input_types().len())
        .column("pronargdefaults", Int2, |it| it.function.defaults.len())
        .column("prorettype", Oid, |it| match &it.function.returns {
            Returns::Value(_) if it.with_results().is_some() => RECORD,
            Returns::Value(sql_type) => sql_type.oid(),
            Returns::Rows(columns) if columns.len() == 1 => columns[0].1.oid(),
            Returns::Rows(_) => RECORD,
        })
        .column("proargtypes", OidVector, |it| {
            Vec::from_iter(it.input_types().iter().map(|it| it.oid().to_string())).join(" ")
        })
        .column("proallargtypes", Oid.array(), |it| {
            Some(Vec::from_iter(it.with_results()?.iter().map(|(_, it)| it.1.oid())))
        })
        .column("proargmodes", Letter.array(), |it| {
            Some(Vec::from_iter(it.with_results()?.iter().map(|(mode, _)| *mode)))
        })
        .column("proargnames", Text.array(), |it| {
            let results = it.function.named_results().unwrap_or_default();
            let names = it.function.parameters.iter().chain(results).map(|it| it.0.clone());
            Some(Vec::from_iter(names)).filter(|names| names.iter().any(|name| !name.is_empty()))
        })
        .null("protrftypes", Oid.array())
        .column("proconfig", Text.array(), |it| {
            let settings = it.function.procedure.iter().flat_map(|it| &it.settings);
            let settings = Vec::from_iter(settings.map(|(name, value)| format!("{name}={value}")));
            (!settings.is_empty()).then_some(settings)
        })
        .column("proacl", Text.array(), Routine::acl)
        .column("prosrc", Text, |it| it.function.body.clone())
        .column("proargdefaults", Text, |it| {
            (!it.function.defaults.is_empty()).then(|| it.function.defaults.join(", "))
        })
        .null("probin", Text)
        .column("prosqlbody", Text, |it| it.function.return_clause())
        .finish()
}

fn languages() -> Arc<dyn SystemTable> {
    Table::new("pg_language", |_| {
        vec![(INTERNAL_LANGUAGE, "internal"), (SQL_LANGUAGE, "sql"), (PLPGSQL_LANGUAGE, "plpgsql")]
    })
    .column("oid", Oid, |(oid, _)| *oid)
    .column("lanname", Name, |(_, name)| *name)
    .fixed("lanowner", Oid, Role::OWNER)
    .column("lanispl", Bool, |(oid, _)| *oid == PLPGSQL_LANGUAGE)
    .column("lanpltrusted", Bool, |(oid, _)| *oid != INTERNAL_LANGUAGE)
    .fixed("lanplcallfoid laninline lanvalidator", Oid, 0)
    .null("lanacl", Text.array())
    .finish()
}
