//! Groupings whose groups are several times the memory of their workers.

use crate::support::{System, rows};

#[tokio::test]
async fn a_cube_of_long_keys_spills() {
    let memory = ["--set", "worker_memory=128MiB", "--set", "gateway_memory=128MiB"];
    let system = System::start(&[&["--workers", "2"], &memory[..]].concat());
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY, a text, b text, c text)").await;
    let values = "n, md5(n::text), 'b' || n % 1000, repeat(md5((n % 50000)::text), 4)";
    rows(&client, &format!("INSERT INTO t SELECT {values} FROM generate_series(1, 500000) n"))
        .await;
    let cube = "SELECT count(*), sum(n) FROM (SELECT count(*) n FROM t GROUP BY CUBE (a, b, c)) s";
    assert_eq!(rows(&client, cube).await, ["2101001 4000000"]);
}
