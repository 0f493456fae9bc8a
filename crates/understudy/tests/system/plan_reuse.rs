//! That plans are reused, which no answer can show, and that reusing them lends no privilege.
//! `tests/sql/plan_reuse.slt` and the differential fuzzer check the answers.

use crate::roles::url_for;
use crate::seeing::{console_of, fetch};
use crate::support::{System, connect, refusal, rows};

const TABLES: &str = "
    CREATE TABLE store (store_id int PRIMARY KEY, region text);
    CREATE TABLE stock (store_id int, sku int, on_hand int, PRIMARY KEY (store_id, sku));
    CREATE TABLE sale (store_id int, id bigint PRIMARY KEY, day date, amount numeric(8,2));
    INSERT INTO store SELECT i, 'region ' || i % 3 FROM generate_series(0, 99) i;
    CREATE VIEW recent AS SELECT * FROM sale WHERE day > current_date - 7;
    CREATE VIEW labelled AS SELECT * FROM sale JOIN store USING (store_id)";

/// `#` stands for a number that is never the same twice.
const STATEMENTS: [&str; 16] = [
    "INSERT INTO stock VALUES (#, -1, 7), (#, -2, #)",
    "BEGIN; INSERT INTO sale VALUES (#, #, now(), #.50); \
     UPDATE stock SET on_hand = on_hand - # WHERE store_id = # AND sku = -1; COMMIT",
    "/* question # */ SELECT on_hand FROM stock WHERE store_id = # AND sku IN (-1, #)",
    "SELECT region, on_hand FROM stock JOIN store USING (store_id) WHERE store_id = # AND sku = -1",
    "SELECT region, sum(amount) FROM labelled WHERE day = DATE '2026-01-01' + # GROUP BY 1",
    "SELECT count(1) FROM (SELECT * FROM sale) AS t WHERE t.store_id IN (#, 1#) LIMIT 1000",
    "SELECT * FROM sale LEFT JOIN store s USING (store_id) WHERE sale.store_id = # ORDER BY 2",
    "SELECT count(*) FROM sale WHERE day >= TO_DATE('20#-01-01', 'YYYY-MM-DD') AND amount > #.5",
    "SELECT count(*) FROM sale WHERE day > date_trunc('month', now()) - INTERVAL '# days'",
    "SELECT count(*) FROM sale WHERE store_id = ANY ('{#,1#}')",
    "WITH t AS (SELECT * FROM sale WHERE store_id = #) SELECT max(id) FROM t GROUP BY day",
    "SELECT count(*) FROM sale WHERE day > (SELECT current_date - #) AND id NOT IN (#, 1#)",
    "SELECT sum(CASE WHEN store_id = # THEN amount END) FROM sale GROUP BY day HAVING count(*) > #",
    "SELECT label FROM sale JOIN (VALUES (1, 'one')) v (id, label) USING (id) WHERE store_id <> #",
    "SELECT now(), current_date - day FROM recent WHERE store_id = #",
    "EXECUTE week (#, '2026-01-01')",
];

const PREPARE: &str = "PREPARE week (int, date) AS SELECT day, sum(amount) FROM sale \
                       WHERE store_id = $1 AND day BETWEEN $2 AND $2 + 6 GROUP BY 1";

/// How many logical and how many distributed plans the gateway has made.
fn plans_made(system: &System) -> [u64; 2] {
    let (_, metrics) = fetch(&format!("{}/metrics", console_of(system)), &[]);
    ["logical", "distributed"].map(|kind| {
        let name = format!("understudy_plans_total{{node=\"gateway-0\",kind=\"{kind}\"}} ");
        metrics.lines().find_map(|line| line.strip_prefix(&name)).unwrap().parse().unwrap()
    })
}

#[tokio::test]
async fn a_shape_that_has_been_seen_is_not_planned_again() {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    rows(&client, TABLES).await;
    rows(&client, PREPARE).await;
    for statement in STATEMENTS {
        let mut before = [0; 2];
        for number in 10..60 {
            if number == 20 {
                before = plans_made(&system);
            }
            let text = statement.replace('#', &number.to_string());
            rows(&client, &text).await;
            if text.starts_with("SELECT") {
                client.query(&text, &[]).await.unwrap();
            }
        }
        let [logical, distributed] = plans_made(&system);
        assert_eq!(logical - before[0], 0, "{statement}");
        // A new sample of a table's size may call for another distributed plan.
        assert!(distributed - before[1] < 20, "{statement}");
    }
}

#[tokio::test]
async fn a_range_that_at_first_has_one_value_is_not_planned_for_each_run() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE visit (id int PRIMARY KEY, day int NOT NULL)").await;
    rows(&client, "INSERT INTO visit SELECT n, n / 2 FROM generate_series(0, 99) n").await;
    for column in ["day", "id"] {
        let text = format!("SELECT count(*) FROM visit WHERE {column} BETWEEN $1 AND $2");
        let (statement, mut before) = (client.prepare(&text).await.unwrap(), 0);
        for first in 0..30_i32 {
            if first == 10 {
                [before, _] = plans_made(&system);
            }
            let values = if first < 10 || first % 2 == 0 { 1 } else { 7 };
            let row = client.query_one(&statement, &[&first, &(first + values - 1)]).await.unwrap();
            assert_eq!(
                row.get::<_, i64>(0),
                i64::from(values) * if column == "id" { 1 } else { 2 }
            );
        }
        assert_eq!(plans_made(&system)[0], before, "{text}");
    }
}

#[tokio::test]
async fn a_crowd_that_sends_one_new_statement_has_it_planned_once() {
    let system = System::start(&["--workers", "2"]);
    let crowd = futures::future::join_all((0..50).map(|_| system.connect())).await;
    rows(&crowd[0], TABLES).await;
    for client in &crowd {
        rows(client, "SET plan_cache_mode = force_custom_plan").await;
    }
    let report = |sum| format!("SELECT region, {sum}(amount) FROM labelled GROUP BY 1");
    let [before, _] = plans_made(&system);
    rows(&crowd[0], &report("min")).await;
    let ([after_one, _], report) = (plans_made(&system), report("max"));
    futures::future::join_all(crowd.iter().map(|client| rows(client, &report))).await;
    assert_eq!(plans_made(&system)[0] - after_one, after_one - before);
}

#[tokio::test]
async fn a_plan_is_reused_only_while_its_user_has_the_privileges() {
    let system = System::start(&["--workers", "2"]);
    let root = system.connect().await;
    rows(&root, TABLES).await;
    rows(&root, "CREATE USER ann PASSWORD 'a'; CREATE USER bob PASSWORD 'b'").await;
    rows(&root, "GRANT SELECT, UPDATE ON store TO ann").await;
    let ann = connect(&url_for(&system, "ann:a")).await;
    let bob = connect(&url_for(&system, "bob:b")).await;
    let statements = |number: u32| {
        [
            format!("SELECT count(*) FROM store WHERE store_id < {number}"),
            format!("UPDATE store SET region = 'r{number}' WHERE store_id = {number}"),
        ]
    };
    for statement in (1..6).flat_map(statements) {
        rows(&root, &statement).await;
        rows(&ann, &statement).await;
        assert_eq!(refusal(&bob, &statement).await.0, "42501");
    }
    rows(&root, "REVOKE ALL ON store FROM ann; GRANT SELECT, UPDATE ON store TO bob").await;
    for statement in statements(6) {
        assert_eq!(refusal(&ann, &statement).await.0, "42501");
        rows(&bob, &statement).await;
    }
}

#[tokio::test]
async fn a_prepared_list_and_the_literals_beside_it_keep_their_time_zone() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE seen (id int PRIMARY KEY, at timestamptz)").await;
    rows(&client, "SET TimeZone = 'UTC'; INSERT INTO seen VALUES (0, NULL)").await;
    let list = Vec::from_iter((0..40).map(|id| format!("({id}, '2026-01-01 12:00')"))).join(",");
    let upsert = format!(
        "INSERT INTO seen VALUES {list} ON CONFLICT (id) DO UPDATE SET at = '2026-01-01 12:00'"
    );
    let upsert = client.prepare(&upsert).await.unwrap();
    rows(&client, "SET TimeZone = 'Asia/Tokyo'").await;
    client.execute(&upsert, &[]).await.unwrap();
    let at_noon = "SELECT count(*) FROM seen WHERE at = '2026-01-01 12:00+00'";
    assert_eq!(client.query_one(at_noon, &[]).await.unwrap().get::<_, i64>(0), 40);
}
