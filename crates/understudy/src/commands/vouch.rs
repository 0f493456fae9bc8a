//! `understudy vouch`: the operator's word that disks are current, when nothing else can show it.
//!
//! After a cold start the council waits for more than a majority, because a bare one that included
//! an old disk could have forgotten a failover. Only the operator can know that no disk was
//! restored or replaced. The same goes for the last copy of a slice, if it restarts and its witness
//! is lost for good. Vouching never gives up a commit that is known to have happened; `salvage`
//! does.

use std::time::Duration;

use understudy_council::Client;
use understudy_placement::NodeId;

use crate::admin::{self, Reply, Request};
use crate::error::{Error, Result};
use crate::system::System;

const ANSWER_LIMIT: Duration = Duration::from_secs(5);

pub async fn run(system: &System, worker: Option<NodeId>) -> Result<()> {
    match worker {
        Some(worker) => for_worker(system, worker).await,
        None => for_council(system).await,
    }
}

async fn for_worker(system: &System, worker: NodeId) -> Result<()> {
    let reply = admin::ask(&system.operator()?, worker, Request::VouchForDisk, ANSWER_LIMIT).await;
    if !matches!(reply, Some(Reply::Worker(_))) {
        return Err(Error::NotARunningWorker(worker));
    }
    println!(
        "{worker} may serve its last copies without a witness, unless they are known to be old."
    );
    println!(
        "If rows are still refused, `understudy salvage` says what it would cost to serve them."
    );
    Ok(())
}

async fn for_council(system: &System) -> Result<()> {
    let heard = Client::new(&system.operator()?, system.council_config()?).start_with_fewer().await;
    if heard.len() <= system.topology.council_size() as usize / 2 {
        return Err(Error::NoMajority {
            running: heard.len(),
            members: system.topology.council_size(),
        });
    }
    println!(
        "{} may start without the others.",
        heard.iter().map(ToString::to_string).collect::<Vec<_>>().join(" and ")
    );
    Ok(())
}
