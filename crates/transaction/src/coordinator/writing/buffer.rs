//! Small writes that have not left the gateway yet. Most leave only with the prepare.

use std::collections::BTreeMap;
use std::sync::Arc;

use understudy_placement::{Layout, SliceId, Statement};
use understudy_rows::{FetchTooLarge, FetchedBytes, Key, Row, TableId, TableShape, Value};
use understudy_storage::Edit;

use crate::protocol::TableEdits;

const FULL_AT_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Buffer {
    tables: BTreeMap<TableId, TableBuffer>,
    bytes: usize,
    first_statement: Option<Statement>,
}

struct TableBuffer {
    shape: Arc<TableShape>,
    /// What each statement left under each key, oldest first, so that a savepoint can bring it
    /// back.
    versions: BTreeMap<Key, Vec<(Statement, Option<Row>)>>,
}

impl Buffer {
    pub fn set(
        &mut self,
        shape: &Arc<TableShape>,
        statement: Statement,
        key: Key,
        row: Option<Row>,
    ) {
        self.bytes += key.iter().chain(row.iter().flatten()).map(weight).sum::<usize>();
        self.first_statement.get_or_insert(statement);
        let new = || TableBuffer { shape: shape.clone(), versions: BTreeMap::new() };
        let table = self.tables.entry(shape.id).or_insert_with(new);
        assert!(table.shape == *shape, "a table changed its columns in the middle of a statement");
        let versions = table.versions.entry(key).or_default();
        versions.pop_if(|(last, _)| *last == statement);
        versions.push((statement, row));
    }

    /// Replaces what a slice said of each key by what has been buffered for it, if anything.
    pub fn overlay(
        &self,
        table: TableId,
        keys: &[Key],
        rows: &mut [Option<Row>],
    ) -> Result<(), FetchTooLarge> {
        let Some(table) = self.tables.get(&table) else { return Ok(()) };
        let mut bytes = FetchedBytes::default();
        for (key, row) in keys.iter().zip(rows) {
            if let Some((_, buffered)) =
                table.versions.get(key).and_then(|versions| versions.last())
            {
                buffered.iter().try_for_each(|row| bytes.add(row))?;
                row.clone_from(buffered);
            }
        }
        Ok(())
    }

    /// What has been buffered for these keys, if something has for each and it is not too much.
    pub fn all_of(&self, table: TableId, keys: &[Key]) -> Option<Vec<Option<Row>>> {
        let versions = &self.tables.get(&table)?.versions;
        let mut bytes = FetchedBytes::default();
        let copy = |key| {
            let (_, row) = versions.get(key)?.last()?;
            row.iter().try_for_each(|row| bytes.add(row)).ok().map(|()| row.clone())
        };
        keys.iter().map(copy).collect()
    }

    pub fn keys(&self) -> impl Iterator<Item = (TableId, &Key)> {
        self.tables.iter().flat_map(|(&id, table)| table.versions.keys().map(move |key| (id, key)))
    }

    pub fn holds(&self, table: TableId) -> bool {
        self.tables.contains_key(&table)
    }

    /// `None` if the buffer is empty.
    pub fn first_statement(&self) -> Option<Statement> {
        self.first_statement
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= FULL_AT_BYTES
    }

    pub fn undo(&mut self, from: Statement) {
        self.tables.retain(|_, table| {
            table.versions.retain(|_, versions| {
                versions.retain(|(statement, _)| *statement < from);
                !versions.is_empty()
            });
            !table.versions.is_empty()
        });
        if self.tables.is_empty() {
            *self = Buffer::default();
        }
    }

    /// Each slice's edits, in the order of their statements.
    pub fn by_slice(&self, layout: &Layout) -> BTreeMap<SliceId, Vec<TableEdits>> {
        let mut slices = BTreeMap::<SliceId, Vec<TableEdits>>::new();
        for TableBuffer { shape, versions } in self.tables.values() {
            let mut edits = BTreeMap::<SliceId, Vec<_>>::new();
            for (key, versions) in versions {
                let edit = |row: &Option<Row>| {
                    row.clone().map_or_else(|| Edit::Delete(key.clone()), Edit::Put)
                };
                let versions = versions.iter().map(|(statement, row)| (*statement, edit(row)));
                edits.entry(layout.slice_for_key(shape, key)).or_default().extend(versions);
            }
            for (slice, mut edits) in edits {
                edits.sort_by_key(|(statement, _)| *statement);
                slices.entry(slice).or_default().push((shape.clone(), edits));
            }
        }
        slices
    }
}

fn weight(value: &Value) -> usize {
    size_of::<Value>()
        + match value {
            Value::Text(text) => text.len(),
            Value::Bytes(bytes) => bytes.len(),
            _ => 0,
        }
}
