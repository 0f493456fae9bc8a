//! Late admission, for a query that was taken for short and proves to need much memory here.
//!
//! It takes a slot while it is still small, and keeps that until it next gives rows. A query that
//! must [run alone](understudy_dispatch::MemoryMode::Exclusive) can so wait for it, and hold back
//! the next of its kind.

use std::sync::Arc;
use std::task::Poll;

use futures::future::poll_fn;
use futures::{StreamExt, stream};
use understudy_budget::{Budget, limit_bytes};
use understudy_dispatch::Batches;

use super::Attempt;

/// A query has grown once it holds this fraction of the gateway's memory.
const GROWN_SHARE: usize = 64;

impl Attempt {
    pub(super) fn admitted_if_it_grows(&self, batches: Batches) -> Batches {
        let most = limit_bytes().map_or(usize::MAX, |bytes| bytes / GROWN_SHARE);
        // One that is large already would be in the way while it waited.
        let watched = Budget::current().filter(|budget| budget.bytes() < most);
        let watched = watched.map(|it| (it, Arc::clone(&self.gateway), self.queueing.clone()));
        let batches =
            stream::unfold((batches, watched), move |(mut batches, watched)| async move {
                let Some((budget, gateway, queueing)) = &watched else {
                    return Some((batches.next().await?, (batches, None)));
                };
                let while_small = poll_fn(|context| match budget.bytes() < most {
                    true => batches.poll_next_unpin(context).map(Some),
                    false => Poll::Ready(None),
                });
                if let Some(next) = while_small.await {
                    return Some((next?, (batches, watched)));
                }
                let _slot = gateway.admission.enter_as_grown(queueing).await;
                Some((batches.next().await?, (batches, None)))
            });
        batches.fuse().boxed()
    }
}
