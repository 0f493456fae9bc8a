//! A scan that gives a [rollup](understudy_rollups)'s groups in place of a segment's rows.
//!
//! Such a scan has extra columns that no table stores: a [`WEIGHT`], and one for each of the
//! rollup's totals. So they are null in an ordinary row. A *group's row* has its count and totals
//! there. In the columns from which the rollup's keys and filter are computed it has the values of
//! one of the group's rows, or else a representative that [does as well](lookups). It is null in
//! the rest. The planner puts above the scan only what gives the same result for a group's row as
//! for the rows themselves.
//!
//! It is therefore always right to give the rows. That is done for recent rows, for a segment whose
//! groups are too many or cannot be computed, and for one that the filter cuts through its groups.
//!
//! As the scan opens, it takes the groups of [bands] and of whole stretches, and those that need no
//! work. Its threads fetch the others as they come to their segments.

mod bands;
pub(in crate::physical) mod groups;
pub(in crate::physical) mod lookups;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, OnceLock};

use datafusion::arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use understudy_budget::uncounted;
use understudy_dispatch::leave_caller;
use understudy_host::miniature::Shortcut;
use understudy_placement::{SliceId, WorkerId};
use understudy_rollups::{AtHand, Lookup, Offer, Segment};
use understudy_storage::PartView;

use crate::label_index::NamedIndex;
use crate::physical::reading::scan::Parts;
use crate::physical::{RunningTask, Scan};
use groups::ViewGroups;
use lookups::SoleUses;

/// A scan takes about so many groups of each slice as it opens, since it holds them all at once.
const MAX_GROUPS_AT_ONCE: usize = 128 << 10;

/// What one run of a scan on a worker has learned about its rollup.
#[derive(Clone, Default)]
pub struct RollupAccess {
    sole_uses: OnceLock<SoleUses>,
    offers: OnceLock<BTreeMap<SliceId, Arc<Offer>>>,
}

impl fmt::Debug for RollupAccess {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("RollupAccess").finish_non_exhaustive()
    }
}

/// Asks each worker for the rollup, once and only if it is wanted.
struct Offers<'s> {
    view: &'s ViewGroups,
    running: &'s RunningTask,
    /// For each labelled key, its lookups.
    indexes: Vec<Vec<NamedIndex>>,
    by_worker: BTreeMap<WorkerId, Option<Arc<Offer>>>,
}

impl<'s> Offers<'s> {
    /// `None` if the scan can use no groups.
    fn to(scan: &'s Scan, running: &'s RunningTask, context: &TaskContext) -> Result<Option<Self>> {
        let (view, uses) = match (scan.groups.as_deref(), scan.rollup.sole_uses.get()) {
            (Some(view), Some(uses)) => (view, uses.of_each_key()),
            (Some(view), None) if !scan.has_labelled_keys() => (view, &[][..]),
            _ => return Ok(None),
        };
        let mut indexes = Vec::new();
        for lookups in uses {
            indexes.push(lookups.iter().map(|it| it.index(context)).collect::<Result<_>>()?);
        }
        Ok(Some(Offers { view, running, indexes, by_worker: BTreeMap::new() }))
    }

    /// That of the slice's worker.
    fn of(&mut self, slice: SliceId) -> Option<Arc<Offer>> {
        let (worker, query) = (self.running.holders.of(slice), self.running.caller.query.number);
        let ask = || {
            let all = self.indexes.iter().map(|all| all.iter().map(|it| it as &dyn Lookup));
            let lookups = Vec::from_iter(all.map(Vec::from_iter));
            uncounted(|| worker.rollups().offer(&self.view.definition, &lookups, query))
        };
        self.by_worker.entry(worker.id()).or_insert_with(|| ask().map(Arc::new)).clone()
    }
}

/// Opens a scan. Gives the rows of the groups that it takes at once, and the parts that are left.
pub(crate) async fn rolled_up(
    scan: &Scan,
    running: &Arc<RunningTask>,
    context: &Arc<TaskContext>,
) -> Result<(Vec<RecordBatch>, Parts)> {
    let views = scan.views(running).await?;
    let mut parts = scan.parts_in(&views, running);
    let Some(mut asked) = Offers::to(scan, running, context)? else {
        return Ok((Vec::new(), parts));
    };
    let (mut rows, banded) = bands::take(scan, &views, &mut parts, &mut asked).await?;
    let others = running.task.slices.iter().filter(|(slice, _)| !banded.contains(slice));
    let offers = others.filter_map(|&(slice, _)| Some((slice, asked.of(slice)?))).collect();
    let offers = scan.rollup.offers.get_or_init(|| offers);
    let (mut by_slice, mut rest) = (BTreeMap::<_, Vec<_>>::new(), Parts::new());
    for (slice, part) in parts {
        match offers.get(&slice).and_then(|_| segment_for(scan, &part)) {
            Some(segment) => by_slice.entry(slice).or_default().push(segment),
            None => rest.push((slice, part)),
        }
    }
    for (slice, segments) in by_slice {
        let (offer, mut taken) = (&offers[&slice], 0);
        for stretch in offer.stretches(segments) {
            let groups = match offer.at_hand(&stretch) {
                _ if taken > MAX_GROUPS_AT_ONCE => None,
                AtHand::Groups(groups) => Some(groups),
                AtHand::Unknown if stretch.len() > 1 => fetch(offer, &stretch).await,
                _ => None,
            };
            match groups {
                Some(groups) => {
                    taken += groups.num_rows();
                    rows.extend(rows_of(scan, groups, &stretch)?);
                }
                None => rest.extend(stretch.iter().map(|it| (slice, it.part().clone()))),
            }
        }
    }
    Ok((rows, rest))
}

/// The filter is tested here, since a reused plan gets a new one for each run.
fn segment_for(scan: &Scan, part: &PartView) -> Option<Segment> {
    let view = scan.groups.as_ref()?;
    view.can_answer(&scan.filter, |condition| part.passes_all(condition)).then_some(())?;
    Segment::of(part)
}

/// What it reads or makes stays in the worker's cache long after this query.
async fn fetch(offer: &Offer, stretch: &[Segment]) -> Option<RecordBatch> {
    leave_caller().await;
    uncounted(|| offer.fetch(stretch))
}

fn rows_of(scan: &Scan, groups: RecordBatch, stretch: &[Segment]) -> Result<Vec<RecordBatch>> {
    let view = scan.groups.as_ref().expect("only a scan with a rollup has groups");
    for (shortcut, is_taken) in [
        (Shortcut::Rollup, true),
        (Shortcut::RollupLevel, stretch.len() > 1),
        (Shortcut::LabelledRollup, scan.has_labelled_keys()),
        (Shortcut::AutomaticRollup, view.definition.view.is_none()),
    ] {
        is_taken.then(|| shortcut.note());
    }
    let is_open = |condition: &&_| !stretch.iter().all(|it| it.part().passes_all(condition));
    view.rows(groups, &Vec::from_iter(scan.filter.conditions.iter().filter(is_open)), scan)
}

/// One segment whose groups a scan can use.
pub(crate) struct Grouped {
    offer: Arc<Offer>,
    slice: SliceId,
    segment: [Segment; 1],
}

impl Grouped {
    pub fn of(scan: &Scan, slice: SliceId, part: &PartView) -> Option<Grouped> {
        let offer = scan.rollup.offers.get()?.get(&slice)?.clone();
        Some(Grouped { offer, slice, segment: [segment_for(scan, part)?] })
    }

    pub fn part(&self) -> (SliceId, &PartView) {
        (self.slice, self.segment[0].part())
    }

    /// Its groups, or `None` if its rows must be read.
    pub async fn fetch(&self) -> Option<RecordBatch> {
        match self.offer.at_hand(&self.segment) {
            AtHand::Groups(groups) => Some(groups),
            AtHand::Nothing => None,
            AtHand::Unknown => fetch(&self.offer, &self.segment).await,
        }
    }

    /// What `scan` gives for those.
    pub fn rows(&self, groups: RecordBatch, scan: &Scan) -> Result<Vec<RecordBatch>> {
        rows_of(scan, groups, &self.segment)
    }
}
