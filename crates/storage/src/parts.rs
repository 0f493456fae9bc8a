//! The parts of one tablet, indexed so that frequent operations need not visit them all.
//!
//! A large tablet has tens of thousands of parts. They are numbered as they are made, and
//! neighbours tend to hold similar rows. Consecutive parts are therefore gathered into *segment
//! groups*, whose zone maps let a search skip a whole group at once. A group never gains a part and
//! a segment never changes, so those zone maps stay true.
//!
//! Advancing the horizon concerns only the parts that have been changed lately. Those are listed
//! separately, as the *active* parts.
//!
//! Only the parts themselves and their [tablet index](crate::tablet_index) are replicated. Two
//! copies may group them differently, which changes no result.

use std::ops::{Bound, Deref, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use understudy_placement::Timestamp;
use understudy_rows::Column;

use crate::file::FileId;
use crate::part::Part;
use crate::part_id::PartId;
use crate::tablet_index::TabletIndex;
use crate::zone_map::{SUMMARIZED_COLUMNS, ZoneMap};

type ById = OrdMap<PartId, Arc<Part>>;

/// A group holds the square root of the number of parts, but at least this many.
const MIN_GROUP_PARTS: usize = 8;

#[derive(Clone, Default)]
pub(crate) struct Parts {
    all: ById,
    /// In order of id. Only the parts after the last group belong to none.
    groups: Arc<Vec<Arc<SegmentGroup>>>,
    /// Every part that is not [inactive](Part::is_inactive), and perhaps some that are.
    active: OrdSet<PartId>,
    index: Arc<TabletIndex>,
    /// The memory of the summaries of its segments.
    pub summary_bytes: usize,
    generation: u64,
    newest_file: Option<FileId>,
}

pub(crate) struct SegmentGroup {
    ids: RangeInclusive<PartId>,
    /// Only for columns for which every part in the group has a zone map.
    zone_maps: Vec<(Column, ZoneMap)>,
}

impl SegmentGroup {
    fn of(all: &ById, ids: RangeInclusive<PartId>) -> SegmentGroup {
        let zone_maps_of = |part: &Part| {
            let pairs = part
                .segment()
                .into_iter()
                .flat_map(|it| it.columns.iter().zip(it.zone_maps.iter()));
            let pairs = pairs.enumerate().filter(|(position, (_, zone_map))| {
                *position < SUMMARIZED_COLUMNS || zone_map.bounds().is_some()
            });
            pairs.map(|(_, (column, zone_map))| (column.clone(), zone_map.clone())).collect()
        };
        let mut parts = all.range(ids.clone()).map(|(_, part)| part);
        let mut zone_maps: Vec<(Column, ZoneMap)> =
            parts.next().map(|part| zone_maps_of(part)).unwrap_or_default();
        for part in parts {
            zone_maps.retain_mut(|(column, zone_map)| {
                let next = part.segment().and_then(|segment| segment.zone_map_of(column));
                next.map(|next| *zone_map = zone_map.followed_by(next)).is_some()
            });
        }
        SegmentGroup { ids, zone_maps }
    }

    pub fn zone_map_of(&self, column: &Column) -> Option<&ZoneMap> {
        self.zone_maps.iter().find(|(stored, _)| stored == column).map(|(_, zone_map)| zone_map)
    }
}

impl Parts {
    /// The parts that come after `start`, in order, leaving out those in groups that are not
    /// `wanted`.
    pub fn in_groups_after(
        &self,
        start: Option<PartId>,
        wanted: impl Fn(&SegmentGroup) -> bool,
    ) -> impl Iterator<Item = (&PartId, &Arc<Part>)> {
        let later = &self.groups[self.groups.partition_point(|it| Some(*it.ids.end()) <= start)..];
        let groups = later.iter().filter(move |group| wanted(group));
        let parts = groups.flat_map(|group| self.all.range(group.ids.clone()));
        parts.chain(self.ungrouped()).skip_while(move |(id, _)| Some(**id) <= start)
    }

    /// Within one process, it is equal only for lists of the same runs and the same segments.
    pub fn generation(&self) -> u64 {
        self.generation
    }

    fn begin_generation(&mut self) {
        static BEGUN: AtomicU64 = AtomicU64::new(0);
        self.generation = BEGUN.fetch_add(1, Ordering::Relaxed) + 1;
    }

    /// That of the last segment to have been added, which may have been removed since.
    pub fn newest_file(&self) -> Option<FileId> {
        self.newest_file
    }

    pub fn index(&self) -> &TabletIndex {
        &self.index
    }

    pub fn index_mut(&mut self) -> &mut TabletIndex {
        Arc::make_mut(&mut self.index)
    }

    /// The active parts, in order. Some may have become inactive since they were listed.
    pub fn active(&self) -> impl Iterator<Item = (PartId, &Arc<Part>)> {
        self.active.iter().map(|id| (*id, &self.all[id]))
    }

    pub fn forget_inactive(&mut self, horizon: Timestamp) {
        let inactive = self.active().filter(|(_, part)| part.is_inactive(horizon));
        for id in Vec::from_iter(inactive.map(|(id, _)| id)) {
            self.active.remove(&id);
        }
        if self.active.is_empty() {
            self.active = OrdSet::new();
        }
    }

    /// `id` must be above every earlier one.
    pub fn add(&mut self, id: PartId, part: Arc<Part>) {
        if !part.is_inactive(Timestamp(0)) {
            self.active.insert(id);
        }
        self.summary_bytes += part.segment().map_or(0, |segment| segment.memory_bytes());
        self.newest_file = part.segment().map(|segment| segment.file).or(self.newest_file);
        self.begin_generation();
        self.all.insert(id, part);
        let enough = self.all.len().isqrt().max(MIN_GROUP_PARTS);
        if self.ungrouped().count() >= enough {
            let first = self.ungrouped().next().map_or(id, |(first, _)| *first);
            Arc::make_mut(&mut self.groups).push(Arc::new(SegmentGroup::of(&self.all, first..=id)));
        }
    }

    pub fn remove(&mut self, id: PartId) -> Arc<Part> {
        let part = self.all.remove(&id).expect("a change names only parts that exist");
        self.begin_generation();
        self.active.remove(&id);
        self.summary_bytes -= part.segment().map_or(0, |segment| segment.memory_bytes());
        let index = self.groups.partition_point(|group| *group.ids.end() < id);
        if let Some(ids) = self.groups.get(index).map(|group| group.ids.clone()) {
            if self.all.range(ids.clone()).next().is_none() {
                Arc::make_mut(&mut self.groups).remove(index);
            } else if part.segment().is_none() {
                // A run has no zone maps, so the group has had none. It may have some now.
                Arc::make_mut(&mut self.groups)[index] = Arc::new(SegmentGroup::of(&self.all, ids));
            }
        }
        part
    }

    /// Gives access to a part in order to change it, which makes it active. A run must stay a run,
    /// and a segment the same segment.
    pub fn change(&mut self, id: PartId) -> &mut Part {
        if !self.active.contains(&id) {
            self.active.insert(id);
        }
        Arc::make_mut(self.all.get_mut(&id).expect("a change names only parts that exist"))
    }

    fn ungrouped(&self) -> impl Iterator<Item = (&PartId, &Arc<Part>)> {
        let start =
            self.groups.last().map_or(Bound::Unbounded, |last| Bound::Excluded(*last.ids.end()));
        self.all.range((start, Bound::Unbounded))
    }
}

impl Deref for Parts {
    type Target = ById;

    fn deref(&self) -> &ById {
        &self.all
    }
}

/// What is replicated.
#[derive(Serialize, Deserialize)]
struct Stored {
    #[serde(deserialize_with = "understudy_host::codec::untrusting_map")]
    all: ById,
    index: Arc<TabletIndex>,
}

impl Serialize for Parts {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Stored { all: self.all.clone(), index: self.index.clone() }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Parts {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Parts, D::Error> {
        let Stored { all, index } = Stored::deserialize(deserializer)?;
        let mut parts = Parts { index, ..Parts::default() };
        all.into_iter().for_each(|(id, part)| parts.add(id, part));
        Ok(parts)
    }
}
