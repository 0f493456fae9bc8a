//! The catalogs that describe the whole system: its one database, its roles and the session's settings.

use std::sync::Arc;

use understudy_dialect::SqlType::{Bool, Int4, Letter, Name, Oid, Text, TimestampTz};

use super::Tables;
use crate::{Role, SystemTable, Table};

pub const TABLE_METHOD: u32 = 2;
pub const INDEX_METHOD: u32 = 403;
pub const UTF8: i64 = 6;
const DATABASE: u32 = 5;
const TABLESPACE: u32 = 1663;

pub fn tables() -> Tables {
    vec![database(), tablespace(), access_methods(), roles(), memberships(), users(), settings()]
}

fn database() -> Arc<dyn SystemTable> {
    Table::new("pg_database", |all| vec![all.database.clone()])
        .fixed("oid", Oid, DATABASE)
        .column("datname", Name, String::clone)
        .fixed("datdba", Oid, Role::OWNER)
        .fixed("encoding", Int4, UTF8)
        .fixed("datlocprovider", Letter, "c")
        .fixed("datistemplate", Bool, false)
        .fixed("datallowconn", Bool, true)
        .fixed("datconnlimit", Int4, -1)
        .fixed("dattablespace", Oid, TABLESPACE)
        .fixed("datcollate datctype", Text, "C")
        .null("daticulocale datcollversion", Text)
        .null("datacl", Text.array())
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

/// A key index is a sorted one, and `btree` is the only name by which clients know those.
fn access_methods() -> Arc<dyn SystemTable> {
    Table::new("pg_am", |_| vec![(TABLE_METHOD, "segments", "t"), (INDEX_METHOD, "btree", "i")])
        .column("oid", Oid, |(oid, ..)| *oid)
        .column("amname", Name, |(_, name, _)| *name)
        .column("amtype", Letter, |(.., kind)| *kind)
        .finish()
}

fn roles() -> Arc<dyn SystemTable> {
    Table::new("pg_roles", |all| all.access.roles.clone())
        .column("oid", Oid, |role| role.oid)
        .column("rolname", Name, |role| role.name.clone())
        .column("rolsuper", Bool, |role| role.is_superuser)
        .column("rolcreaterole", Bool, |role| role.is_superuser)
        .column("rolcanlogin", Bool, |role| role.can_login)
        .fixed("rolinherit", Bool, true)
        .fixed("rolcreatedb rolreplication rolbypassrls", Bool, false)
        .fixed("rolconnlimit", Int4, -1)
        .fixed("rolpassword", Text, "********")
        .null("rolvaliduntil", TimestampTz)
        .null("rolconfig", Text.array())
        .finish()
}

fn memberships() -> Arc<dyn SystemTable> {
    let pairs = |role: &Role| Vec::from_iter(role.member_of.iter().map(|group| (*group, role.oid)));
    Table::new("pg_auth_members", move |all| all.access.roles.iter().flat_map(pairs).collect())
        .column("roleid", Oid, |(group, _)| *group)
        .column("member", Oid, |(_, member)| *member)
        .fixed("grantor", Oid, Role::OWNER)
        .fixed("admin_option", Bool, false)
        .finish()
}

fn users() -> Arc<dyn SystemTable> {
    Table::new("pg_user", |all| {
        all.access.roles.iter().filter(|role| role.can_login).cloned().collect::<Vec<_>>()
    })
    .column("usename", Name, |role| role.name.clone())
    .column("usesysid", Oid, |role| role.oid)
    .column("usesuper", Bool, |role| role.is_superuser)
    .fixed("usecreatedb userepl usebypassrls", Bool, false)
    .fixed("passwd", Text, "********")
    .null("valuntil", TimestampTz)
    .null("useconfig", Text.array())
    .finish()
}

fn settings() -> Arc<dyn SystemTable> {
    Table::new("pg_settings", |all| all.settings.clone())
        .column("name", Text, |(name, _)| name.clone())
        .column("setting", Text, |(_, value)| value.clone())
        .null("unit category short_desc extra_desc context vartype source min_val max_val", Text)
        .finish()
}

pub fn keywords() -> Arc<dyn SystemTable> {
    Table::new("pg_get_keywords", |_| understudy_dialect::reserved_words().collect())
        .column("word", Text, |word| *word)
        .fixed("catcode", Letter, "R")
        .fixed("catdesc", Text, "reserved")
        .finish()
}
