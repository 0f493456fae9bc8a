//! What the gateway must know of a user before it lets a client in.

use understudy_dialect::{Result, SqlState};

use super::{ADMINISTRATOR, Actor, Entries, Object, Privileges, Role, denied};
use crate::Database;
use crate::error::failed;

/// A role as it was a moment ago. It has no `Debug`, because of the verifier.
pub struct Account {
    pub(crate) role: Role,
    pub actor: Actor,
    /// In PostgreSQL's format.
    pub verifier: Option<String>,
    may_connect: bool,
}

impl Database {
    /// Sees every change that has committed. Only the administrator's can be had without the council.
    pub async fn account(&self, user: &str) -> Result<Option<Account>> {
        let mut transaction = self.coordinator().begin();
        if user != ADMINISTRATOR {
            transaction.next_statement().await.map_err(failed)?;
        }
        let catalog = transaction.catalog();
        let Some(role) = Role::find(catalog, user)? else { return Ok(None) };
        let actor = Actor::of(catalog, &role.id)?;
        let may_connect = actor.holds(&Object::Database.rights(catalog)?).include(Privileges::CONNECT);
        Ok(Some(Account { verifier: catalog.decoded(role.id.password_key())?, role, actor, may_connect }))
    }
}

impl Account {
    /// To be asked after the password has been proved, so that a stranger learns nothing from the answer.
    pub fn may_log_in(&self) -> Result<()> {
        if !self.role.can_login {
            let message = format!("role \"{}\" is not permitted to log in", self.role.id.name);
            return Err(SqlState::INVALID_AUTHORIZATION_SPECIFICATION.error(message));
        }
        if self.may_connect { Ok(()) } else { Err(denied("to connect to the database")) }
    }
}
