//! Whose session it is, and whose privileges its statements have.

use std::sync::Arc;

use parking_lot::Mutex;
use understudy_values::{Result, SqlError};

use super::sequence_functions::LastSequenceValues;
use super::snapshots::ExportedSnapshots;
use crate::access::{Actor, Role, RoleId, denied};
use crate::catalog::{Entries, TEMPORARY_PREFIX};

/// Only the first three fields change during a session, by `SET ROLE`.
#[derive(Clone, Debug)]
pub struct Identity {
    pub user: Arc<str>,
    /// Whose privileges count.
    pub role: RoleId,
    /// The session's own role, while it has set another or [runs another's
    /// SQL](super::Scope::as_role).
    pub caller: Option<RoleId>,
    /// `session_user`. Quotas and fair shares go by this, so that `SET ROLE` gains no more.
    pub login: RoleId,
    /// Whether that was a superuser at login. Privilege checks read the catalog instead.
    pub is_superuser: bool,
    pub database: String,
    pub process_id: i32,
    pub last_values: Arc<Mutex<LastSequenceValues>>,
    pub exported: Arc<ExportedSnapshots>,
    pub temporary_schema: Arc<str>,
}

impl Identity {
    /// A role outside any session.
    pub fn of(role: RoleId, database: &str) -> Identity {
        Identity {
            user: role.name.as_str().into(),
            login: role.clone(),
            role,
            caller: None,
            is_superuser: false,
            database: database.to_owned(),
            process_id: 0,
            last_values: Arc::default(),
            exported: Arc::default(),
            // No session has this one.
            temporary_schema: TEMPORARY_PREFIX.into(),
        }
    }

    /// Who is charged for the session's changes to the catalog. A superuser has no quota.
    pub fn catalog_author(&self) -> understudy_council::Author {
        (!self.is_superuser).then_some(self.login.oid.0)
    }

    /// The role that `SET ROLE` means by a name, if the session's user may act for it.
    pub fn role_to_set(&self, catalog: &impl Entries, name: &str) -> Result<RoleId> {
        if name == "none" {
            return Ok(self.login.clone());
        }
        let missing = || SqlError::invalid_parameter(format!("role \"{name}\" does not exist"));
        let role = Role::find(catalog, name)?.ok_or_else(missing)?.id;
        match Actor::of(catalog, &self.login)?.acts_for(&role) {
            true => Ok(role),
            false => Err(denied(format_args!("to set role \"{name}\""))),
        }
    }

    /// The same session, with the privileges of `role`.
    pub fn with_role(&self, role: RoleId) -> Identity {
        let caller = (role != self.login).then(|| self.login.clone());
        Identity { user: role.name.as_str().into(), role, caller, ..self.clone() }
    }
}
