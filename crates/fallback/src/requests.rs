//! Answers the `Transfer` service.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use understudy_host::Service;
use understudy_host::codec::{decode, encode};
use understudy_placement::SliceId;

use crate::messages::{Request, WitnessTestimony};
use crate::{Fallback, Machine};

impl<M: Machine> Fallback<M> {
    pub(crate) fn serve_requests(&self) {
        let fallback = self.clone();
        let handler = move |_, request| fallback.clone().answer(request).boxed();
        self.node.host.network.serve(Service::Transfer, Arc::new(handler));
    }

    async fn answer(self, request: Bytes) -> Option<Bytes> {
        let (slice, request): (SliceId, Request) = decode(&request).ok()?;
        let copy = self.copy(slice);
        Some(match request {
            Request::AskWitness { epoch, appointed } => {
                let mut book = self.node.book.lock();
                encode(&WitnessTestimony {
                    page: book.testify(slice, epoch),
                    vouched: book.vouches_as_witness(slice, appointed),
                })
            }
            Request::AskPeer { from, roles } => encode(&copy?.testify(from, roles)),
            Request::Level { from, roles, upto } => encode(&copy?.level_with(from, roles, upto).await),
            Request::Join { from, last } => encode(&copy?.admit(from, last).await),
            Request::Replay { after, upto } => encode(&copy?.missed_changes(after, upto).await),
            Request::Report { session, ready } => encode(&copy?.take_report(session, ready)),
            Request::Sizes(files) => encode(&copy?.sizes(files).await),
            Request::Checksum(file) if copy?.is_whole(&file) => encode(&copy?.checksum(file).await),
            Request::Checksum(_) => encode(&None::<u32>),
            Request::Read { file, offset } => encode(&copy?.read_chunk(file, offset).await),
            Request::Pull(files) => encode(&copy?.pull(files).await),
            Request::HasRoom(bytes) => encode(&self.node.has_room_for(bytes)),
            Request::Digest(position) => encode(&copy?.digest_kept(position).await),
        })
    }
}
