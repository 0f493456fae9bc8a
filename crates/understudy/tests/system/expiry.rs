//! Deleting a table's oldest rows, which fill whole segments.

use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::constraints::on_two_gateways;
use crate::support::{System, eventually, refusal, rows, until};

const LOAD: &str = "CREATE TABLE sale (id int PRIMARY KEY, day int, note text) ORDER BY (day)";

#[tokio::test]
async fn old_days_are_deleted_whatever_the_undo_budget() {
    let system = System::start(&["--workers", "2", "--set", "undo_budget=1MiB"]);
    let (client, reader) = (system.connect().await, system.connect().await);
    rows(&client, LOAD).await;
    // The rows are so wide that each of these statements fills segments of its own.
    let note = "repeat('-', 3000) || md5(n::text) || md5((-n)::text) || md5((n / 2)::text)";
    for day in 0..3 {
        let select = format!("SELECT n + {day} * 20000, {day}, {note}");
        rows(&client, &format!("INSERT INTO sale {select} FROM generate_series(1, 20000) n")).await;
    }
    let by_day = "SELECT day, count(*) FROM sale GROUP BY day ORDER BY day";
    rows(&client, "INSERT INTO sale VALUES (0, 1, 'late'); DELETE FROM sale WHERE id = 7").await;
    let before = ["0 19999", "1 20001", "2 20000"];
    assert_eq!(refusal(&client, "UPDATE sale SET day = 5 WHERE day < 2").await.0, "53400");

    rows(&client, "BEGIN; UPDATE sale SET day = 2 WHERE id = 8; SAVEPOINT moved").await;
    assert_eq!(client.execute("DELETE FROM sale WHERE day < 2", &[]).await.unwrap(), 39_999);
    assert_eq!(rows(&client, by_day).await, ["2 20001"]);
    rows(&client, "ROLLBACK TO moved").await;
    let inexact = "DELETE FROM sale WHERE day < 2 AND id % 1000 = 1";
    assert_eq!(client.execute(inexact, &[]).await.unwrap(), 40);
    rows(&client, "ROLLBACK").await;

    assert_eq!(rows(&reader, &format!("BEGIN READ ONLY; {by_day}")).await, before);
    assert_eq!(client.execute("DELETE FROM sale WHERE day < $1", &[&2]).await.unwrap(), 40_000);
    rows(&client, "INSERT INTO sale VALUES (9, 3, 'its key is free again')").await;
    assert_eq!(rows(&client, by_day).await, ["2 20000", "3 1"]);
    system.check();
    assert_eq!(rows(&reader, by_day).await, before);
}

#[tokio::test]
async fn a_gateway_that_saw_the_table_empty_deletes_its_segments_whole() {
    let system = System::start(&["--workers", "2", "--gateways", "2", "--set", "undo_budget=1MiB"]);
    let [loader, other] = on_two_gateways(&system).await;
    rows(&loader, LOAD).await;
    assert_eq!(rows(&other, "SELECT count(*) FROM sale").await, ["0"]);
    rows(&loader, &format!("INSERT INTO sale {}", wide_rows(40_000))).await;
    assert_eq!(other.execute("DELETE FROM sale WHERE day < 2", &[]).await.unwrap(), 40_000);
}

/// They take about 50 bytes each on disk, and are so wide that they go straight into segments.
fn wide_rows(count: u32) -> String {
    let note = "repeat('-', 3000) || md5(n::text) || md5((-n)::text) || md5((n + 0.5)::text)";
    format!("SELECT n, 0, {note} FROM generate_series(1, {count}) n")
}

#[tokio::test]
async fn an_idle_reader_is_given_up_for_rows_that_were_both_loaded_and_removed_since() {
    let reload_beside_a_reader = async |removal| {
        let settings = ["--workers=2", "--set=undo_budget=1MiB", "--set=history_retention=0"];
        let system = System::start(&settings);
        let (client, reader) = (system.connect().await, system.connect().await);
        rows(&client, &format!("{LOAD}; INSERT INTO sale VALUES (0, 0, 'first')")).await;
        rows(&reader, "BEGIN; SELECT count(*) FROM sale").await;
        for _ in 0..8 {
            rows(&client, &format!("INSERT INTO sale {}", wide_rows(8_000))).await;
            rows(&client, removal).await;
        }
        let is_small = "SELECT max(stored_bytes) < 2 << 20 FROM understudy.workers";
        until(&client, is_small, &["t"]).await;
        assert_eq!(refusal(&reader, "SELECT note FROM sale WHERE id = 0").await.0, "72000");
    };
    tokio::join!(
        reload_beside_a_reader("DELETE FROM sale"),
        reload_beside_a_reader("TRUNCATE sale")
    );
}

#[tokio::test]
async fn a_reader_that_began_after_a_load_is_not_given_up_with_an_older_one() {
    let remove_beside_two_readers = async |removal| {
        let system = System::start(&["--workers=2", "--set=undo_budget=1MiB"]);
        let (job, older) = (system.connect().await, system.connect().await);
        let younger = system.connect().await;
        rows(&job, "CREATE TABLE other AS SELECT 1 AS n").await;
        rows(&older, "BEGIN; SELECT * FROM other").await;
        rows(&job, &format!("{LOAD}; UPDATE other SET n = 2")).await;
        rows(&job, &format!("INSERT INTO sale {}", wide_rows(30_000))).await;
        rows(&younger, "BEGIN; SELECT count(*) FROM sale").await;
        rows(&job, removal).await;
        let given_up = async {
            loop {
                match older.simple_query("SELECT n, random() FROM other").await {
                    Ok(_) => sleep(Duration::from_millis(100)).await,
                    Err(error) => break error,
                }
            }
        };
        let error = timeout(Duration::from_secs(120), given_up).await.unwrap();
        assert_eq!(error.code().unwrap().code(), "72000");
        // Long enough for the horizon to take another step.
        sleep(Duration::from_secs(2)).await;
        assert_eq!(rows(&younger, "SELECT sum(id) FROM sale").await, ["450015000"]);
    };
    tokio::join!(
        remove_beside_two_readers("DELETE FROM sale WHERE day < 1"),
        remove_beside_two_readers("TRUNCATE sale")
    );
}

#[tokio::test]
async fn a_writer_that_needs_no_old_rows_outlives_its_snapshot() {
    let system = System::start(&["--workers=2", "--set=undo_budget=1MiB"]);
    let (job, reader) = (system.connect().await, system.connect().await);
    let (writer, outdated) = (system.connect().await, system.connect().await);
    let tables = "CREATE TABLE stock AS SELECT 0 AS n";
    rows(&job, &format!("{LOAD}; {tables}")).await;
    rows(&writer, "BEGIN; UPDATE stock SET n = 2").await;
    rows(&outdated, "BEGIN; CREATE VIEW v AS SELECT 1").await;
    rows(&job, "CREATE VIEW v AS SELECT 2; COMMIT; DROP VIEW v").await;
    rows(&reader, "BEGIN; TABLE sale").await;
    for _ in 0..8 {
        rows(&job, &format!("INSERT INTO sale {}", wide_rows(8_000))).await;
        rows(&job, "TRUNCATE sale").await;
    }
    let given_up = async {
        loop {
            match reader.simple_query("SELECT * FROM sale WHERE id = 1").await {
                Ok(_) => sleep(Duration::from_millis(200)).await,
                Err(error) => break error,
            }
        }
    };
    let error = timeout(Duration::from_secs(120), given_up).await.unwrap();
    assert_eq!(error.code().unwrap().code(), "72000");
    rows(&writer, "COMMIT").await;
    assert_eq!(rows(&job, "TABLE stock").await, ["2"]);
    assert_eq!(refusal(&outdated, "COMMIT").await.0, "40001");
}

#[tokio::test]
async fn a_batch_within_the_budget_is_not_rolled_back_for_anothers_purge() {
    let system = System::start(&["--workers=2", "--set=undo_budget=2MiB"]);
    let (batch, job) = (system.connect().await, system.connect().await);
    rows(&job, &format!("{LOAD}; {}", LOAD.replace("sale", "stage"))).await;
    rows(&job, &format!("INSERT INTO sale {}", wide_rows(40_000))).await;
    rows(&batch, "BEGIN").await;
    let has_most = "SELECT max(undo_bytes) > 0.7 * (2 << 20) FROM understudy.journals";
    for first in (0..40_000).step_by(2_000) {
        let range = format!("id > {first} AND id <= {}", first + 2_000);
        rows(&batch, &format!("UPDATE sale SET day = 1 WHERE {range}")).await;
        if rows(&job, has_most).await == ["t"] {
            break;
        }
    }
    assert_eq!(rows(&job, has_most).await, ["t"]);
    rows(&job, &format!("INSERT INTO stage {}", wide_rows(12_000))).await;
    rows(&job, "DELETE FROM stage").await;
    eventually("the budget is exceeded", || system.total("undo_bytes") > 2 * (2 << 20));
    // Long enough for the workers to look at their budgets.
    sleep(Duration::from_secs(1)).await;
    rows(&batch, "COMMIT").await;
    assert_eq!(rows(&job, "SELECT day FROM sale WHERE id = 1").await, ["1"]);
}
