//! `CREATE TABLE`, `CREATE VIEW` and `CREATE SCHEMA`.

use std::sync::Arc;

use datafusion::logical_expr::LogicalPlan;
use understudy_binder::{Binder, BoundQuery};
use understudy_catalog::access::Object;
use understudy_catalog::error::failed;
use understudy_catalog::{
    self as catalog, Binding, Body, MAX_COLUMNS, Relation, Table, TableDefinition, ViewDefinition,
    ViewOptions, without_places,
};
use understudy_compiler::bulk::{BulkWrite, Lowered, whole_rows};
use understudy_compiler::expression::Compiler;
use understudy_compiler::scope::{Needed, Purpose, Scope};
use understudy_compiler::targets::RowPattern;
use understudy_parser::{SqlText, ast};
use understudy_rows::Value;
use understudy_syntax::{ColumnSpec, Constraint, Distribution, Kind, NewTable, NewView};
use understudy_values::{Result, SqlError, SqlState, SqlType};

use super::columns::add_check;
use super::indexes::{add_foreign_key, add_index};
use super::like::copy_comments;
use super::materialized::fill_view;
use super::sequences::default_for;
use super::{
    changes_in_with, ensure_free, ensure_free_in, give_to_user, new_oid, new_table_id,
    store_relation,
};
use crate::context::StatementContext;
use crate::statements::bulk::run_bulk_write;

/// Returns the number of rows, if a query filled the table.
pub(super) async fn create_table(
    context: &mut StatementContext<'_>,
    new: &NewTable,
) -> Result<Option<u64>> {
    let (schema, name) = context.scope().resolve_new_name(&new.name, new.temporary)?;
    if let Err(taken) = ensure_free(context, &schema, &name) {
        return context.client.fail_or_skip(taken, new.if_not_exists).map(|()| None);
    }
    if new.has_fill_factor {
        context
            .client
            .notice("fillfactor has no effect, since rows are not stored in pages".to_owned());
    }
    if new.is_unlogged {
        context
            .client
            .notice("UNLOGGED has no effect, since every table is kept on two workers".to_owned());
    }
    if new.drops_on_commit && !schema.starts_with(catalog::TEMPORARY_PREFIX) {
        return Err(SqlState::INVALID_TABLE_DEFINITION
            .error("ON COMMIT can only be used on temporary tables"));
    }
    let (planned, remembered) = match (&new.remembered, &new.query) {
        (Some(text), _) if new.with_no_data => {
            let (planned, view, _) = define_unread_view(context, text, &new.column_names).await?;
            (Some(planned), Some(view))
        }
        (Some(text), _) => {
            let (planned, view) =
                define_view(context, text, &new.column_names, Needed::Rows).await?;
            (Some(planned), Some(view))
        }
        (None, Some(query)) if !new.earlier_parts.is_empty() => {
            (Some(changes_in_with::describe(context, new, query.clone()).await?), None)
        }
        (None, Some(query)) => {
            let needed = if new.with_no_data { Needed::Definitions } else { Needed::Rows };
            (Some(bind_query(context, query.clone(), needed).await?.0), None)
        }
        (None, None) => (None, None),
    };
    let selected =
        planned.as_ref().map(|planned| result_columns(planned, &new.column_names)).transpose()?;
    for binding in remembered.iter().flat_map(|view| &view.bindings) {
        if context.scope().relation_of(binding.oid)?.is_temporary() {
            return Err(SqlError::unsupported("a materialized view of a temporary relation"));
        }
    }
    let precisions = planned.iter().flat_map(|planned| planned.precisions.clone());
    let selected =
        (selected.into_iter().flatten().zip(precisions)).map(|((name, sql_type), precision)| {
            ColumnSpec { precision, ..ColumnSpec::new(name, sql_type) }
        });
    let written_out = new
        .like
        .as_ref()
        .map(|like| super::like::written_out(&context.scope(), new, like))
        .transpose()?;
    let layout = written_out.as_ref().unwrap_or(new);
    let columns: Vec<_> = layout.columns.iter().cloned().chain(selected).collect();

    let mut definition = TableDefinition::empty(new_table_id(context, &schema).await?);
    let oid = catalog::take_oid(context.transaction, definition.id.number());
    definition.is_incremental = new.is_incremental;
    if remembered.is_some() && !new.with_no_data && !new.is_incremental {
        context.transaction.begin_copy(definition.id).await.map_err(failed)?;
    }
    fill_in(&mut definition, &context.scope(), (&schema, &name), &columns, layout)?;
    if let Some(like) = new.like.as_ref().filter(|like| like.comments) {
        copy_comments(context, like, oid, &definition)?;
    }
    (definition.is_populated, definition.query) =
        (remembered.is_none() || !new.with_no_data || new.is_incremental, remembered);
    let mut relation = Relation { oid, schema, name, body: Body::Table(definition) };
    if new.is_incremental {
        super::incremental::check(context, new, &relation).await?;
    }
    for column in &columns {
        let id = relation.table_mut()?.column_mut(&column.name)?.id;
        let default = default_for(context, &relation, id, column).await?;
        relation.table_mut()?.column_mut(&column.name)?.default = default;
    }
    store_relation(context, &relation);
    give_to_user(context, &relation)?;
    context.client.at_commit.to_drop.extend(new.drops_on_commit.then_some(relation.oid));
    // A foreign key may refer to a unique column of its own table that is declared later.
    for constraint in &layout.constraints {
        if let Constraint::Unique(index) = constraint {
            add_index(context, &mut relation, index, false).await?;
        }
    }
    for constraint in &layout.constraints {
        if let Constraint::ForeignKey(key) = constraint {
            add_foreign_key(context, &mut relation, key, false).await?;
        }
    }
    match planned.filter(|_| !new.with_no_data) {
        Some(_) if new.is_incremental => {
            super::incremental::build(context, &relation).await.map(Some)
        }
        Some(planned) if new.remembered.is_some() => {
            fill_view(context, &relation, planned.plan).await.map(Some)
        }
        Some(_) if !new.earlier_parts.is_empty() => {
            changes_in_with::fill(context, &*Table::new(relation)?, new).await.map(Some)
        }
        Some(planned) => fill(context, Table::new(relation)?, planned.plan).await.map(Some),
        None => Ok(None),
    }
}

/// Inserts the rows of a plan that has the table's first visible columns. Any others get their
/// defaults.
pub async fn fill(
    context: &mut StatementContext<'_>,
    table: Arc<Table>,
    rows: LogicalPlan,
) -> Result<u64> {
    fill_columns(context, table, None, rows).await
}

/// `given` are the positions of the values, unless they are those of the first visible columns.
pub(super) async fn fill_columns(
    context: &mut StatementContext<'_>,
    table: Arc<Table>,
    given: Option<Vec<usize>>,
    rows: LogicalPlan,
) -> Result<u64> {
    fill_in_scope(context.scope(), context, table, given, rows).await
}

/// The same, with the table's defaults and checks bound in `scope`.
pub(super) async fn fill_in_scope(
    scope: Scope,
    context: &mut StatementContext<'_>,
    table: Arc<Table>,
    given: Option<Vec<usize>>,
    rows: LogicalPlan,
) -> Result<u64> {
    let write = context.services.on_planning_thread(move || {
        let compiler = &mut Compiler::new(&scope, &[]);
        let pattern = match given {
            Some(given) => RowPattern { given, ..RowPattern::new(&table, &[], 0)? },
            None => RowPattern::new(&table, &[], rows.schema().fields().len())?,
        };
        let rows = whole_rows(compiler, &table, rows, &pattern)?;
        BulkWrite::new(
            scope.services.engine().state(),
            Lowered::inserting(compiler, table, rows, false, None)?,
        )
    });
    Ok(run_bulk_write(context, &write.await?, false).await?.count)
}

/// Also returns the scope, whose notes say what the query named.
async fn bind_query(
    context: &mut StatementContext<'_>,
    query: Box<ast::Query>,
    needed: Needed,
) -> Result<(BoundQuery, Scope)> {
    let scope = context.scope().needing(needed);
    let (types, values): (Vec<_>, Vec<_>) = context.client.calls.arguments.iter().cloned().unzip();
    let (planned, scope) = (context.services.on_planning_thread(move || {
        let bind = |effects| {
            let types = Vec::from_iter(types.iter().copied().map(Some));
            let binder = Binder::new(&scope, scope.context, &types).knowing(effects);
            binder.with_values(&values).query(&query)
        };
        let planned = scope.bind_statement(bind, |it| &it.plan)?;
        Ok((planned, scope))
    }))
    .await?;
    scope.notes.lock().dependencies.declare_private(context.transaction);
    Ok((planned, scope))
}

/// Binds the query of a view or a materialized view, and fixes its meaning.
async fn define_view(
    context: &mut StatementContext<'_>,
    written: &SqlText,
    names: &[String],
    needed: Needed,
) -> Result<(BoundQuery, ViewDefinition)> {
    let (scope, written) = (context.scope().needing(needed), written.clone());
    let fixing = move || {
        let tree = written.query()?;
        scope.qualify_system_tables(
            &scope.fix_literals(&written, |binder| binder.query(&tree).map(drop))?,
        )
    };
    let mut query = context.services.on_planning_thread(fixing).await?;
    let (planned, scope) = bind_query(context, query.query()?, needed).await?;
    if scope.notes.lock().reads_changes {
        return Err(SqlError::unsupported("understudy.changes in a view or a policy"));
    }
    let columns = result_columns(&planned, names)?;
    if planned.columns.iter().zip(names).any(|(column, name)| column.name != *name) {
        // The text alone must say what the columns are called, since a dump has no more.
        let names = names.iter().map(|name| SqlText::default().name(name));
        query = SqlText::of("SELECT * FROM (")
            .text(&query)
            .syntax(") AS query(")
            .list(names)
            .syntax(")");
    }
    let mut bindings = scope.take_bindings(&query)?;
    if needed == Needed::Signatures {
        let call = bindings.iter().find(|it| !it.written.is_empty() && !it.is_read());
        bindings.extend(call.map(|call| Binding::skipped_body(call.oid)));
    }
    let mut view = ViewDefinition { query, columns, bindings };
    // A table that a function reads may be moved to another schema, and a new one take its place.
    let (own, mut places) = (view.own_bindings()?, Vec::new());
    let own = foldhash::HashSet::from_iter(own.into_iter().map(|binding| &binding.written));
    for binding in view.bindings.iter().filter(|it| it.is_read() && !own.contains(&it.written)) {
        if let [bare] = &binding.written[..] {
            places.push((scope.relation_of(binding.oid)?.schema, bare.clone()));
        }
    }
    view.add_places(places)?;
    Ok((planned, view))
}

/// As [`define_view`], where the plan will not be run. Also says how much was needed.
///
/// A dump empties the search path, and does not know what a body that is a string reads, so it may
/// make that after the view. The names in such a body are then sought when the view is read, in
/// the schemas that [the text gives](without_places).
pub(super) async fn define_unread_view(
    context: &mut StatementContext<'_>,
    written: &SqlText,
    names: &[String],
) -> Result<(BoundQuery, ViewDefinition, Needed)> {
    let may_skip = !context.scope().checks_function_bodies()?;
    let (written, places) = &without_places(written);
    // A body may also be broken for now, and a policy must not be lost for that.
    let is_mistake = |state: SqlState| {
        state.code().starts_with("42") && state != SqlState::INSUFFICIENT_PRIVILEGE
    };
    match define_view(context, written, names, Needed::Definitions).await {
        Err(error) if may_skip && is_mistake(error.state) => {
            let (planned, mut view) =
                define_view(context, written, names, Needed::Signatures).await?;
            view.add_places(places.iter().cloned())?;
            Ok((planned, view, Needed::Signatures))
        }
        defined => defined.map(|(planned, view)| (planned, view, Needed::Definitions)),
    }
}

pub(super) async fn create_view(context: &mut StatementContext<'_>, new: &NewView) -> Result<()> {
    let (_, view, needed) = define_unread_view(context, &new.query, &new.column_names).await?;
    let (scope, mut temporary) = (context.scope(), new.temporary);
    for binding in &view.bindings {
        temporary |= scope.find_oid(binding.oid)?.is_some_and(|relation| relation.is_temporary());
    }
    let (schema, name) = scope.resolve_new_name(&new.name, temporary)?;
    let old = scope.find_in(&schema, &name)?.filter(|_| new.or_replace);
    let oid = match &old {
        Some(old) => {
            scope.must_own_relation(old).and(ensure_replaceable(old, &view))?;
            catalog::remove(context.transaction, old);
            old.oid
        }
        None => {
            ensure_free(context, &schema, &name)?;
            new_oid(context).await?
        }
    };
    let relation = Relation { oid, schema, name: name.clone(), body: Body::View(view.clone()) };
    store_relation(context, &relation);
    ViewOptions::default().with(&new.options)?.store(context.transaction, oid);
    if old.is_none() {
        give_to_user(context, &relation)?;
    } else if !relation.is_temporary() {
        let author = &scope.identity.session;
        Object::Relation(oid).date_author(context.transaction, author, Default::default())?;
    }
    // A replacement may have closed a circle of views.
    let scope = context.scope().with_purpose(Purpose::Checking).needing(needed);
    let checking = move || scope.bind_view((oid, &name), &view, &[], None).map(drop);
    context.services.on_planning_thread(checking).await
}

pub(super) async fn create_schema(
    context: &mut StatementContext<'_>,
    name: &str,
    if_not_exists: bool,
    owner: Option<&str>,
) -> Result<()> {
    if context.scope().has_schema(name) {
        let taken = SqlState::DUPLICATE_SCHEMA.error(format!("schema \"{name}\" already exists"));
        return context.client.fail_or_skip(taken, if_not_exists);
    } else if name.starts_with("pg_") {
        return Err(SqlState::new("42939").error(format!("unacceptable schema name \"{name}\"")));
    }
    let oid = new_oid(context).await?;
    let owner = context.scope().new_owner(owner.unwrap_or("current_user"))?;
    catalog::add_schema(context.transaction, name, oid);
    Object::Schema(name).give_to(context.transaction, &owner, (Kind::Schema, ""))
}

fn fill_in(
    definition: &mut TableDefinition,
    scope: &Scope,
    (schema, table): (&str, &str),
    columns: &[ColumnSpec],
    new: &NewTable,
) -> Result<()> {
    for column in columns {
        definition.add_column(column, Value::Null)?;
    }
    let mut primary_key = None;
    for constraint in &new.constraints {
        match constraint {
            Constraint::Check { name, condition } => {
                add_check(definition, scope, (schema, table), name.as_deref(), condition)?
            }
            Constraint::Unique(_) | Constraint::ForeignKey(_) => {}
            Constraint::PrimaryKey { .. } if primary_key.is_some() => {
                return Err(second_primary_key(table));
            }
            Constraint::PrimaryKey { name, columns } => primary_key = Some((name, &columns[..])),
        }
    }
    let named = |(name, columns)| {
        key_name(scope, (schema, table), definition, name).map(|name| (name, columns))
    };
    let primary_key = primary_key.map(named).transpose()?;
    let has_layout = new.distribution != Distribution::default() || !new.order_by.is_empty();
    match scope.variables.default_layout().filter(|_| !has_layout && !definition.is_incremental) {
        Some(clauses) => {
            let (distribution, order_by) = understudy_syntax::parse_layout(clauses)?;
            definition.arrange(primary_key, &distribution, &order_by)
        }
        None => definition.arrange(primary_key, &new.distribution, &new.order_by),
    }
}

/// A primary key counts as an index, whose name belongs to the schema.
pub(super) fn key_name(
    scope: &Scope,
    (schema, table): (&str, &str),
    definition: &TableDefinition,
    written: &Option<String>,
) -> Result<String> {
    let is_taken = |name: &str| {
        Ok(super::is_taken_in(scope, schema, name)? || definition.has_constraint(name))
    };
    let name = match written {
        Some(name) => name.clone(),
        None => super::names::invented_name(table, "", "pkey", is_taken)?,
    };
    ensure_free_in(scope, schema, &name)?;
    definition.ensure_no_constraint(&name, table).map(|()| name)
}

pub(super) fn second_primary_key(table: &str) -> SqlError {
    SqlState::INVALID_TABLE_DEFINITION
        .error(format!("multiple primary keys for table \"{table}\" are not allowed"))
}

/// A query's columns as those of a relation, the first of them renamed.
fn result_columns(planned: &BoundQuery, names: &[String]) -> Result<Vec<(String, SqlType)>> {
    if names.len() > planned.columns.len() {
        return Err(SqlError::syntax("more column names were given than the query has columns"));
    } else if planned.columns.len() > MAX_COLUMNS {
        return Err(
            SqlState::new("54011").error(format!("tables can have at most {MAX_COLUMNS} columns"))
        );
    }
    let mut columns: Vec<(String, SqlType)> = Vec::new();
    for (index, column) in planned.columns.iter().enumerate() {
        let name = names.get(index).unwrap_or(&column.name);
        if columns.iter().any(|(earlier, _)| earlier == name) {
            return Err(SqlState::DUPLICATE_COLUMN
                .error(format!("column \"{name}\" specified more than once")));
        }
        columns.push((name.clone(), column.sql_type));
    }
    Ok(columns)
}

fn ensure_replaceable(old: &Relation, new: &ViewDefinition) -> Result<()> {
    match &old.body {
        Body::View(old) if new.columns.starts_with(&old.columns) => Ok(()),
        Body::View(_) => Err(SqlState::INVALID_TABLE_DEFINITION.error(format!(
            "cannot drop, rename or change the type of a column of view \"{}\"",
            old.name
        ))),
        Body::Table(_) | Body::Sequence(_) | Body::Function(_) | Body::Procedure(_) => {
            old.expect_kind(Kind::View)
        }
    }
}
