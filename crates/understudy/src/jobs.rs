//! The backup or restore that a gateway runs for a command. This joins the catalog's part in it to
//! the workers'.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use understudy_files::{Location, aside};
use understudy_jobs::backup::{self, Manifest, Progress};
use understudy_jobs::{Workers, task_failure};
use understudy_sql::{Database, TableChoice, entry_of_unnumbered_backup};
use understudy_values::{Result, SqlState};

/// A job stops when the command that started it has not asked how it is going for so many seconds.
/// They are counted one by one, so that a pause of the gateway is not held against the command.
const ABANDONED_AFTER_SECONDS: u32 = 15;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Job {
    Backup(Location),
    /// Of everything, or of one table.
    Restore(Location, Option<TableChoice>),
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
        let (from, choice) = match job {
            Job::Restore(from, choice) => (from, choice.as_ref()),
            Job::Backup(to) => {
                backup::save(&workers, database.begin_backup(), to, &self.progress).await?;
                return Ok(Vec::new());
            }
        };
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
        backup::restore_rows(&workers, &manifest, from, &mut made, &self.progress).await?;
        made.transaction.commit().await.map_err(task_failure)?;
        self.progress.lock().is_reviewing = true;
        let unreviewed = |error| vec![format!("the definitions could not be checked: {error}")];
        let found = database.review_restore(choice, has_old_rules).await.unwrap_or_else(unreviewed);
        self.progress.lock().is_reviewing = false;
        Ok([made.warnings, found].concat())
    }
}
