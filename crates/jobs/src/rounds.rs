//! Deals out the tasks of a load or a restore, and outlives the workers that run them.
//!
//! Nobody knows which of its rows a lost worker had sent, and bulk writes can be undone only by
//! statement number. So the tasks go in *rounds*, each under a number of its own. A round that
//! loses a worker is undone, and the earlier rounds stand. The next is half as large, so that some
//! round fits between two failures. A round whose task was crowded out of memory is undone too, and
//! waits as a query would.
//!
//! Any worker can run any task, so a file that kills its reader would kill them all. Hence the
//! losses are counted for each task.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use understudy_budget::blame::UNNUMBERED;
use understudy_council::Client;
use understudy_host::{Host, Retry, Setback, TAKEOVER_TIMEOUT};
use understudy_placement::WorkerId;
use understudy_query::Setbacks;
use understudy_values::{Result, SqlState};

use crate::{TRY_AGAIN, Workers};

/// How many tasks a worker is given at once, so that one reads while another waits for its rows to
/// be stored.
pub const TASKS_PER_WORKER: usize = 2;
/// A round has so many tasks for each that can run at once, so that few stand idle at its end.
const TURNS_PER_ROUND: usize = 4;
const PAUSE: Duration = Duration::from_millis(100);

/// Tasks that are known by their numbers, and are run in that order.
pub struct Rounds {
    host: Host,
    council: Client,
    remaining: Range<usize>,
    last_round: Range<usize>,
    max_tasks: usize,
    /// What `max_tasks` may grow to again.
    ceiling: usize,
    retry: Retry,
    setbacks: Setbacks,
    /// For each remaining task, the workers that were lost while they ran it.
    suspects: BTreeMap<usize, Retry>,
}

impl Rounds {
    pub fn new(Workers { host, council }: Workers, tasks: usize) -> Rounds {
        let (remaining, (retry, setbacks, suspects)) = (0..tasks, Default::default());
        let (last_round, max_tasks, ceiling) = (0..0, usize::MAX, usize::MAX);
        Rounds {
            host,
            council,
            remaining,
            last_round,
            max_tasks,
            ceiling,
            retry,
            setbacks,
            suspects,
        }
    }

    /// Takes back the last round, which the caller has undone, and keeps every later one to half
    /// its size. Returns false if it had only one task.
    pub fn halve(&mut self) -> bool {
        self.remaining.start = self.last_round.start;
        self.ceiling = self.last_round.len().div_ceil(2);
        self.max_tasks = self.ceiling;
        self.last_round.len() > 1
    }

    pub fn is_finished(&self) -> bool {
        self.remaining.is_empty()
    }

    /// How many tasks the rounds that stand have run.
    pub fn finished(&self) -> usize {
        self.remaining.start
    }

    /// Runs the next round. Returns false if the caller must undo it.
    pub async fn run_next<Running: Future<Output = Result<()>>>(
        &mut self,
        run: impl Fn(usize, WorkerId) -> Running,
    ) -> Result<bool> {
        let runners = self.workers().await?.repeat(TASKS_PER_WORKER);
        let count = self.remaining.len().min(self.max_tasks).min(runners.len() * TURNS_PER_ROUND);
        let round = self.remaining.start..self.remaining.start + count;
        self.last_round = round.clone();
        let (waiting, running) = (Mutex::new(round.clone()), Mutex::new(BTreeMap::new()));
        let (next, started, run) = (|| waiting.lock().next(), &running, &run);
        // Each runner takes the next task as soon as it is free.
        let work = |worker: WorkerId| async move {
            while let Some(task) = next() {
                started.lock().insert(task, worker);
                run(task, worker).await.map_err(|failure| (worker, failure))?;
                started.lock().remove(&task);
            }
            Ok(())
        };
        let outcome = try_join_all(Vec::from_iter(runners.into_iter().map(work))).await;
        let Err((lost, error)) = outcome else {
            (self.remaining.start, self.setbacks) = (round.end, Setbacks::default());
            self.retry.note_progress();
            self.max_tasks = self.max_tasks.saturating_mul(2).min(self.ceiling);
            self.suspects = self.suspects.split_off(&round.end);
            return Ok(true);
        };
        if error.state == TRY_AGAIN {
            tracing::info!(worker = %lost, "a load goes on without a worker");
            self.max_tasks = count.div_ceil(2);
            let mut running = running.into_inner();
            running.retain(|_, worker| *worker == lost);
            self.note_loss(lost, running.into_keys().collect()).await?;
        } else {
            // Only a lack of memory is waited out. The round's other tasks may have had it.
            self.max_tasks = count.div_ceil(4);
            self.setbacks = self.setbacks.after(&error).ok_or(error)?;
            tracing::info!("a load waits for memory");
            sleep(self.setbacks.pause(|| self.host.random()).unwrap_or_default()).await;
        }
        Ok(false)
    }

    async fn note_loss(&mut self, worker: WorkerId, tasks: Vec<usize>) -> Result<()> {
        let (map, now) = (self.council.map(), Instant::now());
        for task in tasks {
            let retry = self.suspects.entry(task).or_default();
            retry.note_loss(&map, worker, now);
            if let Some(crashes) = self.host.blame_task(retry, &[UNNUMBERED], &map.layout).await {
                let (what, causes) = match crashes {
                    0 => ("stop answering", "They may be dead, or out of file descriptors. "),
                    _ => ("keep dying", ""),
                };
                let message = format!("workers {what} as they read one file, lastly {worker}");
                let detail =
                    format!("{causes}The file may be the cause, so it is not tried again.");
                return Err(SqlState::SYSTEM_ERROR.error(message).with_detail(detail));
            }
        }
        self.retry.note_loss(&map, worker, now);
        let keeps_failing =
            || SqlState::SYSTEM_ERROR.error(format!("{worker} keeps failing the load"));
        sleep(self.retry.after(Setback::Passing, now).ok_or_else(keeps_failing)?).await;
        Ok(())
    }

    /// The workers for the next round. It waits a while if there is none.
    async fn workers(&self) -> Result<Vec<WorkerId>> {
        let began = Instant::now();
        loop {
            let map = self.council.map();
            let copies = map.layout.slices().iter().flat_map(|slice| map.roles(slice.id).copies());
            let mut workers = Vec::from_iter(BTreeSet::from_iter(copies.map(|copy| copy.worker)));
            if !self.suspects.is_empty() {
                workers = self.host.answering(workers).await;
            }
            // If a task has killed a worker, a second death in that cluster would stop its rows.
            let mut weakened = BTreeSet::new();
            for retry in Vec::from_iter(self.suspects.values()) {
                let down = retry.lost_workers().filter(|lost| !workers.contains(lost));
                weakened.extend(down.map(|lost| map.layout.cluster_of(lost)));
            }
            let cost = |worker: &WorkerId| {
                let is_weakened = weakened.contains(&map.layout.cluster_of(*worker));
                (self.retry.still_blames(&map, *worker), is_weakened)
            };
            if let Some(least) = workers.iter().map(cost).min() {
                workers.retain(|worker| cost(worker) == least);
                // Small loads have few tasks, which should not all go to the same workers.
                let first = self.host.random() as usize % workers.len();
                workers.rotate_left(first);
                return Ok(workers);
            }
            if began.elapsed() > TAKEOVER_TIMEOUT {
                return Err(SqlState::SYSTEM_ERROR.error("no worker is up to read files"));
            }
            sleep(PAUSE).await;
        }
    }
}
