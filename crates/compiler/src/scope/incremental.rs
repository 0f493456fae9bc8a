//! Offering a table's incremental views to the planner.
//!
//! They change how quickly a query runs and nothing else. So the transaction does not rely on their
//! entries, and making or dropping one fails nobody. For the same reason it takes no privilege on a
//! view to gain by it: the query reads the table, with whatever that takes.

use std::sync::Arc;

use understudy_catalog::{self as catalog, Oid, Relation};
use understudy_formats::Encoded;
use understudy_query::{IncrementalView, Views};
use understudy_syntax::Kind;
use understudy_values::Result;

use super::Scope;
use crate::query::optimize;

/// The values of the setting `use_incremental_views`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ViewUse {
    Never,
    IfQuicker,
    Always,
    /// This one always, and no other. That is how its groups come to be made.
    Only(Oid),
}

impl ViewUse {
    pub fn of_setting(value: Option<&str>) -> ViewUse {
        match value {
            Some("off") => ViewUse::Never,
            Some("always") => ViewUse::Always,
            _ => ViewUse::IfQuicker,
        }
    }
}

impl Scope {
    pub(super) fn views_of(&self, table: Oid) -> Result<Views> {
        let usage = self.environment.view_use;
        // What cannot wait is a keyed statement, which aggregates nothing.
        if usage == ViewUse::Never || self.notes.lock().cannot_wait {
            return Ok(Views::default());
        }
        let entries = catalog::incremental_views_of(&self.catalog, table);
        self.notes.lock().dependencies.views.insert(table, entries.clone());
        let mut views = Vec::new();
        for entry in entries {
            let view: Relation = catalog::decode(&entry)?;
            if !matches!(usage, ViewUse::Only(only) if only != view.oid) {
                views.extend(self.cached_definition(&view, &entry));
            }
        }
        understudy_values::checkpoint()?;
        let may_be_automatic = !matches!(usage, ViewUse::Only(_));
        Ok(Views { views, are_forced: usage != ViewUse::IfQuicker, may_be_automatic })
    }

    /// One that was bound with another session's settings would do no harm, since the planner uses
    /// a view only where its expressions equal the query's.
    fn cached_definition(&self, view: &Relation, entry: &Encoded) -> Option<Arc<IncrementalView>> {
        let mut tables = Vec::new();
        for source in view.view()?.bindings.iter().filter(|it| it.is_read()) {
            tables.extend(self.catalog.peek(&catalog::relation_key(source.oid))?.value.bytes());
        }
        let key = (tables, entry.bytes().to_vec(), self.environment.time_zone);
        let define = || self.define_incremental(view).map(Arc::new);
        let cache = self.services.incremental_views();
        cache.get_or_insert_with(&key, || understudy_budget::uncounted(define)).ok()
    }

    /// What the view keeps, or the reason why it cannot be incremental.
    pub fn define_incremental(&self, relation: &Relation) -> Result<IncrementalView> {
        let (own, view) = relation.table().zip(relation.view()).expect("it is materialized");
        let mut scope = Scope {
            catalog: self.catalog.detached(),
            hidden_rows: Default::default(),
            ..self.fork()
        };
        scope.environment.view_use = ViewUse::Never;
        // The definition serves every user, so this one's policies must not become part of it.
        let scope = scope.confined_to(Vec::new());
        for binding in &view.bindings {
            let kind = scope.relation_of(binding.oid)?.kind();
            if kind != Kind::Table {
                return Err(IncrementalView::refusal(&format!("a {kind} among its sources")));
            }
        }
        if !view.bindings.iter().any(|binding| binding.is_read()) {
            return Err(IncrementalView::refusal("a query that reads no table"));
        }
        let (plan, _) = scope.bind_view((relation.oid, &relation.name), view, &[], None)?;
        if scope.notes.lock().dependencies.is_single_use {
            return Err(IncrementalView::refusal(
                "a value that depends on the time or the session",
            ));
        }
        let state = self.services.engine().state();
        IncrementalView::new(relation.name.clone(), own.id, &optimize(state, &plan)?, state)
    }
}
