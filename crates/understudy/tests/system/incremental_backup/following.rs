//! A second system that follows a series, and its promotion.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tempfile::TempDir;
use tokio_postgres::Client;

use super::{add, contents, files_of, flip_a_bit, now, without_system};
use crate::backup::{restore, succeed_aside};
use crate::operating::fetch;
use crate::roles::url_for;
use crate::support::{System, connect, eventually, fail, refusal, rows, succeed, until};

fn follow(system: &System, series: &TempDir) -> std::process::Command {
    let mut command = restore(system, series.path());
    command.arg("--follow");
    command
}

/// The definitions, grants and sequences, and the rows of every table and view.
async fn everything(client: &Client) -> Vec<Vec<String>> {
    let columns = "SELECT table_name, column_name, data_type, column_default
        FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1, 2";
    let grants =
        "SELECT grantee, table_name, privilege_type FROM information_schema.table_privileges
        WHERE table_schema = 'public' ORDER BY 1, 2, 3";
    let mut all = vec![rows(client, columns).await, rows(client, grants).await];
    let names = "SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace
        AND relkind IN ('r', 'v', 'm', 'S') ORDER BY 1";
    for name in rows(client, names).await {
        all.push(contents(client, &name).await);
    }
    all
}

/// Counts a backup in the table `tick`, makes it, and waits for the follower to have it.
async fn pass_on(client: &Client, mut backup: std::process::Command, follower: &Client) {
    let tick = rows(client, "UPDATE tick SET n = n + 1 RETURNING n").await.concat();
    succeed(&mut backup);
    until(follower, "SELECT n FROM tick", &[&tick]).await;
    assert_eq!(everything(follower).await, everything(client).await, "at backup {tick}");
}

const TABLES: &str = "CREATE TABLE tick (n int); INSERT INTO tick VALUES (0);
    CREATE TABLE item (id serial PRIMARY KEY, units int, note text UNIQUE);
    INSERT INTO item (units) SELECT n % 7 FROM generate_series(1, 5000) n;
    CREATE TABLE log (store int, tags int[]); INSERT INTO log VALUES (1, '{1}'), (1, '{1}')";

#[tokio::test]
async fn it_takes_every_kind_of_change_and_is_then_promoted() {
    let first = System::start(&["--workers", "3"]);
    let second = System::start(&["--workers", "4", "--gateways", "2"]);
    let (client, mut copy, series) =
        (first.connect().await, second.connect().await, TempDir::new().unwrap());
    assert!(fail(&mut follow(&second, &series)).contains("no incremental backup"));
    assert!(fail(&mut second.command("promote")).contains("follows nothing"));
    rows(&client, TABLES).await;
    succeed(&mut add(&first, &series));
    rows(&client, "DELETE FROM item WHERE id % 9 = 0").await;
    succeed(&mut add(&first, &series));
    assert!(fail(&mut follow(&first, &series)).contains("not empty"));
    succeed(&mut follow(&second, &series));
    assert_eq!(everything(&copy).await, everything(&client).await);
    assert!(second.status()["following_lag_seconds"].is_u64());
    assert!(first.status()["following_lag_seconds"].is_null());

    for write in [
        "INSERT INTO log VALUES (2)",
        "UPDATE item SET units = units + 1 WHERE id = 1",
        "DELETE FROM item",
        "WITH gone AS (DELETE FROM log RETURNING 1) SELECT * FROM gone",
        "SELECT * FROM item WHERE id = 1 FOR UPDATE",
        "SELECT nextval('item_id_seq')",
        "BEGIN READ WRITE; LOCK TABLE item",
        "CREATE TEMPORARY TABLE t (a int)",
        "CREATE USER ann",
    ] {
        assert_eq!(refusal(&copy, write).await.0, "25006", "{write}");
        rows(&copy, "ROLLBACK").await;
    }
    let one_table = fail(restore(&second, series.path()).args(["--table", "log", "--as", "own"]));
    assert!(one_table.contains("follows"), "{one_table}");

    let began = now(&copy).await;
    for change in [
        "UPDATE item SET units = units + 1 WHERE id % 3 = 0; UPDATE item SET id = -id WHERE id < 9",
        "CREATE USER ann; GRANT SELECT ON item TO ann;
        CREATE VIEW few AS SELECT count(*) FROM item",
        "new chain",
        "ALTER TABLE item DROP note, ADD price numeric(8,2) DEFAULT 1.5;
        DELETE FROM item WHERE id = 20",
        "TRUNCATE log; INSERT INTO log VALUES (9, '{}');
        CREATE MATERIALIZED VIEW kept AS TABLE log",
        "lose a gateway",
        "ALTER TABLE log RENAME TO old; CREATE TABLE log (a serial);
        INSERT INTO log DEFAULT VALUES",
        "restart",
        "REFRESH MATERIALIZED VIEW kept; ALTER TABLE log ALTER a TYPE bigint USING a * 7",
        "DROP TABLE old CASCADE; ALTER SEQUENCE item_id_seq RESTART 9000",
    ] {
        let mut backup = add(&first, &series);
        match change {
            "new chain" => {
                rows(&client, "UPDATE item SET units = 0 WHERE id % 5 = 0; DELETE FROM log").await;
                backup.arg("--new-chain");
            }
            "lose a gateway" => {
                second.kill("gateway-0");
                copy = connect(second.status()["sql"][1].as_str().unwrap()).await;
            }
            "restart" => {
                succeed(&mut second.command("down"));
                succeed(second.command("up").args(["--detach", "--no-restart"]));
                copy = second.connect().await;
                succeed(without_system("--prune", series.path()).args(["--keep", "1"]));
            }
            sql => drop(rows(&client, sql).await),
        }
        pass_on(&client, backup, &copy).await;
    }
    // The table was never loaded again, or it would have lost this history.
    let then = format!("SELECT count(*) FROM item FOR SYSTEM_TIME AS OF '{began}'");
    assert_eq!(rows(&copy, &then).await, ["4445"]);
    let ann = connect(&url_for(&second, "ann")).await;
    assert_eq!(rows(&ann, "SELECT count(*) FROM item").await, ["4444"]);
    assert_eq!(refusal(&ann, &then).await.0, "42501");

    rows(&client, "INSERT INTO item (units) VALUES (1)").await;
    succeed(&mut add(&first, &series));
    let last = everything(&client).await;
    assert!(succeed(&mut second.command("promote")).contains("takes writes"));
    assert_eq!(everything(&copy).await, last);
    rows(&client, "DELETE FROM log").await;
    succeed(&mut add(&first, &series));
    let new = "INSERT INTO item (units) VALUES (2) RETURNING id > 9000";
    assert_eq!(rows(&copy, new).await, ["t"]);
    rows(&copy, "CREATE TABLE own (a serial); INSERT INTO own DEFAULT VALUES; TABLE few").await;
    assert_eq!(rows(&copy, "SELECT count(*) FROM log").await, ["1"]);
    assert!(second.status()["following"].is_null());
    second.check();
}

#[tokio::test]
async fn damage_stops_it_at_the_last_good_state_until_it_is_mended_or_a_chain_begins() {
    let (first, second) = (System::start(&["--workers", "2"]), System::start(&["--workers", "2"]));
    let (client, copy, series) =
        (first.connect().await, second.connect().await, TempDir::new().unwrap());
    rows(&client, TABLES).await;
    succeed(&mut add(&first, &series));
    succeed(&mut follow(&second, &series));
    let stopped_by = |words: &str| {
        let problem = || second.status()["following_problem"].as_str().map(str::to_owned);
        eventually(words, || problem().is_some_and(|it| it.contains(words)));
    };
    // Makes backups that the follower meets only once they have been damaged.
    let unseen = async |count: usize, damage: &dyn Fn()| {
        second.signal("gateway-0", nix::sys::signal::Signal::SIGSTOP);
        for _ in 0..count {
            rows(&client, "UPDATE item SET units = units + 1; UPDATE tick SET n = n + 1").await;
            succeed(&mut add(&first, &series));
        }
        damage();
        second.signal("gateway-0", nix::sys::signal::Signal::SIGCONT);
    };

    let good = everything(&copy).await;
    unseen(1, &|| flip_a_bit(files_of(&series, 2).last().unwrap())).await;
    stopped_by("damaged");
    assert_eq!(everything(&copy).await, good);
    assert!(fetch(&second, "/metrics").contains("understudy_following{state=\"stopped\"} 1"));
    assert!(succeed(&mut second.command("status")).contains("Alert:"));
    flip_a_bit(files_of(&series, 2).last().unwrap());
    pass_on(&client, add(&first, &series), &copy).await;
    eventually("the alert ends", || second.status()["following_problem"].is_null());

    let good = everything(&copy).await;
    unseen(2, &|| fs::remove_file(series.path().join("backups/000004.json")).unwrap()).await;
    stopped_by("000004.json is missing");
    assert_eq!(everything(&copy).await, good);
    let mut new_chain = add(&first, &series);
    new_chain.arg("--new-chain");
    pass_on(&client, new_chain, &copy).await;

    // A backup from a later release is whole, so no promotion may give it up.
    let manifest = series.path().join("backups/000007.json");
    let set_format = |format| {
        let mut sealed: serde_json::Value =
            serde_json::from_slice(&fs::read(&manifest).unwrap()).unwrap();
        let before = std::mem::replace(&mut sealed["format"], format);
        fs::write(&manifest, sealed.to_string()).unwrap();
        before
    };
    let format = std::cell::Cell::default();
    unseen(1, &|| format.set(set_format(99.into()))).await;
    stopped_by("format 99");
    let refused = second.command("promote").output().unwrap();
    let says = String::from_utf8_lossy(&refused.stderr);
    assert!(!refused.status.success() && says.contains("still follows"), "{refused:?}");
    set_format(format.take());
    pass_on(&client, add(&first, &series), &copy).await;

    fs::remove_dir_all(series.path().join("backups")).unwrap();
    stopped_by("has lost backup 8");
    let promoted = second.command("promote").output().unwrap();
    assert!(promoted.status.success() && !promoted.stderr.is_empty(), "{promoted:?}");
    assert_eq!(everything(&copy).await, everything(&client).await);
    rows(&copy, "DELETE FROM log").await;
}

#[tokio::test]
async fn changes_that_pass_its_undo_budget_are_loaded_whole() {
    let first = System::start(&["--workers", "2"]);
    let second = System::start(&["--workers", "2", "--set", "undo_budget=1MiB"]);
    let (client, copy, series) =
        (first.connect().await, second.connect().await, TempDir::new().unwrap());
    let tables = "CREATE TABLE tick (n int); INSERT INTO tick VALUES (0);
        CREATE TABLE wide (k int PRIMARY KEY, body text);
        INSERT INTO wide SELECT n, md5(n::text) || md5((-n)::text)
        FROM generate_series(1, 60000) n";
    rows(&client, tables).await;
    succeed(&mut add(&first, &series));
    succeed(&mut follow(&second, &series));
    let began = now(&copy).await;
    rows(&client, "UPDATE wide SET body = upper(body) WHERE k % 10 > 0").await;
    let mut backup = add(&first, &series);
    backup.arg("--new-chain");
    pass_on(&client, backup, &copy).await;
    let then = format!("SELECT count(*) FROM wide FOR SYSTEM_TIME AS OF '{began}'");
    assert_eq!(refusal(&copy, &then).await.0, "72000");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failover_under_a_feed_and_dying_workers_has_just_the_commits_of_the_last_backup() {
    const FEEDERS: usize = 4;
    let (first, second) = (System::start(&["--workers", "4"]), System::start(&["--workers", "6"]));
    let (client, copy, series) =
        (first.connect().await, second.connect().await, TempDir::new().unwrap());
    let tables = "CREATE TABLE stock (sku int PRIMARY KEY, sold int NOT NULL);
        INSERT INTO stock SELECT n, 0 FROM generate_series(0, 99) n;
        CREATE TABLE sale (feeder int, n int, sku int, PRIMARY KEY (feeder, n))";
    rows(&client, tables).await;
    succeed(&mut add(&first, &series));
    succeed(&mut follow(&second, &series));

    let (stops, mut tasks) = (Arc::new(AtomicBool::new(false)), Vec::new());
    for feeder in 0..FEEDERS {
        let (stops, client) = (stops.clone(), first.connect().await);
        tasks.push(tokio::spawn(async move {
            for n in (1..).take_while(|_| !stops.load(Relaxed)) {
                let sale = format!(
                    "INSERT INTO sale VALUES ({feeder}, {n}, {0});
                    UPDATE stock SET sold = sold + 1 WHERE sku = {0}",
                    n * n % 100
                );
                while let Err(error) = client.simple_query(&sale).await {
                    assert!(error.code().is_some_and(|it| it.code() == "40001"), "{error:?}");
                }
            }
        }));
    }
    // No feeder's sale may be missing before a later one, nor counted in only one table.
    let summary = "SELECT count(*), count(*) = (SELECT sum(sold) FROM stock) AND count(*) =
        (SELECT coalesce(sum(last), 0) FROM (SELECT max(n) AS last FROM sale GROUP BY feeder) f)
        FROM sale";
    let (reading, reader) = (stops.clone(), second.connect().await);
    let states = tokio::spawn(async move {
        let mut states = BTreeSet::new();
        while !reading.load(Relaxed) {
            let state = rows(&reader, summary).await.concat();
            assert!(state.ends_with(" t"), "{state}");
            states.insert(state);
        }
        states.len()
    });
    for round in 0..12 {
        succeed_aside(add(&first, &series)).await;
        let (system, worker) = ([&first, &second][round / 2 % 2], format!("worker-{}", round / 4));
        tokio::task::block_in_place(|| match round % 2 {
            0 => system.kill(&worker),
            _ => {
                system.launch(&worker);
                system.wait_until_serving();
            }
        });
    }
    succeed_aside(add(&first, &series)).await;
    succeed_aside(second.command("promote")).await;
    stops.store(true, Relaxed);
    futures::future::try_join_all(tasks).await.unwrap();
    assert!(states.await.unwrap() > 4, "the reader saw too few backups");

    // A plain restore gives the last backup's rows in another way.
    for table in ["sale", "stock"] {
        let name = format!("restored_{table}");
        succeed(restore(&first, series.path()).args(["--table", table, "--as", &name]));
        assert_eq!(contents(&copy, table).await, contents(&client, &name).await);
    }
    assert_ne!(rows(&copy, summary).await, rows(&client, summary).await);
    second.check();
}
