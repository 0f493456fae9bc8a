//! The rules of access as they are when a statement starts, which may be long after its snapshot.
//!
//! A statement may do only what both its snapshot and the present allow. By the snapshot alone, a
//! revoked privilege would last as long as anybody kept one open. By the present alone, a new grant
//! would open the rows that were masked or deleted to prepare for it.

use foldhash::HashSet;
use understudy_council::CatalogChange;
use understudy_formats::Encoded;

use super::{Object, Role, RoleId, RowSecurity};
use crate::catalog::{
    Entries, ViewOptions, is_name_of_function, oid_in_key, relation_key, schema_key,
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

/// The changes that a commit makes to roles, rights and policies, and to the views and functions
/// that may hide rows. An object that it drops keeps the rules that it last had, since an older
/// snapshot can still read it.
pub fn changes_of_rules(commit: &[CatalogChange]) -> Vec<&CatalogChange> {
    let removals = commit.iter().filter(|change| change.entry.is_none());
    let removed = HashSet::from_iter(removals.map(|change| &change.key));
    let any_owner = RoleId::administrator();
    // Another function may take a dropped one's place in the body of a policy's function.
    let may_drop_function = commit.iter().any(|change| is_name_of_function(&change.key));
    let counts = |key: &str| {
        if may_drop_function && oid_in_key(key).is_some() {
            return true;
        }
        let table = RowSecurity::table_in_key(key).map(Object::Relation);
        let view = ViewOptions::view_in_key(key).or(oid_in_key(key)).map(Object::Relation);
        match table.or(view).or_else(|| Object::with_key(key, &any_owner)) {
            Some(Object::Relation(oid)) => !removed.contains(&relation_key(oid)),
            Some(Object::Schema(name)) => !removed.contains(&schema_key(name)),
            Some(Object::Database) => true,
            Some(Object::Future { .. } | Object::Temporary { .. }) => false,
            None => key.starts_with(Role::PREFIX),
        }
    };
    let has_rows = |change: &CatalogChange| change.entry.iter().any(|it| it.table.is_some());
    commit.iter().filter(|change| !has_rows(change) && counts(&change.key)).collect()
}
