//! The right answer to each query over the data as it was loaded, before any transaction.

use std::cmp::Reverse;

use crate::grocery::calendar::{DAYS, FIRST_KEPT, MERGED, Period, TODAY, year};
use crate::grocery::sums::{DataSet, DaySums};
use crate::grocery::{AISLES, CATEGORIES, REGIONS, digest, region};
use crate::query::Query;
use crate::totals::{Rows, Totals, grouped, listed};

pub fn answer(data: &DataSet, query: Query) -> Rows {
    let grocery = &data.grocery;
    match query {
        Query::Receipt { store, receipt } => listed([grocery
            .receipt_lines(store, receipt)
            .iter()
            .map(digest::of_receipt_line)
            .sum()]),
        Query::StockLevel { store, sku } => {
            let stock = grocery.stock(store, sku);
            listed([Totals([stock.aisle.into(), stock.on_hand.into(), 0])])
        }
        Query::StoreDays { store, period } => {
            grouped(period.days().map(|day| (day, data.day(day).store(store))))
        }
        Query::ProductToday { sku } => data.product_today(sku).clone(),
        Query::ChainToday => by(data, Period::ending(TODAY, 1), REGIONS.len(), DaySums::region),
        Query::Summaries { period } | Query::Scratch { period } => {
            by(data, period, REGIONS.len(), DaySums::region)
        }
        Query::Categories { period } => by(data, period, CATEGORIES.len(), DaySums::category),
        Query::CategoryByRegion { category, period } => {
            by(data, period, REGIONS.len(), |day, region| {
                day.by_region_and_category[region][category as usize]
            })
        }
        Query::Aisles { period } => {
            by(data, period, AISLES as usize + 1, |day, aisle| day.by_aisle[aisle])
        }
        Query::BestSellers { store, period } => best_sellers(data, store, period),
        Query::Reconciliation { store } => {
            let sold = data.day(TODAY).store(store);
            listed([Totals([sold.lines(), sold.quantity(), data.stock(store).on_hand])])
        }
        Query::BatchProgress { store } => {
            let expired = grocery.lines_before(FIRST_KEPT) as i64;
            listed([Totals([
                expired,
                merged_days_as_loaded(data).cents(),
                data.stock(store).on_hand,
            ])])
        }
        Query::Extremes { sku } => {
            // The other districts are copies of the first.
            let stores = 1..=grocery.size.district_stores();
            let lines = stores.flat_map(|store| grocery.lines(TODAY - 1, store));
            let sales = lines.filter(|line| line.sku == sku).map(|line| line.totals().cents());
            let sales = Vec::from_iter(sales);
            let [least, greatest] =
                [sales.iter().min(), sales.iter().max()].map(|cents| *cents.unwrap_or(&-100));
            listed([Totals([least, greatest, 0])])
        }
        Query::AllStock => {
            let on_hand = grocery.stores().map(|store| data.stock(store).on_hand).sum();
            listed([Totals([grocery.size.stock_rows() as i64, on_hand, 0])])
        }
        Query::AllHistory { category } => {
            grouped((0..DAYS).map(|day| (year(day), data.day(day).category(category as usize))))
        }
        Query::Breadth { period } => grouped(
            (0..REGIONS.len()).map(|region| (region as i64, breadth(data.period(period), region))),
        ),
        Query::StoreRanking { period } => store_ranking(data, period),
    }
}

/// The summaries of the days that the batch merges, before it does.
pub fn merged_days_as_loaded(data: &DataSet) -> Totals {
    MERGED
        .flat_map(|day| data.grocery.stores().map(move |store| data.loaded_summary(day, store)))
        .sum()
}

fn by(
    data: &DataSet,
    period: Period,
    groups: usize,
    sold: impl Fn(&DaySums, usize) -> Totals,
) -> Rows {
    grouped(
        (0..groups).map(|group| {
            (group as i64, data.period(period).iter().map(|day| sold(day, group)).sum())
        }),
    )
}

/// Sums by store, day and product would be nearly as large as history, so these lines are generated
/// again.
fn best_sellers(data: &DataSet, store: i32, period: Period) -> Rows {
    let grocery = &data.grocery;
    let mut by_sku = vec![Totals::ZERO; grocery.size.products as usize];
    for line in period.days().flat_map(|day| grocery.lines(day, store)) {
        by_sku[line.sku as usize - 1] += line.totals();
    }
    let mut sellers: Vec<_> =
        grocery.skus().zip(by_sku).filter(|(_, sold)| sold.lines() > 0).collect();
    sellers.sort_unstable_by_key(|(sku, sold)| (Reverse(sold.cents()), *sku));
    let row = |(sku, sold): (i32, Totals)| {
        Totals([digest::text(&grocery.product_name(sku)), sold.quantity(), sold.cents()])
    };
    listed(sellers.into_iter().take(10).map(row))
}

fn breadth(days: &[DaySums], region: usize) -> Totals {
    let receipts = days.iter().map(|day| day.receipts_by_region[region]).sum();
    let skus = (0..days[0].skus_by_region[region].len())
        .map(|word| days.iter().fold(0, |sold, day| sold | day.skus_by_region[region][word]))
        .map(|sold| i64::from(sold.count_ones()))
        .sum();
    Totals([receipts, skus, 0])
}

fn store_ranking(data: &DataSet, period: Period) -> Rows {
    let takings =
        |store| data.period(period).iter().map(|day| day.store(store).cents()).sum::<i64>();
    let stores = data.grocery.stores().map(|store| (store, takings(store)));
    let mut stores: Vec<_> = stores.filter(|(_, cents)| *cents > 0).collect();
    stores.sort_unstable_by_key(|(store, cents)| (region(*store), Reverse(*cents), *store));
    listed(stores.chunk_by(|one, other| region(one.0) == region(other.0)).flat_map(|stores| {
        stores
            .iter()
            .zip(1..=3)
            .map(|((store, cents), place)| Totals([(*store).into(), place, *cents]))
    }))
}
