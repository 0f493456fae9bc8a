//! The workers' cache of broadcast rows, which lets a gateway send a small table once and not with
//! every query.
//!
//! The cache is content-addressed: an entry is named by a hash of its bytes, so it can never be
//! stale. A task lists the hashes that it needs, and a worker that lacks one refuses the task. Its
//! sender, which is the gateway or an intermediate aggregator, then [hands it
//! out](super::handout) and tries again.
//!
//! The cache never passes its budget, so it may drop a broadcast before its task has arrived. The
//! sender therefore *pins* it under a handle of its query, until the task has begun.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::{Arc, OnceLock, Weak};

use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::ipc::reader::StreamDecoder;
use bytes::Bytes;
use datafusion_common::Result;
use parking_lot::Mutex;
use tokio::time::Instant;
use understudy_host::miniature::Shortcut;
use xxhash_rust::xxh3::xxh3_128;

use crate::failure::Failure;

pub type BroadcastHash = u128;

#[derive(Debug)]
pub struct CachedBroadcast {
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

/// The broadcasts that one process has received.
pub struct BroadcastCache {
    budget_bytes: usize,
    known: Mutex<HashMap<BroadcastHash, Known>>,
}

struct Known {
    /// It can be found for as long as the cache, a pin or a task holds it.
    broadcast: Weak<CachedBroadcast>,
    kept: Option<Arc<CachedBroadcast>>,
    used: Instant,
}

impl BroadcastCache {
    pub fn new(budget_bytes: usize) -> BroadcastCache {
        BroadcastCache { budget_bytes, known: Mutex::default() }
    }

    pub fn get(&self, name: BroadcastHash) -> Result<Arc<CachedBroadcast>, Failure> {
        let mut all = self.known.lock();
        let known = all.get_mut(&name).ok_or(Failure::BroadcastMissing)?;
        known.used = Instant::now();
        Shortcut::CachedBroadcast.note();
        known.broadcast.upgrade().ok_or(Failure::BroadcastMissing)
    }

    pub fn get_all(&self, names: &[BroadcastHash]) -> Result<Vec<Arc<CachedBroadcast>>, Failure> {
        names.iter().map(|&name| self.get(name)).collect()
    }

    /// Adds one, and then keeps those that were used last, as far as they fit.
    pub fn insert(&self, new: &Arc<CachedBroadcast>) {
        let mut all = self.known.lock();
        let (broadcast, kept) = (Arc::downgrade(new), Some(new.clone()));
        all.insert(new.name, Known { broadcast, kept, used: Instant::now() });
        let (mut by_use, mut room) = (Vec::from_iter(all.values_mut()), self.budget_bytes);
        by_use.sort_unstable_by_key(|known| Reverse(known.used));
        for known in by_use {
            known.kept.take_if(|it| it.encoded.len() > room);
            room -= known.kept.as_ref().map_or(0, |it| it.encoded.len());
        }
        all.retain(|_, known| known.broadcast.strong_count() > 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_leaves_no_more_than_the_budget_and_what_is_still_held() {
        let (cache, numbered) =
            (BroadcastCache::new(3500), |nth: u8| CachedBroadcast::new(vec![nth; 1000].into()));
        let too_large = CachedBroadcast::new(vec![0; 4000].into());
        let name = too_large.name;
        cache.insert(&too_large);
        (0..100).for_each(|nth| cache.insert(&numbered(nth)));
        assert_eq!((0..100).filter(|&nth| cache.get(numbered(nth).name).is_ok()).count(), 3);
        assert!(cache.get(name).is_ok());
        drop(too_large);
        assert!(cache.get(name).is_err());
    }
}
