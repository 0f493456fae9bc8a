//! A warning for a load whose rows fall mostly on a few of the workers that could hold them.
//!
//! The bulk writers already tell the coordinator which slices they are about to write, so the
//! counts cost no message. They describe the load alone, and not the rows that were there before.

use std::collections::BTreeMap;

use understudy_catalog as catalog;
use understudy_placement::{Layout, SliceId, WorkerId};
use understudy_transaction::Transaction;
use understudy_values::{Result, SqlError, SqlState};

/// A worker takes fewer rows than this too quickly for their placement to matter.
const MIN_ROWS_ON_A_WORKER: u64 = 10_000;
/// A load is skewed if one worker gets this many times an even share of it.
const MAX_SKEW: f64 = 3.0;
/// Among very few workers that cannot happen, so it is also skewed if one gets this part of it.
const MAX_SHARE: f64 = 0.8;

/// The warnings for what the transaction has inserted in bulk since this was last called.
pub fn skew_warnings(transaction: &mut Transaction, layout: &Layout) -> Result<Vec<SqlError>> {
    let mut warnings = Vec::new();
    for (table, by_slice) in transaction.take_bulk_inserts() {
        let Some(load) = Load::of(layout, &by_slice) else { continue };
        // A staging table has no entry, and is spread evenly.
        let Some(relation) = catalog::holder_of_rows(transaction.catalog(), table)? else {
            continue;
        };
        let narrow = relation.table().and_then(|it| it.spread).filter(|it| it.leading == 0);
        let workers =
            layout.worker_count().min(narrow.map_or(usize::MAX, |it| it.workers as usize));
        let Load { fullest, most, all } = load;
        let share = most as f64 / all as f64;
        let skew = share * workers as f64;
        if workers > 1 && (skew >= MAX_SKEW || share >= MAX_SHARE) {
            let message = format!("the rows loaded into \"{}\" are badly skewed", relation.name);
            warnings.push(
                (SqlState::WARNING.error(message))
                    .with_detail(format!(
                        "{fullest} got {most} of {all} rows, which is {skew:.1} times an even \
                         share among {workers} workers."
                    ))
                    .with_hint(
                        "understudy.table_skew shows the whole table. ALTER TABLE .. SET \
                         DISTRIBUTED BY can use columns with more values, or more workers.",
                    ),
            );
        }
    }
    Ok(warnings)
}

struct Load {
    fullest: WorkerId,
    most: u64,
    all: u64,
}

impl Load {
    /// `None` if it is too small to matter.
    fn of(layout: &Layout, by_slice: &BTreeMap<SliceId, u64>) -> Option<Load> {
        let mut by_worker = BTreeMap::new();
        for (&slice, rows) in by_slice {
            *by_worker.entry(layout.slice(slice).primary).or_default() += rows;
        }
        let (fullest, most) = by_worker.into_iter().max_by_key(|&(_, rows)| rows)?;
        let all = by_slice.values().sum();
        (most >= MIN_ROWS_ON_A_WORKER).then_some(Load { fullest, most, all })
    }
}
