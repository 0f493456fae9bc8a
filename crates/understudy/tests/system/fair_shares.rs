//! One user's heavy queries delay only that user's.

use std::collections::BTreeSet;

use nix::libc;

use crate::roles::url_for;
use crate::support::{System, connect, eventually, keep_to_one_core, rows, until};

/// The name and niceness of each kind of thread that the nodes in a role have.
fn threads_of(system: &System, role: &str) -> BTreeSet<(String, i32)> {
    let mut threads = BTreeSet::new();
    for node in system.nodes().iter().filter(|node| node["role"] == role) {
        for task in std::fs::read_dir(format!("/proc/{}/task", node["pid"])).unwrap().flatten() {
            let Ok(stat) = std::fs::read_to_string(task.path().join("stat")) else { continue };
            let (name, fields) = stat.split_once('(').unwrap().1.rsplit_once(") ").unwrap();
            let field = |nth| fields.split(' ').nth(nth).unwrap().parse::<i32>().unwrap();
            assert_ne!(field(38), libc::SCHED_IDLE, "{name} can starve");
            threads.insert((name.to_owned(), field(16)));
        }
    }
    threads
}

/// A thread that starves while it holds a lock, even the allocator's, stops all who need that lock.
/// And one that is started by a lower thread must not keep that one's niceness.
#[tokio::test]
#[allow(unsafe_code)]
async fn every_thread_has_its_share_without_privileges() {
    const CAP_SYS_NICE: libc::c_ulong = 23;
    const REPORT: &str = "SELECT count(*) FROM r a JOIN r b ON a.n = b.n + 1";
    // SAFETY: it takes no pointer. It fails only for a user who has no privileges to give up.
    unsafe { libc::prctl(libc::PR_CAPBSET_DROP, CAP_SYS_NICE, 0, 0, 0) };
    let system = System::start(&["--workers=2"]);
    let client = system.connect().await;
    let has = |pool: &str| threads_of(&system, "worker").iter().any(|(name, _)| name == pool);
    rows(&client, "CREATE TABLE r AS SELECT i AS n FROM generate_series(1, 300000) i").await;
    rows(&client, &format!("CREATE TABLE s AS {REPORT}")).await;
    rows(&client, &format!("BEGIN; LOCK TABLE s; {REPORT}; COMMIT")).await;
    assert!(has("locking-pool") && !has("steady-pool") && !has("heavy-pool"));
    assert!(threads_of(&system, "gateway").iter().any(|(name, _)| name == "bulk-pool"));

    // The tables' sizes are known, so the first work of the new process is a report's.
    system.kill("worker-0");
    system.launch("worker-0");
    system.wait_until_serving();
    rows(&client, REPORT).await;
    rows(&client, "SELECT count(*) FROM r WHERE n < 5").await;
    assert!(has("quick-pool") && (has("steady-pool") || has("heavy-pool")));

    let threads = threads_of(&system, "worker");
    let of_quick = threads.iter().filter(|(name, _)| name == "quick-pool").map(|it| it.1).max();
    let smaller = Vec::from_iter(threads.iter().filter(|(_, it)| Some(*it) > of_quick));
    assert!(smaller.is_empty(), "short queries can starve {smaller:?}");

    let niceness = |name: &str| match name {
        "quick-pool" | "streams" | "transfers" | "steady-pool" | "heavy-pool" => 7,
        "locking-pool" | "bulk-pool" | "bulk" | "compute" => 7,
        _ => 0,
    };
    // SAFETY: it takes no pointer. Whoever runs the tests may have lowered them all.
    let least = unsafe { libc::getpriority(libc::PRIO_PROCESS, 0) };
    eventually("each new thread has taken its niceness", || {
        let threads = ["worker", "gateway", "council"].map(|role| threads_of(&system, role));
        threads.iter().flatten().all(|(name, it)| *it.max(&0) == niceness(name).max(least))
    });
}

#[tokio::test]
#[allow(unsafe_code)]
async fn with_many_workers_on_a_core_all_queries_have_one_share() {
    keep_to_one_core();
    let system = System::start(&["--workers=6"]);
    let work = "CREATE TABLE r AS SELECT i AS n FROM generate_series(1, 300000) i";
    let client = system.connect().await;
    rows(&client, work).await;
    rows(&client, "SELECT count(*) FROM r a JOIN r b ON a.n = b.n + 1").await;
    rows(&client, "SELECT count(*) FROM r WHERE n < 5").await;
    // SAFETY: it takes no pointer. Whoever runs the tests may have lowered them all.
    let least = unsafe { libc::getpriority(libc::PRIO_PROCESS, 0) };
    eventually("short and long queries have the niceness of bulk writes", || {
        let mut pools = threads_of(&system, "worker");
        pools.retain(|(name, _)| name.ends_with("-pool"));
        let has = |pool: &str| pools.iter().any(|(name, _)| name == pool);
        has("quick-pool")
            && (has("steady-pool") || has("heavy-pool"))
            && pools.iter().all(|(_, niceness)| (7..=least.max(7)).contains(niceness))
    });
}

#[tokio::test]
async fn a_query_passes_the_queue_of_another_user() {
    const ENDLESS: &str =
        "SELECT count(*) FROM r a JOIN r b ON a.few = b.few AND (a.n + b.n) % 4 = 5 + a.few";
    const BRIEF: &str = "SELECT count(*) FROM r a JOIN r b ON a.n = b.n + 1";
    let system = System::start(&["--workers=2", "--set=worker_memory=100MiB"]);
    let root = system.connect().await;
    let table = "CREATE TABLE r AS SELECT i AS n, i % 2 AS few FROM generate_series(1, 200000) i";
    rows(
        &root,
        &format!("{table}; CREATE USER ann; CREATE USER bob; GRANT SELECT ON r TO ann, bob"),
    )
    .await;
    let mut running = tokio::task::JoinSet::new();
    let mut start = async |sql: &'static str| {
        let ann = connect(&url_for(&system, "ann")).await;
        running.spawn(async move { ann.simple_query(sql).await.map(drop) });
    };
    let queued = |sql: &str| {
        format!(
            "SELECT count(*) > 0 FROM understudy.queries WHERE state = 'queued' AND query = '{sql}'"
        )
    };

    // Ann's own brief query shows that Bob's would have had to wait behind her others.
    for _ in 0..30 {
        start(ENDLESS).await;
    }
    let all_begun = format!("SELECT count(*) FROM understudy.queries WHERE query = '{ENDLESS}'");
    until(&root, &all_begun, &["30"]).await;
    until(&root, &queued(ENDLESS), &["t"]).await;
    start(BRIEF).await;
    until(&root, &queued(BRIEF), &["t"]).await;

    assert_eq!(rows(&connect(&url_for(&system, "bob")).await, BRIEF).await, ["199999"]);
    assert_eq!(rows(&root, &queued(ENDLESS)).await, ["t"]);
}
