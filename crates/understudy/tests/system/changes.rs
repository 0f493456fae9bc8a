//! `understudy.changes`, beside the two reads `AS OF` whose difference it must be.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio_postgres::Client;

use crate::roles::url_for;
use crate::support::{System, connect, refusal, rows};

async fn now(client: &Client) -> String {
    format!("'{}'", rows(client, "SELECT clock_timestamp()").await.concat())
}

/// Asserts that it is that difference, among the rows that pass `test`, and gives its size.
async fn compare(client: &Client, table: &str, (from, to): (&str, &str), test: &str) -> usize {
    let read = async |time| {
        let query = format!("SELECT * FROM {table} FOR SYSTEM_TIME AS OF {time} WHERE {test}");
        let mut counts = std::collections::BTreeMap::<_, i64>::new();
        rows(client, &query).await.into_iter().for_each(|it| *counts.entry(it).or_default() += 1);
        counts
    };
    let (old, new, mut expected) = (read(from).await, read(to).await, Vec::new());
    for (change, own, other) in [("delete", &old, &new), ("insert", &new, &old)] {
        for (row, count) in own {
            let surplus = 0..count - other.get(row).unwrap_or(&0);
            expected.extend(surplus.map(|_| format!("{change} {row}")));
        }
    }
    let query = format!("SELECT * FROM understudy.changes('{table}', {from}, {to}) WHERE {test}");
    let mut found = rows(client, &query).await;
    found.sort();
    assert!(found == expected, "{query}: {} rows for {}", found.len(), expected.len());
    found.len()
}

#[tokio::test]
async fn random_changes_are_the_difference_of_two_earlier_reads() {
    let system = System::start(&["--workers", "4"]);
    let (client, mut random) = (system.connect().await, ChaCha8Rng::seed_from_u64(70));
    let mut times = vec![now(&client).await];
    let columns = "n int NOT NULL, price numeric, tags text[], doc json, wait interval";
    let fill = "SELECT k, k % 5, k % 3, ARRAY[k % 2, NULL], '{\"a\":  1}', '1 day'";
    let create = format!(
        "CREATE TABLE keyed (k int PRIMARY KEY, {columns}); CREATE TABLE heap (k int, {columns});
        CREATE VIEW odd AS SELECT k % 7 AS k, n FROM keyed WHERE n % 2 = 1;
        INSERT INTO keyed {fill} FROM generate_series(1, 6000) k;
        INSERT INTO heap {fill} FROM generate_series(1, 60) k, generate_series(1, 50)"
    );
    rows(&client, &create.replace("NULL]", "NULL]::text[]")).await;
    let mut total = 0;
    for round in 0..60 {
        let (table, k) = (["keyed", "heap"][round % 2], random.random_range(0..60));
        let change = match random.random_range(0..10) {
            0 | 1 => format!("UPDATE {table} SET n = n + {} WHERE k = {k}", k % 3 - 1),
            2 => format!("UPDATE {table} SET n = n + 1 WHERE k % 60 = {k}"),
            3 => format!("UPDATE {table} SET n = n WHERE k > {k}"),
            4 => format!("UPDATE {table} SET price = price * 1.0 WHERE k = {k}"),
            5 => format!("UPDATE {table} SET wait = '24 hours', doc = NULL WHERE k < {k}"),
            6 => format!("DELETE FROM {table} WHERE k % 60 = {k}"),
            7 => format!("BEGIN; DELETE FROM {table}; ROLLBACK"),
            _ => {
                format!("INSERT INTO {table} VALUES ({k}, 1), (-{k} - 1, 0) ON CONFLICT DO NOTHING")
            }
        };
        rows(&client, &change).await;
        match round {
            15 => drop(rows(&client, "VACUUM").await),
            20 => drop(rows(&client, "ALTER TABLE keyed ADD change text DEFAULT 'own'").await),
            30 => system.kill("worker-1"),
            40 => drop(rows(&client, "ALTER TABLE heap ALTER n TYPE bigint").await),
            45 => system.launch("worker-1"),
            _ => {}
        }
        times.push(now(&client).await);
        for table in [table, "odd"] {
            let [from, to] = [(); 2].map(|()| &*times[random.random_range(0..times.len())]);
            let test = ["true", "n = 2", "k < 20", "k = 7"][random.random_range(0..4)];
            total += compare(&client, table, (from, to), test).await;
        }
        total += compare(&client, table, (&times[round], &times[round + 1]), "true").await;
    }
    assert!(total > 10_000, "only {total} rows differed");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_is_not_given_because_its_addition_is_folded_meanwhile() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    let create = "CREATE TABLE stock (k int PRIMARY KEY, n int NOT NULL);
        INSERT INTO stock SELECT k, 0 FROM generate_series(0, 39) k";
    rows(&client, create).await;
    let mut adders = tokio::task::JoinSet::<()>::new();
    for first in 0..6 {
        let adder = system.connect().await;
        adders.spawn(async move {
            for k in (first..).step_by(7) {
                let add = |k| format!("UPDATE stock SET n = n + 1 WHERE k = {};", k % 40);
                _ = adder.batch_execute(&(add(k) + &add(k + 11))).await;
            }
        });
    }
    for _ in 0..200 {
        let (from, to) = (now(&client).await, now(&client).await);
        let none = format!("SELECT * FROM understudy.changes('stock', {to}, {to})");
        assert_eq!(rows(&client, &none).await, [""; 0]);
        compare(&client, "stock", (&from, &now(&client).await), "true").await;
    }
}

#[tokio::test]
async fn it_reads_only_the_rows_that_have_changed() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    let create = "CREATE TABLE stock (sku int PRIMARY KEY, units int);
        INSERT INTO stock SELECT n, 0 FROM generate_series(1, 200000) n";
    rows(&client, create).await;
    let from = now(&client).await;
    rows(&client, "UPDATE stock SET units = 5 WHERE sku = 77").await;
    let to = now(&client).await;
    rows(&client, "UPDATE stock SET units = 9").await;
    let query = format!("SELECT * FROM understudy.changes('stock', {from}, {to}) ORDER BY 1");
    assert_eq!(rows(&client, &query).await, ["delete 77 0", "insert 77 5"]);
    let plan = rows(&client, &format!("EXPLAIN ANALYZE {query}")).await;
    let scans = Vec::from_iter(plan.iter().filter(|line| line.contains("Scan stock")));
    assert!(scans.len() == 2 && scans.iter().all(|it| it.contains("actual rows=1,")), "{plan:#?}");

    let bound = "SELECT count(*) FROM understudy.changes('stock', $1::text::timestamptz, now())";
    let row = client.query_one(bound, &[&to.trim_matches('\'')]).await.unwrap();
    assert_eq!(row.get::<_, i64>(0), 400_000);
}

#[tokio::test]
async fn it_is_refused_where_an_earlier_read_would_be() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    let create = "CREATE TABLE pay (k int PRIMARY KEY, secret int); INSERT INTO pay VALUES (1, 1);
        CREATE USER ann; CREATE USER bob; CREATE USER cat; CREATE USER dan;
        GRANT SELECT ON pay TO ann; GRANT SELECT (k) ON pay TO bob";
    rows(&client, create).await;
    let then = now(&client).await;
    rows(&client, "UPDATE pay SET secret = 2; GRANT SELECT ON pay TO cat").await;
    let call = format!("understudy.changes('pay', {then}, now())");
    let (query, ann) = (format!("SELECT k FROM {call}"), connect(&url_for(&system, "ann")).await);
    assert_eq!(rows(&ann, &query).await, ["1", "1"]);
    for user in ["bob", "cat", "dan"] {
        let other = connect(&url_for(&system, user)).await;
        assert_eq!(refusal(&other, &query).await.0, "42501", "{user}");
        let backward = format!("SELECT k FROM understudy.changes('pay', now(), {then})");
        assert_eq!(refusal(&other, &backward).await.0, "42501", "{user}");
    }
    rows(&client, "ALTER TABLE pay ENABLE ROW LEVEL SECURITY").await;
    assert_eq!(refusal(&ann, &query).await.0, "42501");

    let function = "CREATE FUNCTION changed() RETURNS bigint LANGUAGE sql RETURN";
    rows(&client, &format!("{function} (SELECT count(*) FROM {call})")).await;
    assert_eq!(rows(&client, "SELECT changed()").await, ["2"]);
    for (statement, state) in [
        ("SELECT * FROM understudy.changes('pay', '2001-01-01', now())", "72000"),
        ("SELECT * FROM understudy.changes('pay', now(), now() + interval '1 hour')", "22023"),
        ("SELECT * FROM understudy.changes('pay', NULL, now())", "22004"),
        ("SELECT * FROM understudy.changes('pay', now())", "42883"),
        ("SELECT * FROM understudy.changes('nothing', now(), now())", "42P01"),
        ("SELECT * FROM understudy.changes(NULL, now(), now())", "0A000"),
        ("SELECT * FROM understudy.changes('pg_class', now(), now())", "0A000"),
        ("CREATE VIEW v AS SELECT k FROM CALL", "0A000"),
        ("CREATE MATERIALIZED VIEW v AS SELECT k FROM CALL", "0A000"),
        ("CREATE POLICY p ON pay USING (k IN (SELECT k FROM CALL))", "0A000"),
        ("CREATE VIEW v AS SELECT changed()", "0A000"),
        ("CREATE POLICY p ON pay USING (k = changed())", "0A000"),
    ] {
        assert_eq!(
            refusal(&client, &statement.replace("CALL", &call)).await.0,
            state,
            "{statement}"
        );
    }
    let kept = format!("CREATE TABLE kept AS SELECT * FROM {call}; TABLE kept");
    assert_eq!(rows(&client, &kept).await.len(), 2);
}
