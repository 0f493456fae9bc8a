//! Whose session it is, and whose privileges its statements have.

use std::sync::Arc;

use parking_lot::Mutex;
use understudy_catalog::access::{ADMINISTRATOR, Actor, Role, RoleId, denied};
use understudy_catalog::advisory::AdvisoryLocks;
use understudy_catalog::{Entries, TEMPORARY_PREFIX};
use understudy_syntax::variables::{SESSION_USER, Variables};
use understudy_values::{Result, SqlError};

use super::sequence_functions::LastSequenceValues;
use super::snapshots::ExportedSnapshots;

/// Only the first four fields change during a session, by `SET ROLE` and `SET SESSION
/// AUTHORIZATION`.
#[derive(Clone, Debug)]
pub struct Identity {
    pub user: Arc<str>,
    /// Whose privileges count.
    pub role: RoleId,
    /// The session's own role, while it has set another or [runs another's
    /// SQL](super::Scope::as_role).
    pub caller: Option<RoleId>,
    /// `session_user`.
    pub session: RoleId,
    /// Who logged in. Quotas and fair shares go by this, so that `SET ROLE` gains no more.
    pub login: RoleId,
    /// Whether that was a superuser at login. Privilege checks read the catalog instead.
    pub is_superuser: bool,
    pub database: String,
    pub process_id: i32,
    pub last_values: Arc<Mutex<LastSequenceValues>>,
    pub exported: Arc<ExportedSnapshots>,
    /// `None` outside any session.
    pub advisory: Option<Arc<AdvisoryLocks>>,
    pub temporary_schema: Arc<str>,
}

impl Identity {
    /// A role outside any session.
    pub fn of(role: RoleId, database: &str) -> Identity {
        Identity {
            user: role.name.as_str().into(),
            session: role.clone(),
            login: role.clone(),
            role,
            caller: None,
            is_superuser: false,
            database: database.to_owned(),
            process_id: 0,
            last_values: Arc::default(),
            exported: Arc::default(),
            advisory: None,
            // No session has this one.
            temporary_schema: TEMPORARY_PREFIX.into(),
        }
    }

    /// Who is charged for the session's changes to the catalog. A superuser has no quota.
    pub fn catalog_author(&self) -> understudy_council::Author {
        (!self.is_superuser).then_some(self.login.oid.0)
    }

    /// Whether nothing can be revoked from it.
    pub fn is_administrator(&self) -> bool {
        [&self.role, &self.session, &self.login].iter().all(|id| id.name == ADMINISTRATOR)
    }

    /// Whether both it and the variables have only the role that logged in.
    pub fn is_as_at_login(&self, variables: &Variables) -> bool {
        (self.role.oid, self.session.oid) == (self.login.oid, self.login.oid)
            && variables.role().is_none()
            && variables.changed(SESSION_USER) == Some(&self.login.name)
    }

    /// The same session with the privileges of a procedure's owner.
    pub fn as_definer(&self, role: RoleId) -> Identity {
        let caller = (role != self.session).then(|| self.session.clone());
        Identity { user: role.name.as_str().into(), role, caller, ..self.clone() }
    }

    /// The same session with the roles that the variables name, if it may have those.
    pub fn following(&self, variables: &Variables, catalog: &impl Entries) -> Result<Identity> {
        let find = |name: &str| {
            let missing = || SqlError::invalid_parameter(format!("role \"{name}\" does not exist"));
            Role::find(catalog, name)?.map(|role| role.id).ok_or_else(missing)
        };
        let other = variables.changed(SESSION_USER).filter(|&name| name != self.login.name);
        let session = other.map_or_else(|| Ok(self.login.clone()), find)?;
        if other.is_some() && !Actor::of(catalog, &self.login)?.is_superuser {
            return Err(denied("to set session authorization"));
        }
        let role = variables.role().map_or_else(|| Ok(session.clone()), find)?;
        let caller = (role != session).then(|| session.clone());
        if caller.is_some() && !Actor::of(catalog, &session)?.acts_for(&role) {
            return Err(denied(format_args!("to set role \"{}\"", role.name)));
        }
        Ok(Identity { user: role.name.as_str().into(), role, caller, session, ..self.clone() })
    }
}
