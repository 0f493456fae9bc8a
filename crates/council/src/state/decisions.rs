//! The record of commit decisions, which takes the place of a coordinator's log in two-phase
//! commit.
//!
//! The invariants are these:
//!
//! 1. The first outcome that is proposed for a transaction stands.
//! 2. A commit's timestamp is kept until every participant has logged it, and its coordinator has
//!    said so or been replaced. A paused coordinator may yet wake and ask what became of it.
//! 3. A forgotten transaction can never be decided, so neither a paused gateway nor a delayed
//!    message decides one twice.
//!
//! A forgotten transaction costs one bit, and nothing once its gateway's watermark covers it. The
//! reason for an abort is not recorded.

use std::collections::BTreeMap;

use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};
use understudy_placement::{GatewayId, Incarnation, Outcome, Timestamp, TransactionId, Watermark};

use super::Decision;

/// One incarnation of one gateway.
pub type GatewayProcess = (GatewayId, Incarnation);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Decisions(BTreeMap<GatewayId, Decided>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Decided {
    /// The commits of any incarnation that have not been forgotten.
    committed: BTreeMap<TransactionId, Timestamp>,
    /// The remaining fields are about this incarnation, by sequence number. Nothing more can be
    /// decided for an earlier one.
    newest: Incarnation,
    aborted: RoaringTreemap,
    forgotten: RoaringTreemap,
    /// The gateway has done all that it will for these transactions.
    watermark: Watermark,
}

impl Decisions {
    pub fn of(&self, transaction: TransactionId) -> Decision {
        let TransactionId { gateway, incarnation, sequence } = transaction;
        let Some(decided) = self.0.get(&gateway) else { return Decision::Undecided };
        match decided.committed.get(&transaction) {
            Some(&timestamp) => Decision::Decided(Outcome::Committed(timestamp)),
            None if incarnation > decided.newest => Decision::Undecided,
            None if incarnation < decided.newest => Decision::Forgotten,
            None if decided.aborted.contains(sequence) => Decision::Decided(Outcome::Aborted),
            None if decided.watermark.covers(sequence) || decided.forgotten.contains(sequence) => {
                Decision::Forgotten
            }
            None => Decision::Undecided,
        }
    }

    /// The commits that are not forgotten, of all the gateway's incarnations.
    pub fn commits_of(&self, gateway: GatewayId) -> impl Iterator<Item = TransactionId> {
        self.0.get(&gateway).into_iter().flat_map(|decided| decided.committed.keys().copied())
    }

    /// The commits that are not forgotten, of all gateways.
    pub fn commits(&self) -> impl Iterator<Item = TransactionId> {
        self.0.values().flat_map(|decided| decided.committed.keys().copied())
    }

    pub fn kept_commits(&self) -> usize {
        self.0.values().map(|decided| decided.committed.len()).sum()
    }

    /// Ends the gateway's earlier incarnations, whose undecided transactions can now never commit.
    pub fn begin_incarnation(&mut self, (gateway, incarnation): GatewayProcess) {
        let decided = self.0.entry(gateway).or_default();
        if incarnation > decided.newest {
            let committed = std::mem::take(&mut decided.committed);
            *decided = Decided { committed, newest: incarnation, ..Decided::default() };
        }
    }

    /// For an undecided transaction. `None` aborts it.
    pub fn decide(&mut self, transaction: TransactionId, commit: Option<Timestamp>) {
        assert_eq!(self.of(transaction), Decision::Undecided, "a transaction is decided once");
        self.begin_incarnation((transaction.gateway, transaction.incarnation));
        let decided = self.0.entry(transaction.gateway).or_default();
        match commit {
            Some(commit) => _ = decided.committed.insert(transaction, commit),
            None => _ = decided.aborted.insert(transaction.sequence),
        }
    }

    /// Drops the record of a commit whose coordinator has been replaced, and so can be told
    /// nothing.
    pub fn forget_if_replaced(&mut self, transaction: TransactionId) {
        let decided = self.0.get_mut(&transaction.gateway);
        if let Some(decided) = decided.filter(|it| transaction.incarnation < it.newest) {
            decided.committed.remove(&transaction);
        }
    }

    /// Forgets those of the transactions that are the process's own. One that is undecided can then
    /// never commit.
    pub fn forget(
        &mut self,
        (gateway, incarnation): GatewayProcess,
        transactions: &[TransactionId],
        watermark: &Watermark,
    ) {
        let decided = self.0.get_mut(&gateway);
        let Some(decided) = decided.filter(|it| it.newest == incarnation) else { return };
        for transaction in transactions {
            if (transaction.gateway, transaction.incarnation) == (gateway, incarnation) {
                decided.committed.remove(transaction);
                decided.forgotten.insert(transaction.sequence);
            }
        }
        decided.watermark.merge(watermark);
        decided.watermark.remove_covered(&mut decided.forgotten);
        decided.watermark.remove_covered(&mut decided.aborted);
    }
}
