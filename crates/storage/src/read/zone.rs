//! What a scan knows of a part or a block before it reads any column of it.

use understudy_rows::{Column, Value};

use super::block::Block;
use super::{PartView, ScanPlan, Visible};
use crate::zone_map::{Extent, Extremes, Passing, ZoneMap};

/// The stored versions of a part or of a block, hidden ones too, as one scan sees them.
pub struct Zone<'z> {
    pub(super) query: &'z ScanPlan,
    pub(super) of: Of<'z>,
}

pub(super) enum Of<'z> {
    Part(&'z PartView),
    /// Its visible rows are given unless some have already been chosen.
    Block(Block<'z>, Option<&'z Visible>),
}

impl Zone<'_> {
    /// The extent of one of the projected columns over all its versions, if it is known.
    pub fn extent(&self, nth: usize) -> Option<Extent<'_>> {
        let column = &self.query.projection[nth];
        match (self.zone_map(column), &column.missing) {
            (Some(zone_map), _) => zone_map.extent(),
            (None, Value::Null) => Some(Extent { bounds: None, has_nulls: true }),
            (None, missing) => Some(Extent { bounds: Some((missing, missing)), has_nulls: false }),
        }
    }

    /// The least and greatest values of a column in so many `rows` of the zone. They are known only
    /// if those are all the versions that the zone map was made from. Otherwise a bound may be the
    /// value of a row that is deleted, uncommitted or filtered out.
    pub fn extremes(&self, nth: usize, rows: usize) -> Option<Extremes<'_>> {
        let mapped = match self.of {
            Of::Part(view) => view.part().rows() as usize,
            Of::Block(block, _) => block.mapped_rows(),
        };
        let (least, greatest) = self.extent(nth)?.bounds.filter(|_| rows == mapped)?;
        Some(Extremes { least, greatest })
    }

    /// How many rows the scan would give, if zone maps show that all the visible ones pass.
    pub fn rows(&self) -> Option<usize> {
        let all_pass = self.query.tests.iter().all(|(column, test)| match self.zone_map(column) {
            Some(zone_map) => zone_map.passing(test) == Passing::All,
            None => test.passes(&column.missing),
        });
        match self.of {
            _ if !all_pass => None,
            // An error is left for the scan to meet.
            Of::Part(view) => {
                let visible = view.visible(view.positions.clone(), None).ok()?;
                Some(visible.count_within(view.positions.clone()))
            }
            Of::Block(block, visible) => Some(visible?.count_within(block.positions())),
        }
    }

    /// `None` if its rows were written before the column was added.
    fn zone_map(&self, column: &Column) -> Option<&ZoneMap> {
        static UNKNOWN: ZoneMap = ZoneMap::UNKNOWN;
        match self.of {
            Of::Part(view) => {
                view.part().segment().map_or(Some(&UNKNOWN), |it| it.zone_map_of(column))
            }
            Of::Block(block, _) => block.index_of(column).map(|index| block.zone_map(index)),
        }
    }
}
