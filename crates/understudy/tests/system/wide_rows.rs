//! Rows that are far wider than they look on the disk.

use tempfile::TempDir;

use crate::memory::{list, start};
use crate::support::{System, eventually, rows, succeed};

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
async fn the_rows_of_larger_workers_are_restored_in_turns_or_refused() {
    let (system, saved) = (
        System::start(&["--workers", "4", "--set", "worker_memory=2GiB"]),
        TempDir::new().unwrap(),
    );
    let client = system.connect().await;
    for (table, count, mebibytes) in [("large", 12, 30), ("huge", 1, 100)] {
        let small = "SELECT generate_series(100, 1099), 'x'";
        let create = format!("CREATE TABLE {table} (k int PRIMARY KEY, v text)");
        rows(&client, &format!("{create}; INSERT INTO {table} {small}")).await;
        for k in 0..count {
            let row = format!("({k} * 200 - 1, repeat(chr(65 + {k}), {mebibytes} << 20))");
            rows(
                &client,
                &format!(
                    "INSERT INTO {table} VALUES {row} ON CONFLICT (k) DO UPDATE SET v = excluded.v"
                ),
            )
            .await;
        }
    }
    succeed(system.command("backup").arg("--to").arg(saved.path()));
    drop(system);

    let (system, client) = start().await;
    let restore = |table| {
        let mut command = system.command("restore");
        command.arg("--from").arg(saved.path()).args(["--table", table, "--as", table]);
        command
    };
    let refused = restore("huge").output().unwrap();
    assert!(
        String::from_utf8_lossy(&refused.stderr).contains("raise worker_memory"),
        "{refused:?}"
    );
    succeed(&mut restore("large"));
    system.assert_within_memory("a restore");
    assert_eq!(rows(&client, "SELECT count(*) FROM large").await, ["1007"]);
}

/// Almost a largest row of a small worker, in bytes that cannot be compressed.
fn noise() -> Vec<u8> {
    let mut state = 1_u64;
    Vec::from_iter((0..8_000_000).map(|_| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (state >> 56) as u8
    }))
}

#[tokio::test]
async fn a_backup_of_the_largest_rows_fits_small_workers() {
    let system = System::start(&["--workers", "2", "--set", "worker_memory=128MiB"]);
    let (client, saved) = (system.connect().await, TempDir::new().unwrap());
    rows(&client, "CREATE TABLE big (k int PRIMARY KEY, v bytea)").await;
    let mut noise = noise();
    for k in 0..40 {
        noise.rotate_left(1);
        client.execute("INSERT INTO big VALUES ($1, $2)", &[&k, &noise]).await.unwrap();
    }
    succeed(system.command("backup").arg("--to").arg(saved.path()));
    system.assert_each_within(128, &["worker-0", "worker-1"], "a backup");
}

#[tokio::test]
async fn the_largest_rows_are_exported_from_small_workers() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().display();
    let locations = format!("--set=file_locations={path}");
    let system = System::start(&["--workers=2", "--set=worker_memory=128MiB", &locations]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE big (k int PRIMARY KEY, v bytea)").await;
    let mut noise = noise();
    for k in 0..16 {
        noise.rotate_left(1);
        client.execute("INSERT INTO big VALUES ($1, $2)", &[&k, &noise]).await.unwrap();
    }
    let export = async |nth| {
        let export = format!("COPY big TO '{path}/{nth}/' (FORMAT parquet)");
        assert_eq!(system.connect().await.execute(&export, &[]).await.unwrap(), 16);
    };
    export(0).await;
    futures::future::join_all((1..=8).map(export)).await;
    system.assert_each_within(128, &["worker-0", "worker-1"], "eight exports at once");
}

#[tokio::test]
async fn a_thousand_columns_are_saved_and_restored_on_small_workers() {
    let start = |mebibytes: u64| {
        System::start(&["--workers", "2", "--set", &format!("worker_memory={mebibytes}MiB")])
    };
    // The larger workers compress their files in another way.
    for mebibytes in [128, 2048] {
        let (system, saved) = (start(mebibytes), TempDir::new().unwrap());
        let (client, columns) = (system.connect().await, list(1000, |n| format!("c{n} text")));
        rows(&client, &format!("CREATE TABLE wide (k int PRIMARY KEY, {columns})")).await;
        let values = list(1000, |_| "v".to_owned());
        for first in (0..4000).step_by(200) {
            let source =
                format!("SELECT k, md5(k::text) v FROM generate_series({first}, {first} + 199) k");
            rows(&client, &format!("INSERT INTO wide SELECT k, {values} FROM ({source}) s")).await;
        }
        succeed(system.command("backup").arg("--to").arg(saved.path()));
        system.assert_each_within(mebibytes, &["worker-0", "worker-1"], "a backup");
        drop(system);

        let system = start(128);
        succeed(system.command("restore").arg("--from").arg(saved.path()));
        system.assert_each_within(128, &["worker-0", "worker-1"], "a restore");
        assert_eq!(rows(&system.connect().await, "SELECT count(c999) FROM wide").await, ["4000"]);
    }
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
