//! Erasing a table's deleted rows and dropped columns from every disk, for `VACUUM FULL`.
//!
//! A gateway leads every worker through three [steps](Step). None is recorded anywhere, so each can
//! be repeated, on whichever copy is then the primary.
//!
//! 1. Once no snapshot can see the rows, and the table's history has been cut, the acting primaries
//!    [rewrite](Erasure) the parts that hold them.
//! 2. The history is cut again, which drops whatever was archived meanwhile. From then on no
//!    slice's state has the rows, on any current copy.
//! 3. Every worker [purges](understudy_fallback::Fallback::purge) its disk. A third worker might be
//!    given old entries after its own purge, so this is repeated if any roles change meanwhile.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use understudy_council::{Client, CouncilError};
use understudy_fallback::{Obstacle, SliceCopy};
use understudy_host::probe;
use understudy_placement::{Epoch, SliceId, Timestamp, WorkerId};
use understudy_rows::TableId;
pub use understudy_storage::DroppedColumns;
use understudy_storage::Erasure;
use understudy_transaction::{Entry, SliceState};

use crate::Worker;
use crate::maintenance::JobError;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// What a gateway asks of a worker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// Says whether a purge is sure to fail.
    Check,
    /// Brings the horizons of these slices up to the council's, if it is their acting primary. With
    /// the columns, it then rewrites the table's parts.
    Clean { table: TableId, slices: Vec<SliceId>, dropped: Option<DroppedColumns> },
    /// Purges its disk, and deletes what it has derived from these tables.
    Purge { tables: Vec<TableId>, patience: Duration },
}

/// A step's outcome. An error completes a sentence that names the worker.
pub type Done = Result<(), String>;

/// What is in the way of an erasure.
#[derive(Debug, thiserror::Error)]
pub enum Hindrance {
    /// Somebody can still read the rows.
    #[error("a transaction that began earlier is still open")]
    Snapshot,
    /// The files that it has copied ahead are no worker's yet, and are kept if it is interrupted.
    #[error("a resize has not finished")]
    Resize,
    /// It is down, or its disk must keep old bytes for now.
    #[error("{0} {1}")]
    Worker(WorkerId, String),
    #[error(transparent)]
    Council(#[from] CouncilError),
}

/// Erases from each table what had been deleted or dropped before the call. It gives up once
/// something has been in the way for as long as `patience`. The caller must hold no snapshot.
pub async fn erase<Asked: Future<Output = Done>>(
    council: &Client,
    tables: &[(TableId, DroppedColumns)],
    patience: Duration,
    ask: impl Fn(WorkerId, Step) -> Asked,
) -> Result<(), Hindrance> {
    let (ask, ids) = (&ask, Vec::from_iter(tables.iter().map(|(table, _)| *table)));
    // Nothing is given up for an erasure that could not end.
    retrying(patience, || ask_whole_system(council, Step::Check, ask)).await?;
    for rewrites in [true, false] {
        let upto = until_unread(council, patience).await?;
        council.cut_history(ids.iter().map(|&table| (table, upto)).collect()).await?;
        for (table, dropped) in tables {
            let dropped = rewrites.then_some(dropped);
            clean_everywhere(council, (*table, dropped), patience, ask).await?;
        }
    }
    let purge = Step::Purge { tables: ids, patience };
    retrying(patience, || ask_whole_system(council, purge.clone(), ask)).await
}

/// Fails unless every slice has had the same two copies throughout.
async fn ask_whole_system<Asked: Future<Output = Done>>(
    council: &Client,
    step: Step,
    ask: &impl Fn(WorkerId, Step) -> Asked,
) -> Result<(), Hindrance> {
    let before = epochs_of_whole_system(council).await?;
    let workers = Vec::from_iter(council.map().layout.workers());
    let asked = Vec::from_iter(workers.iter().map(|&worker| ask(worker, step.clone())));
    let outcomes = join_all(asked).await;
    for (worker, done) in workers.into_iter().zip(outcomes) {
        done.map_err(|why| Hindrance::Worker(worker, why))?;
    }
    let after = epochs_of_whole_system(council).await?;
    match before.into_iter().zip(after).find(|(before, after)| before != after) {
        Some(((worker, _), _)) => Err(Hindrance::Worker(worker, "keeps changing roles".into())),
        None => Ok(()),
    }
}

/// Begins no attempt after `patience` has passed.
async fn retrying<T, Attempt: Future<Output = Result<T, Hindrance>>>(
    patience: Duration,
    attempt: impl Fn() -> Attempt,
) -> Result<T, Hindrance> {
    let began = Instant::now();
    loop {
        match attempt().await {
            Err(_) if began.elapsed() < patience => sleep(RETRY_PAUSE).await,
            outcome => return outcome,
        }
    }
}

/// Each slice's primary and epoch, if every slice has two current copies.
async fn epochs_of_whole_system(council: &Client) -> Result<Vec<(WorkerId, Epoch)>, Hindrance> {
    let (seats, findings) = council.healing().await?;
    if findings.moves.is_some() || seats.roster.is_some_and(|roster| roster.is_resizing) {
        return Err(Hindrance::Resize);
    }
    let (map, mut epochs) = (council.refresh_map().await?, Vec::new());
    for slice in map.layout.slices() {
        let roles = map.roles(slice.id);
        if roles.standby.is_none() {
            let other =
                if roles.acting.worker == slice.primary { slice.fallback } else { slice.primary };
            return Err(Hindrance::Worker(other, "is down, or is catching up".into()));
        }
        epochs.push((roles.acting.worker, roles.epoch));
    }
    Ok(epochs)
}

/// A new timestamp, once no snapshot is older and the slices have heard of every commit before it.
async fn until_unread(council: &Client, patience: Duration) -> Result<Timestamp, Hindrance> {
    let (now, began) = (council.timestamp().await?.timestamp, Instant::now());
    while council.horizon() < now || council.outcomes(None, now).iter().next().is_some() {
        if began.elapsed() > patience {
            return Err(Hindrance::Snapshot);
        }
        sleep(POLL_INTERVAL).await;
        council.timestamp().await?;
    }
    Ok(now)
}

async fn clean_everywhere<Asked: Future<Output = Done>>(
    council: &Client,
    (table, dropped): (TableId, Option<&DroppedColumns>),
    patience: Duration,
    ask: &impl Fn(WorkerId, Step) -> Asked,
) -> Result<(), Hindrance> {
    let mut left = Vec::from_iter(council.map().layout.slices().iter().map(|slice| slice.id));
    let mut failing_since = None;
    loop {
        let map = council.refresh_map().await?;
        left.sort_by_key(|slice| map.roles(*slice).acting.worker);
        let acting = |slice: &SliceId| map.roles(*slice).acting.worker;
        let shares = Vec::from_iter(left.chunk_by(|one, other| acting(one) == acting(other)));
        let asked = shares.iter().map(|slices| {
            let step = Step::Clean { table, slices: slices.to_vec(), dropped: dropped.cloned() };
            ask(acting(&slices[0]), step)
        });
        let (outcomes, mut hindrance) = (join_all(Vec::from_iter(asked)).await, None);
        let mut failed = BTreeSet::new();
        for (slices, done) in shares.into_iter().zip(outcomes) {
            if let Err(why) = done {
                failed.extend(slices.iter().copied());
                hindrance = Some(Hindrance::Worker(acting(&slices[0]), why));
            }
        }
        let Some(hindrance) = hindrance else { return Ok(()) };
        probe!("an erasure is taken up by another copy");
        failing_since.take_if(|_| failed.len() < left.len());
        if failing_since.get_or_insert_with(Instant::now).elapsed() > patience {
            return Err(hindrance);
        }
        left = Vec::from_iter(failed);
        sleep(RETRY_PAUSE).await;
    }
}

impl Worker {
    /// This worker's part in [`erase`].
    pub async fn erase(&self, step: Step) -> Done {
        match step {
            Step::Check => self.fallback.may_purge().await.map_err(|it| it.to_string())?,
            Step::Clean { table, slices, dropped } => {
                // This brings the horizon, the cut, and the former tables that went with it.
                let refreshed = self.council.refresh_own_slices().await;
                refreshed.map_err(|error| format!("has no news: {error}"))?;
                for slice in slices {
                    let copy = self.fallback.copy(slice).ok_or_else(|| format!("lacks {slice}"))?;
                    let cleaned = self.clean(copy, table, dropped.clone()).await;
                    cleaned.map_err(|error| format!("cannot rewrite {slice}: {error}"))?;
                }
            }
            Step::Purge { tables, patience } => {
                self.fallback.purge(patience).await.map_err(|obstacle| obstacle.to_string())?;
                // No old segment is in use any more, so nothing can be derived from one again.
                let Worker { store, rollups, council, .. } = self.clone();
                let sweep = move || {
                    store.sweep_derived_files();
                    rollups.erase(|it| tables.contains(&it) || council.is_dropped(it));
                };
                self.host.compute(sweep).await;
                let synced = self.rollups.sync_deletions().await;
                synced.map_err(|error| Obstacle::Disk(error).to_string())?;
            }
        }
        Ok(())
    }

    /// Returns once both copies have what it has done. It is given up if the roles change, since
    /// the slice's state may then have been replaced.
    async fn clean(
        &self,
        copy: &SliceCopy<SliceState>,
        table: TableId,
        dropped: Option<DroppedColumns>,
    ) -> Result<(), JobError> {
        let turns = &self.job_turns[&copy.slice()];
        // A job that began before the horizons moved would keep the rows, in the archive too.
        let (mut turn, first) = (turns.lock().await, copy.primary(Epoch::default())?.ticket());
        self.advance_horizon(self.council.horizon(), true);
        let mut erasure = dropped.map(|dropped| Erasure::new(table, dropped));
        while let Some(mut chooser) = erasure.take() {
            let rows = chooser.candidates(copy.primary(Epoch::default())?.rows());
            let (job, chooser) =
                self.host.compute(move || (chooser.next_job(&rows), chooser)).await;
            if let Some(job) = job {
                probe!("worker: a part is rewritten for an erasure");
                self.run_job(copy, job).await?;
                drop(turn);
                (turn, erasure) = (turns.lock().await, Some(chooser));
            } else {
                let mut state = copy.primary(Epoch::default())?;
                if let Some(change) = chooser.last_change(state.rows()) {
                    state.append_lazily(Entry::housekeeping(change));
                }
            }
        }
        drop(turn);
        let last = copy.primary(Epoch::default())?.ticket();
        copy.committed(last).await?;
        Ok(copy.committed(first).await?)
    }
}
