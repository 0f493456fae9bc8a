//! Killing every process while all of `stock` is changed and undecided, and again while that is
//! being undone.

use std::convert::Infallible;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::time::sleep;

use super::batch::RESTOCK;
use super::{space, write_again};
use crate::drive::analysts;
use crate::drive::run::Run;
use crate::error::BenchError;
use crate::query::Query;
use crate::record::Phase;
use crate::record::night::Crashes;
use crate::target::{Node, System};

const STATUS_INTERVAL: Duration = Duration::from_millis(500);

pub async fn twice(run: &Run, system: &System) -> Result<Crashes, BenchError> {
    let nodes = system.status().await?.nodes;
    let mut writer = run.server.connect().await?;
    run.enter(Phase::Crashes);
    writer.set_up("BEGIN").await?;
    writer.set_up(RESTOCK).await?;
    let served_after_seconds = crash(run, system, &nodes).await?;

    let nodes = system.status().await?.nodes;
    let left = space::left_to_delete(&mut run.server.connect().await?).await;
    let left_to_undo_bytes = left.map_err(BenchError::sql("ask what is left to undo"))?;
    let served_again_after_seconds = crash(run, system, &nodes).await?;
    Ok(Crashes { served_after_seconds, left_to_undo_bytes, served_again_after_seconds })
}

async fn crash(run: &Run, system: &System, nodes: &[Node]) -> Result<f64, BenchError> {
    let began = run.now();
    run.begin_outage();
    // All are frozen first, so that none outlives another for long enough to react.
    for signal in [Signal::SIGSTOP, Signal::SIGKILL] {
        let mut seen = std::collections::BTreeSet::new();
        for node in nodes.iter().filter(|node| seen.insert(node.pid)) {
            let pid = node.pid.filter(|pid| *pid > 0);
            let pid =
                pid.ok_or_else(|| BenchError::Fault(format!("{} is not running here", node.name)))?;
            kill(Pid::from_raw(pid), signal)
                .map_err(BenchError::io(format!("signal {}", node.name)))?;
        }
    }
    run.say(">>> Killed every process");
    system.start(&nodes.iter().map(|node| node.name.as_str()).collect::<Vec<_>>()).await?;
    let mut connection = run.server.connect_later();
    let served = async {
        analysts::request(run, &mut connection, Query::AllStock, run.now()).await;
        write_again(run, &mut connection).await
    };
    tokio::select! {
        served = served => served?,
        never = end_outage_once_all_serve(run, system) => match never {},
    }
    run.end_outage();
    run.say(">>> Serving again");
    Ok((run.now() - began).as_secs_f64())
}

/// The gateway may be back before the other nodes, and has a right to refuse until they are.
async fn end_outage_once_all_serve(run: &Run, system: &System) -> Infallible {
    while !system.status().await.is_ok_and(|status| status.nodes.iter().all(Node::is_serving)) {
        sleep(STATUS_INTERVAL).await;
    }
    run.end_outage();
    std::future::pending().await
}
