//! Where pages wait for their readers: in memory while they are few, and then in files.

use std::io::Write;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use datafusion_common::Result;
use datafusion_execution::memory_pool::{MemoryConsumer, MemoryReservation};

use crate::node::Node;
use crate::spill::{Spill, Spills};

/// A file goes once all its pages have, so a long exchange keeps only what is unread.
const FILE_BYTES: u64 = 32 << 20;

pub(super) struct Shelf {
    reservation: Arc<MemoryReservation>,
    max_bytes_in_memory: usize,
    spills: Spills,
    /// The file that is being filled.
    file: Option<Spill>,
}

/// A page, whose space is given back when this is dropped.
pub(super) enum Shelved {
    InMemory(Bytes, Option<Arc<MemoryReservation>>),
    InFile(Spill, Range<u64>),
}

impl Shelf {
    pub fn new(node: &Node, max_bytes_in_memory: usize) -> Shelf {
        let pool = &node.runtime().memory_pool;
        Shelf {
            reservation: MemoryConsumer::new("Exchange").with_can_spill(true).register(pool).into(),
            max_bytes_in_memory,
            spills: node.spills.clone(),
            file: None,
        }
    }

    pub fn put(&mut self, page: Bytes) -> Result<Shelved> {
        let fits = self.reservation.size() + page.len() <= self.max_bytes_in_memory;
        if fits && self.reservation.try_grow(page.len()).is_ok() {
            return Ok(Shelved::InMemory(page, Some(self.reservation.clone())));
        }
        self.file.take_if(|file| file.end() >= FILE_BYTES);
        let file = self.file.get_or_insert_with(|| self.spills.create());
        let start = file.end();
        file.write_all(&page)?;
        Ok(Shelved::InFile(file.clone(), start..file.end()))
    }
}

impl Shelved {
    pub fn read(&self) -> Result<Bytes> {
        match self {
            Shelved::InMemory(page, _) => Ok(page.clone()),
            Shelved::InFile(file, range) => file.read(range.clone()),
        }
    }
}

impl Drop for Shelved {
    fn drop(&mut self) {
        if let Shelved::InMemory(page, Some(reservation)) = self {
            reservation.shrink(page.len());
        }
    }
}
