//! How many different values a sample has, in a form that several workers' samples can be added in.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// With so many, an estimate is typically off by 6%.
const HASHES_KEPT: usize = 256;

/// The least hashes of a sample's values, each with how many rows had it. Up to [`HASHES_KEPT`]
/// values it is exact. Beyond that, those kept are a fair draw from them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally(BTreeMap<u32, u32>);

impl Tally {
    pub fn add(&mut self, hash: u32, rows: u32) {
        *self.0.entry(hash).or_default() += rows;
        if self.0.len() > HASHES_KEPT {
            self.0.pop_last();
        }
    }

    pub fn merge(&mut self, other: &Tally) {
        other.0.iter().for_each(|(&hash, &rows)| self.add(hash, rows));
    }

    pub fn different(&self) -> f64 {
        self.0.len() as f64 * self.scale()
    }

    /// How many values were each seen in just so many rows.
    pub fn seen_in(&self, rows: u32) -> f64 {
        self.0.values().filter(|&&it| it == rows).count() as f64 * self.scale()
    }

    /// How many values each hash stands for.
    fn scale(&self) -> f64 {
        match self.0.last_key_value() {
            Some((&last, _)) if self.0.len() == HASHES_KEPT => {
                f64::from(u32::MAX) / f64::from(last)
            }
            _ => 1.0,
        }
    }
}
