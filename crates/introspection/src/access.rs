//! What the SQL layer tells this crate of roles, owners, privileges and policies.

use std::collections::BTreeMap;

use crate::{Deferred, Oid};

/// A user or a group.
#[derive(Clone)]
pub struct Role {
    pub oid: Oid,
    pub name: String,
    /// Whether `pg_roles` has it.
    pub is_listed: bool,
    pub can_login: bool,
    pub is_superuser: bool,
    pub creates_roles: bool,
    pub bypasses_policies: bool,
    /// Each group, and whether it has the admin option for that.
    pub member_of: Vec<(Oid, bool)>,
    pub connection_limit: Option<u32>,
    pub valid_until: Option<i64>,
    /// That of its password. It is absent unless a superuser is looking.
    pub verifier: Option<String>,
}

impl Role {
    /// The oid of the role that owns whatever no other does.
    pub const OWNER: Oid = 10;
}

/// The variables that `ALTER ROLE .. SET` has given to a role.
#[derive(Clone)]
pub struct RoleVariables {
    /// Zero stands for all roles.
    pub role: Oid,
    /// Whether they were set for the database by name.
    pub in_database: bool,
    /// Each is `name=value`.
    pub assignments: Vec<String>,
}

/// The roles, and who may do what with the database and its schemas.
#[derive(Default)]
pub struct Access {
    /// Every role, starting with [`Role::OWNER`].
    pub roles: Vec<Role>,
    pub variables: Vec<RoleVariables>,
    pub database: ObjectAccess,
    /// By name. Temporary schemas are left out.
    pub schemas: BTreeMap<String, ObjectAccess>,
    pub defaults: Vec<DefaultPrivileges>,
}

/// A privilege's name, and whether it comes with the option to grant it.
pub type Privilege = (&'static str, bool);

/// What privileges can be held on.
#[derive(Clone, Copy)]
pub enum Subject<'n> {
    Database,
    Schema(&'n str),
    Relation(Oid),
    /// With no name, any of the relation's columns.
    Column(Oid, Option<&'n str>),
    Role(Oid),
}

/// The owner of a schema or a relation, and the privileges on it.
#[derive(Clone, Default)]
pub struct ObjectAccess {
    pub owner: Oid,
    /// Those of the user, on the whole of it or on any column.
    pub privileges: Vec<&'static str>,
    /// The columns on which the user has none.
    pub unusable_columns: Vec<String>,
    /// Everybody's, starting with the owner's own.
    pub grants: Vec<Grant>,
}

/// One item of an access control list.
#[derive(Clone)]
pub struct Grant {
    /// Empty for `PUBLIC`.
    pub grantee: String,
    pub grantor: String,
    pub column: Option<String>,
    pub privileges: Vec<Privilege>,
}

/// What `ALTER DEFAULT PRIVILEGES` has set for one kind of a role's objects.
#[derive(Clone)]
pub struct DefaultPrivileges {
    pub role: Oid,
    /// Empty for all.
    pub schema: String,
    pub kind: char,
    pub grants: Vec<Grant>,
}

#[derive(Clone, Default)]
pub struct RowSecurity {
    pub is_enabled: bool,
    pub is_forced: bool,
    pub binds_user: bool,
    pub policies: Vec<Policy>,
}

#[derive(Clone)]
pub struct Policy {
    pub name: String,
    pub is_permissive: bool,
    /// Such as `SELECT` or `ALL`.
    pub command: &'static str,
    /// Zero stands for `PUBLIC`.
    pub roles: Vec<Oid>,
    pub using: Option<Deferred>,
    pub check: Option<Deferred>,
}

impl ObjectAccess {
    /// The access control list of a column or of the whole object, unless nothing was granted.
    pub(crate) fn acl(&self, column: Option<&str>) -> Option<Vec<String>> {
        let grants = self.grants.iter().filter(|grant| grant.column.as_deref() == column);
        let items = Vec::from_iter(grants.map(Grant::item));
        (items.len() > usize::from(column.is_none())).then_some(items)
    }
}
