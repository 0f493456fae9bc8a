//! Runs the `sqllogictest` files in `tests/sql`. Those not named `understudy_*` must pass on
//! PostgreSQL too, which is what makes their expected answers worth trusting.
//!
//! Each file starts from an empty database. Values are as the server writes them, except `NULL` and
//! `(empty)`. `SLT=name` runs only the files whose names contain that.

use std::path::{Path, PathBuf};

use futures::StreamExt;
use sqllogictest::{AsyncDB, DBOutput, DefaultColumnType, Runner};
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::support::{Postgres, System, connect, repository};

const FILES_AT_ONCE: usize = 4;

struct Connection(Client);

/// A distributed plan is kept on its second run, and reused from its third.
const RUNS_BEFORE_REUSE: usize = 2;

/// A connection with this setting also runs each query often enough for its plan to be reused.
const GENERIC_PLANS: &str = "?options=-c%20plan_cache_mode%3Dforce_generic_plan";

/// Sends a query that has no effect several times, and gives its last answer.
struct Repeating(Connection);

#[async_trait::async_trait]
impl AsyncDB for Repeating {
    type Error = Refused;
    type ColumnType = DefaultColumnType;

    async fn run(&mut self, sql: &str) -> Result<DBOutput<DefaultColumnType>, Refused> {
        let text = sql.to_lowercase();
        // The last is in the names of views and functions that call `nextval`.
        let effects =
            [";", "into", "update", "delete", "nextval", "setval", "set_config", "drawing"];
        if (text.starts_with("select") || text.starts_with("with"))
            && !effects.iter().any(|word| text.contains(word))
        {
            for _ in 0..RUNS_BEFORE_REUSE {
                self.0.run(sql).await?;
            }
        }
        self.0.run(sql).await
    }

    async fn shutdown(&mut self) {}

    fn error_sql_state(error: &Refused) -> Option<String> {
        Connection::error_sql_state(error)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{}", .0.as_db_error().map_or_else(|| .0.to_string(), |error| format!("{}: \
    {}", error.code().code(), error.message())))]
struct Refused(#[from] tokio_postgres::Error);

#[async_trait::async_trait]
impl AsyncDB for Connection {
    type Error = Refused;
    type ColumnType = DefaultColumnType;

    async fn run(&mut self, sql: &str) -> Result<DBOutput<DefaultColumnType>, Refused> {
        let (mut width, mut rows, mut count) = (None, Vec::new(), 0);
        for message in self.0.simple_query(sql).await? {
            match message {
                SimpleQueryMessage::RowDescription(columns) => width = Some(columns.len()),
                SimpleQueryMessage::Row(row) => {
                    rows.push((0..row.len()).map(|n| shown(row.get(n))).collect())
                }
                SimpleQueryMessage::CommandComplete(affected) => count = affected,
                _ => {}
            }
        }
        Ok(match width {
            Some(width) => DBOutput::Rows { types: vec![DefaultColumnType::Any; width], rows },
            None => DBOutput::StatementComplete(count),
        })
    }

    async fn shutdown(&mut self) {}

    fn error_sql_state(error: &Refused) -> Option<String> {
        error.0.code().map(|state| state.code().to_owned())
    }
}

fn shown(value: Option<&str>) -> String {
    value.map_or("NULL", |text| if text.is_empty() { "(empty)" } else { text }).to_owned()
}

fn name_of(file: &Path) -> &str {
    file.file_stem().and_then(|stem| stem.to_str()).unwrap()
}

fn files() -> Vec<PathBuf> {
    let wanted = std::env::var("SLT").unwrap_or_default();
    let files = std::fs::read_dir(repository().join("tests/sql"))
        .unwrap()
        .map(|entry| entry.unwrap().path());
    files
        .filter(|file| {
            file.extension().is_some_and(|extension| extension == "slt")
                && name_of(file).contains(&wanted)
        })
        .collect()
}

/// The file's first failure, if it has one.
async fn run_file(file: &Path, url: &str, label: &str) -> Option<String> {
    let connection = || async { Connection(connect(url).await) };
    let outcome = if url.ends_with(GENERIC_PLANS) {
        let mut runner = Runner::new(|| async { Ok(Repeating(connection().await)) });
        runner.add_label(label);
        runner.run_file_async(file).await
    } else {
        let mut runner = Runner::new(|| async { Ok(connection().await) });
        runner.add_label(label);
        runner.run_file_async(file).await
    };
    outcome.err().map(|error| error.display(false).to_string())
}

async fn run_all(files: Vec<PathBuf>, run: impl AsyncFn(PathBuf) -> Option<String>) {
    let failures: Vec<_> = futures::stream::iter(files)
        .map(|file| run(file))
        .buffer_unordered(FILES_AT_ONCE)
        .collect()
        .await;
    let failures: Vec<String> = failures.into_iter().flatten().collect();
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}

const IN_THREE_PROCESSES: &[&str] =
    &["--workers=12", "--cluster-size=3", "--set=workers_per_process=4"];

/// `parameters` are added to the URL.
async fn run_on_understudy(options: &'static [&str], dead: &'static [&str], parameters: &str) {
    run_all(files(), async |file| {
        let start = move || {
            let system = System::start(options);
            dead.iter().for_each(|name| system.kill(name));
            system
        };
        let system = tokio::task::spawn_blocking(start).await.unwrap();
        run_file(&file, &(system.url() + parameters), "understudy").await
    })
    .await;
}

#[tokio::test]
async fn on_two_healthy_clusters() {
    run_on_understudy(&[], &[], "").await;
}

/// Otherwise a statement would get a generic plan only if its shape had been seen before.
#[tokio::test]
async fn with_plans_reused() {
    run_on_understudy(&[], &[], GENERIC_PLANS).await;
}

#[tokio::test]
async fn with_a_worker_down_in_each_cluster() {
    run_on_understudy(&["--workers", "5", "--cluster-size", "3"], &["worker-1", "worker-4"], "")
        .await;
}

/// Past 32 workers, tables as small as these are read from the gateway's cache.
#[tokio::test]
async fn on_33_workers() {
    run_on_understudy(&["--workers", "33", "--cluster-size", "3"], &[], "").await;
}

/// It takes a setting to make such small tables use the exchanges of the largest system.
#[tokio::test]
async fn on_33_workers_that_relay_all_rows() {
    let relaying = "?options=-c%20force_plan_shape%3Drelaying";
    run_on_understudy(&["--workers", "33", "--cluster-size", "3"], &[], relaying).await;
}

/// Each task then reads the slices of four workers, and exchanges rows with two other processes.
#[tokio::test]
async fn in_shared_processes_that_exchange_all_rows() {
    let exchanging = "?options=-c%20force_plan_shape%3Dexchanging";
    run_on_understudy(IN_THREE_PROCESSES, &[], exchanging).await;
}

#[tokio::test]
async fn in_shared_processes_with_plans_reused() {
    run_on_understudy(IN_THREE_PROCESSES, &[], GENERIC_PLANS).await;
}

/// As a query runs once it has lost two attempts.
#[tokio::test]
async fn with_spooled_exchanges() {
    let spooling = "?options=-c%20force_plan_shape%3Dspooling";
    run_on_understudy(&["--workers", "4"], &[], spooling).await;
}

/// As a query runs once its plan is reused.
#[tokio::test]
async fn with_compiled_plans() {
    let compiled = "?options=-c%20force_plan_shape%3Dcompiled";
    run_on_understudy(&["--workers", "4"], &[], compiled).await;
}

#[tokio::test]
async fn on_postgresql() {
    let postgres = Postgres::start();
    let shared =
        files().into_iter().filter(|file| !name_of(file).starts_with("understudy_")).collect();
    run_all(shared, async |file| {
        run_file(&file, &postgres.database(&format!("slt_{}", name_of(&file))), "postgresql").await
    })
    .await;
}

/// The rows of a line's last statement, or its SQLSTATE. What it changed is rolled back.
async fn outcome(connection: &mut Connection, line: &str) -> Result<Vec<Vec<String>>, String> {
    connection.0.simple_query("BEGIN").await.unwrap();
    let output = connection.run(line).await;
    connection.0.simple_query("ROLLBACK").await.unwrap();
    match output.map_err(|error| error.to_string())? {
        DBOutput::Rows { rows, .. } => Ok(rows),
        _ => Ok(Vec::new()),
    }
}

/// Valid SQL is never called a mistake.
#[tokio::test]
async fn valid_statements_are_answered_or_refused_as_unsupported() {
    let text =
        std::fs::read_to_string(repository().join("tests/sql/valid_statements.sql")).unwrap();
    let statements =
        |text| str::lines(text).filter(|line| !line.is_empty() && !line.starts_with("--"));
    let (fixtures, lines) = text.split_once("\n\n").unwrap();
    let (postgres, system) = (Postgres::start(), System::start(&[]));
    let mut theirs = Connection(connect(&postgres.database("valid")).await);
    let mut ours = Connection(connect(&system.url()).await);
    for fixture in statements(fixtures) {
        theirs.run(fixture).await.unwrap();
        ours.run(fixture).await.unwrap();
    }
    let mut failures = Vec::new();
    for line in statements(lines) {
        match (outcome(&mut theirs, line).await, outcome(&mut ours, line).await) {
            (Ok(expected), Ok(found)) if expected == found => {}
            (Ok(_), Err(refusal)) if refusal.starts_with("0A000") => {}
            (expected, found) => failures
                .push(format!("{line}\n  PostgreSQL: {expected:?}\n  Understudy: {found:?}")),
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
