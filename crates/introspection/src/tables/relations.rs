//! The catalogs of schemas, relations and their parts. Where PostgreSQL keeps an expression's tree, these keep
//! its text.

use std::sync::Arc;

use understudy_dialect::SqlType::{Bool, Float4, Int2, Int2Vector, Int4, Letter, Name, Oid, Text};

use super::server::{INDEX_METHOD, TABLE_METHOD};
use super::types::{alignment, collation, storage};
use super::{Attribute, Constrained, Tables};
use crate::inventory::{Class, PG_CLASS, PG_NAMESPACE, PG_REWRITE};
use crate::{Inventory, Kind, SystemTable, Table};

pub fn tables() -> Tables {
    vec![
        namespaces(),
        classes(),
        attributes(),
        defaults(),
        indexes(),
        constraints(),
        rules(),
        dependencies(),
        comments(),
    ]
}

fn every_class(inventory: &Arc<Inventory>) -> Vec<Arc<Class>> {
    inventory.classes_where(|_| true)
}

fn namespaces() -> Arc<dyn SystemTable> {
    Table::new("pg_namespace", |all| {
        all.schemas
            .values()
            .map(|schema| (schema.clone(), all.owner(all.access.schemas.get(&schema.name)).oid))
            .collect()
    })
    .column("oid", Oid, |(schema, _)| schema.oid)
    .column("nspname", Name, |(schema, _)| schema.name.clone())
    .column("nspowner", Oid, |(_, owner)| *owner)
    .null("nspacl", Text.array())
    .finish()
}

fn classes() -> Arc<dyn SystemTable> {
    let has_key = |class: &Arc<Class>| class.primary_key().is_some();
    Table::new("pg_class", every_class)
        .column("oid", Oid, |class| class.oid)
        .column("relname", Name, |class| class.name.clone())
        .column("relnamespace", Oid, |class| class.namespace)
        .column("relowner", Oid, |class| class.owner.oid)
        .column("relkind", Letter, |class| match class.kind {
            Kind::Table => "r",
            Kind::View { .. } | Kind::SystemView => "v",
            Kind::Index { .. } => "i",
        })
        .column("relam", Oid, |class| match class.kind {
            Kind::Table => TABLE_METHOD,
            Kind::View { .. } | Kind::SystemView => 0,
            Kind::Index { .. } => INDEX_METHOD,
        })
        .column("relpersistence", Letter, |class| if class.is_temporary() { "t" } else { "p" })
        .column("relnatts", Int2, |class| class.columns.len())
        .column("relchecks", Int2, move |class| class.constraints.len() - usize::from(has_key(class)))
        .column("relhasindex", Bool, has_key)
        .column("relhasrules", Bool, |class| matches!(class.kind, Kind::View { .. }))
        .column("relreplident", Letter, |class| if class.is_table() { "d" } else { "n" })
        // PostgreSQL's way of saying that it does not know.
        .fixed("reltuples", Float4, -1)
        .fixed("relpages relallvisible", Int4, 0)
        .fixed("reltype reloftype relfilenode reltablespace reltoastrelid relrewrite", Oid, 0)
        .fixed(
            "relisshared relhastriggers relhassubclass relrowsecurity relforcerowsecurity relispartition",
            Bool,
            false,
        )
        .fixed("relispopulated", Bool, true)
        .null("relacl reloptions", Text.array())
        .null("relpartbound", Text)
        .finish()
}

fn attributes() -> Arc<dyn SystemTable> {
    Table::new("pg_attribute", |all| Attribute::all(every_class(all)))
        .column("attrelid", Oid, |it| it.class.oid)
        .column("attname", Name, |it| it.column().name.clone())
        .column("atttypid", Oid, |it| it.column().sql_type.oid())
        .column("attlen", Int2, |it| it.column().sql_type.size())
        .column("attnum", Int2, |it| it.number)
        .column("attndims", Int4, |it| i32::from(it.column().sql_type.element().is_some()))
        .column("atttypmod", Int4, |it| it.column().sql_type.typmod())
        .column("attbyval", Bool, |it| (1..=8).contains(&it.column().sql_type.size()))
        .column("attalign", Letter, |it| alignment(it.column().sql_type))
        .column("attstorage", Letter, |it| storage(it.column().sql_type))
        .column("attnotnull", Bool, |it| it.column().not_null)
        .column("atthasdef", Bool, |it| it.column().default.is_some())
        .column("attcollation", Oid, |it| collation(it.column().sql_type))
        .fixed("attstattarget attcacheoff", Int4, -1)
        .fixed("attcompression attidentity attgenerated", Letter, "")
        .fixed("atthasmissing attisdropped", Bool, false)
        .fixed("attislocal", Bool, true)
        .fixed("attinhcount", Int4, 0)
        .null("attacl attoptions attfdwoptions", Text.array())
        .finish()
}

fn defaults() -> Arc<dyn SystemTable> {
    let has_default = |it: &Attribute| it.column().default.is_some();
    Table::new("pg_attrdef", move |all| {
        Attribute::all(every_class(all)).into_iter().filter(has_default).collect()
    })
    .column("oid", Oid, |it| it.class.default_oids[it.number - 1])
    .column("adrelid", Oid, |it| it.class.oid)
    .column("adnum", Int2, |it| it.number)
    .column("adbin", Text, |it| it.column().default.clone())
    .finish()
}

fn indexes() -> Arc<dyn SystemTable> {
    let index = |class: &Arc<Class>| match &class.kind {
        Kind::Index { table, columns } => Some((class.oid, *table, columns.clone())),
        _ => None,
    };
    let vector = |numbers: &[usize]| numbers.iter().map(usize::to_string).collect::<Vec<_>>().join(" ");
    Table::new("pg_index", move |all| all.classes.values().filter_map(index).collect())
        .column("indexrelid", Oid, |(index, ..)| *index)
        .column("indrelid", Oid, |(_, table, _)| *table)
        .column("indnatts", Int2, |(.., columns)| columns.len())
        .column("indnkeyatts", Int2, |(.., columns)| columns.len())
        .column("indkey", Int2Vector, move |(.., columns)| vector(columns))
        .column("indoption", Int2Vector, move |(.., columns)| vector(&vec![0; columns.len()]))
        .column("indcollation", Oid.array(), |(.., columns)| vec![0; columns.len()])
        .column("indclass", Oid.array(), |(.., columns)| vec![0; columns.len()])
        .fixed("indisunique indisprimary indimmediate indisvalid indisready indislive", Bool, true)
        .fixed("indnullsnotdistinct indisexclusion indisclustered indcheckxmin indisreplident", Bool, false)
        .null("indexprs indpred", Text)
        .finish()
}

fn constraints() -> Arc<dyn SystemTable> {
    Table::new("pg_constraint", |all| Constrained::all(every_class(all)))
        .column("oid", Oid, Constrained::oid)
        .column("conname", Name, |it| it.constraint().name.clone())
        .column("connamespace", Oid, |it| it.class.namespace)
        .column("contype", Letter, |it| it.condition().map_or("p", |_| "c"))
        .column("conrelid", Oid, |it| it.class.oid)
        .column("conindid", Oid, |it| it.condition().map_or(it.oid(), |_| 0))
        .column("conkey", Int2.array(), |it| it.constraint().columns.clone())
        .column("conbin", Text, Constrained::condition)
        .column("connoinherit", Bool, |it| it.condition().is_none())
        .fixed("condeferrable condeferred", Bool, false)
        .fixed("convalidated conislocal", Bool, true)
        .fixed("contypid conparentid confrelid", Oid, 0)
        .fixed("confupdtype confdeltype confmatchtype", Letter, " ")
        .fixed("coninhcount", Int4, 0)
        .null("confkey confdelsetcols", Int2.array())
        .null("conpfeqop conppeqop conffeqop conexclop", Oid.array())
        .finish()
}

/// PostgreSQL keeps a view's query as a rule. Here the rule has the view's oid.
fn rules() -> Arc<dyn SystemTable> {
    Table::new("pg_rewrite", |all| all.classes_where(|class| matches!(class.kind, Kind::View { .. })))
        .column("oid", Oid, |view| view.oid)
        .fixed("rulename", Name, "_RETURN")
        .column("ev_class", Oid, |view| view.oid)
        .fixed("ev_type", Letter, "1")
        .fixed("ev_enabled", Letter, "O")
        .fixed("is_instead", Bool, true)
        .null("ev_qual", Text)
        .column("ev_action", Text, |view| view.definition())
        .finish()
}

/// A view's rule is internal to the view, and depends on the relations that it reads.
fn dependencies() -> Arc<dyn SystemTable> {
    let of = |class: &Arc<Class>| match &class.kind {
        Kind::View { uses, .. } => uses.iter().chain([&class.oid]).map(|&used| (class.oid, used)).collect(),
        _ => Vec::new(),
    };
    Table::new("pg_depend", move |all| all.classes.values().flat_map(of).collect())
        .fixed("classid", Oid, PG_REWRITE)
        .column("objid", Oid, |(view, _)| *view)
        .fixed("refclassid", Oid, PG_CLASS)
        .column("refobjid", Oid, |(_, used)| *used)
        .fixed("objsubid refobjsubid", Int4, 0)
        .column("deptype", Letter, |(view, used)| if view == used { "i" } else { "n" })
        .finish()
}

fn comments() -> Arc<dyn SystemTable> {
    let list = |all: &Arc<Inventory>| {
        let schemas = all.schemas.values().map(|schema| (schema.oid, PG_NAMESPACE, 0, &schema.comment));
        let relations = all.classes.values().flat_map(|class| {
            let comments =
                [&class.comment].into_iter().chain(class.columns.iter().map(|column| &column.comment));
            comments.enumerate().map(|(number, comment)| (class.oid, PG_CLASS, number, comment))
        });
        schemas
            .chain(relations)
            .filter_map(|(oid, catalog, number, text)| Some((oid, catalog, number, text.clone()?)))
            .collect()
    };
    Table::new("pg_description", list)
        .column("objoid", Oid, |(oid, ..)| *oid)
        .column("classoid", Oid, |(_, catalog, ..)| *catalog)
        .column("objsubid", Int4, |(.., number, _)| *number)
        .column("description", Text, |(.., text)| text.clone())
        .finish()
}
