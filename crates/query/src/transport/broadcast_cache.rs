//! The workers' cache of broadcast rows, which lets a gateway send a small table once and not with
//! every query.
//!
//! The cache is content-addressed: an entry is named by a hash of its bytes, so it can never be
//! stale. A task lists the hashes that it needs, and a worker that lacks one refuses the task. Its
//! sender, which is the gateway or an intermediate aggregator, then sends the rows and tries again.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::buffer::Buffer;
use datafusion::arrow::ipc::reader::StreamDecoder;
use datafusion::common::Result;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;
use understudy_placement::WorkerId;
use xxhash_rust::xxh3::xxh3_128;

use super::{Peers, Request};
use crate::failure::Failure;

/// A cached broadcast is kept for this long whatever the budget, so that the task for which it came
/// finds it.
const GRACE: Duration = Duration::from_secs(5);

/// A probe waits behind a cached broadcast on its connection, so each must get enough of the
/// network to pass quickly.
const SENT_AT_ONCE: usize = 2;

pub(crate) type BroadcastHash = u128;

#[derive(Debug)]
pub(crate) struct CachedBroadcast {
    pub name: BroadcastHash,
    encoded: Bytes,
    decoded: OnceLock<Vec<RecordBatch>>,
}

impl CachedBroadcast {
    pub fn new(encoded: Bytes) -> Arc<CachedBroadcast> {
        Arc::new(CachedBroadcast { name: xxh3_128(&encoded), encoded, decoded: OnceLock::new() })
    }

    pub fn encoded(&self) -> &Bytes {
        &self.encoded
    }

    /// They share the broadcast's bytes.
    pub fn batches(&self) -> Result<Vec<RecordBatch>> {
        if let Some(batches) = self.decoded.get() {
            return Ok(batches.clone());
        }
        let (mut decoder, mut rest) = (StreamDecoder::new(), Buffer::from(self.encoded.clone()));
        let batches = std::iter::from_fn(|| decoder.decode(&mut rest).transpose())
            .collect::<Result<_, _>>()?;
        Ok(self.decoded.get_or_init(|| batches).clone())
    }
}

/// The broadcasts that one node has received, and a limit on how many it sends at once.
pub(crate) struct BroadcastCache {
    budget_bytes: usize,
    cached: Mutex<HashMap<BroadcastHash, (Arc<CachedBroadcast>, Instant)>>,
    turns: Semaphore,
}

impl BroadcastCache {
    pub fn new(budget_bytes: usize) -> BroadcastCache {
        BroadcastCache {
            budget_bytes,
            cached: Mutex::default(),
            turns: Semaphore::new(SENT_AT_ONCE),
        }
    }

    pub fn get(&self, name: BroadcastHash) -> Result<Arc<CachedBroadcast>, Failure> {
        let mut cached = self.cached.lock();
        let (broadcast, used) = cached.get_mut(&name).ok_or(Failure::BroadcastMissing)?;
        *used = Instant::now();
        Ok(broadcast.clone())
    }

    pub fn get_all(&self, names: &[BroadcastHash]) -> Result<Vec<Arc<CachedBroadcast>>, Failure> {
        names.iter().map(|&name| self.get(name)).collect()
    }

    pub fn insert(&self, broadcast: Arc<CachedBroadcast>) {
        let mut cached = self.cached.lock();
        cached.insert(broadcast.name, (broadcast, Instant::now()));
        let mut by_use: Vec<_> = cached
            .iter()
            .map(|(name, (broadcast, used))| (*used, *name, broadcast.encoded.len()))
            .collect();
        by_use.sort_unstable();
        let mut bytes: usize = by_use.iter().map(|(_, _, bytes)| bytes).sum();
        for (used, name, size) in by_use {
            if bytes > self.budget_bytes && used.elapsed() > GRACE {
                cached.remove(&name);
                bytes -= size;
            }
        }
    }

    pub async fn send_missing(
        &self,
        peers: &Arc<Peers>,
        worker: WorkerId,
        broadcasts: &[Arc<CachedBroadcast>],
    ) -> Result<(), Failure> {
        for broadcast in broadcasts {
            let _turn = self.turns.acquire().await;
            // Another query may have sent it while this one waited.
            match peers.call(worker, &Request::HasBroadcast(broadcast.name)).await {
                Err(Failure::BroadcastMissing) => {
                    peers.call(worker, &Request::CacheBroadcast(broadcast.encoded.clone())).await?
                }
                answer => answer?,
            };
        }
        Ok(())
    }
}
