//! Hash partitioning: which slice holds a row, and which slices a filter can match.
//!
//! Most tables are hashed in one level, which scatters their rows over every slice. A table with a
//! [`Spread`] is hashed in two. Its leading distribution columns hash to a *home slice*, from which
//! a few slices follow, each with a different primary worker. The hash of all the distribution
//! columns then picks one of those. A query that fixes only the leading columns therefore visits a
//! few workers however many there are, and yet no value of those columns falls on one worker alone.
//!
//! Either way a row has exactly one slice, which depends only on its distribution columns, its
//! table's [`Hashing`] and the layout.
//!
//! A *narrow* table is declared to lie on only a few workers. Its id picks its home slice.

use arrow::array::ArrayRef;
use serde::{Deserialize, Serialize};
use understudy_rows::{Filter, Spread, TableId, TableShape, Value, ValueError};

use crate::hash::{bucket_of, buckets_of};
use crate::{BUCKETS, Bucket, Layout, SliceId};

/// Past this many combinations of distribution values, hashing each costs more than visiting every
/// slice.
pub const MAX_PRUNING_COMBINATIONS: usize = 10_000;

/// How the values of a distribution key become a slice. Rows of two tables that have equal keys are
/// sure to share a slice only if the tables' hashings are equal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Hashing {
    /// The whole key picks among all the slices.
    #[default]
    OneLevel,
    /// The leading columns pick a few slices, and the whole key picks among them.
    TwoLevel(Spread),
    /// The table lies on this many slices. Its id picks them, so that the small tables of a system
    /// do not all share the same few workers.
    Narrow { table: TableId, workers: u32 },
}

impl Hashing {
    /// The hashing by which this table's rows are stored.
    pub fn of(shape: &TableShape) -> Hashing {
        match shape.spread {
            None => Hashing::OneLevel,
            Some(Spread { leading: 0, workers }) => Hashing::Narrow { table: shape.id, workers },
            Some(spread) => Hashing::TwoLevel(spread),
        }
    }
}

impl Layout {
    /// The slice that holds the rows with these values of the distribution columns.
    pub fn slice_for_values<'v>(
        &self,
        hashing: Hashing,
        values: impl Iterator<Item = &'v Value> + Clone,
    ) -> SliceId {
        let whole = bucket_of(values.clone());
        match hashing {
            Hashing::OneLevel => self.slice_for(whole),
            Hashing::TwoLevel(Spread { leading, workers }) => {
                self.pick(bucket_of(values.take(leading)), workers, whole)
            }
            Hashing::Narrow { table, workers } => self.pick(home_of(table), workers, whole),
        }
    }

    /// The slice that holds the row with this primary key.
    pub fn slice_for_key(&self, shape: &TableShape, key: &[Value]) -> SliceId {
        let values = shape.distribution.iter().map(|&position| {
            shape.key_value(key, position).expect("distribution columns are part of the key")
        });
        self.slice_for_values(Hashing::of(shape), values)
    }

    /// For each row, given its distribution columns as arrays, a bucket of the slice that holds it.
    pub fn buckets_of(
        &self,
        hashing: Hashing,
        columns: &[ArrayRef],
    ) -> Result<Vec<Bucket>, ValueError> {
        let mut buckets = buckets_of(columns)?;
        let (homes, workers) = match hashing {
            Hashing::OneLevel => return Ok(buckets),
            Hashing::TwoLevel(Spread { leading, workers }) => {
                (buckets_of(&columns[..leading.min(columns.len())])?, workers)
            }
            Hashing::Narrow { table, workers } => (vec![home_of(table); buckets.len()], workers),
        };
        for (bucket, home) in buckets.iter_mut().zip(homes) {
            *bucket = self.slice(self.pick(home, workers, *bucket)).first_bucket;
        }
        Ok(buckets)
    }

    /// Partition pruning: the slices that can hold a row that passes `filter`, in order.
    pub fn slices_for_filter(&self, shape: &TableShape, filter: &Filter) -> Vec<SliceId> {
        let hashing = Hashing::of(shape);
        let listed = |positions| filter.combinations(shape, positions, MAX_PRUNING_COMBINATIONS);
        let mut slices: Vec<_> = match (listed(&shape.distribution), hashing) {
            (Some(keys), _) => {
                keys.iter().map(|key| self.slice_for_values(hashing, key.iter())).collect()
            }
            (None, Hashing::Narrow { table, workers }) => {
                self.slices_from(home_of(table), workers).collect()
            }
            (None, Hashing::TwoLevel(Spread { leading, workers }))
                if let Some(keys) = listed(&shape.distribution[..leading]) =>
            {
                // Many values share a home, and its slices need be listed only once.
                let mut homes: Vec<_> = keys.iter().map(bucket_of).collect();
                homes.sort();
                homes.dedup_by_key(|home| self.slice_for(*home));
                homes.into_iter().flat_map(|home| self.slices_from(home, workers)).collect()
            }
            (None, _) => return self.slices().iter().map(|slice| slice.id).collect(),
        };
        slices.sort();
        slices.dedup();
        slices
    }

    /// The slices of a spread over `workers`, or over all the workers if there are fewer.
    fn slices_from(&self, home: Bucket, workers: u32) -> impl Iterator<Item = SliceId> {
        let home = self.slice_for(home);
        (0..self.worker_count().min(workers as usize)).map(move |nth| self.nth_from(home, nth))
    }

    /// The one of those slices that `whole` picks.
    fn pick(&self, home: Bucket, workers: u32, whole: Bucket) -> SliceId {
        let count = self.worker_count().min(workers as usize) as u64;
        let nth = u64::from(whole.0) * count / u64::from(BUCKETS);
        self.nth_from(self.slice_for(home), nth as usize)
    }

    /// Steps both of the home slice's workers round its cluster, so that each member is the primary
    /// of one slice and the fallback of another. A spread that is wider than the cluster goes on in
    /// the next one. The workers of a cluster are on different machines wherever that is possible,
    /// so the slices are too.
    fn nth_from(&self, home: SliceId, mut nth: usize) -> SliceId {
        let home = self.slice(home);
        let members = self.members(home.cluster);
        let rank = |worker| members.iter().position(|&it| it == worker).expect("it is a member");
        let primary = rank(home.primary);
        let gap = (rank(home.fallback) + members.len() - primary) % members.len();

        let mut cluster = home.cluster;
        while nth >= self.members(cluster).len() {
            nth -= self.members(cluster).len();
            cluster.0 = (cluster.0 + 1) % self.clusters().len() as u32;
        }
        // This cluster may be smaller than the home's, and a slice's two workers must still differ.
        let size = self.members(cluster).len();
        let primary = (primary + nth) % size;
        self.slice_between(cluster, primary, (primary + (gap - 1) % (size - 1) + 1) % size)
    }
}

fn home_of(table: TableId) -> Bucket {
    bucket_of([&Value::Integer(table.number() as i64)])
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use understudy_rows::{Column, ColumnId, ColumnType, Condition, Test, array_of};

    use super::*;

    /// Keyed and distributed by a store and a receipt.
    fn sales(leading: usize, workers: u32) -> TableShape {
        let column =
            |id| Column { id: ColumnId(id), column_type: ColumnType::Int64, missing: Value::Null };
        TableShape {
            id: TableId(7),
            columns: vec![column(0), column(1)],
            key: vec![0, 1],
            distribution: vec![0, 1],
            spread: Some(Spread { leading, workers }),
            as_of: None,
            order: vec![0],
        }
    }

    fn of_stores(stores: &[i64]) -> Filter {
        let test = Test::one_of(stores.iter().copied().map(Value::Integer).collect());
        Filter { conditions: vec![Condition { column: ColumnId(0), test }] }
    }

    fn layouts() -> impl Iterator<Item = Layout> {
        [(2, 2), (5, 2), (5, 3), (7, 4), (16, 4), (33, 3), (40, 16)]
            .into_iter()
            .map(|(workers, size)| Layout::even(workers, size).unwrap())
    }

    #[test]
    fn a_store_lies_on_just_the_slices_that_pruning_gives_and_each_has_another_primary() {
        for layout in layouts() {
            for (leading, workers) in [(1, 1), (1, 3), (1, 4), (1, 9), (1, 100), (0, 1), (0, 5)] {
                let shape = sales(leading, workers);
                for store in 0..20 {
                    let stored: BTreeSet<_> = (0..1000)
                        .map(|receipt| [store, receipt].map(Value::Integer))
                        .map(|key| layout.slice_for_key(&shape, &key))
                        .collect();
                    let pruned = layout.slices_for_filter(&shape, &of_stores(&[store]));
                    assert_eq!(Vec::from_iter(stored), pruned);
                    let primaries: BTreeSet<_> =
                        pruned.iter().map(|&slice| layout.slice(slice).primary).collect();
                    assert_eq!(primaries.len(), layout.worker_count().min(workers as usize));
                }
            }
        }
    }

    #[test]
    fn a_list_of_stores_visits_the_slices_of_each() {
        let (layout, shape) = (Layout::even(33, 3).unwrap(), sales(1, 4));
        let stores = Vec::from_iter(0..30);
        let each =
            stores.iter().flat_map(|&it| layout.slices_for_filter(&shape, &of_stores(&[it])));
        assert_eq!(
            layout.slices_for_filter(&shape, &of_stores(&stores)),
            Vec::from_iter(BTreeSet::from_iter(each))
        );
        assert_eq!(layout.slices_for_filter(&shape, &of_stores(&[])), []);
        assert_eq!(layout.slices_for_filter(&shape, &Filter::default()).len(), 66);
    }

    #[test]
    fn a_spread_as_wide_as_a_cluster_uses_each_member_once_as_a_fallback() {
        let layout = Layout::even(16, 4).unwrap();
        for store in 0..50 {
            let slices = layout.slices_for_filter(&sales(1, 4), &of_stores(&[store]));
            let mut fallbacks: Vec<_> =
                slices.iter().map(|&it| layout.slice(it).fallback).collect();
            fallbacks.sort();
            assert_eq!(fallbacks, layout.members(layout.slice(slices[0]).cluster));
        }
    }

    #[test]
    fn arrays_and_values_agree() {
        let keys: Vec<_> = (0..200)
            .map(|n| {
                [if n % 9 == 0 { Value::Null } else { Value::Integer(n % 7) }, Value::Integer(n)]
            })
            .collect();
        let columns =
            [0, 1].map(|at| array_of(ColumnType::Int64, keys.iter().map(|key| &key[at])).unwrap());
        for layout in layouts() {
            for shape in [sales(1, 4), sales(0, 3), TableShape { spread: None, ..sales(0, 1) }] {
                let buckets = layout.buckets_of(Hashing::of(&shape), &columns).unwrap();
                for (key, bucket) in keys.iter().zip(buckets) {
                    assert_eq!(layout.slice_for(bucket), layout.slice_for_key(&shape, key));
                }
            }
        }
    }

    #[test]
    fn stored_rows_never_move() {
        let layout = Layout::even(16, 4).unwrap();
        let slices = |shape: TableShape| {
            [0, 1, 2, 3].map(|n| layout.slice_for_key(&shape, &[n, n].map(Value::Integer)).0)
        };
        assert_eq!(slices(sales(1, 6)), [41, 43, 24, 17]);
        assert_eq!(slices(sales(0, 4)), [13, 17, 13, 13]);
    }
}
