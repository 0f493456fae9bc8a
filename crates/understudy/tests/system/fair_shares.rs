//! One user's heavy queries delay only that user's.

use crate::roles::url_for;
use crate::support::{System, connect, rows, until};

/// A thread that starves while it holds a lock, even the allocator's, stops all who need that lock.
#[tokio::test]
async fn no_thread_has_a_smaller_share_than_those_of_short_queries() {
    const IDLE_CLASS: i32 = 5;
    let system = System::start(&["--workers=2"]);
    let work = "CREATE TABLE r AS SELECT i AS n FROM generate_series(1, 300000) i;
        CREATE TABLE s AS SELECT a.n FROM r a JOIN r b ON a.n = b.n + 1;
        SELECT count(*) FROM r JOIN s USING (n); SELECT count(*) FROM r WHERE n < 5";
    rows(&system.connect().await, work).await;
    // Each thread's name, niceness and policy.
    let mut threads = Vec::new();
    for node in system.nodes() {
        for task in std::fs::read_dir(format!("/proc/{}/task", node["pid"])).unwrap().flatten() {
            let Ok(stat) = std::fs::read_to_string(task.path().join("stat")) else { continue };
            let (name, fields) = stat.rsplit_once(") ").unwrap();
            let field = |nth| fields.split(' ').nth(nth).unwrap().parse::<i32>().unwrap();
            threads.push((name.to_owned(), field(16), field(38)));
        }
    }
    let quick = threads.iter().filter(|(name, ..)| name.ends_with("quick-pool"));
    let of_quick = quick.map(|(_, niceness, _)| *niceness).max().unwrap();
    assert!(threads.iter().any(|(name, ..)| name.ends_with("bulk-pool")));
    threads.retain(|&(_, niceness, policy)| niceness > of_quick || policy == IDLE_CLASS);
    assert_eq!(threads, []);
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
