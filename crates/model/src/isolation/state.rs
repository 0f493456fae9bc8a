//! Everything that can differ between two moments.

use std::ops::{Index, IndexMut};

use super::Statement;

pub const MAX_TRANSACTIONS: usize = 3;

/// Counts the commit timestamps given out. A snapshot is the latest of them.
pub type Timestamp = u8;

/// The transaction that wrote a value, or `None` for the initial one.
pub type Version = Option<usize>;

/// Something that can be read and written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Object {
    /// The first slice's row.
    A,
    /// The second slice's row.
    B,
    /// The catalog's entry.
    Catalog,
}

/// Each slice is named by its row.
pub const SLICES: [Object; 2] = [Object::A, Object::B];

impl Object {
    /// The rows and the catalog's entry.
    pub const ALL: [Object; 3] = [Object::A, Object::B, Object::Catalog];
}

/// A set of objects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Objects(u8);

impl Objects {
    pub fn has(self, object: Object) -> bool {
        self.0 >> object as u8 & 1 == 1
    }

    pub fn add(&mut self, object: Object) {
        self.0 |= 1 << object as u8;
    }

    pub fn remove(&mut self, object: Object) {
        self.0 &= !(1 << object as u8);
    }

    pub fn iter(self) -> impl Iterator<Item = Object> {
        Object::ALL.into_iter().filter(move |&object| self.has(object))
    }

    pub fn has_rows(self) -> bool {
        SLICES.into_iter().any(|row| self.has(row))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Phase {
    #[default]
    Idle,
    Open,
    Waiting(Statement),
    Preparing,
    /// It has taken its timestamp, and is validating its reads there.
    Stamped,
    Committed,
    Aborted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Transaction {
    pub phase: Phase,
    pub statements: u8,
    pub snapshot: Timestamp,
    /// Equal to `snapshot`, unless a rule is left out.
    pub catalog_snapshot: Timestamp,
    /// Zero until it has one.
    pub timestamp: Timestamp,
    /// What it has read without a lock, and has yet to validate.
    pub reads: Objects,
    pub writes: Objects,
    pub locks: Objects,
    /// Where its prepare has been logged. The catalog is here only if a rule is left out.
    pub prepared: Objects,
    /// The slices that have logged its prepare, and have yet to abort the readers of its row.
    pub owes_aborts: Objects,
    pub acknowledged: Objects,
    /// The slices that keep its read set.
    pub read_sets: Objects,
    /// The latest timestamp when its catalog change was prepared.
    pub catalog_prepared_at: Timestamp,
    /// For each object, a bit for every version that its client has been shown.
    seen: [u8; 3],
}

impl Transaction {
    pub fn is_decided(&self) -> bool {
        matches!(self.phase, Phase::Committed | Phase::Aborted)
    }

    pub fn see(&mut self, object: Object, version: Version) {
        self.seen[object as usize] |= bit(version);
    }

    /// Whether its client has been shown no other version of the object.
    pub fn has_seen_only(&self, object: Object, version: Version) -> bool {
        self.seen[object as usize] & !bit(version) == 0
    }
}

fn bit(version: Version) -> u8 {
    1 << version.unwrap_or(MAX_TRANSACTIONS)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub transactions: [Transaction; MAX_TRANSACTIONS],
    pub now: Timestamp,
}

impl State {
    /// The first transaction, other than `me`, that passes the test.
    pub fn other(&self, me: usize, test: impl Fn(&Transaction) -> bool) -> Option<usize> {
        (0..MAX_TRANSACTIONS).find(|&other| other != me && test(&self[other]))
    }

    /// The object's value after all the commits up to `at`: what a reader there ought to see.
    pub fn true_version(&self, object: Object, at: Timestamp) -> Version {
        self.last_writer(object, at, |_| true)
    }

    /// What the object's slice, or the council, answers. A slice knows only of what it has
    /// prepared.
    pub fn stored_version(&self, object: Object, at: Timestamp) -> Version {
        self.last_writer(object, at, |writer| {
            object == Object::Catalog || writer.prepared.has(object)
        })
    }

    /// Whether the object's slice, or the council, knows of a commit to it in `(after, upto]`.
    pub fn has_changed(&self, object: Object, after: Timestamp, upto: Timestamp) -> bool {
        self.stored_version(object, after) != self.stored_version(object, upto)
    }

    fn last_writer(
        &self,
        object: Object,
        at: Timestamp,
        is_known: impl Fn(&Transaction) -> bool,
    ) -> Version {
        let has_written = |it: &Transaction| it.phase == Phase::Committed && it.writes.has(object);
        let writers =
            (0..MAX_TRANSACTIONS).filter(|&it| has_written(&self[it]) && is_known(&self[it]));
        writers.filter(|&it| self[it].timestamp <= at).max_by_key(|&it| self[it].timestamp)
    }

    /// Also forgets what no longer matters, so that fewer states differ.
    pub fn abort(&mut self, me: usize) {
        let Transaction { locks, seen, .. } = self[me];
        self[me] = Transaction { phase: Phase::Aborted, locks, seen, ..Transaction::default() };
    }

    /// Also forgets what no longer matters, so that fewer states differ.
    pub fn commit(&mut self, me: usize) {
        let Transaction { timestamp, writes, locks, prepared, seen, .. } = self[me];
        let phase = Phase::Committed;
        self[me] = Transaction {
            phase,
            timestamp,
            writes,
            locks,
            prepared,
            seen,
            ..Transaction::default()
        };
    }
}

impl Index<usize> for State {
    type Output = Transaction;

    fn index(&self, transaction: usize) -> &Transaction {
        &self.transactions[transaction]
    }
}

impl IndexMut<usize> for State {
    fn index_mut(&mut self, transaction: usize) -> &mut Transaction {
        &mut self.transactions[transaction]
    }
}
