//! What the gateway must know of a user before it lets a client in.

use std::time::{Duration, UNIX_EPOCH};

use tokio::time::timeout;
use understudy_council::Client;
use understudy_syntax::Privileges;
use understudy_values::{Result, SqlState};

use super::denied;
use super::rights::Object;
use super::roles::{ADMINISTRATOR, Actor, Role};
use super::settings::{Assignments, RoleSettings};
use crate::definitions::Entries;
use crate::error::failed;

/// After this the administrator gets in with the settings that the gateway last heard of.
const ADMINISTRATOR_COUNCIL_TIMEOUT: Duration = Duration::from_secs(1);

/// A role as it was a moment ago. It has no `Debug`, because of the verifier.
pub struct Account {
    pub role: Role,
    pub actor: Actor,
    /// The SCRAM verifier of its password, in PostgreSQL's format.
    pub verifier: Option<String>,
    may_connect: bool,
    has_expired: bool,
    /// As in PostgreSQL, a superuser has none.
    pub connection_limit: Option<u32>,
    pub variables: Assignments,
}

impl Account {
    /// Sees every change that has committed. Only the administrator's can be had without the
    /// council.
    pub async fn load(council: &Client, user: &str) -> Result<Option<Account>> {
        let up_to_date = council.timestamp();
        if user == ADMINISTRATOR {
            _ = timeout(ADMINISTRATOR_COUNCIL_TIMEOUT, up_to_date).await;
        } else {
            up_to_date.await.map_err(failed)?;
        }
        let catalog = &council.latest_catalog();
        let Some(role) = Role::find(catalog, user)? else { return Ok(None) };
        let actor = Actor::of(catalog, &role.id)?;
        let may_connect = actor.holds(catalog, Object::Database)?.include(Privileges::CONNECT);
        let settings = RoleSettings::of(catalog, role.id.oid)?;
        let now = UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as i64);
        Ok(Some(Account {
            verifier: catalog.decoded(role.id.password_key())?,
            connection_limit: settings.connection_limit.filter(|_| !role.is_superuser),
            has_expired: settings.valid_until.is_some_and(|end| end < now),
            variables: settings.at_login(catalog)?,
            role,
            actor,
            may_connect,
        }))
    }

    /// To be asked after the password has been proved, so that a stranger learns nothing from the
    /// answer.
    pub fn may_log_in(&self) -> Result<()> {
        if !self.role.can_login {
            let message = format!("role \"{}\" is not permitted to log in", self.role.id.name);
            return Err(SqlState::INVALID_AUTHORIZATION_SPECIFICATION.error(message));
        }
        if self.has_expired && self.verifier.is_some() {
            let message = format!("the password of role \"{}\" has expired", self.role.id.name);
            return Err(SqlState::INVALID_PASSWORD.error(message));
        }
        if self.may_connect { Ok(()) } else { Err(denied("to connect to the database")) }
    }
}
