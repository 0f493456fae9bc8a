//! The gateway's [`Directory`] of relations, which follows whichever catalog was last asked about.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use understudy_catalog::access::RowSecurity;
use understudy_catalog::{self as catalog, Body, Entries, Oid, Relation, TableDefinition};
use understudy_introspection::{self as shown, Directory, Heading, Part, Sort};
use understudy_rows::ColumnId;
use understudy_syntax::IndexKind;
use understudy_transaction::Catalog;
use understudy_values::Result;

#[derive(Default)]
pub struct Directories {
    latest: Mutex<Option<(Catalog, Directory)>>,
}

impl Directories {
    /// It costs as much as the difference between this catalog and the last. `first` makes the
    /// directory of an empty one.
    pub fn of(&self, catalog: &Catalog, first: &dyn Fn() -> Directory) -> Result<Directory> {
        // It belongs to the gateway, and not to the statement that happens to need it first.
        understudy_budget::uncounted(|| {
            let latest = self.latest.lock().clone();
            let (known, mut directory) = latest.unwrap_or_else(|| (Catalog::default(), first()));
            let concerned =
                |key| catalog::oid_in_key(key).or_else(|| RowSecurity::table_in_key(key));
            let oids = catalog.keys_that_differ(&known).filter_map(concerned).map(|oid| oid.0);
            let changed = |oid| Ok((oid, heading(catalog, Oid(oid))?));
            let changes = BTreeSet::from_iter(oids).into_iter().map(changed);
            directory.update(changes.collect::<Result<Vec<_>>>()?);
            // The old one is dropped once the lock is free.
            let _old = self.latest.lock().replace((catalog.detached(), directory.clone()));
            Ok(directory)
        })
    }
}

fn heading(catalog: &Catalog, oid: Oid) -> Result<Option<Heading>> {
    let Some(relation) = catalog.decoded::<Relation>(catalog::relation_key(oid))? else {
        return Ok(None);
    };
    let (name, mut parts) = (relation.routine_name().unwrap_or(&relation.name), Vec::new());
    let (sort, links) = match &relation.body {
        Body::Table(table) => {
            parts = parts_of(table);
            let sort = if table.query.is_some() { Sort::MaterializedView } else { Sort::Table };
            (sort, table.foreign_keys.iter().map(|key| key.parent.0).collect())
        }
        Body::View(_) => (Sort::View, Vec::new()),
        Body::Sequence(it) => (Sort::Sequence, it.owner.iter().map(|(table, _)| table.0).collect()),
        Body::Function(_) | Body::Procedure(_) => (Sort::Function, Vec::new()),
    };
    let policies = RowSecurity::of(catalog, oid)?.policies.into_iter();
    parts.extend(policies.map(|policy| (Part::Policy, policy.name.into())));
    let (schema, name) = (relation.schema.as_str().into(), name.as_str().into());
    Ok(Some(Heading { oid: oid.0, schema, name, sort, parts, links }))
}

fn parts_of(table: &TableDefinition) -> Vec<(Part, Arc<str>)> {
    let [plain, with_index] = [false, true].map(|has_index| Part::Constraint { has_index });
    let key = table.key_name.iter().map(|name| (with_index, name));
    let indexes = table.indexes.iter().map(|index| match index.kind {
        IndexKind::UniqueConstraint => (with_index, &index.name),
        _ => (Part::Index, &index.name),
    });
    let checks = table.checks.iter().map(|check| (plain, &check.name));
    let references = table.foreign_keys.iter().map(|key| (plain, &key.name));
    let defaults = table.columns.iter().filter(|it| it.default.is_some() && it.identity.is_none());
    let defaults = defaults.map(|column| (Part::Default, &column.name));
    let layout = layout_of(table).filter(|layout| !layout.is_default);
    let layout = layout.iter().map(|layout| (Part::Layout, &layout.clauses));
    let parts = key.chain(indexes).chain(checks).chain(references).chain(defaults).chain(layout);
    parts.map(|(part, name)| (part, name.as_str().into())).collect()
}

/// A clause that would have to name the hidden key is left out, since that is the default.
pub fn layout_of(table: &TableDefinition) -> Option<shown::Layout> {
    let clause = |words: &str, ids: &[ColumnId]| {
        let is_visible = !ids.is_empty() && numbers(table, ids).len() == ids.len();
        is_visible.then(|| format!("{words} ({})", table.list(ids)))
    };
    let by = clause("BY", &table.distribution);
    let over = table.spread.map(|it| match it.workers {
        1 => "OVER 1 WORKER".to_owned(),
        count => format!("OVER {count} WORKERS"),
    });
    let per = table.spread.and_then(|it| clause("PER", &table.distribution[..it.leading]));
    let distributed = (by.is_some() || over.is_some()).then(|| "DISTRIBUTED".to_owned());
    let clauses = [distributed, by, over, per, clause("ORDER BY", &table.order)];
    let clauses = Vec::from_iter(clauses.into_iter().flatten()).join(" ");
    let is_default = table.is_incremental
        || table.spread.is_none() && table.distribution == table.key && table.order == table.key;
    (!clauses.is_empty()).then_some(shown::Layout { clauses, is_default })
}

/// Clients count the visible columns, from one.
pub fn numbers(table: &TableDefinition, ids: &[ColumnId]) -> Vec<usize> {
    let visible = || table.columns.iter().filter(|column| !column.is_hidden());
    ids.iter()
        .filter_map(|id| visible().position(|column| column.id == *id))
        .map(|position| position + 1)
        .collect()
}
