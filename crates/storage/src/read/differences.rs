//! One side of a [comparison](understudy_rows::Comparison) of two timestamps.
//!
//! It is the versions that one of them sees and the other does not, so it costs what has changed.
//! A row with [unfolded additions](super::additions) at either timestamp is on both sides.

use std::collections::BTreeMap;
use std::sync::Arc;

use understudy_placement::Timestamp;
use understudy_rows::{Comparison, Filter};

use super::{PartView, TableView, Visible};
use crate::{Result, StorageError};

impl TableView {
    /// The side that its shape asks for, if it asks for one, among the rows that may pass one of
    /// the filters. Call it once the [amounts have been added](Self::add_amounts).
    pub fn compare(self, filters: &[Filter]) -> Result<TableView> {
        let Some(Comparison { earlier, reads_earlier }) = self.shape().comparison() else {
            return Ok(self);
        };
        let mut before = self.rewound(Timestamp(earlier))?;
        before.add_amounts(filters)?;
        let (mut own, other) = if reads_earlier { (before, self) } else { (self, before) };
        let (all, mut only) = (Filter::default(), BTreeMap::new());
        for part in own.parts(if let [filter] = filters { filter } else { &all }) {
            let hidden = |part: &PartView| match part.visible(part.positions.clone(), None)? {
                Visible::AllBut(hidden) => Ok::<_, StorageError>(hidden),
                Visible::Only(_) => unreachable!("neither view has been narrowed"),
            };
            let (ours, theirs) = (hidden(&part)?, hidden(&part.seen_by(&other))?);
            if !Arc::ptr_eq(&ours, &theirs) && !theirs.is_subset(&ours) {
                only.insert(part.id, Arc::new(&*theirs - &*ours));
            }
        }
        own.only = Some(Arc::new(only));
        Ok(own)
    }
}
