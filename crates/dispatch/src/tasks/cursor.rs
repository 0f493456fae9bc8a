//! The reading end of a stream of pages.

use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt};
use understudy_host::Service;
use understudy_placement::WorkerId;

use crate::batches::Batches;
use crate::failure::Failure;
use crate::node::Node;
use crate::transport::{
    Answer, Count, FragmentId, FromGateway, Page, QueryId, Reply, Request, RowCounts, ScannedRows,
    TaskHandle, ToGateway, decode_batches,
};

const RESEND_PAUSE: Duration = Duration::from_millis(200);

/// One node's means of calling workers on behalf of one query.
#[derive(Clone)]
pub struct Caller {
    pub node: Arc<Node>,
    pub query: QueryId,
    pub row_counts: Arc<RowCounts>,
}

/// A task that a worker runs for us. Dropping this closes its handle, which stops the task.
struct RemoteTask {
    caller: Caller,
    worker: WorkerId,
    handle: TaskHandle,
    finished: bool,
}

/// A stream whose first page has arrived, and of which nothing has been used: it can still be given
/// up for another.
pub struct Cursor {
    remote_task: RemoteTask,
    first: Page,
    /// All the rows, if the worker answered at a glance.
    whole: Option<ScannedRows>,
}

impl Caller {
    /// From a worker. If the gateway has gone, this ends when the task registry finds that out.
    pub async fn ask_gateway(&self, request: &ToGateway) -> FromGateway {
        loop {
            match self.node.host.call(self.query.gateway, Service::Query, request).await {
                Ok(answer) => return answer,
                Err(_) => tokio::time::sleep(RESEND_PAUSE).await,
            }
        }
    }

    /// Tells `EXPLAIN ANALYZE` of a task that reads the slices of these workers.
    pub fn note_task(&self, fragment: FragmentId, workers: impl IntoIterator<Item = WorkerId>) {
        if self.query.is_analyzed {
            let count = |nth| Count { tasks: u64::from(nth == 0), ..Count::default() };
            let workers = workers.into_iter().enumerate();
            self.row_counts.add(workers.map(|(nth, worker)| ((fragment, worker), count(nth))));
        }
    }

    /// Starts a task, and waits for its first page.
    pub async fn open(
        &self,
        worker: WorkerId,
        request: impl FnOnce(TaskHandle) -> Request,
    ) -> Result<Cursor, Failure> {
        let handle = TaskHandle { query: self.query, number: self.node.host.random() };
        let mut remote_task = RemoteTask { caller: self.clone(), worker, handle, finished: false };
        let answer = self.node.peers.call(worker, &request(handle));
        let (whole, first) = match answer.await? {
            Reply::Glance(rows, counts) => (Some(rows), Reply::Page(counts)),
            other => (None, other),
        };
        let first = remote_task.accept(first)?;
        Ok(Cursor { remote_task, first, whole })
    }
}

impl RemoteTask {
    fn accept(&mut self, reply: Reply) -> Result<Page, Failure> {
        let Reply::Page(page) = reply else {
            return Err(Failure::internal(format!(
                "{} sent something other than rows",
                self.worker
            )));
        };
        self.finished = page.last;
        Ok(page)
    }
}

impl Drop for RemoteTask {
    fn drop(&mut self) {
        if !self.finished {
            self.caller.node.peers.tell(self.worker, &Request::Close(self.handle));
        }
    }
}

impl Cursor {
    /// Each page is asked for as soon as the one before it is taken up.
    pub fn into_batches(self, schema: &SchemaRef) -> Batches {
        if let Some(rows) = self.whole {
            // Its counts are taken in only if its rows are used, which those of a hedge may not be.
            let (row_counts, schema) = (self.remote_task.caller.row_counts.clone(), schema.clone());
            let decode = move || {
                row_counts.open(self.first);
                (rows.rows > 0).then(|| ScannedRows::decode(&[rows], schema))
            };
            return futures::stream::iter(std::iter::once_with(decode).flatten()).boxed();
        }
        self.into_pages()
    }

    /// For a request that is never answered at a glance.
    pub fn into_pages(self) -> Batches {
        assert!(self.whole.is_none(), "the rows of a glance need their schema");
        let first: BoxFuture<'static, Answer> =
            Box::pin(std::future::ready(Ok(Reply::Page(self.first))));
        let pages = futures::stream::try_unfold(
            (self.remote_task, Some(first)),
            |(mut remote_task, coming)| async move {
                let Some(coming) = coming else { return Ok(None) };
                let page = remote_task.accept(coming.await?)?;
                let RemoteTask { caller, worker, handle, .. } = &remote_task;
                let coming =
                    (!page.last).then(|| caller.node.peers.call(*worker, &Request::Next(*handle)));
                let rows = caller.row_counts.open(page);
                let batches = futures::stream::iter(decode_batches(&rows)?).map(Ok);
                datafusion_common::Result::<_>::Ok(Some((batches, (remote_task, coming))))
            },
        );
        pages.try_flatten().boxed()
    }
}
