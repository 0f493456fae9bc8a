//! `understudy down`.
//!
//! Nodes have no orderly shutdown. Everything acknowledged is already durable, so they are simply
//! killed, and every start exercises the same recovery that a power cut needs.

use std::time::Duration;

use nix::sys::signal::{Signal, kill};

use crate::error::Result;
use crate::supervisor::stop_nodes;
use crate::system::{SUPERVISOR, System};
use crate::waiting::within;

const SUPERVISOR_LIMIT: Duration = Duration::from_secs(30);

pub async fn run(system: &System) -> Result<()> {
    // The supervisor goes first, or it would launch the nodes again. Asked politely, it reaps them
    // too.
    if let Some(supervisor) = system.pid_of(SUPERVISOR) {
        _ = kill(supervisor, Signal::SIGTERM).and(kill(supervisor, Signal::SIGCONT));
        if !within(SUPERVISOR_LIMIT, || system.pid_of(SUPERVISOR).is_none()).await {
            _ = kill(supervisor, Signal::SIGKILL);
        }
    }
    stop_nodes(system).await
}
