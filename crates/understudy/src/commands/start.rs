//! `understudy start`.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use understudy_placement::NodeId;

use crate::error::{Context, Error, Result};
use crate::launcher::{Launcher, Outcome};
use crate::supervisor::{failure_mark, start_request};
use crate::system::{SUPERVISOR, System};
use crate::waiting::within;

/// A node that was killed a moment ago may take this long to finish dying.
const DYING_LIMIT: Duration = Duration::from_secs(3);
const LAUNCH_LIMIT: Duration = Duration::from_secs(10);
/// The further wait for a node that has not ended, and so may only be short of processors.
const SLOW_LAUNCH_LIMIT: Duration = Duration::from_secs(300);

pub async fn run(system: &System, nodes: &[NodeId]) -> Result<()> {
    nodes.iter().try_for_each(|&node| system.local_seat(node).map(drop))?;
    for &node in nodes {
        let dying = system.pid_of(node);
        if dying.is_some() && !within(DYING_LIMIT, || system.pid_of(node) != dying).await {
            return Err(Error::AlreadyRunning(node.to_string()));
        }
    }
    nodes.iter().for_each(|&node| _ = fs::remove_file(system.stop_mark(node)));
    let unsupervised = ask_supervisor(system, nodes).await?;
    // Otherwise workers that are started at the same moment would each make a process.
    let _turn = (!unsupervised.is_empty())
        .then(|| File::open(system.directory.join("run")).and_then(|it| it.lock().map(|()| it)));
    let mut own = OwnLaunches { system, launcher: Launcher::default(), ended: BTreeSet::new() };
    if let Some((_, error)) = own.launcher.launch(system, &unsupervised).pop() {
        return Err(error);
    }
    for &node in nodes {
        let has_ended = || match unsupervised.contains(&node) {
            true => own.has_ended(node),
            false => failure_mark(system, node).exists(),
        };
        wait_until_running(system, node, has_ended).await?;
    }
    Ok(())
}

/// The nodes that no supervisor launches.
struct OwnLaunches<'s> {
    system: &'s System,
    launcher: Launcher,
    ended: BTreeSet<NodeId>,
}

impl OwnLaunches<'_> {
    /// Asking also finds another process for each node that one has refused.
    fn has_ended(&mut self, node: NodeId) -> bool {
        for (node, outcome) in self.launcher.outcomes(self.system) {
            if matches!(outcome, Outcome::Ended(_))
                || !self.launcher.launch(self.system, &[node]).is_empty()
            {
                self.ended.insert(node);
            }
        }
        self.ended.contains(&node)
    }
}

async fn wait_until_running(
    system: &System,
    node: NodeId,
    mut has_ended: impl FnMut() -> bool,
) -> Result<()> {
    let (running, began) = (|| system.pid_of(node).is_some(), Instant::now());
    // An early end is not final, since the supervisor may launch the node again.
    let is_settled = || running() || (has_ended() && began.elapsed() > LAUNCH_LIMIT);
    if !within(LAUNCH_LIMIT + SLOW_LAUNCH_LIMIT, is_settled).await {
        return Err(Error::TimedOut(format!("{node} to start")));
    }
    if running() || began.elapsed() <= LAUNCH_LIMIT { Ok(()) } else { Err(system.stillborn(node)) }
}

/// Gives the nodes that the supervisor does not launch.
async fn ask_supervisor(system: &System, nodes: &[NodeId]) -> Result<Vec<NodeId>> {
    let Some(supervisor) = system.pid_of(SUPERVISOR) else { return Ok(nodes.to_vec()) };
    for request in nodes.iter().map(|&node| start_request(system, node)) {
        fs::write(&request, "").doing(format!("write {}", request.display()))?;
    }
    _ = kill(supervisor, Signal::SIGUSR1);
    let running = |node| system.pid_of(node).is_some();
    let is_taken = |&node: &NodeId| !start_request(system, node).exists() || running(node);
    within(LAUNCH_LIMIT, || nodes.iter().all(is_taken) || system.pid_of(SUPERVISOR).is_none())
        .await;
    // If a request can still be withdrawn, the supervisor did not take it.
    let is_left =
        |&node: &NodeId| fs::remove_file(start_request(system, node)).is_ok() && !running(node);
    Ok(nodes.iter().copied().filter(is_left).collect())
}
