//! A scan that gives an incremental view's groups in place of a segment's rows.
//!
//! Such a scan has extra columns that no table stores: a [`WEIGHT`], and one for each of the view's
//! totals. So they are null in an ordinary row. A *group's row* has its count and totals there. In
//! the columns from which the view's keys and filter are computed it has the values of one of the
//! group's rows, and it is null in the rest. The planner puts above the scan only
//! what gives the same result for a group's row as for the rows themselves.
//!
//! It is therefore always right to give the rows. That is done for recent rows, for a segment whose
//! groups are too many or cannot be computed, and for one that the filter cuts through its groups.
//!
//! A segment's groups are computed by the first scan that wants them, and are kept in the
//! [cache](super::part_cache) and in a file, together with which rows they are of. A reader who
//! sees other rows, as after its own deletions, adds or [retracts](super::retraction) the
//! difference.

use std::cmp::Ordering;
use std::hash::Hash;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::slice::from_ref;
use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::array::{AsArray, BooleanArray, RecordBatch, new_null_array};
use datafusion::arrow::compute::{concat_batches, filter_record_batch};
use datafusion::arrow::datatypes::Int64Type;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use serde::{Deserialize, Serialize};
use understudy_dispatch::{Failure, decode_batches, encode_batches, leave_caller};
use understudy_host::miniature::{Shortcut, scaled};
use understudy_placement::SliceId;
use understudy_rows::{ColumnId, Condition, Filter, Test, Value};
use understudy_storage::{GroupsName, PartIdentity, PartView, Seen, passing};
use understudy_values::held_bytes;
use xxhash_rust::xxh3::Xxh3;

use super::part_cache::{Covered, Entry, EntryKey, Named};
use super::per_part::differences;
use super::view_grouping::Grouping;
use crate::physical::reading::scan::Parts;
use crate::physical::{RunningTask, Scan};

/// How many rows a group's row stands for. The view's other totals have the ids that follow, and no
/// table has had so many columns.
pub const WEIGHT: ColumnId = ColumnId(1 << 31);

/// A group's row costs about as much to aggregate as this many stored rows, which stay packed.
pub const MIN_ROWS_PER_GROUP: usize = 8;
/// So few groups cost less than opening their segment does.
const FEW_GROUPS: usize = 64;
/// The groups of a smaller segment are computed about as quickly as a file is read.
const MIN_ROWS_FOR_FILE: usize = 4096;
/// Groups that a file has are cached only if so many like them would fit. Larger ones would push
/// out the bundles, which cost far more to make again.
const FILED_ENTRIES_IN_CACHE: usize = 2048;
const BATCH_ROWS: usize = 8192;

/// What a worker must know of an incremental view.
#[derive(Debug, Serialize, Deserialize)]
pub struct ViewGroups {
    pub name: GroupsName,
    /// An encoded plan: a merging aggregate, over a partial one, over one scan.
    pub plan: Bytes,
    /// The filter of that scan.
    pub filter: Filter,
    /// For each of the plan's columns, the one that it fills in a group's row, if any.
    pub columns: Vec<Option<ColumnId>>,
    /// So many of the first have the same value in all of a group's rows.
    pub plain_keys: usize,
    /// The table's columns that each key is computed from. The plan's columns begin with the keys.
    pub key_sources: Vec<Vec<ColumnId>>,
}

impl ViewGroups {
    fn position_of(&self, column: ColumnId) -> Option<usize> {
        self.columns.iter().position(|it| *it == Some(column))
    }

    pub fn position_of_key(&self, column: ColumnId) -> Option<usize> {
        self.position_of(column).filter(|&position| position < self.plain_keys)
    }

    /// Whether `scan` gives a column in which a group's row has the value of only one of its rows.
    pub(super) fn has_samples_for(&self, scan: &Scan) -> bool {
        let mut columns = scan.projection.iter().map(|&position| scan.table.columns[position].id);
        columns.any(|it| it < WEIGHT && self.position_of(it) >= Some(self.plain_keys))
    }

    /// Whether the groups have every row that passes `filter`, and each passes it whole or not at
    /// all. `passes_all` says that of a condition which every row is known to meet.
    pub fn can_answer(&self, filter: &Filter, passes_all: impl Fn(&Condition) -> bool) -> bool {
        let keeps_groups_whole = |it: &Condition| {
            self.position_of_key(it.column).is_some() || implies(&self.filter, it) || passes_all(it)
        };
        self.filter.conditions.iter().all(|it| implies(filter, it))
            && filter.conditions.iter().all(keeps_groups_whole)
    }

    /// The positions of the keys that cannot be computed from these columns.
    pub(super) fn keys_beyond(&self, columns: &[ColumnId]) -> Vec<usize> {
        let is_beyond = |&key: &usize| self.key_sources[key].iter().any(|it| !columns.contains(it));
        (0..self.key_sources.len()).filter(is_beyond).collect()
    }

    /// What `scan` gives for some groups. Of its conditions, only the `open` ones can fail.
    pub(super) fn rows(
        &self,
        groups: &[RecordBatch],
        open: &[&Condition],
        scan: &Scan,
    ) -> Result<Vec<RecordBatch>> {
        Shortcut::ViewGroups.note();
        let schema = scan.table.schema_of(scan.projection.iter().copied());
        let tests = open.iter().filter_map(|it| Some((self.position_of_key(it.column)?, &it.test)));
        let (tests, mut batches) = (Vec::from_iter(tests), Vec::new());
        for mut groups in groups.iter().cloned() {
            let passes = tests.iter().map(|&(key, test)| passing(groups.column(key), test));
            if let Some(passes) = passes.reduce(|all, one| &all & &one) {
                groups = filter_record_batch(&groups, &BooleanArray::from(passes))?;
            }
            // With no keys there is a group even for no rows.
            let is_empty_total = |weights: &[i64]| weights == [0];
            if groups.num_rows() == 0
                || (self.key_sources.is_empty()
                    && is_empty_total(groups.column(0).as_primitive::<Int64Type>().values()))
            {
                continue;
            }
            let columns = scan.projection.iter().map(|&position| {
                let column = &scan.table.columns[position];
                match self.position_of(column.id) {
                    Some(position) => groups.column(position).clone(),
                    None => new_null_array(&column.column_type.arrow(), groups.num_rows()),
                }
            });
            let whole = RecordBatch::try_new(schema.clone(), columns.collect())?;
            let from = |first| whole.slice(first, scaled(BATCH_ROWS).min(whole.num_rows() - first));
            batches.extend((0..whole.num_rows()).step_by(scaled(BATCH_ROWS)).map(from));
        }
        Ok(batches)
    }
}

/// Whether every row that passes the filter is sure to meet the condition.
fn implies(filter: &Filter, condition: &Condition) -> bool {
    let is_within = |ours: &Bound<Value>, theirs: &Bound<Value>, inside| match (ours, theirs) {
        (_, Unbounded) => true,
        (Unbounded, _) => false,
        (Included(ours), Excluded(theirs)) => ours.cmp(theirs) == inside,
        (Included(ours) | Excluded(ours), Included(theirs) | Excluded(theirs)) => {
            ours == theirs || ours.cmp(theirs) == inside
        }
    };
    let mut on_column = filter.conditions.iter().filter(|it| it.column == condition.column);
    on_column.any(|known| match (&known.test, &condition.test) {
        (Test::OneOf(values), test) => values.iter().all(|value| test.passes(value)),
        (Test::Between(low, high), Test::Between(least, greatest)) => {
            is_within(low, least, Ordering::Greater) && is_within(high, greatest, Ordering::Less)
        }
        (Test::Between(..), Test::OneOf(_)) => false,
    })
}

/// One segment whose groups a scan can use.
pub(crate) struct Grouped {
    view: Arc<ViewGroups>,
    segment: Named,
    seen: Seen,
    /// Stands for the segment, whichever of its rows are seen.
    pub(super) hash: u128,
}

impl Grouped {
    /// The filter is tested here, since a reused plan gets a new one for each run.
    pub fn of(scan: &Scan, slice: SliceId, part: &PartView) -> Option<Grouped> {
        let (view, identity) = (scan.groups.as_ref()?, part.whole_segment()?);
        if !view.can_answer(&scan.filter, |condition| part.passes_all(condition)) {
            return None;
        }
        let segment = Named { slice, part: part.clone(), identity, cut: None };
        let mut hasher = Xxh3::new();
        (slice, identity).hash(&mut hasher);
        Some(Grouped { view: view.clone(), segment, seen: part.seen()?, hash: hasher.digest128() })
    }

    pub fn part(&self) -> (SliceId, &PartView) {
        (self.segment.slice, &self.segment.part)
    }

    pub(super) fn to_part(&self) -> (SliceId, PartView) {
        (self.segment.slice, self.segment.part.clone())
    }

    pub(super) fn rows_seen(&self) -> (PartIdentity, Option<Seen>) {
        (self.segment.identity, Some(self.seen.clone()))
    }

    fn key(&self) -> EntryKey {
        (self.view.name.fingerprint, Covered::of(from_ref(&self.segment)))
    }

    fn in_cache(&self, running: &RunningTask) -> Option<Arc<Entry>> {
        running.cache.get(&self.key())
    }

    /// Its entry, if that needs no work.
    pub fn at_hand(&self, running: &RunningTask) -> Option<Arc<Entry>> {
        self.in_cache(running).filter(|it| rows_of(it).is_none_or(|seen| *seen == self.seen))
    }

    /// Finds or makes its entry. A failure is left for the scan of the rows, which may not meet it.
    pub async fn fetch(
        &self,
        running: &RunningTask,
        context: &Arc<TaskContext>,
    ) -> Option<Arc<Entry>> {
        if let Some(entry) = self.at_hand(running) {
            return Some(entry);
        }
        leave_caller().await;
        let (groups, is_filed) = match self.groups(running, context).await.map_err(Failure::from) {
            Ok(found) => found,
            // A value that the view's expressions reject would be met again each time.
            Err(Failure::Sql(error)) if error.state.code().starts_with("22") => (None, false),
            Err(_) => return None,
        };
        let rows = Vec::from_iter(groups.is_some().then(|| self.rows_seen()));
        let (states, cache) = (groups.unwrap_or_default(), &running.cache);
        if is_filed && bytes_of(&states) * FILED_ENTRIES_IN_CACHE > cache.capacity_bytes() {
            return Some(Arc::new(Entry { states, rows }));
        }
        cache.keep_under(self.key(), rows, in_own_arrays(&states).ok()?.as_slice()).ok()
    }

    /// `None` if they are too many to be of use. It also says whether a file should have them.
    async fn groups(
        &self,
        running: &RunningTask,
        context: &Arc<TaskContext>,
    ) -> Result<(Option<Vec<RecordBatch>>, bool)> {
        let (part, name) = (&self.segment.part, self.view.name);
        let cached = self.in_cache(running);
        let mut known = cached.and_then(|it| Some((rows_of(&it)?.clone(), it.states.clone())));
        let has_file = part.stored_rows() >= scaled(MIN_ROWS_FOR_FILE);
        if has_file
            && known.is_none()
            && let Some((seen, bytes)) = part.read_groups(name)
        {
            let [KEPT, encoded @ ..] = &bytes[..] else { return Ok((None, true)) };
            Shortcut::FiledViewGroups.note();
            known = decode_batches(encoded).ok().map(|groups| (seen, groups));
        }
        if let Some((_, groups)) = known.take_if(|(seen, _)| *seen == self.seen) {
            return Ok((Some(groups), has_file));
        }
        let grouping = Grouping::new(&self.view, &[], running, context)?;
        if let Some((seen, groups)) = known
            && let Some(changes) = changes_since([(self, &seen)])
            && let Some(corrected) = grouping.correct(groups, changes).await?
        {
            Shortcut::CorrectedViewGroups.note();
            return Ok((Some(corrected), false));
        }
        let groups = grouping.of(vec![(self.segment.slice, part.clone())], Vec::new()).await?;
        let most = FEW_GROUPS.max(part.stored_rows() / MIN_ROWS_PER_GROUP);
        let are_few = groups.iter().map(RecordBatch::num_rows).sum::<usize>() <= most;
        if has_file && are_few {
            part.write_groups(name, &self.seen, &[&[KEPT], &*encode_batches(&groups)?].concat());
        } else if has_file {
            part.write_groups(name, &self.seen, &[]);
        }
        Ok((are_few.then_some(groups), has_file))
    }

    /// What `scan` gives for the groups of this segment's entry, or `None` if it has none.
    pub fn rows(&self, entry: &Entry, scan: &Scan) -> Result<Option<Vec<RecordBatch>>> {
        let open = scan.filter.conditions.iter().filter(|it| !self.segment.part.passes_all(it));
        let rows = || self.view.rows(&entry.states, &Vec::from_iter(open), scan);
        has_groups(entry).then(rows).transpose()
    }
}

/// The rows of these segments that their reader sees and an earlier one did not, and the reverse,
/// if they are few.
pub(super) fn changes_since<'s>(
    segments: impl IntoIterator<Item = (&'s Grouped, &'s Seen)>,
) -> Option<[Parts; 2]> {
    let mut changes = [Parts::new(), Parts::new()];
    for (now, earlier) in segments.into_iter().filter(|(now, earlier)| now.seen != **earlier) {
        let (slice, part) = now.part();
        for (all, rows) in changes.iter_mut().zip(differences(part, &now.seen, earlier)?) {
            all.extend(rows.map(|rows| (slice, rows)));
        }
    }
    Some(changes)
}

pub(super) fn bytes_of(groups: &[RecordBatch]) -> usize {
    groups.iter().flat_map(RecordBatch::columns).map(|column| held_bytes(column)).sum()
}

/// A copy for the cache, which would charge each slice of a buffer for the whole of it.
pub(super) fn in_own_arrays(groups: &[RecordBatch]) -> Result<Option<RecordBatch>> {
    let Some(first) = groups.first() else { return Ok(None) };
    // Arrow does not copy a lone batch.
    Ok(Some(concat_batches(first.schema_ref(), groups.iter().chain([&first.slice(0, 0)]))?))
}

pub(super) fn has_groups(entry: &Entry) -> bool {
    rows_of(entry).is_some()
}

/// Begins the bytes of a file that has groups. One without says that they are too many.
const KEPT: u8 = 1;

/// The rows that an entry's groups are of, or `None` if it says that the segment gets no groups.
fn rows_of(entry: &Entry) -> Option<&Seen> {
    entry.rows.first()?.1.as_ref()
}
