//! Deciding which [bundles](super::view_bundles) are worth making, from those that queries lack.

use quick_cache::sync::Cache;
use understudy_dispatch::QueryId;

const REMEMBERED: usize = 4096;
const MAX_QUERIES_BETWEEN_TRIES: u64 = 32;

pub(super) struct Demand {
    /// How many queries have lacked each bundle, and the last of them.
    lacked: Cache<u128, (u64, QueryId)>,
    /// The kinds of bundle that have proved too large. A kind is a view and some of its keys.
    too_large: Cache<u128, ()>,
}

impl Demand {
    pub fn new() -> Demand {
        Demand { lacked: Cache::new(REMEMBERED), too_large: Cache::new(REMEMBERED) }
    }

    /// Notes that a query lacks a bundle. The second to do so should make it, and the fourth, the
    /// eighth and so on. So little is spent on one that keeps failing or being evicted.
    pub fn is_due(&self, name: u128, query: QueryId) -> bool {
        let queries = match self.lacked.get(&name) {
            Some((_, last)) if last == query => return false,
            known => known.map_or(0, |(queries, _)| queries) + 1,
        };
        self.lacked.insert(name, (queries, query));
        queries > 1
            && (queries.is_power_of_two() || queries.is_multiple_of(MAX_QUERIES_BETWEEN_TRIES))
    }

    pub fn note_too_large(&self, kind: u128) {
        self.too_large.insert(kind, ());
    }

    pub fn is_too_large(&self, kind: u128) -> bool {
        self.too_large.get(&kind).is_some()
    }
}
