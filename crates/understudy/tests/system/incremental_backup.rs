//! Incremental backups, and restoring any time that they cover.

mod definitions;
mod earlier_release;
mod following;
mod interruptions;
mod random;
mod room;
mod signing;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use tempfile::TempDir;
use tokio_postgres::Client;

use crate::backup::{backup, restore, succeed_aside, warnings_of};
use crate::seeing::{console_of, fetch};
use crate::support::{System, eventually, fail, refusal, rows, succeed, understudy};

fn add(system: &System, to: &TempDir) -> Command {
    let mut command = backup(system, to.path());
    command.arg("--incremental");
    command
}

fn without_system(action: &str, path: &Path) -> Command {
    let mut command = understudy();
    command.args(["backup", action]).arg(path);
    command
}

async fn now(client: &Client) -> String {
    rows(client, "SELECT clock_timestamp()").await.remove(0)
}

/// The files of rows that one backup added, in the order of their tables' ids.
fn files_of(series: &TempDir, number: u32) -> Vec<PathBuf> {
    let entries = fs::read_dir(series.path().join(format!("files/{number:06}"))).unwrap();
    let mut files = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    files.retain(|file| file.extension().is_some_and(|it| it == "parquet"));
    files.sort();
    files
}

/// A second call mends the file.
fn flip_a_bit(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(file, bytes).unwrap();
}

async fn contents(client: &Client, table: &str) -> Vec<String> {
    let mut all = rows(client, &format!("SELECT * FROM {table}")).await;
    all.sort();
    all
}

#[tokio::test]
async fn each_time_between_the_backups_has_the_rows_that_it_had() {
    let (old, new) = (System::start(&["--workers", "3"]), System::start(&["--workers", "2"]));
    let (client, restored, series) =
        (old.connect().await, new.connect().await, TempDir::new().unwrap());
    let tables = "CREATE TABLE item (id int PRIMARY KEY, note text, ratio float8, span interval);
        INSERT INTO item SELECT n, nullif(n % 3, 0), 'NaN', '1 mon' FROM generate_series(1, 900) n;
        CREATE TABLE log (store int, tags int[]) DISTRIBUTED BY (store);
        INSERT INTO log SELECT nullif(n % 4, 0), ARRAY[n % 2] FROM generate_series(1, 40) n;
        CREATE VIEW logged AS SELECT count(*) FROM log";
    rows(&client, tables).await;
    succeed(&mut add(&old, &series));
    let all = async |client| [contents(client, "item").await, contents(client, "log").await];
    let mut moments = Vec::new();
    for change in [
        "UPDATE item SET note = 'new' WHERE id % 7 = 0; DELETE FROM log WHERE store IS NULL",
        "DELETE FROM item WHERE id % 14 = 0; UPDATE item SET id = -id WHERE id < 5",
        "backup",
        "ALTER TABLE item DROP COLUMN ratio, ADD COLUMN price numeric(8,2) DEFAULT 1.5",
        "kill",
        "INSERT INTO item VALUES (14, 'back'); UPDATE log SET tags = NULL WHERE store = 1",
        "TRUNCATE log; INSERT INTO log VALUES (9, '{}'), (9, '{}')",
        "ALTER TABLE item ALTER COLUMN price TYPE int USING price * 100",
        "backup",
    ] {
        match change {
            "backup" => drop(succeed(&mut add(&old, &series))),
            "kill" => old.kill("worker-1"),
            sql => {
                rows(&client, sql).await;
                moments.push((now(&client).await, all(&client).await));
            }
        }
    }
    assert!(succeed(&mut add(&old, &series)).contains("(0 versions of rows"));
    for outside in [now(&client).await, "2020-01-01".to_owned()] {
        let complaint = fail(restore(&new, series.path()).args(["--at", &outside]));
        assert!(complaint.contains(" cover 20"), "{complaint}");
    }
    for (time, expected) in &moments {
        succeed(restore(&new, series.path()).args(["--at", time]));
        assert_eq!(all(&restored).await, *expected, "{time}");
        rows(&restored, "DROP VIEW logged; DROP TABLE item, log").await;
    }
    let before = now(&restored).await;
    succeed(&mut restore(&new, series.path()));
    assert_eq!(all(&restored).await, all(&client).await);
    let unfinished = format!("SELECT * FROM item FOR SYSTEM_TIME AS OF '{before}'");
    assert_eq!(refusal(&restored, &unfinished).await.0, "72000");
    assert!(fail(&mut add(&new, &series)).contains("another system"));
    new.check();

    assert!(new.status()["backup_age_seconds"].is_null());
    eventually("the backup's age is shown", || {
        let (_, metrics) = fetch(&format!("{}/metrics", console_of(&old)), &[]);
        old.status()["backup_age_seconds"].is_u64() && metrics.contains("backup_age_seconds ")
    });
}

#[tokio::test]
async fn backups_beside_additions_and_a_backdated_fill_give_what_as_of_gives() {
    let (system, series) = (System::start(&["--workers", "2"]), TempDir::new().unwrap());
    let (client, filler) = (system.connect().await, system.connect().await);
    let tables = "CREATE TABLE stock (id int PRIMARY KEY, amount bigint);
        INSERT INTO stock SELECT n, 0 FROM generate_series(0, 5) n";
    rows(&client, tables).await;
    let is_done = AtomicBool::new(false);
    let feed = async |step: usize| {
        let client = system.connect().await;
        for n in (0..).step_by(step).take_while(|_| !is_done.load(Ordering::Relaxed)) {
            let change = |id, by| format!("UPDATE stock SET amount = amount {by} WHERE id = {id};");
            rows(&client, &(change(n % 3, "- 1") + &change(3 + n % 2, "+ 1"))).await;
        }
    };
    let saving = async {
        let mut times = Vec::new();
        for _ in 0..3 {
            times.push(now(&client).await);
            succeed_aside(add(&system, &series)).await;
        }
        let maker = system.connect().await;
        rows(&maker, "CREATE TABLE filled (LIKE stock)").await;
        rows(&maker, "BEGIN; CREATE TABLE made AS SELECT * FROM stock").await;
        rows(&filler, "SET sources_as_of_start = on").await;
        rows(&filler, "BEGIN; INSERT INTO filled SELECT * FROM stock").await;
        rows(&client, "INSERT INTO stock VALUES (6, 0)").await;
        times.push(now(&client).await);
        rows(&filler, "COMMIT").await;
        rows(&maker, "COMMIT").await;
        succeed_aside(add(&system, &series)).await;
        is_done.store(true, Ordering::Relaxed);
        times
    };
    let (times, ..) = tokio::join!(saving, feed(1), feed(5), feed(7));
    let unmade = ["--at", &times[3], "--table", "made", "--as", "earlier"];
    assert!(fail(restore(&system, series.path()).args(unmade)).contains("of table public.made"));
    let cases = times.iter().map(|time| ("stock", time)).chain([("filled", &times[3])]);
    for (table, time) in cases {
        let options = ["--at", time, "--table", table, "--as", "earlier"];
        succeed(restore(&system, series.path()).args(options));
        let then = contents(&client, &format!("{table} FOR SYSTEM_TIME AS OF '{time}'")).await;
        assert_eq!(contents(&client, "earlier").await, then, "{table} at {time}");
        rows(&client, "DROP TABLE earlier").await;
    }
}

#[tokio::test]
async fn a_restore_goes_on_from_where_it_stopped_with_only_its_own_rows() {
    let (system, series) = (System::start(&["--workers", "2"]), TempDir::new().unwrap());
    let client = system.connect().await;
    let tables = "CREATE TABLE a AS SELECT n FROM generate_series(1, 100) n;
        CREATE TABLE b AS SELECT -n AS n FROM generate_series(1, 50) n";
    rows(&client, tables).await;
    let early = now(&client).await;
    rows(&client, "DELETE FROM a WHERE n > 90").await;
    succeed(&mut add(&system, &series));
    rows(&client, "UPDATE a SET n = 0 WHERE n < 40").await;
    succeed(&mut add(&system, &series));
    let restore = |table: &str, name: &str| {
        let mut command = restore(&system, series.path());
        command.args(["--table", table, "--as", name]);
        command
    };
    let damaged = files_of(&series, 2).remove(0);
    flip_a_bit(&damaged);
    let complaint = fail(&mut without_system("--verify", series.path()));
    assert!(complaint.contains(damaged.to_str().unwrap()), "{complaint}");
    assert!(fail(&mut restore("a", "copy")).contains("does not match its checksum"));
    assert!(succeed(system.command("restore").arg("--discard")).contains("of 1 tables"));
    assert!(fail(&mut restore("a", "copy")).contains("does not match its checksum"));
    assert_eq!(refusal(&client, "SELECT * FROM copy").await.0, "42P01");

    succeed(&mut restore("b", "copy"));
    assert_eq!(contents(&client, "copy").await, contents(&client, "b").await);
    succeed(restore("a", "early").args(["--at", &early]));
    assert_eq!(rows(&client, "SELECT sum(n) FROM early").await, ["5050"]);

    // It could not finish if it read the first backup's files again.
    flip_a_bit(&damaged);
    files_of(&series, 1).iter().for_each(|file| flip_a_bit(file));
    system.kill("gateway-0");
    system.launch("gateway-0");
    system.wait_until_serving();
    succeed(&mut restore("a", "resumed"));
    let client = system.connect().await;
    assert!(succeed(system.command("restore").arg("--discard")).contains("of 0 tables"));
    assert_eq!(contents(&client, "resumed").await, contents(&client, "a").await);
}

#[tokio::test]
async fn an_unfinished_backup_is_continued_and_pruning_leaves_what_is_needed() {
    let (system, series) = (System::start(&["--workers", "2"]), TempDir::new().unwrap());
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t AS SELECT n FROM generate_series(1, 500) n").await;
    rows(&client, "CREATE TABLE gone (n int)").await;
    succeed(&mut add(&system, &series));
    // As if its gateway had died just before the end.
    fs::remove_file(series.path().join("backups/000001.json")).unwrap();
    rows(&client, "DELETE FROM t WHERE n < 4; ALTER TABLE t ADD COLUMN m int DEFAULT 2").await;
    assert!(succeed(&mut add(&system, &series)).contains("(3 versions of rows"));
    let compare = async || {
        succeed(restore(&system, series.path()).args(["--table", "t", "--as", "copy"]));
        assert_eq!(contents(&client, "copy").await, contents(&client, "t").await);
        rows(&client, "DROP TABLE copy").await;
    };
    compare().await;

    rows(&client, "DROP TABLE gone").await;
    let time = now(&client).await;
    succeed(add(&system, &series).arg("--new-chain"));
    let complaint = fail(restore(&system, series.path()).args(["--table", "gone", "--at", &time]));
    assert!(complaint.contains("backups of table public.gone"), "{complaint}");
    rows(&client, "UPDATE t SET m = 3 WHERE n = 9").await;
    succeed(&mut add(&system, &series));
    let (needed, moved) = (files_of(&series, 2).remove(0), series.path().join("moved"));
    let mut prune = without_system("--prune", series.path());
    prune.args(["--keep", "1"]);
    fs::rename(&needed, &moved).unwrap();
    assert!(fail(&mut prune).contains("is missing") && !files_of(&series, 1).is_empty());
    fs::rename(&moved, &needed).unwrap();
    flip_a_bit(&needed);
    assert!(fail(&mut prune).contains("its checksum") && !files_of(&series, 1).is_empty());
    flip_a_bit(&needed);
    let running = series.path().join("files/000004/1-0-0.parquet");
    fs::create_dir(running.parent().unwrap()).and_then(|()| fs::write(&running, "")).unwrap();
    assert!(succeed(&mut prune).contains("Removed 1 backups"));
    assert!(running.exists() && !series.path().join("files/000001").exists());
    succeed(&mut without_system("--verify", series.path()));
    compare().await;

    fs::remove_file(series.path().join("backups/000002.json")).unwrap();
    assert!(fail(&mut without_system("--verify", series.path())).contains("the backup before it"));
    let full = TempDir::new().unwrap();
    succeed(&mut backup(&system, full.path()));
    succeed(&mut without_system("--verify", full.path()));
    assert!(fail(&mut add(&system, &full)).contains("not empty"));
    assert!(fail(&mut backup(&system, series.path())).contains("not empty"));
}

#[tokio::test]
async fn without_history_only_the_backups_own_times_are_covered() {
    let system = System::start(&["--workers", "2", "--set", "history_retention=0"]);
    let (client, series) = (system.connect().await, TempDir::new().unwrap());
    rows(&client, "CREATE TABLE t AS SELECT n FROM generate_series(1, 100) n").await;
    let report = succeed(&mut add(&system, &series));
    let first = report.split_once("It covers ").unwrap().1.trim_end().trim_end_matches('.');
    rows(&client, "DELETE FROM t WHERE n > 10").await;
    let between = now(&client).await;
    succeed(&mut add(&system, &series));
    let restore = |name: &str, options: &[&str]| {
        let mut command = restore(&system, series.path());
        command.args(["--table", "t", "--as", name]).args(options);
        command
    };
    assert!(fail(&mut restore("never", &["--at", &between])).contains(&format!("{first}, and ")));
    succeed(&mut restore("older", &["--at", first]));
    succeed(&mut restore("newer", &[]));
    let sums = "SELECT (SELECT sum(n) FROM older), (SELECT sum(n) FROM newer)";
    assert_eq!(rows(&client, sums).await, ["5050 55"]);
}

fn leave_a_copy_behind(system: &System) {
    succeed(system.command("drain").arg("worker-1"));
    eventually("it has stopped", || system.node("worker-1")["pid"].is_null());
}

fn salvage_the_copy_that_is_behind(system: &System) {
    system.destroy("worker-0");
    system.launch("worker-1");
    eventually("it is salvaged", || {
        system.command("salvage").arg("--yes").output().unwrap();
        system.node("worker-1")["state"] == "serving"
    });
    system.launch("worker-0");
    system.wait_until_serving();
}

#[tokio::test]
async fn a_restore_begins_again_after_a_salvage() {
    let [old, new] = [(); 2].map(|()| System::start(&["--workers", "2"]));
    let tables = "CREATE TABLE a AS SELECT generate_series(1, 1000) k; CREATE TABLE b AS TABLE a";
    rows(&old.connect().await, tables).await;
    let series = TempDir::new().unwrap();
    succeed(&mut add(&old, &series));
    leave_a_copy_behind(&new);
    let of_second_table = files_of(&series, 1).pop().unwrap();
    flip_a_bit(&of_second_table);
    assert!(fail(&mut restore(&new, series.path())).contains("Run it again"));
    flip_a_bit(&of_second_table);
    assert!(new.total("stored_bytes") > 0);
    salvage_the_copy_that_is_behind(&new);
    assert_eq!(warnings_of(&mut restore(&new, series.path())), [""; 0]);
    let counts = "SELECT count(*) FROM a; SELECT count(*) FROM b";
    assert_eq!(rows(&new.connect().await, counts).await, ["1000", "1000"]);
}

#[tokio::test]
async fn nothing_from_before_a_salvage_is_built_on() {
    let system = System::start(&["--workers", "2"]);
    let (client, [whole, unfinished]) =
        (system.connect().await, [(); 2].map(|()| TempDir::new().unwrap()));
    rows(&client, "CREATE TABLE t AS SELECT k, 0 AS n FROM generate_series(1, 100) k").await;
    let exact = now(&client).await;
    leave_a_copy_behind(&system);
    rows(&client, "UPDATE t SET n = 1").await;
    let saved = now(&client).await;
    [&whole, &unfinished].iter().for_each(|series| drop(succeed(&mut add(&system, series))));
    fs::remove_file(unfinished.path().join("backups/000001.json")).unwrap();
    rows(&client, "UPDATE t SET n = 2").await;
    let unsaved = now(&client).await;
    salvage_the_copy_that_is_behind(&system);
    assert_eq!(rows(&client, "SELECT count(*) FROM t WHERE n > 0").await, ["0"]);

    assert!(warnings_of(&mut add(&system, &whole)).concat().contains("since a salvage"));
    succeed(&mut add(&system, &unfinished));
    let restore_at = |series: &TempDir, time: &str| {
        let mut command = restore(&system, series.path());
        command.args(["--at", time, "--table", "t", "--as", "earlier"]);
        command
    };
    for (series, time) in [(&whole, &unsaved), (&unfinished, &saved)] {
        assert!(fail(&mut restore_at(series, time)).contains(" cover 20"));
    }
    // This series has no backup from before the salvage, and the salvaged copy was exact then.
    succeed(&mut restore_at(&unfinished, &exact));
    assert_eq!(rows(&client, "SELECT count(*), sum(n) FROM earlier").await, ["100 0"]);
    rows(&client, "DROP TABLE earlier").await;
    let prune = || succeed(without_system("--prune", whole.path()).args(["--keep", "1"]));
    assert!(prune().contains("Removed 0 backups"));
    succeed(&mut restore_at(&whole, &saved));
    assert_eq!(rows(&client, "SELECT sum(n) FROM earlier").await, ["100"]);
    for series in [&whole, &unfinished] {
        succeed(restore(&system, series.path()).args(["--table", "t", "--as", "copy"]));
        assert_eq!(contents(&client, "copy").await, contents(&client, "t").await);
        rows(&client, "DROP TABLE copy").await;
    }
    succeed(add(&system, &whole).arg("--new-chain"));
    assert!(prune().contains("Removed 2 backups"));
}

#[tokio::test]
async fn a_new_chain_gives_the_times_that_a_damaged_one_cannot() {
    let (system, series) = (System::start(&["--workers", "2"]), TempDir::new().unwrap());
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t AS SELECT n FROM generate_series(1, 100) n").await;
    succeed(&mut add(&system, &series));
    rows(&client, "DELETE FROM t WHERE n > 10").await;
    let time = now(&client).await;
    rows(&client, "DELETE FROM t").await;
    succeed(&mut add(&system, &series));
    succeed(add(&system, &series).arg("--new-chain"));
    let damaged = files_of(&series, 2).remove(0);
    for (name, harm) in [("a", flip_a_bit as fn(&Path)), ("b", |it| fs::remove_file(it).unwrap())] {
        harm(&damaged);
        let options = ["--at", &time, "--table", "t", "--as", name];
        let warnings = warnings_of(restore(&system, series.path()).args(options));
        assert!(matches!(&warnings[..], [only] if only.contains("2 is not used")), "{warnings:?}");
        assert_eq!(rows(&client, &format!("SELECT sum(n) FROM {name}")).await, ["55"]);
    }
}

#[tokio::test]
async fn removals_that_outgrow_the_undo_budget_are_restored_in_smaller_rounds() {
    let start = |workers| System::start(&["--workers", workers, "--set", "undo_budget=8MiB"]);
    let (old, new, series) = (start("6"), start("2"), TempDir::new().unwrap());
    let client = old.connect().await;
    let table = "CREATE TABLE t (k int PRIMARY KEY, scan bytea);
        INSERT INTO t SELECT k, sha512(k::text::bytea) FROM generate_series(1, 400000) k";
    rows(&client, table).await;
    succeed(&mut add(&old, &series));
    for part in 0..4 {
        rows(&client, &format!("DELETE FROM t WHERE k % 10 = {part}")).await;
    }
    assert_eq!(warnings_of(&mut add(&old, &series)), [""; 0]);
    succeed(&mut restore(&new, series.path()));
    assert_eq!(rows(&new.connect().await, "SELECT count(*) FROM t").await, ["240000"]);
}
