//! Running a query of the catalog again, to learn whether some change alters its answer.
//!
//! Most such queries are never run again, so nothing is kept of the rows that the client was sent.
//! They are computed once more when they are first needed, from the catalog as it then was.

use std::hash::BuildHasher;
use std::sync::Arc;

use datafusion::arrow::row::{RowConverter, SortField};
use datafusion::common::ScalarValue;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::LogicalPlan;
use foldhash::quality::RandomState;
use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt};
use tokio::sync::OnceCell;
use understudy_binder::is_streamed;
use understudy_compiler::plan::{ExecutionPath, Plan};
use understudy_compiler::scope::Scope;
use understudy_functions::Effects;
use understudy_query::{BoundPlan, Engine};
use understudy_rewrite::Materialization;
use understudy_syntax::Command;
use understudy_transaction::{Catalog, Listing, ReadView};
use understudy_values::{Result, SqlError, SqlType};

use crate::context::StatementContext;

/// About what is kept for a query besides its tree.
const OVERHEAD_BYTES: usize = 4096;

/// A hash of a query's rows.
type Digest = [u64; 2];

struct CatalogQuery {
    scope: Scope,
    engine: Engine,
    command: Arc<Command>,
    types: Vec<Option<SqlType>>,
    values: Vec<ScalarValue>,
    is_ordered: bool,
    hashers: [RandomState; 2],
    /// `None` if the query fails.
    answer: OnceCell<Option<Digest>>,
}

/// Hands a query that is about to run to its transaction, if it depends on the catalog alone.
pub fn explain_listing(
    context: &mut StatementContext<'_>,
    command: &Command,
    (plan, bound): (&Plan, &BoundPlan),
    values: &[ScalarValue],
) {
    let (Command::Select { query, .. }, Some(ExecutionPath::Query(planned))) =
        (command, &plan.path)
    else {
        return;
    };
    let catalog = context.transaction.catalog();
    if !catalog.has_new_listing() || !bound.reads().is_empty() || is_volatile(planned.logical()) {
        return;
    }
    let (query, bytes) = understudy_budget::measured(|| query.clone());
    let bytes = bytes + values.iter().map(ScalarValue::size).sum::<usize>() + OVERHEAD_BYTES;
    let is_ordered = query.order_by.is_some() || has_order(planned.logical());
    let listing = CatalogQuery {
        scope: Scope { catalog: catalog.detached(), ..context.scope() },
        engine: context.engine(),
        command: Arc::new(Command::Select { query, lock: None, never_waits: false }),
        types: plan.parameter_types.iter().copied().map(Some).collect(),
        values: values.to_vec(),
        is_ordered,
        hashers: Default::default(),
        answer: OnceCell::new(),
    };
    context.transaction.explain_listing(Arc::new(listing), bytes);
}

/// The `ORDER BY` may be in parentheses, or in a view or a subquery whose order is passed on. The
/// rows of an array, a series, a list, a window or a recursion come in order too.
fn has_order(plan: &LogicalPlan) -> bool {
    let gives_order = |node: &LogicalPlan| match node {
        LogicalPlan::Values(list) => list.values.len() > 1,
        LogicalPlan::TableScan(scan) => is_streamed(scan),
        // A union of single rows is a list too.
        LogicalPlan::Union(union) => {
            union.inputs.iter().all(|branch| branch.max_rows().is_some_and(|rows| rows <= 1))
        }
        LogicalPlan::Sort(_)
        | LogicalPlan::Unnest(_)
        | LogicalPlan::Window(_)
        | LogicalPlan::RecursiveQuery(_) => true,
        _ => false,
    };
    let orders = |plan: &LogicalPlan| plan.exists(|node| Ok(gives_order(node))).unwrap_or(true);
    orders(plan) || Materialization::all_in(plan).iter().any(|it| orders(it.plan()))
}

fn is_volatile(plan: &LogicalPlan) -> bool {
    let calls = |plan: &LogicalPlan| Effects::of_plan(plan).is_volatile;
    calls(plan) || Materialization::all_in(plan).iter().any(|it| calls(it.plan()))
}

impl Listing for CatalogQuery {
    fn holds_in(&self, catalog: Catalog) -> BoxFuture<'_, bool> {
        let comparing = async move {
            let first = async || self.digest(self.scope.catalog.detached()).await.ok();
            let answer = *self.answer.get_or_init(first).await;
            answer.is_some() && self.digest(catalog).await.ok() == answer
        };
        comparing.boxed()
    }
}

impl CatalogQuery {
    /// The order of the rows counts only if the query asks for one.
    async fn digest(&self, catalog: Catalog) -> Result<Digest> {
        let (services, scope) = (&self.scope.services, Scope { catalog, ..self.scope.fork() });
        let (command, types, values) =
            (self.command.clone(), self.types.clone(), self.values.clone());
        let planning = move || Plan::general(&scope, &command, &types, Some(&values));
        let query = match services.on_planning_thread(planning).await?.path {
            Some(ExecutionPath::Query(query)) => Some(query.as_custom()),
            _ => None,
        };
        let query = (query.filter(|query| query.reads().is_empty()))
            .ok_or_else(|| SqlError::internal("a listing now reads a table"))?;
        let view = ReadView::default();
        let (mut batches, mut digest) = (self.engine.run(query, view), Digest::default());
        while let Some(batch) = batches.try_next().await? {
            let (hashers, is_ordered) = (self.hashers.clone(), self.is_ordered);
            let hashing = move || {
                // The library's hashes of values would not tell an empty array from a null one.
                let fields =
                    batch.columns().iter().map(|it| SortField::new(it.data_type().clone()));
                let rows = RowConverter::new(fields.collect())?.convert_columns(batch.columns())?;
                for row in 0..batch.num_rows() {
                    let values = (batch.num_columns() > 0).then(|| rows.row(row).data());
                    for (sum, hasher) in digest.iter_mut().zip(&hashers) {
                        *sum =
                            sum.wrapping_add(hasher.hash_one((is_ordered.then_some(*sum), values)));
                    }
                }
                Ok(digest)
            };
            digest = services.on_planning_thread(hashing).await?;
        }
        Ok(digest)
    }
}
