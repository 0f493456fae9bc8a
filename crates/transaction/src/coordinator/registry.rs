//! A gateway's registry of its writing transactions, from which it answers other nodes.
//!
//! A transaction is entered before its first request leaves, and is removed when the gateway has
//! done all that it will for it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::Instant;
use understudy_council::{CatalogChange, GatewayProcess, Positions};
use understudy_placement::{
    GatewayId, Incarnation, NodeId, Outcome, SliceId, Statement, Timestamp, TransactionId,
    Watermark,
};
use understudy_rows::TableId;

use crate::protocol::{Blocker, Finding, ListingId, LockOrder, Waiter};

/// A wait that has not been reported again for this long is over, or its bulk writer is dead.
pub const WAIT_EXPIRY: Duration = Duration::from_secs(5);

/// How far a transaction has got in two-phase commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Open,
    /// It is prepared, and is getting its timestamp or its decision from the council.
    Proposed,
    Ended(Outcome),
}

pub struct Registry {
    gateway: GatewayId,
    incarnation: Incarnation,
    next_sequence: u64,
    open: BTreeMap<u64, ActiveTransaction>,
}

/// What other nodes may need to know about one transaction.
pub struct ActiveTransaction {
    pub session: Option<i32>,
    phase: Phase,
    pub start_order: LockOrder,
    pub heavy: bool,
    /// About how many rows all its bulk statements have changed.
    bulk_rows: u64,
    /// A slice has said that somebody is waiting for it.
    pub is_awaited: bool,
    /// A search for deadlock has asked about it, so it may be in a cycle.
    pub is_followed: bool,
    /// Dropping this ends the transaction's [rest](super::waiting).
    alarm: Option<oneshot::Sender<()>>,
    /// By bulk writer, or `None` for the coordinator's own requests.
    pub waits: BTreeMap<Option<u64>, Wait>,
    pub bulk: Option<BulkStatement>,
    /// See [`take_bulk_inserts`](crate::Transaction::take_bulk_inserts).
    pub bulk_inserts: BTreeMap<TableId, BTreeMap<SliceId, u64>>,
    /// What bulk writers have reported, and the transaction has yet to collect.
    pub findings: Vec<(Statement, Finding)>,
    /// The changes to the catalog for which it has a reservation, as far as listings show them.
    pub listed_changes: Arc<[CatalogChange]>,
    /// How many listings of each gateway have asked for those, and may be relying on them.
    pub showings: BTreeMap<NodeId, u64>,
    /// The listings that have it [on trial](super::sparing). `None` once it accepts no more.
    pub trials: Option<BTreeSet<(ListingId, NodeId)>>,
}

impl ActiveTransaction {
    pub fn has_ended(&self) -> bool {
        matches!(self.phase, Phase::Ended(_))
    }

    pub fn as_waiter(&self) -> Waiter {
        let waits = self.waits.values().filter(|wait| wait.reported.elapsed() < WAIT_EXPIRY);
        let age = waits.clone().map(|wait| wait.reported.elapsed()).max().unwrap_or_default();
        let blockers = waits.flat_map(|wait| wait.blockers.iter().copied()).collect();
        let weight = self.heavy.then(|| self.bulk_rows.max(1).ilog2());
        Waiter { weight, start_order: self.start_order, blockers, age }
    }
}

pub struct Wait {
    pub blockers: Vec<Blocker>,
    pub reported: Instant,
    /// How many times it has been reported.
    pub reports: u32,
    /// Since when every search has found it in a cycle.
    pub suspected_since: Option<Instant>,
}

/// The statement whose bulk writers may be running.
pub struct BulkStatement {
    pub first: Statement,
    pub snapshot: Timestamp,
    /// Every slice that may have got rows, with the last statement that sent any.
    pub enlisted: BTreeMap<SliceId, Statement>,
    /// Where the rows of the writers that have finished are durable.
    pub positions: Positions,
    /// How many rows its writers have begun to send. This is only for display, since a message that
    /// is sent again counts again.
    pub rows: u64,
}

/// What an operator is shown of a transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenTransaction {
    /// Names the transaction in logs and in other transactions' `blockers`.
    pub id: TransactionId,
    /// The session that was given to [`begin_for`](crate::Coordinator::begin_for), if any.
    pub session: Option<i32>,
    /// It has locked wide ranges or written in bulk, so deadlock detection spares it if it can.
    pub is_heavy: bool,
    /// It is prepared, and is getting its timestamp or its decision.
    pub is_committing: bool,
    /// Sent so far, while a bulk statement runs.
    pub bulk_rows: Option<u64>,
    /// The transactions that it is waiting for.
    pub blockers: BTreeSet<TransactionId>,
}

impl Registry {
    pub fn new(gateway: GatewayId, incarnation: Incarnation) -> Registry {
        Registry { gateway, incarnation, next_sequence: 0, open: BTreeMap::new() }
    }

    pub fn process(&self) -> GatewayProcess {
        (self.gateway, self.incarnation)
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn enter(&mut self, start_order: LockOrder, session: Option<i32>) -> TransactionId {
        let sequence = self.next_sequence;
        self.next_sequence += 1;
        let active = ActiveTransaction {
            session,
            phase: Phase::Open,
            start_order,
            heavy: false,
            bulk_rows: 0,
            is_awaited: false,
            is_followed: false,
            alarm: None,
            waits: BTreeMap::new(),
            bulk: None,
            findings: Vec::new(),
            listed_changes: Arc::default(),
            showings: BTreeMap::new(),
            trials: Some(BTreeSet::new()),
            bulk_inserts: BTreeMap::new(),
        };
        self.open.insert(sequence, active);
        TransactionId { gateway: self.gateway, incarnation: self.incarnation, sequence }
    }

    pub fn remove(&mut self, transaction: TransactionId) {
        if self.is_ours(transaction) {
            self.open.remove(&transaction.sequence);
        }
    }

    /// Which transactions are over. The short form stops at the oldest open one. The complete form
    /// goes past it, and has to list every one that is open.
    pub fn watermark(&self, complete: bool) -> Watermark {
        match self.open.keys().next() {
            Some(&oldest) if !complete => Watermark::new(oldest, []),
            _ => Watermark::new(self.next_sequence, self.open.keys().copied()),
        }
    }

    fn is_ours(&self, transaction: TransactionId) -> bool {
        (transaction.gateway, transaction.incarnation) == (self.gateway, self.incarnation)
    }

    fn get(&self, transaction: TransactionId) -> Option<&ActiveTransaction> {
        self.open.get(&transaction.sequence).filter(|_| self.is_ours(transaction))
    }

    pub fn update<T>(
        &mut self,
        transaction: TransactionId,
        change: impl FnOnce(&mut ActiveTransaction) -> T,
    ) -> Option<T> {
        let ours = self.is_ours(transaction);
        self.open.get_mut(&transaction.sequence).filter(|_| ours).map(change)
    }

    pub fn knows(&self, transaction: TransactionId) -> bool {
        self.get(transaction).is_some()
    }

    pub fn set_phase(&mut self, transaction: TransactionId, phase: Phase) {
        self.update(transaction, |active| {
            assert!(!active.has_ended(), "a transaction ends once");
            if let Phase::Ended(Outcome::Committed(_)) = phase {
                let was_proposed = active.phase == Phase::Proposed;
                assert!(was_proposed, "a transaction commits only by the council's decision");
            }
            active.phase = phase;
            active.waits.clear();
        });
    }

    /// Answers a search that has found somebody waiting for each of these.
    pub fn waiters(&mut self, transactions: &[TransactionId]) -> Vec<Option<Waiter>> {
        let follow = |active: &mut ActiveTransaction| {
            (active.is_followed, active.alarm) = (true, None);
            active.as_waiter()
        };
        transactions.iter().map(|&transaction| self.update(transaction, follow)).collect()
    }

    /// Ends when a search first asks about the transaction. `None` if one already has.
    pub fn until_followed(&mut self, transaction: TransactionId) -> Option<oneshot::Receiver<()>> {
        let (alarm, rung) = oneshot::channel();
        self.update(transaction, |active| {
            (!active.is_followed).then(|| active.alarm = Some(alarm))
        })??;
        Some(rung)
    }

    pub fn open_transactions(&self) -> Vec<OpenTransaction> {
        let describe = |(&sequence, active): (&u64, &ActiveTransaction)| OpenTransaction {
            id: TransactionId { gateway: self.gateway, incarnation: self.incarnation, sequence },
            session: active.session,
            is_heavy: active.heavy,
            is_committing: active.phase != Phase::Open,
            bulk_rows: active.bulk.as_ref().map(|bulk| bulk.rows),
            blockers: active.as_waiter().blockers.iter().map(|it| it.transaction).collect(),
        };
        self.open.iter().filter(|(_, active)| !active.has_ended()).map(describe).collect()
    }

    /// False if the writer has outlived its statement.
    pub fn note_delivery(
        &mut self,
        transaction: TransactionId,
        statement: Statement,
        positions: &Positions,
        findings: Vec<Finding>,
    ) -> bool {
        let noted = self.update(transaction, |active| {
            let bulk = active.bulk.as_mut().filter(|bulk| bulk.first <= statement)?;
            bulk.positions.merge(positions);
            active.findings.extend(findings.into_iter().map(|finding| (statement, finding)));
            Some(())
        });
        noted.flatten().is_some()
    }

    /// Gives the snapshot, unless the writer has outlived its statement.
    pub fn enlist(
        &mut self,
        transaction: TransactionId,
        statement: Statement,
        table: TableId,
        slices: Vec<(SliceId, u64)>,
        rows: u64,
    ) -> Option<Timestamp> {
        self.update(transaction, |active| {
            let bulk = active.bulk.as_mut().filter(|bulk| bulk.first <= statement)?;
            for (slice, inserts) in slices {
                *active.bulk_inserts.entry(table).or_default().entry(slice).or_default() += inserts;
                let last = bulk.enlisted.entry(slice).or_default();
                *last = statement.max(*last);
            }
            bulk.rows += rows;
            active.bulk_rows += rows;
            Some(bulk.snapshot)
        })?
    }
}
