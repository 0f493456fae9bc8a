//! One slice of the model: a row's versions, what is pending on it, and its lock queue.

use std::collections::BTreeMap;

use super::{Escrow, Rule};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Row {
    /// Each with its timestamp, in the order in which they were made.
    versions: Vec<(u8, i8)>,
    /// The pending additions, by transaction.
    amounts: BTreeMap<usize, i8>,
    /// An uncommitted version, and its writer.
    written: Option<(usize, i8)>,
    /// Each with the timestamps at which it committed and was folded.
    late: Vec<(u8, u8, i8)>,
    queue: Vec<Waiter>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Waiter {
    pub transaction: usize,
    pub is_shared: bool,
}

impl Row {
    pub fn new(value: i8) -> Row {
        Row { versions: vec![(0, value)], ..Row::default() }
    }

    fn newest(&self) -> (u8, i8) {
        self.versions[self.versions.len() - 1]
    }

    pub fn is_adding(&self, transaction: usize) -> bool {
        self.amounts.contains_key(&transaction)
    }

    pub fn is_queued(&self, transaction: usize) -> bool {
        self.queue.iter().any(|waiter| waiter.transaction == transaction)
    }

    pub fn is_written_by(&self, transaction: usize) -> bool {
        self.written.is_some_and(|(writer, _)| writer == transaction)
    }

    /// Whether no exclusive lock keeps the transaction from adding.
    pub fn has_turn(&self, transaction: usize) -> bool {
        let mut ahead = self.queue.iter().take_while(|waiter| waiter.transaction != transaction);
        ahead.all(|waiter| waiter.is_shared) || self.is_adding(transaction)
    }

    /// Says whether the addition is admitted. One that is sent twice is applied once.
    pub fn operate(&mut self, model: &Escrow, transaction: usize, amount: i8) -> bool {
        let debits = self.amounts.values().filter(|_| model.keeps(Rule::TestTheWorstCase));
        let lowest = self.newest().1 + debits.chain([&amount]).map(|it| *it.min(&0)).sum::<i8>();
        let is_free = self.has_turn(transaction) || !model.keeps(Rule::AdditionsWaitForLocks);
        if !self.is_adding(transaction) && is_free && self.written.is_none() && lowest >= 0 {
            self.amounts.insert(transaction, amount);
            self.dequeue(transaction);
        }
        self.is_adding(transaction)
    }

    pub fn withdraw(&mut self, transaction: usize) {
        self.amounts.remove(&transaction);
        self.dequeue(transaction);
    }

    pub fn enqueue(&mut self, model: &Escrow, waiter: Waiter) {
        let mut place = self.queue.len();
        if self.is_adding(waiter.transaction) && waiter.is_shared {
            return;
        } else if self.is_adding(waiter.transaction) && model.keeps(Rule::AddersQueueFirst) {
            place = self.queue.iter().take_while(|it| self.is_adding(it.transaction)).count();
        }
        self.queue.insert(place, waiter);
    }

    pub fn dequeue(&mut self, transaction: usize) {
        self.queue.retain(|waiter| waiter.transaction != transaction);
    }

    /// The committed value, if the transaction's exclusive lock can be granted.
    pub fn grant(&self, model: &Escrow, transaction: usize) -> Option<i8> {
        let is_passed = |&adder: &usize| {
            adder == transaction
                || (self.is_queued(adder) && model.keeps(Rule::PassQueuedAdders))
                || !model.keeps(Rule::LocksWaitForAdditions)
        };
        let is_first = self.queue.first()?.transaction == transaction;
        (is_first && self.amounts.keys().all(is_passed)).then_some(self.newest().1)
    }

    /// `None` if it has to wait.
    pub fn write(&mut self, transaction: usize, value: i8) -> Option<()> {
        self.amounts.is_empty().then(|| self.written = Some((transaction, value)))
    }

    pub fn settle(&mut self, model: &Escrow, transaction: usize, committed_at: Option<u8>) {
        let amount = self.amounts.remove(&transaction);
        let written = self.written.take_if(|(writer, _)| *writer == transaction);
        self.dequeue(transaction);
        let Some(committed_at) = committed_at else { return };
        self.versions.extend(written.map(|(_, value)| (committed_at, value)));
        if let Some(amount) = amount {
            let (newest_at, value) = self.newest();
            let at = committed_at.max(if model.keeps(Rule::FoldInOrder) { newest_at } else { 0 });
            self.versions.push((at, value + amount));
            if at > committed_at && model.keeps(Rule::RememberLateAdditions) {
                self.late.push((committed_at, at, amount));
            }
        }
    }

    /// The value at a snapshot, for a reader that has the council's list of commits.
    pub fn read(&self, model: &Escrow, snapshot: u8, listed: impl Fn(usize) -> Option<u8>) -> i8 {
        let is_visible = |transaction| listed(transaction).is_some_and(|at| at <= snapshot);
        let stored = self.versions.iter().rfind(|(at, _)| *at <= snapshot).map_or(0, |it| it.1);
        let version =
            self.written.filter(|(writer, _)| is_visible(*writer)).map_or(stored, |it| it.1);
        let amounts = self.amounts.iter().filter(|_| model.keeps(Rule::AddListedAmounts));
        let unsettled = amounts.filter(|(adder, _)| is_visible(**adder)).map(|(_, amount)| amount);
        let late = self.late.iter().filter(|(from, until, _)| (*from..*until).contains(&snapshot));
        version + unsettled.chain(late.map(|(.., amount)| amount)).sum::<i8>()
    }
}
