//! A statement whose `WITH` holds changes.
//!
//! All its parts see the tables as they were before it, and learn of each other only through `RETURNING`. So
//! every change is first staged, in order, each reading the staged rows of those before; and only when the
//! last part has its view of the tables are they all applied.

use std::sync::Arc;

use datafusion::common::ScalarValue;
use understudy_dialect::{Result, ResultColumn, SqlError, SqlType};

use super::layout::Twice;
use crate::catalog::Scope;
use crate::integrity::Touch;
use crate::keyed::Compiler;
use crate::plan::{Plan, Route, lock_of};
use crate::response::Batches;
use crate::syntax::Command;
use crate::work::Work;

/// Binds every part, so as to learn the parameters' types, and gives the columns of the last.
pub fn describe_chain(
    compiler: &mut Compiler,
    parts: &[Arc<Command>],
) -> Result<Option<Arc<[ResultColumn]>>> {
    let (mut columns, mut searched) = (None, Vec::new());
    for (index, part) in parts.iter().enumerate() {
        match &**part {
            Command::Change(change) => {
                let lowered = super::lower(compiler, change)?;
                if lowered.twice != Twice::Duplicate {
                    // PostgreSQL does not say which of two changes to one row is made.
                    if searched.contains(&lowered.table.shape.id) {
                        return Err(SqlError::unsupported(
                            "changing the rows of one table in two parts of a statement",
                        ));
                    }
                    searched.push(lowered.table.shape.id);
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
            Command::Select { query, .. } => columns = Some(compiler.planner.query(query)?.columns.into()),
            _ => return Err(SqlError::internal("a chain holds only queries and changes")),
        }
    }
    Ok(columns)
}

/// Gives the count and the rows of the last part.
pub async fn run_chain(
    work: &mut Work<'_>,
    parts: &[Arc<Command>],
    types: &[SqlType],
    values: &[ScalarValue],
) -> Result<(u64, Option<Batches>)> {
    let scope = Arc::new(work.scope());
    let (mut writes, mut touches, mut count, mut rows) = (Vec::new(), Vec::new(), 0, None);
    for (index, part) in parts.iter().enumerate() {
        match plan_part(work, &scope, part, types, values).await?.route {
            Route::Bulk(write) => {
                work.may_write(part.change().map_or("WITH", |change| change.verb()), Some(write.table()))?;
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
                touches.extend(
                    part.change()
                        .filter(|_| count > 0)
                        .map(|change| Touch::of(write.table().clone(), change, None)),
                );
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
