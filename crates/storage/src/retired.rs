//! The commits that a part's history has given up, and that `AS OF` may still need. See
//! [`archive`](crate::archive).

use std::sync::Arc;

use imbl::Vector;
use serde::{Deserialize, Serialize};
use understudy_placement::Timestamp;

use crate::journal::Effect;
use crate::segment::Stamps;

/// The commits to one part that are behind the horizon and ahead of the history horizon.
///
/// A small commit takes 16 bytes for each version, where the part's history takes 160. A version
/// is created once and replaced once, and a part is rewritten when a quarter of it is garbage, so
/// this memory is bounded by the size of the table however long history is kept.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Retired {
    events: Vector<Event>,
    /// Each with its timestamp and its number of arrival.
    large: Vector<(Timestamp, u64, Arc<Effect>)>,
    pub newest: Timestamp,
}

/// The creation or the replacement of one version.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Event {
    at: Timestamp,
    position: u32,
    /// Twice the commit's number of arrival, plus one for a replacement. A part has fewer than two
    /// commits for each of its rows, so it fits.
    arrival_and_kind: u32,
}

impl Event {
    fn effect(&self) -> Effect {
        let mut effect = Effect::default();
        self.add_to(&mut effect);
        effect
    }

    fn is_replacement(&self) -> bool {
        self.arrival_and_kind % 2 == 1
    }

    fn add_to(&self, effect: &mut Effect) {
        let set = if self.is_replacement() { &mut effect.replaced } else { &mut effect.created };
        set.insert(self.position);
    }
}

impl Retired {
    /// A commit of more versions than this keeps its bitmaps.
    const MAX_EVENTS_OF_A_COMMIT: u64 = 64;

    pub fn len(&self) -> usize {
        self.events.len() + self.large.len()
    }

    pub fn push(&mut self, at: Timestamp, arrival: u64, effect: &Effect) {
        self.newest = self.newest.max(at);
        if effect.created.len() + effect.replaced.len() > Retired::MAX_EVENTS_OF_A_COMMIT {
            let mut effect = effect.clone();
            _ = (effect.created.optimize(), effect.replaced.optimize());
            return self.large.push_back((at, arrival, Arc::new(effect)));
        }
        for (kind, positions) in (0..).zip([&effect.created, &effect.replaced]) {
            let arrival_and_kind = 2 * arrival as u32 + kind;
            self.events.extend(positions.iter().map(|position| Event {
                at,
                position,
                arrival_and_kind,
            }));
        }
    }

    /// The first commit that is kept. They come in nearly the order of their timestamps.
    pub fn oldest(&self) -> Option<Timestamp> {
        let small = self.events.front().map(|event| event.at);
        small.into_iter().chain(self.large.front().map(|(at, ..)| *at)).min()
    }

    pub fn expire(&mut self, horizon: Timestamp) {
        while self.events.front().is_some_and(|event| event.at <= horizon) {
            self.events.pop_front();
        }
        self.large.retain(|(at, ..)| *at > horizon);
    }

    /// Adds to `sum` the commits that are later than `snapshot`.
    pub fn add_after(&self, snapshot: Timestamp, sum: &mut Effect) {
        if self.newest > snapshot {
            self.events.iter().filter(|it| it.at > snapshot).for_each(|event| event.add_to(sum));
            self.large.iter().filter(|(at, ..)| *at > snapshot).for_each(|(.., it)| sum.add(it));
        }
    }

    /// Sets the stamps that are later than `horizon`, in a list by position.
    pub fn stamp(&self, horizon: Timestamp, stamps: &mut [Stamps]) {
        for event in self.events.iter().filter(|event| event.at > horizon) {
            let Stamps { created, replaced } = &mut stamps[event.position as usize];
            *if event.is_replacement() { replaced } else { created } = event.at;
        }
        for (at, _, effect) in self.large.iter().filter(|(at, ..)| *at > horizon) {
            effect.created.iter().for_each(|position| stamps[position as usize].created = *at);
            effect.replaced.iter().for_each(|position| stamps[position as usize].replaced = *at);
        }
    }

    /// The commits whose numbers of arrival are at least `arrivals`, perhaps in several parts.
    pub fn arrived_since(&self, arrivals: u64) -> impl Iterator<Item = (Timestamp, Effect)> {
        let small = self.events.iter();
        let small = small.filter(move |event| u64::from(event.arrival_and_kind / 2) >= arrivals);
        let large = self.large.iter().filter(move |(_, arrival, _)| *arrival >= arrivals);
        (small.map(|event| (event.at, event.effect())))
            .chain(large.map(|(at, _, effect)| (*at, Effect::clone(effect))))
    }
}
