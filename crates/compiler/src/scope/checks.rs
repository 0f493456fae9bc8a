//! What each statement needs. Only its own session may use a temporary relation.

use std::sync::Arc;

use foldhash::HashSet;
use understudy_catalog::access::{Actor, Object, Present, Role, RoleId, denied};
use understudy_catalog::{
    BUILT_IN_SCHEMAS, Oid, Relation, TEMPORARY_PREFIX, ViewDefinition, ViewOptions,
};
use understudy_rows::ColumnId;
use understudy_syntax::{Definition, Kind, Privileges};
use understudy_values::{Result, SqlError, SqlState};

use super::Scope;

impl Scope {
    pub fn actor(&self) -> Result<Actor> {
        Actor::of(self, &self.identity.role)
    }

    /// The user, unless nothing can be refused to it.
    fn limited_actor(&self) -> Result<Option<Actor>> {
        Ok(Some(self.actor()?).filter(|actor| !actor.is_superuser))
    }

    /// A scope that acts as the relation's owner.
    pub fn as_owner_of(&self, relation: &Relation) -> Result<Scope> {
        let mut scope = self.as_role(self.owner_of(relation)?);
        if relation.is_temporary() && scope.identity.role != self.identity.role {
            let own = self.identity.temporary_schema.clone();
            Arc::make_mut(&mut scope.identity).temporary_schema = own;
        }
        Ok(scope)
    }

    pub fn object_of(&self, relation: &Relation) -> Object<'_> {
        Object::of(relation, &self.identity.login)
    }

    pub fn owner_of(&self, relation: &Relation) -> Result<RoleId> {
        self.ensure_reachable(relation)?;
        Ok(self.object_of(relation).rights(self)?.owner)
    }

    /// With whose privileges a view reads. It fails if that is somebody else by now.
    pub(super) fn owner_of_view(&self, view: &Relation) -> Result<RoleId> {
        let owner = self.owner_of(view)?;
        match Present::of(self).map(|it| self.object_of(view).rights(&it)).transpose()? {
            Some(present) if present.owner != owner => {
                let message = format!("view \"{}\" has been given to another owner", view.name);
                Err(SqlState::SERIALIZATION_FAILURE.error(message))
            }
            _ => Ok(owner),
        }
    }

    /// A scope with exactly these privileges on tables and views, whatever its role may do.
    pub fn confined_to(self, privileges: Vec<(Oid, Privileges)>) -> Scope {
        self.notes.lock().confinement = Some(privileges);
        self
    }

    /// Fails unless the user has these privileges on the whole relation.
    pub fn may_use(&self, relation: &Relation, needed: Privileges) -> Result<()> {
        self.may_use_columns(relation, needed, [None])
    }

    /// Fails unless the user has these privileges on each of the columns, and on one at least.
    pub fn may_use_columns(
        &self,
        relation: &Relation,
        needed: Privileges,
        columns: impl IntoIterator<Item = Option<ColumnId>>,
    ) -> Result<()> {
        self.ensure_reachable(relation)?;
        if let Some(held) = &self.notes.lock().confinement {
            let is_held = held
                .iter()
                .any(|(oid, privileges)| *oid == relation.oid && privileges.include(needed));
            return if is_held { Ok(()) } else { Err(denied_for(relation)) };
        }
        let Some(actor) = self.limited_actor()? else { return Ok(()) };
        self.may_in_schema(&relation.schema, Privileges::USAGE)?;
        let held = actor.holds(self, self.object_of(relation))?;
        if !columns.into_iter().all(|column| held.on(column).include(needed)) {
            return Err(denied_for(relation));
        }
        self.may_use_as(&actor, relation, needed)
    }

    /// Whether the user may read some of it. [`Scope::describe`] keeps back the rest.
    pub fn may_read(&self, relation: &Relation) -> Result<()> {
        self.may_use_columns(relation, Privileges::SELECT, [])
    }

    /// For a relation whose rows `role` locks, which takes `UPDATE` on some column.
    pub fn note_locked(&self, role: &RoleId, relation: &Relation) -> Result<()> {
        let held = Actor::of(self, role)?.holds(self, self.object_of(relation))?;
        if !held.on_some_column().include(Privileges::UPDATE) {
            return Err(denied_for(relation));
        }
        self.notes.lock().dependencies.locked_tables.extend(relation.table().map(|it| it.id));
        Ok(())
    }

    /// `role`, unless no row or column of any relation is ever kept from it. An internal statement,
    /// such as the check of a foreign key, must see them all.
    pub(super) fn limited_reader(&self, role: &RoleId) -> Result<Option<Actor>> {
        if self.is_outlining() || self.notes.lock().confinement.is_some() {
            return Ok(None);
        }
        Ok(Some(Actor::of(self, role)?).filter(|actor| !actor.is_superuser))
    }

    /// Whether the user may read every row and column of a table.
    pub fn sees_all_of(&self, table: Oid) -> bool {
        let sees_all = |table: Relation| {
            self.may_use(&table, Privileges::SELECT)?;
            Ok(self.own_policies(&table)?.is_none())
        };
        self.relation_of(table).and_then(sees_all).unwrap_or(false)
    }

    /// Notes that the statement runs a plan over a table that its user need not be able to read.
    pub fn note_access_to(&self, table: Oid) {
        if !self.sees_all_of(table) {
            self.hidden_rows.mark();
        }
    }

    /// As in PostgreSQL, a schema's `USAGE` is needed to look a name up, and a view has done that.
    pub fn may_read_through_view(&self, relation: &Relation) -> Result<()> {
        self.may_use_as(&self.actor()?, relation, Privileges::SELECT)
    }

    /// Whether the session's user, and each of `others`, may read all that the view reads, so that
    /// it hides nothing from them.
    pub fn could_read_directly(&self, view: &ViewDefinition, others: &[RoleId]) -> Result<bool> {
        for role in others.iter().chain([&self.identity.role]) {
            let actor = Actor::of(self, role)?;
            for binding in
                view.bindings.iter().filter(|binding| binding.is_read() && !actor.is_superuser)
            {
                let Some(under) = self.find_oid(binding.oid)? else { continue };
                let has = |object, needed| actor.holds(self, object).map(|it| it.include(needed));
                let sees_all = match under.is_temporary() {
                    true => has(self.object_of(&under), Privileges::SELECT)?,
                    false => {
                        actor.sees_all_of(self, under.oid)?
                            && has(Object::Schema(&under.schema), Privileges::USAGE)?
                    }
                };
                if !sees_all {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// A view reads what is under it with its owner's privileges, unless it is `security_invoker`.
    /// A privilege on any column will do.
    pub(super) fn may_use_as(
        &self,
        actor: &Actor,
        relation: &Relation,
        needed: Privileges,
    ) -> Result<()> {
        let (mut unvisited, mut seen) = (Vec::new(), HashSet::default());
        let mut visit = |actor: &Actor, relation: &Relation, unvisited: &mut Vec<(Actor, Oid)>| {
            if !actor.holds(self, self.object_of(relation))?.on_some_column().include(needed) {
                return Err(denied_for(relation));
            }
            // What a view needs beneath it does not depend on the path by which it was reached.
            if relation.live_view().is_none() || !seen.insert(relation.oid) {
                return Ok(());
            }
            let is_invoker = ViewOptions::of(self, relation.oid)?.security_invoker == Some(true);
            let owner = if is_invoker {
                self.actor()?
            } else {
                Actor::of(self, &self.owner_of_view(relation)?)?
            };
            unvisited.extend(read_by(relation)?.into_iter().map(|under| (owner.clone(), under)));
            Ok(())
        };
        visit(actor, relation, &mut unvisited)?;
        while let Some((owner, oid)) = unvisited.pop() {
            understudy_values::checkpoint()?;
            self.find_oid(oid)?.map_or(Ok(()), |under| visit(&owner, &under, &mut unvisited))?;
        }
        Ok(())
    }

    pub fn may_in_schema(&self, schema: &str, needed: Privileges) -> Result<()> {
        match schema.starts_with(TEMPORARY_PREFIX) {
            true if needed == Privileges::USAGE => Ok(()),
            true => self.may(Object::Database, Privileges::TEMPORARY, || {
                "to create temporary tables".to_owned()
            }),
            false => self.may(Object::Schema(schema), needed, || format!("for schema {schema}")),
        }
    }

    fn may(&self, object: Object, needed: Privileges, what: impl FnOnce() -> String) -> Result<()> {
        match self.limited_actor()? {
            Some(actor) if !actor.holds(self, object)?.include(needed) => Err(denied(what())),
            _ => Ok(()),
        }
    }

    /// A lock keeps writers out, so it is for those who could have done that by writing.
    pub fn may_lock(&self, table: &Relation) -> Result<()> {
        let may = |needed| self.may_use(table, needed);
        may(Privileges::UPDATE)
            .or_else(|_| may(Privileges::DELETE))
            .or_else(|_| may(Privileges::TRUNCATE))
    }

    pub fn must_own(&self, object: Object, what: &str) -> Result<()> {
        match self.limited_actor()? {
            Some(actor) if !actor.owns(self, object)? => {
                Err(SqlState::INSUFFICIENT_PRIVILEGE.error(format!("must be owner of {what}")))
            }
            _ => Ok(()),
        }
    }

    pub fn must_own_relation(&self, relation: &Relation) -> Result<()> {
        self.ensure_reachable(relation)?;
        self.must_own(self.object_of(relation), &format!("{} {}", relation.kind(), relation.name))
    }

    /// What does not exist passes, for the statement itself to report. A new relation's schema is
    /// checked when it is chosen.
    pub fn may_define(&self, definition: &Definition) -> Result<()> {
        if self.limited_actor()?.is_none() {
            return Ok(());
        }
        let must_own = |kind: Option<Kind>, name: &[String]| match (kind, name.join(".")) {
            (Some(Kind::Schema), schema) if !self.has_schema(&schema) => Ok(()),
            (Some(Kind::Schema), schema) => {
                self.must_own(Object::Schema(&schema), &format!("schema {schema}"))
            }
            _ if name.is_empty() => Ok(()),
            _ => self.find(name)?.map_or(Ok(()), |relation| {
                self.may_in_schema(&relation.schema, Privileges::USAGE)
                    .and(self.must_own_relation(&relation))
            }),
        };
        match definition {
            Definition::CreateTable(_)
            | Definition::CreateView(_)
            | Definition::CreateFunction { .. }
            | Definition::CreateProcedure { .. }
            | Definition::CreateSequence { .. }
            | Definition::Access(_) => Ok(()),
            // An index is its table's, and a truncation may cascade, so each is checked where its
            // table is found.
            Definition::Alter { kind: Kind::Index, .. }
            | Definition::Drop { kind: Kind::Index, .. }
            | Definition::Truncate { .. } => Ok(()),
            Definition::CreateSchema { .. } => {
                self.may(Object::Database, Privileges::CREATE, || {
                    format!("for database {}", self.identity.database)
                })
            }
            Definition::Alter { name, .. }
            | Definition::CreateIndex { table: name, .. }
            | Definition::Refresh(name) => must_own(None, name),
            Definition::Drop { kind, names, .. } => {
                names.iter().try_for_each(|name| must_own(Some(*kind), name))
            }
            Definition::Comment { kind: None, name, .. } => must_own(None, &name[..name.len() - 1]),
            Definition::Comment { kind, name, .. } => must_own(*kind, name),
        }
    }
}

/// What a view itself reads, last first. Its functions read with their caller's privileges.
pub(super) fn read_by(relation: &Relation) -> Result<Vec<Oid>> {
    let mut read = relation.live_view().map_or(Ok(Vec::new()), ViewDefinition::own_reads)?;
    read.reverse();
    Ok(read)
}

pub(super) fn denied_for(relation: &Relation) -> SqlError {
    denied(format_args!("for {} {}", relation.kind(), relation.name))
}

pub const OWN_NAMES: [&str; 3] = ["current_user", "current_role", "session_user"];

impl Scope {
    pub fn role(&self, name: &str) -> Result<Role> {
        if !OWN_NAMES.contains(&name) {
            return Role::require(self, name);
        }
        let id = if name == "session_user" { &self.identity.session } else { &self.identity.role };
        let own = Role::require(self, &id.name)?;
        if own.id == *id { Ok(own) } else { Err(denied("to a role that has been dropped")) }
    }

    /// A view reads with its owner's privileges, so nothing may be given to a role that the giver
    /// cannot act for.
    pub fn new_owner(&self, name: &str) -> Result<RoleId> {
        let owner = self.role(name)?.id;
        if self.actor()?.acts_for(&owner) {
            Ok(owner)
        } else {
            Err(denied(format_args!("to act for role {name}")))
        }
    }

    /// The roles of a `TO`, of which one may be `PUBLIC`.
    pub fn grantees(&self, names: &[String]) -> Result<Vec<Oid>> {
        let oid = |name: &String| {
            Ok(if name == "public" { RoleId::PUBLIC } else { self.role(name)?.id.oid })
        };
        names.iter().map(oid).collect()
    }

    pub fn require_schemas(&self, names: &[String]) -> Result<()> {
        names.iter().try_for_each(|name| match name.as_str() {
            "public" => Ok(()),
            _ if BUILT_IN_SCHEMAS.contains(&&**name) => {
                Err(denied(format_args!("for schema {name}")))
            }
            _ => self.schema_oid(name).map(drop),
        })
    }
}
