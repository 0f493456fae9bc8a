//! The backup or restore that a gateway runs for a command. This joins the catalog's part in it to
//! the workers'.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use understudy_files::{Location, aside};
use understudy_formats::Format;
use understudy_jobs::Workers;
use understudy_jobs::backup::{
    self, JobId, Manifest, Progress, RESTORING, RestorePlan, Series, Unsigned,
};
use understudy_sql::{Database, TableChoice, entry_of_unnumbered_backup, table_in_entry};
use understudy_values::{Result, SqlState};

use crate::follower::Follower;

/// A job stops when the command that started it has not asked how it is going for so many seconds.
/// They are counted one by one, so that a pause of the gateway is not held against the command.
const ABANDONED_AFTER_SECONDS: u32 = 15;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Job {
    Backup(Location),
    IncrementalBackup {
        to: Location,
        begins_chain: bool,
    },
    /// Of everything, or of one table. The time is in microseconds since 1970.
    Restore {
        from: Location,
        at: Option<i64>,
        choice: Option<TableChoice>,
        accepts_doubt: bool,
        unsigned: Unsigned,
    },
    DiscardRestores,
    Follow(Location),
    Promote,
}

/// Runs one job at a time.
pub struct Jobs {
    pub follower: Arc<Follower>,
    turn: tokio::sync::Mutex<()>,
    /// Whose job has the turn, or had it last.
    command: AtomicU64,
    progress: Mutex<Progress>,
    seconds_unasked: AtomicU32,
}

impl Jobs {
    pub fn start(database: &Database) -> Jobs {
        let (turn, command, progress, seconds_unasked) = Default::default();
        let follower = Follower::start(database.clone());
        Jobs { follower, turn, command, progress, seconds_unasked }
    }

    /// Also gives the warnings for the operator.
    pub async fn run(
        &self,
        database: &Database,
        id: JobId,
        job: Job,
    ) -> Result<(Progress, Vec<String>)> {
        let refusal = |reason| SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE.error(reason);
        let _turn = match self.turn.try_lock() {
            Ok(turn) => turn,
            // The command has lost its connection, and its earlier attempt is still running.
            Err(_) if self.command.load(Relaxed) == id.command => self.turn.lock().await,
            Err(_) => return Err(refusal("this gateway is already running a backup or a restore")),
        };
        self.command.store(id.command, Relaxed);
        *self.progress.lock() = Progress::default();
        self.seconds_unasked.store(0, Relaxed);
        let abandoned = async {
            while self.seconds_unasked.fetch_add(1, Relaxed) < ABANDONED_AFTER_SECONDS {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        };
        let outcome = tokio::select! {
            warnings = self.work(database, id, &job) => {
                warnings.map(|it| (self.progress(id), it))
            }
            () = abandoned => Err(refusal("the command stopped asking for progress")),
        };
        // The next command may ask for its progress before its job has begun.
        *self.progress.lock() = Progress::default();
        // A warning may quote a row, which a log must not.
        tracing::info!(?job, outcome = ?outcome.as_ref().map(|it| it.0), "a job ended");
        outcome
    }

    /// Only a job's own command keeps it alive.
    pub fn progress(&self, id: JobId) -> Progress {
        if self.command.load(Relaxed) != id.command {
            return Progress::default();
        }
        self.seconds_unasked.store(0, Relaxed);
        *self.progress.lock()
    }

    async fn work(&self, database: &Database, id: JobId, job: &Job) -> Result<Vec<String>> {
        let workers =
            Workers { host: database.host().clone(), council: database.council().clone() };
        let began = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let (snapshot, progress) = (database.begin_backup(), &self.progress);
        let mut warnings = match job {
            Job::Backup(to) => {
                backup::save(&workers, id, snapshot, to, progress).await.map(|()| Vec::new())?
            }
            &Job::IncrementalBackup { ref to, begins_chain } => {
                let (covers, warnings) = backup::add_to_series(
                    &workers,
                    id,
                    snapshot,
                    table_in_entry,
                    to,
                    begins_chain,
                    progress,
                )
                .await?;
                progress.lock().covers = Some(covers);
                warnings
            }
            &Job::Restore { ref from, at, ref choice, accepts_doubt, unsigned } => {
                let (workers, choice) = (&workers, choice.as_ref());
                return Restore {
                    database,
                    workers,
                    id,
                    from,
                    at,
                    choice,
                    accepts_doubt,
                    unsigned,
                    progress,
                }
                .run()
                .await;
            }
            Job::Follow(from) => {
                return self.follower.follow(from, progress).await.map(|()| Vec::new());
            }
            Job::Promote => return self.follower.promote(id.attempt > 0, progress).await,
            Job::DiscardRestores => {
                let tables = backup::discard_unfinished(&workers, database.coordinator()).await?;
                progress.lock().tables = tables;
                return Ok(Vec::new());
            }
        };
        let unnoted = database.note_backup(began).await.err();
        warnings.extend(unnoted.map(|error| format!("status will not show this backup: {error}")));
        Ok(warnings)
    }
}

#[derive(Clone, Copy)]
struct Restore<'r> {
    database: &'r Database,
    workers: &'r Workers,
    id: JobId,
    from: &'r Location,
    at: Option<i64>,
    choice: Option<&'r TableChoice>,
    accepts_doubt: bool,
    unsigned: Unsigned,
    progress: &'r Mutex<Progress>,
}

/// What a restore has learned of its backup.
struct Findings {
    warnings: Vec<String>,
    /// See [`Manifest::rules`].
    rules: Format,
}

impl Restore<'_> {
    async fn run(self) -> Result<Vec<String>> {
        let Restore { database, id, from, choice, progress, .. } = self;
        let mut found = Findings { warnings: Vec::new(), rules: Format::CURRENT };
        let loaded = match Series::find(from).await? {
            Some(series) => self.load_series(series, &mut found).await,
            None if self.at.is_some() => {
                let message = format!("{from} holds no incremental backup, which --at needs");
                return Err(SqlState::UNDEFINED_FILE.error(message));
            }
            None => self.load_full(&mut found).await,
        };
        // The objects that are in its way may be those of its own earlier attempt.
        if let Err(error) = loaded
            && !database.has_restored(id.command).await.unwrap_or(false)
        {
            return Err(error);
        }
        progress.lock().is_reviewing = true;
        let unreviewed =
            |error| (vec![format!("the definitions could not be checked: {error}")], 0);
        let (warnings, broken_keys) =
            database.review_restore(choice, found.rules).await.unwrap_or_else(unreviewed);
        let mut progress = progress.lock();
        (progress.is_reviewing, progress.broken_keys) = (false, broken_keys);
        Ok([found.warnings, warnings].concat())
    }

    async fn load_series(self, mut series: Series, found: &mut Findings) -> Result<()> {
        series.unsigned = self.unsigned;
        let (at, only) = (self.at, self.choice.map(|choice| choice.saved.clone()));
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64;
        let (listed, name) = (series.clone(), only.clone());
        let numbers = aside(move || listed.backups_for(at, name.as_ref(), now)).await?;
        for &number in &numbers {
            let (series, only) = (series.clone(), only.clone());
            let mut plan = aside(move || series.plan(number, at, only.as_ref())).await;
            let loaded = match &mut plan {
                Ok(RestorePlan { doubt: Some(doubt), .. }) if !self.accepts_doubt => {
                    found.warnings.push(doubt.clone());
                    return Err(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE
                        .error(format!("nothing was restored: {}", found.warnings.join("; and ")))
                        .with_hint("To restore it all the same, add --accept-doubt."));
                }
                Ok(plan) => self.load_plan(plan).await,
                Err(error) => Err(error.clone()),
            };
            let has_other = numbers.last() != Some(&number);
            match loaded {
                Err(error) if backup::is_unusable(&error) && has_other => {
                    found.warnings.push(format!("backup {number} is not used: {}", error.message));
                    if let Ok(plan) = plan {
                        plan.discard(self.workers, self.database.coordinator()).await?;
                    }
                }
                _ => {
                    found.warnings.extend(plan.into_iter().flat_map(|plan| plan.warnings));
                    return loaded;
                }
            }
        }
        unreachable!("some backup was chosen, and the last one's outcome stands")
    }

    async fn load_plan(self, plan: &mut RestorePlan) -> Result<()> {
        let Restore { database, workers, id, progress, .. } = self;
        let renamed = |it: &TableChoice| TableChoice { saved: plan.rename(&it.new), ..it.clone() };
        let choice = self.choice.map(renamed);
        plan.check_files().await?;
        // This transaction only shows that the objects can be made, and what their shapes are.
        let tables = database.begin_planned_restore(plan, choice.as_ref()).await?.tables;
        let rows = plan.stage(workers, database.coordinator(), &tables, progress).await;
        let rows = rows.map_err(|error| match error.hint {
            Some(_) => error,
            None => {
                error.with_hint("Run it again to go on, or free its rows with restore --discard.")
            }
        })?;
        let (made, staged) = database.finish_planned_restore(plan, choice.as_ref()).await?;
        plan.warnings.extend(made.warnings);
        if made.transaction.catalog().scan(RESTORING).next().is_some() {
            let warning = "another restore is unfinished; finish it, or run restore --discard";
            plan.warnings.push(warning.to_owned());
        }
        // Before the commit, since the gateway may not outlive that.
        database.forget_staging(&staged, None).await?;
        rows.confirm(workers).await?;
        let committed = database.commit_restore(made.transaction, id.command).await?;
        // Without this, `AS OF` only shows the finished tables a moment early.
        _ = database.forget_staging(&staged, committed).await;
        Ok(())
    }

    async fn load_full(self, found: &mut Findings) -> Result<()> {
        let Restore { database, workers, id, from, choice, unsigned, progress, .. } = self;
        let (root, numbered) = (from.clone(), |key: &str, bytes: Vec<u8>| {
            entry_of_unnumbered_backup(key, bytes.into())
        });
        let mut manifest = aside(move || Manifest::read(&root, numbered, unsigned)).await?;
        if let Some(choice) = choice {
            manifest.tables.retain(|it| choice.is(&it.schema, &it.name));
            manifest.tables.iter_mut().for_each(|it| (it.schema, it.name) = choice.new.clone());
        }
        manifest.check_files(from).await?;
        let image = manifest.image(from)?;
        found.rules = manifest.rules;
        let mut made = match choice {
            Some(choice) => database.begin_restore_of_table(image, choice).await?,
            None => database.begin_restore(image, manifest.rules).await?,
        };
        backup::restore_rows(workers, &manifest, from, &mut made, progress).await?;
        found.warnings = made.warnings;
        database.commit_restore(made.transaction, id.command).await.map(drop)
    }
}
