//! The catalogs of schemas, relations and their parts. Where PostgreSQL keeps an expression's tree,
//! these keep its text.

use std::sync::Arc;

use understudy_values::SqlType::{Bool, Float4, Int2, Int4, Letter, Name, Oid, Text};

use super::server::{EXTENSION, INDEX_METHOD, TABLE_METHOD, layouts};
use super::types::{alignment, collation, storage};
use super::{Attribute, Tables};
use crate::directory::{
    PG_AM, PG_ATTRDEF, PG_CLASS, PG_CONSTRAINT, PG_EXTENSION, PG_NAMESPACE, PG_PROC, PG_REWRITE,
};
use crate::inventory::Class;
use crate::{Inventory, Key, Kind, Part, Rule, SYSTEM_SCHEMAS, Sort, SystemTable, Table};

pub fn tables() -> Tables {
    vec![namespaces(), classes(), attributes(), defaults(), rules(), dependencies(), comments()]
}

fn every_class(inventory: &Arc<Inventory>) -> Vec<Arc<Class>> {
    inventory.classes_of(|_| true)
}

fn namespaces() -> Arc<dyn SystemTable> {
    Table::new("pg_namespace", |all| {
        all.schemas()
            .values()
            .map(|schema| {
                let access = all.access().schemas.get(&schema.name);
                // No grant on a system schema can be changed, so a dump must not repeat one.
                let listed = access.filter(|_| !SYSTEM_SCHEMAS.contains(&&*schema.name));
                (schema.clone(), all.owner(access).0, listed.and_then(|it| it.acl(None)))
            })
            .collect()
    })
    .column("oid", Oid, |(schema, ..)| schema.oid)
    .column("nspname", Name, |(schema, ..)| schema.name.clone())
    .column("nspowner", Oid, |(_, owner, _)| *owner)
    .column("nspacl", Text.array(), |(.., acl)| acl.clone())
    .finish()
}

fn classes() -> Arc<dyn SystemTable> {
    Table::new("pg_class", every_class)
        .column("oid", Oid, |class| class.oid)
        .key(Key::Oid)
        .column("relname", Name, |class| class.name.clone())
        .key(Key::Name)
        .column("relnamespace", Oid, |class| class.namespace)
        .key(Key::Schema)
        .column("relowner", Oid, |class| class.owner.0)
        .column("relkind", Letter, |class| match class.kind {
            Kind::Table => "r",
            Kind::View { .. } | Kind::SystemView => "v",
            Kind::Index { .. } => "i",
            Kind::MaterializedView { .. } => "m",
            Kind::Sequence(_) => "S",
        })
        .column("relam", Oid, |class| match class.kind {
            Kind::Table | Kind::MaterializedView { .. } => class.layout_oid.unwrap_or(TABLE_METHOD),
            Kind::View { .. } | Kind::SystemView | Kind::Sequence(_) => 0,
            Kind::Index { .. } => INDEX_METHOD,
        })
        .column("relpersistence", Letter, |class| if class.is_temporary() { "t" } else { "p" })
        .column("relnatts", Int2, |class| class.columns.len())
        .column("relchecks", Int2, |class| {
            class.constraints.iter().filter(|it| matches!(it.rule, crate::Rule::Check(_))).count()
        })
        .column("relhasindex", Bool, |class| !class.indexes.is_empty())
        .column("relhasrules", Bool, |class| class.uses().is_some())
        // PostgreSQL enforces a foreign key with triggers on both tables, and `psql` looks for
        // foreign keys only on tables that are said to have triggers.
        .column("relhastriggers", Bool, |class| {
            class.is_referenced || class.references().next().is_some()
        })
        .column("relispopulated", Bool, |class| {
            !matches!(class.kind, Kind::MaterializedView { is_populated: false, .. })
        })
        .column("relreplident", Letter, |class| match class.kind {
            Kind::Table | Kind::MaterializedView { .. } => "d",
            _ => "n",
        })
        // Minus one is PostgreSQL's way of saying that it does not know.
        .column("reltuples", Float4, |class| class.rows.map_or(-1, |rows| rows as i64))
        .fixed("relpages relallvisible", Int4, 0)
        .fixed("reltype reloftype relfilenode reltablespace reltoastrelid relrewrite", Oid, 0)
        .fixed("relisshared relhassubclass relispartition", Bool, false)
        .column("relrowsecurity", Bool, |class| class.row_security.is_enabled)
        .column("relforcerowsecurity", Bool, |class| class.row_security.is_forced)
        .fixed("relfrozenxid relminmxid", Oid, 0)
        .column("relacl", Text.array(), |class| class.access.acl(None))
        .column("reloptions", Text.array(), |class| match &class.kind {
            Kind::View { options, .. } if !options.is_empty() => Some(options.clone()),
            Kind::MaterializedView { is_incremental: true, .. } => {
                Some(vec!["incremental=true".to_owned()])
            }
            _ => None,
        })
        .null("relpartbound", Text)
        .finish()
}

fn attributes() -> Arc<dyn SystemTable> {
    Table::new("pg_attribute", |all| Attribute::all(every_class(all)))
        .column("attrelid", Oid, |it| it.class.oid)
        .key(Key::Oid)
        .column("attname", Name, |it| it.column().name.clone())
        .column("atttypid", Oid, |it| it.column().sql_type.oid())
        .column("attlen", Int2, |it| it.column().sql_type.size())
        .column("attnum", Int2, |it| it.number)
        .column("attndims", Int4, |it| i32::from(it.column().sql_type.element().is_some()))
        .column("atttypmod", Int4, |it| {
            it.column().precision.map_or(it.column().sql_type.typmod(), i32::from)
        })
        .column("attidentity", Letter, |it| {
            it.column().is_always_generated.map_or("", |always| if always { "a" } else { "d" })
        })
        .column("attbyval", Bool, |it| (1..=8).contains(&it.column().sql_type.size()))
        .column("attalign", Letter, |it| alignment(it.column().sql_type))
        .column("attstorage", Letter, |it| storage(it.column().sql_type))
        .column("attnotnull", Bool, |it| it.column().not_null)
        .column("atthasdef", Bool, |it| it.column().default.is_some())
        .column("attcollation", Oid, |it| collation(it.column().sql_type))
        .fixed("attstattarget attcacheoff", Int4, -1)
        .fixed("attcompression attgenerated", Letter, "")
        .fixed("atthasmissing attisdropped", Bool, false)
        .fixed("attislocal", Bool, true)
        .fixed("attinhcount", Int4, 0)
        .null("attmissingval", Text)
        .column("attacl", Text.array(), |it| it.class.access.acl(Some(&it.column().name)))
        .null("attoptions attfdwoptions", Text.array())
        .finish()
}

fn defaults() -> Arc<dyn SystemTable> {
    let has_default = |it: &Attribute| it.column().default.is_some();
    Table::new("pg_attrdef", move |all| {
        let tables = all.classes_of(|heading| heading.has(Part::Default));
        Attribute::all(tables).into_iter().filter(has_default).collect()
    })
    .column("oid", Oid, |it| it.class.default_oids[it.number - 1])
    .key(Key::Oid)
    .column("adrelid", Oid, |it| it.class.oid)
    .key(Key::Oid)
    .column("adnum", Int2, |it| it.number)
    .column("adbin", Text, |it| it.column().default.clone())
    .finish()
}

/// PostgreSQL keeps a view's query as a rule. Here the rule has the view's oid.
fn rules() -> Arc<dyn SystemTable> {
    Table::new("pg_rewrite", |all| all.relations(&[Sort::View, Sort::MaterializedView]))
        .column("oid", Oid, |view| view.oid)
        .key(Key::Oid)
        .fixed("rulename", Name, "_RETURN")
        .column("ev_class", Oid, |view| view.oid)
        .key(Key::Oid)
        .fixed("ev_type", Letter, "1")
        .fixed("ev_enabled", Letter, "O")
        .fixed("is_instead", Bool, true)
        .null("ev_qual", Text)
        .column("ev_action", Text, |view| view.definition())
        .finish()
}

/// A view's rule is internal to the view, and depends on the relations that it reads. A sequence
/// depends on its column, and a default on the sequences that it calls. A function made with
/// `RETURN` depends on what it names, so that a dump with `--clean` drops it first.
fn dependencies() -> Arc<dyn SystemTable> {
    let list = |all: &Arc<Inventory>| {
        let mut rows = Vec::new();
        let classes = all.classes_of(|heading| match heading.sort {
            Sort::Table => heading.has(Part::Default),
            Sort::SystemTable => *heading.schema == *"understudy",
            _ => true,
        });
        for class in &classes {
            let used = class.uses().into_iter().flat_map(|uses| uses.iter().chain([&class.oid]));
            rows.extend(used.map(|&used| {
                (PG_REWRITE, class.oid, (used, 0), if used == class.oid { "i" } else { "n" })
            }));
            let columns = class.columns.iter().zip(&class.default_oids);
            for (column, &default) in columns.filter(|(column, _)| column.default.is_some()) {
                let called = column.default_uses.iter().flat_map(|uses| uses.iter());
                rows.extend(called.map(|&sequence| (PG_ATTRDEF, default, (sequence, 0), "n")));
            }
            if let Some((table, number)) = class.sequence().and_then(|sequence| sequence.owner) {
                let kind = if all.serves_an_identity(class) { "i" } else { "a" };
                rows.push((PG_CLASS, class.oid, (table, number), kind));
            }
        }
        for function in all.functions() {
            let read = function.uses.iter().filter(|&&used| all.sort_of(used).is_some());
            rows.extend(read.map(|&used| (PG_PROC, function.oid, (used, 0), "n")));
        }
        let catalog_of =
            |used| if all.sort_of(used) == Some(Sort::Function) { PG_PROC } else { PG_CLASS };
        let own = classes.iter().filter(|class| class.schema == "understudy");
        let members = own
            .map(|class| (PG_CLASS, class.oid))
            .chain([(PG_NAMESPACE, all.schema_oid("understudy"))])
            .chain(layouts(all).map(|(oid, _)| (PG_AM, oid)))
            .map(|(catalog, member)| ((catalog, member, (EXTENSION, 0), "e"), PG_EXTENSION));
        // `pg_dump` orders the refreshes only of those that have some row of their own here.
        let in_schemas = (classes.iter())
            .filter(|class| matches!(class.kind, Kind::MaterializedView { .. }))
            .map(|view| ((PG_CLASS, view.oid, (view.namespace, 0), "n"), PG_NAMESPACE));
        let rows = rows.into_iter().map(|row| (row, catalog_of(row.2.0)));
        // A dump adds the primary keys last, and these make it define such views after that.
        let on_keys = classes.iter().flat_map(|view| {
            keys_used(all, view).map(|key| ((PG_REWRITE, view.oid, (key, 0), "n"), PG_CONSTRAINT))
        });
        rows.chain(in_schemas).chain(on_keys).chain(members).collect()
    };
    Table::new("pg_depend", list)
        .column("classid", Oid, |((catalog, ..), _)| *catalog)
        .column("objid", Oid, |((_, object, ..), _)| *object)
        .key(Key::Oid)
        .fixed("objsubid", Int4, 0)
        .column("refclassid", Oid, |(_, catalog)| *catalog)
        .column("refobjid", Oid, |((.., (used, _), _), _)| *used)
        .column("refobjsubid", Int4, |((.., (_, column), _), _)| *column)
        .column("deptype", Letter, |((.., kind), _)| *kind)
        .finish()
}

/// The oids of the primary keys that a view needs.
fn keys_used(all: &Inventory, view: &Class) -> impl Iterator<Item = crate::Oid> {
    let tables = match &view.kind {
        Kind::View { uses_keys_of, .. } | Kind::MaterializedView { uses_keys_of, .. } => {
            &uses_keys_of[..]
        }
        _ => &[],
    };
    tables.iter().filter_map(|table| {
        let table = all.class(*table)?;
        let key = table.constraints.iter().position(|it| matches!(it.rule, Rule::PrimaryKey))?;
        Some(table.constraint_oids[key])
    })
}

fn comments() -> Arc<dyn SystemTable> {
    let list = |all: &Arc<Inventory>| {
        let schemas =
            all.schemas().values().map(|schema| (schema.oid, PG_NAMESPACE, 0, &schema.comment));
        let (classes, functions) = (every_class(all), all.functions());
        let relations = classes.iter().flat_map(|class| {
            let comments = [&class.comment]
                .into_iter()
                .chain(class.columns.iter().map(|column| &column.comment));
            comments.enumerate().map(|(number, comment)| (class.oid, PG_CLASS, number, comment))
        });
        schemas
            .chain(relations)
            .chain(functions.iter().map(|it| (it.oid, PG_PROC, 0, &it.comment)))
            .filter_map(|(oid, catalog, number, text)| Some((oid, catalog, number, text.clone()?)))
            .collect()
    };
    Table::new("pg_description", list)
        .column("objoid", Oid, |(oid, ..)| *oid)
        .key(Key::Oid)
        .column("classoid", Oid, |(_, catalog, ..)| *catalog)
        .column("objsubid", Int4, |(.., number, _)| *number)
        .column("description", Text, |(.., text)| text.clone())
        .finish()
}
