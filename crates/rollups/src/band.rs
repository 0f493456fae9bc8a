//! Bands: one set of groups for the segments of several small slices.
//!
//! On thousands of workers a slice may have hardly more rows for a day than a rollup has groups.
//! But the slices of one process have the same groups over again. So a task divides its small
//! slices into *bands*, and the segments of a band are one stretch, whichever workers hold them.
//!
//! A band is kept only in the cache, since it is soon made again. It is made once readers have
//! examined as many rows for the lack of it as it has. So bands that do not recur cost nothing, and
//! those that do cost at most twice what they would have if that had been known.

use std::collections::BTreeMap;
use std::hash::Hash;

use understudy_host::miniature::scaled;
use understudy_storage::TableView;
use xxhash_rust::xxh3::Xxh3;

use crate::stretch::{Segment, stored_rows};

/// A band is made in one step.
const MAX_ROWS: usize = 16 << 20;
/// A slice with more than this share of those has enough rows for groups of its own.
const MIN_SLICES: usize = 4;
const MAX_PARTS_OF_SLICE: usize = 64;
/// A segment with less than this share of its slice's rows will soon be merged, unless it is full.
const SETTLED_SHARE: usize = 8;
/// So many bands of one rollup are remembered, and so many may wait to be made.
const MAX_REMEMBERED: usize = 256;
const MAX_DUE: usize = 16;

/// How many slices of so many rows one band can have. It is one if they have no bands.
pub fn slices_in_band(slice_rows: f64) -> f64 {
    Some(scaled(MAX_ROWS) as f64 / slice_rows).filter(|it| *it >= MIN_SLICES as f64).unwrap_or(1.0)
}

/// Some of the segments of several slices, as one reader sees them.
pub struct Band<Slice> {
    /// At least two, in the order in which they were given.
    pub slices: Vec<Slice>,
    /// The same for each band of the same slices and kind.
    pub(crate) key: u128,
    /// A stretch, but for its order.
    pub segments: Vec<Segment>,
}

impl<Slice: Copy + Hash> Band<Slice> {
    /// Divides slices that are usually read together, leaving large ones out. Each set has one band
    /// of the segments that are expected to stay, and a smaller one of those that a merge may
    /// spoil.
    pub fn divide<'v>(slices: impl Iterator<Item = (Slice, &'v TableView)>) -> Vec<[Self; 2]> {
        let (mut sets, mut rows) = (Vec::<(Vec<Slice>, [Vec<Segment>; 2])>::new(), usize::MAX);
        for (slice, view) in slices.filter(|(_, view)| view.part_count() <= MAX_PARTS_OF_SLICE) {
            let segments = Segment::all_of(view);
            let own = stored_rows(&segments);
            if own * MIN_SLICES > scaled(MAX_ROWS) {
                continue;
            } else if rows.saturating_add(own) > scaled(MAX_ROWS) {
                sets.push(Default::default());
                rows = 0;
            }
            let (slices, kinds) = sets.last_mut().expect("the first slice begins one");
            for segment in segments {
                let stays = segment.is_full() || segment.part.stored_rows() * SETTLED_SHARE >= own;
                kinds[usize::from(!stays)].push(segment);
            }
            slices.push(slice);
            rows += own;
        }
        let bands = |(slices, [settled, small]): (Vec<Slice>, [Vec<Segment>; 2])| {
            let mut hasher = Xxh3::new();
            slices.hash(&mut hasher);
            let key = hasher.digest128();
            let first = Band { slices: slices.clone(), key, segments: settled };
            [first, Band { slices, key: !key, segments: small }]
        };
        sets.into_iter().filter(|(slices, _)| slices.len() > 1).map(bands).collect()
    }
}

/// What one rollup remembers of bands. No answer depends on it.
#[derive(Default)]
pub(crate) struct Bands {
    known: BTreeMap<u128, Known>,
    /// By their keys.
    pub due: BTreeMap<u128, Vec<Segment>>,
}

#[derive(Default)]
struct Known {
    /// The names of the segments that were last grouped, in the order of their stretch.
    members: Vec<u128>,
    is_refused: bool,
    rows_examined: usize,
}

/// What came of the last attempt to make a band that had only segments which the reader has.
pub(crate) enum Made {
    Stretch(Vec<Segment>),
    Refused,
}

impl Bands {
    /// A band that has gained a segment still serves for the others.
    pub fn made<Slice>(&self, band: &Band<Slice>) -> Option<Made> {
        let known = self.known.get(&band.key).filter(|it| !it.members.is_empty())?;
        let by_name = BTreeMap::from_iter(band.segments.iter().map(|it| (it.name(), it)));
        // The reader leaves out whatever has a member's name.
        (by_name.len() == band.segments.len()).then_some(())?;
        let members = known.members.iter().map(|name| by_name.get(name).copied().cloned());
        let stretch = members.collect::<Option<_>>()?;
        Some(if known.is_refused { Made::Refused } else { Made::Stretch(stretch) })
    }

    /// Notes that a reader must examine so many of the band's rows. True if that makes it due.
    pub fn note_lack<Slice>(&mut self, band: Band<Slice>, rows: usize) -> bool {
        if self.known.len() >= MAX_REMEMBERED && !self.known.contains_key(&band.key) {
            self.known.clear();
        }
        let known = self.known.entry(band.key).or_default();
        known.rows_examined += rows;
        let is_repaid = rows > 0 && known.rows_examined >= stored_rows(&band.segments);
        if !is_repaid || self.due.len() >= MAX_DUE {
            return false;
        }
        known.rows_examined = 0;
        self.due.insert(band.key, band.segments);
        true
    }

    pub fn note_made(&mut self, key: u128, stretch: &[Segment], is_refused: bool) {
        let members = stretch.iter().map(Segment::name).collect();
        self.known.insert(key, Known { members, is_refused, rows_examined: 0 });
        self.due.remove(&key);
    }
}
