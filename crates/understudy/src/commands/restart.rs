//! `understudy drain` and `understudy restart`: stopping nodes on purpose, without a failed
//! request.

use std::time::{Duration, Instant};

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use understudy_host::Host;
use understudy_placement::NodeId;

use crate::admin::{self, Reply, Request, SILENCE_LIMIT};
use crate::error::{Error, Result};
use crate::lifecycle::Departure;
use crate::polling::{ASKED_AT_ONCE, StatusPoller, not_serving};
use crate::settings::{Changes, Settings};
use crate::system::System;

const DEPARTURE_LIMIT: Duration = Duration::from_secs(60);

pub async fn drain(system: &System, worker: NodeId) -> Result<()> {
    if !matches!(worker, NodeId::Worker(_)) {
        return Err(Error::NotARunningWorker(worker));
    }
    send_off(&system.operator()?, worker, Departure::Stop).await?;
    println!(
        "{worker} has handed its slices to its peers and stopped. `understudy start` brings it \
         back."
    );
    Ok(())
}

pub async fn run(system: &System, gateways_too: bool) -> Result<()> {
    let (host, locations, layout) =
        (system.operator()?, system.topology.locations(), system.layout()?);
    let poller = StatusPoller::new(system, host.clone())?;
    let nodes = poller.nodes(&locations).await;
    if let Some(names) = not_serving(&nodes) {
        return Err(Error::NotWhole(names));
    }
    let everybody = Vec::from_iter(locations.iter().map(|it| it.node));
    for (node, reply) in ask_all(&host, &everybody, || Request::CheckInstalled).await {
        let Some(Reply::Done(checked)) = reply else { return Err(Error::Silent(node)) };
        checked.map_err(|reason| Error::NotRestartable { node, reason })?;
    }
    save_changed_settings(&host, &everybody, gateways_too).await?;
    let mut rounds: Vec<Vec<NodeId>> = Vec::new();
    for worker in layout.workers() {
        let turn = layout
            .members(layout.cluster_of(worker))
            .iter()
            .take_while(|peer| **peer != worker)
            .count();
        rounds.resize(rounds.len().max(turn + 1), Vec::new());
        rounds[turn].push(worker.into());
    }
    // The leader goes after the other members, so that there is only one election.
    let mut others: Vec<_> =
        locations.iter().zip(&nodes).filter(|(_, node)| node.worker.is_none()).collect();
    others.retain(|(location, _)| gateways_too || !matches!(location.node, NodeId::Gateway(_)));
    others.sort_by_key(|(_, node)| (node.leader.is_none(), node.leader));
    rounds.extend(others.iter().map(|(location, _)| vec![location.node]));

    for round in rounds {
        match &round[..] {
            [node] => println!("Restarting {node}"),
            _ => println!("Restarting {} workers, one in a cluster", round.len()),
        }
        try_join_all(round.iter().map(|&node| send_off(&host, node, Departure::Restart))).await?;
        poller.wait_until_serving(&locations).await?;
    }
    println!("Every node is serving.");
    Ok(())
}

/// Gives every machine the settings that have been changed on any of them, or says why this restart
/// could not bring them into effect.
async fn save_changed_settings(host: &Host, nodes: &[NodeId], gateways_too: bool) -> Result<()> {
    let (mut changes, mut stale_gateways) = (Changes::new(), None);
    for (node, reply) in ask_all(host, nodes, || Request::PendingChanges).await {
        let Some(Reply::PendingChanges(pending)) = reply else { return Err(Error::Silent(node)) };
        for (name, value) in pending.map_err(|reason| Error::NotReconfigured { node, reason })? {
            if changes.insert(name.clone(), value.clone()).is_some_and(|other| other != value) {
                return Err(Error::ConflictingSetting(name));
            }
            if !gateways_too && Settings::concerns_gateways(&name) {
                stale_gateways = Some(name);
            }
        }
    }
    if let Some(name) = stale_gateways {
        return Err(Error::NeedsGateways(name));
    }
    for (node, reply) in ask_all(host, nodes, || Request::SaveChanges(changes.clone())).await {
        let Some(Reply::Done(saved)) = reply else { return Err(Error::Silent(node)) };
        saved.map_err(|reason| Error::NotReconfigured { node, reason })?;
    }
    for (name, value) in &changes {
        println!("Setting {name} to {}", value.as_deref().unwrap_or("its default"));
    }
    Ok(())
}

async fn ask_all(
    host: &Host,
    nodes: &[NodeId],
    request: impl Fn() -> Request,
) -> Vec<(NodeId, Option<Reply>)> {
    let ask = async |&node| (node, admin::ask_while_alive(host, node, request()).await);
    stream::iter(nodes).map(ask).buffered(ASKED_AT_ONCE).collect().await
}

/// Returns once the node's process has gone and, for a restart, another answers in its place.
async fn send_off(host: &Host, node: NodeId, departure: Departure) -> Result<()> {
    match admin::ask_while_alive(host, node, Request::Depart(departure)).await {
        Some(Reply::Done(done)) => done.map_err(|reason| Error::Stays { node, reason })?,
        _ => return Err(Error::Silent(node)),
    }
    let began = Instant::now();
    while began.elapsed() < DEPARTURE_LIMIT {
        match (departure, admin::ask(host, node, Request::IsDeparting, SILENCE_LIMIT).await) {
            (Departure::Stop, None) | (_, Some(Reply::IsDeparting(false))) => return Ok(()),
            _ => tokio::time::sleep(Duration::from_millis(50)).await,
        }
    }
    Err(Error::TimedOut(format!("{node}; see its log")))
}
