//! `LOCK TABLE`, `ANALYZE` and `VACUUM`.

use std::time::Duration;

use understudy_catalog::error::failed;
use understudy_catalog::{self as catalog, Body, Table};
use understudy_compiler::services::Services;
use understudy_jobs::Workers;
use understudy_jobs::erasure::{self, DroppedColumns};
use understudy_rows::TableId;
use understudy_syntax::{Name, Privileges};
use understudy_values::{Result, SqlError, SqlState};

use understudy_transaction::LockMode;

use crate::context::StatementContext;

/// How long `VACUUM FULL` waits for whatever is in its way, unless `lock_timeout` is set.
const ERASURE_PATIENCE: Duration = Duration::from_secs(30);

pub async fn lock_tables(
    context: &mut StatementContext<'_>,
    names: &[Name],
    mode: Option<LockMode>,
) -> Result<()> {
    for name in names {
        let (scope, relation) = (context.scope(), context.scope().require(name)?);
        let table = Table::new(relation.clone())?;
        if let Some(mode) = mode {
            scope.may_lock(&relation)?;
            catalog::refuse_on_follower(&scope.catalog, "LOCK TABLE")?;
            context.lock_table(&table, mode).await?;
        }
    }
    Ok(())
}

/// `ANALYZE` and `VACUUM`. Workers compact by themselves, and statistics are asked of them when a
/// query needs them, so all that can be stale is what this gateway remembers.
pub async fn maintain(context: &mut StatementContext<'_>, names: &[Name]) -> Result<()> {
    let scope = context.scope();
    let relations = match names {
        [] => catalog::relations(&scope.catalog)?,
        _ => names.iter().map(|name| scope.require(name)).collect::<Result<_>>()?,
    };
    let view = context.transaction.view(&[]).await.map_err(failed)?;
    for relation in relations.into_iter().filter(|relation| matches!(relation.body, Body::Table(_)))
    {
        // Sampling reads the table on every worker.
        if scope.may_use(&relation, Privileges::SELECT).is_err() {
            if !names.is_empty() {
                let message =
                    format!("permission denied to analyze \"{}\", skipping it", relation.name);
                context.client.warn(SqlState::new("01000").error(message));
            }
            continue;
        }
        context.services.engine().measure(&Table::new(relation)?.shape, view.clone()).await;
    }
    Ok(())
}

/// For `VACUUM FULL`. Without names, they are all the lasting tables that the user owns.
pub fn tables_to_erase(
    context: &mut StatementContext<'_>,
    names: &[Name],
) -> Result<Vec<(TableId, DroppedColumns)>> {
    let (scope, mut tables) = (context.scope(), Vec::new());
    // It changes no row, so a follower allows it. But it ends history.
    context.refuse_if_read_only("VACUUM FULL", None)?;
    let mut relations = names.iter().map(|name| scope.require(name)).collect::<Result<Vec<_>>>()?;
    if names.is_empty() {
        relations = catalog::relations(&scope.catalog)?;
        relations.retain(|it| it.table().is_some() && !it.is_temporary());
        relations.retain(|it| scope.must_own_relation(it).is_ok());
    }
    for relation in relations {
        scope.must_own_relation(&relation)?;
        // Every user may have one, and a purge costs every worker a checkpoint.
        if relation.is_temporary() {
            return Err(SqlError::unsupported("VACUUM FULL of a temporary table"));
        }
        let Table { shape, definition, .. } = &*Table::new(relation)?;
        let except = shape.columns.iter().map(|column| column.id).collect();
        tables.push((shape.id, DroppedColumns { below: definition.next_column.0, except }));
    }
    Ok(tables)
}

pub async fn erase(
    services: &Services,
    tables: &[(TableId, DroppedColumns)],
    patience: Option<Duration>,
) -> Result<()> {
    if tables.is_empty() {
        return Ok(());
    }
    let workers = Workers { host: services.host().clone(), council: services.council().clone() };
    erasure::erase(&workers, tables, patience.unwrap_or(ERASURE_PATIENCE)).await
}
