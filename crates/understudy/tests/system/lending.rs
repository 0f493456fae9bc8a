//! What a client can learn of a row that it borrowed from a commit which then fails: nothing.

use std::time::Duration;

use tokio_postgres::Client;

use crate::support::{System, refusal, rows};

/// Runs `borrow` while a commit that changes row 1 is held up by a range lock on row 2, and times
/// out.
async fn beside_a_failing_commit(system: &System, borrow: impl Future<Output = ()>) {
    let (obstacle, lender) = (system.connect().await, system.connect().await);
    rows(&obstacle, "BEGIN; SELECT * FROM t WHERE v = -1 FOR SHARE").await;
    rows(&lender, "BEGIN; SET LOCAL lock_timeout = '2s'; UPDATE t SET f = '-0' WHERE k = 1").await;
    rows(&lender, "UPDATE t SET v = -1 WHERE k = 2").await;
    let borrowing = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        borrow.await;
    };
    let ((state, _), ()) = tokio::join!(refusal(&lender, "COMMIT"), borrowing);
    assert_eq!(state, "55P03");
    rows(&obstacle, "ROLLBACK").await;
}

async fn start() -> (System, Client) {
    let system = System::start(&["--workers", "4"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY, v int, f float8, s text)").await;
    rows(&client, "INSERT INTO t VALUES (1, 0, 0, ''), (2, 0, 0, '')").await;
    let places =
        "SELECT * FROM understudy.locate('t', 1) UNION SELECT * FROM understudy.locate('t', 2)";
    assert_eq!(rows(&client, places).await.len(), 2, "the rows must be on different slices");
    (system, client)
}

#[tokio::test]
async fn an_aborted_value_that_equals_the_committed_one_is_not_kept() {
    let (system, client) = start().await;
    let update = "BEGIN; UPDATE t SET v = 5 WHERE k = 1";
    beside_a_failing_commit(&system, async { drop(rows(&client, update).await) }).await;
    _ = client.batch_execute("COMMIT").await;
    assert_eq!(rows(&client, "SELECT f FROM t WHERE k = 1").await, ["0"]);
}

#[tokio::test]
async fn a_function_with_effects_sees_no_borrowed_row() {
    let (system, client) = start().await;
    let update =
        "BEGIN; UPDATE t SET s = set_config('application_name', f::text, false) WHERE k = 1";
    beside_a_failing_commit(&system, async { drop(rows(&client, update).await) }).await;
    assert_eq!(rows(&client, "SHOW application_name").await, ["0"]);
}
