//! Filling a table from one that the feed is writing. The filler must not hold up the feed, must
//! commit if nobody else uses its target, and must never be seen out of order.

use tokio_postgres::Client;

use crate::roles::{denied, url_for};
use crate::support::{System, connect, refusal, rows};

/// The feed fails at once if it must wait for a lock. Ann may only read `sales`, and owns the rest.
struct Shop {
    system: System,
    feed: Client,
    ann: Client,
}

const TOTAL: &str = "SELECT sum(amount) FROM sales";
const FILL: &str = "INSERT INTO totals SELECT 1, sum(amount) FROM sales";

/// Each leaves in `totals` one row, which holds the total of the sales.
const FILLS: &[&str] = &[
    FILL,
    "INSERT INTO totals SELECT 1, sum(amount) FROM sales_view",
    "TRUNCATE totals; INSERT INTO totals SELECT 1, sum(amount) FROM sales",
    "DELETE FROM totals; INSERT INTO totals SELECT 1, sum(amount) FROM sales",
    "SELECT count(*) FROM sales; DELETE FROM totals; INSERT INTO totals SELECT 1, sum(amount) \
     FROM sales",
    "INSERT INTO other SELECT id, amount FROM sales; TRUNCATE totals; \
     INSERT INTO totals SELECT 1, sum(amount) FROM other",
    "INSERT INTO other SELECT id, 0 FROM sales; UPDATE other SET amount = s.amount FROM sales s \
     WHERE s.id = other.id; DELETE FROM other USING sales s WHERE s.id = other.id AND s.amount = \
     0; \
     INSERT INTO totals SELECT 1, sum(amount) FROM other",
    "MERGE INTO totals t USING (SELECT 1 AS id, sum(amount) AS amount FROM sales) s ON t.id = s.id \
     WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.amount)",
    "INSERT INTO totals SELECT 1, sum(amount) FROM sales ON CONFLICT (id) DO UPDATE SET amount = 0",
    "WITH moved AS (INSERT INTO other SELECT id, amount FROM sales RETURNING amount) \
     INSERT INTO totals SELECT 1, sum(amount) FROM moved",
    "INSERT INTO other SELECT i, 0 FROM generate_series(1, 9) i; SELECT amount FROM sales WHERE \
     id = 1; \
     COPY sales TO STDOUT; INSERT INTO totals SELECT 1, sum(amount) FROM sales",
    "CREATE TEMP TABLE stage ON COMMIT DROP AS SELECT * FROM sales; \
     INSERT INTO totals SELECT 1, sum(amount) FROM stage",
    "DROP TABLE totals; CREATE TABLE totals AS SELECT 1 AS id, sum(amount)::bigint AS amount FROM \
     sales; \
     ALTER TABLE totals ADD PRIMARY KEY (id)",
    "CREATE TABLE next (LIKE totals INCLUDING ALL); INSERT INTO next SELECT 1, sum(amount) FROM \
     sales; \
     DROP TABLE totals; ALTER TABLE next RENAME TO totals",
];

impl Shop {
    async fn open(options: &[&str]) -> Shop {
        let system = System::start(&[&["--gateways=2"], options].concat());
        let feed = system.connect().await;
        let schema = "CREATE TABLE sales (id int PRIMARY KEY, amount bigint); \
                      INSERT INTO sales SELECT i, 1 FROM generate_series(1, 100) i; \
                      CREATE USER ann; CREATE SCHEMA ann AUTHORIZATION ann; GRANT SELECT ON sales \
                      TO ann; \
                      SET lock_timeout = 1";
        rows(&feed, schema).await;
        let ann = connect(&url_for(&system, "ann")).await;
        let own = "CREATE TABLE totals (id int PRIMARY KEY, amount bigint); \
                   CREATE TABLE other (id int PRIMARY KEY, amount bigint); \
                   CREATE VIEW sales_view AS SELECT * FROM sales";
        rows(&ann, own).await;
        Shop { system, feed, ann }
    }

    /// A session at the other gateway, which finds Ann's tables by their bare names.
    async fn reader(&self) -> Client {
        let port = |offset| format!(":{}/", self.system.port + offset);
        let reader = connect(&self.system.url().replace(&port(0), &port(1))).await;
        rows(&reader, "SET search_path = ann, public").await;
        reader
    }

    /// Gives the total as it was before the sale.
    async fn sell(&self) -> Vec<String> {
        let before = rows(&self.feed, TOTAL).await;
        rows(&self.feed, "UPDATE sales SET amount = amount + 1 WHERE id = 1").await;
        before
    }

    /// Runs the statements in a transaction that stays open, with a sale after each once the sales
    /// have been read. Gives the total that was read.
    async fn begin(&self, filler: &Client, statements: &str) -> Vec<String> {
        rows(filler, "TRUNCATE totals, other").await;
        rows(filler, "BEGIN").await;
        let mut total = None;
        for statement in statements.split("; ") {
            if statement.starts_with("COPY") {
                drop(filler.copy_out(statement).await.unwrap());
            } else {
                rows(filler, statement).await;
            }
            if total.is_some() || statement.contains("sales") {
                let before = self.sell().await;
                total.get_or_insert(before);
            }
        }
        total.expect("a fill reads the sales")
    }

    async fn commit_is_refused(&self, why: &str) {
        let error = self.ann.simple_query("COMMIT").await.expect_err(why);
        let error = error.as_db_error().unwrap();
        assert_eq!(error.code().code(), "40001", "{why}: {error:?}");
        assert!(
            error.hint().is_some_and(|hint| hint.contains("temporary table")),
            "{why}: {error:?}"
        );
    }
}

#[tokio::test]
async fn a_fill_holds_up_no_writer_and_is_seen_by_whoever_sees_a_later_sale() {
    let shop = Shop::open(&["--workers=4"]).await;
    let reader = shop.reader().await;
    for fill in FILLS {
        let total = shop.begin(&shop.ann, fill).await;
        // This snapshot has sales that the filler missed, so it is ordered after the filler.
        rows(&reader, &format!("BEGIN; {TOTAL}")).await;
        shop.ann.simple_query("COMMIT").await.unwrap_or_else(|error| panic!("{fill}: {error:?}"));
        assert_eq!(rows(&reader, "SELECT amount FROM totals; COMMIT").await, total, "{fill}");
    }

    rows(&shop.ann, "CREATE MATERIALIZED VIEW summary AS SELECT sum(amount) FROM sales").await;
    rows(&shop.ann, "CREATE TEMP TABLE scratch (amount numeric)").await;
    for (fill, table) in [
        ("REFRESH MATERIALIZED VIEW summary", "summary"),
        ("TRUNCATE scratch; INSERT INTO scratch SELECT sum(amount) FROM sales", "scratch"),
    ] {
        rows(&shop.ann, &format!("BEGIN; {fill}")).await;
        let total = shop.sell().await;
        rows(&reader, "SELECT count(*) FROM pg_class").await;
        assert_eq!(
            rows(&shop.ann, &format!("COMMIT; SELECT * FROM {table}")).await,
            total,
            "{fill}"
        );
    }

    rows(&shop.ann, "BEGIN; SELECT count(*) FROM sales; INSERT INTO totals VALUES (2, 0)").await;
    shop.sell().await;
    rows(&shop.ann, "COMMIT").await;

    // A user who may write the sales locks them, but not if the fill began with a plain read.
    let total = rows(&reader, &format!("BEGIN; {TOTAL}")).await;
    shop.sell().await;
    let fill = format!("DELETE FROM totals; {FILL}; COMMIT; SELECT amount FROM totals");
    assert_eq!(rows(&reader, &fill).await, total);
}

#[tokio::test]
async fn a_fill_fails_if_somebody_has_used_its_target_after_a_later_sale() {
    let shop = Shop::open(&["--workers=4"]).await;
    let reader = shop.reader().await;
    let join = "SELECT count(*) FROM sales JOIN totals USING (id)";
    for other in [
        "SELECT * FROM totals",
        "SELECT * FROM totals WHERE id = 7",
        "BEGIN; SELECT * FROM totals WHERE id = 7 FOR UPDATE; ROLLBACK",
        "INSERT INTO totals VALUES (7, 0) ON CONFLICT (id) DO UPDATE SET amount = 0",
        "BEGIN; SAVEPOINT s; INSERT INTO totals VALUES (7, 0); ROLLBACK TO s; COMMIT",
        // By then the gateway has the small table in its cache.
        join,
    ] {
        // The target is reserved before the other uses it, and then after.
        shop.begin(&shop.ann, FILL).await;
        rows(&reader, other).await;
        shop.commit_is_refused(other).await;

        shop.begin(&shop.ann, TOTAL).await;
        rows(&reader, other).await;
        rows(&shop.ann, FILL).await;
        shop.commit_is_refused(other).await;
        rows(&reader, &[join; 3].join(";")).await;
    }

    shop.begin(&shop.ann, &format!("TRUNCATE totals; {FILL}")).await;
    rows(&reader, "SELECT * FROM totals").await;
    shop.commit_is_refused("a reader of the rows that were truncated").await;

    // Write skew: the other read the target first, but is ordered at its commit.
    rows(&shop.ann, "TRUNCATE totals").await;
    rows(&reader, "BEGIN; SELECT * FROM totals").await;
    rows(&shop.ann, &format!("BEGIN; {FILL}")).await;
    rows(&reader, "UPDATE sales SET amount = 0 WHERE id = 2; COMMIT").await;
    shop.commit_is_refused("a writer of the source that has read the target").await;

    // If the source has not changed, others may use the target as they like.
    rows(&shop.ann, &format!("BEGIN; TRUNCATE totals; {FILL}")).await;
    rows(&reader, "SELECT * FROM totals").await;
    rows(&shop.ann, "COMMIT").await;

    // A gateway that has died cannot say what it has read.
    shop.begin(&shop.ann, TOTAL).await;
    rows(&reader, "SELECT * FROM totals").await;
    shop.system.kill("gateway-1");
    rows(&shop.ann, FILL).await;
    shop.commit_is_refused("a read through a gateway that has died").await;
}

#[tokio::test]
async fn jobs_that_only_insert_into_one_table_all_commit_and_lose_no_history() {
    let shop = Shop::open(&["--workers=4"]).await;
    let (reader, bob) = (shop.reader().await, connect(&url_for(&shop.system, "ann")).await);
    for log in
        ["INSERT INTO other VALUES (#, 0)", "INSERT INTO other SELECT #, sum(amount) FROM sales"]
    {
        for order in [[0, 1], [1, 0]] {
            let jobs = [&shop.ann, &bob];
            rows(&shop.ann, "DROP TABLE IF EXISTS model0, model1; TRUNCATE other").await;
            for (n, job) in jobs.iter().enumerate() {
                let log = log.replace('#', &n.to_string());
                rows(job, &format!("BEGIN; CREATE TABLE model{n} AS {TOTAL}; {log}")).await;
                shop.sell().await;
            }
            rows(&reader, "INSERT INTO other VALUES (6, 0)").await;
            let mut acknowledged = vec![(6, rows(&reader, "SELECT now()").await.remove(0))];
            for n in order {
                rows(jobs[n], "COMMIT").await;
                acknowledged.push((n, rows(&reader, "SELECT now()").await.remove(0)));
                rows(&reader, &format!("INSERT INTO other VALUES ({}, 0)", n + 7)).await;
                acknowledged.push((n + 7, rows(&reader, "SELECT now()").await.remove(0)));
            }
            for (nth, (_, time)) in acknowledged.iter().enumerate() {
                let then = |table| format!("SELECT * FROM {table} FOR SYSTEM_TIME AS OF '{time}'");
                let logged = rows(&reader, &then("other".to_owned())).await;
                let has = |n: usize| logged.iter().any(|row| row.starts_with(&format!("{n} ")));
                assert!(acknowledged[..=nth].iter().all(|(n, _)| has(*n)), "{nth}: {logged:?}");
                assert_eq!(logged.len(), nth + 1, "a later commit is among {logged:?}");
                for n in order {
                    let built = rows(&reader, &then(format!("model{n}"))).await;
                    assert_eq!(built.len(), usize::from(has(n)), "half of job {n} at step {nth}");
                }
            }
        }
    }

    // The rows need no key, may be alike, and may since have been replaced.
    rows(&shop.ann, "CREATE TABLE notes (tags text[], n bigint)").await;
    shop.begin(&shop.ann, "INSERT INTO notes SELECT '{a}', count(*) FROM sales").await;
    rows(&reader, "INSERT INTO notes VALUES ('{a}', 100), (NULL, 1)").await;
    let time = rows(&reader, "SELECT now()").await.remove(0);
    rows(&shop.ann, "COMMIT").await;
    for change in ["SELECT 1", "DELETE FROM notes", "ALTER TABLE notes ALTER n TYPE int"] {
        rows(&shop.ann, change).await;
        let then =
            format!("SELECT count(*), max(tags[1]) FROM notes FOR SYSTEM_TIME AS OF '{time}'");
        assert_eq!(rows(&reader, &then).await, ["2 a"], "{change}");
    }

    // One that has done more than insert is not ordered before another's insert.
    shop.begin(&shop.ann, &format!("{FILL}; DELETE FROM totals WHERE id = 8")).await;
    rows(&reader, "INSERT INTO totals VALUES (7, 0)").await;
    shop.commit_is_refused("an insert beside a delete").await;
}

#[tokio::test]
async fn a_fill_commits_through_the_loss_of_a_worker_a_gateway_and_the_leader() {
    let shop = Shop::open(&["--workers=4"]).await;
    let total = shop.begin(&shop.ann, &format!("TRUNCATE totals; {FILL}")).await;
    let leader = shop.system.nodes().into_iter().find(|node| node["leader"] == true).unwrap();
    for node in ["worker-1", "gateway-1", leader["name"].as_str().unwrap()] {
        shop.system.kill(node);
    }
    assert_eq!(rows(&shop.ann, "COMMIT; SELECT amount FROM totals").await, total);

    // The gateway that died earlier need not be asked about this one.
    let total = shop.begin(&shop.ann, &format!("{TOTAL}; {FILL}")).await;
    assert_eq!(rows(&shop.ann, "COMMIT; SELECT amount FROM totals").await, total);
}

#[tokio::test]
async fn select_alone_gives_no_way_to_lock() {
    let shop = Shop::open(&["--workers=2"]).await;
    denied(
        &shop.ann,
        "SELECT * FROM sales FOR SHARE; SELECT * FROM sales WHERE id = 1 FOR UPDATE; \
         SELECT * FROM sales_view FOR UPDATE; SELECT * FROM totals, sales FOR UPDATE OF sales; \
         SELECT * FROM (SELECT * FROM sales) AS s FOR UPDATE; \
         MERGE INTO sales USING totals ON true WHEN MATCHED THEN DO NOTHING; \
         CREATE TABLE child (id int REFERENCES sales); CREATE INDEX ON sales (amount); TRUNCATE \
         sales",
    )
    .await;
    // As in PostgreSQL, these only read the sales.
    let reads = "BEGIN; SELECT * FROM totals, sales FOR UPDATE OF totals;
        WITH s AS (SELECT * FROM sales) SELECT * FROM s FOR UPDATE";
    rows(&shop.ann, reads).await;
    let owner = shop.system.connect().await;
    rows(&owner, "BEGIN; LOCK sales IN EXCLUSIVE MODE NOWAIT; ROLLBACK").await;
    rows(&shop.ann, "ROLLBACK").await;
    for mode in ["SHARE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE", "ACCESS EXCLUSIVE"] {
        rows(&shop.ann, "BEGIN").await;
        denied(&shop.ann, &format!("LOCK sales IN {mode} MODE")).await;
        rows(&shop.ann, "ROLLBACK").await;
    }

    // The check of a foreign key reads the parent, with its owner's privileges.
    let child = "CREATE TABLE refund (id int PRIMARY KEY, sale int REFERENCES sales); GRANT \
                 INSERT ON refund TO ann";
    rows(&shop.feed, child).await;
    for statement in [
        "INSERT INTO refund SELECT i, 1 FROM generate_series(1, 50) i",
        "LOCK sales IN ROW EXCLUSIVE MODE",
        "CREATE VIEW another AS SELECT * FROM sales",
        "DECLARE open CURSOR FOR SELECT * FROM sales",
    ] {
        rows(&shop.ann, &format!("BEGIN; INSERT INTO other SELECT 1, 1 FROM totals; {statement}"))
            .await;
        shop.sell().await;
        shop.ann
            .simple_query("COMMIT")
            .await
            .unwrap_or_else(|error| panic!("{statement}: {error:?}"));
    }
}

#[tokio::test]
async fn a_load_from_a_file_does_not_fail_a_fill_that_only_inserts() {
    let folder = tempfile::TempDir::new().unwrap();
    let file = folder.path().join("one.csv");
    std::fs::write(&file, "7,0\n").unwrap();
    let allowed = format!("file_locations={}", folder.path().display());
    let shop = Shop::open(&["--workers=2", "--set", &allowed]).await;
    shop.begin(&shop.ann, FILL).await;
    rows(&shop.feed, &format!("COPY ann.totals FROM '{}' (FORMAT csv)", file.display())).await;
    assert_eq!(rows(&shop.ann, "COMMIT; SELECT count(*) FROM totals").await, ["2"]);
}

#[tokio::test]
async fn the_past_never_shows_a_sale_without_the_fill_that_precedes_it() {
    let shop = Shop::open(&["--workers=2"]).await;
    let reader = shop.reader().await;
    let counts = |[first, second]: [&str; 2], time: &str| {
        let count =
            |table| format!("(SELECT count(*) FROM {table} FOR SYSTEM_TIME AS OF '{time}')");
        format!("SELECT {}, {}", count(first), count(second))
    };
    shop.begin(&shop.ann, FILL).await;
    let during = rows(&reader, "SELECT now()").await.remove(0);
    rows(&shop.ann, "COMMIT").await;
    let after = rows(&reader, "SELECT now()").await.remove(0);
    for tables in [["sales", "totals"], ["totals", "sales"]] {
        assert_eq!(refusal(&reader, &counts(tables, &during)).await.0, "72000");
    }
    assert_eq!(rows(&reader, &counts(["totals", "other"], &during)).await, ["0 0"]);
    assert_eq!(rows(&reader, &counts(["sales", "other"], &during)).await, ["100 0"]);
    assert_eq!(rows(&reader, &counts(["sales", "totals"], &after)).await, ["100 1"]);
}
