//! Following a series of backups: each gateway watches, and one of them applies each new backup.
//!
//! Backups are taken in order. One that is damaged or missing is tried again until it is mended, or
//! until a later chain begins.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{MutexGuard, Notify};
use tokio::time::{Instant, sleep, timeout};
use understudy_files::{Location, aside};
use understudy_jobs::Workers;
use understudy_jobs::backup::{self, Increment, Progress, Series, show_time};
use understudy_rows::TableId;
use understudy_sql::{Database, Following};
use understudy_values::{Result, SqlError, SqlState, clock};

const POLL_GAP: Duration = Duration::from_millis(500);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(3);
/// A listing costs as much as the series is long, and finds only what lies beyond a gap.
const LISTING_GAP: Duration = Duration::from_secs(20);
/// The path may be at a site that has been lost, and never answer.
const PATH_TIMEOUT: Duration = Duration::from_secs(30);
/// How often a command tries again after a fault of the system's own.
const MAX_FAILURES: u32 = 5;
/// Fewer, since a promotion waits for these when the path has been lost.
const MAX_PATH_FAILURES: u32 = 2;

/// What a gateway says of the following.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FollowerStatus {
    pub from: String,
    /// The age of the rows, once there are any.
    pub lag_seconds: Option<u64>,
    /// Why the next backup has not been applied. Only the gateway that tried it knows.
    pub problem: Option<String>,
}

pub struct Follower {
    database: Database,
    workers: Workers,
    /// Held by whoever is applying backups.
    turn: tokio::sync::Mutex<Findings>,
    /// Tells the loop that a command wants the turn.
    is_wanted: Notify,
    problem: Mutex<Option<String>>,
}

/// What one attempt leaves to the next. It only saves work.
#[derive(Default)]
struct Findings {
    listed: Option<Instant>,
    /// The last backup that has been looked at in search of a chain, and the last chain found.
    searched: u64,
    chain: u64,
    /// A backup whose changes did not fit in one transaction, and the tables that it changes.
    too_large: Option<(u64, Vec<TableId>)>,
}

impl Follower {
    pub fn start(database: Database) -> Arc<Follower> {
        let (host, (turn, is_wanted, problem)) = (database.host().clone(), Default::default());
        let workers = Workers { host: host.clone(), council: database.council().clone() };
        let follower = Arc::new(Follower { database, workers, turn, is_wanted, problem });
        host.spawn(follower.clone().watch());
        follower
    }

    pub fn status(&self) -> Option<FollowerStatus> {
        let Following { from, applied, .. } = self.database.following()?;
        let lag_seconds = applied.map(|it| (clock::now() - it.time).max(0) as u64 / 1_000_000);
        Some(FollowerStatus {
            from: from.to_string(),
            lag_seconds,
            problem: self.problem.lock().clone(),
        })
    }

    async fn watch(self: Arc<Self>) {
        loop {
            if !self.database.should_apply() {
                self.note(None);
                sleep(POLL_GAP).await;
                continue;
            }
            let (mut findings, progress) = (self.turn.lock().await, Mutex::default());
            let displaced = async {
                while self.database.should_apply() {
                    sleep(POLL_GAP).await;
                }
            };
            let outcome = tokio::select! {
                () = displaced => continue,
                () = self.is_wanted.notified() => continue,
                outcome = self.advance(&mut findings, &progress) => outcome,
            };
            drop(findings);
            self.note(outcome.as_ref().err());
            match outcome {
                Ok(true) => {}
                Ok(false) => sleep(POLL_GAP).await,
                Err(_) => sleep(PAUSE_AFTER_FAILURE).await,
            }
        }
    }

    fn note(&self, failure: Option<&SqlError>) {
        let problem = failure.map(|error| error.message.to_string());
        if std::mem::replace(&mut *self.problem.lock(), problem.clone()) != problem
            && let Some(error) = failure
        {
            tracing::warn!(state = error.state.code(), "the next backup cannot be applied");
        }
    }

    async fn take_turn(&self) -> MutexGuard<'_, Findings> {
        self.is_wanted.notify_one();
        let mut findings = self.turn.lock().await;
        *findings = Findings::default();
        findings
    }

    /// Begins to follow the series, unless that has been done, and applies all that it has now.
    pub async fn follow(&self, from: &Location, progress: &Mutex<Progress>) -> Result<()> {
        let mut findings = self.take_turn().await;
        let Some(series) = Series::find(from).await? else {
            let message = format!("{from} holds no incremental backup, which --follow needs");
            return Err(SqlState::UNDEFINED_FILE.error(message));
        };
        match self.take_up().await? {
            Some((following, _)) if following.from == *from => {}
            Some((Following { from, .. }, _)) => {
                let message = format!("the system already follows {from}");
                return Err(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE.error(message));
            }
            None => {
                let (root, first) = (from.clone(), findings.later_chain(from, 0).await?);
                let first = first.ok_or_else(|| no_chain(from))?;
                let plan =
                    move || Increment::to(&root, first, None, &BTreeSet::new(), Default::default());
                aside(plan).await?.check_files().await?;
                self.database.begin_following(from.clone()).await?;
            }
        }
        let last = series.last().unwrap_or_default();
        self.catch_up(&mut findings, last, progress).await.map_err(|error| {
            error.with_hint("The system goes on trying, until \"understudy promote\".")
        })
    }

    /// Applies what the path has, and ends the following. Gives the warnings for the operator.
    pub async fn promote(&self, is_again: bool, progress: &Mutex<Progress>) -> Result<Vec<String>> {
        let (mut findings, mut warnings) = (self.take_turn().await, Vec::new());
        let Some((Following { from, .. }, _)) = self.take_up().await? else {
            let refusal = SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE;
            // An earlier attempt of the same command may have lost only its answer.
            return is_again
                .then(Vec::new)
                .ok_or_else(|| refusal.error("the system follows nothing"));
        };
        let root = from.clone();
        let outcome = match in_time(&from, move || list_patiently(&root)).await {
            Ok(series) => {
                self.catch_up(&mut findings, series.last().unwrap_or(u64::MAX), progress).await
            }
            Err(error) => Err(error),
        };
        match outcome {
            Err(error) if !is_of_path(&error) => {
                return Err(error.with_hint(format!(
                    "The system still follows. Mend that and run it again. To do without the later \
                     backups, move them out of {from}."
                )));
            }
            Err(error) => {
                warnings.push(format!("later backups may be left out: {}", error.message))
            }
            Ok(()) => {}
        }
        if let Some((following, _)) = self.take_up().await? {
            self.database.end_following(&following).await?;
            progress.lock().covers = following.applied.map(|it| (it.time, it.time));
        }
        let left = self.discard_staged().await.err();
        warnings
            .extend(left.map(|error| format!("run restore --discard, since {}", error.message)));
        Ok(warnings)
    }

    /// For a command, which may take the work from a gateway that is just committing.
    async fn take_up(&self) -> Result<Option<(Following, BTreeSet<TableId>)>> {
        loop {
            match self.database.take_up_following().await {
                Err(error) if error.state == SqlState::SERIALIZATION_FAILURE => {}
                outcome => return outcome,
            }
        }
    }

    async fn catch_up(
        &self,
        findings: &mut Findings,
        last: u64,
        progress: &Mutex<Progress>,
    ) -> Result<()> {
        let (mut failures, mut path_failures, mut total) = (0, 0, Progress::default());
        loop {
            *progress.lock() = Progress { rows: 0, bytes: 0, ..total };
            match self.advance(findings, progress).await {
                Ok(has_advanced) => {
                    let Progress { rows, bytes, .. } = total;
                    (failures, path_failures, total) = (0, 0, *progress.lock());
                    (total.rows, total.bytes) = (total.rows + rows, total.bytes + bytes);
                    *progress.lock() = total;
                    let applied = self.database.following().and_then(|it| it.applied);
                    if !has_advanced || applied.is_some_and(|it| it.number >= last) {
                        self.note(None);
                        return Ok(());
                    }
                }
                Err(error) if is_of_path(&error) => match path_failures {
                    MAX_PATH_FAILURES => return Err(error),
                    _ => path_failures += 1,
                },
                Err(error) if failures == MAX_FAILURES => return Err(error),
                Err(_) => failures += 1,
            }
            sleep(POLL_GAP * (failures + path_failures)).await;
        }
    }

    /// Applies the next backup, and says whether there was one.
    async fn advance(&self, findings: &mut Findings, progress: &Mutex<Progress>) -> Result<bool> {
        let Some((following, mut held)) = self.database.take_up_following().await? else {
            return Ok(false);
        };
        let (from, before) = (&following.from, following.applied);
        let salvaged = backup::last_salvage(&self.workers).await?;
        let mut number = match before {
            _ if findings.chain > before.map_or(0, |it| it.number) => findings.chain,
            None => findings.later_chain(from, 0).await?.ok_or_else(|| no_chain(from))?,
            Some(before) if before.salvaged != salvaged => before.number,
            Some(before) => {
                let lists = findings.listed.is_none_or(|it| it.elapsed() > LISTING_GAP);
                let root = from.clone();
                if !in_time(from, move || Series::goes_beyond(&root, before.number, lists)).await? {
                    findings.listed = if lists { Some(Instant::now()) } else { findings.listed };
                    return Ok(false);
                }
                before.number + 1
            }
        };
        loop {
            let too_large = findings.too_large.iter().filter(|(of, _)| *of == number);
            too_large.flat_map(|(_, tables)| tables).for_each(|table| _ = held.remove(table));
            let (root, tables, mut changed) = (from.clone(), held.clone(), Vec::new());
            let applying = async {
                let plan = move || Increment::to(&root, number, before, &tables, salvaged);
                let increment = aside(plan).await?;
                changed.extend(increment.changed());
                increment.check_files().await?;
                let applied =
                    self.database.apply_backup(&self.workers, &following, &increment, progress);
                applied.await.map_err(of_one_worker)?;
                Ok::<_, SqlError>(increment.applied.time)
            };
            match applying.await {
                Ok(time) => {
                    tracing::info!(number, of = show_time(time), "a backup has been applied");
                    return self.discard_staged().await.map(|()| true);
                }
                Err(error) if backup::is_too_large(&error) && !changed.is_empty() => {
                    tracing::info!(
                        number,
                        "a backup's changes do not fit, so its tables are loaded"
                    );
                    findings.too_large = Some((number, changed));
                }
                Err(error) if backup::is_unusable(&error) => {
                    number = findings.later_chain(from, number).await?.ok_or(error)?;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Frees what has been staged for backups that were passed over.
    async fn discard_staged(&self) -> Result<()> {
        backup::discard_unfinished(&self.workers, self.database.coordinator()).await.map(drop)
    }
}

impl Findings {
    /// The first backup of the last chain, if that is later than `number`.
    async fn later_chain(&mut self, from: &Location, number: u64) -> Result<Option<u64>> {
        let (root, after) = (from.clone(), number.max(self.searched));
        let search = move || {
            let series = Series::list(&root)?;
            Ok::<_, SqlError>((series.last_chain_after(after)?, series.last()))
        };
        let (found, last) = aside(search).await?;
        (self.chain, self.searched) = (found.unwrap_or(self.chain), last.unwrap_or(after));
        Ok(Some(self.chain).filter(|&chain| chain > number))
    }
}

fn no_chain(from: &Location) -> SqlError {
    SqlState::DATA_CORRUPTED.error(format!("no backup in {from} that begins a chain can be read"))
}

/// Blocks. A promotion gives up the backups that it cannot list, so one failure is not believed.
fn list_patiently(root: &Location) -> Result<Series> {
    for failures in 1..=MAX_PATH_FAILURES {
        if let Ok(series) = Series::list(root) {
            return Ok(series);
        }
        std::thread::sleep(POLL_GAP * failures);
    }
    Series::list(root)
}

async fn in_time<T: Send + 'static>(
    from: &Location,
    look: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let silent = |_| SqlState::IO_ERROR.error(format!("{from} does not answer"));
    timeout(PATH_TIMEOUT, aside(look)).await.map_err(silent)?
}

/// Whether the backups are at fault, and not the system that applies them.
fn is_of_path(error: &SqlError) -> bool {
    use SqlState as State;
    [State::DATA_CORRUPTED, State::IO_ERROR, State::UNDEFINED_FILE, State::INSUFFICIENT_PRIVILEGE]
        .contains(&error.state)
}

/// The gateway has just found every file. So if a worker cannot read one, the backup is not lost.
fn of_one_worker(error: SqlError) -> SqlError {
    if error.state == SqlState::DATA_CORRUPTED || !is_of_path(&error) {
        return error;
    }
    let message = format!("a worker cannot read what the gateway can: {}", error.message);
    SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE.error(message)
}
