//! Finding the distinct values of a block, for a dictionary encoding.

use std::collections::HashMap;
use std::hash::Hash;

use foldhash::fast::FixedState;

/// A code for each value, and the distinct values in order of appearance. It gives up as soon as
/// there are more than `most`.
pub(super) fn dictionary_of<T: Copy + Eq + Hash>(
    values: impl Iterator<Item = T>,
    most: usize,
) -> Option<(Vec<i64>, Vec<T>)> {
    const USUAL: usize = 512;
    let mut known = HashMap::with_capacity_and_hasher(most.min(USUAL), FixedState::default());
    let (mut codes, mut distinct) =
        (Vec::with_capacity(values.size_hint().1.unwrap_or(0)), Vec::new());
    for value in values {
        codes.push(*known.entry(value).or_insert_with(|| {
            distinct.push(value);
            distinct.len() as i64 - 1
        }));
        if distinct.len() > most {
            return None;
        }
    }
    Some((codes, distinct))
}
