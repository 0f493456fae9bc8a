//! Incremental views: each must equal its query, whatever has happened to its table.

use std::path::{Path, PathBuf};
use std::process::Command;

use tokio_postgres::Client;

use crate::support::{System, connect, eventually, refusal, rows, succeed};

const SCHEMA: &str = "
    CREATE TABLE sale (id int PRIMARY KEY, sold_on date, at timestamptz, store int, units int,
        amount numeric(5,2), weight float8, note text) ORDER BY (sold_on, store);
    INSERT INTO sale SELECT i, date '2026-01-01' + i / 10000,
        timestamptz '2026-01-01 00:00+00' + i * interval '8 seconds', nullif(i % 7, 0),
        CASE WHEN i % 7 <> 3 THEN i % 5 - 1 END, 900 + i % 9999 / 100.0,
        CASE WHEN i = 5 THEN 'NaN' ELSE i % 4 / 4.0::float8 END, 'n' || i % 3
    FROM generate_series(1, 60000) i;
    CREATE TABLE store AS SELECT i AS store, 'r' || i % 2 AS region FROM generate_series(1, 5) i";
const TAKINGS: &str = "CREATE MATERIALIZED VIEW takings WITH (incremental) AS
    SELECT sold_on, store, count(*) AS sales, sum(amount) AS amount, avg(units) AS units,
        max(id) AS latest, sum(weight) AS weight FROM sale GROUP BY 1, 2";

const COVERED: [&str; 10] = [
    "SELECT * FROM takings",
    "SELECT store, sum(amount) FROM takings WHERE sold_on > '2026-01-02' GROUP BY 1",
    "SELECT count(*), count(units), sum(units), sum(amount), max(id), sum(weight) FROM sale",
    "SELECT count(*), sum(amount) FROM sale WHERE store = 99",
    "SELECT store, avg(units), count(DISTINCT sold_on) FROM sale WHERE store <> 2 GROUP BY 1",
    "SELECT extract(dow FROM sold_on), sum(amount) FROM sale WHERE store IN (1, 3) GROUP BY 1",
    "SELECT region, count(*), sum(amount) FROM sale JOIN store USING (store) GROUP BY 1",
    "SELECT region, sum(units) FROM sale LEFT JOIN store USING (store) GROUP BY 1",
    "SELECT sold_on, store, sum(amount) FROM sale GROUP BY ROLLUP (1, 2)",
    "SELECT sum(amount) FILTER (WHERE store > 3) FROM sale
        WHERE store IN (SELECT store FROM store)",
];

async fn start(workers: &str) -> (System, Client) {
    let system = System::start(&["--workers", workers]);
    let client = system.connect().await;
    rows(&client, SCHEMA).await;
    rows(&client, TAKINGS).await;
    (system, client)
}

async fn with_views(client: &Client, usage: &str, query: &str) -> Vec<String> {
    rows(client, &format!("SET use_incremental_views = {usage}")).await;
    let mut found = rows(client, query).await;
    rows(client, "RESET use_incremental_views").await;
    found.sort();
    found
}

/// The line of `EXPLAIN` for the scan that uses a view, if one does.
async fn scan_of_view(client: &Client, usage: &str, query: &str) -> Option<String> {
    let plan = with_views(client, usage, &format!("EXPLAIN {query}")).await;
    plan.into_iter().find(|line| line.contains("using incremental view"))
}

/// The later runs reuse the plan, and then its cached aggregates.
async fn compare(client: &Client, query: &str, is_covered: bool) {
    assert_eq!(scan_of_view(client, "always", query).await.is_some(), is_covered, "{query}");
    let expected = with_views(client, "off", query).await;
    for _ in 0..3 {
        assert_eq!(with_views(client, "always", query).await, expected, "{query}");
    }
}

async fn compare_all(client: &Client) {
    for query in COVERED {
        compare(client, query, true).await;
    }
}

fn files_of_views(folder: &Path) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
    let within = entries.flat_map(|entry| match folder.ends_with("rollups") {
        true => vec![entry.path()],
        false => files_of_views(&entry.path()),
    });
    within.collect()
}

#[tokio::test]
async fn queries_use_a_view_only_where_it_covers_them_and_pays() {
    let (system, client) = start("2").await;
    assert!(!files_of_views(system.directory.path()).is_empty());
    for shape in ["none", "compiled", "exchanging"] {
        rows(&client, &format!("SET force_plan_shape = {shape}")).await;
        compare_all(&client).await;
    }
    rows(&client, "RESET force_plan_shape").await;
    for query in [
        "SELECT note, count(*) FROM sale GROUP BY 1",
        "SELECT min(id), sum(amount) FROM sale",
        "SELECT sum(store) FROM sale",
        "SELECT sum(amount) FROM sale WHERE units > 0",
        "SELECT sum(amount) FROM sale WHERE random() < 2",
        "SELECT store, count(*) FILTER (WHERE random() < 2) FROM sale GROUP BY 1",
        "SELECT count(DISTINCT gen_random_uuid()) FROM sale",
        "SELECT sum(s.store) FROM sale JOIN store s USING (store)",
        "SELECT count(*) FROM sale RIGHT JOIN store s ON s.store = sale.store + 3",
        "SELECT sum(amount) FROM (SELECT * FROM sale OFFSET 0) fenced",
    ] {
        compare(&client, query, false).await;
    }
    assert!(scan_of_view(&client, "on", COVERED[6]).await.is_some());
    assert_eq!(scan_of_view(&client, "off", COVERED[6]).await, None);

    let by_id = "SELECT id, sum(units) FROM sale GROUP BY 1";
    rows(&client, &format!("CREATE MATERIALIZED VIEW wide WITH (incremental) AS {by_id}")).await;
    assert_eq!(scan_of_view(&client, "on", by_id).await, None);
    compare(&client, "SELECT id % 3, sum(units) FROM sale GROUP BY 1", true).await;
}

/// Levels are made in the background, and a late worker has its slices read elsewhere.
async fn until_scan_gives(client: &Client, query: &str, groups: usize) {
    let (mut scans, wanted) = (Vec::new(), format!("actual rows={groups},"));
    while !scans.last().is_some_and(|scan: &String| scan.contains(&wanted)) {
        assert!(scans.len() < 200, "{query} should read {groups} groups: {:?}", scans.last());
        scans.push(scan_of_view(client, "always", &format!("ANALYZE {query}")).await.unwrap());
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn a_worker_merges_the_groups_of_its_segments_into_levels() {
    // Small workers have small segments.
    let system = System::start(&["--workers", "2", "--set", "worker_memory=128MiB"]);
    let client = system.connect().await;
    rows(&client, &SCHEMA.replace("60000", "300000")).await;
    let by_store = "SELECT store, sum(amount) FROM sale GROUP BY 1";
    rows(&client, &format!("CREATE MATERIALIZED VIEW v WITH (incremental) AS {by_store}")).await;
    rows(&client, "SET forbid_result_reuse = on").await;
    let segments = "SELECT min(segments) > 8 FROM understudy.workers";
    assert_eq!(rows(&client, segments).await, ["t"]);
    rows(&client, TAKINGS).await;
    // Each of the two slices has seven stores on each of thirty days. The last sale is a day later.
    until_scan_gives(&client, by_store, 2 * 7).await;
    until_scan_gives(&client, COVERED[0], 2 * 7 * 30 + 1).await;
    compare(&client, by_store, true).await;
    compare_all(&client).await;
    rows(&client, "DELETE FROM sale WHERE id % 1000 = 500 OR store = 6").await;
    compare(&client, by_store, true).await;
    compare_all(&client).await;
    until_scan_gives(&client, by_store, 2 * 6).await;
}

#[tokio::test]
async fn a_view_may_have_a_filter_and_computed_groups() {
    let (_system, client) = start("3").await;
    let query = |units| {
        format!(
            "SELECT date_trunc('day', at), count(*), avg(12 / units) FROM sale \
             WHERE units > {units} AND note <> 'n1' GROUP BY 1"
        )
    };
    let create = format!("CREATE MATERIALIZED VIEW days WITH (incremental) AS {}", query(0));
    rows(&client, &create).await;
    for zone in ["UTC", "Asia/Tokyo"] {
        rows(&client, &format!("SET TimeZone = '{zone}'")).await;
        compare(&client, "SELECT * FROM days", true).await;
        compare(&client, &query(0), true).await;
        compare(&client, &query(1), false).await;
    }
    // One plan serves values that the view covers, and values that it does not.
    let prepare = "SET plan_cache_mode = force_generic_plan; PREPARE days(int) AS
        SELECT date_trunc('day', at), count(*) FROM sale
        WHERE units > $1 AND note <> 'n1' GROUP BY 1";
    rows(&client, prepare).await;
    for units in [0, 0, 0, -1, 1] {
        let query = format!("EXECUTE days({units})");
        let expected = with_views(&client, "off", &query).await;
        assert_eq!(with_views(&client, "always", &query).await, expected);
    }
}

/// The aggregate beneath the join groups by `quantity`, where a group's row has its least value.
/// Each of thirty small stores has one refund, in a row that has another value there.
#[tokio::test]
async fn a_cached_report_over_a_computed_key_follows_updates() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    let schema = "CREATE TABLE sale (id bigint PRIMARY KEY, day date NOT NULL, store int NOT NULL,
            quantity int, refund numeric(10, 2)) ORDER BY (day);
        CREATE TABLE store (store int PRIMARY KEY, region text);
        INSERT INTO store SELECT i, 'region ' || i % 3 FROM generate_series(0, 40) i;
        INSERT INTO sale SELECT i, date '2024-01-01' + i / 100000,
            CASE WHEN i % 5000 < 30 THEN 5 + i % 5000 ELSE i % 5 END, 1 + i / 5000 % 2,
            CASE WHEN i BETWEEN 5000 AND 5029 THEN 100 END FROM generate_series(0, 199999) i";
    rows(&client, schema).await;
    let view = "CREATE MATERIALIZED VIEW refunds WITH (incremental) AS
        SELECT day, store, quantity >= 10 AS is_large, sum(refund) FROM sale GROUP BY 1, 2, 3";
    rows(&client, view).await;
    let report = "SELECT day, region, quantity >= 10, sum(refund)
        FROM sale JOIN store USING (store) GROUP BY 1, 2, 3";
    compare(&client, report, true).await;
    for id in 5000..5030 {
        rows(&client, &format!("UPDATE sale SET refund = 1 WHERE id = {id}")).await;
        compare(&client, report, true).await;
    }
}

#[tokio::test]
async fn a_row_on_which_a_view_fails_does_not_fail_other_queries() {
    let (_system, client) = start("2").await;
    let create = "DROP MATERIALIZED VIEW takings; CREATE MATERIALIZED VIEW large WITH (incremental)
        AS SELECT store, sum(units), sum(id * 100000) AS large FROM sale GROUP BY 1";
    assert_eq!(refusal(&client, create).await.0, "22003");
    rows(&client, &format!("{create} WITH NO DATA")).await;
    compare(&client, "SELECT store, sum(units) FROM sale GROUP BY 1", true).await;
    assert_eq!(refusal(&client, "SELECT * FROM large").await.0, "22003");
}

#[tokio::test]
async fn a_view_equals_its_query_in_every_transaction() {
    let (system, client) = start("3").await;
    let (old, other) = (system.connect().await, system.connect().await);
    // Without cached aggregates, these two share each worker's groups and see other rows in them.
    for session in [&client, &old] {
        rows(session, "SET forbid_result_reuse = on").await;
    }
    rows(&old, "BEGIN").await;
    let before = with_views(&old, "always", COVERED[0]).await;
    let then = rows(&client, "SELECT now()").await.remove(0);
    for end in ["ROLLBACK", "COMMIT"] {
        rows(&client, "BEGIN").await;
        for change in [
            "DELETE FROM sale WHERE id % 1000 = 500",
            "UPDATE sale SET store = 6, amount = amount - 1 WHERE id % 777 = 0",
            "UPDATE sale SET units = units + 1 WHERE id = 8",
            "DELETE FROM sale WHERE store = 2 AND sold_on = '2026-01-03'",
            "INSERT INTO sale (id, amount) VALUES (-1, 1)",
        ] {
            rows(&client, change).await;
            compare(&client, COVERED[0], true).await;
            assert_eq!(with_views(&other, "always", COVERED[0]).await, before, "{change}");
        }
        compare_all(&client).await;
        rows(&client, end).await;
        compare_all(&other).await;
    }
    assert_ne!(with_views(&other, "always", COVERED[0]).await, before);
    assert_eq!(with_views(&old, "always", COVERED[0]).await, before);
    let past = format!("SELECT * FROM takings FOR SYSTEM_TIME AS OF '{then}'");
    assert_eq!(with_views(&other, "always", &past).await, before);
}

#[tokio::test]
async fn making_or_dropping_a_view_fails_no_writer_and_reading_one_is_validated() {
    let (system, client) = start("2").await;
    let writer = system.connect().await;
    rows(&client, "SET lock_timeout = 1").await;
    let changes = ["REFRESH MATERIALIZED VIEW takings", "DROP MATERIALIZED VIEW takings", TAKINGS];
    for (nth, change) in changes.into_iter().enumerate() {
        rows(&writer, &format!("BEGIN; {}; INSERT INTO sale VALUES (-{nth})", COVERED[2])).await;
        rows(&client, change).await;
        rows(&writer, "COMMIT").await;
        assert_eq!(scan_of_view(&writer, "always", COVERED[2]).await.is_some(), nth != 1);
    }
    rows(&client, &format!("BEGIN; {}", TAKINGS.replace("takings", "second"))).await;
    rows(&writer, "DELETE FROM sale WHERE id = 1").await;
    rows(&client, "COMMIT").await;

    rows(&writer, "BEGIN; SELECT * FROM takings; INSERT INTO store VALUES (9)").await;
    rows(&client, "BEGIN; SELECT * FROM store; DELETE FROM sale WHERE id = 2; COMMIT").await;
    assert_eq!(refusal(&writer, "COMMIT").await.0, "40001");
}

#[tokio::test]
async fn what_cannot_be_incremental_is_refused_with_the_reason() {
    let (_system, client) = start("2").await;
    for (query, reason) in [
        ("SELECT id FROM sale", "not aggregated"),
        ("SELECT 1", "no table"),
        ("SELECT count(*) FROM sale LEFT JOIN store USING (store)", "a join"),
        ("SELECT count(*) FROM sale JOIN store ON note = region", "a join"),
        ("SELECT sum(units * length(region)) FROM sale JOIN store USING (store)", "several tables"),
        ("SELECT count(*) FROM sale WHERE store NOT IN (SELECT store FROM store)", "a subquery"),
        ("SELECT count(DISTINCT store) FROM sale", "DISTINCT"),
        ("SELECT string_agg(note, ',') FROM sale", "an aggregate other than"),
        ("SELECT store, count(*) FROM sale GROUP BY ROLLUP (store)", "grouping sets"),
        ("SELECT store, count(*) FROM sale GROUP BY 1 LIMIT 3", "LIMIT"),
        ("SELECT rank() OVER (ORDER BY count(*)) FROM sale GROUP BY store", "a window"),
        ("SELECT weight, count(*) FROM sale GROUP BY 1", "floating-point"),
        ("SELECT sum(random()) FROM sale", "can change"),
        ("SELECT count(*) FROM sale WHERE at < now()", "the time"),
        ("SELECT sum(sales) FROM takings", "a materialized view among its sources"),
        ("SELECT store FROM sale GROUP BY 1 DISTRIBUTED BY (store)", "a layout"),
    ] {
        let create = format!("CREATE MATERIALIZED VIEW bad WITH (incremental) AS {query}");
        let (state, message) = refusal(&client, &create).await;
        assert!(state == "0A000" && message.contains(reason), "{query}: {message}");
    }
    for (statement, state) in [
        ("CREATE TABLE bad WITH (incremental) AS SELECT count(*) FROM sale", "22023"),
        ("CREATE INDEX ON takings (store)", "0A000"),
        ("DELETE FROM takings", "42809"),
        ("TRUNCATE takings", "42809"),
        ("DROP TABLE sale", "2BP01"),
        ("ALTER TABLE sale DROP COLUMN amount", "2BP01"),
    ] {
        assert_eq!(refusal(&client, statement).await.0, state, "{statement}");
    }
}

#[tokio::test]
async fn a_view_follows_its_table_through_changes_of_definition() {
    let (_system, client) = start("2").await;
    for change in [
        "ALTER TABLE sale DROP COLUMN note, ADD COLUMN group_rows int DEFAULT 4",
        "ALTER TABLE sale RENAME units TO was; ALTER TABLE sale ADD units int DEFAULT 1",
        "ALTER TABLE sale SET ORDER BY (store)",
        "TRUNCATE sale",
        "INSERT INTO sale (id, store, was) SELECT i, i % 2, 3 FROM generate_series(1, 20000) i",
    ] {
        rows(&client, change).await;
        compare(&client, COVERED[0], true).await;
    }
    compare(&client, "SELECT sum(was) FROM sale", true).await;
    compare(&client, "SELECT sum(units) FROM sale", false).await;
    rows(&client, "ALTER MATERIALIZED VIEW takings RENAME TO renamed").await;
    assert_eq!(rows(&client, "SELECT sum(sales) FROM renamed").await, ["20000"]);
    assert!(scan_of_view(&client, "always", COVERED[6]).await.unwrap().contains("view renamed"));
}

#[tokio::test]
async fn a_view_gives_nobody_more_than_was_granted() {
    let (system, client) = start("2").await;
    let roles = "CREATE USER ann PASSWORD 'secret'; GRANT CREATE ON SCHEMA public TO ann;
        CREATE VIEW own AS SELECT * FROM sale WHERE store = 1; GRANT SELECT ON own TO ann";
    rows(&client, roles).await;
    let ann = connect(&system.url().replace("understudy@", "ann:secret@")).await;
    compare(&ann, "SELECT sum(amount) FROM own", false).await;
    assert_eq!(refusal(&ann, COVERED[0]).await.0, "42501");
    rows(&client, "GRANT SELECT ON takings TO ann").await;
    compare(&ann, COVERED[0], true).await;
    assert_eq!(refusal(&ann, COVERED[2]).await.0, "42501");
    rows(&client, "REVOKE SELECT ON takings FROM ann; GRANT SELECT ON sale TO ann").await;
    compare(&ann, COVERED[2], true).await;
    let (_, message) = refusal(&ann, &TAKINGS.replace("takings", "hers")).await;
    assert_eq!(message, "must be owner of table sale");
}

async fn start_with_ann() -> (System, Client, Client) {
    let (system, client) = start("3").await;
    rows(&client, "CREATE USER ann PASSWORD 'secret'").await;
    let ann = connect(&system.url().replace("understudy@", "ann:secret@")).await;
    (system, client, ann)
}

#[tokio::test]
async fn no_view_shows_the_rows_that_a_policy_hides() {
    let (_system, client, ann) = start_with_ann().await;
    // This fills every cache with the groups of all the rows.
    compare(&client, COVERED[2], true).await;
    let hers = with_views(&client, "off", &format!("{} WHERE note = 'n1'", COVERED[2])).await;
    let policy = "GRANT SELECT ON sale TO ann; ALTER TABLE sale ENABLE ROW LEVEL SECURITY;
        CREATE POLICY hers ON sale USING (note = 'n1')";
    rows(&client, policy).await;
    for _ in 0..3 {
        assert_eq!(with_views(&ann, "always", COVERED[2]).await, hers);
    }
    assert_eq!(refusal(&ann, COVERED[0]).await.0, "42501");

    // By its name, a view has the rows that its owner may see.
    rows(&client, "ALTER MATERIALIZED VIEW takings OWNER TO ann").await;
    for reader in [&ann, &client] {
        assert_eq!(with_views(reader, "always", "SELECT sum(sales) FROM takings").await, ["20000"]);
    }
    compare(&client, COVERED[2], true).await;
}

#[tokio::test]
async fn no_view_shows_anything_of_a_column_that_is_not_granted() {
    let (_system, client, ann) = start_with_ann().await;
    let by_store = "SELECT store, sum(units) FROM sale GROUP BY 1";
    rows(&client, "GRANT SELECT (store, units) ON sale TO ann").await;
    // `EXPLAIN ANALYZE` would count the groups, and so the days.
    compare(&ann, by_store, false).await;
    rows(&client, "GRANT SELECT (sold_on) ON sale TO ann").await;
    compare(&ann, by_store, true).await;
    assert_eq!(refusal(&ann, "SELECT sum(amount) FROM sale").await.0, "42501");

    rows(&client, "GRANT SELECT (store, sales) ON takings TO ann").await;
    compare(&ann, "SELECT store, sales FROM takings", true).await;
    for query in ["SELECT amount FROM takings", "SELECT store FROM takings WHERE amount > 0"] {
        assert_eq!(refusal(&ann, query).await.0, "42501", "{query}");
    }
    rows(&client, "ALTER MATERIALIZED VIEW takings OWNER TO ann").await;
    assert_eq!(refusal(&ann, "SELECT amount FROM takings").await.0, "42501");
}

#[tokio::test]
async fn a_view_survives_failover_restart_and_damage_and_its_files_go_with_it() {
    let (system, client) = start("3").await;
    system.kill("worker-1");
    rows(&client, "DELETE FROM sale WHERE id % 1000 = 500").await;
    compare_all(&client).await;
    system.launch("worker-1");
    system.wait_until_serving();
    succeed(&mut system.command("down"));
    for file in files_of_views(system.directory.path()).into_iter().step_by(2) {
        let mut bytes = std::fs::read(&file).unwrap();
        bytes.iter_mut().rev().take(200).for_each(|byte| *byte ^= 1);
        std::fs::write(file, bytes).unwrap();
    }
    succeed(system.command("up").arg("--detach"));
    let client = system.connect().await;
    compare_all(&client).await;
    rows(&client, "DROP MATERIALIZED VIEW takings").await;
    eventually("its files are gone", || files_of_views(system.directory.path()).is_empty());
}

#[tokio::test]
async fn a_view_stays_incremental_through_a_backup_and_a_dump() {
    let (system, client) = start("2").await;
    let expected = with_views(&client, "off", COVERED[0]).await;
    let saved = tempfile::TempDir::new().unwrap();
    let (backup, dump) = (saved.path().join("backup"), saved.path().join("dump.sql"));
    succeed(system.command("backup").arg("--to").arg(&backup));
    succeed(Command::new("pg_dump").args([&system.url(), "--file"]).arg(&dump));
    let copies = [(); 2].map(|()| System::start(&["--workers=2"]));
    succeed(copies[0].command("restore").arg("--from").arg(&backup));
    succeed(Command::new("psql").args([&copies[1].url(), "-vON_ERROR_STOP=1", "-f"]).arg(&dump));
    for copy in copies {
        let client = copy.connect().await;
        assert_eq!(with_views(&client, "always", COVERED[0]).await, expected);
        compare(&client, COVERED[6], true).await;
        let listed = "SELECT relkind, reloptions, is_incremental FROM pg_class
            JOIN understudy.materialized_views ON view_name = relname";
        assert_eq!(rows(&client, listed).await, ["m {incremental=true} t"]);
        let shown = rows(&client, "SHOW CREATE MATERIALIZED VIEW takings").await;
        assert!(shown[0].contains("takings WITH (incremental) AS"), "{shown:?}");
    }
}
