//! Roles, owners and privileges.
//!
//! | key | value |
//! | --- | --- |
//! | `role/NAME` | the [`Role`] |
//! | `password/OID` | its SCRAM verifier, apart so that changing it disturbs no plan and no transaction |
//! | `settings/OID` | its [`RoleSettings`], apart for the same reason |
//! | `rights/OBJECT` | the [`Rights`] of a relation, a schema or the database, unless they are the default |
//!
//! Privileges are checked when a statement is planned, and the entries that the check read join the plan's
//! dependencies. So a kept plan is as safe as a new one, a change of rights is as transactional as any other, and
//! running a statement costs a few more look-ups in the catalog. The administrator has no entry and costs none.

mod checks;
mod locks;
mod login;
mod rights;
mod roles;
mod settings;
mod shown;
mod statements;

use bytes::Bytes;
use understudy_council::CatalogView;
use understudy_dialect::{Result, SqlError, SqlState};
use understudy_host::codec;
use understudy_transaction::{Catalog, CatalogEntry, Transaction};

pub use locks::lock_policy;
pub use login::Account;
pub use rights::{Object, Privileges, Rights};
pub use roles::{ADMINISTRATOR, Actor, Role, RoleId, all_roles};
pub use settings::{Assignments, RoleSettings};
pub use shown::shown_access;

use crate::catalog::{Scope, decode};

/// Somewhere to read the catalog. A [`Scope`] notes what it reads, and a bare [`Catalog`] does not.
pub trait Entries {
    fn read(&self, key: String) -> Option<Bytes>;

    fn decoded<T: serde::de::DeserializeOwned>(&self, key: String) -> Result<Option<T>> {
        self.read(key).map(|value| decode(&value)).transpose()
    }
}

impl Entries for Scope {
    fn read(&self, key: String) -> Option<Bytes> {
        self.entry(key)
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

fn put(transaction: &mut Transaction, key: String, value: &impl serde::Serialize) {
    transaction.change_catalog(key, Some(CatalogEntry { value: codec::encode(value), table: None }));
}

fn denied(what: impl std::fmt::Display) -> SqlError {
    SqlState::INSUFFICIENT_PRIVILEGE.error(format!("permission denied {what}"))
}
