//! What a backup of a series says of each stored table. `TRUNCATE`, `REFRESH` and some kinds of
//! `ALTER` end one stored table and begin another, under the same key of the catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use understudy_council::{CatalogEntry, PastTimes, Superseded};
use understudy_formats::Encoded;
use understudy_placement::Timestamp;
use understudy_rows::TableId;
use understudy_storage::Versions;
use understudy_values::Result;

use crate::backup::NamedTable;
use crate::backup::versions::{Columns, Layer};

/// A schema and a name.
pub type Name = (String, String);

#[derive(Serialize, Deserialize)]
pub struct StoredTable {
    pub id: TableId,
    /// That of its entry in the catalog.
    pub key: String,
    /// The last that it had.
    pub name: Name,
    /// The others, oldest first, each with when it ended.
    pub former_names: Vec<(Name, Timestamp)>,
    /// From the decision that made it to the one that dropped or replaced it.
    pub lifetime: Range<Timestamp>,
    /// The lifetime does not show this, since a snapshot sees a backdated commit early.
    pub is_in_snapshot: bool,
    /// Its relation was both made and dropped since the backup before. If its rows have been given
    /// up, the rest of the system is restored without it.
    pub is_scratch: bool,
    /// The first timestamp that the chain's layers can show on every slice.
    pub earliest: Timestamp,
    /// How many rows each slice had at the snapshot.
    pub rows: Vec<u64>,
    /// Those that this backup added. The columns differ only if it was resumed after an `ALTER`.
    pub layers: Vec<(Columns, Vec<Layer>)>,
}

impl StoredTable {
    pub fn name_at(&self, timestamp: Timestamp) -> &Name {
        let former = self.former_names.iter().find(|(_, until)| *until > timestamp);
        former.map_or(&self.name, |(name, _)| name)
    }

    pub fn has_had(&self, name: &Name) -> bool {
        self.name == *name || self.former_names.iter().any(|(former, _)| former == name)
    }

    /// Where the part of its lifetime ends that cannot be shown. It is zero if there is none.
    pub fn lacks_until(&self, times: &PastTimes) -> Timestamp {
        match times.decided_upto(self.id, self.earliest) {
            first if first > self.lifetime.start => first.min(self.lifetime.end),
            _ => Timestamp(0),
        }
    }

    pub fn show_name(&self) -> String {
        format!("{}.{}", self.name.0, self.name.1)
    }
}

/// The tables of the snapshot's entries and of the superseded ones, with no layers yet. Each comes
/// with a shape that has every column of those entries, dropped ones too.
pub fn tables_of<'c>(
    superseded: &'c [Superseded],
    snapshot: impl Iterator<Item = (&'c str, &'c CatalogEntry)>,
    table_in: fn(&Encoded) -> Result<NamedTable>,
    last_backup: Timestamp,
) -> Result<Vec<(StoredTable, NamedTable)>> {
    let earlier = superseded.iter().map(|it| (&*it.key, it.entry.as_ref(), it.until));
    let last = snapshot.map(|(key, entry)| (key, Some(entry), Versions::NEVER));
    let mut tables = BTreeMap::<TableId, (StoredTable, NamedTable)>::new();
    let mut changed_at = BTreeMap::new();
    for (key, entry, until) in earlier.chain(last) {
        let since = changed_at.insert(key, until).unwrap_or_default();
        let Some(entry) = entry.filter(|entry| entry.table.is_some()) else { continue };
        let mut table = table_in(&entry.value)?;
        let mut stored = StoredTable {
            id: table.shape.id,
            key: key.to_owned(),
            name: (table.schema.clone(), table.name.clone()),
            former_names: Vec::new(),
            lifetime: since..until,
            is_in_snapshot: until == Versions::NEVER,
            is_scratch: false,
            earliest: Timestamp(0),
            rows: Vec::new(),
            layers: Vec::new(),
        };
        if let Some((before, NamedTable { shape, .. })) = tables.remove(&stored.id) {
            (stored.lifetime.start, stored.former_names) =
                (before.lifetime.start, before.former_names);
            stored.former_names.extend(Some((before.name, since)).filter(|it| it.0 != stored.name));
            let dropped =
                shape.columns.iter().filter(|it| table.shape.position_of(it.id).is_none());
            let dropped = Vec::from_iter(dropped.cloned());
            Arc::make_mut(&mut table.shape).columns.extend(dropped);
        }
        tables.insert(stored.id, (stored, table));
    }
    let all = tables.values().map(|(stored, _)| stored);
    let lasting = all.filter(|it| it.is_in_snapshot || it.lifetime.start <= last_backup);
    let lasting = BTreeSet::from_iter(lasting.map(|it| it.key.clone()));
    tables.values_mut().for_each(|(it, _)| it.is_scratch = !lasting.contains(&it.key));
    Ok(tables.into_values().collect())
}
