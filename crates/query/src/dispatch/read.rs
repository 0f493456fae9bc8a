//! Asking a worker for the rows of some scans, if they are few.

use bytes::Bytes;
use understudy_transaction::ReadView;

use super::scatter::Work;
use super::{Assignment, Caller, TaskRequest};
use crate::failure::Failure;
use crate::transport::{Reply, Request, ScannedRows};

/// What the [`Request::Read`]s for one fragment have in common.
pub(crate) struct Read {
    pub view: ReadView,
    pub scans: Bytes,
    pub max_rows: usize,
    pub workers: usize,
}

impl Work for Read {
    /// Who answered for which slices, and the rows of each scan unless they were too many.
    type Answer = (Assignment, Option<Vec<ScannedRows>>);

    fn tasks(&self) -> usize {
        self.workers
    }

    fn is_repeatable(&self) -> bool {
        true
    }

    async fn send(&self, caller: &Caller, request: TaskRequest) -> Result<Self::Answer, Failure> {
        let (worker, slices) = &request.assignment;
        let read = Request::Read {
            view: self.view.clone(),
            slices: slices.clone(),
            scans: self.scans.clone(),
            max_rows: self.max_rows,
        };
        match caller.node.peers.call(*worker, &read).await? {
            Reply::Scanned(scanned) => Ok((request.assignment, Some(scanned))),
            Reply::TooManyRows => Ok((request.assignment, None)),
            _ => Err(Failure::internal(format!("{worker} sent something other than rows"))),
        }
    }
}
