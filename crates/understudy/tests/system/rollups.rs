//! Rollups with labels, and automatic ones: each must equal the scan, whatever a reader sees.

use std::path::PathBuf;

use tokio_postgres::Client;

use crate::support::{System, connect, eventually, rows, succeed};

/// Each of the two slices has enough rows for an automatic rollup.
const SCHEMA: &str = "
    CREATE TABLE sale (id int PRIMARY KEY, day date, store int, sku int, amount numeric(6,2))
        ORDER BY (day);
    INSERT INTO sale SELECT i, date '2026-01-01' + i / 50000, i % 20, nullif(i * 7 % 1009, 0),
        i % 9973 / 100.0 FROM generate_series(1, 200000) i;
    CREATE TABLE product (sku int PRIMARY KEY, category text, price int);
    INSERT INTO product SELECT i, 'c' || i % 5, i
        FROM generate_series(1, 1000) i WHERE i % 100 <> 0;
    CREATE TABLE store AS SELECT i AS store, 'r' || i % 3 AS region
        FROM generate_series(0, 19) i";
const VIEW: &str = "CREATE MATERIALIZED VIEW takings WITH (incremental) AS
    SELECT day, region, category, count(*) AS sales, sum(amount) AS amount
    FROM sale JOIN product USING (sku) JOIN store USING (store) GROUP BY 1, 2, 3";
const BY_CATEGORY: &str = "SELECT category, count(*), sum(amount)
    FROM sale JOIN product USING (sku) WHERE day > '2025-12-01' GROUP BY 1 ORDER BY 1";
const BY_REGION: &str = "SELECT region, count(*), sum(amount) FROM sale JOIN product USING (sku)
    JOIN store USING (store) WHERE category = 'c2' GROUP BY 1 ORDER BY 1";
const LISTED: &str = "SELECT table_name, keys, is_automatic FROM understudy.rollups";

async fn start(options: &[&str]) -> (System, Client) {
    let system = System::start(&[&["--workers", "2"], options].concat());
    let client = system.connect().await;
    rows(&client, SCHEMA).await;
    (system, client)
}

async fn compare(client: &Client, query: &str) -> Vec<String> {
    rows(client, "SET use_incremental_views = off").await;
    let expected = rows(client, query).await;
    rows(client, "RESET use_incremental_views").await;
    for _ in 0..4 {
        assert_eq!(rows(client, query).await, expected, "{query}");
    }
    expected
}

/// How many rows or groups the scan of the sales gives.
async fn scanned(client: &Client, query: &str) -> usize {
    let plan = rows(client, &format!("EXPLAIN ANALYZE {query}")).await;
    let scan = plan.iter().find(|line| line.contains("Scan sale ")).unwrap();
    let count = scan.split_once("actual rows=").map_or("0", |(_, rest)| rest);
    count.split(|it: char| !it.is_ascii_digit()).next().unwrap().parse().unwrap()
}

/// Without cached aggregates, only a rollup can make the scan give few rows.
async fn start_with_view() -> (System, Client) {
    let (system, client) = start(&[]).await;
    rows(&client, &format!("{VIEW}; SET forbid_result_reuse = on")).await;
    (system, client)
}

async fn is_served(client: &Client, query: &str) -> bool {
    scanned(client, query).await < 10_000
}

fn files_of(system: &System, worker: &str) -> Vec<PathBuf> {
    let folder = std::fs::read_dir(system.directory.path().join(worker).join("rollups"));
    folder.into_iter().flatten().flatten().map(|entry| entry.path()).collect()
}

#[tokio::test]
async fn a_view_with_labels_serves_only_while_its_classes_suit_the_labels() {
    let (_system, client) = start_with_view().await;
    let keys = "sale day, store to store(region), sku to product(category) f";
    assert_eq!(rows(&client, LISTED).await, [keys]);
    for (change, still_serves) in [
        ("UPDATE product SET price = price + 1", true),
        ("INSERT INTO product VALUES (1003, 'c2', 1)", true),
        ("UPDATE product SET category = 'renamed' WHERE category = 'c4'", true),
        ("DELETE FROM sale WHERE id % 1000 = 7", true),
        ("UPDATE product SET category = 'c2' WHERE sku = 11", false),
        ("DELETE FROM product WHERE sku = 12", false),
        ("INSERT INTO product VALUES (500, 'c2', 1)", false),
        ("INSERT INTO store VALUES (3, 'r1')", false),
    ] {
        rows(&client, change).await;
        assert_eq!(is_served(&client, BY_REGION).await, still_serves, "{change}");
        for query in [BY_REGION, BY_CATEGORY, "SELECT * FROM takings ORDER BY 1, 2, 3"] {
            compare(&client, query).await;
        }
        // It has been made again for the new labels, unless a key is there twice.
        assert_eq!(is_served(&client, BY_REGION).await, !change.contains("store"), "{change}");
    }
}

#[tokio::test]
async fn a_rollup_that_new_products_have_outgrown_serves_until_its_successor_is_made() {
    let (system, client) = start_with_view().await;
    let definitions = || {
        let mut all = files_of(&system, "worker-0");
        all.retain(|file| file.extension().is_some_and(|it| it == "definition"));
        all
    };
    let [first] = &definitions()[..] else { panic!("the view has one definition") };
    rows(&client, "INSERT INTO product SELECT i, 'c' || i % 5 FROM generate_series(1001, 1300) i")
        .await;
    let expected = compare(&client, BY_CATEGORY).await;
    eventually("it is replaced", || matches!(&definitions()[..], [only] if only != first));
    assert!(is_served(&client, BY_CATEGORY).await);
    assert_eq!(compare(&client, BY_CATEGORY).await, expected);
}

#[tokio::test]
async fn a_query_that_tells_a_categorys_products_apart_reads_the_rows() {
    let (_system, client) = start_with_view().await;
    for query in [
        "SELECT category, max(sku) FROM sale JOIN product USING (sku) GROUP BY 1 ORDER BY 1",
        "SELECT p.sku % 2, count(*) FROM sale JOIN product p USING (sku) GROUP BY 1 ORDER BY 1",
        "SELECT count(*) FROM sale JOIN product USING (sku) WHERE price > 77",
        "SELECT count(*) FROM sale JOIN product p USING (sku) WHERE p.sku % 7 = 1",
        "SELECT count(*), sum(amount) FROM sale JOIN product USING (sku) WHERE sku > 9",
        "SELECT category, count(*) FROM sale LEFT JOIN product USING (sku) GROUP BY 1 ORDER BY 1",
    ] {
        compare(&client, query).await;
    }
}

#[tokio::test]
async fn each_reader_gets_the_labels_that_it_sees() {
    let (system, client) = start_with_view().await;
    let roles = "CREATE USER ann PASSWORD 'secret'; GRANT SELECT ON sale, product, store TO ann;
        ALTER TABLE product ENABLE ROW LEVEL SECURITY;
        CREATE POLICY p ON product USING (price < 90)";
    rows(&client, roles).await;
    let ann = connect(&system.url().replace("understudy@", "ann:secret@")).await;
    let (old, writer) = (system.connect().await, system.connect().await);
    rows(&old, "BEGIN").await;
    let before = compare(&old, BY_CATEGORY).await;
    assert_ne!(compare(&ann, BY_CATEGORY).await, before);
    let then = rows(&client, "SELECT now()").await.remove(0);
    let changes = "BEGIN; UPDATE product SET category = 'c0' WHERE sku % 100 = 1;
        UPDATE sale SET sku = 3 WHERE id % 5000 = 0";
    rows(&writer, changes).await;
    let after = compare(&writer, BY_CATEGORY).await;
    assert_ne!(after, before);
    assert_eq!(compare(&client, BY_CATEGORY).await, before);
    rows(&writer, "COMMIT").await;
    assert_eq!(compare(&client, BY_CATEGORY).await, after);
    assert_eq!(compare(&old, BY_CATEGORY).await, before);
    let as_of = |query: &str, table: &str| {
        query.replace(table, &format!("{table}FOR SYSTEM_TIME AS OF '{then}' "))
    };
    let with_old_labels = as_of(BY_CATEGORY, "product ");
    assert_ne!(compare(&client, &with_old_labels).await, after);
    assert_eq!(compare(&client, &as_of(&with_old_labels, "sale ")).await, before);
}

#[tokio::test]
async fn a_recurring_report_gets_a_rollup_that_both_copies_keep_through_a_restart() {
    let (system, client) = start(&[]).await;
    let plan = rows(&client, &format!("EXPLAIN {BY_CATEGORY}")).await.join("\n");
    assert!(plan.contains("using rollup (day, sku to product(category))"), "{plan}");
    rows(&client, BY_CATEGORY).await;
    assert!(rows(&client, LISTED).await.is_empty());
    let mut expected = Vec::new();
    for _ in 0..3 {
        expected = compare(&client, BY_CATEGORY).await;
    }
    assert_eq!(rows(&client, LISTED).await, ["sale day, sku to product(category) t"]);
    // The two workers have the same segments, so in the end they have the same files.
    let names = |worker| {
        let files = files_of(&system, worker).into_iter();
        let stem = |file: PathBuf| file.file_name().unwrap().display().to_string();
        let stretch = |name: String| name.split('.').nth(1).unwrap().to_owned();
        std::collections::BTreeSet::from_iter(files.map(stem).map(stretch))
    };
    let has_both = || names("worker-0").len() > 2 && names("worker-0") == names("worker-1");
    eventually("each worker has the groups of both its copies", has_both);
    let used = "SELECT bytes > 0, uses > 1 FROM understudy.rollups";
    assert_eq!(rows(&client, used).await, ["t t"]);

    succeed(&mut system.command("down"));
    succeed(system.command("up").args(["--detach", "--no-restart"]));
    system.kill("worker-1");
    let client = system.connect().await;
    assert!(is_served(&client, BY_CATEGORY).await);
    assert_eq!(rows(&client, BY_CATEGORY).await, expected);
    system.launch("worker-1");
    rows(&client, "DROP TABLE sale").await;
    eventually("its files are gone", || files_of(&system, "worker-0").is_empty());
}

/// A slice has only about eight rows for each day, region and category.
async fn start_with_small_slices() -> (System, Client) {
    let sharing = ["--workers", "16", "--cluster-size", "2", "--set", "workers_per_process=8"];
    let system = System::start(&sharing);
    let client = system.connect().await;
    rows(&client, &SCHEMA.replace("i / 50000", "i / 2000")).await;
    (system, client)
}

/// Sends one query after another, until a scan gives no more than so many `groups`.
async fn until_banded(client: &Client, groups: usize, query: impl Fn(u32) -> String) {
    let (began, mut nth) = (std::time::Instant::now(), 1);
    while scanned(client, &query(nth)).await > groups {
        assert!(began.elapsed().as_secs() < 60, "no bands were made");
        nth += 1;
    }
}

#[tokio::test]
async fn a_band_serves_no_period_that_cuts_its_groups() {
    let (_system, client) = start_with_small_slices().await;
    let query = |test: &str| {
        format!("SELECT store, count(*), sum(amount) FROM sale WHERE {test} GROUP BY 1")
    };
    let view = format!("CREATE MATERIALIZED VIEW takings WITH (incremental) AS {}", query("true"));
    rows(&client, &format!("{view}; SET forbid_result_reuse = on")).await;
    // The 16 slices would give 20 groups each.
    until_banded(&client, 16 * 20 / 2, |_| query("true")).await;
    rows(&client, "SET use_incremental_views = always").await;
    let count = "SELECT count(*) FROM sale WHERE day >= '2026-01-03' GROUP BY store";
    assert!(rows(&client, &format!("EXPLAIN {count}")).await.join(" ").contains("takings"));
    assert_eq!(rows(&client, &format!("SELECT sum(count) FROM ({count}) it")).await, ["196001"]);
}

#[tokio::test]
async fn the_small_slices_of_a_process_share_their_groups() {
    let (_system, client) = start_with_small_slices().await;
    // Each period is new and cuts the segments, so no cached aggregate serves it.
    let since = |nth: u32| {
        let period = format!("day BETWEEN '2026-01-03' AND date '2026-05-01' + {nth}");
        BY_REGION.replace("WHERE", &format!("WHERE {period} AND"))
    };
    until_banded(&client, 6000, since).await;
    let report = since(0);
    compare(&client, &report).await;
    let keys = "sale day, store to store(region), sku to product(category) t";
    assert_eq!(rows(&client, LISTED).await, [keys]);
    for change in [
        "DELETE FROM sale WHERE id % 1000 = 7",
        "INSERT INTO sale SELECT -id, day, store, sku, amount FROM sale WHERE id % 4 = 0",
        "UPDATE product SET category = 'c2' WHERE sku = 11",
    ] {
        rows(&client, change).await;
        compare(&client, &report).await;
    }
}

#[tokio::test]
async fn a_report_of_one_period_has_no_other_grouped() {
    // Small workers have small segments.
    let (system, client) = start(&["--set", "worker_memory=128MiB"]).await;
    let older = "INSERT INTO sale SELECT -i, date '2025-12-01' - i / 50000, 1, 1, 1
        FROM generate_series(1, 400000) i";
    rows(&client, older).await;
    for _ in 0..3 {
        compare(&client, &BY_CATEGORY.replace("2025-12-01", "2025-12-30")).await;
    }
    let stretches = || files_of(&system, "worker-0").len().saturating_sub(1);
    eventually("the period has files", || stretches() >= 4);
    // This view is made later, and wholly, so a pass has by then been over the other rollup.
    let of_report = files_of(&system, "worker-0")[0].file_name().unwrap().display().to_string();
    let of_report = of_report.split('.').next().unwrap().to_owned();
    rows(&client, VIEW).await;
    let counts = || {
        let files = files_of(&system, "worker-0");
        let own = files.iter().filter(|it| it.display().to_string().contains(&of_report)).count();
        (own, files.len() - own)
    };
    eventually("the view has far more files", || counts().1 > counts().0 * 3 / 2);
}

#[tokio::test]
async fn there_is_no_automatic_rollup_without_a_budget_or_for_a_session_that_forbids_reuse() {
    for (budget, forbids) in [("0", "off"), ("1GiB", "on")] {
        let (_system, client) = start(&["--set", &format!("rollup_budget={budget}")]).await;
        rows(&client, &format!("SET forbid_result_reuse = {forbids}")).await;
        for _ in 0..3 {
            compare(&client, BY_CATEGORY).await;
        }
        assert!(rows(&client, LISTED).await.is_empty());
        rows(&client, &format!("{VIEW}; SET forbid_result_reuse = on")).await;
        assert!(is_served(&client, BY_CATEGORY).await);
    }
}
