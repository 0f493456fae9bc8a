//! The outcomes of the transactions whose home is the council.
//!
//! The first outcome proposed stands. A commit's timestamp is kept until its coordinator says that every
//! participant has logged it. That a transaction was decided at all is kept for ever, as one bit, so neither a
//! paused gateway nor a delayed message can decide it again, and "undecided" always means just that.

use std::collections::BTreeMap;

use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};
use understudy_placement::{GatewayId, Incarnation, Outcome, Timestamp, TransactionId};

use crate::{CouncilError, Decision};

/// The transactions of one run of one gateway, by sequence number.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Decided {
    committed: BTreeMap<u64, Timestamp>,
    aborted: RoaringTreemap,
    forgotten: RoaringTreemap,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Decisions(BTreeMap<(GatewayId, Incarnation), Decided>);

impl Decisions {
    pub fn of(&self, transaction: TransactionId) -> Decision {
        let TransactionId { gateway, incarnation, sequence } = transaction;
        let Some(decided) = self.0.get(&(gateway, incarnation)) else { return Decision::Undecided };
        match decided.committed.get(&sequence) {
            Some(&timestamp) => Decision::Decided(Outcome::Committed(timestamp)),
            None if decided.aborted.contains(sequence) => Decision::Decided(Outcome::Aborted),
            None if decided.forgotten.contains(sequence) => Decision::Forgotten,
            None => Decision::Undecided,
        }
    }

    pub fn decide(&mut self, transaction: TransactionId, proposed: Outcome) -> Result<Outcome, CouncilError> {
        match self.of(transaction) {
            Decision::Decided(outcome) => return Ok(outcome),
            Decision::Forgotten => return Err(CouncilError::Forgotten(transaction)),
            Decision::Undecided => {}
        }
        let decided = self.0.entry((transaction.gateway, transaction.incarnation)).or_default();
        match proposed {
            Outcome::Committed(timestamp) => _ = decided.committed.insert(transaction.sequence, timestamp),
            Outcome::Aborted => _ = decided.aborted.insert(transaction.sequence),
        }
        Ok(proposed)
    }

    pub fn forget(&mut self, transaction: TransactionId) {
        if let Some(decided) = self.0.get_mut(&(transaction.gateway, transaction.incarnation))
            && decided.committed.remove(&transaction.sequence).is_some()
        {
            decided.forgotten.insert(transaction.sequence);
        }
    }
}
