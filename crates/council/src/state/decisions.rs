//! The outcomes of transactions.
//!
//! The first outcome proposed stands. A commit's timestamp is kept until its coordinator says that every
//! participant has logged it. After that it is one bit, and under its gateway's watermark not even that. A
//! forgotten transaction can never be decided, so neither a paused gateway nor a delayed message decides one twice.

use std::collections::BTreeMap;

use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};
use understudy_placement::{GatewayId, Incarnation, Outcome, TransactionId, Watermark};

use super::{Commit, Decision};

/// One run of one gateway's process.
pub(crate) type GatewayProcess = (GatewayId, Incarnation);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Decisions(BTreeMap<GatewayId, Decided>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Decided {
    /// Of any run.
    committed: BTreeMap<TransactionId, Commit>,
    /// The rest is about this run, by sequence number. Nothing more can be decided for an earlier one.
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
            Some(commit) => Decision::Decided(Outcome::Committed(commit.timestamp)),
            None if incarnation > decided.newest => Decision::Undecided,
            None if incarnation < decided.newest => Decision::Forgotten,
            None if decided.aborted.contains(sequence) => Decision::Decided(Outcome::Aborted),
            None if decided.watermark.covers(sequence) || decided.forgotten.contains(sequence) => {
                Decision::Forgotten
            }
            None => Decision::Undecided,
        }
    }

    /// Those that are not forgotten, of all the gateway's runs.
    pub fn commits_of(&self, gateway: GatewayId) -> impl Iterator<Item = (&TransactionId, &Commit)> {
        self.0.get(&gateway).into_iter().flat_map(|decided| &decided.committed)
    }

    pub fn kept_commits(&self) -> usize {
        self.0.values().map(|decided| decided.committed.len()).sum()
    }

    /// Ends the gateway's earlier runs.
    pub fn begin_incarnation(&mut self, (gateway, incarnation): GatewayProcess) {
        let decided = self.0.entry(gateway).or_default();
        if incarnation > decided.newest {
            let committed = std::mem::take(&mut decided.committed);
            *decided = Decided { committed, newest: incarnation, ..Decided::default() };
        }
    }

    /// For an undecided transaction. `None` aborts it.
    pub fn decide(&mut self, transaction: TransactionId, commit: Option<Commit>) {
        self.begin_incarnation((transaction.gateway, transaction.incarnation));
        let decided = self.0.entry(transaction.gateway).or_default();
        match commit {
            Some(commit) => _ = decided.committed.insert(transaction, commit),
            None => _ = decided.aborted.insert(transaction.sequence),
        }
    }

    pub fn forget(&mut self, transaction: TransactionId, watermark: &Watermark) {
        let Some(decided) = self.0.get_mut(&transaction.gateway) else { return };
        if decided.committed.remove(&transaction).is_none() || transaction.incarnation != decided.newest {
            return;
        }
        decided.forgotten.insert(transaction.sequence);
        decided.watermark.merge(watermark);
        decided.watermark.remove_covered(&mut decided.forgotten);
        decided.watermark.remove_covered(&mut decided.aborted);
    }
}
