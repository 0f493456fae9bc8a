//! Choosing small segments to merge, so that a table which arrives in order stays in order.
//!
//! A load has several writers, each of which sends its own range of the rows. A merge of one
//! segment from each would span all that is still to come between them, and no zone map could rule
//! it out. So the rules, in order, are:
//!
//! 1. Merge four segments of similar size that overlap, since a reader has to open them all.
//! 2. Merge neighbours that were written in ascending order, as one writer's are, once they fill a
//!    segment or are many. They cost a reader little meanwhile, and their rows are rewritten once.
//! 3. In a quiet table, merge any neighbours of comparable size.
//! 4. If too many small segments are left, merge some of similar size wherever they lie.

use crate::Settings;
use crate::key::Keys;
use crate::part_id::PartId;

pub(super) const FAN_IN: usize = 4;
const TIERS: u32 = 3;
/// So many neighbours are merged even if they do not fill a segment.
const MANY_NEIGHBOURS: usize = 16;
/// A tablet may keep this many small segments apart, and one more for every few full ones.
const MAX_KEPT_APART: usize = 64;
const FULL_PER_KEPT_APART: usize = 8;

/// A segment that is less than half full.
#[derive(Clone, Copy)]
pub(super) struct Small<'a> {
    pub id: PartId,
    pub weight: usize,
    pub quantiles: &'a Keys,
    /// How many full segments have a lesser median key.
    pub full_before: usize,
}

impl Small<'_> {
    /// A wide segment does not overlap a narrow one that lies between two of its quantiles.
    fn overlaps(&self, other: &Small<'_>) -> bool {
        let enters = |inner: &Keys, outer: &Keys| {
            inner.iter().any(|key| (outer.get(0)..=outer.get(outer.len() - 1)).contains(&key))
        };
        enters(self.quantiles, other.quantiles) && enters(other.quantiles, self.quantiles)
    }

    fn is_beside(&self, next: &Small<'_>) -> bool {
        self.full_before == next.full_before
    }
}

/// Some of `small`, which lie among so many `full` segments. Both lists are in the order of their
/// median keys.
pub(super) fn choose<'a>(
    small: &[Small<'a>],
    full: usize,
    settings: &Settings,
    is_quiet: bool,
) -> Option<Vec<Small<'a>>> {
    // So few rows would have shared a run with any others, had they come together.
    let is_tiny = |it: &Small<'_>| it.weight < settings.bulk_rows;
    let are_too_many = small.len() > MAX_KEPT_APART + full / FULL_PER_KEPT_APART;
    of_one_tier(small, settings, |one, next| one.overlaps(next) || is_tiny(one) || is_tiny(next))
        .or_else(|| of_one_writer(small, settings))
        .or_else(|| {
            let mut sets = small.chunk_by(|one, next| one.is_beside(next) || one.overlaps(next));
            is_quiet.then(|| sets.find_map(of_comparable_size))?
        })
        .or_else(|| are_too_many.then(|| of_one_tier(small, settings, |_, _| true))?)
}

/// Enough segments of similar size, each of which `may_join` the next. The smallest come first.
fn of_one_tier<'a>(
    small: &[Small<'a>],
    settings: &Settings,
    may_join: impl Fn(&Small<'a>, &Small<'a>) -> bool,
) -> Option<Vec<Small<'a>>> {
    // The boundaries fall midway between the sizes that flushes and merges produce.
    let tier_of = |it: &Small<'_>| (settings.segment_rows / 2 / it.weight.max(1)).ilog(FAN_IN);
    (0..TIERS).rev().find_map(|tier| {
        let alike = small.iter().filter(|it| tier_of(it).min(TIERS - 1) == tier);
        let alike = Vec::from_iter(alike.copied());
        alike.chunk_by(&may_join).find(|set| set.len() >= FAN_IN).map(<[_]>::to_vec)
    })
}

fn of_one_writer<'a>(small: &[Small<'a>], settings: &Settings) -> Option<Vec<Small<'a>>> {
    /// The newest may be the first of another writer, which has just begun on a later range.
    const LEFT_OUT: usize = 2;
    small.chunk_by(|one, next| one.is_beside(next) && one.id < next.id).find_map(|ascending| {
        let (older, mut weight) = (&ascending[..ascending.len().checked_sub(LEFT_OUT)?], 0);
        let fills = |it: &Small<'_>| {
            weight += it.weight;
            weight + it.weight / 2 >= settings.segment_rows
        };
        match older.iter().position(fills) {
            Some(last) => Some(older[..=last].to_vec()),
            None => (older.len() >= MANY_NEIGHBOURS).then(|| of_comparable_size(older))?,
        }
    })
}

/// The largest set of the smallest segments that can be merged without most of the work being a
/// copy of the largest one.
fn of_comparable_size<'a>(small: &[Small<'a>]) -> Option<Vec<Small<'a>>> {
    let mut weights = Vec::from_iter(small.iter().map(|it| it.weight));
    weights.sort_unstable();
    loop {
        let largest = weights.pop().filter(|_| !weights.is_empty())?;
        if weights.iter().sum::<usize>() * FAN_IN >= largest {
            return Some(small.iter().filter(|it| it.weight <= largest).copied().collect());
        }
    }
}
