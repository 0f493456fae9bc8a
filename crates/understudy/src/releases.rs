//! Which programs a system's nodes are running.
//!
//! Nodes of different releases cannot work together, and a directory that a new release has
//! changed is closed to the old one. So a new program that finds the old one running must change
//! nothing.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};
use understudy_formats::Format;
use understudy_host::Host;
use understudy_host::real::{self, Peers};
use understudy_placement::NodeId;

use crate::admin::{self, Reply, Request};
use crate::error::{Context, Error, Result};
use crate::polling::{ANSWER_LIMIT, ASKED_AT_ONCE};
use crate::program;
use crate::system::System;

/// So many of a machine's own nodes are enough to show that it runs another release.
const MAX_NEIGHBOURS_ASKED: usize = 16;
/// Most nodes answer within this time, and so need no second connection.
const USUAL_ANSWER: Duration = Duration::from_millis(100);
/// Holds the format from which the machine was upgraded, until the operator has had the review.
const UNREVIEWED: &str = "unreviewed-upgrade";

/// What each node that is running says of its program.
#[derive(Default)]
pub struct Programs {
    /// The versions of those that work with this program.
    pub versions: BTreeMap<NodeId, String>,
    /// The words with which the others refuse it.
    refusals: BTreeMap<NodeId, String>,
}

impl Programs {
    pub async fn of(system: &System, host: &Host) -> Result<Programs> {
        let (peers, mut programs) = (system.peers()?, Programs::default());
        let ask = async |node| {
            let refused = async {
                sleep(USUAL_ANSWER).await;
                refusal(&peers, node, ANSWER_LIMIT - USUAL_ANSWER).await
            };
            let asking = admin::ask(host, node, Request::Version, ANSWER_LIMIT);
            tokio::select! {
                Some(Reply::Version(version)) = asking => Some((node, Ok(version))),
                Some(words) = refused => Some((node, Err(words))),
                else => None,
            }
        };
        let nodes = Vec::from_iter(system.locations().iter().map(|it| it.node));
        let answers = stream::iter(nodes).map(ask).buffer_unordered(ASKED_AT_ONCE);
        for (node, answer) in answers.collect::<Vec<_>>().await.into_iter().flatten() {
            match answer {
                Ok(version) => programs.versions.insert(node, version),
                Err(words) => programs.refusals.insert(node, words),
            };
        }
        Ok(programs)
    }

    /// Fails if most of the running nodes are of another release. Nothing is known of their state.
    pub fn require_this_release(&self) -> Result<()> {
        let is_outnumbered = self.refusals.len() > self.versions.len();
        self.other_release().filter(|_| is_outnumbered).map_or(Ok(()), Err)
    }

    /// Names the nodes that run another release, if any does.
    pub fn other_release(&self) -> Option<Error> {
        other_release(&self.refusals)
    }

    /// A line for each program that is running.
    pub fn lines(&self) -> Vec<String> {
        let mut nodes = BTreeMap::<_, Vec<_>>::new();
        self.versions.iter().for_each(|(&node, it)| nodes.entry(it).or_default().push(node));
        let line = |(version, its): (_, &Vec<_>)| match nodes.len() {
            1 => format!("Program:  {version}"),
            _ => format!("Program:  {version} on {}", some_of(its)),
        };
        let warning = self.other_release().map(|error| format!("Warning:  {error}"));
        nodes.iter().map(line).chain(warning).collect()
    }
}

/// Runs a command that calls the nodes. If it fails because they are of another release, that is
/// the error.
pub async fn explaining(
    system: &System,
    command: impl AsyncFnOnce(&System) -> Result<()>,
) -> Result<()> {
    let outcome = command(system).await;
    if outcome.is_err() {
        Programs::of(system, &system.operator()?).await?.require_this_release()?;
    }
    outcome
}

/// Fails if opening `directory` would upgrade it while the system still runs the old release. That
/// happens when the old release launches a node after the new one has been installed.
pub async fn refuse_to_upgrade_alone(system: &System, directory: &Path) -> Result<()> {
    if !real::awaits_upgrade(directory) {
        return Ok(());
    }
    let (peers, locations) = (system.peers()?, system.locations());
    let (council, others): (Vec<_>, Vec<_>) =
        locations.iter().partition(|it| matches!(it.node, NodeId::Council(_)));
    let neighbours = others.into_iter().filter(|it| system.is_local(it));
    let asked = council.into_iter().chain(neighbours.take(MAX_NEIGHBOURS_ASKED)).map(|it| it.node);
    let ask = async |node| Some((node, refusal(&peers, node, ANSWER_LIMIT).await?));
    let refusals = join_all(asked.map(ask)).await.into_iter().flatten().collect();
    other_release(&refusals).map_or(Ok(()), Err)
}

/// Call it before the machine's nodes start. Only the council's machines review an upgrade, since
/// there may be hundreds of others.
pub fn note_upgrade(system: &System) -> Result<()> {
    let mut members = system.local_seats();
    members.retain(|it| matches!(it.node, NodeId::Council(_)) && system.has_data_of(it));
    match members.iter().filter_map(|it| real::format_of(&system.directory_of(it))).min() {
        Some(old) if old < Format::CURRENT && !system.directory.join(UNREVIEWED).exists() => {
            system.write_file(UNREVIEWED, &old.to_string())
        }
        _ => Ok(()),
    }
}

/// An earlier release kept no record of the hosts that it had replaced. So a file that has missed a
/// replacement cannot be told from one that has been edited since.
pub fn warn_of_other_hosts(existing: &System, wanted: &System) {
    const RECORDS_REPLACEMENTS: Format = Format(10);
    let format_of = |location| real::format_of(&existing.directory_of(location));
    let seats = existing.local_seats();
    if seats.iter().filter_map(format_of).all(|format| format >= RECORDS_REPLACEMENTS) {
        return;
    }
    let machines = existing.topology.machines.iter().zip(&wanted.topology.machines);
    for (was, is) in machines.filter(|(was, is)| was.host != is.host) {
        eprintln!(
            "warning: the file has {} where this machine last had {}. If it has missed a \
             replacement, the council cannot start: run `understudy down`, and use the latest file",
            is.host, was.host
        );
    }
}

/// Warns of the definitions and roles that mean something else since an upgrade in place. It does
/// so at the first start that finds a gateway.
pub async fn review_upgrade(system: &System) -> Result<()> {
    let path = system.directory.join(UNREVIEWED);
    let Ok(Ok(old)) = std::fs::read_to_string(&path).map(|it| it.parse().map(Format)) else {
        return Ok(());
    };
    let host = system.operator()?;
    if let Some(gateway) = admin::a_gateway(system, &host, false).await
        && let Some(Reply::Sentences(Ok(warnings))) =
            admin::ask_while_alive(&host, gateway, Request::ReviewUpgrade(old)).await
    {
        warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
        return std::fs::remove_file(&path).doing(format!("remove {}", path.display()));
    }
    eprintln!("warning: no gateway has reviewed the upgrade; the next `up` here tries again");
    Ok(())
}

async fn refusal(peers: &Peers, node: NodeId, limit: Duration) -> Option<String> {
    timeout(limit, real::refusal_as_other_release(peers, node)).await.ok()?
}

fn other_release(refusals: &BTreeMap<NodeId, String>) -> Option<Error> {
    Some(Error::OtherReleaseRunning {
        words: refusals.values().next()?.clone(),
        nodes: some_of(&Vec::from_iter(refusals.keys().copied())),
        this: program::VERSION.clone(),
    })
}

fn some_of(nodes: &[NodeId]) -> String {
    const NAMED: usize = 4;
    let names = Vec::from_iter(nodes.iter().take(NAMED).map(NodeId::to_string)).join(", ");
    match nodes.len().saturating_sub(NAMED) {
        0 => names,
        more => format!("{names} and {more} more"),
    }
}
