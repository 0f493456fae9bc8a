//! Sending tasks to their workers, by way of one worker of each group.

use std::sync::Arc;

use futures::future::try_join_all;
use understudy_placement::WorkerId;

use crate::failure::Failure;
use crate::node::Node;
use crate::transport::{CachedBroadcast, Installation, Request, TaskShare};

/// Has `worker` keep those of `tasks` that are its own, and pass on the others. They are a part of
/// `whole`, whose cached broadcasts are given.
pub async fn install(
    node: &Node,
    whole: &Installation,
    broadcasts: &[Arc<CachedBroadcast>],
    worker: WorkerId,
    tasks: &[(WorkerId, TaskShare)],
) -> Result<(), Failure> {
    let is_needed = |id| tasks.iter().any(|(_, share)| share.task.stage == id);
    let stages = Vec::from_iter(whole.stages.iter().filter(|it| is_needed(it.id)).cloned());
    let is_named = |name| stages.iter().any(|stage| stage.broadcasts.contains(name));
    let broadcasts = Vec::from_iter(broadcasts.iter().filter(|it| is_named(&it.name)).cloned());
    // Each message is a copy of the plans.
    let bytes: usize = stages.iter().map(|stage| stage.stage.len()).sum();
    understudy_values::reserve(2 * bytes).map_err(Failure::Sql)?;
    let (run, handle, tasks) = (whole.run.clone(), whole.handle, tasks.to_vec());
    let request = Request::Install(Installation { run, handle, stages, tasks });
    let mut pins = Vec::new();
    loop {
        match node.peers.call(worker, &request).await {
            Err(Failure::BroadcastMissing) => {
                pins.extend(node.pin_broadcasts(handle.query, worker, &broadcasts).await?);
            }
            outcome => return outcome.map(drop),
        }
    }
}

/// Sends each worker its own of these tasks.
pub async fn install_each(
    node: &Node,
    whole: &Installation,
    broadcasts: &[Arc<CachedBroadcast>],
    tasks: &[(WorkerId, TaskShare)],
) -> Result<(), Failure> {
    let mut installing = Vec::new();
    for own in tasks.chunk_by(|(one, _), (other, _)| one == other) {
        installing.push(async move {
            match install(node, whole, broadcasts, own[0].0, own).await {
                // Their first readers will find them missing, and ask for replacements.
                Err(Failure::Lost(_)) if whole.run.spools => Ok(()),
                outcome => outcome,
            }
        });
    }
    try_join_all(installing).await.map(drop)
}
