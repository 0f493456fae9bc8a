//! One move of a resize: whether it can be made now, and making it.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use understudy_council::{Client, MemberState, Move, Prospects};
use understudy_host::Host;
use understudy_placement::{CouncilId, Layout, NodeId};

use super::plan::Step;
use crate::admin::{self, Reply, Request, SILENCE_LIMIT};
use crate::lifecycle::Departure;
use crate::observer::Nodes;
use crate::polling::State;
use crate::system::System;

/// For another member to take the lead, or for a drained worker to be relieved as a third worker.
const RELIEF_LIMIT: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// All that has just been seen of the system.
pub struct Scene<'a> {
    pub system: &'a System,
    pub layout: &'a Layout,
    pub prospects: &'a Prospects,
    pub nodes: &'a Nodes,
}

impl Scene<'_> {
    /// The node's cluster, or the council.
    pub fn group_of(&self, node: NodeId) -> Vec<NodeId> {
        match node {
            NodeId::Worker(worker) => {
                let cluster = self.layout.members(self.layout.cluster_of(worker));
                cluster.iter().map(|&it| it.into()).collect()
            }
            _ => (0..self.system.topology.council_size()).map(|it| CouncilId(it).into()).collect(),
        }
    }

    pub fn host_of(&self, place: u32) -> &str {
        &self.system.topology.machines[place as usize].host
    }

    pub fn is_whole(&self, node: NodeId) -> bool {
        self.nodes[&node].state == State::Serving && !self.system.seats.is_rebuilding(node)
    }

    /// What is awaited of a machine that has offered no port.
    pub fn lack_of_room(&self, place: u32) -> String {
        match self.prospects.attending.contains(&place) {
            true => {
                format!("{} to have a free port and a disk that is not full", self.host_of(place))
            }
            false => format!("`understudy up` to run on {}", self.host_of(place)),
        }
    }

    /// The move for `step`, or what it must wait for. `others` are about to be made.
    pub fn prepare(&self, step: Step, others: &[Move]) -> Result<Move, String> {
        let Step { node, to, .. } = step;
        let wanted = self.with_port(step, others);
        let wanted = wanted.ok_or_else(|| self.lack_of_room(to))?;
        let mut peers = self.group_of(node).into_iter().filter(|it| *it != node);
        if let Some(peer) = peers.find(|&it| !self.is_whole(it)) {
            return Err(format!("{peer} on {} to serve", self.nodes[&peer].machine));
        }
        match node {
            NodeId::Worker(worker)
                if !self.prospects.rooms[&to].seeds.get(&worker).is_some_and(|it| it.is_ready) =>
            {
                Err(format!("the files of {node} to reach {}", self.host_of(to)))
            }
            _ => Ok(wanted),
        }
    }

    /// The move back, for a node whose new machine was lost before the node was whole there.
    pub fn retreat(&self, node: NodeId, others: &[Move]) -> Option<Move> {
        let (seat, rooms) = (self.system.seats.moved.get(&node)?, &self.prospects.rooms);
        let (from, to) = (seat.machine, seat.former.last()?.machine);
        let is_lost =
            self.nodes[&node].state == State::Down && !self.prospects.attending.contains(&from);
        (is_lost && rooms.get(&to)?.directories.contains(&node))
            .then(|| self.with_port(Step { node, from, to }, others))?
    }

    fn with_port(&self, Step { node, from, to }: Step, others: &[Move]) -> Option<Move> {
        let seats = &self.system.seats;
        let is_free = |&port: &u16| {
            !seats.has_given_out(to, port) && others.iter().all(|it| (it.to, it.port) != (to, port))
        };
        let port = self.prospects.rooms.get(&to)?.ports.iter().copied().find(is_free)?;
        Some(Move { node, generation: seats.generation(node), from, to, port })
    }
}

/// Relieves the node and moves it. If that fails, the node carries on where it is. A worker does so
/// even if this process dies halfway, since it is told to restart unless it loses its seat.
pub async fn make(host: &Host, council: &Client, wanted: Move, is_up: bool) -> Result<(), String> {
    let node = wanted.node;
    match node {
        NodeId::Worker(_) if is_up => {
            match admin::ask_while_alive(host, node, Request::Depart(Departure::Move)).await {
                Some(Reply::Done(Ok(()))) => {}
                Some(Reply::Done(Err(reason))) => return Err(format!("{node}, since {reason}")),
                _ => return Err(format!("{node} to answer")),
            }
        }
        NodeId::Council(member) if is_up => take_lead_from(council, member).await,
        _ => {}
    }
    let began = Instant::now();
    while began.elapsed() < RELIEF_LIMIT {
        if council.relocate(wanted).await.unwrap_or(false) {
            return Ok(());
        }
        sleep(RETRY_PAUSE).await;
    }
    admin::ask(host, node, Request::IsDeparting, SILENCE_LIMIT).await;
    Err(format!("the council to move {node}"))
}

async fn take_lead_from(council: &Client, member: CouncilId) {
    let began = Instant::now();
    while began.elapsed() < RELIEF_LIMIT {
        let members = council.status().await;
        let leads = |it: &Option<understudy_council::MemberStatus>| {
            it.as_ref().is_some_and(|it| it.state == MemberState::Leading)
        };
        match members.iter().position(leads) {
            Some(leader) if leader != member.0 as usize => return,
            Some(_) => {
                let successor = CouncilId((member.0 + 1) % members.len() as u32);
                _ = council.hand_over(member, successor).await;
            }
            None => {}
        }
        sleep(RETRY_PAUSE).await;
    }
}
