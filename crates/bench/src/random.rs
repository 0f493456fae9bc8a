//! Random numbers that are the same in every version of the bench.
//!
//! Figures are compared across versions, so a seed must always give the same data, which
//! general-purpose generators do not promise. Any row must also be computable without the rows
//! before it, so each stream of values starts from a hash of its purpose and its position.

use std::ops::RangeInclusive;

const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// Hashes a few numbers into one, with SplitMix64's finaliser.
pub fn hash<const N: usize>(parts: [u64; N]) -> u64 {
    parts.into_iter().fold(0, |state: u64, part| {
        let mut bits = (state ^ part).wrapping_add(GOLDEN_RATIO);
        bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        bits ^ (bits >> 31)
    })
}

/// What a random value is for. Values for different purposes are unrelated, even under one seed.
#[derive(Clone, Copy)]
pub enum Purpose {
    StoreRanks,
    ProductRanks,
    Product,
    Stock,
    Receipt,
    Line,
    Feed,
    Queries,
    Arrivals,
    Clients,
    Faults,
    Differential,
    Assortment,
    Mistakes,
}

/// A stream of random values, named by a seed, a purpose and a position.
#[derive(Clone)]
pub struct Random {
    state: u64,
}

impl Random {
    pub fn new(seed: u64, purpose: Purpose, position: u64) -> Self {
        Self { state: hash([seed, purpose as u64, position]) }
    }

    fn bits(&mut self) -> u64 {
        self.state = self.state.wrapping_add(GOLDEN_RATIO);
        hash([self.state])
    }

    pub fn below(&mut self, limit: u64) -> u64 {
        ((u128::from(self.bits()) * u128::from(limit)) >> 64) as u64
    }

    pub fn within(&mut self, range: RangeInclusive<i32>) -> i32 {
        range.start() + self.below((range.end() - range.start() + 1) as u64) as i32
    }

    pub fn pick<'a, T>(&mut self, choices: &'a [T]) -> &'a T {
        &choices[self.below(choices.len() as u64) as usize]
    }

    /// Uniform in `[0, 1)`.
    pub fn fraction(&mut self) -> f64 {
        (self.bits() >> 11) as f64 / (1u64 << 53) as f64
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.fraction() < probability
    }

    /// Exponential with a mean of 1: the gap between independent arrivals.
    pub fn gap(&mut self) -> f64 {
        -(1.0 - self.fraction()).ln()
    }
}

/// Ids from 1 up, with Zipf's popularity. Ranks are shuffled, so that popular ids are not
/// neighbours.
pub struct Zipf {
    /// `cumulative[id]` is the combined share of ids 1 to `id`.
    cumulative: Vec<f64>,
}

impl Zipf {
    pub fn new(count: i32, exponent: f64, mut random: Random) -> Self {
        let mut weights: Vec<f64> =
            (1..=count).map(|rank| f64::from(rank).powf(-exponent)).collect();
        for last in (1..weights.len()).rev() {
            weights.swap(last, random.below(last as u64 + 1) as usize);
        }
        let total: f64 = weights.iter().sum();
        let mut cumulative = vec![0.0];
        let mut sum = 0.0;
        for weight in weights {
            sum += weight;
            cumulative.push(sum / total);
        }
        cumulative[count as usize] = 1.0;
        Self { cumulative }
    }

    pub fn draw(&self, random: &mut Random) -> i32 {
        let point = random.fraction();
        self.cumulative.partition_point(|share| *share <= point) as i32
    }

    pub fn share(&self, id: i32) -> f64 {
        self.share_through(id) - self.share_through(id - 1)
    }

    pub fn share_through(&self, id: i32) -> f64 {
        self.cumulative[id as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_most_popular_of_a_thousand_gets_about_an_eighth() {
        let zipf = Zipf::new(1000, 1.0, Random::new(1, Purpose::StoreRanks, 0));
        let mut random = Random::new(1, Purpose::Queries, 0);
        let mut draws = vec![0; 1001];
        for _ in 0..100_000 {
            draws[zipf.draw(&mut random) as usize] += 1;
        }
        assert_eq!(draws[0], 0);
        assert!((12_800..14_000).contains(draws.iter().max().unwrap()));
    }
}
