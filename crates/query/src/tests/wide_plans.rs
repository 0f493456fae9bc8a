//! Plans for thousands of workers, which are made for imagined sizes and never run.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::physical_plan::displayable;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use understudy_dispatch::Batches;
use understudy_operators::{Gather, Operation, Plan, nodes_of};
use understudy_placement::Layout;
use understudy_planner::{
    Estimator, Executor, Join, Materializations, PlanContext, TableSize, arrange, distribute,
};
use understudy_rows::ColumnId;

use super::system::System;
use crate::{Tuning, reads};

const WORKERS: usize = 3200;

struct NoRows;

impl Executor for NoRows {
    fn fetch<'a>(&'a self, _: &'a Plan) -> BoxFuture<'a, Result<Batches>> {
        futures::future::ok(futures::stream::empty().boxed()).boxed()
    }
}

/// Each table has so many `rows`, and the columns after its key so many `distinct` values.
async fn plan_for(system: &System, sql: &str, rows: [f64; 2], distinct: f64) -> Result<Plan> {
    let (logical, view, _transaction) = system.prepare(sql).await;
    let mut tables = Vec::from_iter(reads(&logical).into_iter().map(|(table, _)| table.id));
    tables.sort();
    let size = |rows: f64| {
        let mut size = TableSize { rows, live_rows: rows, ..TableSize::default() };
        for (column, distinct) in [(0, rows), (1, distinct), (2, distinct)] {
            size.columns.entry(ColumnId(column)).or_default().distinct = distinct.min(rows);
        }
        Arc::new(size)
    };
    let estimator =
        Estimator::new(HashMap::from_iter(tables.into_iter().zip(rows.map(size))), WORKERS);
    let context = PlanContext {
        environment: system.engine.environment().clone(),
        layout: Arc::new(Layout::even(WORKERS, 4).unwrap()),
        tuning: Tuning::default(),
        snapshot: view.snapshot,
        executes: false,
        spills_joins: false,
        spools_exchanges: false,
        deposits_rows: false,
        may_reuse: false,
        table_cache: None,
        notes: Default::default(),
    };
    let materializations =
        Materializations::compute(&logical, &estimator, &context, &NoRows).await?;
    let plan = materializations.physical_plan(&logical, context.environment.state()).await?;
    let plan = arrange(plan, &estimator, &context.tuning)?;
    distribute(&plan, None, &estimator, &context, &NoRows).await
}

/// It is the query of `UPDATE .. FROM` a grouped subquery. Some of these numbers of groups are
/// merged at the gateway, and are too many to be sent to every worker from there.
#[tokio::test]
async fn a_large_table_is_not_gathered_to_meet_the_groups_of_another() -> Result<()> {
    let mut system = System::patient(2, 2).await;
    for table in ["stock", "sale"] {
        system.create_as(table, 1, &[0], "SELECT 1 AS id, 2 AS item, 3 AS amount").await;
    }
    for key in ["id", "item"] {
        let sql = format!(
            "SELECT stock.*, total FROM stock, (SELECT item, sum(amount) AS total FROM sale
            GROUP BY item) sold WHERE sold.item = stock.{key}"
        );
        for groups in [1e1, 1e3, 3e3, 1e4, 1e5, 2e5, 1e6, 1e9] {
            for sales in [groups, 1e3 * groups] {
                let plan = plan_for(&system, &sql, [4e9, sales], groups).await?;
                let shown = displayable(&*plan).indent(false);
                assert!(
                    Gather::of(&plan).is_some() && nodes_of(&plan).all(|it| Join::of(it).is_none()),
                    "{groups} groups of {sales} rows:\n{shown}"
                );
            }
        }
    }
    Ok(())
}
