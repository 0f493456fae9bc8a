//! The reading end of a stream of pages.

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt};
use understudy_placement::WorkerId;

use crate::batches::Batches;
use crate::failure::Failure;
use crate::node::Node;
use crate::transport::{
    Answer, Page, QueryId, Reply, Request, RowCounts, TaskHandle, decode_batches,
};

/// One node's means of calling workers on behalf of one query.
#[derive(Clone)]
pub(crate) struct Caller {
    pub node: Arc<Node>,
    pub query: QueryId,
    pub row_counts: Arc<RowCounts>,
}

/// A task that a worker runs for us. Dropping this closes its handle, which stops the task.
pub(crate) struct RemoteTask {
    caller: Caller,
    worker: WorkerId,
    handle: TaskHandle,
    finished: bool,
}

/// A stream whose first page has arrived, and of which nothing has been used: it can still be given
/// up for another.
pub(crate) struct Cursor {
    remote_task: RemoteTask,
    first: Page,
}

impl Caller {
    /// Sends a request under a new handle, and waits for the reply.
    pub async fn start_task(
        &self,
        worker: WorkerId,
        request: impl FnOnce(TaskHandle) -> Request,
    ) -> Result<(RemoteTask, Reply), Failure> {
        let handle = TaskHandle { query: self.query, number: self.node.host.random() };
        let remote_task = RemoteTask { caller: self.clone(), worker, handle, finished: false };
        let answer = self.node.peers.call(worker, &request(handle));
        Ok((remote_task, answer.await?))
    }

    /// Starts a task, and waits for its first page.
    pub async fn open(
        &self,
        worker: WorkerId,
        request: impl FnOnce(TaskHandle) -> Request,
    ) -> Result<Cursor, Failure> {
        let (mut remote_task, reply) = self.start_task(worker, request).await?;
        let first = remote_task.accept(reply)?;
        Ok(Cursor { remote_task, first })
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
    pub fn into_batches(self) -> Batches {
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
                caller.row_counts.add(page.counts);
                caller.row_counts.add_processor_time(page.processor_time);
                page.steps.into_iter().for_each(|(step, it)| caller.row_counts.add_step(step, it));
                let batches = futures::stream::iter(decode_batches(&page.batches)?).map(Ok);
                datafusion::common::Result::<_>::Ok(Some((batches, (remote_task, coming))))
            },
        );
        pages.try_flatten().boxed()
    }
}
