//! What the machine's other users can do at the ports of a system without credentials. Only root
//! can act as another user, so for anybody else most of these tests do nothing.

use std::fs;
use std::io::Read;
use std::net::TcpListener;
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use nix::unistd::{Uid, geteuid, setfsuid};
use tempfile::TempDir;

use crate::sick_nodes::{limit_descriptors, process_of};
use crate::support::{System, eventually, fail, free_port, rows, succeed};

const OWNER: u32 = 65533;
const OTHER: u32 = 65534;

fn as_user(user: u32, program: impl AsRef<std::ffi::OsStr>) -> Command {
    let mut command = Command::new(program);
    command.uid(user).gid(user).current_dir("/").env("HOME", "/nonexistent");
    command
}

/// A copy of the program, since the build may lie in a folder that is closed to others.
fn program_for_all() -> (TempDir, PathBuf) {
    let folder = TempDir::new().unwrap();
    fs::set_permissions(&folder, PermissionsExt::from_mode(0o755)).unwrap();
    let program = folder.path().join("understudy");
    succeed(Command::new("install").arg(env!("CARGO_BIN_EXE_understudy")).arg(&program));
    (folder, program)
}

fn psql(user: u32, system: &System, login: &str) -> Command {
    let mut command = as_user(user, "psql");
    let url = system.url().replacen("understudy", login, 1);
    command.args([&url, "-wqAtc", "SELECT current_user"]);
    command
}

/// The answer and its status.
fn fetch(user: u32, system: &System, path: &str, options: &[&str]) -> String {
    let url = system.status()["console"].as_str().unwrap().to_owned() + path;
    let common = ["-s", "--noproxy", "*", "-w", "%{http_code}", &url];
    succeed(as_user(user, "curl").args(common).args(options))
}

#[tokio::test]
async fn another_user_needs_a_roles_password_for_sql_and_the_console() {
    if !geteuid().is_root() {
        return;
    }
    let system = System::start(&["--workers", "2"]);
    rows(&system.connect().await, "CREATE USER ann PASSWORD 'sesame'; CREATE USER bob").await;
    for login in ["understudy", "understudy:guess", "bob", "eve"] {
        let said = fail(&mut psql(OTHER, &system, login));
        assert!(said.contains("uid 65534 needs a password") && said.contains("HINT"), "{said}");
    }
    fail(&mut psql(OTHER, &system, "ann:guess"));
    assert_eq!(succeed(&mut psql(OTHER, &system, "ann:sesame")), "ann\n");
    assert_eq!(succeed(&mut psql(0, &system, "bob")), "bob\n");

    for path in ["/", "/metrics", "/api/activity"] {
        for options in [&[][..], &["-u", "understudy:"], &["-u", "bob:"], &["-u", "ann:guess"]] {
            let said = fetch(OTHER, &system, path, options);
            assert!(said.contains("uid 65534 needs") && said.ends_with("401"), "{path}: {said}");
        }
        assert!(fetch(OTHER, &system, path, &["-u", "ann:sesame"]).ends_with("200"), "{path}");
        assert!(fetch(0, &system, path, &[]).ends_with("200"), "{path}");
    }
    assert_eq!(fetch(OTHER, &system, "/health/gateway", &[]), "ok\n200");
}

#[test]
fn the_user_who_runs_a_system_and_root_need_no_password_and_may_start_its_nodes() {
    if !geteuid().is_root() {
        return;
    }
    let (_folder, program) = program_for_all();
    let system = System { directory: TempDir::new().unwrap(), port: free_port() };
    chown(&system.directory, Some(OWNER), Some(OWNER)).unwrap();
    let (port, mut up) = (system.port.to_string(), as_user(OWNER, &program));
    up.args(["up", "--detach", "--no-restart", "--workers", "2", "--port", &port, "--dir"]);
    succeed(up.arg(system.directory.path()));

    for user in [OWNER, 0] {
        assert_eq!(succeed(&mut psql(user, &system, "understudy")), "understudy\n");
        assert!(fetch(user, &system, "/metrics", &[]).ends_with("200"));
    }
    assert!(fail(&mut psql(OTHER, &system, "understudy")).contains("needs a password"));
    system.kill("gateway-0");
    system.launch("gateway-0");
    system.wait_until_serving();
    eventually("it listens", || {
        psql(OWNER, &system, "understudy").output().unwrap().status.success()
    });
    system.check();
}

#[test]
fn the_nodes_do_not_answer_another_user_who_has_their_topology() {
    if !geteuid().is_root() {
        return;
    }
    let (system, (folder, program)) = (System::start(&["--workers", "2"]), program_for_all());
    let copy = folder.path().join("system");
    succeed(Command::new("cp").arg("-r").arg(system.directory.path().join(".")).arg(&copy));
    succeed(Command::new("chown").args(["-R", &OTHER.to_string()]).arg(&copy));
    let check = |user| as_user(user, &program).args(["check", "--dir"]).arg(&copy).output();
    assert!(check(0).unwrap().status.success());
    let refused = check(OTHER).unwrap();
    let said = String::from_utf8_lossy(&refused.stderr);
    assert!(
        !refused.status.success() && said.contains("uid 65534 called, but only root"),
        "{said}"
    );
}

#[tokio::test]
async fn another_user_who_listens_on_a_dead_nodes_port_is_sent_nothing() {
    if !geteuid().is_root() {
        return;
    }
    let system = System::start(&["--workers", "3"]);
    let log = fs::read_to_string(system.directory.path().join("logs/worker-0.log")).unwrap();
    let line = log.lines().find(|line| line.contains("starting")).unwrap();
    let address = line.split(['"', '=', ' ']).find(|it| it.starts_with("127.")).unwrap().to_owned();
    system.kill("worker-0");
    let listening = std::thread::spawn(move || {
        // A socket belongs to the user as whom its thread uses files.
        setfsuid(Uid::from_raw(OTHER));
        let listener = TcpListener::bind(address).unwrap();
        let first_bytes = |socket: std::io::Result<_>| Read::read(&mut socket?, &mut [0; 64]);
        Vec::from_iter(listener.incoming().take(10).map(|it| first_bytes(it).unwrap_or(0)))
    });
    rows(&system.connect().await, "CREATE TABLE t AS SELECT generate_series(1, 100)").await;
    eventually("it has been called", || {
        assert_eq!(system.node("worker-0")["state"], "down");
        listening.is_finished()
    });
    assert_eq!(listening.join().unwrap(), [0; 10]);
}

#[tokio::test]
async fn a_client_that_takes_the_gateways_last_descriptor_is_still_recognized() {
    let system = System::start(&["--workers", "2"]);
    let (gateway, url, mut admitted) = (process_of(&system, "gateway-0"), system.url(), Vec::new());
    for _ in 0..100 {
        let is_free = |number: &u64| fs::read_link(format!("/proc/{gateway}/fd/{number}")).is_err();
        let usual = limit_descriptors(gateway, (0..).find(is_free).unwrap() + 1);
        let connecting = tokio_postgres::connect(&url, tokio_postgres::NoTls);
        let outcome = tokio::time::timeout(Duration::from_secs(1), connecting).await;
        limit_descriptors(gateway, usual);
        match outcome {
            Ok(Ok(connection)) => admitted.push(connection),
            // A gateway with no descriptors closes connections that have sent nothing yet.
            Ok(Err(error)) => assert!(error.as_db_error().is_none(), "{error:?}"),
            // The gateway has taken that descriptor for something else.
            Err(_) => {}
        }
        if admitted.len() == 5 {
            return;
        }
    }
    panic!("only {} clients were admitted", admitted.len());
}
