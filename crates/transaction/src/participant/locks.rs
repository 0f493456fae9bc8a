//! One slice's lock table.
//!
//! Waiters are logged along with holders, so a queue keeps its order through a failover, and handing a hot row
//! to the next in line takes no entry of its own: whoever stands first in a key's queue holds the key.
//!
//! Invariant: each queue is in the order of its claims' turns.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use understudy_placement::TransactionId;
use understudy_rows::{Filter, Key, Row, TableId, TableShape};

use crate::protocol::{Blocker, LockMode, Range, RequestNumber, Turn, is_narrow};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Locks {
    queues: BTreeMap<TableId, BTreeMap<Key, VecDeque<Claim>>>,
    ranges: BTreeMap<TableId, BTreeMap<(TransactionId, RequestNumber), Range>>,
    /// Each transaction's claims, by call.
    calls: BTreeMap<TransactionId, BTreeMap<RequestNumber, (TableId, Vec<Key>)>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Claim {
    turn: Turn,
    transaction: TransactionId,
}

/// Where a transaction stands in a key's queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Holding,
    Waiting { holder: TransactionId },
    Absent { holder: Option<TransactionId> },
}

impl Locks {
    fn queue(&self, table: TableId, key: &Key) -> Option<&VecDeque<Claim>> {
        self.queues.get(&table)?.get(key)
    }

    pub fn place(&self, transaction: TransactionId, table: TableId, key: &Key) -> Place {
        let Some(queue) = self.queue(table, key) else { return Place::Absent { holder: None } };
        let holder = queue[0].transaction;
        match queue.iter().position(|claim| claim.transaction == transaction) {
            Some(0) => Place::Holding,
            Some(_) => Place::Waiting { holder },
            None => Place::Absent { holder: Some(holder) },
        }
    }

    pub fn has_claim(&self, transaction: TransactionId, table: TableId, key: &Key) -> bool {
        !matches!(self.place(transaction, table, key), Place::Absent { .. })
    }

    /// Those before the transaction in a key's queue, nearest first.
    pub fn ahead_of(
        &self,
        transaction: TransactionId,
        table: TableId,
        key: &Key,
    ) -> impl Iterator<Item = TransactionId> {
        let from_the_back = self.queue(table, key).into_iter().flatten().rev().map(|claim| claim.transaction);
        from_the_back.skip_while(move |other| *other != transaction).skip(1)
    }

    /// The latest turn that a call for these keys would have to queue behind, if it is later than the call's.
    pub fn overtaker(
        &self,
        transaction: TransactionId,
        turn: Turn,
        table: TableId,
        keys: &[Key],
    ) -> Option<Turn> {
        let queues = keys.iter().filter_map(|key| self.queue(table, key));
        let joined = queues.filter(|queue| queue.iter().all(|claim| claim.transaction != transaction));
        let last = joined.filter_map(VecDeque::back).map(|claim| (claim.turn, claim.transaction)).max()?;
        (last > (turn, transaction)).then_some(last.0)
    }

    pub fn claim(
        &mut self,
        transaction: TransactionId,
        call: RequestNumber,
        turn: Turn,
        table: TableId,
        mut keys: Vec<Key>,
    ) {
        let queues = self.queues.entry(table).or_default();
        keys.retain(|key| {
            let queue = queues.entry(key.clone()).or_default();
            let new = queue.iter().all(|claim| claim.transaction != transaction);
            if new {
                queue.push_back(Claim { turn, transaction });
            }
            new
        });
        if !keys.is_empty() {
            self.calls.entry(transaction).or_default().insert(call, (table, keys));
        }
    }

    /// The keys that other transactions hold, each with its holder.
    pub fn held_by_others(
        &self,
        transaction: TransactionId,
        table: TableId,
    ) -> impl Iterator<Item = (&Key, TransactionId)> {
        let held =
            self.queues.get(&table).into_iter().flatten().map(|(key, queue)| (key, queue[0].transaction));
        held.filter(move |(_, holder)| *holder != transaction)
    }

    /// Sets a range, or makes it firm, or a barrier again.
    pub fn set_range(&mut self, transaction: TransactionId, table: TableId, range: Range) {
        self.ranges.entry(table).or_default().insert((transaction, range.call), range);
    }

    pub fn range(&self, transaction: TransactionId, table: TableId, call: RequestNumber) -> Option<&Range> {
        self.ranges.get(&table)?.get(&(transaction, call))
    }

    fn ranges_on(&self, table: TableId) -> impl Iterator<Item = (TransactionId, &Range)> {
        self.ranges.get(&table).into_iter().flatten().map(|((owner, _), range)| (*owner, range))
    }

    pub fn has_exclusive_range(&self, transaction: TransactionId, table: TableId) -> bool {
        self.ranges_on(table)
            .any(|(owner, range)| owner == transaction && range.firm && range.mode == LockMode::Exclusive)
    }

    /// The other transactions' ranges that one born at `birth` must keep out of.
    pub fn obstacles(
        &self,
        transaction: TransactionId,
        birth: Turn,
        table: TableId,
    ) -> impl Iterator<Item = (Blocker, &Range)> {
        let binding =
            move |(owner, range): &(_, &Range)| *owner != transaction && (range.firm || range.turn < birth);
        let ranges = self.ranges_on(table).filter(binding);
        ranges.map(|(owner, range)| (Blocker { transaction: owner, barrier: !range.firm }, range))
    }

    /// The obstacles whose modes and filters clash with `wanted`.
    fn clashing(
        &self,
        transaction: TransactionId,
        birth: Turn,
        table: TableId,
        wanted: &Range,
    ) -> impl Iterator<Item = (Blocker, &Range)> {
        self.obstacles(transaction, birth, table).filter(|(_, held)| {
            held.mode.max(wanted.mode) == LockMode::Exclusive && held.filter.may_overlap(&wanted.filter)
        })
    }

    /// The owners of the obstacles that cannot be held together with `wanted`, whatever rows there are.
    pub fn rivals(&self, caller: (TransactionId, Turn), table: &TableShape, wanted: &Range) -> Vec<Blocker> {
        let clashing = self.clashing(caller.0, caller.1, table.id, wanted);
        let certain = clashing.filter(|(_, held)| !meet_only_in_rows(table, &held.filter, &wanted.filter));
        certain.map(|(blocker, _)| blocker).collect()
    }

    /// The owners of those that can unless a row lies in both, each with the filter that such a row would pass.
    pub fn possible_rivals(
        &self,
        caller: (TransactionId, Turn),
        table: &TableShape,
        wanted: &Range,
    ) -> Vec<(Blocker, Filter)> {
        let clashing = self.clashing(caller.0, caller.1, table.id, wanted);
        let possible = clashing.filter(|(_, held)| meet_only_in_rows(table, &held.filter, &wanted.filter));
        let both = |held: &Range| Filter {
            conditions: [&held.filter.conditions[..], &wanted.filter.conditions].concat(),
        };
        possible.map(|(blocker, held)| (blocker, both(held))).collect()
    }

    /// Gives back what one call took, or with `None`, all that the transaction has.
    pub fn release(&mut self, transaction: TransactionId, call: Option<RequestNumber>) {
        let released = |number: &RequestNumber| call.is_none_or(|call| call == *number);
        self.ranges.retain(|_, ranges| {
            ranges.retain(|(owner, number), _| *owner != transaction || !released(number));
            !ranges.is_empty()
        });
        let Some(mut calls) = self.calls.remove(&transaction) else { return };
        for (_, (table, keys)) in calls.extract_if(.., |number, _| released(number)) {
            let queues = self.queues.get_mut(&table).expect("a claim is in its table's queues");
            for key in &keys {
                let queue = queues.get_mut(key).expect("a claim is in its key's queue");
                queue.retain(|claim| claim.transaction != transaction);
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

/// Whether a key lies in a range. A key with no row does only if any row with that key would. Otherwise it is
/// the row, when it is written, that has to keep out: so today's sales never wait for a lock on yesterday's.
pub fn covers(filter: &Filter, table: &TableShape, key: &Key, row: Option<&Row>) -> bool {
    match row {
        Some(row) => filter.passes(table, row),
        None => tests_only_key(filter, table) && filter.may_pass_key(table, key),
    }
}

/// A range that names a few rows, such as a receipt's, meets a wide one as keys do. Every write must keep out of
/// others' ranges, so if no row lies in both now, none will: today's receipt need not wait for a lock on last week.
fn meet_only_in_rows(table: &TableShape, one: &Filter, other: &Filter) -> bool {
    match (is_narrow(one, table), is_narrow(other, table)) {
        (true, false) => !tests_only_key(other, table),
        (false, true) => !tests_only_key(one, table),
        (true, true) | (false, false) => false,
    }
}

fn tests_only_key(filter: &Filter, table: &TableShape) -> bool {
    let in_key = |column| table.position_of(column).is_some_and(|position| table.key.contains(&position));
    filter.conditions.iter().all(|condition| in_key(condition.column))
}

#[cfg(test)]
mod tests {
    use understudy_placement::{GatewayId, Incarnation};
    use understudy_rows::{Column, ColumnId, ColumnType, Value};

    use super::*;

    const TABLE: TableId = TableId(1);
    const CALL: RequestNumber = RequestNumber(1);

    fn id(sequence: u64) -> TransactionId {
        TransactionId { gateway: GatewayId(0), incarnation: Incarnation(1), sequence }
    }

    #[test]
    fn a_key_passes_down_its_queue_in_turn() {
        let (mut locks, key) = (Locks::default(), vec![Value::Integer(7)]);
        let keys = || vec![key.clone(), key.clone()];
        for n in 1..=3 {
            assert_eq!(locks.overtaker(id(n), Turn(10 * n), TABLE, &keys()), None);
            locks.claim(id(n), CALL, Turn(10 * n), TABLE, keys());
        }
        assert_eq!(locks.overtaker(id(4), Turn(25), TABLE, &keys()), Some(Turn(30)));
        assert_eq!(locks.overtaker(id(1), Turn(25), TABLE, &keys()), None, "it holds the key already");
        assert_eq!(locks.place(id(3), TABLE, &key), Place::Waiting { holder: id(1) });
        assert!(locks.ahead_of(id(3), TABLE, &key).eq([id(2), id(1)]));

        locks.release(id(1), Some(RequestNumber(2)));
        assert_eq!(locks.place(id(1), TABLE, &key), Place::Holding);
        locks.release(id(1), None);
        assert_eq!(locks.place(id(2), TABLE, &key), Place::Holding);
        locks.release(id(3), Some(CALL));
        locks.release(id(2), None);
        assert!(locks.queues.is_empty() && locks.calls.is_empty());
    }

    #[test]
    fn a_barrier_stops_only_newcomers() {
        let range = |mode, firm| Range { call: CALL, turn: Turn(10), filter: Filter::default(), mode, firm };
        let mut locks = Locks::default();
        let column = Column { id: ColumnId(0), column_type: ColumnType::Int64, missing: Value::Null };
        let table = TableShape {
            id: TABLE,
            columns: vec![column],
            key: vec![0],
            distribution: vec![0],
            order: vec![0],
        };
        let rivals =
            |locks: &Locks, birth, mode| locks.rivals((id(2), Turn(birth)), &table, &range(mode, true)).len();
        locks.set_range(id(1), TABLE, range(LockMode::Shared, false));
        assert_eq!(rivals(&locks, 9, LockMode::Exclusive), 0);
        assert_eq!(rivals(&locks, 11, LockMode::Exclusive), 1);
        locks.set_range(id(1), TABLE, range(LockMode::Shared, true));
        assert_eq!(rivals(&locks, 9, LockMode::Exclusive), 1);
        assert_eq!(rivals(&locks, 11, LockMode::Shared), 0);
    }
}
