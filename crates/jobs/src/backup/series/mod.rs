//! A *series* of incremental backups, from which any time that they cover can be restored.
//!
//! ```text
//! backups/N.json                       a backup's catalog and its layers; written last
//! files/N/TABLE-SLICE-RANDOM.parquet   the versions of rows that backup N added
//! ```
//!
//! A backup adds a [layer](super::versions::Layer) to each slice of a table that has changed since
//! its *parent*, which is the backup before it. One with no parent begins a *chain*. Layers hold
//! rows and not segments, so what compaction rewrites is not stored again.
//!
//! The invariants are these:
//!
//! 1. No file is ever changed, and a backup removes nobody's. So nothing is locked, and a backup
//!    that was paused can do no harm when it wakes.
//! 2. Only one manifest can be made for each number, and it appears whole.
//! 3. A backup needs nothing outside its chain. Only whole chains are pruned, and never the last.

mod adding;
mod planning;
mod pruning;
mod staging;

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use understudy_council::PastTimes;
use understudy_files::{Location, aside};
use understudy_host::SystemId;
use understudy_placement::Timestamp;
use understudy_rows::{TableId, Value};
use understudy_values::{SqlState, SqlType, TimeZone, display_value};

pub use adding::add_to_series;
pub use planning::RestorePlan;
pub use pruning::prune;
pub use staging::{RESTORING, discard_unfinished};

use super::manifest::{self, SavedImage, SavedValue};
use super::versions::{Columns, Layer};
use super::{At, Result, Summary, damaged};

const BACKUPS: &str = "backups";
const FILES: &str = "files";

/// The manifest of one backup of a series. Its times are in microseconds since 1970.
#[derive(Serialize, Deserialize)]
pub struct Backup {
    pub number: u64,
    /// Random, so that no other series' backup passes for it.
    id: u64,
    parent: Option<u64>,
    system: SystemId,
    snapshot: Timestamp,
    /// The first time at which it can give every table, and the last.
    pub covers: (i64, i64),
    /// The council's [`PastTimes`].
    times: SavedValue,
    image: SavedImage,
    tables: Vec<TableHistory>,
    /// The schemas and names of the tables that the backup before it had, and that it lacks.
    dropped: Vec<(String, String)>,
}

#[derive(Serialize, Deserialize)]
struct TableHistory {
    schema: String,
    name: String,
    /// That of its entry in the catalog.
    key: String,
    /// Before this it is not known which stored table had its rows.
    known_from: Timestamp,
    /// Oldest first. `TRUNCATE` and some kinds of `ALTER` begin a new one.
    stored: Vec<StoredTable>,
}

#[derive(Serialize, Deserialize)]
struct StoredTable {
    id: TableId,
    /// Unless it is the last: when it was replaced, and the entry that defined it.
    former: Option<(Timestamp, SavedValue)>,
    /// The first timestamp that the chain's layers can show on every slice.
    earliest: Timestamp,
    /// How many rows each slice had at the snapshot.
    rows: Vec<u64>,
    /// Those that this backup added. The columns differ only if it was resumed after an `ALTER`.
    layers: Vec<(Columns, Vec<Layer>)>,
}

/// The backups that were in a folder when it was listed.
#[derive(Clone)]
pub struct Series {
    pub(super) root: Location,
    /// In order.
    pub(super) numbers: Vec<u64>,
}

impl Series {
    pub fn list(root: &Location) -> Result<Series> {
        let found = root.join(BACKUPS).contents()?;
        let number = |name: &str| name.strip_suffix(".json")?.parse::<u32>().ok().map(u64::from);
        let mut numbers = Vec::from_iter(found.iter().filter_map(|it| number(it.location.name())));
        numbers.sort_unstable();
        Ok(Series { root: root.clone(), numbers })
    }

    /// `None` if there is a full backup, or nothing. Reading a full one needs no right to list it.
    pub async fn find(root: &Location) -> Result<Option<Series>> {
        let root = root.clone();
        aside(move || match root.join(manifest::NAME).size() {
            Ok(None) => Ok(Some(Series::list(&root)?).filter(|series| !series.numbers.is_empty())),
            _ => Ok(None),
        })
        .await
    }

    fn manifest_of(&self, number: u64) -> Location {
        self.root.join(&format!("{BACKUPS}/{number:06}.json"))
    }

    pub(super) fn read(&self, number: u64) -> Result<Backup> {
        let path = self.manifest_of(number);
        let backup: Backup = manifest::read_sealed(&path).map_err(|error| match error.state {
            SqlState::UNDEFINED_FILE => damaged(&path, "is missing"),
            _ => error,
        })?;
        let flaw = manifest::flaw(&backup.image, &backup.files())
            .or_else(|| (backup.number != number).then(|| "has been renamed".to_owned()));
        flaw.map_or(Ok(backup), |flaw| Err(damaged(&path, flaw)))
    }

    /// The backups that `last` needs, oldest first, and then itself.
    fn chain_of(&self, last: Backup) -> Result<Vec<Backup>> {
        let mut chain = vec![last];
        while let Some(child) = chain.last().filter(|it| it.parent.is_some()) {
            let parent = self.read(child.number.wrapping_sub(1))?;
            self.check_link(Some(&parent), child)?;
            chain.push(parent);
        }
        chain.reverse();
        Ok(chain)
    }

    pub(super) fn check_link(&self, before: Option<&Backup>, backup: &Backup) -> Result<()> {
        match backup.begins_chain() || backup.parent == before.map(|it| it.id) {
            true => Ok(()),
            false => Err(damaged(&self.manifest_of(backup.number), "lacks the backup before it")),
        }
    }

    /// Fails if another backup has taken the number.
    fn publish(&self, backup: &Backup) -> Result<()> {
        let (path, sealed) = (self.manifest_of(backup.number), manifest::seal(backup)?);
        let taken = || {
            let message = format!("another backup was added to {} meanwhile", self.root);
            SqlState::DUPLICATE_FILE.error(message)
        };
        if !path.is_local() {
            return match path.claim(&sealed) {
                Err(error) if error.state == SqlState::DUPLICATE_FILE => Err(taken()),
                claimed => claimed.and_then(|()| self.read(backup.number).map(drop)),
            };
        }
        let folder = self.root.join(&folder_of(backup.number));
        let draft = folder.join(&format!("{:016x}.manifest", backup.id));
        manifest::write_checked(&draft, &sealed)?;
        folder.sync_folder()?;
        // Unlike a rename, a link does not replace what is there.
        let linked = std::fs::hard_link(draft.to_string(), path.to_string());
        draft.remove()?;
        match linked {
            Err(error) if error.kind() == std::io::ErrorKind::AlreadyExists => Err(taken()),
            linked => linked.at(&path).and_then(|()| path.parent().sync_folder()),
        }
    }
}

impl Backup {
    pub fn begins_chain(&self) -> bool {
        self.parent.is_none()
    }

    /// Its own, by their paths within the series.
    pub(super) fn files(&self) -> Vec<(PathBuf, Summary)> {
        let stored = self.tables.iter().flat_map(|table| &table.stored);
        let layers = stored.flat_map(|it| &it.layers).flat_map(|(_, layers)| layers);
        layers.flat_map(|layer| self.files_of(layer)).collect()
    }

    fn files_of(&self, layer: &Layer) -> impl Iterator<Item = (PathBuf, Summary)> {
        let folder = PathBuf::from(folder_of(self.number));
        layer.files.iter().map(move |(name, summary)| (folder.join(name), summary.clone()))
    }

    fn past_times(&self, root: &Location) -> Result<PastTimes> {
        self.times.encoded(root)?.decode().at(root)
    }
}

impl TableHistory {
    /// The first timestamp from which every later one can be shown.
    fn earliest(&self) -> Timestamp {
        let (mut earliest, mut began) = (self.known_from, Timestamp(0));
        for stored in &self.stored {
            let until = stored.former.as_ref().map_or(Timestamp(u64::MAX), |(until, _)| *until);
            if stored.earliest > began {
                earliest = earliest.max(stored.earliest.min(until));
            }
            began = until;
        }
        earliest
    }
}

/// The first and the last time at which a backup that was taken at `time` has all these tables.
fn coverage<'t>(
    tables: impl Iterator<Item = &'t TableHistory>,
    times: &PastTimes,
    time: i64,
) -> (i64, i64) {
    let earliest = tables.map(TableHistory::earliest).max().unwrap_or_default();
    (times.first_from(earliest).map_or(time, |first| first.min(time)), time)
}

fn folder_of(number: u64) -> String {
    format!("{FILES}/{number:06}")
}

/// As `--at` reads it.
pub fn show_time(time: i64) -> String {
    display_value(&Value::Integer(time), SqlType::TimestampTz, TimeZone::default())
}

/// Joins the spans that overlap, which must be in the order of their ends.
pub fn show_coverage(spans: &[(i64, i64)]) -> String {
    let mut joined = Vec::<(i64, i64)>::new();
    for &(first, last) in spans {
        match joined.last_mut() {
            Some((_, end)) if first <= *end => *end = last,
            _ => joined.push((first, last)),
        }
    }
    let show = |&(first, last): &(i64, i64)| match first == last {
        true => show_time(last),
        false => format!("{} to {}", show_time(first), show_time(last)),
    };
    match joined.is_empty() {
        true => "no time".to_owned(),
        false => Vec::from_iter(joined.iter().map(show)).join(", and "),
    }
}
