//! The arguments of one call, before it reads them and while it has them parked.

use std::sync::Arc;

use datafusion::arrow::array::ArrayRef;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::execution::runtime_env::RuntimeEnv;
use understudy_functions::{Arguments, Parking};
use understudy_values::{SqlError, held_bytes};

use super::backlog::Backlog;

#[derive(Default)]
pub(super) struct Feed {
    pub unread: Backlog,
    pub parked: Backlog,
}

/// A feed, while its call answers one batch.
pub(super) struct Feeding<'a> {
    pub feed: &'a mut Feed,
    /// One frame may reach through all the rows, so what is parked cannot wait to be counted.
    pub memory: &'a MemoryReservation,
    pub runtime: &'a Arc<RuntimeEnv>,
    /// A failure of the disk must keep its type, by which the query is retried.
    pub failure: Option<DataFusionError>,
}

impl Feeding<'_> {
    fn noted<T>(&mut self, outcome: Result<Option<T>>) -> Result<T, SqlError> {
        let found = outcome.map_err(|failure| self.failure = Some(failure)).ok().flatten();
        found.ok_or_else(|| SqlError::internal("a frame ends beyond the rows of its window"))
    }
}

impl Arguments for Feeding<'_> {
    fn next_batch(&mut self) -> Result<Vec<ArrayRef>, SqlError> {
        let batch = self.feed.unread.pop();
        self.noted(batch)
    }
}

impl Parking for Feeding<'_> {
    fn park(&mut self, block: ArrayRef) -> Result<(), SqlError> {
        let counted = self.memory.try_grow(held_bytes(&block));
        self.feed.parked.push(vec![block]);
        let kept = match counted {
            Err(DataFusionError::ResourcesExhausted(_)) => self.feed.parked.spill(self.runtime),
            outcome => outcome,
        };
        self.noted(kept.map(Some))
    }

    fn unpark(&mut self) -> Result<ArrayRef, SqlError> {
        let block = self.feed.parked.pop();
        Ok(self.noted(block)?.remove(0))
    }
}
