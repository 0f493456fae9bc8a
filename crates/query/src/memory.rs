//! A node's memory for queries, shared so that the large cannot starve the small.
//!
//! Operators that can spill are refused first, which leaves room for joins, which cannot. Joins are refused
//! before the pool is empty, which leaves room for short queries.

use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering};

use datafusion::common::{DataFusionError, Result};
use datafusion::execution::memory_pool::{MemoryLimit, MemoryPool, MemoryReservation, human_readable_size};
use understudy_dialect::{CROWDED_OUT, SqlError, checkpoint};
use understudy_placement::NodeId;

/// Whether an error of 53200 was for a share of the pool that might be had at a quieter time.
pub(crate) fn was_crowded_out(error: &SqlError) -> bool {
    error.message.contains(CROWDED_OUT)
}

#[derive(Debug)]
pub(crate) struct Pool {
    node: NodeId,
    capacity: usize,
    reserved: AtomicUsize,
}

impl Pool {
    pub fn new(node: NodeId, capacity: usize) -> Pool {
        Pool { node, capacity, reserved: AtomicUsize::new(0) }
    }

    /// How full the pool may get by giving this reservation more.
    fn ceiling(&self, reservation: &MemoryReservation, additional: usize) -> usize {
        let size = reservation.size().saturating_add(additional);
        let percent = match reservation.consumer().can_spill() {
            _ if size <= self.capacity / 128 => 100,
            // An operator that has just spilled needs some room to go on at all.
            true if size > self.capacity / 16 => 60,
            _ => 90,
        };
        self.capacity / 100 * percent
    }
}

impl MemoryPool for Pool {
    fn name(&self) -> &str {
        if matches!(self.node, NodeId::Worker(_)) { "worker_memory" } else { "gateway_memory" }
    }

    fn grow(&self, _: &MemoryReservation, additional: usize) {
        self.reserved.fetch_add(additional, Ordering::Relaxed);
    }

    fn shrink(&self, _: &MemoryReservation, released: usize) {
        self.reserved.fetch_sub(released, Ordering::Relaxed);
    }

    fn try_grow(&self, reservation: &MemoryReservation, additional: usize) -> Result<()> {
        // The only call that some operators make to our code for a long time.
        checkpoint()?;
        let ceiling = self.ceiling(reservation, additional);
        let grown = |reserved: usize| {
            reserved.checked_add(additional).filter(|&total| total <= ceiling || additional == 0)
        };
        self.reserved.try_update(Ordering::Relaxed, Ordering::Relaxed, grown).map(drop).map_err(|_| {
            let is_modest = reservation.size().saturating_add(additional) < self.capacity / 2;
            let blame = if is_modest { CROWDED_OUT } else { "and one operator wants most of it" };
            DataFusionError::ResourcesExhausted(format!(
                "{} is out of memory for queries ({self}, {blame}): raise {}",
                self.node,
                self.name()
            ))
        })
    }

    fn reserved(&self) -> usize {
        self.reserved.load(Ordering::Relaxed)
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.capacity)
    }
}

impl fmt::Display for Pool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (reserved, capacity) = (human_readable_size(self.reserved()), human_readable_size(self.capacity));
        write!(formatter, "{reserved} of {capacity} in use")
    }
}
