//! Running the statements that change roles and their members.
//!
//! A superuser manages all roles. `CREATEROLE` manages those that lead to no superuser, and an
//! admin option the members of one group. Anybody may change their own password and variables.

use understudy_catalog as catalog;
use understudy_catalog::access::{
    ADMINISTRATOR, Actor, MAX_PASSWORD_BYTES, Role, RoleId, RoleSettings, RowSecurity, all_roles,
    denied, put,
};
use understudy_compiler::scope::{OWN_NAMES, Scope};
use understudy_rows::Value;
use understudy_syntax::variables::{join_values, validate_default};
use understudy_syntax::{
    AccessChange, Name, Password, RoleOption, Target, VariableChange, invalid_grant,
};
use understudy_values::{Format, Result, SqlError, SqlState, SqlType, decode_value};

use super::grants::{change_privileges, no_database};
use super::new_oid;
use super::owners::{all_rights, change_owner, drop_owned, reassign_owned};
use super::policies::change_policy;
use crate::context::StatementContext;

pub async fn change_access(
    context: &mut StatementContext<'_>,
    change: &AccessChange,
) -> Result<()> {
    match change {
        AccessChange::CreateRole { name, options } => {
            must_manage(&context.scope(), None, "create roles")?;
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
            alter_role(context, Role::new(id), options)
        }
        AccessChange::AlterRole { name, options } => {
            let role = context.scope().role(name)?;
            if role.id != context.client.identity.role
                || !matches!(options[..], [RoleOption::Password(Some(_))])
            {
                must_manage(&context.scope(), Some(&role.id), "alter this role")?;
            }
            alter_role(context, role, options)
        }
        AccessChange::AlterVariables { role, database, change, .. } => {
            alter_variables(context, role.as_deref(), database.as_deref(), change)
        }
        AccessChange::DropRoles { names, if_exists } => {
            must_manage(&context.scope(), None, "drop roles")?;
            names.iter().try_for_each(|name| match Role::require(&context.scope(), name) {
                Ok(role) => drop_role(context, &role.id),
                Err(missing) => context.client.fail_or_skip(missing, *if_exists),
            })
        }
        AccessChange::Membership { grant, option, groups, members } => {
            for member in members {
                let scope = context.scope();
                let mut member = scope.role(member)?;
                for group in groups {
                    set_membership(&scope, &mut member, group, *grant, *option)?;
                }
                store_role(context, &member)?;
            }
            Ok(())
        }
        AccessChange::Privileges(granting) => change_privileges(context, granting),
        AccessChange::ReassignOwned { roles, owner } => reassign_owned(context, roles, owner),
        AccessChange::DropOwned { roles, cascade } => drop_owned(context, roles, *cascade).await,
        AccessChange::Policy(change) => change_policy(context, change).await,
        AccessChange::Owner { kind, of: Target::Relations(names), owner } if kind.is_routine() => {
            let scope = context.scope();
            let in_full =
                |name: &Name| scope.own_routine(*kind, name).map(|it| vec![it.schema, it.name]);
            let of = Target::Relations(names.iter().map(in_full).collect::<Result<_>>()?);
            change_owner(context, &of, &scope.new_owner(owner)?)
        }
        AccessChange::Owner { of, owner, .. } => {
            change_owner(context, of, &context.scope().new_owner(owner)?)
        }
    }
}

/// Fails unless the user may manage roles, and this one if it exists already.
fn must_manage(scope: &Scope, role: Option<&RoleId>, to: &str) -> Result<()> {
    let (actor, other) = (scope.actor()?, role.map(|id| Actor::of(scope, id)).transpose()?);
    let is_special = other.is_some_and(|it| it.reaches_superuser)
        || role.is_some_and(|it| it.name.starts_with("pg_"));
    match actor.is_superuser || (actor.powers.creates_roles && !is_special) {
        true => Ok(()),
        false => Err(denied(format_args!("to {to}"))),
    }
}

/// `grant` and `option` are as in [`AccessChange::Membership`].
fn set_membership(
    scope: &Scope,
    member: &mut Role,
    group: &str,
    grant: bool,
    option: bool,
) -> Result<()> {
    let group = scope.role(group)?.id;
    let of_group = Actor::of(scope, &group)?;
    if of_group.reaches_superuser || !scope.actor()?.powers.administers.contains(&group.oid) {
        must_manage(scope, Some(&group), &format!("grant or revoke role \"{}\"", group.name))?;
    }
    if grant && of_group.is_member_of(&member.id) {
        let (group, member) = (&group.name, &member.id.name);
        return Err(invalid_grant(format!("role \"{group}\" is a member of role \"{member}\"")));
    }
    if option || !grant {
        member.powers.administers.retain(|&other| other != group.oid);
        member.powers.administers.extend(grant.then_some(group.oid));
    }
    if grant || !option {
        member.member_of.retain(|other| *other != group);
        member.member_of.extend(grant.then_some(group));
    }
    Ok(())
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
            RoleOption::Superuser(true) | RoleOption::BypassesPolicies(true)
                if !context.scope().actor()?.is_superuser =>
            {
                return Err(denied("to give a role SUPERUSER or BYPASSRLS"));
            }
            RoleOption::BypassesPolicies(false)
                if role.powers.bypasses_policies && !context.scope().actor()?.is_superuser =>
            {
                return Err(denied("to take BYPASSRLS from a role"));
            }
            RoleOption::Superuser(is) => role.is_superuser = *is,
            RoleOption::BypassesPolicies(does) => role.powers.bypasses_policies = *does,
            RoleOption::CreatesRoles(does) => role.powers.creates_roles = *does,
            RoleOption::ValidUntil(time) => {
                let time = decode_value(
                    Some(time.as_bytes()),
                    SqlType::TimestampTz,
                    Format::Text,
                    context.evaluation,
                )?;
                let valid_until = if let Value::Integer(time) = time { Some(time) } else { None };
                let settings = RoleSettings::of(&context.scope(), role.id.oid)?;
                RoleSettings { valid_until, ..settings }.store(context.transaction, role.id.oid);
            }
            RoleOption::InRole(group) => {
                set_membership(&context.scope(), &mut role, group, true, false)?
            }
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
    let role = role.map(|name| scope.role(name).map(|role| role.id)).transpose()?;
    // The settings of all roles are the administrator's too.
    let affected = role.clone().unwrap_or_else(RoleId::administrator);
    if affected != scope.identity.role {
        must_manage(&scope, Some(&affected), "alter the settings of other roles")?;
    }
    let role = role.map_or(RoleId::PUBLIC, |role| role.oid);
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
    must_manage(&context.scope(), Some(id), "drop this role")?;
    let own = &context.client.identity;
    if [&own.role, &own.session, &own.login].contains(&id) || id.name == ADMINISTRATOR {
        return Err(SqlState::new("55006")
            .error(format!("role \"{}\" is in use, and cannot be dropped", id.name)));
    }
    let catalog = context.transaction.catalog().clone();
    let mut policies = RowSecurity::all(&catalog)?.into_iter().flat_map(|(_, it)| it.policies);
    let mut rights = all_rights(&catalog)?.into_iter().map(|(_, rights)| rights);
    if rights.any(|it| it.owner == *id || it.grants.iter().any(|grant| grant.to == id.oid))
        || policies.any(|policy| policy.roles.contains(&id.oid))
    {
        let message =
            format!("role \"{}\" cannot be dropped because some objects depend on it", id.name);
        return Err(SqlState::DEPENDENT_OBJECTS_STILL_EXIST
            .error(message)
            .with_hint("Use REASSIGN OWNED to keep what it owns, and then DROP OWNED."));
    }
    catalog.rely_on_all("role/");
    for mut member in all_roles(&catalog)?.into_iter().filter(|role| role.member_of.contains(id)) {
        member.member_of.retain(|group| group != id);
        member.powers.administers.retain(|&group| group != id.oid);
        store_role(context, &member)?;
    }
    context.transaction.change_catalog(Role::key(&id.name), None);
    catalog::forget_dates(context.transaction, &Role::key(&id.name));
    context.transaction.change_catalog(id.password_key(), None);
    RoleSettings::default().store(context.transaction, id.oid);
    Ok(())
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
