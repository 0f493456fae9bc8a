//! Keeping an old snapshot from showing what a policy or a view has come to hide.
//!
//! A *restriction* is a table's policies, or a view of what its reader could not read directly. It
//! is bound from the snapshot, as all else is. But it fails with `40001` if a view, a function or a
//! name that it uses means something else at present. The rest of the statement hides nothing from
//! its user, and so goes by the snapshot alone.

use std::cell::RefCell;

use foldhash::{HashMap, HashSet};
use understudy_catalog::access::{Object, Present, RowSecurity};
use understudy_catalog::{
    self as catalog, Body, Entries, FunctionReads, Oid, Relation, ViewOptions, relation_key,
};
use understudy_council::CatalogChange;
use understudy_formats::Encoded;
use understudy_parser::SqlText;
use understudy_transaction::{Catalog, CatalogEntry};
use understudy_values::{Result, SqlError, SqlState};

use super::Scope;

/// What has been looked up for the restriction that is being bound.
#[derive(Default)]
pub struct Restriction {
    objects: HashSet<Oid>,
    /// The name of a function that a call would now find otherwise.
    changed_call: Option<String>,
}

/// The snapshot's entries with later commits applied, one at a time.
struct Replay<'c> {
    snapshot: &'c Catalog,
    changes: HashMap<&'c str, Option<&'c CatalogEntry>>,
    /// The keys that have been looked up in it.
    read: RefCell<HashSet<String>>,
}

impl<'c> Replay<'c> {
    /// Says whether an entry that has been looked up is among them.
    fn apply(&mut self, changes: Vec<(&'c str, Option<&'c CatalogEntry>)>) -> bool {
        let was_read = changes.iter().any(|(key, _)| self.read.get_mut().contains(*key));
        self.changes.extend(changes);
        was_read
    }
}

impl Entries for Replay<'_> {
    fn read(&self, key: String) -> Option<Encoded> {
        let entry = self.changes.get(&*key).copied().unwrap_or_else(|| self.snapshot.peek(&key));
        self.read.borrow_mut().insert(key);
        entry.map(|entry| entry.value.clone())
    }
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
            notes.dependencies.watched_keys.insert(key.to_owned());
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
        // The present that a transaction follows has no tables, and nothing that is gone again.
        let commits = self.services.council().catalog_commits(self.catalog.snapshot());
        let mut replay = Replay {
            snapshot: &self.catalog,
            changes: HashMap::default(),
            read: RefCell::default(),
        };
        let verdict = |replay: &Replay| {
            let found = search(&|name| self.watched_oid(replay, name))?;
            found.map(|found| self.is_rebuilt_as(then, replay, found)).transpose()
        };
        let mut is_alike = verdict(&replay)?;
        for (_, commit) in commits.iter().rev() {
            // Its remarks have the last rules of what it drops.
            let changes = commit.iter().map(|it| (it.key.as_str(), it.entry.as_ref()));
            let remarks = changes
                .clone()
                .filter_map(|(key, entry)| Some((key.strip_prefix(CatalogChange::REMARK)?, entry)));
            for step in [remarks.collect(), changes.collect()] {
                if replay.apply(step) {
                    is_alike = verdict(&replay)?.or(is_alike);
                }
            }
        }
        self.notes.lock().dependencies.watched_keys.extend(replay.read.into_inner());
        if is_alike == Some(true) {
            return Ok(());
        }
        let old = self.relation_of(then)?;
        Err(replaced(old.kind(), &old.name))
    }

    fn watched_oid(&self, catalog: &impl Entries, name: &[String]) -> Result<Option<Oid>> {
        let (Some(schema), name) = self.split(name)? else {
            return Err(SqlError::internal("a name in a restriction is sought without a schema"));
        };
        let key = catalog::name_key(schema, name);
        self.notes.lock().dependencies.watched_keys.insert(key.clone());
        catalog.decoded(key)
    }

    /// Whether `new` is defined as `old` is, down to the tables, as when dbt builds a model again.
    /// A table's rows are no rule, so any table will do that has no row security.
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
                || RowSecurity::of(latest, new)?.is_enabled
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
            Some((function.body.list(function.defaults), uses, function.is_strict))
        }
        Some(Body::View(view)) => {
            let is_invoker = ViewOptions::of(catalog, oid)?.security_invoker == Some(true);
            let uses = view.own_bindings()?.iter().map(|it| it.oid).collect();
            Some((view.query, uses, is_invoker))
        }
        _ => None,
    })
}
