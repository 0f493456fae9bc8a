//! Planned work on a system that keeps serving: draining, restarting, and replacing a machine.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tempfile::{NamedTempFile, TempDir};
use tokio_postgres::NoTls;

use crate::backup::succeed_aside;
use crate::support::{System, eventually, fail, free_port, rows, succeed, understudy};

const ACCOUNTS: &str = "CREATE TABLE account (id int PRIMARY KEY, balance int, changes int);
    INSERT INTO account SELECT n, 100, 0 FROM generate_series(1, 1000) n";

/// Does the work while clients transfer and add up. None of their requests may fail, or be lost.
pub fn under_load(system: &System, work: impl FnOnce()) {
    let (runtime, done) = (tokio::runtime::Runtime::new().unwrap(), AtomicBool::new(false));
    let [writer, reader] = [(); 2].map(|()| runtime.block_on(system.connect()));
    runtime.block_on(rows(&writer, ACCOUNTS));
    let transfer = async {
        let mut count = 0;
        while !done.load(Relaxed) {
            for (id, by) in [(count % 500 + 1, -1), (count % 499 + 501, 1)] {
                let change =
                    format!("SET balance = balance + {by}, changes = changes + 1 WHERE id = {id}");
                rows(&writer, &format!("BEGIN; UPDATE account {change}")).await;
            }
            rows(&writer, "COMMIT").await;
            count += 1;
        }
        count
    };
    let add_up = async {
        while !done.load(Relaxed) {
            assert_eq!(
                rows(&reader, "SELECT count(*), sum(balance) FROM account").await,
                ["1000 100000"]
            );
        }
    };
    let (transfers, ()) = std::thread::scope(|scope| {
        let clients = scope.spawn(|| runtime.block_on(async { tokio::join!(transfer, add_up) }));
        let worked = catch_unwind(AssertUnwindSafe(work));
        done.store(true, Relaxed);
        worked.and(clients.join()).unwrap()
    });
    let counted = runtime.block_on(rows(&reader, "SELECT sum(changes) / 2 FROM account"));
    assert!(transfers > 0 && counted == [transfers.to_string()], "{counted:?} of {transfers}");
    system.check();
}

fn psql(system: &System, sql: &str) -> String {
    succeed(Command::new("psql").args([&system.url(), "-qAtc", sql]))
}

fn log_of(system: &System, node: &str) -> String {
    std::fs::read_to_string(system.directory.path().join(format!("logs/{node}.log"))).unwrap()
}

#[test]
fn a_drained_worker_stays_down_and_a_last_copy_cannot_be_drained() {
    let system = System::start_restarting(&["--workers", "4"]);
    under_load(&system, || {
        succeed(system.command("drain").arg("worker-1"));
        assert!(log_of(&system, "worker-0").contains("worker-1, which is being drained"));
        assert!(fail(system.command("drain").arg("worker-2")).contains("only current copy"));
        assert!(fail(&mut system.command("restart")).contains("worker-1"));
        std::thread::sleep(Duration::from_secs(1));
        assert!(system.node("worker-1")["pid"].is_null());
        system.launch("worker-1");
        system.wait_until_serving();

        // Of two that are drained at once, at most one goes.
        let draining =
            ["worker-2", "worker-3"].map(|name| system.command("drain").arg(name).spawn().unwrap());
        let gone = draining.map(|mut command| command.wait().unwrap().success());
        assert_ne!(gone, [true, true]);
        for (name, _) in ["worker-2", "worker-3"].into_iter().zip(gone).filter(|(_, gone)| *gone) {
            system.launch(name);
        }
        system.wait_until_serving();
    });
}

#[test]
fn a_rolling_restart_fails_no_request() {
    let system = System::start(&["--workers", "5"]);
    let starts = |name: &str| log_of(&system, name).matches("\"starting\"").count();
    under_load(&system, || drop(succeed(&mut system.command("restart"))));
    for node in system.nodes() {
        assert_eq!(
            starts(node["name"].as_str().unwrap()),
            if node["role"] == "gateway" { 1 } else { 2 }
        );
    }
    succeed(system.command("restart").arg("--gateways"));
    assert_eq!(starts("gateway-0"), 2);
    assert_eq!(psql(&system, "SELECT sum(balance) FROM account"), "100000\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_lets_its_transactions_end_before_it_restarts() {
    let system = System::start(&["--workers", "2"]);
    let (idle, writer, runner) = tokio::join!(system.connect(), system.connect(), system.connect());
    let (stuck, ending) = tokio_postgres::connect(&system.url(), NoTls).await.unwrap();
    let ending = tokio::spawn(ending);
    rows(&idle, "CREATE TABLE t (k int PRIMARY KEY)").await;
    rows(&writer, "BEGIN; INSERT INTO t VALUES (1)").await;
    rows(&stuck, "BEGIN; INSERT INTO t VALUES (2)").await;
    let mut restart = system.command("restart");
    restart.arg("--gateways");
    let finishing = async {
        while !idle.is_closed() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let refused = tokio_postgres::connect(&system.url(), NoTls).await.err().unwrap();
        assert_eq!(refused.code().unwrap().code(), "57P03");
        rows(&writer, "INSERT INTO t VALUES (3)").await;
        rows(&writer, "COMMIT").await;
        assert!(writer.simple_query("INSERT INTO t VALUES (4)").await.is_err());
    };
    // This one is running, outside any block, when the drain begins.
    let waiting = rows(
        &runner,
        "DO $$ BEGIN WHILE NOT EXISTS (SELECT FROM t) LOOP
        PERFORM pg_sleep(0.05); COMMIT; END LOOP; INSERT INTO t VALUES (5); END $$",
    );
    tokio::join!(succeed_aside(restart), finishing, waiting);
    assert_eq!(ending.await.unwrap().unwrap_err().code().unwrap().code(), "57P01");
    assert_eq!(rows(&system.connect().await, "SELECT k FROM t ORDER BY k").await, ["1", "3", "5"]);
}

/// Each loopback address stands in for a machine.
#[test]
fn a_dead_machine_is_replaced_by_one_at_another_address() {
    let port = free_port();
    let machines = [(); 4].map(|()| System { directory: TempDir::new().unwrap(), port });
    let entries = [0, 1, 2, 3].map(|number| {
        let (directory, gateways) = (machines[number].directory.path(), u8::from(number == 0));
        let (host, node_port, console_port) = (number + 1, free_port(), free_port());
        format!(
            "[[machine]]\nhost = \"127.0.0.{host}\"\ndirectory = {directory:?}\ncouncils = \
             1\ngateways = {gateways}\n\
             workers = 2\nnode_port = {node_port}\nsql_port = {port}\nconsole_port = \
             {console_port}\n"
        )
    });
    let [old, new, reordered] = [[0, 1, 2], [0, 1, 3], [1, 0, 3]].map(|chosen| {
        let (file, entries) =
            (NamedTempFile::new().unwrap(), chosen.map(|number| entries[number].as_str()));
        std::fs::write(&file, format!("name = \"three\"\ncluster_size = 3\n{}", entries.concat()))
            .unwrap();
        file
    });
    let up = |host: &str, topology: &NamedTempFile| -> Command {
        let mut command = understudy();
        command.args(["up", "--detach", "--machine", host, "--topology"]).arg(topology.path());
        command
    };
    let starting =
        ["127.0.0.1", "127.0.0.2", "127.0.0.3"].map(|host| up(host, &old).spawn().unwrap());
    assert_eq!(starting.map(|mut command| command.wait().unwrap().success()), [true; 3]);

    let [first, second, dead, _] = &machines;
    psql(first, "CREATE TABLE other AS SELECT n AS v FROM generate_series(1, 1000) n");
    under_load(first, || {
        succeed(&mut dead.command("down"));
        assert_eq!(psql(first, "UPDATE other SET v = 1; SELECT sum(v) FROM other"), "1000\n");
        assert!(
            fail(first.command("replace").arg("--topology").arg(reordered.path()))
                .contains("its place")
        );
        succeed(first.command("replace").arg("--topology").arg(new.path()));
        // By now the new machine cannot be told from an old one that is down.
        let again = fail(first.command("replace").arg("--topology").arg(new.path()));
        assert!(again.contains("run `up` with the new topology"), "{again}");
        succeed(&mut up("127.0.0.4", &new));
        assert_eq!(second.node("worker-5")["host"], "127.0.0.4");

        // The old machine comes back after all, and is not listened to.
        succeed(dead.command("start").args(["worker-5", "council-2"]));
        eventually("it is told why", || log_of(dead, "worker-5").contains("at another address"));
        first.wait_until_serving();

        // The new machine's copies and its vote are now all that stand in for the second's.
        succeed(&mut second.command("down"));
        succeed(&mut up("127.0.0.2", &new));
    });
}

#[test]
fn a_worker_that_is_still_starting_cannot_be_drained() {
    let system = System::start(&["--workers", "2"]);
    system.kill("worker-1");
    system.kill("worker-0");
    // Without the council, the worker cannot finish starting.
    system.kill("council-0");
    system.kill("council-1");
    system.launch("worker-0");
    eventually("it answers", || system.node("worker-0")["state"] == "catching_up");
    assert!(fail(system.command("drain").arg("worker-0")).contains("still starting"));
}
