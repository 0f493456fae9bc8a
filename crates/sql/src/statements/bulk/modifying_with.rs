//! A statement whose `WITH` holds changes.
//!
//! All its parts see the tables as they were before it, and learn of each other only through
//! `RETURNING`. So every change is first staged, in order, each reading the staged rows of those
//! before; and only when the last part has its view of the tables are they all applied, in
//! the [order](ModifyingWith::order) in which PostgreSQL would make them.
//!
//! Each part is a query of its own, so a materialization cannot be shared between two. A `WITH`
//! query that is read more than once, and is not repeatable, is therefore staged as well. Its rows
//! then have two copies, as they must: once one part has acted on them, they cannot be computed
//! again. So is a `RETURNING` that is not repeatable, which must be computed once, and before a
//! later part draws from a sequence.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use understudy_binder::{BoundQuery, has_written_order};
use understudy_catalog::error::failed;
use understudy_compiler::bulk::{
    BulkWrite, ModifyingWith, Returning, described, inserted_earlier, numbered, project,
};
use understudy_compiler::expression::Compiler;
use understudy_compiler::plan::{ExecutionPath, Plan, lock_of};
use understudy_compiler::scope::{LastDraw, Scope, SequenceUses};
use understudy_functions::packed;
use understudy_rewrite::is_repeatable;
use understudy_syntax::Command;
use understudy_transaction::LockMode;
use understudy_values::{Result, SqlError, SqlType};

use super::{Staged, Staging, apply_staged, returned_rows, rows_in_order, stage_rows};
use crate::context::StatementContext;
use crate::results::Batches;
use crate::statements::execute::run_query;
use crate::statements::integrity::{
    TableChange, enforce_constraints, enforce_unique, locate, note_referred, refuse_own_conflicts,
    watch_during_outage,
};

/// Returns the count and the rows of the last part.
pub async fn run_modifying_with(
    context: &mut StatementContext<'_>,
    with: &ModifyingWith,
    parts: &[Arc<Command>],
    types: &[SqlType],
    values: &[ScalarValue],
) -> Result<(u64, Option<Batches>)> {
    let scope = Arc::new(context.scope());
    let mut writes = BTreeMap::<usize, (Box<BulkWrite>, Staged)>::new();
    let (mut count, mut rows) = (0, None);
    with.provide_stand_ins(&scope);
    let mut numbers = DrawnNumbers::new(with, &scope);
    for index in with.staging_order() {
        let part = &parts[index];
        numbers.begin(index);
        if matches!(**part, Command::Select { .. }) && index + 1 < parts.len() {
            let mut query = bind_query(context, &scope, part, types, values).await?;
            if with.readers[index] > 1 && !is_repeatable(&query.plan) {
                query.plan = stage_query(context, with, &query).await?;
                numbers.end(index)?;
            }
            scope.provide(&index.to_string(), query.plan, described(query.columns));
            continue;
        }
        provide_inserted(&scope, with.inserts_before(index).iter().map(|it| &writes[it]))?;
        let planned = plan_part(context, &scope, part, types, values).await?;
        // A function in this part would see every row of the changes that have been staged.
        let reads = std::mem::take(&mut scope.notes.lock().dependencies.volatile_reads);
        let refuse_if_seen = |part: &Command, write: &BulkWrite| {
            let change = part.change().map(|it| TableChange::of(write.table().clone(), it, None));
            change.map_or(Ok(()), |change| change.refuse_if_read(&reads))
        };
        for (&earlier, (write, _)) in writes.iter().filter(|(_, (_, staged))| staged.count > 0) {
            refuse_if_seen(&parts[earlier], write)?;
        }
        match planned.path {
            Some(ExecutionPath::Bulk(write)) => {
                scope.note_access_to(write.table().oid);
                context.may_write(
                    part.change().map_or("WITH", |change| change.verb()),
                    Some(write.table()),
                )?;
                let staged = stage_rows(context, &write).await?;
                if staged.count > 1 {
                    refuse_if_seen(part, &write)?;
                }
                let is_last = index + 1 == parts.len();
                if let Some(returning) = write.returning().filter(|_| !is_last) {
                    let plan = returned_plan(context, with, &write, returning, &staged).await?;
                    scope.provide(&index.to_string(), plan, returning.described());
                }
                numbers.end(index)?;
                if is_last {
                    rows = returned_rows(context, &write, &staged).await?;
                }
                writes.insert(index, (write, staged));
            }
            Some(ExecutionPath::Query(query)) => {
                context.next_statement().await?;
                let lock = lock_of(part).map(|mode| (mode, &planned.dependencies));
                rows = Some(run_query(context, query.as_custom(), lock).await?);
            }
            _ => return Err(SqlError::internal("a part of WITH was left unbound")),
        }
    }
    let mut table_changes = Vec::<TableChange>::new();
    for index in with.order() {
        let Some((write, staged)) = writes.remove(&index) else { continue };
        if staged.count > 0 {
            watch_during_outage(context, write.table());
        }
        let changed = apply_staged(context, &write, &staged).await?;
        if index + 1 == parts.len() {
            count = changed;
        }
        let Some(change) = parts[index].change().filter(|_| staged.count > 0) else { continue };
        let mut table_change = TableChange::of(write.table().clone(), change, None)
            .with(write.transition(&staged.scan)?)
            .referring(write.references(&staged.scan)?)
            .searching(&write.query.reads);
        locate(context, &mut table_change).await?;
        note_referred(context, &write, &staged, &mut table_change).await?;
        if table_changes.iter().any(|earlier| earlier.table.oid == write.table().oid) {
            refuse_own_conflicts(context, &table_change, &write.lowered.kept_arbiters).await?;
        }
        // A later part cannot make room for this one's unique values.
        if writes.values().any(|(later, _)| later.table().oid == write.table().oid) {
            enforce_unique(context, &table_change).await?;
        }
        table_changes.push(table_change);
    }
    enforce_constraints(context, table_changes).await?;
    Ok((count, rows))
}

/// Refuses a `currval` or `lastval` that would show that the parts are staged whole, and not in the
/// order in which PostgreSQL runs them.
struct DrawnNumbers<'s> {
    with: &'s ModifyingWith,
    scope: &'s Scope,
    order: Vec<usize>,
    staged: Vec<(usize, Vec<LastDraw>, SequenceUses)>,
}

impl<'s> DrawnNumbers<'s> {
    fn new(with: &'s ModifyingWith, scope: &'s Scope) -> Self {
        scope.identity.last_values.lock().take_uses();
        DrawnNumbers { with, scope, order: with.order(), staged: Vec::new() }
    }

    fn runs_before(&self, part: usize, other: usize) -> bool {
        self.order.iter().find(|it| [part, other].contains(it)) == Some(&part)
    }

    /// For a part that is about to be bound.
    fn begin(&self, part: usize) {
        let mut early = Vec::new();
        for (other, draws, _) in self.staged.iter().filter(|(_, draws, _)| !draws.is_empty()) {
            let is_later = self.runs_before(part, *other);
            let is_unfinished = self.with.is_unfinished_for(part, *other);
            early.extend(
                draws.iter().filter(|it| is_later || (is_unfinished && it.is_one_of_several)),
            );
        }
        self.scope.notes.lock().drawn_early = early;
    }

    /// For a part that has just been staged, whose numbers may have come too late for another.
    fn end(&mut self, part: usize) -> Result<()> {
        let mut values = self.scope.identity.last_values.lock();
        let (draws, uses) = (values.last_drawn(), values.take_uses());
        let has_missed = |(other, _, theirs): &(usize, _, SequenceUses)| {
            theirs.reads_draws_of(&uses) && self.runs_before(part, *other)
        };
        if self.staged.iter().any(has_missed) {
            return Err(understudy_rewrite::turns::disputed());
        }
        self.staged.push((part, draws, uses));
        Ok(())
    }
}

/// Lets an upsert find the rows that these inserts into its table have staged.
fn provide_inserted<'w>(
    scope: &Scope,
    inserts: impl Iterator<Item = &'w (Box<BulkWrite>, Staged)>,
) -> Result<()> {
    let mut all = None::<LogicalPlan>;
    for (write, staged) in inserts {
        let table = write.table();
        let row = staged.scan.schema().columns().into_iter().take(table.columns.len());
        let mut rows =
            table.unpack(project(staged.scan.clone(), row.map(Expr::Column).collect())?)?;
        if let Some(earlier) = all {
            rows = LogicalPlanBuilder::new(earlier).union(rows)?.build()?;
        }
        scope.provide(&inserted_earlier(table), rows.clone(), table.columns.clone());
        all = Some(rows);
    }
    Ok(())
}

/// What later parts read of a change.
async fn returned_plan(
    context: &mut StatementContext<'_>,
    with: &ModifyingWith,
    write: &BulkWrite,
    returning: &Returning,
    staged: &Staged,
) -> Result<LogicalPlan> {
    let (rows, order) = rows_in_order(write, staged)?;
    if returning.is_repeatable() {
        return returning.of(rows);
    }
    let has_order = order.is_some();
    stage(context, with, returning.stored(rows, order)?, has_order).await
}

/// Runs a `WITH` query into a staging table, and gives a scan of its columns there.
async fn stage_query(
    context: &mut StatementContext<'_>,
    with: &ModifyingWith,
    query: &BoundQuery,
) -> Result<LogicalPlan> {
    let columns = query.plan.schema().columns().into_iter().zip(&query.columns);
    let stored =
        columns.map(|(held, column)| packed(Expr::Column(held), column.sql_type)).collect();
    let (mut stored, has_order) =
        (project(query.plan.clone(), stored)?, has_written_order(&query.plan));
    if has_order {
        stored = numbered(context.services.engine().state(), stored, true)?;
    }
    stage(context, with, stored, has_order).await
}

/// Likewise for rows that have the form in which a table stores them. With `has_order`, their
/// last column only says in which order they are to be read.
async fn stage(
    context: &mut StatementContext<'_>,
    with: &ModifyingWith,
    stored: LogicalPlan,
    has_order: bool,
) -> Result<LogicalPlan> {
    let width = stored.schema().fields().len();
    let rows = context.optimize(stored).await?;
    // Two consumers of one queue would deadlock if each first took a shared lock on it.
    for (table, filter) in &rows.reads {
        let mode =
            if with.searched.contains(&table.id) { LockMode::Exclusive } else { LockMode::Shared };
        if mode == LockMode::Exclusive || !context.transaction.is_source(table.id) {
            context.transaction.lock_where(table, filter, mode).await.map_err(failed)?;
        }
    }
    let mut scan = Staging::new(context, rows).await?.fill(context).await?.scan;
    let mut columns =
        Vec::from_iter(scan.schema().columns().into_iter().take(width).map(Expr::Column));
    if has_order {
        scan = LogicalPlanBuilder::new(scan).sort_by(columns.pop())?.build()?;
    }
    project(scan, columns)
}

async fn bind_query(
    context: &mut StatementContext<'_>,
    scope: &Arc<Scope>,
    part: &Arc<Command>,
    types: &[SqlType],
    values: &[ScalarValue],
) -> Result<BoundQuery> {
    let (scope, part, values) = (scope.clone(), part.clone(), values.to_vec());
    let declared: Vec<_> = types.iter().copied().map(Some).collect();
    let binding = move || {
        let Command::Select { query, .. } = &*part else {
            unreachable!("the caller found a query")
        };
        let binder = || Compiler::new(&scope, &declared).binder.with_values(&values);
        scope.bind_statement(|effects| binder().knowing(effects).query(query), |it| &it.plan)
    };
    context.services.on_planning_thread(binding).await
}

async fn plan_part(
    context: &mut StatementContext<'_>,
    scope: &Arc<Scope>,
    part: &Arc<Command>,
    types: &[SqlType],
    values: &[ScalarValue],
) -> Result<Plan> {
    let (scope, part, values) = (scope.clone(), part.clone(), values.to_vec());
    let declared: Vec<_> = types.iter().copied().map(Some).collect();
    context
        .services
        .on_planning_thread(move || Plan::general(&scope, &part, &declared, Some(&values)))
        .await
}
