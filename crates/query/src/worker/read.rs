//! The worker's half of pushback: reading a few rows, and running no plan.
//!
//! A read is small and keeps no state, so it has no handle, no budget and nothing to cancel. It
//! runs on the thread that received it. It moves to the quick pool if it needs the disk, or is for
//! many workers.

use futures::TryStreamExt;
use understudy_dispatch::{
    Caller, Copies, Failure, PriorityPool, Read, Scanned, ScannedRows, Scatter,
};
use understudy_host::codec;
use understudy_operators::{Holders, Scan};
use understudy_placement::{Epoch, SliceId, WorkerId};
use understudy_storage::{Allowance, Few, TableView};
use understudy_values::held_bytes;

use super::Server;

/// This many comparisons take about a tenth of a millisecond. A scan that needs more is better run
/// as a task, whose results for each segment can be cached.
pub(super) const MAX_TESTS: usize = 512 << 10;

/// Wide rows count as several.
pub(super) const BYTES_PER_ROW: usize = 64;

/// Whether a read is for so many workers that other messages would wait long for its thread.
pub(super) fn leaves_receiver(holders: &Holders) -> bool {
    holders.workers().len() > 2
}

/// As an intermediate aggregator, collects the answers of a group of workers.
pub(super) async fn from_group(
    caller: Caller,
    read: Read,
    copies: Copies,
) -> Result<Vec<Scanned>, Failure> {
    Ok(Scatter::among(caller, read, copies).try_concat().await?)
}

impl Server {
    pub(super) async fn read(
        &self,
        Read { view, scans, max_rows, .. }: Read,
        slices: Vec<(SliceId, Epoch)>,
    ) -> Result<Scanned, Failure> {
        let scans: Vec<Scan> = codec::decode(&scans).map_err(Failure::internal)?;
        if slices.is_empty() {
            return Err(Failure::internal("a read names no slice"));
        }
        let runner = self.worker.id();
        let holders = self.executor.holders(runner, &slices)?;
        let lost = holders.until_one_is_lost(runner);
        let reading = async {
            let mut views = Vec::with_capacity(scans.len());
            for scan in &scans {
                views.push(scan.open_views(&holders, &view, &slices).await?);
            }
            let reading = Reading { scans, holders, runner, slices, views, max_rows };
            if !leaves_receiver(&reading.holders)
                && let Some(reply) = reading.reply(false)?
            {
                return Ok(reply);
            }
            let in_pool = async move { reading.reply(true) };
            let reply = self.node.pools.run(PriorityPool::Quick, in_pool).await?;
            Ok(reply.expect("the disk has every piece"))
        };
        tokio::select! {
            biased;
            answer = reading => answer,
            lost = lost => Err(lost),
        }
    }
}

struct Reading {
    scans: Vec<Scan>,
    holders: Holders,
    runner: WorkerId,
    slices: Vec<(SliceId, Epoch)>,
    /// For each scan, one of each slice.
    views: Vec<Vec<TableView>>,
    max_rows: usize,
}

impl Reading {
    /// Gives `None` if the disk is needed and may not be read.
    fn reply(&self, may_read_disk: bool) -> Result<Option<Scanned>, Failure> {
        let Reading { ref scans, ref holders, max_rows, .. } = *self;
        let workers = holders.workers();
        let tests = MAX_TESTS * workers.len();
        let mut allowance = Allowance { rows: max_rows, tests, may_read_disk };
        let (mut scanned, mut bytes) = (Vec::with_capacity(self.views.len()), 0);
        let too_many = || Ok(Some(Scanned::TooMany(self.runner, self.slices.clone())));
        for (Scan { projection, filter, indexed, .. }, views) in scans.iter().zip(&self.views) {
            let few = TableView::read_few(views, projection, filter, indexed, &mut allowance);
            let failed = |(nth, error): (usize, _)| holders.scan_failed(self.slices[nth].0, error);
            let (rows, columns) = match few.map_err(failed)? {
                Few::Found { rows, columns } => (rows, columns),
                Few::TooMany => return too_many(),
                Few::Cold => return Ok(None),
            };
            bytes += columns.iter().map(|column| held_bytes(column)).sum::<usize>();
            if bytes > max_rows.saturating_mul(BYTES_PER_ROW) {
                return too_many();
            }
            scanned.push(ScannedRows::encode(rows, &columns));
        }
        Ok(Some(Scanned::Rows(workers.iter().map(|it| it.id()).collect(), scanned)))
    }
}
