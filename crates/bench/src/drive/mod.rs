//! An open-loop load generator.
//!
//! Requests are due at times fixed by the seed, whether or not the server keeps up, and are timed
//! from when they were due. A stall therefore counts against every request that it held up, and not
//! only against the few that were being served. That is, the figures are free of coordinated
//! omission.
//!
//! The analysts and the feed run in the background, while a script for a day or a night decides
//! what else happens and when the run ends.

mod analysts;
mod attempts;
mod catch_up;
mod cost;
mod fault;
mod feeders;
mod hostile;
mod neighbours;
pub mod night;
mod overload;
mod page_cache;
mod pool;
pub(crate) mod run;
mod ticker;

use std::future::pending;
use std::sync::Arc;

use futures::future::{OptionFuture, join_all};
use tokio::time::sleep;

use self::page_cache::Evictor;
use self::pool::{Order, Pool};
use self::run::Run;
use crate::connection::{Connection, Server};
use crate::error::BenchError;
use crate::feed::FeedStyle;
use crate::grocery::sums::DataSet;
use crate::plan::{Plan, Script};
use crate::record::night::Night;
use crate::record::{NEVER, Phase, Record};
use crate::report::{Findings, Report};
use crate::target::System;
use crate::{check, parallel};

/// Runs the plan on loaded tables, and then checks what happened.
pub async fn measure(
    server: &Arc<Server>,
    data: &Arc<DataSet>,
    plan: &Plan,
    system: Option<&System>,
    quiet: bool,
) -> Result<Report, BenchError> {
    let analysts = analysts::connect(server, plan.analysts).await?;
    let mut feeders = Vec::new();
    let open_pipeline = async |connection: &mut Connection| match plan.feed_style {
        FeedStyle::Pipelined => connection.pipeline().await.map(drop),
        _ => Ok(()),
    };
    for _ in &plan.feed {
        feeders.push(Pool::connect(server, plan.feeders, Order::MostRecent, open_pipeline).await?);
    }
    let crowd = plan.overload.as_ref().map(|_| analysts::connect(server, plan.analysts));
    let crowd = OptionFuture::from(crowd).await.transpose()?;
    let fault = fault::Fault::prepare(plan, system, data.grocery.seed).await?;
    let evictor = plan.evicts_every.map(|period| Evictor::new(system, period));
    let evictor = OptionFuture::from(evictor).await.transpose()?;
    let evict = async {
        match evictor {
            Some(evictor) => evictor.run().await,
            None => pending().await,
        }
    };
    let failovers_before = OptionFuture::from(system.map(System::failovers)).await.transpose()?;

    let run = Arc::new(Run::new(server.clone(), data.clone(), plan.clone(), quiet));
    // The schedulers are threads, which would outlive an interrupted run if nothing told them.
    let _end_on_exit = run.end_on_drop();
    let feeds = plan
        .feed
        .iter()
        .zip(feeders)
        .map(|((stream, rate), pool)| feeders::feed(&run, pool, *stream, *rate));
    let load = async { tokio::join!(analysts::ask(&run, analysts), join_all(feeds)) };
    let script = async {
        let outcome = script(&run, fault, crowd, system).await;
        run.end();
        outcome
    };
    let (_, outcome) = tokio::select! {
        both = async { tokio::join!(load, script) } => both,
        never = neighbours::disturb(&run) => match never {},
        never = evict => match never {},
        never = ticker::show_each_second(&run) => match never {},
    };
    let (night, trouble) = match outcome {
        Ok(night) => (night, None),
        Err(error) => (None, Some(error)),
    };

    run.say("Checking every answer, and the tables");
    let mut record = std::mem::take(&mut *run.record.lock());
    if let Some(error) = trouble {
        record.failed.add(|| error.to_string());
    }
    let tables_compared = compare_tables(&run, &mut record).await;
    let mut failovers = None;
    if let Some((system, before)) = system.zip(failovers_before) {
        failovers = Some(system.failovers().await?.saturating_sub(before));
        if record.catch_up.is_some()
            && let Err(error) = system.check().await
        {
            record.wrong.add(|| error.to_string());
        }
    }
    let data = data.clone();
    let (record, checked) = parallel::blocking(move || {
        let (answers, wrong) =
            (std::mem::take(&mut record.answers), std::mem::take(&mut record.wrong));
        let checked = check::answers(&data, answers, &record.commit_log, wrong);
        (record, checked)
    })
    .await;
    let findings =
        Findings { record, ended: run.ended_at(), night, checked, tables_compared, failovers };
    Ok(Report::new(server, &run.data.grocery, plan, findings))
}

async fn script(
    run: &Arc<Run>,
    fault: Option<fault::Fault<'_>>,
    crowd: Option<Arc<Pool>>,
    system: Option<&System>,
) -> Result<Option<Night>, BenchError> {
    run.enter(Phase::WarmUp);
    sleep(run.plan.warm_up).await;
    run.enter(Phase::Healthy);
    if let Some((overload, crowd)) = run.plan.overload.as_ref().zip(crowd) {
        overload::script(run, overload, crowd).await;
        return Ok(None);
    }
    match run.plan.script {
        Script::Day => {
            // The load stays on until the victim has caught up, since catching up under load is the
            // point.
            let (_, fault) = tokio::join!(
                sleep(run.plan.duration),
                fault::inject(fault, run, run.plan.duration)
            );
            fault.map(|()| None)
        }
        Script::Cost => {
            let costs = cost::measure(run, &run.plan.processes).await?;
            run.record.lock().costs = costs;
            Ok(None)
        }
        Script::Night(batches) => night::night(run, batches, fault, system).await.map(Some),
    }
}

/// Says whether the comparison could be made. Differences are added to the record's wrong answers.
async fn compare_tables(run: &Run, record: &mut Record) -> bool {
    if record.commit_log.iter().any(|commit| commit.acknowledged == NEVER) {
        return false;
    }
    let compared = async {
        let mut connection = run.server.connect().await?;
        for table in run.plan.tables() {
            for difference in
                check::tables::differences(&mut connection, &run.data, &record.commit_log, *table)
                    .await?
            {
                record.wrong.add(|| difference);
            }
        }
        Ok::<_, BenchError>(())
    };
    let failure = match tokio::time::timeout(run.plan.request_timeout, compared).await {
        Ok(Ok(())) => return true,
        Ok(Err(error)) => error.to_string(),
        Err(_) => "the tables could not be read back in time".into(),
    };
    record.failed.add(|| failure);
    false
}
