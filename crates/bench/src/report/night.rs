//! The section of the printed report that describes the nightly batch.

use std::fmt::{self, Formatter};

use indicatif::{HumanBytes, HumanCount};

use super::table::{count, seconds};
use crate::engine::Engine;
use crate::record::night::{Batch, Night};

pub fn write(night: &Night, engine: Engine, out: &mut Formatter<'_>) -> fmt::Result {
    writeln!(out)?;
    if let Some(copy) = &night.copy {
        let (rows, time, rate) =
            (HumanCount(copy.rows), seconds(copy.seconds), count(copy.rows_per_second));
        writeln!(out, "One stream of COPY stored {rows} rows in {time} ({rate} a second)")?;
    }
    for rolled_back in night.rolled_back_earlier.iter().chain(&night.rolled_back) {
        write_batch("Rolled back", "rollback", &rolled_back.batch, out)?;
        write!(
            out,
            "  writable again after {}; a scan of stock took {} before and {} just after",
            seconds(rolled_back.writable_after_seconds),
            seconds(rolled_back.scan_before_seconds),
            seconds(rolled_back.scan_after_seconds),
        )?;
        match rolled_back.space_back_after_seconds {
            Some(after) => writeln!(out, "; space back after {}", seconds(after))?,
            None => writeln!(out)?,
        }
    }
    if let Some(committed) = &night.committed {
        write_batch("Committed", "commit", committed, out)?;
    }
    if let Some(slowdown) = night.fault_slowdown {
        writeln!(out, "With the fault it took {slowdown:.2} times as long as the median before")?;
    }
    if let Some(crashes) = &night.crashes {
        writeln!(
            out,
            "SQL was served {} after every process was killed in mid-batch, \
             and {} after a second crash with {} left to undo",
            seconds(crashes.served_after_seconds),
            seconds(crashes.served_again_after_seconds),
            HumanBytes(crashes.left_to_undo_bytes),
        )?;
    }
    for batch in &night.duckdb {
        write_batch("DuckDB committed", "commit", batch, out)?;
    }
    if engine == Engine::Postgres {
        writeln!(out, "PostgreSQL ran the batch at repeatable read, with stock locked first")?;
    }
    Ok(())
}

fn write_batch(outcome: &str, ending: &str, batch: &Batch, out: &mut Formatter<'_>) -> fmt::Result {
    let (rows, time, rate) =
        (HumanCount(batch.rows), seconds(batch.seconds), count(batch.rows_per_second));
    writeln!(
        out,
        "{outcome} a batch of {rows} rows in {time} ({rate} a second), at attempt {}",
        batch.attempts
    )?;
    let [update, merge, delete, end] =
        [batch.update_seconds, batch.merge_seconds, batch.delete_seconds, batch.end_seconds]
            .map(seconds);
    write!(out, "  update {update}, merge {merge}, delete {delete}, {ending} {end}")?;
    match batch.most_worker_memory_bytes {
        Some(bytes) => writeln!(out, "; at most {} of memory in a worker", HumanBytes(bytes))?,
        None => writeln!(out)?,
    }
    let Some(space) = batch.space else { return Ok(()) };
    let [journal, pinned, undecided] =
        [space.journal_bytes, space.pinned_bytes, space.undecided_bytes]
            .map(|bytes| bytes as f64 / batch.rows as f64);
    writeln!(
        out,
        "  bytes a row, on both copies together: journal {journal:.2}, pinned {pinned:.1}, \
         new {undecided:.1}"
    )
}
