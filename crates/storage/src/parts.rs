//! The parts of one tablet, arranged so that nothing done often has to look at them all.
//!
//! A large tablet has tens of thousands. Parts are numbered as they come, and neighbours tend to hold like rows, so
//! they are put on *shelves* by number, and a shelf's extents rule out all of its parts at once. A shelf never gains
//! a part and a segment never changes, so those extents stay true.
//!
//! Only the parts are replicated. Two copies may have shelved them differently, which changes no result.

use std::ops::{Bound, Deref, RangeInclusive};
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use understudy_placement::Timestamp;
use understudy_rows::Column;

use crate::extent::Extent;
use crate::part::{Part, PartId};

type ById = OrdMap<PartId, Arc<Part>>;

/// Beyond this, a shelf holds the square root of the number of parts.
const LEAST_ON_A_SHELF: usize = 8;

#[derive(Clone, Default)]
pub(crate) struct Parts {
    all: ById,
    /// In order. Only the parts after the last shelf are on none.
    shelves: Arc<Vec<Arc<Shelf>>>,
    /// At least those that are not [at rest](Part::is_at_rest).
    restless: OrdSet<PartId>,
}

pub(crate) struct Shelf {
    ids: RangeInclusive<PartId>,
    /// Of the columns that all of its parts have extents for.
    extents: Vec<(Column, Extent)>,
}

impl Shelf {
    fn of(all: &ById, ids: RangeInclusive<PartId>) -> Shelf {
        let extents_of = |part: &Part| {
            let pairs = part.segment().into_iter().flat_map(|it| it.columns.iter().zip(&it.extents));
            pairs.map(|(column, extent)| (column.clone(), extent.clone())).collect()
        };
        let mut parts = all.range(ids.clone()).map(|(_, part)| part);
        let mut extents: Vec<(Column, Extent)> =
            parts.next().map(|part| extents_of(part)).unwrap_or_default();
        for part in parts {
            extents.retain_mut(|(column, extent)| {
                let next = part.segment().and_then(|segment| segment.extent_of(column));
                next.map(|next| *extent = extent.followed_by(next)).is_some()
            });
        }
        Shelf { ids, extents }
    }

    pub fn extent_of(&self, column: &Column) -> Option<&Extent> {
        self.extents.iter().find(|(stored, _)| stored == column).map(|(_, extent)| extent)
    }
}

impl Parts {
    /// All but those on shelves that are not `wanted`, in order.
    pub fn on_shelves(&self, wanted: impl Fn(&Shelf) -> bool) -> impl Iterator<Item = (&PartId, &Arc<Part>)> {
        let shelves = self.shelves.iter().filter(move |shelf| wanted(shelf));
        shelves.flat_map(|shelf| self.all.range(shelf.ids.clone())).chain(self.unshelved())
    }

    /// All but some that are at rest, in order.
    pub fn restless(&self) -> impl Iterator<Item = (PartId, &Arc<Part>)> {
        self.restless.iter().map(|id| (*id, &self.all[id]))
    }

    pub fn forget_those_at_rest(&mut self, horizon: Timestamp) {
        let at_rest = self.restless().filter(|(_, part)| part.is_at_rest(horizon));
        for id in Vec::from_iter(at_rest.map(|(id, _)| id)) {
            self.restless.remove(&id);
        }
    }

    /// `id` must be above every earlier one.
    pub fn add(&mut self, id: PartId, part: Arc<Part>) {
        if !part.is_at_rest(Timestamp(0)) {
            self.restless.insert(id);
        }
        self.all.insert(id, part);
        let enough = self.all.len().isqrt().max(LEAST_ON_A_SHELF);
        if self.unshelved().count() >= enough {
            let first = self.unshelved().next().map_or(id, |(first, _)| *first);
            Arc::make_mut(&mut self.shelves).push(Arc::new(Shelf::of(&self.all, first..=id)));
        }
    }

    pub fn remove(&mut self, id: PartId) -> Arc<Part> {
        let part = self.all.remove(&id).expect("a change names only parts that exist");
        self.restless.remove(&id);
        let place = self.shelves.partition_point(|shelf| *shelf.ids.end() < id);
        if let Some(ids) = self.shelves.get(place).map(|shelf| shelf.ids.clone()) {
            if self.all.range(ids.clone()).next().is_none() {
                Arc::make_mut(&mut self.shelves).remove(place);
            } else if part.segment().is_none() {
                // While the run was there, the shelf could rule out nothing.
                Arc::make_mut(&mut self.shelves)[place] = Arc::new(Shelf::of(&self.all, ids));
            }
        }
        part
    }

    pub fn change(&mut self, id: PartId) -> &mut Part {
        if !self.restless.contains(&id) {
            self.restless.insert(id);
        }
        Arc::make_mut(self.all.get_mut(&id).expect("a change names only parts that exist"))
    }

    fn unshelved(&self) -> impl Iterator<Item = (&PartId, &Arc<Part>)> {
        let start = self.shelves.last().map_or(Bound::Unbounded, |last| Bound::Excluded(*last.ids.end()));
        self.all.range((start, Bound::Unbounded))
    }
}

impl Deref for Parts {
    type Target = ById;

    fn deref(&self) -> &ById {
        &self.all
    }
}

impl Serialize for Parts {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.all.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Parts {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Parts, D::Error> {
        let (all, mut parts): (ById, _) =
            (understudy_host::codec::untrusting_map(deserializer)?, Parts::default());
        all.into_iter().for_each(|(id, part)| parts.add(id, part));
        Ok(parts)
    }
}
