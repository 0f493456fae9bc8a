//! Checkpoints: a slice's whole state in one file, so that the log before it can be trimmed.
//!
//! A checkpoint says which records of the write-ahead log it covers, and not which entries. So a
//! checkpoint that is made from the other copy's snapshot also cancels any diverged entries that
//! this copy had logged.
//!
//! A checkpoint's snapshot holds only *permanent* entries, which no later primary will overwrite.
//! That lets `truncation` rebuild the machine without a diverged tail. When waiting for that would
//! let the log outgrow its budget, the old snapshot stays, and the entries since then move from the
//! log into the checkpoint.

use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use understudy_formats::{Encoded, seal, unseal};
use understudy_host::{Disk, SystemId, probe};
use understudy_placement::{Position, SliceId};

use crate::copy::SliceCopy;
use crate::durable::Durably;
use crate::entry::Entry;
use crate::error::FileError;
use crate::files::sweep::SET_ASIDE;
use crate::files::{given_up, transfer};
use crate::log::{self, FileName, Lsn, Record};
use crate::machine::{Machine, MachineError, Role};
use crate::missed_changes::MissedChanges;
use crate::node::Node;
use crate::settings::QUIET_TICKS;

pub const DIRECTORY: &str = "checkpoints";
/// A checkpoint is synced in pieces of this size, so that no commit has to wait for the device to
/// write the whole file.
const PIECE_BYTES: usize = 2 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A checkpoint's tail may be this much longer than two logs, which leaves room for all that a
/// deposed primary wrote. A longer one came from a third worker's record that has had time to get a
/// snapshot, with which the copy can do without truncating.
const TAIL_ALLOWANCE_BYTES: u64 = 64 << 20;

#[derive(Serialize, Deserialize)]
pub struct Checkpoint {
    pub slice: SliceId,
    pub position: Position,
    /// Recovery replays the slice's records from this one on.
    pub replay_from: Lsn,
    pub snapshot: Encoded,
    /// The entries after the snapshot's `position` and before `replay_from`.
    pub tail: Vec<Entry>,
    /// How far the peer has the log. The entries that say so too may all have been trimmed.
    pub missed: MissedChanges,
}

/// The contents of a checkpoint's file.
#[derive(Serialize, Deserialize)]
pub struct CheckpointFile {
    pub checkpoint: Checkpoint,
    /// The system that wrote it.
    pub system: Option<SystemId>,
}

impl Checkpoint {
    /// The machine with the whole tail applied, and its position.
    pub fn restore<M: Machine>(&self, context: &M::Context) -> Result<(M, Position), MachineError> {
        let mut machine = M::restore(context, self.slice, self.snapshot.clone())?;
        self.tail.iter().try_for_each(|entry| entry.apply_to(&mut machine))?;
        Ok((machine, self.last()))
    }

    pub fn last(&self) -> Position {
        self.tail.last().map_or(self.position, |entry| entry.position)
    }

    /// The slice's checkpoint, with the entries of the log `files` added to its tail, as far as
    /// they are `wanted`. Returns `None` if something cannot be read.
    pub fn read_with_log<M: Machine>(
        disk: &dyn Disk,
        context: &M::Context,
        slice: SliceId,
        files: &[FileName],
        wanted: impl Fn(Lsn) -> bool,
    ) -> Option<Checkpoint> {
        let mut checkpoint = match disk.read(&path_of(slice)).ok()? {
            Some(sealed) => unseal::<CheckpointFile>(&sealed).ok()?.checkpoint,
            None => {
                let empty = M::encode(M::new(context, slice).snapshot());
                Checkpoint::of_snapshot(slice, Position::default(), Lsn::default(), empty)
            }
        };
        for &file in files {
            let contents = disk.read(&file.path()).ok()?.unwrap_or_default();
            for batch in log::batches(&contents, file) {
                for (lsn, record) in batch.records().ok()? {
                    if let Record::Entry { slice: written, entry, .. } = record
                        && written == slice
                        && lsn >= checkpoint.replay_from
                        && wanted(lsn)
                        && entry.follows(checkpoint.last())
                    {
                        checkpoint.tail.push(entry);
                    }
                }
            }
        }
        Some(checkpoint)
    }

    pub fn of_snapshot(
        slice: SliceId,
        position: Position,
        replay_from: Lsn,
        snapshot: Encoded,
    ) -> Self {
        let missed = MissedChanges::nothing_after(position);
        Checkpoint { slice, position, replay_from, snapshot, tail: Vec::new(), missed }
    }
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
    let (snapshot, work, position, replay_from) = {
        let state = copy.state.lock();
        (
            state.machine.snapshot(),
            state.machine.replay_work(),
            state.last,
            copy.node.log.next_lsn(),
        )
    };
    let with_tail = match becomes_permanent(copy, position).await {
        true => None,
        false if force => extend_tail(copy, position, replay_from).await,
        false => return Ok(false),
    };
    let saved_work = if with_tail.is_some() { 0 } else { work };
    let live = M::files_of_snapshot(&snapshot).into_iter().collect();
    let missed = {
        let mut state = copy.state.lock();
        state.file_ages.forget_dropped(&live, position);
        Some(state.missed).filter(|missed| missed.base() < position)
    };
    let (slice, missed) = (copy.slice.id, missed.unwrap_or(MissedChanges::nothing_after(position)));
    let make = move || {
        let fresh = || Checkpoint::of_snapshot(slice, position, replay_from, M::encode(snapshot));
        Checkpoint { replay_from, missed, ..with_tail.unwrap_or_else(fresh) }
    };
    write_checkpoint(copy, make).await?;
    *checkpointed = replay_from;
    copy.state.lock().machine.forget_replay_work(saved_work);
    Ok(true)
}

/// Like [`checkpoint`], for a caller that will try again: an error is only logged.
pub(crate) async fn attempt<M: Machine>(copy: &SliceCopy<M>, force: bool) -> bool {
    checkpoint(copy, force).await.unwrap_or_else(|error| {
        tracing::warn!(slice = %copy.slice(), %error, "cannot write a checkpoint");
        false
    })
}

/// The present checkpoint, with a tail that reaches `last`. Returns `None` if that would be too
/// long, or if damage is in the way.
async fn extend_tail<M: Machine>(
    copy: &SliceCopy<M>,
    last: Position,
    before: Lsn,
) -> Option<Checkpoint> {
    let (node, slice) = (&copy.node, copy.slice.id);
    node.log.sync_all().await;
    let (disk, context) = (node.host.disk.clone(), copy.context.clone());
    let files = node.log.files.with_entries_after(slice, 0);
    let read =
        move || Checkpoint::read_with_log::<M>(&*disk, &context, slice, &files, |it| it < before);
    let extended = node.host.compute(read).await.filter(|it| it.last() == last)?;
    let bytes: u64 = extended.tail.iter().map(Entry::bytes).sum();
    probe!("a checkpoint keeps a tail that may be overwritten");
    (bytes <= 2 * node.settings.log_bytes + TAIL_ALLOWANCE_BYTES).then_some(extended)
}

/// Waits a short time for `position` to become permanent. Even on an idle slice, the standby hears
/// of that within [`QUIET_TICKS`].
async fn becomes_permanent<M: Machine>(copy: &SliceCopy<M>, position: Position) -> bool {
    let is_standby = *copy.role.borrow() == Role::Standby;
    let ticks = 2 + if is_standby { QUIET_TICKS } else { 0 };
    let deadline = Instant::now() + copy.node.settings.tick() * ticks;
    {
        let state = &mut *copy.state.lock();
        if state.primary.as_ref().is_some_and(|it| it.sync_upto < position.index) {
            copy.request_sync(state);
            copy.propagate(state);
        }
    }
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
/// nothing is logged for the slice meanwhile. A state that a salvage has given up is set aside.
pub(crate) async fn install<M: Machine>(
    copy: &SliceCopy<M>,
    machine: M,
    encoded: Encoded,
    position: Position,
) -> Result<(), FileError> {
    let mut checkpointed = copy.checkpointed.lock().await;
    let (slice, replay_from) = (copy.slice.id, copy.node.log.next_lsn());
    if given_up::is_given_up(copy, position).await? {
        set_aside(copy).await?;
    }
    let missed = {
        // A survivor on an old disk has the state from its third worker, and not from its peer.
        let state = copy.state.lock();
        let is_survivor =
            state.roles.standby.is_none() && state.roles.acting.worker == copy.node.me.worker;
        match state.missed.base() {
            after if is_survivor && after < position => MissedChanges::Abandoned { after },
            _ => MissedChanges::nothing_after(position),
        }
    };
    let make = move || Checkpoint {
        missed,
        ..Checkpoint::of_snapshot(slice, position, replay_from, encoded)
    };
    write_checkpoint(copy, make).await?;
    *checkpointed = replay_from;
    let replaced = {
        let mut state = copy.state.lock();
        copy.files.lock().clear_marks();
        state.missed.replace(missed, &copy.node.missed_change_budget);
        state.install(machine, position)
    };
    copy.node.host.compute(move || drop(replaced)).await;
    Ok(())
}

/// Keeps the copy's state for the operator, as a checkpoint and the files that it names.
async fn set_aside<M: Machine>(copy: &SliceCopy<M>) -> Result<(), FileError> {
    let (snapshot, last) = {
        let state = copy.state.lock();
        (state.machine.snapshot(), state.last)
    };
    given_up::link_files(copy, M::files_of_snapshot(&snapshot)).await?;
    let slice = copy.slice.id;
    let make = move || Checkpoint::of_snapshot(slice, last, Lsn::default(), M::encode(snapshot));
    write_aside(&copy.node, slice, last, make).await
}

/// `last` is where the checkpoint ends. This also syncs the names of the files that are set aside.
pub(crate) async fn write_aside(
    node: &Node,
    slice: SliceId,
    last: Position,
    make: impl FnOnce() -> Checkpoint + Send + 'static,
) -> Result<(), FileError> {
    let path = format!("{SET_ASIDE}/{slice}.{}-{}.checkpoint", last.epoch.0, last.index);
    write_in(node, SET_ASIDE, path.clone(), make).await?;
    tracing::warn!(%slice, "commits that a salvage gave up are kept as {path}");
    Ok(())
}

async fn write_checkpoint<M: Machine>(
    copy: &SliceCopy<M>,
    make: impl FnOnce() -> Checkpoint + Send + 'static,
) -> Result<(), FileError> {
    write_in(&copy.node, DIRECTORY, path_of(copy.slice.id), make).await
}

async fn write_in(
    node: &Node,
    directory: &str,
    path: String,
    make: impl FnOnce() -> Checkpoint + Send + 'static,
) -> Result<(), FileError> {
    let (host, system) = (&node.host, node.council.system());
    let sealed = host.compute(move || seal(&CheckpointFile { checkpoint: make(), system })).await;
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
        transfer::disk_error(node, &path, error)
    })?;
    // The old checkpoint is gone, so any failure here halts the worker, even a full disk.
    match host.disk.sync_directory(directory).await {
        Ok(()) => Ok(()),
        Err(error) => host.halt(format!("cannot sync {path}: {error}")).await,
    }
}
