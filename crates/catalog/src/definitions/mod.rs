//! Schemas, tables and views, as entries of the council's catalog.
//!
//! | key | value |
//! | --- | --- |
//! | `schema/S` | its [`Oid`] |
//! | `name/S.R` | the [`Oid`] of the relation with that name |
//! | `relation/OID` | the [`Relation`]; a table's entry owns its stored rows |
//! | `function/S.F/N` | the [`Oid`] of a function of that name that takes N arguments |
//! | `function/S.F/N/1`, and so on without a gap | those of any others |
//! | `advisory/KEY` | who holds an [advisory lock](crate::advisory), or waits for it |
//! | `use/OID/USER` | nothing: a view, or a function made with `RETURN`, needs the relation |
//! | `grouped/OID/VIEW` | nothing: the table has this incremental view |
//! | `index/S.I/OID` | nothing: the table has an index or a primary key of that name |
//! | `owned/OID/SEQUENCE` | nothing: the sequence belongs to a column of the table |
//! | `drawn/SEQUENCE/OID` | nothing: a default of the table names the sequence |
//! | `options/OID` | a view's [`ViewOptions`], if it has any |
//! | `refreshed/OID` | a materialized view's [`TimeOfRows`] |
//! | `reads/OID` | a function's [`FunctionReads`], if it has any |
//! | `comment/OID/`, `comment/OID/COLUMN` | the text of a `COMMENT ON` |
//! | `dated/relation/OID` | a table's recent [`Conversion`]s, as a [`Dated`] list |
//! | `dated/rewrites/OID` | a table's recent [`Copying`]s, likewise |
//! | `dated/rewinds` | the recent [`Rewind`]s, likewise |
//! | `restored` | a number that each full restore changes: see [`RESTORED`] |
//! | `restoring/SOURCE` | as text, how far an unfinished restore has got with one table |
//! | `restored_by/COMMAND` | as text, when a recent restore committed |
//! | `following` | see [`FOLLOWING`] |
//! | `following/ID` | as text, the table that has the rows of this table of the system that is followed |
//! | `last_backup` | see [`LAST_BACKUP`] |
//!
//! Roles and rights have entries too, as do counters: see [`access`](crate::access) and
//! [`sequences`](crate::sequences).
//!
//! A name is an entry of its own so that a view can follow a table through a rename, and so that
//! two transactions that take one name conflict. Temporary relations are here too, in a schema for
//! each session, which makes them transactional like any other.
//!
//! The entries that hold nothing are *pointers*, derived from a relation's own entry. They let DDL
//! find what depends on an object by reading one prefix, and that read can be validated at commit.

mod body_names;
mod conversions;
mod dated;
mod editing;
mod function_reads;
mod links;
mod literals;
mod objects;
mod packing;
mod rewinds;
mod rewrites;
mod table;
mod view_options;

use std::collections::BTreeSet;

use understudy_council::CatalogView;
use understudy_formats::Encoded;
use understudy_rows::{ColumnId, TableId};
use understudy_transaction::{Audience, Catalog, CatalogEntry, Transaction};
use understudy_values::{Result, SqlError, quote_identifier};

pub use body_names::{with_places, without_places};
pub use conversions::{Conversion, PastColumn};
pub use dated::{Dated, DatedEntry, UNCOMMITTED, forget_dates};
pub use editing::MAX_COLUMNS;
pub use function_reads::FunctionReads;
pub use links::{ForeignKey, Index, IndexKey, SequenceDefinition};
pub use literals::{is_regclass_cast, is_word, oid_literals, sequences_called};
pub use objects::{
    AddedWith, Binding, Body, Check, ColumnDefinition, Oid, Relation, TableDefinition,
    ViewDefinition, rename_columns,
};
pub use packing::stored_value;
pub use rewinds::Rewind;
pub use rewrites::Copying;
pub use table::{Table, as_known};
pub use view_options::ViewOptions;

pub const TEMPORARY_PREFIX: &str = "pg_temp_";

/// A restore keeps its objects' oids, which may be among those that open transactions have been
/// given. So whoever takes a new oid relies on this entry, and a restore changes it.
pub const RESTORED: &str = "restored";
/// When the last complete backup began, in seconds since 1970, as text.
pub const LAST_BACKUP: &str = "last_backup";
/// Present while the system follows a series of backups, and says how far it has got, as JSON.
pub const FOLLOWING: &str = "following";

/// These exist without an entry, and cannot be dropped.
pub const BUILT_IN_SCHEMAS: [&str; 4] =
    ["public", "pg_catalog", "information_schema", "understudy"];

/// The oid of a new object, from a number that the council has just given out.
pub fn take_oid(transaction: &Transaction, number: u64) -> Oid {
    transaction.catalog().rely_on(RESTORED);
    Oid::numbered(number)
}

/// Fails if the system follows a series of backups. `what` names the statement in the error.
pub fn refuse_on_follower(catalog: &Catalog, what: &str) -> Result<()> {
    // Only a refusal relies on the entry, since a system that has tables never begins to follow.
    match catalog.peek(FOLLOWING).and_then(|_| catalog.get(FOLLOWING)) {
        Some(_) => Err(crate::error::on_follower(what)),
        None => Ok(()),
    }
}

pub fn schema_key(schema: &str) -> String {
    format!("schema/{}", quote_identifier(schema))
}

pub fn name_key(schema: &str, name: &str) -> String {
    format!("name/{}.{}", quote_identifier(schema), quote_identifier(name))
}

/// The keys of the functions of this name that take so many arguments. The first that has no entry
/// ends them, so that a plan can depend on there being no more.
pub fn function_keys(schema: &str, name: &str, arguments: usize) -> impl Iterator<Item = String> {
    let first = format!("{}{arguments}", functions_prefix(schema, name));
    std::iter::once(first.clone()).chain((1..).map(move |nth| format!("{first}/{nth}")))
}

fn functions_prefix(schema: &str, name: &str) -> String {
    format!("function/{}.{}/", quote_identifier(schema), quote_identifier(name))
}

fn members_prefix(schema: &str) -> String {
    format!("name/{}.", quote_identifier(schema))
}

pub fn relation_key(oid: Oid) -> String {
    format!("relation/{}", oid.0)
}

/// Whether it is the key of a relation's name, or of a function's.
pub fn is_name(key: &str) -> bool {
    key.starts_with("name/") || key.starts_with("function/")
}

/// The relation whose entry has this key, if it is the key of one.
pub fn oid_in_key(key: &str) -> Option<Oid> {
    key.strip_prefix("relation/")?.parse().ok().map(Oid)
}

fn uses_prefix(used: Oid) -> String {
    format!("use/{}/", used.0)
}

fn grouped_prefix(table: Oid) -> String {
    format!("grouped/{}/", table.0)
}

fn owned_prefix(table: Oid) -> String {
    format!("owned/{}/", table.0)
}

fn drawn_prefix(sequence: Oid) -> String {
    format!("drawn/{}/", sequence.0)
}

fn index_prefix(schema: &str, name: &str) -> String {
    format!("index/{}.{}/", quote_identifier(schema), quote_identifier(name))
}

pub fn decode<T: serde::de::DeserializeOwned>(value: &Encoded) -> Result<T> {
    value
        .decode()
        .map_err(|error| SqlError::internal(format!("a catalog entry is unreadable: {error}")))
}

/// Every relation. The transaction is not taken to rely on these, or on those of the next three
/// functions.
pub fn relations(catalog: &Catalog) -> Result<Vec<Relation>> {
    catalog.scan("relation/").map(|(_, entry)| decode(&entry.value)).collect()
}

/// The relations that the session with this temporary schema is shown. Those of other sessions are
/// left out. A transaction that changes only temporary relations is ordered at its snapshot, so
/// whoever could watch its changes appear would see them out of order.
pub fn listed_relations(catalog: &Catalog, temporary_schema: &str) -> Result<Vec<Relation>> {
    let mut relations = relations(catalog)?;
    relations.retain(|it| !it.is_temporary() || it.schema == temporary_schema);
    Ok(relations)
}

/// The relations of one schema, found through their names so that no others are decoded.
pub fn relations_in(catalog: &Catalog, schema: &str) -> Result<Vec<Relation>> {
    let names = members_prefix(schema);
    catalog.scan(&names).map(|(_, name)| relation(catalog, decode(&name.value)?)).collect()
}

/// The functions and procedures of a schema that have this name, whatever their parameters.
pub fn routines_named(catalog: &Catalog, schema: &str, name: &str) -> Result<Vec<Relation>> {
    // A signature is always in quotes.
    let key = name_key(schema, &format!("{name}("));
    let names = catalog.scan(&key[..key.len() - 1]);
    let found = names.map(|(_, name)| relation(catalog, decode(&name.value)?));
    let mut found = found.collect::<Result<Vec<_>>>()?;
    found.retain(|routine| routine.routine_name().is_some_and(|own| own == name));
    Ok(found)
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

/// The views, materialized or not, whose queries name a relation, and the functions that
/// [keep it](FunctionReads).
pub fn dependents_of(catalog: &Catalog, used: Oid) -> Result<Vec<Relation>> {
    pointed_to(catalog, &uses_prefix(used))
}

/// The entries of a table's incremental views. The read is not recorded.
pub fn incremental_views_of(catalog: &Catalog, table: Oid) -> Vec<Encoded> {
    let prefix = grouped_prefix(table);
    let views = catalog.scan(&prefix).filter_map(|(key, _)| key[prefix.len()..].parse().ok());
    views.filter_map(|view| catalog.read(relation_key(Oid(view)))).collect()
}

/// The sequences that belong to a table's columns.
pub fn sequences_owned_by(catalog: &Catalog, table: Oid) -> Result<Vec<Relation>> {
    pointed_to(catalog, &owned_prefix(table))
}

/// The tables that have a default which names the sequence.
pub fn tables_drawing_from(catalog: &Catalog, sequence: Oid) -> Result<Vec<Relation>> {
    pointed_to(catalog, &drawn_prefix(sequence))
}

/// The table that has an index or a primary key of this name.
pub fn holder_of_index(catalog: &Catalog, schema: &str, name: &str) -> Result<Option<Relation>> {
    Ok(pointed_to(catalog, &index_prefix(schema, name))?.into_iter().next())
}

/// The transaction relies on these relations, and on there being no others.
fn pointed_to(catalog: &Catalog, prefix: &str) -> Result<Vec<Relation>> {
    catalog.rely_on_all(prefix);
    let follow = |(key, _): (&str, _)| {
        let oid = Oid(key[prefix.len()..].parse().map_err(SqlError::internal)?);
        catalog.rely_on(&relation_key(oid));
        relation(catalog, oid)
    };
    catalog.scan(prefix).map(follow).collect()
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
    catalog.scan(&prefix).map(|(key, _)| unquoted(&key[prefix.len()..])).collect()
}

fn unquoted(name: &str) -> String {
    match name.strip_prefix('"').and_then(|it| it.strip_suffix('"')) {
        Some(quoted) => quoted.replace("\"\"", "\""),
        None => name.to_owned(),
    }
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

/// Makes the commit fail if another transaction gives the name to a relation or an index first.
pub fn rely_on_name(catalog: &Catalog, schema: &str, name: &str) {
    catalog.rely_on(&name_key(schema, name));
    catalog.rely_on_all(&index_prefix(schema, name));
}

/// Makes the commit fail if another transaction adds or drops a function of this name first.
pub fn rely_on_functions(catalog: &Catalog, schema: &str, name: &str) {
    catalog.rely_on_all(&functions_prefix(schema, name));
}

/// Whether the schema has any function of this name. The read is not recorded.
pub fn has_functions(catalog: &Catalog, schema: &str, name: &str) -> bool {
    catalog.scan(&functions_prefix(schema, name)).next().is_some()
}

/// Every schema that was created.
pub fn schemas(catalog: &Catalog) -> Result<Vec<(String, Oid)>> {
    let name = |key: &str| unquoted(&key["schema/".len()..]);
    catalog.scan("schema/").map(|(key, entry)| Ok((name(key), decode(&entry.value)?))).collect()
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
    let entry = catalog.peek(&comment_key(subject))?;
    Some(String::from_utf8_lossy(entry.value.bytes()).into_owned())
}

/// Whether there is a comment on the object, or on any of its columns.
pub fn has_comments(catalog: &Catalog, oid: Oid) -> bool {
    catalog.scan(&comment_key(Subject::Object(oid))).next().is_some()
}

pub fn set_comment(transaction: &mut Transaction, subject: Subject, text: Option<&str>) {
    let entry = text.map(|text| CatalogEntry { value: text.to_owned().into(), table: None });
    let (Subject::Object(oid) | Subject::Column(oid, _)) = subject;
    describe(transaction, oid, comment_key(subject), entry);
}

/// Removes the comments on an object and on its columns.
pub fn remove_comments(transaction: &mut Transaction, oid: Oid) {
    let prefix = comment_key(Subject::Object(oid));
    transaction.catalog().rely_on_all(&prefix);
    let keys: Vec<_> =
        transaction.catalog().scan(&prefix).map(|(key, _)| key.to_string()).collect();
    keys.into_iter().for_each(|key| describe(transaction, oid, key, None));
}

pub fn add_schema(transaction: &mut Transaction, schema: &str, oid: Oid) {
    transaction.change_catalog(
        schema_key(schema),
        Some(CatalogEntry { value: Encoded::of(&oid), table: None }),
    );
}

/// Adds a relation, or changes one that keeps its name.
pub fn store(transaction: &mut Transaction, relation: &Relation) {
    let name = CatalogEntry { value: Encoded::of(&relation.oid), table: None };
    set_function_names(transaction, relation, true);
    change(
        transaction,
        relation,
        Audience::Everybody,
        name_key(&relation.schema, &relation.name),
        Some(name),
    );
    set_pointers(transaction, relation, pointers(relation));
    let table = relation.table().map(|table| table.id);
    change(
        transaction,
        relation,
        Audience::Everybody,
        relation_key(relation.oid),
        Some(CatalogEntry { value: Encoded::of(relation), table }),
    );
}

pub fn remove(transaction: &mut Transaction, relation: &Relation) {
    change(
        transaction,
        relation,
        Audience::Everybody,
        name_key(&relation.schema, &relation.name),
        None,
    );
    set_pointers(transaction, relation, BTreeSet::new());
    set_function_names(transaction, relation, false);
    change(transaction, relation, Audience::Everybody, relation_key(relation.oid), None);
}

/// Lists a function under each number of arguments that it takes, or takes it off those lists. One
/// that is replaced never takes fewer.
fn set_function_names(transaction: &mut Transaction, relation: &Relation, is_listed: bool) {
    let Some(function) = relation.function() else { return };
    let is_own = |entry: &CatalogEntry| decode(&entry.value) == Ok(relation.oid);
    for count in function.argument_counts() {
        let keys = || function_keys(&relation.schema, &function.name, count);
        let old = Vec::from_iter(keys().map_while(|key| transaction.catalog().get(&key).cloned()));
        let mut new = old.clone();
        if !is_listed {
            new.retain(|entry| !is_own(entry));
        } else if !old.iter().any(is_own) {
            new.push(CatalogEntry { value: Encoded::of(&relation.oid), table: None });
        }
        for (at, key) in keys().enumerate().take(old.len().max(new.len())) {
            transaction.note_redirection(&key);
            if old.get(at) != new.get(at) {
                transaction.change_catalog(key, new.get(at).cloned());
            }
        }
    }
}

/// The keys of the pointers to a relation.
pub fn pointers(relation: &Relation) -> BTreeSet<String> {
    let bindings = relation.view().into_iter().flat_map(|view| &view.bindings);
    let grouped = bindings.clone().filter(|it| relation.is_incremental() && it.is_read());
    let grouped = grouped.map(|binding| grouped_prefix(binding.oid));
    let uses = bindings.map(|binding| uses_prefix(binding.oid)).chain(grouped);
    let indexes = relation.index_names().map(|name| index_prefix(&relation.schema, name));
    let owner = relation.sequence().and_then(|it| it.owner).map(|(table, _)| owned_prefix(table));
    let columns = relation.table().into_iter().flat_map(|table| &table.columns);
    let named = columns.flat_map(|column| &column.default).flat_map(oid_literals).flatten();
    let prefixes = uses.chain(indexes).chain(owner).chain(named.map(|(_, oid)| drawn_prefix(oid)));
    prefixes.map(|prefix| format!("{prefix}{}", relation.oid.0)).collect()
}

/// Call this while the relation's own entry is still the old one.
fn set_pointers(transaction: &mut Transaction, relation: &Relation, new: BTreeSet<String>) {
    let old = self::relation(transaction.catalog(), relation.oid);
    for key in old.iter().flat_map(pointers).filter(|key| !new.contains(key)) {
        change(transaction, relation, Audience::Everybody, key, None);
    }
    for key in new {
        if transaction.catalog().peek(&key).is_none() {
            let pointer = CatalogEntry { value: Encoded::default(), table: None };
            change(transaction, relation, Audience::Everybody, key, Some(pointer));
        }
    }
}

/// Sets or removes one of a relation's entries. The `audience` is that of a lasting relation.
fn change(
    transaction: &mut Transaction,
    relation: &Relation,
    mut audience: Audience,
    key: String,
    entry: Option<CatalogEntry>,
) {
    if relation.is_temporary() {
        transaction.note_temporary(&key);
        audience = Audience::OwnSession;
    } else if audience == Audience::Everybody
        && (is_name(&key) || relation.view().is_some() || relation.function().is_some())
    {
        transaction.note_redirection(&key);
    }
    transaction.change_catalog_for(audience, key, entry);
}

/// Sets or removes an entry that describes an object, which must still be in the catalog.
fn describe(transaction: &mut Transaction, object: Oid, key: String, entry: Option<CatalogEntry>) {
    if relation(transaction.catalog(), object).is_ok_and(|it| it.is_temporary()) {
        transaction.note_temporary(&key);
    }
    transaction.change_catalog(key, entry);
}

/// Gives a table other rows, and changes nothing else about it.
pub fn store_new_rows(transaction: &mut Transaction, relation: &Relation) {
    let entry = CatalogEntry {
        value: Encoded::of(relation),
        table: relation.table().map(|table| table.id),
    };
    change(transaction, relation, Audience::Users, relation_key(relation.oid), Some(entry));
}

/// When a materialized view's rows were its query's, in microseconds since 1970.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct TimeOfRows(i64);

pub fn refreshed_key(view: Oid) -> String {
    format!("refreshed/{}", view.0)
}

/// `None` if the view has not been filled, or was filled before such times were kept.
pub fn time_of_rows(catalog: &Catalog, view: Oid) -> Result<Option<i64>> {
    Ok(catalog.decoded(refreshed_key(view))?.map(|TimeOfRows(time)| time))
}

/// Like [new rows](store_new_rows), this does not count as a change of definition.
pub fn set_time_of_rows(transaction: &mut Transaction, view: Oid, time: Option<i64>) {
    let entry =
        time.map(|time| CatalogEntry { value: Encoded::of(&TimeOfRows(time)), table: None });
    transaction.change_catalog_for(Audience::Users, refreshed_key(view), entry);
}

/// Somewhere to read the catalog. A `Scope` notes what it reads, and a bare [`Catalog`] does not.
pub trait Entries {
    fn read(&self, key: String) -> Option<Encoded>;

    fn decoded<T: serde::de::DeserializeOwned>(&self, key: String) -> Result<Option<T>> {
        self.read(key).map(|value| decode(&value)).transpose()
    }

    /// Whether any rule of access may have changed since the entries' snapshot.
    fn has_later_changes(&self) -> bool {
        false
    }

    /// See [`Catalog::changed_later`].
    fn read_later(&self, _key: &str) -> Option<Option<Encoded>> {
        None
    }
}

impl Entries for Catalog {
    fn read(&self, key: String) -> Option<Encoded> {
        self.peek(&key).map(|entry| entry.value.clone())
    }

    fn has_later_changes(&self) -> bool {
        Catalog::has_later_changes(self)
    }

    fn read_later(&self, key: &str) -> Option<Option<Encoded>> {
        Some(self.changed_later(key)?.map(|entry| entry.value.clone()))
    }
}

/// A catalog whose transaction relies on what is read.
pub struct Relying<'c>(pub &'c Catalog);

impl Entries for Relying<'_> {
    fn read(&self, key: String) -> Option<Encoded> {
        self.0.get(&key).map(|entry| entry.value.clone())
    }
}

impl Entries for CatalogView {
    fn read(&self, key: String) -> Option<Encoded> {
        self.get(&key).map(|entry| entry.value.clone())
    }
}
