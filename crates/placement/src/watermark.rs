//! A low-water mark with exceptions: which of one gateway's transactions have ended.

use std::collections::BTreeSet;

use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};

/// A set of finished transactions of one run of a gateway. It holds all those with a sequence
/// number below some bound, except for a few that are listed.
///
/// Slices and the council remember each finished transaction until a watermark covers it, so that a
/// delayed message cannot start it again. Without the exceptions, one idle transaction would hold
/// the watermark down, and they would have to remember every later one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    below: u64,
    /// Each is less than `below`.
    still_open: BTreeSet<u64>,
}

impl Watermark {
    /// Covers every transaction before `below`, except those that are `open`.
    pub fn new(below: u64, open: impl IntoIterator<Item = u64>) -> Watermark {
        Watermark {
            below,
            still_open: open.into_iter().filter(|&sequence| sequence < below).collect(),
        }
    }

    /// Whether the transaction is known to be over.
    pub fn covers(&self, sequence: u64) -> bool {
        sequence < self.below && !self.still_open.contains(&sequence)
    }

    /// Takes the transactions that it covers out of a set of sequence numbers.
    pub fn remove_covered(&self, sequences: &mut RoaringTreemap) {
        let kept =
            Vec::from_iter(self.exceptions().filter(|&sequence| sequences.contains(sequence)));
        sequences.remove_range(..self.below);
        sequences.extend(kept);
    }

    /// The transactions that are listed as still open.
    pub fn exceptions(&self) -> impl Iterator<Item = u64> {
        self.still_open.iter().copied()
    }

    /// Makes this the union of both watermarks, so that they may arrive in any order.
    pub fn merge(&mut self, other: &Watermark) {
        self.still_open
            .extract_if(..other.below, |sequence| other.covers(*sequence))
            .for_each(drop);
        self.still_open.extend(other.still_open.range(self.below..));
        self.below = self.below.max(other.below);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_merge_covers_exactly_what_either_watermark_did() {
        let open = |bits: u64| (0..4).filter(move |sequence| bits >> sequence & 1 == 1);
        let all = Vec::from_iter(
            (0..=4).flat_map(|below| (0..16).map(move |bits| Watermark::new(below, open(bits)))),
        );
        for (one, other) in all.iter().flat_map(|one| all.iter().map(move |other| (one, other))) {
            let mut merged = one.clone();
            merged.merge(other);
            for sequence in 0..5 {
                assert_eq!(merged.covers(sequence), one.covers(sequence) || other.covers(sequence));
            }
        }
    }
}
