//! The catalogs of types and collations. A table has no row type.

use std::sync::Arc;

use understudy_values::SqlType::{self, Bool, Int2, Int4, Letter, Name, Oid, RegProc, Text};

use super::Tables;
use super::routines::conversion;
use crate::inventory::CATALOG_SCHEMA;
use crate::{SystemTable, Table};

const DEFAULT_COLLATION: u32 = 100;
/// All three compare bytes.
pub const COLLATIONS: [(u32, &str); 3] =
    [(DEFAULT_COLLATION, "default"), (950, "C"), (951, "POSIX")];

pub fn tables() -> Tables {
    vec![types(), collations()]
}

fn types() -> Arc<dyn SystemTable> {
    let routine = |suffix: &'static str| move |it: &SqlType| conversion(*it, suffix);
    Table::new("pg_type", |_| SqlType::all().collect())
        .column("oid", Oid, |it| it.oid())
        .column("typname", Name, |it| catalog_name(*it))
        .fixed("typnamespace", Oid, CATALOG_SCHEMA)
        .fixed("typowner", Oid, crate::Role::OWNER)
        .column("typlen", Int2, |it| it.size())
        .column("typbyval", Bool, |it| (1..=8).contains(&it.size()))
        .fixed("typtype", Letter, "b")
        .column("typcategory", Letter, |it| category(*it))
        .column("typispreferred", Bool, |it| {
            matches!(
                it,
                Bool | Text | Oid | SqlType::Float8 | SqlType::TimestampTz | SqlType::Interval
            )
        })
        .fixed("typisdefined", Bool, true)
        .fixed("typdelim", Letter, ",")
        .column("typelem", Oid, |it| it.element().map_or(0, SqlType::oid))
        .column("typarray", Oid, |it| if it.element().is_some() { 0 } else { it.array().oid() })
        .column("typinput", RegProc, routine("in"))
        .column("typoutput", RegProc, routine("out"))
        .column("typreceive", RegProc, routine("recv"))
        .column("typsend", RegProc, routine("send"))
        .fixed("typsubscript typmodin typmodout typanalyze", RegProc, 0)
        .column("typalign", Letter, |it| alignment(*it))
        .column("typstorage", Letter, |it| storage(*it))
        .column("typcollation", Oid, |it| collation(*it))
        .fixed("typnotnull", Bool, false)
        .fixed("typrelid typbasetype", Oid, 0)
        .fixed("typtypmod", Int4, -1)
        .fixed("typndims", Int4, 0)
        .null("typdefaultbin typdefault", Text)
        .null("typacl", Text.array())
        .finish()
}

fn collations() -> Arc<dyn SystemTable> {
    Table::new("pg_collation", |_| COLLATIONS.to_vec())
        .column("oid", Oid, |(oid, _)| *oid)
        .column("collname", Name, |(_, name)| *name)
        .fixed("collnamespace", Oid, CATALOG_SCHEMA)
        .fixed("collowner", Oid, crate::Role::OWNER)
        .fixed("collprovider", Letter, "c")
        .fixed("collisdeterministic", Bool, true)
        .fixed("collencoding", Int4, -1)
        .fixed("collcollate collctype", Text, "C")
        .null("colliculocale collversion", Text)
        .finish()
}

pub fn catalog_name(sql_type: SqlType) -> String {
    format!("{}{}", if matches!(sql_type, SqlType::Array(_)) { "_" } else { "" }, sql_type.name())
}

pub fn collation(sql_type: SqlType) -> u32 {
    if category(sql_type.element().unwrap_or(sql_type)) == "S" { DEFAULT_COLLATION } else { 0 }
}

pub fn alignment(sql_type: SqlType) -> &'static str {
    match sql_type.size() {
        1 | 64 => "c",
        _ if sql_type == SqlType::Uuid => "c",
        2 => "s",
        8 | 16 => "d",
        _ => "i",
    }
}

pub fn storage(sql_type: SqlType) -> &'static str {
    match sql_type.size() {
        0.. => "p",
        _ if sql_type.is_number() => "m",
        _ => "x",
    }
}

fn category(sql_type: SqlType) -> &'static str {
    match sql_type {
        Bool => "B",
        Letter => "Z",
        SqlType::Bytea | SqlType::Uuid | SqlType::Json | SqlType::Jsonb => "U",
        SqlType::Interval => "T",
        SqlType::Date | SqlType::Time | SqlType::Timestamp | SqlType::TimestampTz => "D",
        _ if sql_type.element().is_some() => "A",
        _ if sql_type.is_text() => "S",
        _ => "N",
    }
}
