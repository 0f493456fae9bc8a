//! Relayed rows that workers keep between queries, so that a wide system sends a small table once and not every time.
//!
//! A parcel is named by a hash of its bytes, so a kept one can never be stale. A task names its parcels, and a worker
//! that lacks one refuses the task. Whoever sent it, the gateway or a delegate, then hands the parcel over.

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

/// A parcel is kept for this long whatever the budget, so that the task for which it came finds it.
const GRACE: Duration = Duration::from_secs(5);

/// A probe waits behind a parcel on its connection, so each must get enough of the network to pass quickly.
const SENT_AT_ONCE: usize = 2;

pub(crate) type ParcelName = u128;

#[derive(Debug)]
pub(crate) struct Parcel {
    pub name: ParcelName,
    encoded: Bytes,
    decoded: OnceLock<Vec<RecordBatch>>,
}

impl Parcel {
    pub fn new(encoded: Bytes) -> Arc<Parcel> {
        Arc::new(Parcel { name: xxh3_128(&encoded), encoded, decoded: OnceLock::new() })
    }

    pub fn encoded(&self) -> &Bytes {
        &self.encoded
    }

    /// They share the parcel's bytes.
    pub fn batches(&self) -> Result<Vec<RecordBatch>> {
        if let Some(batches) = self.decoded.get() {
            return Ok(batches.clone());
        }
        let (mut decoder, mut rest) = (StreamDecoder::new(), Buffer::from(self.encoded.clone()));
        let batches =
            std::iter::from_fn(|| decoder.decode(&mut rest).transpose()).collect::<Result<_, _>>()?;
        Ok(self.decoded.get_or_init(|| batches).clone())
    }
}

/// The parcels that one node has received, and its turns to send others.
pub(crate) struct Parcels {
    budget_bytes: usize,
    kept: Mutex<HashMap<ParcelName, (Arc<Parcel>, Instant)>>,
    turns: Semaphore,
}

impl Parcels {
    pub fn new(budget_bytes: usize) -> Parcels {
        Parcels { budget_bytes, kept: Mutex::default(), turns: Semaphore::new(SENT_AT_ONCE) }
    }

    pub fn get(&self, name: ParcelName) -> Result<Arc<Parcel>, Failure> {
        let mut kept = self.kept.lock();
        let (parcel, used) = kept.get_mut(&name).ok_or(Failure::Lacking)?;
        *used = Instant::now();
        Ok(parcel.clone())
    }

    pub fn keep(&self, parcel: Arc<Parcel>) {
        let mut kept = self.kept.lock();
        kept.insert(parcel.name, (parcel, Instant::now()));
        let mut by_use: Vec<_> =
            kept.iter().map(|(name, (parcel, used))| (*used, *name, parcel.encoded.len())).collect();
        by_use.sort_unstable();
        let mut bytes: usize = by_use.iter().map(|(_, _, bytes)| bytes).sum();
        for (used, name, size) in by_use {
            if bytes > self.budget_bytes && used.elapsed() > GRACE {
                kept.remove(&name);
                bytes -= size;
            }
        }
    }

    pub async fn hand_over(
        &self,
        peers: &Arc<Peers>,
        worker: WorkerId,
        parcels: &[Arc<Parcel>],
    ) -> Result<(), Failure> {
        for parcel in parcels {
            let _turn = self.turns.acquire().await;
            // Another query may have sent it while this one waited.
            match peers.call(worker, &Request::HasParcel(parcel.name)).await {
                Err(Failure::Lacking) => {
                    peers.call(worker, &Request::KeepParcel(parcel.encoded.clone())).await?
                }
                answer => answer?,
            };
        }
        Ok(())
    }
}
