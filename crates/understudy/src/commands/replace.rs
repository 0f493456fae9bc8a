//! `understudy replace`: tell the running nodes that a dead machine's share is now at another
//! address.
//!
//! They cannot be restarted to learn it, because the dead machine's clusters have no worker to
//! spare. So it goes into the council's log, where it also shuts out the old processes. Only if the
//! council has no majority and no roster is each node told instead.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use futures::future::join_all;
use understudy_council::{Client, Move, Roster, RosterEntry};
use understudy_placement::{CouncilId, NodeId};

use crate::admin::{self, Reply, Request, SILENCE_LIMIT};
use crate::enrolment::ask_members;
use crate::error::{Error, Result};
use crate::outage::{self, Outage};
use crate::polling::{Node, State, StatusPoller};
use crate::system::System;
use crate::topology::{Machine, NodeLocation, Topology, changes};

pub async fn run(old: &System, topology: &Path) -> Result<()> {
    let machines = Topology::read(topology)?.machines;
    let old = &as_most_members_have_it(old).await?;
    let roster = roster_for(old, &machines)?;
    let host = old.operator()?;
    let poller = StatusPoller::new(old, host.clone())?;
    let nodes = poller.nodes(&old.locations()).await;
    let outages = outage::find(&host, &nodes, &poller.map()).await;
    require_successors(old, &machines, &nodes, &outages)?;

    let has_majority = !matches!(outages[..], [Outage::Council(_)]);
    let (new, untold) = if old.has_roster() {
        // A new machine that has yet to be started cannot be told from an old one that is down.
        let is_repeated = roster == old.roster();
        let down = nodes.iter().filter(|node| is_repeated && node.state == State::Down).count();
        (replace_in_log(old, roster).await?, down)
    } else if has_majority && machines.iter().any(|it| is_new(old, it)) {
        (replace_in_log(old, roster).await?, 0)
    } else {
        tell_each_node(old, machines).await?
    };
    advise(old, &new, topology)?;
    if untold > 0 { Err(Error::NotTold(untold)) } else { Ok(()) }
}

/// This machine may have started with the new file already, while the old machine still counts.
async fn as_most_members_have_it(system: &System) -> Result<System> {
    if system.has_roster() {
        return Ok(system.clone());
    }
    let mut answers = ask_members(system).await?;
    answers.retain(|it| it.replacements.revision == system.topology.replacements.revision);
    let mut machines = system.topology.machines.clone();
    for (place, machine) in machines.iter_mut().enumerate() {
        let theirs = || answers.iter().filter_map(|it| it.machines.get(place));
        let is_agreed = |other: &&Machine| {
            let votes = theirs().filter(|it| it.host == other.host).count();
            2 * votes > system.topology.council_size() as usize
        };
        if let Some(other) = theirs().filter(|it| it.host != machine.host).find(is_agreed) {
            *machine = other.with_shares_of(machine);
        }
    }
    Ok(System { topology: Topology { machines, ..system.topology.clone() }, ..system.clone() })
}

fn is_new(old: &System, machine: &Machine) -> bool {
    !old.topology.machines.iter().any(|it| it.runs_as(machine))
}

/// Gives the new system, and how many nodes have not confirmed it.
async fn tell_each_node(old: &System, machines: Vec<Machine>) -> Result<(System, usize)> {
    let new = old.with_machines(machines)?;
    let (host, machines) = (new.operator()?, &new.topology.machines);
    let mut locations = new.locations();
    locations.retain(|location| !is_new(old, location.machine));
    let tell = |node| admin::ask(&host, node, Request::Adopt(machines.clone()), SILENCE_LIMIT);
    let replies = join_all(locations.iter().map(|location| tell(location.node))).await;
    new.save()?;

    let mut failures = 0;
    for (location, reply) in locations.iter().zip(replies) {
        match reply {
            Some(Reply::Done(Ok(()))) => continue,
            Some(Reply::Done(Err(reason))) => println!("{}: {reason}", location.node),
            _ => println!("{} on {} does not answer", location.node, location.machine.host),
        }
        failures += 1;
    }
    Ok((new, failures))
}

async fn replace_in_log(old: &System, roster: Roster) -> Result<System> {
    let renewal = |NodeLocation { node, machine, place, port, .. }| {
        let successor = Machine::from(&roster.machines[place as usize]);
        let (generation, port) = (old.seats.generation(node), shifted(port, machine, &successor));
        let is_renewed = !machine.is_found_as(&successor) && !matches!(node, NodeId::Gateway(_));
        is_renewed.then_some(Move { node, generation, from: place, to: place, port })
    };
    let renewed = old.locations().into_iter().filter_map(renewal).collect();
    let council = Client::new(&old.operator()?, old.council_config()?);
    council.replace(roster.clone(), renewed).await?;
    let new = old.with_seats(Arc::new(council.healing().await?.0));
    if new.seats.roster.as_ref().is_none_or(|it| it.machines != roster.machines) {
        return Err(Error::NotAReplacement("the machines have changed meanwhile".into()));
    }
    Ok(new)
}

/// The port on `successor` of a node that had this one on `machine`.
fn shifted(port: u16, machine: &Machine, successor: &Machine) -> u16 {
    port.wrapping_sub(machine.node_port).wrapping_add(successor.node_port)
}

fn roster_for(old: &System, machines: &[Machine]) -> Result<Roster> {
    if old.has_roster() {
        return replaced(old, machines).map_err(Error::NotAReplacement);
    }
    changes::require_same_places(&old.topology.machines, machines)
        .map_err(|conflict| Error::NotAReplacement(conflict.to_string()))?;
    Ok(old.with_machines(machines.to_vec())?.to_notice())
}

/// Each machine that the roster lacks takes the place of one with its shares that `machines` lacks:
/// the first that has nodes, or else the first. During a resize, the shares may be those that a
/// machine has or those that it is to have.
fn replaced(old: &System, machines: &[Machine]) -> std::result::Result<Roster, String> {
    let mut roster = old.roster();
    let mut seated = vec![[0; 3]; roster.machines.len()];
    for location in old.locations() {
        let [members, gateways, workers] = &mut seated[location.place as usize];
        *match location.node {
            NodeId::Council(_) => members,
            NodeId::Gateway(_) => gateways,
            _ => workers,
        } += 1;
    }
    let is_missing = |entry: &RosterEntry| machines.iter().all(|it| it.host != entry.host);
    for machine in machines {
        let new = RosterEntry::from(machine);
        let is_alike = |&place: &usize| {
            !old.has_left(place as u32)
                && (new.share == roster.machines[place].share
                    || roster.is_resizing && new.share == seated[place])
        };
        let vacant = (0..seated.len()).filter(|it| is_missing(&roster.machines[*it]));
        let vacant = vacant.filter(is_alike).min_by_key(|&it| seated[it] == [0; 3]);
        let Some(place) = roster.place_of(&new.host).or(vacant).filter(is_alike) else {
            let host = new.host;
            return Err(format!("{host} takes no machine's place, so use `understudy resize`"));
        };
        let entry = &mut roster.machines[place];
        let (before, RosterEntry { share, standing, .. }) = (Machine::from(&*entry), &*entry);
        let homes = entry.homes.iter().map(|&(node, port)| (node, shifted(port, &before, machine)));
        *entry = RosterEntry { homes: homes.collect(), share: *share, standing: *standing, ..new };
    }
    match roster.machines.iter().find(|it| is_missing(it) && it.share != [0; 3]) {
        Some(RosterEntry { host, .. }) => {
            Err(format!("no machine takes the place of {host}, so use `understudy resize`"))
        }
        None => Ok(roster),
    }
}

fn advise(old: &System, new: &System, topology: &Path) -> Result<()> {
    for Machine { host, .. } in new.topology.machines.iter().filter(|it| is_new(old, it)) {
        println!(
            "On {host}, run:  understudy up --topology {} --machine {host}",
            topology.display()
        );
    }
    for warning in new.rack_warnings(&new.layout()?) {
        eprintln!("warning: {warning}");
    }
    Ok(())
}

/// A machine that is replaced is ignored from then on. So if it still runs, the machines that stay
/// must be able to serve without it. One that is dead already has nothing more to take away.
fn require_successors(
    old: &System,
    machines: &[Machine],
    nodes: &[Node],
    outages: &[Outage],
) -> Result<()> {
    let running = nodes.iter().filter(|node| node.state != State::Down);
    let running = BTreeSet::from_iter(running.map(|node| &node.host));
    let (mut leaving, mut staying) = (BTreeMap::new(), Vec::new());
    for (location, node) in old.locations().iter().zip(nodes) {
        let stays = machines.iter().any(|it| it.is_found_as(location.machine));
        if stays && node.state == State::Serving {
            staying.push(location.node);
        } else if !stays && running.contains(&node.host) {
            // Even a node that is down has its disk.
            leaving.insert(location.node, &node.host);
        }
    }
    let refuse = |node: &NodeId, need: String| {
        Err(Error::NotAReplacement(format!(
            "{} is running, and without its {node} {need}. Replace one machine at a time, while \
             the others serve",
            leaving[node]
        )))
    };
    // The locations are in order, so `staying` is too.
    let is_staying = |node: &NodeId| staying.binary_search(node).is_ok();
    for slice in old.layout()?.slices() {
        let (one, other) = (NodeId::from(slice.primary), NodeId::from(slice.fallback));
        if leaving.contains_key(&one) && !is_staying(&other) {
            return refuse(
                &one,
                format!("the rows that it shares with {other} would have no copy"),
            );
        }
    }
    // Any worker may have been a third worker of those rows, and have the only record of commits.
    if let Some(worker) = leaving.keys().find(|it| matches!(it, NodeId::Worker(_))) {
        for outage in outages {
            if let Outage::Rows { workers: [one, other], .. } = outage {
                return refuse(
                    worker,
                    format!("the rows on {one} and {other} may never come back"),
                );
            }
        }
    }
    let members = (0..old.topology.council_size()).map(|number| NodeId::from(CouncilId(number)));
    let has_majority = 2 * members.clone().filter(is_staying).count() > members.len();
    match members.into_iter().find(|member| leaving.contains_key(member)) {
        Some(member) if !has_majority => refuse(&member, "the council has no majority".to_owned()),
        _ => Ok(()),
    }
}
