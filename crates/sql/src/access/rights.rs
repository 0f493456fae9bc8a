//! Who owns an object, and what others have been granted on it.

use serde::{Deserialize, Serialize};
use understudy_transaction::Transaction;
use understudy_values::Result;

use super::put;
use super::roles::RoleId;
use crate::catalog::{BUILT_IN_SCHEMAS, Entries, Oid, forget_dates};
use crate::syntax::Privileges;

#[derive(Clone, Copy)]
pub enum Object<'n> {
    Database,
    Schema(&'n str),
    Relation(Oid),
}

/// The owner holds every privilege.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rights {
    pub owner: RoleId,
    pub grants: Vec<(Oid, Privileges)>,
}

impl Object<'_> {
    pub fn rights(self, catalog: &impl Entries) -> Result<Rights> {
        Ok(catalog.decoded(self.key())?.unwrap_or_else(|| self.default_rights()))
    }

    pub fn set_rights(self, transaction: &mut Transaction, rights: &Rights) -> Result<()> {
        self.date_rights(transaction, rights)?;
        self.store(transaction, rights);
        Ok(())
    }

    /// For an object that has just been made.
    pub fn give_to(self, transaction: &mut Transaction, owner: RoleId) {
        self.store(transaction, &Rights { owner, grants: Vec::new() });
    }

    pub fn forget(self, transaction: &mut Transaction) {
        self.store(transaction, &self.default_rights());
        forget_dates(transaction, &self.key());
    }

    fn store(self, transaction: &mut Transaction, rights: &Rights) {
        if *rights != self.default_rights() {
            put(transaction, self.key(), rights);
        } else if transaction.catalog().get(&self.key()).is_some() {
            transaction.change_catalog(self.key(), None);
        }
    }

    /// As in PostgreSQL 15 and later.
    fn default_rights(self) -> Rights {
        let public = match self {
            Object::Database => Some(Privileges::CONNECT.with(Privileges::TEMPORARY)),
            Object::Schema(name) if BUILT_IN_SCHEMAS.contains(&name) => Some(Privileges::USAGE),
            Object::Schema(_) | Object::Relation(_) => None,
        };
        Rights {
            owner: RoleId::administrator(),
            grants: public.map(|it| (RoleId::PUBLIC, it)).into_iter().collect(),
        }
    }

    pub(super) fn key(self) -> String {
        match self {
            Object::Database => "rights/database".to_owned(),
            Object::Schema(name) => format!("rights/schema/{name}"),
            Object::Relation(oid) => format!("rights/relation/{}", oid.0),
        }
    }
}

impl Rights {
    pub fn change(&mut self, to: Oid, change: impl FnOnce(Privileges) -> Privileges) {
        let before = self.grants.extract_if(.., |(role, _)| *role == to).last();
        let after = change(before.map_or(Privileges::NONE, |(_, privileges)| privileges));
        self.grants.extend((after != Privileges::NONE).then_some((to, after)));
    }
}
