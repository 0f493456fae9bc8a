//! The reading end of a stream of pages.

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt};
use understudy_placement::WorkerId;

use super::{Answer, Page, QueryId, Reply, Request, Tally, Ticket, decode_batches};
use crate::failure::Failure;
use crate::node::Node;
use crate::operators::Batches;

/// One node's means of calling workers on behalf of one query.
#[derive(Clone)]
pub(crate) struct Line {
    pub node: Arc<Node>,
    pub query: QueryId,
    pub tally: Arc<Tally>,
}

/// Work that a worker keeps for us, and stops when this is dropped.
pub(crate) struct Claim {
    line: Line,
    worker: WorkerId,
    ticket: Ticket,
    finished: bool,
}

/// A stream whose first page has arrived, and of which nothing has been used: it can still be given up for another.
pub(crate) struct Cursor {
    claim: Claim,
    first: Page,
}

impl Line {
    pub async fn claim(
        &self,
        worker: WorkerId,
        request: impl FnOnce(Ticket) -> Request,
    ) -> Result<(Claim, Reply), Failure> {
        let ticket = Ticket { query: self.query, number: self.node.host.random() };
        let claim = Claim { line: self.clone(), worker, ticket, finished: false };
        let answer = self.node.peers.call(worker, &request(ticket));
        Ok((claim, answer.await?))
    }

    pub async fn open(
        &self,
        worker: WorkerId,
        request: impl FnOnce(Ticket) -> Request,
    ) -> Result<Cursor, Failure> {
        let (mut claim, reply) = self.claim(worker, request).await?;
        let first = claim.accept(reply)?;
        Ok(Cursor { claim, first })
    }
}

impl Claim {
    fn accept(&mut self, reply: Reply) -> Result<Page, Failure> {
        let Reply::Page(page) = reply else {
            return Err(Failure::internal(format!("{} sent something other than rows", self.worker)));
        };
        self.finished = page.last;
        Ok(page)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if !self.finished {
            self.line.node.peers.tell(self.worker, &Request::Close(self.ticket));
        }
    }
}

impl Cursor {
    /// Each page is asked for as soon as the one before it is taken up.
    pub fn into_batches(self) -> Batches {
        let first: BoxFuture<'static, Answer> = Box::pin(std::future::ready(Ok(Reply::Page(self.first))));
        let pages =
            futures::stream::try_unfold((self.claim, Some(first)), |(mut claim, coming)| async move {
                let Some(coming) = coming else { return Ok(None) };
                let page = claim.accept(coming.await?)?;
                let Claim { line, worker, ticket, .. } = &claim;
                let coming = (!page.last).then(|| line.node.peers.call(*worker, &Request::Next(*ticket)));
                line.tally.add(page.counts);
                let batches = futures::stream::iter(decode_batches(&page.batches)?).map(Ok);
                datafusion::common::Result::<_>::Ok(Some((batches, (claim, coming))))
            });
        pages.try_flatten().boxed()
    }
}
