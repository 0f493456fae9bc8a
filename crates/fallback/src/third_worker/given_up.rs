//! A third worker that comes back after a salvage may hold the only record of the commits that were
//! lost. It sets that aside, [as a copy does](crate::files::given_up).

use std::io::ErrorKind;

use understudy_formats::unseal;
use understudy_placement::{Epoch, SliceId};

use super::read_snapshot;
use crate::error::FileError;
use crate::files::sweep::set_aside_path;
use crate::files::transfer;
use crate::log::Lsn;
use crate::machine::slice_of_file;
use crate::node::Node;
use crate::recovery::checkpoint::{Checkpoint, write_aside};
use crate::stored_entries::entries_after;
use crate::third_copy::{StoredSnapshot, is_snapshot_file, stored_path};

/// Sets aside a third worker's record, if a salvage has given up its end. `epoch` is the slice's.
/// It becomes a checkpoint for each file of the log that it is in. Only the first has its snapshot.
pub(super) async fn keep_record(
    node: &Node,
    slice: SliceId,
    epoch: Epoch,
) -> Result<(), FileError> {
    let span = node.third_copies.lock().span(slice).filter(|it| it.ends_before(epoch)).cloned();
    let Some(span) = span else { return Ok(()) };
    if !node.council.is_given_up(slice, span.last()).await? {
        return Ok(());
    }
    let mut files = Vec::from_iter(node.third_copies.lock().files.keys().cloned());
    files.retain(|file| slice_of_file(file) == Some(slice) && !is_snapshot_file(file));
    for file in files {
        link_or_copy(node, stored_path(&file), set_aside_path(&file)).await?;
    }
    let stored = read_snapshot(node, slice).await;
    let mut snapshot = stored.and_then(|it| Some(unseal::<StoredSnapshot>(&it).ok()?.encoded));
    node.log.sync_all().await;
    let mut after = span.after;
    loop {
        let tail = entries_after(node, slice, after, span.last().index).await;
        let last = tail.last().map_or(after, |entry| entry.position);
        if last > after || after == span.after {
            let snapshot = snapshot.take().unwrap_or_default();
            let start = Checkpoint::of_snapshot(slice, after, Lsn::default(), snapshot);
            write_aside(node, slice, last, move || Checkpoint { tail, ..start }).await?;
        }
        if last == after {
            return Ok(());
        }
        after = last;
    }
}

async fn link_or_copy(node: &Node, from: String, to: String) -> Result<(), FileError> {
    let (disk, target) = (node.host.disk.clone(), to.clone());
    let link = move || match disk.link(&from, &target) {
        Err(error) if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists) => {
            disk.read(&from)
        }
        _ => Ok(None),
    };
    let unlinked = node.host.compute(link).await;
    match unlinked.map_err(|error| transfer::disk_error(node, &to, error))? {
        Some(contents) => transfer::write_whole(node, &to, contents).await,
        None => Ok(()),
    }
}
