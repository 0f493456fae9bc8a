//! Building up a table's definition, a column and a constraint at a time, for `CREATE` and `ALTER`
//! alike.

use understudy_rows::{ColumnId, Spread, TableId, Value};
use understudy_syntax::{ColumnSpec, Distribution};
use understudy_values::{Result, SqlError, SqlState, SqlType};

use super::links::{Index, IndexKey};
use super::objects::{AddedWith, ColumnDefinition, TableDefinition, rename_columns};

pub const MAX_COLUMNS: usize = 1600;
/// For all of a table's `added_with` together, which are part of its entry in the catalog.
const MAX_ADDED_WITH_BYTES: usize = 256 << 10;

impl TableDefinition {
    pub fn empty(id: TableId) -> TableDefinition {
        TableDefinition {
            id,
            columns: Vec::new(),
            next_column: ColumnId(0),
            key_name: None,
            key: Vec::new(),
            distribution: Vec::new(),
            order: Vec::new(),
            checks: Vec::new(),
            indexes: Vec::new(),
            foreign_keys: Vec::new(),
            referrers: Vec::new(),
            query: None,
            is_populated: true,
            is_incremental: false,
            spread: None,
            added_with: Vec::new(),
        }
    }

    pub fn column_mut(&mut self, name: &str) -> Result<&mut ColumnDefinition> {
        (self.columns.iter_mut().find(|column| column.name == name && !column.is_hidden()))
            .ok_or_else(|| {
                SqlState::UNDEFINED_COLUMN.error(format!("column \"{name}\" does not exist"))
            })
    }

    pub fn ensure_unused(&self, name: &str) -> Result<()> {
        if name == ColumnDefinition::ROW_ID || self.columns.iter().any(|column| column.name == name)
        {
            return Err(
                SqlState::DUPLICATE_COLUMN.error(format!("column \"{name}\" already exists"))
            );
        }
        Ok(())
    }

    pub fn add_column(&mut self, spec: &ColumnSpec, missing: Value) -> Result<()> {
        self.ensure_unused(&spec.name)?;
        spec.sql_type.packed().column_type()?;
        if self.columns.len() >= MAX_COLUMNS {
            return Err(SqlState::new("54011")
                .error(format!("tables can have at most {MAX_COLUMNS} columns")));
        }
        self.push(spec, missing);
        Ok(())
    }

    /// Keeps what a column was added with, unless that is already known. It is `None` if each row
    /// got a value of its own.
    pub fn note_added_with(&mut self, id: ColumnId, value: Option<Value>, of_type: SqlType) {
        self.added_with.retain(|(known, _)| self.columns.iter().any(|it| it.id == *known));
        if value == Some(Value::Null) || self.added_with.iter().any(|(known, _)| *known == id) {
            return;
        }
        let bytes = self.added_with.iter().map(|(_, kept)| match kept {
            AddedWith::Value(value, _) => value.heap_bytes(),
            AddedWith::Unknown => 0,
        });
        let room = MAX_ADDED_WITH_BYTES.saturating_sub(bytes.sum());
        let value = value.filter(|value| value.heap_bytes() <= room);
        self.added_with
            .push((id, value.map_or(AddedWith::Unknown, |it| AddedWith::Value(it, of_type))));
    }

    fn push(&mut self, spec: &ColumnSpec, missing: Value) -> ColumnId {
        let (id, ColumnSpec { name, sql_type, not_null, default, precision, identity, .. }) =
            (self.next_column, spec.clone());
        self.columns.push(ColumnDefinition {
            id,
            name,
            sql_type,
            not_null,
            default,
            identity,
            precision,
            missing,
        });
        self.next_column = ColumnId(id.0 + 1);
        id
    }

    /// Gives the table its key, its distribution and its order. An empty list asks for the default.
    pub fn arrange(
        &mut self,
        primary_key: Option<(String, &[String])>,
        distribution: &Distribution,
        order_by: &[String],
    ) -> Result<()> {
        let leading = self.arranging(&distribution.per, "PER")?;
        self.distribution = match distribution.by.is_empty() {
            true => leading.clone(),
            false => self.arranging(&distribution.by, "DISTRIBUTED BY")?,
        };
        self.order = self.arranging(order_by, "ORDER BY")?;
        if let Some((name, columns)) = primary_key {
            (self.key_name, self.key) = (Some(name), self.arranging(columns, "PRIMARY KEY")?);
            self.columns
                .iter_mut()
                .for_each(|column| column.not_null |= self.key.contains(&column.id));
            if !self.distribution.iter().all(|id| self.key.contains(id)) {
                return Err(SqlState::INVALID_TABLE_DEFINITION
                    .error("the columns of DISTRIBUTED BY must all be in the primary key")
                    .with_detail("A key must find its row on a single worker."));
            }
        } else {
            let name = ColumnDefinition::ROW_ID.to_owned();
            let row_id = match self.columns.iter().find(|column| column.is_hidden()) {
                Some(column) => column.id,
                None => self.push(&ColumnSpec::new(name, SqlType::Bytea), Value::Null),
            };
            self.key = self.distribution.iter().copied().chain([row_id]).collect();
        }
        if distribution.by.is_empty() {
            self.distribution.extend(self.key.iter().filter(|id| !leading.contains(id)));
        }
        if !self.distribution.starts_with(&leading) || self.distribution == leading {
            return Err(SqlState::INVALID_TABLE_DEFINITION
                .error(
                    "the columns of PER must come first in DISTRIBUTED BY, with others after them",
                )
                .with_detail(
                    "The columns of PER choose a few workers, and the others divide the rows among \
                     those.",
                ));
        }
        self.spread =
            distribution.workers.map(|workers| Spread { leading: leading.len(), workers });
        if self.order.is_empty() {
            self.order.clone_from(&self.key);
        }
        Ok(())
    }

    fn arranging(&mut self, names: &[String], clause: &str) -> Result<Vec<ColumnId>> {
        let id = |(index, name): (usize, &String)| {
            let column = self.column_mut(name)?;
            if names[..index].contains(name) {
                Err(SqlState::DUPLICATE_COLUMN
                    .error(format!("column \"{name}\" appears twice in {clause}")))
            } else if !column.sql_type.can_be_key() {
                Err(SqlError::unsupported(format!(
                    "a column of type {} in \
                    {clause}",
                    column.sql_type
                ))
                .with_hint(
                    "Equal values of this type can be stored differently. Those of numeric(p, \
                         s) cannot.",
                ))
            } else {
                Ok(column.id)
            }
        };
        names.iter().enumerate().map(id).collect()
    }

    /// Of a constraint or an index.
    pub fn rename_part(&mut self, old: &str, new: &str) {
        let checks = self.checks.iter_mut().map(|it| &mut it.name);
        let links = self
            .indexes
            .iter_mut()
            .map(|it| &mut it.name)
            .chain(self.foreign_keys.iter_mut().map(|it| &mut it.name));
        checks
            .chain(links)
            .chain(&mut self.key_name)
            .filter(|name| *name == old)
            .for_each(|name| *name = new.to_owned());
    }

    pub fn rename_in_indexes(&mut self, old: &str, new: &str) -> Result<()> {
        for Index { keys, predicate, .. } in &mut self.indexes {
            let expressions = keys.iter_mut().filter_map(|key| {
                if let IndexKey::Expression(text) = key { Some(text) } else { None }
            });
            for text in expressions.chain(predicate) {
                *text = rename_columns(text, |name| (name == old).then_some(new))?;
            }
        }
        Ok(())
    }

    pub fn is_unique_by(&self, columns: &[ColumnId]) -> bool {
        self.unique_sets()
            .any(|(_, set)| set.len() == columns.len() && set.iter().all(|id| columns.contains(id)))
    }

    pub fn ensure_no_constraint(&self, name: &str, table: &str) -> Result<(), SqlError> {
        let taken = || {
            SqlState::DUPLICATE_OBJECT
                .error(format!("constraint \"{name}\" for relation \"{table}\" already exists"))
        };
        if self.has_constraint(name) { Err(taken()) } else { Ok(()) }
    }
}
