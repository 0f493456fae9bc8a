//! Bounding the streams of an exchange by its rows.
//!
//! A shuffle has a stream from each producer to each consumer, which among 3,200 workers would be
//! ten million. So either side may be divided into groups of neighbouring tasks, each with a
//! *relay*. A *combining* relay reads all the rows of its group of producers, and a *spreading*
//! relay passes rows to its group of consumers. Only the relays then talk to each other.
//!
//! ```text
//! producers   combining    spreading   consumers
//!     0 ─┬──▶     0 ──────▶    0  ──┬──▶ 0
//!     1 ─┘          ╲    ╱          └──▶ 1
//!     2 ─┬──▶     1 ──────▶    1  ──┬──▶ 2
//!     3 ─┘                          └──▶ 3
//! ```
//!
//! An exchange of more rows gets more streams, up to 400 relays on each side. In the largest
//! system that is one for each machine, whose workers are numbered consecutively, so that a row
//! still crosses the network only once.

use crate::planner::Tuning;

const MAX_RELAYS: usize = 400;

/// How many tasks share a relay on each side of an exchange. With one, that side has no relays.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Relays {
    pub producers_each: usize,
    pub consumers_each: usize,
}

impl Relays {
    pub fn between(producers: usize, consumers: usize, rows: f64, tuning: &Tuning) -> Relays {
        let streams = (rows / tuning.rows_per_stream) as usize;
        let streams = streams.clamp(tuning.min_streams, MAX_RELAYS * MAX_RELAYS);
        let group_if_too_many = |tasks: usize, others: usize| {
            if tasks * others > streams { tasks.div_ceil(streams.isqrt()) } else { 1 }
        };
        let producers_each = group_if_too_many(producers, consumers);
        let consumers_each = group_if_too_many(consumers, producers.div_ceil(producers_each));
        Relays { producers_each, consumers_each }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The streams between the two sides, or their relays.
    fn crossing(producers: usize, consumers: usize, rows: f64) -> usize {
        let relays = Relays::between(producers, consumers, rows, &Tuning::default());
        producers.div_ceil(relays.producers_each) * consumers.div_ceil(relays.consumers_each)
    }

    #[test]
    fn streams_follow_the_rows_and_never_the_square_of_the_workers() {
        let sizes = [1, 2, 16, 32, 33, 64, 400, 3192, 3200, 9600];
        for (producers, consumers) in sizes.iter().flat_map(|&p| sizes.map(|c| (p, c))) {
            assert!(crossing(producers, consumers, 0.0) <= 1024);
            assert!(crossing(producers, consumers, 1e7) <= 10_000);
            assert!(crossing(producers, consumers, 1e12) <= 160_000);
        }
        assert_eq!(crossing(32, 32, 0.0), 32 * 32);
        assert_eq!(crossing(400, 400, 1e9), 400 * 400);
        assert_eq!(crossing(3200, 3200, 1e9), 400 * 400);
    }
}
