//! Row-level security: a table's policies, and whom they bind. `scope::policies` applies them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use understudy_formats::Encoded;
use understudy_syntax::Privileges;
use understudy_transaction::{Catalog, CatalogEntry, Transaction};
use understudy_values::{Result, SqlError, SqlState};

use super::{Actor, Object, Present, put};
use crate::definitions::{Entries, Oid, ViewDefinition, decode};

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

    /// Whether one of `others` decides alike, whatever its name and its roles.
    fn is_among(&self, others: &[Policy]) -> bool {
        // The bindings of a function's body change when one of its tables is dropped.
        let meaning = |condition: &Option<ViewDefinition>| {
            let own = |it: &ViewDefinition| {
                Some(Vec::from_iter(it.own_bindings().ok()?.into_iter().cloned()))
            };
            condition.as_ref().map(|it| (it.query.clone(), own(it)))
        };
        let is_alike = |ours: &_, theirs: &_| ours == theirs || meaning(ours) == meaning(theirs);
        others.iter().any(|other| {
            (self.is_permissive, self.commands) == (other.is_permissive, other.commands)
                && is_alike(&self.using, &other.using)
                && is_alike(&self.check, &other.check)
        })
    }
}

impl RowSecurity {
    pub const PREFIX: &str = "policies/";

    pub(super) fn key(table: Oid) -> String {
        format!("{}{}", RowSecurity::PREFIX, table.0)
    }

    pub fn table_in_key(key: &str) -> Option<Oid> {
        key.strip_prefix(RowSecurity::PREFIX)?.parse().ok().map(Oid)
    }

    pub fn of(catalog: &impl Entries, table: Oid) -> Result<RowSecurity> {
        Ok(catalog.decoded(RowSecurity::key(table))?.unwrap_or_default())
    }

    /// That of every table which has any. The transaction relies on there being no more.
    pub fn all(catalog: &Catalog) -> Result<Vec<(Oid, RowSecurity)>> {
        catalog.rely_on_all(RowSecurity::PREFIX);
        RowSecurity::scan(catalog)
    }

    /// That of every table whose policies name a relation. The transaction relies on these, and on
    /// no other coming to name it. Those of format 9 have no pointers, so all must be searched.
    pub fn naming(catalog: &Catalog, named: Oid) -> Result<Vec<(Oid, RowSecurity)>> {
        catalog.rely_on_all(&pointer_prefix(named));
        let mut found = RowSecurity::scan(catalog)?;
        found.retain(|(_, security)| security.named().any(|oid| oid == named));
        found.iter().for_each(|&(table, _)| catalog.rely_on(&RowSecurity::key(table)));
        Ok(found)
    }

    /// As [`all`](Self::all), but the read is not recorded.
    pub fn scan(catalog: &Catalog) -> Result<Vec<(Oid, RowSecurity)>> {
        let entries = catalog.scan(RowSecurity::PREFIX).map(|(key, entry)| {
            let malformed = || SqlError::internal(format!("{key} is the key of no table"));
            Ok((RowSecurity::table_in_key(key).ok_or_else(malformed)?, decode(&entry.value)?))
        });
        entries.collect()
    }

    fn named(&self) -> impl Iterator<Item = Oid> {
        let conditions = self.policies.iter().flat_map(Policy::conditions);
        conditions.flat_map(|condition| &condition.bindings).map(|binding| binding.oid)
    }

    fn pointers(&self, table: Oid) -> BTreeSet<String> {
        self.named().map(|named| format!("{}{}", pointer_prefix(named), table.0)).collect()
    }

    /// Storing the default removes the entry, as dropping the table must.
    pub fn store(&self, transaction: &mut Transaction, table: Oid) {
        let old = RowSecurity::of(transaction.catalog(), table).unwrap_or_default();
        let pointers = self.pointers(table);
        for key in pointers.union(&old.pointers(table)) {
            let pointer = CatalogEntry { value: Encoded::default(), table: None };
            let entry = pointers.contains(key).then_some(pointer);
            if transaction.catalog().peek(key).is_some() != entry.is_some() {
                transaction.change_catalog(key.clone(), entry);
            }
        }
        if self.named().any(|named| named != table) {
            transaction.note_redirection(&RowSecurity::key(table));
        }
        if self.is_enabled || self.is_forced || !self.policies.is_empty() {
            put(transaction, RowSecurity::key(table), self);
        } else if transaction.catalog().get(&RowSecurity::key(table)).is_some() {
            transaction.change_catalog(RowSecurity::key(table), None);
        }
    }
}

fn pointer_prefix(named: Oid) -> String {
    format!("policy-use/{}/", named.0)
}

impl Actor {
    /// The table's policies for this actor, or `None` if it has all the rows. With no policy, it
    /// has none of them.
    ///
    /// It fails if the present ones may allow less. They cannot be applied instead, since they may
    /// name what the snapshot lacks.
    pub fn policies_on(&self, catalog: &impl Entries, table: Oid) -> Result<Option<Vec<Policy>>> {
        let [then, now] = self.policies_then_and_now(catalog, table)?;
        let allows_as_much = |then: &[Policy], now: &[Policy]| {
            then.iter().all(|policy| !policy.is_permissive || policy.is_among(now))
                && now.iter().all(|policy| policy.is_permissive || policy.is_among(then))
        };
        match now.is_none_or(|now| then.as_ref().is_some_and(|then| allows_as_much(then, &now))) {
            true => Ok(then),
            false => Err(SqlState::SERIALIZATION_FAILURE
                .error("a table's policies have changed since the transaction's snapshot")),
        }
    }

    fn policies_then_and_now(
        &self,
        catalog: &impl Entries,
        table: Oid,
    ) -> Result<[Option<Vec<Policy>>; 2]> {
        let [then, now] = self.then_and_now();
        let present = Present::of(catalog).map(|it| now.policies_at_one_time(&it, table));
        Ok([then.policies_at_one_time(catalog, table)?, present.transpose()?.flatten()])
    }

    fn policies_at_one_time(
        &self,
        catalog: &impl Entries,
        table: Oid,
    ) -> Result<Option<Vec<Policy>>> {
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
            && matches!(self.policies_then_and_now(catalog, relation)?, [None, None]))
    }
}
