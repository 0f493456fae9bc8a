//! A counter never goes back, and never runs ahead of its increments: none is lost, and none
//! applied twice.

use std::collections::BTreeMap;

use super::{Breaches, Promise};
use crate::faults::history::{Fact, History, Micros, Transaction, Work};

#[derive(Default)]
struct Counter<'h> {
    /// When each increment that may have committed was sent.
    increments: Vec<Micros>,
    sightings: Vec<(&'h Transaction, i64)>,
}

pub fn check(history: &History, breaches: &mut Breaches) {
    let mut counters: BTreeMap<usize, Counter> = BTreeMap::new();
    for (transaction, fact) in history.facts() {
        match *fact {
            Fact::Increment(id) if transaction.may_have_committed() => {
                counters.entry(id).or_default().increments.push(transaction.began);
            }
            Fact::Counter(id, value) => {
                counters.entry(id).or_default().sightings.push((transaction, value))
            }
            _ => {}
        }
    }
    for (id, Counter { mut increments, mut sightings }) in counters {
        increments.sort_unstable();
        sightings.sort_by_key(|(transaction, _)| transaction.ended);
        let mut highest_after = vec![0];
        for (place, &(transaction, value)) in sightings.iter().enumerate() {
            highest_after.push(value.max(highest_after[place]));
            let earlier = sightings.partition_point(|(other, _)| other.ended < transaction.began);
            let least =
                highest_after[earlier.min(place)] + i64::from(transaction.work == Work::Increment);
            let most = increments.partition_point(|sent| *sent <= transaction.ended) as i64;
            if !(least..=most).contains(&value) {
                let is_lost = value < least && transaction.work != Work::ReadCounter;
                let promise = if is_lost { Promise::Durable } else { Promise::Serializable };
                breaches.add(
                    promise,
                    format!(
                        "{transaction} found counter {id} at {value}, outside {least}..={most}"
                    ),
                );
            }
        }
    }
}
