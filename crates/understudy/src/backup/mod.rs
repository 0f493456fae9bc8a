//! Backup and restore.
//!
//! ```text
//! manifest.json                          the catalog, and every file with its size and SHA-256
//! tables/SCHEMA.TABLE/slice-N.parquet    one slice's rows of one table
//! ```
//!
//! A gateway holds the transaction and hands out the work, and the workers read and write the
//! files, so a backup lies in an S3-compatible store or at a path that every machine sees. The
//! manifest is written last: a directory without one is not a backup. A restore is one transaction,
//! so it leaves everything or nothing.

mod checksum;
mod destination;
mod files;
mod manifest;
mod old_formats;
mod restoring;
mod saving;

use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use understudy_files::{Location, aside};
use understudy_formats::Format;
use understudy_placement::WorkerId;
use understudy_sql::{Database, TableChoice};
use understudy_values::SqlError;

pub use checksum::Summary;
pub use files::{FileTask, FileWork};

/// A job stops when the command that started it has not asked how it is going for this long.
const ABANDONED_AFTER: Duration = Duration::from_secs(15);

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum BackupError {
    #[error("{0} is not empty")]
    Occupied(Location),
    #[error("another backup is being written to {0}")]
    InUse(Location),
    #[error("{0} holds no complete backup: it has no manifest")]
    Incomplete(Location),
    #[error("the backup is damaged: {path} {flaw}")]
    Damaged { path: Location, flaw: String },
    #[error("{0} does not read back as it was written")]
    Altered(Location),
    #[error("the backup's manifest.json has format {0}, and this program reads none after \
             {newest}", newest = Format::CURRENT)]
    Format(Format),
    #[error("cannot use {path}: {reason}")]
    File { path: Location, reason: String },
    #[error("{}{}", .0.message, .0.hint.as_ref().map_or(String::new(), |it| format!(". {it}")))]
    Store(#[from] SqlError),
    #[error("{0}")]
    Unavailable(String),
    #[error("{0}")]
    Database(String),
    /// Not a failure: so many rows are stored, and the rest need a turn of their own.
    #[error("the rows after the first {0} of a file must be restored alone")]
    NeedsTurn(u64),
    #[error("this gateway is already running a backup or a restore")]
    Busy,
    #[error("the command stopped asking for progress")]
    Abandoned,
}

type Result<T> = std::result::Result<T, BackupError>;

fn database_error(error: impl std::fmt::Display) -> BackupError {
    BackupError::Database(error.to_string())
}

trait At<T> {
    fn at(self, path: &Location) -> Result<T>;
}

impl<T, E: std::fmt::Display> At<T> for std::result::Result<T, E> {
    fn at(self, path: &Location) -> Result<T> {
        self.map_err(|error| BackupError::File { path: path.clone(), reason: error.to_string() })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Job {
    Backup(Location),
    /// Of everything, or of one table.
    Restore(Location, Option<TableChoice>),
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub tables: usize,
    pub files: u64,
    pub total_files: u64,
    pub rows: u64,
    pub bytes: u64,
    /// A restore has committed, and its definitions and keys are being checked.
    pub is_reviewing: bool,
}

/// Has a worker read or write one file.
pub type SendFileTask = fn(&Database, WorkerId, FileTask) -> BoxFuture<'_, Result<Option<Summary>>>;

/// Runs one job at a time on a gateway.
pub struct Jobs {
    send_task: SendFileTask,
    turn: tokio::sync::Mutex<()>,
    progress: Mutex<Progress>,
    last_asked: Mutex<Option<Instant>>,
}

impl Jobs {
    pub fn new(send_task: SendFileTask) -> Jobs {
        Jobs {
            send_task,
            turn: Default::default(),
            progress: Mutex::default(),
            last_asked: Mutex::default(),
        }
    }

    /// Also gives the warnings for the operator.
    pub async fn run(&self, database: &Database, job: Job) -> Result<(Progress, Vec<String>)> {
        let _turn = self.turn.try_lock().map_err(|_| BackupError::Busy)?;
        (*self.progress.lock(), *self.last_asked.lock()) =
            (Progress::default(), Some(Instant::now()));
        let abandoned = async {
            while self.last_asked.lock().is_some_and(|asked| asked.elapsed() < ABANDONED_AFTER) {
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        };
        let work = async {
            match &job {
                Job::Backup(to) => saving::run(database, to, self.send_task, &self.progress)
                    .await
                    .map(|()| Vec::new()),
                Job::Restore(from, choice) => {
                    restoring::run(database, from, choice.as_ref(), self.send_task, &self.progress)
                        .await
                }
            }
        };
        let outcome = tokio::select! {
            outcome = work => outcome.map(|warnings| (self.progress(), warnings)),
            () = abandoned => Err(BackupError::Abandoned),
        };
        // A warning may quote a row, which a log must not.
        tracing::info!(?job, outcome = ?outcome.as_ref().map(|it| it.0), "a job ended");
        outcome
    }

    pub fn progress(&self) -> Progress {
        *self.last_asked.lock() = Some(Instant::now());
        *self.progress.lock()
    }
}

impl Progress {
    fn count(&mut self, file: Option<&Summary>) {
        self.files += 1;
        self.rows += file.map_or(0, |file| file.rows);
        self.bytes += file.map_or(0, |file| file.bytes);
    }
}
