//! Incarnations, which number the successive processes of each node, so that old ones can be
//! fenced.
//!
//! Registering is a compare-and-swap on the previous incarnation. Otherwise a dead process's
//! request, delayed in the network, could take the newest number from its living successor and
//! leave that one stale for good.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use understudy_placement::{GatewayId, Incarnation, Member, NodeId};

use super::updates::GatewayStatus;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Registration {
    Granted(Incarnation),
    /// Ask again, naming this as the previous incarnation.
    After(Incarnation),
    WrongTopology,
    WrongSeat,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct NewestProcess {
    incarnation: Incarnation,
    /// A random number that the process chose, by which its repeated request is recognised.
    process: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Nodes {
    newest: BTreeMap<NodeId, NewestProcess>,
    gateways: BTreeMap<GatewayId, GatewayStatus>,
    gateway_changes: u64,
}

impl Nodes {
    pub fn register(&mut self, node: NodeId, process: u64, previous: Incarnation) -> Registration {
        let newest = self.newest.entry(node).or_default();
        if newest.process == Some(process) {
            return Registration::Granted(newest.incarnation);
        }
        if newest.incarnation != previous {
            return Registration::After(newest.incarnation);
        }
        let incarnation = previous.next();
        *newest = NewestProcess { incarnation, process: Some(process) };
        if let NodeId::Gateway(gateway) = node {
            self.set_status(gateway, incarnation, false);
        }
        Registration::Granted(incarnation)
    }

    /// Fences the node's newest process, though no other has taken its place yet.
    pub fn end_incarnation(&mut self, node: NodeId) {
        let newest = self.newest.entry(node).or_default();
        newest.incarnation = newest.incarnation.next();
    }

    pub fn has_registered(&self, node: NodeId) -> bool {
        self.newest.get(&node).is_some_and(|newest| newest.process.is_some())
    }

    pub fn registered_workers(&self) -> usize {
        let registered = self.newest.iter().filter(|(_, newest)| newest.process.is_some());
        registered.filter(|(node, _)| matches!(node, NodeId::Worker(_))).count()
    }

    pub fn is_newest(&self, member: Member) -> bool {
        self.newest.get(&member.worker.into()).copied().unwrap_or_default().incarnation
            == member.incarnation
    }

    pub fn set_expired(&mut self, gateway: GatewayId, incarnation: Incarnation, expired: bool) {
        let status = self.gateways.get(&gateway);
        if status
            .is_some_and(|status| status.incarnation == incarnation && status.expired != expired)
        {
            self.set_status(gateway, incarnation, expired);
        }
    }

    pub fn gateways(&self) -> &BTreeMap<GatewayId, GatewayStatus> {
        &self.gateways
    }

    pub fn gateway_changes(&self) -> u64 {
        self.gateway_changes
    }

    pub fn gateways_changed_since(&self, known: u64) -> BTreeMap<GatewayId, GatewayStatus> {
        if known >= self.gateway_changes {
            return BTreeMap::new();
        }
        let changed = self.gateways.iter().filter(|(_, status)| status.changed > known);
        changed.map(|(&gateway, &status)| (gateway, status)).collect()
    }

    fn set_status(&mut self, gateway: GatewayId, incarnation: Incarnation, expired: bool) {
        self.gateway_changes += 1;
        self.gateways
            .insert(gateway, GatewayStatus { incarnation, expired, changed: self.gateway_changes });
    }
}
