//! The convenience views of `pg_catalog`, such as `pg_tables`, which can be read without any joins.

use std::sync::Arc;

use understudy_rows::Value;
use understudy_values::SqlType::{Bool, Int8, Name, Oid, Text, TimestampTz};
use understudy_values::{Context, display_value};

use super::{Tables, has_parts};
use crate::inventory::Class;
use crate::{Inventory, Key, Kind, Sort, SystemTable, Table};

pub fn tables() -> Tables {
    vec![
        all_tables(),
        views(),
        materialized_views(),
        times_of_views(),
        indexes(),
        table_statistics("pg_stat_user_tables"),
        table_statistics("pg_stat_all_tables"),
    ]
}

/// A system table counts as a table in `pg_catalog`, and as a view elsewhere.
fn with_system_tables(all: &Inventory, sort: Sort, is_so: fn(&Class) -> bool) -> Vec<Arc<Class>> {
    all.relations(&[sort, Sort::SystemTable]).into_iter().filter(|class| is_so(class)).collect()
}

fn all_tables() -> Arc<dyn SystemTable> {
    Table::new("pg_tables", |all| with_system_tables(all, Sort::Table, |it| it.is_table()))
        .column("schemaname", Name, |table| table.schema.clone())
        .key(Key::Schema)
        .column("tablename", Name, |table| table.name.clone())
        .key(Key::Name)
        .column("tableowner", Name, |table| table.owner.1.clone())
        .null("tablespace", Name)
        .column("hasindexes", Bool, |table| !table.indexes.is_empty())
        .fixed("hasrules hastriggers", Bool, false)
        .column("rowsecurity", Bool, |table| table.row_security.is_enabled)
        .finish()
}

fn views() -> Arc<dyn SystemTable> {
    Table::new("pg_views", |all| with_system_tables(all, Sort::View, |it| it.is_view()))
        .column("schemaname", Name, |view| view.schema.clone())
        .key(Key::Schema)
        .column("viewname", Name, |view| view.name.clone())
        .key(Key::Name)
        .column("viewowner", Name, |view| view.owner.1.clone())
        .column("definition", Text, |view| view.definition())
        .finish()
}

fn materialized_views() -> Arc<dyn SystemTable> {
    Table::new("pg_matviews", |all| all.relations(&[Sort::MaterializedView]))
        .column("schemaname", Name, |view| view.schema.clone())
        .key(Key::Schema)
        .column("matviewname", Name, |view| view.name.clone())
        .key(Key::Name)
        .column("matviewowner", Name, |view| view.owner.1.clone())
        .null("tablespace", Name)
        .column("hasindexes", Bool, |view| !view.indexes.is_empty())
        .column("ispopulated", Bool, |view| {
            matches!(view.kind, Kind::MaterializedView { is_populated: true, .. })
        })
        .column("definition", Text, |view| view.definition())
        .finish()
}

pub(super) fn shown_time(microseconds: i64) -> String {
    display_value(&Value::Integer(microseconds), TimestampTz, Context::default().time_zone)
}

fn times_of_views() -> Arc<dyn SystemTable> {
    Table::new("understudy.materialized_views", |all| all.relations(&[Sort::MaterializedView]))
        .column("schema_name", Name, |view| view.schema.clone())
        .key(Key::Schema)
        .column("view_name", Name, |view| view.name.clone())
        .key(Key::Name)
        .column("rows_as_of", TimestampTz, |view| match view.kind {
            Kind::MaterializedView { rows_as_of, .. } => rows_as_of.map(shown_time),
            _ => None,
        })
        .column("is_incremental", Bool, |view| {
            matches!(view.kind, Kind::MaterializedView { is_incremental: true, .. })
        })
        .finish()
}

fn indexes() -> Arc<dyn SystemTable> {
    Table::new("pg_indexes", |all| {
        let with_table = |index: &Arc<Class>| match &index.kind {
            Kind::Index { table, .. } => Some((index.clone(), all.class(*table)?)),
            _ => None,
        };
        all.classes_of(has_parts).iter().filter_map(with_table).collect()
    })
    .column("schemaname", Name, |(_, table)| table.schema.clone())
    .key(Key::Schema)
    .column("tablename", Name, |(_, table)| table.name.clone())
    .key(Key::Name)
    .column("indexname", Name, |(index, _)| index.name.clone())
    .key(Key::Name)
    .null("tablespace", Name)
    .column("indexdef", Text, |(index, table)| index.index_definition(&table.full_name()))
    .finish()
}

/// Tools join it to find row counts. None of its other counters is kept, so each is null.
fn table_statistics(name: &'static str) -> Arc<dyn SystemTable> {
    Table::new(name, |all| all.relations(&[Sort::Table]))
        .column("relid", Oid, |table| table.oid)
        .key(Key::Oid)
        .column("schemaname", Name, |table| table.schema.clone())
        .key(Key::Schema)
        .column("relname", Name, |table| table.name.clone())
        .key(Key::Name)
        .null("seq_scan idx_scan n_tup_ins n_tup_upd n_tup_del", Int8)
        .column("n_live_tup", Int8, |table| table.rows.map(|rows| rows as i64))
        .null("n_dead_tup seq_tup_read idx_tup_fetch n_tup_hot_upd n_mod_since_analyze", Int8)
        .null("vacuum_count autovacuum_count analyze_count autoanalyze_count", Int8)
        .null("last_vacuum last_autovacuum last_analyze last_autoanalyze", TimestampTz)
        .finish()
}
