//! Choosing nodes, and the few things that can be done to a process.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::time::sleep;

use super::Nemesis;
use crate::error::BenchError;
use crate::target::Node;

const LOOK_INTERVAL: Duration = Duration::from_millis(100);

impl Nemesis<'_> {
    pub(super) fn named(&self, wanted: impl Fn(&Node) -> bool) -> Vec<String> {
        self.nodes.iter().filter(|node| wanted(node)).map(|node| node.name.clone()).collect()
    }

    pub(super) fn among<'n>(&'n self, names: &'n [String]) -> impl Iterator<Item = &'n Node> {
        self.nodes.iter().filter(|node| names.contains(&node.name))
    }

    /// None, if there is no such node.
    pub(super) fn one(&mut self, wanted: impl Fn(&Node) -> bool) -> Vec<String> {
        let names = self.named(wanted);
        names.get(self.random.below(names.len() as u64) as usize).cloned().into_iter().collect()
    }

    /// So many workers of each cluster.
    pub(super) fn workers(&mut self, count: usize) -> Vec<Vec<String>> {
        let mut clusters: BTreeMap<u32, Vec<String>> = BTreeMap::new();
        for (cluster, node) in self.nodes.iter().filter_map(|node| Some((node.cluster?, node))) {
            clusters.entry(cluster).or_default().push(node.name.clone());
        }
        let mut draw = |names: &mut Vec<String>| {
            names.swap_remove(self.random.below(names.len() as u64) as usize)
        };
        clusters
            .into_values()
            .map(|mut names| (0..count).map(|_| draw(&mut names)).collect())
            .collect()
    }

    pub(super) async fn wait(&mut self, milliseconds: RangeInclusive<i32>) {
        sleep(Duration::from_millis(self.random.within(milliseconds) as u64)).await;
    }

    fn signal(&self, names: &[String], signal: Signal) -> Result<Vec<Pid>, BenchError> {
        let send = |node: &Node| {
            let pid = Pid::from_raw(node.pid.filter(|pid| *pid > 0).ok_or_else(|| died(node))?);
            kill(pid, signal).map(|()| pid).map_err(|_| died(node))
        };
        let mut seen = BTreeSet::new();
        self.among(names).filter(|node| seen.insert(node.pid)).map(send).collect()
    }

    /// The nodes in the process of this one, itself included.
    fn beside(&self, name: &str) -> Vec<String> {
        let pid = self.nodes.iter().find(|node| node.name == name).and_then(|node| node.pid);
        self.named(|node| node.name == name || (pid.is_some() && node.pid == pid))
    }

    /// For a fault that strikes whole processes. If workers share them, the neighbours of these
    /// could be each other's peers, so only one's process is taken.
    pub(super) fn in_whole_processes(&self, workers: &[String]) -> Vec<String> {
        let shared = workers.iter().map(|name| self.beside(name)).find(|all| all.len() > 1);
        shared.unwrap_or_else(|| workers.to_vec())
    }

    /// Returns when they are gone, so that their files can be touched. A worker whose process has
    /// others that are to go on is stopped alone.
    pub(super) async fn kill(&mut self, names: &[String]) -> Result<(), BenchError> {
        let is_whole = |name: &String| self.beside(name).iter().all(|it| names.contains(it));
        let (whole, alone): (Vec<_>, Vec<_>) = names.iter().cloned().partition(is_whole);
        let pids = self.signal(&whole, Signal::SIGKILL)?;
        if !alone.is_empty() {
            self.system.stop(&alone).await?;
        }
        while pids.iter().any(|pid| is_running(*pid)) {
            sleep(Duration::from_millis(2)).await;
        }
        Ok(())
    }

    pub(super) async fn start(&mut self, names: &[String]) -> Result<(), BenchError> {
        self.relieve();
        self.system.start(&names.iter().map(String::as_str).collect::<Vec<_>>()).await
    }

    pub(super) fn pause(&mut self, names: &[String]) -> Result<(), BenchError> {
        self.paused = self.signal(names, Signal::SIGSTOP)?;
        Ok(())
    }

    pub(super) fn resume(&mut self, names: &[String]) -> Result<(), BenchError> {
        self.relieve();
        self.paused.clear();
        self.signal(names, Signal::SIGCONT).map(drop)
    }

    pub(super) async fn look(&mut self) -> Result<(), BenchError> {
        self.nodes = self.system.status().await?.nodes;
        Ok(())
    }

    pub(super) async fn until_serving(&mut self, except: &[String]) -> Result<(), BenchError> {
        let deadline = Instant::now() + self.options.patience;
        loop {
            self.look().await?;
            let awaited = || {
                self.nodes.iter().filter(|node| !node.is_serving() && !except.contains(&node.name))
            };
            if let Some(node) = awaited().find(|node| node.pid.is_none()) {
                return Err(died(node));
            }
            match awaited().next() {
                None if self.nodes.iter().any(|node| node.leader == Some(true)) => return Ok(()),
                late if Instant::now() > deadline => {
                    let what = late.map_or("the council has no leader".into(), |node| {
                        format!("{} is still {}", node.name, node.state)
                    });
                    return Err(BenchError::Fault(what));
                }
                _ => sleep(LOOK_INTERVAL).await,
            }
        }
    }
}

fn died(node: &Node) -> BenchError {
    BenchError::Fault(format!("{} died of itself", node.name))
}

/// A signal would also reach a dead process that nobody has reaped, which has one thread left and
/// no files.
fn is_running(pid: Pid) -> bool {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let is_zombie = status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    !status.is_empty() && !is_zombie
}
