//! What a transaction adds to the answer of a *live* query, which is one that reads rows that the
//! run changes.
//!
//! Queries that see the same changes share a [`Window`]. Within a window, any one transaction
//! changes at most one row of the answer: a feed transaction belongs to one store, and so to one
//! region, on one day. The snapshot search relies on this to treat the rows as separate, small
//! problems.

use super::loaded;
use crate::feed::Change;
use crate::grocery::calendar::{FIRST_KEPT, MERGED, TODAY, year};
use crate::grocery::history::Line;
use crate::grocery::sums::DataSet;
use crate::grocery::{digest, region};
use crate::query::Query;
use crate::record::Work;
use crate::totals::Totals;

/// A view of the changing data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Window {
    Receipt { store: i32, receipt: i64 },
    StockLevel { store: i32, sku: i32 },
    Store(i32),
    Reconciliation(i32),
    BatchProgress(i32),
    Product(i32),
    CategoryByRegion(i32),
    CategoryByYear(i32),
    Chain,
    AllStock,
}

/// A key of the answer, and what is added to its row.
pub type Effect = (i64, Totals);

impl Window {
    /// `None` for a query that no transaction can affect.
    pub fn of(query: Query) -> Option<Self> {
        match query {
            Query::Receipt { store, receipt } => Some(Self::Receipt { store, receipt }),
            Query::StockLevel { store, sku } => Some(Self::StockLevel { store, sku }),
            Query::StoreDays { store, period } => period.is_live().then_some(Self::Store(store)),
            Query::ProductToday { sku } => Some(Self::Product(sku)),
            Query::ChainToday => Some(Self::Chain),
            Query::Scratch { period } => period.is_live().then_some(Self::Chain),
            Query::CategoryByRegion { category, period } => {
                period.is_live().then_some(Self::CategoryByRegion(category))
            }
            Query::Reconciliation { store } => Some(Self::Reconciliation(store)),
            Query::BatchProgress { store } => Some(Self::BatchProgress(store)),
            Query::AllStock => Some(Self::AllStock),
            Query::AllHistory { category } => Some(Self::CategoryByYear(category)),
            Query::Categories { .. }
            | Query::BestSellers { .. }
            | Query::Summaries { .. }
            | Query::Breadth { .. }
            | Query::Extremes { .. }
            | Query::StoreRanking { .. }
            | Query::Aisles { .. } => None,
        }
    }

    /// Every window that shows this line.
    pub fn showing(data: &DataSet, store: i32, line: &Line) -> [Self; 10] {
        let category = data.grocery.product(line.sku).category;
        [
            Self::Receipt { store, receipt: line.receipt },
            Self::StockLevel { store, sku: line.sku },
            Self::Store(store),
            Self::Reconciliation(store),
            Self::BatchProgress(store),
            Self::Product(line.sku),
            Self::CategoryByRegion(category),
            Self::CategoryByYear(category),
            Self::Chain,
            Self::AllStock,
        ]
    }

    /// The effect of adding a line that this window shows.
    pub fn line_effect(self, change: &Change, line: &Line) -> Effect {
        let quantity = i64::from(line.quantity);
        let on_hand = if change.adjusts_stock { -quantity } else { 0 };
        match self {
            Self::Receipt { .. } => (0, digest::of_receipt_line(line)),
            Self::StockLevel { .. } | Self::AllStock => (0, Totals([0, on_hand, 0])),
            Self::Store(_) => (TODAY.into(), line.totals()),
            Self::Reconciliation(_) => (0, Totals([1, quantity, on_hand])),
            Self::BatchProgress(_) => (0, Totals([0, 0, on_hand])),
            Self::Product(_) | Self::CategoryByRegion(_) | Self::Chain => {
                (region(change.store).into(), line.totals())
            }
            Self::CategoryByYear(_) => (year(TODAY).into(), line.totals()),
        }
    }

    pub fn effect(self, data: &DataSet, work: &Work) -> Option<Effect> {
        let effect = match work {
            Work::Batch => self.batch_effect(data),
            Work::Feed(change) => change
                .signed_lines()
                .filter(|(_, line)| Self::showing(data, change.store, line).contains(&self))
                .map(|(sign, line)| {
                    let (key, totals) = self.line_effect(change, line);
                    (key, totals * sign)
                })
                .reduce(|(key, sum), (_, totals)| (key, sum + totals)),
        };
        effect.filter(|(_, totals)| *totals != Totals::ZERO)
    }

    /// A quick test that rules out most transactions: those of other stores.
    pub fn may_show(self, work: &Work) -> bool {
        let Work::Feed(change) = work else { return true };
        match self {
            Self::Receipt { store, .. }
            | Self::StockLevel { store, .. }
            | Self::Store(store)
            | Self::Reconciliation(store)
            | Self::BatchProgress(store) => store == change.store,
            _ => true,
        }
    }

    fn batch_effect(self, data: &DataSet) -> Option<Effect> {
        let grocery = &data.grocery;
        match self {
            Self::StockLevel { store, sku } => {
                Some((0, Totals([0, grocery.stock(store, sku).delivery.into(), 0])))
            }
            Self::AllStock => Some((
                0,
                Totals([0, grocery.stores().map(|store| data.stock(store).delivery).sum(), 0]),
            )),
            Self::Reconciliation(store) => Some((0, Totals([0, 0, data.stock(store).delivery]))),
            Self::BatchProgress(store) => {
                let merged = MERGED.map(|day| data.day(day).chain()).sum::<Totals>()
                    - loaded::merged_days_as_loaded(data);
                let expired = grocery.lines_before(FIRST_KEPT) as i64;
                Some((0, Totals([-expired, merged.cents(), data.stock(store).delivery])))
            }
            Self::CategoryByYear(category) => {
                let expired: Totals =
                    (0..FIRST_KEPT).map(|day| data.day(day).category(category as usize)).sum();
                Some((year(0).into(), expired * -1))
            }
            // Analysts ask about no expired day except through the windows above.
            Self::Receipt { .. }
            | Self::Store(_)
            | Self::Product(_)
            | Self::CategoryByRegion(_)
            | Self::Chain => None,
        }
    }
}
