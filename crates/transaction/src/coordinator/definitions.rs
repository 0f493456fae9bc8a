//! What a transaction defines: its changes to the catalog, its new tables, and who can notice them.

use std::collections::BTreeSet;
use std::sync::Arc;

use understudy_council::{CatalogChange, CatalogEntry};
use understudy_rows::TableId;

use super::Transaction;
use crate::Result;

/// Who can notice a change to a catalog entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    /// Even somebody who only lists the catalog.
    Everybody,
    /// Only those who use the entry, as when `TRUNCATE` gives a table new storage.
    Users,
    /// No other session, as with a temporary table.
    OwnSession,
}

/// What the transaction's [`Catalog`](super::Catalog) does not say of its own changes. A rollback
/// to a savepoint takes nothing out of this.
#[derive(Default)]
pub(super) struct Definitions {
    /// It has changed entries that others may have read since its snapshot.
    replaced_shared: bool,
    /// The keys of the new entries that others may have found missing.
    new_entries: BTreeSet<String>,
    /// The keys whose changes a listing of the catalog would show.
    listed: BTreeSet<String>,
    /// The keys that belong to temporary relations.
    temporary: BTreeSet<String>,
    private: BTreeSet<TableId>,
    /// The tables that it has given to entries which others can notice.
    published: BTreeSet<TableId>,
    /// The tables whose rows are discarded when it ends.
    created: BTreeSet<TableId>,
    /// The catalog has changed since the buffer was last flushed.
    pub are_fresh: bool,
}

impl Definitions {
    pub fn is_private(&self, table: TableId) -> bool {
        self.private.contains(&table)
    }

    /// Whether others can see the table's rows, at the latest once the transaction has committed.
    pub fn is_shown(&self, table: TableId) -> bool {
        !self.is_private(table) || self.published.contains(&table)
    }
}

impl Transaction {
    /// Takes note of the `followed` changes that the gateway has heard of since the snapshot, for
    /// [`Catalog::changed_later`](super::Catalog::changed_later).
    pub fn follow_catalog(&mut self, followed: super::catalog::ChangeFilter) {
        self.catalog.follow(self.coordinator.council(), followed);
    }

    /// Sets or removes a catalog entry. Of two transactions that change one, the later to commit
    /// gets 40001.
    pub fn change_catalog(&mut self, key: String, entry: Option<CatalogEntry>) {
        self.change_catalog_for(Audience::Everybody, key, entry);
    }

    /// Like [`change_catalog`](Self::change_catalog), for a change that fewer transactions can
    /// notice, and that therefore causes fewer conflicts.
    pub fn change_catalog_for(
        &mut self,
        audience: Audience,
        key: String,
        entry: Option<CatalogEntry>,
    ) {
        match (audience, self.catalog.committed.get(&key)) {
            (Audience::OwnSession, _) => {}
            (_, Some(_)) => self.definitions.replaced_shared = true,
            (_, None) => _ = self.definitions.new_entries.insert(key.clone()),
        }
        if audience != Audience::OwnSession {
            self.sources.note_definition();
            self.definitions.published.extend(entry.as_ref().and_then(|entry| entry.table));
        }
        if audience == Audience::Everybody && self.catalog.peek(&key) != entry.as_ref() {
            self.definitions.listed.insert(key.clone());
        }
        self.catalog.rely_on(&key);
        Arc::make_mut(&mut self.catalog.own).insert(key, entry);
        self.definitions.are_fresh = true;
    }

    /// Declares that a key belongs to a temporary relation, so that no history is kept of it.
    pub fn note_temporary(&mut self, key: &str) {
        self.definitions.temporary.insert(key.to_owned());
    }

    /// Has the commit carry a [remark](CatalogChange::REMARK) of what an entry held just before the
    /// transaction removed it.
    pub fn add_remark(&mut self, key: &str, entry: Option<CatalogEntry>) {
        assert!(entry.iter().all(|it| it.table.is_none()), "a remark owns no rows");
        let key = format!("{}{key}", CatalogChange::REMARK);
        self.note_temporary(&key);
        self.change_catalog_for(Audience::Users, key, entry);
    }

    /// Its changes, as the council is told them.
    pub(super) fn catalog_changes(&self) -> Vec<CatalogChange> {
        self.catalog.changes(&self.definitions.listed, &self.definitions.temporary)
    }

    pub(super) fn changes_listings(&self) -> bool {
        self.catalog.changed_keys().any(|key| self.definitions.listed.contains(key))
    }

    /// Whether it has changed rows or entries that others may have read since its snapshot.
    pub(super) fn wrote_shared(&self) -> bool {
        self.definitions.replaced_shared || self.writes.are_shared()
    }

    /// Whether all that others can notice of it is new entries, as with `CREATE TABLE AS`.
    pub(super) fn only_creates(&self) -> bool {
        let is_new = |key| self.definitions.new_entries.contains(key);
        !self.wrote_shared() && self.catalog.changed_keys().any(is_new)
    }

    /// If not, it is serialized at its snapshot like a reader, and its reads need no validation.
    pub(super) fn is_noticeable(&self) -> bool {
        self.wrote_shared() || self.only_creates()
    }

    /// Charges the transaction's catalog changes to a user's quota. By default nobody is charged.
    pub fn charge_catalog_to(&mut self, author: understudy_council::Author) {
        self.catalog.author = author;
    }

    /// An id that no table has had. The table is private to this transaction, and its rows are
    /// discarded unless the transaction commits a catalog entry that owns them.
    pub async fn create_table(&mut self) -> Result<TableId> {
        self.create_table_for(None).await
    }

    /// As [`create_table`](Self::create_table). With an owner, the table is temporary, and its rows
    /// count against that user's quota.
    pub async fn create_table_for(&mut self, temporary_owner: Option<u64>) -> Result<TableId> {
        let number = self.council().allocate_ids(1).await?.start;
        let table =
            temporary_owner.map_or(TableId(number), |owner| TableId::temporary(number, owner));
        self.definitions.created.insert(table);
        self.definitions.private.insert(table);
        Ok(table)
    }

    /// Declares that nobody else can see this table, as with a temporary one. Its reads are not
    /// checked, and a transaction that writes only private tables never conflicts.
    pub fn mark_private(&mut self, table: TableId) {
        self.definitions.private.insert(table);
    }

    /// Spares the tables that its catalog entries own, since it may have committed.
    pub(super) fn keep_tables_in_use(&mut self) {
        for table in self.catalog.own.values().flatten().filter_map(|entry| entry.table) {
            self.definitions.created.remove(&table);
        }
    }

    pub(super) fn discard_created_tables(&self) {
        let tables = Vec::from_iter(self.definitions.created.iter().copied());
        if !tables.is_empty() {
            let council = self.council().clone();
            self.coordinator.host().spawn(async move {
                if let Err(error) = council.discard_tables(tables).await {
                    tracing::warn!(%error, "tables that nothing names stay on the workers");
                }
            });
        }
    }
}
