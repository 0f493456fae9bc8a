//! The lists in `pg_catalog` that people read without joining anything.

use std::sync::Arc;

use understudy_dialect::SqlType::{Bool, Name, Text};

use super::Tables;
use crate::inventory::Class;
use crate::{Kind, SystemTable, Table};

pub fn tables() -> Tables {
    vec![all_tables(), views(), indexes()]
}

fn all_tables() -> Arc<dyn SystemTable> {
    Table::new("pg_tables", |all| all.classes_where(|class| class.is_table()))
        .column("schemaname", Name, |table| table.schema.clone())
        .column("tablename", Name, |table| table.name.clone())
        .column("tableowner", Name, |table| table.owner.name.clone())
        .null("tablespace", Name)
        .column("hasindexes", Bool, |table| table.primary_key().is_some())
        .fixed("hasrules hastriggers rowsecurity", Bool, false)
        .finish()
}

fn views() -> Arc<dyn SystemTable> {
    Table::new("pg_views", |all| all.classes_where(|class| class.is_view()))
        .column("schemaname", Name, |view| view.schema.clone())
        .column("viewname", Name, |view| view.name.clone())
        .column("viewowner", Name, |view| view.owner.name.clone())
        .column("definition", Text, |view| view.definition())
        .finish()
}

fn indexes() -> Arc<dyn SystemTable> {
    Table::new("pg_indexes", |all| {
        let with_table = |index: &Arc<Class>| match &index.kind {
            Kind::Index { table, .. } => Some((index.clone(), all.classes[table].clone())),
            _ => None,
        };
        all.classes.values().filter_map(with_table).collect()
    })
    .column("schemaname", Name, |(_, table)| table.schema.clone())
    .column("tablename", Name, |(_, table)| table.name.clone())
    .column("indexname", Name, |(index, _)| index.name.clone())
    .null("tablespace", Name)
    .column("indexdef", Text, |(index, table)| index.index_definition(&table.full_name()))
    .finish()
}
