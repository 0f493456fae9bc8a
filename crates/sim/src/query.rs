//! A stand-in for the query engine: it scans slices on workers, and writes batches from them.
//!
//! It is more trusting than the real one. It asks either of a slice's two workers, whatever the map
//! says of them, so a copy that answers when it should not is soon found out.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use understudy_council::Client;
use understudy_host::{DOWN_AFTER, Host, Service};
use understudy_placement::{Epoch, Slice, SliceId, WorkerId};
use understudy_rows::{Filter, TableShape, batch_of};
use understudy_transaction::{
    BulkAction, BulkGrant, BulkWriter, Coordinator, ReadView, Result, TransactionError,
};
use understudy_worker::Worker;

use crate::dice::Dice;
use crate::tables::Item;
use crate::views::rows_through_view;

const HEDGE_AFTER: Duration = Duration::from_millis(500);
const WATCH_AFTER: Duration = Duration::from_secs(1);
const MAX_WAIT: Duration = Duration::from_secs(60);
const GIVE_UP_AFTER: Duration = Duration::from_secs(9);
const PRODUCER_SILENCE: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
enum Request {
    Scan { slice: SliceId, epoch: Epoch, view: ReadView, table: Arc<TableShape>, filter: Filter },
    Produce(Batch),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Batch {
    pub grant: BulkGrant,
    pub action: BulkAction,
    pub items: Vec<Item>,
}

#[derive(Serialize, Deserialize)]
enum Reply {
    Scanned(Result<Vec<Item>>),
    Produced(Result<u64>),
}

pub fn serve(worker: &Worker, has_views: bool) {
    crate::views::serve(worker);
    let served = worker.clone();
    worker
        .host()
        .serve(Service::Query, move |_, request| answer(served.clone(), request, has_views));
}

async fn answer(worker: Worker, request: Request, has_views: bool) -> Reply {
    match request {
        Request::Produce(batch) => {
            Reply::Produced(produce(worker.host(), worker.council(), batch).await)
        }
        Request::Scan { slice, epoch, view, table, filter } => {
            let opened = worker.open_view(slice, epoch, view, table, &filter).await;
            // A real scan takes time, in which its segments may be compacted away.
            sleep(Duration::from_millis(worker.host().random() % 4)).await;
            let rows = opened.and_then(|view| {
                let rows = match has_views {
                    true => rows_through_view(&worker, &view, &filter),
                    false => view.rows(&filter),
                };
                rows.map_err(|error| worker.scan_failed(slice, error))
            });
            Reply::Scanned(rows.map(|rows| rows.into_iter().map(Item::from_row).collect()))
        }
    }
}

pub async fn produce(
    host: &Host,
    council: &Client,
    Batch { grant, action, items }: Batch,
) -> Result<u64> {
    let table = Arc::clone(&grant.table);
    let memory_bytes = if host.random().is_multiple_of(3) { 256 } else { 1 << 20 };
    let mut writer = BulkWriter::new(host.clone(), council.clone(), grant, memory_bytes);
    for items in items.chunks(32) {
        let mut rows = batch_of(&table, &items.iter().map(Item::to_row).collect::<Vec<_>>())?;
        if action == BulkAction::Delete {
            rows = rows.project(&table.key).expect("the key is among the columns");
        }
        writer.write(action, rows).await?;
    }
    writer.finish().await
}

/// Writes the batch from a worker. `None` if that worker is lost, though it may yet go on writing.
pub async fn produce_on(
    worker: WorkerId,
    gateway: &Coordinator,
    batch: Batch,
) -> Option<Result<u64>> {
    let call = gateway.host().call(worker.into(), Service::Query, &Request::Produce(batch));
    match timeout(PRODUCER_SILENCE, call).await {
        Ok(Ok(Reply::Produced(written))) => Some(written),
        _ => None,
    }
}

/// Which of each slice's workers a scan asks.
#[derive(Clone, Copy)]
pub enum Copies {
    Either,
    Primary,
    Fallback,
}

pub struct Scan<'s> {
    pub gateway: &'s Coordinator,
    pub dice: &'s Dice,
    pub view: ReadView,
    pub table: Arc<TableShape>,
    pub filter: Filter,
    pub copies: Copies,
    /// Only then may a scan take longer than a refusal would.
    pub network_is_lossy: bool,
}

impl Scan<'_> {
    pub async fn run(self) -> Result<Vec<Item>> {
        let layout = self.gateway.council().map().layout.clone();
        let slices = layout.slices_for_filter(&self.table, &self.filter);
        Ok(try_join_all(slices.into_iter().map(|slice| self.slice(*layout.slice(slice))))
            .await?
            .concat())
    }

    /// Like the real engine, a query outwaits a bad network for as long as a current copy is not
    /// known to be down. One that insists on a given copy has only its timeout.
    fn is_worth_waiting_for(&self, slice: SliceId, waited: Duration) -> bool {
        let is_up = |copy| self.gateway.host().absence_of(copy) < DOWN_AFTER;
        let has_copy_up = || self.gateway.council().map().roles(slice).copies().any(is_up);
        let may_outwait =
            self.network_is_lossy && matches!(self.copies, Copies::Either) && waited < MAX_WAIT;
        // The watch on a copy counts from the first asking, so it is asked well before the timeout.
        (may_outwait && waited >= WATCH_AFTER && has_copy_up()) || waited < GIVE_UP_AFTER
    }

    async fn slice(&self, Slice { id: slice, primary, fallback, .. }: Slice) -> Result<Vec<Item>> {
        let workers = match self.copies {
            Copies::Either => self.dice.shuffled([primary, fallback]),
            Copies::Primary => vec![primary],
            Copies::Fallback => vec![fallback],
        };
        let (mut waited, mut patience) = (Duration::ZERO, HEDGE_AFTER);
        while self.is_worth_waiting_for(slice, waited) {
            let round_began = Instant::now();
            for &worker in &workers {
                let epoch = self.gateway.council().map().roles(slice).epoch;
                let (view, table, filter) = (
                    self.view.for_slices(&[(slice, epoch)]),
                    self.table.clone(),
                    self.filter.clone(),
                );
                let request = Request::Scan { slice, epoch, view, table, filter };
                let call = self.gateway.host().call(worker.into(), Service::Query, &request);
                match timeout(patience, call).await {
                    Ok(Ok(Reply::Scanned(Err(error)))) if error.try_other_copy() => {}
                    Ok(Ok(Reply::Scanned(items))) => return items,
                    _ => {}
                }
            }
            patience += HEDGE_AFTER;
            sleep(patience / 16).await;
            // As in the real engine, a pause or a jump of the clock is not held against a slice.
            waited += round_began.elapsed().min(patience * 2 + patience / 16);
        }
        Err(TransactionError::Unavailable { slice, primary, fallback })
    }
}
