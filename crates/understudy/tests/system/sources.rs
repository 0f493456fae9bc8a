//! Rebuilding summaries while their sources are fed and they are read: `REFRESH`, and the setting
//! `sources_as_of_start`.

use futures::future::join_all;
use tokio_postgres::Client;

use crate::roles::url_for;
use crate::support::{System, connect, refusal, rows, until};

const SALE: &str = "UPDATE sales SET amount = amount + 1 WHERE id = 1";
const TOTAL: &str = "SELECT sum(amount) FROM sales";
const REFRESH: &str = "REFRESH MATERIALIZED VIEW summary";
const SUMMARY: &str = "SELECT total FROM summary";
const AS_OF_START: &str = "SET sources_as_of_start = on";

/// A job, and a feed that fails at once if it must wait for a lock. The sales come to 100.
async fn start() -> (System, Client, Client) {
    let system = System::start(&["--workers=2"]);
    let (job, feed) = (system.connect().await, system.connect().await);
    let schema = "CREATE TABLE sales (id int PRIMARY KEY, amount bigint);
        INSERT INTO sales SELECT i, 1 FROM generate_series(1, 100) i;
        CREATE TABLE totals (id int PRIMARY KEY, amount bigint); INSERT INTO totals VALUES (1, 0);
        CREATE MATERIALIZED VIEW summary AS SELECT sum(amount) AS total FROM sales;
        SET lock_timeout = 1";
    rows(&feed, schema).await;
    (system, job, feed)
}

/// Rolls back after a serialization failure, and says whether its hint named the setting.
async fn conflict(job: &Client, statement: &str) -> bool {
    let error = job.simple_query(statement).await.expect_err(statement);
    let error = error.as_db_error().unwrap();
    assert_eq!(error.code().code(), "40001", "{statement}: {error:?}");
    rows(job, "ROLLBACK").await;
    error.hint().is_some_and(|hint| hint.contains("sources_as_of_start"))
}

#[tokio::test]
async fn a_refresh_commits_whatever_befalls_its_sources_and_whoever_reads_it() {
    let (_system, job, feed) = start().await;
    let second = "CREATE MATERIALIZED VIEW both_totals AS
        SELECT total, (SELECT sum(amount) FROM sales) FROM summary";
    rows(&job, &format!("BEGIN; {second}")).await;
    rows(&feed, &format!("{SALE}; SELECT count(*) FROM pg_class")).await;
    assert_eq!(rows(&job, "COMMIT; SELECT * FROM both_totals").await, ["100 100"]);

    rows(&job, &format!("BEGIN; {REFRESH}")).await;
    rows(&feed, SALE).await;
    assert_eq!(rows(&feed, SUMMARY).await, ["100"]);
    rows(
        &job,
        "REFRESH MATERIALIZED VIEW CONCURRENTLY both_totals; INSERT INTO totals VALUES (2, 0)",
    )
    .await;
    rows(&feed, "TRUNCATE sales; ALTER TABLE sales ADD note text; CREATE USER ann").await;
    rows(&feed, "GRANT SELECT ON sales TO ann").await;
    assert_eq!(rows(&job, "COMMIT; SELECT * FROM both_totals").await, ["101 101"]);

    // It sees its transaction's own changes, and may be looked at.
    rows(&job, &format!("BEGIN; INSERT INTO sales VALUES (2, 7); {REFRESH}")).await;
    rows(&feed, &format!("INSERT INTO sales VALUES (3, 1); {SUMMARY}")).await;
    assert_eq!(rows(&job, &format!("{TOTAL}; {SUMMARY}; ROLLBACK")).await, ["7", "7"]);
    rows(&job, &format!("BEGIN; {REFRESH}")).await;
    rows(&feed, "INSERT INTO sales VALUES (4, 1)").await;
    rows(&feed, SUMMARY).await;
    assert_eq!(rows(&job, &format!("{SUMMARY}; COMMIT")).await, ["1"]);
}

#[tokio::test]
async fn whoever_acts_on_a_view_that_it_has_refreshed_is_validated() {
    let (_system, job, feed) = start().await;
    rows(&job, "CREATE MATERIALIZED VIEW derived AS SELECT total FROM summary").await;
    for acts in [
        "UPDATE totals SET amount = (SELECT total FROM summary)",
        "SELECT * FROM summary; UPDATE totals SET amount = 5 WHERE id = 1",
        "REFRESH MATERIALIZED VIEW derived; UPDATE totals SET amount = (SELECT total FROM derived)",
    ] {
        rows(&job, &format!("BEGIN; {REFRESH}")).await;
        rows(&feed, &format!("SELECT * FROM totals; {SALE}")).await;
        rows(&job, acts).await;
        assert!(conflict(&job, "COMMIT").await, "{acts}");
        rows(&job, &format!("BEGIN; {REFRESH}; {acts}; COMMIT")).await;
    }
}

#[tokio::test]
async fn refreshes_of_one_view_take_turns_and_show_the_time_of_their_rows() {
    let (system, job, feed) = start().await;
    let others = join_all((0..6).map(|_| system.connect())).await;
    rows(&job, &format!("BEGIN; {REFRESH}")).await;
    let waiting = join_all(others.iter().map(|other| rows(other, REFRESH)));
    let committing = async {
        until(&feed, "SELECT count(DISTINCT pid) FROM understudy.lock_waits", &["6"]).await;
        rows(&feed, SALE).await;
        rows(&job, "COMMIT").await
    };
    tokio::join!(waiting, committing);
    assert_eq!(rows(&job, SUMMARY).await, ["101"]);

    let before = rows(&job, "SELECT now()").await.remove(0);
    rows(&job, &format!("BEGIN; {REFRESH}")).await;
    let after = rows(&feed, "SELECT now()").await.remove(0);
    rows(&job, "COMMIT; CREATE MATERIALIZED VIEW empty AS SELECT 1 WITH NO DATA").await;
    let times = format!(
        "SELECT view_name, coalesce((rows_as_of BETWEEN '{before}' AND '{after}')::text, 'never')
         FROM understudy.materialized_views ORDER BY 1"
    );
    assert_eq!(rows(&job, &times).await, ["empty never", "summary true"]);
}

#[tokio::test]
async fn sources_stay_as_of_the_start_and_are_neither_locked_nor_validated() {
    let (_system, job, feed) = start().await;
    rows(&job, AS_OF_START).await;
    for fill in [
        "UPDATE totals SET amount = (SELECT sum(amount) FROM sales)",
        "MERGE INTO totals t USING (SELECT min(id) AS id, sum(amount) FROM sales) s ON t.id = s.id
         WHEN MATCHED THEN UPDATE SET amount = s.sum",
        "DELETE FROM totals; INSERT INTO totals SELECT 1, sum(amount) FROM sales",
        "WITH s AS (SELECT sum(amount) FROM sales),
         put AS (UPDATE totals SET amount = s.sum FROM s WHERE id = 1) SELECT * FROM s",
        "CREATE TABLE next AS SELECT 1 AS id, sum(amount)::bigint AS amount FROM sales;
         DROP TABLE totals; ALTER TABLE next RENAME TO totals",
    ] {
        let total = rows(&feed, TOTAL).await;
        rows(&job, "BEGIN; SELECT 1").await;
        // The change to the target makes the snapshot move.
        rows(&feed, &format!("{SALE}; UPDATE totals SET amount = 0")).await;
        rows(&job, fill).await;
        rows(&feed, &format!("{SALE}; SELECT * FROM totals")).await;
        assert_eq!(rows(&job, TOTAL).await, total, "{fill}");
        assert_eq!(rows(&job, "COMMIT; SELECT amount FROM totals").await, total, "{fill}");
    }
    let start = rows(&job, &format!("BEGIN; {TOTAL}")).await;
    let later = rows(&feed, &format!("BEGIN; {SALE}; COMMIT; {TOTAL}")).await;
    let time = rows(&feed, "SELECT now()").await.remove(0);
    assert_eq!(rows(&job, &format!("{TOTAL} FOR SYSTEM_TIME AS OF '{time}'")).await, later);
    assert_eq!(rows(&job, &format!("{TOTAL}; COMMIT")).await, start);

    rows(&job, "BEGIN; INSERT INTO totals SELECT 2, total FROM summary").await;
    rows(&feed, REFRESH).await;
    assert_eq!(rows(&job, &format!("{SUMMARY}; COMMIT")).await, ["100"]);
}

#[tokio::test]
async fn a_refresh_as_of_the_start_never_takes_a_view_back_in_time() {
    let (_system, job, feed) = start().await;
    let moves = "UPDATE totals SET amount = amount + 1";
    rows(&job, &format!("{AS_OF_START}; BEGIN; {TOTAL}")).await;
    rows(&feed, &format!("{SALE}; {REFRESH}; {moves}")).await;
    rows(&job, moves).await;
    conflict(&job, &format!("{REFRESH}; COMMIT")).await;
    assert_eq!(rows(&job, SUMMARY).await, ["101"]);
}

#[tokio::test]
async fn a_source_that_is_written_and_a_constraint_are_still_validated() {
    let (_system, job, feed) = start().await;
    rows(&feed, "CREATE TABLE refunds (sale int REFERENCES sales)").await;
    rows(&job, AS_OF_START).await;
    let moves = "UPDATE totals SET amount = 1 WHERE id = 1";
    for first in ["SELECT 1", moves] {
        rows(&job, &format!("BEGIN; {TOTAL}")).await;
        rows(&feed, &format!("{SALE}; {moves}")).await;
        rows(&job, first).await;
        assert!(!conflict(&job, "UPDATE sales SET amount = 0 WHERE id = 2; COMMIT").await);
    }
    rows(&job, &format!("BEGIN; {TOTAL}; UPDATE sales SET amount = 0 WHERE id = 2; COMMIT")).await;

    rows(&job, "BEGIN; INSERT INTO refunds VALUES (5)").await;
    rows(&feed, "DELETE FROM sales WHERE id = 5").await;
    assert!(!conflict(&job, "COMMIT").await);
    rows(&job, "BEGIN; DELETE FROM sales WHERE id = 6").await;
    rows(&feed, "INSERT INTO refunds VALUES (6)").await;
    assert!(!conflict(&job, "COMMIT").await);

    rows(&job, "BEGIN; SELECT * FROM totals").await;
    rows(&feed, "TRUNCATE totals").await;
    conflict(&job, "INSERT INTO totals VALUES (3, 0); COMMIT").await;
}

#[tokio::test]
async fn the_hint_names_the_setting_only_where_it_would_help() {
    let (_system, job, feed) = start().await;
    let write = "UPDATE totals SET amount = 1 WHERE id = 1";
    for (read, change, then, helps) in [
        (TOTAL, SALE.to_owned(), format!("{write}; COMMIT"), true),
        (TOTAL, format!("{SALE}; {write}"), write.to_owned(), true),
        (TOTAL, SALE.to_owned(), "UPDATE sales SET amount = 0 WHERE id = 1".to_owned(), false),
        (TOTAL, SALE.to_owned(), "DELETE FROM sales WHERE id = 2; COMMIT".to_owned(), false),
    ] {
        rows(&job, &format!("BEGIN; {read}")).await;
        rows(&feed, &change).await;
        assert_eq!(conflict(&job, &then).await, helps, "{change}; {then}");
    }
}

/// As dbt's threads do with the old versions of tables that one view joins.
#[tokio::test]
async fn tables_that_share_a_view_can_be_dropped_at_once() {
    let (system, job, _) = start().await;
    let threads = join_all((0..8).map(|_| system.connect())).await;
    for _ in 0..5 {
        let names = Vec::from_iter((0..8).map(|n| format!("old{n}")));
        for name in &names {
            rows(&job, &format!("CREATE TABLE {name} (n int)")).await;
        }
        rows(&job, &format!("CREATE VIEW joined AS SELECT 1 FROM {}", names.join(", "))).await;
        let drop = async |(thread, name)| rows(thread, &format!("DROP TABLE {name} CASCADE")).await;
        join_all(threads.iter().zip(&names).map(drop)).await;
    }
}

#[tokio::test]
async fn a_table_in_new_storage_is_written_like_any_other() {
    let (_system, job, feed) = start().await;
    for (emptying, table) in [
        ("TRUNCATE totals", "totals"),
        ("ALTER TABLE totals ALTER amount TYPE int", "totals"),
        ("CREATE TABLE report (id int, amount bigint)", "report"),
    ] {
        let fill = format!("INSERT INTO {table} SELECT 2, total FROM summary");
        rows(&job, &format!("BEGIN; {emptying}; {REFRESH}; {fill}")).await;
        rows(&feed, &format!("SELECT *, to_regclass('report') FROM totals; {SALE}")).await;
        conflict(&job, "COMMIT").await;
    }
    rows(&job, &format!("BEGIN; CREATE TEMP TABLE own (n bigint); {REFRESH}")).await;
    rows(&feed, SALE).await;
    rows(&feed, SUMMARY).await;
    rows(&job, "INSERT INTO own SELECT total FROM summary; COMMIT").await;
}

#[tokio::test]
async fn no_update_is_lost_through_a_view_whenever_the_setting_is_on() {
    let (_system, job, feed) = start().await;
    rows(&job, "CREATE MATERIALIZED VIEW derived AS SELECT total FROM summary").await;
    for settings in [["on", "on"], ["on", "off"], ["off", "on"]] {
        let [first, then] = settings.map(|it| format!("SET sources_as_of_start = {it}"));
        for (earlier, view) in [
            ("SELECT 1", "summary"),
            ("SELECT 1", "derived"),
            ("UPDATE sales SET amount = 1 WHERE id = 2", "summary"),
        ] {
            let refreshes = format!("{REFRESH}; REFRESH MATERIALIZED VIEW derived");
            rows(&job, &format!("{first}; BEGIN; {earlier}; {refreshes}; {then}")).await;
            rows(&feed, SALE).await;
            let update = format!("UPDATE sales SET amount = total FROM {view} WHERE id = 1");
            conflict(&job, &format!("{update}; COMMIT")).await;
        }
    }
}

#[tokio::test]
async fn a_refresh_leaves_the_other_reads_of_its_transaction_validated() {
    let (_system, job, feed) = start().await;
    let write = "UPDATE totals SET amount = 1 WHERE id = 1";
    let trial = "INSERT INTO sales SELECT generate_series(201, 205), 0";
    rows(&job, &format!("BEGIN; SAVEPOINT s; {trial}; {REFRESH}; ROLLBACK TO s")).await;
    rows(&feed, "SELECT * FROM totals; INSERT INTO sales VALUES (203, 0)").await;
    conflict(&job, &format!("{write}; COMMIT")).await;

    for read in ["SELECT * FROM sales WHERE id = 1 FOR UPDATE", "DELETE FROM sales WHERE id = 0"] {
        rows(&job, "BEGIN; SELECT * FROM totals").await;
        rows(&feed, "TRUNCATE sales; INSERT INTO sales SELECT id - 1, amount FROM totals").await;
        conflict(&job, &format!("{read}; {write}; {REFRESH}; COMMIT")).await;
    }
}

#[tokio::test]
async fn a_source_is_not_read_in_storage_that_a_backdated_commit_gave_it() {
    let (system, job, feed) = start().await;
    let schema = "CREATE TABLE status AS SELECT 0 AS n; CREATE USER ann;
        GRANT SELECT ON sales TO ann; GRANT ALL ON totals TO ann";
    rows(&feed, schema).await;
    let ann = connect(&url_for(&system, "ann")).await;
    rows(&job, &format!("{AS_OF_START}; BEGIN; {TOTAL}")).await;
    rows(&ann, "BEGIN; TRUNCATE totals; INSERT INTO totals SELECT * FROM sales").await;
    rows(&feed, "UPDATE status SET n = 1").await;
    rows(&job, "UPDATE status SET n = 2").await;
    rows(&ann, "COMMIT").await;
    conflict(&job, "SELECT count(*) FROM totals").await;
}

#[tokio::test]
async fn the_parent_of_a_foreign_key_stays_a_source() {
    let (_system, job, feed) = start().await;
    rows(&feed, "CREATE TABLE refunds (sale int REFERENCES sales)").await;
    for locking in [
        "INSERT INTO refunds SELECT generate_series(1, 10)",
        "CREATE TABLE returns (sale int REFERENCES sales)",
    ] {
        let start = rows(&job, &format!("{AS_OF_START}; BEGIN; {TOTAL}")).await;
        rows(&feed, SALE).await;
        assert_eq!(rows(&job, &format!("{locking}; {TOTAL}; COMMIT")).await, start, "{locking}");
    }
}

#[tokio::test]
async fn a_refresh_makes_no_cycle_with_a_writer_that_has_read_the_old_view() {
    let (_system, job, feed) = start().await;
    for write in [SALE, "TRUNCATE sales"] {
        rows(&job, &format!("BEGIN; {REFRESH}")).await;
        rows(&feed, &format!("{SUMMARY}; {write}")).await;
        assert!(conflict(&job, "COMMIT").await, "{write}");
    }
    // This writer leaves the sources alone, and so simply comes first.
    rows(&job, &format!("BEGIN; {REFRESH}")).await;
    rows(&feed, &format!("{SUMMARY}; INSERT INTO totals VALUES (2, 0)")).await;
    rows(&job, &format!("COMMIT; {AS_OF_START}; BEGIN; {REFRESH}")).await;
    rows(&feed, &format!("{SUMMARY}; INSERT INTO sales VALUES (1, 1)")).await;
    rows(&job, "COMMIT").await;
}

#[tokio::test]
async fn a_view_equals_its_query_as_of_the_time_of_its_rows() {
    let (system, job, feed) = start().await;
    let compare = async || {
        let time =
            "SELECT rows_as_of FROM understudy.materialized_views WHERE view_name = 'summary'";
        let then = format!("{TOTAL} FOR SYSTEM_TIME AS OF '{}'", rows(&job, time).await[0]);
        assert_eq!(rows(&job, SUMMARY).await, rows(&job, &then).await);
    };
    let moves = "UPDATE totals SET amount = 1 WHERE id = 1";
    rows(&job, "BEGIN; CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM sales").await;
    rows(&feed, moves).await;
    rows(&feed, SALE).await;
    rows(&job, &format!("{moves}; {REFRESH}; COMMIT")).await;
    compare().await;

    let till = system.connect().await;
    let selling = tokio::spawn(async move {
        loop {
            rows(&till, SALE).await;
        }
    });
    for _ in 0..10 {
        rows(&job, REFRESH).await;
        compare().await;
    }
    assert!(!selling.is_finished(), "a sale has failed");
    selling.abort();
}

#[tokio::test]
async fn a_view_that_is_made_anew_makes_no_cycle_either() {
    let (_system, job, feed) = start().await;
    for rebuild in [
        format!("DROP MATERIALIZED VIEW summary; CREATE MATERIALIZED VIEW summary AS {TOTAL}"),
        format!(
            "CREATE MATERIALIZED VIEW next AS {TOTAL};
             ALTER MATERIALIZED VIEW summary RENAME TO old;
             ALTER MATERIALIZED VIEW next RENAME TO summary"
        ),
    ] {
        rows(&job, &format!("BEGIN; {rebuild}")).await;
        rows(&feed, &format!("{SUMMARY}; {SALE}")).await;
        conflict(&job, "COMMIT").await;
    }
}

#[tokio::test]
async fn a_refresh_lacks_no_commit_whose_rows_its_transaction_overwrites() {
    let (_system, job, feed) = start().await;
    let mark = |amount| format!("UPDATE totals SET amount = {amount} WHERE id = 1");
    for (setting, overwrite) in [
        ("off", "DELETE FROM sales"),
        ("on", "DELETE FROM sales"),
        ("off", "TRUNCATE sales"),
        ("off", &mark(0)),
        ("off", "UPDATE totals SET amount = 0"),
    ] {
        rows(&job, &format!("SET sources_as_of_start = {setting}; BEGIN; {REFRESH}")).await;
        rows(&feed, &format!("{SALE}; {}", mark(1))).await;
        conflict(&job, &format!("{overwrite}; COMMIT")).await;
    }
    // Nobody else has changed these rows, although the job goes on to see a later sale.
    rows(&job, &format!("BEGIN; {REFRESH}")).await;
    rows(&feed, SALE).await;
    rows(&job, "DELETE FROM sales WHERE id > 90; INSERT INTO totals SELECT 2, count(*) FROM sales")
        .await;
    rows(&job, &format!("{}; COMMIT", mark(0))).await;
}

#[tokio::test]
async fn a_view_of_a_backdated_fill_is_not_dated_before_that_committed() {
    let (system, job, feed) = start().await;
    let setup = "CREATE USER ann; GRANT SELECT ON sales TO ann; GRANT ALL ON totals TO ann;
        CREATE MATERIALIZED VIEW fills AS SELECT count(*) FROM totals;
        CREATE MATERIALIZED VIEW mixed AS SELECT sum(sales.amount) FROM totals, sales";
    rows(&job, setup).await;
    let ann = connect(&url_for(&system, "ann")).await;
    rows(&ann, "BEGIN; INSERT INTO totals SELECT 2, sum(amount) FROM sales").await;
    rows(&job, "BEGIN; SELECT count(*) FROM summary").await;
    rows(&feed, SALE).await;
    rows(&ann, "COMMIT").await;
    rows(&job, &format!("{AS_OF_START}; REFRESH MATERIALIZED VIEW fills")).await;
    rows(&job, "REFRESH MATERIALIZED VIEW mixed; COMMIT").await;
    let dated = |view| format!("FROM understudy.materialized_views WHERE view_name = '{view}'");
    let time = rows(&job, &format!("SELECT rows_as_of {}", dated("fills"))).await.remove(0);
    let then = format!("SELECT count(*) FROM totals FOR SYSTEM_TIME AS OF '{time}'");
    assert_eq!(rows(&job, &format!("SELECT count, ({then}) FROM fills")).await, ["2 2"]);
    // No time has the fill without the sale.
    assert_eq!(rows(&job, &format!("SELECT rows_as_of IS NULL {}", dated("mixed"))).await, ["t"]);
}

#[tokio::test]
async fn a_plain_view_that_is_pointed_at_a_new_copy_makes_no_cycle() {
    let (_system, job, feed) = start().await;
    rows(&job, "CREATE VIEW shown AS SELECT * FROM summary").await;
    for pointing in ["CREATE OR REPLACE VIEW shown", "DROP VIEW shown; CREATE VIEW shown"] {
        rows(&job, &format!("BEGIN; CREATE MATERIALIZED VIEW next (total) AS {TOTAL}")).await;
        rows(&job, &format!("{pointing} AS SELECT * FROM next")).await;
        rows(&feed, &format!("SELECT * FROM shown; {SALE}")).await;
        conflict(&job, "COMMIT").await;
    }
    // A writer that has not used the view may come after the job.
    rows(&job, &format!("BEGIN; CREATE MATERIALIZED VIEW next (total) AS {TOTAL}")).await;
    rows(&job, "CREATE OR REPLACE VIEW shown AS SELECT * FROM next").await;
    rows(&feed, SALE).await;
    rows(&job, "COMMIT").await;
}

#[tokio::test]
async fn nor_does_a_function_a_policy_or_a_name() {
    let (_system, job, feed) = start().await;
    let function = |name| format!("CREATE OR REPLACE FUNCTION {name}() RETURNS numeric");
    let [text, bound] = [function("text_total") + " LANGUAGE sql AS", function("bound_total")];
    let setup = format!(
        "{text} 'SELECT total FROM summary'; {bound} RETURN (SELECT total FROM summary);
        CREATE TABLE plain AS TABLE summary; CREATE SCHEMA first; CREATE ROLE till;
        GRANT SELECT ON plain TO till; ALTER TABLE plain ENABLE ROW LEVEL SECURITY"
    );
    rows(&job, &setup).await;
    rows(&feed, "SET search_path = first, public").await;
    for (pointing, read) in [
        (&*format!("{text} 'SELECT total FROM next'"), "SELECT text_total()"),
        (&format!("{bound} RETURN (SELECT total FROM next)"), "SELECT bound_total()"),
        ("ALTER TABLE plain RENAME TO old; ALTER TABLE next RENAME TO plain", "TABLE plain"),
        ("CREATE VIEW first.summary AS TABLE next", "TABLE summary"),
        (
            "CREATE POLICY few ON plain USING (total IN (TABLE next))",
            "SET ROLE till; TABLE plain; RESET ROLE",
        ),
    ] {
        rows(&job, &format!("BEGIN; CREATE MATERIALIZED VIEW next (total) AS {TOTAL}")).await;
        rows(&job, pointing).await;
        rows(&feed, &format!("{read}; {SALE}")).await;
        assert_eq!(refusal(&job, "COMMIT").await.0, "40001", "{pointing}");
    }
}

#[tokio::test]
async fn a_change_to_a_sources_definition_does_not_undo_its_reload() {
    let system = System::start(&["--workers", "2"]);
    let (job, loader) = (system.connect().await, system.connect().await);
    rows(&job, "SET sources_as_of_start = on").await;
    let tables = "DROP TABLE IF EXISTS s, y; CREATE TABLE s AS SELECT 1 AS k;
        CREATE INDEX i ON s (k); CREATE TABLE y (k int PRIMARY KEY, n int)";
    for (before, after) in [
        ("", ""),
        ("SELECT count(*) FROM pg_namespace", ""),
        // The newer row moves the snapshot.
        ("", "SELECT n FROM y WHERE k = 1 FOR UPDATE"),
    ] {
        rows(&loader, tables).await;
        rows(&job, &format!("BEGIN; ALTER INDEX i RENAME TO j; {before}; TABLE s")).await;
        rows(&loader, "TRUNCATE s; INSERT INTO s VALUES (7); INSERT INTO y VALUES (1, 1)").await;
        let (state, _) = refusal(&job, &format!("{after}; COMMIT")).await;
        assert_eq!(state, "40001", "{before}, {after}");
        rows(&job, "ROLLBACK").await;
        assert_eq!(rows(&loader, "TABLE s").await, ["7"]);
    }
}

#[tokio::test]
async fn a_view_that_is_read_after_the_writes_is_validated_too() {
    let (_system, job, feed) = start().await;
    rows(&job, "CREATE TABLE spent AS SELECT 1 AS id").await;
    for (change, changed) in [
        ("UPDATE totals SET amount = amount + 1 WHERE id = 1", "totals"),
        ("INSERT INTO totals SELECT max(id) + 1, 0 FROM totals", "totals"),
        ("UPDATE sales SET amount = 0 WHERE id = 2", "sales"),
        ("SET LOCAL sources_as_of_start = on; DELETE FROM sales WHERE id = 3", "sales"),
        ("TRUNCATE totals", "totals"),
        ("DROP TABLE spent", "spent"),
    ] {
        // Each reads what the other overwrites, and the job may commit because of what it sees.
        let script = format!("BEGIN; {change}; {REFRESH}; {SUMMARY}");
        rows(&job, &script).await;
        rows(&feed, &format!("SELECT count(*) FROM {changed}; {SALE}")).await;
        conflict(&job, "COMMIT").await;
        rows(&job, &format!("{script}; COMMIT")).await;
    }

    // None of these changes rows that others can see, but for those of views.
    let remake = "DROP MATERIALIZED VIEW summary;
        CREATE MATERIALIZED VIEW summary AS SELECT sum(amount) AS total FROM sales";
    rows(&job, "CREATE TEMP TABLE scratch (n int)").await;
    for change in [remake, "TRUNCATE scratch; INSERT INTO scratch VALUES (1)", "CREATE SCHEMA s"] {
        rows(&job, &format!("BEGIN; {change}; {REFRESH}; {SUMMARY}")).await;
        rows(&feed, SALE).await;
        rows(&job, "COMMIT").await;
    }
}

#[tokio::test]
async fn a_job_that_writes_and_then_looks_at_its_view_commits_beside_a_feed_and_readers() {
    let (_system, job, feed) = start().await;
    for (nth, change) in (101..).zip([
        "INSERT INTO totals VALUES (2, 0)",
        "UPDATE totals SET amount = 1 WHERE id = 1",
        "TRUNCATE totals",
        "CREATE TABLE staged AS SELECT 1 AS id",
        "INSERT INTO sales VALUES (0, 1)",
    ]) {
        rows(&job, &format!("BEGIN; {change}; {REFRESH}; {SUMMARY}")).await;
        rows(&feed, &format!("INSERT INTO sales VALUES ({nth}, 1)")).await;
        rows(&feed, &format!("{SUMMARY}; TABLE totals; {TOTAL}")).await;
        rows(&job, "COMMIT").await;
    }
}

#[tokio::test]
async fn a_writer_that_has_missed_the_writes_before_a_refresh_is_not_backdated() {
    let (_system, job, feed) = start().await;
    // One who may not lock what it reads is backdated if that has changed.
    let grants = "GRANT SELECT ON totals TO till; GRANT ALL ON sales TO till";
    rows(&feed, &format!("CREATE USER till; {grants}; SET ROLE till")).await;
    rows(&job, &format!("BEGIN; UPDATE totals SET amount = 1; {REFRESH}; {SUMMARY}")).await;
    rows(&feed, &format!("BEGIN; TABLE totals; {SALE}")).await;
    rows(&job, "COMMIT").await;
    conflict(&feed, "COMMIT").await;
}

#[tokio::test]
async fn a_source_that_is_locked_before_a_refresh_is_not_read_as_of_the_start() {
    let (_system, job, feed) = start().await;
    let lock = "SELECT * FROM sales WHERE id = 2 FOR UPDATE";
    rows(&job, &format!("{AS_OF_START}; BEGIN; {lock}; {REFRESH}; {SUMMARY}")).await;
    rows(&feed, SALE).await;
    rows(&feed, SUMMARY).await;
    conflict(&job, "COMMIT").await;
}

#[tokio::test]
async fn the_definitions_behind_a_view_that_is_acted_on_are_validated() {
    let (_system, job, feed) = start().await;
    let rate = |n| format!("CREATE OR REPLACE FUNCTION rate() RETURNS int RETURN {n}");
    rows(&job, &format!("{}; CREATE MATERIALIZED VIEW rates AS SELECT rate()", rate(1))).await;
    rows(&job, "BEGIN; REFRESH MATERIALIZED VIEW rates").await;
    rows(&feed, &format!("SELECT * FROM totals; {}", rate(2))).await;
    conflict(&job, "TABLE rates; UPDATE totals SET amount = 1 WHERE id = 1; COMMIT").await;
}
