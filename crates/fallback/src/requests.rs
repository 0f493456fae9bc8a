//! Answers the `Transfer` service.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use understudy_host::Service;
use understudy_host::codec::{decode, encode};
use understudy_placement::{Epoch, Incarnation, Roles, SliceId, Witness};

use crate::health::Fault;
use crate::messages::{Request, WitnessLogReport};
use crate::third_copy::stored_path;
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
            Request::AskWitness { epoch, appointed } => encode(&self.report_log(slice, epoch, appointed)),
            Request::Fence(roles) => encode(&self.fence(slice, roles)),
            Request::ThirdCopy => {
                let span = self.node.third_copies.lock().span(slice).cloned();
                self.node.log.sync_all().await;
                encode(&span)
            }
            Request::Stored(mut files) => {
                let copies = self.node.third_copies.lock();
                files.retain(|file| copies.files.contains_key(file));
                encode(&files)
            }
            Request::Store { survivor, epoch, files } => {
                encode(&self.store_files(slice, survivor, epoch, files).await)
            }
            Request::Retained { epoch, files } => encode(&copy?.retained(epoch, files).await),
            Request::AskPeer { from, roles } => encode(&copy?.report_log(from, roles)),
            Request::Equalize { from, roles, upto } => encode(&copy?.equalize_with(from, roles, upto).await),
            Request::Join { from, last } => encode(&copy?.admit(from, last).await),
            Request::Replay { after, upto } => encode(&self.node.missed_changes(slice, after, upto).await),
            Request::Report { session, ready } => encode(&copy?.take_report(session, ready)),
            Request::Sizes(files) => encode(&copy?.sizes(files).await),
            Request::Checksum(file) if copy?.is_complete(&file) => encode(&copy?.checksum(file).await),
            Request::Checksum(_) => encode(&None::<u32>),
            Request::Read { file, offset } => {
                let path = match copy {
                    Some(copy) => copy.is_complete(&file).then_some(file),
                    None => {
                        self.node.third_copies.lock().files.contains_key(&file).then(|| stored_path(&file))
                    }
                };
                encode(&self.node.read_chunk(path, offset).await)
            }
            Request::Pull(files) => encode(&copy?.pull(files).await),
            Request::HasRoom(bytes) => encode(&self.node.has_room_for(bytes)),
            Request::DiskSpace => encode(&self.node.report_disk()),
            Request::Digest(position) => encode(&copy?.digest_saved(position).await),
        })
    }

    fn report_log(&self, slice: SliceId, epoch: Epoch, appointed: Incarnation) -> WitnessLogReport {
        let mut witness_state = self.node.witness_state.lock();
        WitnessLogReport {
            log: witness_state.report_log(slice, epoch),
            vouched: witness_state.vouches_as_witness(slice, appointed),
            has_restarted: appointed != self.node.me.incarnation,
        }
    }

    /// Testimony ends the survivor's epoch, so it is given only if the survivor seems lost from
    /// here too.
    fn fence(&self, slice: SliceId, roles: Roles) -> Option<WitnessLogReport> {
        let Witness::Worker(appointed) = roles.witness else { return None };
        self.node.watch(roles.acting.worker);
        self.node.heard_of(roles.acting);
        let is_lost = self.node.health.borrow().fault(roles.acting).is_some_and(Fault::stops_commits);
        is_lost.then(|| self.report_log(slice, roles.epoch, appointed.incarnation))
    }
}
