//! A query of the catalog conflicts with the DDL that changes its answer, and with no other.

use std::time::Duration;

use futures::future::join_all;
use nix::sys::signal::Signal;
use tokio::time::timeout;
use tokio_postgres::Client;

use crate::support::{System, connect, rows};

/// How tools look for the table `mine`.
const LOOKS: [&str; 8] = [
    "SELECT 1 FROM pg_class WHERE relname = 'mine'",
    "SELECT to_regclass('mine')",
    "SELECT EXISTS (SELECT FROM pg_tables WHERE schemaname = 'public' AND tablename = 'mine')",
    "SELECT count(*) FROM information_schema.tables WHERE table_name LIKE 'min%'",
    "SELECT column_name, data_type FROM information_schema.columns WHERE table_name = 'mine'
        ORDER BY ordinal_position",
    "SELECT relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE relname = 'mine' AND relkind = ANY (ARRAY['r', 'p']) AND pg_table_is_visible(c.oid)",
    "SELECT attname, format_type(atttypid, atttypmod), (SELECT pg_get_expr(adbin, adrelid)
            FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum)
        FROM pg_attribute WHERE attrelid = to_regclass('mine')",
    "WITH c AS (SELECT oid, relname FROM pg_class WHERE relname = 'mine')
        SELECT array_agg(a.relname) FROM c a JOIN c b USING (oid)",
];

const TABLES: &str = "DROP TABLE IF EXISTS source, mine, theirs, fresh;
    CREATE TABLE source (k int PRIMARY KEY, v int); INSERT INTO source VALUES (1, 0)";

/// The SQLSTATE of the statements, or "ok".
async fn outcome(client: &Client, sql: &str) -> String {
    match client.batch_execute(sql).await {
        Ok(()) => "ok".to_owned(),
        Err(error) => error.code().expect(sql).code().to_owned(),
    }
}

/// Sessions on two gateways in turn.
async fn start<const N: usize>() -> (System, [Client; N]) {
    let system = System::start(&["--workers", "2", "--gateways", "2"]);
    let status = system.status();
    let clients = join_all((0..N).map(|nth| connect(status["sql"][nth % 2].as_str().unwrap())));
    let clients = clients.await.try_into().unwrap();
    (system, clients)
}

#[tokio::test]
async fn a_tool_is_failed_only_by_ddl_that_changes_what_it_was_told() {
    let (_system, [tool, other]) = start().await;
    // The others' listing and write keep the tool from being ordered before them.
    let others = |name| {
        format!(
            "SELECT count(*) FROM pg_class; CREATE TABLE {name} (k int);
            UPDATE source SET v = 1 WHERE k = 1"
        )
    };
    // These are decided at once, after a move of the snapshot, and at an early stamp.
    let changes = [
        "CREATE TABLE fresh (k int)",
        "UPDATE source SET v = 2 WHERE k = 1",
        "SELECT v FROM source WHERE k = 3; INSERT INTO source VALUES (2, 0)",
    ];
    for (look, change) in LOOKS.into_iter().zip(changes.into_iter().cycle()) {
        for (name, expected) in [("theirs", "ok"), ("mine", "40001")] {
            rows(&other, TABLES).await;
            rows(&tool, "BEGIN").await;
            tool.query(look, &[]).await.unwrap();
            rows(&other, &others(name)).await;
            let told = outcome(&tool, &format!("{change}; COMMIT")).await;
            assert_eq!(told, expected, "{look}; {change}, beside {name}");
            rows(&tool, "ROLLBACK").await;
        }
    }
}

#[tokio::test]
async fn an_answer_that_differs_only_in_its_order_or_its_nulls_has_changed() {
    let (_system, [tool, other]) = start().await;
    let names = "SELECT relname FROM pg_class WHERE relname IN ('source', 'theirs')
        ORDER BY relnatts, relname";
    let width = "(SELECT relnatts FROM pg_class WHERE relname = 'source')";
    for look in [
        format!("({names})"),
        format!("SELECT * FROM ({names}) s"),
        "SELECT unnest(array_agg(relname ORDER BY relnatts, relname)) FROM pg_class
            WHERE relname IN ('source', 'theirs')"
            .to_owned(),
        format!("SELECT n = {width} FROM (VALUES (2), (3)) list (n)"),
        format!("SELECT n = {width} FROM generate_series(1, 1600) n"),
        format!("VALUES ({width} = 2), ({width} = 3)"),
        format!("SELECT {width} = 2 UNION ALL SELECT {width} = 3"),
        format!(
            "WITH RECURSIVE r (n, round) AS (SELECT {width}::int, 1
                UNION ALL SELECT 5 - n, round + 1 FROM r WHERE round < 2) SELECT n FROM r"
        ),
        "SELECT first_value(relname) OVER (ORDER BY relnatts, relname ROWS CURRENT ROW)
            FROM pg_class WHERE relname IN ('source', 'theirs')"
            .to_owned(),
        "SELECT CASE relnatts WHEN 2 THEN '{}'::int[] END FROM pg_class WHERE relname = 'source'"
            .to_owned(),
        "SELECT FROM pg_class WHERE relname = 'source' AND relnatts = 2".to_owned(),
    ] {
        rows(&other, &format!("{TABLES}; CREATE TABLE theirs (k int, v int)")).await;
        rows(&tool, &format!("BEGIN; {look}")).await;
        rows(&other, "SELECT count(*) FROM theirs; ALTER TABLE source ADD more int").await;
        assert_eq!(
            outcome(&tool, "INSERT INTO theirs VALUES (1); COMMIT").await,
            "40001",
            "{look}"
        );
        rows(&tool, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn tools_commit_although_ddl_overtakes_every_check_of_their_listings() {
    let (_system, [tool, other, rival]) = start().await;
    rows(&other, TABLES).await;
    let look = |name| {
        format!(
            "BEGIN; SELECT to_regclass('{name}'), count(DISTINCT md5(n::text))
                FROM generate_series(1, 100000) n"
        )
    };
    let defining = async {
        loop {
            rows(&other, "CREATE VIEW unrelated AS SELECT 1").await;
            rows(&other, "DROP VIEW unrelated").await;
        }
    };
    let migrating = async {
        rows(&tool, &format!("{}; CREATE TABLE fresh (k int); COMMIT", look("fresh"))).await;
        // Each of these has looked for the other's table.
        rows(&tool, &format!("{}; CREATE TABLE mine (k int)", look("theirs"))).await;
        rows(&rival, &format!("{}; CREATE TABLE theirs (k int)", look("mine"))).await;
        let told = join_all([&tool, &rival].map(|client| outcome(client, "COMMIT"))).await;
        assert_ne!(told, ["ok", "ok"]);
    };
    tokio::select! { () = defining => {}, () = migrating => {} }
}

#[tokio::test]
async fn a_listing_that_cannot_be_run_again_conflicts_with_any_ddl() {
    let (_system, [tool, other]) = start().await;
    rows(&other, "CREATE SEQUENCE s").await;
    for look in [
        "SELECT nextval('s'), to_regclass('mine')",
        "SELECT to_regclass('mine') WHERE random() < 2",
        "SELECT to_regclass('mine') FROM source",
        "SELECT DISTINCT to_regclass('mine') FROM pg_stat_activity",
        "SAVEPOINT s; SELECT 1 / count(*) FROM pg_class WHERE relname = 'theirs'",
    ] {
        rows(&other, TABLES).await;
        if outcome(&tool, &format!("BEGIN; {look}")).await != "ok" {
            rows(&tool, "ROLLBACK TO s").await;
        }
        rows(&other, "SELECT count(*) FROM pg_class; CREATE TABLE theirs (k int)").await;
        assert_eq!(outcome(&tool, "CREATE TABLE mine (k int); COMMIT").await, "40001", "{look}");
    }
    assert_eq!(rows(&tool, "SELECT nextval('s')").await, ["2"]);
}

#[tokio::test]
async fn tools_that_commit_together_conflict_only_if_they_looked_for_each_others_tables() {
    let (_system, tools) = start::<4>().await;
    for round in 0..6 {
        let is_shared = round % 2 == 1;
        for (nth, tool) in tools.iter().enumerate() {
            let name = format!("t{round}x{nth}");
            let pattern = if is_shared { format!("t{round}x%") } else { name.clone() };
            rows(tool, "BEGIN").await;
            tool.query("SELECT 1 FROM pg_class WHERE relname LIKE $1", &[&pattern]).await.unwrap();
            rows(tool, &format!("CREATE TABLE {name} (k int)")).await;
        }
        let told = join_all(tools.iter().map(|tool| outcome(tool, "COMMIT"))).await;
        let commits = told.iter().filter(|it| *it == "ok").count();
        assert_eq!(commits, if is_shared { 1 } else { 4 }, "{told:?}");
    }
}

#[tokio::test]
async fn a_copy_of_a_fed_table_commits_beside_those_who_look_for_other_tables() {
    let (_system, [copier, other, neighbour]) = start().await;
    rows(&other, "SET lock_timeout = 1").await;
    let (copy, feed) =
        ("CREATE TABLE fresh AS TABLE source", "UPDATE source SET v = 1 WHERE k = 1");
    rows(&other, TABLES).await;
    rows(&copier, &format!("BEGIN; SELECT to_regclass('fresh'); {copy}")).await;
    rows(&other, feed).await;
    for look in LOOKS {
        rows(&other, look).await;
        rows(&neighbour, look).await;
    }
    // One of them goes on to copy the table too, and another to create an empty one.
    rows(&neighbour, "BEGIN; SELECT to_regclass('mine'); CREATE TABLE mine AS TABLE source").await;
    rows(&other, "UPDATE source SET v = 2 WHERE k = 1").await;
    rows(&other, "SELECT to_regclass('theirs'); CREATE TABLE theirs (k int)").await;
    rows(&neighbour, "COMMIT").await;
    rows(&other, "BEGIN; SELECT to_regclass('absent')").await;
    rows(&copier, "COMMIT").await;
    // The copy is ordered before this snapshot, so a query that could show it must.
    assert_eq!(rows(&other, "SELECT count(*) FROM pg_class WHERE relname = 'fresh'").await, ["1"]);
    assert_eq!(rows(&other, "SELECT fresh.v, mine.v FROM fresh, mine").await, ["0 1"]);
}

#[tokio::test]
async fn a_copy_is_not_ordered_before_a_listing_that_it_would_have_changed() {
    let (_system, [copier, other, second]) = start().await;
    let copy = |name| format!("BEGIN; CREATE TABLE {name} AS TABLE source");
    let feed = "UPDATE source SET v = 1 WHERE k = 1";
    for (look, afterwards) in [
        ("SELECT to_regclass('theirs'); SELECT to_regclass('fresh')", ""),
        ("SELECT to_regclass('mine')", "ALTER TABLE fresh RENAME TO mine"),
    ] {
        rows(&other, TABLES).await;
        rows(&copier, &copy("fresh")).await;
        rows(&other, feed).await;
        rows(&other, look).await;
        assert_eq!(outcome(&copier, &format!("{afterwards}; COMMIT")).await, "40001", "{look}");
    }

    // The listing is older than the copy, but its transaction commits later.
    rows(&other, TABLES).await;
    rows(&other, "BEGIN; SELECT to_regclass('fresh'); CREATE TABLE theirs (k int)").await;
    rows(&copier, &copy("fresh")).await;
    rows(&second, feed).await;
    rows(&other, "COMMIT").await;
    assert_eq!(outcome(&copier, "COMMIT").await, "40001");

    // Only both copies together would change this answer.
    rows(&other, TABLES).await;
    rows(&copier, &copy("fresh")).await;
    rows(&second, &copy("mine")).await;
    rows(&other, feed).await;
    rows(&other, "SELECT count(*) = 2 FROM pg_class WHERE relname IN ('fresh', 'mine')").await;
    let mut told = [outcome(&copier, "COMMIT").await, outcome(&second, "COMMIT").await];
    told.sort();
    assert_eq!(told, ["40001", "ok"]);
}

#[tokio::test]
async fn a_copy_goes_on_to_other_ddl_unless_an_earlier_listing_would_have_shown_it() {
    let (system, [copier, far, near, second]) = start().await;
    let copy = |name| format!("BEGIN; CREATE TABLE {name} AS TABLE source");
    let feed = "UPDATE source SET v = 1 WHERE k = 1";
    for lister in [&far, &near] {
        for (name, expected) in [("theirs", "ok"), ("by_key", "40001"), ("mine", "40001")] {
            rows(&far, TABLES).await;
            rows(&copier, &copy("fresh")).await;
            rows(&far, feed).await;
            rows(lister, &format!("SELECT 1 FROM pg_class WHERE relname = '{name}'")).await;
            // The second fill makes the new changes known, before there are yet more.
            let more = "CREATE INDEX by_key ON fresh (k); CREATE TEMP TABLE t AS TABLE source;
                DROP TABLE t; CREATE VIEW doomed AS SELECT 1; INSERT INTO fresh TABLE source";
            let more_told = outcome(&copier, more).await;
            for other in [&far, &near] {
                rows(other, "SELECT 1 FROM pg_class WHERE relname = 'absent'").await;
            }
            let told = match &*more_told {
                "ok" => {
                    let last = "DROP VIEW doomed; ALTER TABLE fresh RENAME TO mine; COMMIT";
                    outcome(&copier, last).await
                }
                _ => more_told,
            };
            assert_eq!(told, expected, "{name}");
            rows(&copier, "ROLLBACK").await;
        }
    }

    // Only the later changes of both copies together would alter this answer.
    rows(&far, TABLES).await;
    rows(&copier, &copy("fresh")).await;
    rows(&second, &copy("mine")).await;
    rows(&far, feed).await;
    rows(&far, "SELECT count(*) = 2 FROM pg_class WHERE relname IN ('one', 'two')").await;
    assert_eq!(outcome(&copier, "CREATE INDEX one ON fresh (k); COMMIT").await, "ok");
    assert_eq!(outcome(&second, "CREATE INDEX two ON mine (k); COMMIT").await, "40001");

    // A gateway that has restarted cannot vouch for the listings that it served before.
    rows(&far, TABLES).await;
    rows(&copier, &copy("fresh")).await;
    rows(&far, feed).await;
    rows(&far, "SELECT 1 FROM pg_indexes WHERE tablename = 'fresh'").await;
    system.kill("gateway-1");
    system.launch("gateway-1");
    system.wait_until_serving();
    let far = connect(system.status()["sql"][1].as_str().unwrap()).await;
    rows(&far, "SELECT 1 FROM pg_class WHERE relname = 'absent'").await;
    assert_eq!(outcome(&copier, "CREATE INDEX ON fresh (k); COMMIT").await, "40001");
}

#[tokio::test]
async fn no_listing_shows_another_sessions_temporary_table_appear_out_of_order() {
    let (_system, [maker, other]) = start().await;
    rows(&other, TABLES).await;
    rows(&maker, "BEGIN; CREATE TEMP TABLE scratch AS TABLE source").await;
    rows(&other, "UPDATE source SET v = 1 WHERE k = 1").await;
    let listing = "SELECT relname FROM pg_class WHERE relname = 'scratch'
        UNION SELECT table_name FROM understudy.table_skew WHERE table_name = 'scratch'";
    let before = rows(&other, listing).await;
    // The maker has missed the update, so it is ordered before both listings.
    rows(&maker, "COMMIT").await;
    assert_eq!(rows(&other, listing).await, before);
    assert_eq!(rows(&maker, listing).await, ["scratch"]);
}

#[tokio::test]
async fn a_listing_spares_any_number_of_copies_unless_together_they_would_change_it() {
    let (_system, [other, copiers @ ..]) = start::<11>().await;
    rows(&other, TABLES).await;
    let count = "SELECT count(*) = 7 FROM pg_class WHERE relname LIKE 'counted%'";
    for (name, expected) in [("ignored", 10), ("counted", 6)] {
        for (nth, copier) in copiers.iter().enumerate() {
            rows(copier, &format!("BEGIN; CREATE TABLE new{nth} AS TABLE source")).await;
        }
        rows(&other, "UPDATE source SET v = v + 1").await;
        rows(&other, count).await;
        for (nth, copier) in copiers.iter().enumerate() {
            rows(copier, &format!("ALTER TABLE new{nth} RENAME TO {name}{nth}")).await;
        }
        let told = join_all(copiers.iter().map(|copier| outcome(copier, "COMMIT"))).await;
        assert_eq!(told.iter().filter(|it| *it == "ok").count(), expected, "{told:?}");
    }
}

#[tokio::test]
async fn a_copy_of_an_unchanged_source_does_not_wait_for_a_listing_on_a_paused_gateway() {
    let (system, [first, far, others @ ..]) = start::<6>().await;
    rows(&far, TABLES).await;
    for (nth, copier) in others.iter().chain([&first]).enumerate() {
        rows(copier, &format!("BEGIN; CREATE TABLE new{nth} AS TABLE source")).await;
    }
    rows(&far, "SELECT 1 FROM pg_class WHERE relname = 'absent'").await;
    system.signal("gateway-1", Signal::SIGSTOP);
    // A listing that does not answer is given up after 10 s.
    let told = timeout(Duration::from_secs(9), outcome(&first, "COMMIT")).await;
    system.signal("gateway-1", Signal::SIGCONT);
    assert_eq!(told.as_deref(), Ok("ok"));
}

#[tokio::test]
async fn a_copy_waits_for_a_slow_listing_rather_than_for_an_open_insert() {
    let (system, [first, far, feed, others @ ..]) = start::<7>().await;
    rows(&far, TABLES).await;
    for (nth, copier) in others.iter().chain([&first]).enumerate() {
        rows(copier, &format!("BEGIN; CREATE TABLE new{nth} AS TABLE source")).await;
    }
    rows(&far, "SELECT 1 FROM pg_class WHERE relname = 'absent'").await;
    rows(&feed, "BEGIN; INSERT INTO source VALUES (2, 0)").await;
    system.signal("gateway-1", Signal::SIGSTOP);
    let waking = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        system.signal("gateway-1", Signal::SIGCONT);
    };
    let committing = timeout(Duration::from_secs(60), outcome(&first, "COMMIT"));
    assert_eq!(tokio::join!(committing, waking).0.as_deref(), Ok("ok"));
}

#[tokio::test]
async fn a_lone_definition_is_run_again_in_the_extended_protocol_too() {
    let (_system, clients) = start::<4>().await;
    rows(&clients[0], TABLES).await;
    // Each conflict lets another of the four commit, so none runs out of attempts.
    for _ in 0..20 {
        let comment = async |(nth, client): (usize, &Client)| {
            client.execute(&format!("COMMENT ON TABLE source IS '{nth}'"), &[]).await.unwrap()
        };
        join_all(clients.iter().enumerate().map(comment)).await;
    }
}
