//! How `up` finds a running system from a topology that may not number its nodes, and joins it.
//!
//! A file for `resize` has other machines and shares than those that numbered the nodes. So it
//! gives only addresses at which to [ask](search) for the rest. A new machine is added to the
//! roster with no nodes.

pub mod old_files;
pub mod search;
pub mod signpost;

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use understudy_council::{Client, RosterEntry};
use understudy_placement::{CouncilId, Layout};

use self::search::Findings;
use crate::admin::{self, Reply, Request, SILENCE_LIMIT, Whereabouts};
use crate::error::{Error, Result};
use crate::system::{System, ruling_roster};
use crate::topology::changes::{self, Conflict};
use crate::topology::racks::first_few;
use crate::topology::{Machine, Topology};

const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// A node that is just starting or dying may fail a call too.
const REFUSAL_LIMIT: Duration = Duration::from_secs(10);
const QUIET_WAIT: Duration = Duration::from_secs(3);
/// Hundreds of machines may each be asking all the others.
const PAUSE_PER_MACHINE: Duration = Duration::from_millis(50);

/// A running system whose own list of machines must be used instead of the file's.
pub struct Found {
    pub system: System,
    pub layout: Layout,
}

/// Passes over those obstacles to a founding that last only while the machines are starting.
#[derive(Default)]
pub struct Obstacles {
    latest: Option<String>,
    /// When that is to be told, unless it has been.
    due: Option<Instant>,
}

impl Obstacles {
    /// Gives the obstacle once, when it has lasted.
    pub fn news(&mut self, obstacle: Option<Error>) -> Option<&str> {
        let obstacle = obstacle.map(|it| it.to_string());
        if obstacle != self.latest {
            (self.latest, self.due) = (obstacle, Some(Instant::now() + QUIET_WAIT));
        }
        self.due.take_if(|due| *due <= Instant::now()).and(self.latest.as_deref())
    }
}

/// What the other machines of `wanted` know of the system. `is_new` says that this machine has
/// never been part of one.
///
/// A new machine that finds no system starts nothing, for up to `patience`, while any machine turns
/// it away or over a quarter are silent. Its file or its network is then likely to be wrong.
pub async fn find(
    wanted: &System,
    is_new: bool,
    patience: Duration,
) -> Result<Option<Whereabouts>> {
    let (began, mut unrefused, mut has_warned) = (Instant::now(), Instant::now(), false);
    loop {
        let Findings { latest, asked, silent, refusing, .. } =
            search::ask_around(wanted, |it| !is_new || it.latest.is_some()).await?;
        if let Some((_, latest)) = latest {
            return Ok(Some(latest));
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
/// since they have yet to learn the layout. Meanwhile it says what they are waiting for.
pub async fn until_mistaken(system: &System) {
    let (machines, mut obstacles) = (system.topology.machines.len() as u32, Obstacles::default());
    let is_waiting = || machines > 1 && matches!(system.known_layout(), Ok(None));
    while is_waiting() {
        sleep((PAUSE_PER_MACHINE * machines).max(2 * RETRY_PAUSE)).await;
        let Ok(findings) = search::ask_around(system, |it| it.latest.is_some()).await else {
            continue;
        };
        let obstacle = findings.require_all_new().err();
        if !is_waiting() {
            break;
        } else if findings.latest.is_some_and(|(_, it)| is_mistaken(system, it)) {
            return;
        } else if let Some(obstacle) = obstacles.news(obstacle) {
            eprintln!("Waiting, because {obstacle}");
        }
    }
    std::future::pending().await
}

/// One that has a roster follows the seats by itself.
fn is_mistaken(system: &System, heard: Whereabouts) -> bool {
    !system.has_roster() && in_place_of(system, true, heard).is_some()
}

/// `None` if the topology of `wanted` numbers the nodes.
pub fn in_place_of(wanted: &System, is_new: bool, heard: Whereabouts) -> Option<Found> {
    let Whereabouts { machines, replacements, seats, layout } = heard;
    let numbers_alike = machines.iter().any(|machine| machine.host == wanted.machine.host)
        && changes::require_same_places(&machines, &wanted.topology.machines).is_ok();
    // A machine that has run compares the file with its own last one.
    if ruling_roster(&seats).is_none() && (numbers_alike || !is_new) {
        return None;
    }
    let seats = if wanted.seats.supersedes(&seats) { wanted.seats.clone() } else { seats };
    let topology = Topology { machines, replacements, ..wanted.topology.clone() };
    Some(Found { system: System { topology, ..wanted.clone() }.with_seats(seats), layout: layout? })
}

/// Adds this machine to the roster, unless it is on it. One that has no nodes may also correct its
/// entry. `file` is the topology that `up` was given.
pub async fn enrol(
    Found { mut system, layout }: Found,
    file: &Topology,
    is_new: bool,
) -> Result<System> {
    if !system.has_roster() {
        system = as_running(&system).await?;
    } else if !is_new && system.is_replaced() {
        return Err(Error::Replaced(system.directory));
    }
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

/// The first roster says for good where each node's home is. So it is made from the machines that
/// the council's members run with, and not from a file that somebody may have edited, or from the
/// list of a machine that has been away.
pub async fn as_running(system: &System) -> Result<System> {
    let answers = ask_members(system).await?;
    let (members, running) = (system.topology.council_size(), answers.len());
    let has_roster = |it: &Whereabouts| ruling_roster(&it.seats).is_some();
    let racks = |it: &Whereabouts| it.machines.iter().filter(|it| it.rack.is_some()).count();
    let latest = answers.iter().max_by_key(|it| (it.seats.version, racks(it)));
    let latest = latest.filter(|it| has_roster(it) || 2 * running > members as usize);
    let latest = latest.ok_or(Error::NoMajority { running, members })?;
    let Whereabouts { machines, replacements, seats, .. } = latest.clone();
    // Racks are no part of a home, and a member that lacks a replacement is about to hear of it.
    let agrees = |it: &Whereabouts| {
        it.replacements.revision < replacements.revision
            || it.machines.len() == machines.len()
                && it.machines.iter().zip(&machines).all(|(one, other)| one.runs_as(other))
    };
    if !has_roster(latest) && !answers.iter().all(agrees) {
        return Err(Error::NotAResize(Conflict::MembersDisagree));
    }
    let topology = Topology { machines, replacements, ..system.topology.clone() };
    Ok(System { topology, ..system.clone() }.with_seats(seats))
}

/// The answers of those members of the council that give one.
pub async fn ask_members(system: &System) -> Result<Vec<Whereabouts>> {
    let host = system.operator()?;
    let ask =
        |number| admin::ask(&host, CouncilId(number).into(), Request::Whereabouts, SILENCE_LIMIT);
    let replies = join_all((0..system.topology.council_size()).map(ask)).await.into_iter();
    Ok(Vec::from_iter(replies.filter_map(|reply| match reply? {
        Reply::Whereabouts(answer) => Some(answer),
        _ => None,
    })))
}

/// A node that comes home takes its first port again.
fn may_change(system: &System, entry: &RosterEntry, machine: &Machine) -> bool {
    let mut former = system.seats.moved.values().flat_map(|seat| &seat.former);
    system.local_nodes().is_empty()
        && former.all(|it| it.machine as usize != system.place())
        && (entry.homes.is_empty() || entry.ports == RosterEntry::from(machine).ports)
}
