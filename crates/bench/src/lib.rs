//! A grocery chain's warehouse, as a benchmark that checks every answer.
//!
//! The bench is an ordinary PostgreSQL client, so the same run works on Understudy and on
//! PostgreSQL. The command line (`args`) is turned into a `plan`, and a run then has five steps:
//!
//! 1. `target` finds or starts a server.
//! 2. `grocery` generates the chain's data from a seed, and `load` loads it.
//! 3. `drive` sends the analysts' `query` mix and the stores' `feed` on a schedule, runs the
//!    nightly batch, kills or pauses nodes, and writes everything down in a `record`.
//! 4. `check` verifies every answer against that record, and then the final contents of the tables.
//! 5. `report` gives the latencies, which it calls *waits*, as a table, as JSON or as a plot.
//!
//! There are four other commands:
//!
//! - `faults` checks the system's promises while nodes fail, and measures little.
//! - `cost` measures the server's processor time for each kind of request.
//! - `tpch` times the TPC-H queries, and compares them with DuckDB's.
//! - `differential` sends random statements to Understudy and to PostgreSQL, and compares the
//!   answers.
//!
//! [`run`] is the whole of `understudy bench`. [`demo`] has the pieces of a short demonstration.

mod args;
mod check;
mod class;
mod command;
mod connection;
mod cost;
pub mod demo;
mod differential;
mod drive;
mod engine;
mod error;
mod faults;
mod feed;
mod grocery;
mod load;
mod parallel;
mod pipeline;
mod plan;
mod profile;
mod query;
mod random;
mod record;
mod report;
mod sql;
mod target;
#[cfg(test)]
mod tests;
mod tls;
mod totals;
mod tpch;

use std::sync::Arc;

use tokio::signal::unix::{SignalKind, signal};

use self::args::Workload;
pub use self::command::Args;
use self::command::Command;
use self::connection::Server;
use self::drive::night;
pub use self::error::{BenchError, Failure};
use self::grocery::Grocery;
use self::grocery::sums::DataSet;
pub use self::report::Report;
use self::target::temporary_dir;

/// Runs one workload and prints its report. Fails if any answer was wrong or any request failed.
pub async fn run(args: Args) -> Result<(), BenchError> {
    match args.command {
        Command::Workload(workload) => interruptible(run_workload(*workload)).await,
        Command::Differential(options) => interruptible(differential::run(options)).await,
        Command::Cost(options) => interruptible(cost::run(*options)).await,
        Command::Tpch(options) => interruptible(tpch::run(&options)).await,
        Command::Faults(options) => interruptible(faults::run(&options)).await,
    }
}

async fn run_workload(workload: Workload) -> Result<(), BenchError> {
    let options = workload.options();
    let plan = workload.plan()?;
    let quiet = options.output.quiet;
    let say = |text: &str| {
        if !quiet {
            eprintln!("{text}");
        }
    };
    raise_open_file_limit()?;
    let target = options.open_target(&plan, &say).await?;
    let server = Server::identify_at(&target.urls, options.postgres_isolation).await?;
    let grocery = Grocery::new(options.size()?, options.seed());
    let lines = grocery.size.lines_loaded();
    say(&format!("Generating {lines} sale lines from seed {}", grocery.seed));
    let data = Arc::new(parallel::blocking(|| DataSet::new(grocery)).await);
    let loaded = load::load(&server, &data, options.loading(plan.tables())).await?;
    target.settle(&server).await?;

    let mut copied = None;
    if let Some(rows) = workload.extras().and_then(|extras| extras.copy_rows) {
        say("Timing one stream of COPY");
        copied = Some(night::copy::one_stream(&server, &data, rows).await?);
        target.settle(&server).await?;
    }
    let mut report = drive::measure(&server, &data, &plan, target.system.as_ref(), quiet).await?;
    report.load = Some(loaded);
    if let Some(night) = &mut report.night {
        night.copy = copied;
        if let Some(python) = workload.extras().and_then(|extras| extras.duckdb.clone()) {
            say("Running DuckDB");
            let directory = temporary_dir(options.target.temp_dir.as_deref())?;
            let measure = move || night::duckdb::measure(&python, directory.path(), &data);
            night.duckdb = parallel::blocking(measure).await?;
        }
    }
    if options.output.json {
        println!(
            "{}",
            serde_json::to_string_pretty(&report).map_err(BenchError::io("write the report"))?
        );
    } else {
        println!("{report}");
    }
    if let Some(path) = &options.output.plot {
        report.plot(path)?;
    }
    report.verdict()
}

/// Turns a signal into an error, so that temporary servers are stopped and paused nodes resumed on
/// the way out.
async fn interruptible<T>(
    work: impl Future<Output = Result<T, BenchError>>,
) -> Result<T, BenchError> {
    let listen = |kind| signal(kind).map_err(BenchError::io("listen for signals"));
    let (mut interrupt, mut terminate) =
        (listen(SignalKind::interrupt())?, listen(SignalKind::terminate())?);
    tokio::select! {
        result = work => result,
        _ = interrupt.recv() => Err(BenchError::Interrupted),
        _ = terminate.recv() => Err(BenchError::Interrupted),
    }
}

/// Each analyst needs a socket, and the usual soft limit is 1,024.
fn raise_open_file_limit() -> Result<(), BenchError> {
    use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit, setrlimit};
    getrlimit(RLIMIT_NOFILE)
        .and_then(|(soft, hard)| setrlimit(RLIMIT_NOFILE, soft.max(hard.min(65_536)), hard))
        .map_err(BenchError::io("raise the limit on open files"))
}
