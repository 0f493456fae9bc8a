//! What the council's members agree on, and the commands that change it.
//!
//! [`State::apply`] is deterministic and never fails: a command that is out of date, repeated or nonsense
//! changes nothing and says so in its answer.

mod decisions;
mod nodes;
mod slices;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use understudy_host::codec::encode;
use understudy_placement::{
    Epoch, GatewayId, Incarnation, Layout, Member, NodeId, Outcome, Position, SliceId, Timestamp,
    TransactionId,
};
use understudy_rows::TableId;

use self::decisions::Decisions;
use self::nodes::Nodes;
pub(crate) use self::nodes::Registration;
use self::slices::Slices;
use crate::catalog::Catalog;
use crate::news::{Cursor, Interest, News};
use crate::{CatalogChange, Change, CouncilError, Decision};

/// How many timestamps a leader may issue for one entry in the log.
pub(crate) const TIMESTAMPS_PER_CEILING: u64 = 1 << 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Gives the old ceiling. The timestamps from there to the new one are the proposer's alone.
    RaiseCeiling,
    /// Gives a [`Registration`].
    Register {
        node: NodeId,
        process: u64,
        previous: Incarnation,
        layout: u64,
    },
    /// Gives the first id.
    AllocateIds {
        count: u32,
    },
    /// Gives a verdict for each change.
    Reconfigure {
        from: Member,
        changes: Vec<Change>,
    },
    /// Gives, for each, whether the slice is still in that epoch.
    Witness(Vec<(SliceId, Epoch, Position)>),
    /// Gives a `Result<(), CouncilError>`.
    PrepareCatalog {
        transaction: TransactionId,
        snapshot: Timestamp,
        above: Timestamp,
        changes: Vec<CatalogChange>,
    },
    /// Gives a `Result<Outcome, CouncilError>`.
    Decide(TransactionId, Outcome),
    Forget(TransactionId),
    DiscardTables(Vec<TableId>),
    SetLapsed {
        gateway: GatewayId,
        incarnation: Incarnation,
        lapsed: bool,
    },
    AdvanceHorizon(Timestamp),
    AdvanceMapVersion,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct State {
    pub slices: Slices,
    pub nodes: Nodes,
    pub catalog: Catalog,
    pub decisions: Decisions,
    pub horizon: Timestamp,
    /// No timestamp above this has been issued.
    ceiling: Timestamp,
    last_id: u64,
    /// In order of dropping. Never shortened, since a worker may return after any absence.
    dropped: Vec<TableId>,
}

impl State {
    pub fn initial(layout: Arc<Layout>) -> State {
        State {
            slices: Slices::initial(layout),
            nodes: Nodes::default(),
            catalog: Catalog::default(),
            decisions: Decisions::default(),
            horizon: Timestamp::default(),
            ceiling: Timestamp::default(),
            last_id: 0,
            dropped: Vec::new(),
        }
    }

    /// Gives the encoding of the answer that the command names, or of `()`.
    pub fn apply(&mut self, command: Command) -> Bytes {
        match command {
            Command::RaiseCeiling => return encode(&self.raise_ceiling()),
            Command::Register { node, process, previous, layout } => {
                return encode(&self.register(node, process, previous, layout));
            }
            Command::AllocateIds { count } => return encode(&self.allocate_ids(count)),
            Command::Reconfigure { from, changes } => {
                return encode(&self.slices.reconfigure(&self.nodes, from, &changes));
            }
            Command::Witness(positions) => return encode(&self.slices.witness(&positions)),
            Command::PrepareCatalog { transaction, snapshot, above, changes } => {
                return encode(&self.prepare_catalog(transaction, snapshot, above, changes));
            }
            Command::Decide(transaction, proposed) => return encode(&self.decide(transaction, proposed)),
            Command::AdvanceMapVersion => self.slices.advance_version(),
            Command::Forget(transaction) => self.decisions.forget(transaction),
            Command::DiscardTables(tables) => self.dropped.extend(tables),
            Command::SetLapsed { gateway, incarnation, lapsed } => {
                self.nodes.set_lapsed(gateway, incarnation, lapsed)
            }
            Command::AdvanceHorizon(horizon) => {
                self.horizon = self.horizon.max(horizon);
                self.dropped.extend(self.catalog.settle(self.horizon));
            }
        }
        encode(&())
    }

    pub fn cursor(&self) -> Cursor {
        Cursor {
            map: self.slices.version(),
            catalog: self.catalog.version(),
            gateways: self.nodes.gateway_changes(),
            dropped: self.dropped.len(),
        }
    }

    pub fn news(&self, interest: Interest, known: Cursor) -> News {
        let worker = if let Interest::Worker(worker) = interest { Some(worker) } else { None };
        let dropped = worker.and_then(|_| self.dropped.get(known.dropped..));
        let wants_catalog = interest == Interest::MapAndCatalog;
        News {
            cursor: self.cursor(),
            horizon: self.horizon,
            roles: self.slices.changed_since(known.map, worker),
            catalog: wants_catalog.then(|| self.catalog.delta_since(known.catalog)).flatten(),
            gateways: self.nodes.gateways_changed_since(known.gateways),
            dropped: dropped.unwrap_or_default().to_vec(),
        }
    }

    fn raise_ceiling(&mut self) -> Timestamp {
        let raised = Timestamp(self.ceiling.0 + TIMESTAMPS_PER_CEILING);
        std::mem::replace(&mut self.ceiling, raised)
    }

    fn allocate_ids(&mut self, count: u32) -> u64 {
        let first = self.last_id + 1;
        self.last_id += u64::from(count);
        first
    }

    fn register(&mut self, node: NodeId, process: u64, previous: Incarnation, layout: u64) -> Registration {
        if layout != fingerprint(self.slices.layout()) {
            return Registration::WrongTopology;
        }
        self.nodes.register(node, process, previous)
    }

    fn prepare_catalog(
        &mut self,
        transaction: TransactionId,
        snapshot: Timestamp,
        above: Timestamp,
        changes: Vec<CatalogChange>,
    ) -> Result<(), CouncilError> {
        match self.decisions.of(transaction) {
            Decision::Undecided => self.catalog.prepare(transaction, snapshot, above, changes),
            Decision::Decided(Outcome::Aborted) => Err(CouncilError::Aborted(transaction)),
            Decision::Decided(Outcome::Committed(_)) | Decision::Forgotten => Ok(()),
        }
    }

    fn decide(&mut self, transaction: TransactionId, proposed: Outcome) -> Result<Outcome, CouncilError> {
        let outcome = self.decisions.decide(transaction, proposed)?;
        self.catalog.resolve(transaction, outcome);
        Ok(outcome)
    }
}

/// Tells a node that was started with another topology from one of ours.
pub(crate) fn fingerprint(layout: &Layout) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&encode(layout.clusters()))
}
