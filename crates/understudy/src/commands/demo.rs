//! `understudy demo`: the main job in half a minute.

use std::path::PathBuf;
use std::time::Duration;

use understudy_bench::demo::{Demo, QUERIES_TO_TRY};

use super::Directory;
use super::{down, up};
use crate::error::Result;
use crate::system::System;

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
    println!(
        "Starting {} workers, a gateway and a council in {}",
        system.machine.workers,
        system.directory.display()
    );
    let demonstration = async {
        up::detach(&system, true).await?;
        trade(&system, options.duration).await
    };
    if let Err(error) = demonstration.await {
        return down::run(&system).await.and(Err(error));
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
