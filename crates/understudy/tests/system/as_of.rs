//! `FOR SYSTEM_TIME AS OF`: reading and repairing, and all that history must survive.

use std::process::Command;

use tokio_postgres::Client;

use crate::roles::url_for;
use crate::support::{System, connect, eventually, refusal, rows, succeed, until};

/// Enough rows for a load to write segments.
const STOCK: &str = "CREATE TABLE stock (sku int PRIMARY KEY, units int NOT NULL);
    INSERT INTO stock SELECT n, n % 10 FROM generate_series(1, 50000) n";
const LOADED: [&str; 1] = ["50000 225000"];

/// The clause that reads tables as they are now. Every commit so far is in it and no later one.
pub async fn as_of_now(client: &Client) -> String {
    let now = rows(client, "SELECT clock_timestamp()").await.concat();
    format!("FOR SYSTEM_TIME AS OF '{now}'")
}

async fn totals(client: &Client, as_of: &str) -> Vec<String> {
    rows(client, &format!("SELECT count(*), sum(units) FROM stock {as_of}")).await
}

#[tokio::test]
async fn one_statement_repairs_a_table_after_a_bad_batch() {
    let system = System::start(&["--workers", "3"]);
    let client = system.connect().await;
    let before = as_of_now(&client).await;
    rows(&client, STOCK).await;
    rows(&client, "CREATE VIEW scarce AS SELECT * FROM stock WHERE units = 0").await;
    let then = as_of_now(&client).await;
    let spoil = "UPDATE stock SET units = 0 WHERE sku % 2 = 1; DELETE FROM stock WHERE sku <= 100;
        INSERT INTO stock VALUES (0, 7)";
    rows(&client, spoil).await;

    assert_eq!(totals(&client, &before).await, ["0 NULL"]);
    assert_eq!(totals(&client, &then).await, LOADED);
    assert_eq!(totals(&client, "").await, ["49901 99807"]);
    for (query, expected) in [
        ("SELECT units FROM stock THEN WHERE sku = 7", "7"),
        ("SELECT count(*) FROM stock THEN s WHERE s.sku IN (0, 1, 2)", "2"),
        ("SELECT count(*) FROM scarce THEN", "5000"),
        ("SELECT sum(o.units - n.units) FROM stock THEN o JOIN stock n USING (sku)", "124750"),
        ("SELECT sku FROM stock WHERE sku NOT IN (SELECT sku FROM stock THEN)", "0"),
        ("SELECT (SELECT count(*) FROM stock THEN) - (SELECT count(*) FROM stock)", "99"),
        ("CREATE TABLE kept AS SELECT * FROM stock THEN; SELECT count(*) FROM kept", "50000"),
        ("CREATE VIEW old AS SELECT * FROM stock THEN; SELECT count(*) FROM old", "50000"),
        ("BEGIN; DELETE FROM stock; SELECT count(*) FROM stock THEN; ROLLBACK", "50000"),
    ] {
        assert_eq!(rows(&client, &query.replace("THEN", &then)).await, [expected], "{query}");
    }
    let prepared = "SELECT count(*) FROM stock FOR SYSTEM_TIME AS OF $1::text::timestamptz";
    let prepared = client.prepare(prepared).await.unwrap();
    for (clause, expected) in [(&then, 50_000), (&before, 0), (&then, 50_000)] {
        let row = client.query_one(&prepared, &[&clause.split('\'').nth(1)]).await.unwrap();
        assert_eq!(row.get::<_, i64>(0), expected);
    }

    for repair in [
        "MERGE INTO stock USING stock THEN old ON stock.sku = old.sku
            WHEN MATCHED AND stock.units <> old.units THEN UPDATE SET units = old.units
            WHEN NOT MATCHED THEN INSERT VALUES (old.sku, old.units);
        DELETE FROM stock WHERE sku NOT IN (SELECT sku FROM stock THEN old)",
        "DELETE FROM stock; INSERT INTO stock SELECT * FROM stock THEN old",
        "TRUNCATE stock; INSERT INTO stock SELECT * FROM stock THEN old",
    ] {
        rows(&client, &repair.replace("THEN old", &format!("{then} old"))).await;
        assert_eq!(totals(&client, "").await, LOADED, "{repair}");
        rows(&client, spoil).await;
    }
    system.check();
}

#[tokio::test]
async fn history_is_read_with_todays_columns_and_privileges() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    rows(&client, STOCK).await;
    rows(&client, "CREATE USER ann; CREATE USER bob; GRANT SELECT ON stock TO ann").await;
    let then = as_of_now(&client).await;
    rows(&client, "UPDATE stock SET units = 0").await;
    for change in [
        "ALTER TABLE stock ADD COLUMN place text DEFAULT 'shelf'",
        "ALTER TABLE stock ALTER units TYPE numeric",
        "ALTER TABLE stock RENAME sku TO item",
        "TRUNCATE stock",
        "ALTER TABLE stock ADD COLUMN note text",
        "ALTER TABLE stock ALTER item TYPE bigint",
    ] {
        rows(&client, change).await;
        assert_eq!(totals(&client, &then).await, LOADED, "{change}");
    }
    let one = format!("SELECT * FROM stock {then} WHERE item = 7");
    assert_eq!(rows(&client, &one).await, ["7 7 shelf NULL"]);

    assert_eq!(totals(&connect(&url_for(&system, "ann")).await, &then).await, LOADED);
    rows(&client, "REVOKE SELECT ON stock FROM ann; GRANT SELECT ON stock TO bob").await;
    assert_eq!(refusal(&connect(&url_for(&system, "ann")).await, &one).await.0, "42501");
    assert_eq!(refusal(&connect(&url_for(&system, "bob")).await, &one).await.0, "42501");

    // The new owner of a name inherits nothing.
    rows(&client, "DROP TABLE stock; CREATE TABLE stock (units int)").await;
    assert_eq!(totals(&client, &then).await, ["0 NULL"]);
    for (query, state) in [
        ("SELECT * FROM stock FOR SYSTEM_TIME AS OF NULL", "22004"),
        ("SELECT * FROM stock FOR SYSTEM_TIME AS OF now() + interval '1 hour'", "22023"),
        ("SELECT * FROM stock FOR SYSTEM_TIME AS OF '2001-01-01'", "72000"),
        ("SELECT * FROM pg_class FOR SYSTEM_TIME AS OF now()", "0A000"),
        ("WITH w AS (SELECT 1) SELECT * FROM w FOR SYSTEM_TIME AS OF now()", "0A000"),
    ] {
        assert_eq!(refusal(&client, query).await.0, state, "{query}");
    }
}

#[tokio::test]
async fn a_later_column_has_the_default_that_it_was_added_with() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY); INSERT INTO t VALUES (1)").await;
    let then = as_of_now(&client).await;
    for change in [
        "ADD list int[] NOT NULL DEFAULT '{1,2}'",
        "ADD long text DEFAULT repeat('x', 5000)",
        "ADD wider smallint NOT NULL DEFAULT 5, ALTER wider TYPE int",
        "ALTER wider SET DEFAULT 6",
        "ALTER wider TYPE bigint, ALTER list TYPE bigint[]",
        "ALTER wider TYPE numeric(4, 1)",
        "ADD word text DEFAULT 'none'",
        "ALTER word DROP DEFAULT, ALTER word TYPE int USING length(word)",
        "ADD number serial",
    ] {
        rows(&client, &format!("ALTER TABLE t {change}")).await;
    }
    let known = format!("SELECT k, list, length(long), wider FROM t {then} WHERE k > 0");
    assert_eq!(rows(&client, &known).await, ["1 {1,2} 5000 5.0"]);
    assert_eq!(rows(&client, &format!("SELECT word FROM t {then}")).await, ["4"]);
    assert_eq!(refusal(&client, &format!("SELECT number FROM t {then}")).await.0, "0A000");
}

#[tokio::test]
async fn old_times_are_rounded_to_todays_precision() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (a timestamp); INSERT INTO t VALUES ('2020-1-1 0:0:0.6')").await;
    let then = as_of_now(&client).await;
    rows(&client, "ALTER TABLE t ADD b time DEFAULT '1:1:1.6'").await;
    rows(&client, "ALTER TABLE t ALTER a TYPE timestamp(0), ALTER b TYPE time(0)").await;
    let query = format!("SELECT a, b FROM t {then}");
    assert_eq!(rows(&client, &query).await, ["2020-01-01 00:00:01 01:01:02"]);
}

#[tokio::test]
async fn a_backdated_fill_is_not_seen_before_it_committed() {
    let system = System::start(&["--workers", "2"]);
    let (client, batch) = (system.connect().await, system.connect().await);
    let url = url_for(&system, "ann");
    let setup = "CREATE TABLE feed (k int PRIMARY KEY, v int); INSERT INTO feed VALUES (1, 1);
        CREATE TABLE totals (k int, v int); CREATE USER ann;
        GRANT SELECT ON feed TO ann; GRANT ALL ON totals TO ann";
    rows(&client, setup).await;
    // She may not lock what she reads, so her commit has to be backdated.
    let ann = connect(&url).await;
    for (session, fill) in [
        (&ann, "INSERT INTO totals SELECT * FROM feed"),
        (&batch, "CREATE TABLE made AS SELECT * FROM feed"),
    ] {
        rows(session, "BEGIN; SELECT count(*) FROM feed").await;
        rows(&client, "UPDATE feed SET v = v * 2").await;
        let before = as_of_now(&client).await;
        rows(session, &format!("{fill}; COMMIT")).await;
        let table = fill.split(' ').nth(2).unwrap();
        for (as_of, count) in [(before, "0"), (as_of_now(&client).await, "1")] {
            let query = format!("SELECT count(*) FROM {table} {as_of}");
            assert_eq!(rows(&client, &query).await, [count], "{query}");
        }
    }
}

#[tokio::test]
async fn history_survives_compaction_a_failover_an_empty_disk_and_a_restart() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    rows(&client, STOCK).await;
    let mut past = Vec::new();
    let mut change = async |sql| {
        past.push((as_of_now(&client).await, totals(&client, "").await));
        rows(&client, sql).await;
    };
    change("UPDATE stock SET units = units + 1 WHERE sku = 5").await;
    change("UPDATE stock SET units = units + 1").await;
    change("DELETE FROM stock WHERE sku % 3 > 0").await;
    eventually("the horizon has passed", || system.total("undo_bytes") == 0);
    let is_tidy = "SELECT sum(dead_rows) < 100 FROM understudy.cleanup";
    until(&client, is_tidy, &["t"]).await;
    eventually("there is an archive", || system.total("history_bytes") > 0);
    system.kill("worker-0");
    change("TRUNCATE stock; INSERT INTO stock VALUES (1, 1)").await;
    change("UPDATE stock SET units = 2").await;
    let verify = async || {
        let client = system.connect().await;
        for (as_of, expected) in &past {
            assert_eq!(&totals(&client, as_of).await, expected, "{as_of}");
        }
    };
    verify().await;

    std::fs::remove_dir_all(system.directory.path().join("worker-0")).unwrap();
    system.launch("worker-0");
    system.wait_until_serving();
    system.check();
    system.kill("worker-1");
    verify().await;

    succeed(&mut system.command("down"));
    succeed(system.command("up").arg("--detach"));
    verify().await;
}

#[tokio::test]
async fn history_gives_way_to_writers_and_the_error_names_what_is_left() {
    let system = System::start(&["--workers", "2", "--set", "undo_budget=2MiB"]);
    let client = system.connect().await;
    rows(&client, STOCK).await;
    let first = format!("SELECT count(*) FROM stock {}", as_of_now(&client).await);
    // Each round leaves history, until there has been more of it than the budget.
    while client.simple_query(&first).await.is_ok() {
        rows(&client, "UPDATE stock SET units = random() * 1e9").await;
        eventually("only history is left", || system.total("undo_bytes") == 0);
    }
    eventually("it fits", || system.total("history_bytes") <= 2 * (2 << 20));

    // A worker may yet give up a little more.
    let mut query = first;
    while let Err(error) = client.simple_query(&query).await {
        let error = error.as_db_error().unwrap();
        assert_eq!(error.code().code(), "72000");
        if let Some((_, time)) = error.message().split_once("earliest time that can be read is ") {
            let next = format!("SELECT count(*) FROM stock FOR SYSTEM_TIME AS OF '{time}'");
            assert_ne!(std::mem::replace(&mut query, next), query);
        }
    }
}

#[tokio::test]
async fn whoever_fills_the_budget_loses_history_and_the_other_tables_keep_theirs() {
    let system = System::start(&["--workers", "2", "--set", "undo_budget=2MiB"]);
    let client = system.connect().await;
    rows(&client, "CREATE USER ann; CREATE SCHEMA ann AUTHORIZATION ann").await;
    rows(&client, "CREATE TABLE prices (k int PRIMARY KEY, v int)").await;
    rows(&client, "INSERT INTO prices SELECT n, 1 FROM generate_series(1, 10000) n").await;
    let old_prices = format!("SELECT sum(v) FROM prices {}", as_of_now(&client).await);
    rows(&client, "UPDATE prices SET v = 2").await;
    rows(&client, "TRUNCATE prices").await;

    let ann = connect(&url_for(&system, "ann")).await;
    let noise = "SELECT n, (random() * 1e18)::bigint FROM generate_series(1, 50000) n";
    let (update, refill) = (
        "UPDATE scratch SET v = random() * 1e18".to_owned(),
        format!("TRUNCATE scratch; INSERT INTO scratch {noise}"),
    );
    rows(&ann, "SET search_path = ann").await;
    for (writer, change) in [(&ann, &update), (&ann, &refill), (&client, &update)] {
        rows(writer, "CREATE TABLE scratch (k int PRIMARY KEY, v bigint)").await;
        rows(writer, &format!("INSERT INTO scratch {noise}")).await;
        let own = format!("SELECT count(*) FROM scratch {}", as_of_now(writer).await);
        while let Ok(counted) = writer.query_one(&own, &[]).await {
            assert_eq!(counted.get::<_, i64>(0), 50_000);
            rows(writer, change).await;
            eventually("only history is left", || system.total("undo_bytes") == 0);
        }
        assert_eq!(refusal(writer, &own).await.0, "72000");
        eventually("it fits", || system.total("history_bytes") <= 2 * (2 << 20));
        assert_eq!(rows(&client, &old_prices).await, ["10000"]);
        rows(writer, "DROP TABLE scratch").await;
    }

    // Nor do before-images that fill the budget, for the sake of an old snapshot.
    rows(&ann, "CREATE TABLE scratch (k int PRIMARY KEY, v bigint)").await;
    rows(&ann, &format!("INSERT INTO scratch {noise}")).await;
    let holder = system.connect().await;
    rows(&holder, "BEGIN").await;
    let ended = loop {
        match holder.simple_query("SELECT count(*) FROM ann.scratch").await {
            Ok(_) => _ = ann.simple_query(&update).await,
            Err(error) => break error,
        }
    };
    assert_eq!(ended.code().map(|state| state.code()), Some("72000"));
    eventually("the before-images fit", || system.total("undo_bytes") <= 2 * (2 << 20));
    assert_eq!(rows(&client, &old_prices).await, ["10000"]);
}

#[tokio::test]
async fn history_expires() {
    let system = System::start(&["--workers", "2", "--set", "history_retention=2s"]);
    let client = system.connect().await;
    rows(&client, STOCK).await;
    let then = as_of_now(&client).await;
    rows(&client, "UPDATE stock SET units = 0").await;
    rows(&client, "TRUNCATE stock").await;
    eventually("the files are gone", || system.segment_files() == 0);
    assert_eq!(refusal(&client, &format!("SELECT * FROM stock {then}")).await.0, "72000");
}

#[tokio::test]
async fn a_restart_ends_the_history_when_the_retention_is_lowered() {
    let system = System::start(&["--workers", "2", "--set", "history_retention=9h"]);
    let client = system.connect().await;
    rows(&client, STOCK).await;
    let query = format!("SELECT * FROM stock {}", as_of_now(&client).await);
    let file = system.directory.path().join("topology.toml");
    std::fs::write(&file, std::fs::read_to_string(&file).unwrap().replace("\"9h\"", "\"0\""))
        .unwrap();
    rows(&client, &query).await;
    succeed(&mut system.command("restart"));
    assert_eq!(refusal(&client, &query).await.0, "72000");
}

#[tokio::test]
async fn a_time_after_the_snapshot_shows_every_commit_before_it() {
    let system = System::start(&["--workers", "2"]);
    let (reader, writer) = (system.connect().await, system.connect().await);
    rows(&writer, "CREATE TABLE t (k int PRIMARY KEY); CREATE TABLE counts (n bigint)").await;
    let count = "SELECT count(*) FROM t FOR SYSTEM_TIME AS OF now()";
    for k in 1..=5 {
        // The second of these starts from the timestamp that the first had.
        rows(&writer, &format!("INSERT INTO t VALUES ({k})")).await;
        let counted = rows(&writer, &format!("INSERT INTO counts {count} RETURNING n")).await;
        assert_eq!(counted, [k.to_string()]);
    }
    rows(&reader, "BEGIN; SELECT * FROM counts").await;
    rows(&writer, "DELETE FROM t WHERE k = 1").await;
    let query = format!("SELECT count(*) FROM t {}", as_of_now(&writer).await);
    assert_eq!(rows(&reader, &query).await, ["4"]);
    assert_eq!(rows(&reader, "SELECT count(*) FROM t").await, ["4"]);

    // It has now read rows that are about to change, so it cannot be shown a still later time.
    rows(&writer, "DELETE FROM t WHERE k = 2").await;
    assert_eq!(rows(&reader, &query).await, ["4"]);
    let later = format!("SELECT count(*) FROM t {}", as_of_now(&writer).await);
    assert_eq!(refusal(&reader, &later).await.0, "40001");
}

#[tokio::test]
async fn a_time_after_the_snapshot_moves_it_only_for_a_table_that_has_changed_by_then() {
    let system = System::start(&["--workers", "2"]);
    let (reader, writer) = (system.connect().await, system.connect().await);
    rows(&writer, "CREATE TABLE busy AS SELECT 1 n; CREATE TABLE quiet AS SELECT 1 n").await;
    rows(&reader, "BEGIN; SELECT * FROM busy").await;
    let before = as_of_now(&writer).await;
    rows(&writer, "UPDATE busy SET n = 2").await;
    assert_eq!(rows(&reader, &format!("SELECT n FROM busy {before}")).await, ["1"]);
    let after = as_of_now(&writer).await;
    assert_eq!(rows(&reader, &format!("SELECT n FROM quiet {after}")).await, ["1"]);
    assert_eq!(refusal(&reader, &format!("SELECT n FROM busy {after}")).await.0, "40001");
}

#[tokio::test]
async fn a_time_that_is_just_ahead_is_waited_for() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (k int)").await;
    let soon = rows(&client, "SELECT clock_timestamp() + interval '1.5 s'").await.concat();
    let query = format!("SELECT count(*) FROM t FOR SYSTEM_TIME AS OF '{soon}'");
    assert_eq!(rows(&client, &query).await, ["0"]);
    rows(&client, "INSERT INTO t VALUES (1)").await;
    assert_eq!(rows(&client, &query).await, ["0"]);
}

#[tokio::test]
async fn history_is_read_without_locking_the_rows_that_the_reader_has_added_to() {
    let system = System::start(&["--workers", "2"]);
    let (reader, till) = (system.connect().await, system.connect().await);
    rows(&till, "CREATE TABLE t (k int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 5)").await;
    let query = format!("SET lock_timeout = 1; SELECT n FROM t {}", as_of_now(&till).await);
    for client in [&reader, &till] {
        rows(client, "BEGIN; UPDATE t SET n = n + 1 WHERE k = 1").await;
    }
    assert_eq!(rows(&reader, &query).await, ["5"]);
}

/// A restored table keeps its oid, which a table that has been dropped here may have had.
#[tokio::test]
async fn a_restored_table_has_none_of_the_history_of_a_dropped_one() {
    let (system, saved) = (System::start(&["--workers", "2"]), tempfile::TempDir::new().unwrap());
    let (client, holder) = (system.connect().await, system.connect().await);
    rows(&client, STOCK).await;
    succeed(system.command("backup").arg("--to").arg(saved.path()));
    let then = as_of_now(&client).await;
    rows(&holder, "BEGIN; SELECT count(*) FROM stock").await;
    rows(&client, "DROP TABLE stock").await;
    succeed(system.command("restore").arg("--from").arg(saved.path()));
    assert_eq!(totals(&client, &then).await, ["0 NULL"]);
    assert_eq!(totals(&client, &as_of_now(&client).await).await, LOADED);
    assert_eq!(totals(&holder, &then).await, LOADED);
}

#[tokio::test]
async fn a_table_that_was_copied_keeps_its_key() {
    let system = System::start(&["--workers", "2"]);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY, v int, day int)").await;
    rows(&client, "INSERT INTO t VALUES (1, 2, 3)").await;
    let then = as_of_now(&client).await;
    rows(&client, "ALTER TABLE t ALTER day TYPE date USING date '2020-01-01' + day").await;
    assert_eq!(rows(&client, &format!("SELECT k, v FROM t {then} GROUP BY k")).await, ["1 2"]);
    assert_eq!(rows(&client, &format!("SELECT day FROM t {then}")).await, ["2020-01-04"]);
}

/// Adds the milliseconds in the file `CLOCK_ERROR` to the time of day, in the nodes whose names
/// begin with `CLOCK_NODES`.
const WRONG_CLOCK: &str = r#"
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <fcntl.h>
    #include <stdlib.h>
    #include <string.h>
    #include <sys/mman.h>
    #include <time.h>
    static volatile long *error;
    static int (*true_clock)(clockid_t, struct timespec *);
    __attribute__((constructor)) static void start(int count, char **words) {
        char *nodes = getenv("CLOCK_NODES");
        while (count--) if (!strncmp(words[count], nodes, strlen(nodes)))
            error = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_ERROR"), O_RDONLY), 0);
    }
    int clock_gettime(clockid_t clock, struct timespec *time) {
        if (!true_clock) true_clock = dlsym(RTLD_NEXT, "clock_gettime");
        int status = true_clock(clock, time);
        if (clock == CLOCK_REALTIME && error) {
            long shown = time->tv_sec * 1000000000 + time->tv_nsec + *error * 1000000;
            *time = (struct timespec) {shown / 1000000000, shown % 1000000000};
        }
        return status;
    }"#;

fn set_clock_error(folder: &tempfile::TempDir, milliseconds: i64) {
    let mut options = std::fs::File::options();
    let file = options.create(true).truncate(false).write(true).open(folder.path().join("error"));
    std::io::Write::write_all(&mut file.unwrap(), &milliseconds.to_ne_bytes()).unwrap();
}

fn start_with_wrong_clock(nodes: &str, milliseconds: i64) -> (System, tempfile::TempDir) {
    let folder = tempfile::TempDir::new().unwrap();
    let path = |name| folder.path().join(name).display().to_string();
    std::fs::write(path("clock.c"), WRONG_CLOCK).unwrap();
    succeed(Command::new("cc").args([
        "-shared",
        "-fPIC",
        "-o",
        &path("clock.so"),
        &path("clock.c"),
    ]));
    set_clock_error(&folder, milliseconds);
    let environment = [
        ("LD_PRELOAD", path("clock.so")),
        ("CLOCK_NODES", nodes.to_owned()),
        ("CLOCK_ERROR", path("error")),
    ];
    (System::start_in(&environment, &["--workers", "2"]), folder)
}

#[tokio::test]
async fn a_gateway_with_a_wrong_clock_reads_as_of_the_true_present() {
    for error in [7_200_000, -7_200_000] {
        let (system, _folder) = start_with_wrong_clock("gateway-0", error);
        let client = system.connect().await;
        rows(&client, STOCK).await;
        rows(&client, "CREATE VIEW present AS SELECT * FROM stock FOR SYSTEM_TIME AS OF now()")
            .await;
        assert_eq!(rows(&client, "SELECT count(*) FROM present").await, ["50000"]);
        for time in ["now()", "statement_timestamp()", "clock_timestamp()", "'now'"] {
            assert_eq!(totals(&client, &format!("FOR SYSTEM_TIME AS OF {time}")).await, LOADED);
        }
        for (sign, sqlstate) in [("+", "22023"), ("-", "72000")] {
            let query =
                format!("SELECT * FROM stock FOR SYSTEM_TIME AS OF now() {sign} interval '1h'");
            assert_eq!(refusal(&client, &query).await.0, sqlstate);
        }
        let noted =
            rows(&client, "VALUES (now()), (statement_timestamp()), (clock_timestamp())").await;
        // The gateway knows the council's clock only to within a round trip.
        rows(&client, "SELECT pg_sleep(0.1); DELETE FROM stock").await;
        for time in noted {
            assert_eq!(totals(&client, &format!("FOR SYSTEM_TIME AS OF '{time}'")).await, LOADED);
        }
    }
}

#[tokio::test]
async fn the_present_lacks_no_commit_after_several_small_steps_back() {
    let (system, folder) = start_with_wrong_clock("council-", 0);
    let (till, reader) = (system.connect().await, system.connect().await);
    rows(&till, "CREATE TABLE sales (n int); CREATE TABLE other (n int)").await;
    rows(&till, "SELECT pg_sleep(1); INSERT INTO sales VALUES (1)").await;
    rows(&reader, "BEGIN").await;
    for step in 1..=3 {
        set_clock_error(&folder, -80 * step);
        rows(&till, "SELECT pg_sleep(0.3); INSERT INTO other VALUES (1)").await;
    }
    let count = "SELECT count(*) FROM sales FOR SYSTEM_TIME AS OF now()";
    // A member that stalls between two readings of its clocks may take a step for a jump.
    match reader.query_one(count, &[]).await {
        Ok(row) => assert_eq!(row.get::<_, i64>(0), 1),
        Err(error) => assert_eq!(error.code().unwrap().code(), "72000"),
    }
}

#[tokio::test]
async fn the_time_follows_a_council_whose_clocks_are_set_back() {
    let (system, folder) = start_with_wrong_clock("council-", 7_200_000);
    let client = system.connect().await;
    let soon = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 3_600;
    let is_ahead = format!("SELECT now() > to_timestamp({soon})");
    assert_eq!(rows(&client, &is_ahead).await, ["t"]);
    set_clock_error(&folder, 0);
    crate::support::until(&client, &is_ahead, &["f"]).await;
}
