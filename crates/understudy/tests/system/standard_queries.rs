//! The queries of TPC-DS and TPC-H get DuckDB's answers: on one cluster and on several, healthy and
//! degraded.

use std::path::PathBuf;
use std::process::Command;

use tempfile::TempDir;

use crate::support::{System, repository, succeed, understudy};

const CLUSTER_SIZE: usize = 4;

pub fn python() -> PathBuf {
    repository().join("target/clients/bin/python")
}

fn healthy_and_degraded(clusters: usize) {
    let [workers, cluster_size] =
        [clusters * CLUSTER_SIZE, CLUSTER_SIZE].map(|count| count.to_string());
    let system = System::start(&["--workers", &workers, "--cluster-size", &cluster_size]);
    let reference = TempDir::new().unwrap();
    let tpcds = |step, shape| {
        let script = repository().join("tests/clients/tpcds.py");
        let file = reference.path().join("tpcds.duckdb");
        let options = format!("-c force_plan_shape={shape}");
        succeed(
            Command::new(python())
                .env("PGOPTIONS", options)
                .arg(script)
                .arg(step)
                .arg(file)
                .arg(system.url()),
        );
    };
    let tpch = |more: &[&str]| {
        let options = ["--scale-factor", "0.05", "--runs", "1", "--url", &system.url()];
        succeed(
            understudy()
                .args(["bench", "tpch"])
                .args(options)
                .args(more)
                .arg("--duckdb")
                .arg(python()),
        );
    };
    tpcds("load", "none");
    tpcds("check", "none");
    tpcds("check", if clusters == 1 { "sifting" } else { "exchanging" });
    tpch(&[]);
    for cluster in 0..clusters {
        system.kill(&format!("worker-{}", cluster * CLUSTER_SIZE + 1));
    }
    tpcds("check", "none");
    tpch(&["--reuse", "--result-reuse"]);
}

#[test]
fn on_one_cluster() {
    healthy_and_degraded(1);
}

#[test]
fn on_several_clusters() {
    healthy_and_degraded(2);
}
