//! Plans for thousands of workers, which are made for imagined sizes and never run.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::arrow::array::{Int64Array, RecordBatch};
use datafusion::arrow::compute::cast;
use datafusion::common::Result;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::displayable;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use understudy_dispatch::Batches;
use understudy_operators::{
    Exchange, GatewayBroadcast, Gather, Operation, Plan, RowPartitioning, Scan, nodes_of,
};
use understudy_placement::Layout;
use understudy_planner::{
    Estimator, Executor, Join, Materializations, PlanContext, TableCache, TableSize, arrange,
    distribute,
};
use understudy_rows::{ColumnId, TableId};

use super::system::System;
use crate::{Tuning, reads};

const WORKERS: usize = 3200;
const WORKER_BYTES: usize = 500 << 20;

/// How many rows each fetch of the planner really has, if they are fetched at all.
struct Truth(Option<usize>);

impl Executor for Truth {
    fn fetch<'a>(&'a self, plan: &'a Plan) -> BoxFuture<'a, Result<Batches>> {
        let (schema, rows) = (plan.schema(), self.0.unwrap_or(0) as i64);
        let is_count = schema.field(0).name() == "count";
        let values = if is_count { rows..rows + 1 } else { 0..rows };
        let batch = move |first: i64| {
            let values = Int64Array::from_iter_values(first..values.end.min(first + 8192));
            let columns = schema.fields().iter().map(|field| cast(&values, field.data_type()));
            Ok(RecordBatch::try_new(schema.clone(), columns.collect::<Result<_, _>>()?)?)
        };
        futures::future::ok(futures::stream::iter(values.step_by(8192)).map(batch).boxed()).boxed()
    }
}

/// Each table has so many `rows`, and the columns after its key so many `distinct` values.
async fn plan_for(
    system: &System,
    sql: &str,
    rows: [f64; 2],
    distinct: f64,
    workers: usize,
    truth: Truth,
) -> Result<Plan> {
    let (logical, ..) = system.prepare(sql).await;
    let mut tables = Vec::from_iter(reads(&logical).into_iter().map(|(table, _)| table.id));
    tables.sort();
    let size = |rows: f64| {
        let mut size = TableSize { rows, live_rows: rows, ..TableSize::default() };
        for (column, distinct) in [(0, rows), (1, distinct), (2, distinct)] {
            size.columns.entry(ColumnId(column)).or_default().distinct = distinct.min(rows);
        }
        Arc::new(size)
    };
    let sizes = HashMap::from_iter(tables.into_iter().zip(rows.map(size)));
    imagined_plan(system, sql, sizes, workers, None, truth).await
}

async fn imagined_plan(
    system: &System,
    sql: &str,
    sizes: HashMap<TableId, Arc<TableSize>>,
    workers: usize,
    table_cache: Option<Arc<TableCache>>,
    truth: Truth,
) -> Result<Plan> {
    let (logical, view, _transaction) = system.prepare(sql).await;
    let context = PlanContext {
        environment: system.engine.environment().clone(),
        layout: Arc::new(Layout::even(workers, 4).unwrap()),
        tuning: Tuning::default(),
        snapshot: view.snapshot,
        executes: truth.0.is_some(),
        spills_joins: false,
        spools_exchanges: false,
        deposits_rows: false,
        may_reuse: table_cache.is_some(),
        table_cache,
        notes: Default::default(),
    };
    let estimator = Estimator::new(sizes, workers).with_dimensions(&context, WORKER_BYTES);
    let materializations =
        Materializations::compute(&logical, &estimator, &context, &truth).await?;
    let plan = materializations.physical_plan(&logical, context.environment.state()).await?;
    let plan = arrange(plan, &estimator, &context.tuning)?;
    distribute(&plan, None, &estimator, &context, &truth).await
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
                let plan =
                    plan_for(&system, &sql, [4e9, sales], groups, WORKERS, Truth(None)).await?;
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

/// The other table is thought to have one row. It has millions, or billions if it is on workers.
#[tokio::test]
async fn a_large_table_is_neither_gathered_nor_broadcast_after_a_wrong_estimate() -> Result<()> {
    let mut system = System::patient(2, 2).await;
    for table in ["stock", "sale"] {
        system.create_as(table, 1, &[0], "SELECT 1 AS id, 2 AS item, 3 AS amount").await;
    }
    let groups = "(SELECT item, sum(amount) AS amount FROM sale GROUP BY item) sold";
    let numbered = "(SELECT item, rank() OVER (ORDER BY id) AS amount FROM sale) sold";
    let joined = |other: &str, kind: &str, key: &str| {
        format!("SELECT stock.*, sold.amount FROM stock {kind} JOIN {other} ON sold.item = {key}")
    };
    let mut cases = vec![
        (format!("SELECT * FROM stock WHERE item NOT IN (SELECT amount FROM {groups})"), 1.0, 5e6),
        (format!("SELECT item FROM stock UNION ALL SELECT amount FROM {groups}"), 1.0, 5e6),
        // The opposite mistake.
        (joined(numbered, "INNER", "stock.id"), 3e9, 10.0),
    ];
    for key in ["stock.id", "stock.item"] {
        cases.extend(["INNER", "LEFT", "FULL"].map(|kind| (joined(groups, kind, key), 1.0, 2e6)));
        cases.push((joined("sale sold", "INNER", key), 1.0, 2e10));
    }
    for workers in [4, 16, 128, WORKERS] {
        for (sql, estimate, rows) in &cases {
            let truth = Truth(Some(*rows as usize));
            let plan = plan_for(&system, sql, [4e9, *estimate], 1e5, workers, truth).await?;
            let nodes = all_nodes(&plan);
            let shown = nodes.iter().map(|it| displayable(&***it).one_line().to_string());
            let shown = format!("{sql}\n{workers} workers:\n{}", String::from_iter(shown));
            assert!(Gather::of(&plan).is_some(), "{shown}");
            if *rows > 4e9 {
                let exchanges = Vec::from_iter(nodes.iter().copied().filter_map(Exchange::of));
                let is_shuffle =
                    |it: &Exchange| matches!(it.partitioning, RowPartitioning::Shuffle(..));
                assert!(exchanges.iter().copied().all(is_shuffle), "{shown}");
                assert!(exchanges.iter().any(|it| it.rows == *rows), "{shown}");
                let join = nodes.iter().copied().find_map(Join::of).unwrap();
                assert_eq!(
                    join.sides[0].schema().fields().len(),
                    3,
                    "the stock is hashed: {shown}"
                );
            }
        }
    }
    Ok(())
}

/// A chain of 20,000 stores, which sells 200,000 products.
struct Chain {
    system: System,
    /// Those of the stores, the products and the sales.
    tables: Vec<TableId>,
}

impl Chain {
    async fn new() -> Chain {
        let mut system = System::with_memory(2, 2, 2 << 30).await;
        system.create_as("store", 1, &[0], "SELECT 1 AS store, 'north' AS region").await;
        let product = "SELECT 1 AS sku, 'salt' AS name, 'pantry' AS category";
        system.create_as("product", 1, &[0], product).await;
        let sale = "SELECT 1 AS store, 1 AS receipt, 1 AS line, 1 AS day, 1 AS sku, 1 AS amount";
        system.create_as("sale", 3, &[0, 1], sale).await;
        let mut tables = Vec::new();
        for name in ["store", "product", "sale"] {
            let (plan, ..) = system.prepare(&format!("SELECT * FROM {name}")).await;
            tables.push(reads(&plan)[0].0.id);
        }
        Chain { system, tables }
    }

    /// The names of the products have so many bytes.
    async fn plan(&self, sql: &str, workers: usize, sales: f64, name_bytes: f64) -> Result<Plan> {
        // Each column has its distinct values, the share of the commonest, and its text's length.
        let size = |rows: f64, columns: &[(f64, f64, f64)]| {
            let mut size = TableSize { rows, live_rows: rows, ..TableSize::default() };
            for (id, &(distinct, commonest, heap_bytes)) in (0..).zip(columns) {
                let column = size.columns.entry(ColumnId(id)).or_default();
                (column.distinct, column.commonest) = (distinct, commonest);
                column.heap_bytes = heap_bytes;
                column.range = (heap_bytes == 0.0).then_some((1.0, distinct));
            }
            Arc::new(size)
        };
        let even = |distinct| (distinct, 0.0, 0.0);
        let (store, sku) = ((2e4, 0.1, 0.0), (2e5, 0.08, 0.0));
        let sizes = [
            size(2e4, &[even(2e4), (10.0, 0.0, 8.0)]),
            size(2e5, &[even(2e5), (2e5, 0.0, name_bytes), (16.0, 0.0, 8.0)]),
            size(sales, &[store, even(sales / 10.0), even(20.0), even(730.0), sku, even(1e3)]),
        ];
        let cache = TableCache::new(self.system.coordinator.council().clone(), 1 << 20);
        let sizes = self.tables.iter().copied().zip(sizes).collect();
        imagined_plan(&self.system, sql, sizes, workers, Some(Arc::new(cache)), Truth(None)).await
    }

    /// For each gateway broadcast, the positions among the tables of those that it reads.
    fn broadcasts(&self, plan: &Plan) -> Vec<Vec<usize>> {
        let tables_in = |broadcast: &GatewayBroadcast| {
            let scans =
                all_nodes(broadcast.source.as_ref().unwrap()).into_iter().filter_map(Scan::of);
            let position = |scan: &Scan| self.tables.iter().position(|it| *it == scan.table.id);
            Vec::from_iter(scans.filter_map(position))
        };
        let broadcasts = all_nodes(plan).into_iter().filter_map(GatewayBroadcast::of);
        let mut all = Vec::from_iter(broadcasts.map(tables_in));
        all.sort();
        all
    }
}

/// The nodes of a plan and of all its fragments.
fn all_nodes(plan: &Plan) -> Vec<&Plan> {
    let fragments = nodes_of(plan).filter_map(|node| {
        Gather::of(node).map(|it| &it.fragment).or(Exchange::of(node).map(|it| &it.fragment))
    });
    nodes_of(plan).chain(fragments.flat_map(|it| all_nodes(&it.plan))).collect()
}

#[tokio::test]
async fn reports_look_up_stores_and_products_in_one_round_at_every_size() -> Result<()> {
    let chain = Chain::new().await;
    let (stores, products) = ("JOIN store USING (store)", "JOIN product USING (sku)");
    let (by_region, by_category) = ("GROUP BY region ORDER BY 1", "GROUP BY category ORDER BY 1");
    // Each has the tables that it broadcasts, and the exchanges that it may have above its joins.
    let reports = [
        (
            format!("region, count(*) FROM sale {stores} WHERE sku = 7 AND $ {by_region}"),
            vec![0],
            0,
        ),
        (format!("region, sum(amount) FROM sale LEFT {stores} WHERE $ {by_region}"), vec![0], 0),
        (format!("region, sum(amount) FROM sale {stores} WHERE $ {by_region}"), vec![0], 0),
        (format!("category, sum(amount) FROM sale {products} WHERE $ {by_category}"), vec![1], 0),
        (
            format!(
                "region, sum(amount) FROM sale {products} {stores}
                 WHERE category = 'fish' AND $ {by_region}"
            ),
            vec![0, 1],
            0,
        ),
        (
            format!(
                "name, sum(amount) FROM sale {products} WHERE store = 7 AND $
                 GROUP BY sku, name ORDER BY 2 DESC LIMIT 10"
            ),
            vec![1],
            1,
        ),
    ];
    let sizes = [4, 16, 128, WORKERS].into_iter().flat_map(|workers| {
        [1e6, 1e6 * workers as f64, 5e7 * workers as f64].map(|sales| (workers, sales))
    });
    for (workers, sales) in sizes {
        for ((report, tables, most_exchanges), days) in
            reports.iter().flat_map(|report| [1, 49, 700].map(|days| (report, days)))
        {
            let sql =
                format!("SELECT {}", report.replace('$', &format!("day BETWEEN 1 AND {days}")));
            let plan = chain.plan(&sql, workers, sales, 20.0).await?;
            let nodes = all_nodes(&plan);
            let shown = nodes.iter().map(|it| displayable(&***it).one_line().to_string());
            let shown = format!("{sql}\n{workers} workers, {sales}:\n{}", String::from_iter(shown));
            let expected = Vec::from_iter(tables.iter().map(|&table| vec![table]));
            assert_eq!(chain.broadcasts(&plan), expected, "{shown}");
            assert_eq!(nodes_of(&plan).filter_map(Gather::of).count(), 1, "{shown}");
            let exchanges = nodes.iter().copied().filter_map(Exchange::of).count();
            assert!(exchanges <= *most_exchanges, "{shown}");
            for join in nodes.iter().copied().filter_map(Join::of) {
                let has =
                    |side: usize, test: fn(&Plan) -> bool| nodes_of(join.sides[side]).any(test);
                assert!(has(0, |it| GatewayBroadcast::of(it).is_some()), "{shown}");
                assert!(!has(1, |it| Exchange::of(it).is_some()), "{shown}");
                // Only a grouping by the key itself gains by grouping first.
                let may_group = *most_exchanges > 0;
                assert!(may_group || !has(1, |it| it.is::<AggregateExec>()), "{shown}");
            }
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_table_is_not_looked_up_if_that_would_fetch_it_for_one_query() -> Result<()> {
    let chain = Chain::new().await;
    let select = "SELECT name, amount FROM sale JOIN product USING (sku) WHERE day = 1";
    for (condition, name_bytes, table) in [
        ("true", 20.0, 1),
        ("true", 500.0, 2),
        ("name > 'a'", 20.0, 2),
        ("length(name) <> 5", 20.0, 2),
        ("store = 1 AND receipt = 1", 20.0, 2),
    ] {
        let plan = chain.plan(&format!("{select} AND {condition}"), 16, 1e6, name_bytes).await?;
        assert_eq!(chain.broadcasts(&plan), [[table]], "{condition}, {name_bytes}");
    }
    Ok(())
}
