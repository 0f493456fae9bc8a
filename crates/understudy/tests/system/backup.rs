//! Backup and restore.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::TempDir;

use crate::roles::url_for;
use crate::support::{System, connect, eventually, fail, refusal, repository, rows, succeed};

const SHOP: &str = "
    CREATE SCHEMA shop;
    CREATE TABLE shop.account (id int PRIMARY KEY, balance numeric(12,2) CHECK (balance >= 0));
    INSERT INTO shop.account SELECT n, 100 FROM generate_series(1, 20000) n;
    CREATE TABLE \"odd/../name\" (flag boolean, small smallint, ratio float8, note text, raw \
    bytea, day date,
        moment time, local timestamp, instant timestamptz, span interval, gone int);
    INSERT INTO \"odd/../name\" VALUES (true, 1, 'NaN', 'crème', '\\x00ff', '2024-02-29', \
    '12:34:56.789012',
        '2024-02-29 01:02:03', '2024-02-29 01:02:03+02', '1 mon -2 days 00:00:00.000003', 1);
    INSERT INTO \"odd/../name\" (gone) VALUES (2), (3);
    ALTER TABLE \"odd/../name\" DROP COLUMN gone, ADD COLUMN later int DEFAULT 7;
    CREATE TABLE empty (id bigint PRIMARY KEY);
    CREATE VIEW total AS SELECT count(*), sum(balance) FROM shop.account";
const ROLES: &str = "CREATE USER ann PASSWORD 'secret'; GRANT SELECT ON total TO ann";
const ODD_ROWS: &str = "SELECT * FROM \"odd/../name\" ORDER BY flag";

pub fn backup(system: &System, to: &Path) -> Command {
    let mut command = system.command("backup");
    command.arg("--to").arg(to);
    command
}

pub fn restore(system: &System, from: &Path) -> Command {
    let mut command = system.command("restore");
    command.arg("--from").arg(from);
    command
}

pub async fn succeed_aside(mut command: Command) -> String {
    tokio::task::spawn_blocking(move || succeed(&mut command)).await.unwrap()
}

#[tokio::test]
async fn a_backup_under_load_and_faults_restores_into_a_system_of_another_size() {
    let (old, new, saved) =
        (System::start(&[]), System::start(&["--workers", "3"]), TempDir::new().unwrap());
    let client = old.connect().await;
    rows(&client, SHOP).await;
    rows(&client, ROLES).await;
    rows(&client, "CREATE TEMP TABLE scratch AS SELECT 1 AS one").await;
    let uncommitted = old.connect().await;
    rows(&uncommitted, "BEGIN; INSERT INTO empty VALUES (1)").await;

    let done = AtomicBool::new(false);
    let transfers = async {
        for from in (1..10_000).take_while(|_| !done.load(Ordering::Relaxed)) {
            let change = |id, by| {
                format!("UPDATE shop.account SET balance = balance + {by} WHERE id = {id};")
            };
            rows(&client, &(change(from, -1) + &change(from + 10_000, 1))).await;
        }
    };
    let saving = async {
        old.kill("worker-1");
        old.signal("worker-6", Signal::SIGSTOP);
        let report = succeed_aside(backup(&old, saved.path())).await;
        done.store(true, Ordering::Relaxed);
        assert!(report.contains("3 tables (20,003 rows"), "{report}");
    };
    tokio::join!(transfers, saving);
    assert!(fail(&mut backup(&old, saved.path())).contains("not empty"));

    let restored = new.connect().await;
    rows(&restored, "CREATE TABLE dropped (id int); DROP TABLE dropped").await;
    new.signal("worker-2", Signal::SIGSTOP);
    succeed(&mut restore(&new, saved.path()));
    new.signal("worker-2", Signal::SIGCONT);
    rows(&restored, "CREATE TABLE a (id int); CREATE TABLE b (id int); CREATE VIEW c AS SELECT 1")
        .await;
    let ann = connect(&url_for(&new, "ann:secret")).await;
    assert_eq!(rows(&ann, "SELECT * FROM total").await, ["20000 2000000.00"]);
    assert_eq!(refusal(&ann, "SELECT * FROM empty").await.0, "42501");
    assert_eq!(rows(&restored, ODD_ROWS).await, rows(&client, ODD_ROWS).await);
    assert_eq!(rows(&restored, "SELECT count(*) FROM empty").await, ["0"]);
    assert_eq!(refusal(&restored, "INSERT INTO shop.account VALUES (77, 1)").await.0, "23505");
    assert_eq!(refusal(&restored, "INSERT INTO shop.account VALUES (0, -1)").await.0, "23514");
    assert!(fail(&mut restore(&new, saved.path())).contains("not empty"));
    new.wait_until_serving();
    new.check();

    let mut python = Command::new(repository().join("target/clients/bin/python"));
    succeed(python.arg(repository().join("tests/clients/read_backup.py")).arg(saved.path()));
}

#[tokio::test]
async fn a_plain_numeric_is_saved_as_text_and_comes_back_with_its_scale() {
    let saved = TempDir::new().unwrap();
    let path = saved.path().display();
    let system = System::start(&["--workers", "2", "--set", &format!("file_locations={path}")]);
    let client = system.connect().await;
    let tables = "CREATE TABLE t (n numeric); CREATE TABLE texts (n text); INSERT INTO t
        VALUES (1.50), (-0.0070), (0.00), (NULL), ('NaN'), ('-Infinity'), (1e-999), (3e5000)";
    rows(&client, tables).await;
    succeed(&mut backup(&system, saved.path()));
    succeed(restore(&system, saved.path()).args(["--table", "t", "--as", "again"]));
    rows(&client, &format!("COPY texts FROM '{path}/tables/public.t/*.parquet'")).await;
    let all = async |table| rows(&client, &format!("SELECT n::text FROM {table} ORDER BY 1")).await;
    assert_eq!([all("again").await, all("texts").await], [all("t").await, all("t").await]);
}

#[tokio::test]
async fn an_incomplete_or_damaged_backup_leaves_nothing() {
    let (system, saved) = (System::start(&["--workers", "4"]), TempDir::new().unwrap());
    let client = system.connect().await;
    rows(&client, SHOP).await;
    succeed(&mut backup(&system, saved.path()));
    rows(&client, "DROP SCHEMA shop CASCADE; DROP TABLE empty, \"odd/../name\"").await;

    type Harm = fn(Vec<u8>) -> Option<Vec<u8>>;
    let flip: Harm = |mut bytes| {
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        Some(bytes)
    };
    let file = "tables/shop.account/slice-7.parquet";
    assert_eq!(saved.path().join(file).metadata().unwrap().mode() & 0o077, 0, "others can read it");
    let harms: [(&str, Harm, &str); 6] = [
        (file, flip, "does not match its checksum"),
        (file, |bytes| Some(bytes[1..].to_vec()), "has the wrong size"),
        (file, |_| None, "is missing"),
        ("manifest.json", flip, "damaged"),
        (
            "manifest.json",
            |bytes| Some(String::from_utf8(bytes).ok()?.replacen(": ", ": 99", 1).into()),
            "format 99",
        ),
        ("manifest.json", |_| None, "no complete backup"),
    ];
    for (name, harm, expected) in harms {
        let path = saved.path().join(name);
        let whole = std::fs::read(&path).unwrap();
        harm(whole.clone())
            .map_or_else(|| std::fs::remove_file(&path), |bytes| std::fs::write(&path, bytes))
            .unwrap();
        let complaint = fail(&mut restore(&system, saved.path()));
        assert!(complaint.contains(expected), "{complaint}");
        assert_eq!(refusal(&client, "SELECT * FROM empty").await.0, "42P01");
        std::fs::write(&path, whole).unwrap();
    }
    succeed(&mut restore(&system, saved.path()));
    assert_eq!(rows(&client, "SELECT * FROM total").await, ["20000 2000000.00"]);
}

#[tokio::test]
async fn a_table_that_is_restored_alone_keeps_the_expressions_of_its_defaults() {
    let (system, saved) = (System::start(&["--workers", "2"]), TempDir::new().unwrap());
    let client = system.connect().await;
    let table = "CREATE SEQUENCE number;
        CREATE TABLE bill (label text DEFAULT 'INV-' || nextval('number'),
            code bigint DEFAULT currval('number') * 1000 + 7);
        ALTER SEQUENCE number OWNED BY bill.label;
        CREATE SEQUENCE spare START 5 OWNED BY bill.code";
    rows(&client, table).await;
    succeed(&mut backup(&system, saved.path()));
    succeed(restore(&system, saved.path()).args(["--table", "bill", "--as", "other"]));
    let insert = "DROP TABLE bill; INSERT INTO other DEFAULT VALUES RETURNING *";
    assert_eq!(rows(&client, insert).await, ["INV-1 1007"]);
    assert_eq!(rows(&client, "SELECT nextval('other_code_seq')").await, ["5"]);
}

#[tokio::test]
async fn a_table_that_is_restored_alone_shares_its_name_with_no_sequence_or_index_of_its_own() {
    let (system, saved) = (System::start(&["--workers", "2"]), TempDir::new().unwrap());
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (k serial PRIMARY KEY); CREATE INDEX by_k ON t (k)").await;
    succeed(&mut backup(&system, saved.path()));
    rows(&client, "DROP TABLE t").await;
    for name in ["t_k_seq", "t_pkey", "by_k"] {
        succeed(restore(&system, saved.path()).args(["--table", "t", "--as", name]));
        let kinds = format!("SELECT relkind::text FROM pg_class WHERE relname = '{name}'");
        assert_eq!(rows(&client, &kinds).await, ["r"]);
        rows(&client, &format!("DROP TABLE {name}")).await;
    }
}

#[tokio::test]
async fn one_table_is_restored_beside_the_original() {
    let (system, saved) = (System::start(&["--workers", "3"]), TempDir::new().unwrap());
    let client = system.connect().await;
    let tables = "CREATE TABLE shelf (id int PRIMARY KEY); INSERT INTO shelf VALUES (1);
        CREATE TABLE item (id serial PRIMARY KEY, name text UNIQUE CHECK (name <> ''),
            shelf int REFERENCES shelf);
        INSERT INTO item (name, shelf) SELECT 'item ' || n, 1 FROM generate_series(1, 5000) n;
        COMMENT ON TABLE item IS 'for sale'";
    rows(&client, tables).await;
    succeed(&mut backup(&system, saved.path()));
    rows(&client, "UPDATE item SET shelf = NULL").await;

    let restore = |options: &[&str]| {
        let mut command = restore(&system, saved.path());
        command.args(options);
        command
    };
    assert!(fail(&mut restore(&["--table", "item"])).contains("--as"));
    assert!(fail(&mut restore(&["--table", "item", "--as", "item_pkey"])).contains("exists"));
    assert!(fail(&mut restore(&["--table", "item", "--as", "\"\""])).contains("name"));
    assert!(fail(&mut restore(&["--table", "other"])).contains("no table public.other"));
    assert!(fail(&mut restore(&["--table", "item", "--as", "no.item"])).contains("schema"));
    succeed(&mut restore(&["--table", "item", "--as", "old_item"]));
    let counts =
        "SELECT count(*), count(shelf), obj_description('old_item'::regclass) FROM old_item";
    assert_eq!(rows(&client, counts).await, ["5000 5000 for sale"]);

    rows(&client, "DROP TABLE item").await;
    let insert =
        |name| format!("INSERT INTO old_item (name) VALUES ('{name}') RETURNING id > 5000");
    assert_eq!(rows(&client, &insert("new")).await, ["t"]);
    assert_eq!(refusal(&client, &insert("item 7")).await.0, "23505");
    assert_eq!(refusal(&client, &insert("")).await.0, "23514");
    succeed(&mut restore(&["--table", "public.item"]));
    assert_eq!(rows(&client, "SELECT count(*) FROM item").await, ["5000"]);
}

#[tokio::test]
async fn a_restored_sequence_takes_over_no_lease_of_a_dropped_one() {
    let start = || System::start(&["--workers", "2"]);
    let (old, new, saved) = (start(), start(), TempDir::new().unwrap());
    let (source, target) = (old.connect().await, new.connect().await);
    for client in [&source, &target] {
        rows(client, "CREATE TABLE t (id serial, v int)").await;
        rows(client, "INSERT INTO t (v) VALUES (1)").await;
    }
    rows(&source, "INSERT INTO t (v) VALUES (2)").await;
    rows(&target, "DROP TABLE t").await;
    succeed(&mut backup(&old, saved.path()));
    succeed(&mut restore(&new, saved.path()));
    assert_eq!(rows(&target, "INSERT INTO t (v) VALUES (3) RETURNING id > 2").await, ["t"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_outlives_the_death_of_each_worker_in_turn() {
    let (system, folder) = (System::start(&["--workers", "2"]), TempDir::new().unwrap());
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (k int PRIMARY KEY, v text)").await;
    rows(&client, "INSERT INTO t SELECT n, md5(n::text) FROM generate_series(1, 4000000) n").await;
    let saved = folder.path().join("backup");
    succeed(&mut backup(&system, &saved));
    let mut command = restore(&system, &saved);
    command.args(["--table", "t", "--as", "again"]);
    let is_writing = || system.nodes().iter().any(|it| it["open_transactions"].as_u64() > Some(0));
    eventually("the insert is settled", || !is_writing());
    let restoring = tokio::spawn(succeed_aside(command));
    eventually("the restore writes", || restoring.is_finished() || is_writing());
    for name in ["worker-0", "worker-1"] {
        system.kill(name);
        system.launch(name);
        system.wait_until_serving();
    }
    restoring.await.unwrap();
    assert_eq!(rows(&client, "SELECT count(*) FROM again").await, ["4000000"]);
}

#[tokio::test]
async fn a_transaction_that_outlasts_a_restore_shares_no_oid_with_it() {
    let start = || System::start(&["--workers", "2"]);
    let (old, new, saved) = (start(), start(), TempDir::new().unwrap());
    let roles = "CREATE USER ann; CREATE USER eve; CREATE USER ida; CREATE USER may";
    rows(&old.connect().await, roles).await;
    succeed(&mut backup(&old, saved.path()));
    let mut clients = Vec::new();
    for made in ["USER bob", "SCHEMA shop", "TABLE t (k int)", "VIEW v AS SELECT 1"] {
        let client = new.connect().await;
        rows(&client, &format!("BEGIN; CREATE {made}")).await;
        clients.push(client);
    }
    succeed(&mut restore(&new, saved.path()));
    for client in &clients {
        assert_eq!(refusal(client, "COMMIT").await.0, "40001");
    }
    rows(&clients[0], "CREATE USER bob; DROP USER ann, bob, eve, ida, may").await;
    succeed(&mut restore(&new, saved.path()));
}

#[tokio::test]
async fn a_backup_fails_if_its_first_files_are_removed_while_it_runs() {
    let (system, folder) = (System::start(&["--workers", "2"]), TempDir::new().unwrap());
    let tables = String::from_iter((0..300).map(|n| format!("CREATE TABLE t{n} (k int);")));
    rows(&system.connect().await, &tables).await;
    let gateway = Pid::from_raw(system.node("gateway-0")["pid"].as_i64().unwrap() as i32);
    // It is tried again if the backup could not be stopped halfway.
    for attempt in 0.. {
        let saved = folder.path().join(format!("backup-{attempt}"));
        let tables = || {
            let found = std::fs::read_dir(saved.join("tables")).into_iter().flatten().flatten();
            Vec::from_iter(found.map(|entry| entry.path()))
        };
        let mut command = backup(&system, &saved).spawn().unwrap();
        while tables().len() < 2 && command.try_wait().unwrap().is_none() {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        kill(gateway, Signal::SIGSTOP).unwrap();
        let (written, is_removed) = (tables(), |table| std::fs::remove_dir_all(table).is_ok());
        let is_halfway = written.len() < 200 && written.iter().all(is_removed);
        kill(gateway, Signal::SIGCONT).unwrap();
        let has_succeeded = command.wait().unwrap().success();
        if is_halfway {
            assert!(!has_succeeded && !saved.join("manifest.json").exists());
            return;
        }
    }
}

/// The tables are filled until no more is taken, the large one first, and are restored in the other
/// order. Each row of one transaction once took a bit of its worker's memory.
#[tokio::test]
async fn a_full_system_of_the_smallest_workers_is_restored_into_another_like_it() {
    let start = || System::start(&["--workers", "2", "--set", "worker_memory=8MiB"]);
    let (old, new, saved) = (start(), start(), TempDir::new().unwrap());
    let client = old.connect().await;
    rows(&client, "CREATE TABLE small (n int PRIMARY KEY)").await;
    rows(&client, "CREATE TABLE vast (n int PRIMARY KEY)").await;
    rows(&client, "INSERT INTO vast SELECT generate_series(-18000000, -1)").await;
    for table in ["vast", "small"] {
        for first in (0..).step_by(500_000) {
            let insert =
                format!("INSERT INTO {table} SELECT generate_series({first}, {first} + 499999)");
            if let Err(error) = client.simple_query(&insert).await {
                assert_eq!(error.code().unwrap().code(), "53200");
                break;
            }
        }
    }
    succeed(&mut backup(&old, saved.path()));
    succeed(&mut restore(&new, saved.path()));
    let counts = "SELECT count(*) FROM small; SELECT count(*) FROM vast";
    assert_eq!(rows(&new.connect().await, counts).await, rows(&client, counts).await);
}

/// The warnings of a restore that must succeed.
pub fn warnings_of(command: &mut Command) -> Vec<String> {
    warnings_with_status(command, 0)
}

fn warnings_with_status(command: &mut Command, status: i32) -> Vec<String> {
    let output = command.output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(status), "{said}");
    said.lines().filter_map(|line| line.strip_prefix("warning: ")).map(str::to_owned).collect()
}

/// `tests/backups/make_awkward.py` says what the backup holds.
#[tokio::test]
async fn an_old_backup_shows_nothing_that_it_hid_and_says_what_no_longer_works() {
    let (system, old) = (System::start(&["--workers", "2"]), repository().join("tests/backups"));
    let warnings = warnings_with_status(&mut restore(&system, &old.join("awkward")), 3);
    let expected = [
        "view public.card was rewritten",
        "view public.cards was rewritten",
        "view public.grouped was rewritten",
        "view public.joined was rewritten",
        "view public.sampled was rewritten",
        "view public.keyless was rewritten",
        "view public.aliased was rewritten",
        "materialized view public.kept was rewritten",
        "table public.bill has a default for \"due\" that does not work",
        "table public.bill has a check \"soon\" that does not work",
        "view public.due does not work",
        "function public.due_on(date) does not work",
        "view public.alike may have changed its meaning",
        "table public.reading has rows that break a key",
    ];
    for start in expected {
        assert!(warnings.iter().any(|it| it.starts_with(start)), "{start}: {warnings:#?}");
    }
    assert_eq!(warnings.len(), expected.len(), "{warnings:#?}");

    let (client, ann) = (system.connect().await, connect(&url_for(&system, "ann")).await);
    let text = rows(&client, "SELECT pg_get_viewdef('card')").await.concat();
    rows(&client, &format!("REFRESH MATERIALIZED VIEW kept; CREATE VIEW dumped AS {text}")).await;
    let row = r#"{"id":1,"name":"eve"}"#;
    assert_eq!(rows(&ann, "TABLE card; TABLE kept; TABLE plain").await, [row, row, "eve"]);
    assert_eq!(rows(&ann, "TABLE cards").await, [format!("[{row}]")]);
    assert_eq!(rows(&client, "TABLE dumped").await, [row]);
    assert_eq!(rows(&ann, "TABLE grouped").await, [row]);
    // These need what only a table has, also once they have been dumped.
    for (view, expected) in [
        ("grouped", &[row][..]),
        ("sampled", &[row]),
        ("joined", &[row, "none"]),
        ("keyless", &[r#"{"a":null}"#]),
        ("aliased", &[r#"{"b":1}"#]),
    ] {
        let text = rows(&client, &format!("SELECT pg_get_viewdef('{view}')")).await.concat();
        rows(&client, &format!("CREATE VIEW dumped_{view} AS {text}")).await;
        for prefix in ["", "dumped_"] {
            let query = format!("SELECT coalesce(j, 'none') FROM {prefix}{view} ORDER BY j");
            assert_eq!(rows(&client, &query).await, expected, "{query}: {text}");
        }
    }

    let alone = ["--table", "reading", "--as", "again"];
    let warnings = warnings_with_status(restore(&system, &old.join("awkward")).args(alone), 3);
    assert!(matches!(&warnings[..], [only] if only.contains("again has rows")), "{warnings:#?}");
}

#[tokio::test]
async fn a_sound_backup_is_restored_as_it_was_and_with_no_warning() {
    let start = || System::start(&["--workers", "2"]);
    let (old, new, saved) = (start(), start(), TempDir::new().unwrap());
    let earlier = repository().join("tests/backups/second-format");
    assert_eq!(warnings_of(&mut restore(&old, &earlier)), [""; 0]);
    let grown = "CREATE TABLE t (k int); INSERT INTO t VALUES (1);
        CREATE VIEW v AS SELECT to_json(t)::text FROM t; ALTER TABLE t ADD later int DEFAULT 2";
    rows(&old.connect().await, grown).await;
    succeed(&mut backup(&old, saved.path()));
    assert_eq!(warnings_of(&mut restore(&new, saved.path())), [""; 0]);
    assert_eq!(rows(&new.connect().await, "TABLE v").await, [r#"{"k":1,"later":2}"#]);
}

#[tokio::test]
async fn a_backup_outlasts_a_pause_of_its_gateway() {
    let (system, saved) = (System::start(&["--workers", "2"]), TempDir::new().unwrap());
    let tables = String::from_iter((0..300).map(|n| format!("CREATE TABLE t{n} (k int);")));
    rows(&system.connect().await, &tables).await;
    let gateway = Pid::from_raw(system.node("gateway-0")["pid"].as_i64().unwrap() as i32);
    let mut command = backup(&system, saved.path()).spawn().unwrap();
    while !saved.path().join("tables").exists() && command.try_wait().unwrap().is_none() {
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    kill(gateway, Signal::SIGSTOP).unwrap();
    // Longer than the gateway waits for a command that no longer asks.
    std::thread::sleep(std::time::Duration::from_secs(17));
    kill(gateway, Signal::SIGCONT).unwrap();
    assert!(command.wait().unwrap().success());
    succeed(restore(&system, saved.path()).args(["--table", "t299", "--as", "again"]));
}

#[tokio::test]
async fn a_command_waits_for_a_gateway_that_is_slow_to_give_its_first_answer() {
    let (system, saved) = (System::start(&["--workers", "2"]), TempDir::new().unwrap());
    let gateway = Pid::from_raw(system.node("gateway-0")["pid"].as_i64().unwrap() as i32);
    kill(gateway, Signal::SIGSTOP).unwrap();
    let mut command = backup(&system, saved.path()).spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(9));
    kill(gateway, Signal::SIGCONT).unwrap();
    assert!(command.wait().unwrap().success());
}

/// `c70c74a5` made the backup, after `CREATE USER etl IN ROLE understudy` and `CREATE USER ann`.
#[tokio::test]
async fn an_old_backup_names_the_roles_that_can_now_become_superusers() {
    let system = System::start(&["--workers", "2"]);
    let warnings = warnings_of(&mut restore(&system, &repository().join("tests/backups/members")));
    assert_eq!(warnings, ["role etl can now become a superuser by SET ROLE"]);
}

/// Serves the files under `root` as the bucket `lake`, which may be read but not listed.
fn store_that_refuses_listings(root: std::path::PathBuf) -> std::net::SocketAddr {
    use std::io::{BufRead, BufReader, Write};
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let answer = move |mut stream: std::net::TcpStream| {
        let lines = BufReader::new(&stream).lines().map_while(Result::ok);
        let lines = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        let (method, rest) = lines.first()?.split_once(" /lake")?;
        let file = std::fs::read(root.join(rest.split(' ').next()?.trim_start_matches('/')));
        let range = lines.iter().find_map(|it| it.strip_prefix("range: bytes=")?.split_once('-'));
        let (status, body) = match (&file, range) {
            (Err(_), _) => ("403 Forbidden".to_owned(), &[][..]),
            (Ok(all), None) => ("200 OK".to_owned(), &all[..]),
            (Ok(all), Some((first, last))) => (
                format!("206 Partial\r\ncontent-range: bytes {first}-{last}/{}", all.len()),
                &all[first.parse::<usize>().ok()?..=last.parse().ok()?],
            ),
        };
        let head = format!("HTTP/1.1 {status}\r\nconnection: close\r\ncontent-length");
        write!(stream, "{head}: {}\r\n\r\n", body.len()).ok()?;
        stream.write_all(if method == "HEAD" { &[] } else { body }).ok()
    };
    std::thread::spawn(move || listener.incoming().flatten().for_each(|it| _ = answer(it)));
    address
}

#[tokio::test]
async fn a_restore_needs_no_right_to_list_its_backup() {
    let store = store_that_refuses_listings(repository().join("tests/backups"));
    let environment = [
        ("AWS_ENDPOINT", format!("http://{store}")),
        ("AWS_ALLOW_HTTP", "true".to_owned()),
        ("AWS_ACCESS_KEY_ID", "dummy".to_owned()),
        ("AWS_SECRET_ACCESS_KEY", "dummy".to_owned()),
    ];
    let system = System::start_in(&environment, &["--workers", "2"]);
    warnings_with_status(&mut restore(&system, Path::new("s3://lake/awkward")), 3);
    assert_eq!(rows(&system.connect().await, "TABLE plain").await, ["eve"]);
}
