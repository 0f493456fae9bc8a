//! A list of entries that arrive roughly in the order of their timestamps, searched by time.
//!
//! A reader at an old snapshot must undo every later commit to a part. If it visited them one by
//! one, a query that had waited in a queue would cost more, and so make the queue longer. Instead,
//! consecutive entries are gathered into *spans*, and spans into larger spans:
//!
//! ```text
//! [            128 commits            ] [16] [16] . . .     a snapshot at ^ undoes some single
//! [16] [16] [16] [16] [16] [16] [16] [16]                   commits, two spans of 16 inside the
//!                            ^                              large one, two outside, and the tail
//! ```
//!
//! A span knows its earliest and latest timestamp, so a search takes it whole, skips it, or looks
//! inside. Any period is thus a few dozen *pieces*, however many entries it has.
//!
//! A span never changes. The sum of its commits' effects is worked out by the first reader that
//! needs it, and is kept for the others, so commits and fresh reads pay nothing for it. A part's
//! position is created once and replaced once, so the sums at each height take no more memory than
//! the entries do.
//!
//! Only the entries are replicated. Two copies may gather them differently, which changes no
//! result.

use std::sync::{Arc, OnceLock};

use roaring::RoaringBitmap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::{SmallVec, smallvec};
use understudy_placement::Timestamp;
use xxhash_rust::xxh3::xxh3_64;

use crate::journal::{Commit, Effect, Union};

/// This many spans of one height make a span of the next.
const FAN_OUT: usize = 8;

pub(crate) trait Entry: Clone {
    /// This many entries make a span.
    const IN_A_SPAN: usize = 16;

    /// The timestamp by which it is ordered and trimmed.
    fn at(&self) -> Timestamp;

    /// The start of the period that it stands for, if that is more than a moment.
    fn since(&self) -> Timestamp {
        self.at()
    }
}

/// An entry that creates or replaces versions of one part.
pub(crate) trait HasEffect: Entry {
    fn add_to<'e>(&'e self, union: &mut Union<'e>);
}

impl Entry for Commit {
    fn at(&self) -> Timestamp {
        self.at
    }
}

impl HasEffect for Commit {
    fn add_to<'e>(&'e self, union: &mut Union<'e>) {
        union.add(&self.effect);
    }
}

/// It is cheap to clone, and a clone is not affected by later changes.
#[derive(Clone, Debug)]
pub(crate) struct Timeline<T> {
    /// Their heights never rise from one to the next.
    spans: Arc<[Span<T>]>,
    /// The latest arrivals, which are too few for a span.
    tail: Arc<Vec<T>>,
    outline: Outline,
}

#[derive(Clone, Debug)]
pub(crate) struct Span<T> {
    outline: Outline,
    height: u32,
    inside: Arc<Inside<T>>,
}

#[derive(Debug)]
struct Inside<T> {
    /// Only a span of height zero has entries, and only the others have spans.
    entries: Box<[T]>,
    spans: Box<[Span<T>]>,
    sum: OnceLock<Box<Effect>>,
}

/// What is known of some entries without a visit to them.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Outline {
    pub len: usize,
    pub earliest: Timestamp,
    pub latest: Timestamp,
    /// A sum of hashes of their timestamps, which tells one set of commits from another.
    pub fingerprint: u64,
}

enum Piece<'t, T> {
    Entry(&'t T),
    Span(&'t Span<T>),
}

impl Outline {
    const EMPTY: Outline =
        Outline { len: 0, earliest: Timestamp(u64::MAX), latest: Timestamp(0), fingerprint: 0 };

    pub fn of(entry: &impl Entry) -> Outline {
        let fingerprint = xxh3_64(&entry.at().0.to_le_bytes());
        Outline { len: 1, earliest: entry.since(), latest: entry.at(), fingerprint }
    }

    fn of_all<T: Entry>(spans: &[Span<T>], entries: &[T]) -> Outline {
        let each = spans.iter().map(|span| span.outline).chain(entries.iter().map(Outline::of));
        each.fold(Outline::EMPTY, Outline::and)
    }

    fn and(self, other: Outline) -> Outline {
        Outline {
            len: self.len + other.len,
            earliest: self.earliest.min(other.earliest),
            latest: self.latest.max(other.latest),
            fingerprint: self.fingerprint.wrapping_add(other.fingerprint),
        }
    }

    fn is_within(&self, after: Timestamp, upto: Timestamp) -> bool {
        after < self.earliest && self.latest <= upto
    }

    fn overlaps(&self, after: Timestamp, upto: Timestamp) -> bool {
        after < self.latest && self.earliest <= upto
    }
}

impl<T: Entry> Span<T> {
    fn new(spans: Vec<Span<T>>, entries: Vec<T>) -> Span<T> {
        let outline = Outline::of_all(&spans, &entries);
        let height = spans.first().map_or(0, |first| first.height + 1);
        let inside = Inside { entries: entries.into(), spans: spans.into(), sum: OnceLock::new() };
        Span { outline, height, inside: Arc::new(inside) }
    }
}

impl<T: HasEffect> Span<T> {
    fn sum(&self) -> &Effect {
        let Inside { entries, spans, sum } = &*self.inside;
        sum.get_or_init(|| {
            count_steps(entries.len() + spans.len());
            let mut union = Union::among(None);
            entries.iter().for_each(|entry| entry.add_to(&mut union));
            spans.iter().for_each(|span| union.add(span.sum()));
            Box::new(union.finish())
        })
    }
}

impl<T: Entry> Timeline<T> {
    pub fn len(&self) -> usize {
        self.outline.len
    }

    /// Whether [`trim`](Self::trim) may find anything.
    pub fn reaches_back_to(&self, horizon: Timestamp) -> bool {
        self.len() > 0 && self.outline.earliest <= horizon
    }

    pub fn push(&mut self, entry: T) {
        self.outline = self.outline.and(Outline::of(&entry));
        let tail = Arc::make_mut(&mut self.tail);
        tail.push(entry);
        if tail.len() < T::IN_A_SPAN {
            return;
        }
        let mut spans = self.spans.to_vec();
        spans.push(Span::new(Vec::new(), std::mem::take(tail)));
        while let Some(first) = spans.len().checked_sub(FAN_OUT)
            && spans[first].height == spans[spans.len() - 1].height
        {
            let equals = spans.split_off(first);
            spans.push(Span::new(equals, Vec::new()));
        }
        self.spans = spans.into();
    }

    /// Takes out the entries that are no later than `horizon`, and gives them in order of arrival.
    pub fn trim(&mut self, horizon: Timestamp) -> Vec<T> {
        let mut trimmed = Vec::new();
        if self.reaches_back_to(horizon) {
            let (spans, tail) = later_than(horizon, &self.spans, &self.tail, &mut trimmed);
            let outline = Outline::of_all(&spans, &tail);
            *self = Timeline { spans: spans.into(), tail: Arc::new(tail), outline };
        }
        trimmed
    }

    /// In order of arrival.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.entries(|_| true)
    }

    /// The entries whose periods end after `after` and start no later than `upto`.
    pub fn overlapping(&self, after: Timestamp, upto: Timestamp) -> impl Iterator<Item = &T> {
        let entries = self.entries(move |span| span.outline.overlaps(after, upto));
        entries.filter(move |entry| after < entry.at() && entry.since() <= upto)
    }

    pub fn outline_after(&self, snapshot: Timestamp) -> Outline {
        let each = self.within(snapshot, Timestamp(u64::MAX)).map(|piece| match piece {
            Piece::Entry(entry) => Outline::of(entry),
            Piece::Span(span) => span.outline,
        });
        each.fold(Outline::EMPTY, Outline::and)
    }

    /// The fewest pieces that hold the entries later than `after` and no later than `upto`.
    fn within(&self, after: Timestamp, upto: Timestamp) -> impl Iterator<Item = Piece<'_, T>> {
        let straddles = move |Span { outline, .. }: &Span<T>| {
            outline.overlaps(after, upto) && !outline.is_within(after, upto)
        };
        let pieces = self.outline.overlaps(after, upto).then(|| self.pieces(straddles));
        pieces.into_iter().flatten().filter(move |piece| match piece {
            Piece::Entry(entry) => after < entry.since() && entry.at() <= upto,
            Piece::Span(span) => span.outline.is_within(after, upto),
        })
    }

    fn entries(&self, opens: impl Fn(&Span<T>) -> bool) -> impl Iterator<Item = &T> {
        self.pieces(opens).filter_map(|piece| match piece {
            Piece::Entry(entry) => Some(entry),
            Piece::Span(_) => None,
        })
    }

    /// All of it in order of arrival, with each span whole unless it `opens`.
    fn pieces(&self, opens: impl Fn(&Span<T>) -> bool) -> impl Iterator<Item = Piece<'_, T>> {
        let mut path: SmallVec<[_; 4]> = smallvec![(self.spans.iter(), self.tail.iter())];
        std::iter::from_fn(move || {
            loop {
                count_steps(1);
                let (spans, entries) = path.last_mut()?;
                match spans.next() {
                    Some(span) if opens(span) => {
                        path.push((span.inside.spans.iter(), span.inside.entries.iter()))
                    }
                    Some(span) => return Some(Piece::Span(span)),
                    None => match entries.next() {
                        Some(entry) => return Some(Piece::Entry(entry)),
                        None => drop(path.pop()),
                    },
                }
            }
        })
    }
}

impl<T: HasEffect> Timeline<T> {
    /// Adds the effects of the entries later than `after` and no later than `upto`.
    pub fn add_between<'t>(&'t self, after: Timestamp, upto: Timestamp, union: &mut Union<'t>) {
        for piece in self.within(after, upto) {
            match piece {
                Piece::Entry(entry) => entry.add_to(union),
                Piece::Span(span) => union.add(span.sum()),
            }
        }
    }

    /// The entries later than `after` that touch some of `positions`, and a few that do not.
    pub fn near(&self, positions: &RoaringBitmap, after: Timestamp) -> impl Iterator<Item = &T> {
        let may_touch = move |span: &Span<T>| {
            let Outline { earliest, latest, .. } = span.outline;
            latest > after && (earliest <= after || span.sum().touches(positions))
        };
        let entries = (self.outline.latest > after).then(|| self.entries(may_touch));
        entries.into_iter().flatten().filter(move |entry| entry.at() > after)
    }
}

/// What is left of some spans and entries when the earlier entries have been moved to `trimmed`.
fn later_than<T: Entry>(
    horizon: Timestamp,
    spans: &[Span<T>],
    entries: &[T],
    trimmed: &mut Vec<T>,
) -> (Vec<Span<T>>, Vec<T>) {
    let spans = Vec::from_iter(spans.iter().filter_map(|span| {
        if span.outline.earliest > horizon {
            return Some(span.clone());
        }
        let (spans, entries) =
            later_than(horizon, &span.inside.spans, &span.inside.entries, trimmed);
        (span.outline.latest > horizon).then(|| Span::new(spans, entries))
    }));
    trimmed.extend(entries.iter().filter(|entry| entry.at() <= horizon).cloned());
    (spans, entries.iter().filter(|entry| entry.at() > horizon).cloned().collect())
}

impl<T> Default for Timeline<T> {
    fn default() -> Timeline<T> {
        Timeline { spans: Arc::default(), tail: Arc::default(), outline: Outline::EMPTY }
    }
}

impl<T: Entry> FromIterator<T> for Timeline<T> {
    fn from_iter<I: IntoIterator<Item = T>>(entries: I) -> Timeline<T> {
        let mut timeline = Timeline::default();
        entries.into_iter().for_each(|entry| timeline.push(entry));
        timeline
    }
}

impl<T: Entry + Serialize> Serialize for Timeline<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(self.iter()).serialize(serializer)
    }
}

impl<'de, T: Entry + Deserialize<'de>> Deserialize<'de> for Timeline<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Timeline<T>, D::Error> {
        Ok(Vec::deserialize(deserializer)?.into_iter().collect())
    }
}

#[cfg(not(test))]
fn count_steps(_: usize) {}

#[cfg(test)]
use tests::count_steps;

#[cfg(test)]
mod tests;
