//! Rows that the gateway keeps for workers to read, because they could not be computed again.
//!
//! A lost task is replaced by running it again, which is wrong if some readers have used rows that
//! the second run would not give. Keeping such rows on two workers would not do either, since both
//! may restart before a long statement ends. The gateway is the one node that a statement cannot
//! outlive, so a statement that keeps losing workers *deposits* them there.

use std::collections::HashMap;
use std::io::Write;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use datafusion::common::{Result, internal_datafusion_err};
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
pub(crate) struct Deposit {
    pub number: u64,
    pub rows: usize,
    file: Spill,
    /// Where each page begins, and where the last ends.
    offsets: Vec<u64>,
}

/// Those of one gateway, for as long as their queries hold them.
#[derive(Default)]
pub(crate) struct Deposits(Mutex<HashMap<u64, Weak<Deposit>>>);

impl Deposits {
    /// Takes all of `batches`. The `number` is random, so a restarted gateway cannot mistake it.
    pub async fn keep(
        &self,
        number: u64,
        spills: &Spills,
        mut batches: Batches,
    ) -> Result<Arc<Deposit>> {
        let (mut file, mut offsets, mut rows) = (spills.create(), vec![0], 0);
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
                file.write_all(&encoded)?;
                offsets.push(file.end());
                (rows, page_rows, page_bytes) = (rows + page_rows, 0, 0);
            }
            if batch.is_none() {
                break;
            }
        }
        let deposit = Arc::new(Deposit { number, rows, file, offsets });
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
        self.offsets.len() - 1
    }

    /// An Arrow stream.
    pub fn page(&self, page: usize) -> Result<Bytes> {
        let bounds = self.offsets.get(page..).and_then(<[u64]>::first_chunk);
        let missing = || internal_datafusion_err!("a deposit has no page {page}");
        let &[start, end] = bounds.ok_or_else(missing)?;
        self.file.read(start..end)
    }
}
