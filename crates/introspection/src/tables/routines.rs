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
use crate::{Function, Inventory, Key, Role, SystemTable, Table};

const INTERNAL_LANGUAGE: u32 = 12;
const SQL_LANGUAGE: u32 = 14;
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

    /// The parameters and then the columns of `RETURNS TABLE`, if it has those.
    fn with_results(&self) -> Option<Vec<(&'static str, &(String, SqlType))>> {
        let results = self.function.named_results()?.iter().map(|it| ("t", it));
        Some(self.function.parameters.iter().map(|it| ("i", it)).chain(results).collect())
    }
}

impl Function {
    fn named_results(&self) -> Option<&[(String, SqlType)]> {
        match &self.returns {
            Returns::Rows(columns) if !columns[0].0.is_empty() => Some(columns),
            _ => None,
        }
    }

    /// As `CREATE FUNCTION` lists them.
    pub(crate) fn arguments(&self) -> String {
        listed(&self.parameters)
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
        format!(
            "CREATE OR REPLACE FUNCTION {name}({})\n RETURNS {}\n LANGUAGE sql{volatility}{}\n\
             {}\n",
            self.arguments(),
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
        .column(
            "prolang",
            Oid,
            move |it| if is_built_in(it) { INTERNAL_LANGUAGE } else { SQL_LANGUAGE },
        )
        .column("procost", Float4, move |it| if is_built_in(it) { 1 } else { 100 })
        .column("prorows", Float4, move |it| if returns_rows(it) { 1000 } else { 0 })
        .fixed("provariadic", Oid, 0)
        .fixed("prosupport", RegProc, 0)
        .fixed("prokind", Letter, "f")
        .fixed("prosecdef proleakproof", Bool, false)
        .column("proisstrict", Bool, |it| it.function.is_strict)
        .column("proretset", Bool, returns_rows)
        .column("provolatile", Letter, |it| it.function.volatility.to_string())
        .fixed("proparallel", Letter, "u")
        .column("pronargs", Int2, |it| it.function.parameters.len())
        .fixed("pronargdefaults", Int2, 0)
        .column("prorettype", Oid, |it| match &it.function.returns {
            Returns::Value(sql_type) => sql_type.oid(),
            Returns::Rows(columns) if columns.len() == 1 => columns[0].1.oid(),
            Returns::Rows(_) => RECORD,
        })
        .column("proargtypes", OidVector, |it| {
            Vec::from_iter(it.function.parameters.iter().map(|it| it.1.oid().to_string())).join(" ")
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
        .null("proconfig proacl", Text.array())
        .column("prosrc", Text, |it| it.function.body.clone())
        .null("proargdefaults probin", Text)
        .column("prosqlbody", Text, |it| it.function.return_clause())
        .finish()
}

fn languages() -> Arc<dyn SystemTable> {
    Table::new("pg_language", |_| vec![(INTERNAL_LANGUAGE, "internal"), (SQL_LANGUAGE, "sql")])
        .column("oid", Oid, |(oid, _)| *oid)
        .column("lanname", Name, |(_, name)| *name)
        .fixed("lanowner", Oid, Role::OWNER)
        .fixed("lanispl", Bool, false)
        .column("lanpltrusted", Bool, |(oid, _)| *oid == SQL_LANGUAGE)
        .fixed("lanplcallfoid laninline lanvalidator", Oid, 0)
        .null("lanacl", Text.array())
        .finish()
}
