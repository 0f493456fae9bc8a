//! `understudy demo`: the main job in half a minute.

use std::panic::{AssertUnwindSafe, resume_unwind};
use std::path::PathBuf;
use std::time::Duration;

use futures::FutureExt;
use tokio::signal::unix::{SignalKind, signal};
use understudy_bench::demo::{Demo, QUERIES_TO_TRY};

use super::Directory;
use super::{down, up};
use crate::error::{Context, Error, Result};
use crate::system::{SUPERVISOR, System};
use crate::waiting::within;

/// How long a supervisor that has just been launched may take to become known.
const LAUNCH_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Options {
    /// Where the demonstration's system lives
    #[arg(long, default_value = "understudy-demo")]
    dir: PathBuf,
    /// The gateway's port for SQL [default: 5439]
    #[arg(long)]
    port: Option<u16>,
    /// The length of the trading day
    #[arg(long, default_value = "18s", value_parser = humantime::parse_duration)]
    duration: Duration,
}

pub async fn run(options: Options) -> Result<()> {
    let system = up::prepare(&up::Options {
        directory: Directory { dir: options.dir },
        port: options.port,
        ..Default::default()
    })
    .await?;
    // The nodes run in a session of their own, which the terminal's signals do not reach.
    let listen = |kind| signal(kind).doing("listen for signals");
    let (mut interrupt, mut terminate) =
        (listen(SignalKind::interrupt())?, listen(SignalKind::terminate())?);
    println!(
        "Starting {} workers, a gateway and a council in {}",
        system.machine.workers,
        system.directory.display()
    );
    let demonstration = async {
        up::detach(&system, true).await?;
        trade(&system, options.duration).await
    };
    let outcome = tokio::select! {
        biased;
        _ = interrupt.recv() => Ok(Err(Error::DemoInterrupted)),
        _ = terminate.recv() => Ok(Err(Error::DemoInterrupted)),
        outcome = AssertUnwindSafe(demonstration).catch_unwind() => outcome,
    };
    if !matches!(outcome, Ok(Ok(()))) {
        // A supervisor that `down` could not yet find would go on to launch the nodes.
        within(LAUNCH_TIMEOUT, || system.pid_of(SUPERVISOR).is_some()).await;
        down::run(&system).await?;
        return outcome.unwrap_or_else(|panic| resume_unwind(panic));
    }
    println!("The system is still running. Some queries to try:\n\n{QUERIES_TO_TRY}");
    up::print_addresses(&system);
    Ok(())
}

async fn trade(system: &System, duration: Duration) -> Result<()> {
    let demo = Demo::load(&system.directory).await?;
    println!("Loaded {}.\n", demo.description());
    let report = demo.trading_day(duration).await?;
    println!("\n{report}");
    Ok(report.verdict()?)
}
