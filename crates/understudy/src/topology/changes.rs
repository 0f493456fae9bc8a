//! Which edits of a topology leave every node with its data.
//!
//! A node's name follows from its machine's place in the file, and a node that finds no directory
//! under its name starts empty. That is how a lost disk is replaced. But an edit that did it to
//! every node would make a new, empty database.

use understudy_placement::{Layout, NodeId, even_clusters};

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
    #[error("the list had {was} machines, and now has {is}. Only `understudy resize` does that")]
    MachineCount { was: usize, is: usize },
    #[error("{host} had {was} workers, and now has {is}. Only `understudy resize` does that")]
    WorkerCount { host: String, was: u32, is: u32 },
    #[error(
        "most of the council's members are now on other machines, where they would start empty. \
         Move one at a time"
    )]
    CouncilMoved,
    #[error("the council has seated {0} where it is, so only `understudy resize` can move it")]
    Seated(NodeId),
    #[error(
        "the host or the directory has changed for {hosts}, which hold {what}. If that is meant, \
         run `understudy replace` with this topology here first"
    )]
    Relocated { hosts: String, what: &'static str },
    #[error("the system has {what} {was}, and the file has {is}")]
    OtherNodes { what: &'static str, was: String, is: String },
    #[error(
        "{0} has not joined. Run `understudy up --topology FILE --machine {0} --detach` there \
         first. If that was done while this system was stopped, it may have founded another: run \
         `understudy down` there and give it an empty directory"
    )]
    NotJoined(String),
    #[error(
        "the file has none of the system's machines, so new ones cannot find the system from it. \
         Start them with a file that also lists an old machine, with no nodes. Any that has \
         founded a system of its own first needs `understudy down` and an empty directory"
    )]
    NoOldMachine,
    #[error(
        "the system has {0} with another directory, node_host or ports. To change those, replace \
         the machine, or remove it and add it under another name"
    )]
    Readdressed(String),
    #[error(
        "{} and {} would both listen on {address}, since one has been moved there. Start with the \
         old file, and change the gateways with `understudy resize`",
        nodes[0],
        nodes[1]
    )]
    SharedPort { nodes: [NodeId; 2], address: String },
    #[error("the council's only member cannot be moved from {0}")]
    OnlyMember(String),
    #[error("the council's members run with different topologies. Start them all with one first")]
    MembersDisagree,
}

/// Fails unless `new` has the workers and the members of `old`, on whatever machines.
pub fn require_same_nodes(old: &Topology, layout: &Layout, new: &Topology) -> Result<(), Conflict> {
    let clusters = even_clusters(new.worker_count(), new.cluster_size).map_or(0, |it| it.len());
    let facts = [
        ("the name", old.name.clone(), new.name.clone()),
        ("a worker count of", old.worker_count().to_string(), new.worker_count().to_string()),
        ("a council of", old.council_size().to_string(), new.council_size().to_string()),
        ("a cluster count of", layout.clusters().len().to_string(), clusters.to_string()),
    ];
    let other = facts.into_iter().find(|(_, was, is)| was != is);
    other.map_or(Ok(()), |(what, was, is)| Err(Conflict::OtherNodes { what, was, is }))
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
