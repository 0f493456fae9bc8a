//! Who owns an object, and what others have been granted on it.

use serde::{Deserialize, Serialize};
use understudy_dialect::Result;
use understudy_transaction::Transaction;

use super::{Entries, RoleId, put};
use crate::catalog::{BUILT_IN_SCHEMAS, Oid};

/// A set of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Privileges(u16);

impl Privileges {
    pub const NONE: Privileges = Privileges(0);
    pub const ALL: Privileges = Privileges(u16::MAX);
    pub const SELECT: Privileges = Privileges(1);
    pub const INSERT: Privileges = Privileges(1 << 1);
    pub const UPDATE: Privileges = Privileges(1 << 2);
    pub const DELETE: Privileges = Privileges(1 << 3);
    pub const TRUNCATE: Privileges = Privileges(1 << 4);
    pub const USAGE: Privileges = Privileges(1 << 5);
    pub const CREATE: Privileges = Privileges(1 << 6);
    pub const CONNECT: Privileges = Privileges(1 << 7);
    pub const TEMPORARY: Privileges = Privileges(1 << 8);
    pub const REFERENCES: Privileges = Privileges(1 << 9);

    pub const OF_TABLES: &[(&str, Privileges)] = &[
        ("SELECT", Self::SELECT),
        ("INSERT", Self::INSERT),
        ("UPDATE", Self::UPDATE),
        ("DELETE", Self::DELETE),
        ("TRUNCATE", Self::TRUNCATE),
        ("REFERENCES", Self::REFERENCES),
        ("TRIGGER", Privileges(1 << 10)),
    ];
    pub const OF_SEQUENCES: &[(&str, Privileges)] =
        &[("USAGE", Self::USAGE), ("SELECT", Self::SELECT), ("UPDATE", Self::UPDATE)];
    pub const OF_SCHEMAS: &[(&str, Privileges)] = &[("USAGE", Self::USAGE), ("CREATE", Self::CREATE)];
    pub const OF_DATABASE: &[(&str, Privileges)] = &[
        ("CONNECT", Self::CONNECT),
        ("CREATE", Self::CREATE),
        ("TEMPORARY", Self::TEMPORARY),
        ("TEMP", Self::TEMPORARY),
    ];

    pub fn with(self, more: Privileges) -> Privileges {
        Privileges(self.0 | more.0)
    }

    pub fn without(self, fewer: Privileges) -> Privileges {
        Privileges(self.0 & !fewer.0)
    }

    pub fn include(self, needed: Privileges) -> bool {
        needed.without(self) == Privileges::NONE
    }

    pub fn names(self, kind: &[(&'static str, Privileges)]) -> Vec<&'static str> {
        kind.iter().filter(|(_, privilege)| self.include(*privilege)).map(|(name, _)| *name).collect()
    }
}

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

    pub fn set_rights(self, transaction: &mut Transaction, rights: &Rights) {
        match *rights == self.default_rights() {
            true => self.forget(transaction),
            false => put(transaction, self.key(), rights),
        }
    }

    /// For an object that has just been made.
    pub fn give_to(self, transaction: &mut Transaction, owner: RoleId) {
        self.set_rights(transaction, &Rights { owner, grants: Vec::new() });
    }

    pub fn forget(self, transaction: &mut Transaction) {
        if transaction.catalog().get(&self.key()).is_some() {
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

    fn key(self) -> String {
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
