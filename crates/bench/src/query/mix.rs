//! Which query comes next: 92% dashboards, 7% reports and 1% ad hoc.
//!
//! Analysts mostly watch the busy stores and popular products, today. Over two queries in five are
//! instead drawn evenly from all of history, where a repeat is unlikely, so that no cache can carry
//! the run.

use std::ops::RangeInclusive;

use super::Query;
use crate::grocery::calendar::{Day, FIRST_KEPT, PROVISIONAL, Period, TODAY};
use crate::grocery::{CATEGORIES, Grocery};
use crate::random::{Purpose, Random};

const WEEK_TO_QUARTER: RangeInclusive<i32> = 7..=91;

pub struct Mix<'a> {
    grocery: &'a Grocery,
    random: Random,
    /// At night, some reports watch the batch.
    watches_batch: bool,
    asks_extremes: bool,
}

impl<'a> Mix<'a> {
    pub fn new(grocery: &'a Grocery, stream: u64, watches_batch: bool) -> Self {
        Self {
            grocery,
            random: Random::new(grocery.seed, Purpose::Queries, stream),
            watches_batch,
            asks_extremes: false,
        }
    }

    pub fn with_extremes(self, asks_extremes: bool) -> Self {
        Self { asks_extremes, ..self }
    }

    /// `recent` is the store and id of a receipt that the feed has just sent, or is sending.
    pub fn draw(&mut self, recent: Option<(i32, i64)>) -> Query {
        let grocery = self.grocery;
        let store = grocery.store_popularity.draw(&mut self.random);
        let sku = grocery.product_popularity.draw(&mut self.random);
        let any_store = self.random.within(grocery.stores());
        let any_sku = self.random.within(grocery.skus());
        let category = self.random.below(CATEGORIES.len() as u64) as i32;
        let kept = grocery.lines_before(FIRST_KEPT);
        let old = grocery.receipt_holding(kept + self.random.below(grocery.size.sale_lines - kept));
        let level = |store, sku| Query::StockLevel { store, sku: grocery.carried(store, sku) };
        let receipt = |(store, receipt)| Query::Receipt { store, receipt };

        match self.random.below(1000) {
            0..100 if self.asks_extremes => Query::Extremes { sku },
            0..180 => receipt(old),
            180..230 => receipt(recent.unwrap_or(old)),
            230..350 => level(any_store, any_sku),
            350..480 => level(store, sku),
            480..520 => Query::StoreDays { store: any_store, period: self.closed(1..=1) },
            520..640 => Query::StoreDays { store, period: Period::ending(TODAY, 1) },
            640..680 => Query::StoreDays { store: any_store, period: self.closed(7..=7) },
            680..760 => Query::StoreDays { store, period: Period::ending(TODAY, 7) },
            760..890 => Query::ProductToday { sku },
            890..920 => Query::ChainToday,

            920..955 if self.watches_batch => Query::BatchProgress { store },
            920..935 => Query::Categories { period: self.closed(WEEK_TO_QUARTER) },
            935..943 => Query::CategoryByRegion { category, period: self.closed(WEEK_TO_QUARTER) },
            943..955 => Query::BestSellers { store, period: self.closed(WEEK_TO_QUARTER) },
            955..970 => Query::CategoryByRegion { category, period: self.live(WEEK_TO_QUARTER) },
            970..980 => {
                Query::Summaries { period: self.ending_by(PROVISIONAL - 1, WEEK_TO_QUARTER) }
            }
            980..990 => Query::Reconciliation { store },

            990..992 => Query::AllHistory { category },
            992..994 => Query::Breadth { period: self.closed(28..=91) },
            994..996 => Query::StoreRanking { period: self.closed(91..=365) },
            996..998 => Query::Aisles { period: self.closed(28..=91) },
            _ => Query::Scratch { period: self.live(28..=91) },
        }
    }

    fn live(&mut self, lengths: RangeInclusive<i32>) -> Period {
        Period::ending(TODAY, self.random.within(lengths))
    }

    fn closed(&mut self, lengths: RangeInclusive<i32>) -> Period {
        self.ending_by(TODAY - 1, lengths)
    }

    fn ending_by(&mut self, latest: Day, lengths: RangeInclusive<i32>) -> Period {
        let length = self.random.within(lengths);
        Period::ending(self.random.within(FIRST_KEPT + length - 1..=latest), length)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;
    use crate::class::Class;
    use crate::profile::Profile;

    #[test]
    fn a_long_day_keeps_the_classes_shares_and_never_repeats_a_third_of_its_queries() {
        for (profile, seconds) in [(Profile::SMALL, 1200), (Profile::BOX, 3600)] {
            let grocery = Grocery::new(profile.size, 3);
            let mut mix = Mix::new(&grocery, 0, false);
            let queries: Vec<Query> =
                (0..profile.queries_per_second * seconds).map(|_| mix.draw(None)).collect();
            let share = |count: usize| count as f64 / queries.len() as f64;
            for (class, wanted) in
                [(Class::Dashboard, 0.92), (Class::Report, 0.07), (Class::AdHoc, 0.01)]
            {
                assert!(
                    (share(queries.iter().filter(|query| query.class() == class).count()) - wanted)
                        .abs()
                        < 0.005
                );
            }
            let mut times_asked = HashMap::new();
            for query in &queries {
                *times_asked.entry(query).or_insert(0) += 1;
            }
            assert!(share(times_asked.values().filter(|times| **times == 1).count()) > 1.0 / 3.0);
        }
    }
}
