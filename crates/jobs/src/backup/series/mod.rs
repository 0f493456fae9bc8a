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
//! A backup also has the changes to the catalog since its parent's time, and the tables that were
//! dropped or replaced since. So it covers the times in between, each with its own definitions.
//!
//! The invariants are these:
//!
//! 1. No file is ever changed, and a backup removes nobody's. So nothing is locked, and a backup
//!    that was paused can do no harm when it wakes.
//! 2. Only one manifest can be made for each number, and it appears whole.
//! 3. A backup needs nothing outside its chain. Only whole chains are pruned, and never the last.
//! 4. A chain does not go on across a salvage, which may have given up commits that it has. The
//!    next does not cover the times of those commits, and the two are pruned as one.

mod adding;
mod choosing;
mod following;
mod format_9;
mod planning;
mod pruning;
mod staging;
mod tables;

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use understudy_council::{Past, PastTimes};
use understudy_files::{Location, aside};
use understudy_host::SystemId;
use understudy_placement::Timestamp;
use understudy_rows::Value;
use understudy_values::{SqlState, SqlType, TimeZone, display_value};

pub use adding::add_to_series;
pub use following::{Applied, Increment, last_salvage};
pub use format_9::doubt_about;
pub use planning::RestorePlan;
pub use pruning::prune;
pub use staging::{RESTORING, discard_unfinished, is_too_large};
use tables::{Name, StoredTable};

use super::manifest::{self, SavedImage, SavedValue};
use super::versions::Layer;
use super::{At, Result, Summary, Unsigned, damaged};
use crate::{Workers, council_failure};

const BACKUPS: &str = "backups";
const FILES: &str = "files";

/// The manifest of one backup of a series. Its times are in microseconds since 1970.
#[derive(Serialize, Deserialize)]
pub struct Backup {
    pub number: u64,
    /// Random, so that no other series' backup passes for it.
    id: u64,
    /// That of the [`JobId`](super::JobId) which made it.
    command: u64,
    parent: Option<u64>,
    /// The backup before it may have the only copy of some commits, as after a salvage.
    follows_loss: bool,
    system: SystemId,
    snapshot: Timestamp,
    /// The first time from which it can give every table without a gap, and the last.
    pub covers: (i64, i64),
    /// The council's [`PastTimes`].
    times: SavedValue,
    image: SavedImage,
    /// The first timestamp whose catalog it can give.
    known_from: Timestamp,
    /// The timestamps since then for which a salvage may have changed the rows, in order.
    #[serde(default)]
    salvaged: Vec<Range<Timestamp>>,
    /// What leads back from the image to that catalog, oldest first.
    superseded: Vec<SavedChange>,
    /// Each that some catalog from then on has.
    tables: Vec<StoredTable>,
    #[serde(skip)]
    of_format_9: Option<format_9::Definitions>,
}

/// The council's [`Superseded`](understudy_council::Superseded).
#[derive(Serialize, Deserialize)]
struct SavedChange {
    key: String,
    value: Option<SavedValue>,
    leased: u64,
    until: Timestamp,
}

/// The backups that were in a folder when it was listed.
#[derive(Clone)]
pub struct Series {
    pub(super) root: Location,
    /// In order.
    pub(super) numbers: Vec<u64>,
    pub unsigned: Unsigned,
}

impl Series {
    /// One that has not been listed, which would cost more than reading a backup does.
    fn at(root: &Location) -> Series {
        Series { root: root.clone(), numbers: Vec::new(), unsigned: Unsigned::Refused }
    }

    pub fn list(root: &Location) -> Result<Series> {
        let found = root.join(BACKUPS).contents()?;
        let number = |name: &str| name.strip_suffix(".json")?.parse::<u32>().ok().map(u64::from);
        let mut numbers =
            BTreeSet::from_iter(found.iter().filter_map(|it| number(it.location.name())));
        let series = Series::at(root);
        // A store's listing leaves out empty objects, and so a manifest that has lost its bytes.
        let beside = |number: u64| [number.saturating_sub(1).max(1), number + 1];
        let mut unlisted = Vec::from_iter(numbers.iter().copied().flat_map(beside).chain([1]));
        while let Some(number) = unlisted.pop().filter(|_| !root.is_local()) {
            if !numbers.contains(&number) && series.manifest_of(number).size()?.is_some() {
                numbers.insert(number);
                unlisted.extend(beside(number));
            }
        }
        Ok(Series { numbers: Vec::from_iter(numbers), ..series })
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
        let (format, contents) =
            manifest::unseal(&path, self.unsigned).map_err(|error| match error.state {
                SqlState::UNDEFINED_FILE => damaged(&path, "is missing"),
                _ => error,
            })?;
        let backup: Backup = match format {
            format_9::FORMAT => format_9::convert(manifest::parse(&path, contents)?, &path)?,
            _ => manifest::parse(&path, contents)?,
        };
        let flaw = manifest::flaw(&backup.image, &backup.files())
            .or_else(|| (backup.number != number).then(|| "has been renamed".to_owned()));
        flaw.map_or(Ok(backup), |flaw| Err(damaged(&path, flaw)))
    }

    /// The backups that `last` needs, oldest first, and then itself.
    fn chain_of(&self, last: Backup) -> Result<Vec<Backup>> {
        self.chain_while(last, |_| true)
    }

    /// The same, but only as far back as the first that fails the test.
    fn chain_while(&self, last: Backup, test: impl Fn(&Backup) -> bool) -> Result<Vec<Backup>> {
        let mut chain = vec![last];
        while let Some(child) = chain.last().filter(|it| it.parent.is_some() && test(it)) {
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
        let layers = self.tables.iter().flat_map(|it| &it.layers).flat_map(|(_, layers)| layers);
        layers.flat_map(|layer| self.files_of(layer)).collect()
    }

    fn files_of(&self, layer: &Layer) -> impl Iterator<Item = (PathBuf, Summary)> {
        let folder = PathBuf::from(folder_of(self.number));
        layer.files.iter().map(move |(name, summary)| (folder.join(name), summary.clone()))
    }

    fn past_times(&self, root: &Location) -> Result<PastTimes> {
        self.times.encoded(root)?.decode().at(root)
    }

    /// Whether its rows may be wrong although its files are whole. See [`doubt_about`].
    pub fn is_in_doubt(&self) -> bool {
        self.of_format_9.is_some()
    }

    /// The timestamp of its last time, which is where the next backup must begin.
    fn reached(&self, root: &Location) -> Result<Timestamp> {
        Ok(self.past_times(root)?.timestamp_at(self.covers.1).unwrap_or(self.snapshot))
    }

    /// The first timestamp from which it has every table, or those that have had this name.
    fn whole_from(&self, times: &PastTimes, only: Option<&Name>) -> Option<Timestamp> {
        let is_wanted = |table: &&StoredTable| only.is_none_or(|name| table.has_had(name));
        let tables = self.tables.iter().filter(is_wanted);
        let made = match only {
            Some(_) => tables.clone().map(|table| table.lifetime.start).min()?,
            None => Timestamp(0),
        };
        tables.map(|table| table.lacks_until(times)).chain([self.known_from, made]).max()
    }

    /// The first and last times of each span in which it has them. The last ends at its own time.
    fn coverage(&self, times: &PastTimes, only: Option<&Name>) -> Vec<(i64, i64)> {
        let Some(mut from) = self.whole_from(times, only) else { return Vec::new() };
        let mut spans = Vec::new();
        for gap in &self.salvaged {
            let last = Some(Timestamp(gap.start.0 - 1)).filter(|&last| from <= last);
            spans
                .extend(last.and_then(|it| times.earliest_from(from).zip(times.earliest_from(it))));
            from = from.max(gap.end);
        }
        let (first, last) = (times.earliest_from(from), self.covers.1);
        spans.push((first.map_or(last, |first| first.min(last)), last));
        spans
    }
}

fn folder_of(number: u64) -> String {
    format!("{FILES}/{number:06}")
}

/// As `--at` reads it.
pub fn show_time(time: i64) -> String {
    display_value(&Value::Integer(time), SqlType::TimestampTz, TimeZone::default())
}

/// Joins the spans that overlap.
pub fn show_coverage(spans: &[(i64, i64)]) -> String {
    let mut joined = Vec::<(i64, i64)>::new();
    for &(first, last) in BTreeSet::from_iter(spans) {
        match joined.last_mut() {
            Some((_, end)) if first <= *end => *end = last.max(*end),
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

/// What the council knows of the past, without any changes to the catalog.
async fn past_of_rows(workers: &Workers) -> Result<Past> {
    workers.council.past(Timestamp(u64::MAX)).await.map_err(council_failure)
}
