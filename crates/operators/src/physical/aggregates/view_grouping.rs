//! Running an incremental view's own plan on a worker, to make, merge or correct its groups.

use std::sync::Arc;

use datafusion::arrow::array::{RecordBatch, new_null_array};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use futures::{StreamExt, TryStreamExt, stream};
use understudy_dispatch::Batches;

use super::retraction::Retraction;
use super::view_groups::ViewGroups;
use crate::physical::reading::queue::Shared;
use crate::physical::reading::scan::Parts;
use crate::physical::{
    Codec, Given, Operation, Plan, RunningTask, Scan, for_running, nodes_of, with_like_inputs,
};

pub(super) struct Grouping<'c> {
    merging: Plan,
    context: &'c Arc<TaskContext>,
    unused_keys: Vec<usize>,
}

impl<'c> Grouping<'c> {
    /// The keys at the positions `unused_keys` are made null, so groups that differ only there
    /// become one.
    pub fn new(
        view: &ViewGroups,
        unused_keys: &[usize],
        running: &RunningTask,
        context: &'c Arc<TaskContext>,
    ) -> Result<Self> {
        let merging = Codec::Whole.read(&view.plan, running.environment.functions())?;
        Ok(Grouping { merging, context, unused_keys: unused_keys.to_vec() })
    }

    /// The groups of `rows`, merged with `others`.
    pub async fn of(&self, rows: Parts, others: Vec<RecordBatch>) -> Result<Vec<RecordBatch>> {
        let garbled = || internal_datafusion_err!("a view's plan has no scan");
        let partial = self.merging.children().pop().ok_or_else(garbled)?;
        let mut all: Batches = stream::iter(others).map(Ok).boxed();
        if !rows.is_empty() {
            let scan = nodes_of(partial).find(|it| Scan::of(it).is_some()).ok_or_else(garbled)?;
            let context = Shared::new(scan, Some(rows)).provide(self.context)?;
            all = all.chain(for_running(partial)?.execute(0, context)?).boxed();
        }
        let unused_keys = self.unused_keys.clone();
        let all = Given::once(all.map(move |groups| with_nulls(groups?, &unused_keys)).boxed());
        let merging = with_like_inputs(&self.merging, vec![all.in_place_of(partial, Vec::new())])?;
        for_running(&merging)?.execute(0, self.context.clone())?.try_collect().await
    }

    /// `groups` with some rows more and some less, if that can be told without the rest.
    pub async fn correct(
        &self,
        mut groups: Vec<RecordBatch>,
        [added, deleted]: [Parts; 2],
    ) -> Result<Option<Vec<RecordBatch>>> {
        if !added.is_empty() {
            groups = self.of(added, groups).await?;
        }
        if deleted.is_empty() {
            return Ok(Some(groups));
        }
        let Some(retraction) = self.merging.children().pop().and_then(Retraction::of) else {
            return Ok(None);
        };
        Ok(retraction.apply(&groups, &self.of(deleted, Vec::new()).await?))
    }
}

/// A key that cannot be null, such as `x IS NULL`, is left as it is.
fn with_nulls(groups: RecordBatch, keys: &[usize]) -> Result<RecordBatch> {
    let (schema, mut columns, rows) = groups.into_parts();
    for &key in keys.iter().filter(|&&key| schema.field(key).is_nullable()) {
        columns[key] = new_null_array(columns[key].data_type(), rows);
    }
    Ok(RecordBatch::try_new(schema, columns)?)
}
