//! Roles and rights as `pg_catalog` shows them. The transaction is not taken to rely on them.

use understudy_introspection::{self as shown, Access, acl_item};
use understudy_transaction::Catalog;
use understudy_values::Result;

use super::rights::{Object, Rights};
use super::roles::{Actor, Role, RoleId, all_roles};
use super::settings::RoleSettings;
use crate::catalog::{self, BUILT_IN_SCHEMAS, Relation};
use crate::syntax::Privileges;

/// What `user` may do, and who owns what.
pub fn shown_access(catalog: &Catalog, user: &RoleId, relations: &[Relation]) -> Result<Access> {
    let actor = Actor::of(catalog, user)?;
    let roles = all_roles(catalog)?;
    let names: foldhash::HashMap<_, _> =
        roles.iter().map(|role| (role.id.oid, role.id.name.clone())).collect();
    let acl = |rights: &Rights, kind| {
        let item = |name, held: Privileges| acl_item(name, &held.names(kind), &rights.owner.name);
        let others = rights.grants.iter().filter(|(role, _)| *role != rights.owner.oid);
        let others = others.filter_map(|(role, held)| {
            Some(item(if *role == RoleId::PUBLIC { "" } else { names.get(role)? }, *held))
        });
        let own = item(&rights.owner.name, Privileges::ALL);
        (!rights.grants.is_empty()).then(|| [own].into_iter().chain(others).collect())
    };
    let object_access = |object: Object, kind| {
        object.rights(catalog).map(|rights| shown::ObjectAccess {
            acl: acl(&rights, kind),
            owner: rights.owner.oid.0,
            privileges: actor.holds(&rights).names(kind),
        })
    };
    let mut variables = Vec::new();
    let mut settings_of = |role| -> Result<_> {
        let settings = RoleSettings::of(catalog, role)?;
        for (in_database, set) in
            [(false, &settings.variables), (true, &settings.variables_in_database)]
        {
            let assignments = set.iter().map(|(name, value)| format!("{name}={value}")).collect();
            let shown = shown::RoleVariables { role: role.0, in_database, assignments };
            variables.extend((!set.is_empty()).then_some(shown));
        }
        Ok(settings)
    };
    settings_of(RoleId::PUBLIC)?;
    let role = |Role { id, can_login, is_superuser, member_of }| {
        Ok(shown::Role {
            connection_limit: settings_of(id.oid)?.connection_limit,
            oid: id.oid.0,
            name: id.name,
            can_login,
            is_superuser,
            member_of: member_of.iter().map(|group| group.oid.0).collect(),
        })
    };
    let database = object_access(Object::Database, Privileges::OF_DATABASE)?;
    let mut access = Access {
        roles: roles.into_iter().map(role).collect::<Result<_>>()?,
        variables,
        database: database.privileges,
        database_acl: database.acl,
        ..Access::default()
    };
    let created = catalog::schemas(catalog)?.into_iter().map(|(name, _)| name);
    for schema in created.chain(BUILT_IN_SCHEMAS.map(str::to_owned)) {
        access.schemas.insert(
            schema.clone(),
            object_access(Object::Schema(&schema), Privileges::OF_SCHEMAS)?,
        );
    }
    for relation in relations {
        let object_access = match relation.is_temporary() {
            true => shown::ObjectAccess {
                owner: user.oid.0,
                acl: None,
                privileges: Privileges::ALL.names(Privileges::OF_TABLES),
            },
            false if relation.sequence().is_some() => {
                object_access(Object::Relation(relation.oid), Privileges::OF_SEQUENCES)?
            }
            false => object_access(Object::Relation(relation.oid), Privileges::OF_TABLES)?,
        };
        access.relations.insert(relation.oid.0, object_access);
    }
    Ok(access)
}
