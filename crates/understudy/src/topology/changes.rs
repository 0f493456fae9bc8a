//! Which edits of a topology leave every node with its data.
//!
//! A node's name follows from its machine's place in the file, and a node that finds no directory
//! under its name starts empty. That is how a lost disk is replaced. But an edit that did it to
//! every node would make a new, empty database.

use understudy_placement::Layout;

use super::racks::first_few;
use super::{Machine, Topology};

/// Why a list of machines cannot follow the one that a system has.
#[derive(Debug, thiserror::Error)]
pub enum Conflict {
    #[error(
        "{host} was machine {was} in the list, and is now machine {is}. Their order numbers the \
         nodes, so every machine must keep its place"
    )]
    Reordered { host: String, was: usize, is: usize },
    #[error("the list had {was} machines, and now has {is}")]
    MachineCount { was: usize, is: usize },
    #[error("{host} had {was} workers, and now has {is}")]
    WorkerCount { host: String, was: u32, is: u32 },
    #[error(
        "most of the council's members are now on other machines, where they would start empty. \
         Move one at a time"
    )]
    CouncilMoved,
    #[error(
        "the host or the directory has changed for {hosts}, which hold {what}. If that is meant, \
         run `understudy replace` with this topology here first"
    )]
    Relocated { hosts: String, what: &'static str },
}

/// Fails unless `new` gives each worker the place that `old` did. Places are counted from 1.
pub fn require_same_places(old: &[Machine], new: &[Machine]) -> Result<(), Conflict> {
    for (is, machine) in new.iter().enumerate() {
        if let Some(was) = old.iter().position(|it| it.host == machine.host).filter(|it| *it != is)
        {
            return Err(Conflict::Reordered {
                host: machine.host.clone(),
                was: was + 1,
                is: is + 1,
            });
        }
    }
    if old.len() != new.len() {
        return Err(Conflict::MachineCount { was: old.len(), is: new.len() });
    }
    match old.iter().zip(new).find(|(old, new)| old.workers != new.workers) {
        Some((old, new)) => {
            Err(Conflict::WorkerCount { host: new.host.clone(), was: old.workers, is: new.workers })
        }
        None => Ok(()),
    }
}

/// Fails if the machines that `new` leaves alone lack some rows, or the council's majority. Both
/// topologies have the same places, and `own` is that of the machine that asks.
pub fn require_survivors(
    old: &Topology,
    new: &Topology,
    layout: &Layout,
    own: usize,
) -> Result<(), Conflict> {
    let members = || old.sites(|it| it.councils).into_iter().zip(new.sites(|it| it.councils));
    let is_majority = |count: usize| 2 * count > old.council_size() as usize;
    if is_majority(members().filter(|(was, is)| was.machine != is.machine).count()) {
        return Err(Conflict::CouncilMoved);
    }
    let is_relocated = |place: u32| {
        let (was, is) = (&old.machines[place as usize], &new.machines[place as usize]);
        (&was.host, &was.directory) != (&is.host, &is.directory)
    };
    // This machine has kept its data through a change of its own, so the others may have too.
    if is_relocated(own as u32) {
        return Ok(());
    }
    let refuse = |places: Vec<u32>, what| {
        let hosts = first_few(places.into_iter().map(|it| &new.machines[it as usize].host));
        Err(Conflict::Relocated { hosts, what })
    };
    let sites = new.sites(|it| it.workers);
    for slice in layout.slices() {
        let places = [slice.primary, slice.fallback].map(|it| sites[it.0 as usize].machine);
        if places.into_iter().all(is_relocated) {
            return refuse(places.into(), "both copies of some rows");
        }
    }
    let emptied =
        members().filter(|(was, is)| was.machine != is.machine || is_relocated(is.machine));
    match Vec::from_iter(emptied.map(|(_, is)| is.machine)) {
        places if is_majority(places.len()) => refuse(places, "a majority of the council"),
        _ => Ok(()),
    }
}
