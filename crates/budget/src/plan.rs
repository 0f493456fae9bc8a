//! How a node's memory is divided.
//!
//! A *guaranteed* share is taken without asking whether there is room, so those of a node must fit
//! all at once. A *borrowed* share is only a ceiling. Each fits beside the guaranteed ones, but not
//! beside all the others, and when the node fills they give way in this order:
//!
//! 1. Statements, since one may hold only [a part of what is free](crate::MemoryLimit).
//! 2. A worker's cache, which [shrinks](cache_bytes_beside) as the rest passes half of the node.
//! 3. Transactions and tables, which are refused only at their own ceilings.
//!
//! An operator's buffers are parts of the memory for queries, and are sized where they are used.

/// A fraction of some memory.
#[derive(Clone, Copy, Debug)]
pub struct Share(usize, usize);

impl Share {
    pub fn of(self, bytes: usize) -> usize {
        bytes * self.0 / self.1
    }
}

/// Shares of `worker_memory`.
pub mod worker {
    use super::Share;

    /// Guaranteed: threads, connections and the allocator's partly used pages, as measured.
    pub const PROCESS_BYTES: usize = 40 << 20;
    /// Guaranteed: what the cache of decoded columns keeps, however full the worker is.
    pub const LEAST_CACHE: Share = Share(1, 16);
    /// Guaranteed: rows that have not been flushed. They can pass it while a flush lags.
    pub const RECENT_ROWS: Share = Share(1, 10);
    /// Guaranteed: the rows of large writes by key that are in progress.
    pub const WRITES: Share = Share(1, 32);

    /// Borrowed: the whole cache, together with the process.
    pub const CACHE: Share = Share(1, 2);
    /// Borrowed, but for its [caches](super::queries): what operators hold before they spill.
    pub const QUERIES: Share = Share(2, 5);
    /// Borrowed: the undo journals of open transactions.
    pub const JOURNALS: Share = Share(1, 2);
    /// Borrowed: locks.
    pub const LOCKS: Share = Share(1, 3);
    /// Borrowed: the summaries of segments.
    pub const SUMMARIES: Share = Share(1, 3);
    /// Borrowed: the tables that have been replaced and are kept for `AS OF`, but for their
    /// summaries.
    pub const FORMER_TABLES: Share = Share(1, 6);
}

/// Shares of `gateway_memory`.
pub mod gateway {
    use super::Share;

    /// Guaranteed: each of the three caches, of statements, shapes and plans.
    pub const STATEMENT_CACHE: Share = Share(1, 24);

    /// Borrowed: what operators hold before they spill.
    pub const QUERIES: Share = Share(3, 4);
    /// Borrowed: what all sessions keep between their statements.
    pub const SESSIONS: Share = Share(1, 3);
    /// What one of them keeps.
    pub const ONE_SESSION: Share = Share(1, 8);
}

/// Guaranteed shares that are measured against a node's memory for queries.
pub mod queries {
    use super::Share;

    /// A worker's cached partial aggregates. Only these are taken out of the memory for queries.
    pub const PARTIAL_AGGREGATES: Share = Share(1, 8);
    /// Cached broadcast rows.
    pub const BROADCASTS: Share = Share(1, 8);
    /// Their hash tables.
    pub const HASH_TABLES: Share = Share(1, 16);
    /// A gateway's copies of small tables.
    pub const SMALL_TABLES: Share = Share(1, 32);
    /// A gateway's distributed plans.
    pub const PLANS: Share = Share(1, 32);
    /// The clients' large messages that a gateway is working on.
    pub const LARGE_MESSAGES: Share = Share(1, 64);
}

/// The size of a worker's cache, while the rest of its heap holds `other_bytes`.
pub fn cache_bytes_beside(worker_bytes: usize, other_bytes: usize) -> usize {
    let room = worker_bytes.saturating_sub(other_bytes).min(worker::CACHE.of(worker_bytes));
    room.saturating_sub(worker::PROCESS_BYTES).max(worker::LEAST_CACHE.of(worker_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sum(shares: &[Share], bytes: usize) -> usize {
        shares.iter().map(|share| share.of(bytes)).sum()
    }

    #[test]
    fn what_is_guaranteed_fits_a_worker_beside_any_one_borrower() {
        use {queries::*, worker::*};
        for bytes in [256 << 20, 4 << 30, 1 << 40] {
            let for_queries = QUERIES.of(bytes);
            let guaranteed = PROCESS_BYTES
                + sum(&[LEAST_CACHE, RECENT_ROWS, WRITES], bytes)
                + sum(&[PARTIAL_AGGREGATES, BROADCASTS, HASH_TABLES], for_queries);
            let cache = cache_bytes_beside(bytes, 0) - LEAST_CACHE.of(bytes);
            let others =
                [QUERIES, JOURNALS, LOCKS, SUMMARIES, FORMER_TABLES].map(|share| share.of(bytes));
            for borrowed in others.into_iter().chain([cache]) {
                assert!(guaranteed + borrowed <= bytes, "{guaranteed} + {borrowed} of {bytes}");
            }
        }
    }

    #[test]
    fn what_is_guaranteed_fits_a_gateway_beside_its_sessions() {
        use {gateway::*, queries::*};
        let bytes = 1 << 30;
        let caches = [BROADCASTS, HASH_TABLES, SMALL_TABLES, PLANS, LARGE_MESSAGES];
        let guaranteed = 3 * STATEMENT_CACHE.of(bytes) + sum(&caches, QUERIES.of(bytes));
        assert!(guaranteed + SESSIONS.of(bytes) <= bytes / 3 * 2, "a third is left for statements");
    }

    #[test]
    fn the_cache_gives_back_only_what_would_overfill_the_worker() {
        let beside = |mebibytes: usize| cache_bytes_beside(1024 << 20, mebibytes << 20) >> 20;
        assert_eq!([0, 512, 700, 920, 2000].map(beside), [472, 472, 284, 64, 64]);
    }
}
