//! A query's tasks follow the processes, and not the workers.

use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio_postgres::Client;

use crate::faults::load;
use crate::fleet::{Entry, Fleet, entries};
use crate::support::{System, eventually, rows, succeed};

const SHUFFLE: &str = "SELECT count(*) FROM t a JOIN t b ON b.k = a.k + 1 AND a.v = b.v";

/// A hedge adds tasks, and so does a gateway that has yet to learn who shares a process.
async fn until_plan_has(client: &Client, query: &str, edge: &str, times: usize) {
    let began = Instant::now();
    loop {
        let plan = rows(client, &format!("EXPLAIN ANALYZE {query}")).await.join("\n");
        if plan.matches(edge).count() == times {
            return;
        }
        assert!(began.elapsed() < Duration::from_secs(120), "{plan}");
    }
}

#[tokio::test]
async fn short_tasks_long_tasks_and_stages_stand_for_whole_processes() {
    let system =
        System::start(&["--workers=32", "--cluster-size=2", "--set=workers_per_process=16"]);
    let client = system.connect().await;
    load(&client).await;
    let many = "CREATE TABLE many AS SELECT k, n FROM t, generate_series(1, 20) n";
    rows(&client, many).await;
    for query in ["SELECT sum(k) FROM t WHERE v = 1", "SELECT n, sum(k) FROM many GROUP BY n"] {
        until_plan_has(&client, query, "from 32 workers in 2 tasks", 1).await;
    }
    let grouped = "SELECT count(*) FROM (SELECT note FROM t WHERE k % 9 = 0 GROUP BY note) s";
    let small = "CREATE TABLE few AS SELECT k, k % 50 AS g FROM t WHERE k <= 100";
    rows(&client, &format!("{small}; SET force_plan_shape = exchanging")).await;
    until_plan_has(&client, "SELECT g, count(*) FROM few GROUP BY g", " in 2 tasks", 1).await;
    assert_eq!(rows(&client, grouped).await, ["22222"]);
    assert_eq!(rows(&client, SHUFFLE).await, ["199999"]);
}

#[tokio::test]
async fn stages_go_on_without_one_worker_of_a_task_and_without_its_whole_process() {
    let system =
        System::start(&["--workers=36", "--cluster-size=3", "--set=workers_per_process=12"]);
    let client = system.connect().await;
    load(&client).await;
    rows(&client, "SET force_plan_shape = exchanging").await;
    assert_eq!(rows(&client, SHUFFLE).await, ["199999"]);
    let neighbours = system.processes().into_values().next().unwrap();
    succeed(system.command("stop").arg(&neighbours[1]));
    assert_eq!(rows(&client, SHUFFLE).await, ["199999"]);
    system.signal(&neighbours[0], Signal::SIGKILL);
    assert_eq!(rows(&client, SHUFFLE).await, ["199999"]);
    assert_eq!(system.processes().len(), 2);
}

/// The gateway has two copies of a large broadcast on their way at once, so workers send others.
#[tokio::test]
async fn a_large_table_of_labels_reaches_every_machine() {
    let mut fleet = Fleet::new(2);
    fleet.settings = "workers_per_process = 3\n";
    let machines = entries(&[1, 0, 0, 0, 0, 0]).into_iter().map(|it| Entry { workers: 3, ..it });
    fleet.start(&Vec::from_iter(machines));
    fleet.psql(
        "CREATE TABLE label (id int PRIMARY KEY, name text);
         INSERT INTO label SELECT n, md5((n % 7)::text) FROM generate_series(1, 40000) n;
         CREATE TABLE fact AS SELECT n % 40000 + 1 AS id FROM generate_series(1, 1400000) n",
    );
    let query = "SELECT count(*) FROM fact JOIN label USING (id) WHERE name <> fact.id::text";
    let plan = fleet.psql(&format!("EXPLAIN ANALYZE {query}"));
    assert!(plan.contains("Cached broadcast"), "{plan}");
    assert_eq!(fleet.psql(query).trim(), "1400000");
}

/// Stages are never hedged, so only the machine's own word can tell the gateway.
#[test]
fn stages_leave_a_starved_machine_and_return_once_it_has_recovered() {
    let fleet = Fleet::new(4);
    fleet.start(&entries(&[1, 0, 0, 0]));
    fleet.psql("CREATE TABLE t AS SELECT k, k % 50 AS g FROM generate_series(1, 5000) k");
    let run = |prefix: &str| {
        let query = "SELECT count(*), sum(n) FROM (SELECT g, count(*) AS n FROM t GROUP BY g) s";
        fleet.psql(&format!("SET force_plan_shape = exchanging; {prefix} {query}"))
    };
    let is_read_by = |workers: usize| {
        assert_eq!(run("").trim(), "50|5000");
        let plan = run("EXPLAIN ANALYZE");
        assert!(plan.contains("Shuffle by g"), "{plan}");
        plan.contains(&format!("Shuffle by g from {workers} workers"))
            && plan.contains("worker-2") == (workers == 4)
    };
    eventually("every machine has work", || is_read_by(4));
    let mut nodes = fleet.disks[2].nodes().into_iter();
    let pid = nodes.find(|it| it["name"] == "worker-2").unwrap()["pid"].as_i64().unwrap();
    std::thread::scope(|threads| {
        let asking =
            threads.spawn(|| eventually("the starved machine is spared", || is_read_by(3)));
        while !asking.is_finished() {
            for (signal, milliseconds) in [(Signal::SIGSTOP, 60), (Signal::SIGCONT, 10)] {
                kill(Pid::from_raw(pid as i32), signal).unwrap();
                std::thread::sleep(Duration::from_millis(milliseconds));
            }
        }
    });
    eventually("it has its work back", || is_read_by(4));
}
