//! The batch itself: its statements, and trying them until they have committed or rolled back.

use std::time::Duration;

use super::space;
use crate::connection::Connection;
use crate::drive::attempts::Attempts;
use crate::drive::feeders::{commit, expect_rows};
use crate::drive::run::Run;
use crate::engine::Engine;
use crate::error::{BenchError, Failure};
use crate::grocery::calendar::{FIRST_KEPT, MERGED, date};
use crate::record::night::{Batch, Space};
use crate::record::{Commit, NEVER, Phase, Work};

const MAX_ATTEMPTS: u32 = 6;

pub const RESTOCK: &str = "UPDATE stock SET on_hand = stock.on_hand + d.quantity FROM delivery d \
                           WHERE d.store_id = stock.store_id AND d.sku = stock.sku";

pub fn merge_summaries() -> String {
    format!(
        "INSERT INTO daily_summary (sold_on, store_id, line_count, quantity, amount) \
         SELECT sold_on, store_id, count(*), sum(quantity), sum(amount) FROM sale_line \
         WHERE sold_on BETWEEN DATE '{}' AND DATE '{}' GROUP BY sold_on, store_id \
         ON CONFLICT (sold_on, store_id) DO UPDATE SET line_count = excluded.line_count, \
         quantity = excluded.quantity, amount = excluded.amount",
        date(*MERGED.start()),
        date(*MERGED.end())
    )
}

pub fn delete_expired() -> String {
    format!("DELETE FROM sale_line WHERE sold_on < DATE '{}'", date(FIRST_KEPT))
}

/// Commits if the phase is [`Phase::Batch`], and otherwise rolls back.
pub async fn batch(
    run: &Run,
    connection: &mut Connection,
    phase: Phase,
) -> Result<Batch, BenchError> {
    run.enter(phase);
    let started = run.now();
    let mut attempts = Attempts::new(run, "batch");
    let mut sent = None;
    let outcome = loop {
        match attempts.make(attempt(run, connection, phase == Phase::Batch, &mut sent)).await {
            Err(failure)
                if attempts.recover(&failure, connection).await
                    && attempts.count < MAX_ATTEMPTS => {}
            outcome => break outcome,
        }
    };
    let done = run.now();
    let acknowledged = if outcome.is_ok() { done } else { NEVER };
    run.record.lock().commit_log.extend(sent.map(|sent| Commit {
        work: Work::Batch,
        sent,
        acknowledged,
    }));
    let batch = outcome
        .map_err(BenchError::sql(format!("run the batch in {} attempts", attempts.count)))?;
    let seconds =
        (done - started).as_secs_f64() - batch.space.map_or(0.0, |space| space.asking_seconds);
    Ok(Batch {
        attempts: attempts.count,
        seconds,
        rows_per_second: batch.rows as f64 / seconds,
        ..batch
    })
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
            // PostgreSQL cannot finish this batch under a feed at serializable, so it gets what its
            // users give it.
            Engine::Postgres => {
                "BEGIN ISOLATION LEVEL REPEATABLE READ; LOCK TABLE stock IN EXCLUSIVE MODE"
            }
        })
        .await?;

    let restocked = connection.command(RESTOCK).await?;
    expect_rows("stock", restocked, grocery.size.stock_rows())?;
    let update_seconds = lap();

    let merged = connection.command(&merge_summaries()).await?;
    let trading = |day| {
        grocery.stores().filter(|store| run.data.day(day).store(*store).lines() > 0).count() as u64
    };
    expect_rows("daily_summary", merged, MERGED.map(trading).sum())?;
    let merge_seconds = lap();

    let expired = grocery.lines_before(FIRST_KEPT);
    let deleted = connection.command(&delete_expired()).await?;
    let delete_seconds = lap();

    let mut space = None;
    if !commits && run.server.engine == Engine::Understudy {
        let in_use = space::in_use(run).await?;
        space = Some(Space { asking_seconds: lap(), ..in_use });
    }

    // If an earlier commit was in doubt and the expired days are gone, then it succeeded.
    if sent.is_some() && deleted == 0 {
        connection.roll_back().await?;
    } else {
        expect_rows("sale_line", deleted, expired)?;
        if commits { commit(run, connection, sent).await? } else { connection.roll_back().await? }
    }
    let rows = restocked + merged + expired;
    Ok(Batch {
        rows,
        update_seconds,
        merge_seconds,
        delete_seconds,
        end_seconds: lap(),
        space,
        ..Batch::default()
    })
}
