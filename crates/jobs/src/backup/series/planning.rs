//! From a time to the files that must be read for it, and in which order.
//!
//! A backup that covers the time gives the catalog of that time, and finds each table's rows as
//! `AS OF` would have.

use std::collections::BTreeMap;
use std::path::PathBuf;

use understudy_council::PastTimes;
use understudy_files::Location;
use understudy_formats::Encoded;
use understudy_placement::Timestamp;
use understudy_transaction::BulkAction;
use understudy_values::{Result, SqlState};

use super::{Backup, Name, SavedChange, Series, StoredTable, doubt_about};
use crate::backup::manifest::check_files;
use crate::backup::versions::Selection;
use crate::backup::{Image, Summary};

pub struct RestorePlan {
    pub(super) root: Location,
    /// The catalog of the time.
    pub image: Image,
    /// By their keys, how much had been leased from the image's counters, by that time or since.
    pub leased: BTreeMap<String, u64>,
    /// By their keys, the entries that the backup's own catalog has, and that of the time lacks.
    pub later_entries: BTreeMap<String, Encoded>,
    /// A backup of format 9 has only its own catalog. These are then, by their keys, the entries of
    /// the tables that had other rows at the time, and perhaps other columns.
    pub former_entries: Vec<(String, Encoded)>,
    /// The keys of the image's scratch tables whose rows the backup lacks.
    pub left_out: Vec<String>,
    pub(super) tables: BTreeMap<Name, TablePlan>,
    /// Why its rows may be wrong although its files are whole.
    pub doubt: Option<String>,
    pub warnings: Vec<String>,
}

pub struct TablePlan {
    /// Names the backup, the timestamp and the stored table, which together decide the steps.
    pub source: String,
    /// Each must have ended before the next begins.
    pub steps: Vec<Step>,
}

/// Files that can be applied in any order.
pub(super) type Step = Vec<(PathBuf, Summary, Selection)>;

/// Where the rows were at some time.
pub(super) struct Moment<'b> {
    /// `None` for the backup's snapshot.
    asked: Option<Timestamp>,
    places: Vec<Place<'b>>,
    /// See [`RestorePlan::left_out`].
    pub left_out: Vec<String>,
}

/// The same for one table.
pub(super) struct Place<'b> {
    stored: &'b StoredTable,
    at: Timestamp,
    without: Vec<Timestamp>,
}

impl StoredTable {
    fn place_at(&self, times: &PastTimes, asked: Timestamp) -> Option<Place<'_>> {
        let mut at = asked;
        loop {
            match times.hide_undecided(self.id, asked, at) {
                Err(earlier) => at = earlier,
                Ok(without) => {
                    let is_known =
                        self.earliest <= at && without.iter().all(|it| self.earliest < *it);
                    return is_known.then_some(Place { stored: self, at, without });
                }
            }
        }
    }
}

impl Backup {
    pub(super) fn place_in_snapshot<'b>(&self, stored: &'b StoredTable) -> Place<'b> {
        Place { stored, at: self.snapshot, without: Vec::new() }
    }

    /// For a table that is loaded whole, from a chain that ends with this backup.
    pub(super) fn table_plan(
        &self,
        place: &Place<'_>,
        asked: Option<Timestamp>,
        chain: &[Backup],
    ) -> TablePlan {
        let when = asked.map_or("last".to_owned(), |asked| asked.0.to_string());
        let source = format!("{:016x}-{when}-{}", self.id, place.stored.id.0);
        TablePlan { source, steps: steps_to(place, chain, None) }
    }

    /// `None` unless it has all that is wanted. Without a time, that is its snapshot.
    pub(super) fn moment(
        &self,
        times: &PastTimes,
        time: Option<i64>,
        only: Option<&Name>,
    ) -> Option<Moment<'_>> {
        let asked =
            time.filter(|time| *time <= self.covers.1).and_then(|it| times.timestamp_at(it));
        if let Some(moment) = asked.and_then(|asked| self.moment_at(times, asked, only)) {
            return Some(moment);
        }
        let is_wanted =
            |it: &&StoredTable| it.is_in_snapshot && only.is_none_or(|name| it.name == *name);
        let place = |stored| self.place_in_snapshot(stored);
        let places = Vec::from_iter(self.tables.iter().filter(is_wanted).map(place));
        // Without history, a backup's own time stands for its snapshot.
        let is_own_time = time.is_none_or(|time| time == self.covers.1);
        (is_own_time && (only.is_none() || !places.is_empty())).then_some(Moment {
            asked: None,
            places,
            left_out: Vec::new(),
        })
    }

    fn moment_at(
        &self,
        times: &PastTimes,
        asked: Timestamp,
        only: Option<&Name>,
    ) -> Option<Moment<'_>> {
        if asked < self.known_from || self.salvaged.iter().any(|gap| gap.contains(&asked)) {
            return None;
        }
        let existing = || self.tables.iter().filter(|table| table.lifetime.contains(&asked));
        let mut moment = Moment { asked: Some(asked), places: Vec::new(), left_out: Vec::new() };
        let Some(name) = only else {
            for table in existing() {
                match table.place_at(times, asked) {
                    None if table.is_scratch => moment.left_out.push(table.key.clone()),
                    place => moment.places.push(place?),
                }
            }
            return Some(moment);
        };
        // If no table had the name then, it means the one that has it in the snapshot.
        let table = existing().find(|table| table.name_at(asked) == name).or_else(|| {
            let later = self.tables.iter().find(|it| it.is_in_snapshot && it.name == *name)?;
            existing().find(|table| table.key == later.key)
        });
        Some(Moment { places: vec![table?.place_at(times, asked)?], ..moment })
    }

    /// With how much had been leased from its counters.
    fn catalog_at(
        &self,
        asked: Option<Timestamp>,
        root: &Location,
    ) -> Result<(Image, BTreeMap<String, u64>)> {
        let Image { entries, next_id } = self.image.decode(root)?;
        let (mut entries, mut leases) = (BTreeMap::from_iter(entries), BTreeMap::new());
        let is_later = |change: &&SavedChange| asked.is_some_and(|asked| change.until > asked);
        for SavedChange { key, value, leased, .. } in self.superseded.iter().rev().filter(is_later)
        {
            leases.insert(key.clone(), *leased);
            match value {
                Some(value) => entries.insert(key.clone(), value.encoded(root)?),
                None => entries.remove(key),
            };
        }
        Ok((Image { entries: Vec::from_iter(entries), next_id }, leases))
    }
}

impl Series {
    /// For one of the [backups that cover the time](Self::backups_for). It reads only manifests.
    pub fn plan(&self, number: u64, time: Option<i64>, only: Option<&Name>) -> Result<RestorePlan> {
        let (chain, root) = (self.chain_of(self.read(number)?)?, self.root.clone());
        let backup = chain.last().expect("a chain has a backup");
        let Some(Moment { asked, places, left_out }) =
            backup.moment(&backup.past_times(&root)?, time, only)
        else {
            let (schema, name) = only.cloned().unwrap_or_default();
            return Err(SqlState::UNDEFINED_TABLE
                .error(format!("backup {number} has no table {schema}.{name}"))
                .with_hint("If it has been dropped, name an earlier time with --at."));
        };

        let (mut tables, mut former_entries) = (BTreeMap::new(), Vec::new());
        for place @ Place { stored, .. } in &places {
            let former = backup.of_format_9.as_ref().and_then(|old| old.former.get(&stored.id));
            if let Some(entry) = former {
                former_entries.push((stored.key.clone(), entry.encoded(&root)?));
            }
            let name = asked.map_or(&stored.name, |asked| stored.name_at(asked));
            tables.insert(name.clone(), backup.table_plan(place, asked, &chain));
        }
        let in_doubt = chain.iter().filter(|it| it.is_in_doubt()).map(|it| it.number);
        let doubt = doubt_about(&Vec::from_iter(in_doubt));
        let mut warnings = Vec::from_iter(doubt.clone());
        if let Some(old) = &backup.of_format_9
            && time.is_some_and(|time| time < backup.covers.1)
        {
            warnings.extend(old.warnings(backup.covers.1, only));
        }
        let (image, leased) = backup.catalog_at(asked, &root)?;
        let mut later_entries = BTreeMap::from_iter(backup.image.decode(&root)?.entries);
        image.entries.iter().for_each(|(key, _)| _ = later_entries.remove(key));
        let plain = RestorePlan::new(root, image, tables);
        Ok(RestorePlan {
            leased,
            later_entries,
            former_entries,
            left_out,
            doubt,
            warnings,
            ..plain
        })
    }
}

/// A key stays in one slice, so the layers of all slices that end together can be applied together.
/// With `held_at`, the table has its rows of that timestamp, and a base gives only what came later.
pub(super) fn steps_to(
    place: &Place<'_>,
    chain: &[Backup],
    held_at: Option<Timestamp>,
) -> Vec<Step> {
    let mut layers = Vec::new();
    for backup in chain {
        let stored = backup.tables.iter().filter(|it| it.id == place.stored.id);
        for (columns, own) in stored.flat_map(|it| &it.layers) {
            layers.extend(own.iter().map(|layer| (backup, columns, layer)));
        }
    }
    layers.sort_by_key(|(.., layer)| layer.end.at);
    let bases = layers.iter().filter(|(.., layer)| layer.is_base);
    let last_bases = BTreeMap::from_iter(bases.map(|(.., layer)| (layer.slice, layer.end.at)));
    let mut steps = BTreeMap::<_, Vec<_>>::new();
    for (backup, columns, layer) in layers {
        let is_superseded = last_bases.get(&layer.slice).is_some_and(|base| layer.end.at < *base);
        let is_held = layer.newest_change.is_some() && layer.newest_change <= held_at;
        if is_superseded || if layer.is_base { is_held } else { place.at <= layer.after } {
            continue;
        }
        let deletes = layer.has_removals || layer.is_base && held_at.is_some();
        let held_at = if layer.is_base { held_at } else { Some(Timestamp(0)) };
        let actions = [BulkAction::Delete, BulkAction::Insert].into_iter().enumerate();
        for (order, action) in actions.skip(usize::from(!deletes)) {
            let (columns, without) = (columns.clone(), place.without.clone());
            let chosen = Selection { columns, held_at, at: place.at, without, action };
            let files = backup.files_of(layer).map(|(path, it)| (path, it, chosen.clone()));
            steps.entry((layer.end.at, order)).or_default().extend(files);
        }
    }
    steps.into_values().collect()
}

impl RestorePlan {
    /// For a backup's own snapshot, of which nothing is left out or in doubt.
    pub(super) fn new(root: Location, image: Image, tables: BTreeMap<Name, TablePlan>) -> Self {
        RestorePlan {
            root,
            image,
            leased: BTreeMap::new(),
            later_entries: BTreeMap::new(),
            former_entries: Vec::new(),
            left_out: Vec::new(),
            tables,
            doubt: None,
            warnings: Vec::new(),
        }
    }

    /// For the plan of one table: has its rows go to one of this name. Gives its name in the image.
    pub fn rename(&mut self, new: &Name) -> Name {
        let (saved, plan) = self.tables.pop_first().expect("it has the table that was asked for");
        self.tables.insert(new.clone(), plan);
        saved
    }

    /// Makes sure that every file which it needs is there.
    pub async fn check_files(&self) -> Result<()> {
        check_steps(&self.root, self.tables.values().flat_map(|table| &table.steps)).await
    }
}

pub(super) fn check_steps<'s>(
    root: &'s Location,
    steps: impl Iterator<Item = &'s Step>,
) -> impl Future<Output = Result<()>> {
    let files = steps.flatten().map(|(path, summary, _)| (path.clone(), summary.clone()));
    check_files(root, files.collect())
}
