//! What an order of stored columns lets a scan leave unread.
//!
//! No row of a zone comes before the tuple of its zone maps' first ends. So the parts are read in
//! the order of those tuples, and once enough rows have been seen, a zone whose tuple comes after
//! the last of them is skipped. In the zones that remain, the leading columns are tested as they
//! are stored.

use std::cmp::{Ordering, Reverse};
use std::ops::Bound::{Included, Unbounded};

use datafusion::arrow::compute::SortOptions;
use datafusion::arrow::datatypes::DataType;
use understudy_rows::{Test, Value};
use understudy_storage::{Selection, StorageError, Zone};

/// The leading keys of an order, each as a position in a scan's projection.
#[derive(Clone, Debug, Default)]
pub(crate) struct Ranking {
    pub keys: Vec<(usize, SortOptions)>,
    /// Whether the order has no further keys, so that a row which ties is no better.
    pub is_complete: bool,
}

/// A value's place in one key's order.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    /// It may be anywhere.
    Unknown,
    FirstNull,
    Ascending(Value),
    Descending(Reverse<Value>),
    LastNull,
}

impl Rank {
    pub fn of(value: Value, options: SortOptions) -> Rank {
        match value {
            Value::Null if options.nulls_first => Rank::FirstNull,
            Value::Null => Rank::LastNull,
            value if options.descending => Rank::Descending(Reverse(value)),
            value => Rank::Ascending(value),
        }
    }
}

/// Whether zone maps order the type's values as Arrow does, and tell all of them apart.
pub(crate) fn is_ranked(data_type: &DataType) -> bool {
    !data_type.is_floating() && !matches!(data_type, DataType::Interval(_))
}

impl Ranking {
    /// For each key, a rank that no row of the zone comes before.
    pub fn best_of<'z>(&'z self, zone: &'z Zone<'_>) -> impl Iterator<Item = Rank> + 'z {
        self.keys.iter().map(|&(column, options)| {
            let Some(extent) = zone.extent(column) else { return Rank::Unknown };
            let bounds = extent.bounds.filter(|_| !(extent.has_nulls && options.nulls_first));
            let end = bounds.map(|ends| if options.descending { ends.1 } else { ends.0 });
            Rank::of(end.cloned().unwrap_or(Value::Null), options)
        })
    }

    /// Whether no row of the zone can come before the one whose ranks are `threshold`.
    pub fn rules_out(&self, zone: &Zone<'_>, threshold: &[Rank]) -> bool {
        let mut orders = self.best_of(zone).zip(threshold).map(|(best, last)| best.cmp(last));
        orders.find(|order| order.is_ne()).map_or(self.is_complete, Ordering::is_gt)
    }

    /// Drops many of the rows that come after `threshold`, and no others.
    pub fn cut(&self, selection: &mut Selection, threshold: &[Rank]) -> Result<(), StorageError> {
        let best = Vec::from_iter(self.best_of(&selection.zone()));
        for ((&(column, _), best), last) in self.keys.iter().zip(best).zip(threshold) {
            let test = match last.clone() {
                Rank::Ascending(last) => Test::Between(Unbounded, Included(last)),
                Rank::Descending(Reverse(last)) => Test::Between(Included(last), Unbounded),
                Rank::FirstNull => Test::OneOf(Vec::new()),
                Rank::LastNull | Rank::Unknown => break,
            };
            selection.retain_null_or(column, &test)?;
            // The next key decides only if all the rows that are left tie in this one. Any nulls
            // among them do so too, or else come last.
            if best != *last || selection.is_empty() {
                break;
            }
        }
        Ok(())
    }
}
