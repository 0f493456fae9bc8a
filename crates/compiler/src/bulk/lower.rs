//! From `INSERT`, `UPDATE`, `DELETE` and `MERGE` to one `SELECT`.
//!
//! All but a plain `INSERT` are taken as a `MERGE`: a join that finds the table's rows, and a list
//! of arms of which each row takes the first that applies. `UPDATE` and `DELETE` have a single arm.
//! `ON CONFLICT` joins the proposed rows to the table by key, and adds an arm that inserts those
//! with no match. [`Lowering`] then makes the query.

use std::sync::Arc;

use datafusion::logical_expr::LogicalPlan;
use understudy_binder::{has_written_order, is_list};
use understudy_catalog::Table;
use understudy_catalog::error::UPSERT;
use understudy_parser::ast::{self, BinaryOperator, Expr};
use understudy_syntax::{Action, Arm, Change, ConflictTarget, Effect, Privileges, build};
use understudy_values::{Result, SqlState, SqlType};

use super::conflicts::{numbered, with_firsts_marked};
use super::layout::{Lowered, RepeatedKey, checked, whole_rows};
use super::modifying_with::inserted_earlier;
use super::policies::Enforcer;
use super::returning::Returning;
use super::select_list::{Lowering, hidden};
use super::upserts::{
    EXCLUDED, IS_FIRST, ORDINAL, acts_on_itself, conflicts_with, may_vacate, sets_once,
};
use crate::expression::Compiler;
use crate::scope::{GUARDED_TARGET, Guard};
use crate::targets::{self, Arbiter, RowPattern};

pub fn lower(compiler: &mut Compiler, change: &Change) -> Result<Lowered> {
    let (table, mut guard) = compiler.scope.target_of(change)?;
    // The policies for `SELECT` apply if it reads a column, and only binding can tell that.
    if let Some(blind) = guard.as_ref().filter(|it| it.has_policies()).map(Guard::blind) {
        let mut trial = Compiler { scope: compiler.scope, binder: compiler.binder.for_trial() };
        match lower_guarded(&mut trial, change, table.clone(), Some(blind.clone())) {
            Ok(_) => guard = Some(blind),
            Err(error) if error.state == SqlState::INSUFFICIENT_PRIVILEGE => {}
            Err(error) => return Err(error),
        }
    }
    lower_guarded(compiler, change, table, guard)
}

fn lower_guarded(
    compiler: &mut Compiler,
    change: &Change,
    table: Arc<Table>,
    guard: Option<Guard>,
) -> Result<Lowered> {
    // An upsert is bound in two parts, which must see the same rows in each `WITH` query.
    let outer_tables = compiler.binder.begin_with(change.with.as_ref())?;
    guard.iter().try_for_each(|it| it.provide_target(compiler.scope, &table, &change.action))?;
    let guard = guard.map(Arc::new);
    let mut lowered = lower_within_with(compiler, change, table, guard.as_ref())?;
    if let Some((guard, returning)) = guard.zip(lowered.returning.as_ref()) {
        guard.may_read(|position| returning.reads(position))?;
    }
    compiler.binder.end_with(outer_tables)?;
    let is_one_row = |source| build::rows_of_values(source).is_some_and(|rows| rows.len() == 1);
    let has_one_row = matches!(&change.action, Action::Insert { source, .. }
        if source.as_deref().is_none_or(is_one_row));
    if let Some(returning) = lowered.returning.as_mut().filter(|_| !has_one_row) {
        lowered.plan = returning.with_own_numbers(lowered.plan)?;
    }
    Ok(lowered)
}

fn lower_within_with(
    compiler: &mut Compiler,
    change: &Change,
    table: Arc<Table>,
    guard: Option<&Arc<Guard>>,
) -> Result<Lowered> {
    let reference = |alias| match guard {
        Some(_) => {
            let name = [&build::provided(GUARDED_TARGET)[..], &table.full_name()].concat();
            build::table(&name, Some(alias))
        }
        None => table.reference(alias),
    };
    let (scope, target) = (compiler.scope, reference(&change.alias));
    let with_policies = guard.filter(|guard| guard.has_policies());
    let enforcer = with_policies.map(|guard| Enforcer { scope, guard, table: &table });
    let lowering = |from, condition, arms, repeated_key| Lowering {
        change,
        guard: guard.cloned(),
        table: table.clone(),
        from,
        condition,
        arms,
        repeated_key,
        arbiters: Vec::new(),
        kept_arbiters: Vec::new(),
        is_source_ordered: false,
    };
    match &change.action {
        Action::Insert { columns, overrides, source, conflict } => {
            let rows = proposed_rows(compiler, &table, columns, *overrides, source.as_deref())?;
            // Clients pair the returned rows with those that they sent by position, whether they
            // sent a list, arrays or a JSON document. An action shows their order too.
            let returns_rows = !change.returning.is_empty();
            let shows_order =
                returns_rows || conflict.as_ref().is_some_and(|it| acts_on_itself(&table, &it.arm));
            let comes_in_order =
                || understudy_query::reads(&rows).is_empty() || has_written_order(&rows);
            let is_source_ordered =
                source.as_deref().is_none_or(has_order) || (shows_order && comes_in_order());
            let Some(targets::Arbitration { arm, arbiters }) = targets::arbitration(
                &mut compiler.binder,
                (&table, &change.alias),
                conflict.as_ref(),
            )?
            else {
                let returning =
                    Returning::bind(compiler, &change.returning, &[table.called(&change.alias)])?;
                let mut lowered = Lowered::inserting(
                    compiler,
                    table.clone(),
                    rows,
                    is_source_ordered,
                    returning,
                )?;
                lowered.plan =
                    enforcer.iter().try_fold(lowered.plan, |rows, it| it.of_inserts(rows))?;
                return Ok(lowered);
            };
            // Whoever names a key learns which row has the proposed one.
            let names_key = conflict.iter().any(|it| !matches!(it.target, ConflictTarget::Any));
            if let Some(guard) = guard.filter(|_| names_key) {
                let ids = Vec::from_iter(arbiters.iter().flat_map(|it| it.columns(&table)));
                guard.may_read(|position| ids.contains(&&table.definition.columns[position].id))?;
            }
            // As in PostgreSQL, a proposed row must be valid even if it is never inserted.
            let mut rows =
                checked(compiler, &table, rows, &Vec::from_iter(0..table.columns.len()))?;
            let (mut columns, does_nothing) =
                (table.columns.clone(), matches!(arm.effect, Effect::Nothing));
            // A slice itself notices two changes of one primary key, but not a row that `WHERE`
            // passes over.
            let compares_rows = does_nothing
                || may_vacate(&table, arm, &arbiters)
                || !matches!(arbiters[..], [Arbiter::PrimaryKey])
                || (is_source_ordered && (arm.condition.is_some() || acts_on_itself(&table, arm)));
            if compares_rows || (returns_rows && is_source_ordered) {
                rows = numbered(compiler.scope.services.engine().state(), rows, is_source_ordered)?;
                let sql_type = if is_source_ordered { SqlType::Int8 } else { SqlType::Bytea };
                columns.push(hidden(ORDINAL.to_owned(), sql_type));
            }
            if sets_once(&table, arm, &arbiters) {
                rows = with_firsts_marked(compiler, &table, &arbiters, (rows, is_source_ordered))?;
                columns.push(hidden(IS_FIRST.to_owned(), SqlType::Bool));
            }
            rows = enforcer.iter().try_fold(rows, |rows, it| it.of_inserts(rows))?;
            compiler.scope.provide(EXCLUDED, rows, columns);

            // A join on `OR` compares every pair of rows. Where no conflicting row is needed, each
            // arbiter but the first gets an anti-join of its own.
            let (joined, others) = arbiters.split_at(if does_nothing { 1 } else { arbiters.len() });
            let tests = joined
                .iter()
                .map(|arbiter| conflicts_with(&table, (&change.alias, guard.is_some()), arbiter));
            let tests = tests.collect::<Result<Vec<_>>>()?.into_iter();
            let on = tests.reduce(|one, other| build::binary(one, BinaryOperator::Or, other));
            let from = build::join(
                build::table(&build::provided(EXCLUDED), None),
                target,
                on.expect("there is an arbiter"),
                true,
            );
            let is_free = |(rows, is_guarded, arbiter)| {
                Ok(build::not_exists(
                    rows,
                    Some(conflicts_with(&table, ("existing", is_guarded), arbiter)?),
                ))
            };
            let mut searches = Vec::from_iter(
                others.iter().map(|arbiter| (reference("existing"), guard.is_some(), arbiter)),
            );
            let inserted = inserted_earlier(&table);
            if compiler.scope.is_provided(&inserted) {
                let rows = build::table(&build::provided(&inserted), Some("existing"));
                searches.extend(arbiters.iter().map(|arbiter| (rows.clone(), false, arbiter)));
            }
            let condition =
                build::all(searches.into_iter().map(is_free).collect::<Result<Vec<_>>>()?);

            let values =
                table.positions(&[])?.into_iter().map(|at| table.column_at(EXCLUDED, at)).collect();
            let insert = Arm {
                matched: false,
                condition: None,
                effect: Effect::Insert { columns: Vec::new(), values },
            };
            let repeated_key =
                if does_nothing { RepeatedKey::InsertOne } else { RepeatedKey::Fail(UPSERT) };
            let keeps_keys = !does_nothing && !may_vacate(&table, arm, &arbiters);
            Lowering {
                kept_arbiters: if keeps_keys { arbiters.clone() } else { Vec::new() },
                arbiters: if compares_rows { arbiters } else { Vec::new() },
                is_source_ordered,
                ..lowering(vec![from], condition, vec![arm.clone(), insert], repeated_key)
            }
        }
        Action::Search { effect, from, condition } => {
            // A parameter takes its type from its first use, and `SET` is read last.
            if from.is_empty() && build::has_parameter(&change.returning) {
                let nothing = vec![Expr::value(ast::Value::Null)];
                let found = build::select(nothing, vec![target.clone()], condition.clone());
                compiler.binder.assignments(change.verb(), &found, &[])?;
                Returning::bind(compiler, &change.returning, &[table.called(&change.alias)])?;
            } else if matches!(effect, Effect::Update(_)) && build::has_parameter(&change.returning)
            {
                let typing = change.returning.iter().filter_map(|item| match item {
                    ast::SelectItem::UnnamedExpr(expr)
                    | ast::SelectItem::ExprWithAlias { expr, .. } => {
                        build::has_parameter(expr).then(|| expr.clone())
                    }
                    _ => None,
                });
                let tables = [&target].into_iter().chain(from).cloned().collect();
                let found = build::select(typing.collect(), tables, condition.clone());
                compiler.binder.assignments(change.verb(), &found, &[])?;
            }
            let arm = Arm { matched: true, condition: None, effect: effect.clone() };
            let repeated_key =
                if from.is_empty() { RepeatedKey::Impossible } else { RepeatedKey::ChangeOnce };
            lowering(
                [target].into_iter().chain(from.clone()).collect(),
                condition.clone(),
                vec![arm],
                repeated_key,
            )
        }
        Action::Merge { source, on, arms } => {
            let from = build::join(
                (**source).clone(),
                target,
                on.clone(),
                arms.iter().any(|arm| !arm.matched),
            );
            for arm in arms {
                if let Effect::Insert { columns, values } = &arm.effect {
                    targets::leave_generated(
                        &table,
                        RowPattern::new(&table, columns, values.len())?.overridden(&[values]),
                    )?;
                }
            }
            lowering(vec![from], None, arms.clone(), RepeatedKey::Fail("MERGE"))
        }
    }
    .finish(compiler)
}

/// Whether a query lists its rows, or sorts them.
fn has_order(query: &ast::Query) -> bool {
    query.order_by.is_some() || is_list(&query.body)
}

/// A plan of whole rows for the table, with defaults filled in.
fn proposed_rows(
    compiler: &mut Compiler,
    table: &Table,
    columns: &[String],
    overrides: bool,
    source: Option<&ast::Query>,
) -> Result<LogicalPlan> {
    let Some(source) = source else {
        let one_row = datafusion::logical_expr::LogicalPlanBuilder::empty(true).build()?;
        return whole_rows(compiler, table, one_row, &RowPattern::new(table, &[], 0)?);
    };
    let positions = table.positions(columns)?;
    let written = build::rows_of_values(source);
    let mut source = source.clone();
    if let ast::SetExpr::Values(values) = source.body.as_mut() {
        let cells = values.rows.iter_mut().flat_map(|row| row.content.iter_mut().zip(&positions));
        for (cell, &position) in cells.filter(|(cell, _)| build::is_default(cell)) {
            *cell = table.default_of(position)?;
        }
    }
    let assigned: Vec<_> = positions.iter().map(|&position| Some(table.target(position))).collect();
    let planned = compiler.binder.query_into(&source, &assigned)?;
    let pattern = RowPattern::new(table, columns, planned.columns.len())?;
    compiler.scope.may_assign(table, Privileges::INSERT, pattern.given.iter().copied())?;
    match &written {
        _ if overrides => {}
        Some(rows) => targets::leave_generated(table, pattern.overridden(rows))?,
        None => targets::leave_generated(table, pattern.given.clone())?,
    }
    let rows = whole_rows(compiler, table, planned.plan.clone(), &pattern)?;
    if compiler.scope.notes.lock().sequence_reads == 0 {
        return Ok(rows);
    }
    // PostgreSQL computes a single row in the table's order, with the defaults in their places.
    if let (Some([row]), ast::SetExpr::Values(values)) = (written.as_deref(), &mut *source.body) {
        let is_given = |position: &usize| table.row_id() != Some(*position);
        let cells = pattern.complete(row)?.enumerate().filter(|(position, _)| is_given(position));
        let given: Vec<usize>;
        (given, values.rows[0].content) = cells.map(|(at, cell)| (at, cell.clone())).unzip();
        let assigned = Vec::from_iter(given.iter().map(|&at| Some(table.target(at))));
        let row = compiler.binder.query_into(&source, &assigned)?.plan;
        return whole_rows(compiler, table, row, &RowPattern { given, ..pattern });
    }
    // The optimizer would merge the two projections, and so make the calls in the table's order.
    whole_rows(compiler, table, understudy_binder::with_effects_kept(planned.plan)?, &pattern)
}
