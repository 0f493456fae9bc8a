//! Reading the late additions of an [archive](crate::archive), for a view `AS OF` an earlier time.

use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use understudy_placement::Timestamp;
use understudy_rows::{Condition, Filter, Test, Value};

use super::{ScanPlan, Visible};
use crate::archive::{Archive, Late, late_shape};
use crate::escrow::LateAddition;
use crate::part::{Body, Part};
use crate::segment::{CREATED, REPLACED};
use crate::{Result, Store};

impl Archive {
    /// The late additions that had committed by `upto`, and that the stored versions show only
    /// after `after`. Each follows the timestamp of its fold.
    pub(super) fn late_between(
        &self,
        store: &Arc<Store>,
        after: Timestamp,
        upto: Timestamp,
    ) -> Result<Vec<(Timestamp, LateAddition)>> {
        let is_seen = |(at, late): &&Late| late.committed_at <= upto && after < *at;
        let in_memory = self.late.iter().filter(is_seen);
        let mut found = Vec::from_iter(in_memory.map(|(at, it)| (*at, LateAddition::clone(it))));
        let mut shape = late_shape();
        let [after, upto] = [after, upto].map(|it| Value::Integer(it.0 as i64));
        shape.columns.extend([CREATED, REPLACED]);
        let conditions = vec![
            Condition { column: CREATED.id, test: Test::Between(Unbounded, Included(upto)) },
            Condition { column: REPLACED.id, test: Test::Between(Excluded(after), Unbounded) },
        ];
        let query = ScanPlan::new(store, &shape, &[1, 3], &Filter { conditions });
        for file in &self.late_files {
            let part = Arc::new(Part::new(Body::Segment(file.clone())));
            if query.may_match(&part) {
                for batch in query.read(&part, Visible::AllBut(Arc::default()))? {
                    let folds = batch.column(1).as_primitive::<Int64Type>().values();
                    let additions = batch.column(0).as_binary_view().iter().flatten();
                    for (&at, encoded) in folds.iter().zip(additions) {
                        found.push((Timestamp(at as u64), file.file.format.decode(encoded)?));
                    }
                }
            }
        }
        Ok(found)
    }
}
