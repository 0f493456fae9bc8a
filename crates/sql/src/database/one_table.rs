//! Restoring one table of a backup into a system that is in use.
//!
//! The table is a new one, with its columns, layout, checks, indexes and comments, and with copies
//! of the sequences that it owned. Whatever tied it to other objects is left out, because their
//! oids may mean something else here: its foreign keys, its owner, its grants and its policies.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use understudy_catalog::access::RowSecurity;
use understudy_catalog::error::failed;
use understudy_catalog::sequences::COUNTERS;
use understudy_catalog::{self as catalog, Body, Entries, Oid, Relation, Subject, oid_literals};
use understudy_formats::Encoded;
use understudy_jobs::backup::{Image, Tables};
use understudy_parser::SqlText;
use understudy_transaction::{Catalog, CatalogEntry};
use understudy_values::{Result, SqlError, SqlState};

use super::Database;
use super::image::named_table;
use crate::statements::invented_name;

/// Which table to restore, and what to call it. Each is a schema and a name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TableChoice {
    pub saved: (String, String),
    pub new: (String, String),
}

impl TableChoice {
    /// Whether this table of the backup is the chosen one.
    pub fn is(&self, schema: &str, name: &str) -> bool {
        self.saved.0 == schema && self.saved.1 == name
    }
}

struct Saved(BTreeMap<String, Encoded>);

impl Entries for Saved {
    fn read(&self, key: String) -> Option<Encoded> {
        self.0.get(&key).cloned()
    }
}

impl Saved {
    fn relation(&self, oid: Oid) -> Result<Option<Relation>> {
        self.decoded(catalog::relation_key(oid))
    }

    fn table(&self, (schema, name): &(String, String)) -> Result<Relation> {
        let oid = self.decoded(catalog::name_key(schema, name))?;
        let found = oid.map_or(Ok(None), |oid| self.relation(oid))?;
        found.filter(|it| it.table().is_some() && !it.is_incremental()).ok_or_else(|| {
            SqlState::UNDEFINED_TABLE.error(format!("the backup has no table {schema}.{name}"))
        })
    }
}

impl Database {
    /// A transaction that has made the chosen table, with no rows yet.
    pub async fn begin_restore_of_table(
        &self,
        image: Image,
        choice: &TableChoice,
    ) -> Result<Tables> {
        let saved = Saved(image.entries.into_iter().collect());
        let (old, (schema, name)) = (saved.table(&choice.saved)?, choice.new.clone());
        let mut transaction = self.0.services.coordinator().begin();
        transaction.next_statement().await.map_err(failed)?;
        ensure_room(transaction.catalog(), &schema, &name)?;
        let mut table = old.table().expect("it is a table").clone();
        table.id = transaction.create_table().await.map_err(failed)?;
        let oid = catalog::take_oid(&transaction, table.id.number());
        (table.foreign_keys, table.referrers) = (Vec::new(), Vec::new());
        (table.query, table.is_populated) = (None, true);

        // An index's name belongs to its schema, where the original may still have it.
        let catalog = transaction.catalog().clone();
        let neighbours = catalog::relations_in(transaction.catalog(), &schema)?;
        let indexes = neighbours.iter().flat_map(Relation::index_names);
        let mut taken: Vec<_> =
            indexes.chain(neighbours.iter().map(|it| &it.name)).chain([&name]).cloned().collect();
        let mut free_name = |wanted: &str, column: &str, label: &str| {
            let is_taken = |name: &str| taken.iter().any(|other| other == name);
            let free = match is_taken(wanted) {
                true => invented_name(&name, column, label, |name| Ok(is_taken(name)))?,
                false => wanted.to_owned(),
            };
            catalog::rely_on_name(&catalog, &schema, &free);
            taken.push(free.clone());
            Ok::<_, SqlError>(free)
        };
        table.key_name = table.key_name.map(|wanted| free_name(&wanted, "", "pkey")).transpose()?;
        for index in &mut table.indexes {
            index.name = free_name(&index.name, "", "idx")?;
        }

        let mut copies = BTreeMap::new();
        for (_, value) in saved.0.iter().filter(|(key, _)| key.starts_with("relation/")) {
            let original: Relation = catalog::decode(value)?;
            let Body::Sequence(mut own) = original.body else { continue };
            let Some((_, column)) = own.owner.filter(|owner| owner.0 == old.oid) else { continue };
            // The table may be as it was before that column was added.
            if table.columns.iter().all(|it| it.id != column) {
                continue;
            }
            let id = self.council().allocate_ids(1).await.map_err(failed)?.start;
            let (copy, counter) = (Oid::numbered(id), own.counter);
            let value = saved.read(format!("{COUNTERS}{}", counter.0));
            let entry = value.map(|value| CatalogEntry { value, table: None });
            transaction.change_catalog(format!("{COUNTERS}{}", copy.0), entry);
            (own.counter, own.owner) = (copy, Some((oid, column)));
            let name = free_name(&original.name, table.name_of(column), "seq")?;
            let (schema, body) = (schema.clone(), Body::Sequence(own));
            catalog::store(&mut transaction, &Relation { oid: copy, schema, name, body });
            copies.insert(original.oid.0, SqlText::default().literal(&copy.0.to_string()));
        }
        for column in &mut table.columns {
            let Some(default) = column.default.take() else { continue };
            let literals = oid_literals(&default)?;
            let copy_of = |&(place, named): &(_, Oid)| Some((place, copies.get(&named.0)?.clone()));
            let edits = Vec::from_iter(literals.iter().filter_map(copy_of));
            // A default that names any other relation would name the wrong one here.
            if edits.len() == literals.len() {
                column.default = Some(default.replace(edits)?);
            }
        }
        table.checks.iter().try_for_each(|check| refuse_relations(&check.condition))?;

        let columns =
            table.columns.iter().map(|it| [old.oid, oid].map(|of| Subject::Column(of, it.id)));
        for [from, to] in columns.chain([[old.oid, oid].map(Subject::Object)]) {
            if let Some(text) = saved.read(catalog::comment_key(from)) {
                catalog::set_comment(
                    &mut transaction,
                    to,
                    Some(&String::from_utf8_lossy(text.bytes())),
                );
            }
        }
        // `pg_read_all_data` needs no grant, so without this it would see what the policies hid.
        let is_enabled = RowSecurity::of(&saved, old.oid)?.is_enabled;
        RowSecurity { is_enabled, ..RowSecurity::default() }.store(&mut transaction, oid);
        let relation = Relation { oid, schema, name, body: Body::Table(table) };
        catalog::store(&mut transaction, &relation);
        Ok(Tables { transaction, tables: vec![named_table(relation)?], warnings: Vec::new() })
    }
}

fn ensure_room(catalog: &Catalog, schema: &str, name: &str) -> Result<()> {
    if name.is_empty() {
        Err(SqlState::SYNTAX_ERROR.error("a table's name cannot be empty"))
    } else if schema != "public" && catalog.get(&catalog::schema_key(schema)).is_none() {
        Err(SqlState::INVALID_SCHEMA_NAME.error(format!("schema \"{schema}\" does not exist")))
    } else if catalog.get(&catalog::name_key(schema, name)).is_some()
        || catalog::holder_of_index(catalog, schema, name)?.is_some()
    {
        Err(SqlState::DUPLICATE_TABLE
            .error(format!("relation \"{name}\" already exists"))
            .with_hint("Give the restored table another name with --as."))
    } else {
        Ok(())
    }
}

fn refuse_relations(check: &SqlText) -> Result<()> {
    match oid_literals(check)?.is_empty() {
        true => Ok(()),
        false => {
            Err(SqlError::unsupported("restoring by itself a table whose check names another"))
        }
    }
}
