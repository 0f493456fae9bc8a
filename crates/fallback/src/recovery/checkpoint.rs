//! Checkpoints: a slice's whole state in one file, so that the log before it can be trimmed.
//!
//! A checkpoint says which records of the write-ahead log it covers, and not which entries. So a
//! checkpoint that is made from the other copy's snapshot also cancels any diverged entries that
//! this copy had logged.
//!
//! A checkpoint holds only *permanent* entries, which no later primary will overwrite. That lets
//! `truncation` rebuild the machine without a diverged tail. The rule is waived only when waiting
//! would let the log outgrow its budget.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use understudy_host::codec;
use understudy_placement::{Position, SliceId};

use crate::copy::SliceCopy;
use crate::durable::Durably;
use crate::error::FileError;
use crate::files::transfer;
use crate::log::Lsn;
use crate::machine::{Machine, Role};

pub const DIRECTORY: &str = "checkpoints";
/// A checkpoint is synced in pieces of this size, so that no commit has to wait for the device to
/// write the whole file.
const PIECE_BYTES: usize = 2 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Serialize, Deserialize)]
pub struct Checkpoint {
    pub slice: SliceId,
    pub position: Position,
    /// Recovery replays the slice's records from this one on.
    pub replay_from: Lsn,
    pub snapshot: Bytes,
}

pub fn path_of(slice: SliceId) -> String {
    format!("{DIRECTORY}/{slice}")
}

/// Writes a checkpoint. Returns false if it was put off because the last entries may yet be
/// overwritten, which never happens with `force`.
pub(crate) async fn checkpoint<M: Machine>(
    copy: &SliceCopy<M>,
    force: bool,
) -> Result<bool, FileError> {
    let mut checkpointed = copy.checkpointed.lock().await;
    let (snapshot, position, replay_from) = {
        let state = copy.state.lock();
        (state.machine.snapshot(), state.last, copy.node.log.next_lsn())
    };
    if !force && !becomes_permanent(copy, position).await {
        return Ok(false);
    }
    write_checkpoint(copy, position, replay_from, move || M::encode(snapshot)).await?;
    *checkpointed = replay_from;
    Ok(true)
}

/// Waits a short time for `position` to become permanent. Even on an idle slice, the standby hears
/// of that within a tick.
async fn becomes_permanent<M: Machine>(copy: &SliceCopy<M>, position: Position) -> bool {
    let deadline = Instant::now() + copy.node.settings.heartbeat_timeout;
    loop {
        {
            let state = copy.state.lock();
            let may_hear = state.role != Role::Stale || state.following.is_some();
            if state.permanent >= position.index || !may_hear || Instant::now() > deadline {
                return state.permanent >= position.index;
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Replaces a stale copy's state, first on disk and then in memory. The caller must ensure that
/// nothing is logged for the slice meanwhile.
pub(crate) async fn install<M: Machine>(
    copy: &SliceCopy<M>,
    machine: M,
    encoded: Bytes,
    position: Position,
) -> Result<(), FileError> {
    let mut checkpointed = copy.checkpointed.lock().await;
    let replay_from = copy.node.log.next_lsn();
    write_checkpoint(copy, position, replay_from, move || encoded).await?;
    *checkpointed = replay_from;
    let replaced = {
        let mut state = copy.state.lock();
        copy.files.lock().clear_marks();
        state.missed.clear(position, &copy.node.missed_change_budget);
        state.install(machine, position)
    };
    copy.node.host.compute(move || drop(replaced)).await;
    Ok(())
}

async fn write_checkpoint<M: Machine>(
    copy: &SliceCopy<M>,
    position: Position,
    replay_from: Lsn,
    encode: impl FnOnce() -> Bytes + Send + 'static,
) -> Result<(), FileError> {
    let (host, slice) = (&copy.node.host, copy.slice.id);
    let seal =
        move || codec::seal(&Checkpoint { slice, position, replay_from, snapshot: encode() });
    let sealed = host.compute(seal).await;
    let path = path_of(slice);
    let partial = format!("{path}.partial");
    let written = async {
        let file = host.disk.create(&partial)?;
        for offset in (0..sealed.len()).step_by(PIECE_BYTES) {
            let piece = sealed.slice(offset..sealed.len().min(offset + PIECE_BYTES));
            host.durably(file.write_and_sync(offset as u64, piece)).await?;
        }
        host.disk.rename(&partial, &path)
    };
    written.await.map_err(|error: io::Error| {
        _ = host.disk.remove(&partial);
        transfer::disk_error(&copy.node, &path, error)
    })?;
    // The old checkpoint is gone, so any failure here halts the worker, even a full disk.
    match host.disk.sync_directory(DIRECTORY).await {
        Ok(()) => Ok(()),
        Err(error) => host.halt(format!("cannot sync {path}: {error}")).await,
    }
}
