//! Building up a table's definition, a column and a constraint at a time, for `CREATE` and `ALTER`
//! alike.

use understudy_binder::{RelationColumn, RowTable};
use understudy_parser::SqlText;
use understudy_values::{Result, ResultColumn, SqlError, SqlState, SqlType};

use understudy_rows::{ColumnId, Spread, TableId, Value};

use crate::catalog::{AddedWith, Check, ColumnDefinition, TableDefinition};
use crate::expression::{CompiledExpression, Compiler, Tables};
use crate::scope::Scope;
use crate::syntax::{ColumnSpec, Distribution};

pub(super) const MAX_COLUMNS: usize = 1600;
/// `pg_class` counts them in a `smallint`.
const MAX_CHECKS: usize = i16::MAX as usize;
/// For all of a table's `added_with` together, which are part of its entry in the catalog.
const MAX_ADDED_WITH_BYTES: usize = 256 << 10;

impl TableDefinition {
    pub(super) fn empty(id: TableId) -> TableDefinition {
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

    pub(super) fn column_mut(&mut self, name: &str) -> Result<&mut ColumnDefinition> {
        (self.columns.iter_mut().find(|column| column.name == name && !column.is_hidden()))
            .ok_or_else(|| {
                SqlState::UNDEFINED_COLUMN.error(format!("column \"{name}\" does not exist"))
            })
    }

    pub(super) fn ensure_unused(&self, name: &str) -> Result<()> {
        if name == ColumnDefinition::ROW_ID || self.columns.iter().any(|column| column.name == name)
        {
            return Err(
                SqlState::DUPLICATE_COLUMN.error(format!("column \"{name}\" already exists"))
            );
        }
        Ok(())
    }

    pub(super) fn add_column(&mut self, spec: &ColumnSpec, missing: Value) -> Result<()> {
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
    pub(super) fn note_added_with(&mut self, id: ColumnId, value: Option<Value>, of_type: SqlType) {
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
    pub(super) fn arrange(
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

    pub(super) fn add_check(
        &mut self,
        scope: &Scope,
        (schema, table): (&str, &str),
        name: Option<&str>,
        condition: &SqlText,
    ) -> Result<()> {
        let described = |column: &ColumnDefinition| RelationColumn {
            name: column.name.clone(),
            sql_type: column.sql_type,
            hidden: column.is_hidden(),
            precision: None,
        };
        let all: Vec<_> = self.columns.iter().map(described).collect();
        let tables = [RowTable { schema: Some(schema), ..RowTable::aliased(table, &all) }];
        let (condition, compiled) = scope
            .with_waiting(false, || compile_stored(scope, condition, &tables, Some(&boolean())))?;
        let used = compiled.columns().into_iter().map(|position| &self.columns[position]);
        let columns: Vec<_> = used.map(|column| (column.id, column.name.clone())).collect();
        let column = match &columns[..] {
            [(_, column)] => column.as_str(),
            _ => "",
        };
        let name = match name {
            Some(name) => self.ensure_no_constraint(name, table).map(|()| name.to_owned())?,
            None => super::names::invented_name(table, column, "check", |name| {
                Ok(self.has_constraint(name))
            })?,
        };
        if self.checks.len() >= MAX_CHECKS {
            let message = format!("tables can have at most {MAX_CHECKS} check constraints");
            return Err(SqlState::PROGRAM_LIMIT_EXCEEDED.error(message));
        }
        self.checks.push(Check { name, condition, columns });
        Ok(())
    }
}

/// The target to which a condition is assigned.
pub(super) fn boolean() -> ResultColumn {
    ResultColumn { name: "condition".to_owned(), sql_type: SqlType::Bool }
}

/// As [`compile_stored`], for a column's default.
pub(super) fn compile_default(
    scope: &Scope,
    column: &str,
    sql_type: SqlType,
    default: &SqlText,
) -> Result<(SqlText, CompiledExpression)> {
    compile_stored(scope, default, &[], Some(&ResultColumn { name: column.to_owned(), sql_type }))
}

/// Returns an expression as the catalog is to keep it, with its meaning fixed, and compiled.
pub(super) fn compile_stored(
    scope: &Scope,
    written: &SqlText,
    tables: &Tables,
    target: Option<&ResultColumn>,
) -> Result<(SqlText, CompiledExpression)> {
    let tree = written.expression()?;
    let text =
        scope.fix_literals(written, |binder| binder.expression(&tree, tables, target).map(drop))?;
    let compiled = Compiler::new(scope, &[]).compile(&text.expression()?, tables, target)?;
    Ok((text, compiled))
}
