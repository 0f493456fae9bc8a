//! The analysts: a connection each, asking on a schedule or as fast as they are answered.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join_all;

use super::attempts::Attempts;
use super::pool::{Order, Pool};
use super::run::{Launcher, Run};
use crate::class::Class;
use crate::connection::{Connection, Server};
use crate::error::{BenchError, Failure};
use crate::parallel;
use crate::plan::{Arrivals, DashboardStyle, Script};
use crate::query::Query;
use crate::query::mix::Mix;
use crate::query::text::{SCRATCH, Sql, dashboard_statements};
use crate::random::{Purpose, Random, hash};
use crate::record::{Answer, Request};
use crate::totals::Rows;

const ALL_DAY: Range<Duration> = Duration::ZERO..Duration::MAX;

pub async fn connect(server: &Arc<Server>, analysts: u32) -> Result<Arc<Pool>, BenchError> {
    let statements = dashboard_statements();
    Pool::connect(server, analysts, Order::RoundRobin, async |connection: &mut Connection| {
        connection.declare_reads_only(true).await?;
        for statement in &statements {
            connection.prepare(statement).await?;
        }
        Ok(())
    })
    .await
}

/// Returns once the run has ended and every query has been answered or given up.
pub async fn ask(run: &Arc<Run>, pool: Arc<Pool>) {
    match run.plan.arrivals {
        Arrivals::PerSecond(0) => {}
        Arrivals::PerSecond(rate) => {
            run.on_schedule(move |launcher| schedule(launcher, &pool, 0, rate.into(), ALL_DAY))
                .await
        }
        Arrivals::BackToBack => {
            let analyst = |index| tokio::spawn(ask_without_pause(run.clone(), pool.clone(), index));
            join_all((0..run.plan.analysts.into()).map(analyst).map(parallel::joined)).await;
        }
    }
}

/// As [`ask`], for analysts who are there only during their `stay`.
pub async fn ask_as_crowd(run: &Arc<Run>, pool: Arc<Pool>, rate: f64, stay: Range<Duration>) {
    run.on_schedule(move |launcher| schedule(launcher, &pool, 1, rate, stay)).await
}

fn mix(run: &Run, stream: u64) -> Mix<'_> {
    Mix::new(&run.data.grocery, stream, run.plan.script != Script::Day)
        .with_extremes(run.plan.asks_extremes)
}

/// Lets through evenly as many of the drawn queries as give the heavy ones the plan's share.
#[derive(Default)]
struct Thinning {
    /// Of the heavy queries, and of the dashboards.
    owed: [f64; 2],
}

impl Thinning {
    /// How many queries must be drawn for each dashboard that is sent.
    fn surplus(run: &Run) -> f64 {
        run.plan.heavy_share.max(1.0)
    }

    fn admits(&mut self, run: &Run, query: Query) -> bool {
        let is_dashboard = query.class() == Class::Dashboard;
        let share = if is_dashboard { 1.0 } else { run.plan.heavy_share };
        let owed = &mut self.owed[usize::from(is_dashboard)];
        let due = *owed + share / Thinning::surplus(run);
        *owed = due.fract();
        due >= 1.0
    }
}

/// Each `stream` has queries and times of its own.
fn schedule(launcher: &Launcher, pool: &Arc<Pool>, stream: u64, rate: f64, stay: Range<Duration>) {
    let mut mix = mix(&launcher.run, stream);
    let mut arrivals = Random::new(launcher.run.data.grocery.seed, Purpose::Arrivals, stream);
    let (mut due, mut thinning) = (stay.start, Thinning::default());
    let rate = rate * Thinning::surplus(&launcher.run);
    loop {
        due += Duration::from_secs_f64(arrivals.gap() / rate);
        let query = mix.draw(*launcher.run.recent_receipt.lock());
        if !thinning.admits(&launcher.run, query) {
            continue;
        }
        let (run, pool) = (launcher.run.clone(), pool.clone());
        let request = async move {
            let mut connection = pool.borrow().await;
            if run.now() < stay.end {
                request(&run, &mut connection, query, due).await;
            }
        };
        if due >= stay.end || !launcher.launch(due, request) {
            return;
        }
    }
}

async fn ask_without_pause(run: Arc<Run>, pool: Arc<Pool>, analyst: u64) {
    let mut mix = mix(&run, analyst);
    let (mut connection, mut thinning) = (pool.borrow().await, Thinning::default());
    while !run.is_over_by(run.now()) {
        let query = mix.draw(*run.recent_receipt.lock());
        if thinning.admits(&run, query) {
            request(&run, &mut connection, query, run.now()).await;
        }
    }
}

/// Asks until answered, records the answer, and returns the wait.
pub async fn request(
    run: &Run,
    connection: &mut Connection,
    query: Query,
    due: Duration,
) -> Duration {
    request_as(run, connection, query, run.plan.dashboard_style, due).await
}

pub async fn request_as(
    run: &Run,
    connection: &mut Connection,
    query: Query,
    style: DashboardStyle,
    due: Duration,
) -> Duration {
    let spelling = (style == DashboardStyle::Text).then(|| hash([due.as_nanos() as u64]));
    let mut attempts = Attempts::new(run, query.name());
    let may_be_refused = run.plan.overload.is_some() && query.class() != Class::Dashboard;
    let mut answer = None;
    let mut again = !run.is_abandoned();
    while again {
        let asked = run.now();
        again = match attempts.make(send(connection, query, spelling)).await {
            Ok(rows) => {
                answer = Some(Answer {
                    query,
                    asked,
                    answered: run.now(),
                    rows: rows.into_iter().collect(),
                });
                false
            }
            Err(failure) if failure.is_queue_full() && may_be_refused => {
                attempts.give_up(&failure, connection).await;
                false
            }
            Err(failure) => attempts.recover(&failure, connection).await,
        };
    }
    let request = Request {
        class: query.class(),
        name: query.name(),
        query: Some(query),
        due,
        done: run.now(),
        attempts: attempts.count,
        succeeded: answer.is_some(),
        rows_changed: 0,
    };
    let wait = request.wait();
    let mut record = run.record.lock();
    record.requests.push(request);
    record.answers.extend(answer);
    wait
}

async fn send(
    connection: &mut Connection,
    query: Query,
    spelling: Option<u64>,
) -> Result<Rows, Failure> {
    let sql = spelling
        .and_then(|choice| query.as_a_tool_writes_it(choice))
        .map_or_else(|| query.sql(), Sql::Text);
    connection.declare_reads_only(!matches!(sql, Sql::Scratch { .. })).await?;
    match sql {
        Sql::Prepared(prepared) => query.shape().read(&connection.query(&prepared).await?),
        Sql::Text(text) => query.shape().read(&connection.query_text(&text).await?),
        Sql::Scratch { fill, read } => {
            // Each attempt has a new name, since one that failed may have left its table behind.
            static TABLES_MADE: AtomicU64 = AtomicU64::new(0);
            let table = format!(
                "scratch_{}_{}",
                std::process::id(),
                TABLES_MADE.fetch_add(1, Ordering::Relaxed)
            );
            connection.command(&fill.replace(SCRATCH, &table)).await?;
            let reply = connection.query_text(&read.replace(SCRATCH, &table)).await?;
            connection.command(&format!("DROP TABLE {table}")).await?;
            connection.declare_reads_only(true).await?;
            query.shape().read(&reply)
        }
    }
}
