//! The catalogs that describe the whole system: its one database, and the session's settings.

use std::sync::Arc;

use understudy_values::SqlType::{Bool, Int4, Letter, Name, Oid, RegProc, Text};

use super::Tables;
use crate::{Inventory, Key, Part, Role, SystemTable, Table};

pub const TABLE_METHOD: crate::Oid = 2;
pub const INDEX_METHOD: crate::Oid = 403;
pub const UTF8: i64 = 6;
pub const DATABASE: u32 = 5;
pub const EXTENSION: crate::Oid = 13002;
const TABLESPACE: u32 = 1663;

pub fn tables() -> Tables {
    vec![database(), extension(), tablespace(), access_methods(), settings()]
}

fn database() -> Arc<dyn SystemTable> {
    Table::new("pg_database", |all| vec![(all.database.clone(), all.access().database.acl(None))])
        .fixed("oid", Oid, DATABASE)
        .column("datname", Name, |(name, _)| name.clone())
        .fixed("datdba", Oid, Role::OWNER)
        .fixed("encoding", Int4, UTF8)
        .fixed("datlocprovider", Letter, "c")
        .fixed("datistemplate", Bool, false)
        .fixed("datallowconn", Bool, true)
        .fixed("datconnlimit", Int4, -1)
        .fixed("dattablespace", Oid, TABLESPACE)
        .fixed("datcollate datctype", Text, "C")
        .null("daticulocale datcollversion", Text)
        .fixed("datfrozenxid datminmxid", Oid, 0)
        .column("datacl", Text.array(), |(_, acl)| acl.clone())
        .finish()
}

/// The schema `understudy` is shown as an extension that comes with the server. That is how
/// `pg_dump` knows to leave out its views, which are not the user's.
fn extension() -> Arc<dyn SystemTable> {
    Table::new("pg_extension", |_| vec![()])
        .fixed("oid", Oid, EXTENSION)
        .fixed("extname", Name, "understudy")
        .fixed("extowner", Oid, Role::OWNER)
        .fixed("extnamespace", Oid, crate::inventory::CATALOG_SCHEMA)
        .fixed("extrelocatable", Bool, false)
        .fixed("extversion", Text, env!("CARGO_PKG_VERSION"))
        .null("extconfig", Oid.array())
        .null("extcondition", Text.array())
        .finish()
}

fn tablespace() -> Arc<dyn SystemTable> {
    Table::new("pg_tablespace", |_| vec![()])
        .fixed("oid", Oid, TABLESPACE)
        .fixed("spcname", Name, "pg_default")
        .fixed("spcowner", Oid, Role::OWNER)
        .null("spcacl spcoptions", Text.array())
        .finish()
}

/// Each layout that is not the default is shown as an access method. `pg_dump` then writes it as a
/// setting, and leaves that out with `--no-table-access-method`, so that PostgreSQL takes the dump.
pub fn layouts(all: &Inventory) -> impl Iterator<Item = (crate::Oid, String)> {
    all.headings().filter_map(|heading| {
        let (part, clauses) = heading.parts.iter().find(|(part, _)| *part == Part::Layout)?;
        Some((all.directory().oid_of(heading.oid, *part, clauses), format!("segments {clauses}")))
    })
}

/// Our key indexes are sorted, and `btree` is the only name by which clients know a sorted index.
fn access_methods() -> Arc<dyn SystemTable> {
    let list = |all: &Arc<Inventory>| {
        let built_in = [(TABLE_METHOD, "segments", "t"), (INDEX_METHOD, "btree", "i")];
        let built_in = built_in.map(|(oid, name, kind)| (oid, name.to_owned(), kind));
        built_in.into_iter().chain(layouts(all).map(|(oid, name)| (oid, name, "t"))).collect()
    };
    Table::new("pg_am", list)
        .column("oid", Oid, |(oid, ..)| *oid)
        .key(Key::Oid)
        // A layout may be too long for a name.
        .column("amname", Text, |(_, name, _)| name.clone())
        .fixed("amhandler", RegProc, 0)
        .column("amtype", Letter, |(.., kind)| *kind)
        .finish()
}

fn settings() -> Arc<dyn SystemTable> {
    Table::new("pg_settings", |all| all.settings.clone())
        .column("name", Text, |(name, _)| name.clone())
        .column("setting", Text, |(_, value)| value.clone())
        .null("unit category short_desc extra_desc context vartype source min_val max_val", Text)
        .null("enumvals", Text.array())
        .null("boot_val reset_val sourcefile", Text)
        .finish()
}

pub fn keywords() -> Arc<dyn SystemTable> {
    Table::new("pg_get_keywords", |_| understudy_parser::reserved_words().collect())
        .column("word", Text, |word| *word)
        .fixed("catcode", Letter, "R")
        .fixed("catdesc", Text, "reserved")
        .finish()
}
