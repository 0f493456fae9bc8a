//! A gateway's view of the whole system, from which the system tables, the metrics and the console
//! are drawn.
//!
//! Nothing is collected until somebody looks. A node that does not answer is shown as down, or left
//! out, so that looking works best when it is most needed.

mod session_tables;
mod worker_tables;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use serde::Serialize;
use tokio::sync::OnceCell;
use tokio::sync::watch;
use understudy_council::Seats;
use understudy_host::Host;
use understudy_introspection::SystemTable;
use understudy_placement::{Map, NodeId, SliceId, WorkerId};
use understudy_rows::TableId;
use understudy_sql::{Actor, Database, PastStatement, Report, RoleId, Signal, Viewer, gateway_of};
use understudy_values::{SqlError, SqlState};

use crate::admin::{self, Reply, Request, SILENCE_LIMIT};
use crate::error::Result;
use crate::healing::Healing;
use crate::outage::{self, Outage};
use crate::polling::{ANSWER_LIMIT, Node, State, StatusPoller, WorkerFacts, usage_of};
use crate::system::System;
use crate::usage::Usage;

pub struct Monitor {
    pub system: System,
    /// This gateway's, once it has started.
    pub database: OnceLock<Database>,
    host: Host,
    poller: StatusPoller,
    seats: watch::Receiver<Arc<Seats>>,
    last: tokio::sync::Mutex<Option<Arc<SystemStatus>>>,
}

pub struct SystemStatus {
    /// Workers are in the order of their numbers.
    pub nodes: Vec<Node>,
    pub map: Arc<Map>,
    pub healing: Healing,
    /// With the latest machines, and the settings as last saved. Workers may have been restarted
    /// with other values than this gateway had.
    pub system: System,
    /// These two take further requests, so they are found only when somebody wants them.
    outages: OnceCell<Vec<Outage>>,
    usage: OnceCell<Vec<(NodeId, Usage)>>,
    workers: Vec<usize>,
    began: Instant,
}

/// How many more failures some rows can stand.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Redundancy {
    Refusing,
    OneCopy,
    TwoCopies,
}

impl Monitor {
    pub fn new(
        system: &System,
        host: &Host,
        seats: watch::Receiver<Arc<Seats>>,
    ) -> Result<Arc<Monitor>> {
        Ok(Arc::new(Monitor {
            poller: StatusPoller::new(system, host.clone())?,
            system: system.clone(),
            seats,
            database: OnceLock::new(),
            host: host.clone(),
            last: Default::default(),
        }))
    }

    /// A resize may add and remove some.
    fn gateways(&self) -> Vec<NodeId> {
        let nodes = self.host.network.nodes().into_iter();
        nodes.filter(|node| matches!(node, NodeId::Gateway(_))).collect()
    }

    /// Those who ask together share one poll, and one that is no older than `tolerance` is used
    /// again.
    pub async fn system_status(&self, tolerance: Duration) -> Arc<SystemStatus> {
        let asked = Instant::now();
        let mut last = self.last.lock().await;
        if let Some(status) = last.as_ref().filter(|status| status.began + tolerance >= asked) {
            return status.clone();
        }
        let began = Instant::now();
        // A machine may have been replaced since this process started.
        let latest = System::open(&self.system.directory);
        let latest =
            latest.as_ref().unwrap_or(&self.system).with_seats(self.seats.borrow().clone());
        let locations = latest.locations();
        let (nodes, healing) =
            tokio::join!(self.poller.nodes(&locations), self.poller.healing(&latest));
        let workers = (0..nodes.len()).filter(|&index| nodes[index].worker.is_some()).collect();
        let (map, system) = (self.poller.map(), latest);
        let (outages, usage) = Default::default();
        let status = SystemStatus { nodes, map, healing, system, outages, usage, workers, began };
        last.insert(Arc::new(status)).clone()
    }

    /// Every reason why rows were refused at the time of `status`.
    pub async fn outages<'s>(&self, status: &'s SystemStatus) -> &'s [Outage] {
        status.outages.get_or_init(|| outage::find(&self.host, &status.nodes, &status.map)).await
    }

    /// What each node has used, for those that were up at the time of `status` and still answer.
    pub async fn usage<'s>(&self, status: &'s SystemStatus) -> &'s [(NodeId, Usage)] {
        let up = status.nodes.iter().filter(|node| node.state != State::Down);
        let up = up.filter_map(|node| node.name.parse().ok()).collect();
        status.usage.get_or_init(|| usage_of(&self.host, up)).await
    }

    /// Those of the gateways that answer. This one's takes no call, which could fail when the
    /// gateway is overloaded and its sessions are most wanted.
    pub async fn reports(&self, viewer: &Actor) -> Vec<Report> {
        let ask = |&gateway| async move {
            if gateway == self.host.node {
                return self.database.get().map(|database| database.report(viewer));
            }
            let request = Request::Report(viewer.clone());
            match admin::ask(&self.host, gateway, request, ANSWER_LIMIT).await {
                Some(Reply::Report(report)) => Some(*report),
                _ => None,
            }
        };
        join_all(self.gateways().iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// From the gateways that answer, the latest first. Each gives up to `most` of each class.
    pub async fn history(&self, viewer: &Actor, most: usize) -> Vec<PastStatement> {
        let ask = |&gateway| self.ask_at_length(gateway, Request::History(viewer.clone(), most));
        let replies = join_all(self.gateways().iter().map(ask)).await.into_iter();
        let statements =
            |reply| if let Some(Reply::History(all)) = reply { all } else { Vec::new() };
        let mut all = Vec::from_iter(replies.flat_map(statements));
        all.sort_by_key(|statement| std::cmp::Reverse(statement.began));
        all
    }

    pub async fn plan_of(
        &self,
        process_id: i32,
        viewer: Actor,
    ) -> std::result::Result<Vec<String>, SqlError> {
        match self.ask_about(process_id, Request::Plan(process_id, viewer)).await? {
            Some(Reply::Plan(lines)) => lines,
            _ => Ok(Vec::new()),
        }
    }

    pub async fn signal(&self, signal: Signal) -> std::result::Result<bool, SqlError> {
        match self.ask_about(signal.process_id, Request::Signal(signal)).await? {
            Some(Reply::Signalled(outcome)) => outcome,
            _ => Ok(false),
        }
    }

    /// For an answer that may take a while to make. A gateway that is silent is given no more time
    /// than for any other.
    async fn ask_at_length(&self, gateway: NodeId, request: Request) -> Option<Reply> {
        tokio::select! {
            biased;
            reply = admin::ask(&self.host, gateway, request, SILENCE_LIMIT) => reply,
            None = admin::ask(&self.host, gateway, Request::Nothing, ANSWER_LIMIT) => None,
        }
    }

    /// Asks a session's gateway, if there is such a gateway.
    async fn ask_about(
        &self,
        process_id: i32,
        request: Request,
    ) -> std::result::Result<Option<Reply>, SqlError> {
        let gateway =
            gateway_of(process_id).map(NodeId::from).filter(|it| self.gateways().contains(it));
        let Some(gateway) = gateway else { return Ok(None) };
        let reply = self.ask_at_length(gateway, request).await;
        reply
            .map(Some)
            .ok_or_else(|| SqlState::SYSTEM_ERROR.error(format!("{gateway} does not answer")))
    }
}

impl understudy_sql::SystemMonitor for Monitor {
    fn tables(self: Arc<Self>, viewer: Viewer) -> Vec<Arc<dyn SystemTable>> {
        [session_tables::all(&self, &viewer), worker_tables::all(&self, &viewer)].concat()
    }

    fn signal(
        self: Arc<Self>,
        signal: Signal,
    ) -> BoxFuture<'static, std::result::Result<bool, SqlError>> {
        async move { Monitor::signal(&self, signal).await }.boxed()
    }

    fn stored_bytes(self: Arc<Self>) -> BoxFuture<'static, BTreeMap<TableId, u64>> {
        async move {
            let (workers, mut totals) = (worker_tables::table_sizes(&self).await, BTreeMap::new());
            for (table, size) in workers.into_iter().flat_map(|(_, sizes)| sizes) {
                *totals.entry(table).or_default() += size.bytes;
            }
            totals
        }
        .boxed()
    }

    fn count_sessions_elsewhere(self: Arc<Self>, role: RoleId) -> BoxFuture<'static, usize> {
        async move {
            let gateways = self.gateways();
            let others = gateways.iter().filter(|&&gateway| gateway != self.host.node);
            let ask = |&gateway| {
                admin::ask(&self.host, gateway, Request::CountSessions(role.clone()), ANSWER_LIMIT)
            };
            let count =
                |reply| if let Some(Reply::SessionCount(count)) = reply { count } else { 0 };
            join_all(others.map(ask)).await.into_iter().map(count).sum()
        }
        .boxed()
    }
}

impl SystemStatus {
    pub fn worker(&self, id: WorkerId) -> &Node {
        &self.nodes[self.workers[id.0 as usize]]
    }

    pub fn workers(&self) -> impl Iterator<Item = (&Node, &WorkerFacts)> {
        self.nodes.iter().filter_map(|node| Some((node, node.worker.as_ref()?)))
    }

    /// The council names a last copy for ever, and may not yet know of a death, so each worker must
    /// also answer.
    pub fn live_copies(&self, slice: SliceId) -> usize {
        let is_live = |node: &Node| {
            node.state != State::Down
                && node.worker.as_ref().is_some_and(|it| it.current_copies > 0)
        };
        self.map.roles(slice).copies().filter(|copy| is_live(self.worker(copy.worker))).count()
    }

    /// That of each cluster's worst slice.
    pub fn covers(&self) -> Vec<Redundancy> {
        let layout = &self.map.layout;
        let mut covers = vec![Redundancy::TwoCopies; layout.clusters().len()];
        for slice in layout.slices() {
            let cover = &mut covers[layout.cluster_of(slice.primary).0 as usize];
            *cover = [Redundancy::Refusing, Redundancy::OneCopy, Redundancy::TwoCopies]
                [self.live_copies(slice.id)]
            .min(*cover);
        }
        covers
    }
}
