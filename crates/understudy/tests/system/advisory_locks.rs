//! Advisory locks between the sessions of two gateways.

use nix::sys::signal::Signal;
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, NoTls};

use crate::support::{System, connect, refusal, rows, until};

const WAITERS: &str = "SELECT count(*) FROM understudy.advisory_locks WHERE NOT is_granted";

/// With a session of each gateway.
async fn start() -> (System, Client, Client) {
    let system = System::start(&["--workers", "2", "--gateways", "2"]);
    let (one, other) = (system.connect().await, at_second_gateway(&system).await);
    (system, one, other)
}

async fn at_second_gateway(system: &System) -> Client {
    connect(&format!("postgresql://understudy@127.0.0.1:{}/understudy", system.port + 1)).await
}

#[tokio::test]
async fn a_lock_keeps_others_out_until_its_holder_lets_go_or_ends() {
    let (_system, one, other) = start().await;
    rows(&one, "SELECT pg_advisory_lock(1), pg_advisory_lock(1), pg_advisory_lock_shared(2)").await;
    rows(&one, "BEGIN; SELECT pg_advisory_xact_lock(3, 4)").await;
    let tries = "SELECT pg_try_advisory_xact_lock(1), pg_try_advisory_xact_lock(2),
        pg_try_advisory_xact_lock_shared(2), pg_try_advisory_xact_lock(3, 4)";
    assert_eq!(rows(&other, tries).await, ["f f t f"]);
    assert_eq!(refusal(&one, "SELECT pg_advisory_unlock(1); SELECT 1 / 0").await.0, "22012");
    until(&other, tries, &["f f t t"]).await;
    rows(&one, "ROLLBACK; SELECT pg_advisory_unlock(1)").await;
    assert_eq!(rows(&other, tries).await, ["t f t t"]);
    drop(one);
    until(&other, tries, &["t t t t"]).await;
    assert_eq!(rows(&other, "SELECT count(*) FROM understudy.advisory_locks").await, ["0"]);
}

#[tokio::test]
async fn only_one_session_at_a_time_is_within_a_lock() {
    let (system, one, other) = start().await;
    rows(&one, "CREATE TABLE inside (id int PRIMARY KEY)").await;
    let sessions = [one, other, system.connect().await, at_second_gateway(&system).await];
    let turns = "DO $$ BEGIN FOR turn IN 1..10 LOOP
        PERFORM pg_advisory_lock(7); COMMIT;
        INSERT INTO inside VALUES (1); COMMIT; DELETE FROM inside WHERE id = 1; COMMIT;
        PERFORM pg_advisory_unlock(7);
    END LOOP; END $$";
    futures::future::join_all(sessions.iter().map(|session| rows(session, turns))).await;
}

#[tokio::test]
async fn a_wait_ends_by_a_timeout_a_cancel_or_a_deadlock() {
    let (system, one, other) = start().await;
    let watcher = system.connect().await;
    rows(&one, "SELECT pg_advisory_lock(1)").await;
    rows(&other, "SELECT pg_advisory_lock(2)").await;
    let impatient = "SET LOCAL lock_timeout = '50ms'; SELECT pg_advisory_lock(2)";
    assert_eq!(refusal(&one, impatient).await.0, "55P03");

    let cancel = async {
        until(&watcher, WAITERS, &["1"]).await;
        one.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    let ((state, _), ()) = tokio::join!(refusal(&one, "SELECT pg_advisory_lock(2)"), cancel);
    assert_eq!(state, "57014");
    until(&watcher, WAITERS, &["0"]).await;

    let take = async |session: &Client, key: i32| {
        let outcome = session.batch_execute(&format!("SELECT pg_advisory_lock({key})")).await;
        rows(session, "SELECT pg_advisory_unlock_all()").await;
        outcome.err().map(|error| error.code().cloned())
    };
    let (first, second) = tokio::join!(take(&one, 2), take(&other, 1));
    let failures = Vec::from_iter(first.into_iter().chain(second));
    assert_eq!(failures, [Some(SqlState::T_R_DEADLOCK_DETECTED)]);
}

#[tokio::test]
async fn a_session_that_releases_a_lock_which_it_has_lost_cannot_commit() {
    let (system, one, _) = start().await;
    rows(&one, "CREATE TABLE done (id int PRIMARY KEY)").await;
    let mut sessions = Vec::new();
    for (key, release) in [(1, "pg_advisory_unlock(1)"), (2, "pg_advisory_unlock_all()")] {
        let session = at_second_gateway(&system).await;
        rows(&session, &format!("SELECT pg_advisory_lock({key})")).await;
        sessions.push((session, format!("INSERT INTO done VALUES ({key}); SELECT {release}")));
    }
    system.signal("gateway-1", Signal::SIGSTOP);
    rows(&one, "SELECT pg_advisory_lock(1), pg_advisory_lock(2)").await;
    system.signal("gateway-1", Signal::SIGCONT);
    for (session, job) in sessions {
        // Until it has found the council and the workers again, it may be refused for that.
        while session.batch_execute("SELECT * FROM done").await.is_err() {}
        assert_eq!(refusal(&session, &job).await.0, "55P03", "{job}");
        assert_eq!(rows(&one, "SELECT count(*) FROM done").await, ["0"]);
        rows(&session, "BEGIN; SELECT pg_advisory_lock(3); SELECT pg_advisory_unlock(3)").await;
        rows(&session, "INSERT INTO done VALUES (9); COMMIT; DELETE FROM done").await;
    }
}

#[tokio::test]
async fn the_lock_of_a_silent_gateway_passes_on_and_its_session_cannot_commit() {
    let (system, one, other) = start().await;
    rows(&one, "CREATE TABLE done (id int PRIMARY KEY)").await;
    rows(&other, "SELECT pg_advisory_lock(1)").await;
    system.signal("gateway-1", Signal::SIGSTOP);
    rows(&one, "SELECT pg_advisory_lock(1)").await;
    system.signal("gateway-1", Signal::SIGCONT);
    // Until it has found the council again, it may be refused for that.
    let mut state = String::new();
    while state != "55P03" {
        state = refusal(&other, "INSERT INTO done VALUES (1)").await.0;
    }
    assert_eq!(rows(&one, "SELECT count(*) FROM done").await, ["0"]);

    rows(&other, "SELECT pg_advisory_lock(2)").await;
    assert_eq!(rows(&one, "SELECT pg_try_advisory_lock(2)").await, ["f"]);
    system.kill("gateway-1");
    until(&one, "SELECT pg_try_advisory_lock(2)", &["t"]).await;
}
