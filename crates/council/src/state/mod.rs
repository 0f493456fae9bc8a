//! What the council's members agree on, and the commands that change it.
//!
//! [`State::apply_all`] is deterministic and never fails: a command that is out of date, repeated or nonsense
//! changes nothing and says so in its answer.

mod changes;
mod decisions;
mod nodes;
mod slices;
mod timestamps;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use understudy_host::codec::encode;
use understudy_placement::{
    Epoch, GatewayId, Incarnation, Layout, Member, NodeId, Outcome, Position, SliceId, Timestamp,
    TransactionId,
};
use understudy_rows::TableId;

pub(crate) use self::changes::Changes;
use self::decisions::Decisions;
pub(crate) use self::decisions::Run;
use self::nodes::Nodes;
pub(crate) use self::nodes::Registration;
use self::slices::Slices;
pub(crate) use self::timestamps::SPAN;
use self::timestamps::Span;
use crate::catalog::Catalog;
use crate::news::{Cursor, Interest, News};
use crate::{CatalogChange, Change, Commit, CouncilError, Decision, Proposal, Ruling, When};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Opens a span of timestamps above all that have been issued.
    NewSpan,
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
    Abort(TransactionId),
    /// Gives a [`Ruling`] for each proposal.
    Commit {
        proposals: Vec<Proposal>,
        forget: Vec<(TransactionId, u64)>,
    },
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
    pub changes: Changes,
    pub horizon: Timestamp,
    pub timestamps: Span,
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
            changes: Changes::default(),
            horizon: Timestamp::default(),
            timestamps: Span::default(),
            last_id: 0,
            dropped: Vec::new(),
        }
    }

    /// Applies one entry of the log, and gives an answer for each of its commands.
    pub fn apply_all(&mut self, commands: Vec<Command>) -> Vec<Bytes> {
        let answers = commands.into_iter().map(|command| self.apply(command)).collect();
        self.timestamps.reopen();
        answers
    }

    /// Gives the encoding of the answer that the command names, or of `()`.
    fn apply(&mut self, command: Command) -> Bytes {
        match command {
            Command::NewSpan => _ = self.timestamps.stamp(),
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
            Command::Abort(transaction) => return encode(&self.abort(transaction)),
            Command::AdvanceMapVersion => self.slices.advance_version(),
            Command::Commit { proposals, forget } => {
                let rulings: Vec<_> = proposals.into_iter().map(|proposal| self.rule_on(proposal)).collect();
                for (transaction, low_water) in forget {
                    self.decisions.forget(transaction, low_water);
                }
                return encode(&rulings);
            }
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

    fn allocate_ids(&mut self, count: u32) -> u64 {
        let first = self.last_id + 1;
        self.last_id += u64::from(count);
        first
    }

    fn register(&mut self, node: NodeId, process: u64, previous: Incarnation, layout: u64) -> Registration {
        if layout != fingerprint(self.slices.layout()) {
            return Registration::WrongTopology;
        }
        let registration = self.nodes.register(node, process, previous);
        if let (NodeId::Gateway(gateway), Registration::Granted(incarnation)) = (node, &registration) {
            self.decisions.begin_run((gateway, *incarnation));
        }
        registration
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

    fn abort(&mut self, transaction: TransactionId) -> Result<Outcome, CouncilError> {
        // Changes that are still prepared have not been committed, whatever else is known.
        self.catalog.resolve(transaction, Outcome::Aborted);
        match self.decisions.of(transaction) {
            Decision::Decided(outcome) => Ok(outcome),
            Decision::Forgotten => Err(CouncilError::Forgotten(transaction)),
            Decision::Undecided => {
                self.decisions.decide(transaction, None);
                Ok(Outcome::Aborted)
            }
        }
    }

    fn rule_on(&mut self, Proposal { transaction, participants, when }: Proposal) -> Ruling {
        match self.decisions.of(transaction) {
            Decision::Decided(Outcome::Committed(timestamp)) => return Ruling::Committed(timestamp),
            Decision::Decided(Outcome::Aborted) => {
                // The first ruling may have been lost with its leader, and its reason is the one to give.
                let reason = self.check_catalog(transaction, &when).err();
                return Ruling::Refused(reason.unwrap_or(CouncilError::Aborted(transaction)));
            }
            Decision::Forgotten => return Ruling::Forgotten,
            Decision::Undecided => {}
        }
        let timestamp = match when {
            When::At(timestamp) => timestamp,
            When::Now { ref lenders, ref written, .. } => {
                let has_committed =
                    |&lender| matches!(self.decisions.of(lender), Decision::Decided(Outcome::Committed(_)));
                if !lenders.iter().all(has_committed) {
                    return Ruling::Deferred;
                }
                match self.check_catalog(transaction, &when) {
                    Ok(Some(())) => {
                        let timestamp = self.timestamps.stamp();
                        self.changes.note(written, timestamp);
                        timestamp
                    }
                    Ok(None) => return Ruling::Deferred,
                    Err(error) => {
                        self.decisions.decide(transaction, None);
                        return Ruling::Refused(error);
                    }
                }
            }
        };
        self.decisions.decide(transaction, Some(Commit { timestamp, participants }));
        self.catalog.resolve(transaction, Outcome::Committed(timestamp));
        Ruling::Committed(timestamp)
    }

    /// `None` while the answer hangs on a prepared change. A proposal that has a timestamp has been checked at it.
    fn check_catalog(&self, transaction: TransactionId, when: &When) -> Result<Option<()>, CouncilError> {
        match when {
            When::Now { snapshot, catalog_keys, .. } if !catalog_keys.is_empty() => {
                self.catalog.check(transaction, catalog_keys, *snapshot, Timestamp(u64::MAX))
            }
            _ => Ok(Some(())),
        }
    }
}

/// Tells a node that was started with another topology from one of ours.
pub(crate) fn fingerprint(layout: &Layout) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&encode(layout.clusters()))
}
