//! A long command's view of a system whose nodes may move meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use understudy_council::Seats;
use understudy_host::Host;
use understudy_host::real::{self, AddressBook};
use understudy_placement::{Layout, NodeId};

use crate::error::Result;
use crate::healing::Healing;
use crate::joining;
use crate::polling::{Node, State, StatusPoller};
use crate::system::System;

const SOON: Duration = Duration::from_secs(60);
/// For the council to find a machine that has only just fallen silent.
const TIME_TO_NOTICE: Duration = Duration::from_secs(5);

pub type Nodes = BTreeMap<NodeId, Node>;

pub struct Observer {
    /// With the seats as of the last poll.
    pub system: System,
    pub host: Host,
    addresses: AddressBook,
    poller: StatusPoller,
}

impl Observer {
    pub fn new(system: &System) -> Result<Observer> {
        let addresses = AddressBook::from(system.peers()?);
        let host = real::operator(&system.directory, addresses.clone())?;
        let poller = StatusPoller::new(system, host.clone())?;
        Ok(Observer { system: system.clone(), host, addresses, poller })
    }

    /// Takes these seats, unless it has later ones.
    pub fn adopt(&mut self, seats: Arc<Seats>) -> Result<()> {
        if seats.supersedes(&self.system.seats) {
            self.system = self.system.with_seats(seats);
            self.addresses.replace(self.system.peers()?);
        }
        Ok(())
    }

    /// Asks the nodes for the seats, which needs no council.
    pub async fn find_seats(&mut self) -> Result<()> {
        self.adopt(joining::with_latest_seats(&self.system, &self.host).await.seats)
    }

    pub async fn poll(&mut self) -> Result<Nodes> {
        self.wait_for(|_| false).await
    }

    /// Polls until the nodes that `is_awaited` names are serving.
    pub async fn wait_for(&mut self, is_awaited: impl Fn(NodeId) -> bool) -> Result<Nodes> {
        self.find_seats().await?;
        let locations = self.system.locations();
        let nodes = self.poller.wait_for_some(&locations, |node| Ok(is_awaited(node))).await?;
        Ok(locations.iter().map(|location| location.node).zip(nodes).collect())
    }

    /// Whether the council is rebuilding nodes, or soon will be.
    pub async fn is_healing_at_hand(&self) -> bool {
        let is_at_hand = async || {
            let Healing { silent, rebuilds, alerts, .. } = self.poller.healing(&self.system).await;
            let soonest = silent.iter().filter_map(|machine| machine.seconds_left).min();
            !rebuilds.is_empty()
                || alerts.is_empty() && soonest.is_some_and(|it| it <= SOON.as_secs())
        };
        let heal_after = self.system.topology.settings.heal_after();
        if !heal_after.is_zero() && heal_after <= SOON && !is_at_hand().await {
            tokio::time::sleep(TIME_TO_NOTICE).await;
        }
        is_at_hand().await
    }
}

/// Whether the node could stop and start again without a request failing.
pub fn can_be_spared(node: NodeId, nodes: &Nodes, layout: &Layout) -> bool {
    let is_serving = |node: &NodeId| nodes[node].state == State::Serving;
    match node {
        NodeId::Worker(worker) => {
            layout.members(layout.cluster_of(worker)).iter().all(|&it| is_serving(&it.into()))
        }
        // A member votes again only once a majority of the others has answered it.
        NodeId::Council(_) => {
            let members = nodes.keys().take_while(|it| matches!(it, NodeId::Council(_)));
            let others = Vec::from_iter(members.filter(|it| **it != node).map(is_serving));
            others.is_empty() || 2 * others.iter().filter(|it| **it).count() > others.len()
        }
        NodeId::Gateway(_) | NodeId::Operator => true,
    }
}
