//! A statement whose `WITH` holds changes.
//!
//! All its parts see the tables as they were before it, and learn of each other only through `RETURNING`. So
//! every change is first staged, in order, each reading the staged rows of those before; and only when the
//! last part has its view of the tables are they all applied.
//!
//! Each part is a query of its own, so a materialization cannot be shared between two. A `WITH` query
//! that is read more than once, and is not repeatable, is therefore staged as well. Its rows then
//! have two copies, as they must: once one part has acted on them, they cannot be computed again.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder};
use understudy_dialect::{
    PlannedQuery, RelationColumn, Result, ResultColumn, SqlError, SqlType, is_repeatable, packed,
};
use understudy_query::WriteError;
use understudy_rows::TableId;
use understudy_transaction::LockMode;

use super::layout::{Twice, project};
use super::write::Staging;
use crate::catalog::Scope;
use crate::error::failed;
use crate::integrity::Touch;
use crate::keyed::Compiler;
use crate::plan::{Plan, Route, lock_of};
use crate::response::Batches;
use crate::syntax::Command;
use crate::work::Work;

/// What must be known of all the parts before the first is run.
#[derive(Debug)]
pub struct Chain {
    /// For each part that is a `WITH` query, at least as many as the places that read it.
    readers: Vec<usize>,
    /// The tables whose existing rows some part changes.
    searched: Vec<TableId>,
}

impl Chain {
    /// Binds every part, so as to learn the parameters' types, and gives the columns of the last.
    pub fn describe(
        compiler: &mut Compiler,
        parts: &[Arc<Command>],
    ) -> Result<(Chain, Option<Arc<[ResultColumn]>>)> {
        let (mut chain, mut columns) = (Chain { readers: vec![0; parts.len()], searched: Vec::new() }, None);
        for (index, part) in parts.iter().enumerate() {
            match &**part {
                Command::Change(change) => {
                    let lowered = super::lower(compiler, change)?;
                    chain.count_readers(&lowered.plan)?;
                    if lowered.twice != Twice::Duplicate {
                        // PostgreSQL does not say which of two changes to one row is made.
                        if chain.searched.contains(&lowered.table.shape.id) {
                            return Err(SqlError::unsupported(
                                "changing the rows of one table in two parts of a statement",
                            ));
                        }
                        chain.searched.push(lowered.table.shape.id);
                    }
                    columns = lowered.returning.as_ref().map(|returning| returning.columns.clone());
                    if let Some(returning) = &lowered.returning {
                        compiler.scope.provide(
                            &index.to_string(),
                            returning.of(lowered.plan)?,
                            returning.described(),
                        );
                    }
                }
                Command::Select { query, .. } if index + 1 < parts.len() => {
                    let PlannedQuery { plan, columns } = compiler.planner.query(query)?;
                    let labelled = LogicalPlanBuilder::new(plan).alias(label(index))?.build()?;
                    compiler.scope.provide(&index.to_string(), labelled, described(columns));
                }
                Command::Select { query, .. } => {
                    let planned = compiler.planner.query(query)?;
                    chain.count_readers(&planned.plan)?;
                    columns = Some(planned.columns.into());
                }
                _ => return Err(SqlError::internal("a chain holds only queries and changes")),
            }
        }
        Ok((chain, columns))
    }

    fn count_readers(&mut self, plan: &LogicalPlan) -> Result<()> {
        plan.apply(|node| {
            if let LogicalPlan::SubqueryAlias(named) = node {
                for (index, readers) in self.readers.iter_mut().enumerate() {
                    *readers += usize::from(named.alias.table() == label(index));
                }
            }
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(())
    }

    /// Gives the count and the rows of the last part.
    pub async fn run(
        &self,
        work: &mut Work<'_>,
        parts: &[Arc<Command>],
        types: &[SqlType],
        values: &[ScalarValue],
    ) -> Result<(u64, Option<Batches>)> {
        let scope = Arc::new(work.scope());
        let (mut writes, mut touches, mut count, mut rows) = (Vec::new(), Vec::new(), 0, None);
        for (index, part) in parts.iter().enumerate() {
            if matches!(**part, Command::Select { .. }) && index + 1 < parts.len() {
                let mut query = bind_query(work, &scope, part, types, values).await?;
                if self.readers[index] > 1 && !is_repeatable(&query.plan) {
                    query.plan = self.stage(work, &query).await?;
                }
                scope.provide(&index.to_string(), query.plan, described(query.columns));
                continue;
            }
            match plan_part(work, &scope, part, types, values).await?.route {
                Route::Bulk(write) => {
                    work.may_write(
                        part.change().map_or("WITH", |change| change.verb()),
                        Some(write.table()),
                    )?;
                    let staged = write.stage(work).await?;
                    count = staged.count;
                    match write.returning() {
                        Some(_) if index + 1 == parts.len() => rows = write.returned(work, &staged).await?,
                        Some(returning) => {
                            scope.provide(
                                &index.to_string(),
                                returning.of(write.table().unpack(staged.scan.clone())?)?,
                                returning.described(),
                            );
                        }
                        None => {}
                    }
                    if let Some(change) = part.change().filter(|_| count > 0) {
                        touches.push(
                            Touch::of(write.table().clone(), change, None).with(write.transition(&staged)?),
                        );
                    }
                    writes.push((write, staged));
                }
                Route::Query(query) => {
                    work.next_statement().await?;
                    rows = Some(work.select(&query, lock_of(part)).await?);
                }
                _ => return Err(SqlError::internal("a part of a chain was left unbound")),
            }
        }
        for (write, staged) in &writes {
            write.apply(work, staged).await?;
        }
        work.uphold(touches).await?;
        Ok((count, rows))
    }

    /// Runs a `WITH` query into a staging table, and gives a scan of its columns there.
    async fn stage(&self, work: &mut Work<'_>, query: &PlannedQuery) -> Result<LogicalPlan> {
        let columns = query.plan.schema().columns().into_iter().zip(&query.columns);
        let stored = columns.map(|(held, column)| packed(Expr::Column(held), column.sql_type)).collect();
        let rows = work.database.optimize(project(query.plan.clone(), stored)?).await?;
        // Two consumers of one queue would deadlock if each first took a shared lock on it.
        for (table, filter) in &rows.reads {
            let mode = if self.searched.contains(&table.id) { LockMode::Exclusive } else { LockMode::Shared };
            work.transaction.lock_where(table, filter, mode).await.map_err(failed)?;
        }
        let Staging { shape, scan, rows, output } = Staging::new(work, rows).await?;
        work.next_statement().await?;
        let grant = work.transaction.bulk_grant(&shape).await.map_err(failed)?;
        let view = work.transaction.view(&rows.reads).await.map_err(failed)?;
        match work.engine().write(rows.plan, vec![output], work.transaction, grant, view).await {
            Ok(_) => {}
            Err(WriteError::Query(error)) => return Err(error),
            Err(WriteError::Transaction(error)) => return Err(failed(error)),
        }
        let without_id = scan.schema().columns().into_iter().take(query.columns.len()).map(Expr::Column);
        project(scan, without_id.collect())
    }
}

/// Marks the plan of a `WITH` query, so that its copies can be found in the plans of later parts.
fn label(index: usize) -> String {
    format!("part {index} of a chain")
}

fn described(columns: Vec<ResultColumn>) -> Vec<RelationColumn> {
    let described = |ResultColumn { name, sql_type }| RelationColumn { name, sql_type, hidden: false };
    columns.into_iter().map(described).collect()
}

async fn bind_query(
    work: &mut Work<'_>,
    scope: &Arc<Scope>,
    part: &Arc<Command>,
    types: &[SqlType],
    values: &[ScalarValue],
) -> Result<PlannedQuery> {
    let (scope, part, values) = (scope.clone(), part.clone(), values.to_vec());
    let declared: Vec<_> = types.iter().copied().map(Some).collect();
    let binding = move || {
        let Command::Select { query, .. } = &*part else { unreachable!("the caller found a query") };
        Compiler::new(&scope, &declared).planner.with_values(&values).query(query)
    };
    work.database.plan_aside(binding).await
}

async fn plan_part(
    work: &mut Work<'_>,
    scope: &Arc<Scope>,
    part: &Arc<Command>,
    types: &[SqlType],
    values: &[ScalarValue],
) -> Result<Plan> {
    let (scope, part, values) = (scope.clone(), part.clone(), values.to_vec());
    let declared: Vec<_> = types.iter().copied().map(Some).collect();
    work.database.plan_aside(move || Plan::general(&scope, &part, &declared, Some(&values))).await
}
