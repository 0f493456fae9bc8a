//! Gets nodes running, each in a new process or in one that its neighbours have, and ends them.
//!
//! A worker is offered to the processes of those with whom it
//! [should share](System::worker_processes). Each decides for itself, so no mistake here can put
//! two peers together. An offer that is left lying is withdrawn, and counts as refused.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, ExitStatus};
use std::time::{Duration, Instant};

use nix::sys::signal::{SIGKILL, kill};
use nix::unistd::Pid;
use understudy_placement::NodeId;

use crate::error::{Context, Error, Result};
use crate::system::{LOOK, REFUSED_STATUS, System, is_paused};
use crate::waiting::within;

/// A shared process that has not stopped its workers by now may be paused.
const ASKING_LIMIT: Duration = Duration::from_secs(1);
/// For a process that has stopped without being seen to, as in a frozen control group.
const OFFER_LIMIT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Launcher {
    children: BTreeMap<Pid, Child>,
    /// The process of each node that has been launched, and has not ended.
    homes: BTreeMap<NodeId, Home>,
    /// The processes that have turned each node down, since it last ran.
    refusals: BTreeMap<NodeId, BTreeSet<Pid>>,
}

#[derive(Clone, Copy)]
struct Home {
    process: Pid,
    is_shared: bool,
    /// Until the process is known to have taken the offer.
    offered_at: Option<Instant>,
}

pub enum Outcome {
    Ended(ExitStatus),
    /// It never ran, and should be launched again at once.
    Refused,
}

impl Launcher {
    /// Gives those that could not be launched, with the reason.
    pub fn launch(&mut self, system: &System, nodes: &[NodeId]) -> Vec<(Vec<NodeId>, Error)> {
        // The setting may have changed since this process read it.
        let mut system = system.clone();
        if let Ok(saved) = System::open(&system.directory) {
            system.topology.settings = saved.topology.settings;
        }
        withdraw_offers(&system, nodes);
        let mut groups = Vec::new();
        // A worker that cannot read the layout says so itself.
        if nodes.iter().any(|&node| system.shares_process(node)) {
            let processes = system.worker_processes().unwrap_or_default().into_iter();
            groups.extend(processes.map(|it| Vec::from_iter(it.into_iter().map(NodeId::from))));
        }
        let (wanted, grouped) = (BTreeSet::from_iter(nodes), BTreeSet::from_iter(groups.concat()));
        let alone = nodes.iter().filter(|node| !grouped.contains(node)).map(|&node| vec![node]);
        let mut failures = Vec::new();
        for group in alone.chain(groups) {
            let mut homeless =
                Vec::from_iter(group.iter().copied().filter(|it| wanted.contains(it)));
            homeless.iter().for_each(|&node| _ = fs::remove_file(system.end_report(node)));
            homeless.retain(|&node| !self.offer(&system, node, &group));
            if let Err(error) = self.spawn(&system, &homeless) {
                failures.push((homeless, error));
            }
        }
        failures
    }

    /// Asks the process of one of its `group` to run the node, if there is any left to ask.
    fn offer(&mut self, system: &System, node: NodeId, group: &[NodeId]) -> bool {
        let process_of = |other: &NodeId| match self.homes.get(other) {
            Some(home) => home.is_shared.then_some(home.process),
            None => system.pid_of(other).filter(|&process| system.is_shared_process(process)),
        };
        let has_refused = |it: &Pid| self.refusals.get(&node).is_some_and(|all| all.contains(it));
        let others = group.iter().filter(|other| **other != node);
        let Some(process) = others.filter_map(process_of).find(|it| !has_refused(it)) else {
            return false;
        };
        if fs::write(system.offer_of(node, process), "").is_err() {
            return false;
        }
        _ = kill(process, LOOK);
        self.homes
            .insert(node, Home { process, is_shared: true, offered_at: Some(Instant::now()) });
        true
    }

    fn spawn(&mut self, system: &System, nodes: &[NodeId]) -> Result<()> {
        let Some(&first) = nodes.first() else { return Ok(()) };
        let child = system.node_command(nodes)?.spawn().doing(format!("launch {first}"))?;
        let process = Pid::from_raw(child.id() as i32);
        self.children.insert(process, child);
        let home = Home { process, is_shared: system.shares_process(first), offered_at: None };
        self.homes.extend(nodes.iter().map(|&node| (node, home)));
        Ok(())
    }

    /// Whether the node has been launched, and is not known to have ended.
    pub fn has(&self, node: NodeId) -> bool {
        self.homes.contains_key(&node)
    }

    /// Whether an offer may yet have to be withdrawn, which no signal would announce.
    pub fn has_open_offers(&self) -> bool {
        self.homes.values().any(|home| home.offered_at.is_some())
    }

    /// What has become of the nodes that no longer run. Each is reported once.
    pub fn outcomes(&mut self, system: &System) -> BTreeMap<NodeId, Outcome> {
        let mut exits = BTreeMap::new();
        self.children.retain(|&process, child| {
            let exit = child.try_wait().ok().flatten();
            exit.inspect(|&exit| _ = exits.insert(process, exit)).is_none()
        });
        let mut outcomes = BTreeMap::new();
        for (&node, home) in &mut self.homes {
            let offer = system.offer_of(node, home.process);
            home.offered_at.take_if(|_| !offer.exists());
            let is_unheeded = home
                .offered_at
                .is_some_and(|at| is_paused(home.process) || at.elapsed() > OFFER_LIMIT);
            // Only its parent can learn how a process has ended.
            let is_gone = !self.children.contains_key(&home.process)
                && !system.is_shared_process(home.process);
            let unknown = || is_gone.then(|| ExitStatus::from_raw(SIGKILL as i32));
            let exit = exits.get(&home.process).copied().or_else(unknown);
            let outcome = match home.is_shared.then(|| take_report(system, node)).flatten() {
                Some(REFUSED_STATUS) => Outcome::Refused,
                Some(status) => Outcome::Ended(ExitStatus::from_raw(status << 8)),
                None if (exit.is_some() || is_unheeded) && fs::remove_file(offer).is_ok() => {
                    Outcome::Refused
                }
                None if exit.is_none() => continue,
                None => Outcome::Ended(exit.unwrap_or_default()),
            };
            match outcome {
                Outcome::Refused => _ = self.refusals.entry(node).or_default().insert(home.process),
                Outcome::Ended(_) => _ = self.refusals.remove(&node),
            }
            outcomes.insert(node, outcome);
        }
        self.homes.retain(|node, _| !outcomes.contains_key(node));
        exits.into_keys().for_each(|process| system.forget_processes(Some(process)));
        outcomes
    }

    /// Ends a node that must not run here, and if need be its whole process. It is not reported.
    pub async fn evict(&mut self, system: &System, node: NodeId, limit: Duration) {
        withdraw_offers(system, &[node]);
        // It may not have got as far as to take its name.
        if let Some(Home { process, .. }) = self.homes.remove(&node)
            && self.homes.values().all(|home| home.process != process)
            && let Some(child) = self.children.get_mut(&process)
        {
            drop(child.kill());
        }
        if !matches!(stop(system, &[node], limit).await, Ok(true)) {
            let is_gone = || system.pid_of(node).inspect(|&pid| _ = kill(pid, SIGKILL)).is_none();
            within(limit, is_gone).await;
        }
        _ = fs::remove_file(system.stop_mark(node));
    }

    /// Kills the processes that this has launched, and waits until they are gone.
    pub fn kill_all(mut self) {
        self.children.values_mut().for_each(|child| drop(child.kill()));
        self.children.values_mut().for_each(|child| drop(child.wait()));
    }
}

fn withdraw_offers(system: &System, nodes: &[NodeId]) {
    for (node, process) in system.offers().into_iter().filter(|(node, _)| nodes.contains(node)) {
        _ = fs::remove_file(system.offer_of(node, process));
    }
}

fn take_report(system: &System, node: NodeId) -> Option<i32> {
    let path = system.end_report(node);
    let status = fs::read_to_string(&path).ok()?.strip_suffix('\n')?.parse().ok()?;
    _ = fs::remove_file(path);
    Some(status)
}

/// Marks the nodes as stopped, and ends them and no others. Gives whether all had ended within
/// `limit`. A paused process that has others too is not waited for, and ends its own once it runs
/// again.
pub async fn stop(system: &System, nodes: &[NodeId], limit: Duration) -> Result<bool> {
    for mark in nodes.iter().map(|&node| system.stop_mark(node)) {
        fs::write(&mark, "").doing(format!("write {}", mark.display()))?;
    }
    let began = Instant::now();
    let is_settled = || {
        let processes = BTreeSet::from_iter(nodes.iter().filter_map(|&node| system.pid_of(node)));
        let has_others = |process| {
            let others = system.local_nodes().into_iter().filter(|it| !nodes.contains(it));
            others.filter_map(|node| system.pid_of(node)).any(|it| it == process)
        };
        let (is_early, mut is_any_ending) = (began.elapsed() < ASKING_LIMIT, false);
        for process in processes {
            let is_asked = system.is_shared_process(process) && (is_early || has_others(process));
            _ = kill(process, if is_asked { LOOK } else { SIGKILL });
            is_any_ending |= is_early || !is_asked || !is_paused(process);
        }
        !is_any_ending
    };
    within(limit, is_settled).await;
    Ok(nodes.iter().all(|&node| system.pid_of(node).is_none()))
}
