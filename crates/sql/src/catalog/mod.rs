//! Schemas, tables and views, as entries of the council's catalog.
//!
//! | key | value |
//! | --- | --- |
//! | `schema/S` | its [`Oid`] |
//! | `name/S.R` | the [`Oid`] of the relation with that name |
//! | `relation/OID` | the [`Relation`]; a table's entry owns its stored rows |
//! | `function/S.F/N` | the [`Oid`] of the function of that name that has N parameters |
//! | `use/OID/VIEW` | nothing: it is there so that dropping a relation conflicts with making a view of it |
//! | `options/OID` | a view's [`ViewOptions`], if it has any |
//! | `comment/OID/`, `comment/OID/COLUMN` | the text of a `COMMENT ON` |
//!
//! Roles and rights have entries too, as do counters: see [`access`](crate::access) and
//! [`sequences`](crate::sequences).
//!
//! A name is an entry of its own so that a view can follow a table through a rename, and so that
//! two transactions that take one name conflict. Temporary relations are here too, in a schema for
//! each session, which makes them transactional like any other.

mod links;
mod objects;
mod packing;
mod table;
mod view_options;

use bytes::Bytes;
use understudy_council::CatalogView;
use understudy_dialect::{Result, SqlError, parse_name, quote_identifier};
use understudy_host::codec;
use understudy_rows::{ColumnId, TableId};
use understudy_transaction::{Audience, Catalog, CatalogEntry, Transaction};

pub use links::{ForeignKey, Index, IndexKey, SequenceDefinition};
pub use objects::{
    AddedWith, Binding, Body, Check, ColumnDefinition, Oid, Relation, TableDefinition,
    ViewDefinition, rename_columns,
};
pub use packing::stored_value;
pub use table::{Table, as_known};
pub use view_options::ViewOptions;

pub const TEMPORARY_PREFIX: &str = "pg_temp_";

/// These exist without an entry, and cannot be dropped.
pub const BUILT_IN_SCHEMAS: [&str; 4] =
    ["public", "pg_catalog", "information_schema", "understudy"];

pub fn schema_key(schema: &str) -> String {
    format!("schema/{}", quote_identifier(schema))
}

pub fn name_key(schema: &str, name: &str) -> String {
    format!("name/{}.{}", quote_identifier(schema), quote_identifier(name))
}

pub fn function_key(schema: &str, name: &str, parameters: usize) -> String {
    format!("function/{}.{}/{parameters}", quote_identifier(schema), quote_identifier(name))
}

fn members_prefix(schema: &str) -> String {
    format!("name/{}.", quote_identifier(schema))
}

pub fn relation_key(oid: Oid) -> String {
    format!("relation/{}", oid.0)
}

/// The relation whose entry has this key, if it is the key of one.
pub fn oid_in_key(key: &str) -> Option<Oid> {
    key.strip_prefix("relation/")?.parse().ok().map(Oid)
}

fn uses_prefix(used: Oid) -> String {
    format!("use/{}/", used.0)
}

pub fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    codec::decode(bytes)
        .map_err(|error| SqlError::internal(format!("a catalog entry is unreadable: {error}")))
}

/// Every relation. The transaction is not taken to rely on these, or on those of the next four
/// functions.
pub fn relations(catalog: &Catalog) -> Result<Vec<Relation>> {
    catalog.scan("relation/").map(|(_, entry)| decode(&entry.value)).collect()
}

/// The relations of one schema, found through their names so that no others are decoded.
pub fn relations_in(catalog: &Catalog, schema: &str) -> Result<Vec<Relation>> {
    let names = members_prefix(schema);
    catalog.scan(&names).map(|(_, name)| relation(catalog, decode(&name.value)?)).collect()
}

/// The relations of the temporary schemas that `is_wanted` accepts.
pub fn temporary_relations(
    catalog: &Catalog,
    is_wanted: impl Fn(&str) -> bool,
) -> Result<Vec<Relation>> {
    // A temporary schema's name needs no quotes, so it ends at the key's first dot.
    let is_in_wanted = |key: &str| {
        key["name/".len()..].split_once('.').is_some_and(|(schema, _)| is_wanted(schema))
    };
    let prefix = format!("name/{TEMPORARY_PREFIX}");
    let names = catalog.scan(&prefix).filter(|(key, _)| is_in_wanted(key));
    names.map(|(_, name)| relation(catalog, decode(&name.value)?)).collect()
}

/// The views, materialized or not, whose queries name a relation.
pub fn views_of(catalog: &Catalog, used: Oid) -> Result<Vec<Relation>> {
    let prefix = uses_prefix(used);
    let view = |key: &str| {
        relation(catalog, Oid(key[prefix.len()..].parse().map_err(SqlError::internal)?))
    };
    catalog.scan(&prefix).map(|(key, _)| view(key)).collect()
}

/// Every sequence. Entries that own rows are tables, and are passed over without being decoded.
pub fn sequences(catalog: &Catalog) -> Result<Vec<Relation>> {
    let rowless = catalog.scan("relation/").filter(|(_, entry)| entry.table.is_none());
    let mut relations =
        rowless.map(|(_, entry)| decode(&entry.value)).collect::<Result<Vec<Relation>>>()?;
    relations.retain(|relation| relation.sequence().is_some());
    Ok(relations)
}

/// The table or materialized view whose rows are stored under this id, if there is one.
pub fn holder_of_rows(catalog: &Catalog, rows: TableId) -> Result<Option<Relation>> {
    let holder = catalog.scan("relation/").find(|(_, entry)| entry.table == Some(rows));
    holder.map(|(_, entry)| decode(&entry.value)).transpose()
}

/// The names of a schema's relations. No entry is decoded.
pub fn names_in(catalog: &Catalog, schema: &str) -> Vec<String> {
    let prefix = members_prefix(schema);
    let unquoted = |name: &str| match name.strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
        Some(quoted) => quoted.replace("\"\"", "\""),
        None => name.to_owned(),
    };
    catalog.scan(&prefix).map(|(key, _)| unquoted(&key[prefix.len()..])).collect()
}

/// A relation that another entry names, and that therefore exists.
fn relation(catalog: &Catalog, oid: Oid) -> Result<Relation> {
    let missing = || SqlError::internal(format!("the catalog lacks relation {}", oid.0));
    decode(&catalog.peek(&relation_key(oid)).ok_or_else(missing)?.value)
}

/// Makes the commit fail if another transaction puts a relation in the schema first.
pub fn rely_on_members(catalog: &Catalog, schema: &str) {
    catalog.rely_on_all(&members_prefix(schema));
}

/// Makes the commit fail if another transaction makes a view of the relation first.
pub fn rely_on_views_of(catalog: &Catalog, relation: Oid) {
    catalog.rely_on_all(&uses_prefix(relation));
}

/// Every schema that was created.
pub fn schemas(catalog: &Catalog) -> Result<Vec<(String, Oid)>> {
    let name = |key: &str| Ok::<_, SqlError>(parse_name(&key["schema/".len()..])?.concat());
    catalog.scan("schema/").map(|(key, entry)| Ok((name(key)?, decode(&entry.value)?))).collect()
}

/// What a comment is about.
#[derive(Clone, Copy)]
pub enum Subject {
    Object(Oid),
    Column(Oid, ColumnId),
}

pub fn comment_key(subject: Subject) -> String {
    match subject {
        Subject::Object(oid) => format!("comment/{}/", oid.0),
        Subject::Column(oid, column) => format!("comment/{}/{}", oid.0, column.0),
    }
}

/// The transaction is not taken to rely on it.
pub fn comment(catalog: &Catalog, subject: Subject) -> Option<String> {
    let key = comment_key(subject);
    let (_, entry) = catalog.scan(&key).find(|(found, _)| **found == *key)?;
    Some(String::from_utf8_lossy(&entry.value).into_owned())
}

pub fn set_comment(transaction: &mut Transaction, subject: Subject, text: Option<&str>) {
    let entry = text.map(|text| CatalogEntry { value: text.to_owned().into(), table: None });
    transaction.change_catalog(comment_key(subject), entry);
}

/// Removes the comments on an object and on its columns.
pub fn remove_comments(transaction: &mut Transaction, oid: Oid) {
    let prefix = comment_key(Subject::Object(oid));
    let keys: Vec<_> =
        transaction.catalog().scan(&prefix).map(|(key, _)| key.to_string()).collect();
    keys.into_iter().for_each(|key| transaction.change_catalog(key, None));
}

pub fn add_schema(transaction: &mut Transaction, schema: &str, oid: Oid) {
    transaction.change_catalog(
        schema_key(schema),
        Some(CatalogEntry { value: codec::encode(&oid), table: None }),
    );
}

/// Adds a relation, or changes one that keeps its name.
pub fn store(transaction: &mut Transaction, relation: &Relation) {
    let name = CatalogEntry { value: codec::encode(&relation.oid), table: None };
    set_function_name(transaction, relation, Some(name.clone()));
    transaction.change_catalog_for(
        audience(relation),
        name_key(&relation.schema, &relation.name),
        Some(name),
    );
    set_uses(transaction, relation, Some(CatalogEntry { value: Default::default(), table: None }));
    let table = relation.table().map(|table| table.id);
    transaction.change_catalog_for(
        audience(relation),
        relation_key(relation.oid),
        Some(CatalogEntry { value: codec::encode(relation), table }),
    );
}

pub fn remove(transaction: &mut Transaction, relation: &Relation) {
    transaction.change_catalog_for(
        audience(relation),
        name_key(&relation.schema, &relation.name),
        None,
    );
    transaction.change_catalog_for(audience(relation), relation_key(relation.oid), None);
    set_uses(transaction, relation, None);
    set_function_name(transaction, relation, None);
}

fn set_function_name(transaction: &mut Transaction, relation: &Relation, to: Option<CatalogEntry>) {
    if let Some(function) = relation.function() {
        let key = function_key(&relation.schema, &function.name, function.parameters.len());
        transaction.change_catalog(key, to);
    }
}

fn set_uses(transaction: &mut Transaction, relation: &Relation, entry: Option<CatalogEntry>) {
    let Some(view) = relation.view() else { return };
    for binding in &view.bindings {
        transaction.change_catalog_for(
            audience(relation),
            format!("{}{}", uses_prefix(binding.oid), relation.oid.0),
            entry.clone(),
        );
    }
}

fn audience(relation: &Relation) -> Audience {
    if relation.is_temporary() { Audience::OwnSession } else { Audience::Everybody }
}

/// Gives a table other rows, and changes nothing else about it.
pub fn store_new_rows(transaction: &mut Transaction, relation: &Relation) {
    let audience = if relation.is_temporary() { Audience::OwnSession } else { Audience::Users };
    let entry = CatalogEntry {
        value: codec::encode(relation),
        table: relation.table().map(|table| table.id),
    };
    transaction.change_catalog_for(audience, relation_key(relation.oid), Some(entry));
}

/// Somewhere to read the catalog. A `Scope` notes what it reads, and a bare [`Catalog`] does not.
pub trait Entries {
    fn read(&self, key: String) -> Option<Bytes>;

    fn decoded<T: serde::de::DeserializeOwned>(&self, key: String) -> Result<Option<T>> {
        self.read(key).map(|value| decode(&value)).transpose()
    }
}

impl Entries for Catalog {
    fn read(&self, key: String) -> Option<Bytes> {
        self.peek(&key).map(|entry| entry.value.clone())
    }
}

impl Entries for CatalogView {
    fn read(&self, key: String) -> Option<Bytes> {
        self.get(&key).map(|entry| entry.value.clone())
    }
}
