//! Indexes and foreign keys: making them, and keeping them true to the columns and tables that they
//! name.

use understudy_binder::Binder;
use understudy_catalog::{
    self as catalog, ForeignKey, Index, IndexKey, Oid, Relation, Table, TableDefinition,
    rename_columns,
};
use understudy_compiler::expression::{Compiler, Tables};
use understudy_compiler::scope::Scope;
use understudy_parser::SqlText;
use understudy_parser::ast::BinaryOperator;
use understudy_rows::ColumnId;
use understudy_syntax::{ForeignKeySpec, IndexKind, IndexSpec, Kind, Name, Privileges, build};
use understudy_transaction::{LockMode, ReadsFor};
use understudy_values::{Context, Result, ResultColumn, SqlError, SqlState, SqlType, TimeZone};

use super::columns::{boolean, compile_stored};
use super::names::invented_name;
use super::{ensure_free, store_relation};
use crate::context::StatementContext;
use crate::statements::integrity::{validate_foreign_key, validate_unique_index};

/// As in PostgreSQL, and as `max_index_keys` shows.
const MAX_INDEX_KEYS: usize = 32;

pub(super) async fn create_index(
    context: &mut StatementContext<'_>,
    table: &Name,
    spec: &IndexSpec,
    if_not_exists: bool,
) -> Result<()> {
    let mut relation = context.scope().require(table)?;
    if relation.is_incremental() {
        return Err(understudy_query::IncrementalView::refusal("an index"));
    }
    if let Some(Err(taken)) =
        spec.name.as_ref().map(|name| ensure_free(context, &relation.schema, name))
    {
        return context.client.fail_or_skip(taken, if_not_exists);
    }
    context.lock_table(&*Table::new(relation.clone())?, LockMode::Exclusive).await?;

    add_index(context, &mut relation, spec, true).await
}

/// Stores the relation too.
pub(super) async fn add_index(
    context: &mut StatementContext<'_>,
    relation: &mut Relation,
    spec: &IndexSpec,
    has_rows: bool,
) -> Result<()> {
    let table = Table::new(relation.clone())?;
    if spec.keys.len() > MAX_INDEX_KEYS {
        let message = format!("cannot use more than {MAX_INDEX_KEYS} columns in an index");
        return Err(SqlState::new("54011").error(message));
    }
    let index = bind_index(&context.scope(), &table, spec)?;
    let keys = &index.keys;
    let word = |key: &IndexKey| match key {
        IndexKey::Column(id) => Ok(table.definition.name_of(*id).to_owned()),
        IndexKey::Expression(text) => {
            Ok(understudy_binder::column_name(&text.expression()?).replace("?column?", "expr"))
        }
    };
    let words = keys.iter().map(word).collect::<Result<Vec<_>>>()?.join("_");
    let label = if spec.kind == IndexKind::UniqueConstraint { "key" } else { "idx" };
    let name = match &spec.name {
        Some(name) => name.clone(),
        None => invented_name(&table.name, &words, label, |name| {
            Ok(table.definition.has_constraint(name)
                || super::is_taken_in(&context.scope(), &table.schema, name)?)
        })?,
    };
    ensure_free(context, &table.schema, &name)?;
    if spec.kind == IndexKind::UniqueConstraint {
        table.definition.ensure_no_constraint(&name, &table.name)?;
    }
    if spec.kind == IndexKind::Plain && keys.iter().any(|key| key.column().is_none()) {
        context.client.notice(format!(
            "index \"{name}\" will find rows only by those of its keys that are plain columns"
        ));
    }
    let index = Index { name, ..index };
    relation.table_mut()?.indexes.push(index.clone());
    store_relation(context, relation);
    if has_rows && index.is_unique() {
        validate_unique_index(context, &table, &index).await
    } else {
        Ok(())
    }
}

/// The table that has the index which a statement names, and the index's own name.
fn find_index(context: &StatementContext<'_>, name: &Name) -> Result<(Relation, String)> {
    let scope = context.scope();
    let (schema, own) = scope.split(name)?;
    for schema in
        schema.map_or_else(|| scope.schemas_searched(true).collect(), |schema| vec![schema])
    {
        if let Some(relation) = catalog::holder_of_index(&scope.catalog, schema, own)? {
            return scope.must_own_relation(&relation).map(|()| (relation, own.to_owned()));
        }
    }
    Err(SqlState::UNDEFINED_OBJECT.error(format!("index \"{}\" does not exist", name.join("."))))
}

pub(super) async fn drop_index(
    context: &mut StatementContext<'_>,
    name: &Name,
    if_exists: bool,
    cascade: bool,
) -> Result<()> {
    let (mut relation, name) = match find_index(context, name) {
        Err(missing) if missing.state == SqlState::UNDEFINED_OBJECT => {
            return context.client.fail_or_skip(missing, if_exists);
        }
        found => found?,
    };
    context.lock_table(&*Table::new(relation.clone())?, LockMode::Exclusive).await?;
    if relation.table_mut()?.has_constraint(&name) {
        let message = format!(
            "cannot drop index {name} because constraint {name} on table {} requires it",
            relation.name
        );
        return Err(SqlState::DEPENDENT_OBJECTS_STILL_EXIST.error(message));
    }
    relation.table_mut()?.indexes.retain(|index| index.name != name);
    drop_broken_references(context, &mut relation, &format!("index {name}"), cascade)
}

pub(super) fn rename_index(
    context: &mut StatementContext<'_>,
    name: &Name,
    new: &str,
    if_exists: bool,
) -> Result<()> {
    let (mut relation, name) = match find_index(context, name) {
        Err(missing) if missing.state == SqlState::UNDEFINED_OBJECT => {
            return context.client.fail_or_skip(missing, if_exists);
        }
        found => found?,
    };
    ensure_free(context, &relation.schema, new)?;
    if let Some(table) = relation.table().filter(|table| table.has_constraint(&name)) {
        table.ensure_no_constraint(new, &relation.name)?;
    }
    relation.table_mut()?.rename_part(&name, new);
    store_relation(context, &relation);
    Ok(())
}

/// Stores the relation too.
pub(super) async fn add_foreign_key(
    context: &mut StatementContext<'_>,
    relation: &mut Relation,
    spec: &ForeignKeySpec,
    has_rows: bool,
) -> Result<()> {
    store_relation(context, relation);
    let mut parent = context.scope().require(&spec.parent)?;
    parent.expect_kind(Kind::Table)?;
    context.scope().may_use_columns(&parent, Privileges::REFERENCES, [])?;
    if parent.is_temporary() != relation.is_temporary() {
        return Err(SqlState::INVALID_TABLE_DEFINITION
            .error("a foreign key cannot join a temporary table and a permanent one"));
    }
    let (ours, theirs) = (Table::new(relation.clone())?, Table::new(parent.clone())?);
    let purpose = context.transaction.read_for(ReadsFor::Constraint);
    context.lock_table(&theirs, LockMode::Exclusive).await?;
    context.transaction.read_for(purpose);
    let columns = ours.ids(&spec.columns)?;
    let referenced = match spec.referenced[..] {
        [] if theirs.row_id().is_some() => {
            return Err(SqlState::UNDEFINED_OBJECT.error(format!(
                "there is no primary key for referenced table \"{}\"",
                theirs.name
            )));
        }
        [] => theirs.definition.key.clone(),
        _ => theirs.ids(&spec.referenced)?,
    };
    let each = referenced.iter().copied().map(Some);
    context.scope().may_use_columns(&parent, Privileges::REFERENCES, each)?;
    if columns.len() != referenced.len() {
        return Err(SqlState::new("42830")
            .error("number of referencing and referenced columns for foreign key disagree"));
    } else if !theirs.definition.is_unique_by(&referenced) {
        let message = format!(
            "there is no unique constraint matching given keys for referenced table \"{}\"",
            theirs.name
        );
        return Err(SqlState::new("42830").error(message));
    }
    let name = match &spec.name {
        Some(name) => {
            ours.definition.ensure_no_constraint(name, &ours.name).map(|()| name.clone())?
        }
        None => invented_name(&ours.name, &spec.columns.join("_"), "fkey", |name| {
            Ok(ours.definition.has_constraint(name))
        })?,
    };
    let equal = |(&id, &other): (_, _)| {
        build::binary(
            ours.column_with_id("child", id),
            BinaryOperator::Eq,
            theirs.column_with_id("parent", other),
        )
    };
    let test = build::all(columns.iter().zip(&referenced).map(equal)).expect("a key has columns");
    let tables = [ours.called("child"), theirs.called("parent")];
    Compiler::new(&context.scope(), &[]).condition(&test, &tables).map_err(|error| {
        // Such as a timeout, which says nothing about the types.
        if ["53", "57"].iter().any(|class| error.state.code().starts_with(class)) {
            return error;
        }
        SqlState::DATATYPE_MISMATCH
            .error(format!("foreign key constraint \"{name}\" cannot be implemented"))
            .with_detail(error.message)
    })?;

    let ForeignKeySpec { on_delete, on_update, is_deferred, .. } = *spec;
    let key = ForeignKey {
        name: name.clone(),
        columns,
        parent: parent.oid,
        referenced,
        on_delete,
        on_update,
        is_deferred,
    };
    relation.table_mut()?.foreign_keys.push(key);
    let (child, mut referrers) = (
        relation.oid,
        Vec::from_iter(context.scope().references_to(&theirs)?.iter().map(|(table, _)| table.oid)),
    );
    referrers.retain(|&other| other != child);
    referrers.dedup();
    referrers.push(child);
    let parent = if parent.oid == child { &mut *relation } else { &mut parent };
    parent.table_mut()?.referrers = referrers;
    store_relation(context, parent);
    store_relation(context, relation);
    if has_rows { validate_foreign_key(context, child, name).await } else { Ok(()) }
}

/// Stores a table that has lost `what`, and deals with the foreign keys that needed it.
pub(super) fn drop_broken_references(
    context: &mut StatementContext<'_>,
    relation: &mut Relation,
    what: &str,
    cascade: bool,
) -> Result<()> {
    store_relation(context, relation);
    let table = Table::new(relation.clone())?;
    for (child, key) in context.scope().references_to(&table)? {
        if !table.definition.is_unique_by(&key.referenced) {
            drop_reference(context, child.oid, &key, what, cascade)?;
        }
    }
    context.scope().relation_of(relation.oid).map(|stored| *relation = stored)
}

pub(super) fn drop_reference(
    context: &mut StatementContext<'_>,
    child: Oid,
    key: &ForeignKey,
    needing: &str,
    cascade: bool,
) -> Result<()> {
    let mut child = context.scope().relation_of(child)?;
    let constraint = format!("constraint {} on table {}", key.name, child.name);
    if !cascade {
        return Err(super::drop::needed_by(needing, &constraint));
    }
    context.client.notice(format!("drop cascades to {constraint}"));
    child.table_mut()?.foreign_keys.retain(|other| other.name != key.name);
    store_relation(context, &child);
    Ok(())
}

/// After the values of the columns that `is_new` picks have been computed anew. A deferred foreign
/// key on other columns may be broken until the commit.
pub(super) async fn validate_cross_row_constraints(
    context: &mut StatementContext<'_>,
    relation: &Relation,
    is_new: impl Fn(&ColumnId) -> bool,
) -> Result<()> {
    store_relation(context, relation);
    let table = Table::new(relation.clone())?;
    for index in table.definition.indexes.iter().filter(|index| index.is_unique()) {
        validate_unique_index(context, &table, index).await?;
    }
    let mut keys = context.scope().references_to(&table)?;
    keys.retain(|(_, key)| key.referenced.iter().any(&is_new));
    let own = table.definition.foreign_keys.iter().filter(|key| key.columns.iter().any(&is_new));
    keys.splice(..0, own.map(|key| (table.clone(), key.clone())));
    for (child, key) in keys {
        validate_foreign_key(context, child.oid, key.name).await?;
    }
    Ok(())
}

/// Binds an index's keys and predicate. Its name is empty unless `spec` gives one.
pub(super) fn bind_index(scope: &Scope, table: &Table, spec: &IndexSpec) -> Result<Index> {
    let (tables, mut columns) = ([table.called(&table.name)], Vec::new());
    let id = |position: usize| table.definition.columns[position].id;
    let mut bind = |written: &SqlText, target: Option<&ResultColumn>| {
        let (text, compiled) = compile_stored(scope, written, &tables, target)?;
        if compiled.is_volatile() || !is_same_in_all_sessions(scope, &text, &tables, target)? {
            return Err(
                SqlState::new("42P17").error("functions in an index must be marked IMMUTABLE")
            );
        }
        if compiled.sql_type == SqlType::Json {
            return Err(SqlState::UNDEFINED_OBJECT
                .error("data type json has no equality, and cannot be indexed"));
        }
        columns.extend(compiled.columns().into_iter().map(id));
        Ok((rename_columns(&text, |_| None)?, compiled.as_column()))
    };
    let mut keys = Vec::new();
    for key in &spec.keys {
        let (text, column) = bind(key, None)?;
        keys.push(
            column.map_or(IndexKey::Expression(text), |position| IndexKey::Column(id(position))),
        );
    }
    let predicate = spec
        .predicate
        .as_ref()
        .map(|it| bind(it, Some(&boolean())))
        .transpose()?
        .map(|(text, _)| text);
    let IndexSpec { kind, nulls_are_distinct, .. } = *spec;
    Ok(Index {
        name: spec.name.clone().unwrap_or_default(),
        kind,
        keys,
        predicate,
        columns,
        nulls_are_distinct,
        orders: spec.orders.clone(),
    })
}

/// If two sessions could disagree on a key, each could add a row that the other finds to be a
/// duplicate.
fn is_same_in_all_sessions(
    scope: &Scope,
    text: &SqlText,
    tables: &Tables,
    target: Option<&ResultColumn>,
) -> Result<bool> {
    let tree = text.expression()?;
    let bind_in = |zone, is_day_first| {
        let mut binder = Binder::new(
            scope,
            Context { time_zone: TimeZone::parse(zone)?, is_day_first, ..scope.context },
            &[],
        );
        let bound = binder.expression(&tree, tables, target)?;
        Ok::<_, SqlError>(Some(bound).filter(|_| !binder.is_momentary()))
    };
    let in_utc = bind_in("UTC", false)?;
    Ok(in_utc.is_some() && in_utc == bind_in("Asia/Tokyo", true)?)
}

/// What would define the index again.
pub(super) fn index_spec(
    scope: &Scope,
    table: &TableDefinition,
    index: &Index,
) -> Result<IndexSpec> {
    let again = |text: &SqlText| scope.with_calls_qualified(text);
    Ok(IndexSpec {
        name: Some(index.name.clone()),
        kind: index.kind,
        keys: table.keys_of(index).iter().map(again).collect::<Result<_>>()?,
        orders: index.orders.clone(),
        predicate: index.predicate.as_ref().map(again).transpose()?,
        nulls_are_distinct: index.nulls_are_distinct,
    })
}
