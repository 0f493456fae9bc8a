//! `ALTER TABLE` and `ALTER VIEW`.
//!
//! Stored rows know their columns only by id, and a column that they lack reads as its `missing`
//! value, so adding, dropping and renaming columns touches no row. A new constraint is validated by
//! a scan. Only a new primary key, distribution or order, a new type, or a default
//! that is volatile or very long copies the table. Every change locks the table first, so that
//! writers in progress finish instead of being overtaken.

use std::sync::Arc;

use datafusion::functions_aggregate::count::count;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use futures::TryStreamExt;
use understudy_catalog::access::Object;
use understudy_catalog::{
    self as catalog, Body, Check, Oid, Relation, Table, TableDefinition, ViewOptions,
};
use understudy_compiler::bulk::checked;
use understudy_compiler::expression::{Arguments, Compiler, Inputs};
use understudy_compiler::scope::{SequenceUses, TablePart};
use understudy_functions::pack_column;
use understudy_rows::{ColumnId, Value, value_at};
use understudy_syntax::{Alteration, ColumnSpec, Constraint, Distribution, IndexKind, Kind, Name};
use understudy_transaction::LockMode;
use understudy_values::{Result, SqlError, SqlState, round_microseconds};

use super::columns::{add_check, compile_default};
use super::create::{key_name, second_primary_key};
use super::drop::drop_relations;
use super::indexes::{add_foreign_key, add_index, drop_broken_references, rename_index};
use super::policies::{drop_policies, switch_policies};
use super::retyping::set_types;
use super::rewriting::{copied_columns, copy_rows, note_new_default};
use super::sequences::{
    default_for, identity_sequence, restart_sequence, sequence_owner, sequences_of,
    serves_an_identity,
};
use super::{ensure_free, new_table_id, store_relation};
use crate::context::StatementContext;

/// For all of a table's `missing` values together. They travel with every request for the table,
/// and merges write them out for old rows, outside any quota.
const MAX_MISSING_BYTES: usize = 4 << 10;

pub(super) async fn alter(
    context: &mut StatementContext<'_>,
    kind: Kind,
    name: &Name,
    if_exists: bool,
    alterations: &[Alteration],
) -> Result<()> {
    match (kind, alterations) {
        (Kind::Index, [Alteration::Rename(new)]) => {
            return rename_index(context, name, new, if_exists);
        }
        (Kind::Index, _) => return Err(SqlError::unsupported("this change to an index")),
        _ => {}
    }
    let mut relation = match context.scope().require(name) {
        Err(missing) if missing.state == SqlState::UNDEFINED_TABLE => {
            return context.client.fail_or_skip(missing, if_exists);
        }
        found => found?,
    };
    // As in PostgreSQL, `ALTER TABLE` may rename a view.
    if kind != Kind::Table || relation.kind().is_routine() {
        relation.expect_kind(kind)?;
    }
    if relation.table().is_some() {
        context.lock_table(&*Table::new(relation.clone())?, LockMode::Exclusive).await?;
    }
    let (before, mut pending) = (relation.clone(), Vec::from_iter(alterations.iter().cloned()));
    // PostgreSQL refuses to change the type of a column that the same statement adds. Here that is
    // done once the column is there.
    let is_new = |name: &String| {
        let adds =
            |part: &_| matches!(part, Alteration::AddColumn { column, .. } if column.name == *name);
        let has = |table: &TableDefinition| table.columns.iter().any(|it| it.name == *name);
        alterations.iter().any(adds) && !before.table().is_some_and(has)
    };
    let retypes_new =
        |part: &mut _| matches!(part, Alteration::SetType { column, .. } if is_new(column));
    let of_new_columns = Vec::from_iter(pending.extract_if(.., retypes_new));
    let mut earlier = Vec::new();
    context.client.identity.last_values.lock().take_uses();
    for pass in Pass::ALL {
        let parts: Vec<_> = pending.extract_if(.., |part| Pass::of(part) == pass).collect();
        if pass == Pass::Types && !parts.is_empty() {
            set_types(context, &before, &mut relation, &parts).await?;
            refuse_reading_another_parts_draws(context, &mut earlier)?;
            continue;
        }
        for part in &parts {
            pending.extend(apply(context, &mut relation, part).await?);
            refuse_reading_another_parts_draws(context, &mut earlier)?;
        }
        if pass == Pass::Columns && !of_new_columns.is_empty() {
            set_types(context, &relation.clone(), &mut relation, &of_new_columns).await?;
            refuse_reading_another_parts_draws(context, &mut earlier)?;
        }
    }
    Ok(())
}

/// PostgreSQL fills all of a row's columns before it begins the next. Here each new column is
/// filled in a copy of its own, and so cannot see the number that another drew for the same row.
/// This compares the part that has just ended with the `earlier` ones, and adds it to those.
fn refuse_reading_another_parts_draws(
    context: &StatementContext<'_>,
    earlier: &mut Vec<SequenceUses>,
) -> Result<()> {
    let uses = context.client.identity.last_values.lock().take_uses();
    if earlier.iter().any(|other| uses.reads_draws_of(other) || other.reads_draws_of(&uses)) {
        let what = "adding a column in an ALTER TABLE that fills one column by currval or lastval, \
                    and another by nextval";
        return Err(SqlError::unsupported(what).with_hint("Add the columns, and then update them."));
    }
    earlier.push(uses);
    Ok(())
}

/// PostgreSQL carries out the parts of one statement in this order, however they are written.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Pass {
    Drops,
    Types,
    Columns,
    NotNull,
    Keys,
    Constraints,
    Others,
}

impl Pass {
    const ALL: [Pass; 7] = {
        use Pass::*;
        [Drops, Types, Columns, NotNull, Keys, Constraints, Others]
    };

    fn of(part: &Alteration) -> Pass {
        match part {
            Alteration::DropColumn { .. }
            | Alteration::DropConstraint { .. }
            | Alteration::SetDefault { default: None, .. }
            | Alteration::SetNotNull { not_null: false, .. } => Pass::Drops,
            Alteration::SetType { .. } => Pass::Types,
            Alteration::AddColumn { .. } => Pass::Columns,
            Alteration::SetNotNull { .. } => Pass::NotNull,
            // A layout names key columns, and a unique constraint may rely on the layout.
            Alteration::AddConstraint(Constraint::PrimaryKey { .. } | Constraint::Unique(_))
            | Alteration::SetLayout { .. } => Pass::Keys,
            Alteration::AddConstraint(_)
            | Alteration::SetDefault { .. }
            | Alteration::AddIdentity { .. } => Pass::Constraints,
            _ => Pass::Others,
        }
    }
}

/// Carries out one part of the statement. Returns the parts that it adds to later passes.
async fn apply(
    context: &mut StatementContext<'_>,
    relation: &mut Relation,
    alteration: &Alteration,
) -> Result<Vec<Alteration>> {
    let mut later = Vec::new();
    match alteration {
        Alteration::Rename(name) => rename_relation(context, relation, None, Some(name))?,
        Alteration::SetSchema(schema) => rename_relation(context, relation, Some(schema), None)?,
        Alteration::Restart { column: None, first } => {
            restart_sequence(context, relation, *first).await?
        }
        Alteration::SetOptions(changes) => {
            let options = ViewOptions::of(&context.scope(), relation.oid)?.with(changes)?;
            options.store(context.transaction, relation.oid);
        }
        Alteration::OwnedBy(column) => {
            if serves_an_identity(&context.scope(), relation)? {
                return Err(SqlError::unsupported("changing what owns an identity's sequence"));
            }
            let role = context.scope().owner_of(relation)?;
            if let Body::Sequence(sequence) = &mut relation.body {
                sequence.owner = sequence_owner(context, &role, column.as_ref())?;
            }
        }
        Alteration::SetLayout { distribution, order_by } => {
            set_layout(context, relation, distribution.as_ref(), order_by.as_deref()).await?
        }
        Alteration::EnablePolicies(_) | Alteration::ForcePolicies(_) => {
            switch_policies(context, relation, alteration)?
        }
        _ => alter_table(context, relation, alteration, &mut later).await?,
    }
    store_relation(context, relation);
    Ok(later)
}

fn rename_relation(
    context: &mut StatementContext<'_>,
    relation: &mut Relation,
    schema: Option<&String>,
    name: Option<&String>,
) -> Result<()> {
    let wanted =
        [schema.unwrap_or(&relation.schema).clone(), name.unwrap_or(&relation.name).clone()];
    let (schema, name) = context.scope().resolve_new_name(&wanted, false)?;
    if schema.starts_with(catalog::TEMPORARY_PREFIX) != relation.is_temporary() {
        return Err(SqlError::unsupported("moving a relation into or out of a temporary schema"));
    }
    ensure_free(context, &schema, &name)?;
    for index in relation.index_names().filter(|_| schema != relation.schema) {
        ensure_free(context, &schema, index)?;
    }
    for mut sequence in if schema == relation.schema {
        Vec::new()
    } else {
        sequences_of(context, relation.oid, None)?
    } {
        rename_relation(context, &mut sequence, Some(&schema), None)?;
        store_relation(context, &sequence);
    }
    if schema != relation.schema && relation.table().is_some() {
        Object::Relation(relation.oid).date_move(context.transaction, &relation.schema)?;
    }
    catalog::remove(context.transaction, relation);
    (relation.schema, relation.name) = (schema, name);
    Ok(())
}

async fn alter_table(
    context: &mut StatementContext<'_>,
    relation: &mut Relation,
    alteration: &Alteration,
    later: &mut Vec<Alteration>,
) -> Result<()> {
    expect_plain_table(relation)?;
    let (oid, Body::Table(table)) = (relation.oid, &mut relation.body) else {
        unreachable!("the kind was checked")
    };
    match alteration {
        Alteration::AddColumn { column, constraints, if_not_exists } => {
            if let Err(taken) = table.ensure_unused(&column.name) {
                return context.client.fail_or_skip(taken, *if_not_exists);
            }
            add_column(context, relation, column).await?;
            later.extend(constraints.iter().cloned().map(Alteration::AddConstraint));
        }
        Alteration::DropColumn { name, if_exists, cascade } => match table.column_mut(name) {
            Err(missing) => context.client.fail_or_skip(missing, *if_exists)?,
            Ok(&mut catalog::ColumnDefinition { id, .. }) => {
                drop_column(table, id, name)?;
                // The catalog still has the table with the column.
                let mut users = users_of(context, oid, TablePart::Column(id)).await?;
                let policies = policies_using(context, oid, TablePart::Column(id)).await?;
                drop_policies(context, policies, &format!("column {name}"), *cascade)?;
                super::grants::forget_column(context, oid, id)?;
                drop_broken_references(
                    context,
                    relation,
                    &format!("column {name} of table {}", relation.name),
                    *cascade,
                )?;
                drop_relations(context, sequences_of(context, oid, Some(id))?, *cascade).await?;
                if let Some(user) = users.first().filter(|_| !cascade) {
                    let column = format!("column {name} of table {}", relation.name);
                    return Err(super::drop::still_needed(&column, user));
                }
                // Some may have gone with the column's sequence.
                users.retain(|user| context.scope().relation_of(user.oid).is_ok());
                drop_relations(context, users, true).await?;
                // Other columns may have lost their defaults with that sequence.
                *relation = context.scope().relation_of(oid)?;
            }
        },
        Alteration::RenameColumn { from, to } => {
            table.column_mut(from)?;
            table.ensure_unused(to)?;
            table.column_mut(from)?.name.clone_from(to);
            table.rename_in_indexes(from, to)?;
        }
        Alteration::SetDefault { column: name, default } => {
            let column = table.column_mut(name)?;
            refuse_identity(column)?;
            let fixed =
                |default| compile_default(&context.scope(), &column.name, column.sql_type, default);
            column.default = default.as_ref().map(fixed).transpose()?.map(|(text, _)| text);
            note_new_default(context, relation, name).await?;
        }
        Alteration::SetNotNull { column, not_null } => {
            let id = table.column_mut(column)?.id;
            if !not_null && table.key_name.is_some() && table.key.contains(&id) {
                return Err(SqlState::INVALID_TABLE_DEFINITION
                    .error(format!("column \"{column}\" is in a primary key")));
            }
            if !not_null {
                refuse_identity(table.column_mut(column)?)?;
            }
            if !std::mem::replace(&mut table.column_mut(column)?.not_null, *not_null) && *not_null {
                validate_row_constraints(context, with_checks(relation, |_| false)?).await?;
            }
        }
        Alteration::SetType { .. } => unreachable!("types are changed together"),
        Alteration::AddIdentity { column: name, generated, options } => {
            let column = table.column_mut(name)?.clone();
            if !column.not_null || column.default.is_some() {
                return Err(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE
                    .error(format!("column \"{name}\" must be NOT NULL and have no default")));
            }
            let spec = ColumnSpec {
                sequence: Some(options.clone()),
                ..ColumnSpec::new(column.name, column.sql_type)
            };
            let default = default_for(context, relation, column.id, &spec).await?;
            let column = relation.table_mut()?.column_mut(name)?;
            (column.default, column.identity) = (default, Some(*generated));
            note_new_default(context, relation, name).await?;
        }
        Alteration::Restart { column: Some(name), first } => {
            let column = table.column_mut(name)?;
            let sequence = identity_sequence(&context.scope(), column)?;
            let plain = || {
                SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE
                    .error(format!("column \"{name}\" is not an identity column"))
            };
            restart_sequence(context, &mut sequence.ok_or_else(plain)?, *first).await?;
        }
        Alteration::RenameConstraint { from, .. } if !table.has_constraint(from) => {
            return Err(no_constraint(from, &relation.name));
        }
        Alteration::RenameConstraint { from, to } => {
            table.ensure_no_constraint(to, &relation.name)?;
            if table.index_names().any(|index| index == from) {
                ensure_free(context, &relation.schema, to)?;
            }
            table.rename_part(from, to)
        }
        Alteration::AddConstraint(constraint) => {
            add_constraint(context, relation, constraint).await?
        }
        Alteration::DropConstraint { name, cascade, .. }
            if table.key_name.as_ref() == Some(name) =>
        {
            super::primary_key::drop_primary_key(context, relation, *cascade).await?
        }
        Alteration::DropConstraint { name, if_exists, .. } if !table.has_constraint(name) => {
            context.client.fail_or_skip(no_constraint(name, &relation.name), *if_exists)?
        }
        Alteration::DropConstraint { name, cascade, .. } => {
            table.checks.retain(|check| check.name != *name);
            table
                .indexes
                .retain(|index| index.name != *name || index.kind != IndexKind::UniqueConstraint);
            table.foreign_keys.retain(|key| key.name != *name);
            drop_broken_references(
                context,
                relation,
                &format!("constraint {name} on table {}", relation.name),
                *cascade,
            )?;
        }
        Alteration::Rename(_)
        | Alteration::SetOptions(_)
        | Alteration::SetSchema(_)
        | Alteration::EnablePolicies(_)
        | Alteration::ForcePolicies(_)
        | Alteration::SetLayout { .. }
        | Alteration::Restart { .. }
        | Alteration::OwnedBy(_) => unreachable!("these apply to any relation"),
    }
    Ok(())
}

pub(super) fn expect_plain_table(relation: &Relation) -> Result<()> {
    match &relation.body {
        Body::Table(TableDefinition { query: None, .. }) => Ok(()),
        _ => Err(SqlError::unsupported(format!("altering the columns of a {}", relation.kind()))),
    }
}

fn refuse_identity(column: &catalog::ColumnDefinition) -> Result<()> {
    let refusal = || SqlError::syntax(format!("column \"{}\" is an identity column", column.name));
    column.identity.map_or(Ok(()), |_| Err(refusal()))
}

async fn add_column(
    context: &mut StatementContext<'_>,
    relation: &mut Relation,
    column: &ColumnSpec,
) -> Result<()> {
    let old = Table::new(relation.clone())?;
    let default = default_for(context, relation, old.definition.next_column, column).await?;
    let compiled = default
        .as_ref()
        .map(|text| compile_default(&context.scope(), &column.name, column.sql_type, text))
        .transpose()?
        .map(|(_, compiled)| compiled);
    let (column, table) = (ColumnSpec { default, ..column.clone() }, relation.table_mut()?);
    let arguments = Arguments::none(context.evaluation);
    let is_array = column.sql_type.element().is_some() && compiled.is_some();
    let value = match compiled {
        Some(compiled) if compiled.is_volatile() => None,
        Some(compiled) if is_array => {
            let array = compiled.array(Inputs::Arrays(&[], 1), arguments)?;
            Some(value_at(&pack_column(&array, column.sql_type)?, 0)?)
        }
        Some(compiled) => Some(match (compiled.value(arguments)?, column.precision) {
            (Value::Integer(microseconds), Some(precision)) => {
                Value::Integer(round_microseconds(microseconds, column.sql_type, precision))
            }
            (value, _) => value,
        }),
        None => Some(Value::Null),
    };
    let in_use: usize = table.columns.iter().map(|column| column.missing.heap_bytes()).sum();
    let room = MAX_MISSING_BYTES.saturating_sub(in_use);
    let missing = match value {
        Some(value) if !is_array && value.heap_bytes() <= room => value,
        value => {
            table.add_column(&column, Value::Null)?;
            table.note_added_with(old.definition.next_column, value, column.sql_type);
            return rewrite(context, relation, &old).await;
        }
    };
    let may_break = column.not_null && missing.is_null();
    table.add_column(&column, missing)?;
    if may_break {
        validate_row_constraints(context, with_checks(relation, |_| false)?).await
    } else {
        Ok(())
    }
}

async fn add_constraint(
    context: &mut StatementContext<'_>,
    relation: &mut Relation,
    constraint: &Constraint,
) -> Result<()> {
    let old = Table::new(relation.clone())?;
    let mut table = old.definition.clone();
    match constraint {
        Constraint::Check { name, condition } => {
            add_check(
                &mut table,
                &context.scope(),
                (&old.schema, &old.name),
                name.as_deref(),
                condition,
            )?;
            relation.body = Body::Table(table);
            let is_new = |check: &Check| !old.definition.has_constraint(&check.name);
            validate_row_constraints(context, with_checks(relation, is_new)?).await
        }
        Constraint::Unique(index) => add_index(context, relation, index, true).await,
        Constraint::ForeignKey(key) => add_foreign_key(context, relation, key, true).await,
        Constraint::PrimaryKey { .. } if table.key_name.is_some() => {
            Err(second_primary_key(&old.name))
        }
        Constraint::PrimaryKey { name, columns } => {
            // What was left to the default followed the hidden key, and now follows the new one.
            table.columns.retain(|column| !column.is_hidden());
            let name = key_name(&context.scope(), (&old.schema, &old.name), &table, name)?;
            let key = Some((name, &columns[..]));
            table.arrange(key, &old.distribution(), &old.order_by())?;
            relation.body = Body::Table(table);
            rewrite(context, relation, &old).await
        }
    }
}

async fn set_layout(
    context: &mut StatementContext<'_>,
    relation: &mut Relation,
    distribution: Option<&Distribution>,
    order_by: Option<&[String]>,
) -> Result<()> {
    if relation.is_incremental() {
        return Err(understudy_query::IncrementalView::refusal("a layout of its own"));
    }
    let old = Table::new(relation.clone())?;
    let key = Vec::from_iter(old.shape.key.iter().map(|&at| old.columns[at].name.clone()));
    relation.table_mut()?.arrange(
        old.definition.key_name.clone().map(|name| (name, &key[..])),
        distribution.unwrap_or(&old.distribution()),
        order_by.unwrap_or(&old.order_by()),
    )?;
    if Table::new(relation.clone())?.shape == old.shape {
        return Ok(());
    }
    rewrite(context, relation, &old).await
}

/// Copies the rows of `old` under a new id, as `relation` now defines them. Readers go on using the
/// old rows until the transaction commits.
pub(super) async fn rewrite(
    context: &mut StatementContext<'_>,
    relation: &mut Relation,
    old: &Table,
) -> Result<()> {
    relation.table_mut()?.id = new_table_id(context, &old.schema).await?;
    let new = with_checks(relation, |_| false)?;
    let rows = scan(old, copied_columns(old, &new.definition))?;
    copy_rows(context, old, new, rows).await
}

/// The table with only the checks that a change must test. A row need not still pass the others,
/// such as `ends > now()`.
pub(super) fn with_checks(
    relation: &Relation,
    is_due: impl Fn(&Check) -> bool,
) -> Result<Arc<Table>> {
    let mut relation = relation.clone();
    relation.table_mut()?.checks.retain(is_due);
    Table::new(relation)
}

/// Fails unless every row meets the table's constraints. The rows are tested where they are.
async fn validate_row_constraints(
    context: &mut StatementContext<'_>,
    table: Arc<Table>,
) -> Result<()> {
    let (scope, all) = (context.scope(), Vec::from_iter(0..table.columns.len()));
    let tested =
        checked(&mut Compiler::new(&scope, &[]), &table, scan(&table, all.clone())?, &all)?;
    // Counting each column keeps the one that carries the tests from being optimized away.
    let counts = tested.schema().columns().into_iter().map(|column| count(Expr::Column(column)));
    let counted = LogicalPlanBuilder::new(tested).aggregate(Vec::<Expr>::new(), counts)?;
    let query = context.optimize(counted.build()?).await?;
    context.next_statement().await?;
    context.stream(&query).await?.try_for_each(|_| async { Ok(()) }).await
}

/// The views and functions that use a part of the table, as the catalog now has it.
pub(super) async fn users_of(
    context: &mut StatementContext<'_>,
    table: Oid,
    part: TablePart,
) -> Result<Vec<Relation>> {
    let scope = context.scope();
    context.services.on_planning_thread(move || scope.users_of(table, part)).await
}

pub(super) async fn policies_using(
    context: &mut StatementContext<'_>,
    table: Oid,
    part: TablePart,
) -> Result<Vec<(Oid, String)>> {
    let scope = context.scope();
    context.services.on_planning_thread(move || scope.policies_using(table, Some(part))).await
}

fn no_constraint(name: &str, table: &str) -> SqlError {
    SqlState::UNDEFINED_OBJECT
        .error(format!("constraint \"{name}\" of relation \"{table}\" does not exist"))
}

fn drop_column(table: &mut TableDefinition, id: ColumnId, name: &str) -> Result<()> {
    if table.key.contains(&id) || table.order.contains(&id) {
        return Err(SqlError::unsupported(format!(
            "dropping column \"{name}\", by which the table is keyed, distributed or ordered,"
        )));
    }
    table.columns.retain(|column| column.id != id);
    table.indexes.retain(|index| !index.columns.contains(&id));
    table.foreign_keys.retain(|key| !key.columns.contains(&id));
    table.checks.retain(|check| check.columns.iter().all(|(used, _)| *used != id));
    Ok(())
}

fn scan(table: &Table, positions: Vec<usize>) -> Result<LogicalPlan> {
    Ok(LogicalPlanBuilder::new(table.scan("altered")?).select(positions)?.build()?)
}
