//! History added up once, by day, along each dimension that a query groups by.
//!
//! One pass before the run turns a hundred million lines into some tens of megabytes, from which
//! the right answer to nearly any query is a few thousand additions.

use std::ops::Range;

use super::calendar::{Day, PROVISIONAL, Period, TODAY};
use super::history::Line;
use super::{AISLES, CATEGORIES, Grocery, REGIONS, region};
use crate::grocery::digest;
use crate::parallel;
use crate::totals::{Rows, Totals, grouped};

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
        let of_day = |day| DaySums::new(&grocery, grocery.rounds_of(day as Day), |_, _| {});
        let mut days = parallel::map(TODAY as usize, of_day);
        let (today, products_today) = today(&grocery);
        days.push(today);
        let stocks = parallel::map(grocery.size.district_stores() as usize, |index| {
            let store = index as i32 + 1;
            let stocks = grocery.skus_of(store).into_iter().map(|sku| grocery.stock(store, sku));
            stocks.fold(StockSums::default(), |sums, stock| StockSums {
                on_hand: sums.on_hand + i64::from(stock.on_hand),
                delivery: sums.delivery + i64::from(stock.delivery),
            })
        });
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

/// Today's sums, and its sales of each product by region. Late in the day it has more lines than
/// all the other days together, so its rounds are shared among the cores.
fn today(grocery: &Grocery) -> (DaySums, Vec<Rows>) {
    let rounds = grocery.rounds_of(TODAY);
    let count = parallel::cores().min(rounds.len());
    let start = |part: usize| rounds.start + (rounds.len() * part / count) as i32;
    let parts = parallel::map(count, |part| {
        let mut products = vec![[Totals::ZERO; REGIONS.len()]; grocery.size.products as usize];
        let note = |sku: i32, (region, sold): (usize, Totals)| {
            products[sku as usize - 1][region] += sold;
        };
        (DaySums::new(grocery, start(part)..start(part + 1), note), products)
    });
    let sum = parts.into_iter().reduce(|(sums, mut products), (more, more_products)| {
        add_each(products.as_flattened_mut(), more_products.as_flattened());
        (sums.with(&more), products)
    });
    let (sums, products) = sum.expect("today has a round");
    (sums, products.into_iter().map(|regions| grouped((0..).zip(regions))).collect())
}

fn add_each<T: Copy + std::ops::AddAssign>(sums: &mut [T], more: &[T]) {
    sums.iter_mut().zip(more).for_each(|(sum, more)| *sum += *more);
}

impl DaySums {
    /// `note` is told each line's product, region and totals.
    fn new(
        grocery: &Grocery,
        rounds: Range<i32>,
        mut note: impl FnMut(i32, (usize, Totals)),
    ) -> Self {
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
            for line in rounds.clone().flat_map(|round| grocery.lines_of_round(round, store)) {
                let totals = line.totals() * districts.into();
                note(line.sku, (region, totals));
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

    fn with(mut self, more: &Self) -> Self {
        add_each(&mut self.by_store, &more.by_store);
        let by_both = self.by_region_and_category.as_flattened_mut();
        add_each(by_both, more.by_region_and_category.as_flattened());
        add_each(&mut self.by_aisle, &more.by_aisle);
        add_each(&mut self.receipts_by_region, &more.receipts_by_region);
        let words = self.skus_by_region.iter_mut().flatten();
        words.zip(more.skus_by_region.iter().flatten()).for_each(|(word, more)| *word |= more);
        self.digest += more.digest;
        self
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
