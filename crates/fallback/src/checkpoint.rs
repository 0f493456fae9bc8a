//! Checkpoints: a slice's whole state in one file, so that the log before it can go.
//!
//! A checkpoint says which records of the physical log it covers, rather than which entries. So when it comes
//! from the other copy, it also voids whatever this copy had logged that went another way. It may hold entries
//! that do not count yet: like a log that does, it is then replaced when its copy returns.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use understudy_host::codec;
use understudy_placement::{Position, SliceId};

use crate::durable::Durably;
use crate::log::Serial;
use crate::{FileError, Machine, SliceCopy};

pub const DIRECTORY: &str = "checkpoints";

/// Synced in pieces, so that no commit waits for the device behind the whole file.
const PIECE_BYTES: usize = 2 << 20;

#[derive(Serialize, Deserialize)]
pub struct Checkpoint {
    pub slice: SliceId,
    pub position: Position,
    /// Recovery replays the slice's records from this one on.
    pub replay_from: Serial,
    pub snapshot: Bytes,
}

pub fn path_of(slice: SliceId) -> String {
    format!("{DIRECTORY}/{slice}")
}

impl<M: Machine> SliceCopy<M> {
    pub(crate) async fn checkpoint(&self) -> Result<(), FileError> {
        let mut checkpointed = self.checkpointed.lock().await;
        let (snapshot, position, replay_from) = {
            let state = self.state.lock();
            (state.machine.snapshot(), state.last, self.node.log.next_serial())
        };
        self.write_checkpoint(position, replay_from, move || M::encode(snapshot)).await?;
        *checkpointed = replay_from;
        Ok(())
    }

    /// Replaces this stale copy with the other's snapshot, on disk first. Nothing is logged for it meanwhile.
    pub(crate) async fn install(
        &self,
        machine: M,
        encoded: Bytes,
        position: Position,
    ) -> Result<(), FileError> {
        let mut checkpointed = self.checkpointed.lock().await;
        let replay_from = self.node.log.next_serial();
        self.write_checkpoint(position, replay_from, move || encoded).await?;
        *checkpointed = replay_from;
        let replaced = {
            let mut state = self.state.lock();
            self.files.lock().reprieve();
            state.install(machine, position)
        };
        self.node.host.compute(move || drop(replaced)).await;
        Ok(())
    }

    async fn write_checkpoint(
        &self,
        position: Position,
        replay_from: Serial,
        encode: impl FnOnce() -> Bytes + Send + 'static,
    ) -> Result<(), FileError> {
        let (host, slice) = (&self.node.host, self.slice.id);
        let seal = move || codec::seal(&Checkpoint { slice, position, replay_from, snapshot: encode() });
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
            self.disk_error(&path, error)
        })?;
        // There is no going back to the old checkpoint, so not even a full disk can be lived with here.
        match host.disk.sync_directory(DIRECTORY).await {
            Ok(()) => Ok(()),
            Err(error) => host.halt(format!("cannot sync {path}: {error}")).await,
        }
    }
}
