//! Running the statements that change roles, owners and privileges.
//!
//! Only a superuser manages roles, except that anybody may change their own password and variables. Only an object's owner
//! grants privileges on it.

use understudy_dialect::{Result, SqlError, SqlState};

use super::{
    ADMINISTRATOR, Actor, Object, Privileges, Rights, Role, RoleId, RoleSettings, all_roles, denied, put,
};
use crate::catalog::{self, BUILT_IN_SCHEMAS, Oid, Scope};
use crate::syntax::{AccessChange, Kind, Name, Password, RoleOption, Target, VariableChange};
use crate::variables::{join_values, validate_default};
use crate::work::Work;

const OWN_NAMES: [&str; 3] = ["current_user", "current_role", "session_user"];

impl Work<'_> {
    pub async fn change_access(&mut self, change: &AccessChange) -> Result<()> {
        match change {
            AccessChange::CreateRole { name, options } => {
                self.must_be_superuser("create roles")?;
                if name == "public"
                    || name == "none"
                    || name.starts_with("pg_")
                    || OWN_NAMES.contains(&&**name)
                {
                    return Err(SqlState::new("42939").error(format!("role name \"{name}\" is reserved")));
                } else if Role::find(&self.scope(), name)?.is_some() {
                    return Err(SqlState::DUPLICATE_OBJECT.error(format!("role \"{name}\" already exists")));
                }
                let id = RoleId { oid: self.new_oid().await?, name: name.clone() };
                self.alter_role(
                    Role { id, can_login: false, is_superuser: false, member_of: Vec::new() },
                    options,
                )
            }
            AccessChange::AlterRole { name, options } => {
                let role = self.scope().role(name)?;
                if role.id != self.client.identity.role
                    || !matches!(options[..], [RoleOption::Password(Some(_))])
                {
                    self.must_be_superuser("alter roles")?;
                }
                self.alter_role(role, options)
            }
            AccessChange::AlterVariables { role, database, change, .. } => {
                self.alter_variables(role.as_deref(), database.as_deref(), change)
            }
            AccessChange::DropRoles { names, if_exists } => {
                self.must_be_superuser("drop roles")?;
                names.iter().try_for_each(|name| match Role::require(&self.scope(), name) {
                    Ok(role) => self.drop_role(&role.id),
                    Err(missing) => self.client.excuse(missing, *if_exists),
                })
            }
            AccessChange::Membership { grant, groups, members } => {
                self.must_be_superuser("grant or revoke roles")?;
                for member in members {
                    let mut member = self.scope().role(member)?;
                    groups
                        .iter()
                        .try_for_each(|group| self.scope().set_membership(&mut member, group, *grant))?;
                    self.store_role(&member)?;
                }
                Ok(())
            }
            AccessChange::Privileges { grant, privileges, on, roles } => {
                let scope = self.scope();
                let oid = |name: &String| {
                    Ok(if name == "public" { RoleId::PUBLIC } else { scope.role(name)?.id.oid })
                };
                let roles: Vec<Oid> = roles.iter().map(oid).collect::<Result<_>>()?;
                let change = |held: Privileges| {
                    if *grant { held.with(*privileges) } else { held.without(*privileges) }
                };
                self.change_rights(on, |rights| {
                    if !grant && roles.contains(&rights.owner.oid) {
                        return Err(SqlError::unsupported("revoking privileges from an object's owner"));
                    }
                    roles.iter().for_each(|&role| rights.change(role, change));
                    Ok(())
                })
            }
            AccessChange::Owner { of, owner, .. } => self.change_owner(of, &self.scope().new_owner(owner)?),
        }
    }

    fn change_owner(&mut self, target: &Target, owner: &RoleId) -> Result<()> {
        let scope = self.scope();
        self.change_rights(target, |rights| {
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
            // The former owner must not keep the power to reset or drop the table's sequences.
            for sequence in self.sequences_of(relation.oid, None)?.iter().filter(|it| !it.is_temporary()) {
                let object = Object::Relation(sequence.oid);
                object
                    .set_rights(self.transaction, &Rights { owner: owner.clone(), ..object.rights(&scope)? });
            }
        }
        Ok(())
    }

    fn must_be_superuser(&self, to: &str) -> Result<()> {
        if self.scope().actor()?.is_superuser { Ok(()) } else { Err(denied(format_args!("to {to}"))) }
    }

    fn alter_role(&mut self, mut role: Role, options: &[RoleOption]) -> Result<()> {
        for option in options {
            match option {
                RoleOption::Login(allowed) => role.can_login = *allowed,
                RoleOption::Superuser(is) => role.is_superuser = *is,
                RoleOption::InRole(group) => self.scope().set_membership(&mut role, group, true)?,
                &RoleOption::ConnectionLimit(connection_limit) => {
                    let settings = RoleSettings::of(&self.scope(), role.id.oid)?;
                    RoleSettings { connection_limit, ..settings }.store(self.transaction, role.id.oid);
                }
                RoleOption::Password(None) => self.transaction.change_catalog(role.id.password_key(), None),
                RoleOption::Password(Some(password)) => {
                    put(self.transaction, role.id.password_key(), &verifier_of(password)?);
                }
            }
        }
        match options {
            [RoleOption::Password(_)] if role.id.name != ADMINISTRATOR => Ok(()),
            [RoleOption::ConnectionLimit(_)] => Ok(()),
            _ => self.store_role(&role),
        }
    }

    /// Without a `role`, it changes the variables of all roles.
    fn alter_variables(
        &mut self,
        role: Option<&str>,
        database: Option<&str>,
        change: &VariableChange,
    ) -> Result<()> {
        let scope = self.scope();
        let role = role.map_or(Ok(RoleId::PUBLIC), |name| scope.role(name).map(|role| role.id.oid))?;
        if role != self.client.identity.role.oid {
            self.must_be_superuser("alter the settings of other roles")?;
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
        settings.store(self.transaction, role);
        Ok(())
    }

    fn store_role(&mut self, role: &Role) -> Result<()> {
        if role.id.name == ADMINISTRATOR {
            return Err(SqlError::unsupported(format!("changing the role {ADMINISTRATOR}"))
                .with_hint("Its password is in the file `password` among the credentials."));
        }
        put(self.transaction, Role::key(&role.id.name), role);
        Ok(())
    }

    fn drop_role(&mut self, id: &RoleId) -> Result<()> {
        if *id == self.client.identity.role || id.name == ADMINISTRATOR {
            return Err(SqlState::new("55006")
                .error(format!("role \"{}\" is in use, and cannot be dropped", id.name)));
        }
        let catalog = self.transaction.catalog().clone();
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
        for mut member in all_roles(&catalog)?.into_iter().filter(|role| role.member_of.contains(id)) {
            member.member_of.retain(|group| group != id);
            self.store_role(&member)?;
        }
        self.transaction.change_catalog(Role::key(&id.name), None);
        self.transaction.change_catalog(id.password_key(), None);
        RoleSettings::default().store(self.transaction, id.oid);
        Ok(())
    }

    fn change_rights(&mut self, target: &Target, change: impl Fn(&mut Rights) -> Result<()>) -> Result<()> {
        let scope = self.scope();
        let mut apply = |object: Object, what: String| {
            understudy_dialect::checkpoint()?;
            scope.must_own(object, &what)?;
            let mut rights = object.rights(&scope)?;
            change(&mut rights).map(|()| object.set_rights(self.transaction, &rights))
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
                let all = catalog::relations(&scope.catalog)?.into_iter();
                all.filter(|relation| {
                    schemas.contains(&relation.schema) && relation.sequence().is_some() == wants_sequences
                })
                .collect()
            }
        };
        relations.iter().try_for_each(|relation| match relation.is_temporary() {
            true => Err(SqlError::unsupported("changing the rights of a temporary relation")),
            false => apply(Object::Relation(relation.oid), format!("{} {}", relation.kind(), relation.name)),
        })
    }
}

impl Scope {
    fn role(&self, name: &str) -> Result<Role> {
        if !OWN_NAMES.contains(&name) {
            return Role::require(self, name);
        }
        let own = Role::require(self, &self.identity.role.name)?;
        if own.id == self.identity.role { Ok(own) } else { Err(denied("to a role that has been dropped")) }
    }

    /// A view reads with its owner's privileges, so nothing may be given to a role that the giver cannot act for.
    pub fn new_owner(&self, name: &str) -> Result<RoleId> {
        let owner = self.role(name)?.id;
        if self.actor()?.acts_for(&owner) {
            Ok(owner)
        } else {
            Err(denied(format_args!("to act for role {name}")))
        }
    }

    fn set_membership(&self, member: &mut Role, group: &str, is_member: bool) -> Result<()> {
        let group = self.role(group)?.id;
        if is_member && Actor::of(self, &group)?.is_member_of(&member.id) {
            let message = format!("role \"{}\" is a member of role \"{}\"", group.name, member.id.name);
            return Err(SqlState::new("0LP01").error(message));
        }
        member.member_of.retain(|other| *other != group);
        member.member_of.extend(is_member.then_some(group));
        Ok(())
    }

    fn require_schemas(&self, names: &[String]) -> Result<()> {
        names.iter().try_for_each(|name| match name.as_str() {
            "public" => Ok(()),
            _ if BUILT_IN_SCHEMAS.contains(&&**name) => Err(denied(format_args!("for schema {name}"))),
            _ => self.schema_oid(name).map(drop),
        })
    }
}

fn no_database(name: &str) -> SqlError {
    SqlState::INVALID_CATALOG_NAME.error(format!("database \"{name}\" does not exist"))
}

/// A client may send a verifier in place of the password, as `\password` in psql does.
fn verifier_of(Password(text): &Password) -> Result<String> {
    if text.starts_with("SCRAM-SHA-256$4096:") {
        Ok(text.clone())
    } else if text.starts_with("SCRAM-SHA-256$") || (text.starts_with("md5") && text.len() == 35) {
        Err(SqlError::unsupported("a password hashed by anything but 4096 rounds of SCRAM-SHA-256"))
    } else if text.is_empty() {
        Err(SqlState::INVALID_PARAMETER_VALUE.error("a password cannot be empty"))
    } else {
        Ok(postgres_protocol::password::scram_sha_256(text.as_bytes()))
    }
}
