//! History added up once, by day, along each dimension that a query groups by.
//!
//! One pass before the run turns a hundred million lines into some tens of megabytes, from which
//! the right answer to nearly any query is a few thousand additions.

use super::calendar::{DAYS, Day, PROVISIONAL, Period, TODAY};
use super::history::Line;
use super::{AISLES, CATEGORIES, Grocery, REGIONS, region};
use crate::grocery::digest;
use crate::parallel;
use crate::totals::{Rows, Totals};

/// The chain together with its sums: everything that is known before a run starts.
pub struct DataSet {
    pub grocery: Grocery,
    days: Vec<DaySums>,
    stocks: Vec<StockSums>,
    /// Today's sales of each product, by region.
    products_today: Vec<Rows>,
}

pub struct DaySums {
    by_store: Vec<Totals>,
    pub by_region_and_category: [[Totals; CATEGORIES.len()]; REGIONS.len()],
    pub by_aisle: [Totals; AISLES as usize + 1],
    pub receipts_by_region: [i64; REGIONS.len()],
    /// A bit for each product that was sold.
    pub skus_by_region: [Vec<u64>; REGIONS.len()],
    pub digest: i64,
}

/// One store's stock, over all products.
#[derive(Clone, Copy, Default)]
pub struct StockSums {
    pub on_hand: i64,
    pub delivery: i64,
}

impl DataSet {
    pub fn new(grocery: Grocery) -> Self {
        let days = parallel::map(DAYS as usize, |day| DaySums::new(&grocery, day as Day));
        let stocks = parallel::map(grocery.size.district_stores() as usize, |index| {
            let stocks = grocery.skus().map(|sku| grocery.stock(index as i32 + 1, sku));
            stocks.fold(StockSums::default(), |sums, stock| StockSums {
                on_hand: sums.on_hand + i64::from(stock.on_hand),
                delivery: sums.delivery + i64::from(stock.delivery),
            })
        });
        let mut products_today = vec![Rows::new(); grocery.size.products as usize];
        for store in 1..=grocery.size.district_stores() {
            for line in grocery.lines(TODAY, store) {
                *products_today[line.sku as usize - 1].entry(region(store).into()).or_default() +=
                    line.totals() * grocery.size.districts.into();
            }
        }
        Self { grocery, days, stocks, products_today }
    }

    pub fn day(&self, day: Day) -> &DaySums {
        &self.days[day as usize]
    }

    pub fn period(&self, period: Period) -> &[DaySums] {
        &self.days[period.first as usize..=period.last as usize]
    }

    pub fn stock(&self, store: i32) -> StockSums {
        self.stocks[(store as usize - 1) % self.stocks.len()]
    }

    pub fn product_today(&self, sku: i32) -> &Rows {
        &self.products_today[sku as usize - 1]
    }

    /// A row of `daily_summary` as it is loaded, or zero if there is none.
    pub fn loaded_summary(&self, day: Day, store: i32) -> Totals {
        let sold = self.day(day).store(store);
        match day {
            ..PROVISIONAL => sold,
            PROVISIONAL => Totals(sold.0.map(|total| (total + 1) / 2)),
            _ => Totals::ZERO,
        }
    }
}

impl DaySums {
    fn new(grocery: &Grocery, day: Day) -> Self {
        let mut sums = Self {
            by_store: vec![Totals::ZERO; grocery.size.district_stores() as usize],
            by_region_and_category: Default::default(),
            by_aisle: Default::default(),
            receipts_by_region: Default::default(),
            skus_by_region: std::array::from_fn(|_| {
                vec![0; grocery.size.products as usize / 64 + 1]
            }),
            digest: 0,
        };
        let (stores, districts) = (grocery.size.district_stores(), grocery.size.districts);
        for store in 1..=stores {
            let region = region(store) as usize;
            for line in grocery.lines(day, store) {
                let totals = line.totals() * districts.into();
                sums.by_store[store as usize - 1] += line.totals();
                sums.by_region_and_category[region][grocery.product(line.sku).category as usize] +=
                    totals;
                sums.by_aisle[grocery.stock(store, line.sku).aisle as usize] += totals;
                sums.receipts_by_region[region] +=
                    i64::from(line.line_no == 1) * i64::from(districts);
                sums.skus_by_region[region][line.sku as usize / 64] |= 1 << (line.sku % 64);
                for district in 0..districts {
                    let line =
                        Line { receipt: line.receipt + grocery.receipt_offset(district), ..line };
                    sums.digest += digest::sale_line(store + district * stores, &line);
                }
            }
        }
        sums
    }

    pub fn store(&self, store: i32) -> Totals {
        self.by_store[(store as usize - 1) % self.by_store.len()]
    }

    pub fn region(&self, region: usize) -> Totals {
        self.by_region_and_category[region].iter().copied().sum()
    }

    pub fn category(&self, category: usize) -> Totals {
        self.by_region_and_category.iter().map(|categories| categories[category]).sum()
    }

    pub fn chain(&self) -> Totals {
        self.by_aisle.iter().copied().sum()
    }
}
