//! Log truncation: removes the uncommitted tail of a deposed primary's log.
//!
//! A machine cannot undo an entry, so it is rebuilt from its checkpoint and the entries before the
//! tail. That is why a checkpoint's snapshot holds only entries that can never be overwritten. A
//! copy that can reach the acting primary takes a snapshot from it instead. Truncation is for a
//! copy that has only a third worker's record to go by.

use understudy_formats::Encoded;
use understudy_host::{Disk, probe};
use understudy_placement::{Position, SliceId};

use crate::copy::SliceCopy;
use crate::log::FileName;
use crate::machine::Machine;
use crate::recovery::checkpoint::{self, Checkpoint};

/// Drops this stale copy's entries after `keep`. Returns `None` if it cannot, and then nothing has
/// changed.
pub(crate) async fn truncate<M: Machine>(copy: &SliceCopy<M>, keep: Position) -> Option<()> {
    let (node, slice) = (&copy.node, copy.slice.id);
    node.log.sync_all().await;
    let (machine, encoded, position) = {
        // No checkpoint is written meanwhile, so the log files that this one needs are not
        // trimmed.
        let _checkpointed = copy.checkpointed.lock().await;
        let (disk, context) = (node.host.disk.clone(), copy.context.clone());
        let files = node.log.files.with_entries_after(slice, 0);
        node.host.compute(move || rebuild::<M>(&*disk, &context, slice, &files, keep)).await?
    };
    assert!(position <= keep, "the rebuilt machine still has part of the tail");
    checkpoint::install(copy, machine, encoded, position).await.ok()?;
    probe!("a diverged tail is truncated");
    tracing::info!(%slice, ?position, "dropped the entries that a later primary overwrote");
    Some(())
}

/// The machine just before its first entry past `keep`, with its encoding and its position. Returns
/// `None` if the checkpoint is past `keep` already, or if damage ends the replay early.
fn rebuild<M: Machine>(
    disk: &dyn Disk,
    context: &M::Context,
    slice: SliceId,
    files: &[FileName],
    keep: Position,
) -> Option<(M, Encoded, Position)> {
    let is_kept = |position: Position| position.epoch <= keep.epoch && position.index <= keep.index;
    let mut checkpoint = Checkpoint::read_with_log::<M>(disk, context, slice, files, |_| true)
        .filter(|checkpoint| is_kept(checkpoint.position))?;
    let kept = checkpoint.tail.iter().position(|entry| !is_kept(entry.position))?;
    checkpoint.tail.truncate(kept);
    let (machine, last) = checkpoint.restore::<M>(context).ok()?;
    let encoded = M::encode(machine.snapshot());
    Some((machine, encoded, last))
}
