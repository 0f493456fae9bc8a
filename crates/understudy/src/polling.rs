//! The state of every node, found by asking them.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use serde::Serialize;
use tokio::time::timeout;
use understudy_council::{Client, MemberState};
use understudy_host::Host;
use understudy_placement::{Map, NodeId, WorkerId};

use crate::admin::{self, Reply, Request};
use crate::error::{Error, Result};
use crate::follower::FollowerStatus;
use crate::healing::Healing;
use crate::system::System;
use crate::topology::NodeLocation;
use crate::usage::Usage;

/// A node that is silent for this long is shown as down.
pub const ANSWER_LIMIT: Duration = Duration::from_millis(1_500);

/// So that a node's time to answer is not spent waiting for this process to shake hands with
/// thousands of others.
pub const ASKED_AT_ONCE: usize = 128;
/// What a poll costs the council, in pings.
const POLL_COST: u32 = 8;

/// How long nodes are waited for while none of them changes state or catches up any further.
pub const STALL_LIMIT: Duration = Duration::from_secs(180);

#[derive(Debug, Serialize)]
pub struct NodeStatuses {
    pub sql: Vec<String>,
    pub console: String,
    pub nodes: Vec<Node>,
    /// The ways in which the loss of one rack would refuse rows.
    pub rack_warnings: Vec<String>,
    pub healing: Healing,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Node {
    pub name: String,
    pub role: &'static str,
    pub host: String,
    /// The same as `host`.
    pub machine: String,
    pub rack: Option<String>,
    /// Known only for the nodes of this machine.
    pub pid: Option<i32>,
    pub dir: PathBuf,
    pub state: State,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub leader: Option<bool>,
    /// Its program's build and formats. Only `understudy status` asks for them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub version: Option<String>,
    /// A gateway tells how long ago the last complete backup began.
    #[serde(skip)]
    pub backup_age_seconds: Option<u64>,
    #[serde(skip)]
    pub following: Option<FollowerStatus>,
    #[serde(flatten)]
    pub worker: Option<WorkerFacts>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Serving,
    CatchingUp,
    Down,
}

/// `None` if there has been no backup, or no gateway answers.
pub fn backup_age_seconds(nodes: &[Node]) -> Option<u64> {
    nodes.iter().filter_map(|node| node.backup_age_seconds).min()
}

/// `None` if the system follows no series of backups, or no gateway answers.
pub fn following(nodes: &[Node]) -> Option<FollowerStatus> {
    let all = || nodes.iter().filter_map(|node| node.following.as_ref());
    Some(FollowerStatus {
        from: all().next()?.from.clone(),
        lag_seconds: all().filter_map(|it| it.lag_seconds).min(),
        problem: all().find_map(|it| it.problem.clone()),
    })
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct WorkerFacts {
    pub cluster: u32,
    pub current_copies: usize,
    /// The council keeps it out of its slices until its network has been steady for a while.
    pub quarantined: bool,
    pub undo_bytes: u64,
    /// The two parts of `undo_bytes`.
    pub journal_bytes: u64,
    pub pinned_bytes: u64,
    /// Kept only for `AS OF`, within what `undo_bytes` leaves of the budget.
    pub history_bytes: u64,
    pub undecided_bytes: u64,
    pub unswept_files: u64,
    pub unswept_bytes: u64,
    pub dead_rows: u64,
    pub missed_change_bytes: u64,
    /// The missed-change records that it stores as a third worker, with their files.
    pub third_copy_bytes: u64,
    /// The slices whose latest commits are on this worker's disk and no other.
    pub slices_on_one_disk: Vec<String>,
    pub log_bytes: u64,
    pub stored_bytes: u64,
    pub segments: u64,
    pub rows: u64,
    pub open_transactions: usize,
    pub failovers: u64,
    pub catch_up: Option<CatchUp>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CatchUp {
    pub copied_bytes: u64,
    pub total_bytes: u64,
    pub seconds_left: Option<f64>,
}

pub fn sql_url(address: &str) -> String {
    format!("postgresql://understudy@{address}/understudy")
}

/// The names of the first few, if there are any.
pub fn not_serving(nodes: &[Node]) -> Option<String> {
    let waiting = nodes.iter().filter(|node| node.state != State::Serving);
    let names: Vec<_> = waiting.take(8).map(|node| node.name.as_str()).collect();
    (!names.is_empty()).then(|| names.join(", "))
}

/// What each of the nodes has used, for those that answer.
pub async fn usage_of(host: &Host, nodes: Vec<NodeId>) -> Vec<(NodeId, Usage)> {
    let ask = async |node| match admin::ask(host, node, Request::Usage, ANSWER_LIMIT).await {
        Some(Reply::Usage(usage)) => Some((node, usage)),
        _ => None,
    };
    let asking: Vec<_> = nodes.into_iter().map(ask).collect();
    let replies: Vec<_> = stream::iter(asking).buffer_unordered(ASKED_AT_ONCE).collect().await;
    replies.into_iter().flatten().collect()
}

/// Tells when the nodes that are awaited have long stayed just as they were.
#[derive(Default)]
pub struct StallTimer(Option<(Vec<Node>, Instant)>);

impl StallTimer {
    pub fn has_run_out(&mut self, waiting: Vec<Node>) -> bool {
        self.0.take_if(|(last, _)| *last != waiting);
        self.0.get_or_insert((waiting, Instant::now())).1.elapsed() > STALL_LIMIT
    }
}

pub struct StatusPoller {
    system: System,
    host: Host,
    council: Client,
}

impl StatusPoller {
    pub fn new(system: &System, host: Host) -> Result<StatusPoller> {
        Ok(StatusPoller {
            council: Client::new(&host, system.council_config()?),
            system: system.clone(),
            host,
        })
    }

    /// As of the last poll.
    pub fn map(&self) -> Arc<Map> {
        self.council.map()
    }

    pub async fn everything(&self) -> NodeStatuses {
        let locations = self.system.locations();
        let (nodes, healing) = tokio::join!(self.nodes(&locations), self.healing(&self.system));
        let gateways = locations
            .iter()
            .zip(&nodes)
            .filter_map(|(location, node)| Some((location.client_addresses()?, node.state)));
        let gateways: Vec<_> = gateways.collect();
        let console = gateways
            .iter()
            .min_by_key(|(_, state)| *state == State::Down)
            .map(|((_, console), _)| console);
        let console = console.map(|address| self.system.console_url(address)).unwrap_or_default();
        NodeStatuses {
            sql: gateways.iter().map(|((sql, _), _)| sql_url(sql)).collect(),
            console,
            nodes,
            rack_warnings: self.system.rack_warnings(&self.map().layout),
            healing,
        }
    }

    /// Without the council, only the rebuilds that `system` knows of.
    pub async fn healing(&self, system: &System) -> Healing {
        if system.topology.machines.len() == 1 {
            return Healing::default();
        }
        match timeout(ANSWER_LIMIT, self.council.healing()).await {
            Ok(Ok((seats, findings))) => Healing::of(&system.with_seats(Arc::new(seats)), findings),
            _ => Healing::of(system, Default::default()),
        }
    }

    pub async fn nodes(&self, locations: &[NodeLocation<'_>]) -> Vec<Node> {
        let ask = async |nth: usize, node| match node {
            NodeId::Council(_) => (nth, None),
            _ => (nth, admin::ask(&self.host, node, Request::Status, ANSWER_LIMIT).await),
        };
        let asking: Vec<_> =
            locations.iter().enumerate().map(|(nth, location)| ask(nth, location.node)).collect();
        let replies =
            stream::iter(asking).buffer_unordered(ASKED_AT_ONCE).collect::<BTreeMap<_, _>>();
        let (replies, members) = tokio::join!(replies, self.council.status());
        // A worker that was paused or cut off may believe that it is current long after the council
        // has removed it, so the council is asked last and has the last word.
        let map =
            timeout(ANSWER_LIMIT, self.council.refresh_map()).await.ok().and_then(|map| map.ok());
        let node = |(location, reply): (&NodeLocation, Option<Reply>)| {
            let (backup_age_seconds, following) = match &reply {
                Some(Reply::Gateway { backup_age_seconds: age, following }) => {
                    (*age, following.clone())
                }
                _ => (None, None),
            };
            let (role, state, leader, worker) = match location.node {
                NodeId::Council(id) => {
                    let member = members
                        .get(id.0 as usize)
                        .and_then(Option::as_ref)
                        .filter(|status| !status.has_hung_disk)
                        .map(|status| status.state);
                    let state = match member {
                        None => State::Down,
                        Some(MemberState::Recovering) => State::CatchingUp,
                        Some(_) => State::Serving,
                    };
                    ("council", state, Some(member == Some(MemberState::Leading)), None)
                }
                NodeId::Worker(id) => {
                    let (state, facts) = self.worker(id, reply, map.as_deref());
                    ("worker", state, None, Some(facts))
                }
                _ => {
                    let alive = |reply| {
                        if matches!(reply, Reply::Gateway { .. }) {
                            State::Serving
                        } else {
                            State::CatchingUp
                        }
                    };
                    ("gateway", reply.map_or(State::Down, alive), None, None)
                }
            };
            let (name, host, dir) = (
                location.node.to_string(),
                location.machine.host.clone(),
                self.system.directory_of(location),
            );
            let (machine, rack) = (host.clone(), location.machine.rack.clone());
            Node {
                name,
                role,
                host,
                machine,
                rack,
                pid: self.pid_of(location),
                dir,
                state,
                leader,
                version: None,
                backup_age_seconds,
                following,
                worker,
            }
        };
        locations.iter().zip(replies.into_values()).map(node).collect()
    }

    /// Waits until those of `locations` that `is_awaited` still names are serving, and gives the
    /// state of all. Gives up if nothing has changed for a long time.
    pub async fn wait_for_some(
        &self,
        locations: &[NodeLocation<'_>],
        mut is_awaited: impl FnMut(NodeId) -> Result<bool>,
    ) -> Result<Vec<Node>> {
        let mut stall = StallTimer::default();
        loop {
            let (nodes, mut waiting) = (self.nodes(locations).await, Vec::new());
            for (location, node) in locations.iter().zip(&nodes) {
                if node.state != State::Serving && is_awaited(location.node)? {
                    waiting.push(node.clone());
                }
            }
            let Some(names) = not_serving(&waiting) else { return Ok(nodes) };
            if stall.has_run_out(waiting) {
                let logs = self.system.directory.join("logs");
                return Err(Error::TimedOut(format!("{names}; see {}", logs.display())));
            }
            // Every machine may be starting, and each poll asks all the members and then the
            // leader.
            let pause = Duration::from_millis(50 + locations.len() as u64);
            tokio::time::sleep(pause.max(POLL_COST * self.host.health_share())).await;
        }
    }

    fn pid_of(&self, location: &NodeLocation) -> Option<i32> {
        if location.node == self.host.node {
            return Some(std::process::id() as i32);
        }
        self.system
            .pid_of(location.node)
            .filter(|_| self.system.is_local(location))
            .map(|pid| pid.as_raw())
    }

    fn worker(
        &self,
        id: WorkerId,
        reply: Option<Reply>,
        map: Option<&Map>,
    ) -> (State, WorkerFacts) {
        let cluster = self.council.map().layout.cluster_of(id).0;
        let quarantined = self.council.is_quarantined(id);
        let Some(Reply::Worker(status)) = reply else {
            return (
                reply.map_or(State::Down, |_| State::CatchingUp),
                WorkerFacts { cluster, quarantined, ..Default::default() },
            );
        };
        let is_current = |map: &Map| {
            map.layout
                .slices_on(id)
                .all(|slice| map.roles(slice.id).copies().any(|copy| copy.worker == id))
        };
        let state = if status.fallback.serving && !quarantined && map.is_none_or(is_current) {
            State::Serving
        } else {
            State::CatchingUp
        };
        let catch_up = status.fallback.catch_up.map(|progress| CatchUp {
            copied_bytes: progress.copied_bytes,
            total_bytes: progress.total_bytes,
            seconds_left: progress.time_left.map(|left| left.as_secs_f64()),
        });
        let facts = WorkerFacts {
            cluster,
            quarantined,
            current_copies: status.fallback.current_copies,
            undo_bytes: status.undo_bytes,
            journal_bytes: status.undo_space.journal_bytes,
            pinned_bytes: status.undo_space.pinned_bytes,
            history_bytes: status.history_bytes,
            undecided_bytes: status.undo_space.undecided_bytes,
            unswept_files: status.unswept_files,
            unswept_bytes: status.unswept_bytes,
            dead_rows: status.undo_space.dead_rows,
            missed_change_bytes: status.fallback.missed_change_bytes,
            third_copy_bytes: status.fallback.third_copy_bytes,
            slices_on_one_disk: status
                .fallback
                .slices_on_one_disk
                .iter()
                .map(ToString::to_string)
                .collect(),
            log_bytes: status.fallback.log_bytes,
            stored_bytes: status.stored_bytes,
            segments: status.segments,
            rows: status.rows,
            open_transactions: status.open_transactions,
            failovers: status.fallback.failovers,
            catch_up,
        };
        (state, facts)
    }
}
