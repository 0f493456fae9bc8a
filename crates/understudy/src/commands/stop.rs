//! `understudy stop`.

use std::time::Duration;

use understudy_placement::NodeId;

use crate::error::{Error, Result};
use crate::launcher;
use crate::system::System;
use crate::topology::racks::first_few;

const STOP_LIMIT: Duration = Duration::from_secs(30);

pub async fn run(system: &System, nodes: &[NodeId]) -> Result<()> {
    nodes.iter().try_for_each(|&node| system.local_seat(node).map(drop))?;
    if launcher::stop(system, nodes, STOP_LIMIT).await? {
        return Ok(());
    }
    let running = nodes.iter().filter(|&node| system.pid_of(node).is_some());
    Err(Error::NotStopped(first_few(running)))
}
