//! Killing, pausing or cutting off nodes during a run, bringing them back, and marking the phases
//! in between.
//!
//! Only the commands that an operator has are used: `status` for process ids and progress, and
//! `start`.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::time::sleep;

use super::run::Run;
use crate::error::BenchError;
use crate::plan::{FaultKind, FaultPlan, Plan};
use crate::record::Phase;
use crate::record::catch_up::CatchUp;
use crate::target::{Node, System, output};

/// How much of an outage counts as the failure itself: enough for detection, failover and their
/// backlog.
const FAILURE: Duration = Duration::from_secs(5);

pub struct Fault<'a> {
    plan: &'a FaultPlan,
    system: &'a System,
    victims: Vec<Node>,
}

impl<'a> Fault<'a> {
    /// Chooses the victims before the run, so that the signal is not delayed by asking who they
    /// are.
    pub async fn prepare(
        plan: &'a Plan,
        system: Option<&'a System>,
        seed: u64,
    ) -> Result<Option<Self>, BenchError> {
        let Some(plan) = &plan.fault else { return Ok(None) };
        let system = system
            .ok_or_else(|| BenchError::Options("a fault needs an Understudy system".into()))?;
        let nodes = system.status().await?.nodes;
        let victim = |node: &Node| match node.is_serving() {
            true => Ok(node.clone()),
            false => Err(BenchError::Fault(format!("{} was not serving to begin with", node.name))),
        };
        let victims: Vec<_> = choose(&nodes, &plan.victims, seed)?
            .into_iter()
            .map(victim)
            .collect::<Result<_, _>>()?;
        if plan.kind == FaultKind::EmptyDisk
            && victims.len() > 1
            && plan.victims != ["each-cluster"]
        {
            return Err(BenchError::Options(
                "--fault empty-disk takes one --victim, lest it erase both copies".into(),
            ));
        }
        // A signal reaches every worker of a process, and all must be brought back.
        let is_struck = |node: &Node| {
            let shares =
                |it: &Node| plan.commands.is_none() && it.pid.is_some() && it.pid == node.pid;
            victims.iter().any(|victim| victim.name == node.name || shares(victim))
        };
        let struck = Vec::from_iter(nodes.iter().filter(|node| is_struck(node)).cloned());
        let clusters = BTreeSet::from_iter(struck.iter().map(|node| node.cluster));
        if struck.len() > victims.len() && clusters.len() < struck.len() && victims.len() > 1 {
            let reason = "these victims' processes hold peers of each other; name one --victim";
            return Err(BenchError::Options(reason.into()));
        }
        Ok(Some(Self { plan, system, victims: struck }))
    }

    fn signal(&self, signal: Signal) -> Result<(), BenchError> {
        let send = |node: &Node| match node.pid {
            Some(pid) if pid > 0 => kill(Pid::from_raw(pid), signal)
                .map_err(BenchError::io(format!("signal {}", node.name))),
            _ => Err(BenchError::Fault(format!("{} does not run on this machine", node.name))),
        };
        let mut seen = BTreeSet::new();
        self.victims.iter().filter(|node| seen.insert(node.pid)).try_for_each(send)
    }

    /// Says what it did.
    fn inflict(&self) -> Result<&'static str, BenchError> {
        match (&self.plan.commands, self.plan.kind) {
            (Some((cut, _)), _) => shell(cut).map(|()| "Cut off"),
            (None, FaultKind::Pause) => self.signal(Signal::SIGSTOP).map(|()| "Paused"),
            (None, _) => self.signal(Signal::SIGKILL).map(|()| "Killed"),
        }
    }

    /// Undoes a fault that left the victims' processes alive, if this was one.
    fn release(&self) -> Option<Result<&'static str, BenchError>> {
        match (&self.plan.commands, self.plan.kind) {
            (Some((_, heal)), _) => Some(shell(heal).map(|()| "Connected")),
            (None, FaultKind::Pause) => Some(self.signal(Signal::SIGCONT).map(|()| "Resumed")),
            (None, _) => None,
        }
    }

    fn names(&self) -> Vec<&str> {
        self.victims.iter().map(|node| node.name.as_str()).collect()
    }
}

/// An interrupted run must not leave a node frozen or cut off.
impl Drop for Fault<'_> {
    fn drop(&mut self) {
        self.release();
    }
}

fn shell(command: &str) -> Result<(), BenchError> {
    output(Command::new("sh").args(["-c", command])).map(drop)
}

/// Injects the fault, if there is one, during something that is expected to take `span`. Returns
/// once every node is serving again.
pub async fn inject(fault: Option<Fault<'_>>, run: &Run, span: Duration) -> Result<(), BenchError> {
    let Some(fault) = fault else { return Ok(()) };
    let (plan, names) = (fault.plan, fault.names().join(", "));
    sleep(plan.at.unwrap_or(span / 3)).await;
    run.enter(Phase::Failure);
    if plan.kind == FaultKind::CutOff {
        // The gateway itself may be among those that are cut off.
        run.begin_outage();
    }
    let struck = fault.inflict()?;
    run.say(&format!(">>> {struck} {names}"));

    let failure = FAILURE.min(plan.length / 2);
    sleep(failure).await;
    run.enter(Phase::Degraded);
    sleep(plan.length - failure).await;
    let mut catch_up = CatchUp::before(&fault.system.status().await?.nodes);
    if plan.kind == FaultKind::EmptyDisk {
        fault.victims.iter().try_for_each(Node::erase)?;
    }

    let back_at = run.now();
    run.enter(Phase::CatchingUp);
    let returned = match fault.release() {
        Some(released) => released?,
        None => fault.system.start(&fault.names()).await.map(|()| "Started")?,
    };
    run.say(&format!(">>> {returned} {names} again"));
    catch_up.watch(fault.system, run, &fault.names(), back_at).await?;
    run.end_outage();
    run.enter(Phase::Recovered);
    run.record.lock().catch_up = Some(catch_up);
    run.say(">>> Caught up: every node is serving");
    Ok(())
}

fn choose<'a>(nodes: &'a [Node], names: &[String], seed: u64) -> Result<Vec<&'a Node>, BenchError> {
    let workers: Vec<&Node> = nodes.iter().filter(|node| node.role == "worker").collect();
    let one_of = |workers: &[&'a Node]| workers.get(seed as usize % workers.len().max(1)).copied();
    let mut victims: Vec<&Node> =
        if names.is_empty() { one_of(&workers).into_iter().collect() } else { Vec::new() };
    for name in names {
        let named: Vec<&Node> = match name.as_str() {
            "leader" => nodes.iter().filter(|node| node.leader == Some(true)).collect(),
            "each-cluster" => {
                let mut clusters: BTreeMap<_, Vec<&Node>> = BTreeMap::new();
                for worker in &workers {
                    clusters.entry(worker.cluster).or_default().push(worker);
                }
                clusters.values().filter_map(|cluster| one_of(cluster)).collect()
            }
            name => nodes.iter().filter(|node| node.name == name).collect(),
        };
        if named.is_empty() {
            return Err(BenchError::Options(format!(
                "--victim {name}: the system has no such node"
            )));
        }
        victims.extend(named);
    }
    victims.sort_by_key(|node| &node.name);
    victims.dedup_by_key(|node| &node.name);
    Ok(victims)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn victims_are_chosen_by_name_by_role_or_by_seed() {
        let node = |name: String, role: &str, cluster, leader| Node {
            name,
            role: role.into(),
            pid: Some(1),
            state: "serving".into(),
            cluster,
            leader,
            ..Node::default()
        };
        let council =
            (0..3).map(|index| node(format!("council-{index}"), "council", None, Some(index == 2)));
        let workers =
            (0..8).map(|index| node(format!("worker-{index}"), "worker", Some(index / 4), None));
        let nodes: Vec<Node> = council.chain(workers).collect();
        let chosen = |names: &[&str]| {
            let names: Vec<String> = names.iter().map(|name| name.to_string()).collect();
            choose(&nodes, &names, 5)
                .map(|victims| victims.iter().map(|node| node.name.as_str()).collect::<Vec<_>>())
        };
        assert_eq!(chosen(&[]).unwrap(), ["worker-5"]);
        assert_eq!(chosen(&["each-cluster", "worker-1"]).unwrap(), ["worker-1", "worker-5"]);
        assert_eq!(chosen(&["leader"]).unwrap(), ["council-2"]);
        assert!(chosen(&["worker-8"]).is_err());
    }
}
