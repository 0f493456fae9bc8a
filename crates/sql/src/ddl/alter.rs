//! `ALTER TABLE` and `ALTER VIEW`.
//!
//! Stored rows know their columns only by id, and a column that they lack reads as its `missing` value, so
//! adding, dropping and renaming columns touches no row. A new constraint is proved by a scan.
//! Only a new primary key, which changes where every row belongs, or a new type copies the table.
//! Every change locks the table first, so that writers in progress finish instead of being overtaken.

use std::sync::Arc;

use datafusion::common::Column;
use datafusion::functions_aggregate::count::count;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use futures::TryStreamExt;
use understudy_dialect::{Result, ResultColumn, SqlError, SqlState, SqlType, ast};
use understudy_rows::{ColumnId, Value};
use understudy_transaction::LockMode;

use super::columns::default_formula;
use super::create::{key_name, second_primary_key};
use crate::bulk::checked;
use crate::catalog::{self, Body, Relation, Table, TableDefinition};
use crate::error::failed;
use crate::keyed::{Arguments, Compiler};
use crate::syntax::{Alteration, ColumnSpec, Constraint, Kind, Name, build};
use crate::work::Work;

impl Work<'_> {
    pub(super) async fn alter(
        &mut self,
        kind: Kind,
        name: &Name,
        if_exists: bool,
        alterations: &[Alteration],
    ) -> Result<()> {
        let mut relation = match self.scope().require(name) {
            Err(missing) if missing.state == SqlState::UNDEFINED_TABLE => {
                return self.client.excuse(missing, if_exists);
            }
            found => found?,
        };
        // As in PostgreSQL, `ALTER TABLE` may rename a view.
        if kind == Kind::View {
            relation.expect_kind(kind)?;
        }
        if relation.kind() == Kind::Table {
            self.lock_table(&*Table::new(relation.clone())?, LockMode::Exclusive).await?;
        }
        for alteration in alterations {
            match alteration {
                Alteration::Rename(name) => self.rename(&mut relation, None, Some(name))?,
                Alteration::SetSchema(schema) => self.rename(&mut relation, Some(schema), None)?,
                _ => self.alter_table(&mut relation, alteration).await?,
            }
            self.store(&relation);
        }
        Ok(())
    }

    fn rename(
        &mut self,
        relation: &mut Relation,
        schema: Option<&String>,
        name: Option<&String>,
    ) -> Result<()> {
        let wanted = [schema.unwrap_or(&relation.schema).clone(), name.unwrap_or(&relation.name).clone()];
        let (schema, name) = self.scope().place(&wanted, false)?;
        if schema.starts_with(catalog::TEMPORARY_PREFIX) != relation.is_temporary() {
            return Err(SqlError::unsupported("moving a relation into or out of a temporary schema"));
        }
        self.ensure_free(&schema, &name)?;
        catalog::remove(self.transaction, relation);
        (relation.schema, relation.name) = (schema, name);
        Ok(())
    }

    async fn alter_table(&mut self, relation: &mut Relation, alteration: &Alteration) -> Result<()> {
        let Body::Table(table) = &mut relation.body else {
            return Err(SqlError::unsupported("altering the columns of a view"));
        };
        match alteration {
            Alteration::AddColumn { column, constraints, if_not_exists } => {
                if let Err(taken) = table.ensure_unused(&column.name) {
                    return self.client.excuse(taken, *if_not_exists);
                }
                let missing = self.value_for_old_rows(column)?;
                let may_break = column.not_null && missing.is_null();
                table.add_column(column, missing)?;
                if may_break {
                    self.prove_constraints(relation).await?;
                }
                for constraint in constraints {
                    self.add_constraint(relation, constraint).await?;
                }
            }
            Alteration::DropColumn { name, if_exists, cascade } => match table.column_mut(name) {
                Err(missing) => self.client.excuse(missing, *if_exists)?,
                Ok(&mut catalog::ColumnDefinition { id, .. }) => {
                    drop_column(table, id, name)?;
                    self.store(relation);
                    self.drop_broken_views(relation, name, *cascade).await?;
                }
            },
            Alteration::RenameColumn { from, to } => {
                table.column_mut(from)?;
                table.ensure_unused(to)?;
                table.column_mut(from)?.name.clone_from(to);
            }
            Alteration::SetDefault { column, default } => {
                let column = table.column_mut(column)?;
                if let Some(default) = default {
                    default_formula(&self.scope(), &column.name, column.sql_type, default)?;
                }
                column.default.clone_from(default);
            }
            Alteration::SetNotNull { column, not_null } => {
                let id = table.column_mut(column)?.id;
                if !not_null && table.key_name.is_some() && table.key.contains(&id) {
                    return Err(SqlState::INVALID_TABLE_DEFINITION
                        .error(format!("column \"{column}\" is in a primary key")));
                }
                if !std::mem::replace(&mut table.column_mut(column)?.not_null, *not_null) && *not_null {
                    self.prove_constraints(relation).await?;
                }
            }
            Alteration::SetType { column, sql_type, using } => {
                self.set_type(relation, column, *sql_type, using.as_deref()).await?;
            }
            Alteration::AddConstraint(constraint) => self.add_constraint(relation, constraint).await?,
            Alteration::DropConstraint { name, .. } if table.key_name.as_ref() == Some(name) => {
                return Err(SqlError::unsupported("dropping a primary key"));
            }
            Alteration::DropConstraint { name, if_exists } if !table.has_constraint(name) => {
                let message =
                    format!("constraint \"{name}\" of relation \"{}\" does not exist", relation.name);
                self.client.excuse(SqlState::UNDEFINED_OBJECT.error(message), *if_exists)?;
            }
            Alteration::DropConstraint { name, .. } => table.checks.retain(|check| check.name != *name),
            Alteration::Rename(_) | Alteration::SetSchema(_) => unreachable!("these apply to any relation"),
        }
        Ok(())
    }

    fn value_for_old_rows(&self, column: &ColumnSpec) -> Result<Value> {
        let Some(default) = &column.default else { return Ok(Value::Null) };
        match default_formula(&self.scope(), &column.name, column.sql_type, default)? {
            formula if formula.is_volatile() => {
                Err(SqlError::unsupported("adding a column with a volatile default"))
            }
            formula => formula.value(Arguments::none(self.context)),
        }
    }

    async fn add_constraint(&mut self, relation: &mut Relation, constraint: &Constraint) -> Result<()> {
        let old = Table::new(relation.clone())?;
        let mut table = old.definition.clone();
        match constraint {
            Constraint::Check { name, condition } => {
                table.add_check(&self.scope(), &old.name, name.as_deref(), condition)?;
                relation.body = Body::Table(table);
                self.prove_constraints(relation).await
            }
            Constraint::PrimaryKey { .. } if table.key_name.is_some() => Err(second_primary_key(&old.name)),
            Constraint::PrimaryKey { name, columns } => {
                // What was left to the default followed the hidden key, and now follows the new one.
                let chosen = |positions: &[usize]| match positions.iter().any(|&at| old.columns[at].hidden) {
                    true => Vec::new(),
                    false => positions.iter().map(|&at| old.columns[at].name.clone()).collect(),
                };
                table.columns.retain(|column| !column.is_hidden());
                let key = Some((key_name(&old.name, name), &columns[..]));
                table.arrange(key, &chosen(&old.shape.distribution), &chosen(&old.shape.order))?;
                table.id = self.transaction.create_table().await.map_err(failed)?;
                relation.body = Body::Table(table);
                self.fill(Table::new(relation.clone())?, scan(&old, old.positions(&[])?)?).await.map(drop)
            }
        }
    }

    async fn set_type(
        &mut self,
        relation: &mut Relation,
        name: &str,
        sql_type: SqlType,
        using: Option<&ast::Expr>,
    ) -> Result<()> {
        let (old, scope) = (Table::new(relation.clone())?, self.scope());
        let (position, mut table) = (old.position(name)?, old.definition.clone());
        sql_type.column_type()?;
        if !sql_type.can_be_key()
            && (old.shape.key.contains(&position) || old.shape.order.contains(&position))
        {
            return Err(SqlError::unsupported(format!("a key or an order of type {sql_type}")));
        }
        let column = &mut table.columns[position];
        (column.sql_type, column.missing) = (sql_type, Value::Null);
        if let Some(default) = &column.default {
            default_formula(&scope, name, sql_type, default)?;
        }

        // A view uses the column if it would not bind without it.
        let mut without = old.definition.clone();
        without.columns[position].id = without.next_column;
        self.store(&Relation { body: Body::Table(without), ..relation.clone() });
        let used = || SqlError::unsupported("altering the type of a column that a view uses");
        self.drop_broken_views(relation, name, false).await.map_err(|_| used())?;

        let visible = old.positions(&[])?;
        let mut values: Vec<_> = visible
            .iter()
            .map(|&at| Expr::Column(Column::new(Some("altered"), &old.columns[at].name)))
            .collect();
        let (target, tables) =
            (ResultColumn { name: name.to_owned(), sql_type }, [("altered", &*old.columns)]);
        let mut written = using.cloned().unwrap_or_else(|| build::column("altered", name));
        build::replace_columns(&mut written, |_, name| Some(build::column("altered", name)));
        let converted = Compiler::new(&scope, &[]).planner.expression(&written, &tables, Some(&target))?.expr;
        values[visible.iter().position(|&at| at == position).expect("it was found by its name")] = converted;
        let values = values.into_iter().enumerate().map(|(nth, value)| value.alias(nth.to_string()));
        let rows = LogicalPlanBuilder::scan("altered", old.source(), None)?.project(values)?.build()?;

        table.id = self.transaction.create_table().await.map_err(failed)?;
        relation.body = Body::Table(table);
        self.fill(Table::new(relation.clone())?, rows).await.map(drop)
    }

    /// Fails unless every row meets the table's constraints. The rows are tested where they are.
    async fn prove_constraints(&mut self, relation: &Relation) -> Result<()> {
        let table: Arc<Table> = Table::new(relation.clone())?;
        let (scope, all) = (self.scope(), Vec::from_iter(0..table.columns.len()));
        let tested = checked(&mut Compiler::new(&scope, &[]), &table, scan(&table, all.clone())?, &all)?;
        // Counting each column keeps the one that carries the tests from being optimized away.
        let counts = tested.schema().columns().into_iter().map(|column| count(Expr::Column(column)));
        let counted = LogicalPlanBuilder::new(tested).aggregate(Vec::<Expr>::new(), counts)?;
        let query = self.database.optimize(counted.build()?).await?;
        self.next_statement().await?;
        self.stream(&query).await?.try_for_each(|_| async { Ok(()) }).await
    }

    /// A view needed the column if it no longer binds without it.
    async fn drop_broken_views(&mut self, table: &Relation, column: &str, cascade: bool) -> Result<()> {
        let scope = self.scope();
        catalog::rely_on_views_of(&scope.catalog, table.oid);
        let is_broken = |relation: &Relation| match &relation.body {
            Body::View(view) => {
                relation.depends_on(table.oid) && scope.bind_view(&relation.name, view, 0).is_err()
            }
            Body::Table(_) => false,
        };
        let broken: Vec<_> = catalog::relations(&scope.catalog)?.into_iter().filter(is_broken).collect();
        match broken.first() {
            Some(view) if !cascade => {
                Err(super::drop::still_needed(&format!("column {column} of table {}", table.name), view))
            }
            _ => self.drop_relations(broken, true).await,
        }
    }
}

fn drop_column(table: &mut TableDefinition, id: ColumnId, name: &str) -> Result<()> {
    if table.key.contains(&id) || table.order.contains(&id) {
        return Err(SqlError::unsupported(format!(
            "dropping column \"{name}\", by which the table is keyed, distributed or ordered,"
        )));
    }
    table.columns.retain(|column| column.id != id);
    table.checks.retain(|check| check.columns.iter().all(|(used, _)| *used != id));
    Ok(())
}

fn scan(table: &Table, positions: Vec<usize>) -> Result<LogicalPlan> {
    Ok(LogicalPlanBuilder::scan("altered", table.source(), None)?.select(positions)?.build()?)
}
