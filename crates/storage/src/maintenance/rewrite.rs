//! Online compaction: rewriting parts while transactions go on changing them.
//!
//! A job has three steps:
//!
//! 1. It starts from a copy of its input parts, as they were at one moment.
//! 2. Without the slice's lock, [`Rewrite::run`] writes every version that a reader could still
//!    come to see: the current ones, the uncommitted ones, and the before-images ahead of the
//!    horizon. The history that it knows goes into the new files as stamps. It remembers the new
//!    address of each version. The versions that only `AS OF` can see go to files of the
//!    [archive](crate::archive).
//! 3. Under the lock, [`SliceRows::finish`] translates whatever refers to the inputs by then into
//!    addresses in the outputs: the hidden sets, the commits that arrived meanwhile, and the undo
//!    journals.
//!
//! # Invariants
//!
//! - Every snapshot from the horizon on sees the same rows before and after the rewrite.
//! - No writer waits for a job, and no job aborts a transaction. A job is discarded only if one of
//!   its inputs has grown or gone, or the state has been restored.
//! - A file never says that a version is uncommitted. Only the hidden set and the journals do, so
//!   uncommitted versions may be stored among committed ones, and a commit rewrites nothing.

use std::cmp::Reverse;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::Int64Type;
use roaring::RoaringBitmap;
use understudy_placement::{SliceId, Timestamp};
use understudy_rows::{Filter, TableId, TableShape};

use super::DroppedColumns;
use super::column_union::mergeable_sets;
use crate::archive::{Archive, write_late};
use crate::change::paths;
use crate::journal::{Commit, Effect, insert_all};
use crate::key;
use crate::part::{Body, Part};
use crate::part_id::PartId;
use crate::read::{ScanPlan, Visible};
use crate::segment::{self, CREATED, REPLACED, Segment, Stamps, Unsorted};
use crate::sorting::keys_in_order;
use crate::tablet::Tablet;
use crate::{Change, Result, Rewritten, SliceRows, StateSnapshot, Store};

/// The offset of a version that was garbage, and so is in no output.
const DROPPED: u32 = u32::MAX;
/// Fewer than one in this many versions are not worth a file of the archive. They stay among the
/// others, as garbage with stamps, until a later rewrite finds more.
const MIN_ARCHIVED_SHARE: usize = 16;

/// A flush or a compaction that [`Maintenance`](crate::Maintenance) has chosen, and that has yet to
/// run.
pub(super) struct Rewrite {
    store: Arc<Store>,
    slice: SliceId,
    instance: Arc<()>,
    /// The table's latest shape. An output has only the columns that its own rows had.
    shape: Arc<TableShape>,
    horizon: Timestamp,
    archive: Archive,
    inputs: Vec<Input>,
    /// Whether the inputs are parts of the archive.
    is_of_archive: bool,
    dropped: DroppedColumns,
}

struct Input {
    id: PartId,
    part: Arc<Part>,
    uncommitted: RoaringBitmap,
}

/// The files that a [`Rewrite`] wrote, and the new address of each version. Keep it until its
/// change has been applied, because it keeps those files in use.
pub(super) struct FinishedRewrite {
    table: TableId,
    instance: Arc<()>,
    moves: Vec<Relocation>,
    segments: Vec<Arc<Segment>>,
    archived: Vec<Arc<Segment>>,
    /// The parts of the archive that those replace.
    merged: Vec<PartId>,
    late_files: Vec<Arc<Segment>>,
    late_upto: u64,
}

/// What became of one input.
struct Relocation {
    id: PartId,
    /// How many of its commits the job saw.
    arrivals: u64,
    /// For each position, its offset in the concatenation of the outputs, or [`DROPPED`].
    offsets: Vec<u32>,
}

impl Rewrite {
    pub(super) fn new(rows: &StateSnapshot, tablet: &Tablet, ids: &[PartId]) -> Rewrite {
        let input = |&id: &PartId| {
            let mut uncommitted = RoaringBitmap::new();
            tablet.entries_of(id).for_each(|(_, entries)| uncommitted |= &entries.total.created);
            Input { id, part: tablet.parts[&id].clone(), uncommitted }
        };
        Rewrite {
            store: rows.store.clone(),
            slice: rows.slice,
            instance: tablet.instance.clone(),
            shape: tablet.shape.clone(),
            horizon: rows.state.horizon,
            archive: tablet.archive.clone(),
            inputs: ids.iter().map(input).collect(),
            is_of_archive: false,
            dropped: DroppedColumns::default(),
        }
    }

    /// The same job, whose outputs lack these columns.
    pub(super) fn without(self, dropped: DroppedColumns) -> Rewrite {
        Rewrite { dropped, ..self }
    }

    /// A job that merges parts of the archive.
    pub(super) fn of_archive(
        rows: &StateSnapshot,
        tablet: &Tablet,
        parts: Vec<(PartId, Arc<Part>)>,
    ) -> Rewrite {
        let input = |(id, part)| Input { id, part, uncommitted: RoaringBitmap::new() };
        let inputs = parts.into_iter().map(input).collect();
        Rewrite { inputs, is_of_archive: true, ..Rewrite::new(rows, tablet, &[]) }
    }

    /// Whether the inputs are runs, so that the job will free memory.
    pub fn is_flush(&self) -> bool {
        self.inputs.iter().any(|input| input.part.segment().is_none())
    }

    /// Reads the inputs and writes new segments, which are not yet synced. Call it without the
    /// slice's lock.
    pub fn run(self) -> Result<FinishedRewrite> {
        let (mut versions, mut moves, mut spans) = (Vec::new(), Vec::new(), Vec::new());
        for (input, Input { id, part, uncommitted }) in self.inputs.iter().enumerate() {
            let stamps = self.stamps_of(part)?;
            let mut garbage = &*part.hidden - uncommitted;
            garbage.retain(|position| stamps[position as usize].replaced == Timestamp(0));
            for (positions, columns) in part.spans() {
                let mut kept = RoaringBitmap::new();
                kept.insert_range(positions);
                kept -= &garbage;
                let rows = kept.len() as usize;
                spans.extend((rows > 0).then_some(((input, kept), rows, columns)));
            }
            let offsets = vec![DROPPED; stamps.len()];
            moves.push(Relocation { id: *id, arrivals: part.history.arrivals, offsets });
            versions.push(stamps);
        }

        // There are several sets only if a run has rows from before and after many added columns.
        let (mut segments, mut archived) = (Vec::<Arc<Segment>>::new(), Vec::new());
        for (mut columns, spans) in mergeable_sets(spans, &self.store.settings) {
            columns.retain(|column| !self.dropped.include(column.id));
            let shape = columns.shape(&self.shape);
            let kept = || {
                let spans = spans.iter();
                spans.flat_map(|(input, kept)| kept.iter().map(|at| (*input, at as usize)))
            };
            let stamps = Vec::from_iter(kept().map(|(input, at)| versions[input][at]));
            let joined = self.read(&shape, &spans)?;
            assert_eq!(
                joined.num_rows(),
                stamps.len(),
                "a job reads exactly the versions that it keeps"
            );
            let (built, past) = self.write(&shape, joined.columns(), &stamps)?;
            let start: u32 = segments.iter().map(|segment| segment.rows).sum();
            for ((input, at), offset) in kept().zip(built.offsets).filter(|it| it.1 != DROPPED) {
                moves[input].offsets[at] = start + offset;
            }
            segments.extend(built.segments);
            archived.extend(past);
        }
        let mut merged = Vec::new();
        if self.is_of_archive {
            understudy_host::probe!("storage: small files of the archive are merged");
            assert!(segments.is_empty(), "the horizon has passed every archived version");
            merged.extend(moves.drain(..).map(|moves| moves.id));
        }
        let Archive { late, late_removed, .. } = &self.archive;
        let (late_files, late_upto) = match late.len() > self.store.settings.flush_rows / 16 {
            true => (write_late(&self.store, self.slice, late)?, late_removed + late.len() as u64),
            false => (Vec::new(), 0),
        };
        Ok(FinishedRewrite {
            archived,
            merged,
            late_files,
            late_upto,
            table: self.shape.id,
            instance: self.instance,
            moves,
            segments,
        })
    }

    /// The versions at some positions of some inputs, which are given by their indexes, in order.
    fn read(&self, shape: &TableShape, spans: &[(usize, RoaringBitmap)]) -> Result<RecordBatch> {
        let (everything, mut batches) = (self.query(shape), Vec::new());
        for (input, positions) in spans {
            let (part, mut others) = (&self.inputs[*input].part, RoaringBitmap::new());
            others.insert_range(0..part.rows());
            batches.extend(everything.read(part, Visible::AllBut(Arc::new(others - positions)))?);
        }
        Ok(concat_batches(&shape.schema(), &batches)?)
    }

    /// Gives the new parts' files, and the archive's. An archived version has no offset.
    fn write(
        &self,
        shape: &TableShape,
        arrays: &[ArrayRef],
        stamps: &[Stamps],
    ) -> Result<(segment::Built, Vec<Arc<Segment>>)> {
        let key_arrays = key::index_columns(shape).into_iter().map(|position| &arrays[position]);
        let (keys, mut by_key) = keys_in_order(&Vec::from_iter(key_arrays));
        for versions in
            by_key.chunk_by_mut(|&left, &right| keys.get(left as usize) == keys.get(right as usize))
        {
            // The key index promises this order: first the versions that have not been replaced,
            // and then the rest from newest to oldest.
            versions.sort_by_key(|&row| {
                let replaced = stamps[row as usize].replaced;
                (replaced != Timestamp(0), Reverse(replaced))
            });
        }
        let is_past = |row: &u32| (1..=self.horizon.0).contains(&stamps[*row as usize].replaced.0);
        let past = by_key.iter().filter(|row| is_past(row)).count();
        let (keys, horizon) = (&keys, self.horizon);
        let build = |by_key: &[u32]| {
            let rows = Unsorted { shape, arrays, keys, by_key, stamps, horizon };
            segment::build(&self.store, self.slice, &rows)
        };
        if past * MIN_ARCHIVED_SHARE <= by_key.len() {
            return Ok((build(&by_key)?, Vec::new()));
        }
        let (past, present): (Vec<_>, Vec<_>) = by_key.into_iter().partition(is_past);
        Ok((build(&present)?, build(&past)?.segments))
    }

    /// Each version's stamps that are ahead of the history horizon, from the file and from the
    /// history.
    fn stamps_of(&self, part: &Arc<Part>) -> Result<Vec<Stamps>> {
        let (mut stamps, horizon) =
            (Vec::with_capacity(part.rows() as usize), self.archive.horizon);
        if part.has_stamps_after(horizon) {
            let (columns, key) = (vec![CREATED, REPLACED], vec![0]);
            let shape = TableShape {
                id: self.shape.id,
                columns,
                key,
                distribution: Vec::new(),
                spread: None,
                as_of: None,
                order: Vec::new(),
            };
            let kept = |stamp: &i64| {
                Some(Timestamp(*stamp as u64)).filter(|at| *at > horizon).unwrap_or_default()
            };
            for batch in self.query(&shape).read(part, Visible::AllBut(Arc::default()))? {
                let [created, replaced] =
                    [0, 1].map(|index| batch.column(index).as_primitive::<Int64Type>().values());
                let pairs = created.iter().map(kept).zip(replaced.iter().map(kept));
                stamps.extend(pairs.map(|(created, replaced)| Stamps { created, replaced }));
            }
        }
        stamps.resize(part.rows() as usize, Stamps::default());
        part.history.retired.iter().for_each(|retired| retired.stamp(horizon, &mut stamps));
        let commits = part.history.commits.overlapping(horizon, Timestamp(u64::MAX));
        for &Commit { at, ref effect, .. } in commits {
            effect.created.iter().for_each(|position| stamps[position as usize].created = at);
            effect.replaced.iter().for_each(|position| stamps[position as usize].replaced = at);
        }
        Ok(stamps)
    }

    fn query(&self, shape: &TableShape) -> ScanPlan {
        ScanPlan::new(
            &self.store,
            shape,
            &Vec::from_iter(0..shape.columns.len()),
            &Filter::default(),
        )
    }
}

impl FinishedRewrite {
    /// The files that must be synced on both copies before [`SliceRows::finish`].
    pub fn files(&self) -> Vec<String> {
        paths(self.segments.iter().chain(&self.archived).chain(&self.late_files))
    }

    /// Where some positions of an input now are, as a set for each output.
    fn relocate(&self, moves: &Relocation, positions: &RoaringBitmap) -> Vec<RoaringBitmap> {
        let mut offsets: Vec<u32> =
            positions.iter().map(|position| moves.offsets[position as usize]).collect();
        // These are mostly in order already, since both the input and the outputs are sorted.
        offsets.sort();
        let (mut rest, mut start) = (offsets.as_slice(), 0);
        let share = |segment: &Arc<Segment>| {
            let ours;
            (ours, rest) =
                rest.split_at(rest.partition_point(|&offset| offset < start + segment.rows));
            let set = RoaringBitmap::from_sorted_iter(ours.iter().map(|offset| offset - start));
            start += segment.rows;
            set.expect("no two versions share an offset")
        };
        self.segments.iter().map(share).collect()
    }

    fn relocate_effect(
        &self,
        moves: &Relocation,
        effect: &Effect,
    ) -> impl Iterator<Item = (usize, Effect)> {
        let pairs = self
            .relocate(moves, &effect.created)
            .into_iter()
            .zip(self.relocate(moves, &effect.replaced));
        let effects = pairs.map(|(created, replaced)| Effect { created, replaced });
        effects.enumerate().filter(|(_, effect)| !effect.is_empty())
    }
}

impl SliceRows {
    /// Turns a finished job into a change, which must be applied before the lock is released.
    /// Returns `None` if the job is out of date, because an input has grown or gone, or the state
    /// has been restored.
    pub(super) fn finish_rewrite(&self, job: &FinishedRewrite) -> Option<Change> {
        let tablet =
            self.tablet(job.table).filter(|tablet| Arc::ptr_eq(&tablet.instance, &job.instance))?;
        if !job.merged.iter().all(|id| tablet.archive.parts.iter().rev().any(|it| it.0 == *id)) {
            return None;
        }
        let new_part = |(number, segment): (u64, &Arc<Segment>)| {
            (PartId(number), Part::new(Body::Segment(segment.clone())))
        };
        let mut outputs: Vec<(PartId, Part)> =
            (tablet.next_part.0..).zip(&job.segments).map(new_part).collect();
        let (mut entries, mut in_escrow) = (Vec::new(), Vec::new());
        for moves in &job.moves {
            let input = tablet
                .parts
                .get(&moves.id)
                .filter(|part| part.rows() as usize == moves.offsets.len())?;
            for ((_, output), hidden) in outputs.iter_mut().zip(job.relocate(moves, &input.hidden))
            {
                insert_all(Arc::make_mut(&mut output.hidden), &hidden);
            }
            // The horizon may have passed a commit that arrived while the job ran.
            let retired =
                input.history.retired.iter().flat_map(|it| it.arrived_since(moves.arrivals));
            let retired = Vec::from_iter(retired);
            let retired = retired.iter().map(|(at, effect)| (*at, effect));
            for (at, effect) in retired.chain(input.history.arrived_since(moves.arrivals)) {
                for (index, moved) in job.relocate_effect(moves, effect) {
                    outputs[index].1.history.record(at, moved);
                }
            }
            for (key, row) in tablet.escrow.rows.iter().filter(|(_, it)| it.address.0 == moves.id) {
                let moved = job.relocate(moves, &RoaringBitmap::from([row.address.1]));
                let address =
                    moved.iter().zip(&outputs).find_map(|(it, (id, _))| Some((*id, it.min()?)));
                in_escrow.push((key.clone(), address.expect("a job keeps every current version")));
            }
            for (transaction, journalled) in tablet.entries_of(moves.id) {
                for &(statement, ref effect) in &journalled.by_statement {
                    let moved = job.relocate_effect(moves, effect);
                    entries.extend(
                        moved.map(|(index, moved)| {
                            (transaction, outputs[index].0, statement, moved)
                        }),
                    );
                }
            }
        }
        let inputs = job.moves.iter().map(|moves| moves.id).collect();
        let first = tablet.next_part.0 + outputs.len() as u64;
        let archived = (first..).zip(&job.archived).map(new_part).map(|(id, mut part)| {
            let rows = part.rows();
            Arc::make_mut(&mut part.hidden).insert_range(0..rows);
            (id, part)
        });
        Some(Change::Rewrite(Box::new(Rewritten {
            archived: archived.collect(),
            merged: job.merged.clone(),
            late_files: job.late_files.clone(),
            late_upto: job.late_upto,
            table: job.table,
            inputs,
            outputs,
            entries,
            in_escrow,
        })))
    }
}
