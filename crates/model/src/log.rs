//! A slice's log, and the short lists that keep a state small enough to copy.

use std::ops::Deref;

/// One of the two transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Writer {
    First,
    Second,
}

impl Writer {
    pub const BOTH: [Writer; 2] = [Writer::First, Writer::Second];

    pub fn other(self) -> Writer {
        Writer::BOTH[1 - self as usize]
    }
}

/// A list that needs no allocation. Places past its end hold the default, so equal lists hash
/// alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Few<T, const CAPACITY: usize> {
    items: [T; CAPACITY],
    length: u8,
}

impl<T: Copy + Default, const CAPACITY: usize> Default for Few<T, CAPACITY> {
    fn default() -> Self {
        Few { items: [T::default(); CAPACITY], length: 0 }
    }
}

impl<T, const CAPACITY: usize> Few<T, CAPACITY> {
    pub fn push(&mut self, item: T) {
        self.items[usize::from(self.length)] = item;
        self.length += 1;
    }
}

impl<T: Copy + Default, const CAPACITY: usize> FromIterator<T> for Few<T, CAPACITY> {
    fn from_iter<Items: IntoIterator<Item = T>>(items: Items) -> Self {
        let mut few = Few::default();
        items.into_iter().for_each(|item| few.push(item));
        few
    }
}

impl<T, const CAPACITY: usize> Deref for Few<T, CAPACITY> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.items[..usize::from(self.length)]
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Record {
    /// Opens a primary's term.
    #[default]
    Blank,
    Prepared(Writer),
    Committed(Writer),
    Aborted(Writer),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Entry {
    pub epoch: u8,
    pub record: Record,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    pub epoch: u8,
    pub index: u8,
}

pub type Log = Few<Entry, 8>;

impl Log {
    pub fn holds(&self, record: Record) -> bool {
        self.iter().any(|entry| entry.record == record)
    }

    pub fn has_resolved(&self, writer: Writer) -> bool {
        self.holds(Record::Committed(writer)) || self.holds(Record::Aborted(writer))
    }

    pub fn first(&self, count: u8) -> Log {
        self.iter().copied().take(usize::from(count)).collect()
    }

    /// Judged as the copies judge it, by positions alone.
    pub fn continues(&self, other: &Log) -> bool {
        self.first(other.length).end() == other.end()
    }

    pub fn end(&self) -> Position {
        self.last()
            .map_or(Position::default(), |last| Position { epoch: last.epoch, index: self.length })
    }
}
