//! The demonstration and the benchmarks, briefly, for their checks of every answer and not for their speed.

use tempfile::TempDir;

use crate::support::{System, free_port, rows, succeed};

#[tokio::test]
async fn the_demonstration_runs_and_leaves_a_system_to_explore() {
    let system = System { directory: TempDir::new().unwrap(), port: free_port() };
    let printed =
        succeed(system.command("demo").args(["--duration", "6s", "--port", &system.port.to_string()]));
    assert!(printed.contains(&format!("psql {}", system.url())), "{printed}");
    assert!(!rows(&system.connect().await, understudy_bench::demo::QUERIES_TO_TRY).await.is_empty());
}

#[test]
fn random_statements_get_the_answers_that_postgresql_gives() {
    let arguments = ["bench", "differential", "--seed", "1", "--statements", "2000"];
    succeed(std::process::Command::new(env!("CARGO_BIN_EXE_understudy")).args(arguments));
}
