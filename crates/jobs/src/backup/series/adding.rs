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
use understudy_files::{Location, aside};
use understudy_formats::Encoded;
use understudy_host::SystemId;
use understudy_placement::{SliceId, Timestamp};
use understudy_rows::{TableId, TableShape};
use understudy_transaction::ReadView;
use understudy_values::{Result, SqlError, SqlState};

use super::{BACKUPS, Backup, FILES, Series, StoredTable, TableHistory, coverage, folder_of};
use crate::backup::Progress;
use crate::backup::files::{Direction, Outcome};
use crate::backup::image::{Image, NamedTable, Tables};
use crate::backup::manifest::{self, REQUESTS_AT_ONCE, SavedImage, SavedValue, check_files};
use crate::backup::saving::save_slice;
use crate::backup::versions::{Columns, Layer, LayerEnd, RECEIPT_ENDING, Receipt};
use crate::{Workers, council_failure};

/// Most tables have few changes, and one after another they would each cost a round trip.
const TABLES_AT_ONCE: usize = 4;

/// Gives the times that the new backup covers, and warnings for the operator. `table_in` reads a
/// table's entry in the catalog.
pub async fn add_to_series(
    workers: &Workers,
    snapshot: impl Future<Output = Result<(Image, Tables, ReadView)>>,
    table_in: fn(&Encoded) -> Result<NamedTable>,
    to: &Location,
    begins_chain: bool,
    progress: &Mutex<Progress>,
) -> Result<((i64, i64), Vec<String>)> {
    let (council, root) = (&workers.council, to.clone());
    let system = council.system().ok_or_else(|| SqlError::internal("the system is unknown"))?;
    let (series, previous) = aside(move || open(&root, system, begins_chain)).await?;
    let number = series.numbers.last().map_or(1, |last| last + 1);
    let receipts = receipts_in(to.join(&folder_of(number)), system).await?;

    let time = council.read_clock(Duration::ZERO).await.map_err(council_failure)?.now;
    // Once this has been answered, a snapshot has every commit up to that time.
    _ = council.timestamp_at(time).await.map_err(council_failure)?;
    // The transaction holds the snapshot until the backup ends.
    let (image, Tables { transaction, .. }, view) = snapshot.await?;
    let snapshot = view.snapshot;
    let past = council.past(snapshot).await.map_err(council_failure)?;
    let parent = previous.as_ref().filter(|it| !begins_chain && it.snapshot <= snapshot);
    let covered = match parent {
        Some(parent) => parent.past_times(to)?.timestamp_at(parent.covers.1),
        None => None,
    };

    let (mut tables, mut wanted) = (Vec::new(), Vec::new());
    for (key, entry) in transaction.catalog().scan("").filter(|(_, it)| it.table.is_some()) {
        let mut known_from = past.earliest(key);
        for (former, until) in past.former(key) {
            if *until <= known_from || Some(*until) <= covered {
                known_from = known_from.max(*until);
            } else {
                let replaced = Some((*until, SavedValue::of(&former.value)));
                wanted.push((tables.len(), table_in(&former.value)?, replaced));
            }
        }
        let table = table_in(&entry.value)?;
        let (schema, name, key) = (table.schema.clone(), table.name.clone(), key.to_owned());
        wanted.push((tables.len(), table, None));
        tables.push(TableHistory { schema, name, key, known_from, stored: Vec::new() });
    }
    let slices = Vec::from_iter(council.map().layout.slices().iter().map(|slice| slice.id));
    let total_files = (wanted.len() * slices.len()) as u64;
    *progress.lock() =
        Progress { tables: tables.len(), total_files, can_resume: true, ..Progress::default() };
    let earlier = parent.iter().flat_map(|it| &it.tables).flat_map(|it| &it.stored);
    let earlier = BTreeMap::from_iter(earlier.map(|stored| (stored.id, stored)));
    let parent_snapshot = parent.map(|it| it.snapshot).unwrap_or_default();
    let attempt =
        Attempt { workers, to, number, system, view, slices, parent_snapshot, receipts, progress };
    let saving = Vec::from_iter(wanted.into_iter().map(|(index, table, former)| {
        let (attempt, earlier) = (&attempt, earlier.get(&table.shape.id).copied());
        async move { Ok::<_, SqlError>((index, attempt.save(table, former, earlier).await?)) }
    }));
    let saved: Vec<_> = stream::iter(saving).buffered(TABLES_AT_ONCE).try_collect().await?;

    // No snapshot holds a former table. One that was dropped meanwhile may have been read as empty.
    let still = council.past(snapshot).await.map_err(council_failure)?;
    let mut warnings = BTreeSet::new();
    for (index, mut stored) in saved {
        let table = &mut tables[index];
        let is_kept = still.former(&table.key).iter().any(|(it, _)| it.table == Some(stored.id));
        if let Some((until, _)) = stored.former.as_ref().filter(|_| !is_kept) {
            stored.earliest = *until;
        }
        let mut layers = stored.layers.iter().flat_map(|(_, layers)| layers);
        if earlier.contains_key(&stored.id) && layers.any(|layer| layer.is_base) {
            warnings.insert(format!(
                "{}.{} was stored again, because its history no longer reaches the last backup; \
                 back up more often, or raise history_retention or undo_budget",
                table.schema, table.name
            ));
        }
        table.stored.push(stored);
    }
    let keys = BTreeSet::from_iter(tables.iter().map(|table| &table.key));
    let dropped = previous.iter().flat_map(|it| &it.tables).filter(|it| !keys.contains(&it.key));
    let dropped = dropped.map(|it| (it.schema.clone(), it.name.clone())).collect();
    let (first, last) = coverage(tables.iter(), &past.times, time);
    let covers = (parent.map_or(first, |it| it.covers.1.clamp(first, last)), last);
    let (id, parent) = (workers.host.random(), parent.map(|it| it.id));
    let (times, image) = (SavedValue::of(&Encoded::of(&past.times)), SavedImage::of(image));
    let backup =
        Backup { number, id, parent, system, snapshot, covers, times, image, tables, dropped };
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
    Ok((covers, Vec::from_iter(warnings)))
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
        Err(error) if error.state != SqlState::DATA_CORRUPTED => Err(error),
        Err(_) if begins_chain => Ok((series, None)),
        Err(error) => Err(error.with_hint("A backup with --new-chain needs no earlier one.")),
    }
}

type Receipts = BTreeMap<(TableId, SliceId), Vec<Receipt>>;

/// The layers that earlier attempts finished, and whose files are still there, oldest first.
async fn receipts_in(folder: Location, system: SystemId) -> Result<Receipts> {
    let found = aside(move || folder.create_folder().and_then(|()| folder.contents())).await?;
    let sizes = BTreeMap::from_iter(found.iter().map(|it| (it.location.name(), it.bytes)));
    let mut paths = Vec::from_iter(found.iter().map(|it| it.location.clone()));
    paths.retain(|path| path.name().ends_with(RECEIPT_ENDING));
    // One that was half written only costs its layer.
    let read = |path: Location| aside(move || manifest::read_sealed::<Receipt>(&path));
    let all: Vec<_> = stream::iter(paths).map(read).buffered(REQUESTS_AT_ONCE).collect().await;
    let mut receipts = Receipts::new();
    for receipt in all.into_iter().flatten().filter(|it| it.system == system) {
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
    parent_snapshot: Timestamp,
    receipts: Receipts,
    progress: &'a Mutex<Progress>,
}

impl Attempt<'_> {
    async fn save(
        &self,
        mut table: NamedTable,
        former: Option<(Timestamp, SavedValue)>,
        earlier: Option<&StoredTable>,
    ) -> Result<StoredTable> {
        // A view is never later than its snapshot, and no cut of history can pass this.
        let as_of = Some(u64::MAX);
        table.shape = Arc::new(TableShape { as_of, ..TableShape::clone(&table.shape) });
        let saving = self.slices.iter().enumerate().map(|(nth, &slice)| {
            let rows = earlier.and_then(|it| it.rows.get(nth));
            let end = rows.map(|&rows| LayerEnd { at: self.parent_snapshot, rows });
            self.layers_of(&table, slice, end)
        });
        let saved = try_join_all(Vec::from_iter(saving)).await?;
        let (id, earliest) = (table.shape.id, earlier.map(|it| it.earliest).unwrap_or_default());
        let mut stored = StoredTable { id, former, earliest, rows: Vec::new(), layers: Vec::new() };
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
        Ok(stored)
    }

    /// The layers that lead from `previous` to the snapshot. There is at least one.
    async fn layers_of(
        &self,
        table: &NamedTable,
        slice: SliceId,
        mut previous: Option<LayerEnd>,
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
        let task =
            |epoch| Direction::WriteLayer { slice, epoch, view: view.clone(), previous, system };
        let (_, Outcome::Layer(layer)) =
            save_slice(workers, table, slice, task, to, name_of).await?
        else {
            return Err(SqlError::internal("a worker wrote no layer"));
        };
        self.progress.lock().count(layer.files.iter().map(|(_, summary)| summary));
        layers.push((table.columns(), layer));
        let base = layers.iter().rposition(|(_, layer)| layer.is_base);
        Ok(layers.split_off(base.unwrap_or(0)))
    }
}
