//! The grocery chain: its stores, products, stock and two years of sales.
//!
//! Nothing is stored. Every row is a function of the seed and the row's position, so the loader,
//! the analysts and the checker agree without talking, and one receipt among a hundred million
//! lines can be recomputed in a microsecond.

mod assortment;
pub mod calendar;
pub mod digest;
mod districts;
pub mod history;
pub mod schema;
pub mod sums;

use std::ops::RangeInclusive;

use serde::Serialize;

use self::assortment::Assortment;
use self::calendar::DAYS;
use crate::random::{Purpose, Random, Zipf};

// Both lists are in alphabetical order under any collation, so that a position can stand for a
// name.
pub const REGIONS: [&str; 10] = [
    "Borders",
    "Capital",
    "Coast",
    "Downs",
    "Fens",
    "Highlands",
    "Islands",
    "Lakes",
    "Midlands",
    "Valleys",
];
pub const CATEGORIES: [&str; 16] = [
    "Baby",
    "Bakery",
    "Cereal",
    "Cleaning",
    "Dairy",
    "Drinks",
    "Fish",
    "Frozen",
    "Fruit",
    "Meat",
    "Pantry",
    "Pets",
    "Snacks",
    "Toiletries",
    "Vegetables",
    "Wine",
];
pub const AISLES: i32 = 24;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Size {
    pub stores: i32,
    pub products: i32,
    /// How many of the products each store carries, if not all.
    pub carried: Option<i32>,
    /// The lines of two years of ordinary days.
    pub sale_lines: u64,
    /// Today has this many further [rounds](history), as if the feed had been running for hours.
    pub fed_rounds: i32,
    /// The exponent of Zipf's law, for stores and for products.
    pub skew: f64,
    /// How many [like parts](districts) the chain has.
    pub districts: i32,
}

impl Size {
    /// One district, in which every store carries everything, early in the day.
    pub const fn new(stores: i32, products: i32, sale_lines: u64) -> Self {
        Self { stores, products, carried: None, sale_lines, fed_rounds: 0, skew: 1.0, districts: 1 }
    }

    pub fn district_stores(&self) -> i32 {
        self.stores / self.districts
    }

    pub fn district_lines(&self) -> u64 {
        self.sale_lines / self.districts as u64
    }

    pub fn rounds(&self) -> i32 {
        DAYS + self.fed_rounds
    }

    /// How many of a district's lines are in the first so many rounds.
    pub fn district_lines_in(&self, rounds: f64) -> u64 {
        (rounds / f64::from(DAYS) * self.district_lines() as f64) as u64
    }

    /// A district's lines, with those that have been fed today.
    pub fn district_lines_loaded(&self) -> u64 {
        self.district_lines_in(self.rounds().into())
    }

    pub fn lines_loaded(&self) -> u64 {
        self.district_lines_loaded() * self.districts as u64
    }

    pub fn products_of_a_store(&self) -> i32 {
        self.carried.unwrap_or(self.products)
    }

    pub fn stock_rows(&self) -> u64 {
        self.stores as u64 * self.products_of_a_store() as u64
    }
}

#[derive(Clone, Copy)]
pub struct Product {
    pub category: i32,
    pub price_cents: i32,
}

/// One product in one store, as loaded.
#[derive(Clone, Copy)]
pub struct Stock {
    pub aisle: i32,
    pub on_hand: i32,
    /// What the nightly batch adds. Never zero, so that the batch changes every row.
    pub delivery: i32,
}

pub struct Grocery {
    pub seed: u64,
    pub size: Size,
    pub store_popularity: Zipf,
    pub product_popularity: Zipf,
    /// Each store's share of its district's history.
    store_history: Zipf,
    products: Vec<Product>,
    assortment: Option<Assortment>,
}

impl Grocery {
    pub fn new(size: Size, seed: u64) -> Self {
        let products = (1..=size.products)
            .map(|sku| {
                let mut random = Random::new(seed, Purpose::Product, sku as u64);
                Product {
                    category: random.below(CATEGORIES.len() as u64) as i32,
                    price_cents: random.within(29..=1999),
                }
            })
            .collect();
        let product_popularity =
            Zipf::new(size.products, size.skew, Random::new(seed, Purpose::ProductRanks, 0));
        let assortment =
            |carried| Assortment::new(&product_popularity, size.products, carried, seed);
        Self {
            assortment: size.carried.map(assortment),
            seed,
            size,
            store_popularity: Zipf::new(
                size.stores,
                size.skew,
                Random::new(seed, Purpose::StoreRanks, 0),
            ),
            store_history: Zipf::new(
                size.district_stores(),
                size.skew,
                Random::new(seed, Purpose::StoreRanks, 0),
            ),
            product_popularity,
            products,
        }
    }

    pub fn stores(&self) -> RangeInclusive<i32> {
        1..=self.size.stores
    }

    pub fn skus(&self) -> RangeInclusive<i32> {
        1..=self.size.products
    }

    /// The products that the store carries, in order.
    pub fn skus_of(&self, store: i32) -> Vec<i32> {
        let (store, _) = self.original(store);
        self.assortment.as_ref().map_or_else(|| self.skus().collect(), |it| it.of(store))
    }

    /// The product itself if the store carries it, and otherwise one as popular that it does.
    pub fn carried(&self, store: i32, sku: i32) -> i32 {
        self.assortment.as_ref().map_or(sku, |it| it.substitute(self.original(store).0, sku))
    }

    pub fn product(&self, sku: i32) -> Product {
        self.products[sku as usize - 1]
    }

    pub fn product_name(&self, sku: i32) -> String {
        format!("{} item {sku}", CATEGORIES[self.product(sku).category as usize])
    }

    pub fn stock(&self, store: i32, sku: i32) -> Stock {
        let (store, _) = self.original(store);
        let mut random = Random::new(self.seed, Purpose::Stock, (store as u64) << 32 | sku as u64);
        // Shelves are filled in proportion to demand, so that a long run does not sell them out.
        let demand = self.store_history.share(store) * self.product_popularity.share(sku);
        Stock {
            aisle: random.within(1..=AISLES),
            on_hand: random.within(50..=500) + (demand * 2e8) as i32,
            delivery: random.within(1..=48),
        }
    }
}

/// A store's region, as a position in [`REGIONS`].
pub fn region(store: i32) -> i32 {
    store % REGIONS.len() as i32
}
