//! The jobs that keep a [tablet index](crate::tablet_index), and the policy that chooses them.
//!
//! Below, n is [`Settings::index_segments`]. The rules, in order, are:
//!
//! 1. Go on with a section that has been begun. A job writes one file, about as large as the
//!    entries of n segments, so that no merge keeps flushes waiting or needs much memory.
//! 2. When 2n segments that are not indexed overlap in their keys, make a section of the oldest n.
//!    The newest are left, because most of them will soon be merged. A tablet whose zone maps do
//!    rule out most segments never gets an index.
//! 3. Merge n consecutive sections, unless one of them would be most of the result. A key is then
//!    rewritten a few times in all, and a tablet has about n sections however large it grows.
//! 4. Rewrite a section once most of its segments have gone.

use std::sync::Arc;

use understudy_placement::SliceId;
use understudy_rows::TableId;

use crate::change::{Indexed, paths};
use crate::key;
use crate::part_id::PartId;
use crate::segment::Segment;
use crate::store::CacheOrDisk;
use crate::tablet::Tablet;
use crate::tablet_index::{Entry, IndexFile, Section, Step, hash};
use crate::{Change, Result, Settings, SliceRows, StateSnapshot, Store};

/// What the policy wants done for a tablet's index.
pub(super) enum Need {
    Begin(Section),
    Continue,
    /// This run is among the oldest parts, and no section can cover it until it is a segment.
    Flush(PartId),
}

/// Applies the rules to one tablet.
pub(super) fn need_of(tablet: &Tablet, settings: &Settings) -> Option<Need> {
    if tablet.parts.index().unfinished.is_some() {
        return Some(Need::Continue);
    }
    new_section(tablet, settings).or_else(|| merged_section(tablet, settings).map(Need::Begin))
}

fn new_section(tablet: &Tablet, settings: &Settings) -> Option<Need> {
    let count = settings.index_segments;
    if tablet.parts.len() < 2 * count {
        return None;
    }
    let unindexed = || tablet.parts.in_groups_after(tablet.parts.index().last_covered(), |_| true);
    let segments = Vec::from_iter(unindexed().filter_map(|(_, part)| part.segment()));
    // One segment proves little, since a few corrections of old rows make it overlap all others.
    let overlaps_many = |quarter: usize| {
        let sample = segments[quarter * segments.len() / 4];
        segments.iter().filter(|it| it.may_share_keys(sample, &tablet.shape)).count() >= 2 * count
    };
    if segments.len() < 2 * count || !(1..=3).all(overlaps_many) {
        return None;
    }
    if let Some((run, _)) = unindexed().take(count).find(|(_, part)| part.segment().is_none()) {
        return Some(Need::Flush(*run));
    }
    let segments = Vec::from_iter(unindexed().take(count).map(|(id, _)| *id));
    let ids = segments[0]..=segments[count - 1];
    Some(Need::Begin(Section { ids, segments, file_count: 1, files: Vec::new() }))
}

fn merged_section(tablet: &Tablet, settings: &Settings) -> Option<Section> {
    let (sections, count) = (&tablet.parts.index().sections, settings.index_segments);
    let left = |section: &Arc<Section>| tablet.parts.range(section.ids.clone()).count();
    let sizes = Vec::from_iter(sections.iter().map(left));
    let is_balanced = |sizes: &[usize]| {
        sizes.iter().all(|size| size * count.isqrt().max(2) <= sizes.iter().sum::<usize>())
    };
    let is_stale = |at: &usize| 2 * sizes[*at] < sections[*at].segments.len();
    let inputs = match sizes.windows(count).rposition(is_balanced) {
        Some(first) => first..=first + count - 1,
        None => (0..sections.len()).find(is_stale).map(|at| at..=at)?,
    };
    let entries = inputs.clone().map(|at| {
        let all: usize = sections[at].files.iter().map(|file| file.entries).sum();
        (all * sizes[at]).div_ceil(sections[at].segments.len())
    });
    let file_count = entries.sum::<usize>().div_ceil(count * settings.segment_rows);
    let ids = *sections[*inputs.start()].ids.start()..=*sections[*inputs.end()].ids.end();
    let segments = tablet.parts.range(ids.clone()).map(|(id, _)| *id).collect();
    Some(Section { ids, segments, file_count, files: Vec::new() })
}

/// Writes the next file of a section.
pub(super) struct IndexJob {
    store: Arc<Store>,
    slice: SliceId,
    origin: Origin,
    section: Section,
    source: Source,
}

/// The state that a job was chosen for.
struct Origin {
    table: TableId,
    instance: Arc<()>,
    steps: u64,
}

enum Source {
    /// With the number of columns in a key's distribution prefix.
    Segments(Vec<Arc<Segment>>, usize),
    Sections(Vec<Arc<Section>>),
}

/// The file that an [`IndexJob`] wrote.
pub(super) struct FinishedIndexJob {
    origin: Origin,
    step: Step,
}

impl IndexJob {
    /// Without a new section, it goes on with the unfinished one.
    pub fn new(rows: &StateSnapshot, tablet: &Tablet, new: Option<Section>) -> IndexJob {
        let index = tablet.parts.index();
        let section = new.or_else(|| index.unfinished.clone()).expect("a section was begun");
        let replaced = index.sections.iter().filter(|it| section.ids.contains(it.ids.start()));
        let source = match Vec::from_iter(replaced.cloned()) {
            sections if !sections.is_empty() => Source::Sections(sections),
            _ => {
                let segment = |id| tablet.parts[id].segment().expect("no run is covered").clone();
                let segments = section.segments.iter().map(segment).collect();
                Source::Segments(segments, key::prefix_columns(&tablet.shape))
            }
        };
        let origin = Origin {
            table: tablet.shape.id,
            instance: tablet.instance.clone(),
            steps: index.steps,
        };
        IndexJob { store: rows.store.clone(), slice: rows.slice, origin, section, source }
    }

    pub fn run(self) -> Result<FinishedIndexJob> {
        let file = match self.section.file_count {
            0 => None,
            _ => Some(IndexFile::write(&self.store, self.slice, self.entries()?)?),
        };
        let begins = Some(self.section).filter(|section| section.files.is_empty());
        Ok(FinishedIndexJob { origin: self.origin, step: Step { begins, file } })
    }

    fn entries(&self) -> Result<Vec<Entry>> {
        let (section, mut entries) = (&self.section, Vec::new());
        match &self.source {
            Source::Segments(segments, prefix_columns) => {
                for (number, segment) in segments.iter().enumerate() {
                    let mut last_prefix = None;
                    segment.for_each_key(&self.store, |key| {
                        entries.push(Entry::new(hash(key), number));
                        let prefix = key::prefix(key, *prefix_columns);
                        if prefix.len() < key.len() {
                            let entry = Entry::new(hash(prefix), number);
                            entries.extend(
                                (last_prefix.replace(entry) != Some(entry)).then_some(entry),
                            );
                        }
                    })?;
                }
            }
            Source::Sections(inputs) => {
                let hashes = section.hashes_of(section.files.len());
                for input in inputs {
                    input.reader(&self.store).visit::<CacheOrDisk>(
                        hashes.clone(),
                        |hash, id| {
                            let number = section.segments.binary_search(&id).ok();
                            entries.extend(number.map(|number| Entry::new(hash, number)));
                        },
                    )?;
                }
            }
        }
        Ok(entries)
    }
}

impl FinishedIndexJob {
    pub fn files(&self) -> Vec<String> {
        paths(&self.step.file)
    }

    /// `None` if the state has been restored, or another primary has changed the index meanwhile.
    pub fn change_to(&self, rows: &SliceRows) -> Option<Change> {
        let Origin { table, instance, steps } = &self.origin;
        let tablet = rows.tablet(*table)?;
        (Arc::ptr_eq(&tablet.instance, instance) && tablet.parts.index().steps == *steps)
            .then(|| Change::Index(Box::new(Indexed { table: *table, step: self.step.clone() })))
    }
}
