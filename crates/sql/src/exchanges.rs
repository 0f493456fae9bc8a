//! Rows of one statement that take each other's unique values.
//!
//! Uniqueness is checked when a statement ends, so `SET k = k + 1` always works. PostgreSQL checks
//! each row as it changes, and so accepts that only if it meets the rows in the right order. But
//! where rows exchange their values in a cycle no order will do, and we give its `23505` too.

use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::quality::RandomState;
use understudy_dialect::{Result, SqlState};
use understudy_rows::Value;

use crate::catalog::{IndexKey, Table};

/// A statement that changes more rows is not searched for cycles, since that takes memory for each.
/// It still stores no duplicate.
pub const MAX_SEARCHED_ROWS: u64 = 1 << 20;

/// The primary key, or a unique index of plain columns that covers every row.
#[derive(Debug)]
pub struct UniqueKey {
    name: String,
    pub positions: Vec<usize>,
}

impl UniqueKey {
    /// Those of the table that have a column which `is_assigned`.
    pub fn all(table: &Table, is_assigned: impl Fn(usize) -> bool) -> Vec<UniqueKey> {
        let definition = &table.definition;
        let primary = definition.key_name.clone();
        let primary = primary.map(|name| UniqueKey { name, positions: table.shape.key.clone() });
        let indexes =
            definition.indexes.iter().filter(|it| it.is_unique() && it.predicate.is_none());
        let indexes = indexes.filter_map(|index| {
            let position = |key: &IndexKey| Some(definition.position_of(key.column()?));
            let positions = index.keys.iter().map(position).collect::<Option<_>>()?;
            Some(UniqueKey { name: index.name.clone(), positions })
        });
        let keys = primary.into_iter().chain(indexes);
        keys.filter(|key| key.positions.iter().any(|&at| is_assigned(at))).collect()
    }
}

/// The new value that each old value of one key was changed to, both as hashes of 128 bits.
#[derive(Default)]
pub struct Moves {
    hashers: [RandomState; 2],
    next: HashMap<[u64; 2], [u64; 2]>,
}

impl Moves {
    pub fn add(&mut self, old: &[Value], new: &[Value]) {
        if old != new && !old.iter().any(Value::is_null) {
            let hash = |key: &[Value]| self.hashers.each_ref().map(|hasher| hasher.hash_one(key));
            self.next.insert(hash(old), hash(new));
        }
    }

    pub fn refuse_cycles(mut self, key: &UniqueKey) -> Result<()> {
        for start in Vec::from_iter(self.next.keys().copied()) {
            let mut reached = start;
            while let Some(next) = self.next.remove(&reached) {
                if next == start {
                    let name = &key.name;
                    return Err(SqlState::UNIQUE_VIOLATION
                        .error(format!("duplicate key value violates unique constraint \"{name}\""))
                        .with_hint("Rows cannot exchange their values in one statement."));
                }
                reached = next;
            }
        }
        Ok(())
    }
}
