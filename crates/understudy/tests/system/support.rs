//! Systems and PostgreSQL servers that last as long as a test.

use std::collections::BTreeMap;
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use nix::sched::{CpuSet, sched_getcpu, sched_setaffinity};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use tempfile::TempDir;
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};

/// Long enough for the slowest machine. Only a hang should ever reach it.
pub const TIMEOUT: Duration = Duration::from_secs(180);

pub fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

pub fn understudy() -> Command {
    Command::new(env!("CARGO_BIN_EXE_understudy"))
}

/// Runs a command that must succeed, and gives what it printed.
pub fn succeed(command: &mut Command) -> String {
    let Output { status, stdout, stderr } =
        command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    let (stdout, stderr) = (String::from_utf8_lossy(&stdout), String::from_utf8_lossy(&stderr));
    assert!(status.success(), "{command:?} failed:\n{stdout}\n{stderr}");
    stdout.into_owned()
}

/// Runs a command that must fail, and gives its complaint.
pub fn fail(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(!output.status.success(), "{command:?} succeeded");
    String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned()
}

/// The last port of each block that is in use stays bound, which also keeps off other runs of the
/// tests on this machine.
static RESERVATIONS: Mutex<BTreeMap<u16, TcpListener>> = Mutex::new(BTreeMap::new());

/// The first of a few free ports, which no other test will be given. They lie below the consoles'
/// ports.
pub fn free_port() -> u16 {
    // Not by binding it: a child that another test is starting would inherit the socket for a
    // moment.
    let is_free = |port| TcpStream::connect(("127.0.0.1", port)).is_err();
    loop {
        let first = rand::random_range(140..515) * 8;
        // That block's console would be on port 6000, which browsers refuse.
        if first != 3000
            && let Ok(reservation) = TcpListener::bind(("127.0.0.1", first + 7))
            && (first..first + 7).all(is_free)
        {
            RESERVATIONS.lock().unwrap().insert(first, reservation);
            return first;
        }
    }
}

pub fn give_back(port: u16) {
    RESERVATIONS.lock().unwrap().remove(&port);
}

pub fn allow_many_sockets() {
    use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit, setrlimit};
    getrlimit(RLIMIT_NOFILE)
        .and_then(|(soft, hard)| setrlimit(RLIMIT_NOFILE, soft.max(hard.min(16_384)), hard))
        .unwrap();
}

pub fn eventually(what: &str, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < TIMEOUT, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

/// Keeps this thread, and the processes that it starts, to the core that it is on.
pub fn keep_to_one_core() {
    let mut core = CpuSet::new();
    core.set(sched_getcpu().unwrap()).unwrap();
    sched_setaffinity(Pid::from_raw(0), &core).unwrap();
}

pub async fn connect(url: &str) -> Client {
    let (client, connection) = tokio_postgres::connect(url, NoTls).await.unwrap();
    tokio::spawn(connection);
    client
}

/// Each row of the answer, with its values separated by spaces.
pub async fn rows(client: &Client, sql: &str) -> Vec<String> {
    let messages =
        client.simple_query(sql).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"));
    let row = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => {
            Some((0..row.len()).map(|n| row.get(n).unwrap_or("NULL")).collect::<Vec<_>>().join(" "))
        }
        _ => None,
    };
    messages.iter().filter_map(row).collect()
}

/// Asks again and again, until the answer is the one expected.
pub async fn until(client: &Client, sql: &str, expected: &[&str]) {
    let start = Instant::now();
    while let answer = rows(client, sql).await
        && answer != expected
    {
        assert!(start.elapsed() < TIMEOUT, "{sql} still gives {answer:?}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// The SQLSTATE and message with which `sql` must fail.
pub async fn refusal(client: &Client, sql: &str) -> (String, String) {
    let error = client.simple_query(sql).await.expect_err(sql);
    let error = error.as_db_error().unwrap_or_else(|| panic!("{sql}: {error:?}"));
    (error.code().code().to_owned(), error.message().to_owned())
}

pub struct System {
    pub directory: TempDir,
    pub port: u16,
}

impl System {
    /// A system whose dead nodes stay dead until the test starts them.
    pub fn start(options: &[&str]) -> System {
        System::start_restarting(&[options, &["--no-restart"]].concat())
    }

    pub fn start_restarting(options: &[&str]) -> System {
        System::start_in(&[], options)
    }

    /// A system whose nodes have these variables in their environment.
    pub fn start_in(environment: &[(&str, String)], options: &[&str]) -> System {
        let system = System { directory: TempDir::new().unwrap(), port: free_port() };
        succeed(
            system
                .command("up")
                .args(["--detach", "--port", &system.port.to_string()])
                .args(options)
                .envs(environment.iter().cloned()),
        );
        system
    }

    pub fn command(&self, name: &str) -> Command {
        let mut command = understudy();
        command.arg(name).arg("--dir").arg(self.directory.path());
        command
    }

    pub fn url(&self) -> String {
        format!("postgresql://understudy@127.0.0.1:{}/understudy", self.port)
    }

    pub async fn connect(&self) -> Client {
        connect(&self.url()).await
    }

    pub fn status(&self) -> Value {
        serde_json::from_str(&succeed(self.command("status").arg("--json"))).unwrap()
    }

    pub fn nodes(&self) -> Vec<Value> {
        self.status()["nodes"].as_array().unwrap().clone()
    }

    pub fn node(&self, name: &str) -> Value {
        self.nodes().into_iter().find(|node| node["name"] == name).unwrap()
    }

    pub fn signal(&self, name: &str, signal: Signal) {
        kill(Pid::from_raw(self.node(name)["pid"].as_i64().unwrap() as i32), signal).unwrap();
    }

    pub fn kill(&self, name: &str) {
        self.end_by(name, Signal::SIGKILL);
    }

    pub fn end_by(&self, name: &str, signal: Signal) {
        self.signal(name, signal);
        eventually("it has died", || self.node(name)["pid"].is_null());
    }

    pub fn launch(&self, name: &str) {
        succeed(self.command("start").arg(name));
    }

    pub fn wait_until_serving(&self) {
        eventually("every node is serving", || {
            self.nodes().iter().all(|node| node["state"] == "serving")
        });
    }

    pub fn check(&self) {
        succeed(&mut self.command("check"));
    }
}

impl Drop for System {
    fn drop(&mut self) {
        drop(self.command("down").output());
        give_back(self.port);
        let logs =
            std::fs::read_dir(self.directory.path().join("logs")).into_iter().flatten().flatten();
        let text: String =
            logs.map(|log| std::fs::read_to_string(log.path()).unwrap_or_default()).collect();
        let panic_at = text.find("panicked at");
        if std::thread::panicking() || panic_at.is_some() {
            self.directory.disable_cleanup(true);
            eprintln!(
                "the system's files and logs are kept in {}",
                self.directory.path().display()
            );
        }
        if let Some(start) = panic_at.filter(|_| !std::thread::panicking()) {
            panic!("a node {}", text[start..].lines().take(3).collect::<Vec<_>>().join("\n"));
        }
    }
}

/// A throwaway PostgreSQL, as the reference for what SQL means.
pub struct Postgres {
    directory: TempDir,
    port: u16,
}

impl Postgres {
    pub fn start() -> Postgres {
        let server = Postgres { directory: TempDir::new().unwrap(), port: free_port() };
        std::fs::set_permissions(server.directory.path(), PermissionsExt::from_mode(0o777))
            .unwrap();
        succeed(server.program("initdb").args([
            "--no-sync",
            "-A",
            "trust",
            "-U",
            "understudy",
            "-E",
            "UTF8",
            "--locale=C",
            "--lc-ctype=C.utf8",
        ]));
        let options = format!("-p {} -k '' -c fsync=off -c timezone=UTC", server.port);
        succeed(server.program("pg_ctl").args(["start", "-w", "-l", "log", "-o", &options]));
        server
    }

    /// The address of a new, empty database.
    pub fn database(&self, name: &str) -> String {
        let url = |database| format!("postgresql://understudy@127.0.0.1:{}/{database}", self.port);
        succeed(Command::new("psql").args([
            &url("postgres"),
            "-c",
            &format!("CREATE DATABASE {name}"),
        ]));
        url(name)
    }

    fn program(&self, name: &str) -> Command {
        let versions = std::fs::read_dir("/usr/lib/postgresql")
            .expect("PostgreSQL is installed by scripts/test");
        let program =
            versions.flatten().map(|version| version.path().join("bin").join(name)).max().unwrap();
        let mut command = Command::new(&program);
        if nix::unistd::geteuid().is_root() {
            command = Command::new("runuser");
            command.args(["-u", "postgres", "--"]).arg(program);
        }
        command.current_dir(self.directory.path()).args(["-D", "data"]);
        command
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        drop(self.program("pg_ctl").args(["stop", "-m", "immediate"]).output());
        give_back(self.port);
    }
}
