//! Roles and rights as `pg_catalog` shows them. The transaction is not taken to rely on them.

use foldhash::{HashMap, HashSet};
use understudy_introspection::{self as shown, Access, Privilege, Subject};
use understudy_rows::ColumnId;
use understudy_syntax::Privileges;
use understudy_transaction::Catalog;
use understudy_values::Result;

use super::rights::{Grant, Object, Rights};
use super::roles::{Actor, Role, RoleId, all_roles};
use super::settings::RoleSettings;
use crate::definitions::{self, BUILT_IN_SCHEMAS, Entries, Oid, Relation};

/// The privileges that one kind of object has.
type Known = &'static [(&'static str, Privileges)];

/// What one user may do, and who owns what.
pub struct ShownRights {
    catalog: Catalog,
    login: RoleId,
    actor: Actor,
    roles: Vec<Role>,
    names: HashMap<Oid, String>,
}

type Columns<'c> = &'c [(ColumnId, String)];

impl ShownRights {
    /// For `user` in the session of `login`.
    pub fn new(catalog: &Catalog, user: &RoleId, login: &RoleId) -> Result<ShownRights> {
        let (actor, roles) = (Actor::of(catalog, user)?, all_roles(catalog)?);
        let names = roles.iter().map(|role| (role.id.oid, role.id.name.clone())).collect();
        Ok(ShownRights { catalog: catalog.detached(), login: login.clone(), actor, roles, names })
    }

    pub fn actor(&self) -> &Actor {
        &self.actor
    }

    fn grant(&self, it: &Grant, owner: &RoleId, known: Known, columns: Columns) -> shown::Grant {
        let name = |role| self.names.get(&role).cloned().unwrap_or_default();
        shown::Grant {
            grantee: name(it.to),
            grantor: name(it.by.unwrap_or(owner.oid)),
            column: columns.iter().find(|(id, _)| Some(*id) == it.column).map(|it| it.1.clone()),
            privileges: named((it.privileges, it.grantable), known),
        }
    }

    fn on(&self, object: Object, known: Known, columns: Columns) -> Result<shown::ObjectAccess> {
        let (rights, held) =
            (object.rights(&self.catalog)?, self.actor.holds(&self.catalog, object)?);
        let unusable = columns.iter().filter(|(id, _)| held.on(Some(*id)) == Privileges::NONE);
        let grant = |it| self.grant(it, &rights.owner, known, columns);
        Ok(shown::ObjectAccess {
            owner: rights.owner.oid.0,
            privileges: held.on_some_column().names(known),
            unusable_columns: unusable.map(|(_, name)| name.clone()).collect(),
            grants: with_owners(&rights).iter().map(grant).collect(),
        })
    }

    pub fn on_relation(&self, relation: &Relation) -> Result<shown::ObjectAccess> {
        let object = Object::of(relation, &self.login);
        self.on(object, relation.known_privileges(), &relation.column_names())
    }

    /// All but what concerns one relation.
    pub fn access(&self) -> Result<Access> {
        let (catalog, database) =
            (&self.catalog, self.on(Object::Database, Privileges::OF_DATABASE, &[])?);
        let mut access = Access { database, ..Access::default() };
        add_roles(&mut access, catalog, &self.roles, self.actor.is_superuser)?;
        let created = definitions::schemas(catalog)?.into_iter().map(|(name, _)| name);
        for schema in created.chain(BUILT_IN_SCHEMAS.map(str::to_owned)) {
            let shown = self.on(Object::Schema(&schema), Privileges::OF_SCHEMAS, &[])?;
            access.schemas.insert(schema, shown);
        }
        for (key, entry) in catalog.scan(Object::FUTURE_PREFIX) {
            let rights: Rights = definitions::decode(&entry.value)?;
            if let Some(Object::Future { owner, kind, schema }) =
                Object::with_key(key, &rights.owner)
            {
                let mut grants =
                    if schema.is_empty() { with_owners(&rights) } else { rights.grants.clone() };
                grants.sort_by_key(|grant| grant.to.0);
                let grant = |it| self.grant(it, owner, Privileges::of_future(kind), &[]);
                access.defaults.push(shown::DefaultPrivileges {
                    role: owner.oid.0,
                    schema: schema.to_owned(),
                    kind,
                    grants: grants.iter().map(grant).collect(),
                });
            }
        }
        Ok(access)
    }
}

/// The grants, after one that stands for all that the owner has.
fn with_owners(Rights { owner, grants }: &Rights) -> Vec<Grant> {
    let others = grants.iter().copied().filter(|grant| grant.to != owner.oid);
    [Grant::of_owner(owner.oid, Privileges::ALL)].into_iter().chain(others).collect()
}

fn add_roles(
    access: &mut Access,
    catalog: &Catalog,
    roles: &[Role],
    shows_verifiers: bool,
) -> Result<()> {
    let mut settings_of = |role| -> Result<_> {
        let settings = RoleSettings::of(catalog, role)?;
        for (in_database, set) in
            [(false, &settings.variables), (true, &settings.variables_in_database)]
        {
            let assignments = set.iter().map(|(name, value)| format!("{name}={value}")).collect();
            let shown = shown::RoleVariables { role: role.0, in_database, assignments };
            access.variables.extend((!set.is_empty()).then_some(shown));
        }
        Ok(settings)
    };
    settings_of(RoleId::PUBLIC)?;
    // The groups that are newer than format 8 are listed once they have a member, so that an
    // upgrade leaves the list of roles as it was.
    let groups = roles.iter().flat_map(|role| &role.member_of).map(|group| group.oid);
    let listed = HashSet::from_iter(groups.chain([RoleId::FILE_READERS, RoleId::FILE_WRITERS]));
    for Role { id, can_login, is_superuser, member_of, powers } in roles {
        let RoleSettings { connection_limit, valid_until, .. } = settings_of(id.oid)?;
        let membership = |group: &RoleId| (group.oid.0, powers.administers.contains(&group.oid));
        access.roles.push(shown::Role {
            oid: id.oid.0,
            name: id.name.clone(),
            is_listed: !id.name.starts_with("pg_") || listed.contains(&id.oid),
            can_login: *can_login,
            is_superuser: *is_superuser,
            creates_roles: powers.creates_roles,
            bypasses_policies: powers.bypasses_policies,
            member_of: member_of.iter().map(membership).collect(),
            connection_limit,
            valid_until,
            verifier: if shows_verifiers { catalog.decoded(id.password_key())? } else { None },
        });
    }
    Ok(())
}

fn named((held, grantable): (Privileges, Privileges), known: Known) -> Vec<Privilege> {
    let held = known.iter().filter(|(_, privilege)| held.include(*privilege));
    held.map(|&(name, privilege)| (name, grantable.include(privilege))).collect()
}

impl ShownRights {
    /// The privileges of the role with this name, or with `None` those of `PUBLIC`.
    pub fn privileges(&self, role: Option<&str>, on: Subject) -> Result<Vec<Privilege>> {
        let ShownRights { catalog, login, .. } = self;
        let actor = match role {
            Some(name) => Actor::of(catalog, &Role::require(catalog, name)?.id)?,
            None => Actor::public(),
        };
        let whole = |object, known| {
            Ok(named(actor.holds(catalog, object)?.sum(|it| it.covers(None)), known))
        };
        let find = |oid| catalog.decoded::<Relation>(definitions::relation_key(Oid(oid)));
        match on {
            Subject::Database => whole(Object::Database, Privileges::OF_DATABASE),
            Subject::Schema(name) => whole(Object::Schema(name), Privileges::OF_SCHEMAS),
            Subject::Relation(oid) => find(oid)?.map_or(Ok(Vec::new()), |relation| {
                whole(Object::of(&relation, login), relation.known_privileges())
            }),
            Subject::Column(oid, name) => {
                let Some(relation) = find(oid)? else { return Ok(Vec::new()) };
                let mut columns = relation.column_names().into_iter();
                let id = columns.find(|it| Some(&*it.1) == name).map(|(id, _)| id);
                let held = actor.holds(catalog, Object::of(&relation, login))?;
                Ok(named(held.sum(|it| name.is_none() || it.covers(id)), Privileges::OF_COLUMNS))
            }
            Subject::Role(oid) if actor.is_superuser || actor.is_among(Oid(oid)) => {
                let administers =
                    actor.is_superuser || actor.powers.administers.contains(&Oid(oid));
                Ok(vec![("MEMBER", administers), ("USAGE", administers)])
            }
            Subject::Role(_) => Ok(Vec::new()),
        }
    }
}
