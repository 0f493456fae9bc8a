//! The network rounds and the messages of a basket, between the nodes. A client adds one round for
//! each time that it waits. The time is simulated, and disks are instant, so both are exact counts.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use understudy_host::Service;
use understudy_host::simulated::DiskFaults;
use understudy_rows::{TableId, TableShape};
use understudy_transaction::{
    AddedColumn, Joining, Operation, Operations, StatementHistory, Together, Transaction,
};

use crate::system::*;

const ROUND_TRIP_MS: u64 = 16;
/// How long after a write the last message that it causes has been sent.
const AFTERMATH: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug)]
enum Arrival {
    Whole,
    InTurn,
}

fn insert(id: i64) -> Operations {
    let table = Arc::new(TableShape { id: TableId(1_001), ..(*accounts()).clone() });
    Operations { table, columns: Vec::new(), rows: vec![Operation::Insert(account(id, 0))] }
}

fn add(ids: &[i64]) -> Operations {
    let columns = vec![AddedColumn { position: 2, bounds: 0..=i128::MAX }];
    let rows = ids.iter().map(|&id| Operation::Add(key(id), vec![1])).collect();
    Operations { table: accounts(), columns, rows }
}

/// Sends the statements together, and gives their counts.
async fn send(transaction: &mut Transaction, statements: Vec<Operations>) -> Option<Vec<u64>> {
    let mut together = Together::default();
    transaction.start_provisionally();
    transaction.next_statement().await.unwrap();
    for statement in statements {
        let history = match statement.columns.is_empty() {
            true => StatementHistory::always_followed(),
            false => StatementHistory::default(),
        };
        assert_eq!(transaction.join(&mut together, statement, &history), Joining::Joined);
    }
    let counts = transaction.try_together(together).await.unwrap();
    transaction.confirm_snapshot().await.unwrap();
    counts
}

/// Inserts a line, adds to these accounts and commits. Gives how many milliseconds that takes.
async fn basket(system: &System, arrival: Arrival, line: i64, sold: &[i64]) -> u64 {
    let gateway = system.gateway(0);
    gateway.timestamp().await.unwrap();
    let (began, mut transaction) = (Instant::now(), gateway.begin());
    let calls = match arrival {
        Arrival::Whole => vec![vec![insert(line), add(sold)]],
        Arrival::InTurn => vec![vec![insert(line)], vec![add(sold)]],
    };
    for statements in calls {
        send(&mut transaction, statements).await.expect("nothing is in the way");
    }
    transaction.commit().await.unwrap();
    began.elapsed().as_millis() as u64
}

async fn set_up(system: &System) {
    system.open(0..100).await;
    system.world.set_latency_ms(ROUND_TRIP_MS / 2..=ROUND_TRIP_MS / 2);
    for node in system.world.running() {
        system.world.disk(node).set_faults(DiskFaults { sync_ms: 0..=0, ..DiskFaults::default() });
    }
    sleep(AFTERMATH).await;
}

/// The calls and the answers of this service, from now on.
pub fn count_messages<const N: usize>(
    system: &System,
    services: [Service; N],
) -> impl Fn() -> [u64; N] {
    let counts = Arc::new(services.map(|_| AtomicU64::default()));
    let counting = counts.clone();
    system.world.eavesdrop(move |service, _| {
        let nth = services.iter().position(|it| *it == service);
        nth.into_iter().for_each(|nth| _ = counting[nth].fetch_add(1, Relaxed));
    });
    move || counts.each_ref().map(|count| count.swap(0, Relaxed))
}

#[test]
fn a_basket_takes_four_rounds_if_it_arrives_whole_and_otherwise_six() {
    transcript(async |system| {
        set_up(&system).await;
        let sold = Vec::from_iter(0..10);
        assert_eq!(basket(&system, Arrival::Whole, 1, &sold).await / ROUND_TRIP_MS, 4);
        assert_eq!(basket(&system, Arrival::InTurn, 2, &sold).await / ROUND_TRIP_MS, 6);
    });
}

/// Each would lose up to two rounds to the proposal before it, and one more at the leader.
#[test]
fn baskets_do_not_wait_for_each_others_calls_to_the_council() {
    transcript(async |system| {
        set_up(&system).await;
        let sell = async |nth: i64| {
            sleep(Duration::from_millis(3 * nth as u64)).await;
            basket(&system, Arrival::Whole, nth, &[nth]).await
        };
        let waits = join_all((0..100).map(sell)).await;
        let rounds = waits.iter().sum::<u64>() as f64 / (100 * ROUND_TRIP_MS) as f64;
        assert!(rounds < 4.5, "{rounds}");
    });
}

#[test]
fn a_whole_basket_takes_one_call_to_each_copy() {
    transcript(async |system| {
        set_up(&system).await;
        // Both rows are on one slice.
        let take_counts = count_messages(&system, [Service::Transaction, Service::Replication]);
        basket(&system, Arrival::Whole, 7, &[7]).await;
        assert_eq!(take_counts(), [2, 2]);
        sleep(Duration::from_millis(200)).await;
        assert_eq!(take_counts(), [2, 2], "its settlement");
    });
}

#[test]
fn horizons_and_announcements_ride_with_the_writes_of_a_quiet_slice() {
    transcript(async |system| {
        set_up(&system).await;
        let take_counts = count_messages(&system, [Service::Transaction, Service::Replication]);
        for _ in 0..10 {
            let mut transaction = system.begin(0).await;
            send(&mut transaction, vec![add(&[7])]).await.unwrap();
            transaction.commit().await.unwrap();
            sleep(Duration::from_secs(2)).await;
        }
        assert_eq!(take_counts(), [40, 40]);
    });
}

#[test]
fn a_thousand_inserts_take_two_rounds_whether_or_not_they_need_locks() {
    for needs_locks in [false, true] {
        transcript(async |system| {
            set_up(&system).await;
            let mut transaction = system.begin(0).await;
            needs_locks.then(|| transaction.savepoint());
            let began = Instant::now();
            let counts = send(&mut transaction, (0..1_000).map(insert).collect()).await;
            assert_eq!(began.elapsed().as_millis() as u64 / ROUND_TRIP_MS, 2);
            assert_eq!(counts, Some(vec![1; 1_000]));
        });
    }
}

#[test]
fn statements_that_go_together_get_their_own_counts_or_have_no_effect() {
    transcript(async |system| {
        set_up(&system).await;
        let mut transaction = system.begin(0).await;
        let statements = vec![add(&[0, 100, 101]), insert(1), add(&[102]), add(&[1, 2, 3])];
        assert_eq!(send(&mut transaction, statements).await, Some(vec![1, 1, 0, 3]));
        assert_eq!(send(&mut transaction, vec![add(&[4, 5, 6]), insert(1)]).await, None);
        transaction.commit().await.unwrap();
        assert_eq!(system.balances(&[0, 3, 4, 5, 6]).await, [101, 101, 100, 100, 100]);
    });
}

#[test]
fn inserts_that_share_a_lock_call_and_meet_a_duplicate_keep_no_lock() {
    transcript(async |system| {
        set_up(&system).await;
        basket(&system, Arrival::Whole, 1, &[0]).await;
        sleep(AFTERMATH).await;
        let mut failing = system.begin(0).await;
        failing.savepoint();
        assert_eq!(send(&mut failing, (0..20).map(insert).collect()).await, None);
        let mut other = system.begin(1).await;
        assert_eq!(send(&mut other, (2..20).map(insert).collect()).await, Some(vec![1; 18]));
    });
}
