//! The commits that a part's history has given up, and that `AS OF` may still need. See
//! [`archive`](crate::archive).

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use understudy_placement::Timestamp;

use crate::journal::{Commit, Effect, Union};
use crate::segment::Stamps;
use crate::timeline::{Entry, HasEffect, Timeline};

/// The commits to one part that are behind the horizon and ahead of the history horizon.
///
/// A small commit takes 16 bytes for each version, where the part's history takes 160. A version
/// is created once and replaced once, and a part is rewritten when a quarter of it is garbage, so
/// this memory is bounded by the size of the table however long history is kept.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Retired {
    events: Timeline<Event>,
    large: Timeline<Commit>,
    pub newest: Timestamp,
}

/// The creation or the replacement of one version.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Event {
    at: Timestamp,
    position: u32,
    /// Twice the commit's number of arrival, plus one for a replacement. A part has fewer than two
    /// commits for each of its rows, so it fits.
    arrival_and_kind: u32,
}

impl Event {
    fn effect(&self) -> Effect {
        let mut effect = Effect::default();
        self.insert_in(&mut effect);
        effect
    }

    fn is_replacement(&self) -> bool {
        self.arrival_and_kind % 2 == 1
    }

    fn insert_in(&self, effect: &mut Effect) {
        let set = if self.is_replacement() { &mut effect.replaced } else { &mut effect.created };
        set.insert(self.position);
    }
}

impl Entry for Event {
    /// A span's own memory is then small beside that of its events.
    const IN_A_SPAN: usize = 128;

    fn at(&self) -> Timestamp {
        self.at
    }
}

impl HasEffect for Event {
    fn add_to<'e>(&'e self, union: &mut Union<'e>) {
        self.insert_in(union.small());
    }
}

impl Retired {
    /// A commit of more versions than this keeps its bitmaps.
    const MAX_EVENTS_OF_A_COMMIT: u64 = 64;

    pub fn len(&self) -> usize {
        self.events.len() + self.large.len()
    }

    pub fn push(&mut self, &Commit { at, arrival, ref effect }: &Commit) {
        self.newest = self.newest.max(at);
        if effect.len() > Retired::MAX_EVENTS_OF_A_COMMIT {
            let mut effect = Effect::clone(effect);
            _ = (effect.created.optimize(), effect.replaced.optimize());
            return self.large.push(Commit { at, arrival, effect: Arc::new(effect) });
        }
        for (kind, positions) in (0..).zip([&effect.created, &effect.replaced]) {
            let arrival_and_kind = 2 * arrival as u32 + kind;
            for position in positions {
                self.events.push(Event { at, position, arrival_and_kind });
            }
        }
    }

    /// The first commit that is kept. They come in nearly the order of their timestamps.
    pub fn oldest(&self) -> Option<Timestamp> {
        let small = self.events.iter().next().map(|event| event.at);
        small.into_iter().chain(self.large.iter().next().map(|commit| commit.at)).min()
    }

    pub fn expire(&mut self, horizon: Timestamp) {
        if self.events.reaches_back_to(horizon) {
            self.events = self.events.iter().skip_while(|it| it.at <= horizon).copied().collect();
        }
        self.large.trim(horizon);
    }

    /// Adds the effects of the commits later than `after` and no later than `upto`.
    pub fn add_between<'r>(&'r self, after: Timestamp, upto: Timestamp, union: &mut Union<'r>) {
        self.events.add_between(after, upto, union);
        self.large.add_between(after, upto, union);
    }

    /// Sets the stamps that are later than `horizon`, in a list by position.
    pub fn stamp(&self, horizon: Timestamp, stamps: &mut [Stamps]) {
        for event in self.events.iter().filter(|event| event.at > horizon) {
            let Stamps { created, replaced } = &mut stamps[event.position as usize];
            *if event.is_replacement() { replaced } else { created } = event.at;
        }
        for Commit { at, effect, .. } in self.large.iter().filter(|commit| commit.at > horizon) {
            effect.created.iter().for_each(|position| stamps[position as usize].created = *at);
            effect.replaced.iter().for_each(|position| stamps[position as usize].replaced = *at);
        }
    }

    /// The commits whose numbers of arrival are at least `arrivals`, perhaps in several parts.
    pub fn arrived_since(&self, arrivals: u64) -> impl Iterator<Item = (Timestamp, Effect)> {
        let small = self.events.iter();
        let small = small.filter(move |event| u64::from(event.arrival_and_kind / 2) >= arrivals);
        let large = self.large.iter().filter(move |commit| commit.arrival >= arrivals);
        (small.map(|event| (event.at, event.effect())))
            .chain(large.map(|commit| (commit.at, Effect::clone(&commit.effect))))
    }
}
