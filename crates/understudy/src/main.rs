//! The one binary: the commands that an operator types, and the nodes that they start.

mod admin;
mod allocator;
mod backup;
mod cli;
mod commands;
mod console;
mod credentials;
mod error;
mod lifecycle;
mod logging;
mod monitor;
mod node;
mod polling;
mod predecessor;
mod runtimes;
mod settings;
mod supervisor;
mod system;
mod topology;
mod waiting;

use std::process::ExitCode;

use clap::Parser;
use understudy_budget::Counting;

#[global_allocator]
static ALLOCATOR: Counting<allocator::Chosen> = Counting(allocator::Chosen);

fn main() -> ExitCode {
    match cli::Cli::parse().run() {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error}");
            ExitCode::FAILURE
        }
    }
}
