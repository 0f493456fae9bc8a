//! Who there is, and whose privileges each may use.

use serde::{Deserialize, Serialize};
use understudy_transaction::Catalog;
use understudy_values::{Result, SqlState};

use super::rights::Rights;
use crate::catalog::{Entries, Oid, decode};
use crate::syntax::Privileges;

/// The superuser that every system has. Its password is among the credentials, so that no
/// statement, restore or outage of the council can lock the operator out.
pub const ADMINISTRATOR: &str = "understudy";

/// Normalizing a password can take time quadratic in its length, and cannot be interrupted.
pub const MAX_PASSWORD_BYTES: usize = 1024;

/// The name finds a role's entry. The oid keeps a later role of that name from inheriting anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleId {
    pub oid: Oid,
    pub name: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Role {
    pub id: RoleId,
    pub can_login: bool,
    pub is_superuser: bool,
    pub member_of: Vec<RoleId>,
}

/// A role with its memberships followed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Actor {
    pub is_superuser: bool,
    /// Empty for a role that has been dropped.
    roles: Vec<Oid>,
}

impl RoleId {
    /// Stands for every role, as the receiver of a grant.
    pub const PUBLIC: Oid = Oid(0);

    pub fn administrator() -> RoleId {
        RoleId { oid: Oid(understudy_introspection::Role::OWNER), name: ADMINISTRATOR.to_owned() }
    }

    /// Its members may load files. The oid is PostgreSQL's, as is the next.
    pub fn file_readers() -> RoleId {
        RoleId { oid: Oid(4569), name: "pg_read_server_files".to_owned() }
    }

    /// Its members may export to files.
    pub fn file_writers() -> RoleId {
        RoleId { oid: Oid(4570), name: "pg_write_server_files".to_owned() }
    }

    pub fn password_key(&self) -> String {
        format!("password/{}", self.oid.0)
    }
}

impl Role {
    pub fn administrator() -> Role {
        Role {
            id: RoleId::administrator(),
            can_login: true,
            is_superuser: true,
            member_of: Vec::new(),
        }
    }

    pub fn key(name: &str) -> String {
        format!("role/{name}")
    }

    pub fn find(catalog: &impl Entries, name: &str) -> Result<Option<Role>> {
        match name {
            ADMINISTRATOR => Ok(Some(Role::administrator())),
            _ if name.starts_with("pg_") => Ok(Role::predefined().find(|it| it.id.name == name)),
            _ => catalog.decoded(Role::key(name)),
        }
    }

    /// The groups that every system has. They have no entries, and cannot be changed.
    fn predefined() -> impl Iterator<Item = Role> {
        let group = |id| Role { id, can_login: false, is_superuser: false, member_of: Vec::new() };
        [RoleId::file_readers(), RoleId::file_writers()].into_iter().map(group)
    }

    pub fn require(catalog: &impl Entries, name: &str) -> Result<Role> {
        Role::find(catalog, name)?.ok_or_else(|| {
            SqlState::UNDEFINED_OBJECT.error(format!("role \"{name}\" does not exist"))
        })
    }
}

/// The administrator first.
pub fn all_roles(catalog: &Catalog) -> Result<Vec<Role>> {
    let created = catalog.scan("role/").map(|(_, entry)| decode(&entry.value));
    std::iter::once(Ok(Role::administrator()))
        .chain(Role::predefined().map(Ok))
        .chain(created)
        .collect()
}

impl Actor {
    pub fn administrator() -> Actor {
        Actor { is_superuser: true, roles: vec![RoleId::administrator().oid] }
    }

    pub fn of(catalog: &impl Entries, id: &RoleId) -> Result<Actor> {
        let (mut actor, mut unvisited) =
            (Actor { is_superuser: false, roles: Vec::new() }, vec![id.clone()]);
        while let Some(next) = unvisited.pop() {
            if let Some(role) = Role::find(catalog, &next.name)?
                && role.id == next
                && !actor.roles.contains(&next.oid)
            {
                // As in PostgreSQL, a superuser's members are not superusers.
                actor.is_superuser |= role.is_superuser && next == *id;
                actor.roles.push(next.oid);
                unvisited.extend(role.member_of);
            }
        }
        Ok(actor)
    }

    pub fn is_member_of(&self, role: &RoleId) -> bool {
        self.roles.contains(&role.oid)
    }

    pub fn acts_for(&self, role: &RoleId) -> bool {
        self.is_superuser || self.is_member_of(role)
    }

    pub fn holds(&self, rights: &Rights) -> Privileges {
        let applies =
            |oid: &Oid| self.roles.iter().any(|role| oid == role || *oid == RoleId::PUBLIC);
        let granted =
            rights.grants.iter().filter(|(to, _)| applies(to)).map(|(_, privileges)| *privileges);
        if self.acts_for(&rights.owner) {
            Privileges::ALL
        } else {
            granted.fold(Privileges::NONE, Privileges::with)
        }
    }
}
