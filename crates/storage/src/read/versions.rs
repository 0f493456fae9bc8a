//! The versions that a table had over a span of timestamps, each with its lifetime.
//!
//! They come from the same sets that give a snapshot its rows, so a flush or a compaction changes
//! nothing in them. The cost is that of the versions that are given, and of a look at each part.
//!
//! A row shows an [addition](crate::escrow) from its commit, and a stored version only from its
//! fold. So the lifetime of a version is cut wherever such an addition begins or ends.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::Int64Type;
use roaring::RoaringBitmap;
use understudy_placement::Timestamp;
use understudy_rows::{Filter, Key, Row, TableShape, batch_of, value_at};

use super::view::{Scope, commits_between};
use super::{PartView, ScanPlan, Selector, TableView, Visible};
use crate::Result;
use crate::escrow::{EscrowRow, add_amounts};
use crate::journal::{Amounts, Effect};
use crate::segment::{CREATED, REPLACED, Stamps};

/// The snapshots that see a version. It starts at zero if the version is older than the span, and
/// ends at [`Versions::NEVER`] if the view's snapshot sees it.
pub type Lifetime = Range<Timestamp>;

/// What happened to a table after one timestamp, and up to a view's snapshot.
pub struct Versions {
    view: TableView,
    after: Timestamp,
    /// Whether the versions that lasted through the whole span are given too.
    with_unchanged: bool,
    parts: Vec<PartVersions>,
    /// For each key, in order: from when its rows are so much further ahead of its stored versions.
    steps: BTreeMap<Key, Vec<(Timestamp, Amounts)>>,
    /// How many rows the table had at the start of the span.
    pub rows_before: u64,
    /// How many it had at the end.
    pub rows_after: u64,
}

struct PartVersions {
    view: PartView,
    changes: Effect,
    wanted: RoaringBitmap,
}

impl TableView {
    /// The versions that were created or replaced after `after`, and perhaps the others that the
    /// view sees. The view must be `AS OF` its own snapshot, so that it has the archive. Unless
    /// nothing has changed since, `after` must not be before [`earliest`](Self::earliest).
    pub fn versions(&self, after: Timestamp, with_unchanged: bool) -> Result<Versions> {
        let (reader, mut parts) = (&*self.reader, Vec::new());
        let (mut rows_before, mut rows_after) = (0, 0);
        let mut stored = self.clone();
        stored.sums = None;
        for view in stored.parts_since(&self.query(&[], &Filter::default()), after) {
            let all = 0..view.part().rows();
            let scope = Scope { span: all.clone(), candidates: None };
            let mut changes =
                commits_between(&reader.store, view.part(), &scope, after, reader.snapshot)?;
            for (_, effect) in self.learned_in(&view).filter(|(at, _)| *at > after) {
                changes.created |= &effect.created;
                changes.replaced |= &effect.replaced;
            }
            let added_to = reader.superseded.get(&view.id).map(|it| it.replaced.clone());
            let added_to = added_to.unwrap_or_default();
            let mut last = RoaringBitmap::new();
            last.insert_range(all.clone());
            match view.visible(all, None)? {
                Visible::AllBut(hidden) => last -= &*hidden,
                Visible::Only(only) => last = only,
            }
            last |= &added_to;
            let ever = &last | &changes.replaced;
            rows_before += ever.difference_len(&changes.created);
            rows_after += last.len();
            let wanted = if with_unchanged { ever } else { changes.clone().touched() | added_to };
            if !wanted.is_empty() {
                parts.push(PartVersions { view, changes, wanted });
            }
        }
        let (view, steps) = (self.clone(), self.steps_after(after)?);
        Ok(Versions { view, after, with_unchanged, parts, steps, rows_before, rows_after })
    }

    fn learned_in(&self, part: &PartView) -> impl Iterator<Item = (Timestamp, &Effect)> {
        let learned = self.reader.learned.iter();
        learned.filter_map(|(at, journal)| Some((*at, &journal.parts.get(&part.id)?.total)))
    }

    fn steps_after(&self, after: Timestamp) -> Result<BTreeMap<Key, Vec<(Timestamp, Amounts)>>> {
        let (reader, mut steps) = (&*self.reader, BTreeMap::<_, Vec<_>>::new());
        let mut note = |row: &EscrowRow, amounts: &Amounts, unfolded: Lifetime| {
            let own = steps.entry(row.shape.key_of(&row.values)).or_default();
            own.push((unfolded.start, amounts.clone()));
            if unfolded.end <= reader.snapshot {
                let negated = amounts.iter().map(|&(column, it)| (column, it.wrapping_neg()));
                own.push((unfolded.end, negated.collect()));
            }
        };
        for (at, journal) in &reader.learned {
            for (addition, row) in self.additions_in(journal, None) {
                note(row, &addition.amounts, *at..Versions::NEVER);
            }
        }
        // A slice that never had a row of the table has no archive.
        let archive = self.archive.as_ref();
        let archived = archive.map(|it| it.late_between(&reader.store, after, reader.snapshot));
        let archived = archived.transpose()?;
        let archived = archived.iter().flatten().map(|(folded_at, late)| (*folded_at, late));
        for (folded_at, late) in self.escrow.late_folds(after, reader.snapshot).chain(archived) {
            note(&late.row, &late.addition.amounts, late.committed_at..folded_at);
        }
        // Each step becomes the sum of those so far, so that a version needs only its own.
        for own in steps.values_mut() {
            own.sort_by_key(|(at, _)| *at);
            let mut sums = BTreeMap::<_, i128>::new();
            for (_, amounts) in own {
                for &(column, amount) in amounts.iter() {
                    let sum = sums.entry(column).or_default();
                    *sum = sum.wrapping_add(amount);
                }
                *amounts = sums.iter().map(|(column, sum)| (*column, *sum)).collect();
            }
        }
        Ok(steps)
    }
}

impl Versions {
    /// The end of the lifetime of a version that has not been replaced.
    pub const NEVER: Timestamp = Timestamp(u64::MAX);

    /// Whole rows, with the lifetime of each. No batch is empty, and no lifetime.
    pub fn batches(&self) -> impl Iterator<Item = Result<(RecordBatch, Vec<Lifetime>)>> {
        let mut stamped = TableShape::clone(self.view.shape());
        stamped.columns.extend([CREATED, REPLACED]);
        let all = Vec::from_iter(0..stamped.columns.len());
        let batches = self.parts.iter().flat_map(move |part| {
            let plan = ScanPlan::new(&self.view.reader.store, &stamped, &all, &Filter::default());
            let stamps = self.stamps_in_memory(part);
            let wanted = part.view.showing(Arc::new(part.wanted.clone()));
            Selector::new(plan).all_of(wanted).map(move |selection| {
                let selection = selection?;
                let mut batch = selection.to_batch()?;
                let [replaced, created] =
                    [(); 2].map(|()| batch.remove_column(batch.num_columns() - 1));
                let [created, replaced] =
                    [&created, &replaced].map(|it| it.as_primitive::<Int64Type>().values());
                // A commit is in the file or in memory, and the other then has zero.
                let lifetime = |(row, position): (usize, u32)| {
                    let known = stamps.get(position as usize).copied().unwrap_or_default();
                    let start = (part.changes.created.contains(position))
                        .then(|| known.created.max(Timestamp(created[row] as u64)));
                    let end = (part.changes.replaced.contains(position))
                        .then(|| known.replaced.max(Timestamp(replaced[row] as u64)));
                    start.unwrap_or_default()..end.unwrap_or(Versions::NEVER)
                };
                let lifetimes = selection.positions().enumerate().map(lifetime).collect();
                self.with_additions(&batch, lifetimes)
            })
        });
        let each = |outcome: Result<[_; 2]>| match outcome {
            Ok(both) => Vec::from(both.map(Ok)),
            Err(error) => vec![Err(error)],
        };
        batches.flat_map(each).filter(|it| !matches!(it, Ok((rows, _)) if rows.num_rows() == 0))
    }

    /// By position. It is empty if nothing in the part has changed.
    fn stamps_in_memory(&self, part: &PartVersions) -> Vec<Stamps> {
        if part.changes.is_empty() {
            return Vec::new();
        }
        let history = &part.view.part().history;
        let mut stamps = vec![Stamps::default(); part.view.stored_rows()];
        history.retired.iter().for_each(|retired| retired.stamp(self.after, &mut stamps));
        let commits = history.commits.iter().map(|commit| (commit.at, &*commit.effect));
        for (at, effect) in commits.chain(self.view.learned_in(&part.view)) {
            effect.created.iter().for_each(|position| stamps[position as usize].created = at);
            effect.replaced.iter().for_each(|position| stamps[position as usize].replaced = at);
        }
        stamps
    }

    /// The versions that no unfolded addition concerns, and the pieces of the others.
    fn with_additions(
        &self,
        batch: &RecordBatch,
        lifetimes: Vec<Lifetime>,
    ) -> Result<[(RecordBatch, Vec<Lifetime>); 2]> {
        let shape = self.view.shape();
        let is_wanted = |it: &Lifetime| {
            !it.is_empty() && (self.with_unchanged || *it != (Timestamp(0)..Versions::NEVER))
        };
        let (mut is_plain, mut plain) = (Vec::with_capacity(lifetimes.len()), Vec::new());
        let (mut sums, mut pieces) = (Vec::new(), Vec::new());
        for (row, lifetime) in lifetimes.into_iter().enumerate() {
            let value = |position: usize| value_at(batch.column(position), row);
            let key = || shape.key.iter().copied().map(value).collect::<Result<Key, _>>();
            let steps = if self.steps.is_empty() { None } else { self.steps.get(&key()?) };
            is_plain.push(steps.is_none() && is_wanted(&lifetime));
            let Some(steps) = steps else {
                plain.extend(Some(lifetime).filter(is_wanted));
                continue;
            };
            let stored = (0..shape.columns.len()).map(value).collect::<Result<Row, _>>()?;
            let mut start = lifetime.start;
            while start < lifetime.end {
                let next = steps.partition_point(|(at, _)| *at <= start.max(self.after));
                let end = steps.get(next).map_or(lifetime.end, |(at, _)| lifetime.end.min(*at));
                if is_wanted(&(start..end)) {
                    let mut sum = stored.clone();
                    if let Some((_, amounts)) = steps[..next].last() {
                        add_amounts(shape, &mut sum, amounts);
                    }
                    sums.push(sum);
                    pieces.push(start..end);
                }
                start = end;
            }
        }
        let rest = filter_record_batch(batch, &BooleanArray::from(is_plain))?;
        Ok([(rest, plain), (batch_of(shape, &sums)?, pieces)])
    }
}
