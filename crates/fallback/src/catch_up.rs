//! How a stale copy catches up from the acting primary.
//!
//! 1. It joins. From then on the primary keeps the live log for it and ships it every new file, so the
//!    backlog is fixed, however fast the slice is written.
//! 2. It brings its machine to the point where it joined: by replaying the missed-change record if its own log
//!    leads into that, and otherwise from a snapshot. The positions in the entries tell which.
//! 3. It follows the live log, and meanwhile fetches the files that its state names and its disk lacks.
//! 4. It reports that it is ready, and waits for the primary to have it promoted.
//!
//! Any failure starts it over, and whatever it has logged or fetched by then is kept.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{sleep, timeout};
use understudy_host::{Bug, NetworkError, probe};
use understudy_placement::{Epoch, Position, Roles};

use crate::copy::Following;
use crate::entry::Entry;
use crate::health::{Fault, Health};
use crate::messages::{Admission, Backlog, Request, Session};
use crate::{FileError, FilePath, Machine, MachineError, Role, SliceCopy};

const FIRST_RETRY: Duration = Duration::from_millis(5);
const MAX_CONCURRENT_DOWNLOADS: usize = 4;
/// Replay lets go of the lock, and of the thread, this often.
const MAX_ENTRIES_PER_LOCK: usize = 256;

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

impl<M: Machine> SliceCopy<M> {
    /// Makes the copy current whenever it is not, for the life of the process.
    pub(crate) async fn stay_current(self: Arc<Self>) {
        let (mut role, mut published) = (self.role(), self.published.subscribe());
        while role.wait_for(|role| *role == Role::Stale).await.is_ok() {
            self.progress.lock().restart();
            let (mut delay, mut diverged, mut reported) = (FIRST_RETRY, false, None);
            while *role.borrow() == Role::Stale {
                published.mark_unchanged();
                let recovering = self.recovering.lock().await;
                let roles = self.state.lock().roles;
                let obstacle = if roles.copies().any(|member| member.worker == self.node.me.worker) {
                    self.recover_last_copy(roles).await.err().map(str::to_owned)
                } else {
                    let error = self.catch_up(roles, diverged).await.err();
                    match error {
                        Some(CatchUpError::Diverged) => (diverged, delay) = (true, Duration::ZERO),
                        None => {}
                        Some(_) => _ = self.take_over(roles).await,
                    }
                    error.map(|error| error.to_string())
                };
                drop(recovering);
                let longest_delay = self.node.settings.heartbeat_timeout / 4;
                if let Some(lasting) =
                    obstacle.filter(|it| delay == longest_delay && Some(it) != reported.as_ref())
                {
                    tracing::warn!(slice = %self.slice.id, "the copy is not current: {lasting}");
                    reported = Some(lasting);
                }
                _ = timeout(delay, published.changed()).await;
                delay = (delay * 2).clamp(FIRST_RETRY, longest_delay);
            }
        }
    }

    async fn catch_up(self: &Arc<Self>, roles: Roles, diverged: bool) -> Result<(), CatchUpError> {
        let node = &self.node;
        if node.is_leaving() {
            return Err(CatchUpError::Leaving);
        }
        if node.is_disk_full() || node.log.sync_latency() > node.settings.stall_timeout() {
            return Err(CatchUpError::Unfit);
        }
        let last = {
            let mut state = self.state.lock();
            if state.roles != roles {
                return Ok(());
            }
            state.following = None;
            state.last
        };
        let join = Request::Join { from: node.me, last: Some(last).filter(|_| !diverged) };
        let mut health = node.health.subscribe();
        let has_stalled = |health: &Health| health.fault(roles.acting) == Some(Fault::SlowDisk);
        let admission: Option<Admission> = tokio::select! {
            biased;
            admission = node.ask(self.peer, self.slice.id, join) => admission?,
            () = async { _ = health.wait_for(has_stalled).await } => None,
        };
        let Admission { session, roles, joined_at, backlog } = admission.ok_or(CatchUpError::NotAdmitted)?;
        self.adopt_roles(roles);
        match backlog {
            _ if node.host.planted(Bug::ServeBeforeCatchUp) => self.state.lock().last = joined_at,
            Backlog::MissedChanges { bytes } => self.replay(last, joined_at, bytes).await?,
            Backlog::Snapshot(encoded) => self.restore(encoded, joined_at).await?,
        }
        self.state.lock().following = Some(Following { session, ready: false });
        let mut role = self.role();
        tokio::select! {
            biased;
            () = async { _ = role.wait_for(|role| *role != Role::Stale).await } => {
                tracing::info!(slice = %self.slice.id, took = ?self.progress.lock().elapsed(), "caught up");
                Ok(())
            }
            Err(error) = self.keep_reporting(session) => Err(error),
            Err(error) = self.become_ready(session) => Err(error),
        }
    }

    async fn replay(&self, mut last: Position, joined_at: Position, bytes: u64) -> Result<(), CatchUpError> {
        self.progress.lock().expect(bytes);
        while last.index < joined_at.index {
            let request = Request::Replay { after: last, upto: joined_at.index };
            let entries: Vec<Entry> = self.node.ask(self.peer, self.slice.id, request).await?;
            last = entries.last().ok_or(CatchUpError::Diverged)?.position;
            self.apply_backlog(&entries, None).await;
            // The primary replays only what it has synced.
            self.state.lock().note_permanent(last);
            probe!("the missed-change record is replayed");
        }
        if self.state.lock().last == joined_at { Ok(()) } else { Err(CatchUpError::Diverged) }
    }

    /// Logs, applies and syncs entries without regard to their files, unless `epoch` is given and
    /// ends.
    pub(crate) async fn apply_backlog(&self, entries: &[Entry], epoch: Option<Epoch>) {
        let mut record = 0;
        for entries in entries.chunks(MAX_ENTRIES_PER_LOCK) {
            {
                let state = &mut *self.state.lock();
                if epoch.is_some_and(|epoch| epoch != state.roles.epoch) {
                    break;
                }
                _ = self.follow(state, entries.iter().cloned(), false);
                record = state.last_record();
            }
            self.progress.lock().advance(entries.iter().map(Entry::bytes).sum());
            tokio::task::yield_now().await;
        }
        self.node.log.sync(record).await;
    }

    async fn restore(&self, encoded: Bytes, position: Position) -> Result<(), CatchUpError> {
        probe!("a copy is replaced from a snapshot");
        let bytes = encoded.len() as u64;
        self.progress.lock().expect(bytes);
        let (context, slice, snapshot) = (self.context.clone(), self.slice.id, encoded.clone());
        let machine = self.node.host.compute(move || M::restore(&context, slice, snapshot)).await;
        self.install(machine.map_err(CatchUpError::Restore)?, encoded, position).await?;
        self.progress.lock().advance(bytes);
        Ok(())
    }

    /// The first report starts the live log. The later ones only ask whether the session still stands.
    async fn keep_reporting(&self, session: Session) -> Result<(), CatchUpError> {
        loop {
            self.report(session, false).await?;
            sleep(self.node.settings.heartbeat_timeout / 4).await;
        }
    }

    async fn report(&self, session: Session, ready: bool) -> Result<(), CatchUpError> {
        let stands = self.node.ask(self.peer, self.slice.id, Request::Report { session, ready }).await?;
        if stands { Ok(()) } else { Err(CatchUpError::Dropped) }
    }

    async fn become_ready(&self, session: Session) -> Result<(), CatchUpError> {
        while let Some(lacking) = self.lacking_or_ready() {
            let sizes = Request::Sizes(lacking.clone());
            let sizes: Vec<u64> = self.node.ask(self.peer, self.slice.id, sizes).await?;
            self.progress.lock().expect(sizes.iter().sum());
            let fetch = |file: FilePath| async move {
                match self.obtain(&file, true).await {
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
        self.report(session, true).await
    }

    /// Under one lock, so that no entry can add a file in between.
    fn lacking_or_ready(&self) -> Option<Vec<FilePath>> {
        let state = &mut *self.state.lock();
        let lacking = self.files.lock().lacking(M::files_of_snapshot(&state.machine.snapshot()));
        state.following.as_mut()?.ready = lacking.is_empty();
        Some(lacking).filter(|lacking| !lacking.is_empty())
    }
}
