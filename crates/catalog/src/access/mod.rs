//! Roles, owners and privileges.
//!
//! | key | value |
//! | --- | --- |
//! | `role/NAME` | the [`Role`] |
//! | `password/OID` | its SCRAM verifier, apart so that changing it disturbs no plan and no transaction |
//! | `settings/OID` | its [`RoleSettings`], apart for the same reason |
//! | `rights/OBJECT` | the [`Rights`] of a relation, a schema or the database, unless they are the default |
//! | `rights/future/KIND/ROLE/SCHEMA` | those that a role's new objects will start with |
//! | `temporary-rights/OID` | those of a temporary relation, apart so that no other session depends on them |
//! | `policies/OID` | a table's [`RowSecurity`], if it has any |
//! | `policy-use/OID/TABLE` | nothing: a policy of the table names the relation |
//! | `dated/role/NAME`, `dated/rights/OBJECT` | [since when](since) each membership or grant has held |
//!
//! Privileges are checked when a statement is planned, and the entries that the check read join the
//! plan's dependencies. So a kept plan is as safe as a new one, a change of rights is as
//! transactional as any other, and running a statement costs a few more look-ups in the catalog.
//! The administrator has no entry and costs none. What has been revoked since a transaction's
//! snapshot [counts too](present).

mod locks;
mod login;
mod policies;
mod present;
mod rights;
mod roles;
mod settings;
mod shown;
mod since;

use understudy_formats::{Encoded, Stored};
use understudy_transaction::{CatalogEntry, Transaction};
use understudy_values::{SqlError, SqlState};

pub use locks::lock_policy;
pub use login::Account;
pub use policies::{Policy, RowSecurity};
pub use present::{Present, changes_of_rules, keep_last_rule, keep_last_rules};
pub use rights::{Grant, Object, Rights};
pub use roles::{ADMINISTRATOR, Actor, MAX_PASSWORD_BYTES, Role, RoleId, all_roles};
pub use settings::RoleSettings;
pub use shown::ShownRights;
pub use since::{Link, Memberships, date_every_link};

pub fn put(transaction: &mut Transaction, key: String, value: &impl Stored) {
    transaction.change_catalog(key, Some(CatalogEntry { value: Encoded::of(value), table: None }));
}

pub fn denied(what: impl std::fmt::Display) -> SqlError {
    SqlState::INSUFFICIENT_PRIVILEGE.error(format!("permission denied {what}"))
}
