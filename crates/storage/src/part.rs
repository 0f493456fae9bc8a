//! A part of a table: stored versions, the set of those that are hidden, and the history of that
//! set.
//!
//! `hidden` describes the newest committed state. A reader reaches an older snapshot by undoing the
//! commits after it, at a cost that hardly depends on their number: see [`crate::timeline`].
//!
//! The history is what remains of the undo journals of committed transactions. It is trimmed at the
//! horizon. When the part is rewritten, its history moves out of memory and into the new file, as
//! *stamps*: the commit timestamps at which each version was created and replaced.
//!
//! A hidden version is therefore one of three things: an uncommitted version, a before-image that
//! some snapshot may still read, or garbage.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use roaring::RoaringBitmap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use understudy_placement::Timestamp;
use understudy_rows::Column;

use crate::journal::{Commit, Effect};
use crate::recent::Run;
use crate::retired::Retired;
use crate::segment::Segment;
use crate::settings::weight;
use crate::timeline::{Outline, Timeline};

/// Where a part's versions are stored.
#[derive(Clone, Debug)]
pub(crate) enum Body {
    Recent(Run),
    Segment(Arc<Segment>),
}

#[derive(Clone, Debug)]
pub(crate) struct Part {
    pub body: Body,
    /// The positions that the newest committed state does not show.
    pub hidden: Arc<RoaringBitmap>,
    pub history: History,
    /// Whether a commit [emptied](crate::tablet::Tablet::emptied_by) it. Only a segment can be.
    pub was_emptied: bool,
}

#[derive(Serialize, Deserialize)]
struct StoredPart<'p> {
    body: StoredBody<'p>,
    hidden: Cow<'p, Arc<RoaringBitmap>>,
    history: Cow<'p, History>,
}

/// [`Part::was_emptied`] is stored as a variant, since a new field would change every part's bytes.
#[derive(Serialize, Deserialize)]
enum StoredBody<'p> {
    Recent(Cow<'p, Run>),
    Segment(Cow<'p, Arc<Segment>>),
    EmptiedSegment(Cow<'p, Arc<Segment>>),
}

impl Serialize for Part {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let body = match &self.body {
            Body::Recent(run) => StoredBody::Recent(Cow::Borrowed(run)),
            Body::Segment(it) if self.was_emptied => StoredBody::EmptiedSegment(Cow::Borrowed(it)),
            Body::Segment(it) => StoredBody::Segment(Cow::Borrowed(it)),
        };
        let (hidden, history) = (Cow::Borrowed(&self.hidden), Cow::Borrowed(&self.history));
        StoredPart { body, hidden, history }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Part {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Part, D::Error> {
        let StoredPart { body, hidden, history } = StoredPart::deserialize(deserializer)?;
        let (body, was_emptied) = match body {
            StoredBody::Recent(run) => (Body::Recent(run.into_owned()), false),
            StoredBody::Segment(it) => (Body::Segment(it.into_owned()), false),
            StoredBody::EmptiedSegment(it) => (Body::Segment(it.into_owned()), true),
        };
        Ok(Part { body, hidden: hidden.into_owned(), history: history.into_owned(), was_emptied })
    }
}

/// What each commit ahead of the horizon did to one part.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct History {
    pub commits: Timeline<Commit>,
    /// How many commits have ever arrived.
    pub arrivals: u64,
    /// A sum of hashes of every commit that has ever arrived, which tells one set of commits from
    /// another.
    fingerprint: u64,
    /// How many versions the commits in the history replaced.
    pub before_images: u64,
    pub memory_bytes: u64,
    /// What has been trimmed, for as long as `AS OF` may need it. Most parts have none.
    pub retired: Option<Box<Retired>>,
}

impl History {
    pub fn record(&mut self, at: Timestamp, effect: Effect) {
        if effect.is_empty() {
            return;
        }
        self.before_images += effect.replaced.len();
        self.memory_bytes += effect.memory_bytes();
        let commit = Commit { at, arrival: self.arrivals, effect: Arc::new(effect) };
        self.fingerprint = self.fingerprint.wrapping_add(Outline::of(&commit).fingerprint);
        self.commits.push(commit);
        self.arrivals += 1;
    }

    pub fn len(&self) -> usize {
        self.commits.len()
    }

    /// Whether advancing the horizon to `horizon` would trim anything.
    pub fn reaches_back_to(&self, horizon: Timestamp) -> bool {
        self.commits.reaches_back_to(horizon)
    }

    /// Commits that are ahead of `history_horizon` are retired, and the others are forgotten.
    pub fn trim(&mut self, horizon: Timestamp, history_horizon: Timestamp) {
        let mut trimmed = self.commits.trim(horizon);
        trimmed.sort_by_key(|commit| (commit.at, commit.arrival));
        for commit in trimmed {
            self.before_images -= commit.effect.replaced.len();
            self.memory_bytes = self.memory_bytes.saturating_sub(commit.effect.memory_bytes());
            if commit.at > history_horizon {
                self.retired.get_or_insert_default().push(&commit);
            }
        }
        // The figure is stored, and the release that added to it may have estimated otherwise.
        if self.commits.len() == 0 {
            self.memory_bytes = 0;
        }
    }

    /// The commits that were recorded after [`arrivals`](Self::arrivals) had the given value.
    pub fn arrived_since(&self, arrivals: u64) -> impl Iterator<Item = (Timestamp, &Effect)> {
        let newer = self.commits.iter().filter(move |commit| commit.arrival >= arrivals);
        newer.map(|commit| (commit.at, &*commit.effect))
    }

    /// The fingerprint of the commits that `snapshot` sees.
    pub fn fingerprint_at(&self, snapshot: Timestamp) -> u64 {
        self.fingerprint.wrapping_sub(self.commits.outline_after(snapshot).fingerprint)
    }
}

impl Part {
    pub fn new(body: Body) -> Part {
        Part { body, hidden: Arc::default(), history: History::default(), was_emptied: false }
    }

    pub fn segment(&self) -> Option<&Arc<Segment>> {
        match &self.body {
            Body::Segment(segment) => Some(segment),
            Body::Recent(_) => None,
        }
    }

    /// How many versions it stores, hidden or not.
    pub fn rows(&self) -> u32 {
        match &self.body {
            Body::Recent(run) => run.rows,
            Body::Segment(segment) => segment.rows,
        }
    }

    /// How many of its versions the newest committed state shows.
    pub fn live_rows(&self) -> u64 {
        u64::from(self.rows()) - self.hidden.len()
    }

    pub fn weight(&self) -> usize {
        match &self.body {
            Body::Recent(run) => weight(run.rows as usize, run.decoded_bytes),
            Body::Segment(segment) => weight(segment.rows as usize, segment.decoded_bytes),
        }
    }

    pub fn stored_bytes(&self) -> u64 {
        match &self.body {
            Body::Recent(run) => run.decoded_bytes as u64,
            Body::Segment(segment) => segment.file_bytes,
        }
    }

    /// The share of [`stored_bytes`](Self::stored_bytes) that `versions` of its rows take.
    pub fn bytes_of(&self, versions: u64) -> u64 {
        self.stored_bytes() * versions / u64::from(self.rows().max(1))
    }

    /// The table's columns that it stores, perhaps more than once.
    pub fn columns(&self) -> Vec<&Column> {
        match &self.body {
            Body::Recent(run) => run.columns().collect(),
            Body::Segment(segment) => segment.table_columns().iter().collect(),
        }
    }

    /// Its positions, in ranges whose rows were all written with the same columns.
    pub fn spans(&self) -> Vec<(Range<u32>, &[Column])> {
        match &self.body {
            Body::Recent(run) => {
                let chunks = run.chunks.iter();
                let chunks = chunks.map(|it| (it.start..it.start + it.rows as u32, &*it.columns));
                chunks.chain([(run.tail_start()..run.rows, &*run.tail_columns)]).collect()
            }
            Body::Segment(segment) => vec![(0..segment.rows, segment.table_columns())],
        }
    }

    /// The latest commit that its file or its retired commits record.
    pub fn newest_change(&self) -> Timestamp {
        let stamped = self.segment().map(|segment| segment.newest_stamp);
        stamped.max(self.history.retired.as_ref().map(|retired| retired.newest)).unwrap_or_default()
    }

    /// Whether its file records commits after `snapshot`.
    pub fn has_stamps_after(&self, snapshot: Timestamp) -> bool {
        self.segment().is_some_and(|segment| segment.newest_stamp > snapshot)
    }

    /// A timestamp by which all its versions were created. Trimmed commits may be left out.
    pub fn filled_by(&self) -> Timestamp {
        let creating = self.history.commits.iter().filter(|it| !it.effect.created.is_empty());
        let stamped = self.segment().map(|segment| segment.newest_stamp);
        creating.map(|commit| commit.at).chain(stamped).max().unwrap_or_default()
    }

    /// Whether finding what `snapshot` sees of it may take much longer than opening it does.
    pub fn is_far_ahead_of(&self, snapshot: Timestamp) -> bool {
        const FEW_COMMITS: usize = 256;
        self.newest_change() > snapshot
            || self.history.commits.outline_after(snapshot).len > FEW_COMMITS
    }

    /// Whether this is a segment that holds no undo information, and that no advance of the horizon
    /// will alter or remove.
    pub fn is_inactive(&self, horizon: Timestamp) -> bool {
        self.segment().is_some()
            && self.history.len() == 0
            && self.retained_before_images(horizon) == 0
            && self.hidden.len() < u64::from(self.rows())
    }

    /// How many replaced versions it may still have to show to some snapshot.
    pub fn retained_before_images(&self, horizon: Timestamp) -> u64 {
        let stamped = self.segment().filter(|_| self.has_stamps_after(horizon));
        self.history.before_images + stamped.map_or(0, |segment| segment.before_images.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_history_whose_size_format_8_estimated_is_trimmed_to_nothing() {
        // It counted a bit for each position up to the last, and 162 bytes besides.
        for (rows, estimate) in [(3, 162), (8_000, 1_161)] {
            let mut history = History::default();
            let created = RoaringBitmap::from_iter(0..rows);
            history.record(Timestamp(1), Effect { created, ..Effect::default() });
            history.memory_bytes = estimate;
            history.trim(Timestamp(1), Timestamp(1));
            assert_eq!(history.memory_bytes, 0);
        }
    }
}
