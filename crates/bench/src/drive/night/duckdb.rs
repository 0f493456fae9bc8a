//! The batch on DuckDB, as a yardstick: one copy, in a file, with every core and nobody else using
//! it.
//!
//! In its favour, it holds only the days of history that the batch reads, and no key but the one
//! that the merge needs.

use std::path::Path;
use std::process::Command;

use serde::Deserialize;
use serde_json::json;

use super::batch::{RESTOCK, delete_expired, merge_summaries};
use crate::error::BenchError;
use crate::grocery::calendar::{FIRST_KEPT, MERGED};
use crate::grocery::schema::Table;
use crate::grocery::sums::DataSet;
use crate::load::{csv_of_day, csv_of_units, units_and_rows};
use crate::parallel;
use crate::record::night::Batch;
use crate::target::output;

const RUNS: u32 = 3;
const FILES_PER_TABLE: u64 = 64;

/// For each statement, and then for `COMMIT`.
#[derive(Deserialize)]
struct Measured {
    seconds: [f64; 4],
    rows: [u64; 3],
}

pub fn measure(python: &Path, directory: &Path, data: &DataSet) -> Result<Vec<Batch>, BenchError> {
    write_files(directory, data).map_err(BenchError::io("write DuckDB's files"))?;
    let printed = output(Command::new(python).arg(directory.join("measure.py")).arg(directory))?;
    let runs: Vec<Measured> =
        serde_json::from_str(&printed).map_err(BenchError::io("understand DuckDB's results"))?;
    let batch = |measured: Measured| {
        let (rows, seconds) =
            (measured.rows.iter().sum::<u64>(), measured.seconds.iter().sum::<f64>());
        let [update_seconds, merge_seconds, delete_seconds, end_seconds] = measured.seconds;
        Batch {
            attempts: 1,
            rows,
            rows_per_second: rows as f64 / seconds,
            seconds,
            update_seconds,
            merge_seconds,
            delete_seconds,
            end_seconds,
            ..Batch::default()
        }
    };
    Ok(runs.into_iter().map(batch).collect())
}

fn write_files(directory: &Path, data: &DataSet) -> std::io::Result<()> {
    let save = |table: Table, number: usize, text: Vec<u8>| match text.is_empty() {
        true => Ok(()),
        false => std::fs::write(directory.join(format!("{}-{number:06}.csv", table.name())), text),
    };
    let days: Vec<_> = (0..FIRST_KEPT).chain(MERGED).collect();
    let mut saved =
        parallel::map(days.len(), |nth| save(Table::SaleLine, nth, csv_of_day(data, days[nth])));
    for table in [Table::Stock, Table::Delivery, Table::DailySummary] {
        let (units, _) = units_and_rows(data, table);
        let start = |nth: usize| units * nth as u64 / FILES_PER_TABLE;
        let piece = |nth| save(table, nth, csv_of_units(data, table, start(nth)..start(nth + 1)));
        saved.extend(parallel::map(FILES_PER_TABLE as usize, piece));
    }
    saved.into_iter().collect::<std::io::Result<()>>()?;

    let definition = |table: Table| {
        let unkeyed =
            table.columns().split_once(", PRIMARY KEY").filter(|_| table != Table::DailySummary);
        (table.name(), unkeyed.map_or(table.columns(), |(columns, _)| columns))
    };
    let tables = [Table::SaleLine, Table::Stock, Table::Delivery, Table::DailySummary];
    let job = json!({
        "threads": parallel::cores(),
        "tables": tables.map(definition),
        "statements": [RESTOCK, merge_summaries(), delete_expired()],
        "runs": RUNS,
    });
    std::fs::write(directory.join("job.json"), job.to_string())?;
    std::fs::write(directory.join("measure.py"), include_str!("duckdb.py"))
}
