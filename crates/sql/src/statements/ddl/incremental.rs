//! An incremental view is a materialized view that stores no rows of its own.
//!
//! It is read as a plain view is, and so equals its query by construction. What makes it quick is
//! that workers keep its groups with each segment of its table. `CREATE` and `REFRESH` only have
//! those made ahead of the first query. They lock and validate nothing of the table.

use datafusion::arrow::array::AsArray;
use datafusion::arrow::datatypes::Int64Type;
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::logical_expr::{Expr, LogicalPlanBuilder, lit};
use futures::TryStreamExt;
use understudy_catalog::Relation;
use understudy_compiler::query::Query;
use understudy_compiler::scope::{Scope, ViewUse};
use understudy_query::IncrementalView;
use understudy_syntax::NewTable;
use understudy_values::{Result, SqlError};

use crate::context::StatementContext;

/// Like an index, it takes room beside the table and changes others' plans, so it is for the
/// table's owner to make.
pub(super) async fn check(
    context: &mut StatementContext<'_>,
    new: &NewTable,
    view: &Relation,
) -> Result<()> {
    let distribution = &new.distribution;
    if !distribution.by.is_empty() || distribution.workers.is_some() || !new.order_by.is_empty() {
        return Err(IncrementalView::refusal("a layout of its own"));
    }
    let (scope, view) = (context.scope(), view.clone());
    let checking = move || {
        scope.define_incremental(&view)?;
        let mut sources = view.view().into_iter().flat_map(|it| &it.bindings);
        sources.try_for_each(|it| scope.must_own_relation(&scope.relation_of(it.oid)?))
    };
    context.services.on_planning_thread(checking).await
}

/// Has the workers make whichever of the view's groups they lack, and counts its rows.
pub(super) async fn build(context: &mut StatementContext<'_>, relation: &Relation) -> Result<u64> {
    let catalog = context.transaction.catalog().detached();
    let mut scope = Scope { catalog, ..context.scope() }.as_owner_of(relation)?;
    scope.environment.view_use = ViewUse::Only(relation.oid);
    let relation = relation.clone();
    let planning = move || {
        scope.may_read_through_view(&relation)?;
        let view = relation.view().expect("it is a view");
        let (rows, _) = scope.bind_view((relation.oid, &relation.name), view, &[], None)?;
        // Counting each column keeps it from being optimized away, with any error that it has.
        let columns = rows.schema().columns().into_iter().map(Expr::Column);
        let counts = Vec::from_iter([lit(1i64)].into_iter().chain(columns).map(count));
        let counted = LogicalPlanBuilder::new(rows).aggregate(Vec::<Expr>::new(), counts)?;
        Query::optimize(scope.services.engine().state(), &counted.build()?)
    };
    let query = Query { reads: Vec::new(), ..context.services.on_planning_thread(planning).await? };
    let counts: Vec<_> = context.stream(&query).await?.try_collect().await?;
    let counts = counts.iter().find(|batch| batch.num_rows() > 0);
    let counts = counts.ok_or_else(|| SqlError::internal("a count gave no row"))?;
    Ok(counts.column(0).as_primitive::<Int64Type>().value(0) as u64)
}
