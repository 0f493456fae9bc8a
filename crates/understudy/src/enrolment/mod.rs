//! How `up` finds a running system from a topology that may not number its nodes, and joins it.
//!
//! A file for `resize` has other machines and shares than those that numbered the nodes. So it
//! gives only addresses at which to [ask](search) for the rest. A new machine is added to the
//! roster with no nodes.

mod search;
pub mod signpost;

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use understudy_council::{Client, RosterEntry};
use understudy_placement::Layout;

use self::search::Findings;
use crate::admin::Whereabouts;
use crate::error::{Error, Result};
use crate::system::System;
use crate::topology::changes::{self, Conflict};
use crate::topology::racks::first_few;
use crate::topology::{Machine, Topology};

const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// A node that is just starting or dying may fail a call too.
const REFUSAL_LIMIT: Duration = Duration::from_secs(10);
const QUIET_WAIT: Duration = Duration::from_secs(3);

/// A running system whose own list of machines must be used instead of the file's.
pub struct Found {
    pub system: System,
    pub layout: Layout,
}

/// `None` if the topology of `wanted` can be taken as it stands. `is_new` says that this machine
/// has never been part of a system.
///
/// New machines that cannot reach the old ones must not found a second system. So one that finds no
/// system waits, for up to `patience`, while any machine turns it away or over a quarter are
/// silent. Fewer may just be broken.
pub async fn find(wanted: &System, is_new: bool, patience: Duration) -> Result<Option<Found>> {
    let (began, mut unrefused, mut has_warned) = (Instant::now(), Instant::now(), false);
    loop {
        let Findings { latest, asked, silent, refusing } = search::ask_around(wanted).await?;
        if let Some(latest) = latest {
            return Ok(in_place_of(wanted, is_new, latest));
        } else if !is_new || refusing.is_empty() && 4 * silent.len() <= asked {
            return Ok(None);
        } else if refusing.is_empty() {
            unrefused = Instant::now();
        }
        let hosts = first_few(refusing.iter().chain(&silent));
        if began.elapsed() > patience || unrefused.elapsed() > REFUSAL_LIMIT {
            return Err(Error::MayExist(hosts));
        } else if began.elapsed() > QUIET_WAIT && !std::mem::replace(&mut has_warned, true) {
            eprintln!("Waiting to hear whether the system exists already, from: {hosts}");
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// For a new machine that found no system, and so has started the nodes that its file gave it.
/// Returns if the system was only stopped, and has other machines. Those nodes have stored nothing,
/// since they have yet to learn the layout.
pub async fn until_mistaken(system: &System) {
    while system.topology.machines.len() > 1 {
        sleep(2 * RETRY_PAUSE).await;
        if !matches!(system.known_layout(), Ok(None)) {
            break;
        } else if let Ok(Findings { latest: Some(latest), .. }) = search::ask_around(system).await
            && in_place_of(system, true, latest).is_some()
        {
            return;
        }
    }
    std::future::pending().await
}

fn in_place_of(wanted: &System, is_new: bool, heard: Whereabouts) -> Option<Found> {
    let Whereabouts { machines, seats, layout } = heard;
    let numbers_alike = machines.iter().any(|machine| machine.host == wanted.machine.host)
        && changes::require_same_places(&machines, &wanted.topology.machines).is_ok();
    // A machine that has run compares the file with its own last one.
    if seats.roster.is_none() && (numbers_alike || !is_new) {
        return None;
    }
    let seats = if wanted.seats.supersedes(&seats) { wanted.seats.clone() } else { seats };
    let topology = Topology { machines, ..wanted.topology.clone() };
    Some(Found { system: System { topology, ..wanted.clone() }.with_seats(seats), layout: layout? })
}

/// Adds this machine to the roster, unless it is on it. One that has no nodes may also correct its
/// entry. `file` is the topology that `up` was given.
pub async fn enrol(Found { mut system, layout }: Found, file: &Topology) -> Result<System> {
    changes::require_same_nodes(&system.topology, &layout, file).map_err(Error::NotAResize)?;
    let machine = file.machine(&system.machine.host)?;
    let (members, layout) = (system.topology.council_size(), Arc::new(layout));
    let council = Client::new(&system.operator()?, understudy_council::Config { members, layout });
    while !system.is_enrolled() || !machine.is_found_as(&system.machine) {
        let (mut roster, place) = (system.roster(), system.place());
        let entry = RosterEntry { share: [0; 3], ..machine.into() };
        match roster.machines.get_mut(place) {
            None => roster.machines.push(entry),
            Some(last) if may_change(&system, last, machine) => {
                *last = RosterEntry { share: last.share, homes: last.homes.clone(), ..entry }
            }
            Some(_) => return Err(Error::NotAResize(Conflict::Readdressed(entry.host))),
        }
        if !council.set_roster(roster).await? {
            // Hundreds of machines may be joining at once.
            sleep(RETRY_PAUSE.mul_f32(rand::random())).await;
        }
        system = system.with_seats(Arc::new(council.healing().await?.0));
    }
    Ok(system)
}

/// A node that comes home takes its first port again.
fn may_change(system: &System, entry: &RosterEntry, machine: &Machine) -> bool {
    let mut former = system.seats.moved.values().flat_map(|seat| &seat.former);
    system.local_nodes().is_empty()
        && former.all(|it| it.machine as usize != system.place())
        && (entry.homes.is_empty() || entry.ports == RosterEntry::from(machine).ports)
}
