//! What a night measures. The fields are part of the JSON report.

use serde::Serialize;

#[derive(Debug, Default, Serialize)]
pub struct Night {
    pub copy: Option<Copied>,
    /// All but the last, if the batch was rolled back several times.
    pub rolled_back_earlier: Vec<RolledBack>,
    pub rolled_back: Option<RolledBack>,
    pub committed: Option<Batch>,
    /// The time of the batch that met the fault, over the median of those before it.
    pub fault_slowdown: Option<f64>,
    pub crashes: Option<Crashes>,
    pub duckdb: Vec<Batch>,
}

#[derive(Debug, Serialize)]
pub struct RolledBack {
    pub batch: Batch,
    /// From sending `ROLLBACK` until a write to rows that the batch had changed has committed.
    pub writable_after_seconds: f64,
    /// Two scans are made on each side of the batch, since the second of any two finds the
    /// processors' caches warm.
    pub first_scan_before_seconds: f64,
    pub scan_before_seconds: f64,
    pub scan_after_seconds: f64,
    pub second_scan_after_seconds: f64,
    /// Until nine tenths of what it wrote had left the disks, if that was within half a minute.
    pub space_back_after_seconds: Option<f64>,
}

/// One run of the nightly batch. `seconds` includes every attempt, while the times of the
/// statements are those of the last attempt.
#[derive(Debug, Default, Serialize)]
pub struct Batch {
    pub attempts: u32,
    pub rows: u64,
    pub rows_per_second: f64,
    pub seconds: f64,
    pub update_seconds: f64,
    pub merge_seconds: f64,
    pub delete_seconds: f64,
    /// The time taken by `COMMIT` or `ROLLBACK`.
    pub end_seconds: f64,
    /// The undo space in use just before a rollback. Only Understudy reports it.
    pub space: Option<Space>,
    /// The most private memory that any worker had meanwhile, if the workers are within reach.
    pub most_worker_memory_bytes: Option<u64>,
}

/// The disk and memory held for undo, summed over all workers, so that every row counts on both of
/// its copies. The feed's share is included.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Space {
    pub journal_bytes: u64,
    pub pinned_bytes: u64,
    pub undecided_bytes: u64,
    /// The time that it took to ask, which is left out of the batch's time.
    #[serde(skip)]
    pub asking_seconds: f64,
}

#[derive(Debug, Serialize)]
pub struct Copied {
    pub rows: u64,
    pub bytes: u64,
    /// Through commit.
    pub seconds: f64,
    pub rows_per_second: f64,
}

/// The recovery from two crashes of every process. Each time runs from the kill until all of
/// `stock` has been read and rows on every worker have been written.
#[derive(Debug, Serialize)]
pub struct Crashes {
    pub served_after_seconds: f64,
    /// What background undo had yet to delete at the second crash.
    pub left_to_undo_bytes: u64,
    pub served_again_after_seconds: f64,
}
