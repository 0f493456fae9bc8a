//! The demonstration and the benchmarks, briefly, for their checks of every answer and not for
//! their speed.

use tempfile::TempDir;

use crate::standard_queries::python;
use crate::support::{System, free_port, rows, succeed, understudy};

#[tokio::test]
async fn the_demonstration_runs_and_leaves_a_system_to_explore() {
    let system = System { directory: TempDir::new().unwrap(), port: free_port() };
    let printed = succeed(system.command("demo").args([
        "--duration",
        "6s",
        "--port",
        &system.port.to_string(),
    ]));
    assert!(printed.contains(&format!("psql {}", system.url())), "{printed}");
    assert!(
        !rows(&system.connect().await, understudy_bench::demo::QUERIES_TO_TRY).await.is_empty()
    );
}

#[test]
fn random_statements_get_the_answers_that_postgresql_gives() {
    let arguments = ["bench", "differential", "--seed", "1", "--statements", "2000"];
    succeed(std::process::Command::new(env!("CARGO_BIN_EXE_understudy")).args(arguments));
}

#[test]
fn a_miniature_takes_every_shortcut_and_answers_rightly_while_workers_die() {
    let line = "bench differential --seed 1 --statements 1000 --miniature --kill --workers 4";
    succeed(understudy().args(line.split_whitespace()));
}

#[test]
fn a_miniature_with_shared_processes_answers_rightly_from_its_bands() {
    let line = "bench differential --seed 1 --statements 1000 --miniature --workers 4 \
                --shared-processes";
    succeed(understudy().args(line.split_whitespace()));
}

#[test]
fn the_night_outlives_a_worker_in_each_cluster_and_two_crashes_of_everything() {
    let line = "bench night --seed 1 --sale-lines 100000 --warm-up 0s --duration 1s --rollbacks 2 \
                --fault kill \
                --victim each-cluster --crash --copy-rows 20000 --quiet --json --duckdb";
    let printed = succeed(understudy().args(line.split_whitespace()).arg(python()));
    let night = &serde_json::from_str::<serde_json::Value>(&printed).unwrap()["night"];
    assert_eq!(night["committed"]["attempts"], 1);
    assert_eq!(night["committed"]["rows"], night["duckdb"][0]["rows"]);
    assert!(
        night["copy"]["rows"].as_u64() >= Some(20_000) && night["crashes"].is_object(),
        "{night}"
    );
}

#[test]
fn a_late_day_of_stores_that_carry_few_products_is_answered_from_the_disk() {
    let line = "bench day --seed 1 --sale-lines 100000 --fed-for 100s --carried 300 --workers 4 \
                --evict-every 500ms --warm-up 0s --duration 3s --quiet --json";
    let printed = succeed(understudy().args(line.split_whitespace()));
    let report = serde_json::from_str::<serde_json::Value>(&printed).unwrap();
    assert!(report["load"]["rows"].as_u64() > Some(200_000), "{report}");
    assert_eq!(report["tables_compared"], true);
}

#[test]
fn a_pipelined_feed_outlives_a_worker() {
    let line = "bench day --seed 1 --sale-lines 20000 --feed-style pipelined --workers 4 --quiet \
                --warm-up 0s --duration 6s --fault kill --fault-at 1s --fault-for 2s --json";
    let printed = succeed(understudy().args(line.split_whitespace()));
    let report = serde_json::from_str::<serde_json::Value>(&printed).unwrap();
    assert_eq!(report["tables_compared"], true);
}

#[test]
fn a_day_in_which_requests_are_refused_fails_although_their_retries_succeed() {
    let line = "bench day --seed 1 --sale-lines 20000 --warm-up 0s --duration 20s --quiet \
                --workers 4 --fault kill --victim worker-0 --victim worker-1 \
                --fault-at 1s --fault-for 15s";
    let output = understudy().args(line.split_whitespace()).output().unwrap();
    let printed = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && printed.contains("(58000)"), "{printed}");
}

/// This sends every spelling of a dashboard and every style of the feed, and checks each answer.
#[test]
fn the_cost_of_each_request_is_measured_beside_postgresql() {
    let line = "bench cost --seed 1 --sale-lines 50000 --sizes 4 --warm-up 0s --duration 200ms \
                --quiet --json";
    let printed = succeed(understudy().args(line.split_whitespace()));
    let columns = serde_json::from_str::<Vec<(String, Vec<serde_json::Value>)>>(&printed).unwrap();
    assert_eq!(
        Vec::from_iter(columns.iter().map(|(name, costs)| (&**name, costs.len()))),
        [("PostgreSQL", 22), ("4 workers", 22)]
    );
}
