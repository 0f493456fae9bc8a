//! A materialized view is a table that remembers its query, and that only `REFRESH` writes.
//!
//! The query runs as the view's owner, whoever asks for the refresh. Otherwise an owner could gain
//! the privileges of an administrator who refreshes the view, and a revoked owner would go on
//! receiving rows.

use understudy_values::Result;

use understudy_transaction::LockMode;

use super::create::fill;
use super::indexes::validate_cross_row_constraints;
use crate::catalog::{self, Table, relation_key};
use crate::context::StatementContext;
use crate::error::failed;
use crate::syntax::{Kind, Name};

/// Readers go on seeing the old rows until it commits, so it is always what `CONCURRENTLY` asks
/// for.
pub(super) async fn refresh(context: &mut StatementContext<'_>, name: &Name) -> Result<()> {
    let mut relation = context.scope().require(name)?;
    relation.expect_kind(Kind::MaterializedView)?;
    context.lock_table(&*Table::new(relation.clone())?, LockMode::Exclusive).await?;
    let (view, own) =
        (relation.view().expect("the kind was checked").clone(), relation.name.clone());
    let (oid, scope) = (relation.oid, context.scope().as_owner_of(&relation)?);
    let binding = context.services.on_planning_thread(move || {
        let (plan, _) = scope.bind_view((oid, &own), &view, &[], None)?;
        view.bindings
            .iter()
            .filter(|binding| binding.is_read())
            .try_for_each(|binding| scope.may_read_through_view(&scope.relation_of(binding.oid)?))
            .map(|()| plan)
    });
    let rows = binding.await?;
    context.transaction.reserve_catalog_entry(&relation_key(relation.oid)).await.map_err(failed)?;
    let table = relation.table_mut()?;
    let was_populated = table.is_populated;
    (table.id, table.is_populated) =
        (context.transaction.create_table().await.map_err(failed)?, true);
    fill(context, Table::new(relation.clone())?, rows).await?;
    if was_populated {
        catalog::store_new_rows(context.transaction, &relation);
    } else {
        // A listing shows that it is populated now.
        catalog::store(context.transaction, &relation);
    }
    validate_cross_row_constraints(context, &relation, |_| true).await
}
