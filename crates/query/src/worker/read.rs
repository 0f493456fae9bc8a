//! The worker's half of pushback: reading a few rows, and running no plan.
//!
//! A read is small and keeps no state, so it has no handle, no budget and nothing to cancel. It
//! runs on the thread that received it. Only if it needs the disk does it move to the quick pool.

use std::sync::Arc;

use futures::TryStreamExt;
use understudy_dispatch::{
    Caller, Copies, Failure, PriorityPool, PriorityPools, Read, Scanned, ScannedRows, Scatter,
};
use understudy_host::codec;
use understudy_operators::Scan;
use understudy_placement::{Epoch, SliceId};
use understudy_storage::{Allowance, Few, TableView};
use understudy_values::held_bytes;
use understudy_worker::Worker;

/// This many comparisons take about a tenth of a millisecond. A scan that needs more is better run
/// as a task, whose results for each segment can be cached.
pub(super) const MAX_TESTS: usize = 512 << 10;

/// Wide rows count as several.
pub(super) const BYTES_PER_ROW: usize = 64;

/// As an intermediate aggregator, collects the answers of a group of workers.
pub(super) async fn from_group(
    caller: Caller,
    read: Read,
    copies: Copies,
) -> Result<Vec<Scanned>, Failure> {
    Ok(Scatter::among(caller, read, copies).try_concat().await?)
}

/// Reads this worker's copies of the slices.
pub(super) async fn own(
    worker: &Worker,
    pools: &Arc<PriorityPools>,
    Read { view, scans, max_rows, .. }: Read,
    slices: Vec<(SliceId, Epoch)>,
) -> Result<Scanned, Failure> {
    let scans: Vec<Scan> = codec::decode(&scans).map_err(Failure::internal)?;
    if slices.is_empty() {
        return Err(Failure::internal("a read names no slice"));
    }
    let mut opened = Vec::with_capacity(scans.len());
    for scan in scans {
        let views = scan.open_views(worker, &view, &slices).await?;
        opened.push((scan, views));
    }
    let reading = Reading { slices, opened, max_rows };
    if let Some(reply) = reading.reply(worker, false)? {
        return Ok(reply);
    }
    let worker = worker.clone();
    let from_disk = async move { reading.reply(&worker, true) };
    Ok(pools.run(PriorityPool::Quick, from_disk).await?.expect("the disk has every piece"))
}

struct Reading {
    slices: Vec<(SliceId, Epoch)>,
    /// Each scan, with a view of each slice.
    opened: Vec<(Scan, Vec<TableView>)>,
    max_rows: usize,
}

impl Reading {
    /// Gives `None` if the disk is needed and may not be read.
    fn reply(&self, worker: &Worker, may_read_disk: bool) -> Result<Option<Scanned>, Failure> {
        let mut allowance = Allowance { rows: self.max_rows, tests: MAX_TESTS, may_read_disk };
        let (mut scanned, mut bytes) = (Vec::with_capacity(self.opened.len()), 0);
        let too_many = || Ok(Some(Scanned::TooMany(worker.id(), self.slices.clone())));
        for (Scan { projection, filter, indexed, .. }, views) in &self.opened {
            let few = TableView::read_few(views, projection, filter, indexed, &mut allowance);
            let failed = |(nth, error): (usize, _)| {
                Failure::reading(worker.id(), worker.scan_failed(self.slices[nth].0, error))
            };
            let (rows, columns) = match few.map_err(failed)? {
                Few::Found { rows, columns } => (rows, columns),
                Few::TooMany => return too_many(),
                Few::Cold => return Ok(None),
            };
            bytes += columns.iter().map(|column| held_bytes(column)).sum::<usize>();
            if bytes > self.max_rows.saturating_mul(BYTES_PER_ROW) {
                return too_many();
            }
            scanned.push(ScannedRows::encode(rows, &columns));
        }
        Ok(Some(Scanned::Rows(worker.id(), scanned)))
    }
}
