//! The backup or restore that a gateway runs for a command. This joins the catalog's part in it to
//! the workers'.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use understudy_files::{Location, aside};
use understudy_jobs::backup::{self, Manifest, Progress, RESTORING, Series};
use understudy_jobs::{Workers, task_failure};
use understudy_sql::{Database, TableChoice, entry_of_unnumbered_backup, table_in_entry};
use understudy_values::{Result, SqlState};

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
    },
    DiscardRestores,
}

/// Runs one job at a time.
#[derive(Default)]
pub struct Jobs {
    turn: tokio::sync::Mutex<()>,
    progress: Mutex<Progress>,
    seconds_unasked: AtomicU32,
}

impl Jobs {
    /// Also gives the warnings for the operator.
    pub async fn run(&self, database: &Database, job: Job) -> Result<(Progress, Vec<String>)> {
        let refusal = |reason| SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE.error(reason);
        let busy = |_| refusal("this gateway is already running a backup or a restore");
        let _turn = self.turn.try_lock().map_err(busy)?;
        *self.progress.lock() = Progress::default();
        self.seconds_unasked.store(0, Relaxed);
        let abandoned = async {
            while self.seconds_unasked.fetch_add(1, Relaxed) < ABANDONED_AFTER_SECONDS {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        };
        let outcome = tokio::select! {
            warnings = self.work(database, &job) => warnings.map(|it| (self.progress(), it)),
            () = abandoned => Err(refusal("the command stopped asking for progress")),
        };
        // The next command may ask for its progress before its job has begun.
        *self.progress.lock() = Progress::default();
        // A warning may quote a row, which a log must not.
        tracing::info!(?job, outcome = ?outcome.as_ref().map(|it| it.0), "a job ended");
        outcome
    }

    pub fn progress(&self) -> Progress {
        self.seconds_unasked.store(0, Relaxed);
        *self.progress.lock()
    }

    async fn work(&self, database: &Database, job: &Job) -> Result<Vec<String>> {
        let workers =
            Workers { host: database.host().clone(), council: database.council().clone() };
        let began = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let (snapshot, progress) = (database.begin_backup(), &self.progress);
        let mut warnings = match job {
            Job::Backup(to) => {
                backup::save(&workers, snapshot, to, progress).await.map(|()| Vec::new())?
            }
            &Job::IncrementalBackup { ref to, begins_chain } => {
                let (covers, warnings) = backup::add_to_series(
                    &workers,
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
            Job::Restore { from, at, choice } => {
                return self.restore(database, &workers, from, *at, choice.as_ref()).await;
            }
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

    async fn restore(
        &self,
        database: &Database,
        workers: &Workers,
        from: &Location,
        at: Option<i64>,
        choice: Option<&TableChoice>,
    ) -> Result<Vec<String>> {
        let (warnings, has_old_rules) = match Series::find(from).await? {
            Some(series) => (self.load_series(database, workers, series, at, choice).await?, false),
            None if at.is_some() => {
                let message = format!("{from} holds no incremental backup, which --at needs");
                return Err(SqlState::UNDEFINED_FILE.error(message));
            }
            None => self.load_full(database, workers, from, choice).await?,
        };
        self.progress.lock().is_reviewing = true;
        let unreviewed = |error| vec![format!("the definitions could not be checked: {error}")];
        let found = database.review_restore(choice, has_old_rules).await.unwrap_or_else(unreviewed);
        self.progress.lock().is_reviewing = false;
        Ok([warnings, found].concat())
    }

    async fn load_series(
        &self,
        database: &Database,
        workers: &Workers,
        series: Series,
        at: Option<i64>,
        choice: Option<&TableChoice>,
    ) -> Result<Vec<String>> {
        self.progress.lock().can_resume = true;
        let only = choice.map(|choice| choice.saved.clone());
        let mut plan = aside(move || series.plan(at, only.as_ref())).await?;
        if let Some(choice) = choice {
            plan.rename(&choice.saved, &choice.new);
        }
        plan.check_files().await?;
        // This transaction only shows that the objects can be made, and what their shapes are.
        let tables = database.begin_planned_restore(&plan, choice).await?.tables;
        plan.stage(workers, database.coordinator(), &tables, &self.progress).await.map_err(
            |error| match error.hint {
                Some(_) => error,
                None => error
                    .with_hint("Run it again to go on, or free its rows with restore --discard."),
            },
        )?;
        let (made, staged) = database.finish_planned_restore(&plan, choice).await?;
        if made.transaction.catalog().scan(RESTORING).next().is_some() {
            let warning = "another restore is unfinished; finish it, or run restore --discard";
            plan.warnings.push(warning.to_owned());
        }
        made.transaction.commit().await.map_err(task_failure)?;
        let uncut = database.forget_staging(staged).await.err();
        let warn = |error| format!("AS OF may show the tables as they were being filled: {error}");
        plan.warnings.extend(uncut.map(warn));
        Ok(plan.warnings)
    }

    /// Gives the warnings, and whether the backup's SQL was written under old rules.
    async fn load_full(
        &self,
        database: &Database,
        workers: &Workers,
        from: &Location,
        choice: Option<&TableChoice>,
    ) -> Result<(Vec<String>, bool)> {
        let (root, numbered) = (from.clone(), |key: &str, bytes: Vec<u8>| {
            entry_of_unnumbered_backup(key, bytes.into())
        });
        let mut manifest = aside(move || Manifest::read(&root, numbered)).await?;
        if let Some(choice) = choice {
            manifest.tables.retain(|it| choice.is(&it.schema, &it.name));
            manifest.tables.iter_mut().for_each(|it| (it.schema, it.name) = choice.new.clone());
        }
        manifest.check_files(from).await?;
        let image = manifest.image(from)?;
        let has_old_rules = image.has_old_rules();
        let mut made = match choice {
            Some(choice) => database.begin_restore_of_table(image, choice).await?,
            None => database.begin_restore(image).await?,
        };
        backup::restore_rows(workers, &manifest, from, &mut made, &self.progress).await?;
        made.transaction.commit().await.map_err(task_failure)?;
        Ok((made.warnings, has_old_rules))
    }
}
