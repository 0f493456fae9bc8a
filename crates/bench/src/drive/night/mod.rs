//! The nightly batch: one transaction that restocks every shelf, merges summaries and deletes
//! expired days.
//!
//! It runs with quiet stretches around it. First it is rolled back, once or several times, and
//! timed until its rows can be written again. Then it commits, and goes in the commit log like any
//! other transaction, so the readers' answers are checked for all of it or none. Last, if asked
//! for, every process is killed in the middle of it.

mod batch;
pub mod copy;
mod crash;
pub mod duckdb;
mod space;

use std::time::Duration;

use tokio::time::sleep;

use self::batch::batch;
use self::space::Memory;
use super::analysts;
use super::attempts::Attempts;
use super::fault::{self, Fault};
use super::feeders::expect_rows;
use super::run::Run;
use crate::connection::Connection;
use crate::engine::Engine;
use crate::error::BenchError;
use crate::plan::Batches;
use crate::query::Query;
use crate::record::Phase;
use crate::record::night::{Night, RolledBack};
use crate::target::System;

/// If no earlier batch has been timed, a fault is scheduled as if the batch took this long.
const UNKNOWN_LENGTH: Duration = Duration::from_millis(300);

pub async fn night(
    run: &Run,
    batches: Batches,
    mut fault: Option<Fault<'_>>,
    system: Option<&System>,
) -> Result<Night, BenchError> {
    let (mut night, mut healthy_seconds) = (Night::default(), Vec::new());
    let memory = Memory::of_workers(system).await?;
    sleep(run.plan.duration).await;

    let rollbacks = if batches == Batches::Commit { 0 } else { run.plan.rollbacks };
    for nth in 1..=rollbacks {
        let fault = fault.take_if(|_| batches == Batches::Rollback && nth == rollbacks);
        let (is_struck, usual) = (fault.is_some(), median(&healthy_seconds));
        let (rolled_back, struck) =
            tokio::join!(roll_back(run, &memory), inject(fault, run, usual));
        struck?;
        let (mut rolled_back, ended) = rolled_back?;
        let seconds = rolled_back.batch.seconds;
        night.fault_slowdown = usual.filter(|_| is_struck).map(|usual| seconds / usual);
        healthy_seconds.push(seconds);
        let (returned, ()) =
            tokio::join!(space::returned(run, rolled_back.batch.space), sleep(run.plan.duration));
        rolled_back.space_back_after_seconds = returned.map(|at| (at - ended).as_secs_f64());
        night.rolled_back_earlier.extend(night.rolled_back.replace(rolled_back));
    }

    if batches != Batches::Rollback {
        let mut connection = run.server.connect().await?;
        let committed = async {
            let batch = memory.watch(batch(run, &mut connection, Phase::Batch)).await;
            run.enter(Phase::Healthy);
            batch
        };
        let (is_struck, usual) = (fault.is_some(), median(&healthy_seconds));
        let (committed, struck) = tokio::join!(committed, inject(fault, run, usual));
        struck?;
        let seconds = night.committed.insert(committed?).seconds;
        night.fault_slowdown = usual.filter(|_| is_struck).map(|usual| seconds / usual);
        sleep(run.plan.duration).await;
    }

    if run.plan.crashes {
        let system = system
            .ok_or_else(|| BenchError::Options("--crash needs an Understudy system".into()))?;
        night.crashes = Some(crash::twice(run, system).await?);
    }
    Ok(night)
}

async fn inject(
    fault: Option<Fault<'_>>,
    run: &Run,
    usual_seconds: Option<f64>,
) -> Result<(), BenchError> {
    fault::inject(fault, run, usual_seconds.map_or(UNKNOWN_LENGTH, Duration::from_secs_f64)).await
}

fn median(values: &[f64]) -> Option<f64> {
    let mut sorted = values.to_vec();
    sorted.sort_by(f64::total_cmp);
    sorted.get(sorted.len().checked_sub(1)? / 2).copied()
}

/// Also gives the time at which `ROLLBACK` returned.
async fn roll_back(run: &Run, memory: &Memory) -> Result<(RolledBack, Duration), BenchError> {
    let (mut reader, mut writer) = (run.server.connect().await?, run.server.connect().await?);
    // Every scan must do all its work.
    if run.server.engine == Engine::Understudy {
        reader.set_up("SET forbid_result_reuse = on").await?;
    }
    let mut scan = async || {
        analysts::request(run, &mut reader, Query::AllStock, run.now()).await.as_secs_f64()
    };
    let (first_scan_before_seconds, scan_before_seconds) = (scan().await, scan().await);
    let batch = memory.watch(batch(run, &mut writer, Phase::RolledBackBatch)).await?;
    let ended = run.now();
    write_again(run, &mut writer).await?;
    let writable_after_seconds = batch.end_seconds + (run.now() - ended).as_secs_f64();
    let (scan_after_seconds, second_scan_after_seconds) = (scan().await, scan().await);
    run.enter(Phase::Healthy);
    let rolled_back = RolledBack {
        batch,
        writable_after_seconds,
        first_scan_before_seconds,
        scan_before_seconds,
        scan_after_seconds,
        second_scan_after_seconds,
        space_back_after_seconds: None,
    };
    Ok((rolled_back, ended))
}

/// Writes enough of the quietest store's stock to reach every worker, leaving the values as they
/// were.
async fn write_again(run: &Run, connection: &mut Connection) -> Result<(), BenchError> {
    let grocery = &run.data.grocery;
    let share = |store: &i32| grocery.store_popularity.share(*store);
    let store =
        grocery.stores().min_by(|one, other| share(one).total_cmp(&share(other))).unwrap_or(1);
    let rows = grocery.size.products_of_a_store().min(500);
    let last = grocery.skus_of(store)[rows as usize - 1];
    let write = format!(
        "UPDATE stock SET on_hand = on_hand + 0 WHERE store_id = {store} AND sku <= {last}"
    );
    let mut attempts = Attempts::new(run, "write after rollback");
    loop {
        let attempt =
            async { expect_rows("stock", connection.command(&write).await?, rows as u64) };
        match attempts.make(attempt).await {
            Ok(()) => return Ok(()),
            Err(failure) if attempts.recover(&failure, connection).await => {}
            Err(failure) => return Err(BenchError::sql("write after the rollback")(failure)),
        }
    }
}
