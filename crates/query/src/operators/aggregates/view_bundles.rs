//! Bundles: an incremental view's groups for many segments, merged.
//!
//! A store has a group in nearly every segment, so [those of single segments](super::view_groups)
//! still grow with the table. A bundle has each group once. It also leaves out the keys that the
//! scan does not use, so a view by day and store serves a report by region as one by store would.
//!
//! A scan's segments are put in the table's order, and cut into ever shorter stretches as in a skip
//! list: a hash of each segment decides at which levels a stretch begins with it. Scans of other
//! periods, and those after a flush or a merge, therefore have most of their stretches in common. A
//! stretch gets a bundle when a second query has it, and only in the cache.
//!
//! The premise is that of a group's row: nothing above the scan can tell apart rows that agree in
//! the keys that it reads. A bundle says which rows it is of, and is corrected for other readers.

use std::hash::Hash;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::future::BoxFuture;
use xxhash_rust::xxh3::Xxh3;

use super::part_cache::{Covered, Entry, EntryKey, MAX_ENTRY_BYTES};
use super::view_grouping::Grouping;
use super::view_groups::{Grouped, ViewGroups, changes_since, has_groups};
use crate::operators::reading::scan::Parts;
use crate::operators::{RunningTask, Scan};
use crate::pools::leave_caller;

/// A stretch is cut into about `1 << LEVEL_BITS` shorter ones.
const LEVEL_BITS: u32 = 2;

/// Gives the rows of the bundles that there are for some of a scan's parts, and the other parts.
pub(crate) async fn bundled(
    scan: &Scan,
    parts: Parts,
    running: &RunningTask,
    context: &Arc<TaskContext>,
) -> Result<(Vec<RecordBatch>, Parts)> {
    let Some(view) = scan.groups.as_deref() else { return Ok((Vec::new(), parts)) };
    let id_at = |&position: &usize| scan.table.columns[position].id;
    let leading = scan.table.order.first().map(id_at);
    // A range of the leading column cuts few segments, and those stay out of bundles.
    let (on_leading, others): (Vec<_>, Vec<_>) =
        scan.filter.conditions.iter().partition(|it| Some(it.column) == leading);
    let used = scan.projection.iter().map(id_at).chain(others.iter().map(|it| it.column));
    let unused_keys = view.keys_beyond(&Vec::from_iter(used));
    let (mut segments, mut rest) = (Vec::new(), Parts::new());
    for (slice, part) in parts {
        let is_whole = on_leading.iter().all(|it| part.passes_all(it));
        match is_whole.then(|| Grouped::of(scan, slice, &part)).flatten() {
            Some(segment) if segment.may_have_groups(running) => segments.push(segment),
            _ => rest.push((slice, part)),
        }
    }
    segments.sort_by(|one, other| {
        let [one, other] = [one, other].map(|it| it.part().1.bounds(leading?));
        one.cmp(&other)
    });
    let mut rows = Vec::new();
    for piece in (Bundler { view, unused_keys, running, context }).cover(&segments).await.pieces {
        match piece {
            Piece::Bundle(entry) => rows.extend(view.rows(&entry.states, &others, scan)?),
            Piece::Alone(segment) => rest.push((segment.part().0, segment.part().1.clone())),
        }
    }
    Ok((rows, rest))
}

enum Piece<'s> {
    Bundle(Arc<Entry>),
    Alone(&'s Grouped),
}

/// What stands for a stretch.
struct Cover<'s> {
    pieces: Vec<Piece<'s>>,
    /// False if merging has been tried for some of it, and gave no bundle.
    may_merge: bool,
}

impl Cover<'_> {
    fn by(bundle: Arc<Entry>) -> Self {
        Cover { pieces: vec![Piece::Bundle(bundle)], may_merge: true }
    }
}

struct Bundler<'b> {
    view: &'b ViewGroups,
    unused_keys: Vec<usize>,
    running: &'b RunningTask,
    context: &'b Arc<TaskContext>,
}

impl Bundler<'_> {
    /// A bundle that cannot be made is done without. A lasting failure is then met by the scan.
    fn cover<'f, 's: 'f>(&'f self, stretch: &'s [Grouped]) -> BoxFuture<'f, Cover<'s>> {
        Box::pin(async move {
            let level_of = |segment: &Grouped| segment.hash.trailing_zeros() / LEVEL_BITS;
            let Some(level) = stretch.iter().skip(1).map(level_of).max() else {
                return Cover {
                    pieces: stretch.iter().map(Piece::Alone).collect(),
                    may_merge: true,
                };
            };
            let (cache, name) = (&self.running.cache, self.name_of(stretch));
            let known = cache.get(&self.key(name));
            let may_merge = known.as_deref().is_none_or(has_groups);
            if let Some(bundle) = known.filter(|_| may_merge)
                && let Ok(Some(bundle)) = self.update(bundle, stretch).await
            {
                return Cover::by(bundle);
            }
            let mut cover = Cover { pieces: Vec::new(), may_merge };
            let shorter = Vec::from_iter(stretch.chunk_by(|_, next| level_of(next) < level));
            for shorter in shorter {
                let Cover { pieces, may_merge } = self.cover(shorter).await;
                cover.pieces.extend(pieces);
                cover.may_merge &= may_merge;
            }
            if cover.may_merge && cache.is_stretch_repeated(name, self.running.caller.query) {
                match self.merge(&cover.pieces, stretch).await {
                    Ok(Some(bundle)) => return Cover::by(bundle),
                    _ => cover.may_merge = false,
                }
            }
            cover
        })
    }

    fn name_of(&self, stretch: &[Grouped]) -> u128 {
        let mut hasher = Xxh3::new();
        (self.view.name.fingerprint, &self.unused_keys).hash(&mut hasher);
        stretch.iter().for_each(|segment| segment.hash.hash(&mut hasher));
        hasher.digest128()
    }

    fn key(&self, name: u128) -> EntryKey {
        (self.view.name.fingerprint, Covered::Several(name))
    }

    async fn grouping(&self) -> Result<Grouping<'_>> {
        leave_caller().await;
        Grouping::new(self.view, &self.unused_keys, self.running, self.context)
    }

    /// The bundle for the rows that this reader sees, if that can be told from the one given.
    async fn update(&self, bundle: Arc<Entry>, stretch: &[Grouped]) -> Result<Option<Arc<Entry>>> {
        let seen = bundle.rows.iter().filter_map(|(_, seen)| seen.as_ref());
        let Some(changes) = changes_since(stretch.iter().zip(seen)) else { return Ok(None) };
        if changes.iter().all(Vec::is_empty) {
            return Ok(Some(bundle));
        }
        let corrected = self.grouping().await?.correct(bundle.states.clone(), changes).await?;
        corrected.map(|groups| self.keep(stretch, Some(groups))).transpose()
    }

    async fn merge(&self, pieces: &[Piece<'_>], stretch: &[Grouped]) -> Result<Option<Arc<Entry>>> {
        let grouping = self.grouping().await?;
        let mut groups = Vec::new();
        for (nth, piece) in pieces.iter().enumerate() {
            let entry = match piece {
                Piece::Bundle(bundle) => Some(bundle.clone()),
                Piece::Alone(segment) => segment.fetch(self.running, self.context).await,
            };
            let Some(entry) = entry.filter(|it| has_groups(it)) else { return Ok(None) };
            groups.extend(entry.states.iter().cloned());
            // Merging on the way bounds the memory, and the work that may be lost.
            if nth + 1 == pieces.len() || bytes_of(&groups) > 4 * MAX_ENTRY_BYTES {
                groups = grouping.of(Parts::new(), groups).await?;
                if bytes_of(&groups) > MAX_ENTRY_BYTES {
                    return self.keep(stretch, None).map(|_| None);
                }
            }
        }
        self.keep(stretch, Some(groups)).map(Some)
    }

    /// With no groups, the entry says that they are too many for the cache.
    fn keep(&self, stretch: &[Grouped], groups: Option<Vec<RecordBatch>>) -> Result<Arc<Entry>> {
        let rows = stretch.iter().filter(|_| groups.is_some()).map(Grouped::rows_seen).collect();
        let key = self.key(self.name_of(stretch));
        let entry = self.running.cache.keep_under(key, rows, &groups.unwrap_or_default())?;
        if entry.bytes() > MAX_ENTRY_BYTES {
            self.keep(stretch, None)?;
        }
        Ok(entry)
    }
}

fn bytes_of(groups: &[RecordBatch]) -> usize {
    let columns = groups.iter().flat_map(RecordBatch::columns);
    columns.filter_map(|column| column.to_data().get_slice_memory_size().ok()).sum()
}
