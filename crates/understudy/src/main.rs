//! The one binary: the commands that an operator types, and the nodes that they start.

mod admin;
mod allocator;
mod backup;
mod cli;
mod commands;
mod console;
mod credentials;
mod error;
mod logging;
mod lookout;
mod node;
mod predecessor;
mod runtimes;
mod settings;
mod supervisor;
mod survey;
mod system;
mod topology;
mod upkeep;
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
