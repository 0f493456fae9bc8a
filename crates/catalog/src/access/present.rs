//! The rules of access as they are when a statement starts, which may be long after its snapshot.
//!
//! A statement may do only what both its snapshot and the present allow. By the snapshot alone, a
//! revoked privilege would last as long as anybody kept one open. By the present alone, a new grant
//! would open the rows that were masked or deleted to prepare for it.

use foldhash::HashSet;
use understudy_council::CatalogChange;
use understudy_formats::Encoded;
use understudy_transaction::{CatalogEntry, Transaction};

use super::{Object, Role, RoleId, RowSecurity};
use crate::definitions::{
    Entries, FunctionReads, Relation, ViewOptions, is_name, oid_in_key, relation_key, schema_key,
};

/// A transaction's entries, with the rules of access that others have committed since.
pub struct Present<'c, E>(&'c E);

impl<'c, E: Entries> Present<'c, E> {
    /// `None` if they are the same.
    pub fn of(catalog: &'c E) -> Option<Self> {
        catalog.has_later_changes().then_some(Present(catalog))
    }
}

impl<E: Entries> Entries for Present<'_, E> {
    fn read(&self, key: String) -> Option<Encoded> {
        self.0.read_later(&key).unwrap_or_else(|| self.0.read(key))
    }
}

/// The changes that a commit makes to roles, rights and policies, to the views and functions that
/// may hide rows, and to the names by which those find each other. An object that it drops keeps
/// the rules that it last had, since an older snapshot can still read it.
pub fn changes_of_rules(commit: &[CatalogChange]) -> Vec<(&str, Option<&CatalogEntry>)> {
    let removals = commit.iter().filter(|change| change.entry.is_none());
    let removed = HashSet::from_iter(removals.map(|change| &change.key));
    let any_owner = RoleId::administrator();
    let counts = |CatalogChange { key, is_temporary, .. }: &CatalogChange| {
        let subject = (RowSecurity::table_in_key(key).or(ViewOptions::view_in_key(key)))
            .or(FunctionReads::function_in_key(key))
            .or(oid_in_key(key));
        match subject.map(Object::Relation).or_else(|| Object::with_key(key, &any_owner)) {
            Some(Object::Relation(oid)) => !removed.contains(&relation_key(oid)),
            Some(Object::Schema(name)) => !removed.contains(&schema_key(name)),
            Some(Object::Database) => true,
            Some(Object::Future { .. } | Object::Temporary { .. }) => false,
            None => key.starts_with(Role::PREFIX) || is_name(key) && !is_temporary,
        }
    };
    let has_rows = |change: &CatalogChange| change.entry.iter().any(|it| it.table.is_some());
    let rules = commit.iter().filter_map(|change| {
        let remarked = change.key.strip_prefix(CatalogChange::REMARK);
        let key = remarked.or_else(|| (!has_rows(change) && counts(change)).then_some(&change.key));
        Some((key?, change.entry.as_ref()))
    });
    rules.collect()
}

/// Call it before a relation is dropped. The commit would otherwise have no trace of what the same
/// transaction has done to its rules.
pub fn keep_last_rules(transaction: &mut Transaction, relation: &Relation) {
    let (oid, definition) = (relation.oid, relation_key(relation.oid));
    if relation.is_temporary() || transaction.catalog().committed(&definition).is_none() {
        return;
    }
    if relation.function().is_some() {
        // Its callers may now find another, so it counts as replaced.
        return transaction.add_remark(&definition, None);
    }
    let rights = Object::Relation(oid).key();
    for key in [definition, rights, RowSecurity::key(oid), ViewOptions::key(oid)] {
        keep_last_rule(transaction, &key);
    }
}

/// The same for one entry of any object.
pub fn keep_last_rule(transaction: &mut Transaction, key: &str) {
    let catalog = transaction.catalog();
    let last = catalog.peek(key);
    if last != catalog.committed(key) && last.is_none_or(|entry| entry.table.is_none()) {
        let last = last.cloned();
        transaction.add_remark(key, last);
    }
}
