//! All memory is counted: greedy statements and sessions are refused, and no process outgrows its
//! setting.

mod files;
mod keyed_rows;
mod plans;
mod sharing;
mod sorts;
mod values;

use std::process::Command;

use tokio_postgres::Client;

use crate::support::{System, rows, succeed};

const SETTING_MIB: u64 = 256;

pub async fn start() -> (System, Client) {
    start_with(&[]).await
}

async fn start_with(options: &[&str]) -> (System, Client) {
    let [workers, gateways] =
        ["worker", "gateway"].map(|role| format!("{role}_memory={SETTING_MIB}MiB"));
    let system = System::start(
        &[&["--workers", "2", "--set", &workers, "--set", &gateways], options].concat(),
    );
    // If a bound is ever lost, the node dies, and the machine does not. This counts unused stacks
    // too.
    for name in ["gateway-0", "worker-0", "worker-1"] {
        let pid = system.node(name)["pid"].to_string();
        succeed(Command::new("prlimit").args(["--data=8000000000", "--pid", &pid]));
    }
    let client = system.connect().await;
    rows(&client, "CREATE TABLE t (id int PRIMARY KEY, \"when\" int)").await;
    rows(&client, "INSERT INTO t SELECT n, n FROM generate_series(1, 20000) n").await;
    (system, client)
}

impl System {
    /// Goes by the kernel's high-water mark, which misses no moment. That includes the program's
    /// own pages, which all nodes share, so those are taken off.
    pub fn assert_within_memory(&self, after: &str) {
        self.assert_each_within_memory(&["gateway-0", "worker-0", "worker-1"], after);
    }

    pub fn assert_each_within_memory(&self, names: &[&str], after: &str) {
        self.assert_each_within(SETTING_MIB, names, after);
    }

    pub fn assert_each_within(&self, setting_mebibytes: u64, names: &[&str], after: &str) {
        for name in names {
            let status =
                std::fs::read_to_string(format!("/proc/{}/status", self.node(name)["pid"]));
            let status = status.unwrap_or_else(|_| panic!("{name} died of {after:.200}"));
            let mebibytes = |field: &str| {
                let value = status.lines().find_map(|line| line.strip_prefix(field)).unwrap();
                value.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
            };
            let most = mebibytes("VmHWM:").saturating_sub(mebibytes("RssFile:"));
            assert!(
                most <= setting_mebibytes * 5 / 4,
                "{name} reached {most} MiB with {after:.200}"
            );
        }
    }
}

pub fn list(count: usize, item: impl Fn(usize) -> String) -> String {
    Vec::from_iter((0..count).map(item)).join(", ")
}
