//! A disk that comes back after a salvage may hold the only copy of the commits that were lost.
//!
//! It must not serve them, so it catches up like any other. But first its state is set aside. Its
//! files get a second name there, which costs no time, and no room until the slice deletes them.
//! The same goes for a record that it stores as a third worker.

use std::io::ErrorKind;

use bytes::Bytes;
use understudy_formats::{Encoded, unseal};
use understudy_placement::{Epoch, Position, SliceId};

use super::sweep::{SET_ASIDE, set_aside_path};
use super::transfer;
use crate::copy::SliceCopy;
use crate::entry::{Body, Entry};
use crate::error::FileError;
use crate::log::{self, FileName, Lsn};
use crate::machine::{FilePath, Machine, MachineError, slice_of_file};
use crate::node::Node;
use crate::recovery::checkpoint::{Checkpoint, CheckpointFile, write_aside};
use crate::stored_entries::entries_after;
use crate::third_copy::{StoredSnapshot, is_snapshot_file, stored_path};
use crate::third_worker::read_snapshot;

/// What a checkpoint, a third worker's snapshot or a file of the log has of the machines.
#[derive(Default)]
pub struct Remains {
    /// As from [`Machine::encode`].
    pub snapshot: Option<Encoded>,
    /// Each is a [`Machine::Entry`], of any slice.
    pub entries: Vec<Encoded>,
}

impl Remains {
    /// `None` if the name, which has no directory, is not that of such a file.
    pub fn of(name: &str, contents: &Bytes) -> Result<Option<Remains>, MachineError> {
        let mut remains = Remains::default();
        if let Some(file) = FileName::parse(name) {
            for batch in log::batches(contents, file) {
                for (_, record) in batch.records()? {
                    remains.add(record.entries().map_or(&[], |(_, entries)| entries));
                }
            }
        } else if name.contains(".snapshot-") {
            remains.snapshot = Some(unseal::<StoredSnapshot>(contents)?.encoded);
        } else if name.ends_with(".checkpoint") || slice_of_file(&format!("{name}/")).is_some() {
            let Checkpoint { snapshot, tail, .. } = unseal::<CheckpointFile>(contents)?.checkpoint;
            remains.snapshot = Some(snapshot).filter(|it| !it.bytes().is_empty());
            remains.add(&tail);
        } else {
            return Ok(None);
        }
        Ok(Some(remains))
    }

    fn add(&mut self, entries: &[Entry]) {
        self.entries.extend(entries.iter().filter_map(|entry| match &entry.body {
            Body::Machine(encoded) => Some(encoded.clone()),
            Body::Noop | Body::Compare => None,
        }));
    }
}

/// Whether the copy, which is about to take the state at `next`, has entries that a salvage lost.
pub(crate) async fn is_given_up<M: Machine>(
    copy: &SliceCopy<M>,
    next: Position,
) -> Result<bool, FileError> {
    let last = copy.state.lock().last;
    // A salvage begins an epoch, so a later state of the same epoch has all of its entries.
    if last == Position::default() || last.epoch == next.epoch && last <= next {
        return Ok(false);
    }
    Ok(copy.node.council.is_given_up(copy.slice.id, last).await?)
}

/// Gives each of the files that the disk has a name among those set aside. The caller syncs that.
pub(crate) async fn link_files<M: Machine>(
    copy: &SliceCopy<M>,
    files: Vec<FilePath>,
) -> Result<(), FileError> {
    let disk = copy.node.host.disk.clone();
    let link = move |file: &FilePath| match disk.link(file, &set_aside_path(file)) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists) => {
            Ok(())
        }
        // Without links, an empty file has the sweep move the file there instead of deleting it.
        Err(_) => disk.create(&set_aside_path(file)).map(drop),
        linked => linked,
    };
    let linked = copy.node.host.compute(move || files.iter().try_for_each(link)).await;
    linked.map_err(|error| transfer::disk_error(&copy.node, SET_ASIDE, error))
}

/// Sets aside a third worker's record, if a salvage has given up its end. `epoch` is the slice's.
/// It becomes a checkpoint for each file of the log that it is in. Only the first has its snapshot.
pub(crate) async fn keep_record(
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
