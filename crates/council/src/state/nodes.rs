//! Incarnations: which run of each node's process is the newest.
//!
//! Registering is a compare-and-swap on the previous incarnation. Otherwise a dead process's request, delayed
//! in the network, could take the newest number from its living successor and leave it stale for good.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use understudy_placement::{GatewayId, Incarnation, Member, NodeId};

use crate::news::Standing;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Registration {
    Granted(Incarnation),
    /// Ask again, naming this as the previous incarnation.
    After(Incarnation),
    WrongTopology,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Run {
    incarnation: Incarnation,
    /// A random number that the process chose, by which its repeated request is recognised.
    process: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Nodes {
    newest: BTreeMap<NodeId, Run>,
    gateways: BTreeMap<GatewayId, Standing>,
    gateway_changes: u64,
}

impl Nodes {
    pub fn register(&mut self, node: NodeId, process: u64, previous: Incarnation) -> Registration {
        let run = self.newest.entry(node).or_default();
        if run.process == Some(process) {
            return Registration::Granted(run.incarnation);
        }
        if run.incarnation != previous {
            return Registration::After(run.incarnation);
        }
        let incarnation = previous.next();
        *run = Run { incarnation, process: Some(process) };
        if let NodeId::Gateway(gateway) = node {
            self.set_standing(gateway, incarnation, false);
        }
        Registration::Granted(incarnation)
    }

    pub fn is_newest(&self, member: Member) -> bool {
        self.newest.get(&member.worker.into()).copied().unwrap_or_default().incarnation == member.incarnation
    }

    pub fn set_lapsed(&mut self, gateway: GatewayId, incarnation: Incarnation, lapsed: bool) {
        let standing = self.gateways.get(&gateway);
        if standing.is_some_and(|standing| standing.incarnation == incarnation && standing.lapsed != lapsed) {
            self.set_standing(gateway, incarnation, lapsed);
        }
    }

    pub fn gateways(&self) -> &BTreeMap<GatewayId, Standing> {
        &self.gateways
    }

    pub fn gateway_changes(&self) -> u64 {
        self.gateway_changes
    }

    pub fn gateways_changed_since(&self, known: u64) -> BTreeMap<GatewayId, Standing> {
        if known >= self.gateway_changes {
            return BTreeMap::new();
        }
        let changed = self.gateways.iter().filter(|(_, standing)| standing.changed > known);
        changed.map(|(&gateway, &standing)| (gateway, standing)).collect()
    }

    fn set_standing(&mut self, gateway: GatewayId, incarnation: Incarnation, lapsed: bool) {
        self.gateway_changes += 1;
        self.gateways.insert(gateway, Standing { incarnation, lapsed, changed: self.gateway_changes });
    }
}
