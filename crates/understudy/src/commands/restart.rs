//! `understudy drain` and `understudy restart`: stopping nodes on purpose, without a failed
//! request.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use understudy_council::Client;
use understudy_host::Host;
use understudy_placement::{Layout, NodeId};

use crate::admin::{self, Reply, Request, SILENCE_LIMIT};
use crate::enrolment::signpost;
use crate::error::{Error, Result};
use crate::lifecycle::Departure;
use crate::observer::{Nodes, Observer, can_be_spared};
use crate::polling::{ASKED_AT_ONCE, StallTimer, State, not_serving};
use crate::settings::{Changes, Settings};
use crate::system::System;
use crate::topology::Machine;
use crate::topology::racks::first_few;
use crate::{joining, reconfiguration};

const DEPARTURE_LIMIT: Duration = Duration::from_secs(60);
const HEALING_POLL_PERIOD: Duration = Duration::from_secs(1);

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

/// Restarts every node that is running. One that is down holds up only those that stand in for it.
pub async fn run(system: &System, gateways_too: bool) -> Result<()> {
    let (mut observer, layout) = (Observer::new(system)?, system.layout()?);
    let host = observer.host.clone();
    let mut nodes = observer.poll().await?;
    let mut pending = Vec::from_iter(nodes.keys().copied());
    pending.retain(|node| nodes[node].state != State::Down);
    let absent = |nodes: &Nodes| not_serving(&Vec::from_iter(nodes.values().cloned()));
    let can_begin = layout.workers().any(|it| can_be_spared(it.into(), &nodes, &layout));
    if !can_begin && !observer.is_healing_at_hand().await {
        return Err(Error::NotWhole(absent(&nodes).unwrap_or_default()));
    }
    let keepers = Vec::from_iter(pending.iter().map(|&it| (it.to_string(), host.clone(), it)));
    for (&(_, _, node), reply) in ask_all(&keepers, || Request::CheckInstalled).await {
        let Some(Reply::Done(checked)) = reply else { return Err(Error::Silent(node)) };
        checked.map_err(|reason| Error::NotRestartable { node, reason })?;
    }
    let changes = changed_settings(&keepers, gateways_too).await?;
    let spares = spares(&observer.system).await?;
    report_edits_of_spares(&observer, &spares, &changes).await?;
    save_settings(&keepers, &changes).await?;
    // One that misses this hears of the settings from the council's members.
    ask_all(&spares, || Request::SaveChanges(changes.clone())).await;
    pending.retain(|node| gateways_too || !matches!(node, NodeId::Gateway(_)));
    // The leader goes after the other members, so that there is only one election.
    pending.sort_by_key(|it| {
        (nodes[it].worker.is_none(), nodes[it].leader.is_none(), nodes[it].leader)
    });

    while !pending.is_empty() {
        let round = next_round(&pending, &nodes, &layout);
        match &round[..] {
            [] => {
                println!("Waiting for {}", absent(&nodes).unwrap_or_default());
                let can_go_on = |nodes: &Nodes| !next_round(&pending, nodes, &layout).is_empty();
                nodes = wait_for_healing(&mut observer, can_go_on).await?;
                if !can_go_on(&nodes) {
                    let (left, absent) = (first_few(pending), absent(&nodes).unwrap_or_default());
                    return Err(Error::PartlyRestarted { left, absent });
                }
                continue;
            }
            [node] => println!("Restarting {node}"),
            _ => println!("Restarting {} workers, one in a cluster", round.len()),
        }
        try_join_all(round.iter().map(|&node| send_off(&host, node, Departure::Restart))).await?;
        pending.retain(|node| !round.contains(node));
        nodes = observer.wait_for(|node| nodes[&node].state == State::Serving).await?;
    }
    // A leader lowers it by itself only if every member is there to agree.
    if changes.contains_key("history_retention") {
        let retention = Settings::default().with(&changes)?.history_retention();
        Client::new(&host, observer.system.council_config()?).set_retention(retention).await?;
    }
    match absent(&nodes) {
        None => println!("Every node is serving."),
        Some(absent) => println!(
            "Every node is serving but {absent}. Give their machines the same program and settings \
             before you start them."
        ),
    }
    Ok(())
}

/// One worker of each cluster that can spare one, or else a single other node.
fn next_round(pending: &[NodeId], nodes: &Nodes, layout: &Layout) -> Vec<NodeId> {
    let mut ready = pending.iter().copied().filter(|&node| can_be_spared(node, nodes, layout));
    let mut clusters = BTreeSet::new();
    let is_first =
        |node: &NodeId| nodes[node].worker.as_ref().is_some_and(|it| clusters.insert(it.cluster));
    let workers = Vec::from_iter(ready.clone().filter(is_first));
    if workers.is_empty() { Vec::from_iter(ready.next()) } else { workers }
}

/// Polls until `can_go_on`, or until the council has nothing at hand that could bring that about.
async fn wait_for_healing(
    observer: &mut Observer,
    can_go_on: impl Fn(&Nodes) -> bool,
) -> Result<Nodes> {
    let (mut stall, mut was_at_hand) = (StallTimer::default(), true);
    loop {
        // A node whose healing has only just ended may not be found serving until the next poll.
        let is_at_hand = observer.is_healing_at_hand().await;
        let has_hope = std::mem::replace(&mut was_at_hand, is_at_hand) || is_at_hand;
        let nodes = observer.poll().await?;
        let waiting = nodes.values().filter(|node| node.state != State::Serving);
        if can_go_on(&nodes) || !has_hope || stall.has_run_out(waiting.cloned().collect()) {
            return Ok(nodes);
        }
        tokio::time::sleep(HEALING_POLL_PERIOD).await;
    }
}

/// A process that keeps a machine's settings: its name, and how it is called.
type Keeper = (String, Host, NodeId);

/// The supervisors of the machines that have no nodes. As with nodes, those that are down are
/// passed over, unless an edit on this very machine would be.
async fn spares(system: &System) -> Result<Vec<Keeper>> {
    let (locations, peers) = (system.locations(), system.peers()?);
    let mut machines = Vec::from_iter((0..).zip(&system.topology.machines));
    machines.retain(|(place, _)| {
        !system.has_left(*place) && locations.iter().all(|it| it.place != *place)
    });
    let reach = async |(_, machine): (u32, &Machine)| {
        let host = signpost::caller_of(system, &peers, machine.node_address(machine.node_port))?;
        let (name, node) = (machine.host.clone(), NodeId::Operator);
        if admin::ask(&host, node, Request::Nothing, SILENCE_LIMIT).await.is_some() {
            Ok(Some((name, host, node)))
        } else if name == system.machine.host && !reconfiguration::pending(system)?.is_empty() {
            let reason = "its file has been edited, but `understudy up` is not running".to_owned();
            Err(Error::NotReconfigured { name, reason })
        } else {
            Ok(None)
        }
    };
    Ok(try_join_all(machines.into_iter().map(reach)).await?.into_iter().flatten().collect())
}

/// A spare cannot tell whether it has missed a restart, so its edit may be an old one, and is never
/// taken. That is an error on the machine where the command runs, and a warning elsewhere.
async fn report_edits_of_spares(
    Observer { system, host, .. }: &Observer,
    spares: &[Keeper],
    changes: &Changes,
) -> Result<()> {
    let own = || system.topology.settings.clone();
    let settled = joining::topology_of_council(system, host).await.map_or_else(own, |it| it.1);
    let settled = settled.with(changes)?;
    for (spare, reply) in ask_all(spares, || Request::PendingChanges).await {
        let reason = match reply {
            Some(Reply::PendingChanges(Ok(edits))) => {
                let names = first_few(settled.changes_to(&settled.with(&edits)?).into_keys());
                if names.is_empty() {
                    continue;
                }
                format!(
                    "it has no nodes, so its edit of {names} must be made on a machine with some"
                )
            }
            Some(Reply::PendingChanges(Err(reason))) => reason,
            _ => continue,
        };
        if spare.0 == system.machine.host {
            return Err(refusal_by(spare, reason));
        }
        eprintln!("warning: the file of {} is passed over: {reason}", spare.0);
    }
    Ok(())
}

/// The settings that have been changed on any machine with nodes, or why this restart could not
/// bring them into effect.
async fn changed_settings(keepers: &[Keeper], gateways_too: bool) -> Result<Changes> {
    let (mut changes, mut stale_gateways) = (Changes::new(), None);
    for (keeper, reply) in ask_all(keepers, || Request::PendingChanges).await {
        let Some(Reply::PendingChanges(pending)) = reply else {
            return Err(Error::Silent(keeper.2));
        };
        for (name, value) in pending.map_err(|reason| refusal_by(keeper, reason))? {
            if changes.insert(name.clone(), value.clone()).is_some_and(|other| other != value) {
                return Err(Error::ConflictingSetting(name));
            }
            if !gateways_too && Settings::concerns_gateways(&name) {
                stale_gateways = Some(name);
            }
        }
    }
    stale_gateways.map_or(Ok(changes), |name| Err(Error::NeedsGateways(name)))
}

async fn save_settings(keepers: &[Keeper], changes: &Changes) -> Result<()> {
    for (keeper, reply) in ask_all(keepers, || Request::SaveChanges(changes.clone())).await {
        let Some(Reply::Done(saved)) = reply else { return Err(Error::Silent(keeper.2)) };
        saved.map_err(|reason| refusal_by(keeper, reason))?;
    }
    for (name, value) in changes {
        println!("Setting {name} to {}", value.as_deref().unwrap_or("its default"));
    }
    Ok(())
}

fn refusal_by((name, ..): &Keeper, reason: String) -> Error {
    Error::NotReconfigured { name: name.clone(), reason }
}

async fn ask_all(
    keepers: &[Keeper],
    request: impl Fn() -> Request,
) -> Vec<(&Keeper, Option<Reply>)> {
    let ask = async |(_, host, node): &Keeper| admin::ask_while_alive(host, *node, request()).await;
    let replies: Vec<_> = stream::iter(keepers).map(ask).buffered(ASKED_AT_ONCE).collect().await;
    keepers.iter().zip(replies).collect()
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
