//! What a role's sessions start with: `ALTER ROLE .. SET` and `CONNECTION LIMIT`.
//!
//! These are read only at login. They have a catalog entry apart from the role's, so that changing
//! them invalidates no plan and fails no running transaction.

use serde::{Deserialize, Serialize};
use understudy_transaction::Transaction;
use understudy_values::Result;

use super::put;
use super::roles::RoleId;
use crate::definitions::{Entries, Oid};

/// Variables by name, with their values, in the order in which they were first set.
pub type Assignments = Vec<(String, String)>;

/// The settings of one role or, under [`RoleId::PUBLIC`], of all roles.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RoleSettings {
    /// The most sessions that the role may have, on all gateways together.
    pub connection_limit: Option<u32>,
    pub variables: Assignments,
    /// Those set `IN DATABASE`. There is one database, so they differ only in taking precedence.
    pub variables_in_database: Assignments,
    /// When its password expires, in microseconds since 1970.
    #[serde(deserialize_with = "crate::old_formats::new_in_format_9")]
    pub valid_until: Option<i64>,
}

impl RoleSettings {
    pub fn of(catalog: &impl Entries, role: Oid) -> Result<RoleSettings> {
        Ok(catalog.decoded(key(role))?.unwrap_or_default())
    }

    /// Removes the entry if nothing is set.
    pub fn store(&self, transaction: &mut Transaction, role: Oid) {
        if *self != RoleSettings::default() {
            put(transaction, key(role), self);
        } else if transaction.catalog().get(&key(role)).is_some() {
            transaction.change_catalog(key(role), None);
        }
    }

    /// What a new session of this role is to set. Later ones win, in PostgreSQL's order.
    pub fn at_login(&self, catalog: &impl Entries) -> Result<Assignments> {
        let all = RoleSettings::of(catalog, RoleId::PUBLIC)?;
        let levels = [
            &all.variables,
            &all.variables_in_database,
            &self.variables,
            &self.variables_in_database,
        ];
        Ok(levels.into_iter().flatten().cloned().collect())
    }
}

fn key(role: Oid) -> String {
    format!("settings/{}", role.0)
}
