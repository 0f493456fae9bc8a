//! The nightly batch: one transaction that restocks every shelf, merges summaries and deletes expired days.
//!
//! It runs twice, with quiet stretches around it. The first run is rolled back, and timed until its rows can
//! be written again. The second commits, and goes in the ledger like any other transaction, so the readers'
//! answers are checked for all of it or none.

use std::time::Duration;

use serde::Serialize;
use tokio::time::sleep;

use super::analysts;
use super::attempts::Attempts;
use super::fault::{self, Fault};
use super::feeders::{commit, expect_rows};
use super::plan::Batches;
use super::run::Run;
use crate::connection::{Connection, Engine};
use crate::error::{BenchError, Failure};
use crate::grocery::calendar::{FIRST_KEPT, MERGED, date};
use crate::query::Query;
use crate::record::{Commit, NEVER, Phase, Work};

const MOST_ATTEMPTS: u32 = 6;
/// With no earlier batch to go by, a fault is aimed as if the batch took this long.
const UNKNOWN_LENGTH: Duration = Duration::from_millis(300);

#[derive(Debug, Default, Serialize)]
pub struct Night {
    pub rolled_back: Option<RolledBack>,
    pub committed: Option<Batch>,
}

/// The parts are those of the last attempt; the whole includes every attempt.
#[derive(Debug, Default, Serialize)]
pub struct Batch {
    pub attempts: u32,
    pub rows: u64,
    pub rows_per_second: f64,
    pub seconds: f64,
    pub update_seconds: f64,
    pub merge_seconds: f64,
    pub delete_seconds: f64,
    /// `COMMIT` or `ROLLBACK`.
    pub end_seconds: f64,
}

#[derive(Debug, Serialize)]
pub struct RolledBack {
    pub batch: Batch,
    /// From sending `ROLLBACK` until a write to rows that the batch had changed has committed.
    pub writable_after_seconds: f64,
    pub scan_before_seconds: f64,
    pub scan_after_seconds: f64,
}

pub async fn night(run: &Run, batches: Batches, mut fault: Option<Fault<'_>>) -> Result<Night, BenchError> {
    let mut night = Night::default();
    let mut expected_length = UNKNOWN_LENGTH;
    sleep(run.plan.duration).await;
    if batches != Batches::Commit {
        let fault = fault.take_if(|_| batches == Batches::Rollback);
        let (rolled_back, struck) = tokio::join!(roll_back(run), fault::strike(fault, run, expected_length));
        struck?;
        expected_length = Duration::from_secs_f64(night.rolled_back.insert(rolled_back?).batch.seconds);
        sleep(run.plan.duration).await;
    }
    if batches != Batches::Rollback {
        let mut connection = run.server.connect().await?;
        let committed = async {
            let batch = batch(run, &mut connection, Phase::Batch).await;
            run.enter(Phase::Healthy);
            batch
        };
        let (committed, struck) = tokio::join!(committed, fault::strike(fault, run, expected_length));
        struck?;
        night.committed = Some(committed?);
        sleep(run.plan.duration).await;
    }
    Ok(night)
}

async fn roll_back(run: &Run) -> Result<RolledBack, BenchError> {
    let (mut reader, mut writer) = (run.server.connect().await?, run.server.connect().await?);
    let scan_before = analysts::request(run, &mut reader, Query::AllStock, run.now()).await;
    let batch = batch(run, &mut writer, Phase::RolledBackBatch).await?;
    let rolled_back = run.now();
    write_again(run, &mut writer).await?;
    let writable_after_seconds = batch.end_seconds + (run.now() - rolled_back).as_secs_f64();
    let scan_after = analysts::request(run, &mut reader, Query::AllStock, run.now()).await;
    run.enter(Phase::Healthy);
    Ok(RolledBack {
        batch,
        writable_after_seconds,
        scan_before_seconds: scan_before.as_secs_f64(),
        scan_after_seconds: scan_after.as_secs_f64(),
    })
}

/// Writes enough of the quietest store's stock to reach every worker, leaving the values as they were.
async fn write_again(run: &Run, connection: &mut Connection) -> Result<(), BenchError> {
    let grocery = &run.data.grocery;
    let share = |store: &i32| grocery.store_popularity.share(*store);
    let store = grocery.stores().min_by(|one, other| share(one).total_cmp(&share(other))).unwrap_or(1);
    let rows = grocery.size.products.min(500);
    let write = format!("UPDATE stock SET on_hand = on_hand + 0 WHERE store_id = {store} AND sku <= {rows}");
    let mut attempts = Attempts::new(run, "write after rollback");
    loop {
        let attempt = async { expect_rows("stock", connection.command(&write).await?, rows as u64) };
        match attempts.make(attempt).await {
            Ok(()) => return Ok(()),
            Err(failure) if attempts.recover(&failure, connection).await => {}
            Err(failure) => return Err(BenchError::sql("write after the rollback")(failure)),
        }
    }
}

/// Commits if the phase is [`Phase::Batch`], and otherwise rolls back.
async fn batch(run: &Run, connection: &mut Connection, phase: Phase) -> Result<Batch, BenchError> {
    run.enter(phase);
    let started = run.now();
    let mut attempts = Attempts::new(run, "batch");
    let mut sent = None;
    let outcome = loop {
        match attempts.make(attempt(run, connection, phase == Phase::Batch, &mut sent)).await {
            Err(failure)
                if attempts.recover(&failure, connection).await && attempts.count < MOST_ATTEMPTS => {}
            outcome => break outcome,
        }
    };
    let done = run.now();
    let acknowledged = if outcome.is_ok() { done } else { NEVER };
    run.record.lock().ledger.extend(sent.map(|sent| Commit { work: Work::Batch, sent, acknowledged }));
    let batch = outcome.map_err(BenchError::sql(format!("run the batch in {} attempts", attempts.count)))?;
    let seconds = (done - started).as_secs_f64();
    Ok(Batch { attempts: attempts.count, seconds, rows_per_second: batch.rows as f64 / seconds, ..batch })
}

async fn attempt(
    run: &Run,
    connection: &mut Connection,
    commits: bool,
    sent: &mut Option<Duration>,
) -> Result<Batch, Failure> {
    let grocery = &run.data.grocery;
    let mut last = run.now();
    let mut lap = || (run.now() - std::mem::replace(&mut last, run.now())).as_secs_f64();
    connection
        .begin(match run.server.engine {
            Engine::Understudy => "BEGIN",
            // PostgreSQL cannot finish this batch under a feed at serializable, so it gets what its users give it.
            Engine::Postgres => "BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK TABLE stock IN EXCLUSIVE MODE",
        })
        .await?;

    let restock = "UPDATE stock SET on_hand = stock.on_hand + d.quantity FROM delivery d \
                   WHERE d.store_id = stock.store_id AND d.sku = stock.sku";
    let restocked = connection.command(restock).await?;
    expect_rows("stock", restocked, grocery.size.stock_rows())?;
    let update_seconds = lap();

    let merge = format!(
        "INSERT INTO daily_summary (sold_on, store_id, line_count, quantity, amount) \
         SELECT sold_on, store_id, count(*), sum(quantity), sum(amount) FROM sale_line \
         WHERE sold_on BETWEEN DATE '{}' AND DATE '{}' GROUP BY sold_on, store_id \
         ON CONFLICT (sold_on, store_id) DO UPDATE \
         SET line_count = excluded.line_count, quantity = excluded.quantity, amount = excluded.amount",
        date(*MERGED.start()),
        date(*MERGED.end())
    );
    let merged = connection.command(&merge).await?;
    let trading =
        |day| grocery.stores().filter(|store| run.data.day(day).store(*store).lines() > 0).count() as u64;
    expect_rows("daily_summary", merged, MERGED.map(trading).sum())?;
    let merge_seconds = lap();

    let expired = grocery.lines_before(FIRST_KEPT);
    let deleted = connection
        .command(&format!("DELETE FROM sale_line WHERE sold_on < DATE '{}'", date(FIRST_KEPT)))
        .await?;
    let delete_seconds = lap();

    // If an earlier commit was in doubt and the expired days are gone, then it succeeded.
    if sent.is_some() && deleted == 0 {
        connection.roll_back().await?;
    } else {
        expect_rows("sale_line", deleted, expired)?;
        if commits { commit(run, connection, sent).await? } else { connection.roll_back().await? }
    }
    let rows = restocked + merged + expired;
    Ok(Batch { rows, update_seconds, merge_seconds, delete_seconds, end_seconds: lap(), ..Batch::default() })
}
