//! Catch-up: resynchronizes a stale copy from the acting primary, while the slice is being written.
//!
//! 1. The copy fetches the files that the primary has now, while its own state is still whole. Then
//!    it joins. From then on the primary keeps the *live log*, which is every later entry, and
//!    ships the copy every new file. So the *backlog* before that point has a fixed size, however
//!    fast the slice is written.
//! 2. The copy brings its machine to the point at which it joined. It replays the missed-change
//!    record if its own log leads into that, and otherwise it takes a snapshot.
//! 3. It follows the live log, and meanwhile fetches the files that its state names and its disk
//!    lacks.
//! 4. It reports that it is ready, and the primary asks the council to promote it to standby.
//!
//! # Invariants
//!
//! - The copy stays stale, and so answers nothing, until the council has promoted it.
//! - The primary asks for that only once the copy has every file and has synced every entry that is
//!   replicated. It commits nothing more until it hears the answer.
//! - No copy is admitted in an epoch in which the council may yet make it current.
//! - The primary hands out only entries and snapshots that are durable on its own disk.
//!
//! Any failure starts the process over, and whatever was logged or fetched by then is kept. If
//! there is no acting primary to copy from, [`stay_current`] turns to `last_copy` instead.

pub mod backlog;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{sleep, timeout};
use understudy_formats::Encoded;
use understudy_host::{Bug, NetworkError, probe};
use understudy_placement::{Position, Roles};

use crate::copy::{Following, SliceCopy};
use crate::entry::Entry;
use crate::error::FileError;
use crate::files::{repair, seed, transfer};
use crate::last_copy::{restart, takeover};
use crate::machine::{FilePath, Machine, MachineError, Role};
use crate::messages::{Admission, Backlog, Defect, Request, Session};
use crate::node::health::{Fault, Health};
use crate::recovery::checkpoint;
use crate::replication::receiving;

const FIRST_RETRY: Duration = Duration::from_millis(5);
const MAX_CONCURRENT_DOWNLOADS: usize = 4;

#[derive(Debug, thiserror::Error)]
enum CatchUpError {
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error("the primary cannot take it on yet")]
    NotAdmitted,
    #[error("its own disk is full or has stalled")]
    Unfit,
    #[error("its worker is being drained")]
    Leaving,
    #[error("its log does not lead into the missed-change record")]
    Diverged,
    #[error("the primary gave up on it")]
    Dropped,
    #[error("cannot restore the snapshot: {0}")]
    Restore(MachineError),
    #[error(transparent)]
    File(#[from] FileError),
}

/// Makes the copy current whenever it is not, for the life of the process.
pub(crate) async fn stay_current<M: Machine>(copy: Arc<SliceCopy<M>>) {
    let (mut role, mut published) = (copy.role(), copy.published.subscribe());
    while role.wait_for(|role| *role == Role::Stale).await.is_ok() {
        copy.progress.lock().restart();
        copy.node.takeovers.forget(copy.slice.id);
        let (mut delay, mut diverged, mut reported) = (FIRST_RETRY, false, None);
        while *role.borrow() == Role::Stale {
            published.mark_unchanged();
            let recovering = copy.recovering.lock().await;
            let roles = copy.state.lock().roles;
            let obstacle = if roles.copies().any(|member| member.worker == copy.node.me.worker) {
                restart::recover_last_copy(&copy, roles).await.err().map(str::to_owned)
            } else {
                let error = catch_up(&copy, roles, diverged).await.err();
                match error {
                    Some(CatchUpError::Diverged) => (diverged, delay) = (true, Duration::ZERO),
                    None => {}
                    Some(_) => _ = takeover::take_over(&copy, roles).await,
                }
                error.map(|error| error.to_string())
            };
            drop(recovering);
            let longest_delay = copy.node.settings.heartbeat_timeout / 4;
            if let Some(lasting) =
                obstacle.filter(|it| delay == longest_delay && Some(it) != reported.as_ref())
            {
                tracing::warn!(slice = %copy.slice.id, "the copy is not current: {lasting}");
                reported = Some(lasting);
            }
            _ = timeout(delay, published.changed()).await;
            delay = (delay * 2).clamp(FIRST_RETRY, longest_delay);
        }
    }
}

async fn catch_up<M: Machine>(
    copy: &Arc<SliceCopy<M>>,
    roles: Roles,
    diverged: bool,
) -> Result<(), CatchUpError> {
    let node = &copy.node;
    if node.is_leaving() {
        return Err(CatchUpError::Leaving);
    }
    let disk_delay = node.log.sync_latency().max(node.host.disk.longest_wait());
    if node.is_disk_full() || node.is_disk_short() || disk_delay > node.settings.stall_timeout() {
        return Err(CatchUpError::Unfit);
    }
    let (last, claimed_in) = {
        let mut state = copy.state.lock();
        if state.roles != roles {
            return Ok(());
        }
        state.following = None;
        (state.last, state.claimed_in)
    };
    let join = Request::Join { from: node.me, last: Some(last).filter(|_| !diverged), claimed_in };
    let mut health = node.health.subscribe();
    let has_stalled = |health: &Health| health.fault(roles.acting) == Some(Fault::SlowDisk);
    let joining = async {
        node.rebuild.copying.lock().insert(copy.slice.id);
        let fetched = fetch_files_ahead(copy).await;
        node.rebuild.copying.lock().remove(&copy.slice.id);
        fetched?;
        Ok::<_, CatchUpError>(node.ask(copy.peer, copy.slice.id, join).await?)
    };
    let admission: Option<Admission> = tokio::select! {
        biased;
        admission = joining => admission?,
        () = async { _ = health.wait_for(has_stalled).await } => None,
    };
    let Admission { session, roles, joined_at, backlog } =
        admission.ok_or(CatchUpError::NotAdmitted)?;
    assert!(claimed_in < Some(roles.epoch), "admitted while its takeover may yet be granted");
    copy.adopt_roles(roles);
    node.rebuild.complete.lock().remove(&copy.slice.id);
    fetch_uncommitted_files(copy, joined_at).await?;
    match backlog {
        _ if node.host.planted(Bug::SkipBacklog) => copy.state.lock().last = joined_at,
        Backlog::MissedChanges { bytes } => replay_record(copy, last, joined_at, bytes).await?,
        Backlog::Snapshot(encoded) => restore(copy, encoded, joined_at).await?,
    }
    copy.state.lock().following = Some(Following { session, ready: false, needs_room: false });
    let mut role = copy.role();
    tokio::select! {
        biased;
        () = async { _ = role.wait_for(|role| *role != Role::Stale).await } => {
            let took = copy.progress.lock().elapsed();
            tracing::info!(slice = %copy.slice.id, ?took, "caught up");
            Ok(())
        }
        Err(error) = keep_reporting(copy, session) => Err(error),
        Err(error) = become_ready(copy, session) => Err(error),
    }
}

/// The backlog replaces a state that can be read with one that cannot until its files are here. If
/// the primary were lost in between, tables that it had only compacted would be lost with it.
async fn fetch_files_ahead<M: Machine>(copy: &SliceCopy<M>) -> Result<(), CatchUpError> {
    let mut sizes: BTreeMap<FilePath, u64> =
        copy.node.ask(copy.peer, copy.slice.id, Request::NamedFiles).await?;
    seed::take_seeded(copy, sizes.keys().cloned().collect()).await?;
    sizes.retain(|file, _| !copy.is_complete(file));
    let bytes = sizes.values().sum();
    if sizes.is_empty() || !copy.node.has_room_for(bytes) {
        return Ok(());
    }
    copy.progress.lock().expect(bytes);
    let fetch = |file: FilePath| async move {
        match transfer::obtain(copy, &file, true).await {
            // It is tried again later, if the state then names it.
            Err(FileError::Peer { .. }) => Ok(()),
            outcome => outcome,
        }
    };
    let fetching = stream::iter(sizes.into_keys()).map(fetch);
    Ok(fetching.buffer_unordered(MAX_CONCURRENT_DOWNLOADS).try_collect().await?)
}

/// The backlog may end in entries that are not committed, and whose files only the primary has. If
/// it were then lost, this copy could neither complete its state nor go back to an earlier one.
async fn fetch_uncommitted_files<M: Machine>(
    copy: &SliceCopy<M>,
    joined_at: Position,
) -> Result<(), CatchUpError> {
    let (node, slice) = (&copy.node, copy.slice.id);
    let request = Request::UncommittedFiles { upto: joined_at.index };
    let mut sizes: BTreeMap<FilePath, u64> = node.ask(copy.peer, slice, request).await?;
    sizes.retain(|file, _| !copy.is_complete(file));
    if sizes.is_empty() || !node.has_room_for(sizes.values().sum()) {
        return Ok(());
    }
    for file in sizes.into_keys() {
        if let Err(error) = transfer::obtain(copy, &file, false).await {
            // One that is damaged there is looked for elsewhere, once the state names it.
            let defect: Option<Defect> = node.ask(copy.peer, slice, Request::Defect(file)).await?;
            defect.ok_or(error)?;
        }
    }
    Ok(())
}

async fn replay_record<M: Machine>(
    copy: &SliceCopy<M>,
    mut last: Position,
    joined_at: Position,
    bytes: u64,
) -> Result<(), CatchUpError> {
    copy.progress.lock().expect(bytes);
    while last.index < joined_at.index {
        let request = Request::Replay { after: last, upto: joined_at.index };
        let entries: Vec<Entry> = copy.node.ask(copy.peer, copy.slice.id, request).await?;
        last = entries.last().ok_or(CatchUpError::Diverged)?.position;
        receiving::apply_backlog(copy, &entries, None).await;
        // The primary replays only what it has synced.
        copy.state.lock().note_permanent(last);
        probe!("the missed-change record is replayed");
    }
    if copy.state.lock().last == joined_at { Ok(()) } else { Err(CatchUpError::Diverged) }
}

async fn restore<M: Machine>(
    copy: &SliceCopy<M>,
    encoded: Encoded,
    position: Position,
) -> Result<(), CatchUpError> {
    probe!("a copy is replaced from a snapshot");
    let bytes = encoded.bytes().len() as u64;
    copy.progress.lock().expect(bytes);
    let (context, slice, snapshot) = (copy.context.clone(), copy.slice.id, encoded.clone());
    let machine = copy.node.host.compute(move || M::restore(&context, slice, snapshot)).await;
    checkpoint::install(copy, machine.map_err(CatchUpError::Restore)?, encoded, position).await?;
    copy.progress.lock().advance(bytes);
    Ok(())
}

/// Reports to the primary for as long as it keeps the session. The first report starts the live
/// log, and the later ones only check that the session is still open.
async fn keep_reporting<M: Machine>(
    copy: &SliceCopy<M>,
    session: Session,
) -> Result<(), CatchUpError> {
    loop {
        send_report(copy, session, false).await?;
        sleep(copy.node.settings.heartbeat_timeout / 4).await;
    }
}

async fn send_report<M: Machine>(
    copy: &SliceCopy<M>,
    session: Session,
    ready: bool,
) -> Result<(), CatchUpError> {
    let stands =
        copy.node.ask(copy.peer, copy.slice.id, Request::Report { session, ready }).await?;
    if stands { Ok(()) } else { Err(CatchUpError::Dropped) }
}

async fn become_ready<M: Machine>(
    copy: &SliceCopy<M>,
    session: Session,
) -> Result<(), CatchUpError> {
    while let Some(lacking) = lacking_or_ready(copy) {
        let sizes = Request::Sizes(lacking.clone());
        let sizes: Vec<u64> = copy.node.ask(copy.peer, copy.slice.id, sizes).await?;
        let bytes = sizes.iter().sum();
        copy.progress.lock().expect(bytes);
        let needs_room = sizes.len() == lacking.len() && !copy.node.has_room_for(bytes);
        if let Some(following) = &mut copy.state.lock().following {
            following.needs_room = needs_room;
        }
        let fetch = |file: FilePath| async move {
            match repair::obtain_for_catch_up(copy, &file).await {
                // Most likely an entry that drops the file is on its way here.
                Err(FileError::Peer { .. }) => sleep(FIRST_RETRY * 10).await,
                outcome => outcome?,
            }
            Ok::<_, FileError>(())
        };
        stream::iter(lacking)
            .map(fetch)
            .buffer_unordered(MAX_CONCURRENT_DOWNLOADS)
            .try_collect::<()>()
            .await?;
    }
    while !copy.node.may_become_current(&copy.slice) {
        sleep(transfer::RETRY_DELAY).await;
    }
    send_report(copy, session, true).await
}

/// Returns the files that are still missing, or marks the copy as ready if there are none. Both
/// happen under one lock, so that no entry can add a file in between.
fn lacking_or_ready<M: Machine>(copy: &SliceCopy<M>) -> Option<Vec<FilePath>> {
    let state = &mut *copy.state.lock();
    let lacking = copy.files.lock().lacking(M::files_of_snapshot(&state.machine.snapshot()));
    state.following.as_mut()?.ready = lacking.is_empty();
    Some(lacking).filter(|lacking| !lacking.is_empty())
}
