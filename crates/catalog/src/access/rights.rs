//! Who owns an object, and what others have been granted on it.

use serde::{Deserialize, Serialize};
use understudy_formats::Encoded;
use understudy_rows::ColumnId;
use understudy_syntax::{Kind, Privileges};
use understudy_transaction::{Audience, CatalogEntry, Transaction};
use understudy_values::Result;

use super::roles::RoleId;
use crate::definitions::{BUILT_IN_SCHEMAS, Entries, Oid, Relation, Relying, forget_dates};

#[derive(Clone, Copy)]
pub enum Object<'n> {
    Database,
    Schema(&'n str),
    Relation(Oid),
    /// A relation of the session into which `login` has logged in, who is its default owner.
    Temporary {
        oid: Oid,
        login: &'n RoleId,
    },
    /// The objects that a role has yet to make: `ALTER DEFAULT PRIVILEGES`. The kind is
    /// [a letter](Kind::letter_of_defaults), and an empty schema stands for all.
    Future {
        owner: &'n RoleId,
        kind: char,
        schema: &'n str,
    },
}

/// The owner holds every privilege, and may grant each.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rights {
    pub owner: RoleId,
    #[serde(deserialize_with = "crate::old_formats::grants")]
    pub grants: Vec<Grant>,
}

/// All that one role has granted to another, on an object or on one of its columns.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    pub to: Oid,
    /// `None` for the owner, whoever that comes to be.
    pub by: Option<Oid>,
    pub column: Option<ColumnId>,
    pub privileges: Privileges,
    /// Those of them that came `WITH GRANT OPTION`.
    pub grantable: Privileges,
}

impl<'n> Object<'n> {
    pub const PREFIX: &'static str = "rights/";
    pub const FUTURE_PREFIX: &'static str = "rights/future/";

    /// A relation, as the session of `login` sees it.
    pub fn of(relation: &Relation, login: &'n RoleId) -> Object<'n> {
        match relation.is_temporary() {
            true => Object::Temporary { oid: relation.oid, login },
            false => Object::Relation(relation.oid),
        }
    }

    /// The object whose rights have this key and this owner.
    pub fn with_key(key: &'n str, owner: &'n RoleId) -> Option<Object<'n>> {
        Some(match key.strip_prefix(Object::PREFIX)?.split_once('/') {
            None => Object::Database,
            Some(("schema", name)) => Object::Schema(name),
            Some(("relation", oid)) => Object::Relation(Oid(oid.parse().ok()?)),
            Some((_, rest)) => {
                let (kind, schema) = (rest.chars().next()?, rest.splitn(3, '/').nth(2)?);
                Object::Future { owner, kind, schema }
            }
        })
    }
}

impl Object<'_> {
    pub fn rights(self, catalog: &impl Entries) -> Result<Rights> {
        Ok(catalog.decoded(self.key())?.unwrap_or_else(|| self.default_rights()))
    }

    pub fn set_rights(self, transaction: &mut Transaction, rights: &Rights) -> Result<()> {
        if !matches!(self, Object::Future { .. } | Object::Temporary { .. }) {
            self.date_rights(transaction, rights)?;
        }
        self.store(transaction, rights);
        Ok(())
    }

    /// For an object that has just been made in `schema`. It gets its owner's default privileges.
    pub fn give_to(
        self,
        transaction: &mut Transaction,
        owner: &RoleId,
        (kind, schema): (Kind, &str),
    ) -> Result<()> {
        let mut rights = Rights { owner: owner.clone(), grants: Vec::new() };
        if kind == Kind::Procedure {
            rights.add(Grant::of_owner(RoleId::PUBLIC, Privileges::EXECUTE));
        } else if let Some(kind) = kind.letter_of_defaults() {
            for schema in ["", schema] {
                let defaults = Object::Future { owner, kind, schema };
                let grants = defaults.rights(&Relying(transaction.catalog()))?.grants;
                grants.into_iter().for_each(|grant| rights.add(grant));
            }
        }
        self.store(transaction, &rights);
        Ok(())
    }

    pub fn forget(self, transaction: &mut Transaction) {
        self.store(transaction, &self.default_rights());
        forget_dates(transaction, &self.key());
    }

    fn store(self, transaction: &mut Transaction, rights: &Rights) {
        let entry = (*rights != self.default_rights())
            .then(|| CatalogEntry { value: Encoded::of(rights), table: None });
        let audience = match self {
            Object::Temporary { .. } => {
                transaction.note_temporary(&self.key());
                Audience::OwnSession
            }
            _ => Audience::Everybody,
        };
        if entry.is_some() || transaction.catalog().get(&self.key()).is_some() {
            transaction.change_catalog_for(audience, self.key(), entry);
        }
    }

    /// As in PostgreSQL 15 and later.
    fn default_rights(self) -> Rights {
        let public = match self {
            Object::Database => Some(Privileges::CONNECT.with(Privileges::TEMPORARY)),
            Object::Schema(name) if BUILT_IN_SCHEMAS.contains(&name) => Some(Privileges::USAGE),
            Object::Schema(_) | Object::Relation(_) => None,
            Object::Future { owner, .. } | Object::Temporary { login: owner, .. } => {
                return Rights { owner: owner.clone(), grants: Vec::new() };
            }
        };
        Rights {
            owner: RoleId::administrator(),
            grants: public.map(|it| Grant::of_owner(RoleId::PUBLIC, it)).into_iter().collect(),
        }
    }

    pub fn key(self) -> String {
        match self {
            Object::Database => "rights/database".to_owned(),
            Object::Schema(name) => format!("rights/schema/{name}"),
            Object::Relation(oid) => format!("rights/relation/{}", oid.0),
            Object::Temporary { oid, .. } => format!("temporary-rights/{}", oid.0),
            Object::Future { owner, kind, schema } => {
                format!("{}{kind}/{}/{schema}", Object::FUTURE_PREFIX, owner.oid.0)
            }
        }
    }
}

impl Grant {
    pub fn of_owner(to: Oid, privileges: Privileges) -> Grant {
        Grant { to, by: None, column: None, privileges, grantable: Privileges::NONE }
    }

    /// Whether it counts for this column, or with `None` for the whole object.
    pub fn covers(&self, column: Option<ColumnId>) -> bool {
        self.column.is_none() || self.column == column
    }
}

impl Rights {
    pub fn add(&mut self, new: Grant) {
        let is_same = |it: &&mut Grant| (it.to, it.by, it.column) == (new.to, new.by, new.column);
        match self.grants.iter_mut().find(is_same) {
            Some(old) => {
                old.privileges = old.privileges.with(new.privileges);
                old.grantable = old.grantable.with(new.grantable);
            }
            None => self.grants.push(new),
        }
    }

    /// What is revoked on a table is revoked on each of its columns too.
    pub fn revoke(&mut self, taken: Grant) {
        for grant in &mut self.grants {
            if (grant.to, grant.by) == (taken.to, taken.by) && taken.covers(grant.column) {
                grant.privileges = grant.privileges.without(taken.privileges);
                grant.grantable = grant.grantable.without(taken.grantable);
            }
        }
        self.grants.retain(|grant| grant.privileges != Privileges::NONE);
    }

    pub fn limit_to(&mut self, known: Privileges) {
        self.grants.retain_mut(|grant| {
            grant.privileges = grant.privileges.among(known);
            grant.grantable = grant.grantable.among(known);
            grant.privileges != Privileges::NONE
        });
    }

    /// What this very role has been allowed to grant.
    pub fn options_of(&self, role: Oid, column: Option<ColumnId>) -> Privileges {
        let own = self.grants.iter().filter(|it| it.to == role && it.covers(column));
        own.map(|grant| grant.grantable).fold(Privileges::NONE, Privileges::with)
    }

    /// Whether a grant's options would go to a role without which its grantor would not have them.
    pub fn closes_circle(&self, new: Grant) -> bool {
        new.by.is_some_and(|grantor| {
            let mut without = self.clone();
            without.grants.retain(|grant| grant.to != new.to);
            without.revoke_abandoned();
            !without.options_of(grantor, new.column).include(new.grantable)
        })
    }

    /// Revokes what no chain of grant options leads to from the owner any longer, and returns
    /// whether there was any. It builds the chains up, so that a circle cannot support itself.
    pub fn revoke_abandoned(&mut self) -> bool {
        let claimed = self.grants.clone();
        let passed_on = self.grants.iter_mut().filter(|grant| grant.by.is_some());
        passed_on
            .for_each(|it| (it.privileges, it.grantable) = (Privileges::NONE, Privileges::NONE));
        loop {
            let supported = Vec::from_iter(claimed.iter().map(|grant| {
                let options =
                    grant.by.map_or(Privileges::ALL, |by| self.options_of(by, grant.column));
                let [privileges, grantable] =
                    [grant.privileges, grant.grantable].map(|it| it.among(options));
                Grant { privileges, grantable, ..*grant }
            }));
            if std::mem::replace(&mut self.grants, supported) == self.grants {
                self.grants.retain(|grant| grant.privileges != Privileges::NONE);
                return self.grants != claimed;
            }
        }
    }

    /// As in PostgreSQL, what was granted to the old owner goes to the new one.
    pub fn with_owner(self, owner: &RoleId) -> Rights {
        let mut rights = Rights { owner: owner.clone(), grants: Vec::new() };
        for grant in self.grants {
            let to = if grant.to == self.owner.oid { owner.oid } else { grant.to };
            rights.add(Grant { to, by: grant.by.filter(|&by| by != owner.oid), ..grant });
        }
        rights
    }
}
