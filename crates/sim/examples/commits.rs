//! Times commits in the simulated host, where processors are free, so that what is left is the
//! protocol's own: its round trips, its syncs and its queues.
//!
//! `cargo run --release -p understudy-sim --example commits -- --help`

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use clap::{Parser, ValueEnum};
use futures::future::{OptionFuture, join_all, join3};
use tokio::time::{Instant, sleep, sleep_until};
use understudy_council::{Client, Config};
use understudy_host::simulated::{self, DiskFaults, World};
use understudy_host::{MachineId, Service};
use understudy_placement::{CouncilId, GatewayId, Layout, NodeId, Site, Timestamp, WorkerId};
use understudy_rows::{Column, ColumnId, ColumnType, Filter, Key, TableId, TableShape, Value};
use understudy_transaction::{AddedColumn, Operation, Operations, StatementHistory};
use understudy_transaction::{Coordinator, Result, Together, Transaction};
use understudy_worker::{Settings, Worker};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PRODUCTS: usize = 20_000;
const LINES: i64 = 10;
const TILLS: u64 = 4;
const MACHINES: u32 = 4;
/// How long a write may go on causing messages.
const AFTERMATH: Duration = Duration::from_secs(9);

/// Sells baskets, each of which inserts ten lines and takes ten products from stock. A store sends
/// them through four tills, one at a time on each, and they are timed from when they were due.
#[derive(Clone, Copy, Parser)]
struct Arguments {
    #[arg(long, default_value_t = 16)]
    workers: u32,
    #[arg(long, default_value_t = 1)]
    gateways: u32,
    /// Their sizes follow Zipf's law, as those of the products do
    #[arg(long, default_value_t = 20_000)]
    stores: usize,
    /// Baskets a second
    #[arg(long, default_value_t = 2_500)]
    rate: u64,
    #[arg(long, default_value_t = 3)]
    seconds: u64,
    /// Between any two nodes, and between a client and its gateway. A sync takes 1 ms
    #[arg(long, default_value_t = 1)]
    round_trip_ms: u64,
    /// In place of baskets, this many clients add to one row as fast as they can
    #[arg(long)]
    hot_row: Option<usize>,
    /// Lock the rows and write them, as a statement that does more than insert or add must
    #[arg(long)]
    locks: bool,
    /// Each basket arrives whole, as in one text or one pipeline
    #[arg(long)]
    whole: bool,
    /// Each worker has a machine, so that statements ask for receipts
    #[arg(long)]
    apart: bool,
    /// In place of that which so many workers have
    #[arg(long)]
    leisure_ms: Option<u64>,
    /// What happens after a second of baskets. The nodes are then spread over four machines
    #[arg(long)]
    fault: Option<Fault>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// A fault strikes the machine of the council's leader. No basket goes through its gateways.
#[derive(Clone, Copy, ValueEnum)]
enum Fault {
    KillWorker,
    PauseWorker,
    IsolateWorker,
    KillLeader,
    PauseLeader,
    KillMachine,
    IsolateMachine,
    /// The machine can send, but hears nothing
    DeafMachine,
    /// The machine loses touch with one other
    PartialPartition,
}

struct Basket {
    due: Duration,
    receipt: i64,
    stock: Vec<Key>,
}

/// Two key columns and a number, distributed by as many of the key columns as given.
fn table(id: u64, distributed_by: usize) -> Arc<TableShape> {
    let column =
        |id| Column { id: ColumnId(id), column_type: ColumnType::Int64, missing: Value::Null };
    Arc::new(TableShape {
        id: TableId(id),
        columns: (0..3).map(column).collect(),
        key: vec![0, 1],
        distribution: (0..distributed_by).collect(),
        order: vec![0, 1],
        spread: None,
        as_of: None,
    })
}

fn stock() -> Arc<TableShape> {
    table(2, 2)
}

fn key(first: i64, second: i64) -> Key {
    vec![Value::Integer(first), Value::Integer(second)]
}

fn zipf(world: &World, count: usize) -> impl Fn() -> i64 {
    let weights = (1..=count as u64).map(|rank| (1 << 40) / rank);
    let sums =
        Vec::from_iter(weights.scan(0, |sum, weight| Some(*sum + weight).inspect(|it| *sum = *it)));
    move || {
        let drawn = world.roll(1..=sums[count - 1]);
        sums.partition_point(|&sum| sum < drawn) as i64
    }
}

fn row(key: &Key, count: i64) -> Vec<Value> {
    [&key[..], &[Value::Integer(count)]].concat()
}

fn operations(table: Arc<TableShape>, keys: &[Key], are_new: bool) -> Operations {
    let operation = |key: &Key| match are_new {
        true => Operation::Insert(row(key, 1)),
        false => Operation::Add(key.clone(), vec![1]),
    };
    let columns = (!are_new).then_some(AddedColumn { position: 2, bounds: 0..=i128::MAX });
    let (columns, rows) = (columns.into_iter().collect(), keys.iter().map(operation).collect());
    Operations { table, columns, rows }
}

/// Adds 1 to the row of each key, which starts at 0 if it has none.
async fn count(
    transaction: &mut Transaction,
    table: Arc<TableShape>,
    keys: &[Key],
    (are_new, locks): (bool, bool),
) -> Result<()> {
    transaction.start_provisionally();
    transaction.next_statement().await?;
    let operations = Arc::new(operations(table.clone(), keys, are_new));
    // A sale's new lines come before its stock.
    let history = are_new.then(StatementHistory::always_followed).unwrap_or_default();
    if !locks && transaction.try_operations(&operations, &history).await?.is_some() {
        return transaction.confirm_snapshot().await;
    }
    for (key, found) in keys.iter().zip(transaction.lock(&table, keys).await?) {
        transaction.put(&table, row(key, found.map_or(0, |row| number(&row[2])) + 1));
    }
    transaction.confirm_snapshot().await
}

async fn count_together(transaction: &mut Transaction, lines: &[Key], sold: &[Key]) -> Result<()> {
    transaction.start_provisionally();
    transaction.next_statement().await?;
    let mut together = Together::default();
    for statement in [operations(table(1, 1), lines, true), operations(stock(), sold, false)] {
        transaction.join(&mut together, statement, &StatementHistory::default());
    }
    transaction.try_together(together).await?.expect("nothing is in their way");
    transaction.confirm_snapshot().await
}

fn number(value: &Value) -> i64 {
    let Value::Integer(number) = value else { panic!("{value:?} is not a count") };
    *number
}

struct System {
    arguments: Arguments,
    world: World,
    gateways: Vec<Coordinator>,
    messages: Arc<Mutex<BTreeMap<Service, u64>>>,
    /// The longest that one sale has taken, not counting its wait for the till.
    longest: Cell<Duration>,
}

impl System {
    async fn start(world: World, arguments: Arguments) -> System {
        let layout = Layout::even(arguments.workers as usize, 4).expect("a layout");
        let config = Config { members: 3, layout: Arc::new(layout) };
        let mut settings = Settings::new(config.clone());
        world.suppose_workers(arguments.workers as usize);
        arguments.leisure_ms.inspect(|&it| world.set_leisure(Duration::from_millis(it)));
        if arguments.apart {
            (0..arguments.workers).for_each(|id| world.place(WorkerId(id), MachineId(id.into())));
        }
        if arguments.fault.is_some() {
            let machine = |id| MachineId(u64::from(id % MACHINES));
            (0..config.members).for_each(|id| world.place(CouncilId(id), machine(id)));
            (0..arguments.workers).for_each(|id| world.place(WorkerId(id), machine(id)));
            (0..arguments.gateways)
                .for_each(|id| world.place(GatewayId(id), machine(MACHINES - 1)));
            settings.fallback.sites =
                (0..arguments.workers).map(|id| Site::on_machine(id % MACHINES)).collect();
        }
        for member in 0..config.members {
            understudy_council::serve(&world.boot(CouncilId(member)), config.clone());
        }
        let start_worker = |id| Worker::start(world.boot(WorkerId(id)), settings.clone());
        let workers = join_all((0..arguments.workers).map(start_worker)).await;
        let start_gateway = async |id| {
            let host = world.boot(GatewayId(id));
            let council = Client::new(&host, config.clone());
            let incarnation = council.register().await.expect("a council");
            Coordinator::start(host, council, incarnation)
        };
        let gateways = join_all((0..arguments.gateways).map(start_gateway)).await;
        while !workers.iter().flatten().all(|worker| worker.status().fallback.serving) {
            sleep(Duration::from_millis(100)).await;
        }
        world.set_latency_ms(arguments.round_trip_ms / 2..=arguments.round_trip_ms.div_ceil(2));
        for node in world.running() {
            world.disk(node).set_faults(DiskFaults { sync_ms: 1..=1, ..DiskFaults::default() });
        }
        let messages = Arc::<Mutex<BTreeMap<_, _>>>::default();
        let counter = messages.clone();
        world
            .eavesdrop(move |service, _| *counter.lock().unwrap().entry(service).or_default() += 1);
        System { arguments, world, gateways, messages, longest: Cell::default() }
    }

    async fn strike(&self, fault: Fault) {
        let world = &self.world;
        sleep(Duration::from_millis(world.roll(1_000..=1_400))).await;
        let status = self.gateways[0].council().status().await;
        let leader = status.iter().flatten().find_map(|member| member.leader).expect("a leader");
        let on = |machine: u32| {
            let nodes = world.running().into_iter();
            Vec::from_iter(
                nodes.filter(|&node| world.machine_of(node) == MachineId(machine.into())),
            )
        };
        let (worker, struck) = (WorkerId(leader.0), on(leader.0));
        let pairs = |others: Vec<NodeId>| {
            let others = Vec::from_iter(others.into_iter().filter(|it| !struck.contains(it)));
            Vec::from_iter(struck.iter().flat_map(|&it| others.iter().map(move |&to| (it, to))))
        };
        match fault {
            Fault::KillWorker => world.kill(worker),
            Fault::PauseWorker => world.pause(worker),
            Fault::IsolateWorker => world.isolate(worker),
            Fault::KillLeader => world.kill(leader),
            Fault::PauseLeader => world.pause(leader),
            Fault::KillMachine => struck.iter().for_each(|&node| world.kill(node)),
            Fault::IsolateMachine => {
                pairs(world.running()).iter().for_each(|&(a, b)| world.cut(a, b))
            }
            Fault::DeafMachine => {
                pairs(world.running()).iter().for_each(|&(a, b)| world.cut_one_way(b, a))
            }
            Fault::PartialPartition => {
                let other = (leader.0 + world.roll(1..=3) as u32) % MACHINES;
                pairs(on(other)).iter().for_each(|&(a, b)| world.cut(a, b))
            }
        }
    }

    /// So far: all messages, those of three services, those that may ride with others, and syncs.
    fn work(&self) -> [f64; 6] {
        let syncs = self.world.running().into_iter().map(|node| self.world.disk(node).syncs());
        let messages = self.messages.lock().unwrap();
        let [calls, copies, questions] =
            [Service::Transaction, Service::Replication, Service::Coordinator]
                .map(|service| messages.get(&service).copied().unwrap_or(0));
        let riding = 2 * self.world.unhurried_calls();
        [messages.values().sum(), calls, copies, questions, riding, syncs.sum()]
            .map(|count| count as f64)
    }

    /// How many entries the slices' logs have, as far as the council has heard.
    async fn log_entries(&self) -> f64 {
        let council = self.gateways[0].council();
        let map = council.map();
        let ends = join_all(map.layout.slices().iter().map(|it| council.recorded(it.id))).await;
        ends.into_iter().map(|end| end.expect("a council").index as f64).sum()
    }

    /// With a receipt, it is `BEGIN`, `INSERT`, `UPDATE` and `COMMIT`. Otherwise it is the
    /// `UPDATE`.
    async fn sell(&self, client: usize, receipt: Option<i64>, keys: &[Key]) -> Result<()> {
        let Arguments { round_trip_ms, locks, whole, .. } = self.arguments;
        let round_trip = || sleep(Duration::from_millis(round_trip_ms));
        let began = Instant::now();
        let mut transaction = self.gateways[client % self.gateways.len()].begin();
        transaction.expect_client_to_pause(!whole);
        let lines = |receipt| Vec::from_iter((0..LINES).map(|line| key(receipt, line)));
        if let Some(receipt) = receipt.filter(|_| whole) {
            count_together(&mut transaction, &lines(receipt), keys).await?;
        } else {
            if let Some(receipt) = receipt {
                sleep(Duration::from_millis(2 * round_trip_ms)).await;
                count(&mut transaction, table(1, 1), &lines(receipt), (true, locks)).await?;
                round_trip().await;
            }
            count(&mut transaction, stock(), keys, (false, locks)).await?;
        }
        round_trip().await;
        transaction.commit().await?;
        self.longest.update(|longest| longest.max(began.elapsed()));
        Ok(())
    }

    /// Loads the stock, runs the clients, and reports on the waits that they give.
    async fn measure(
        &self,
        keys: BTreeSet<&Key>,
        clients: impl AsyncFn(Instant) -> Vec<(Duration, usize)>,
    ) {
        let mut loading = self.gateways[0].begin();
        let keys = Vec::from_iter(keys.into_iter().cloned());
        count(&mut loading, stock(), &keys, (true, true)).await.expect("no error");
        loading.commit().await.expect("no error");
        sleep(AFTERMATH).await;

        let entries_before = self.log_entries().await;
        let before_idling = self.work();
        sleep(Duration::from_secs(1)).await;
        let (before, began) = (self.work(), Instant::now());
        let fault = OptionFuture::from(self.arguments.fault.map(|fault| self.strike(fault)));
        let listing = async {
            sleep(Duration::from_secs(self.arguments.seconds) * 2 / 3).await;
            self.gateways[0].council().outcomes(None, Timestamp(u64::MAX)).iter().count()
        };
        let (mut sales, _, listed) = join3(clients(began), fault, listing).await;
        let selling = began.elapsed().as_secs_f64();
        sleep(AFTERMATH).await;
        let (after, seconds) = (self.work(), began.elapsed().as_secs_f64());
        let entries = self.log_entries().await - entries_before;

        let mut audit = self.gateways[0].begin();
        audit.next_statement().await.expect("no error");
        let rows = audit.scan(&stock(), &Filter::default(), usize::MAX).await.expect("no error");
        let total: i64 = rows.iter().flatten().map(|row| number(&row[2]) - 1).sum();
        assert_eq!(total as usize, sales.iter().map(|(_, rows)| rows).sum::<usize>());

        sales.sort();
        let commits = sales.len() as f64;
        let [p50, p99] = [50, 99].map(|percent| sales[(sales.len() - 1) * percent / 100].0);
        let [messages, calls, copies, questions, riding, syncs] = std::array::from_fn(|nth| {
            (after[nth] - before[nth] - (before[nth] - before_idling[nth]) * seconds) / commits
        });
        if self.arguments.fault.is_some() {
            let (longest, latest) = (self.longest.get(), sales[sales.len() - 1].0);
            return println!("the longest took {longest:?}, and {latest:?} from when it was due");
        }
        println!(
            "{:.0} commits a second, p50 {p50:?}, p99 {p99:?}; \
             {messages:.1} messages, {:.1} log entries and {syncs:.1} syncs each, \
             above those of an idle system\n\
             {calls:.1} messages are between gateways and slices, {copies:.1} between copies and \
             {questions:.1} about orphans; {riding:.1} may ride; {listed} commits were unsettled",
            commits / selling,
            entries / commits
        );
    }

    async fn baskets(&self) {
        let Arguments { stores, rate, seconds, .. } = self.arguments;
        let (store, product) = (zipf(&self.world, stores), zipf(&self.world, PRODUCTS));
        let mut tills = BTreeMap::<usize, Vec<Basket>>::new();
        for receipt in 0..rate * seconds {
            let (store, products) = (store(), BTreeSet::from_iter((0..LINES).map(|_| product())));
            let till = store as u64 * TILLS + self.world.roll(0..=TILLS - 1);
            tills.entry(till as usize).or_default().push(Basket {
                due: Duration::from_millis(1_000 * receipt / rate),
                receipt: receipt as i64,
                stock: products.into_iter().map(|product| key(store, product)).collect(),
            });
        }
        let keys = tills.values().flatten().flat_map(|basket| &basket.stock).collect();
        let till = async |began: Instant, (&till, baskets): (&usize, &Vec<Basket>)| {
            let mut sales = Vec::new();
            for Basket { due, receipt, stock } in baskets {
                sleep_until(began + *due).await;
                self.sell(till, Some(*receipt), stock).await.expect("no error");
                sales.push((began.elapsed() - *due, stock.len()));
            }
            sales
        };
        let clients = async |began| join_all(tills.iter().map(|it| till(began, it))).await.concat();
        self.measure(keys, clients).await;
    }

    async fn hot_row(&self, clients: usize) {
        let hot = [key(0, 0)];
        let client = async |began: Instant, client| {
            let mut sales = Vec::new();
            while began.elapsed().as_secs() < self.arguments.seconds {
                let sent = Instant::now();
                self.sell(client, None, &hot).await.expect("no error");
                sales.push((sent.elapsed(), 1));
            }
            sales
        };
        let clients =
            async |began| join_all((0..clients).map(|it| client(began, it))).await.concat();
        self.measure(hot.iter().collect(), clients).await;
    }
}

fn main() {
    let arguments = Arguments::parse();
    simulated::run(arguments.seed, async |world| {
        let system = System::start(world, arguments).await;
        match arguments.hot_row {
            Some(clients) => system.hot_row(clients).await,
            None => system.baskets().await,
        }
    });
}
