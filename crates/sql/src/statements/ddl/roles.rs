//! Running the statements that change roles, owners and privileges.
//!
//! Only a superuser manages roles, except that anybody may change their own password and variables.
//! Only an object's owner grants privileges on it.

use understudy_values::{Result, SqlError, SqlState};

use super::new_oid;
use super::sequences::sequences_of;
use crate::access::MAX_PASSWORD_BYTES;
use crate::access::{
    ADMINISTRATOR, Object, Rights, Role, RoleId, RoleSettings, all_roles, denied, put,
};
use crate::catalog::{self, Oid};
use crate::context::StatementContext;
use crate::scope::OWN_NAMES;
use crate::syntax::{
    AccessChange, Kind, Name, Password, Privileges, RoleOption, Target, VariableChange,
};
use crate::variables::{join_values, validate_default};

pub async fn change_access(
    context: &mut StatementContext<'_>,
    change: &AccessChange,
) -> Result<()> {
    match change {
        AccessChange::CreateRole { name, options } => {
            must_be_superuser(context, "create roles")?;
            if name == "public"
                || name == "none"
                || name.starts_with("pg_")
                || OWN_NAMES.contains(&&**name)
            {
                return Err(
                    SqlState::new("42939").error(format!("role name \"{name}\" is reserved"))
                );
            } else if Role::find(&context.scope(), name)?.is_some() {
                return Err(
                    SqlState::DUPLICATE_OBJECT.error(format!("role \"{name}\" already exists"))
                );
            }
            let id = RoleId { oid: new_oid(context).await?, name: name.clone() };
            alter_role(
                context,
                Role { id, can_login: false, is_superuser: false, member_of: Vec::new() },
                options,
            )
        }
        AccessChange::AlterRole { name, options } => {
            let role = context.scope().role(name)?;
            if role.id != context.client.identity.role
                || !matches!(options[..], [RoleOption::Password(Some(_))])
            {
                must_be_superuser(context, "alter roles")?;
            }
            alter_role(context, role, options)
        }
        AccessChange::AlterVariables { role, database, change, .. } => {
            alter_variables(context, role.as_deref(), database.as_deref(), change)
        }
        AccessChange::DropRoles { names, if_exists } => {
            must_be_superuser(context, "drop roles")?;
            names.iter().try_for_each(|name| match Role::require(&context.scope(), name) {
                Ok(role) => drop_role(context, &role.id),
                Err(missing) => context.client.fail_or_skip(missing, *if_exists),
            })
        }
        AccessChange::Membership { grant, groups, members } => {
            must_be_superuser(context, "grant or revoke roles")?;
            for member in members {
                let mut member = context.scope().role(member)?;
                groups.iter().try_for_each(|group| {
                    context.scope().set_membership(&mut member, group, *grant)
                })?;
                store_role(context, &member)?;
            }
            Ok(())
        }
        AccessChange::Privileges { grant, privileges, on, roles } => {
            let scope = context.scope();
            let oid = |name: &String| {
                Ok(if name == "public" { RoleId::PUBLIC } else { scope.role(name)?.id.oid })
            };
            let roles: Vec<Oid> = roles.iter().map(oid).collect::<Result<_>>()?;
            let change = |held: Privileges| {
                if *grant { held.with(*privileges) } else { held.without(*privileges) }
            };
            change_rights(context, on, |rights| {
                if !grant && roles.contains(&rights.owner.oid) {
                    return Err(SqlError::unsupported(
                        "revoking privileges from an object's owner",
                    ));
                }
                roles.iter().for_each(|&role| rights.change(role, change));
                Ok(())
            })
        }
        AccessChange::Owner { kind: Kind::Function, of: Target::Relations(names), owner } => {
            let scope = context.scope();
            let in_full = |name: &Name| scope.own_function(name).map(|it| vec![it.schema, it.name]);
            let of = Target::Relations(names.iter().map(in_full).collect::<Result<_>>()?);
            change_owner(context, &of, &scope.new_owner(owner)?)
        }
        AccessChange::Owner { of, owner, .. } => {
            change_owner(context, of, &context.scope().new_owner(owner)?)
        }
    }
}

fn change_owner(context: &mut StatementContext<'_>, target: &Target, owner: &RoleId) -> Result<()> {
    let scope = context.scope();
    change_rights(context, target, |rights| {
        rights.owner = owner.clone();
        Ok(())
    })?;
    let Target::Relations(names) = target else { return Ok(()) };
    for name in names {
        let relation = scope.require(name)?;
        // Otherwise a role could be given what it could not have made.
        if !scope.actor()?.is_superuser {
            scope.as_role(owner.clone()).may_in_schema(&relation.schema, Privileges::CREATE)?;
        }
        if relation.view().is_some() {
            let view = Object::Relation(relation.oid);
            view.date_author(
                context.transaction,
                &scope.identity.role,
                view.authored_since(&scope)?,
            )?;
        }
        // The former owner must not keep the power to reset or drop the table's sequences.
        for sequence in
            sequences_of(context, relation.oid, None)?.iter().filter(|it| !it.is_temporary())
        {
            let object = Object::Relation(sequence.oid);
            object.set_rights(
                context.transaction,
                &Rights { owner: owner.clone(), ..object.rights(&scope)? },
            )?;
        }
    }
    Ok(())
}

fn must_be_superuser(context: &StatementContext<'_>, to: &str) -> Result<()> {
    if context.scope().actor()?.is_superuser {
        Ok(())
    } else {
        Err(denied(format_args!("to {to}")))
    }
}

fn alter_role(
    context: &mut StatementContext<'_>,
    mut role: Role,
    options: &[RoleOption],
) -> Result<()> {
    refuse_predefined(&role.id)?;
    for option in options {
        match option {
            RoleOption::Login(allowed) => role.can_login = *allowed,
            RoleOption::Superuser(is) => role.is_superuser = *is,
            RoleOption::InRole(group) => context.scope().set_membership(&mut role, group, true)?,
            &RoleOption::ConnectionLimit(connection_limit) => {
                let settings = RoleSettings::of(&context.scope(), role.id.oid)?;
                RoleSettings { connection_limit, ..settings }
                    .store(context.transaction, role.id.oid);
            }
            RoleOption::Password(None) => {
                context.transaction.change_catalog(role.id.password_key(), None)
            }
            RoleOption::Password(Some(password)) => {
                put(context.transaction, role.id.password_key(), &verifier_of(password)?);
            }
        }
    }
    match options {
        [RoleOption::Password(_)] if role.id.name != ADMINISTRATOR => Ok(()),
        [RoleOption::ConnectionLimit(_)] => Ok(()),
        _ => store_role(context, &role),
    }
}

/// Without a `role`, it changes the variables of all roles.
fn alter_variables(
    context: &mut StatementContext<'_>,
    role: Option<&str>,
    database: Option<&str>,
    change: &VariableChange,
) -> Result<()> {
    let scope = context.scope();
    let role = role.map_or(Ok(RoleId::PUBLIC), |name| scope.role(name).map(|role| role.id.oid))?;
    if role != context.client.identity.role.oid {
        must_be_superuser(context, "alter the settings of other roles")?;
    }
    let mut settings = RoleSettings::of(&scope, role)?;
    let variables = match database {
        None => &mut settings.variables,
        Some(name) if name == scope.identity.database => &mut settings.variables_in_database,
        Some(name) => return Err(no_database(name)),
    };
    let mut set = |name: &str, value: String| -> Result<()> {
        let name = validate_default(name, &value)?;
        match variables.iter_mut().find(|(other, _)| *other == name) {
            Some((_, old)) => *old = value,
            None => variables.push((name, value)),
        }
        Ok(())
    };
    match change {
        VariableChange::Set { name, values } => set(name, join_values(name, values)?)?,
        VariableChange::SetFromCurrent(name) => set(name, scope.variables.get(name)?.1.to_owned())?,
        VariableChange::Reset(Some(name)) => {
            if !name.contains('.') {
                scope.variables.get(name)?;
            }
            variables.retain(|(other, _)| !other.eq_ignore_ascii_case(name));
        }
        VariableChange::Reset(None) => variables.clear(),
    }
    settings.store(context.transaction, role);
    Ok(())
}

fn store_role(context: &mut StatementContext<'_>, role: &Role) -> Result<()> {
    refuse_predefined(&role.id)?;
    if role.id.name == ADMINISTRATOR {
        return Err(SqlError::unsupported(format!("changing the role {ADMINISTRATOR}"))
            .with_hint("Its password is in the file `password` among the credentials."));
    }
    role.date_memberships(context.transaction)?;
    put(context.transaction, Role::key(&role.id.name), role);
    Ok(())
}

fn refuse_predefined(id: &RoleId) -> Result<()> {
    match id.name.starts_with("pg_") {
        true => Err(SqlState::new("42939").error(format!("role name \"{}\" is reserved", id.name))),
        false => Ok(()),
    }
}

fn drop_role(context: &mut StatementContext<'_>, id: &RoleId) -> Result<()> {
    refuse_predefined(id)?;
    if *id == context.client.identity.role || id.name == ADMINISTRATOR {
        return Err(SqlState::new("55006")
            .error(format!("role \"{}\" is in use, and cannot be dropped", id.name)));
    }
    let catalog = context.transaction.catalog().clone();
    catalog.rely_on_all("rights/");
    for (_, entry) in catalog.scan("rights/") {
        let Rights { owner, grants } = catalog::decode(&entry.value)?;
        if owner == *id || grants.iter().any(|(to, _)| *to == id.oid) {
            let message =
                format!("role \"{}\" cannot be dropped because some objects depend on it", id.name);
            return Err(SqlState::DEPENDENT_OBJECTS_STILL_EXIST
                .error(message)
                .with_hint("Revoke its privileges, and drop or give away what it owns."));
        }
    }
    catalog.rely_on_all("role/");
    for mut member in all_roles(&catalog)?.into_iter().filter(|role| role.member_of.contains(id)) {
        member.member_of.retain(|group| group != id);
        store_role(context, &member)?;
    }
    context.transaction.change_catalog(Role::key(&id.name), None);
    catalog::forget_dates(context.transaction, &Role::key(&id.name));
    context.transaction.change_catalog(id.password_key(), None);
    RoleSettings::default().store(context.transaction, id.oid);
    Ok(())
}

fn change_rights(
    context: &mut StatementContext<'_>,
    target: &Target,
    change: impl Fn(&mut Rights) -> Result<()>,
) -> Result<()> {
    let scope = context.scope();
    let mut apply = |object: Object, what: String| {
        understudy_values::checkpoint()?;
        scope.must_own(object, &what)?;
        let mut rights = object.rights(&scope)?;
        change(&mut rights).and_then(|()| object.set_rights(context.transaction, &rights))
    };
    let relations = match target {
        Target::Database(name) if *name == scope.identity.database => {
            return apply(Object::Database, format!("database {name}"));
        }
        Target::Database(name) => return Err(no_database(name)),
        Target::Schemas(names) => {
            scope.require_schemas(names)?;
            return names
                .iter()
                .try_for_each(|name| apply(Object::Schema(name), format!("schema {name}")));
        }
        Target::Relations(names) => {
            names.iter().map(|name| scope.require(name)).collect::<Result<Vec<_>>>()?
        }
        Target::Sequences(names) => {
            let sequence = |name: &Name| {
                scope.require(name).and_then(|it| it.expect_kind(Kind::Sequence).map(|()| it))
            };
            names.iter().map(sequence).collect::<Result<_>>()?
        }
        Target::AllIn(schemas) | Target::AllSequencesIn(schemas) => {
            let wants_sequences = matches!(target, Target::AllSequencesIn(_));
            scope.require_schemas(schemas)?;
            schemas.iter().for_each(|schema| catalog::rely_on_members(&scope.catalog, schema));
            let all = catalog::relations(&scope.catalog)?.into_iter();
            all.filter(|relation| {
                schemas.contains(&relation.schema)
                    && relation.function().is_none()
                    && relation.sequence().is_some() == wants_sequences
            })
            .collect()
        }
    };
    relations.iter().try_for_each(|relation| match relation.is_temporary() {
        true => Err(SqlError::unsupported("changing the rights of a temporary relation")),
        false => {
            apply(Object::Relation(relation.oid), format!("{} {}", relation.kind(), relation.name))
        }
    })
}

fn no_database(name: &str) -> SqlError {
    SqlState::INVALID_CATALOG_NAME.error(format!("database \"{name}\" does not exist"))
}

/// A client may send a verifier in place of the password, as `\password` in psql does.
fn verifier_of(Password(text): &Password) -> Result<String> {
    if text.len() > MAX_PASSWORD_BYTES {
        let message = format!("a password can have at most {MAX_PASSWORD_BYTES} bytes");
        Err(SqlState::PROGRAM_LIMIT_EXCEEDED.error(message))
    } else if text.starts_with("SCRAM-SHA-256$4096:") {
        Ok(text.clone())
    } else if text.starts_with("SCRAM-SHA-256$") || (text.starts_with("md5") && text.len() == 35) {
        Err(SqlError::unsupported("a password hashed by anything but 4096 rounds of SCRAM-SHA-256"))
    } else if text.is_empty() {
        Err(SqlState::INVALID_PARAMETER_VALUE.error("a password cannot be empty"))
    } else {
        Ok(postgres_protocol::password::scram_sha_256(text.as_bytes()))
    }
}
