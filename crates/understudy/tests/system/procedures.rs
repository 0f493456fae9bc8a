//! What surrounds a call. `tests/clients/with_procedures.py` compares the language with
//! PostgreSQL's.

use std::process::Command;

use tokio_postgres::NoTls;

use crate::backup::{backup, restore};
use crate::clients::psql;
use crate::support::{Postgres, System, refusal, rows, succeed, until};

#[tokio::test]
async fn a_call_is_stopped_by_a_cancel_a_timeout_or_its_budget() {
    let system = System::start(&["--workers", "2"]);
    let (client, watcher) = (system.connect().await, system.connect().await);
    let setup = "CREATE TABLE step (n int);
        CREATE PROCEDURE spin() LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO step VALUES (1); COMMIT; INSERT INTO step VALUES (100);
            LOOP BEGIN LOOP END LOOP; EXCEPTION WHEN others THEN NULL; END; END LOOP;
        END $$";
    rows(&client, setup).await;
    let cancel = async {
        until(&watcher, "SELECT sum(n) FROM step", &["1"]).await;
        client.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    assert_eq!(tokio::join!(refusal(&client, "CALL spin()"), cancel).0.0, "57014");
    assert_eq!(rows(&client, "SELECT sum(n) FROM step").await, ["1"]);

    let growing = "DO $$ DECLARE t text := 'x'; BEGIN LOOP t := t || t; END LOOP; END $$";
    let (state, message) = refusal(&client, growing).await;
    assert!(["53200", "54000"].contains(&&*state), "{state}: {message}");
    let deep = format!("DO $$ {} {} $$", "BEGIN ".repeat(100_000), "END; ".repeat(100_000));
    assert_eq!(refusal(&client, &deep).await.0, "54001");

    rows(&client, "SET statement_timeout = '200ms'").await;
    assert_eq!(refusal(&client, "DO $$ BEGIN LOOP END LOOP; END $$").await.0, "57014");
}

#[tokio::test]
async fn the_deepest_calls_of_the_deepest_blocks_fit_the_stack() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    let (open, close) = ("BEGIN ".repeat(28), "EXCEPTION WHEN no_data_found THEN END; ".repeat(28));
    let dive = format!(
        "CREATE TABLE step (n int PRIMARY KEY); CREATE PROCEDURE dive(n int) LANGUAGE plpgsql AS $$
        BEGIN {open} INSERT INTO step VALUES (n); CALL dive(n + 1); {close} END $$"
    );
    rows(&client, &dive).await;
    assert_eq!(refusal(&client, "CALL dive(1)").await.0, "54001");
    assert_eq!(rows(&client, "SELECT count(*) FROM step").await, ["0"]);
}

/// The call reads a row, and another session changes it before the call does.
#[tokio::test]
async fn a_conflict_neither_repeats_what_was_committed_nor_is_caught() {
    let system = System::start(&["--workers", "2"]);
    let (client, rival) = (system.connect().await, system.connect().await);
    let setup = "CREATE TABLE run (n int); CREATE TABLE stock (id int PRIMARY KEY, n int);
        INSERT INTO stock VALUES (1, 0); SELECT pg_advisory_lock(1)";
    rows(&rival, setup).await;
    let call = "DO $$ DECLARE seen int; BEGIN
        INSERT INTO run VALUES (1); COMMIT;
        SELECT sum(n) INTO seen FROM stock;
        PERFORM pg_advisory_lock(1);
        BEGIN UPDATE stock SET n = seen * 2 + 1 WHERE id = 1;
        EXCEPTION WHEN others THEN INSERT INTO run VALUES (100); END;
    END $$";
    let meanwhile = async {
        until(&rival, "SELECT count(*) FROM understudy.advisory_locks", &["2"]).await;
        rows(&rival, "UPDATE stock SET n = 50 WHERE id = 1").await;
        rows(&rival, "SELECT pg_advisory_unlock(1)").await;
    };
    assert_eq!(tokio::join!(refusal(&client, call), meanwhile).0.0, "40001");
    let state = "SELECT (SELECT sum(n) FROM run), (SELECT n FROM stock)";
    assert_eq!(rows(&rival, state).await, ["1 50"]);
}

#[test]
fn routines_survive_a_restart_a_backup_and_a_dump() {
    const SETUP: &str = "CREATE ROLE clerk; CREATE ROLE guest;
        CREATE TABLE secret AS SELECT 40 AS n;
        CREATE FUNCTION more(n int, by int DEFAULT 2) RETURNS int LANGUAGE sql AS 'SELECT n + by';
        CREATE FUNCTION more(n text) RETURNS text LANGUAGE sql AS 'SELECT n || n';
        CREATE PROCEDURE reveal(INOUT shown text DEFAULT 'n=') LANGUAGE plpgsql SECURITY DEFINER
            SET search_path = public
            AS $$ BEGIN shown := more(shown) || (SELECT more(n) FROM secret); END $$;
        REVOKE EXECUTE ON PROCEDURE reveal FROM PUBLIC; GRANT EXECUTE ON PROCEDURE reveal TO clerk";
    let check = |url: &str| {
        assert_eq!(succeed(&mut psql(url, &["SET ROLE clerk", "CALL reveal()"])), "n=n=42\n");
        let denied = crate::support::fail(&mut psql(url, &["SET ROLE guest", "CALL reveal()"]));
        assert!(denied.contains("42501"), "{denied}");
    };
    let (postgres, [first, restored, loaded]) =
        (Postgres::start(), [(); 3].map(|()| System::start(&["--workers", "2"])));
    succeed(&mut psql(&first.url(), &[SETUP]));
    succeed(&mut first.command("down"));
    succeed(first.command("up").arg("--detach"));
    check(&first.url());

    let files = tempfile::tempdir().unwrap();
    succeed(&mut backup(&first, &files.path().join("backup")));
    succeed(&mut restore(&restored, &files.path().join("backup")));
    check(&restored.url());

    let dump = files.path().join("dump.sql");
    let options = ["--no-owner", "--no-table-access-method", &first.url(), "--file"];
    succeed(Command::new("pg_dump").args(options).arg(&dump));
    for url in [postgres.database("loaded"), loaded.url()] {
        succeed(psql(&url, &["CREATE ROLE clerk; CREATE ROLE guest"]).arg("--file").arg(&dump));
        check(&url);
    }
}
