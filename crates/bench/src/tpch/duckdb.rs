//! DuckDB as the yardstick: the same rows, the same texts and the same cores, in its own storage
//! format.
//!
//! It runs through its Python package, so that the program need not link it, and while the server
//! is idle.

use std::path::Path;
use std::process::Command;

use serde_json::json;

use super::Measured;
use super::tables::{Piece, TABLES};
use crate::error::BenchError;
use crate::parallel;
use crate::target::output;

pub fn measure(
    python: &Path,
    directory: &Path,
    scale: f64,
    queries: &[String],
    runs: u32,
) -> Result<Vec<Measured>, BenchError> {
    let pieces = Piece::all(scale);
    let write = |index: usize| {
        let piece = pieces[index];
        std::fs::write(
            directory.join(format!("{}-{:06}.csv", piece.table.name, piece.number)),
            piece.csv(),
        )
    };
    let tables: Vec<_> =
        TABLES.iter().map(|table| (table.name, table.required_columns())).collect();
    let job =
        json!({ "threads": parallel::cores(), "tables": tables, "queries": queries, "runs": runs });
    (parallel::map(pieces.len(), write).into_iter())
        .chain([std::fs::write(directory.join("job.json"), job.to_string())])
        .chain([std::fs::write(directory.join("measure.py"), include_str!("duckdb.py"))])
        .collect::<Result<(), _>>()
        .map_err(BenchError::io("write DuckDB's files"))?;
    let printed = output(Command::new(python).arg(directory.join("measure.py")).arg(directory))?;
    serde_json::from_str(&printed).map_err(BenchError::io("understand DuckDB's results"))
}
