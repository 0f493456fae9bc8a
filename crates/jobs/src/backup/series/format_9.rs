//! The incremental backups of format 9, which are all in doubt.
//!
//! Their release could give the rows of a layer each other's lifetimes, and nothing in a file shows
//! whether it did. Nor do they have the catalog's history, but only the definitions of the tables
//! that were replaced.

use std::collections::BTreeMap;

use serde::Deserialize;
use understudy_council::PastTimes;
use understudy_files::Location;
use understudy_formats::Format;
use understudy_host::SystemId;
use understudy_placement::Timestamp;
use understudy_rows::TableId;
use understudy_storage::Versions;

use super::{Backup, Name, StoredTable, show_time};
use crate::backup::manifest::{SavedImage, SavedValue};
use crate::backup::versions::{Columns, Layer};
use crate::backup::{At, Result};

pub const FORMAT: Format = Format(9);

#[derive(Deserialize)]
pub struct Backup9 {
    number: u64,
    id: u64,
    parent: Option<u64>,
    system: SystemId,
    snapshot: Timestamp,
    covers: (i64, i64),
    times: SavedValue,
    image: SavedImage,
    tables: Vec<TableHistory9>,
    dropped: Vec<Name>,
}

#[derive(Deserialize)]
struct TableHistory9 {
    schema: String,
    name: String,
    key: String,
    known_from: Timestamp,
    /// Oldest first.
    stored: Vec<StoredTable9>,
}

#[derive(Deserialize)]
struct StoredTable9 {
    id: TableId,
    /// Unless it is the last: the first snapshot that sees its successor, and its entry.
    former: Option<(Timestamp, SavedValue)>,
    earliest: Timestamp,
    rows: Vec<u64>,
    layers: Vec<(Columns, Vec<Layer>)>,
}

/// What such a backup has in place of the catalog's history.
pub struct Definitions {
    /// The last entry of each table that was replaced.
    pub former: BTreeMap<TableId, SavedValue>,
    /// The tables that the backup before it had, and that it lacks.
    dropped: Vec<Name>,
}

pub fn convert(old: Backup9, path: &Location) -> Result<Backup> {
    let Backup9 { number, id, parent, system, snapshot, covers, times, image, dropped, .. } = old;
    let past: PastTimes = times.encoded(path)?.decode().at(path)?;
    let (mut tables, mut former) = (Vec::new(), BTreeMap::new());
    for TableHistory9 { schema, name, key, known_from, stored } in old.tables {
        let (mut start, mut stored) = (Timestamp(0), stored.into_iter().peekable());
        while let Some(table) = stored.next() {
            let end = match table.former.as_ref().zip(stored.peek()) {
                Some(((until, _), successor)) => past.decided_upto(successor.id, *until),
                None => Versions::NEVER,
            };
            former.extend(table.former.map(|(_, entry)| (table.id, entry)));
            tables.push(StoredTable {
                id: table.id,
                key: key.clone(),
                name: (schema.clone(), name.clone()),
                former_names: Vec::new(),
                lifetime: std::mem::replace(&mut start, end)..end,
                is_in_snapshot: end == Versions::NEVER,
                is_scratch: false,
                earliest: table.earliest.max(known_from),
                rows: table.rows,
                layers: table.layers,
            });
        }
    }
    Ok(Backup {
        number,
        id,
        command: id,
        parent,
        follows_loss: false,
        system,
        snapshot,
        covers,
        times,
        image,
        known_from: Timestamp(0),
        salvaged: Vec::new(),
        superseded: Vec::new(),
        tables,
        of_format_9: Some(Definitions { former, dropped }),
    })
}

impl Definitions {
    /// For a restore of a time before the backup's own, which is `taken_at`.
    pub fn warnings(&self, taken_at: i64, only: Option<&Name>) -> Vec<String> {
        let taken_at = show_time(taken_at);
        let mut warnings = vec![format!(
            "the definitions, sequences and grants are those of {taken_at}, since an earlier \
             release made the backup; test the constraints, and look at the sequences and grants"
        )];
        for (schema, name) in self.dropped.iter().filter(|it| only.is_none_or(|only| only == *it)) {
            warnings.push(format!(
                "a table {schema}.{name} was dropped before the backup of {taken_at}, so any rows \
                 that it had at this time are missing; the backup before that one has the table"
            ));
        }
        warnings
    }
}

/// The warning for the backups with these numbers, in order, unless there is none.
pub fn doubt_about(numbers: &[u64]) -> Option<String> {
    let subject = match numbers {
        [] => return None,
        [only] => format!("backup {only} is"),
        [first, .., last] => format!("backups {first} to {last} are"),
    };
    Some(format!(
        "{subject} in doubt: an earlier release could write incremental backups that restore \
         without some committed rows, and with some deleted ones; prefer a later chain or a full \
         backup"
    ))
}
