//! Keeping an old snapshot from showing what a policy or a view has come to hide.
//!
//! A *restriction* is a table's policies, or a view of what its reader could not read directly. It
//! is bound from the snapshot, as all else is. But it fails with `40001` if a view, a function or a
//! name that it uses means something else at present. The rest of the statement hides nothing from
//! its user, and so goes by the snapshot alone.

use foldhash::HashSet;
use understudy_parser::SqlText;
use understudy_values::{Result, SqlError, SqlState};

use super::Scope;
use crate::access::{Object, Present};
use crate::catalog::{
    self, Body, Entries, FunctionReads, Oid, Relation, ViewOptions, relation_key,
};

/// What has been looked up for the restriction that is being bound.
#[derive(Default)]
pub struct Restriction {
    objects: HashSet<Oid>,
    /// The name of a function that a call would now find otherwise.
    changed_call: Option<String>,
}

fn replaced(what: impl std::fmt::Display, name: &str) -> SqlError {
    SqlState::SERIALIZATION_FAILURE.error(format!("{what} {name} has been replaced"))
}

impl Scope {
    /// Calls `bind` for a restricted `view`, or without one for policies.
    pub(super) fn bind_restriction<T>(
        &self,
        view: Option<Oid>,
        bind: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let own = Restriction { objects: HashSet::from_iter(view), changed_call: None };
        let outer = self.notes.lock().restriction.replace(own);
        let bound = bind();
        let own = std::mem::replace(&mut self.notes.lock().restriction, outer).unwrap_or_default();
        let (bound, present) = (bound?, Present::of(self));
        let Some(present) = present else { return Ok(bound) };
        for oid in own.objects {
            if meaning_of(self, oid)? != meaning_of(&present, oid)? {
                let old = self.relation_of(oid)?;
                return Err(replaced(old.kind(), &old.name));
            }
        }
        own.changed_call.map_or(Ok(bound), |name| Err(replaced("function", &name)))
    }

    /// Notes that a relation or a function has been looked up.
    pub(super) fn watch_object(&self, oid: Oid) {
        self.notes.lock().restriction.iter_mut().for_each(|it| _ = it.objects.insert(oid));
    }

    /// The same for the name of a function, which has this key.
    pub(super) fn watch_call(&self, name: &str, key: &str) {
        let notes = &mut *self.notes.lock();
        if let Some(restriction) = &mut notes.restriction {
            notes.dependencies.watched_names.insert(key.to_owned());
            if self.catalog.changed_later(key).is_some() {
                restriction.changed_call = Some(name.to_owned());
            }
        }
    }

    /// Within a restriction, this fails if a name in a function's body now finds a relation that is
    /// defined otherwise. `search` tries the name in each schema in turn. A name that finds nothing
    /// keeps its last meaning, as a dropped object keeps its rules.
    pub(super) fn watch_relation(
        &self,
        search: impl Fn(&dyn Fn(&[String]) -> Result<Option<Oid>>) -> Result<Option<Oid>>,
    ) -> Result<()> {
        if self.notes.lock().restriction.is_none() {
            return Ok(());
        }
        let then = search(&|name| self.watched_oid(self, name))?;
        let Some((then, present)) = then.zip(Present::of(self)) else { return Ok(()) };
        if search(&|name| self.watched_oid(&present, name))? == Some(then) {
            return Ok(());
        }
        // The present that a transaction follows has no tables and no materialized views.
        let latest = self.services.council().latest_catalog();
        match search(&|name| self.watched_oid(&latest, name))? {
            Some(now) if !self.is_rebuilt_as(then, &latest, now)? => {
                let old = self.relation_of(then)?;
                Err(replaced(old.kind(), &old.name))
            }
            _ => Ok(()),
        }
    }

    fn watched_oid(&self, catalog: &impl Entries, name: &[String]) -> Result<Option<Oid>> {
        let (Some(schema), name) = self.split(name)? else {
            return Err(SqlError::internal("a name in a restriction is sought without a schema"));
        };
        let key = catalog::name_key(schema, name);
        self.notes.lock().dependencies.watched_names.insert(key.clone());
        catalog.decoded(key)
    }

    /// Whether `new` is defined as `old` is, down to the tables, as when dbt builds a model again.
    /// A table's rows are no rule, so one table is as good as another.
    fn is_rebuilt_as(&self, old: Oid, latest: &impl Entries, new: Oid) -> Result<bool> {
        let (mut unvisited, mut seen) = (vec![(old, new)], HashSet::default());
        while let Some((old, new)) = unvisited.pop() {
            if old == new || !seen.insert((old, new)) {
                continue;
            }
            let ours = self.catalog.decoded::<Relation>(relation_key(old))?;
            let theirs = latest.decoded::<Relation>(relation_key(new))?;
            let Some((ours, theirs)) = ours.zip(theirs) else { return Ok(false) };
            if (ours.kind(), &ours.schema) != (theirs.kind(), &theirs.schema)
                || ours.function().is_some()
            {
                return Ok(false);
            }
            let Some((ours, theirs)) = ours.view().zip(theirs.view()) else { continue };
            let (our_uses, their_uses) = (ours.own_bindings()?, theirs.own_bindings()?);
            if ours.query != theirs.query
                || our_uses.len() != their_uses.len()
                || ViewOptions::of(&self.catalog, old)? != ViewOptions::of(latest, new)?
                || Object::Relation(old).rights(&self.catalog)?.owner
                    != Object::Relation(new).rights(latest)?.owner
            {
                return Ok(false);
            }
            unvisited.extend(our_uses.iter().zip(their_uses).map(|(old, new)| (old.oid, new.oid)));
        }
        Ok(true)
    }
}

/// The text of a view or a function, and what the names in it are bound to. The flag tells a strict
/// function, or a view that reads as its reader.
fn meaning_of(catalog: &impl Entries, oid: Oid) -> Result<Option<(SqlText, Vec<Oid>, bool)>> {
    Ok(match catalog.decoded::<Relation>(relation_key(oid))?.map(|relation| relation.body) {
        Some(Body::Function(function)) => {
            let uses = FunctionReads::of(catalog, oid)?.0.iter().map(|it| it.oid).collect();
            Some((function.body, uses, function.is_strict))
        }
        Some(Body::View(view)) => {
            let is_invoker = ViewOptions::of(catalog, oid)?.security_invoker == Some(true);
            let uses = view.own_bindings()?.iter().map(|it| it.oid).collect();
            Some((view.query, uses, is_invoker))
        }
        _ => None,
    })
}
