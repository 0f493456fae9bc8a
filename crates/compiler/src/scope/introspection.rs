//! The catalog as `pg_catalog` and `information_schema` show it.
//!
//! A statement that uses them counts as reading the whole catalog at its snapshot, and its plan is
//! not kept. DDL that changes its answer fails its transaction, if that goes on to lock a row that
//! is newer, or to commit a change that others can notice. See `statements::listing`.

use std::sync::Arc;

use understudy_binder::{self as binder, ForeignFunction};
use understudy_catalog::access::{RowSecurity, denied};
use understudy_introspection::{self as shown, Contents, SYSTEM_SCHEMAS, SystemCatalog};
use understudy_syntax::Kind;
use understudy_values::{Result, SqlError};

use super::Scope;
use super::describing::Describer;

/// The entries that the system tables show. Counters are left out, since `nextval` changes them.
const LISTED_PREFIXES: [&str; 6] =
    ["relation/", "schema/", "comment/", "role/", "rights/", RowSecurity::PREFIX];

/// The system tables and functions that show nothing of what users have defined. Drivers and pools
/// use them all day, and a listing can fail another session's `CREATE TABLE AS`.
const NOT_LISTINGS: [&str; 17] = [
    "pg_collation",
    "pg_extension",
    "pg_language",
    "pg_settings",
    "pg_tablespace",
    "pg_type",
    "format_type",
    "getdatabaseencoding",
    "pg_client_encoding",
    "pg_encoding_to_char",
    "pg_is_in_recovery",
    "pg_size_pretty",
    "pg_type_is_visible",
    "regprocin",
    "regtypein",
    "regtypeout",
    "to_regtype",
];

impl Scope {
    /// The system table that a name means, unless a relation of the user's comes first.
    pub(super) fn system_table(&self, name: &[String]) -> Result<Option<binder::Relation>> {
        match (self.system_schema_of(name)?, name.last()) {
            (Some(_), Some(name))
                if ["pg_authid", "pg_shadow"].contains(&&**name)
                    && !self.is_outlining()
                    && !self.actor()?.is_superuser =>
            {
                Err(denied(format_args!("for table {name}")))
            }
            (Some(schema), Some(name)) => {
                // These show the state of the nodes at this moment, and not a snapshot. Only two
                // of them name the users' tables.
                let is_live = self.live_tables().iter().any(|it| it.name() == (schema, &**name));
                if is_live {
                    self.catalog.note_unrepeatable();
                }
                let inventory = match is_live && !["table_skew", "rollups"].contains(&&**name) {
                    true => self.unrecorded_inventory(),
                    false => self.inventory_for(name),
                };
                Ok(inventory?.table(schema, name))
            }
            _ => Ok(None),
        }
    }

    /// The schema of the system table that a name means.
    pub(super) fn system_schema_of<'n>(&'n self, name: &'n [String]) -> Result<Option<&'n str>> {
        let (schema, name) = self.split(name)?;
        let implicit = name.starts_with("pg_").then_some("pg_catalog");
        let searched = schema.map_or_else(
            || implicit.into_iter().chain(self.relation_path()).collect(),
            |one| vec![one],
        );
        if !searched.iter().any(|schema| SYSTEM_SCHEMAS.contains(schema)) {
            return Ok(None);
        }
        for schema in searched {
            if SYSTEM_SCHEMAS.contains(&schema) && self.is_system_table(schema, name) {
                return Ok(Some(schema));
            } else if self.find_in(schema, name)?.is_some() && self.may_search(self, schema) {
                break;
            }
        }
        Ok(None)
    }

    fn is_system_table(&self, schema: &str, name: &str) -> bool {
        shown::built_in_tables()
            .iter()
            .chain(&self.live_tables())
            .any(|table| table.name() == (schema, name))
    }

    pub(super) fn catalog_function(
        &self,
        name: &str,
        arguments: usize,
    ) -> Result<Option<ForeignFunction>> {
        match self.settings_function(name).or_else(|| self.signal_function(name)) {
            Some(function) => Ok(Some(function)),
            None => shown::catalog_function(name, arguments, || self.inventory_for(name)),
        }
    }

    fn inventory_for(&self, name: &str) -> Result<Arc<SystemCatalog>> {
        if NOT_LISTINGS.contains(&name) { self.unrecorded_inventory() } else { self.inventory() }
    }

    pub(super) fn inventory(&self) -> Result<Arc<SystemCatalog>> {
        LISTED_PREFIXES.iter().for_each(|prefix| self.catalog.note_listing(prefix));
        self.unrecorded_inventory()
    }

    /// For what is computed on the gateway, and shows no definition.
    pub(super) fn unrecorded_inventory(&self) -> Result<Arc<SystemCatalog>> {
        if let Some(inventory) = self.notes.lock().inventories.get(&self.view_path) {
            return Ok(inventory.clone());
        }
        let inventory = SystemCatalog::new(self.contents(), self.live_tables());
        let mut notes = self.notes.lock();
        notes.dependencies.is_single_use = true;
        notes.inventories.insert(self.view_path.clone(), inventory.clone());
        Ok(inventory)
    }

    /// The answer to `SHOW CREATE`. Anybody may have it, as anybody may read `pg_catalog`.
    pub fn create_statement(&self, kind: Kind, name: &[String]) -> Result<String> {
        let relation = self.require(name)?;
        // As with `ALTER TABLE`, the word `TABLE` also stands for a view.
        if kind != Kind::Table || relation.table().is_none() && relation.view().is_none() {
            relation.expect_kind(kind)?;
        }
        (self.inventory()?.create_statement(relation.oid.0)?)
            .ok_or_else(|| SqlError::internal("a relation has no definition"))
    }

    fn contents(&self) -> Contents {
        let settings =
            self.variables.all().map(|(name, value)| (name.to_owned(), value.to_owned()));
        Contents {
            database: self.identity.database.clone(),
            user: self.identity.user.to_string(),
            // It looks things up when the query runs. The listing covers those reads.
            describer: Box::new(Describer::new(Scope {
                catalog: self.catalog.detached(),
                ..self.fork()
            })),
            search_path: self.schemas_searched(true).map(str::to_owned).collect(),
            temporary_schema: self.identity.temporary_schema.to_string(),
            settings: settings.collect(),
        }
    }
}
