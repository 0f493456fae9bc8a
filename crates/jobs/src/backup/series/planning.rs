//! From a time to the files that must be read for it, and in which order.
//!
//! The first backup that was taken at or after the time gives the catalog, and finds each table's
//! rows as `AS OF` would have when that backup was taken.

use std::collections::BTreeMap;
use std::path::PathBuf;

use understudy_council::PastTimes;
use understudy_files::Location;
use understudy_formats::Encoded;
use understudy_placement::Timestamp;
use understudy_transaction::BulkAction;
use understudy_values::{Result, SqlError, SqlState};

use super::{Backup, Series, StoredTable, TableHistory, coverage, show_coverage, show_time};
use crate::backup::manifest::{SavedImage, check_files};
use crate::backup::versions::Selection;
use crate::backup::{Image, Summary};

/// A schema and a name.
type Name = (String, String);

pub struct RestorePlan {
    pub(super) root: Location,
    image: SavedImage,
    /// By their keys, the entries of the tables that had other rows then than when the backup was
    /// taken, and perhaps other columns.
    pub former_entries: Vec<(String, Encoded)>,
    pub(super) tables: BTreeMap<Name, TablePlan>,
    pub warnings: Vec<String>,
}

pub struct TablePlan {
    /// Names the backup, the timestamp and the stored table, which together decide the steps.
    pub source: String,
    /// Each must have ended before the next begins.
    pub steps: Vec<Vec<(PathBuf, Summary, Selection)>>,
}

/// Where a table's rows were at some time.
struct Place<'b> {
    stored: &'b StoredTable,
    at: Timestamp,
    without: Vec<Timestamp>,
}

impl TableHistory {
    fn is(&self, wanted: Option<&Name>) -> bool {
        wanted.is_none_or(|(schema, name)| self.schema == *schema && self.name == *name)
    }

    fn place_at(&self, times: &PastTimes, asked: Timestamp) -> Option<Place<'_>> {
        let mut at = asked;
        loop {
            let lasts = |it: &&StoredTable| it.former.as_ref().is_none_or(|(until, _)| *until > at);
            let stored = self.stored.iter().find(lasts)?;
            match times.hide_undecided(stored.id, asked, at) {
                Err(earlier) => at = earlier,
                Ok(without) => {
                    let earliest = self.known_from.max(stored.earliest);
                    let is_known = earliest <= at && without.iter().all(|it| earliest < *it);
                    return is_known.then_some(Place { stored, at, without });
                }
            }
        }
    }
}

impl Series {
    /// Without a time, it is for the last backup's snapshot. It reads only manifests.
    pub fn plan(&self, time: Option<i64>, only: Option<&Name>) -> Result<RestorePlan> {
        let chosen = match time {
            None => self.read(self.numbers.last().copied().unwrap_or_default())?,
            Some(time) => (self.readable().find(|backup| time <= backup.covers.1))
                .ok_or_else(|| self.not_covered(time, only))?,
        };
        let chain = self.chain_of(chosen)?;
        let backup = chain.last().expect("a chain has a backup");
        let times = backup.past_times(&self.root)?;
        let asked = time.and_then(|time| times.timestamp_at(time));
        let refusal = || self.not_covered(time.unwrap_or(backup.covers.1), only);
        let wanted = Vec::from_iter(backup.tables.iter().filter(|table| table.is(only)));
        let then: Option<Vec<_>> =
            asked.and_then(|asked| wanted.iter().map(|it| it.place_at(&times, asked)).collect());
        let (asked, places) = match then {
            _ if only.is_some() && wanted.is_empty() => return Err(refusal()),
            Some(places) => (asked, places),
            // Without history, a backup's own time stands for its snapshot.
            None if time.is_none_or(|time| time == backup.covers.1) => {
                let place = |stored| Place { stored, at: backup.snapshot, without: Vec::new() };
                let places = wanted.iter().map(|table| table.stored.last().map(place));
                (None, places.collect::<Option<_>>().ok_or_else(refusal)?)
            }
            None => return Err(refusal()),
        };

        let (mut tables, mut former_entries) = (BTreeMap::new(), Vec::new());
        for (table, place) in wanted.into_iter().zip(places) {
            if let Some((_, entry)) = &place.stored.former {
                former_entries.push((table.key.clone(), entry.encoded(&self.root)?));
            }
            let when = asked.map_or("last".to_owned(), |asked| asked.0.to_string());
            let source = format!("{:016x}-{when}-{}", backup.id, place.stored.id.0);
            let plan = TablePlan { source, steps: steps_to(&place, &chain) };
            tables.insert((table.schema.clone(), table.name.clone()), plan);
        }
        let is_earlier = time.is_some_and(|time| time < backup.covers.1);
        let dropped = backup.dropped.iter().filter(|it| only.is_none_or(|only| only == *it));
        let warn = |(schema, name): &Name| {
            format!(
                "a table {schema}.{name} was dropped before the backup of {}, so any rows that it \
                 had at this time are missing; the backup before that one has the table",
                show_time(backup.covers.1)
            )
        };
        let warnings = dropped.filter(|_| is_earlier).map(warn).collect();
        let (root, image) = (self.root.clone(), backup.image.clone());
        Ok(RestorePlan { root, image, former_entries, tables, warnings })
    }

    /// A damaged manifest must not keep the backups that do not need it from being restored.
    fn readable(&self) -> impl Iterator<Item = Backup> {
        self.numbers.iter().filter_map(|&number| self.read(number).ok())
    }

    fn not_covered(&self, time: i64, only: Option<&Name>) -> SqlError {
        let (mut spans, mut unreadable) = (Vec::new(), None);
        for &number in &self.numbers {
            match self.read(number).and_then(|it| Ok((it.past_times(&self.root)?, it))) {
                Ok((times, backup)) => {
                    let mut tables = backup.tables.iter().filter(|it| it.is(only)).peekable();
                    if only.is_none() || tables.peek().is_some() {
                        spans.push(coverage(tables, &times, backup.covers.1));
                    }
                }
                Err(error) => unreadable = Some(error.message),
            }
        }
        let subject = only.map(|(schema, name)| format!(" of table {schema}.{name}"));
        let refusal = SqlState::SNAPSHOT_TOO_OLD.error(format!(
            "cannot restore as of {}: the backups{} in {} cover {}",
            show_time(time),
            subject.unwrap_or_default(),
            self.root,
            show_coverage(&spans)
        ));
        unreadable.into_iter().fold(refusal, SqlError::with_detail)
    }
}

/// A key stays in one slice, so the layers of all slices that end together can be applied together.
fn steps_to(place: &Place<'_>, chain: &[Backup]) -> Vec<Vec<(PathBuf, Summary, Selection)>> {
    let mut layers = Vec::new();
    for backup in chain {
        let stored = backup.tables.iter().flat_map(|table| &table.stored);
        for (columns, own) in stored.filter(|it| it.id == place.stored.id).flat_map(|it| &it.layers)
        {
            layers.extend(own.iter().map(|layer| (backup, columns, layer)));
        }
    }
    layers.sort_by_key(|(.., layer)| layer.end.at);
    let bases = layers.iter().filter(|(.., layer)| layer.is_base);
    let last_bases = BTreeMap::from_iter(bases.map(|(.., layer)| (layer.slice, layer.end.at)));
    let mut steps = BTreeMap::<_, Vec<_>>::new();
    for (backup, columns, layer) in layers {
        let is_superseded = last_bases.get(&layer.slice).is_some_and(|base| layer.end.at < *base);
        if is_superseded || (!layer.is_base && place.at <= layer.after) {
            continue;
        }
        let actions = [BulkAction::Delete, BulkAction::Insert].into_iter().enumerate();
        for (order, action) in actions.skip(if layer.has_removals { 0 } else { 1 }) {
            let (columns, without) = (columns.clone(), place.without.clone());
            let chosen =
                Selection { columns, is_base: layer.is_base, at: place.at, without, action };
            let files = backup.files_of(layer).map(|(path, it)| (path, it, chosen.clone()));
            steps.entry((layer.end.at, order)).or_default().extend(files);
        }
    }
    steps.into_values().collect()
}

impl RestorePlan {
    pub fn image(&self) -> Result<Image> {
        self.image.decode(&self.root)
    }

    /// Has the rows of a table of the backup go to one of another name.
    pub fn rename(&mut self, saved: &Name, new: &Name) {
        let plan = self.tables.remove(saved);
        self.tables.extend(plan.map(|plan| (new.clone(), plan)));
    }

    /// Makes sure that every file which it needs is there.
    pub async fn check_files(&self) -> Result<()> {
        let reads = self.tables.values().flat_map(|table| &table.steps).flatten();
        let files = Vec::from_iter(reads.map(|(path, summary, _)| (path.clone(), summary.clone())));
        check_files(&self.root, files).await
    }
}
