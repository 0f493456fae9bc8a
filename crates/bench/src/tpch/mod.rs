//! The 22 queries of TPC-H, one at a time and warm, with every answer checked.
//!
//! This borrows the benchmark's data and queries but not its rules, so its figures are not TPC-H
//! results.

mod duckdb;
mod queries;
mod report;
mod tables;

use std::path::PathBuf;
use std::time::Instant;

use clap::value_parser;
use serde::Deserialize;

use self::queries::Answer;
use self::report::{Outcome, Report, Times};
use crate::connection::{Connection, Server};
use crate::engine::Engine;
use crate::error::{BenchError, Failure};
use crate::grocery::Size;
use crate::parallel;
use crate::profile::Profile;
use crate::target::{Target, TargetOptions, temporary_dir};

#[derive(Debug, clap::Args)]
#[group(id = "tpch")]
pub struct Options {
    /// About how many gigabytes of data.
    #[arg(long, value_name = "SF", default_value_t = 1.0)]
    scale_factor: f64,
    /// Timed runs of each query, after one that is not timed. The median is reported.
    #[arg(long, value_name = "N")]
    #[arg(value_parser = value_parser!(u32).range(1..), default_value_t = 3)]
    runs: u32,
    /// How many COPY statements load at once.
    #[arg(long, value_name = "N")]
    #[arg(value_parser = value_parser!(u32).range(1..), default_value_t = 8)]
    loaders: u32,
    /// Query the tables that an earlier run loaded at this scale factor.
    #[arg(long, requires = "server", conflicts_with = "postgres")]
    reuse: bool,
    /// Let Understudy keep partial results from one run of a query to the next, as it usually does.
    #[arg(long, conflicts_with = "postgres")]
    result_reuse: bool,
    /// Also time DuckDB and compare with its answers, through a Python that has the `duckdb`
    /// package.
    #[arg(long, value_name = "PYTHON")]
    duckdb: Option<PathBuf>,
    /// Print the report as JSON.
    #[arg(long)]
    json: bool,
    /// Show no progress.
    #[arg(long)]
    quiet: bool,
    #[command(flatten)]
    target: TargetOptions,
}

/// One query on one engine.
#[derive(Deserialize)]
struct Measured {
    seconds: Vec<f64>,
    answer: Answer,
}

impl Measured {
    fn median(&self) -> f64 {
        let mut seconds = self.seconds.clone();
        seconds.sort_by(f64::total_cmp);
        seconds[seconds.len() / 2]
    }
}

pub async fn run(options: &Options) -> Result<(), BenchError> {
    let scale = options.scale_factor;
    // Below this the generator gives a part the same supplier twice, and above it keys outgrow
    // their columns.
    if !(0.01..=10_000.0).contains(&scale) {
        return Err(BenchError::Options("--scale-factor must be from 0.01 to 10000".into()));
    }
    let say = |text: &str| {
        if !options.quiet {
            eprintln!("{text}");
        }
    };
    // Only a temporary PostgreSQL looks at the size, to make room in its buffers.
    let size = Size { sale_lines: (scale * 8e6) as u64, ..Profile::SMALL.size };
    let target =
        Target::sized(&options.target, Profile::SMALL.workers, size, options.loaders + 1, &say)
            .await?;
    let server = Server::identify(&target.urls).await?;
    if !options.reuse {
        say(&format!("Loading scale factor {scale}"));
        let start = Instant::now();
        let rows = tables::load(&server, scale, options.loaders as usize).await?;
        say(&format!("Loaded {rows} rows in {:.1} s", start.elapsed().as_secs_f64()));
        target.settle(&server).await?;
    }

    let texts: Vec<_> = (1..=queries::COUNT).map(|number| queries::text(number, scale)).collect();
    let mut connection = tables::connect(&server).await?;
    if server.engine == Engine::Understudy && !options.result_reuse {
        connection.set_up("SET forbid_result_reuse = on").await?;
    }
    let mut ours = Vec::new();
    for (number, text) in (1..).zip(&texts) {
        let measured = measure(&mut connection, text, options.runs).await;
        let measured = measured.map_err(BenchError::sql(format!("run Q{number}")))?;
        say(&format!("Q{number} took {:.3} s", measured.median()));
        ours.push(measured);
    }
    let mut theirs = None;
    if let Some(python) = options.duckdb.clone() {
        say("Running DuckDB");
        let (directory, runs) = (temporary_dir(options.target.temp_dir.as_deref())?, options.runs);
        let measure = move || duckdb::measure(&python, directory.path(), scale, &texts, runs);
        theirs = Some(parallel::blocking(measure).await?);
    }

    let report = judge(&server, scale, &ours, theirs.as_deref());
    if options.json {
        println!(
            "{}",
            serde_json::to_string_pretty(&report).map_err(BenchError::io("write the report"))?
        );
    } else {
        println!("{report}");
    }
    report.verdict()
}

async fn measure(connection: &mut Connection, text: &str, runs: u32) -> Result<Measured, Failure> {
    let (_, answer) = ask(connection, text).await?;
    let mut seconds = Vec::new();
    for _ in 0..runs {
        let (taken, mut again) = ask(connection, text).await?;
        seconds.push(taken);
        // Rows that tie under ORDER BY may come in any order.
        let mut first = answer.clone();
        first.sort();
        again.sort();
        if let Some(how) = queries::difference(&first, &again) {
            return Err(Failure::Wrong(format!("the answer changed: {how}")));
        }
    }
    Ok(Measured { seconds, answer })
}

async fn ask(connection: &mut Connection, text: &str) -> Result<(f64, Answer), Failure> {
    let start = Instant::now();
    let rows = connection.query_text(text).await?;
    let seconds = start.elapsed().as_secs_f64();
    let values = |row: &tokio_postgres::SimpleQueryRow| {
        (0..row.len()).map(|column| row.get(column).unwrap_or_default().to_owned()).collect()
    };
    Ok((seconds, rows.iter().map(values).collect()))
}

fn judge(server: &Server, scale: f64, ours: &[Measured], theirs: Option<&[Measured]>) -> Report {
    let is_published = scale == 1.0;
    let outcome = |(query, ours): (usize, &Measured)| {
        let theirs = theirs.map(|theirs| &theirs[query - 1]);
        let from_published = || queries::difference_from_published(query, &ours.answer);
        Outcome {
            query,
            rows: ours.answer.len(),
            median: Times { seconds: ours.median(), duckdb_seconds: theirs.map(Measured::median) },
            wrong: theirs
                .and_then(|theirs| {
                    queries::difference_from_peer(query, &theirs.answer, &ours.answer)
                })
                .or_else(|| is_published.then(from_published).flatten()),
        }
    };
    let queries: Vec<_> = (1..).zip(ours).map(outcome).collect();
    let references = [theirs.map(|_| "DuckDB's"), is_published.then_some("the published ones")];
    Report {
        server: server.version.clone(),
        scale_factor: scale,
        cores: parallel::cores(),
        references: references.into_iter().flatten().collect(),
        geometric_mean: Times::geometric_mean(&queries),
        queries,
    }
}
