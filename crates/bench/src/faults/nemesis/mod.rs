//! The fault injector. It applies one fault after another to a system on this machine, using an
//! operator's commands and signals.
//!
//! The system has fully recovered before each fault, so the history can say exactly which errors
//! each one excuses. No fault destroys the last copy of anything.

mod disks;
mod nodes;
mod scripts;

use std::sync::Arc;
use std::time::Instant;

use clap::ValueEnum;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::sync::Notify;

use super::Options;
use super::history::{Event, Fault, Recorder, Severity};
use crate::error::BenchError;
use crate::random::{Purpose, Random};
use crate::target::{Node, System};

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Kind {
    /// Kill one worker in each cluster. The other faults of workers strike as many.
    KillWorker,
    PauseWorker,
    /// Kill them, and start them again before anyone need notice.
    RestartWorker,
    /// Bring them back on an earlier copy of their disks.
    OldDisk,
    EmptyDisk,
    /// Erase the disks of one set of workers after another, each the moment that the last is said
    /// to be serving.
    RollingReplace,
    /// Flip bits in their logs, checkpoints or segments.
    FlippedBit,
    /// Kill them again and again as they recover and catch up.
    CrashInCatchUp,
    /// Kill them as a batch is rolled back, and again as they recover.
    CrashInUndo,
    KillGateway,
    PauseGateway,
    KillFollower,
    KillLeader,
    PauseLeader,
    /// Bring the council's leader back on an old, empty or damaged disk.
    CouncilDisk,
    /// Kill a worker in each cluster, the council's leader and a gateway at once.
    KillMachine,
    /// Kill every process. A worker in each cluster loses its disk, and the rest must serve without
    /// it.
    KillEverything,
    /// Kill every process as a batch is rolled back, and again as they recover.
    KillEverythingInUndo,
    /// Kill all of the council but one.
    LoseMajority,
    /// Kill two workers of one cluster.
    TwoDown,
    TwoPaused,
    /// Kill a worker, let its peer write alone, kill the peer, and bring back the first.
    StaleReturn,
}

pub struct Nemesis<'a> {
    system: &'a System,
    options: &'a Options,
    recorder: &'a Recorder,
    rollbacks: Arc<Notify>,
    random: Random,
    /// As they were at the last look.
    nodes: Vec<Node>,
    paused: Vec<Pid>,
    /// The fault under way, which is written down when it is over.
    fault: Option<Fault>,
}

impl<'a> Nemesis<'a> {
    pub fn new(
        system: &'a System,
        options: &'a Options,
        seed: u64,
        recorder: &'a Recorder,
        rollbacks: Arc<Notify>,
    ) -> Self {
        let random = Random::new(seed, Purpose::Faults, 0);
        Self {
            system,
            options,
            recorder,
            rollbacks,
            random,
            nodes: Vec::new(),
            paused: Vec::new(),
            fault: None,
        }
    }

    /// Stops early if the system does not recover.
    pub async fn run(mut self) {
        if let Err(error) = self.strike_until_done().await {
            let during = self.fault.as_ref().map_or("no fault", |fault| &fault.kind);
            self.recorder.write(&Event::Unrecovered(format!("during {during}: {error}")));
            self.end();
        }
    }

    async fn strike_until_done(&mut self) -> Result<(), BenchError> {
        let deadline = Instant::now() + self.options.duration;
        let chosen = &self.options.faults;
        let mut untried = chosen.clone();
        let mut owed = chosen.len();
        while owed > 0 || Instant::now() < deadline {
            if untried.is_empty() {
                untried.extend(if chosen.is_empty() { Kind::value_variants() } else { chosen });
            }
            owed = owed.saturating_sub(1);
            let kind = untried.swap_remove(self.random.below(untried.len() as u64) as usize);
            self.wait(500..=2000).await;
            self.until_serving(&[]).await?;
            self.strike(kind).await?;
            self.until_serving(&[]).await?;
            self.end();
        }
        Ok(())
    }

    /// Opens the record of a fault, and closes that of the one before.
    fn begin(&mut self, kind: &str, severity: Severity, nodes: &[String]) {
        self.end();
        self.options.say(&format!("{kind}: {}", nodes.join(" ")));
        let now = self.recorder.now();
        let (kind, nodes) = (kind.to_owned(), nodes.to_vec());
        self.fault = Some(Fault { kind, nodes, severity, began: now, relieved: now, ended: now });
    }

    fn relieve(&mut self) {
        self.fault.iter_mut().for_each(|fault| fault.relieved = self.recorder.now());
    }

    fn end(&mut self) {
        if let Some(fault) = self.fault.take() {
            self.recorder.write(&Event::Fault(Fault { ended: self.recorder.now(), ..fault }));
        }
    }
}

/// An interrupted run must not leave a node frozen.
impl Drop for Nemesis<'_> {
    fn drop(&mut self) {
        for pid in &self.paused {
            kill(*pid, Signal::SIGCONT).ok();
        }
    }
}
