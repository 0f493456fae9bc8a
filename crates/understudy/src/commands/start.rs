//! `understudy start`.

use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use understudy_placement::NodeId;

use crate::error::{Context, Error, Result};
use crate::supervisor::start_request;
use crate::system::{SUPERVISOR, System};
use crate::waiting::within;

/// A node that was killed a moment ago may take this long to finish dying.
const DYING_LIMIT: Duration = Duration::from_secs(3);
const LAUNCH_LIMIT: Duration = Duration::from_secs(10);

pub async fn run(system: &System, nodes: &[NodeId]) -> Result<()> {
    nodes.iter().try_for_each(|&node| system.local_seat(node).map(drop))?;
    for &node in nodes {
        let dying = system.pid_of(node);
        if dying.is_some() && !within(DYING_LIMIT, || system.pid_of(node) != dying).await {
            return Err(Error::AlreadyRunning(node.to_string()));
        }
        launch(system, node).await?;
    }
    for &node in nodes {
        if !within(LAUNCH_LIMIT, || system.pid_of(node).is_some()).await {
            return Err(system.stillborn(node));
        }
    }
    Ok(())
}

async fn launch(system: &System, node: NodeId) -> Result<()> {
    if let Some(supervisor) = system.pid_of(SUPERVISOR) {
        let request = start_request(system, node);
        std::fs::write(&request, "").doing(format!("write {}", request.display()))?;
        _ = kill(supervisor, Signal::SIGUSR1);
        let running = || system.pid_of(node).is_some();
        within(LAUNCH_LIMIT, || {
            !request.exists() || running() || system.pid_of(SUPERVISOR).is_none()
        })
        .await;
        // If the request can still be withdrawn, the supervisor did not take it.
        if std::fs::remove_file(request).is_err() || running() {
            return Ok(());
        }
    }
    system.node_command(node)?.spawn().map(drop).doing(format!("launch {node}"))
}
