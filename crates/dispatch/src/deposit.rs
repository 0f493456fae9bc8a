//! Rows that the gateway keeps for workers to read, because they could not be computed again.
//!
//! A lost task is replaced by running it again, which is wrong if some readers have used rows that
//! the second run would not give. Keeping such rows on two workers would not do either, since both
//! may restart before a long statement ends. The gateway is the one node that a statement cannot
//! outlive, so a statement that keeps losing workers *deposits* them there. What its disk refuses
//! stays in memory, as far as that has room.

use std::collections::HashMap;
use std::io::Write;
use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use datafusion_common::{Result, internal_datafusion_err};
use datafusion_execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use futures::TryStreamExt;
use parking_lot::Mutex;
use understudy_values::held_bytes;

use crate::batches::{Batches, compact};
use crate::spill::{Spill, Spills};
use crate::transport::encode_batches;

/// Pages are the unit in which rows are shared out between tasks, so they are small.
const PAGE_BYTES: usize = 64 << 10;
const MAX_PAGE_ROWS: usize = 8 << 10;

/// A temporary file of pages, each of which can be read alone and any number of times.
pub struct Deposit {
    pub number: u64,
    pub rows: usize,
    file: Spill,
    pages: Vec<Page>,
    _memory: MemoryReservation,
}

enum Page {
    InFile(Range<u64>),
    InMemory(Bytes),
}

/// Those of one gateway, for as long as their queries hold them.
#[derive(Default)]
pub struct Deposits(Mutex<HashMap<u64, Weak<Deposit>>>);

impl Deposits {
    /// Takes all of `batches`. The `number` is random, so a restarted gateway cannot mistake it.
    pub async fn keep(
        &self,
        number: u64,
        spills: &Spills,
        pool: &Arc<dyn MemoryPool>,
        mut batches: Batches,
    ) -> Result<Arc<Deposit>> {
        let memory = MemoryConsumer::new("Deposit").with_can_spill(true).register(pool);
        let (mut file, mut pages, mut rows) = (spills.create(), Vec::new(), 0);
        let (mut page, mut page_rows, mut page_bytes) = (Vec::new(), 0, 0);
        loop {
            let batch = batches.try_next().await?;
            if let Some(batch) = batch.as_ref().filter(|batch| batch.num_rows() > 0) {
                page_rows += batch.num_rows();
                page_bytes += batch.columns().iter().map(|it| held_bytes(it)).sum::<usize>();
                page.push(compact(batch)?);
            }
            let is_full = page_bytes >= PAGE_BYTES || page_rows >= MAX_PAGE_ROWS;
            if is_full || (batch.is_none() && page_rows > 0) {
                let encoded = encode_batches(&std::mem::take(&mut page))?;
                let start = file.end();
                pages.push(match file.write_all(&encoded) {
                    Ok(()) => Page::InFile(start..file.end()),
                    Err(_) if memory.try_grow(encoded.len()).is_ok() => {
                        Page::InMemory(Bytes::copy_from_slice(&encoded))
                    }
                    Err(refusal) => return Err(refusal.into()),
                });
                (rows, page_rows, page_bytes) = (rows + page_rows, 0, 0);
            }
            if batch.is_none() {
                break;
            }
        }
        let deposit = Arc::new(Deposit { number, rows, file, pages, _memory: memory });
        let mut kept = self.0.lock();
        kept.retain(|_, other| other.strong_count() > 0);
        kept.insert(number, Arc::downgrade(&deposit));
        Ok(deposit)
    }

    pub fn get(&self, number: u64) -> Option<Arc<Deposit>> {
        self.0.lock().get(&number)?.upgrade()
    }
}

impl Deposit {
    pub fn pages(&self) -> usize {
        self.pages.len()
    }

    /// An Arrow stream.
    pub fn page(&self, page: usize) -> Result<Bytes> {
        match self.pages.get(page) {
            Some(Page::InFile(range)) => self.file.read(range.clone()),
            Some(Page::InMemory(bytes)) => Ok(bytes.clone()),
            None => Err(internal_datafusion_err!("a deposit has no page {page}")),
        }
    }
}
