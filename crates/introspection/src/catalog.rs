//! The system tables that one statement can name, each bound to the inventory that it will read.

use std::collections::BTreeMap;
use std::sync::Arc;

use understudy_binder::Relation;
use understudy_values::Result;

use crate::directory::TableName;
use crate::inventory::{Inventory, SystemTables};
use crate::table::{Source, SystemTable};
use crate::tables;
use crate::{Column, Contents, Oid};

struct Tables(BTreeMap<TableName, Arc<dyn SystemTable>>);

impl Tables {
    fn get(&self, name: (&str, &str)) -> Option<&Arc<dyn SystemTable>> {
        self.0.iter().find(|(key, _)| **key == name).map(|(_, table)| table)
    }
}

impl SystemTables for Tables {
    fn names(&self) -> Vec<TableName> {
        self.0.keys().copied().collect()
    }

    fn columns(&self, name: (&str, &str)) -> Option<Vec<Column>> {
        Some(
            self.get(name)?.columns().iter().map(|it| Column::new(&it.name, it.sql_type)).collect(),
        )
    }
}

/// The system tables as one statement sees them.
pub struct SystemCatalog {
    pub(crate) inventory: Arc<Inventory>,
    tables: Arc<Tables>,
}

impl SystemCatalog {
    /// `live_tables` are added to this crate's own tables, and replace any of the same name.
    pub fn new(contents: Contents, live_tables: Vec<Arc<dyn SystemTable>>) -> Arc<SystemCatalog> {
        let all = tables::built_in_tables().iter().cloned().chain(live_tables);
        let tables = Arc::new(Tables(all.map(|table| (table.name(), table)).collect()));
        let inventory = Arc::new(Inventory::new(contents, tables.clone()));
        Arc::new(SystemCatalog { inventory, tables })
    }

    /// The system table with this name, in the form that the planner needs.
    pub fn table(&self, schema: &str, name: &str) -> Option<Relation> {
        Some(self.bind(self.tables.get((schema, name))?.clone()))
    }

    /// The result of `pg_get_keywords()`.
    pub fn keywords(&self) -> Relation {
        self.bind(tables::keywords())
    }

    /// Whether the name refers to a relation of any kind, including an index.
    pub fn has_relation(&self, name: &[String]) -> Result<bool> {
        let found = self.inventory.find(name);
        self.inventory.check().map(|()| found.is_some())
    }

    /// The answer to `SHOW CREATE`, if the oid is that of a table or a view.
    pub fn create_statement(&self, oid: Oid) -> Result<Option<String>> {
        let statement = self.inventory.create_statement(oid);
        self.inventory.check().map(|()| statement)
    }

    /// Any table that is computed on the gateway, in the form that the planner needs.
    pub fn bind(&self, table: Arc<dyn SystemTable>) -> Relation {
        Source { table, inventory: self.inventory.clone() }.into_relation()
    }
}
