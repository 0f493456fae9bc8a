//! Sharing [cached aggregates](super::per_part) between queries that differ only in their ranges.
//!
//! A report over the last 30 days and one over the last 90 take the same rows from a segment of
//! yesterday's. So a plan's fingerprint leaves out its scan's ranges, and an entry's name has only
//! those that *cut* its part. The premise is that a range does nothing to a part whose zone map
//! shows no null and no value outside it.

use std::hash::Hash;

use understudy_host::codec;
use understudy_rows::{Condition, Filter, Test};
use understudy_storage::{Extent, PartView, Selector};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_128};

use crate::physical::Scan;

fn is_range(condition: &Condition) -> bool {
    matches!(condition.test, Test::Between(..))
}

/// As much of a scan as goes into a plan's fingerprint. Whether it is large follows from its
/// ranges, and changes none of its rows.
pub(crate) fn without_ranges(scan: &Scan) -> Scan {
    let mut rest = Scan { is_large: false, ..scan.clone() };
    rest.filter.conditions.retain(|condition| !is_range(condition));
    rest
}

/// The fingerprint of a plan over parts that its ranges cut in these ways.
pub(super) fn with_cuts(fingerprint: u128, cuts: impl IntoIterator<Item = Option<u128>>) -> u128 {
    let mut hasher = Xxh3Default::new();
    fingerprint.hash(&mut hasher);
    cuts.into_iter().for_each(|cut| cut.hash(&mut hasher));
    hasher.digest128()
}

/// The ranges of one scan.
pub(super) struct Ranges<'s> {
    conditions: Vec<&'s Condition>,
    /// Their columns, unless the table lacks one.
    positions: Option<Vec<usize>>,
    selector: Option<Selector>,
}

impl Ranges<'_> {
    pub fn of(scan: &Scan) -> Ranges<'_> {
        let conditions = Vec::from_iter(scan.filter.conditions.iter().filter(|it| is_range(it)));
        let positions = conditions.iter().map(|it| scan.table.position_of(it.column)).collect();
        Ranges { conditions, positions, selector: None }
    }

    /// A hash of them all, if there are any.
    pub fn all(&self) -> Option<u128> {
        hash_of(&self.conditions)
    }

    /// A hash of those that some row of the part may fail, if there are any.
    pub fn cutting(&mut self, part: &PartView) -> Option<u128> {
        let Some(positions) = self.positions.as_ref().filter(|it| !it.is_empty()) else {
            return self.all();
        };
        let select = || part.selector(positions, &Filter::default(), &[]);
        let zone = self.selector.get_or_insert_with(select).zone_of(part);
        let cuts = |(nth, condition): &(usize, &Condition)| match zone.extent(*nth) {
            Some(Extent { bounds: Some((least, greatest)), has_nulls: false }) => {
                !condition.test.passes_all_within(least, greatest)
            }
            _ => true,
        };
        let cutting = self.conditions.iter().copied().enumerate().filter(cuts);
        hash_of(&Vec::from_iter(cutting.map(|(_, condition)| condition)))
    }
}

fn hash_of(conditions: &[&Condition]) -> Option<u128> {
    (!conditions.is_empty()).then(|| xxh3_128(&codec::encode(&conditions)))
}
