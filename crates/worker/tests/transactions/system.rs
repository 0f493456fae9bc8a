//! A small system, one table of accounts, and the few words that the transcripts are written in.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::StreamExt;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use understudy_council::{Client, Config, HistoryLimits};
use understudy_host::simulated::{self, World};
use understudy_host::{Bug, Host, MachineId};
use understudy_placement::{CouncilId, GatewayId, Layout, Slice, WorkerId};
use understudy_rows::{
    Column, ColumnId, ColumnType, Condition, Filter, Key, Row, TableId, TableShape, Test, Value,
    batch_of,
};
use understudy_transaction::{BulkAction, BulkGrant, Coordinator, Result, Transaction};
use understudy_worker::{Settings, Worker};

const SEEDS: u64 = 8;
pub const WORKERS: u32 = 4;

#[derive(Clone)]
pub struct System {
    pub world: World,
    pub settings: Settings,
    workers: Arc<Mutex<BTreeMap<WorkerId, Worker>>>,
    gateways: Arc<Mutex<BTreeMap<GatewayId, Coordinator>>>,
}

#[derive(Clone, Copy, Default)]
pub struct Options {
    pub undo_budget: Option<u64>,
    pub lock_budget: Option<u64>,
    pub write_memory: Option<u64>,
    pub journal_memory: Option<u64>,
    pub summary_bytes: Option<usize>,
    pub temporary_quota: Option<u64>,
    pub scrub_rest: Option<Duration>,
    pub bug: Option<Bug>,
    pub history_retention: Duration,
    /// Worker `n` and member `n` are on machine `n`, and the gateways on the last.
    pub is_spread: bool,
    pub members: Option<u32>,
    pub cluster_size: Option<usize>,
    /// Only for [`once_with`].
    pub workers: Option<u32>,
    /// See [`World::suppose_workers`].
    pub supposed_workers: usize,
}

/// Runs a transcript under several seeds, and checks that each run leaves nothing behind.
pub fn transcript<Run: Future<Output = ()>>(script: impl Fn(System) -> Run) {
    transcript_with(Options::default(), script);
}

pub fn transcript_with<Run: Future<Output = ()>>(options: Options, script: impl Fn(System) -> Run) {
    let seeds = std::env::var("SEEDS").ok().and_then(|seeds| seeds.parse().ok()).unwrap_or(SEEDS);
    for seed in 0..seeds {
        println!("seed {seed}");
        simulated::run(seed, async |world| {
            let run = async {
                let system = System::start(world, options).await;
                script(system.clone()).await;
                system.assert_settles().await;
            };
            timeout(Duration::from_secs(600), run).await.expect("the transcript hangs");
        });
    }
}

/// Runs a transcript that is too large to repeat, after `place` has put the nodes on machines.
pub fn once_with<Run: Future>(
    options: Options,
    place: impl FnOnce(&World),
    script: impl FnOnce(System) -> Run,
) -> Run::Output {
    simulated::run(0, async |world| {
        place(&world);
        let run = async { script(System::start(world, options).await).await };
        timeout(Duration::from_secs(600), run).await.expect("the transcript hangs")
    })
}

/// The script must always come to the `right` result, and with the bug planted to the `wrong` one.
pub fn catches<Seen: PartialEq + Debug, Run: Future<Output = Seen>>(
    bug: Bug,
    (right, wrong): (Seen, Seen),
    script: impl Fn(System) -> Run,
) {
    transcript(async |system| assert_eq!(script(system).await, right));
    let with_bug = |seed| {
        simulated::run(seed, async |world| {
            let system = System::start(world, Options { bug: Some(bug), ..Options::default() });
            timeout(Duration::from_secs(600), script(system.await)).await.ok()
        })
    };
    let seen = Vec::from_iter((0..SEEDS).map(with_bug));
    assert!(seen.contains(&Some(wrong)), "{bug:?} gave {seen:?}");
}

/// Runs `work` as a task of the node, so that it is paused and killed with it.
pub fn on<T: Send + 'static>(
    host: &Host,
    work: impl Future<Output = T> + Send + 'static,
) -> Task<T> {
    let (sender, receiver) = oneshot::channel();
    host.spawn(async move { drop(sender.send(work.await)) });
    Task(receiver)
}

pub struct Task<T>(oneshot::Receiver<T>);

impl<T> Task<T> {
    pub async fn join(self) -> T {
        self.0.await.expect("the task panicked, or its node died")
    }

    pub fn is_over(&mut self) -> bool {
        !matches!(self.0.try_recv(), Err(oneshot::error::TryRecvError::Empty))
    }

    pub async fn assert_waits(&mut self) {
        assert!(timeout(Duration::from_secs(3), &mut self.0).await.is_err(), "it did not wait");
    }
}

impl System {
    async fn start(world: World, options: Options) -> System {
        options.bug.into_iter().for_each(|bug| world.plant(bug));
        world.suppose_workers(options.supposed_workers);
        let (members, workers) = (options.members.unwrap_or(3), options.workers.unwrap_or(WORKERS));
        for n in (0..WORKERS.max(members)).filter(|_| options.is_spread) {
            world.place(WorkerId(n), MachineId(n.into()));
            world.place(CouncilId(n), MachineId(n.into()));
            world.place(GatewayId(n), MachineId((WORKERS - 1).into()));
        }
        let layout = Layout::even(workers as usize, options.cluster_size.unwrap_or(4)).unwrap();
        let council = Config { members, layout: Arc::new(layout) };
        let mut settings = Settings::new(council);
        settings.storage = understudy_storage::Settings::tiny();
        settings.lock_budget = options.lock_budget.unwrap_or(settings.lock_budget);
        settings.write_memory = options.write_memory.unwrap_or(settings.write_memory);
        settings.journal_memory = options.journal_memory.unwrap_or(settings.journal_memory);
        settings.storage.summary_bytes = options.summary_bytes.unwrap_or(usize::MAX);
        settings.fallback.log_bytes = 1 << 20;
        settings.fallback.scrub_rest = options.scrub_rest.unwrap_or(settings.fallback.scrub_rest);
        settings.undo_budget = options.undo_budget.unwrap_or(settings.undo_budget);
        settings.temporary_quota = options.temporary_quota.unwrap_or(settings.temporary_quota);
        let limits = HistoryLimits {
            retention: options.history_retention,
            undo_budget: settings.undo_budget,
        };
        for member in 0..members {
            let (host, council) = (world.boot(CouncilId(member)), settings.council.clone());
            understudy_council::serve_seated(&host, council, limits, Default::default());
        }
        let system = System { world, settings, workers: Arc::default(), gateways: Arc::default() };
        let starts = (0..workers).map(|worker| system.start_worker(WorkerId(worker)));
        // One after another, thousands would take minutes, and the first would report the last.
        let at_once = if workers > WORKERS { workers as usize } else { 1 };
        futures::stream::iter(starts).for_each_concurrent(at_once, |start| start).await;
        system.start_gateway(0).await;
        system.start_gateway(1).await;
        system.await_serving().await;
        system
    }

    pub async fn start_worker(&self, id: WorkerId) {
        let host = self.world.boot(id);
        let worker =
            on(&host, Worker::start(host.clone(), self.settings.clone())).join().await.unwrap();
        self.workers.lock().unwrap().insert(id, worker);
    }

    /// Restarts one worker with a missed-change budget of its own.
    pub async fn restart_with_budget(&self, id: WorkerId, missed_change_budget: u64) {
        let mut system = self.clone();
        system.settings.fallback.missed_change_budget = missed_change_budget;
        self.world.kill(id);
        system.start_worker(id).await;
        sleep(Duration::from_secs(5)).await;
        self.await_serving().await;
    }

    pub async fn start_gateway(&self, id: u32) {
        let host = self.world.boot(GatewayId(id));
        let council = Client::new(&host, self.settings.council.clone());
        let incarnation = council.register().await.unwrap();
        self.gateways
            .lock()
            .unwrap()
            .insert(GatewayId(id), Coordinator::start(host, council, incarnation));
    }

    pub fn workers(&self) -> Vec<Worker> {
        self.workers.lock().unwrap().values().cloned().collect()
    }

    pub fn gateway(&self, id: u32) -> Coordinator {
        self.gateways.lock().unwrap()[&GatewayId(id)].clone()
    }

    pub async fn await_serving(&self) {
        while !self.workers().iter().all(|worker| worker.status().fallback.serving) {
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// Once every node is back, no lock, decision or difference between copies may remain.
    async fn assert_settles(&self) {
        self.world.heal();
        for id in (0..WORKERS).map(WorkerId) {
            self.world.resume(id);
            if !self.world.is_running(id) {
                self.start_worker(id).await;
            }
        }
        for id in 0..2 {
            self.world.resume(GatewayId(id));
            if !self.world.is_running(GatewayId(id)) {
                self.start_gateway(id).await;
            }
        }
        sleep(Duration::from_secs(20)).await;
        self.await_serving().await;
        let mut compared = 0;
        for worker in self.workers() {
            let status = worker.status();
            assert_eq!(status.open_transactions, 0, "on {}", worker.id());
            for (slice, comparison) in worker.compare_copies().await {
                assert!(comparison.unwrap().agrees(), "the copies of {slice} differ");
                compared += 1;
            }
        }
        assert_eq!(compared, self.settings.council.layout.slices().len());
        for member in self.gateway(0).council().status().await {
            assert_eq!(member.expect("every member answers").kept_commits, 0);
        }
        assert!((0..2).all(|id| self.gateway(id).writing_transactions() == 0));
    }

    pub fn slice_of(&self, id: i64) -> Slice {
        let layout = &self.settings.council.layout;
        *layout.slice(layout.slice_for_key(&accounts(), &key(id)))
    }

    pub async fn begin(&self, gateway: u32) -> Transaction {
        let mut transaction = self.gateway(gateway).begin();
        transaction.next_statement().await.unwrap();
        transaction
    }

    /// Runs a whole transaction as a task of a gateway.
    pub fn spawn<T: Send + 'static, Run>(
        &self,
        gateway: u32,
        script: impl FnOnce(Transaction) -> Run,
    ) -> Task<T>
    where
        Run: Future<Output = T> + Send + 'static,
    {
        let coordinator = self.gateway(gateway);
        on(coordinator.host(), script(coordinator.begin()))
    }

    /// Opens accounts of 100 each, in branch `id % 10`.
    pub async fn open(&self, ids: Range<i64>) {
        let mut transaction = self.begin(0).await;
        transaction.lock(&accounts(), &ids.clone().map(key).collect::<Vec<_>>()).await.unwrap();
        ids.for_each(|id| transaction.put(&accounts(), account(id, 100)));
        transaction.commit().await.unwrap();
    }

    pub async fn balances(&self, ids: &[i64]) -> Vec<i64> {
        self.begin(1).await.balances(ids).await.unwrap()
    }

    pub async fn total(&self) -> i64 {
        self.begin(1).await.total(&Filter::default()).await.unwrap()
    }

    /// Writes rows in bulk from a worker, in several lots.
    pub async fn write_bulk(
        &self,
        grant: &BulkGrant,
        action: BulkAction,
        rows: Vec<Row>,
    ) -> Result<u64> {
        let (worker, grant) = (self.workers().remove(0), grant.clone());
        let mut writer = worker.bulk_writer(grant.clone(), 8 << 10);
        let writing = async move {
            for rows in rows.chunks(50) {
                let batch = batch_of(&grant.table, rows).unwrap();
                let batch =
                    if action == BulkAction::Delete { batch.project(&[0]).unwrap() } else { batch };
                writer.write(action, batch).await?;
            }
            writer.finish().await
        };
        on(worker.host(), writing).join().await
    }
}

/// Columns: id (the key), branch, balance.
pub fn accounts() -> Arc<TableShape> {
    let column =
        |id| Column { id: ColumnId(id), column_type: ColumnType::Int64, missing: Value::Null };
    let columns = (0..3).map(column).collect();
    Arc::new(TableShape {
        id: TableId(1_000),
        columns,
        key: vec![0],
        distribution: vec![0],
        spread: None,
        as_of: None,
        order: vec![0],
    })
}

pub fn key(id: i64) -> Key {
    vec![Value::Integer(id)]
}

pub fn account(id: i64, balance: i64) -> Row {
    [id, id % 10, balance].map(Value::Integer).to_vec()
}

pub fn in_branch(branch: i64) -> Filter {
    Filter {
        conditions: vec![Condition {
            column: ColumnId(1),
            test: Test::one_of(vec![Value::Integer(branch)]),
        }],
    }
}

fn balance(row: &Row) -> i64 {
    let Value::Integer(balance) = row[2] else { panic!("{row:?} is not an account") };
    balance
}

pub fn sqlstate<T>(result: Result<T>) -> &'static str {
    result.map_or_else(|error| error.sqlstate(), |_| "00000")
}

/// Statements on the accounts. One that does not exist has a balance of zero.
pub trait Statements {
    fn add(&mut self, amounts: &[(i64, i64)]) -> impl Future<Output = Result<()>> + Send;
    fn balances(&mut self, ids: &[i64]) -> impl Future<Output = Result<Vec<i64>>> + Send;
    fn total(&mut self, filter: &Filter) -> impl Future<Output = Result<i64>> + Send;
}

impl Statements for Transaction {
    async fn add(&mut self, amounts: &[(i64, i64)]) -> Result<()> {
        self.next_statement().await?;
        let keys = Vec::from_iter(amounts.iter().map(|(id, _)| key(*id)));
        let rows = self.lock(&accounts(), &keys).await?;
        for ((id, amount), row) in amounts.iter().zip(rows) {
            self.put(&accounts(), account(*id, row.as_ref().map_or(0, balance) + amount));
        }
        Ok(())
    }

    async fn balances(&mut self, ids: &[i64]) -> Result<Vec<i64>> {
        self.next_statement().await?;
        let rows = self.get(&accounts(), &ids.iter().copied().map(key).collect::<Vec<_>>()).await?;
        Ok(rows.iter().map(|row| row.as_ref().map_or(0, balance)).collect())
    }

    async fn total(&mut self, filter: &Filter) -> Result<i64> {
        self.next_statement().await?;
        Ok(self.scan(&accounts(), filter, usize::MAX).await?.iter().flatten().map(balance).sum())
    }
}

/// A transaction of one statement.
pub async fn add_and_commit(mut transaction: Transaction, amounts: Vec<(i64, i64)>) -> Result<()> {
    transaction.add(&amounts).await?;
    transaction.commit().await.map(drop)
}
