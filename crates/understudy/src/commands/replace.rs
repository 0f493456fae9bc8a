//! `understudy replace`: tell the running nodes that a dead machine's share is now at another
//! address.
//!
//! They cannot be restarted to learn it, because the dead machine's clusters have no worker to
//! spare. Once the system has been resized, they learn it from the council's roster.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use futures::future::join_all;
use understudy_council::{Client, Roster, RosterEntry, Standing};
use understudy_placement::{CouncilId, NodeId};

use crate::admin::{self, Reply, Request, SILENCE_LIMIT};
use crate::error::{Error, Result};
use crate::polling::{State, StatusPoller};
use crate::system::System;
use crate::topology::{Machine, Topology, changes};

pub async fn run(old: &System, topology: &Path) -> Result<()> {
    let machines = Topology::read(topology)?.machines;
    if old.seats.roster.is_some() {
        return replace_in_roster(old, &machines, topology).await;
    }
    changes::require_same_places(&old.topology.machines, &machines)
        .map_err(|conflict| Error::NotAReplacement(conflict.to_string()))?;
    let new = old.with_machines(machines)?;
    let (host, machines) = (new.operator()?, &new.topology.machines);
    let is_new = |machine: &Machine| !old.topology.machines.iter().any(|it| it.runs_as(machine));
    require_successors(old, machines).await?;
    let mut locations = new.locations();
    locations.retain(|location| !is_new(location.machine));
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
    advise(old, &new, topology)?;
    if failures > 0 { Err(Error::NotTold(failures)) } else { Ok(()) }
}

async fn replace_in_roster(old: &System, machines: &[Machine], topology: &Path) -> Result<()> {
    let roster = replaced(old.roster(), machines).map_err(Error::NotAReplacement)?;
    require_successors(old, machines).await?;
    let council = Client::new(&old.operator()?, old.council_config()?);
    council.set_roster(roster.clone()).await?;
    let new = old.with_seats(Arc::new(council.healing().await?.0));
    if new.roster().machines != roster.machines {
        return Err(Error::NotAReplacement("the machines have changed meanwhile".into()));
    }
    advise(old, &new, topology)
}

/// Each machine that the roster lacks takes the place of the first with its shares and ports that
/// `machines` lacks.
fn replaced(mut roster: Roster, machines: &[Machine]) -> std::result::Result<Roster, String> {
    let is_missing = |entry: &RosterEntry| {
        entry.standing == Standing::Joined && machines.iter().all(|it| it.host != entry.host)
    };
    for new in machines.iter().map(RosterEntry::from) {
        let is_alike = |it: &RosterEntry| {
            (it.share, it.ports, it.standing) == (new.share, new.ports, new.standing)
        };
        let vacant = || roster.machines.iter().position(|it| is_missing(it) && is_alike(it));
        let place = roster.place_of(&new.host).or_else(vacant);
        match place.map(|place| &mut roster.machines[place]).filter(|it| is_alike(it)) {
            Some(entry) => *entry = RosterEntry { homes: entry.homes.clone(), ..new },
            None => {
                let host = new.host;
                return Err(format!("{host} takes no machine's place, so use `understudy resize`"));
            }
        }
    }
    match roster.machines.iter().find(|it| is_missing(it) && it.share != [0; 3]) {
        Some(RosterEntry { host, .. }) => {
            Err(format!("no machine takes the place of {host}, so use `understudy resize`"))
        }
        None => Ok(roster),
    }
}

fn advise(old: &System, new: &System, topology: &Path) -> Result<()> {
    let is_new = |machine: &&Machine| !old.topology.machines.iter().any(|it| it.runs_as(machine));
    for Machine { host, .. } in new.topology.machines.iter().filter(is_new) {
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
async fn require_successors(old: &System, machines: &[Machine]) -> Result<()> {
    let locations = old.locations();
    let nodes = StatusPoller::new(old, old.operator()?)?.nodes(&locations).await;
    let (mut leaving, mut staying) = (BTreeMap::new(), Vec::new());
    for (location, node) in locations.iter().zip(nodes) {
        let stays = machines.iter().any(|it| it.runs_as(location.machine));
        match node.state {
            State::Serving if stays => staying.push(location.node),
            State::Serving | State::CatchingUp if !stays => {
                leaving.insert(location.node, node.host);
            }
            _ => {}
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
    let members = (0..old.topology.council_size()).map(|number| NodeId::from(CouncilId(number)));
    let has_majority = 2 * members.clone().filter(is_staying).count() > members.len();
    match members.into_iter().find(|member| leaving.contains_key(member)) {
        Some(member) if !has_majority => refuse(&member, "the council has no majority".to_owned()),
        _ => Ok(()),
    }
}
