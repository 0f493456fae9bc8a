//! Reading the late additions of an [archive](crate::archive), for a view `AS OF` an earlier time.

use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use arrow::array::AsArray;
use understudy_placement::Timestamp;
use understudy_rows::{Condition, Filter, Test, Value};

use super::{ScanPlan, Visible};
use crate::archive::{Archive, Late, late_shape};
use crate::escrow::LateAddition;
use crate::part::{Body, Part};
use crate::segment::{CREATED, REPLACED};
use crate::{Result, Store};

impl Archive {
    /// The late additions that `snapshot` sees, and that its stored versions lack.
    pub(super) fn late_at(
        &self,
        store: &Arc<Store>,
        snapshot: Timestamp,
    ) -> Result<Vec<LateAddition>> {
        let is_seen = |(at, late): &&Late| late.committed_at <= snapshot && snapshot < *at;
        let in_memory = self.late.iter().filter(is_seen);
        let mut found: Vec<_> = in_memory.map(|(_, late)| LateAddition::clone(late)).collect();
        let (mut shape, at) = (late_shape(), Value::Integer(snapshot.0 as i64));
        shape.columns.extend([CREATED, REPLACED]);
        let conditions = vec![
            Condition { column: CREATED.id, test: Test::Between(Unbounded, Included(at.clone())) },
            Condition { column: REPLACED.id, test: Test::Between(Excluded(at), Unbounded) },
        ];
        let query = ScanPlan::new(store, &shape, &[1], &Filter { conditions });
        for file in &self.late_files {
            let part = Arc::new(Part::new(Body::Segment(file.clone())));
            if query.may_match(&part) {
                for batch in query.read(&part, Visible::AllBut(Arc::default()))? {
                    for encoded in batch.column(0).as_binary_view().iter().flatten() {
                        found.push(file.file.format.decode(encoded)?);
                    }
                }
            }
        }
        Ok(found)
    }
}
