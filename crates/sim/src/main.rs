//! Replays one seed with its log, or runs many.

use std::process::ExitCode;

use clap::Parser;
use tracing::Level;
use understudy_sim::{Bug, print_logs, sweep};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs Understudy's protocols under seeded faults, and checks its promises.
#[derive(Parser)]
struct Arguments {
    /// Replay this seed, and print its log
    #[arg(long, conflicts_with_all = ["seeds", "from", "threads"])]
    seed: Option<u64>,
    /// How much of a replay's log to print: `debug` adds every statement, probe and change of
    /// roles, and `trace` Raft
    #[arg(long, default_value = "info")]
    log: Level,
    /// How many seeds to run
    #[arg(long, default_value_t = 1_000)]
    seeds: u64,
    /// The first of them
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many to run at once [default: one for each core]
    #[arg(long)]
    threads: Option<usize>,
    /// Plant a bug, such as SkipReadCheck, to see it caught
    #[arg(long, value_parser = bug_named)]
    plant: Option<Bug>,
}

fn bug_named(name: &str) -> Result<Bug, String> {
    Bug::ALL
        .iter()
        .copied()
        .find(|bug| format!("{bug:?}") == name)
        .ok_or(format!("choose from {:?}", Bug::ALL))
}

fn main() -> ExitCode {
    let Arguments { seed, log, seeds, from, threads, plant } = Arguments::parse();
    seed.inspect(|_| print_logs(log));
    let seeds = seed.map_or(from..from + seeds, |seed| seed..seed + 1);
    let threads =
        threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    let totals = sweep(seeds, threads, plant, |report| {
        if let Err(violation) = &report.verdict {
            println!("seed {}: {violation}", report.seed);
        }
        true
    });
    println!("{totals}");
    if totals.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
