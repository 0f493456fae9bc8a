//! `LOCK TABLE`, `ANALYZE` and `VACUUM`.

use understudy_catalog::error::failed;
use understudy_catalog::{self as catalog, Body, Table};
use understudy_syntax::{Name, Privileges};
use understudy_values::{Result, SqlState};

use understudy_transaction::LockMode;

use crate::context::StatementContext;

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
