//! Rows of one statement that take each other's unique values.
//!
//! Uniqueness is checked when a statement ends, so `SET k = k + 1` always works. PostgreSQL checks
//! each row as it changes, and so accepts that only if it meets the rows in the right order. But
//! where rows swap their values in a cycle no order will do, and we give its `23505` too.

use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::quality::RandomState;
use understudy_binder::spelled_alike;
use understudy_catalog::{IndexKey, Table};
use understudy_parser::ast;
use understudy_rows::{ColumnId, Value};
use understudy_syntax::build;
use understudy_values::{Result, SqlError, SqlState};

/// What the table is called in [`UniqueKey::entry`].
pub const ALIAS: &str = "indexed";

/// The primary key, or a unique index.
#[derive(Debug)]
pub struct UniqueKey {
    pub name: String,
    /// The columns that `entry` uses.
    pub positions: Vec<usize>,
    /// A row's entry in the index, as a text that no other entry has. It is null if the row has no
    /// entry that another could collide with.
    pub entry: ast::Expr,
    /// Whether an entry is just the values of some of those columns, none of them null.
    pub is_plain: bool,
}

impl UniqueKey {
    /// Those of the table that use a column which `is_assigned`.
    pub fn all(table: &Table, is_assigned: impl Fn(usize) -> bool) -> Result<Vec<UniqueKey>> {
        let (definition, mut all) = (&table.definition, Vec::new());
        let updated = |columns: &[ColumnId]| {
            let positions = Vec::from_iter(columns.iter().map(|&id| definition.position_of(id)));
            positions.iter().any(|&at| is_assigned(at)).then_some(positions)
        };
        if let Some((name, positions)) = definition.key_name.clone().zip(updated(&definition.key)) {
            let keys = definition.key.iter().map(|&id| table.column_with_id(ALIAS, id));
            all.push(UniqueKey { name, positions, entry: text_of(keys.collect()), is_plain: true });
        }
        for index in definition.indexes.iter().filter(|it| it.is_unique()) {
            let Some(positions) = updated(&index.columns) else { continue };
            let (keys, predicate) = table.index_expressions(index, ALIAS)?;
            let counted = keys.iter().filter(|_| index.nulls_are_distinct).cloned();
            // Nested, since a key need not be computable outside the predicate.
            let tests = [build::all(counted.map(build::is_not_null)), predicate].into_iter();
            let guard = |entry, test| build::case([(test, entry)]);
            all.push(UniqueKey {
                name: index.name.clone(),
                positions,
                entry: tests.flatten().fold(text_of(keys), guard),
                is_plain: index.nulls_are_distinct
                    && index.keys.iter().all(|key| matches!(key, IndexKey::Column(_))),
            });
        }
        Ok(all)
    }
}

fn text_of(keys: Vec<ast::Expr>) -> ast::Expr {
    let template = ast::Value::SingleQuotedString("%L ".repeat(keys.len()));
    let keys = keys.into_iter().map(spelled_alike);
    build::call("format", [ast::Expr::value(template)].into_iter().chain(keys))
}

/// The new entry that each old entry of one key was changed to, both as hashes of 128 bits.
#[derive(Default)]
pub struct Moves {
    hashers: [RandomState; 2],
    next: HashMap<[u64; 2], [u64; 2]>,
}

impl Moves {
    /// Leave out the rows whose entry stays the same, since each would look like a cycle.
    pub fn add(&mut self, old: &Value, new: &Value) {
        if !old.is_null() {
            let hash = |entry: &Value| self.hashers.each_ref().map(|hasher| hasher.hash_one(entry));
            self.next.insert(hash(old), hash(new));
        }
    }

    pub fn refuse_cycles(mut self, constraint: &str) -> Result<()> {
        for start in Vec::from_iter(self.next.keys().copied()) {
            let mut reached = start;
            while let Some(next) = self.next.remove(&reached) {
                if next == start {
                    return Err(swap_refused(constraint));
                }
                reached = next;
            }
        }
        Ok(())
    }
}

pub fn swap_refused(constraint: &str) -> SqlError {
    SqlState::UNIQUE_VIOLATION
        .error(format!("duplicate key value violates unique constraint \"{constraint}\""))
        .with_hint("Rows cannot exchange their values in one statement.")
}
