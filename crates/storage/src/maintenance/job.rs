//! The work that maintenance hands out: a rewrite of some parts, or a step for a tablet index.
//!
//! Either kind writes new files without the slice's lock, and then becomes a [`Change`] under it.

use super::indexing::{FinishedIndexJob, IndexJob};
use super::rewrite::{FinishedRewrite, Rewrite};
use crate::{Change, Result, SliceRows};

/// Work that [`Maintenance`](crate::Maintenance) has chosen, and that has yet to run.
pub struct Job(pub(super) Kind<Rewrite, IndexJob>);

/// The files that a [`Job`] wrote. Keep it until its change has been applied, because it keeps
/// those files in use.
pub struct FinishedJob(Kind<FinishedRewrite, FinishedIndexJob>);

pub(super) enum Kind<R, I> {
    Rewrite(R),
    Index(I),
}

impl Job {
    /// Whether it writes out runs, and so will free memory.
    pub fn is_flush(&self) -> bool {
        matches!(&self.0, Kind::Rewrite(rewrite) if rewrite.is_flush())
    }

    /// Whether it builds a tablet index, and so rewrites no rows.
    pub fn is_indexing(&self) -> bool {
        matches!(self.0, Kind::Index(_))
    }

    /// Writes new files, which are not yet synced. Call it without the slice's lock.
    pub fn run(self) -> Result<FinishedJob> {
        Ok(FinishedJob(match self.0 {
            Kind::Rewrite(rewrite) => Kind::Rewrite(rewrite.run()?),
            Kind::Index(job) => Kind::Index(job.run()?),
        }))
    }
}

impl FinishedJob {
    /// The files that must be synced on both copies before [`SliceRows::finish`].
    pub fn files(&self) -> Vec<String> {
        match &self.0 {
            Kind::Rewrite(rewrite) => rewrite.files(),
            Kind::Index(job) => job.files(),
        }
    }
}

impl SliceRows {
    /// Turns a finished job into a change, which must be applied before the lock is released.
    /// Returns `None` if the job is out of date.
    pub fn finish(&self, job: &FinishedJob) -> Option<Change> {
        match &job.0 {
            Kind::Rewrite(rewrite) => self.finish_rewrite(rewrite),
            Kind::Index(job) => job.change_to(self),
        }
    }
}
