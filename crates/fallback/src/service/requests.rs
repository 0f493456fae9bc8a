//! Answers the `Transfer` service.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use understudy_host::codec::{decode, encode};
use understudy_host::{Bug, Service};
use understudy_placement::{NodeId, Roles, SliceId};

use crate::catch_up::backlog;
use crate::copy::local::LocalCopies;
use crate::failover::drain;
use crate::files::{compare, repair, transfer};
use crate::last_copy::{claim, equalize};
use crate::machine::{FilePath, Machine, Role};
use crate::messages::Request;
use crate::node::health::Fault;
use crate::stored_entries::entries_after;
use crate::third_copy::stored_path;
use crate::third_worker;

pub(crate) fn serve_requests<M: Machine>(local: &LocalCopies<M>) {
    let (host, local) = (&local.node.host, local.clone());
    let handler = move |caller, request| {
        let (node, reply) = (local.node.clone(), answer(local.clone(), caller, request));
        async move { Some(encode(&node.offer_reply(reply.await?))) }.boxed()
    };
    host.network.serve(Service::Transfer, Arc::new(handler));
}

async fn answer<M: Machine>(
    local: LocalCopies<M>,
    caller: NodeId,
    request: Bytes,
) -> Option<Bytes> {
    let (slice, request): (SliceId, Request) = decode(&request).ok()?;
    let copy = local.copy(slice);
    if let Some(copy) = copy.filter(|copy| caller == copy.peer.into()) {
        copy.note_request_of_peer(&request);
    }
    Some(match request {
        Request::Fence(roles) => encode(&fence(&local, slice, roles)),
        Request::ThirdCopy => {
            let span = local.node.third_copies.lock().span(slice).cloned();
            local.node.log.sync_all().await;
            encode(&span)
        }
        Request::Stored(mut files) => {
            match copy {
                Some(copy) => files.retain(|file| transfer::may_have(copy, file)),
                None => files = third_worker::stored_among(&local.node, files).await,
            }
            encode(&files)
        }
        Request::Store { survivor, epoch, files } => {
            encode(&third_worker::store_files(&local, slice, survivor, epoch, files).await)
        }
        Request::Retained { epoch, files } => {
            encode(&backlog::retained_files(copy?, epoch, files).await)
        }
        Request::Snapshot { epoch } => encode(&backlog::record_snapshot(copy?, epoch).await),
        Request::StoredSnapshot => encode(&third_worker::read_snapshot(&local.node, slice).await),
        Request::AskPeer { from, roles } => encode(&claim::report_log(copy?, from, roles)),
        Request::Equalize { from, roles, upto } => {
            encode(&equalize::equalize_with(copy?, from, roles, upto).await)
        }
        Request::Join { from, last, claimed_in } => {
            encode(&backlog::admit(copy?, from, last, claimed_in).await)
        }
        Request::Replay { after, upto } => {
            encode(&entries_after(&local.node, slice, after, upto).await)
        }
        Request::Report { session, ready } => encode(&backlog::take_report(copy?, session, ready)),
        Request::Sizes(files) => encode(&transfer::file_sizes(copy?, files).await),
        Request::Checksum(file) if copy?.is_complete(&file) => {
            encode(&transfer::checksum(copy?, file).await)
        }
        Request::Checksum(_) => encode(&None::<u32>),
        Request::Read { file, offset, bad_sectors } => {
            let path = match copy {
                Some(copy) => transfer::owns(copy, &file).then_some(file),
                None => local
                    .node
                    .third_copies
                    .lock()
                    .files
                    .contains_key(&file)
                    .then(|| stored_path(&file)),
            };
            encode(&transfer::read_chunk(&local.node, path, offset, bad_sectors).await)
        }
        Request::Pull(files) => encode(&transfer::pull(copy?, files).await),
        Request::Piece { name, offset } => local.node.piece_of_reply(name, offset)?,
        Request::HasRoom(bytes) => encode(&local.node.admits_large_write(bytes)),
        Request::DiskSpace => encode(&local.node.measure_disk()),
        Request::NamedFiles if *copy?.role.borrow() == Role::Acting => {
            encode(&transfer::sizes_by_name(copy?, transfer::named_files(copy?)).await)
        }
        Request::NamedFiles => encode(&BTreeMap::<FilePath, u64>::new()),
        Request::UncommittedFiles { upto } => {
            encode(&transfer::sizes_by_name(copy?, backlog::uncommitted_files(copy?, upto)?).await)
        }
        Request::Defect(file) => encode(&repair::defect_of(copy?, file).await),
        Request::CurrentFiles(incarnation) => {
            let is_current =
                incarnation == local.node.me.incarnation && *copy?.role.borrow() != Role::Stale;
            encode(&copy.filter(|_| is_current).map(|copy| transfer::named_files(copy)))
        }
        Request::Lacks(file) => encode(&repair::lacks(copy?, &file).await),
        Request::Give { file, offset, chunk } => {
            encode(&repair::take_given(copy?, &file, offset, chunk).await)
        }
        Request::IsRecordRelieved => encode(&drain::is_record_relieved(copy?, caller)),
        Request::IsActing => encode(&(*copy?.role.borrow() == Role::Acting)),
        Request::Digest(position) => encode(&compare::digest_saved(copy?, position).await),
    })
}

/// Refuses the survivor for the rest of its epoch, so that the record is complete, but only if the
/// survivor seems lost from here too. `None` if this worker has yet to find out.
fn fence<M: Machine>(local: &LocalCopies<M>, slice: SliceId, roles: Roles) -> Option<bool> {
    local.node.watch(roles.acting.worker);
    local.node.heard_of(roles.acting);
    let is_lost = local.node.health.borrow().fault(roles.acting).is_some_and(Fault::stops_commits);
    if is_lost && !local.node.host.planted(Bug::SkipFence) {
        let copies = &mut *local.node.third_copies.lock();
        let fenced = copies.fenced.entry(slice).or_default();
        *fenced = roles.epoch.max(*fenced);
    }
    (is_lost || local.node.health.borrow().has_answered(roles.acting.worker)).then_some(is_lost)
}
