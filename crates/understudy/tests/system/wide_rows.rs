//! Rows that are far wider than they look on the disk.

use tempfile::TempDir;

use crate::memory::{list, start};
use crate::support::{eventually, rows, succeed};

#[tokio::test]
async fn wide_rows_are_scanned_saved_and_restored_a_few_at_a_time() {
    let ((system, client), saved) = (start().await, TempDir::new().unwrap());
    rows(
        &client,
        "CREATE TABLE notes (g int, k int, v text, PRIMARY KEY (g, k)) DISTRIBUTED BY (g)",
    )
    .await;
    // 400 MiB in one slice.
    for first in (0..3200).step_by(25) {
        let source = format!("generate_series({first}, {first} + 24) k");
        let insert =
            format!("INSERT INTO notes SELECT 1, k, repeat(md5(k::text), 4096) FROM {source}");
        rows(&client, &insert).await;
    }
    let total = "SELECT count(*), sum(length(v)) >> 17 FROM notes";
    assert_eq!(rows(&client, total).await, ["3200 3200"]);
    succeed(system.command("backup").arg("--to").arg(saved.path()));
    system.assert_within_memory("a scan and a backup");
    drop(system);

    let (system, client) = start().await;
    rows(&client, "DROP TABLE t").await;
    succeed(system.command("restore").arg("--from").arg(saved.path()));
    system.assert_within_memory("a restore");
    assert_eq!(rows(&client, total).await, ["3200 3200"]);
}

#[tokio::test]
async fn a_flush_after_many_added_columns_fits_the_workers() {
    let (system, client) = start().await;
    rows(&client, "CREATE TABLE few (g int, k int, PRIMARY KEY (g, k)) DISTRIBUTED BY (g)").await;
    rows(&client, "INSERT INTO few SELECT 1, generate_series(1, 900)").await;
    let [add, drop] = ["ADD c# numeric(38, 0)", "DROP c#"]
        .map(|change| list(1500, |nth| change.replace('#', &nth.to_string())));
    for turn in 1..=8 {
        rows(&client, &format!("ALTER TABLE few {add}")).await;
        rows(&client, &format!("INSERT INTO few (g, k) VALUES (1, -{turn})")).await;
        rows(&client, &format!("ALTER TABLE few {drop}")).await;
    }
    // This makes the run large enough to be flushed, and to need several segments.
    let files = system.segment_files();
    rows(&client, "INSERT INTO few SELECT 1, generate_series(901, 1100)").await;
    eventually("the run is flushed", || system.segment_files() > files);
    system.check();
    system.assert_within_memory("a flush and a comparison of the copies");
    assert_eq!(rows(&client, "SELECT count(*) FROM few").await, ["1108"]);
}
