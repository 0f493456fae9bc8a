//! Opening what earlier releases stored, and installing one release while another is running.
//!
//! `tests/formats/save.py` made the saved systems, and says what is in them.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use serde::Deserialize;
use tempfile::TempDir;
use tokio_postgres::Client;
use understudy_formats::Format;

use crate::support::{
    System, connect, eventually, fail, free_port, refusal, repository, rows, succeed, understudy,
};

/// What one release stored.
struct Saved {
    format: Format,
    folder: PathBuf,
    expected: Expected,
}

#[derive(Deserialize)]
struct Expected {
    answers: Vec<(String, Vec<String>)>,
    /// The last value that a sequence gave.
    ticket: u64,
    /// How many transfers each writer was told had committed.
    acknowledged: Vec<usize>,
}

impl Saved {
    /// Only the current format may be unreleased.
    fn all() -> impl Iterator<Item = Saved> {
        (Format::OLDEST.0..=Format::CURRENT.0).map(Format).filter_map(|format| {
            let folder = repository().join(format!("tests/formats/{format}"));
            (format < Format::CURRENT || folder.exists()).then(|| {
                let expected = fs::read(folder.join("expected.json")).unwrap();
                Saved { format, folder, expected: serde_json::from_slice(&expected).unwrap() }
            })
        })
    }

    /// The system, not running, at a loopback address of its own.
    fn unpack(&self) -> System {
        let system = System { directory: TempDir::new().unwrap(), port: free_port() };
        let (archive, root) = (self.folder.join("system.tar.xz"), system.directory.path());
        succeed(Command::new("tar").arg("-xf").arg(archive).arg("-C").arg(root));
        let mut topology = topology(&system);
        let [high, low] = system.port.to_be_bytes();
        topology["machine"][0]["node_host"] = format!("127.255.{high}.{}", low + 1).into();
        fs::write(root.join("topology.toml"), topology.to_string()).unwrap();
        system
    }

    async fn check_answers(&self, system: &System, has_history: bool) {
        let client = system.connect().await;
        for (question, answer) in &self.expected.answers {
            if has_history || !["AS OF", "changes("].iter().any(|it| question.contains(it)) {
                assert_eq!(&rows(&client, question).await, answer, "{}: {question}", self.format);
            }
        }
        let ada = connect(&system.url().replace("//understudy", "//ada:analytical%20engine")).await;
        assert_eq!(rows(&ada, "SELECT count(*) FROM takings").await, ["2"]);
        assert_eq!(refusal(&ada, "TABLE sale").await.0, "42501");
        for (change, state) in [
            ("INSERT INTO sample (id, t) VALUES (9, 'é')", "23505"),
            ("INSERT INTO sample (id, free) VALUES (9, 1e40)", "23505"),
            ("INSERT INTO sale (store, id, price) VALUES (2, 1001, 1)", "23505"),
            ("INSERT INTO sale (store, id, price) VALUES (9, 1, 1)", "23503"),
            ("UPDATE stock SET on_hand = on_hand - 6 WHERE sku = 1", "23514"),
        ] {
            assert_eq!(refusal(&client, change).await.0, state, "{change}");
        }
    }

    async fn check_whole(&self, system: &System) {
        self.check_answers(system, true).await;
        let client = system.connect().await;
        self.check_transfers(&client).await;
        let ticket = &rows(&client, "SELECT nextval('ticket')").await[0];
        assert!(ticket.parse::<u64>().unwrap() > self.expected.ticket);
    }

    /// Every acknowledged transfer is there, and no transfer is there in part.
    async fn check_transfers(&self, client: &Client) {
        let writers = self.expected.acknowledged.len();
        for (writer, count) in self.expected.acknowledged.iter().enumerate() {
            let own = format!("id % {writers} = {writer} AND id / {writers} < {count}");
            let found = rows(client, &format!("SELECT count(*) FROM transfer WHERE {own}")).await;
            assert_eq!(found, [count.to_string()]);
        }
        let unbalanced = "SELECT id FROM account a WHERE balance <> \
             (SELECT count(*) FROM transfer WHERE payee = a.id) - \
             (SELECT count(*) FROM transfer WHERE payer = a.id)";
        assert_eq!(rows(client, unbalanced).await, [""; 0]);
    }
}

fn topology(system: &System) -> toml::Table {
    fs::read_to_string(system.directory.path().join("topology.toml")).unwrap().parse().unwrap()
}

fn up(system: &System) -> Command {
    let mut command = system.command("up");
    command.args(["--no-restart", "--port", &system.port.to_string()]);
    command
}

fn nodes_marked(system: &System, format: Format) -> usize {
    let nodes = fs::read_dir(system.directory.path()).unwrap().flatten();
    nodes.filter(|node| node.path().join(format!("format-{format}")).exists()).count()
}

#[tokio::test]
async fn a_system_that_was_killed_under_load_opens_whole_and_goes_on() {
    for saved in Saved::all() {
        let system = saved.unpack();
        succeed(up(&system).arg("--detach"));
        saved.check_whole(&system).await;
        system.check();
        // Every release refuses a directory with a mark that it does not know.
        assert_eq!(nodes_marked(&system, Format::CURRENT), 8);
        let client = system.connect().await;
        assert_eq!(rows(&client, "SELECT nextval('untouched')").await, ["42"]);

        // The logs, and the catalog, now hold both formats. The empty worker is sent all of it.
        rows(&client, "UPDATE account SET id = id; ALTER TABLE transfer ADD note text").await;
        succeed(&mut system.command("down"));
        fs::remove_dir_all(system.directory.path().join("worker-3")).unwrap();
        fs::remove_dir_all(system.directory.path().join("council-2")).unwrap();
        succeed(up(&system).arg("--detach"));
        saved.check_whole(&system).await;
        system.check();
    }
}

/// Since `worker-1` died, the slices that it shares with `worker-2` have had one current copy.
#[tokio::test]
async fn an_old_record_on_a_third_worker_makes_good_the_loss_of_the_only_current_copy() {
    for saved in Saved::all() {
        let system = saved.unpack();
        fs::remove_dir_all(system.directory.path().join("worker-2")).unwrap();
        succeed(up(&system).arg("--detach"));
        saved.check_whole(&system).await;
        system.check();
    }
}

#[tokio::test]
async fn an_upgrade_that_is_killed_again_and_again_loses_nothing() {
    for saved in Saved::all() {
        let system = saved.unpack();
        let serving = || system.nodes().iter().filter(|node| node["state"] == "serving").count();
        let marked = || nodes_marked(&system, Format::CURRENT);
        let stages: [&dyn Fn() -> bool; 4] =
            [&|| marked() > 0, &|| marked() == 8, &|| serving() >= 3, &|| serving() >= 5];
        for has_reached_stage in stages {
            let mut supervisor = up(&system).stdout(Stdio::null()).spawn().unwrap();
            let supervised = system.directory.path().join("run/worker-3");
            eventually("it is that far", || supervised.exists() && has_reached_stage());
            succeed(&mut system.command("down"));
            supervisor.wait().unwrap();
            fs::remove_file(supervised).unwrap();
        }
        succeed(up(&system).arg("--detach"));
        saved.check_whole(&system).await;
        system.check();
    }
}

/// The second backup has entries of the old format beside those of the new.
#[tokio::test]
async fn the_backup_of_each_release_restores_and_can_be_backed_up_again() {
    for saved in Saved::all() {
        let folder = TempDir::new().unwrap();
        let again = folder.path().join("again");
        let [first, second] = [(); 2].map(|()| System::start(&["--workers", "2"]));
        succeed(first.command("restore").arg("--from").arg(saved.folder.join("backup")));
        succeed(first.command("backup").arg("--to").arg(&again));
        succeed(second.command("restore").arg("--from").arg(&again));
        saved.check_answers(&second, false).await;
    }
}

#[test]
fn a_checkpoint_that_is_intact_and_unreadable_stops_its_worker_and_is_kept() {
    let system = Saved::all().next().unwrap().unpack();
    let mut checkpoints =
        fs::read_dir(system.directory.path().join("worker-0/checkpoints")).unwrap();
    let path = checkpoints.next().unwrap().unwrap().path();
    let unknown = understudy_formats::seal(&"no checkpoint".to_owned());
    fs::write(&path, &unknown).unwrap();
    let mut supervisor = up(&system).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    let log = system.directory.path().join("logs/worker-0.log");
    let said = || fs::read_to_string(&log).unwrap_or_default();
    eventually("it says why", || said().contains("is intact, but cannot be read"));
    succeed(&mut system.command("down"));
    supervisor.wait().unwrap();
    assert_eq!(fs::read(path).unwrap(), unknown);
}

/// Stands in for the council of `c70c74a5`, which answers a later program's greeting in this way.
fn run_an_old_council(system: &System) {
    const WORDS: &str = "the caller's greeting: written in format 9, and this build reads only \
                         format 8";
    let machine = &topology(system)["machine"][0];
    let (host, port) = (machine["node_host"].as_str().unwrap(), &machine["node_port"]);
    for member in 0..3 {
        let socket = TcpListener::bind((host, port.as_integer().unwrap() as u16 + member)).unwrap();
        std::thread::spawn(move || {
            for mut caller in socket.incoming().flatten() {
                let header = [&(WORDS.len() as u32).to_le_bytes()[..], &[0; 8], &[3]].concat();
                _ = caller.write_all(&[&header, WORDS.as_bytes()].concat());
                std::thread::spawn(move || caller.read_to_end(&mut Vec::new()));
            }
        });
    }
}

#[test]
fn a_program_that_finds_another_release_running_says_so_and_upgrades_nothing() {
    let saved = Saved::all().next().unwrap();
    let system = saved.unpack();
    run_an_old_council(&system);
    let backup = system.directory.path().join("backup");
    for arguments in [
        &["status"][..],
        &["restart"],
        &["backup", "--to", backup.to_str().unwrap()],
        &["node", "worker-0"],
    ] {
        let complaint = fail(system.command(arguments[0]).args(&arguments[1..]));
        assert!(complaint.contains("another release is running on council-0"), "{complaint}");
        assert!(complaint.contains("reads only format 8"), "{complaint}");
    }
    // Scripts get their report whatever is broken.
    let report = system.status();
    let complaint = report["other_release"].as_str().unwrap();
    assert!(complaint.contains("another release is running on council-0"), "{complaint}");
    assert_eq!(report["nodes"].as_array().unwrap().len(), 8);
    assert_eq!(nodes_marked(&system, saved.format), 8);
    assert_eq!(nodes_marked(&system, Format::CURRENT), 0);
}

#[test]
fn nodes_that_hear_no_council_upgrade_nothing() {
    for saved in Saved::all().filter(|saved| saved.format < Format::CURRENT) {
        let system = saved.unpack();
        let names = ["worker-0", "council-0", "gateway-0"];
        let mut topology = topology(&system);
        topology["machine"][0]["sql_port"] = i64::from(system.port).into();
        topology["machine"][0]["console_port"] = i64::from(system.port + 1).into();
        fs::write(system.directory.path().join("topology.toml"), topology.to_string()).unwrap();
        let launch = |name| system.command("node").arg(name).stderr(Stdio::null()).spawn().unwrap();
        let nodes = names.map(launch);
        eventually("they answer", || names.iter().all(|it| system.node(it)["version"].is_string()));
        for mut node in nodes {
            node.kill().and_then(|()| node.wait()).unwrap();
        }
        assert_eq!(nodes_marked(&system, Format::CURRENT), 0);
    }
}

/// The saved systems have no such definitions, so this one only bears the old marks.
#[tokio::test]
async fn an_upgrade_in_place_names_what_has_changed_its_meaning_once() {
    let system = System::start(&["--workers", "2"]);
    let definitions = "CREATE ROLE dba SUPERUSER; CREATE USER etl IN ROLE dba; CREATE USER ann;
        CREATE VIEW daily AS SELECT date_trunc('day', now(), 'MSK') AS day;
        CREATE VIEW totals AS SELECT 2 AS two, x + 2 AS y FROM (SELECT 1 x) t
            GROUP BY ROLLUP (two), x";
    rows(&system.connect().await, definitions).await;
    succeed(&mut system.command("down"));
    let mark = |format: Format| system.directory.path().join(format!("council-0/format-{format}"));
    fs::rename(mark(Format::CURRENT), mark(Format(8))).unwrap();
    let said = crate::backup::warnings_of(up(&system).arg("--detach"));
    assert!(
        matches!(&said[..], [role, zone, constant] if role.contains("etl")
            && zone.contains("public.daily") && constant.contains("public.totals")),
        "{said:?}"
    );
    succeed(&mut system.command("down"));
    assert_eq!(crate::backup::warnings_of(up(&system).arg("--detach")), [""; 0]);
}

#[test]
fn no_node_is_stopped_for_or_launched_with_an_installed_program_that_will_not_do() {
    let folder = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let installed = folder.path().join("understudy");
    fs::hard_link(understudy().get_program(), &installed).unwrap();
    let system = System { directory: TempDir::new().unwrap(), port: free_port() };
    let options = ["up", "--detach", "--workers", "2", "--port", &system.port.to_string(), "--dir"];
    succeed(Command::new(&installed).args(options).arg(system.directory.path()));

    let version = succeed(understudy().arg("--version"));
    let version = version.trim().strip_prefix("understudy ").unwrap();
    assert!(version.contains(&format!("disk format {}", Format::CURRENT)), "{version}");
    assert!(!version.contains("unknown"), "{version}");
    assert!(succeed(&mut system.command("status")).contains(version));

    fs::remove_file(&installed).unwrap();
    let other = "understudy 9.0.0 (build 0, disk format 999, message format 999)";
    fs::write(&installed, format!("#!/bin/sh\necho '{other}'\n")).unwrap();
    fs::set_permissions(&installed, PermissionsExt::from_mode(0o755)).unwrap();
    let complaint = fail(&mut system.command("restart"));
    assert!(
        complaint.contains("nothing was restarted") && complaint.contains(other),
        "{complaint}"
    );

    let before = system.node("worker-0")["pid"].clone();
    system.signal("worker-0", nix::sys::signal::SIGKILL);
    eventually("it is launched again", || {
        let node = system.node("worker-0");
        node["pid"] != before && node["state"] == "serving" && node["version"] == version
    });
}
