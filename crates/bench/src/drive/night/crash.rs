//! Killing every process while all of `stock` is changed and undecided, and again while that is
//! being undone.

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::batch::RESTOCK;
use super::{space, write_again};
use crate::drive::analysts;
use crate::drive::run::Run;
use crate::error::BenchError;
use crate::query::Query;
use crate::record::Phase;
use crate::record::night::Crashes;
use crate::target::{Node, System};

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
    // All are frozen first, so that none outlives another for long enough to react.
    for signal in [Signal::SIGSTOP, Signal::SIGKILL] {
        for node in nodes {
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
    analysts::request(run, &mut connection, Query::AllStock, run.now()).await;
    write_again(run, &mut connection).await?;
    run.say(">>> Serving again");
    Ok((run.now() - began).as_secs_f64())
}
