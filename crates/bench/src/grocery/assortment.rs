//! Which products each store carries, in a chain whose stores do not all carry everything.
//!
//! The products are ranked by popularity and cut into as many *bands* as a store has products, and
//! each store carries one product of each band. The first half of the bands hold one product each,
//! so every store has the best sellers.

use crate::random::{Purpose, Random, Zipf};

pub struct Assortment {
    seed: u64,
    /// Each band's products.
    bands: Vec<Vec<i32>>,
    /// Each product's band, by its id less one.
    band_of: Vec<usize>,
}

impl Assortment {
    pub fn new(popularity: &Zipf, products: i32, carried: i32, seed: u64) -> Self {
        let mut ranked = Vec::from_iter(1..=products);
        ranked.sort_by(|one, other| popularity.share(*other).total_cmp(&popularity.share(*one)));
        let (products, carried) = (products as usize, carried as usize);
        let common = carried / 2;
        let (mut bands, mut band_of) = (vec![Vec::new(); carried], vec![0; products]);
        for (rank, sku) in ranked.into_iter().enumerate() {
            let band = match rank.checked_sub(common) {
                Some(beyond) => common + beyond * (carried - common) / (products - common),
                None => rank,
            };
            bands[band].push(sku);
            band_of[sku as usize - 1] = band;
        }
        Self { seed, bands, band_of }
    }

    /// The product that the store carries in place of `sku`, which may be `sku` itself.
    pub fn substitute(&self, store: i32, sku: i32) -> i32 {
        self.choice(store, self.band_of[sku as usize - 1])
    }

    /// In order of their ids.
    pub fn of(&self, store: i32) -> Vec<i32> {
        let mut skus = Vec::from_iter((0..self.bands.len()).map(|band| self.choice(store, band)));
        skus.sort_unstable();
        skus
    }

    fn choice(&self, store: i32, band: usize) -> i32 {
        let position = (store as u64) << 32 | band as u64;
        *Random::new(self.seed, Purpose::Assortment, position).pick(&self.bands[band])
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn each_store_sells_only_what_it_carries_and_the_chain_carries_everything() {
        let popularity = Zipf::new(997, 1.0, Random::new(3, Purpose::ProductRanks, 0));
        let assortment = Assortment::new(&popularity, 997, 101, 3);
        let mut in_chain = BTreeSet::new();
        for store in 1..=400 {
            let carried = BTreeSet::from_iter(assortment.of(store));
            assert_eq!(carried.len(), 101);
            assert!((1..=997).all(|sku| carried.contains(&assortment.substitute(store, sku))));
            in_chain.extend(carried);
        }
        assert_eq!(in_chain.len(), 997);
    }
}
