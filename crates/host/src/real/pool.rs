//! A bound on the connections of callers who have yet to prove who they are.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

/// A flood of connections must not become a flood of log lines.
const MIN_WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// A bounded set of connections that always has room for one more. Clones share it.
#[derive(Clone)]
pub struct ConnectionPool(Arc<Mutex<Members>>);

/// An address, and a [kind](Slot::set_kind) of connection.
type Group = (IpAddr, u8);

struct Members {
    description: &'static str,
    capacity: usize,
    count: usize,
    /// Each group's connections, by order of arrival. Dropping a sender evicts its connection.
    by_group: BTreeMap<Group, BTreeMap<u64, oneshot::Sender<()>>>,
    arrivals: u64,
    last_warning: Option<Instant>,
}

/// One connection's membership of a [`ConnectionPool`], which ends when this is dropped.
pub struct Slot {
    pool: ConnectionPool,
    group: Group,
    number: u64,
    eviction: oneshot::Receiver<()>,
}

impl ConnectionPool {
    /// The `description` completes "too many connections" in the log.
    pub fn new(description: &'static str, capacity: usize) -> ConnectionPool {
        assert!(capacity > 0, "a pool must have room for a newcomer");
        let by_group = BTreeMap::new();
        let members =
            Members { description, capacity, count: 0, by_group, arrivals: 0, last_warning: None };
        ConnectionPool(Arc::new(Mutex::new(members)))
    }

    /// If the pool is full, this evicts the oldest connection of the group that has most.
    pub fn enter(&self, address: IpAddr) -> Slot {
        let mut members = self.0.lock();
        while members.count >= members.capacity {
            members.evict_one();
        }
        let ((sender, eviction), number) = (oneshot::channel(), members.arrivals);
        let group = (address, 0);
        members.by_group.entry(group).or_default().insert(number, sender);
        members.arrivals += 1;
        members.count += 1;
        Slot { pool: self.clone(), group, number, eviction }
    }

    /// It takes effect when the next connection enters.
    pub(super) fn resize(&self, capacity: usize) {
        self.0.lock().capacity = capacity.max(1);
    }

    /// For a process that has run out of file descriptors.
    pub fn evict_half(&self) {
        let mut members = self.0.lock();
        (0..members.count.div_ceil(2)).for_each(|_| members.evict_one());
    }
}

impl Members {
    fn evict_one(&mut self) {
        let oldest = self.by_group.iter().filter_map(|(&group, connections)| {
            Some((connections.len(), Reverse(*connections.first_key_value()?.0), group))
        });
        let Some((_, Reverse(number), group @ (address, _))) = oldest.max() else { return };
        self.remove(group, number);
        if self.last_warning.is_none_or(|last| last.elapsed() >= MIN_WARNING_INTERVAL) {
            self.last_warning = Some(Instant::now());
            tracing::warn!(most_from = %address, "closing some of too many connections \
                {}", self.description);
        }
    }

    fn remove(&mut self, group: Group, number: u64) -> Option<oneshot::Sender<()>> {
        let connections = self.by_group.get_mut(&group)?;
        let sender = connections.remove(&number)?;
        self.count -= 1;
        if connections.is_empty() {
            self.by_group.remove(&group);
        }
        Some(sender)
    }
}

impl Slot {
    /// From now on it is counted only with its address's connections of this kind, so that a flood
    /// of another kind does not evict it. Each begins as kind 0.
    pub fn set_kind(&mut self, kind: u8) {
        let mut members = self.pool.0.lock();
        if let Some(sender) = members.remove(self.group, self.number) {
            self.group.1 = kind;
            members.by_group.entry(self.group).or_default().insert(self.number, sender);
            members.count += 1;
        }
    }

    /// Ends when the connection must close to make way for another.
    pub async fn evicted(&mut self) {
        _ = (&mut self.eviction).await;
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.pool.0.lock().remove(self.group, self.number);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_flood_from_one_address_evicts_only_its_own_oldest() {
        let pool = ConnectionPool::new("in a test", 4);
        let mut bystander = pool.enter([10, 0, 0, 1].into());
        let mut flood: Vec<_> = (0..10).map(|_| pool.enter([10, 0, 0, 2].into())).collect();
        let is_evicted = |slot: &mut Slot| slot.evicted().now_or_never().is_some();
        assert!(!is_evicted(&mut bystander));
        assert_eq!(
            Vec::from_iter(flood.iter_mut().map(is_evicted)),
            [&[true; 7][..], &[false; 3]].concat()
        );
        drop((bystander, flood));
        assert_eq!(pool.0.lock().count, 0);
    }
}
