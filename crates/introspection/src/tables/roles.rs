//! The catalogs of roles, of their default privileges, and of policies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use understudy_values::SqlType::{Bool, Int4, Letter, Name, Oid, Text, TimestampTz};

use super::Tables;
use super::server::DATABASE;
use super::views::shown_time;
use crate::directory::{following, hashed_oid};
use crate::inventory::Class;
use crate::{Grant, Inventory, Key, Part, Policy, Role, SystemTable, Table};

pub fn tables() -> Tables {
    let (masked, verifier) =
        (|_: &Role| Some("********".to_owned()), |it: &Role| it.verifier.clone());
    vec![
        roles("pg_roles", masked)
            .column("rolconfig", Text.array(), |(_, set)| set.clone())
            .finish(),
        roles("pg_authid", verifier).finish(),
        users("pg_user", masked),
        users("pg_shadow", verifier),
        role_variables(),
        memberships(),
        default_privileges(),
        policies(),
        named_policies(),
    ]
}

type Password = fn(&Role) -> Option<String>;

/// Each role, with the variables that it has in every database.
fn configured_roles(all: &Inventory) -> Vec<(Role, Option<Vec<String>>)> {
    // A dump finds the names of a policy's roles in `pg_roles`.
    let (access, named) = (all.access(), all.unless_failed(all.describer.roles_in_policies()));
    let everywhere = access.variables.iter().filter(|set| !set.in_database);
    let mut by_role: BTreeMap<_, _> =
        everywhere.map(|set| (set.role, set.assignments.clone())).collect();
    access
        .roles
        .iter()
        .filter(|role| role.is_listed || named.iter().flatten().any(|&oid| oid == role.oid))
        .map(|role| (role.clone(), by_role.remove(&role.oid)))
        .collect()
}

fn role_variables() -> Arc<dyn SystemTable> {
    Table::new("pg_db_role_setting", |all| all.access().variables.clone())
        .column("setdatabase", Oid, |set| if set.in_database { DATABASE } else { 0 })
        .column("setrole", Oid, |set| set.role)
        .column("setconfig", Text.array(), |set| set.assignments.clone())
        .finish()
}

fn roles(name: &'static str, password: Password) -> Table<(Role, Option<Vec<String>>)> {
    Table::new(name, |all| configured_roles(all))
        .column("oid", Oid, |(role, _)| role.oid)
        .column("rolname", Name, |(role, _)| role.name.clone())
        .column("rolsuper", Bool, |(role, _)| role.is_superuser)
        .column("rolcreaterole", Bool, |(role, _)| role.is_superuser || role.creates_roles)
        .column("rolcanlogin", Bool, |(role, _)| role.can_login)
        .fixed("rolinherit", Bool, true)
        .fixed("rolcreatedb rolreplication", Bool, false)
        .column("rolbypassrls", Bool, |(role, _)| role.bypasses_policies)
        .column("rolconnlimit", Int4, |(role, _)| role.connection_limit.map_or(-1, i64::from))
        .column("rolpassword", Text, move |(role, _)| password(role))
        .column("rolvaliduntil", TimestampTz, |(role, _)| role.valid_until.map(shown_time))
}

fn memberships() -> Arc<dyn SystemTable> {
    let pairs = |role: &Role| Vec::from_iter(role.member_of.iter().map(|group| (*group, role.oid)));
    Table::new("pg_auth_members", move |all| all.access().roles.iter().flat_map(pairs).collect())
        .column("roleid", Oid, |((group, _), _)| *group)
        .column("member", Oid, |(_, member)| *member)
        .fixed("grantor", Oid, Role::OWNER)
        .column("admin_option", Bool, |((_, administers), _)| *administers)
        .finish()
}

fn users(name: &'static str, password: Password) -> Arc<dyn SystemTable> {
    Table::new(name, |all| {
        Vec::from_iter(configured_roles(all).into_iter().filter(|(role, _)| role.can_login))
    })
    .column("usename", Name, |(role, _)| role.name.clone())
    .column("usesysid", Oid, |(role, _)| role.oid)
    .column("usesuper", Bool, |(role, _)| role.is_superuser)
    .fixed("usecreatedb userepl", Bool, false)
    .column("usebypassrls", Bool, |(role, _)| role.bypasses_policies)
    .column("passwd", Text, move |(role, _)| password(role))
    .column("valuntil", TimestampTz, |(role, _)| role.valid_until.map(shown_time))
    .column("useconfig", Text.array(), |(_, variables)| variables.clone())
    .finish()
}

fn default_privileges() -> Arc<dyn SystemTable> {
    Table::new("pg_default_acl", |all| {
        let (mut rows, mut taken) = (Vec::new(), BTreeSet::new());
        for it in &all.access().defaults {
            let mut oid = hashed_oid(&format!("{} defaults {} {}", it.role, it.kind, it.schema));
            while !taken.insert(oid) {
                oid = following(oid);
            }
            rows.push((oid, all.schema_oid(&it.schema), it.clone()));
        }
        rows
    })
    .column("oid", Oid, |(oid, ..)| *oid)
    .column("defaclrole", Oid, |(.., it)| it.role)
    .column("defaclnamespace", Oid, |(_, schema, _)| *schema)
    .column("defaclobjtype", Letter, |(.., it)| it.kind.to_string())
    .column("defaclacl", Text.array(), |(.., it)| Vec::from_iter(it.grants.iter().map(Grant::item)))
    .finish()
}

struct TablePolicy {
    oid: crate::Oid,
    table: Arc<Class>,
    policy: Policy,
    role_names: Vec<String>,
}

fn all_policies(all: &Arc<Inventory>) -> Vec<TablePolicy> {
    let name = |oid: &crate::Oid| {
        let role = all.access().roles.iter().find(|role| role.oid == *oid);
        role.map_or("public", |role| &role.name).to_owned()
    };
    let mut rows = Vec::new();
    for table in all.classes_of(|heading| heading.has(Part::Policy)) {
        for (&oid, policy) in table.policy_oids.iter().zip(&table.row_security.policies) {
            let mut role_names = Vec::from_iter(policy.roles.iter().map(name));
            role_names.sort();
            rows.push(TablePolicy {
                oid,
                table: table.clone(),
                policy: policy.clone(),
                role_names,
            });
        }
    }
    rows
}

fn policies() -> Arc<dyn SystemTable> {
    Table::new("pg_policy", all_policies)
        .column("oid", Oid, |it| it.oid)
        .key(Key::Oid)
        .column("polname", Name, |it| it.policy.name.clone())
        .column("polrelid", Oid, |it| it.table.oid)
        .key(Key::Oid)
        .column("polcmd", Letter, |it| match it.policy.command {
            "SELECT" => "r",
            "INSERT" => "a",
            "UPDATE" => "w",
            "DELETE" => "d",
            _ => "*",
        })
        .column("polpermissive", Bool, |it| it.policy.is_permissive)
        .column("polroles", Oid.array(), |it| it.policy.roles.clone())
        .column("polqual", Text, |it| it.policy.using.clone())
        .column("polwithcheck", Text, |it| it.policy.check.clone())
        .finish()
}

fn named_policies() -> Arc<dyn SystemTable> {
    Table::new("pg_policies", all_policies)
        .column("schemaname", Name, |it| it.table.schema.clone())
        .key(Key::Schema)
        .column("tablename", Name, |it| it.table.name.clone())
        .key(Key::Name)
        .column("policyname", Name, |it| it.policy.name.clone())
        .column("permissive", Text, |it| {
            if it.policy.is_permissive { "PERMISSIVE" } else { "RESTRICTIVE" }
        })
        .column("roles", Name.array(), |it| it.role_names.clone())
        .column("cmd", Text, |it| it.policy.command)
        .column("qual", Text, |it| it.policy.using.clone())
        .column("with_check", Text, |it| it.policy.check.clone())
        .finish()
}
