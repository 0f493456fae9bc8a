//! One node can write no temporary file, or damages one.

use tokio_postgres::Client;

use crate::support::{System, refusal, rows};

const ROWS: usize = 600_000;

/// The table has 120 MB, which is far more than can be on its way to a client.
async fn start_without_disk(node: &str, options: &[&str]) -> (System, Client) {
    let system = System::start(&[&["--workers", "2"], options].concat());
    let client = system.connect().await;
    let notes = format!("SELECT n, repeat(md5(n::text), 6) note FROM generate_series(1, {ROWS}) n");
    rows(&client, &format!("CREATE TABLE t AS {notes}")).await;
    let spills = system.directory.path().join(node).join("spill");
    _ = std::fs::remove_dir_all(&spills);
    std::fs::write(spills, "no directory can be made here").unwrap();
    (system, client)
}

async fn read_through_restarts(system: &System, client: &Client, query: &str, workers: &[&str]) {
    rows(client, &format!("BEGIN; DECLARE c CURSOR FOR {query}")).await;
    let mut count = 0;
    for worker in workers {
        count += client.execute("MOVE 100000 FROM c", &[]).await.unwrap();
        system.kill(worker);
        system.launch(worker);
        system.wait_until_serving();
    }
    count += client.execute("MOVE ALL FROM c", &[]).await.unwrap();
    assert_eq!(count as usize, ROWS);
    rows(client, "COMMIT").await;
}

#[tokio::test]
async fn a_streamed_result_needs_no_disk_at_its_gateway_to_outlive_two_failures() {
    let (system, client) = start_without_disk("gateway-0", &[]).await;
    assert_eq!(refusal(&client, "SELECT * FROM t LIMIT 500000").await.0, "58030");
    read_through_restarts(&system, &client, "SELECT * FROM t", &["worker-0", "worker-1"]).await;
}

#[tokio::test]
async fn a_deposit_that_the_disk_refuses_is_kept_in_memory() {
    let (_system, client) = start_without_disk("gateway-0", &[]).await;
    rows(&client, "SET force_plan_shape = exchanging").await;
    let join = "SELECT count(*) FROM t JOIN (SELECT n FROM t LIMIT 50000) few USING (n)";
    let plan = rows(&client, &format!("EXPLAIN {join}")).await.concat();
    assert!(plan.contains("materialization"), "{plan}");
    assert_eq!(rows(&client, join).await, ["50000"]);
}

#[tokio::test]
async fn a_worker_that_cannot_spill_is_not_counted_twice_when_its_peer_restarts() {
    let (system, client) = start_without_disk("worker-1", &["--set", "worker_memory=128MiB"]).await;
    let sorted = "SELECT * FROM t ORDER BY note";
    read_through_restarts(&system, &client, sorted, &["worker-0"]).await;
    assert!(system.directory.path().join("worker-0/spill").exists(), "the sort spills");
}

#[tokio::test]
async fn damage_to_a_result_that_is_being_sent_repeats_no_row() {
    let system = System::start(&["--workers", "2", "--set", "gateway_memory=256MiB"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (n int8 PRIMARY KEY)").await;
    rows(&client, "INSERT INTO t SELECT generate_series(1, 1000000)").await;
    let query = Vec::from_iter((0..4).map(|nth| format!("SELECT n, n + {nth} FROM t")));
    rows(&client, &format!("BEGIN; DECLARE c CURSOR FOR {}", query.join(" UNION ALL "))).await;
    // Once the hashes of the rows no longer fit, the rest is put in a file and sent from there.
    let spills = system.directory.path().join("gateway-0/spill");
    let file = loop {
        assert_eq!(client.execute("MOVE 100000 FROM c", &[]).await.unwrap(), 100_000);
        if let Some(file) = std::fs::read_dir(&spills).into_iter().flatten().next() {
            break file.unwrap().path();
        }
    };
    // These come from the held rows, so the file is complete.
    rows(&client, "MOVE 100000 FROM c").await;
    let mut bytes = std::fs::read(&file).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    std::fs::write(file, bytes).unwrap();
    assert_eq!(refusal(&client, "MOVE ALL FROM c").await.0, "58030");
}
