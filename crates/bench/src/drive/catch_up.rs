//! Watching the victims of a fault catch up, through `status` as an operator would.

use std::time::Duration;

use indicatif::DecimalBytes;
use serde::Serialize;
use tokio::time::sleep;

use super::run::Run;
use crate::error::BenchError;
use crate::target::{Node, System};

const STATUS_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Debug, Default, Serialize)]
pub struct CatchUp {
    /// What the survivors were keeping for the victims when these came back. None, once it has outgrown its budget.
    pub missed_change_bytes: u64,
    /// What the victims held once they were serving. From empty disks, they had copied all of it.
    pub stored_bytes: u64,
    /// What `status` said meanwhile, summed over the victims.
    pub progress: Vec<Progress>,
}

#[derive(Debug, Serialize)]
pub struct Progress {
    /// From the return.
    pub at_seconds: f64,
    pub copied_bytes: u64,
    pub bytes_left: u64,
    pub seconds_left: Option<f64>,
}

impl Progress {
    fn of(nodes: &[Node], at: Duration) -> Option<Progress> {
        let all = || nodes.iter().filter_map(|node| node.catch_up);
        all().next()?;
        Some(Progress {
            at_seconds: at.as_secs_f64(),
            copied_bytes: all().map(|one| one.copied_bytes).sum(),
            bytes_left: all().map(|one| one.total_bytes.saturating_sub(one.copied_bytes)).sum(),
            seconds_left: all().filter_map(|one| one.seconds_left).reduce(f64::max),
        })
    }
}

impl std::fmt::Display for Progress {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (copied, left) = (DecimalBytes(self.copied_bytes), DecimalBytes(self.bytes_left));
        write!(out, "at {:.1} s, {copied} copied and {left} left", self.at_seconds)?;
        self.seconds_left.map_or(Ok(()), |seconds| write!(out, ", said to take {seconds:.1} s"))
    }
}

impl CatchUp {
    /// Called just before the victims come back.
    pub fn before(nodes: &[Node]) -> CatchUp {
        CatchUp {
            missed_change_bytes: nodes.iter().map(|node| node.missed_change_bytes).sum(),
            ..CatchUp::default()
        }
    }

    /// Returns once every node is serving.
    pub async fn watch(
        &mut self,
        system: &System,
        run: &Run,
        victims: &[&str],
        returned: Duration,
    ) -> Result<(), BenchError> {
        loop {
            sleep(STATUS_INTERVAL).await;
            let nodes = system.status().await?.nodes;
            let Some(late) = nodes.iter().find(|node| !node.is_serving()) else {
                let victims = nodes.iter().filter(|node| victims.contains(&node.name.as_str()));
                self.stored_bytes = victims.map(|node| node.stored_bytes).sum();
                return Ok(());
            };
            if run.now() > returned + run.plan.patience {
                return Err(BenchError::Fault(format!("{} is still {}", late.name, late.state)));
            }
            self.progress.extend(Progress::of(&nodes, run.now() - returned));
        }
    }
}
