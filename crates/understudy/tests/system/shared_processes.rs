//! Workers that share a process, and `understudy stop`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::task::JoinHandle;

use crate::faults::{SUMMARY, all, load};
use crate::fleet::{Entry, Fleet, entries};
use crate::support::{System, eventually, fail, rows, succeed, understudy};

/// Three clusters of three, in three processes.
pub const SHARED: [&str; 3] = ["--workers=9", "--cluster-size=3", "--set=workers_per_process=3"];

impl System {
    /// The running workers of each process. No two of them are in one cluster.
    pub fn processes(&self) -> BTreeMap<i64, Vec<String>> {
        let (mut processes, mut placed) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for node in self.nodes().iter().filter(|node| node["role"] == "worker") {
            let Some(pid) = node["pid"].as_i64() else { continue };
            assert!(placed.insert((pid, node["cluster"].as_i64().unwrap())), "{node}");
            processes.entry(pid).or_default().push(node["name"].as_str().unwrap().to_owned());
        }
        processes
    }

    fn process_sizes(&self) -> Vec<usize> {
        self.processes().values().map(Vec::len).collect()
    }

    fn pid_of(&self, name: &str) -> i64 {
        self.node(name)["pid"].as_i64().unwrap()
    }

    fn kill_supervisor(&self) {
        let status =
            fs::read_to_string(format!("/proc/{}/status", self.pid_of("worker-0"))).unwrap();
        let parent = status.lines().find_map(|it| it.strip_prefix("PPid:")).unwrap().trim();
        kill(Pid::from_raw(parent.parse().unwrap()), Signal::SIGKILL).unwrap();
    }

    fn stop(&self, name: &str) {
        succeed(self.command("stop").arg(name));
        let node = self.node(name);
        assert!(node["pid"].is_null() && node["state"] == "down", "{node}");
    }
}

/// Clients that move amounts between rows, and others that check the sum. None may fail.
struct Traffic {
    is_over: Arc<AtomicBool>,
    transfers: Arc<AtomicI64>,
    clients: Vec<JoinHandle<()>>,
}

impl Traffic {
    async fn start(system: &System) -> Traffic {
        let tables = "CREATE TABLE account (k int PRIMARY KEY, amount int, moves int);
            INSERT INTO account SELECT n, 0, 0 FROM generate_series(0, 999) n";
        rows(&system.connect().await, tables).await;
        let (is_over, transfers, mut clients) =
            (Arc::new(AtomicBool::new(false)), Arc::new(AtomicI64::new(0)), Vec::new());
        for own in 0..4 {
            let (client, is_over, transfers) =
                (system.connect().await, is_over.clone(), transfers.clone());
            clients.push(tokio::spawn(async move {
                while !is_over.load(SeqCst) {
                    let [from, to] = [0, 500].map(|it| it + 4 * rand::random_range(0..125) + own);
                    let transfer = format!(
                        "BEGIN;
                         UPDATE account SET amount = amount - 1 WHERE k = {from};
                         UPDATE account SET amount = amount + 1, moves = moves + 1 WHERE k = {to};
                         COMMIT"
                    );
                    rows(&client, &transfer).await;
                    let confirmed = transfers.fetch_add(1, SeqCst) + 1;
                    let sums = format!(
                        "SELECT count(*), sum(amount), sum(moves) >= {confirmed} FROM account"
                    );
                    assert_eq!(rows(&client, &sums).await, ["1000 0 t"]);
                    let shuffled = "SELECT count(*), sum(b.amount) FROM account a
                        JOIN account b ON b.k = 999 - a.k";
                    assert_eq!(rows(&client, shuffled).await, ["1000 0"]);
                }
            }));
        }
        let traffic = Traffic { is_over, transfers, clients };
        traffic.goes_on();
        traffic
    }

    fn goes_on(&self) {
        let before = self.transfers.load(SeqCst);
        eventually("more has been transferred", || {
            assert!(!self.clients.iter().any(JoinHandle::is_finished), "a client has failed");
            self.transfers.load(SeqCst) >= before + 20
        });
    }

    async fn finish(self, system: &System) {
        self.goes_on();
        self.is_over.store(true, SeqCst);
        futures::future::try_join_all(self.clients).await.unwrap();
        let moves = rows(&system.connect().await, "SELECT sum(moves) FROM account").await;
        assert_eq!(moves, [self.transfers.load(SeqCst).to_string()]);
        system.wait_until_serving();
        system.check();
    }
}

/// What the process's descriptors stand for.
fn open_files(pid: i64) -> Vec<String> {
    let links = fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten();
    links.flat_map(|it| fs::read_link(it.path())).map(|it| it.display().to_string()).collect()
}

#[tokio::test]
async fn workers_share_pids_and_keep_their_own_directories_and_logs() {
    let system = System::start(&["--workers=16", "--set=workers_per_process=8"]);
    // Four clusters allow no more than four workers in a process.
    assert_eq!(system.process_sizes(), [4; 4]);
    let client = system.connect().await;
    load(&client).await;
    assert_eq!(rows(&client, SUMMARY).await, all(0));
    for name in system.processes().into_values().flatten() {
        assert!(system.directory_of(&name).ends_with(&name));
        let log = system.log_of(&name);
        let starts =
            Vec::from_iter(log.lines().filter(|it| it.contains(r#""message":"starting""#)));
        assert!(matches!(starts[..], [it] if it.contains(&format!("\"{name}\""))), "{log}");
    }
    system.check();
}

#[tokio::test(flavor = "multi_thread")]
async fn one_worker_stops_and_returns_under_load_while_its_neighbours_go_on() {
    let system = System::start_restarting(&SHARED);
    let (traffic, before) = (Traffic::start(&system).await, system.processes());
    // The first of a process is the one to which its tasks are sent.
    for name in ["worker-0", "worker-4", "worker-0"] {
        let (pid, directory) = (system.pid_of(name), format!("/{name}"));
        assert!(open_files(pid).iter().any(|it| it.contains(&format!("{directory}/log/"))));
        system.stop(name);
        traffic.goes_on();
        // Its log's and its segments' files are held by all that it has in memory.
        eventually("it has let go of everything", || {
            let files = open_files(pid);
            // The first worker's log also takes what the process says as it aborts.
            !files.iter().any(|it| {
                it.contains(&directory) && !it.contains("/logs/") && !it.contains("/run/")
            })
        });
        assert!(system.node(name)["pid"].is_null(), "it stays down");
        system.launch(name);
        system.wait_until_serving();
        assert_eq!(system.processes(), before);
    }
    traffic.finish(&system).await;
    for name in ["worker-3", "worker-6", "worker-1", "worker-7"] {
        assert_eq!(system.log_of(name).matches(r#""message":"starting""#).count(), 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_process_is_killed_under_load_and_its_workers_return_together() {
    let system = System::start_restarting(&SHARED);
    let traffic = Traffic::start(&system).await;
    for signal in [Signal::SIGKILL, Signal::SIGABRT] {
        let pid = system.pid_of("worker-1");
        let names = system.processes().remove(&pid).unwrap();
        system.signal("worker-1", signal);
        traffic.goes_on();
        eventually("they share a new process", || {
            system.processes().iter().any(|(other, workers)| *other != pid && *workers == names)
        });
        system.wait_until_serving();
    }
    traffic.finish(&system).await;
    let crashes =
        |name| fs::read_to_string(system.directory.path().join("run").join(name)).unwrap();
    let id = |name| crashes(name).split_whitespace().nth(1).unwrap().to_owned();
    assert_eq!(id("worker-1.crashes"), id("worker-4.crashes"), "it was one crash");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_paused_process_costs_only_time() {
    let system = System::start(&SHARED);
    let traffic = Traffic::start(&system).await;
    system.signal("worker-2", Signal::SIGSTOP);
    eventually("it is down", || system.node("worker-5")["state"] == "down");
    traffic.goes_on();
    system.signal("worker-2", Signal::SIGCONT);
    traffic.finish(&system).await;
}

#[test]
fn neither_start_nor_stop_waits_for_a_paused_process() {
    for has_supervisor in [true, false] {
        let system = System::start(&SHARED);
        if !has_supervisor {
            system.kill_supervisor();
        }
        system.stop("worker-0");
        let paused = system.pid_of("worker-3");
        system.signal("worker-3", Signal::SIGSTOP);
        succeed(system.command("start").arg("worker-0"));
        assert_ne!(system.pid_of("worker-0"), paused);
        let complaint = fail(system.command("stop").arg("worker-6"));
        assert!(complaint.contains("If their process is paused"), "{complaint}");

        system.signal("worker-3", Signal::SIGCONT);
        eventually("it has stopped", || system.node("worker-6")["pid"].is_null());
        succeed(system.command("start").arg("worker-6"));
        system.wait_until_serving();
        assert_eq!(system.pid_of("worker-3"), paused);
        assert!(!system.log_of("worker-0").contains("error:"), "the withdrawn offer was taken");
    }
}

#[tokio::test]
async fn the_setting_changes_in_both_directions_when_the_system_is_reopened() {
    let system = System::start(&SHARED[..2]);
    load(&system.connect().await).await;
    for (value, (most, sizes)) in (1..).zip([(3, &[3; 3][..]), (1, &[1; 9])]) {
        succeed(&mut system.command("down"));
        let setting = format!("--set=workers_per_process={most}");
        succeed(system.command("up").args(["--detach", &setting]));
        assert_eq!(system.process_sizes(), sizes);
        let client = system.connect().await;
        rows(&client, "UPDATE t SET v = v + 1").await;
        assert_eq!(rows(&client, SUMMARY).await, all(value));
        system.check();
    }
    succeed(&mut system.command("down"));
    let complaint = fail(system.command("up").arg("--set=workers_per_process=0"));
    assert!(complaint.contains("workers_per_process must be a number above zero"), "{complaint}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_changes_the_setting_in_both_directions_under_load() {
    let system = System::start(&[SHARED[0], SHARED[1], "--set=workers_per_process=1"]);
    let (traffic, topology) =
        (Traffic::start(&system).await, system.directory.path().join("topology.toml"));
    for (old, new, sizes) in [(1, 3, &[3; 3][..]), (3, 3, &[3; 3]), (3, 1, &[1; 9])] {
        let [old, new] = [old, new].map(|most| format!("workers_per_process = {most}"));
        fs::write(&topology, fs::read_to_string(&topology).unwrap().replace(&old, &new)).unwrap();
        let before = system.processes();
        succeed(&mut system.command("restart"));
        assert_eq!(system.process_sizes(), sizes);
        assert!(system.processes().keys().all(|pid| !before.contains_key(pid)));
    }
    traffic.finish(&system).await;
}

#[tokio::test]
async fn workers_stop_drain_and_start_without_a_supervisor() {
    let system = System::start(&SHARED);
    let (client, before) = (system.connect().await, system.processes());
    load(&client).await;
    system.kill_supervisor();
    system.stop("worker-3");
    succeed(system.command("drain").arg("worker-0"));
    rows(&client, "UPDATE t SET v = 1").await;
    succeed(system.command("start").args(["worker-0", "worker-3"]));
    system.wait_until_serving();
    assert_eq!(system.processes(), before);

    let all_of_one = ["worker-1", "worker-4", "worker-7"];
    succeed(system.command("stop").args(all_of_one));
    assert_eq!(system.process_sizes(), [3; 2]);
    succeed(system.command("start").args(all_of_one));
    system.wait_until_serving();
    assert_eq!(system.process_sizes(), [3; 3]);
    assert_eq!(rows(&client, SUMMARY).await, all(1));
}

#[tokio::test]
async fn a_node_with_its_own_process_stays_stopped_until_it_is_started() {
    let system = System::start_restarting(&["--workers=2"]);
    let client = system.connect().await;
    load(&client).await;
    system.signal("worker-1", Signal::SIGSTOP);
    for name in ["worker-1", "council-2", "worker-1"] {
        system.stop(name);
    }
    rows(&client, "UPDATE t SET v = 1").await;
    eventually("the supervisor knows", || {
        system.log_of("supervisor").matches("has been stopped").count() == 2
    });
    assert!(system.node("worker-1")["pid"].is_null());
    assert!(fail(system.command("stop").arg("worker-9")).contains("not one of this machine's"));
    succeed(system.command("start").args(["worker-1", "council-2"]));
    system.wait_until_serving();
    system.stop("worker-0");
    assert_eq!(rows(&client, SUMMARY).await, all(1));
}

#[test]
fn a_worker_that_cannot_start_says_why_and_its_neighbours_serve() {
    let system = System::start(&SHARED);
    system.stop("worker-3");
    fs::create_dir(system.directory_of("worker-3").join("format-9999")).unwrap();
    let before = system.pid_of("worker-0");
    // It may be seen running for a moment.
    drop(system.command("start").arg("worker-3").output());
    eventually("it has said why", || {
        system
            .log_of("worker-3")
            .lines()
            .last()
            .is_some_and(|it| it.starts_with("error: the directory"))
    });
    assert_eq!(system.pid_of("worker-0"), before);
    assert_eq!(system.node("worker-0")["state"], "serving");
}

#[test]
fn a_resize_moves_workers_into_and_out_of_processes_that_go_on() {
    let mut fleet = Fleet::new(2);
    fleet.settings = "workers_per_process = 4\n";
    let with = |workers: &[u32]| {
        let machines = entries(&[1, 0, 0][..workers.len()]).into_iter().zip(workers);
        Vec::from_iter(machines.map(|(entry, &workers)| Entry { workers, ..entry }))
    };
    fleet.start(&with(&[3, 3]));
    fleet.psql("CREATE TABLE t AS SELECT generate_series(1, 50000) k");
    let pids = |disk: usize| Vec::from_iter(fleet.disks[disk].processes().into_keys());
    let before = [0, 1].map(pids);
    assert_eq!(fleet.disks[1].process_sizes(), [3]);

    fleet.write(&with(&[2, 2, 2]));
    succeed(&mut fleet.up(2));
    succeed(fleet.disks[0].command("resize").arg("--topology").arg(fleet.file.path()));
    assert_eq!([0, 1].map(pids), before);
    assert_eq!(fleet.disks[1].process_sizes(), [2]);
    assert_eq!(fleet.disks[2].process_sizes().iter().sum::<usize>(), 2);
    assert_eq!(fleet.psql("SELECT count(*) FROM t").trim(), "50000");
    fleet.disks[0].check();
}

#[tokio::test]
async fn a_gateways_sockets_follow_the_processes_and_its_plans_still_name_the_workers() {
    let system =
        System::start(&["--workers=32", "--cluster-size=2", "--set=workers_per_process=16"]);
    assert_eq!(system.process_sizes(), [16; 2]);
    let (client, gateway) = (system.connect().await, system.pid_of("gateway-0"));
    load(&client).await;
    for query in ["SELECT sum(v) FROM t", "SELECT k FROM t WHERE note < '0001'"] {
        // A plan that recurs is answered in other ways.
        let (mut unhedged, began) = (0, std::time::Instant::now());
        while unhedged < 5 {
            let plan = rows(&client, &format!("EXPLAIN ANALYZE {query}")).await.join("\n");
            // A late task's slices are read by their other copies, be it one worker's or sixteen's.
            let is_hedged = (16..32).any(|it| plan.contains(&format!("from {it} workers")))
                && began.elapsed().as_secs() < 120;
            assert!(is_hedged || plan.contains("from 32 workers"), "{plan}");
            unhedged += usize::from(!is_hedged);
        }
    }
    // Alone, each worker would have three of the gateway's connections by now.
    eventually("the connections that were too many have closed", || {
        let sockets = open_files(gateway).into_iter().filter(|it| it.starts_with("socket:"));
        BTreeSet::from_iter(sockets).len() < 40
    });
}

#[test]
fn the_record_of_clients_keeps_every_promise_under_faults_of_workers_and_of_processes() {
    let faults = "--faults=kill-machine,pause-worker,old-disk,crash-in-undo,kill-everything";
    let bench = ["bench", "faults", "--seed=1", "--duration=0s", "--clients=2", faults];
    succeed(understudy().args(bench).arg("--batch-rows=20000").args(SHARED));
}

/// A file that is looked for in a neighbour's directory would be taken for damaged, and the other
/// copy would then give the right answer.
#[tokio::test]
async fn a_task_for_a_whole_process_reads_each_workers_files_from_its_own_disk() {
    let system = System::start(&SHARED);
    load(&system.connect().await).await;
    succeed(&mut system.command("down"));
    succeed(system.command("up").arg("--detach"));
    let client = system.connect().await;
    assert_eq!(rows(&client, "SELECT count(*) FROM t WHERE length(note) = 32").await, ["200000"]);
    for name in system.processes().into_values().flatten() {
        assert!(!system.log_of(&name).contains("damaged"), "{}", system.log_of(&name));
    }
}
