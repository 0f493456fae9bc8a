//! A query that is under way gives no number of a sequence that is given again.

use crate::support::{System, refusal, rows, until};

#[tokio::test]
async fn a_query_fails_if_its_sequence_is_restarted_while_it_draws() {
    let system = System::start(&["--workers=2"]);
    let (drawer, setter) = (system.connect().await, system.connect().await);
    rows(&setter, "CREATE SEQUENCE gate MINVALUE -1000000000 START 1").await;
    rows(&drawer, "BEGIN; SELECT 1").await;
    // It runs until the sequence gives a negative number.
    let query = "SELECT 1 FROM generate_series(1, 1000000000000) WHERE nextval('gate') < 0 LIMIT 1";
    let restarting = async {
        until(&setter, "SELECT last_value > 100 FROM gate", &["t"]).await;
        rows(&setter, "ALTER SEQUENCE gate RESTART WITH -1000000000").await
    };
    assert_eq!(tokio::join!(refusal(&drawer, query), restarting).0.0, "40001");
}

#[tokio::test]
async fn a_cursor_or_a_portal_gives_no_number_that_it_drew_ahead_of_a_reset() {
    let system = System::start(&["--workers=2"]);
    let (mut reader, setter) = (system.connect().await, system.connect().await);
    let query = "SELECT nextval('s') FROM generate_series(1, 20)";
    let state = |error: tokio_postgres::Error| error.code().unwrap().code().to_owned();
    for (theirs, ours, expected) in [
        ("SELECT setval('s', 10)", "", Some("40001")),
        ("ALTER SEQUENCE s RESTART 11", "", Some("40001")),
        ("", "SELECT setval('s', 10)", Some("40001")),
        ("SELECT setval('s', 100)", "SELECT setval('s', 200)", None),
    ] {
        for is_cursor in [true, false] {
            rows(&setter, "DROP SEQUENCE IF EXISTS s; CREATE SEQUENCE s").await;
            let block = reader.transaction().await.unwrap();
            let reset = async { (rows(&setter, theirs).await, rows(block.client(), ours).await) };
            let refused = if is_cursor {
                rows(block.client(), &format!("DECLARE c CURSOR FOR {query}; FETCH 10 c")).await;
                reset.await;
                block.batch_execute("FETCH ALL c").await.err()
            } else {
                let portal = block.bind(query, &[]).await.unwrap();
                block.query_portal(&portal, 10).await.unwrap();
                reset.await;
                block.query_portal(&portal, 0).await.err()
            };
            assert_eq!(refused.map(state).as_deref(), expected, "{theirs}, {ours}, {is_cursor}");
            block.rollback().await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_cursor_heeds_every_reset_until_its_transaction_has_committed() {
    let system = System::start(&["--workers=2"]);
    let (reader, setter) = (system.connect().await, system.connect().await);
    let (back, restart) = ("SELECT setval('s', 3)", "ALTER SEQUENCE s RESTART 4");
    let drawing = "SELECT nextval('s') FROM generate_series(1, 6)";
    let plain = &*format!("DECLARE c CURSOR FOR {drawing}; FETCH 3 c");
    let held = &*plain.replace("FOR", "WITH HOLD FOR");
    let private = &*format!("ALTER SEQUENCE s RESTART; {plain}");
    let drop = "SAVEPOINT a; DROP SEQUENCE s; SAVEPOINT b; ROLLBACK TO b; ROLLBACK TO a";
    for (declared, theirs, ours, fails) in [
        (held, back, "", true),
        (held, back, "COMMIT", true),
        (held, "", &*format!("{restart}; COMMIT"), true),
        (held, "", &format!("COMMIT; {back}; {restart}"), false),
        (plain, "", restart, true),
        (plain, "", &format!("{restart}; {drop}"), true),
        (plain, "", &format!("SAVEPOINT a; {restart}; {restart}; ROLLBACK TO a"), false),
        (plain, "", &format!("{restart}; SAVEPOINT a; {restart}; ROLLBACK TO a"), true),
        (&format!("DECLARE c CURSOR FOR {drawing}"), "", restart, true),
        (plain, &format!("{back}; SELECT setval('s', 100)"), "", true),
        (plain, &format!("{restart}; {drawing}"), "", true),
        (private, "", back, true),
        (private, "", "SELECT setval('s', 100)", false),
    ] {
        rows(&setter, "DROP SEQUENCE IF EXISTS s; CREATE SEQUENCE s").await;
        rows(&reader, &format!("BEGIN; {declared}")).await;
        rows(&setter, theirs).await;
        rows(&reader, ours).await;
        let case = format!("{declared}, {theirs}, {ours}");
        match fails {
            true => assert_eq!(refusal(&reader, "FETCH 3 c").await.0, "40001", "{case}"),
            false => assert_eq!(rows(&reader, "FETCH 3 c").await, ["4", "5", "6"], "{case}"),
        }
        rows(&reader, "ROLLBACK; CLOSE ALL").await;
    }
}
