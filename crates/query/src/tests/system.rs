//! A council, workers and a gateway, each on a thread of its own that can be stopped or frozen.

use std::cell::OnceCell;
use std::collections::HashMap;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use crate::{Engine, Output, Rows, Serving, Settings, StoredTable, Tuning, WriteError, reads};
use datafusion::arrow::array::RecordBatch;
use datafusion::arrow::datatypes::FieldRef;
use datafusion::arrow::util::display::array_value_to_string;
use datafusion::catalog::TableProvider;
use datafusion::datasource::{MemTable, provider_as_source};
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::{Expr, LogicalPlan, Projection};
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;
use datafusion::physical_plan::collect;
use datafusion::physical_planner::{DefaultPhysicalPlanner, PhysicalPlanner};
use datafusion::prelude::{SessionConfig, SessionContext};
use futures::TryStreamExt;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use parking_lot::Mutex;
use std::thread::JoinHandle;
use tempfile::TempDir;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};
use understudy_binder::{Binder, Catalog, Relation, RelationColumn};
use understudy_council::{Client, Config};
use understudy_host::{Host, real};
use understudy_parser::parse_query;
use understudy_placement::{CouncilId, GatewayId, Layout, NodeId, WorkerId};
use understudy_rewrite::optimize;
use understudy_rows::{Column, ColumnId, ColumnType, TableShape, Value};
use understudy_transaction::{
    BulkAction, BulkWriter, CatalogEntry, Coordinator, ReadView, Transaction,
};
use understudy_values::{SqlError, SqlType};
use understudy_worker::Worker;

pub struct System {
    pub engine: Engine,
    pub layout: Arc<Layout>,
    pub coordinator: Coordinator,
    pub rows_allowed: Arc<Semaphore>,
    /// The same tables twice: on the workers, and in memory for the expected answers.
    stored: Tables,
    in_memory: Tables,
    /// Plain DataFusion, with the functions that the binder calls.
    reference: SessionContext,
    shapes: HashMap<String, Arc<TableShape>>,
    pub workers: Vec<Serving>,
    nodes: Mutex<HashMap<NodeId, Process>>,
    _directory: TempDir,
}

/// A catalog for the binder.
#[derive(Default)]
struct Tables(HashMap<String, Arc<dyn TableProvider>>);

impl Catalog for Tables {
    fn relation(&self, name: &[String]) -> Result<Option<Relation>, SqlError> {
        let Some(table) = self.0.get(&name.join(".")) else { return Ok(None) };
        let column = |field: &FieldRef| {
            Ok(RelationColumn {
                name: field.name().clone(),
                sql_type: SqlType::from_field(field)?,
                hidden: false,
                precision: None,
            })
        };
        let columns =
            table.schema().fields().iter().map(column).collect::<Result<_, SqlError>>()?;
        Ok(Some(Relation::Table {
            source: provider_as_source(table.clone()),
            columns,
            primary_key: Vec::new(),
        }))
    }
}

impl Tables {
    /// Binds and optimizes a query as the SQL layer does.
    fn plan(&self, state: &SessionState, sql: &str) -> LogicalPlan {
        let bound = parse_query(sql)
            .and_then(|query| Binder::new(self, Default::default(), &[]).query(&query));
        bound
            .and_then(|bound| optimize(state, &bound.plan))
            .unwrap_or_else(|error| panic!("{sql}: {error}"))
    }
}

/// A node's protocol thread. Once this is dropped, none of its tasks runs again and its sockets
/// close.
struct Process {
    runtime: Handle,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Process {
    fn start() -> Process {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let (handle, (alive, killed)) = (runtime.handle().clone(), oneshot::channel());
        let thread = std::thread::spawn(move || drop(runtime.block_on(killed)));
        Process { runtime: handle, running: Some((alive, thread)) }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Some((alive, thread)) = self.running.take() {
            drop(alive);
            thread.join().unwrap();
        }
    }
}

/// Every node of every test shares this process's file descriptors, and 32 systems at once have
/// used up 20,000. A test keeps its turn until its thread ends, so it may start several systems.
/// Connections grow with the square of the workers, so only two large systems run at once.
async fn wait_for_descriptors(workers: usize) {
    static TURNS: Semaphore = Semaphore::const_new(8);
    thread_local!(static TURN: OnceCell<SemaphorePermit<'static>> = const { OnceCell::new() });
    if TURN.with(|turn| turn.get().is_none()) {
        let permit = TURNS.acquire_many(if workers < 16 { 1 } else { 3 }).await.unwrap();
        TURN.with(|turn| turn.set(permit)).unwrap();
    }
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, most.min(1 << 20), most).unwrap();
}

/// Keeps a node frozen.
pub struct Paused(#[expect(dead_code)] mpsc::Sender<()>);

/// Sizes at which every join and grouping that must move rows exchanges them between workers.
pub fn exchanging() -> Tuning {
    Tuning::exchanging()
}

pub fn through_aggregators() -> Tuning {
    Tuning {
        max_direct_tasks: 1,
        max_workers_for_small_tables: 1,
        min_cached_broadcast_bytes: 0,
        ..Tuning::default()
    }
}

/// As in the largest system: exchanges go through relays, and broadcasts are cached.
pub fn relaying() -> Tuning {
    Tuning { min_cached_broadcast_bytes: 0, gateway_broadcast_bytes: 1000.0, ..Tuning::relaying() }
}

impl System {
    pub async fn start(workers: usize, cluster_size: usize) -> System {
        System::with_memory(workers, cluster_size, 1 << 30).await
    }

    /// For tests of the shape of a plan.
    pub async fn patient(workers: usize, cluster_size: usize) -> System {
        System::launch(workers, cluster_size, 1 << 30, true).await
    }

    pub async fn with_memory(workers: usize, cluster_size: usize, memory_bytes: usize) -> System {
        System::launch(workers, cluster_size, memory_bytes, false).await
    }

    async fn launch(
        workers: usize,
        cluster_size: usize,
        memory_bytes: usize,
        patient: bool,
    ) -> System {
        wait_for_descriptors(workers).await;
        let directory = tempfile::tempdir().unwrap();
        let layout = Arc::new(Layout::even(workers, cluster_size).unwrap());
        let config = Config { members: 1, layout: layout.clone() };
        let gateway = NodeId::from(GatewayId(0));
        let names: Vec<_> = [CouncilId(0).into(), gateway]
            .into_iter()
            .chain(layout.workers().map(NodeId::from))
            .collect();
        // An address of this system's own, so that no other test can take a port between choosing
        // and using it.
        let [a, b, c, ..] = uuid::Uuid::new_v4().into_bytes();
        let address = |nth: usize| format!("127.{}.{b}.{}:{}", a | 1, c % 250 + 1, 21_000 + nth);
        let addresses: HashMap<_, _> =
            names.iter().enumerate().map(|(nth, &node)| (node, address(nth))).collect();
        let peers = real::Peers { system: 1, addresses: Arc::new(addresses), tls: None };

        let rows_allowed = Arc::new(Semaphore::new(usize::MAX >> 8));
        let (mut nodes, mut starting) = (HashMap::new(), Vec::new());
        for node in names {
            let process = Process::start();
            let (path, peers, config) =
                (directory.path().join(node.to_string()), peers.clone(), config.clone());
            let settings = Settings {
                memory_bytes,
                spill_directory: path.join("spill"),
                disk_reserve: 0,
                temporary_quota: u64::MAX,
                threads: 2,
            };
            starting.push(process.runtime.spawn(async move {
                std::fs::create_dir_all(&path).unwrap();
                let host =
                    real::open(node, &path, &peers.addresses[&node].clone(), peers).await.unwrap();
                start_node(host, config, settings).await
            }));
            nodes.insert(node, process);
        }
        let (mut gateway, mut workers) = (None, Vec::new());
        for started in futures::future::try_join_all(starting).await.unwrap() {
            match started {
                Started::Council => {}
                Started::Worker(serving) => workers.push(serving),
                Started::Gateway(engine, coordinator) => gateway = Some((engine, coordinator)),
            }
        }
        let (engine, coordinator) = gateway.unwrap();
        workers.iter().for_each(|worker| worker.ration_rows(rows_allowed.clone()));
        if patient {
            engine.environment().node.wait_for_late_workers();
            workers.iter().for_each(|worker| worker.node().wait_for_late_workers());
        }

        let plain =
            SessionStateBuilder::new().with_config(SessionConfig::new().with_target_partitions(2));
        // The dialect's ordered aggregates sort their own input, and do not support this rule.
        let mut rules = PhysicalOptimizer::new().rules;
        rules.retain(|rule| rule.name() != "OptimizeAggregateOrder");
        let plain = plain.with_physical_optimizer_rules(rules);
        let reference = SessionContext::new_with_state(
            understudy_rewrite::install(plain.with_default_features()).build(),
        );
        let (stored, in_memory, shapes) = Default::default();
        System {
            engine,
            layout,
            coordinator,
            rows_allowed,
            stored,
            in_memory,
            reference,
            shapes,
            workers,
            nodes: Mutex::new(nodes),
            _directory: directory,
        }
    }

    pub fn memory_in_use(&self) -> usize {
        self.workers.iter().map(Serving::memory_in_use).sum()
    }

    pub fn kill(&self, node: impl Into<NodeId>) {
        self.nodes.lock().remove(&node.into()).unwrap();
    }

    pub fn pause(&self, worker: WorkerId) -> Paused {
        let ((pause, resumed), (frozen, is_frozen)) = (mpsc::channel(), mpsc::channel());
        self.nodes.lock()[&worker.into()].runtime.spawn(async move {
            frozen.send(()).unwrap();
            let _ = resumed.recv();
        });
        is_frozen.recv().unwrap();
        Paused(pause)
    }

    /// Makes a table of a query's rows. Its key is its first `key` columns, and `distribution` some
    /// of those.
    pub async fn create_as(&mut self, name: &str, key: usize, distribution: &[usize], sql: &str) {
        let frame = self.reference.sql(sql).await.unwrap();
        let empty = RecordBatch::new_empty(frame.schema().inner().clone());
        let batches = [vec![empty], frame.collect().await.unwrap()].concat();
        self.create(name, &(0..key).collect::<Vec<_>>(), distribution, batches).await;
    }

    pub async fn create(
        &mut self,
        name: &str,
        key: &[usize],
        distribution: &[usize],
        batches: Vec<RecordBatch>,
    ) {
        use datafusion::arrow::datatypes::{DataType, Field, Schema};
        let stored_as = |field: &Arc<Field>| match *field.data_type() {
            DataType::Boolean => ColumnType::Boolean,
            DataType::Int32 => ColumnType::Int32,
            DataType::Int64 => ColumnType::Int64,
            DataType::Float64 => ColumnType::Float64,
            DataType::Binary => ColumnType::Bytes,
            DataType::Date32 => ColumnType::Date,
            DataType::Decimal128(precision, scale) => ColumnType::Numeric { precision, scale },
            _ => ColumnType::Text,
        };
        let fields = batches[0].schema().fields().clone();
        let column = |(id, field)| Column {
            id: ColumnId(id),
            column_type: stored_as(field),
            missing: Value::Null,
        };
        let schema =
            fields.iter().map(|field| Field::new(field.name(), stored_as(field).arrow(), true));
        let schema = Arc::new(Schema::new(schema.collect::<Vec<_>>()));
        let convert = |batch: &RecordBatch| {
            let columns = batch.columns().iter().zip(schema.fields());
            let columns = columns.map(|(column, field)| {
                datafusion::arrow::compute::cast(column, field.data_type()).unwrap()
            });
            RecordBatch::try_new(schema.clone(), columns.collect()).unwrap()
        };
        let batches: Vec<_> = batches.iter().map(convert).collect();

        let mut transaction = self.begin().await;
        let (id, columns) =
            (transaction.create_table().await.unwrap(), (0..).zip(&fields).map(column).collect());
        let shape = TableShape {
            id,
            columns,
            key: key.into(),
            distribution: distribution.into(),
            spread: None,
            as_of: None,
            order: key.into(),
        };
        let shape = Arc::new(shape);
        transaction.change_catalog(
            name.to_owned(),
            Some(CatalogEntry { value: Default::default(), table: Some(id) }),
        );
        let grant = transaction.bulk_grant(&shape).await.unwrap();
        let mut writer = BulkWriter::new(
            self.coordinator.host().clone(),
            self.coordinator.council().clone(),
            grant,
            1 << 28,
        );
        for batch in &batches {
            writer.write(BulkAction::Insert, batch.clone()).await.unwrap();
        }
        writer.finish().await.unwrap();
        transaction.commit().await.unwrap();

        self.stored.0.insert(
            name.to_owned(),
            Arc::new(StoredTable::new(name, shape.clone(), schema.clone())),
        );
        let in_memory = Arc::new(MemTable::try_new(schema, vec![batches]).unwrap());
        self.reference.register_table(name, in_memory.clone()).unwrap();
        self.in_memory.0.insert(name.to_owned(), in_memory);
        self.shapes.insert(name.to_owned(), shape);
    }

    async fn begin(&self) -> Transaction {
        let mut transaction = self.coordinator.begin();
        transaction.next_statement().await.unwrap();
        transaction
    }

    /// The transaction holds the snapshot.
    pub async fn prepare(&self, sql: &str) -> (LogicalPlan, ReadView, Transaction) {
        let plan = self.stored.plan(self.engine.state(), sql);
        let mut transaction = self.begin().await;
        (plan.clone(), transaction.view(&reads(&plan)).await.unwrap(), transaction)
    }

    pub async fn open(&self, engine: &Engine, sql: &str) -> (Rows, Transaction) {
        let (plan, view, transaction) = self.prepare(sql).await;
        (engine.run(plan, view), transaction)
    }

    pub async fn ask(&self, engine: &Engine, sql: &str) -> Result<Vec<String>, SqlError> {
        let (rows, _transaction) = self.open(engine, sql).await;
        Ok(text_of(&rows.try_collect::<Vec<_>>().await?))
    }

    pub async fn explain(&self, engine: &Engine, sql: &str, analyze: bool) -> String {
        let (plan, view, _transaction) = self.prepare(sql).await;
        engine.explain(plan, view, analyze).await.unwrap().lines().join("\n")
    }

    /// A test of a fault in a shuffle would pass for nothing if the planner came to avoid it.
    pub async fn assert_shuffles(&self, engine: &Engine, sql: &str, at_least: usize) {
        let plan = self.explain(engine, sql, false).await;
        assert!(plan.matches("Shuffle").count() >= at_least, "{plan}");
    }

    /// A first column of bytes stands for the row id of a table without a key.
    pub async fn insert(&self, engine: &Engine, table: &str, sql: &str) -> Result<u64, WriteError> {
        let (mut plan, shape, mut transaction) =
            (self.stored.plan(self.engine.state(), sql), &self.shapes[table], self.begin().await);
        if shape.columns[0].column_type == ColumnType::Bytes {
            let given = plan.schema().columns().into_iter().map(Expr::Column);
            let columns = [crate::new_row_id()].into_iter().chain(given).collect();
            plan = LogicalPlan::Projection(Projection::try_new(columns, Arc::new(plan)).unwrap());
        }
        let grant = transaction.bulk_grant(shape).await?;
        let view = transaction.view(&reads(&plan)).await?;
        let output = Output {
            action: BulkAction::Insert,
            columns: (0..shape.columns.len()).collect(),
            when: None,
        };
        let written = engine.write(plan, vec![output], &mut transaction, grant, view).await?;
        transaction.commit().await?;
        Ok(written)
    }

    pub async fn expected(&self, sql: &str) -> Vec<String> {
        let state = self.reference.state();
        let plan = self.in_memory.plan(&state, sql);
        let plan =
            DefaultPhysicalPlanner::default().create_physical_plan(&plan, &state).await.expect(sql);
        text_of(&collect(plan, state.task_ctx()).await.expect(sql))
    }

    /// The order of rows counts if the query's last clause but a limit is `ORDER BY`.
    pub async fn check(&self, engine: &Engine, sql: &str) {
        let found = self.ask(engine, sql).await;
        let (mut found, mut expected) = match found {
            Ok(found) => (found, self.expected(sql).await),
            Err(error) => panic!("{sql}\n{error}\n{}", self.explain(engine, sql, false).await),
        };
        if sql.to_lowercase().rsplit_once("order by").is_none_or(|(_, rest)| rest.contains(')')) {
            found.sort();
            expected.sort();
        }
        if found != expected {
            let difference =
                found.iter().zip(&expected).find(|(found, expected)| found != expected);
            let plan = self.explain(engine, sql, true).await;
            panic!(
                "{sql}\ngave {} rows for {}, and first {difference:?}\n{plan}",
                found.len(),
                expected.len()
            );
        }
    }
}

enum Started {
    Council,
    Worker(Serving),
    Gateway(Engine, Coordinator),
}

async fn start_node(host: Host, config: Config, settings: Settings) -> Started {
    match host.node {
        NodeId::Council(_) => {
            understudy_council::serve(&host, config);
            Started::Council
        }
        NodeId::Worker(_) => {
            let worker =
                Worker::start(host, understudy_worker::Settings::new(config)).await.unwrap();
            let executor = crate::Executor::new(&worker, &settings, 1);
            Started::Worker(crate::serve(worker, settings, executor))
        }
        _ => {
            let council = Client::new(&host, config);
            let incarnation = council.register().await.unwrap();
            let is_whole = |map: Arc<understudy_placement::Map>| {
                let started =
                    |slice| map.roles(slice).copies().filter(|copy| copy.incarnation.0 > 0).count();
                map.layout.slices().iter().all(|slice| started(slice.id) == 2)
            };
            while !is_whole(council.refresh_map().await.unwrap()) {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            Started::Gateway(
                Engine::new(host.clone(), council.clone(), settings),
                Coordinator::start(host, council, incarnation),
            )
        }
    }
}

pub fn text_of(batches: &[RecordBatch]) -> Vec<String> {
    let row = |batch: &RecordBatch, row| {
        batch
            .columns()
            .iter()
            .map(|column| array_value_to_string(column, row).unwrap())
            .collect::<Vec<_>>()
            .join("|")
    };
    batches
        .iter()
        .flat_map(|batch| (0..batch.num_rows()).map(move |index| row(batch, index)))
        .collect()
}

/// Waits for something that must happen. The limit is only there to end a test that has failed.
pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !holds().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), waiting).await.expect(what);
}
