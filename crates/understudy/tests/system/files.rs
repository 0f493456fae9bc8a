//! `COPY` from and to files, in a folder and in a real S3-compatible server.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::TempDir;
use tokio_postgres::Client;

use crate::roles::url_for;
use crate::support::{
    System, connect, eventually, fail, free_port, give_back, refusal, repository, rows, succeed,
    until,
};

const SALE: &str = "CREATE TABLE sale (id int PRIMARY KEY, name text NOT NULL,
    price numeric(6,2) DEFAULT 7 CHECK (price >= 0))";
const TOTALS: &str = "SELECT count(*), sum(id), sum(length(name)), sum(price) FROM sale";
const ALL_SALES: &str = "500000 124999750000 5388890 2497500.00";

pub fn python() -> Command {
    Command::new(repository().join("target/clients/bin/python"))
}

/// A system that may use one folder, which holds the files of `make_files.py`.
async fn with_files(workers: &str) -> (System, Client, TempDir, String) {
    let folder = TempDir::new().unwrap();
    let path = folder.path().to_str().unwrap().to_owned();
    succeed(python().arg(repository().join("tests/clients/make_files.py")).arg(&path));
    let system = System::start(&["--workers", workers, "--set", &format!("file_locations={path}")]);
    let client = system.connect().await;
    rows(&client, SALE).await;
    (system, client, folder, path)
}

/// The totals of what `source` loads, which is then rolled back.
async fn totals_of(client: &Client, source: &str) -> String {
    rows(client, &format!("BEGIN; COPY sale FROM {source}; {TOTALS}; ROLLBACK")).await.concat()
}

/// The SQLSTATE and the detail with which `sql` must fail.
async fn detail(client: &Client, sql: &str) -> String {
    let error = client.simple_query(sql).await.expect_err(sql);
    let error = error.as_db_error().unwrap();
    format!("{} {}", error.code().code(), error.detail().unwrap_or(error.message()))
}

#[tokio::test]
async fn other_programs_files_are_loaded() {
    let (_system, client, _folder, path) = with_files("3").await;
    for source in ["sales' (FORMAT parquet)", "s*/*.parquet'"] {
        assert_eq!(totals_of(&client, &format!("'{path}/{source}")).await, ALL_SALES);
    }
    for file in ["long.csv", "long.csv.gz", "long.zst"] {
        let totals = totals_of(&client, &format!("'{path}/{file}' (FORMAT csv, HEADER)")).await;
        assert_eq!(totals, "600000 179999700000 7688890 900000.00", "{file}");
    }
    let dense = totals_of(&client, &format!("'{path}/dense.parquet'")).await;
    assert_eq!(totals_of(&client, &format!("'{path}/sparse.parquet'")).await, dense);

    let foreign = format!(
        "CREATE TABLE t (small int2, big numeric, ratio float8, exact numeric(5,2), label char(3),
            day date, local timestamp(3), instant timestamptz, span interval, token uuid,
            list int8[], document jsonb, nothing int);
        COPY t FROM '{path}/foreign.parquet'; COPY t (local) FROM '{path}/spark.parquet';
        SELECT * FROM t WHERE small > 0; SELECT min(local) FROM t"
    );
    let expected = "200 18446744073709551615 1.5 1.24 ab  2024-02-29 2024-02-29 01:02:03.457 \
        2024-02-29 01:02:03+00 00:01:30 00000000-0000-0000-0000-000000000007 {1,NULL} \
        {\"a\": 2, \"b\": 1} NULL";
    assert_eq!(rows(&client, &foreign).await, [expected, "1500-01-01 00:00:00"]);

    // Only the gateway can call a sequence.
    let numbered = format!(
        "CREATE TABLE u (number serial, name text UNIQUE, author text DEFAULT current_user);
        COPY u (name) FROM '{path}/dense.parquet';
        SELECT count(DISTINCT number), min(author) FROM u"
    );
    assert_eq!(rows(&client, &numbered).await, ["100000 understudy"]);
    for (sql, state) in [
        ("u (name) FROM 'DIR/dense.parquet'", "23505"),
        ("u FROM 'DIR/dense.parquet'", "22P04"),
        ("sale FROM 'DIR/cut.parquet'", "22P04"),
        ("sale FROM 'DIR/long.csv' (FORMAT parquet)", "22P04"),
        ("sale FROM 'DIR/missing*'", "58P01"),
        ("sale FROM 'DIR/dense.parquet' (HEADER)", "0A000"),
    ] {
        let sql = format!("COPY {}", sql.replace("DIR", &path));
        assert_eq!(refusal(&client, &sql).await.0, state, "{sql}");
    }
}

#[tokio::test]
async fn intervals_uuids_and_lists_keep_their_values() {
    let (_system, client, _folder, path) = with_files("2").await;
    let (span, token) = ("1 year 2 mons 3 days 700:00:00", "550e8400-e29b-41d4-a716-446655440000");
    for types in [["interval", "uuid"], ["text", "text"]] {
        let [of_span, of_token] = types;
        let load = format!(
            "BEGIN; CREATE TABLE t (span {of_span}, spans {of_span}[], token {of_token},
                tokens {of_token}[], prices numeric[]);
            COPY t FROM '{path}/annotated.parquet'; SELECT * FROM t; ROLLBACK"
        );
        let expected = format!("{span} {{\"{span}\",NULL}} {token} {{{token}}} {{1.50}}");
        assert_eq!(rows(&client, &load).await, [expected]);
    }
    let load = format!(
        "CREATE TABLE t (word text, words text[]); COPY t FROM '{path}/unmarked.parquet';
        COPY t FROM '{path}/fixed.parquet'; SELECT * FROM t ORDER BY word"
    );
    assert_eq!(rows(&client, &load).await, ["a {a}", "b {b}"]);

    // No row is to blame when a sequence runs out.
    rows(&client, "CREATE TABLE u (n smallserial, name text)").await;
    let load = format!("COPY u (name) FROM '{path}/dense.parquet' (ON_ERROR ignore)");
    assert_eq!(refusal(&client, &load).await.0, "2200H");
}

#[tokio::test]
async fn a_column_of_nulls_may_have_any_type() {
    let (_system, client, _folder, path) = with_files("2").await;
    let export = |value, name| {
        format!("COPY (SELECT 1 AS id, {value}::float8 AS day) TO '{path}/{name}.parquet'")
    };
    let (nulls, value) = (export("NULL", "nulls"), export("1", "value"));
    rows(&client, &format!("{nulls}; {value}; CREATE TABLE t (id int, day date)")).await;
    let loaded = rows(&client, &format!("COPY t FROM '{path}/nulls.parquet'; TABLE t")).await;
    assert_eq!(loaded, ["1 NULL"]);
    let load = format!("COPY t FROM '{path}/value.parquet' (ON_ERROR ignore)");
    assert_eq!(refusal(&client, &load).await.0, "42804");
}

#[tokio::test]
async fn a_real_keeps_all_its_digits_as_a_numeric() {
    let (_system, client, _folder, path) = with_files("2").await;
    let load = format!(
        "CREATE TABLE t (n int, amount numeric);
        COPY t FROM '{path}/reals.parquet'; SELECT amount FROM t ORDER BY n"
    );
    let amounts = ["12345.67", "1234567", "0.1", "20", "-0.0000001", "NaN", "-Infinity", "NULL"];
    assert_eq!(rows(&client, &load).await, amounts);
    let load = format!(
        "CREATE TABLE u (amount numeric(12, 2));
        COPY u (amount) FROM '{path}/reals.parquet' (ON_ERROR ignore);
        SELECT amount FROM u WHERE amount BETWEEN 100 AND 1e9 ORDER BY 1"
    );
    assert_eq!(rows(&client, &load).await, ["12345.67", "1234567.00"]);
}

#[tokio::test]
async fn a_double_and_a_list_of_floats_keep_all_their_digits_as_numerics() {
    let (_system, client, _folder, path) = with_files("2").await;
    let load = format!(
        "CREATE TABLE t (n int, amount numeric, doubles numeric[], reals numeric[]);
        COPY t FROM '{path}/doubles.parquet'; SELECT amount, doubles, reals FROM t ORDER BY n"
    );
    let expected = [
        "1234567890123456 {1234567890123456,NULL} {12345.67}",
        "12345678901234.56 {12345678901234.56,NULL} {1234567}",
        "0.30000000000000004 {0.30000000000000004,NULL} {0.1}",
        "0 {0,NULL} {20}",
        "10000000000000000000000 {10000000000000000000000,NULL} {-0.0000001}",
        "-0.0000001 {-0.0000001,NULL} {NaN}",
        "Infinity {Infinity,NULL} {-Infinity}",
        "NULL {NULL,NULL} {NULL}",
    ];
    assert_eq!(rows(&client, &load).await, expected);
    let load = format!(
        "CREATE TABLE u (n int, amount numeric(20, 2));
        COPY u (n, amount) FROM '{path}/doubles.parquet' (REJECT_LIMIT 2); TABLE u ORDER BY n"
    );
    let expected =
        ["0 1234567890123456.00", "1 12345678901234.56", "2 0.30", "3 0.00", "5 0.00", "7 NULL"];
    assert_eq!(rows(&client, &load).await, expected);
}

#[tokio::test]
async fn an_int96_is_an_instant_unless_the_file_says_that_it_is_local() {
    let (_system, client, _folder, path) = with_files("2").await;
    rows(&client, "CREATE TABLE t (at timestamptz, times timestamptz[])").await;
    rows(&client, "SET TimeZone = 'Asia/Tokyo'").await;
    for (file, hour) in [("noon_utc", 21), ("noon_local", 12)] {
        let load = format!(
            "BEGIN; COPY t FROM '{path}/{file}.parquet'; SELECT at, times[1] FROM t; ROLLBACK"
        );
        let moment = format!("2024-01-01 {hour}:00:00+09");
        assert_eq!(rows(&client, &load).await, [format!("{moment} {moment}")]);
    }
}

#[tokio::test]
async fn a_bad_row_fails_the_load_with_its_place_unless_it_may_be_rejected() {
    let (_system, client, folder, path) = with_files("3").await;
    let few = "1,\"a\nb\",1\n2,b\n3,c,-1\n4,,1\n5,e,1,1\n6,f,x\n7,g,1\n";
    fs::write(folder.path().join("few.csv"), few).unwrap();
    fs::write(folder.path().join("twice.csv"), "1,a,1\n2,b,1\n1,c,1\n").unwrap();
    fs::write(folder.path().join("open.csv"), "1,a,1\n2,\"b,1\n3,c,1\n").unwrap();
    for (file, options, state, place) in [
        ("long-bad.csv", "csv, HEADER", "22P02", "line 1100002, column id"),
        ("bad.parquet", "parquet", "22003", "line 12346, column id"),
        ("few.csv", "csv", "22P04", "line 3"),
        ("few.csv", "csv, REJECT_TABLE bad, REJECT_LIMIT 4", "22P02", "line 7, column price"),
        ("twice.csv", "csv", "23505", "line 3: Key (id)=(1) already exists."),
        ("open.csv", "csv, ON_ERROR ignore", "22P04", "line 2"),
    ] {
        let sql = format!("COPY sale FROM '{path}/{file}' (FORMAT {options})");
        let expected = format!("{state} COPY sale, file \"{path}/{file}\", {place}");
        assert_eq!(detail(&client, &sql).await, expected);
    }
    assert_eq!(rows(&client, "SELECT count(*), to_regclass('bad') FROM sale").await, ["0 NULL"]);

    let load = |file, format| {
        format!("TRUNCATE sale; COPY sale FROM '{path}/{file}' (FORMAT {format}, REJECT_TABLE bad)")
    };
    rows(&client, &load("few.csv", "csv")).await;
    assert_eq!(rows(&client, "SELECT id FROM sale ORDER BY 1").await, ["1", "7"]);
    rows(&client, &load("bad.parquet", "parquet")).await;
    assert_eq!(rows(&client, "SELECT count(*) FROM sale").await, ["19997"]);
    let rejects = "SELECT line, column_name, sqlstate, data FROM bad ORDER BY line";
    let expected = [
        "3 NULL 22P04 2,b",
        "4 NULL 23514 3,c,-1",
        "5 NULL 23502 4,,1",
        "6 NULL 22P04 5,e,1,1",
        "7 price 22P02 6,f,x",
        "12346 id 22003 1099511627776,a,1.0",
        "15001 NULL 23502 15000,,1.0",
        "17001 name 22021 17000,a\u{fffd},1.0",
    ];
    assert_eq!(rows(&client, rejects).await, expected);
}

#[tokio::test]
async fn a_load_shows_its_progress_and_outlives_a_worker() {
    let (system, client, _folder, path) = with_files("4").await;
    // Each task of the last round has rows that must wait for these.
    let blocker = system.connect().await;
    let block = "BEGIN; INSERT INTO sale SELECT n, '' FROM generate_series(150000, 199999, 100) n";
    for (victim, signal) in [("worker-1", Signal::SIGKILL), ("worker-2", Signal::SIGSTOP)] {
        rows(&client, "TRUNCATE sale").await;
        rows(&blocker, block).await;
        let load = format!("COPY sale FROM '{path}/sparse.parquet'");
        let interfere = async {
            let watcher = system.connect().await;
            let progress = "SELECT command, relid::regclass, tuples_processed > 50000,
                bytes_processed BETWEEN 1 AND bytes_total FROM pg_stat_progress_copy";
            until(&watcher, progress, &["COPY FROM sale t t"]).await;
            let waits = "SELECT count(*) > 0 FROM understudy.lock_waits";
            until(&watcher, waits, &["t"]).await;
            assert_eq!(rows(&watcher, "SELECT count(*) FROM sale").await, ["0"]);
            system.signal(victim, signal);
            rows(&blocker, "ROLLBACK").await;
        };
        let (count, ()) = tokio::join!(client.execute(&load, &[]), interfere);
        assert_eq!(count.unwrap(), 100_000);
        match signal {
            Signal::SIGKILL => system.launch(victim),
            _ => system.signal(victim, Signal::SIGCONT),
        }
        system.wait_until_serving();
        assert_eq!(rows(&client, TOTALS).await, ["100000 14999950000 1100000 499500.00"]);
    }
    system.check();
}

/// A load of one task on two workers, which cannot end before `blocker` does.
struct BlockedLoad {
    system: System,
    blocker: Client,
    load: tokio::task::JoinHandle<Result<u64, tokio_postgres::Error>>,
    _folder: TempDir,
}

impl BlockedLoad {
    async fn start() -> BlockedLoad {
        let (system, client, _folder, path) = with_files("2").await;
        let lines = (0..5_000).map(|id| format!("{id},a\n"));
        std::fs::write(format!("{path}/few.csv"), String::from_iter(lines)).unwrap();
        let blocker = system.connect().await;
        rows(&blocker, "BEGIN; INSERT INTO sale SELECT n, '' FROM generate_series(1, 50) n").await;
        let load = format!("COPY sale (id, name) FROM '{path}/few.csv' (FORMAT csv)");
        let load = tokio::spawn(async move { client.execute(&load, &[]).await });
        let waits = "SELECT count(*) > 0 FROM understudy.lock_waits";
        until(&system.connect().await, waits, &["t"]).await;
        BlockedLoad { system, blocker, load, _folder }
    }

    /// The task moves to the other worker each time, so all but the first of these strike it.
    fn end_workers_in_turn(&self, signal: Signal, times: usize) {
        for name in ["worker-0", "worker-1"].into_iter().cycle().take(times) {
            self.system.end_by(name, signal);
            self.system.launch(name);
            self.system.wait_until_serving();
        }
    }

    async fn finish(self) -> Result<u64, tokio_postgres::Error> {
        rows(&self.blocker, "ROLLBACK").await;
        let count = self.load.await.unwrap()?;
        let stored = rows(&self.system.connect().await, "SELECT count(*) FROM sale").await;
        assert_eq!(stored, [count.to_string()]);
        Ok(count)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_outlives_any_number_of_deaths_that_it_has_not_caused() {
    let blocked = BlockedLoad::start().await;
    blocked.end_workers_in_turn(Signal::SIGKILL, 12);
    assert_eq!(blocked.finish().await.unwrap(), 5_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_under_which_workers_keep_crashing_is_given_up() {
    let blocked = BlockedLoad::start().await;
    for _ in 0..6 {
        if !blocked.load.is_finished() {
            blocked.end_workers_in_turn(Signal::SIGABRT, 2);
        }
    }
    let error = blocked.finish().await.unwrap_err();
    assert!(error.as_db_error().unwrap().message().contains("keep dying"), "{error:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_outlives_a_pause_of_its_gateway() {
    let blocked = BlockedLoad::start().await;
    let gateway = blocked.system.node("gateway-0")["pid"].as_i64().unwrap();
    let signal = |signal| kill(Pid::from_raw(gateway as i32), signal).unwrap();
    signal(Signal::SIGSTOP);
    tokio::time::sleep(3 * understudy_host::DOWN_AFTER).await;
    signal(Signal::SIGCONT);
    assert_eq!(blocked.finish().await.unwrap(), 5_000);
}

#[tokio::test]
async fn a_check_that_has_no_room_for_a_batch_is_given_fewer_rows() {
    let folder = tempfile::TempDir::new().unwrap();
    let path = folder.path().to_str().unwrap();
    let allowed = format!("file_locations={path}");
    let system =
        System::start(&["--workers", "2", "--set", &allowed, "--set", "worker_memory=256MiB"]);
    let client = system.connect().await;
    let lines: String = (1..=10_000).map(|line| format!("{line}\t{line:0100}\n")).collect();
    std::fs::write(format!("{path}/lines"), lines).unwrap();
    for (table, limit) in [("good", 20_000), ("bad", 7_777)] {
        let check = format!("length(repeat(note, 200)) > 0 AND k <> {limit}");
        rows(&client, &format!("CREATE TABLE {table} (k int, note text, CHECK ({check}))")).await;
    }
    let load = format!("COPY good FROM '{path}/lines'; SELECT count(*) FROM good");
    assert_eq!(rows(&client, &load).await, ["10000"]);
    let refused = client.simple_query(&format!("COPY bad FROM '{path}/lines'")).await.unwrap_err();
    let detail = refused.as_db_error().unwrap().detail().unwrap();
    assert!(detail.contains("line 7777"), "{detail}");
}

#[tokio::test]
async fn a_load_that_has_been_cancelled_gives_up_its_turn() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().to_str().unwrap();
    fs::write(format!("{path}/many"), "1\n".repeat(400_000)).unwrap();
    fs::write(format!("{path}/one"), "1\n").unwrap();
    let system = System::start(&["--workers", "2", "--set", &format!("file_locations={path}")]);
    let client = system.connect().await;
    let setup = "CREATE TABLE slow (a int CHECK (length(factorial(a * 20000)::text) > 0));
        CREATE TABLE quick (a int); SET statement_timeout = '100ms'";
    rows(&client, setup).await;
    // Each would work for many minutes, and there are four turns.
    for _ in 0..20 {
        assert_eq!(refusal(&client, &format!("COPY slow FROM '{path}/many'")).await.0, "57014");
    }
    rows(&client, "SET statement_timeout = '60s'").await;
    rows(&client, &format!("COPY quick FROM '{path}/one'")).await;
}

#[tokio::test]
async fn every_encoding_of_parquet_is_loaded() {
    let (_system, client, _folder, path) = with_files("2").await;
    rows(&client, "CREATE TABLE t (id int, word text, words text[], pair int[])").await;
    rows(&client, &format!("COPY t FROM '{path}/encodings/' (FORMAT parquet)")).await;
    let right = "SELECT count(*), count(DISTINCT id) FROM t WHERE pair = ARRAY[id, 1]
        AND word IS NOT DISTINCT FROM CASE WHEN id % 7 > 0 THEN 'a long prefix ' || id END
        AND words = ARRAY[word, 'b']";
    assert_eq!(rows(&client, right).await, ["48000 3000"]);
}

#[tokio::test]
async fn what_is_exported_comes_back_the_same() {
    let (system, client, folder, path) = with_files("4").await;
    let odd = "CREATE TABLE odd AS SELECT 1.10 AS a, '{1,NULL}'::int[] AS b, 'x\"\n' AS c,
        gen_random_uuid() AS d, interval '1 mon -2 days' AS e, now() AS f, '\\x00'::bytea AS g,
        '{}'::jsonb AS h, 'NaN'::real AS i, 'infinity'::date AS j, '{1.5}'::numeric[] AS k,
        '{a,b}'::text[] AS l, '12:00'::time AS m";
    rows(&client, &format!("{odd}; COPY sale FROM '{path}/sales/*.parquet'")).await;
    system.kill("worker-2");
    for (place, format, compression) in [
        ("a/", "parquet", ""),
        ("b/c/", "csv, HEADER", ", COMPRESSION zstd"),
        ("d.gz", "text", ""),
        ("e/", "binary", ""),
    ] {
        let odd = "a, b, c, d, e, f, g, h, i, j, k::text, l, m";
        for (table, columns) in [("sale", "*"), ("odd", odd)] {
            let place = format!("'{path}/{table}-{place}' (FORMAT {format}");
            let sql = format!(
                "BEGIN; COPY {table} TO {place}{compression}); CREATE TABLE back (LIKE {table});
                COPY back FROM {place}); SELECT count(*) = (SELECT count(*) FROM {table}) FROM back;
                SELECT count(*) FROM (SELECT {columns} FROM {table}
                    EXCEPT SELECT {columns} FROM back) lost; ROLLBACK"
            );
            assert_eq!(rows(&client, &sql).await, ["t", "0"], "{place}");
        }
    }
    let names = |name: &str| {
        let entries = fs::read_dir(folder.path().join(name)).unwrap();
        let mut names: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
        names.sort();
        names
    };
    assert!(names("sale-a").len() >= 3, "each worker writes its own rows");
    let read = format!(
        "import duckdb; print(*duckdb.sql(\"{}\").fetchone())",
        TOTALS.replace("sale", &format!("'{path}/sale-a/*.parquet'"))
    );
    assert_eq!(succeed(python().args(["-c", &read])).trim(), ALL_SALES);

    let export = |query: &str, to: &str| format!("COPY ({query}) TO '{path}/{to}' CSV HEADER");
    let first = |name| fs::read_to_string(&names(name)[0]).unwrap();
    rows(&client, &export("SELECT id FROM sale WHERE id < 3 ORDER BY id DESC", "sorted/")).await;
    assert_eq!(first("sorted"), "id\n2\n1\n0\n");
    rows(&client, &export("SELECT id FROM sale WHERE name = ''", "empty/")).await;
    assert_eq!(first("empty"), "id\n");
    rows(&client, &export("DELETE FROM sale WHERE id = 7 RETURNING name", "gone/")).await;
    assert_eq!(first("gone"), "name\nitem 7\n");
    assert_eq!(refusal(&client, &export("SELECT 1", "sorted")).await.0, "58P02");
    let failing = export("SELECT 1 / (id - 499999) FROM sale", "failed/");
    assert_eq!(refusal(&client, &failing).await.0, "22012");
    eventually("a failed export has left nothing", || names("failed").is_empty());
}

#[tokio::test]
async fn half_of_an_export_is_not_loaded() {
    const DIE_AT_THE_SECOND_FILE: &str = r#"
        #include <fcntl.h>
        #include <signal.h>
        #include <stdio.h>
        #include <string.h>
        #include <unistd.h>
        static volatile int moved;
        int rename(const char *from, const char *to) {
            if (strstr(to, "part-00001")) {
                while (!moved) usleep(1000);
                kill(getpid(), SIGKILL);
            }
            int outcome = renameat(AT_FDCWD, from, AT_FDCWD, to);
            if (strstr(to, "part-00000")) moved = 1;
            return outcome;
        }"#;
    let folder = TempDir::new().unwrap();
    let path = folder.path().to_str().unwrap();
    let (source, library) = (format!("{path}/die.c"), format!("{path}/die.so"));
    fs::write(&source, DIE_AT_THE_SECOND_FILE).unwrap();
    succeed(Command::new("cc").args(["-shared", "-fPIC", "-o", &library, &source]));
    let locations = format!("file_locations={path}");
    let options = ["--workers", "3", "--set", &locations, "--no-restart"];
    let system = System::start_in(&[("LD_PRELOAD", library)], &options);
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t AS SELECT generate_series(1, 400000) AS n").await;
    let export = format!("COPY t TO '{path}/out/' (FORMAT parquet)");
    assert!(client.simple_query(&export).await.unwrap_err().is_closed());

    eventually("the gateway has died", || system.node("gateway-0")["pid"].is_null());
    system.launch("gateway-0");
    system.wait_until_serving();
    let load = format!("COPY t FROM '{path}/out/' (FORMAT parquet)");
    assert_eq!(refusal(&system.connect().await, &load).await.0, "55000");
}

#[tokio::test]
async fn only_some_users_may_use_files_and_only_in_some_places() {
    let folder = TempDir::new().unwrap();
    let (root, path) = (folder.path(), folder.path().to_str().unwrap());
    for name in ["data", "data2"] {
        fs::create_dir(root.join(name)).unwrap();
        fs::write(root.join(name).join("one"), "1\n").unwrap();
    }
    std::os::unix::fs::symlink(root.join("data2"), root.join("data/link")).unwrap();
    let setting = format!("file_locations={path}/data");
    let system = System::start(&["--workers", "2", "--set", &setting]);
    let client = system.connect().await;
    let users = "CREATE TABLE t (a int); CREATE TABLE secret (a int); CREATE USER ann PASSWORD 'a';
        GRANT SELECT, INSERT ON t TO ann";
    rows(&client, users).await;
    for place in ["data2/one", "data/../data2/one", "data/link/one", "data/link/", "data/*/one"] {
        for direction in ["FROM", "TO"].iter().filter(|it| **it == "FROM" || !place.contains('*')) {
            let sql = format!("COPY t {direction} '{path}/{place}'");
            assert_eq!(refusal(&client, &sql).await.0, "42501", "{sql}");
        }
    }
    assert_eq!(fs::read_dir(root.join("data2")).unwrap().count(), 1);

    let ann = connect(&url_for(&system, "ann:a")).await;
    let (load, export) = (format!("FROM '{path}/data/one'"), format!("TO '{path}/data/out'"));
    let is_refused = async |sql: String| refusal(&ann, &sql).await.0 == "42501";
    assert!(is_refused(format!("COPY t {load}")).await);
    rows(&client, "GRANT pg_read_server_files TO ann").await;
    rows(&ann, &format!("COPY t {load}")).await;
    assert!(is_refused(format!("COPY secret {load}")).await);
    assert!(is_refused(format!("COPY t {load} (REJECT_TABLE secret)")).await);
    assert!(is_refused(format!("COPY t {export}")).await);
    rows(&client, "GRANT pg_write_server_files TO ann").await;
    rows(&ann, &format!("COPY t {export}")).await;
    assert!(is_refused(format!("COPY secret {export}")).await);
    assert_eq!(refusal(&client, "ALTER ROLE pg_read_server_files LOGIN").await.0, "42939");
}

/// SeaweedFS, with one bucket, `lake`, which only the holder of the keys can use.
struct ObjectStore {
    server: Child,
    ports: [u16; 2],
    _directory: TempDir,
}

const ACCESS_KEY: &str = "key-of-the-test";
const SECRET_KEY: &str = "secret-of-the-test";

impl ObjectStore {
    fn start() -> ObjectStore {
        let (directory, ports) = (TempDir::new().unwrap(), [free_port(), free_port()]);
        let mut command = Command::new(repository().join("target/clients/bin/weed"));
        command.args(["mini", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-bucket=lake"]);
        command.args(["-master.telemetry=false", "-admin.ui=false", "-webdav=false"]);
        command.args(["-s3.port.iceberg=0", "-s3.port.lance=0"]);
        for (offset, part) in (0..).zip(["s3", "master", "volume", "filer", "admin"]) {
            command.arg(format!("-{part}.port={}", ports[0] + offset));
            command.arg(format!("-{part}.port.grpc={}", ports[1] + offset));
        }
        let log = directory.path().join("log");
        command.envs([("AWS_ACCESS_KEY_ID", ACCESS_KEY), ("AWS_SECRET_ACCESS_KEY", SECRET_KEY)]);
        command.stdout(fs::File::create(&log).unwrap()).stderr(Stdio::null());
        let server = command.current_dir(directory.path()).spawn().unwrap();
        let store = ObjectStore { server, ports, _directory: directory };
        eventually("S3 is served", || fs::read_to_string(&log).unwrap().contains("ready to use"));
        store
    }

    fn environment(&self, secret: &str) -> [(&'static str, String); 4] {
        [
            ("AWS_ENDPOINT", format!("http://127.0.0.1:{}", self.ports[0])),
            ("AWS_ALLOW_HTTP", "true".to_owned()),
            ("AWS_ACCESS_KEY_ID", ACCESS_KEY.to_owned()),
            ("AWS_SECRET_ACCESS_KEY", secret.to_owned()),
        ]
    }

    fn system(&self, secret: &str, workers: &str, folder: &str) -> System {
        let environment = self.environment(secret);
        let setting = format!("file_locations=s3://lake/shop,{folder}");
        System::start_in(&environment, &["--workers", workers, "--set", &setting])
    }
}

impl Drop for ObjectStore {
    fn drop(&mut self) {
        _ = self.server.kill().and_then(|()| self.server.wait());
        self.ports.into_iter().for_each(give_back);
    }
}

fn has_a_key(directory: &Path) -> bool {
    let files = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    files.filter_map(|file| fs::read_to_string(file).ok()).any(|text| text.contains("-of-the-test"))
}

#[tokio::test]
async fn an_object_store_takes_exports_loads_and_backups() {
    let (store, folder) = (ObjectStore::start(), TempDir::new().unwrap());
    let path = folder.path().to_str().unwrap();
    succeed(python().arg(repository().join("tests/clients/make_files.py")).arg(path));
    let system = store.system(SECRET_KEY, "3", path);
    let client = system.connect().await;
    rows(&client, &format!("{SALE}; COPY sale FROM '{path}/sales/*.parquet'")).await;
    // The padding makes an object of several parts.
    let exports = "COPY sale TO 's3://lake/shop/a b%2f/' (FORMAT parquet);
        COPY (SELECT id, name, lpad(price::text, 40) FROM sale) TO 's3://lake/shop/one.csv' CSV;
        COPY sale TO 's3://lake/shop/text/' (COMPRESSION gzip)";
    rows(&client, exports).await;
    let job = |system: &System, command: &str, option: &str| {
        let mut command = system.command(command);
        command.args([option, "s3://lake/backups/monday"]);
        command
    };
    succeed(&mut job(&system, "backup", "--to"));
    assert!(fail(&mut job(&system, "backup", "--to")).contains("not empty"));
    rows(&client, "TRUNCATE sale").await;
    for source in ["a b%2f' (FORMAT parquet)", "a*/*.parquet'", "one.csv' CSV", "text/'"] {
        assert_eq!(totals_of(&client, &format!("'s3://lake/shop/{source}")).await, ALL_SALES);
    }
    for (sql, state) in [
        ("FROM 's3://lake/backups/monday/manifest.json'", "42501"),
        ("FROM 's3://lake/shop/%2e%2e/backups/monday/manifest.json'", "58P01"),
        ("FROM 's3://lake/shop/tex'", "58P01"),
        ("TO 's3://lake/shop2/'", "42501"),
        ("TO 's3://lake/shop/text/'", "58P02"),
    ] {
        assert_eq!(refusal(&client, &format!("COPY sale {sql}")).await.0, state, "{sql}");
    }

    let other = store.system(SECRET_KEY, "2", path);
    succeed(&mut job(&other, "restore", "--from"));
    assert_eq!(rows(&other.connect().await, TOTALS).await, [ALL_SALES]);

    let series = "s3://lake/backups/series";
    succeed(system.command("backup").args(["--to", series, "--incremental"]));
    succeed(system.command("backup").args(["--to", series, "--incremental", "--new-chain"]));
    rows(&client, "DELETE FROM sale WHERE id % 100 = 0").await;
    succeed(system.command("backup").args(["--to", series, "--incremental"]));
    let pruned = succeed(
        system
            .command("backup")
            .envs(store.environment(SECRET_KEY))
            .args(["--prune", series, "--keep", "1"]),
    );
    assert!(pruned.contains("Removed 1 backups"), "{pruned}");
    succeed(
        system.command("backup").envs(store.environment(SECRET_KEY)).args(["--verify", series]),
    );
    succeed(other.command("restore").args(["--from", series, "--table", "sale", "--as", "fewer"]));
    let fewer = rows(&other.connect().await, "SELECT count(*), sum(id) FROM fewer").await;
    assert_eq!(fewer, rows(&client, "SELECT count(*), sum(id) FROM sale").await);

    let stranger = store.system("guess-of-the-test", "2", path);
    let sql = format!("{SALE}; COPY sale FROM 's3://lake/shop/one.csv'");
    let error = stranger.connect().await.simple_query(&sql).await.unwrap_err();
    assert_eq!(error.code().unwrap().code(), "42501");
    let complaints = format!("{error:?} {}", fail(&mut job(&stranger, "restore", "--from")));
    assert!(!complaints.contains("-of-the-test"), "{complaints}");
    for directory in [&system, &other, &stranger].map(|system| system.directory.path()) {
        assert!(!has_a_key(directory) && !has_a_key(&directory.join("logs")));
    }
}
