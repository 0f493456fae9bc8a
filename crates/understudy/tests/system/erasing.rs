//! `VACUUM FULL`, after which a search of the workers' files must find no erased value.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio_postgres::Client;

use crate::as_of::as_of_now;
use crate::fleet::Fleet;
use crate::resizing::{SALES, resize, shares};
use crate::roles::url_for;
use crate::support::{System, connect, eventually, refusal, rows, succeed};

/// It is the greatest name, so a segment's summary has it whole, however its rows are encoded.
const SECRET: &str = "~Zq7#x9Kp2!w";

fn files(system: &System) -> BTreeSet<PathBuf> {
    let workers = system.nodes().into_iter().filter(|node| node["role"] == "worker");
    files_under(workers.map(|it| PathBuf::from(it["dir"].as_str().unwrap())))
}

fn files_under(directories: impl IntoIterator<Item = PathBuf>) -> BTreeSet<PathBuf> {
    let (mut unvisited, mut files) = (Vec::from_iter(directories), BTreeSet::new());
    while let Some(path) = unvisited.pop() {
        match std::fs::read_dir(&path) {
            Ok(entries) => unvisited.extend(entries.flatten().map(|entry| entry.path())),
            Err(_) => _ = files.insert(path),
        }
    }
    files
}

fn having(value: &[u8], files: BTreeSet<PathBuf>) -> Vec<PathBuf> {
    let has_it = |path: &PathBuf| {
        std::fs::read(path).unwrap_or_default().windows(value.len()).any(|it| it == value)
    };
    files.into_iter().filter(has_it).collect()
}

fn files_with_secret(system: &System) -> Vec<PathBuf> {
    having(SECRET.as_bytes(), files(system))
}

async fn erase(system: &System, client: &Client, table: &str) {
    assert!(!files_with_secret(system).is_empty(), "the search cannot see the value");
    rows(client, &format!("VACUUM FULL {table}")).await;
    assert_eq!(files_with_secret(system), [] as [PathBuf; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_left_of_a_deleted_row_or_a_dropped_column_beside_a_feed() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    let create = format!(
        "CREATE TABLE customer (id int PRIMARY KEY, name text, card text, visits int NOT NULL);
        INSERT INTO customer SELECT n, CASE WHEN n = 500 THEN '{SECRET}' ELSE 'c' || n % 5 END,
            'x', 0 FROM generate_series(1, 300000) n;
        CREATE INDEX ON customer (name);
        CREATE MATERIALIZED VIEW names WITH (incremental) AS
            SELECT name, count(*) FROM customer GROUP BY 1"
    );
    rows(&client, &create).await;
    rows(&client, &format!("SELECT id FROM customer WHERE name = '{SECRET}'")).await;
    let (stops, feeder) = (Arc::new(AtomicBool::new(false)), system.connect().await);
    let feeding = stops.clone();
    let feed = tokio::spawn(async move {
        let mut count = 0;
        while !feeding.load(Relaxed) {
            let visit =
                format!("UPDATE customer SET visits = visits + 1 WHERE id = {}", count % 9 + 1);
            count += i32::from(feeder.batch_execute(&visit).await.is_ok());
        }
        count
    });

    // A third worker gets one of these, and both copies' logs the other.
    let before = as_of_now(&client).await;
    rows(&client, &format!("INSERT INTO customer VALUES (0, '{SECRET}', '', 0)")).await;
    system.kill("worker-2");
    let more =
        format!("INSERT INTO customer SELECT -n, '{SECRET}', '', 0 FROM generate_series(1, 40) n");
    rows(&client, &more).await;
    rows(&client, &format!("DELETE FROM customer WHERE name = '{SECRET}'")).await;
    rows(&client, "SET lock_timeout = '1s'").await;
    let (state, message) = refusal(&client, "VACUUM FULL customer").await;
    assert!(state == "55000" && message.contains("worker-2"), "{message}");
    assert_eq!(rows(&client, &format!("SELECT count(*) FROM customer {before}")).await, ["300000"]);
    rows(&client, "RESET lock_timeout").await;
    system.launch("worker-2");
    erase(&system, &client, "customer").await;
    assert_eq!(refusal(&client, &format!("SELECT * FROM customer {before}")).await.0, "72000");

    rows(&client, &format!("UPDATE customer SET card = '{SECRET}' WHERE id % 1000 = 1")).await;
    rows(&client, "ALTER TABLE customer DROP card").await;
    erase(&system, &client, "").await;
    let of_every_node = files_under([system.directory.path().to_owned()]);
    assert!(of_every_node.len() > files(&system).len());
    assert_eq!(having(SECRET.as_bytes(), of_every_node), [] as [PathBuf; 0]);
    stops.store(true, Relaxed);
    let totals = format!("299999 {}", feed.await.unwrap());
    let (query, now) = ("SELECT count(*), sum(visits) FROM customer", as_of_now(&client).await);
    assert_eq!(rows(&client, query).await, [&*totals]);
    assert_eq!(rows(&client, &format!("{query} {now}")).await, [&*totals]);
    assert_eq!(rows(&client, "SELECT count(*), sum(count) FROM names").await, ["5 299999"]);
    system.check();
}

#[tokio::test]
async fn it_rewrites_only_the_segments_that_need_it_and_drops_former_tables() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    let create = format!(
        "CREATE TABLE note (k int PRIMARY KEY, body text);
        INSERT INTO note SELECT n, '{SECRET}' FROM generate_series(1, 20000) n"
    );
    rows(&client, &create).await;
    rows(&client, "TRUNCATE note; INSERT INTO note SELECT generate_series(1, 50000)").await;
    erase(&system, &client, "note").await;

    let segments = || {
        let is_segment = |it: &PathBuf| it.extension().is_some_and(|it| it == "segment");
        BTreeSet::from_iter(files(&system).into_iter().filter(is_segment))
    };
    let before = segments();
    rows(&client, "DELETE FROM note WHERE k = 7").await;
    rows(&client, "VACUUM (FULL, ANALYZE) note").await;
    assert_eq!(before.difference(&segments()).count(), 2, "one segment has two copies");
    assert!(before.len() > 2);
    let now = as_of_now(&client).await;
    assert_eq!(rows(&client, &format!("SELECT count(*) FROM note {now}")).await, ["49999"]);
}

#[tokio::test]
async fn a_dropped_columns_default_goes_although_its_table_is_not_written_again() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    // The key moves up in the stored shape.
    let create = format!(
        "CREATE TABLE note (old int, k int PRIMARY KEY, n int) ORDER BY (n);
        INSERT INTO note SELECT 0, n, -n FROM generate_series(1, 20000) n;
        ALTER TABLE note ADD body text DEFAULT '{SECRET}'"
    );
    rows(&client, &create).await;
    rows(&client, "INSERT INTO note SELECT 0, -n, n FROM generate_series(1, 40) n").await;
    rows(&client, "ALTER TABLE note DROP body, DROP old").await;
    erase(&system, &client, "note").await;

    succeed(&mut system.command("down"));
    succeed(system.command("up").arg("--detach"));
    let client = system.connect().await;
    assert_eq!(rows(&client, "SELECT n FROM note WHERE k = -7").await, ["7"]);
    rows(&client, "UPDATE note SET n = 0 WHERE k IN (7, -7)").await;
    assert_eq!(rows(&client, "SELECT count(*), sum(k + n) FROM note").await, ["20040 0"]);
    assert_eq!(files_with_secret(&system), [] as [PathBuf; 0]);
    system.check();
}

#[tokio::test]
async fn a_deleted_key_goes_from_the_rollups_that_look_it_up_and_others_stay() {
    const FIRST: i64 = 0x5a3c_91e7_2b6d;
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    // The first customer has bought nothing, so only the classes have that key.
    let create = format!(
        "CREATE TABLE customer (id bigint PRIMARY KEY, kind int);
        INSERT INTO customer SELECT {FIRST} + n, n % 3 FROM generate_series(0, 500) n;
        CREATE TABLE store AS SELECT n AS store, n % 2 AS region FROM generate_series(0, 19) n;
        CREATE TABLE sale AS SELECT {FIRST} + 1 + n % 500 AS id, n % 20 AS store
            FROM generate_series(1, 200000) n"
    );
    rows(&client, &create).await;
    let views =
        [("kinds", "kind", "customer USING (id)"), ("regions", "region", "store USING (store)")];
    for (name, label, join) in views {
        let query = format!("SELECT {label}, count(*) FROM sale JOIN {join} GROUP BY 1");
        let view = format!("CREATE MATERIALIZED VIEW {name} WITH (incremental) AS {query}");
        rows(&client, &view).await;
    }
    let key = understudy_host::codec::encode(&FIRST);
    let of_rollups = || {
        let mut all = files(&system);
        all.retain(|it| it.extension().is_some_and(|it| it == "definition"));
        all
    };
    eventually("both workers have both rollups", || of_rollups().len() == 4);
    assert_eq!(having(&key, of_rollups()).len(), 2);

    rows(&client, &format!("DELETE FROM customer WHERE id = {FIRST}")).await;
    rows(&client, "VACUUM FULL customer").await;
    assert_eq!(having(&key, files(&system)), [] as [PathBuf; 0]);
    assert_eq!(of_rollups().len(), 2);
    // The classes that the workers had in memory must not come back either.
    assert_eq!(rows(&client, "TABLE kinds ORDER BY 1").await, ["0 66400", "1 66800", "2 66800"]);
    eventually("the rollup is made again", || of_rollups().len() == 4);
    assert_eq!(having(&key, files(&system)), [] as [PathBuf; 0]);
}

#[tokio::test]
async fn it_waits_for_a_resize_that_has_copied_the_rows_even_if_that_is_interrupted() {
    let (fleet, old) = (Fleet::new(2), shares(&[(0, 1, 2)]));
    fleet.start(&old);
    let (system, client) = (&fleet.disks[0], fleet.disks[0].connect().await);
    let create = format!("CREATE TABLE note AS SELECT generate_series(1, 20000), '{SECRET}' body");
    rows(&client, &create).await;
    rows(&client, SALES).await;
    let found_on = |disk: usize| {
        having(SECRET.as_bytes(), files_under([fleet.disks[disk].directory.path().to_owned()]))
    };
    // At this rate the sales take over a minute.
    fleet.write(&shares(&[(0, 1, 1), (1, 0, 1)]));
    succeed(fleet.up(1).args(["--set", "rebuild_rate=64KiB"]));
    let mut running = resize(&fleet).spawn().unwrap();
    eventually("the value is copied", || !found_on(1).is_empty());
    rows(&client, "DELETE FROM note; SET lock_timeout = '1s'").await;
    let is_refused = async || {
        let (state, message) = refusal(&client, "VACUUM FULL note").await;
        assert!(state == "55000" && message.contains("a resize has not finished"), "{message}");
    };
    is_refused().await;
    running.kill().and_then(|()| running.wait()).unwrap();
    eventually("the council knows that it has stopped", || {
        succeed(&mut system.command("status")).contains("a resize is not finished")
    });
    is_refused().await;

    fleet.write(&old);
    succeed(&mut resize(&fleet));
    rows(&client, "RESET lock_timeout").await;
    erase(system, &client, "note").await;
    eventually("the copies are discarded", || found_on(1).is_empty());
}

#[tokio::test]
async fn it_names_what_is_in_its_way() {
    let system = System::start(&["--workers", "2"]);
    let (client, reader) = (system.connect().await, system.connect().await);
    let create = "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1), (2);
        CREATE VIEW v AS TABLE t; CREATE USER ann; GRANT ALL ON t TO ann";
    rows(&client, create).await;
    assert_eq!(refusal(&connect(&url_for(&system, "ann")).await, "VACUUM FULL t").await.0, "42501");
    assert_eq!(refusal(&client, "VACUUM FULL v").await.0, "42809");
    assert_eq!(refusal(&client, "DELETE FROM t; VACUUM FULL t").await.0, "25001");
    rows(&client, "CREATE TEMP TABLE scratch (k int)").await;
    assert_eq!(refusal(&client, "VACUUM FULL scratch").await.0, "0A000");

    let before = as_of_now(&client).await;
    rows(&reader, "BEGIN; SELECT 1 FROM t").await;
    rows(&client, "DELETE FROM t WHERE k = 1; SET lock_timeout = '2s'").await;
    let (state, message) = refusal(&client, "VACUUM FULL t").await;
    assert!(state == "55000" && message.contains("still open"), "{message}");
    assert_eq!(rows(&reader, "SELECT count(*) FROM t; COMMIT").await, ["2"]);

    let aside = PathBuf::from(system.node("worker-1")["dir"].as_str().unwrap()).join("set-aside");
    std::fs::create_dir_all(&aside).and_then(|()| std::fs::write(aside.join("kept"), "1")).unwrap();
    rows(&client, "SET lock_timeout = '3s'").await;
    let (state, message) = refusal(&client, "VACUUM FULL t").await;
    assert!(state == "55000" && message.contains("worker-1 has files in set-aside"), "{message}");
    assert_eq!(rows(&client, &format!("SELECT count(*) FROM t {before}")).await, ["2"]);
}
