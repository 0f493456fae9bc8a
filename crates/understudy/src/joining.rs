//! How a machine with an empty directory learns the system's layout, and one that has been away
//! learns the seats.
//!
//! The layout is chosen once. The topology cannot give it again later, since racks may have been
//! named or changed meanwhile, and so may the rule for choosing. Nor can a machine tell from its
//! own disk whether the system is new, or it has replaced a dead machine. So it asks the council's
//! members, which answer from their machines' directories before they have started.
//!
//! An answer with a layout is final. Only a member chooses one, and so *founds* the system. It does
//! so only if as many members have none as it takes to start a council, they all would choose the
//! same, and [every machine is new](crate::enrolment::search::Findings::require_all_new).
//!
//! Founding needs the members' attention, so only one other node of each machine asks them. Its
//! neighbours find the answer in their directory.

use std::fs::{File, TryLockError};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout_at};
use understudy_council::{Client, Seats};
use understudy_host::real::privacy;
use understudy_host::{Host, codec};
use understudy_placement::{CouncilId, Layout, NodeId};

use crate::admin::{self, Reply, Request, SILENCE_LIMIT};
use crate::enrolment::{Obstacles, search};
use crate::error::{Error, Result};
use crate::layout_answers::digest;
use crate::settings::{Changes, Settings};
use crate::system::{LaterEdits, System};
use crate::topology::Machine;

const FIRST_PAUSE: Duration = Duration::from_millis(20);
const MAX_PAUSE: Duration = Duration::from_secs(1);
/// For how long a member that has no layout keeps a waiting node's question.
const HOLD: Duration = Duration::from_secs(3);
/// The node that asks for its machine may have been paused, so the others ask this often.
const OWN_QUESTION_PERIOD: Duration = Duration::from_secs(20);
/// The seats are asked of so many nodes besides the members, all of which may have moved.
const OTHERS_ASKED: usize = 8;
const SEATS_LIMIT: Duration = Duration::from_millis(500);

/// The system with the latest seats that some of its nodes have. It needs no council.
pub async fn with_latest_seats(system: &System, host: &Host) -> System {
    if system.topology.machines.len() == 1 {
        return system.clone();
    }
    let ask = |node| admin::ask(host, node, Request::Seats, SEATS_LIMIT);
    let mut latest = system.seats.clone();
    for reply in join_all(informants(system).into_iter().map(ask)).await {
        if let Some(Reply::Seats(seats)) = reply
            && seats.supersedes(&latest)
        {
            latest = seats;
        }
    }
    with_heard_seats(system, host, latest).await
}

/// The council's members, and a few other nodes.
fn informants(system: &System) -> Vec<NodeId> {
    let nodes = system.locations().into_iter().map(|location| location.node);
    let (mut asked, others): (Vec<_>, Vec<_>) =
        nodes.partition(|it| matches!(it, NodeId::Council(_)));
    asked.extend(others.iter().step_by(others.len().div_ceil(OTHERS_ASKED)));
    asked
}

/// The system with seats that another machine has given it.
pub async fn with_heard_seats(system: &System, host: &Host, seats: Arc<Seats>) -> System {
    let edits = later_edits(system, host, &seats).await;
    system.with_seats_and_edits(seats, &edits)
}

/// What other machines have edited since the notice in `seats`, if that is news to this one.
pub async fn later_edits(system: &System, host: &Host, seats: &Seats) -> LaterEdits {
    let Some(revision) = system.unheeded_notice(seats) else { return LaterEdits::new() };
    let (mut asked, local) = (informants(system), system.local_nodes());
    // Thousands of nodes may be asking at once, and theirs is news from a member.
    let may_ask = |it: &NodeId| host.node == NodeId::Operator || matches!(it, NodeId::Council(_));
    asked.retain(|it| may_ask(it) && !local.contains(it));
    let ask = |node| admin::ask(host, node, Request::EditsSince(revision), SILENCE_LIMIT);
    let mut replies = FuturesUnordered::from_iter(asked.into_iter().map(ask));
    let (mut edits, mut deadline) = (LaterEdits::new(), Instant::now() + SILENCE_LIMIT);
    while let Ok(Some(reply)) = timeout_at(deadline, replies.next()).await {
        if let Some(Reply::Edits(more)) = reply {
            edits.extend(more);
            // The machine that has been replaced may be among those that are asked.
            deadline = deadline.min(Instant::now() + SEATS_LIMIT);
        }
    }
    edits
}

/// The machines and the settings that the council's members have, if all who answer agree.
pub async fn topology_of_council(system: &System, host: &Host) -> Option<(Vec<Machine>, Settings)> {
    let mut answers = topologies_of_members(system, host).await.into_iter();
    let first = answers.next()?;
    let (machines, settings) = answers.all(|it| it == first).then_some(first)?;
    Some((machines, Settings::default().with(&settings).ok()?))
}

/// The settings of each member that answers.
pub async fn settings_of_members(system: &System, host: &Host) -> Vec<Settings> {
    let answers = topologies_of_members(system, host).await.into_iter();
    answers.filter_map(|(_, settings)| Settings::default().with(&settings).ok()).collect()
}

async fn topologies_of_members(system: &System, host: &Host) -> Vec<(Vec<Machine>, Changes)> {
    let ask = |number| admin::ask(host, CouncilId(number).into(), Request::Topology, SEATS_LIMIT);
    let replies = join_all((0..system.topology.council_size()).map(ask)).await;
    let topology = |reply: Option<Reply>| match reply? {
        Reply::Topology(machines, settings) => Some((machines, settings)),
        _ => None,
    };
    replies.into_iter().filter_map(topology).collect()
}

/// Returns once the directory of `system` has the layout.
pub async fn learn_layout(system: &System, host: &Host) -> Result<()> {
    let members = system.topology.council_size();
    // A member starts when a majority of the others has answered it.
    let quorum = members.min((members - 1) / 2 + 2) as usize;
    let (mut pause, mut obstacles) = (FIRST_PAUSE, Obstacles::default());
    let is_member = matches!(host.node, NodeId::Council(_));
    let (mut turn, mut asked_at, mut hold) =
        (AskingTurn::default(), Instant::now(), Duration::ZERO);
    while system.known_layout()?.is_none() {
        let mut new_members = Vec::new();
        if is_member || turn.take(system) || asked_at.elapsed() >= OWN_QUESTION_PERIOD {
            let Some(answered) = wait_for_council(system, host, hold).await? else { break };
            (new_members, asked_at) = (answered, Instant::now());
            // The first answers come at once, since they may show that the topology is wrong.
            hold = if is_member || new_members.is_empty() { Duration::ZERO } else { HOLD };
        }
        if is_member && new_members.len() >= quorum {
            let Err(obstacle) = require_new_system(system).await else {
                return system.settle_layout();
            };
            if let Some(obstacle) = obstacles.news(Some(obstacle)) {
                tracing::warn!("waiting, because {obstacle}");
            }
        }
        if pause == FIRST_PAUSE {
            tracing::info!("waiting for the council's members to say how the clusters are formed");
        }
        sleep(pause).await;
        pause = MAX_PAUSE.min(pause.mul_f32(1.3));
    }
    Ok(())
}

/// The lock of the one node that asks for its machine.
#[derive(Default)]
struct AskingTurn(Option<File>);

impl AskingTurn {
    /// Whether this node has it now. One that cannot tell had better ask.
    fn take(&mut self, system: &System) -> bool {
        if self.0.is_none() {
            let path = system.run_file("asking-for-layout");
            self.0 = privacy::file_options().create(true).append(true).open(path).ok();
        }
        !matches!(self.0.as_ref().map(File::try_lock), Some(Err(TryLockError::WouldBlock)))
    }
}

async fn require_new_system(system: &System) -> Result<()> {
    if system.seats.version > 0 {
        return Err(Error::Exists(system.machine.host.clone()));
    }
    search::ask_around(system, |it| it.require_all_new().is_err()).await?.require_all_new()
}

/// Saves the layout and gives `None`, if a member knows it. Otherwise gives those that are new.
pub async fn ask_council(system: &System, host: &Host) -> Result<Option<Vec<NodeId>>> {
    wait_for_council(system, host, Duration::ZERO).await
}

/// The same, but a member that is new answers only after `hold`.
async fn wait_for_council(
    system: &System,
    host: &Host,
    hold: Duration,
) -> Result<Option<Vec<NodeId>>> {
    let ask = async |member: NodeId| {
        (member, admin::ask(host, member, Request::Layout(hold), hold + SILENCE_LIMIT).await)
    };
    let members = (0..system.topology.council_size()).map(|number| CouncilId(number).into());
    let mut replies = FuturesUnordered::from_iter(members.map(ask));
    let (own, mut agreeing, mut dissenter) = (system.topology.choose_layout()?, Vec::new(), None);
    let shape = |layout: &Layout| (layout.worker_count(), layout.clusters().len());
    while let Some((member, reply)) = replies.next().await {
        match reply {
            Some(Reply::Layout(encoded)) => {
                let layout = codec::decode(&encoded).ok().filter(|it| shape(it) == shape(&own));
                let Some(layout) = layout else {
                    dissenter = Some(member);
                    continue;
                };
                // Once it has the layout, this machine takes any replacement to be news.
                let asking = admin::ask(host, member, Request::Seats, SILENCE_LIMIT);
                let Some(Reply::Seats(seats)) = asking.await else { return Ok(Some(Vec::new())) };
                with_heard_seats(system, host, seats).await.save_replacements()?;
                return system.save_layout(Some(&layout)).map(|()| None);
            }
            Some(Reply::NoLayoutYet(proposed)) if proposed == digest(&own) => agreeing.push(member),
            Some(Reply::NoLayoutYet(_)) => dissenter = Some(member),
            _ => {}
        }
    }
    dissenter.map_or(Ok(Some(agreeing)), |member| Err(Error::OtherTopology(member)))
}

/// For a gateway with an empty directory, which cannot tell a council that was founded again, and
/// would serve its empty catalog. Only the workers can.
pub async fn until_council_is_established(system: &System, host: &Host) -> Result<()> {
    let mut pause = FIRST_PAUSE;
    loop {
        // A client keeps to the first council that answers it.
        let council = Client::new(host, system.council_config()?);
        match (council.healing().await, council.refusal()) {
            (Ok((_, findings)), _) if findings.is_established => return Ok(()),
            (_, Some(refusal)) => return Err(refusal.into()),
            _ if pause == FIRST_PAUSE => tracing::info!("waiting for most of the workers to start"),
            _ => {}
        }
        sleep(pause).await;
        pause = MAX_PAUSE.min(pause.mul_f32(1.3));
    }
}
