//! One slice's lock table.
//!
//! Waiters are logged along with holders, so a queue keeps its order through a failover. Whoever
//! stands first in a key's queue holds the key, so passing a hot row to the next transaction needs
//! no log entry of its own.
//!
//! Each queue is sorted by [`LockOrder`], because a call is refused if [`Locks::later_in_queue`]
//! finds a later one. The exception is a transaction that has already added to the row. Those who
//! have not are waiting for it, so it goes ahead of them.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use understudy_placement::TransactionId;
use understudy_rows::{Filter, Key, Row, TableId, TableShape};

use crate::protocol::{Blocker, LockMode, LockOrder, Range, RequestNumber, is_narrow};
use crate::sizes;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Locks {
    queues: BTreeMap<TableId, BTreeMap<Key, VecDeque<QueuedLock>>>,
    ranges: BTreeMap<TableId, BTreeMap<(TransactionId, RequestNumber), Range>>,
    /// The keys for which each transaction is queued, by call.
    calls: BTreeMap<TransactionId, BTreeMap<RequestNumber, (TableId, Vec<Key>)>>,
    /// The memory that each transaction's locks take, and all of them.
    bytes_by_transaction: BTreeMap<TransactionId, u64>,
    bytes: u64,
}

/// An estimate of the memory that locks on these keys take. Each key is kept twice.
pub fn bytes_of_keys(keys: &[Key]) -> u64 {
    const QUEUE_BYTES: usize = 160 + size_of::<QueuedLock>();
    keys.iter().map(|key| QUEUE_BYTES + 2 * sizes::of_values(key)).sum::<usize>() as u64
}

/// The same for a range lock.
pub fn bytes_of_range(range: &Range) -> u64 {
    (2 * size_of::<Range>() + sizes::of_filter(&range.filter)) as u64
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct QueuedLock {
    pub lock_order: LockOrder,
    pub transaction: TransactionId,
    /// It is a turn to send operations, and is compatible with others of its kind.
    pub is_shared: bool,
}

/// Where a transaction stands in a key's queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum QueuePosition {
    Holding,
    Waiting { holder: TransactionId },
    Absent { holder: Option<TransactionId> },
}

impl Locks {
    /// The memory that the transaction's locks take, and that all locks take.
    pub fn bytes(&self, transaction: TransactionId) -> (u64, u64) {
        (self.bytes_by_transaction.get(&transaction).copied().unwrap_or(0), self.bytes)
    }

    fn account(&mut self, transaction: TransactionId, taken: u64, freed: u64) {
        match self.bytes(transaction).0 + taken - freed {
            0 => self.bytes_by_transaction.remove(&transaction),
            bytes => self.bytes_by_transaction.insert(transaction, bytes),
        };
        self.bytes = self.bytes + taken - freed;
    }

    fn queue(&self, table: TableId, key: &Key) -> Option<&VecDeque<QueuedLock>> {
        self.queues.get(&table)?.get(key)
    }

    pub fn queue_position(
        &self,
        transaction: TransactionId,
        table: TableId,
        key: &Key,
    ) -> QueuePosition {
        let Some(queue) = self.queue(table, key) else {
            return QueuePosition::Absent { holder: None };
        };
        let holder = queue[0].transaction;
        match queue.iter().position(|lock| lock.transaction == transaction) {
            Some(0) => QueuePosition::Holding,
            Some(_) => QueuePosition::Waiting { holder },
            None => QueuePosition::Absent { holder: Some(holder) },
        }
    }

    pub fn is_queued(&self, transaction: TransactionId, table: TableId, key: &Key) -> bool {
        !matches!(self.queue_position(transaction, table, key), QueuePosition::Absent { .. })
    }

    pub fn has_queues(&self, table: TableId) -> bool {
        self.queues.contains_key(&table)
    }

    /// Whether no other transaction is in the key's queue.
    pub fn is_alone(&self, transaction: TransactionId, table: TableId, key: &Key) -> bool {
        self.queue(table, key).into_iter().flatten().all(|lock| lock.transaction == transaction)
    }

    /// Those that the transaction has to wait for in a key's queue, or would have to if it joined.
    /// The nearest comes last.
    pub fn ahead_of(
        &self,
        transaction: TransactionId,
        table: TableId,
        key: &Key,
        is_shared: bool,
    ) -> impl Iterator<Item = TransactionId> + use<'_> {
        let queue = self.queue(table, key).into_iter().flatten();
        let ahead = queue.take_while(move |lock| lock.transaction != transaction);
        ahead.filter(move |lock| !(is_shared && lock.is_shared)).map(|lock| lock.transaction)
    }

    /// The latest lock order that a call for these keys would have to queue behind, if it is later
    /// than the call's own.
    pub fn later_in_queue(
        &self,
        transaction: TransactionId,
        lock_order: LockOrder,
        table: TableId,
        keys: &[Key],
    ) -> Option<LockOrder> {
        let queues = keys.iter().filter_map(|key| self.queue(table, key));
        let joined =
            queues.filter(|queue| queue.iter().all(|lock| lock.transaction != transaction));
        let last = joined
            .filter_map(VecDeque::back)
            .map(|lock| (lock.lock_order, lock.transaction))
            .max()?;
        (last > (lock_order, transaction)).then_some(last.0)
    }

    /// `is_adding` tells whether a transaction has a pending addition under a key.
    pub fn enqueue(
        &mut self,
        lock: QueuedLock,
        call: RequestNumber,
        table: TableId,
        mut keys: Vec<Key>,
        is_adding: impl Fn(TransactionId, &Key) -> bool,
    ) {
        keys.retain(|key| {
            let queue = self.queues.entry(table).or_default().entry(key.clone()).or_default();
            if queue.iter().any(|other| other.transaction == lock.transaction) {
                return false;
            }
            let mut place = queue.len();
            if place > 0 && is_adding(lock.transaction, key) {
                place = queue.iter().take_while(|other| is_adding(other.transaction, key)).count();
            }
            queue.insert(place, lock);
            true
        });
        if !keys.is_empty() {
            self.account(lock.transaction, bytes_of_keys(&keys), 0);
            self.calls.entry(lock.transaction).or_default().insert(call, (table, keys));
        }
    }

    /// The keys that other transactions hold, each with its holder.
    pub fn held_by_others(
        &self,
        transaction: TransactionId,
        table: TableId,
    ) -> impl Iterator<Item = (&Key, TransactionId)> {
        let held = self
            .queues
            .get(&table)
            .into_iter()
            .flatten()
            .map(|(key, queue)| (key, queue[0].transaction));
        held.filter(move |(_, holder)| *holder != transaction)
    }

    /// Adds a range, or changes it between a barrier and a lock that blocks all.
    pub fn set_range(&mut self, transaction: TransactionId, table: TableId, range: Range) {
        let bytes = bytes_of_range(&range);
        let before = self.ranges.entry(table).or_default().insert((transaction, range.call), range);
        self.account(transaction, bytes, before.as_ref().map_or(0, bytes_of_range));
    }

    pub fn range(
        &self,
        transaction: TransactionId,
        table: TableId,
        call: RequestNumber,
    ) -> Option<&Range> {
        self.ranges.get(&table)?.get(&(transaction, call))
    }

    fn ranges_on(&self, table: TableId) -> impl Iterator<Item = (TransactionId, &Range)> {
        self.ranges.get(&table).into_iter().flatten().map(|((owner, _), range)| (*owner, range))
    }

    pub fn has_exclusive_range(&self, transaction: TransactionId, table: TableId) -> bool {
        self.ranges_on(table).any(|(owner, range)| {
            owner == transaction && range.blocks_all && range.mode == LockMode::Exclusive
        })
    }

    /// Whether one of the transaction's exclusive ranges includes all that passes `filter`.
    pub fn guards(&self, transaction: TransactionId, table: TableId, filter: &Filter) -> bool {
        self.ranges_on(table).any(|(owner, range)| {
            (owner, range.blocks_all, range.mode) == (transaction, true, LockMode::Exclusive)
                && range.filter.conditions.iter().all(|it| filter.conditions.contains(it))
        })
    }

    /// The other transactions' ranges that a transaction which began at `start_order` must keep out
    /// of.
    pub fn blocking_ranges(
        &self,
        transaction: TransactionId,
        start_order: LockOrder,
        table: TableId,
    ) -> impl Iterator<Item = (Blocker, &Range)> {
        let binding = move |(owner, range): &(_, &Range)| {
            *owner != transaction && (range.blocks_all || range.lock_order < start_order)
        };
        let ranges = self.ranges_on(table).filter(binding);
        ranges.map(|(owner, range)| {
            (Blocker { transaction: owner, barrier: !range.blocks_all }, range)
        })
    }

    /// The blocking ranges whose modes and filters conflict with `wanted`.
    fn clashing(
        &self,
        transaction: TransactionId,
        start_order: LockOrder,
        table: TableId,
        wanted: &Range,
    ) -> impl Iterator<Item = (Blocker, &Range)> {
        self.blocking_ranges(transaction, start_order, table).filter(|(_, held)| {
            held.mode.max(wanted.mode) == LockMode::Exclusive
                && held.filter.may_overlap(&wanted.filter)
        })
    }

    /// The owners of the blocking ranges that conflict with `wanted`, whatever rows there are.
    pub fn conflicts(
        &self,
        caller: (TransactionId, LockOrder),
        table: &TableShape,
        wanted: &Range,
    ) -> Vec<Blocker> {
        let clashing = self.clashing(caller.0, caller.1, table.id, wanted);
        let certain =
            clashing.filter(|(_, held)| !meet_only_in_rows(table, &held.filter, &wanted.filter));
        certain.map(|(blocker, _)| blocker).collect()
    }

    /// The owners of the ranges that conflict with `wanted` only if a row lies in both. Each comes
    /// with the filter that such a row would pass.
    pub fn possible_conflicts(
        &self,
        caller: (TransactionId, LockOrder),
        table: &TableShape,
        wanted: &Range,
    ) -> Vec<(Blocker, Filter)> {
        let clashing = self.clashing(caller.0, caller.1, table.id, wanted);
        let possible =
            clashing.filter(|(_, held)| meet_only_in_rows(table, &held.filter, &wanted.filter));
        let both = |held: &Range| Filter {
            conditions: [&held.filter.conditions[..], &wanted.filter.conditions].concat(),
        };
        possible.map(|(blocker, held)| (blocker, both(held))).collect()
    }

    /// Gives back what one call took, or with `None`, all that the transaction has.
    pub fn release(&mut self, transaction: TransactionId, call: Option<RequestNumber>) {
        let released = |number: &RequestNumber| call.is_none_or(|call| call == *number);
        let mut freed = 0;
        self.ranges.retain(|_, ranges| {
            let gone = ranges
                .extract_if(.., |(owner, number), _| *owner == transaction && released(number));
            freed += gone.map(|(_, range)| bytes_of_range(&range)).sum::<u64>();
            !ranges.is_empty()
        });
        self.account(transaction, 0, freed);
        let Some(mut calls) = self.calls.remove(&transaction) else { return };
        for (_, (table, keys)) in calls.extract_if(.., |number, _| released(number)) {
            self.account(transaction, 0, bytes_of_keys(&keys));
            let queues = self.queues.get_mut(&table).expect("a lock is in its table's queues");
            for key in &keys {
                let queue = queues.get_mut(key).expect("a lock is in its key's queue");
                queue.retain(|lock| lock.transaction != transaction);
                if queue.is_empty() {
                    queues.remove(key);
                }
            }
            if queues.is_empty() {
                self.queues.remove(&table);
            }
        }
        if !calls.is_empty() {
            self.calls.insert(transaction, calls);
        }
    }
}

/// Whether a key lies in a range. A key that has no row does so only if every possible row with
/// that key would. Otherwise the row is tested when it is written. Thus an insert of today's sales
/// never waits for a lock on yesterday's.
pub fn covers(filter: &Filter, table: &TableShape, key: &Key, row: Option<&Row>) -> bool {
    match row {
        Some(row) => filter.passes(table, row),
        None => tests_only_key(filter, table) && filter.may_pass_key(table, key),
    }
}

/// Whether two ranges conflict only if an existing row lies in both. That is so for a narrow range,
/// such as one receipt, and a wide one that tests other columns than the key. Every write must keep
/// out of others' ranges, so if no row lies in both now, none ever will.
fn meet_only_in_rows(table: &TableShape, one: &Filter, other: &Filter) -> bool {
    match (is_narrow(one, table), is_narrow(other, table)) {
        (true, false) => !tests_only_key(other, table),
        (false, true) => !tests_only_key(one, table),
        (true, true) | (false, false) => false,
    }
}

fn tests_only_key(filter: &Filter, table: &TableShape) -> bool {
    let in_key =
        |column| table.position_of(column).is_some_and(|position| table.key.contains(&position));
    filter.conditions.iter().all(|condition| in_key(condition.column))
}

#[cfg(test)]
mod tests {
    use understudy_placement::{GatewayId, Incarnation};
    use understudy_rows::{Column, ColumnId, ColumnType};

    use understudy_rows::Value;

    use super::*;

    const TABLE: TableId = TableId(1);
    const CALL: RequestNumber = RequestNumber(1);

    fn id(sequence: u64) -> TransactionId {
        TransactionId { gateway: GatewayId(0), incarnation: Incarnation(1), sequence }
    }

    #[test]
    fn a_key_passes_down_its_queue_in_order() {
        let (mut locks, key) = (Locks::default(), vec![Value::Integer(7)]);
        let keys = || vec![key.clone(), key.clone()];
        for n in 1..=3 {
            assert_eq!(locks.later_in_queue(id(n), LockOrder(10 * n), TABLE, &keys()), None);
            let lock =
                QueuedLock { transaction: id(n), lock_order: LockOrder(10 * n), is_shared: false };
            locks.enqueue(lock, CALL, TABLE, keys(), |_, _| false);
        }
        assert_eq!(locks.later_in_queue(id(4), LockOrder(25), TABLE, &keys()), Some(LockOrder(30)));
        assert_eq!(
            locks.later_in_queue(id(1), LockOrder(25), TABLE, &keys()),
            None,
            "it holds the key already"
        );
        assert_eq!(
            locks.queue_position(id(3), TABLE, &key),
            QueuePosition::Waiting { holder: id(1) }
        );
        assert!(locks.ahead_of(id(3), TABLE, &key, false).eq([id(1), id(2)]));

        locks.release(id(1), Some(RequestNumber(2)));
        assert_eq!(locks.queue_position(id(1), TABLE, &key), QueuePosition::Holding);
        locks.release(id(1), None);
        assert_eq!(locks.queue_position(id(2), TABLE, &key), QueuePosition::Holding);
        locks.release(id(3), Some(CALL));
        locks.release(id(2), None);
        assert!(locks.queues.is_empty() && locks.calls.is_empty() && locks.bytes == 0);
    }

    #[test]
    fn a_barrier_stops_only_newcomers() {
        let range = |mode, blocks_all| Range {
            call: CALL,
            lock_order: LockOrder(10),
            filter: Filter::default(),
            mode,
            blocks_all,
        };
        let mut locks = Locks::default();
        let column =
            Column { id: ColumnId(0), column_type: ColumnType::Int64, missing: Value::Null };
        let table = TableShape {
            id: TABLE,
            columns: vec![column],
            key: vec![0],
            distribution: vec![0],
            spread: None,
            as_of: None,
            order: vec![0],
        };
        let conflicts = |locks: &Locks, start_order, mode| {
            locks.conflicts((id(2), LockOrder(start_order)), &table, &range(mode, true)).len()
        };
        locks.set_range(id(1), TABLE, range(LockMode::Shared, false));
        assert_eq!(conflicts(&locks, 9, LockMode::Exclusive), 0);
        assert_eq!(conflicts(&locks, 11, LockMode::Exclusive), 1);
        locks.set_range(id(1), TABLE, range(LockMode::Shared, true));
        assert_eq!(conflicts(&locks, 9, LockMode::Exclusive), 1);
        assert_eq!(conflicts(&locks, 11, LockMode::Shared), 0);
    }
}
