//! The catalogs of indexes, constraints and sequences.

use std::sync::Arc;

use understudy_values::SqlType::{Bool, Int2, Int2Vector, Int4, Int8, Letter, Name, Oid, Text};

use super::{TableConstraint, Tables, has_parts};
use crate::inventory::Class;
use crate::table::Table;
use crate::{Index, Inventory, Key, KeyOrder, Kind, Sequence, Sort, SystemTable};

pub fn tables() -> Tables {
    vec![indexes(), constraints(), sequences(), listed_sequences()]
}

fn indexes() -> Arc<dyn SystemTable> {
    let index = |class: &Arc<Class>| match &class.kind {
        Kind::Index { table, index } => Some((class.oid, *table, index.clone())),
        _ => None,
    };
    let vector =
        |numbers: &[usize]| numbers.iter().map(usize::to_string).collect::<Vec<_>>().join(" ");
    let bits = |it: &KeyOrder| usize::from(it.descending) + 2 * usize::from(it.nulls_first);
    let computed = |it: &Index| {
        Vec::from_iter(
            it.keys
                .iter()
                .zip(&it.columns)
                .filter(|(_, column)| **column == 0)
                .map(|(key, _)| key.as_str()),
        )
        .join(", ")
    };
    Table::new("pg_index", move |all| all.classes_of(has_parts).iter().filter_map(index).collect())
        .column("indexrelid", Oid, |(index, ..)| *index)
        .key(Key::Oid)
        .column("indrelid", Oid, |(_, table, _)| *table)
        .key(Key::Oid)
        .column("indnatts", Int2, |(.., it)| it.keys.len())
        .column("indnkeyatts", Int2, |(.., it)| it.keys.len())
        .column("indkey", Int2Vector, move |(.., it)| vector(&it.columns))
        .column("indoption", Int2Vector, move |(.., it)| {
            vector(&Vec::from_iter(it.orders.iter().map(bits)))
        })
        .column("indcollation", Oid.array(), |(.., it)| vec![0; it.keys.len()])
        .column("indclass", Oid.array(), |(.., it)| vec![0; it.keys.len()])
        .column("indisunique", Bool, |(.., it)| it.is_unique)
        .column("indisprimary", Bool, |(.., it)| it.is_primary)
        .column("indnullsnotdistinct", Bool, |(.., it)| !it.nulls_are_distinct)
        .column("indexprs", Text, move |(.., it)| {
            Some(computed(it)).filter(|text| !text.is_empty())
        })
        .column("indpred", Text, |(.., it)| it.predicate.clone())
        .fixed("indimmediate indisvalid indisready indislive", Bool, true)
        .fixed("indisexclusion indisclustered indcheckxmin indisreplident", Bool, false)
        .finish()
}

fn constraints() -> Arc<dyn SystemTable> {
    let list = |all: &Arc<Inventory>| {
        let with_index = |it: TableConstraint| match (it.reference(), it.condition()) {
            (Some(reference), _) => {
                (all.referenced_index(reference).map_or(0, |index| index.oid), it)
            }
            (None, condition) => (condition.map_or(it.oid(), |_| 0), it),
        };
        TableConstraint::all(all.classes_of(has_parts)).into_iter().map(with_index).collect()
    };
    let letter = |reaction: Option<&str>| match reaction {
        Some("NO ACTION") => "a",
        Some("RESTRICT") => "r",
        Some("CASCADE") => "c",
        Some("SET NULL") => "n",
        Some(_) => "d",
        None => " ",
    };
    Table::new("pg_constraint", list)
        .column("oid", Oid, |(_, it)| it.oid())
        .key(Key::Oid)
        .column("conname", Name, |(_, it)| it.constraint().name.clone())
        .key(Key::Name)
        .column("connamespace", Oid, |(_, it)| it.class.namespace)
        .key(Key::Schema)
        .column("contype", Letter, |(_, it)| it.kind().0)
        .column("conrelid", Oid, |(_, it)| it.class.oid)
        .key(Key::Oid)
        .column("conindid", Oid, |(index, _)| *index)
        .column("conkey", Int2.array(), |(_, it)| it.constraint().columns.clone())
        .column("conbin", Text, |(_, it)| it.condition())
        .column("connoinherit", Bool, |(_, it)| it.condition().is_none())
        .column("condeferrable", Bool, |(_, it)| it.is_deferred())
        .column("condeferred", Bool, |(_, it)| it.is_deferred())
        .column("confrelid", Oid, |(_, it)| it.reference().map_or(0, |reference| reference.table))
        .key(Key::Referenced)
        .column("confkey", Int2.array(), |(_, it)| {
            it.reference().map(|reference| reference.columns.clone())
        })
        .column("confupdtype", Letter, move |(_, it)| {
            letter(it.reference().map(|reference| reference.on_update))
        })
        .column("confdeltype", Letter, move |(_, it)| {
            letter(it.reference().map(|reference| reference.on_delete))
        })
        .column("confmatchtype", Letter, |(_, it)| it.reference().map_or(" ", |_| "s"))
        .fixed("convalidated conislocal", Bool, true)
        .fixed("contypid conparentid", Oid, 0)
        .fixed("coninhcount", Int4, 0)
        .null("confdelsetcols", Int2.array())
        .null("conpfeqop conppeqop conffeqop conexclop", Oid.array())
        .finish()
}

fn every_sequence(all: &Arc<Inventory>) -> Vec<(Arc<Class>, Sequence)> {
    let sequences = all.relations(&[Sort::Sequence]);
    sequences.iter().filter_map(|class| Some((class.clone(), class.sequence()?))).collect()
}

fn sequences() -> Arc<dyn SystemTable> {
    Table::new("pg_sequence", every_sequence)
        .column("seqrelid", Oid, |(class, _)| class.oid)
        .key(Key::Oid)
        .column("seqtypid", Oid, |(_, it)| it.sql_type.oid())
        .column("seqstart", Int8, |(_, it)| it.start)
        .column("seqincrement", Int8, |(_, it)| it.increment)
        .column("seqmax", Int8, |(_, it)| it.greatest)
        .column("seqmin", Int8, |(_, it)| it.least)
        .fixed("seqcache", Int8, 1)
        .column("seqcycle", Bool, |(_, it)| it.cycles)
        .finish()
}

fn listed_sequences() -> Arc<dyn SystemTable> {
    Table::new("pg_sequences", every_sequence)
        .column("schemaname", Name, |(class, _)| class.schema.clone())
        .key(Key::Schema)
        .column("sequencename", Name, |(class, _)| class.name.clone())
        .key(Key::Name)
        .column("sequenceowner", Name, |(class, _)| class.owner.1.clone())
        .column("data_type", Name, |(_, it)| it.sql_type.to_string())
        .column("start_value", Int8, |(_, it)| it.start)
        .column("min_value", Int8, |(_, it)| it.least)
        .column("max_value", Int8, |(_, it)| it.greatest)
        .column("increment_by", Int8, |(_, it)| it.increment)
        .column("cycle", Bool, |(_, it)| it.cycles)
        .fixed("cache_size", Int8, 1)
        .null("last_value", Int8)
        .finish()
}
