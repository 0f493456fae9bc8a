//! Exactly-once delivery: the client gets each row once, although the query may run several times.
//!
//! Another attempt gives the same rows in another order, so it cannot resume by counting. Instead
//! the gateway remembers a 128-bit hash of each row that it has sent, and a later attempt drops one
//! row for each such hash. What is left of a sorted result is still sorted.
//!
//! That needs the rows to be the same each time. They are not if the plan has a `LIMIT` among ties,
//! a sum of floats or `random()`, so such a result is held in a [`Spool`] until it is complete. The
//! rest of a result is held too once its hashes no longer fit in memory. The first few thousand
//! rows of any result are also held, so a short result needs no hashes at all.
//!
//! A client that stops reading would keep its query's pages, hash tables and sorted rows for ever,
//! here and on the workers. Once any of them is short of memory, such an attempt is *suspended*: it
//! is dropped, and is run again if the client reads on. So that this cannot go on for ever, the
//! rest of a result that is costly or has often been suspended then goes into the spool.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use datafusion::arrow::array::{BooleanArray, RecordBatch};
use datafusion::arrow::compute::filter_record_batch;
use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNode;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::logical_expr::LogicalPlan;
use futures::SinkExt;
use futures::TryStreamExt;
use futures::channel::mpsc::Sender;
use tokio::sync::Notify;
use tokio::time::timeout;
use understudy_budget::{Budget, is_nearly_full};
use understudy_dispatch::{Batches, Failure, Spool};
use understudy_functions::for_each_encoded_row;
use understudy_host::miniature::scaled;
use understudy_planner::BoundPlan;
use xxhash_rust::xxh3::xxh3_128;

use super::{Attempt, Gateway};

const ROWS_HELD_FIRST: usize = 4096;
const MAX_SENT_HASHES: usize = 16 << 20;
const STALLED_AFTER: Duration = Duration::from_secs(1);
/// A result without joins or sorts is streamed again after so many suspensions.
const SUSPENSIONS_OF_A_SCAN: usize = 3;

/// The hash, and the count that goes with it after a failure.
const SENT_HASH_BYTES: usize = size_of::<u128>() + size_of::<u32>();

pub(super) struct Delivery {
    client: Sender<RecordBatch>,
    runtime: Arc<RuntimeEnv>,
    policy: Policy,
    sent_hashes: Vec<u128>,
    reservation: MemoryReservation,
    /// Present if an attempt can be suspended.
    memory_pressure: Option<Arc<Notify>>,
    /// How many more suspensions it takes until the rest is held.
    suspensions_left: usize,
    /// Counted apart from their hashes, which some rows are sent without.
    sent_rows: usize,
}

pub(super) enum Progress {
    Complete,
    Suspended,
}

enum Policy {
    /// No worker takes part, so none can be lost. No attempt may follow one that has sent a row.
    Stream,
    StreamWithReceipts(RowConverter),
    Hold,
}

impl Delivery {
    pub fn new(bound: &BoundPlan, client: Sender<RecordBatch>, gateway: &Gateway) -> Delivery {
        let plan = bound.outline();
        let runtime = gateway.node.runtime().clone();
        let fields: Vec<_> = plan
            .schema()
            .fields()
            .iter()
            .map(|field| SortField::new(field.data_type().clone()))
            .collect();
        let policy = match RowConverter::new(fields) {
            _ if bound.reads().is_empty() => Policy::Stream,
            Ok(converter) if may_stream(bound) => Policy::StreamWithReceipts(converter),
            _ => Policy::Hold,
        };
        let reservation =
            MemoryConsumer::new("SentHashes").with_can_spill(true).register(&runtime.memory_pool);
        let is_costly =
            plan.exists(|node| Ok(matches!(node, LogicalPlan::Join(_) | LogicalPlan::Sort(_))));
        let may_suspend = matches!(policy, Policy::StreamWithReceipts(_));
        let memory_pressure = may_suspend.then(|| gateway.memory_pressure.clone());
        Delivery {
            client,
            runtime,
            policy,
            sent_hashes: Vec::new(),
            reservation,
            memory_pressure,
            suspensions_left: if matches!(is_costly, Ok(false)) {
                SUSPENSIONS_OF_A_SCAN + 1
            } else {
                1
            },
            sent_rows: 0,
        }
    }

    /// Sends on those of one attempt's rows that no earlier attempt has.
    pub async fn deliver(
        &mut self,
        attempt: Arc<Attempt>,
        mut batches: Batches,
    ) -> Result<Progress, Failure> {
        self.sent_hashes.sort_unstable();
        let mut sent_before = SentBefore {
            matched: vec![0; self.sent_hashes.len()],
            outstanding: self.sent_hashes.len(),
        };
        let mut held = Spool::new(&self.runtime);
        let mut streaming = !matches!(self.policy, Policy::Hold) && self.suspensions_left > 0;
        let mut unreserved_rows = 0;
        while let Some(mut batch) = batches.try_next().await? {
            if sent_before.outstanding > 0 {
                batch =
                    sent_before.remove_from(&batch, &self.hashes(&batch)?, &self.sent_hashes)?;
            }
            unreserved_rows += batch.num_rows();
            match held.push(batch).map_err(Failure::from) {
                // It did without the disk until it was suspended, and can again.
                Err(failure) if self.suspensions_left == 0 && failure.is_of_disk() => {
                    self.suspensions_left = usize::MAX;
                    return Ok(Progress::Suspended);
                }
                outcome => outcome?,
            }
            let flowing = !self.sent_hashes.is_empty()
                || held.rows > scaled(ROWS_HELD_FIRST)
                || matches!(self.policy, Policy::Stream);
            if streaming && flowing {
                streaming = self.make_room(std::mem::take(&mut unreserved_rows));
                if streaming {
                    attempt.leave_admission();
                    for batch in std::mem::replace(&mut held, Spool::new(&self.runtime)).drain()? {
                        if !self.wait_unless_memory_is_short().await? {
                            self.suspensions_left -= 1;
                            return Ok(Progress::Suspended);
                        }
                        let batch = batch?;
                        self.sent_hashes.extend(self.hashes(&batch)?);
                        self.send(batch).await?;
                    }
                }
            }
        }
        attempt.note_finished();
        drop((attempt, batches));
        if sent_before.outstanding > 0 {
            return Err(Failure::internal(
                "a query gave other rows when it was run again at the same snapshot",
            ));
        }
        for batch in held.drain()? {
            self.send(batch?).await?;
        }
        Ok(Progress::Complete)
    }

    /// Whether another attempt could leave out the rows that have been sent.
    pub fn can_resume(&self) -> bool {
        self.sent_rows == self.sent_hashes.len()
    }

    /// Waits for the client of a suspended query to read on.
    pub async fn until_resumed(&mut self) -> Result<(), Failure> {
        awaiting_client(self.client_is_ready()).await
    }

    async fn client_is_ready(&mut self) -> Result<(), Failure> {
        std::future::poll_fn(|context| self.client.poll_ready(context))
            .await
            .map_err(Failure::internal)
    }

    /// Whether the client will take more. If not, it has kept the query waiting while others need
    /// the memory. The query is not idle meanwhile, since its memory will come back to them.
    async fn wait_unless_memory_is_short(&mut self) -> Result<bool, Failure> {
        let Some(memory_pressure) = self.memory_pressure.clone() else { return Ok(true) };
        let is_in_the_way = async {
            tokio::time::sleep(STALLED_AFTER).await;
            let mut elsewhere = pin!(memory_pressure.notified());
            while !is_nearly_full() && timeout(STALLED_AFTER, &mut elsewhere).await.is_err() {}
        };
        tokio::select! {
            biased;
            ready = self.client_is_ready() => ready.map(|()| true),
            () = is_in_the_way => Ok(false),
        }
    }

    fn make_room(&self, rows: usize) -> bool {
        let (count, capacity) = (self.sent_hashes.len() + rows, self.sent_hashes.capacity());
        // A cursor's hashes must leave its session room, or its other statements would be refused.
        let bytes_once_grown = 2 * capacity * size_of::<u128>();
        let share = Budget::current().and_then(|budget| budget.share_of_keeper());
        matches!(self.policy, Policy::Stream)
            || (count <= MAX_SENT_HASHES
                && (count <= capacity || share.is_none_or(|share| bytes_once_grown <= share / 2))
                && self.reservation.try_grow(rows * SENT_HASH_BYTES).is_ok())
    }

    fn hashes(&self, batch: &RecordBatch) -> Result<Vec<u128>> {
        Ok(match &self.policy {
            Policy::StreamWithReceipts(_) if batch.num_columns() == 0 => vec![0; batch.num_rows()],
            Policy::StreamWithReceipts(converter) => {
                let mut hashes = Vec::with_capacity(batch.num_rows());
                for_each_encoded_row(converter, batch.columns(), |row| {
                    hashes.push(xxh3_128(row));
                    Ok(())
                })?;
                hashes
            }
            Policy::Stream | Policy::Hold => Vec::new(),
        })
    }

    async fn send(&mut self, batch: RecordBatch) -> Result<(), Failure> {
        if batch.num_rows() == 0 {
            return Ok(());
        }
        self.sent_rows += batch.num_rows();
        awaiting_client(self.client.feed(batch)).await.map_err(Failure::internal)
    }
}

async fn awaiting_client<F: Future>(waiting: F) -> F::Output {
    match Budget::current() {
        Some(budget) => budget.awaiting_client(waiting).await,
        None => waiting.await,
    }
}

/// Which rows of earlier attempts this one has met again. Their hashes come first in the list,
/// sorted.
struct SentBefore {
    /// For the first of each run of equal hashes, how many of them have been met.
    matched: Vec<u32>,
    outstanding: usize,
}

impl SentBefore {
    fn remove_from(
        &mut self,
        batch: &RecordBatch,
        hashes: &[u128],
        sent_hashes: &[u128],
    ) -> Result<RecordBatch> {
        let sent_hashes = &sent_hashes[..self.matched.len()];
        let is_new = |hash: &u128| {
            let first = sent_hashes.partition_point(|sent_hash| sent_hash < hash);
            let Some(matched) = self.matched.get_mut(first) else { return true };
            let was_sent = sent_hashes.get(first + *matched as usize) == Some(hash);
            *matched += u32::from(was_sent);
            self.outstanding -= usize::from(was_sent);
            !was_sent
        };
        Ok(filter_record_batch(
            batch,
            &BooleanArray::from(hashes.iter().map(is_new).collect::<Vec<_>>()),
        )?)
    }
}

/// Whether another attempt would give the same rows. Groups and windows are held even if they would
/// be, since a slow client would otherwise keep all their state on the workers.
fn may_stream(plan: &BoundPlan) -> bool {
    let keeps_state = |node: &LogicalPlan| {
        Ok(matches!(
            node,
            LogicalPlan::Aggregate(_) | LogicalPlan::Window(_) | LogicalPlan::RecursiveQuery(_)
        ))
    };
    matches!(plan.outline().exists(keeps_state), Ok(false)) && plan.is_repeatable()
}
