//! Once the faults and the clients have stopped, the system must put itself wholly in order.

use crate::check::Violation;
use crate::system::{System, eventually, run_on};

/// Every copy is current and at home, nothing is locked or left to undo or to catch up on, and the
/// copies agree.
pub async fn convergence(system: &System) -> Result<(), Violation> {
    eventually(async || {
        system.whole_map().await?;
        for id in system.layout.workers() {
            let status = system.worker(id).ok_or(format!("{id} has halted"))?.status();
            if status.open_transactions > 0
                || status.undo_bytes > 0
                || status.fallback.missed_change_bytes > 0
                || status.fallback.third_copy_bytes > 0
            {
                return Err(format!("{id} has not drained: {status:?}"));
            }
        }
        let members = system.operator.status().await;
        match members.iter().all(|member| member.is_some_and(|member| member.kept_commits == 0)) {
            true => Ok(()),
            false => Err(format!("the council still keeps commits: {members:?}")),
        }
    })
    .await?;
    copies_agree(system).await
}

/// Reads every file of both copies, so it also finds damage, and waits for the repair.
pub async fn copies_agree(system: &System) -> Result<(), Violation> {
    let comparisons = eventually(async || {
        let mut comparisons = Vec::new();
        for id in system.layout.workers() {
            let worker = system.worker(id).ok_or(format!("{id} has halted"))?;
            let host = worker.host().clone();
            for (slice, comparison) in
                run_on(&host, async move { worker.compare_copies().await }).await?
            {
                comparisons.push(
                    comparison.map_err(|error| format!("{slice} cannot be compared: {error}"))?,
                );
            }
        }
        let complete = comparisons.len() == system.layout.slices().len();
        complete.then_some(comparisons).ok_or("some slice has no acting primary".to_owned())
    });
    match comparisons.await?.into_iter().find(|comparison| !comparison.agrees()) {
        Some(comparison) => Err(Violation::CopiesDiffer(format!("{comparison:?}"))),
        None => Ok(()),
    }
}
