//! Replies that are too long for one message, as the snapshot of a large slice is.
//!
//! Nearly every [`Reply`] of the `Transfer` service is whole. A long one waits in the sender's
//! memory, and the asker fetches it piece by piece. On a slow link a piece may take any time to
//! arrive, so meanwhile the asker keeps saying that it still wants the rest.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use understudy_host::{Host, NetworkError, Service};
use understudy_placement::{SliceId, WorkerId};

use crate::messages::{Reply, Request};
use crate::node::Node;

const PIECE_BYTES: usize = 4 << 20;
/// A long reply is dropped once its asker has been silent for this long.
const PATIENCE: Duration = Duration::from_secs(10);
const REMINDER_PERIOD: Duration = Duration::from_secs(1);

/// The long replies by their random names, each with the time at which it will be dropped.
pub type LongReplies = Arc<Mutex<BTreeMap<u64, (Bytes, Instant)>>>;

impl Node {
    /// Gives a short reply as it is. A long one is kept, and only announced.
    pub fn offer_reply(&self, bytes: Bytes) -> Reply {
        if bytes.len() <= PIECE_BYTES {
            return Reply::Whole(bytes);
        }
        let (name, length, replies) = (self.host.random(), bytes.len(), self.long_replies.clone());
        replies.lock().insert(name, (bytes, Instant::now() + PATIENCE));
        self.host.spawn(async move {
            let deadline = || Some(replies.lock().get(&name)?.1).filter(|it| *it > Instant::now());
            while let Some(deadline) = deadline() {
                sleep_until(deadline).await;
            }
            replies.lock().remove(&name);
        });
        Reply::Long { name, length }
    }

    /// Notes that a long reply is still wanted, and gives its piece at `offset`, if any is named.
    pub fn piece_of_reply(&self, name: u64, offset: Option<usize>) -> Option<Bytes> {
        let mut replies = self.long_replies.lock();
        let (bytes, deadline) = replies.get_mut(&name)?;
        *deadline = Instant::now() + PATIENCE;
        let Some(offset) = offset.filter(|it| *it < bytes.len()) else { return Some(Bytes::new()) };
        let piece = bytes.slice(offset..bytes.len().min(offset + PIECE_BYTES));
        if offset + piece.len() == bytes.len() {
            replies.remove(&name);
        }
        Some(piece)
    }
}

/// Sends a request to the `Transfer` service, and gives the whole of its reply.
pub async fn fetch_reply(
    host: &Host,
    worker: WorkerId,
    slice: SliceId,
    request: Request,
) -> Result<Bytes, NetworkError> {
    let call = |request| host.call::<_, Reply>(worker.into(), Service::Transfer, &(slice, request));
    let (name, length) = match call(request).await? {
        Reply::Whole(bytes) => return Ok(bytes),
        Reply::Long { name, length } => (name, length),
    };
    let fetch = async {
        let (mut whole, garbled) = (Vec::new(), || NetworkError::Garbled(worker.into()));
        whole.try_reserve_exact(length).map_err(|_| garbled())?;
        while whole.len() < length {
            match call(Request::Piece { name, offset: Some(whole.len()) }).await? {
                Reply::Whole(piece) if !piece.is_empty() => whole.extend_from_slice(&piece),
                _ => return Err(garbled()),
            }
        }
        Ok(whole.into())
    };
    let remind = async {
        loop {
            sleep(REMINDER_PERIOD).await;
            // Its answer may be queued behind a piece.
            _ = timeout(REMINDER_PERIOD, call(Request::Piece { name, offset: None })).await;
        }
    };
    tokio::select! {
        biased;
        whole = fetch => whole,
        never = remind => never,
    }
}
