//! A queue of batches, which moves to the disk when it is told to.

use std::collections::VecDeque;
use std::sync::Arc;

use datafusion::arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::{Field, Schema};
use datafusion::common::Result;
use datafusion::execution::runtime_env::RuntimeEnv;
use understudy_dispatch::Spool;
use understudy_values::held_bytes;

/// The oldest batches are in `reading`, the next in `writing`, and the newest in `recent`.
#[derive(Default)]
pub(super) struct Backlog {
    reading: Option<Box<dyn Iterator<Item = Result<RecordBatch>> + Send>>,
    writing: Option<Spool>,
    /// The columns of each batch, with what `pushed_bytes` was before it.
    recent: VecDeque<(Vec<ArrayRef>, usize)>,
    pushed_bytes: usize,
}

impl Backlog {
    pub fn push(&mut self, columns: Vec<ArrayRef>) {
        let bytes: usize = columns.iter().map(|column| held_bytes(column)).sum();
        self.recent.push_back((columns, self.pushed_bytes));
        self.pushed_bytes += bytes;
    }

    pub fn pop(&mut self) -> Result<Option<Vec<ArrayRef>>> {
        loop {
            if let Some(batch) = self.reading.as_mut().and_then(Iterator::next) {
                return Ok(Some(batch?.into_parts().1));
            }
            self.reading = None;
            match self.writing.take() {
                Some(file) => self.reading = Some(Box::new(file.drain()?)),
                None => return Ok(self.recent.pop_front().map(|(columns, _)| columns)),
            }
        }
    }

    pub fn spill(&mut self, runtime: &Arc<RuntimeEnv>) -> Result<()> {
        while let Some((columns, _)) = self.recent.pop_front() {
            let fields = columns.iter().map(|it| Field::new("", it.data_type().clone(), true));
            let schema = Arc::new(Schema::new(Vec::from_iter(fields)));
            let rows = columns.first().map_or(0, |column| column.len());
            let options = RecordBatchOptions::new().with_row_count(Some(rows));
            let batch = RecordBatch::try_new_with_options(schema, columns, &options)?;
            self.writing.get_or_insert_with(|| Spool::on_disk(runtime)).push(batch)?;
        }
        Ok(())
    }

    pub fn batches_in_memory(&self) -> usize {
        self.recent.len()
    }

    /// What it has in memory, apart from so many of its newest batches.
    pub fn bytes_without(&self, newest: usize) -> usize {
        let before = |nth| self.recent.get(nth).map_or(self.pushed_bytes, |(_, bytes)| *bytes);
        before(self.recent.len().saturating_sub(newest)) - before(0)
    }
}
