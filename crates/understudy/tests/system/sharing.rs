//! Subplans that are computed once and read twice, at sizes where they stay on the workers, and
//! with a worker lost between the computing and the reading. `tests/sql/shared_subplans.slt` has
//! the many forms that need them.

use tokio_postgres::Client;

use crate::support::{System, refusal, rows};

/// More than a system of many workers answers from the gateway's cache of small tables.
const SALES: usize = 100_000;

const MANY_WORKERS: &[&str] = &["--workers", "40"];

async fn load(client: &Client) {
    let script = format!(
        "CREATE TABLE sale (id int PRIMARY KEY, sku int, day date, qty int, amt float8);
         INSERT INTO sale SELECT i, i % 100, date '2024-01-01' + i % 300, i % 7, i % 997 / 10.0
           FROM generate_series(1, {SALES}) i;
         CREATE TABLE price (sku int, since date, price numeric(8,2), PRIMARY KEY (sku, since));
         INSERT INTO price SELECT s, date '2023-12-01' + 30 * m, 1 + m
           FROM generate_series(0, 99) s, generate_series(0, 9) m"
    );
    rows(client, &script).await;
}

/// Queries, each after a `WITH` list that may be extended, and their answers.
const CASES: [(&str, &str, &str); 5] = [
    (
        "t AS (SELECT sku, array_agg(id) a FROM sale GROUP BY sku)",
        "SELECT count(*) FROM t WHERE EXISTS (SELECT 1 FROM unnest(a[1:3]) x WHERE x > 0)",
        "100",
    ),
    (
        "t AS (SELECT sku, avg(amt) mean FROM sale GROUP BY sku)",
        "SELECT count(*) FROM t WHERE (SELECT count(*) FROM sale s WHERE s.sku = t.sku AND s.amt \
         < mean) > 0",
        "100",
    ),
    (
        "t AS (SELECT * FROM sale ORDER BY qty DESC LIMIT 10)",
        "SELECT count((SELECT price FROM price p WHERE p.sku = t.sku AND since <= day
           ORDER BY since DESC LIMIT 1)) FROM t",
        "10",
    ),
    (
        "t AS (SELECT id, row_number() OVER (PARTITION BY sku ORDER BY day) n FROM sale)",
        "SELECT count(*) FROM t a JOIN t b USING (id, n)",
        "100000",
    ),
    (
        "t AS (SELECT id, gen_random_uuid() u FROM sale)",
        "SELECT count(*) FROM t a JOIN t b USING (u) WHERE a.id = b.id",
        "100000",
    ),
];

/// Runs `statement`, and kills `victim` after its `WITH` query `t` has been computed and before the
/// rest has read it. `{gate}` in the statement stands for a further `WITH` query, `gate`, which
/// reads `t` and then goes round for as long as it can cancel another session's statements.
async fn with_a_kill_midway(
    system: &System,
    client: &Client,
    victim: &str,
    statement: &str,
) -> Vec<String> {
    let keeper = system.connect().await;
    let pid = rows(&keeper, "SELECT pg_backend_pid()").await.remove(0);
    let gate = format!(
        "gate (n) AS (SELECT count(*) FROM t UNION ALL SELECT n FROM gate WHERE \
         pg_cancel_backend({pid}))"
    );
    let killing = async move {
        assert_eq!(refusal(&keeper, "SELECT pg_sleep(3600)").await.0, "57014");
        system.kill(victim);
    };
    let statement = statement.replace("{gate}", &gate);
    tokio::join!(rows(client, &statement), killing).0
}

/// Naming the gate twice has it materialized, after `t` and before the query proper starts.
const PASSES_GATE: &str = "(SELECT min(n) FROM gate) = (SELECT max(n) FROM gate)";

async fn shares_rows(options: &[&str]) {
    let system = System::start(options);
    let client = system.connect().await;
    load(&client).await;
    rows(&client, "BEGIN READ ONLY").await;
    for shape in ["DEFAULT", "exchanging"] {
        rows(&client, &format!("SET force_plan_shape = {shape}")).await;
        for (with, query, answer) in CASES {
            assert_eq!(
                rows(&client, &format!("WITH {with} {query}")).await,
                [answer],
                "{shape}: {query}"
            );
        }
    }
    rows(&client, "COMMIT; RESET force_plan_shape").await;
    for (with, query, answer) in CASES {
        let statement =
            format!("WITH RECURSIVE {with}, {{gate}} SELECT ({query}) WHERE {PASSES_GATE}");
        rows(&client, "BEGIN READ ONLY").await;
        assert_eq!(
            with_a_kill_midway(&system, &client, "worker-1", &statement).await,
            [answer],
            "{query}"
        );
        rows(&client, "COMMIT").await;
        system.launch("worker-1");
        system.wait_until_serving();
    }
}

#[tokio::test]
async fn rows_are_shared_on_two_clusters() {
    shares_rows(&[]).await;
}

#[tokio::test]
async fn rows_are_shared_among_many_workers() {
    shares_rows(MANY_WORKERS).await;
}

#[tokio::test]
async fn changes_share_rows_while_workers_die() {
    let system = System::start(&[]);
    let client = system.connect().await;
    load(&client).await;
    rows(&client, "CREATE TABLE archive (id int PRIMARY KEY)").await;
    let pick = "WITH RECURSIVE t AS (SELECT id FROM sale WHERE random() < 0.5), {gate}";

    let in_two_parts = format!(
        "{pick}, gone AS (DELETE FROM sale WHERE id IN (SELECT id FROM t))
         INSERT INTO archive SELECT id FROM t WHERE {PASSES_GATE}"
    );
    with_a_kill_midway(&system, &client, "worker-1", &in_two_parts).await;
    let everything = "SELECT count(*), count(DISTINCT id) FROM (SELECT id FROM sale UNION ALL \
                      SELECT id FROM archive) z";
    assert_eq!(rows(&client, everything).await, [format!("{SALES} {SALES}")]);

    rows(&client, "TRUNCATE archive").await;
    let in_one_part = format!(
        "{pick} INSERT INTO archive SELECT id FROM t UNION ALL SELECT -id FROM t WHERE \
         {PASSES_GATE}"
    );
    with_a_kill_midway(&system, &client, "worker-5", &in_one_part).await;
    assert_eq!(rows(&client, "SELECT count(*) > 0, sum(id) FROM archive").await, ["t 0"]);
}

/// The shared rows take 96 MB, which is more than the memory of the gateway or of a worker.
#[tokio::test]
async fn shared_rows_stay_on_the_workers_and_spill() {
    let system = System::start(&[
        "--workers",
        "2",
        "--set",
        "worker_memory=64MiB",
        "--set",
        "gateway_memory=64MiB",
    ]);
    let client = system.connect().await;
    load(&client).await;
    let query = "WITH t AS (SELECT repeat(md5(random()::text), 30) note FROM sale)
        SELECT count(*), (SELECT max(note) FROM t) = max(note) FROM t";
    assert_eq!(rows(&client, query).await, [format!("{SALES} t")]);
    let plan = rows(&client, &format!("EXPLAIN ANALYZE {query}")).await.join("\n");
    let (_, materialization) = plan.split_once("Materialization 1").expect(&plan);
    assert!(materialization.contains(&format!("{SALES} rows read, 2 rows moved")), "{plan}");
}

/// An empty hashed side lets a worker's task end before the shuffles beneath it have begun.
#[tokio::test]
async fn a_shuffle_above_a_shuffle_outlives_a_join_that_ends_early() {
    let system = System::start(MANY_WORKERS);
    let client = system.connect().await;
    let script = "
        CREATE TABLE line (id text PRIMARY KEY, receipt text);
        CREATE TABLE receipt (id text PRIMARY KEY, customer text);
        CREATE TABLE customer (id text PRIMARY KEY, note text);
        INSERT INTO line SELECT md5(i::text), md5(i::text) FROM generate_series(1, 60000) i;
        INSERT INTO receipt SELECT * FROM line;
        INSERT INTO customer SELECT * FROM line;
        SET force_plan_shape = exchanging";
    rows(&client, script).await;
    let query = "SELECT count(*), count(l.id) FROM customer c
        LEFT JOIN (receipt r JOIN line l ON r.id = l.receipt) ON c.id = r.customer
        WHERE strpos(c.note, md5('7')) > 0";
    for _ in 0..5 {
        assert_eq!(rows(&client, query).await, ["1 1"]);
    }
}
