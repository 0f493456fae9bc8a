//! `understudy replace`: tell the running nodes that a dead machine's share is now at another
//! address.
//!
//! They cannot be restarted to learn it, because the dead machine's clusters have no worker to
//! spare.

use std::path::Path;

use futures::future::join_all;

use crate::admin::{self, Reply, Request, SILENCE_LIMIT};
use crate::error::{Error, Result};
use crate::system::System;
use crate::topology::{Machine, Topology};

pub async fn run(old: &System, topology: &Path) -> Result<()> {
    let new = old.with_machines(Topology::read(topology)?.machines)?;
    let (host, machines) = (new.operator()?, &new.topology.machines);
    let is_new = |machine: &Machine| !old.topology.machines.contains(machine);
    let mut locations = new.topology.locations();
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
    for Machine { host, .. } in machines.iter().filter(|machine| is_new(machine)) {
        println!(
            "On {host}, run:  understudy up --topology {} --machine {host}",
            topology.display()
        );
    }
    if failures > 0 { Err(Error::NotTold(failures)) } else { Ok(()) }
}
