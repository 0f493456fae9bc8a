//! Watching the victims of a fault catch up, through `status` as an operator would.

use std::time::Duration;

use tokio::time::sleep;

use super::run::Run;
use crate::error::BenchError;
use crate::record::catch_up::{CatchUp, Progress};
use crate::target::{Node, System};

const STATUS_INTERVAL: Duration = Duration::from_millis(100);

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
            if run.now() > returned + run.plan.request_timeout {
                return Err(BenchError::Fault(format!("{} is still {}", late.name, late.state)));
            }
            self.progress.extend(Progress::of(&nodes, run.now() - returned));
        }
    }
}
