//! Bulk writes, which go from whichever node produces the rows straight to their slices.
//!
//! A writer buffers rows until it has enough for large batches, and sends one buffer while it fills
//! the next. It registers the slices with the coordinator *before* it sends to them. A rollback
//! therefore finds every row even if the writer dies, and a writer that outlives its statement is
//! stopped. Afterwards it tells the coordinator where the rows are in the slices' logs, so that the
//! commit can name those positions, and what its inserts have found out about their keys.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::{concat_batches, interleave_record_batch, partition};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep};
use understudy_council::{Client, CouncilError, Positions};
use understudy_host::{DOWN_AFTER, Host, PING_TIMEOUT, Service};
use understudy_placement::{
    Hashing, MAX_PRUNING_COMBINATIONS, MapVersion, NodeId, SliceId, Statement, Timestamp,
    TransactionId,
};
use understudy_rows::{Condition, Filter, TableShape, Test, Value, split_batch, value_at};
use understudy_storage::{BulkAction, bounds_of};

use crate::protocol::{
    Advice, Answer, BatchId, BulkRequest, BulkRows, Finding, GatewayRequest, LockOrder, Request,
    columns_of,
};
use crate::router::{Router, unexpected};
use crate::{Participant, Result, TransactionError, sizes};

const MAX_BATCHES_IN_FLIGHT: usize = 32;
/// Among thousands of slices each gets few rows, and a gateway would only wait for one round trip
/// and sync after another. So it sends more at once, up to so many bytes and batches.
const SMALL_BYTES_IN_FLIGHT: usize = 4 << 20;
const MAX_SMALL_BATCHES_IN_FLIGHT: usize = 512;
/// Workers all write at once, so each receives as much as it sends, on the threads that must also
/// answer heartbeats.
const MAX_BATCHES_IN_FLIGHT_FROM_A_WORKER: usize = 6;
/// That limit is not for so few bytes in all, which would only wait for one sync after another.
const FEW_BYTES: usize = 1 << 20;
/// A cap that applies however much memory is allowed, so that no message comes near the network's
/// size limit.
const MAX_PENDING_BYTES: usize = 256 << 20;
/// A larger batch is gathered in pieces, so that it cannot take a message far past that cap.
const MAX_PIECE_BYTES: usize = 4 << 20;
/// Beyond these, a writer reports only the range of the values that it has written in a column.
pub const MAX_LISTED_VALUES: usize = 256;
/// Watched writers may list more, since the lists keep a check away from slices that are down. They
/// share this many between them, because their gateway holds every list.
const MAX_WATCHED_VALUES: usize = 1 << 20;
const MAX_LISTED_VALUE_BYTES: usize = 256;
const GATEWAY_RETRY_GAP: Duration = Duration::from_millis(100);
const GRANT_CHECK_GAP: Duration = Duration::from_millis(250);

/// One statement's permission to write one table in bulk. It is sent to the nodes that produce the
/// rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BulkGrant {
    /// The table to write, with the columns that it had when the grant was made.
    pub table: Arc<TableShape>,
    /// Set this to make a second `Replace` or `Delete` of one key an error (21000), as `MERGE`
    /// needs.
    pub once_only: bool,
    /// Whether writers report the inserted keys. A rollback to a savepoint may have to remember
    /// that they were vacant, unless they are generated ids, which nobody else can insert.
    pub tracks_keys: bool,
    /// Whether that report covers replaced and deleted keys too, and lists the distribution values
    /// if they are few.
    pub(crate) lists_values: bool,
    /// A larger row is refused. Raise this for rows that exist already, as those of a backup do.
    pub max_row_bytes: usize,
    /// Set this for the rows of a backup, which may overdraw the memory for segments' summaries.
    pub is_restoring: bool,
    pub(crate) transaction: TransactionId,
    pub(crate) statement: Statement,
    pub(crate) start_order: LockOrder,
    pub(crate) map_version: MapVersion,
    pub(crate) lock_timeout: Option<Duration>,
}

/// Sends one producer's rows to their slices. A statement may have any number of writers, on any
/// nodes, but each row must be given to one of them once: if one is lost, use
/// [`Transaction::restart_statement`](crate::Transaction::restart_statement), or
/// [`Transaction::restart_slices`](crate::Transaction::restart_slices).
pub struct BulkWriter {
    batch_sender: Arc<BatchSender>,
    max_pending_bytes: usize,
    gathering: PendingBatches,
    sending: Option<(AbortHandle, oneshot::Receiver<Result<u64>>)>,
    rounds_sent: u64,
    rows_written: u64,
    /// For each key column, of the rows to report that were written since the last flush.
    inserted: Option<Vec<Bounds>>,
    /// By position, the values of those rows in each distribution column, while they are few.
    listed: BTreeMap<usize, Option<BTreeSet<Value>>>,
}

/// The least and the greatest of some values, if they are known.
type Bounds = Option<(Value, Value)>;

/// Rows that are sent together.
#[derive(Default)]
struct PendingBatches {
    /// In the order in which a slice gets them: deletes, replacements, inserts.
    actions: [ActionRows; 3],
    bytes: usize,
}

const ACTIONS: [BulkAction; 3] = [BulkAction::Delete, BulkAction::Replace, BulkAction::Insert];

#[derive(Default)]
struct ActionRows {
    batches: Vec<RecordBatch>,
    /// Each slice's rows, as (batch, row).
    row_indices: BTreeMap<SliceId, Vec<(u32, u32)>>,
}

/// Delivers a writer's batches to their slices, in the background.
struct BatchSender {
    router: Router,
    grant: BulkGrant,
    writer: u64,
    /// The participant in this process, if the writer runs on a worker.
    here: Option<Participant>,
    /// The slices whose roles it has asked for since the grant was made.
    located: Mutex<BTreeSet<SliceId>>,
    /// Where the batches are durable that the coordinator has yet to be told of.
    delivered: Mutex<Positions>,
    is_after_snapshot: AtomicBool,
}

impl BulkWriter {
    /// Holds back about `memory_bytes` of rows at most, so as to send them in large batches.
    pub fn new(host: Host, council: Client, grant: BulkGrant, memory_bytes: usize) -> BulkWriter {
        BulkWriter::of(Router::new(host, council), None, grant, memory_bytes)
    }

    /// Makes a writer on a worker. Rows for that worker's own slices do not go through the network.
    pub fn beside(participant: &Participant, grant: BulkGrant, memory_bytes: usize) -> BulkWriter {
        let Router { host, council, .. } = participant.router();
        BulkWriter::of(
            Router::new(host.clone(), council.clone()),
            Some(participant.clone()),
            grant,
            memory_bytes,
        )
    }

    fn of(
        router: Router,
        here: Option<Participant>,
        grant: BulkGrant,
        memory_bytes: usize,
    ) -> BulkWriter {
        let batch_sender = BatchSender {
            writer: router.host.random(),
            router,
            grant,
            here,
            located: Mutex::default(),
            delivered: Mutex::default(),
            is_after_snapshot: AtomicBool::default(),
        };
        BulkWriter {
            batch_sender: Arc::new(batch_sender),
            max_pending_bytes: (memory_bytes / 2).min(MAX_PENDING_BYTES),
            gathering: PendingBatches::default(),
            sending: None,
            rounds_sent: 0,
            rows_written: 0,
            inserted: None,
            listed: BTreeMap::new(),
        }
    }

    /// `Insert` and `Replace` take whole rows, and `Delete` the key columns in the key's order. The
    /// columns must have the table's Arrow types; their names do not matter. Between two flushes,
    /// actions keep no order.
    pub async fn write(&mut self, action: BulkAction, batch: RecordBatch) -> Result<()> {
        let max_row_bytes = self.batch_sender.grant.max_row_bytes;
        // Any row that may be too large becomes a piece of its own.
        for piece in split_batch(batch, MAX_PIECE_BYTES.min(max_row_bytes / 2), bytes_of) {
            let table = &self.batch_sender.grant.table;
            if piece.num_rows() == 1 && action != BulkAction::Delete {
                let bytes_at = |position| piece.columns().get(position).map_or(0, first_length);
                sizes::require_storable(table, bytes_at, max_row_bytes)?;
            }
            self.gather(action, piece).await?;
        }
        Ok(())
    }

    async fn gather(&mut self, action: BulkAction, batch: RecordBatch) -> Result<()> {
        if batch.num_rows() == 0 {
            return Ok(());
        }
        let bytes: usize = batch.columns().iter().map(bytes_of).sum();
        // A row that would just fit in a message must not share one.
        if bytes > MAX_PENDING_BYTES {
            self.dispatch().await?;
        }
        let table = &self.batch_sender.grant.table;
        let positions = columns_of(table, action);
        let batch = RecordBatch::try_new(
            table.schema_of(positions.iter().copied()),
            batch.columns().to_vec(),
        )?;
        let column = |position| {
            positions.iter().position(|given| given == position).map(|at| batch.column(at).clone())
        };
        let distribution: Vec<_> = table.distribution.iter().filter_map(column).collect();
        let layout = self.batch_sender.router.council.map().layout.clone();
        let BulkGrant { tracks_keys, lists_values, .. } = self.batch_sender.grant;
        if lists_values || (tracks_keys && action == BulkAction::Insert) {
            let bounds = table.key.iter().map(|position| bounds_of(&column(position)?));
            self.inserted = Some(match self.inserted.take() {
                None => bounds.collect(),
                Some(earlier) => bounds.zip(earlier).map(widest).collect(),
            });
            let is_on_gateway = matches!(self.batch_sender.router.host.node, NodeId::Gateway(_));
            let writers = if is_on_gateway { 1 } else { layout.worker_count() };
            let share = if lists_values { MAX_WATCHED_VALUES / writers } else { 0 };
            let most = share.clamp(MAX_LISTED_VALUES, MAX_PRUNING_COMBINATIONS);
            for (&position, array) in table.distribution.iter().zip(&distribution) {
                let listed = self.listed.entry(position).or_insert(Some(BTreeSet::new()));
                *listed = listed.take().and_then(|values| with_values_of(values, array, most));
            }
        }

        let index =
            ACTIONS.iter().position(|known| *known == action).expect("every action is listed");
        let gathered = &mut self.gathering.actions[index];
        let buckets = layout.buckets_of(Hashing::of(table), &distribution)?;
        let number = gathered.batches.len() as u32;
        let ends = [buckets.iter().min(), buckets.iter().max()]
            .map(|end| end.map(|end| layout.slice_for(*end)));
        match ends {
            // All the rows go to one slice, as happens when they are written where they were read.
            [Some(first), Some(last)] if first == last => {
                gathered
                    .row_indices
                    .entry(first)
                    .or_default()
                    .extend((0..buckets.len() as u32).map(|row| (number, row)));
            }
            _ => {
                for (row, bucket) in (0..).zip(buckets) {
                    gathered
                        .row_indices
                        .entry(layout.slice_for(bucket))
                        .or_default()
                        .push((number, row));
                }
            }
        }
        self.gathering.bytes += bytes + batch.num_rows() * size_of::<(u32, u32)>();
        gathered.batches.push(batch);
        if self.gathering.bytes >= self.max_pending_bytes {
            self.dispatch().await?;
        }
        Ok(())
    }

    /// Returns once every row given so far is durable on its slice.
    pub async fn flush(&mut self) -> Result<()> {
        self.dispatch().await?;
        self.await_delivery().await?;
        let table = &self.batch_sender.grant.table;
        let mut listed = std::mem::take(&mut self.listed);
        let condition = |(&position, bounds): (&usize, Bounds)| {
            let test = match (listed.remove(&position).flatten(), bounds) {
                (Some(values), _) => Test::OneOf(Vec::from_iter(values)),
                (None, bounds) => {
                    let (least, greatest) = bounds?;
                    Test::Between(Bound::Included(least), Bound::Included(greatest))
                }
            };
            Some(Condition { column: table.columns[position].id, test })
        };
        let vacant = self.inserted.take().map(|bounds| {
            let conditions = table.key.iter().zip(bounds).filter_map(condition).collect();
            Finding::Vacant(table.clone(), Filter { conditions })
        });
        let is_newer = self.batch_sender.is_after_snapshot.load(Ordering::Relaxed);
        let findings =
            vacant.into_iter().chain(is_newer.then(|| Finding::AfterSnapshot(table.clone())));
        self.batch_sender.report(findings.collect()).await
    }

    /// Flushes, and gives the number of rows written.
    pub async fn finish(mut self) -> Result<u64> {
        self.flush().await?;
        Ok(self.rows_written)
    }

    /// Has each slice delete the segments that lie wholly within `filter`, and gives the number of
    /// their rows. The transaction must hold an exclusive lock on those rows. Any other rows that
    /// pass are left for a later statement to delete.
    pub async fn delete_segments(self, filter: &Filter) -> Result<u64> {
        let sender = &*self.batch_sender;
        // The keys would have to be reported, and are never read.
        if sender.grant.lists_values {
            return Ok(0);
        }
        let slices =
            sender.router.council.map().layout.slices_for_filter(&sender.grant.table, filter);
        let snapshot = sender.enlist(slices.iter().map(|&slice| (slice, 0)).collect(), 0).await?;
        let batch = BatchId { writer: sender.writer, sequence: 0 };
        let send = |slice| {
            let rows = BulkRows::SegmentsWithin(filter.clone());
            sender.send(slice, batch, BulkAction::Delete, snapshot, rows)
        };
        let count = try_join_all(slices.into_iter().map(send)).await?.into_iter().sum();
        if count > 0 {
            sender.enlist(Vec::new(), count).await?;
        }
        sender.report(Vec::new()).await?;
        Ok(count)
    }

    /// Ends once the writer's statement has. A writer learns that when it next sends rows, so this
    /// is for a producer that may work or wait for long without any.
    pub fn until_revoked(&self) -> impl Future<Output = TransactionError> + use<> {
        let batch_sender = self.batch_sender.clone();
        async move {
            let BulkGrant { transaction, statement, .. } = batch_sender.grant;
            let positions = Positions::default();
            let nothing_new = GatewayRequest::Delivered {
                transaction,
                statement,
                positions,
                findings: Vec::new(),
            };
            let gap = GRANT_CHECK_GAP.max(batch_sender.router.host.health_share());
            loop {
                sleep(gap).await;
                match batch_sender.ask_gateway(&nothing_new).await {
                    Ok(true) => {}
                    Ok(false) => return TransactionError::Cancelled,
                    Err(error) => return error,
                }
            }
        }
    }

    async fn dispatch(&mut self) -> Result<()> {
        self.await_delivery().await?;
        if self.gathering.bytes > 0 {
            let (batch_sender, pending, number) =
                (self.batch_sender.clone(), std::mem::take(&mut self.gathering), self.rounds_sent);
            let (sender, receiver) = oneshot::channel();
            let task = async move {
                let delivered = match batch_sender.deliver(pending, number).await {
                    Err(error) => Err(batch_sender.blame(error).await),
                    written => written,
                };
                drop(sender.send(delivered))
            };
            self.sending = Some((self.batch_sender.router.host.spawn(task), receiver));
            self.rounds_sent += 1;
        }
        Ok(())
    }

    async fn await_delivery(&mut self) -> Result<()> {
        let Some((_, delivery)) = &mut self.sending else { return Ok(()) };
        let delivered = delivery.await;
        self.sending = None;
        self.rows_written += delivered.map_err(|_| TransactionError::Cancelled)??;
        Ok(())
    }
}

impl Drop for BulkWriter {
    fn drop(&mut self) {
        self.sending.iter().for_each(|(task, _)| task.abort());
    }
}

impl BatchSender {
    /// Registers slices, each with the number of rows to be inserted there, before so many `rows`
    /// in all are sent to them. Gives the statement's snapshot.
    async fn enlist(&self, slices: Vec<(SliceId, u64)>, rows: u64) -> Result<Timestamp> {
        let BulkGrant { transaction, statement, map_version, ref table, .. } = self.grant;
        if self.router.council.map().version < map_version {
            let mut unknown = Vec::from_iter(slices.iter().map(|(slice, _)| *slice));
            unknown.retain(|slice| !self.located.lock().contains(slice));
            if !unknown.is_empty() {
                self.router.council.refresh_slices(unknown.clone()).await?;
                self.located.lock().extend(unknown);
            }
        }
        let enlist =
            GatewayRequest::Enlist { transaction, statement, table: table.id, slices, rows };
        self.ask_gateway::<Option<Timestamp>>(&enlist).await?.ok_or(TransactionError::Cancelled)
    }

    async fn deliver(&self, pending: PendingBatches, number: u64) -> Result<u64> {
        let actions = || pending.actions.iter();
        let slices = BTreeSet::from_iter(actions().flat_map(|it| it.row_indices.keys().copied()));
        let rows = actions().flat_map(|it| &it.batches).map(|it| it.num_rows() as u64).sum();
        let [.., inserts] = &pending.actions;
        let with_inserts =
            |slice| (slice, inserts.row_indices.get(&slice).map_or(0, Vec::len) as u64);
        let snapshot = self.enlist(slices.into_iter().map(with_inserts).collect(), rows).await?;

        let mut written = 0;
        for ((action, gathered), nth) in ACTIONS.into_iter().zip(pending.actions).zip(0..) {
            let batch =
                BatchId { writer: self.writer, sequence: number * ACTIONS.len() as u64 + nth };
            let batches = Arc::new(gathered.batches);
            let send = |(slice, row_indices): (SliceId, Vec<(u32, u32)>)| {
                let batches = batches.clone();
                async move {
                    let rows = self
                        .router
                        .host
                        .write_in_bulk(move || encode(&batches, &row_indices))
                        .await?;
                    self.send(slice, batch, action, snapshot, BulkRows::Listed(rows)).await
                }
            };
            let mut by_slice = Vec::from_iter(gathered.row_indices);
            // Neighbouring slices share their machines. All writers keep to one order, so that two
            // with the same keys seldom deadlock.
            if by_slice.len() > MAX_BATCHES_IN_FLIGHT {
                by_slice.sort_unstable_by_key(|(slice, _)| slice.0.reverse_bits());
            }
            let at_once = match self.router.host.node {
                NodeId::Worker(_) if pending.bytes > FEW_BYTES => {
                    MAX_BATCHES_IN_FLIGHT_FROM_A_WORKER
                }
                NodeId::Worker(_) => MAX_BATCHES_IN_FLIGHT,
                _ => (SMALL_BYTES_IN_FLIGHT * by_slice.len() / pending.bytes)
                    .clamp(MAX_BATCHES_IN_FLIGHT, MAX_SMALL_BATCHES_IN_FLIGHT),
            };
            let counts = stream::iter(by_slice).map(send).buffer_unordered(at_once);
            written += counts.try_collect::<Vec<u64>>().await?.into_iter().sum::<u64>();
        }
        Ok(written)
    }

    async fn report(&self, findings: Vec<Finding>) -> Result<()> {
        let BulkGrant { transaction, statement, .. } = self.grant;
        let positions = self.delivered.lock().clone();
        if !positions.is_empty() || !findings.is_empty() {
            let report = GatewayRequest::Delivered { transaction, statement, positions, findings };
            if !self.ask_gateway::<bool>(&report).await? {
                return Err(TransactionError::Cancelled);
            }
            *self.delivered.lock() = Positions::default();
        }
        Ok(())
    }

    /// A worker that can call nobody finds the council and other workers down. That is its own
    /// trouble, and must not end a statement whose task another worker can run.
    async fn blame(&self, error: TransactionError) -> TransactionError {
        let (host, gateway) = (&self.router.host, self.grant.transaction.gateway);
        let is_outage = matches!(
            error,
            TransactionError::Unavailable { .. }
                | TransactionError::Council(CouncilError::Unavailable { .. })
        );
        let is_cut_off = is_outage
            && host.node != gateway.into()
            && host.round_trip(gateway.into(), PING_TIMEOUT).await.is_err();
        if is_cut_off { TransactionError::GatewayUnreachable(gateway) } else { error }
    }

    async fn send(
        &self,
        slice: SliceId,
        batch: BatchId,
        action: BulkAction,
        snapshot: Timestamp,
        rows: BulkRows,
    ) -> Result<u64> {
        let BulkGrant { transaction, statement, mut start_order, once_only, ref table, .. } =
            self.grant;
        let blocked = |blockers, waited| GatewayRequest::Blocked {
            transaction,
            writer: self.writer ^ u64::from(slice.0),
            blockers,
            waited,
        };
        let advice = async |blocked| self.ask_gateway::<Result<Advice>>(&blocked).await?;
        let (mut waited, began) = (false, Instant::now());
        let is_overdue = || self.grant.lock_timeout.is_some_and(|limit| began.elapsed() >= limit);
        loop {
            let (table, rows) = (table.clone(), rows.clone());
            let request = BulkRequest {
                transaction,
                statement,
                batch,
                start_order,
                snapshot,
                table,
                action,
                once_only,
                is_restoring: self.grant.is_restoring,
                rows,
            };
            match self.ask(slice, request).await? {
                Answer::Written(outcome, position) => {
                    self.is_after_snapshot.fetch_or(outcome.is_after_snapshot, Ordering::Relaxed);
                    self.delivered.lock().note(slice, position);
                    if waited {
                        advice(blocked(Vec::new(), Duration::ZERO)).await?;
                    }
                    return Ok(outcome.affected);
                }
                Answer::Taken { key, changed_by } => {
                    let table = self.grant.table.clone();
                    let error =
                        TransactionError::DuplicateKey { table: table.id, key: key.clone() };
                    self.report(vec![Finding::Taken { table, key, changed_by }]).await?;
                    return Err(error);
                }
                Answer::Waiting(blockers) if !blockers.is_empty() && is_overdue() => {
                    return Err(TransactionError::LockTimeout);
                }
                Answer::Waiting(blockers) => {
                    match advice(blocked(blockers, began.elapsed())).await? {
                        Advice::Wait | Advice::AskAgainSoon => waited = true,
                        Advice::PassBarriers => start_order = LockOrder::default(),
                        Advice::GiveUp => return Err(TransactionError::Deadlock),
                    }
                }
                other => return Err(unexpected(other)),
            }
        }
    }

    async fn ask(&self, slice: SliceId, request: BulkRequest) -> Result<Answer> {
        if let Some(here) = &self.here {
            match here.write_if_acting(slice, request.clone()).await {
                // The router knows how to wait for a failover, a repair or a third worker, and a
                // batch is never logged twice.
                Err(error) if error.try_other_copy() => {}
                Err(TransactionError::NoSecondDisk { .. }) => {}
                answer => return answer,
            }
        }
        self.router.ask(slice, &Request::Bulk(request)).await
    }

    async fn ask_gateway<Reply: DeserializeOwned>(
        &self,
        question: &GatewayRequest,
    ) -> Result<Reply> {
        let gateway = self.grant.transaction.gateway;
        let asking = async {
            let mut retries = self.router.host.backoff(GATEWAY_RETRY_GAP);
            loop {
                if let Ok(reply) =
                    self.router.host.call(gateway.into(), Service::Coordinator, question).await
                {
                    return reply;
                }
                sleep(retries.defer()).await;
            }
        };
        let down = async {
            sleep(DOWN_AFTER).await;
            self.router.host.until_silent(gateway.into(), DOWN_AFTER).await;
        };
        tokio::select! {
            biased;
            reply = asking => Ok(reply),
            () = down => Err(TransactionError::GatewayUnreachable(gateway)),
        }
    }
}

/// Adds an array's values, unless that makes too many or one is null or long.
fn with_values_of(
    mut values: BTreeSet<Value>,
    array: &ArrayRef,
    most: usize,
) -> Option<BTreeSet<Value>> {
    if array.null_count() > 0 {
        return None;
    }
    for run in partition(std::slice::from_ref(array)).ok()?.ranges() {
        let is_new = values.insert(value_at(array, run.start).ok()?);
        let is_long = || bytes_of(&array.slice(run.start, 1)) > MAX_LISTED_VALUE_BYTES;
        if is_new && (values.len() > most || is_long()) {
            return None;
        }
    }
    Some(values)
}

fn widest((one, other): (Bounds, Bounds)) -> Bounds {
    let (one, other) = (one?, other?);
    Some((one.0.min(other.0), one.1.max(other.1)))
}

/// Counts only what the array uses of buffers that it may share with others.
fn bytes_of(array: &ArrayRef) -> usize {
    let view_bytes = array.len() * size_of::<u128>();
    match array.data_type() {
        DataType::Utf8View => view_bytes + array.as_string_view().total_buffer_bytes_used(),
        DataType::BinaryView => view_bytes + array.as_binary_view().total_buffer_bytes_used(),
        other => array.len() * other.primitive_width().unwrap_or(1),
    }
}

/// What [`Value::heap_bytes`] gives for the first value, so that every path admits the same rows.
fn first_length(array: &ArrayRef) -> usize {
    match array.data_type() {
        _ if array.is_null(0) => 0,
        DataType::Utf8View => array.as_string_view().value(0).len(),
        DataType::BinaryView => array.as_binary_view().value(0).len(),
        _ => 0,
    }
}

fn encode(batches: &[RecordBatch], row_indices: &[(u32, u32)]) -> Result<Bytes, ArrowError> {
    let batch = if row_indices.len() == batches.iter().map(RecordBatch::num_rows).sum::<usize>() {
        concat_batches(batches[0].schema_ref(), batches)?
    } else {
        let row_indices: Vec<_> =
            row_indices.iter().map(|&(batch, row)| (batch as usize, row as usize)).collect();
        interleave_record_batch(&batches.iter().collect::<Vec<_>>(), &row_indices)?
    };
    // A view array would otherwise carry along the text of every other slice's rows.
    let compact = |array: &ArrayRef| -> ArrayRef {
        match array.data_type() {
            DataType::Utf8View => Arc::new(array.as_string_view().gc()),
            DataType::BinaryView => Arc::new(array.as_binary_view().gc()),
            _ => array.clone(),
        }
    };
    let batch =
        RecordBatch::try_new(batch.schema(), batch.columns().iter().map(compact).collect())?;
    let bytes = Vec::with_capacity(
        batch.get_array_memory_size() + batch.num_columns() * (batch.num_rows() / 8 + 1024),
    );
    let mut stream = StreamWriter::try_new(bytes, batch.schema_ref())?;
    stream.write(&batch)?;
    Ok(stream.into_inner()?.into())
}
