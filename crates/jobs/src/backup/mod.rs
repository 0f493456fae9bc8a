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
//! so it leaves everything or nothing. That is a *full* backup. Incremental ones form a [`Series`].

mod checksum;
mod destination;
mod files;
mod image;
mod manifest;
mod numerics;
mod old_formats;
mod restoring;
mod saving;
mod series;
mod signing;
mod verifying;
mod versions;

use serde::{Deserialize, Serialize};
use understudy_files::Location;
use understudy_values::{Result, SqlError, SqlState};

use checksum::Summary;
pub use files::serve;
pub use image::{Image, NamedTable, Tables};
pub use manifest::Manifest;
pub use numerics::for_other_programs;
pub use restoring::restore_rows;
pub use saving::save;
pub use series::{
    Applied, Increment, RESTORING, RestorePlan, Series, add_to_series, discard_unfinished,
    doubt_about, is_too_large, last_salvage, prune, show_coverage, show_time,
};
pub use signing::{Unsigned, sign_with_keys_in};
pub use verifying::{Verified, verify};

fn damaged(path: &Location, flaw: impl std::fmt::Display) -> SqlError {
    SqlState::DATA_CORRUPTED.error(format!("the backup is damaged: {path} {flaw}"))
}

/// Whether the error is of one backup, so that others of its series may still do.
pub fn is_unusable(error: &SqlError) -> bool {
    [SqlState::DATA_CORRUPTED, signing::UNTRUSTED].contains(&error.state)
}

trait At<T> {
    fn at(self, path: &Location) -> Result<T>;
}

impl<T, E: std::fmt::Display> At<T> for Result<T, E> {
    fn at(self, path: &Location) -> Result<T> {
        self.map_err(|error| SqlState::IO_ERROR.error(format!("cannot use {path}: {error}")))
    }
}

/// A command that loses its gateway sends its job to another, which must know what was done for it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct JobId {
    /// Random.
    pub command: u64,
    /// How often the command has sent the job before.
    pub attempt: u32,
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
    /// How many keys the rows of a finished restore break.
    pub broken_keys: usize,
    /// Its files hold versions of rows.
    pub is_of_series: bool,
    /// The first and the last time that a finished incremental backup can restore.
    pub covers: Option<(i64, i64)>,
}

impl Progress {
    /// Counts one task, which has written or read these files.
    fn count<'s>(&mut self, files: impl IntoIterator<Item = &'s Summary>) {
        self.files += 1;
        for file in files {
            self.rows += file.rows;
            self.bytes += file.bytes;
        }
    }
}
