//! One user's heavy queries delay only that user's.

use crate::roles::url_for;
use crate::support::{System, connect, rows, until};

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
