//! `ALTER TABLE .. TYPE`, which copies the table and binds again what uses the columns.

use std::collections::BTreeMap;

use datafusion::common::Column;
use datafusion::logical_expr::{Expr, LogicalPlanBuilder};
use understudy_binder::{RowTable, with_effects_kept};
use understudy_catalog::{Body, Check, Conversion, Relation, Table};
use understudy_compiler::bulk::{by_position, project};
use understudy_compiler::expression::Compiler;
use understudy_compiler::scope::TablePart;
use understudy_parser::{SqlText, ast};
use understudy_rows::Value;
use understudy_syntax::{Alteration, build};
use understudy_values::{Result, ResultColumn, SqlError, SqlType};

use super::alter::{expect_plain_table, policies_using, users_of, with_checks};
use super::columns::{add_check, compile_default};
use super::indexes::{bind_index, index_spec, validate_cross_row_constraints};
use super::rewriting::{copied_columns, copy_rows};
use super::sequences::{identity_sequence, retype_sequence};
use super::{new_table_id, store_relation};
use crate::context::StatementContext;

/// Carries out all the statement's changes of type in one copy of the table. Each `USING` sees the
/// row as it was `before` the statement, even its columns that have just been dropped.
pub(super) async fn set_types(
    context: &mut StatementContext<'_>,
    before: &Relation,
    relation: &mut Relation,
    parts: &[Alteration],
) -> Result<()> {
    expect_plain_table(relation)?;
    let (before, old) = (Table::new(before.clone())?, Table::new(relation.clone())?);
    let (scope, mut table) = (context.scope(), old.definition.clone());
    // The new values in the statement's order, and which of them each position takes.
    let (mut values, mut converted) = (Vec::new(), BTreeMap::new());
    let (mut conversion, mut former_types) = (Conversion::of(&before, scope.context), Vec::new());
    for part in parts {
        let Alteration::SetType { column: name, sql_type, precision, using } = part else {
            unreachable!("the parts are of one pass")
        };
        let (position, sql_type) = (old.position(name)?, *sql_type);
        sql_type.packed().column_type()?;
        if !sql_type.can_be_key()
            && (old.shape.key.contains(&position) || old.shape.order.contains(&position))
        {
            return Err(SqlError::unsupported(format!("a key or an order of type {sql_type}")));
        }
        let before_change = &old.definition.columns[position];
        let missing = Some(before_change.missing.clone());
        table.note_added_with(before_change.id, missing, before_change.sql_type);
        let column = &mut table.columns[position];
        if converted.contains_key(&position) && column.sql_type != old.columns[position].sql_type {
            return Err(SqlError::unsupported(format!("altering the type of \"{name}\" twice")));
        }
        if let Some(mut sequence) = identity_sequence(&scope, column)? {
            retype_sequence(context, &mut sequence, sql_type)?;
        }
        let stops_being_text = column.sql_type.is_text() && !sql_type.is_text();
        if stops_being_text || reads_otherwise(column.sql_type, sql_type) {
            former_types.push(column.sql_type);
            // A literal beside a `varchar` is read as text.
            former_types.extend(stops_being_text.then_some(SqlType::Text));
        }
        if let Some(default) = column.default.take() {
            let default = scope.with_calls_qualified(&default)?;
            let default = with_type_of_literal(default, column.sql_type, sql_type)?;
            column.default = Some(compile_default(&scope, name, sql_type, &default)?.0);
        }
        (column.sql_type, column.precision, column.missing) = (sql_type, *precision, Value::Null);
        let part = TablePart::Column(column.id);
        if let Some(user) = users_of(context, relation.oid, part).await?.first() {
            let kind = if user.view().is_some() { "view" } else { "function" };
            let refused = format!("altering the type of a column that a {kind} uses");
            let detail = format!("{} {} uses column \"{name}\".", user.kind(), user.name);
            return Err(SqlError::unsupported(refused).with_detail(detail));
        } else if !policies_using(context, relation.oid, part).await?.is_empty() {
            return Err(SqlError::unsupported("altering the type of a column that a policy uses"));
        }

        let (written, text) = match using {
            Some((written, text)) => ((**written).clone(), text.clone()),
            None => (build::column(&old.name, name), SqlText::default().name(name)),
        };
        let (target, tables) =
            (ResultColumn { name: name.clone(), sql_type }, [before.called(&old.name)]);
        let value =
            Compiler::new(&scope, &[]).binder.expression(&written, &tables, Some(&target))?;
        conversion.add(&before, column, text, &value.expr);
        let scanned =
            |at: usize| Expr::Column(Column::new(Some("altered"), &before.columns[at].name));
        converted.insert(position, values.len());
        values.push(by_position(value.expr, &tables, scanned)?);
    }

    // A literal that got its value from a column's old type must keep that value.
    let mut columns = old.columns.clone();
    converted.keys().for_each(|&at| columns[at].sql_type = table.columns[at].sql_type);
    let keep_literals = |text: &SqlText| {
        let former = || old.called(&old.name);
        let text = scope.with_literals_cast(text, &[former()], &former_types)?;
        scope.with_sought_values_cast(&text, former(), RowTable { columns: &columns, ..former() })
    };
    let changed: Vec<_> = converted.keys().map(|&at| table.columns[at].id).collect();
    let is_affected = |check: &Check| check.columns.iter().any(|(used, _)| changed.contains(used));
    for check in std::mem::take(&mut table.checks) {
        if is_affected(&check) {
            let condition = scope.with_calls_qualified(&table.current_condition(&check)?)?;
            let condition = keep_literals(&condition)?;
            add_check(&mut table, &scope, (&old.schema, &old.name), Some(&check.name), &condition)?;
        } else {
            table.checks.push(check);
        }
    }
    let altered = Table::new(Relation { body: Body::Table(table.clone()), ..relation.clone() })?;
    for index in &mut table.indexes {
        if index.columns.iter().any(|used| changed.contains(used)) {
            let mut spec = index_spec(&scope, &old.definition, index)?;
            for text in spec.keys.iter_mut().chain(&mut spec.predicate) {
                *text = keep_literals(text)?;
            }
            *index = bind_index(&scope, &altered, &spec)?;
        }
    }

    let place = |at: usize| {
        converted.remove(&at).unwrap_or_else(|| {
            // The same statement may have dropped the primary key.
            values.push(match old.columns[at].hidden && before.row_id().is_none() {
                true => understudy_query::new_row_id(),
                false => Expr::Column(Column::new(Some("altered"), &old.columns[at].name)),
            });
            values.len() - 1
        })
    };
    let places = Vec::from_iter(copied_columns(&old, &table).into_iter().map(place));
    // The optimizer would merge the two projections, and so make the calls in the table's order.
    let rows = with_effects_kept(project(before.scan("altered")?, values)?)?;
    let rows = LogicalPlanBuilder::new(rows).select(places)?.build()?;
    table.id = new_table_id(context, &old.schema).await?;
    relation.body = Body::Table(table);
    copy_rows(context, &old, with_checks(relation, is_affected)?, rows).await?;
    validate_cross_row_constraints(context, relation, |id| changed.contains(id)).await?;
    if !old.is_temporary {
        conversion.store(
            context.transaction,
            old.oid,
            context.services.council().history_horizon(),
        )?;
    }
    store_relation(context, relation);
    Ok(())
}

/// Whether a literal that is read as the new type could differ from its old value, once converted.
fn reads_otherwise(old: SqlType, new: SqlType) -> bool {
    old.unconstrained() != new.unconstrained()
        && (!old.is_text() || matches!(old, SqlType::Char(_)))
}

/// A default such as `'007'` got its value from the column's old type, and must keep that value.
fn with_type_of_literal(default: SqlText, old: SqlType, new: SqlType) -> Result<SqlText> {
    let is_quoted = matches!(build::unnested(&default.expression()?),
        ast::Expr::Value(literal) if literal.value.clone().into_string().is_some());
    Ok(if is_quoted && reads_otherwise(old, new) {
        default.cast(old.unconstrained())
    } else {
        default
    })
}
