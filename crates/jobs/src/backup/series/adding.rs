//! Adding a backup to a series, as its gateway does it.
//!
//! An attempt that fails leaves its layers, each with a [`Receipt`]. The next attempt has a later
//! snapshot, so it takes those layers as they are, and adds the changes since.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use understudy_council::{Past, PastTimes, Superseded};
use understudy_files::{Location, aside};
use understudy_formats::{Encoded, Format};
use understudy_host::SystemId;
use understudy_placement::{SliceId, Timestamp};
use understudy_rows::{TableId, TableShape};
use understudy_transaction::ReadView;
use understudy_values::{Result, SqlError, SqlState};

use super::tables::tables_of;
use super::{
    BACKUPS, Backup, FILES, SavedChange, Series, StoredTable, folder_of, past_of_rows, show_time,
};
use crate::backup::files::{Direction, Outcome};
use crate::backup::image::{Image, NamedTable, Tables};
use crate::backup::manifest::{self, REQUESTS_AT_ONCE, SavedImage, SavedValue, check_files};
use crate::backup::saving::save_slice;
use crate::backup::versions::{Columns, Layer, LayerEnd, LayerStart, RECEIPT_ENDING, Receipt};
use crate::backup::{JobId, Progress, Unsigned, is_unusable};
use crate::{Workers, council_failure};

/// Most tables have few changes, and one after another they would each cost a round trip.
const TABLES_AT_ONCE: usize = 4;
/// A warning names no more tables than this.
const MAX_NAMES: usize = 5;

/// Gives the times that the new backup covers, and warnings for the operator. `table_in` reads a
/// table's entry in the catalog.
pub async fn add_to_series(
    workers: &Workers,
    JobId { command, attempt }: JobId,
    snapshot: impl Future<Output = Result<(Image, Tables, ReadView)>>,
    table_in: fn(&Encoded) -> Result<NamedTable>,
    to: &Location,
    begins_chain: bool,
    progress: &Mutex<Progress>,
) -> Result<((i64, i64), Vec<String>)> {
    let (council, root) = (&workers.council, to.clone());
    let system = council.system().ok_or_else(|| SqlError::internal("the system is unknown"))?;
    let (series, previous, begins_chain) = aside(move || {
        let (series, previous) = open(&root, system, begins_chain)?;
        // A second chain would push one more of the older chains out at the next prune.
        let has_begun = begins_chain && attempt > 0 && series.is_in_chain_of(command)?;
        Ok::<_, SqlError>((series, previous, begins_chain && !has_begun))
    })
    .await?;
    let number = series.numbers.last().map_or(1, |last| last + 1);
    council.hold_history(to.to_string(), Timestamp(0)).await.map_err(council_failure)?;

    let time = council.read_clock(Duration::ZERO).await.map_err(council_failure)?.now;
    // Once this has been answered, a snapshot has every commit up to that time.
    _ = council.timestamp_at(time).await.map_err(council_failure)?;
    // The transaction holds the snapshot until the backup ends.
    let (image, Tables { transaction, tables, .. }, view) = snapshot.await?;
    let snapshot = view.snapshot;
    let of_rows = past_of_rows(workers).await?;
    let salvaged = of_rows.salvaged();
    let parent = previous.as_ref().filter(|_| !begins_chain);
    let objection = parent.and_then(|it| it.objection_to_following(snapshot, salvaged));
    let mut warnings =
        Vec::from_iter(objection.map(|it| format!("a new chain begins, since {it}")));
    let parent = parent.filter(|_| objection.is_none());
    let after = parent.map_or(Ok(Timestamp(0)), |parent| parent.reached(to))?;
    // All the history from before such a salvage may lack rows that had been committed by then.
    let mut past =
        council.past(after.max(of_rows.unmeasured_salvage)).await.map_err(council_failure)?;
    // A key's first change after the snapshot may be one that the snapshot sees early.
    let mut changed_later = BTreeSet::new();
    past.superseded.retain(|it| it.until <= snapshot || changed_later.insert(it.key.clone()));

    let last_snapshot = previous.as_ref().map(|it| it.snapshot).unwrap_or_default();
    let wanted =
        tables_of(&past.superseded, transaction.catalog().scan(""), table_in, last_snapshot)?;
    let slices = Vec::from_iter(council.map().layout.slices().iter().map(|slice| slice.id));
    let total_files = (wanted.len() * slices.len()) as u64;
    *progress.lock() =
        Progress { tables: tables.len(), total_files, is_of_series: true, ..Progress::default() };
    let is_usable = |it: &Receipt| {
        it.system == system && it.parent == parent.map(|it| it.id) && it.layer.end.at > salvaged
    };
    let receipts = receipts_in(to.join(&folder_of(number)), is_usable).await?;
    let attempt = Attempt { workers, to, number, system, view, slices, parent, receipts, progress };
    let tables = attempt.save_all(wanted, &past, salvaged, &mut warnings).await?;

    let saved = |Superseded { key, entry, leased, until }| SavedChange {
        key,
        value: entry.map(|entry| SavedValue::of(&entry.value)),
        leased,
        until,
    };
    let gaps = past.salvages.iter().filter(|it| it.at > past.known_from);
    let mut gaps = Vec::from_iter(gaps.map(|it| Timestamp(it.whole_until.0 + 1)..it.at));
    gaps.sort_by_key(|gap| gap.start);
    let mut backup = Backup {
        number,
        id: workers.host.random(),
        command,
        parent: parent.map(|it| it.id),
        follows_loss: previous.is_some() && !(salvaged..=snapshot).contains(&last_snapshot),
        system,
        snapshot,
        covers: (time, time),
        times: SavedValue::of(&Encoded::of(&past.times)),
        image: SavedImage::of(image),
        known_from: past.known_from,
        salvaged: gaps,
        superseded: past.superseded.into_iter().map(saved).collect(),
        tables,
        of_format_9: None,
    };
    backup.covers = backup.coverage(&past.times, None).pop().unwrap_or(backup.covers);
    if let Some(previous) = &previous {
        warnings.extend(backup.gap_after(previous.reached(to)?, previous.covers.1, &past.times));
    }
    let (covers, reached) = (backup.covers, backup.reached(to)?);
    check_files(to, backup.files()).await?;
    aside(move || {
        series.publish(&backup)?;
        // After a long pause its number may be free again because its chain has been pruned.
        match Series::list(&series.root)?.numbers.last() == Some(&number) {
            true => Ok(()),
            false => Err(SqlState::DUPLICATE_FILE
                .error(format!("later backups were added to {} meanwhile", series.root))),
        }
    })
    .await?;
    // The next backup's layers begin at this snapshot, and its catalog at this time. A failure only
    // keeps more history than need be.
    _ = council.hold_history(to.to_string(), reached.min(snapshot)).await;
    Ok((covers, warnings))
}

impl Backup {
    /// Why a backup at `snapshot` cannot build on this one, if it cannot.
    fn objection_to_following(&self, snapshot: Timestamp, salvaged: Timestamp) -> Option<&str> {
        if self.is_in_doubt() {
            Some("the backups of an earlier release are in doubt")
        } else if self.snapshot < salvaged {
            Some("a salvage may have given up commits that the last backup has")
        } else {
            (self.snapshot > snapshot).then_some("the system has gone back behind the last backup")
        }
    }

    /// The warning if it does not reach back to a timestamp, which is that of `time`.
    fn gap_after(&self, reached: Timestamp, time: i64, times: &PastTimes) -> Option<String> {
        let lacking = self.tables.iter().filter(|table| table.lacks_until(times) > reached);
        let names = BTreeSet::from_iter(lacking.clone().map(StoredTable::show_name));
        let mut subjects = Vec::from_iter(names.iter().take(MAX_NAMES).map(String::as_str));
        subjects.extend((names.len() > MAX_NAMES).then_some("other tables"));
        subjects.extend((self.known_from > reached).then_some("the definitions"));
        let lost = self.salvaged.iter().find(|gap| gap.end > reached);
        if times.earliest_from(Timestamp(0)).is_none() || subjects.is_empty() && lost.is_none() {
            return None;
        }
        let lost_from = lost.filter(|_| subjects.is_empty()).map(|gap| gap.start);
        let time = lost_from.and_then(|it| times.earliest_from(it)).map_or(time, |it| it.max(time));
        let mut reason = match self.follows_loss {
            true => "their commits may have been lost".to_owned(),
            false => {
                format!("the history of {} does not reach the last backup", subjects.join(", "))
            }
        };
        if self.known_from <= reached
            && lost.is_none()
            && lacking.into_iter().all(|table| table.is_scratch)
        {
            reason += "; everything else can still be restored to them";
        }
        let (from, to) = (show_time(time), show_time(self.covers.0));
        Some(format!("the times from {from} to {to} are not covered, because {reason}"))
    }
}

impl Series {
    /// Whether the last chain was begun by this command.
    fn is_in_chain_of(&self, command: u64) -> Result<bool> {
        for &number in self.numbers.iter().rev() {
            match self.read(number) {
                Ok(backup) if backup.begins_chain() => return Ok(backup.command == command),
                Err(error) if is_unusable(&error) => break,
                other => drop(other?),
            }
        }
        Ok(false)
    }
}

/// The series in `root`, which is begun if need be, and its last backup.
fn open(root: &Location, system: SystemId, begins_chain: bool) -> Result<(Series, Option<Backup>)> {
    let series = Series::list(root)?;
    let Some(&last) = series.numbers.last() else {
        if root.contents()?.iter().any(|it| it.location.parent() != root.join(&folder_of(1))) {
            let message = format!("{root} is not empty, and holds no incremental backup");
            return Err(SqlState::DUPLICATE_FILE.error(message));
        }
        [BACKUPS, FILES].iter().try_for_each(|folder| root.join(folder).create_folder())?;
        return Ok((series, None));
    };
    match series.read(last) {
        Ok(last) if last.system != system => Err(SqlState::DUPLICATE_FILE
            .error(format!("{root} holds the backups of another system"))
            .with_hint("Each system needs a path of its own, and so does one that was restored.")),
        Ok(last) => Ok((series, Some(last))),
        Err(error) if !is_unusable(&error) => Err(error),
        Err(_) if begins_chain => Ok((series, None)),
        Err(error) => Err(error.with_hint("A backup with --new-chain needs no earlier one.")),
    }
}

type Receipts = BTreeMap<(TableId, SliceId), Vec<Receipt>>;

/// The layers that earlier attempts finished, and whose files are still there, oldest first.
async fn receipts_in(folder: Location, is_usable: impl Fn(&Receipt) -> bool) -> Result<Receipts> {
    let found = aside(move || folder.create_folder().and_then(|()| folder.contents())).await?;
    let sizes = BTreeMap::from_iter(found.iter().map(|it| (it.location.name(), it.bytes)));
    let mut paths = Vec::from_iter(found.iter().map(|it| it.location.clone()));
    paths.retain(|path| path.name().ends_with(RECEIPT_ENDING));
    // One that was half written, or by another release, only costs its layer.
    let read = |path: Location| {
        aside(move || {
            let (format, contents) = manifest::unseal(&path, Unsigned::Refused)?;
            (format == Format::CURRENT).then(|| manifest::parse(&path, contents)).transpose()
        })
    };
    let all: Vec<_> = stream::iter(paths).map(read).buffered(REQUESTS_AT_ONCE).collect().await;
    let mut receipts = Receipts::new();
    for receipt in all.into_iter().flatten().flatten().filter(is_usable) {
        if receipt.layer.files.iter().all(|(name, it)| sizes.get(&**name) == Some(&it.bytes)) {
            receipts.entry((receipt.table, receipt.layer.slice)).or_default().push(receipt);
        }
    }
    receipts.values_mut().for_each(|own| own.sort_by_key(|it| it.layer.end.at));
    Ok(receipts)
}

struct Attempt<'a> {
    workers: &'a Workers,
    to: &'a Location,
    number: u64,
    system: SystemId,
    view: ReadView,
    slices: Vec<SliceId>,
    parent: Option<&'a Backup>,
    receipts: Receipts,
    progress: &'a Mutex<Progress>,
}

impl Attempt<'_> {
    /// Gives each table its layers. `salvaged` is the last salvage that the parent was chosen by.
    async fn save_all(
        &self,
        wanted: Vec<(StoredTable, NamedTable)>,
        past: &Past,
        salvaged: Timestamp,
        warnings: &mut Vec<String>,
    ) -> Result<Vec<StoredTable>> {
        let earlier = self.parent.iter().flat_map(|it| &it.tables);
        let earlier = BTreeMap::from_iter(earlier.map(|stored| (stored.id, stored)));
        let saving = Vec::from_iter(wanted.into_iter().map(|(stored, table)| {
            let earlier = earlier.get(&stored.id).copied();
            self.save(stored, table, earlier, past)
        }));
        let mut saved: Vec<_> = stream::iter(saving).buffered(TABLES_AT_ONCE).try_collect().await?;

        let still = past_of_rows(self.workers).await?;
        if still.salvaged() > salvaged.min(self.view.snapshot) {
            return Err(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE
                .error("a salvage has changed the rows while they were being backed up")
                .with_hint("Run the backup again."));
        }
        for (stored, was_read) in &mut saved {
            // No snapshot holds a former table. If it went meanwhile, it may have read as empty.
            if *was_read && !stored.is_in_snapshot && still.is_dropped(stored.id) {
                (stored.earliest, stored.layers) = (stored.lifetime.end, Vec::new());
            }
            let mut layers = stored.layers.iter().flat_map(|(_, layers)| layers);
            if earlier.contains_key(&stored.id) && layers.any(|layer| layer.is_base) {
                warnings.push(format!(
                    "{} was stored again, because its history no longer reaches the last backup; \
                     back up more often, or raise history_retention or undo_budget",
                    stored.show_name()
                ));
            }
        }
        Ok(saved.into_iter().map(|(stored, _)| stored).collect())
    }

    /// Also says whether the workers were asked for the table.
    async fn save(
        &self,
        mut stored: StoredTable,
        mut table: NamedTable,
        earlier: Option<&StoredTable>,
        past: &Past,
    ) -> Result<(StoredTable, bool)> {
        let parent_snapshot = self.parent.map(|it| it.snapshot).unwrap_or_default();
        stored.earliest = earlier.map(|it| it.earliest).unwrap_or_default();
        let unchanged = earlier.filter(|_| past.last_change(stored.id) <= parent_snapshot);
        if !stored.is_in_snapshot && (unchanged.is_some() || past.is_dropped(stored.id)) {
            match unchanged {
                Some(earlier) => stored.rows = earlier.rows.clone(),
                None => stored.earliest = stored.lifetime.end,
            }
            self.progress.lock().files += self.slices.len() as u64;
            return Ok((stored, false));
        }
        stored.earliest = stored.earliest.max(past.cut_of(stored.id));
        // A view is never later than its snapshot, and no cut of history can pass this.
        let as_of = Some(u64::MAX);
        table.shape = Arc::new(TableShape { as_of, ..TableShape::clone(&table.shape) });
        let saving = self.slices.iter().enumerate().map(|(nth, &slice)| {
            let rows = earlier.and_then(|it| it.rows.get(nth));
            let end = rows.map(|&rows| LayerEnd { at: parent_snapshot, rows });
            self.layers_of(&table, slice, end, stored.is_in_snapshot)
        });
        let saved = match try_join_all(Vec::from_iter(saving)).await {
            // It may have been dropped or truncated for that very damage.
            Err(error) if error.state == SqlState::DATA_CORRUPTED && !stored.is_in_snapshot => {
                stored.earliest = stored.lifetime.end;
                Vec::new()
            }
            saved => saved?,
        };
        for layers in saved {
            stored.rows.extend(layers.last().map(|(_, last)| last.end.rows));
            for (columns, layer) in layers {
                if layer.is_base {
                    stored.earliest = stored.earliest.max(layer.after);
                }
                // Even an empty base says that the layers before it no longer count.
                if layer.files.is_empty() && !(layer.is_base && earlier.is_some()) {
                    continue;
                }
                match stored.layers.iter_mut().find(|(known, _)| *known == columns) {
                    Some((_, alike)) => alike.push(layer),
                    None => stored.layers.push((columns, vec![layer])),
                }
            }
        }
        Ok((stored, true))
    }

    /// The layers that lead from `previous` to the snapshot. There is at least one.
    async fn layers_of(
        &self,
        table: &NamedTable,
        slice: SliceId,
        mut previous: Option<LayerEnd>,
        is_in_snapshot: bool,
    ) -> Result<Vec<(Columns, Layer)>> {
        let Attempt { workers, to, number, system, ref view, .. } = *self;
        let (id, mut layers) = (table.shape.id, Vec::new());
        for Receipt { columns, layer, .. } in self.receipts.get(&(id, slice)).into_iter().flatten()
        {
            let reached = previous.map(|end| end.at);
            let follows = layer.is_base || reached == Some(layer.after);
            if follows && reached < Some(layer.end.at) && layer.end.at <= view.snapshot {
                previous = Some(layer.end);
                layers.push((columns.clone(), layer.clone()));
            }
        }
        let name_of = |attempt: u64| {
            let name = format!("{}-{}-{attempt:016x}.parquet", id.0, slice.0);
            Path::new(&folder_of(number)).join(name)
        };
        let parent = self.parent.map(|it| it.id);
        let write = |start| {
            let task = move |epoch| {
                let view = view.clone();
                Direction::WriteLayer { slice, epoch, view, start, system, parent }
            };
            save_slice(workers, table, slice, task, to, name_of)
        };
        let written = match write(previous.map_or(LayerStart::Earliest, LayerStart::After)).await {
            // A file that is lost for good may have held only history.
            Err(error) if error.state == SqlState::DATA_CORRUPTED && is_in_snapshot => {
                write(LayerStart::Snapshot).await
            }
            written => written,
        };
        let (_, Outcome::Layer(layer)) = written? else {
            return Err(SqlError::internal("a worker wrote no layer"));
        };
        self.progress.lock().count(layer.files.iter().map(|(_, summary)| summary));
        layers.push((table.columns(), layer));
        let base = layers.iter().rposition(|(_, layer)| layer.is_base);
        Ok(layers.split_off(base.unwrap_or(0)))
    }
}
