//! Whose reads may take locks. A lock delays a table's writers, so it is for those who could have
//! delayed them by writing. This goes by the statement's own role, even inside a view or a
//! constraint.

use std::sync::Arc;

use understudy_syntax::Privileges;
use understudy_values::Result;

use understudy_transaction::{Catalog, LockPolicy};

use super::rights::Object;
use super::roles::{Actor, RoleId};
use crate::definitions::oid_in_key;

const WRITING: [Privileges; 4] =
    [Privileges::INSERT, Privileges::UPDATE, Privileges::DELETE, Privileges::TRUNCATE];

pub fn lock_policy(role: RoleId) -> LockPolicy {
    Arc::new(move |catalog, key| may_write(catalog, &role, key).unwrap_or(false))
}

fn may_write(catalog: &Catalog, role: &RoleId, key: &str) -> Result<bool> {
    let Some(table) = oid_in_key(key) else { return Ok(false) };
    let held = Actor::of(catalog, role)?.holds(catalog, Object::Relation(table))?.on_some_column();
    Ok(WRITING.into_iter().any(|privilege| held.include(privilege)))
}
