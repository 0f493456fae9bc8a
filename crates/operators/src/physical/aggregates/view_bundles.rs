//! Bundles: an incremental view's groups for many segments, merged.
//!
//! A store has a group in nearly every segment, so [those of single segments](super::view_groups)
//! still grow with the table. A bundle has each group once. It also leaves out the keys that the
//! scan does not use, so a view by day and store serves a report by region as one by store would.
//!
//! A scan's segments are put in the table's order, and cut into ever shorter stretches as in a skip
//! list: a hash of each segment decides at which levels a stretch begins with it. Scans of other
//! periods, and those after a flush or a merge, therefore have most of their stretches in common. A
//! stretch gets a bundle when a second query has it, and only in the cache. If that does not last,
//! the next try waits for twice as many queries.
//!
//! The premise is that of a group's row: nothing above the scan can tell apart rows that agree in
//! the keys that it reads. A bundle says which rows it is of, and is corrected for other readers.

use std::hash::Hash;
use std::sync::Arc;

use datafusion::arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::future::BoxFuture;
use understudy_dispatch::leave_caller;
use understudy_host::miniature::Shortcut;
use xxhash_rust::xxh3::Xxh3;

use super::part_cache::{Covered, Entry, EntryKey};
use super::view_grouping::Grouping;
use super::view_groups::{Grouped, ViewGroups, bytes_of, changes_since, has_groups, in_own_arrays};
use crate::physical::reading::scan::Parts;
use crate::physical::{RunningTask, Scan};

/// A stretch is cut into about `1 << LEVEL_BITS` shorter ones.
const LEVEL_BITS: u32 = 2;
/// A segment that is this many times smaller than the largest may soon be merged away. Those
/// are bundled apart, so that the bundles of the others outlast the feed's flushes.
const SIZES_TO_SETTLE: usize = 4;
/// Scans of various periods need about so many bundles, which repay their making only if all stay.
const BUNDLES_FOR_ALL_PERIODS: usize = 64;

/// Gives the rows of the bundles that there are for some of a scan's parts, and the other parts.
pub(crate) async fn bundled(
    scan: &Scan,
    mut parts: Parts,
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
    // The groups of one day and store lie in one segment of each slice, so few would merge.
    let leading_key = leading.and_then(|it| view.position_of_key(it));
    let are_local = leading_key.is_some_and(|it| !unused_keys.contains(&it))
        && view.key_sources.len() > unused_keys.len() + 1;
    let bundler =
        Bundler { view, unused_keys, has_period: !on_leading.is_empty(), running, context };
    if are_local || running.cache.demand.is_too_large(bundler.kind()) {
        return Ok((Vec::new(), parts));
    }
    let largest = parts.iter().map(|(_, part)| part.stored_rows()).max().unwrap_or(0);
    parts.sort_by_cached_key(|(_, part)| Some(part.bounds(leading?)?.0.clone()));
    let ([mut settled, mut small], mut rest) = ([Vec::new(), Vec::new()], Parts::new());
    for (slice, part) in parts {
        let is_whole = on_leading.iter().all(|it| part.passes_all(it));
        match is_whole.then(|| Grouped::of(scan, slice, &part)).flatten() {
            Some(segment) if part.stored_rows() * SIZES_TO_SETTLE < largest => small.push(segment),
            Some(segment) => settled.push(segment),
            None => rest.push((slice, part)),
        }
    }
    let mut rows = Vec::new();
    for segments in [&settled, &small] {
        for piece in bundler.cover(segments).await {
            match piece {
                Piece::Bundle(entry) => rows.extend(view.rows(&entry.states, &others, scan)?),
                Piece::Alone(segment) => rest.push(segment.to_part()),
            }
        }
    }
    Ok((rows, rest))
}

enum Piece<'s> {
    Bundle(Arc<Entry>),
    Alone(&'s Grouped),
}

struct Bundler<'b> {
    view: &'b ViewGroups,
    unused_keys: Vec<usize>,
    has_period: bool,
    running: &'b RunningTask,
    context: &'b Arc<TaskContext>,
}

impl Bundler<'_> {
    /// A bundle that cannot be made is done without. A lasting failure is then met by the scan.
    fn cover<'f, 's: 'f>(&'f self, stretch: &'s [Grouped]) -> BoxFuture<'f, Vec<Piece<'s>>> {
        Box::pin(async move {
            let level_of = |segment: &Grouped| segment.hash.trailing_zeros() / LEVEL_BITS;
            let Some(level) = stretch.iter().skip(1).map(level_of).max() else {
                return stretch.iter().map(Piece::Alone).collect();
            };
            let (cache, name) = (&self.running.cache, self.name_of(stretch));
            if let Some(bundle) = cache.get(&self.key(name))
                && let Ok(Some(bundle)) = self.update(bundle, stretch).await
            {
                Shortcut::Bundle.note();
                return vec![Piece::Bundle(bundle)];
            }
            let mut pieces = Vec::new();
            let shorter = Vec::from_iter(stretch.chunk_by(|_, next| level_of(next) < level));
            for shorter in shorter {
                pieces.extend(self.cover(shorter).await);
            }
            if cache.demand.is_due(name, self.running.caller.query)
                && !cache.demand.is_too_large(self.kind())
                && let Ok(Some(bundle)) = self.merge(&pieces, stretch).await
            {
                return vec![Piece::Bundle(bundle)];
            }
            pieces
        })
    }

    /// Stands for all the view's bundles that have these keys and this limit on their size.
    fn kind(&self) -> u128 {
        self.name_of(&[]) ^ u128::from(self.has_period)
    }

    fn most_bytes(&self) -> usize {
        let cache = &self.running.cache;
        match self.has_period {
            true => cache.capacity_bytes() / BUNDLES_FOR_ALL_PERIODS,
            false => cache.most_entry_bytes(),
        }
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
        Shortcut::CorrectedBundle.note();
        let corrected = self.grouping().await?.correct(bundle.states.clone(), changes).await?;
        corrected.map(|groups| self.keep(stretch, groups)).transpose()
    }

    async fn merge(&self, pieces: &[Piece<'_>], stretch: &[Grouped]) -> Result<Option<Arc<Entry>>> {
        let grouping = self.grouping().await?;
        let (mut groups, most_bytes) = (Vec::new(), self.most_bytes());
        for (nth, piece) in pieces.iter().enumerate() {
            groups.extend(match piece {
                Piece::Bundle(bundle) => bundle.states.clone(),
                Piece::Alone(segment) => match segment.fetch(self.running, self.context).await {
                    Some(entry) if has_groups(&entry) => entry.states.clone(),
                    // Groups that are too many for one segment may be few for a stretch.
                    _ => grouping.of(vec![segment.to_part()], Vec::new()).await?,
                },
            });
            // Merging on the way bounds the memory, and the work that may be lost.
            if nth + 1 == pieces.len() || bytes_of(&groups) > 2 * most_bytes {
                groups = grouping.of(Parts::new(), groups).await?;
                if bytes_of(&groups) > most_bytes {
                    self.running.cache.demand.note_too_large(self.kind());
                    return Ok(None);
                }
            }
        }
        self.keep(stretch, groups).map(Some)
    }

    fn keep(&self, stretch: &[Grouped], groups: Vec<RecordBatch>) -> Result<Arc<Entry>> {
        let whole = in_own_arrays(&groups)?;
        let (cache, rows) = (&self.running.cache, stretch.iter().map(Grouped::rows_seen).collect());
        cache.keep_under(self.key(self.name_of(stretch)), rows, whole.as_slice())
    }
}
