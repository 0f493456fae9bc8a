//! Reading several small slices as one [`Band`].
//!
//! A band has the slices of a task that have the same place in their clusters. Their other copies
//! are usually in one process too, so a failover or a hedge moves whole bands.

use std::collections::{BTreeMap, BTreeSet};

use datafusion::arrow::array::RecordBatch;
use datafusion::common::Result;
use understudy_budget::uncounted;
use understudy_host::miniature::Shortcut;
use understudy_placement::SliceId;
use understudy_rollups::{AtHand, Band, OfBand, Offer, Segment};
use understudy_storage::{PartView, Selector, TableView};

use super::{Offers, fetch, rows_of};
use crate::physical::reading::scan::Parts;
use crate::physical::{RunningTask, Scan};

/// Takes out of `parts` the segments whose bands have groups, and gives the rows of those. Also
/// gives the slices that are to have no groups of their own.
pub(super) async fn take(
    scan: &Scan,
    views: &[TableView],
    parts: &mut Parts,
    offers: &mut Offers<'_>,
) -> Result<(Vec<RecordBatch>, BTreeSet<SliceId>)> {
    let (mut rows, mut banded) = (Vec::new(), BTreeSet::new());
    // A band has segments that the filter rules out, so only its keys may be tested.
    if offers.running.holders.workers().len() < 2
        || !offers.view.can_answer(&scan.filter, |_| false)
    {
        return Ok((rows, banded));
    }
    for [settled, small] in bands_of(offers.running, views) {
        let slices = settled.slices.clone();
        if let Some(offer) = offers.of(slices[0]) {
            // Whoever declares a view is promised groups from the start.
            let is_declared = offers.view.definition.view.is_some();
            match take_one(scan, &offer, settled, parts, &mut rows).await? {
                Taken::Refused => continue,
                Taken::NotYet if is_declared => continue,
                _ => _ = take_one(scan, &offer, small, parts, &mut rows).await?,
            }
        }
        banded.extend(slices);
    }
    Ok((rows, banded))
}

enum Taken {
    Groups,
    NotYet,
    Refused,
}

async fn take_one(
    scan: &Scan,
    offer: &Offer,
    band: Band<SliceId>,
    parts: &mut Parts,
    rows: &mut Vec<RecordBatch>,
) -> Result<Taken> {
    let served = match offer.of_band(&band) {
        OfBand::Refused => return Ok(Taken::Refused),
        OfBand::Stretch(stretch) => groups_of(offer, &stretch).await.zip(Some(stretch)),
        OfBand::Lacking => None,
    };
    let (mut taken, mut left) = (Taken::NotYet, band.segments.len());
    if let Some((groups, stretch)) = served {
        rows.extend(rows_of(scan, groups, &stretch)?);
        let is_served = among(&stretch);
        parts.retain(|(slice, part)| !(band.slices.contains(slice) && is_served(part)));
        (taken, left) = (Taken::Groups, left - stretch.len());
    }
    if left > 0 {
        let examined = rows_to_examine(scan, parts, &band);
        uncounted(|| offer.note_lack_of(band, examined));
    }
    Ok(taken)
}

fn bands_of(running: &RunningTask, views: &[TableView]) -> Vec<[Band<SliceId>; 2]> {
    let (map, mut by_place) = (running.caller.node.council.map(), BTreeMap::<_, Vec<_>>::new());
    for (&(slice, _), view) in running.task.slices.iter().zip(views) {
        let first = map.layout.slices_in(map.layout.slice(slice).cluster)[0].id;
        by_place.entry(slice.0 - first.0).or_default().push((slice, view));
    }
    let divide = |mut slices: Vec<(SliceId, _)>| {
        slices.sort_unstable_by_key(|(slice, _)| *slice);
        Band::divide(slices.into_iter())
    };
    by_place.into_values().flat_map(divide).collect()
}

async fn groups_of(offer: &Offer, stretch: &[Segment]) -> Option<RecordBatch> {
    let (groups, shortcut) = match offer.at_hand(stretch) {
        AtHand::Groups(groups) => (groups, Shortcut::RollupBand),
        _ => (fetch(offer, stretch).await?, Shortcut::CorrectedRollupBand),
    };
    shortcut.note();
    Some(groups)
}

/// Tests whether a part is one of these segments.
fn among(segments: &[Segment]) -> impl Fn(&PartView) -> bool + use<> {
    let names = BTreeSet::from_iter(segments.iter().map(Segment::name));
    move |part| part.segment_name().is_some_and(|name| names.contains(&name))
}

/// In those of the `parts` that the band would have.
fn rows_to_examine(scan: &Scan, parts: &Parts, band: &Band<SliceId>) -> usize {
    let (is_of_band, mut selector) = (among(&band.segments), None::<Selector>);
    let examined = |part: &PartView| {
        let selector = selector.get_or_insert_with(|| part.selector(&[], &scan.filter, &[]));
        // A damaged part is for the scan to report.
        selector.rows_to_examine(part).unwrap_or(0)
    };
    let own = parts.iter().filter(|(slice, part)| band.slices.contains(slice) && is_of_band(part));
    own.map(|(_, part)| part).map(examined).sum()
}
