//! Row-level security: a table's policies, and whom they bind. `scope::policies` applies them.

use serde::{Deserialize, Serialize};
use understudy_transaction::{Catalog, Transaction};
use understudy_values::{Result, SqlError};

use super::{Actor, Object, put};
use crate::catalog::{Entries, Oid, ViewDefinition, decode};
use crate::syntax::Privileges;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RowSecurity {
    pub is_enabled: bool,
    /// Whether it binds the table's owner too.
    pub is_forced: bool,
    pub policies: Vec<Policy>,
}

/// Each condition is kept as the view `SELECT 1 FROM table WHERE condition`. So its names and
/// literals keep their meanings as those of any view do.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Policy {
    pub name: String,
    /// A row must pass one permissive policy, and every other.
    pub is_permissive: bool,
    /// The commands that it is for, by the privileges of the same names.
    pub commands: Privileges,
    pub roles: Vec<Oid>,
    /// For the rows that are there, and for new ones too if there is no `check`.
    pub using: Option<ViewDefinition>,
    pub check: Option<ViewDefinition>,
}

impl Policy {
    pub fn conditions(&self) -> impl Iterator<Item = &ViewDefinition> {
        self.using.iter().chain(&self.check)
    }
}

impl RowSecurity {
    pub const PREFIX: &str = "policies/";

    fn key(table: Oid) -> String {
        format!("{}{}", RowSecurity::PREFIX, table.0)
    }

    pub fn of(catalog: &impl Entries, table: Oid) -> Result<RowSecurity> {
        Ok(catalog.decoded(RowSecurity::key(table))?.unwrap_or_default())
    }

    /// That of every table which has any. The transaction relies on there being no more.
    pub fn all(catalog: &Catalog) -> Result<Vec<(Oid, RowSecurity)>> {
        catalog.rely_on_all(RowSecurity::PREFIX);
        let entries = catalog.scan(RowSecurity::PREFIX).map(|(key, entry)| {
            let oid = key[RowSecurity::PREFIX.len()..].parse().map_err(SqlError::internal)?;
            Ok((Oid(oid), decode(&entry.value)?))
        });
        entries.collect()
    }

    /// Storing the default removes the entry, as dropping the table must.
    pub fn store(&self, transaction: &mut Transaction, table: Oid) {
        if self.is_enabled || self.is_forced || !self.policies.is_empty() {
            put(transaction, RowSecurity::key(table), self);
        } else if transaction.catalog().get(&RowSecurity::key(table)).is_some() {
            transaction.change_catalog(RowSecurity::key(table), None);
        }
    }
}

impl Actor {
    /// The table's policies for this actor, or `None` if it has all the rows. With no policy, it
    /// has none of them.
    pub fn policies_on(&self, catalog: &impl Entries, table: Oid) -> Result<Option<Vec<Policy>>> {
        if self.is_superuser || self.powers.bypasses_policies {
            return Ok(None);
        }
        let RowSecurity { is_enabled, is_forced, mut policies } = RowSecurity::of(catalog, table)?;
        if !is_enabled
            || (!is_forced && self.acts_for(&Object::Relation(table).rights(catalog)?.owner))
        {
            return Ok(None);
        }
        policies.retain(|policy| policy.roles.iter().any(|&role| self.is_among(role)));
        Ok(Some(policies))
    }

    /// Whether no row or column of the relation is kept from it.
    pub fn sees_all_of(&self, catalog: &impl Entries, relation: Oid) -> Result<bool> {
        Ok(self.holds(catalog, Object::Relation(relation))?.include(Privileges::SELECT)
            && self.policies_on(catalog, relation)?.is_none())
    }
}
