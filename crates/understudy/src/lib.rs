//! The one program: the commands that an operator types, and the nodes that they start.
//!
//! It is a library because Cargo starts on a library as soon as the interfaces of its dependencies
//! are known, and on a program only when they are wholly compiled.

// These `print` macros ignore a closed pipe, where the standard ones panic.
#[macro_use(eprintln, print, println)]
extern crate anstream;

mod admin;
mod allocator;
mod attendance;
mod by_machine;
mod cli;
mod closed_pipe;
mod commands;
mod console;
mod crashes;
mod credentials;
mod enrolment;
mod error;
mod follower;
mod healing;
mod household;
mod jobs;
mod joining;
mod launcher;
mod layout_answers;
mod lifecycle;
mod logging;
mod monitor;
mod node;
mod observer;
mod outage;
mod polling;
mod predecessor;
mod program;
mod reconfiguration;
mod releases;
mod runtimes;
mod seeding;
mod settings;
mod stored_layout;
mod supervisor;
mod system;
mod tidying;
mod topology;
mod usage;
mod waiting;

use std::process::ExitCode;

use clap::Parser;
use understudy_budget::Counting;

#[global_allocator]
static ALLOCATOR: Counting<allocator::Chosen> = Counting(allocator::Chosen);

/// Runs the command that the process's arguments name.
pub fn main() -> ExitCode {
    let Some(outcome) = closed_pipe::catch(|| cli::Cli::parse().run()) else {
        return ExitCode::from(closed_pipe::EXIT_STATUS);
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error}");
            ExitCode::from(error.exit_status())
        }
    }
}
