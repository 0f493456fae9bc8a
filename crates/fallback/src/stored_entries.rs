//! Reads a slice's entries back from the write-ahead log.

use understudy_host::Disk;
use understudy_placement::{Position, SliceId};

use crate::bad_sectors::read_around_bad_sectors;
use crate::entry::Entry;
use crate::log::{self, FileName};
use crate::node::Node;

/// Reads the entries that follow `after` from one file of the log. They belong to this worker's
/// copy of the slice, or to the record that it stores as a third worker. The result is empty if the
/// log does not continue from `after`.
pub(crate) async fn entries_after(
    node: &Node,
    slice: SliceId,
    after: Position,
    upto: u64,
) -> Vec<Entry> {
    let holders = || node.log.files.with_entry(slice, after.index.saturating_add(1));
    loop {
        let files = holders();
        let entries = read_entries(node, files.clone(), slice, after, upto).await;
        // The entries may have been carried forward, and their file trimmed, during the read.
        if !entries.is_empty() || files == holders() {
            return entries;
        }
    }
}

async fn read_entries(
    node: &Node,
    files: Vec<FileName>,
    slice: SliceId,
    after: Position,
    upto: u64,
) -> Vec<Entry> {
    let disk = node.host.disk.clone();
    // The log may still hold earlier records of the slice, with tails that were overwritten.
    let span = node.third_copies.lock().span(slice).cloned();
    let is_wanted = move |position: Position| {
        position.index <= upto && span.as_ref().is_none_or(|span| span.contains(position))
    };
    let read = move || {
        let mut stretches =
            files.into_iter().map(|file| entries_in(&*disk, file, slice, after, &is_wanted));
        stretches.find(|entries| !entries.is_empty()).unwrap_or_default()
    };
    node.host.compute(read).await
}

fn entries_in(
    disk: &dyn Disk,
    file: FileName,
    wanted: SliceId,
    mut last: Position,
    is_wanted: impl Fn(Position) -> bool,
) -> Vec<Entry> {
    let contents = read_around_bad_sectors(disk, &file.path()).ok().flatten().unwrap_or_default();
    let mut entries = Vec::new();
    // Entries after a batch that cannot be read would not follow on, so the caller sees a gap.
    for (_, record) in log::batches(&contents, file).map_while(|it| it.records().ok()).flatten() {
        let Some((_, found)) = record.entries().filter(|(slice, _)| *slice == wanted) else {
            continue;
        };
        for entry in found {
            if entry.follows(last) && is_wanted(entry.position) {
                last = entry.position;
                entries.push(entry.clone());
            }
        }
    }
    entries
}
