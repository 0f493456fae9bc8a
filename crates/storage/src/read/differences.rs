//! One side of a [comparison](understudy_rows::Comparison) of two timestamps.
//!
//! It is the versions that one of them sees and the other does not, so it costs what has changed.
//!
//! The two sides are read at different moments, and perhaps from different copies. So whether a row
//! is left out must depend only on the commits between the timestamps, and never on which of its
//! [additions](super::additions) have been folded yet.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use understudy_placement::Timestamp;
use understudy_rows::{Comparison, Filter};

use super::{PartView, TableView, Visible};
use crate::{Result, StorageError};

impl TableView {
    /// The side that its shape asks for, if it asks for one, among the rows that may pass one of
    /// the filters. Call it in place of [`add_amounts`](Self::add_amounts).
    pub fn compare(mut self, filters: &[Filter]) -> Result<TableView> {
        let Some(Comparison { earlier, reads_earlier }) = self.shape().comparison() else {
            return self.add_amounts(filters).map(|()| self);
        };
        let mut before = self.rewound(Timestamp(earlier))?;
        let (old, new) = (before.sums_among(filters)?, self.sums_among(filters)?);
        let same =
            old.iter().filter(|(key, sum)| new.get(*key).is_some_and(|it| it.is_same_as(sum)));
        let same = BTreeSet::from_iter(same.map(|(key, _)| key.clone()));
        before.show_sums(old, |key| !same.contains(key))?;
        self.show_sums(new, |key| !same.contains(key))?;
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
