//! `understudy vouch`: the operator's word that the council's disks are current.
//!
//! After a cold start the council waits for more than a majority, because a bare one that included
//! an old disk could have forgotten a commit or a failover. Only the operator can know that no disk
//! was restored or replaced, or that a system is new although some of its machines do not answer.

use std::time::{Duration, Instant};

use futures::future::join_all;
use understudy_council::Client;
use understudy_host::Host;

use crate::admin::{self, Request, SILENCE_LIMIT};
use crate::enrolment::search;
use crate::error::{Error, Result};
use crate::joining;
use crate::system::System;

/// How long members that were waiting for the layout are given to hear of it.
const JOINING_LIMIT: Duration = Duration::from_secs(20);

pub async fn run(system: &System) -> Result<()> {
    let (host, majority) = (system.operator()?, system.topology.council_size() / 2 + 1);
    // In a system that has never run, the members have not even agreed on its layout.
    let is_new = system.known_layout()?.is_none() && found(system, &host, majority).await?;
    let (council, began) = (Client::new(&host, system.council_config()?), Instant::now());
    let mut heard = council.start_with_fewer().await;
    while is_new && heard.len() < majority as usize && began.elapsed() < JOINING_LIMIT {
        tokio::time::sleep(Duration::from_millis(200)).await;
        heard = council.start_with_fewer().await;
    }
    if heard.len() < majority as usize {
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

/// Has the members found the system, unless one has or too few answer. Gives whether this machine
/// then has the layout.
async fn found(system: &System, host: &Host, majority: u32) -> Result<bool> {
    let Some(members) = joining::ask_council(system, host).await? else { return Ok(true) };
    if members.len() < majority as usize {
        return Ok(false);
    }
    let findings = search::ask_around(system, |it| it.keeper.is_some()).await?;
    if let Err(exists @ Error::Exists(_)) = findings.require_all_new() {
        return Err(exists);
    }
    join_all(members.into_iter().map(|it| admin::ask(host, it, Request::Found, SILENCE_LIMIT)))
        .await;
    Ok(joining::ask_council(system, host).await?.is_none())
}
