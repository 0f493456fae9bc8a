//! Replies that are too long for one message, as the snapshot of a large slice is.
//!
//! Every reply of the `Transfer` service is a [`Piece`], which is nearly always the whole of it.
//! The rest of a long one waits in the sender's memory, and the asker fetches it piece by piece.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::sleep;
use understudy_host::{NetworkError, Service};
use understudy_placement::{SliceId, WorkerId};

use crate::messages::{Piece, Request};
use crate::node::Node;

const PIECE_BYTES: usize = 4 << 20;
/// The rest of a reply is dropped if nobody has asked for its next piece by then.
const PATIENCE: Duration = Duration::from_secs(10);

/// What is still to be fetched. Each remainder has a random name that is good for one request, so
/// no piece can be skipped, repeated, or taken from another reply.
pub type Remainders = Arc<Mutex<BTreeMap<u64, Bytes>>>;

impl Node {
    /// Cuts the first piece off a reply, or off its remainder, and keeps the rest.
    pub fn first_piece(&self, mut bytes: Bytes) -> Piece {
        if bytes.len() <= PIECE_BYTES {
            return Piece { bytes, rest: None };
        }
        let (name, remainders) = (self.host.random(), self.remainders.clone());
        remainders.lock().insert(name, bytes.split_off(PIECE_BYTES));
        self.host.spawn(async move {
            sleep(PATIENCE).await;
            remainders.lock().remove(&name);
        });
        Piece { bytes, rest: Some(name) }
    }

    pub(super) async fn fetch_reply(
        &self,
        worker: WorkerId,
        slice: SliceId,
        request: Request,
    ) -> Result<Bytes, NetworkError> {
        let call = |request| {
            self.host.call::<_, Piece>(worker.into(), Service::Transfer, &(slice, request))
        };
        let Piece { bytes, mut rest } = call(request).await?;
        if rest.is_none() {
            return Ok(bytes);
        }
        let mut pieces = vec![bytes];
        while let Some(name) = rest {
            let piece = call(Request::Remainder(name)).await?;
            pieces.push(piece.bytes);
            rest = piece.rest;
        }
        Ok(self.host.compute(move || pieces.concat().into()).await)
    }
}
