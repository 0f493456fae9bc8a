//! Asking workers for the rows of some scans, if they are few.

use super::{Caller, TaskRequest, Work};
use crate::failure::Failure;
use crate::transport::{Copies, Read, Reply, Request, Scanned};

impl Work for Read {
    type ForAggregator = Copies;

    /// One for each process that was asked.
    type Answer = Vec<Scanned>;

    fn tasks(&self) -> usize {
        self.tasks
    }

    fn is_repeatable(&self) -> bool {
        true
    }

    fn spans_workers(&self) -> bool {
        true
    }

    async fn send(
        &self,
        caller: &Caller,
        request: TaskRequest<Read>,
    ) -> Result<Vec<Scanned>, Failure> {
        let (read, (worker, slices)) = (self.clone(), request.assignment);
        let request = match request.for_aggregator {
            None => {
                let read = Read { view: read.view.for_slices(&slices), ..read };
                Request::Read { read, slices }
            }
            Some(copies) => Request::ReadGroup { read, query: caller.query, copies },
        };
        match caller.node.peers.call(worker, &request).await? {
            Reply::Scanned(scanned) => Ok(scanned),
            _ => Err(Failure::internal(format!("{worker} sent something other than rows"))),
        }
    }
}
