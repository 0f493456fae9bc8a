//! A slice's transaction table: the transactions that are open here, and those that are over.
//!
//! A transaction that is over can never be opened again, so a request that was delayed in the
//! network locks and writes nothing. That costs a record of each finished transaction until its
//! gateway's [`Watermark`] covers it. A watermark is the gateway's compact statement of which of
//! its transactions are over.

use std::collections::{BTreeMap, BTreeSet};

use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};
use understudy_council::GatewayProcess;
use understudy_placement::{GatewayId, Incarnation, SliceId, Statement, TransactionId, Watermark};
use understudy_rows::TableId;
use understudy_storage::Applied;

use crate::protocol::{BatchId, BatchOutcome, Prepared, ReadSet, RequestNumber};
use crate::{Result, TransactionError};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TransactionTable {
    pub open: BTreeMap<TransactionId, TransactionRecord>,
    /// Transactions that this slice will not prepare, with what to tell them.
    pub must_abort: BTreeMap<TransactionId, TransactionError>,
    /// The transactions that have uncommitted rows without key locks, by table.
    pub bulk_writers: BTreeSet<(TableId, TransactionId)>,
    /// What prepared transactions rely on, for [forward validation](super::validation).
    pub read_sets: BTreeMap<TransactionId, ReadSet>,
    finished: BTreeMap<GatewayId, Finished>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TransactionRecord {
    pub last_request: RequestNumber,
    /// It may commit without another request here. It may also go on, and be prepared again.
    pub prepared: Option<Prepared>,
    /// What its latest operations found, if it has sent any.
    pub applied: Option<Applied>,
    /// Bulk rows of earlier statements come too late: those have been undone, or are over.
    pub first_live_statement: Statement,
    /// How many rows each writer's latest batch changed. A writer sends a slice no batch until the
    /// one before has been answered, so the record need not grow with the rows.
    #[serde(deserialize_with = "super::old_formats::batches")]
    batches: BTreeMap<BatchId, BatchOutcome>,
    /// Which of its latest operations changed nothing.
    #[serde(deserialize_with = "super::old_formats::skipped")]
    pub skipped: Vec<u32>,
}

impl TransactionRecord {
    /// What came of a batch, if it has been logged.
    pub fn outcome_of(&self, batch: BatchId) -> Result<Option<BatchOutcome>> {
        match self.latest_batch(batch.writer) {
            Some((latest, outcome)) if latest == batch => Ok(Some(outcome)),
            // A late copy of a request that has been answered. Nobody waits for this answer.
            Some((latest, _)) if latest > batch => Err(TransactionError::Cancelled),
            _ => Ok(None),
        }
    }

    fn latest_batch(&self, writer: u64) -> Option<(BatchId, BatchOutcome)> {
        let all = BatchId { writer, sequence: 0 }..=BatchId { writer, sequence: u64::MAX };
        self.batches.range(all).next_back().map(|(batch, outcome)| (*batch, *outcome))
    }

    pub fn note_batch(&mut self, batch: BatchId, outcome: BatchOutcome) {
        if let Some((earlier, _)) = self.latest_batch(batch.writer) {
            self.batches.remove(&earlier);
        }
        self.batches.insert(batch, outcome);
    }

    /// Notes a request that has written rows.
    pub fn note_write(&mut self, number: RequestNumber, prepare: Option<Prepared>) {
        (self.last_request, self.prepared) = (number, prepare);
        prepare.inspect(|prepare| self.first_live_statement = prepare.statement);
    }
}

/// The transactions of a gateway's earlier incarnations are all over.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Finished {
    incarnation: Incarnation,
    watermark: Watermark,
    /// Those that have finished here, and that the watermark does not cover yet.
    above: RoaringTreemap,
}

impl Finished {
    fn has_passed(&self, transaction: TransactionId) -> bool {
        transaction.incarnation < self.incarnation
            || (transaction.incarnation == self.incarnation
                && self.watermark.covers(transaction.sequence))
    }
}

impl TransactionTable {
    pub fn is_over(&self, transaction: TransactionId) -> bool {
        let listed = |finished: &Finished| {
            finished.has_passed(transaction)
                || (transaction.incarnation == finished.incarnation
                    && finished.above.contains(transaction.sequence))
        };
        !self.open.contains_key(&transaction)
            && self.finished.get(&transaction.gateway).is_some_and(listed)
    }

    /// Fails if the transaction can do nothing more here.
    pub fn require_live(&self, slice: SliceId, transaction: TransactionId) -> Result<()> {
        match self.must_abort.get(&transaction) {
            Some(reason) => Err(reason.clone()),
            None if self.is_over(transaction) => Err(TransactionError::Lost(slice)),
            None => Ok(()),
        }
    }

    pub fn record(&mut self, transaction: TransactionId) -> &mut TransactionRecord {
        self.open.entry(transaction).or_default()
    }

    pub fn prepared(&self, transaction: TransactionId) -> Option<Prepared> {
        self.open.get(&transaction)?.prepared
    }

    /// Whether it has sent operations here, and so may have rows without key locks.
    pub fn has_operated(&self, transaction: TransactionId) -> bool {
        self.open.get(&transaction).is_some_and(|record| record.applied.is_some())
    }

    pub fn has_bulk_rows_of_others(&self, table: TableId, transaction: TransactionId) -> bool {
        self.bulk_writers.iter().any(|&(written, writer)| written == table && writer != transaction)
    }

    pub fn remembered(&self) -> u64 {
        let of_gateway = |it: &Finished| it.above.len() + it.watermark.exceptions().count() as u64;
        self.finished.values().map(of_gateway).sum::<u64>() + self.must_abort.len() as u64
    }

    pub fn finish(&mut self, transaction: TransactionId) {
        self.open.remove(&transaction);
        self.read_sets.remove(&transaction);
        self.bulk_writers.retain(|(_, writer)| *writer != transaction);
        let finished = self.finished_of((transaction.gateway, transaction.incarnation));
        if !finished.has_passed(transaction) {
            finished.above.insert(transaction.sequence);
        }
    }

    pub fn advance_watermark(&mut self, process: GatewayProcess, watermark: &Watermark) {
        let (gateway, incarnation) = process;
        let finished = self.finished_of(process);
        if finished.incarnation == incarnation {
            finished.watermark.merge(watermark);
            finished.watermark.remove_covered(&mut finished.above);
        }
        let finished = &self.finished[&gateway];
        self.must_abort.retain(|must_abort, _| {
            must_abort.gateway != gateway
                || !finished.has_passed(*must_abort)
                || self.open.contains_key(must_abort)
        });
    }

    /// The record of the gateway's newest incarnation, which may be later than this one.
    fn finished_of(&mut self, (gateway, incarnation): GatewayProcess) -> &mut Finished {
        let finished = self.finished.entry(gateway).or_default();
        if finished.incarnation < incarnation {
            *finished = Finished { incarnation, ..Finished::default() };
        }
        finished
    }
}

#[cfg(test)]
mod tests {
    use understudy_formats::Format;
    use understudy_host::codec::encode;

    use super::*;

    #[test]
    fn one_batch_is_kept_for_each_writer_and_none_is_logged_twice() {
        let mut record = TransactionRecord::default();
        let batch = |writer, sequence| BatchId { writer, sequence };
        for sequence in 0..100 {
            for writer in [7, 8] {
                assert!(record.outcome_of(batch(writer, sequence)).unwrap().is_none());
                let outcome = BatchOutcome { affected: sequence, is_after_snapshot: false };
                record.note_batch(batch(writer, sequence), outcome);
            }
        }
        assert_eq!(record.batches.len(), 2);
        assert_eq!(record.outcome_of(batch(7, 99)).unwrap().unwrap().affected, 99);
        assert!(record.outcome_of(batch(7, 98)).is_err());
        assert!(record.outcome_of(batch(9, 0)).unwrap().is_none());
    }

    /// `check` compares the encodings of the two copies' open transactions.
    #[test]
    fn a_record_from_a_checkpoint_of_format_8_equals_one_that_is_replayed() {
        let (mut saved, mut replayed) = <(TransactionRecord, TransactionRecord)>::default();
        for (writer, sequence) in [(7, 0), (8, 0), (7, 1), (7, 2), (8, 1)] {
            let outcome = BatchOutcome { affected: sequence, is_after_snapshot: false };
            saved.batches.insert(BatchId { writer, sequence }, outcome);
            replayed.note_batch(BatchId { writer, sequence }, outcome);
        }
        let TransactionRecord { last_request, prepared, applied, batches, .. } = saved;
        let saved = (last_request, prepared, applied, saved.first_live_statement, batches);
        let restored: TransactionRecord = Format(8).decode(&encode(&saved)).unwrap();
        assert_eq!(encode(&restored), encode(&replayed));
    }
}
