//! Counters, from which gateways lease the values of sequences.
//!
//! A counter belongs to an entry of the catalog, which is its *origin*, and counts the numbers
//! leased since that entry last changed. A lease is one addition to the count. It conflicts with
//! nothing, and no other gateway hears of it. If it is logged twice, some numbers are never used.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use understudy_formats::Encoded;
use understudy_placement::Timestamp;

use crate::catalog::Catalog;

/// A counter, as a lease found it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counter {
    /// The value of its catalog entry. An entry must never return to an earlier value.
    pub origin: Encoded,
    /// How many numbers had been leased from this origin, and so the first of the new lease.
    pub leased: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Counters(BTreeMap<String, Counter>);

impl Counters {
    /// `None` if there is no such counter.
    pub fn lease(&mut self, catalog: &Catalog, key: String, count: u32) -> Option<Counter> {
        if let Some(entry) = catalog.latest().get(&key)
            && self.0.get(&key).is_none_or(|counter| counter.origin != entry.value)
        {
            self.0.insert(key.clone(), Counter { origin: entry.value.clone(), leased: 0 });
        }
        let counter = self.0.get_mut(&key)?;
        let before = counter.clone();
        counter.leased += u64::from(count);
        Some(before)
    }

    /// How much has been leased from this origin, if it is the counter's latest.
    pub fn leased(&self, key: &str, origin: &Encoded) -> u64 {
        self.0.get(key).filter(|it| it.origin == *origin).map_or(0, |it| it.leased)
    }

    pub fn keys(&self) -> impl Iterator<Item = &String> {
        self.0.keys()
    }

    /// A counter is kept while any snapshot can see its entry, since a backup may yet ask for it.
    pub fn forget_before(&mut self, catalog: &Catalog, horizon: Timestamp) {
        self.0.retain(|key, _| {
            catalog.latest().get(key).is_some()
                || catalog.check([key].into_iter(), horizon, Timestamp(u64::MAX)).is_err()
        });
    }
}
