//! Keeping a join's null and popular keys from meeting in one task of its shuffle.
//!
//! A row with a null key matches nothing. So it is dropped, or if the join must give it, may go to
//! any task. The larger side's rows of a popular key may also go anywhere, provided that the other
//! side's rows of that key go everywhere. That is right only if the join does not
//! [preserve](Join::preserves) the other side.
//!
//! Rows that went anywhere no longer lie by their key, which may cost a later shuffle. So it is
//! done only for keys that the samples show to be worth it.

use datafusion::arrow::array::{Array, ArrayRef};
use understudy_dispatch::{Destination, Skew};
use understudy_placement::{Bucket, Hashing};

use super::Distributor;
use crate::planning::estimate::Estimate;
use crate::planning::lineage::Join;

impl Distributor<'_> {
    /// For each side of a join, whose `moving` sides are to be shuffled by these of its `keys`. If
    /// there are popular keys then both must move, hashed in one level.
    pub(super) fn skews(
        &self,
        join: &Join,
        moving: &[usize],
        keys: &[usize],
        estimates: &[Estimate; 2],
    ) -> [Skew; 2] {
        let mut skews = <[Skew; 2]>::default();
        for &side in moving {
            let (rows, other) = (estimates[side].rows, 1 - side);
            let (columns, tasks) = (join.key_columns(side), self.context.tasks_for(rows, true));
            let fair_rows = (rows / tasks as f64).max(self.context.tuning.rows_per_task);
            let (nulls, values): (Vec<&ArrayRef>, Vec<_>) = (keys.iter())
                .filter_map(|&nth| columns[nth])
                .flat_map(|column| self.estimator.popular(join.sides[side], column))
                .filter_map(|(value, share)| (share * rows > fair_rows).then_some(value))
                .partition(|value| value.is_null(0));
            if join.nulls_differ && join.drops_unmatched(side) {
                skews[side].nulls_go = Destination::Nowhere;
            } else if join.nulls_differ && !nulls.is_empty() {
                skews[side].nulls_go = Destination::Anywhere;
            }
            let is_larger = (rows, side) > (estimates[other].rows, other);
            if keys.len() == 1 && is_larger && !join.preserves(other) {
                let popular =
                    Vec::from_iter(values.into_iter().filter_map(|it| self.bucket_of(it)));
                (skews[side].popular, skews[other].popular) = (popular.clone(), popular);
                skews[side].popular_go = Destination::Anywhere;
                skews[other].popular_go = Destination::Everywhere;
            }
        }
        skews
    }

    fn bucket_of(&self, value: &ArrayRef) -> Option<Bucket> {
        self.context.layout.buckets_of(Hashing::OneLevel, std::slice::from_ref(value)).ok()?.pop()
    }
}
