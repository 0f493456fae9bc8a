//! The outcomes that a gateway attaches to its reads.
//!
//! A read that meets a prepared row must learn whether the row's writer committed before the
//! snapshot. The reader's gateway already knows that of its own transactions, and saying so in
//! advance saves the worker a round trip.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use understudy_placement::{GatewayId, Incarnation, Timestamp, TransactionId};

/// Which of one gateway's committing transactions are visible at one snapshot. The list may be
/// incomplete, and a worker asks about any that are missing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Outcomes(Option<Arc<Listed>>);

#[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Listed {
    process: (GatewayId, Incarnation),
    /// In order of sequence number, each with how long before the snapshot it committed.
    transactions: Vec<(u64, Option<u64>)>,
}

/// Whether a reader at a given snapshot sees a transaction's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Visible {
    /// It committed at this timestamp, which is not after the snapshot.
    At(Timestamp),
    Never,
}

impl Outcomes {
    /// `transactions` are sequence numbers, in rising order.
    pub(crate) fn list(
        process: (GatewayId, Incarnation),
        snapshot: Timestamp,
        transactions: impl Iterator<Item = (u64, Visible)>,
    ) -> Outcomes {
        let age = |visible| {
            if let Visible::At(timestamp) = visible { Some(snapshot.0 - timestamp.0) } else { None }
        };
        let transactions: Vec<_> =
            transactions.map(|(sequence, visible)| (sequence, age(visible))).collect();
        Outcomes((!transactions.is_empty()).then(|| Arc::new(Listed { process, transactions })))
    }

    pub(crate) fn of(&self, transaction: TransactionId, snapshot: Timestamp) -> Option<Visible> {
        let listed = self
            .0
            .as_ref()
            .filter(|it| it.process == (transaction.gateway, transaction.incarnation))?;
        let found = listed
            .transactions
            .binary_search_by_key(&transaction.sequence, |(sequence, _)| *sequence);
        let (_, age) = listed.transactions[found.ok()?];
        Some(
            age.map_or(Visible::Never, |age| {
                Visible::At(Timestamp(snapshot.0.saturating_sub(age)))
            }),
        )
    }
}
