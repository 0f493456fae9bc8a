//! A materialized view is a table that remembers its query, and that only `REFRESH` writes.
//!
//! The query runs as the view's owner, whoever asks for the refresh. Otherwise an owner could gain
//! the privileges of an administrator who refreshes the view, and a revoked owner would go on
//! receiving rows.
//!
//! The view is a [copy](understudy_transaction::Transaction::begin_copy) of its query's rows at the
//! transaction's snapshot, in new storage. So neither its sources' writers nor its own readers can
//! conflict with a refresh, unless such a reader writes too.

use understudy_catalog::error::failed;
use understudy_catalog::{self as catalog, Relation, Table, relation_key};
use understudy_compiler::scope::Scope;
use understudy_syntax::{Definition, Kind, Name};
use understudy_values::Result;

use datafusion::logical_expr::LogicalPlan;
use understudy_rows::Filter;
use understudy_transaction::LockMode;

use super::create::fill;
use crate::context::StatementContext;
use crate::statements::integrity::validate_unique_index;

/// Locks the view that is to be refreshed, before the transaction relies on its entry. A refresh
/// that has waited for another then starts from what that one left. Any error is left for the
/// statement to find.
pub(super) async fn await_turn(
    context: &mut StatementContext<'_>,
    definition: &Definition,
) -> Result<()> {
    let Definition::Refresh(name) = definition else { return Ok(()) };
    loop {
        let scope = Scope { catalog: context.transaction.catalog().detached(), ..context.scope() };
        let view = scope.may_define(definition).and_then(|()| scope.require(name));
        let view = view.ok().filter(|it| it.kind() == Kind::MaterializedView);
        let Some(table) = view.map(Table::new).transpose()? else { return Ok(()) };
        if context.transaction.is_guarded(table.shape.id, &Filter::default(), LockMode::Exclusive) {
            return Ok(());
        }
        context.lock_table(&table, LockMode::Exclusive).await?;
        context.next_statement().await?;
    }
}

/// Readers go on seeing the old rows until it commits, so it is always what `CONCURRENTLY` asks
/// for.
pub(super) async fn refresh(context: &mut StatementContext<'_>, name: &Name) -> Result<()> {
    let mut relation = context.scope().require(name)?;
    relation.expect_kind(Kind::MaterializedView)?;
    if relation.is_incremental() {
        return super::incremental::build(context, &relation).await.map(drop);
    }
    let (view, own) =
        (relation.view().expect("the kind was checked").clone(), relation.name.clone());
    let rows_id = context.transaction.create_table().await.map_err(failed)?;
    context.transaction.begin_copy(rows_id).await.map_err(failed)?;
    // If the snapshot has to move, it must do so before the query is bound.
    context.transaction.view(&[]).await.map_err(failed)?;
    context.transaction.check_copy_is_older(&relation_key(relation.oid)).map_err(failed)?;
    let catalog = context.transaction.catalog().for_sources();
    let (oid, scope) = (relation.oid, Scope { catalog, ..context.scope() }.as_owner_of(&relation)?);
    let binding = context.services.on_planning_thread(move || {
        let (plan, _) = scope.bind_view((oid, &own), &view, &[], None)?;
        (view.own_reads()?.into_iter())
            .try_for_each(|read| scope.may_read_through_view(&scope.relation_of(read)?))
            .map(|()| plan)
    });
    let rows = binding.await?;
    let table = relation.table_mut()?;
    let was_populated = table.is_populated;
    (table.id, table.is_populated) = (rows_id, true);
    fill_view(context, &relation, rows).await?;
    if was_populated {
        catalog::store_new_rows(context.transaction, &relation);
    } else {
        // A listing shows that it is populated now.
        catalog::store(context.transaction, &relation);
    }
    let table = Table::new(relation)?;
    for index in table.definition.indexes.iter().filter(|index| index.is_unique()) {
        validate_unique_index(context, &table, index).await?;
    }
    Ok(())
}

/// Fills a view whose copy has been begun, and records the time of its rows.
pub(super) async fn fill_view(
    context: &mut StatementContext<'_>,
    view: &Relation,
    rows: LogicalPlan,
) -> Result<u64> {
    let table = Table::new(view.clone())?;
    let copy = table.shape.id;
    let count = fill(context, table, rows).await?;
    let time = context.transaction.time_of_sources(copy).await.map_err(failed)?;
    catalog::set_time_of_rows(context.transaction, view.oid, time);
    Ok(count)
}
