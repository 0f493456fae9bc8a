//! The nodes of one simulated system, and what the simulator keeps about them.
//!
//! A gateway here is a coordinator with clients inside its process, so they pause and die with it.

mod machines;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use understudy_council::{Client, MemberState};
use understudy_host::Host;
use understudy_host::simulated::World;
use understudy_placement::{
    CouncilId, Epoch, GatewayId, Layout, Map, NodeId, Roles, SliceId, WorkerId,
};
use understudy_transaction::Coordinator;
use understudy_worker::{Settings, Worker};

use self::machines::Machines;
use crate::check::{PastAnswer, Stalls, Unchanged, Violation};
use crate::dice::Dice;
use crate::history::{History, PastRead};
use crate::outages::{SAMPLE_PERIOD, Sample};
use crate::plan::Plan;
use crate::query;
use crate::tempo::Tempo;

/// How long a system that is left alone may take to mend itself.
pub const TIMEOUT: Duration = Duration::from_secs(90);

/// Called in the process of each gateway that has just started.
type StartClients = fn(&Arc<System>, &Coordinator);

pub struct System {
    pub world: World,
    pub dice: Dice,
    pub plan: Plan,
    pub layout: Arc<Layout>,
    pub machines: Machines,
    pub history: History,
    pub tempo: Tempo,
    pub stalls: Mutex<Stalls>,
    pub unchanged: Mutex<Vec<Unchanged>>,
    pub past_reads: Mutex<Vec<PastRead>>,
    pub past_answers: Mutex<Vec<PastAnswer>>,
    /// An operator's line to the council.
    pub operator: Client,
    pub operator_host: Host,
    start_clients: StartClients,
    workers: Mutex<BTreeMap<WorkerId, Worker>>,
    gateways: Mutex<BTreeMap<GatewayId, Coordinator>>,
    roles_seen: Mutex<BTreeMap<(SliceId, Epoch), Roles>>,
    last_unique: AtomicI64,
}

impl System {
    pub fn start(world: World, plan: Plan, start_clients: StartClients) -> Arc<System> {
        world.set_scheduling(plan.scheduling.clone());
        world.set_leisure(plan.leisure);
        let operator_host = world.boot(NodeId::Operator);
        let system = Arc::new(System {
            dice: Dice::new(&world),
            layout: plan.council().layout,
            machines: Machines::new(&plan),
            history: History::default(),
            tempo: Tempo::default(),
            stalls: Mutex::default(),
            unchanged: Mutex::default(),
            past_reads: Mutex::default(),
            past_answers: Mutex::default(),
            operator: Client::new(&operator_host, plan.council()),
            operator_host,
            workers: Mutex::default(),
            gateways: Mutex::default(),
            roles_seen: Mutex::default(),
            last_unique: AtomicI64::new(1_000),
            start_clients,
            world,
            plan,
        });
        for node in system.nodes().into_iter().chain([NodeId::Operator]) {
            system.world.place(node, system.plan.machine_of(node));
        }
        system.nodes().into_iter().for_each(|node| system.boot(node));
        system
    }

    /// Keeps the record of outages, for ever.
    pub async fn watch_outages(&self) -> Infallible {
        loop {
            self.note_outages();
            sleep(SAMPLE_PERIOD).await;
        }
    }

    pub fn note_outages(&self) {
        let seen = self.roles_seen.lock();
        let copies_of = |slice: SliceId| {
            let (_, roles) =
                seen.range((slice, Epoch(0))..=(slice, Epoch(u64::MAX))).next_back()?;
            let is_current =
                |&id: &WorkerId| self.worker(id).is_some_and(|it| it.is_current(slice));
            let current = roles.copies().map(|copy| copy.worker).filter(is_current);
            Some((slice, roles.acting.worker, current.collect()))
        };
        let sample = Sample {
            world: &self.world,
            members: self.council_nodes(),
            workers: self.layout.workers().collect(),
            gateways: self.gateway_nodes(),
            slices: self.layout.slices().iter().filter_map(|slice| copies_of(slice.id)).collect(),
        };
        sample.note_in(&mut self.stalls.lock().outages);
    }

    pub fn council_nodes(&self) -> Vec<NodeId> {
        (0..self.plan.council_members).map(|id| CouncilId(id).into()).collect()
    }

    pub fn worker_nodes(&self) -> Vec<NodeId> {
        self.layout.workers().map(NodeId::from).collect()
    }

    pub fn gateway_nodes(&self) -> Vec<NodeId> {
        (0..self.plan.gateways).map(|id| GatewayId(id).into()).collect()
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        [self.council_nodes(), self.worker_nodes(), self.gateway_nodes()].concat()
    }

    /// A number that no other call gives, above every key that the workloads share.
    pub fn unique(&self) -> i64 {
        self.last_unique.fetch_add(1, Ordering::Relaxed)
    }

    /// Starts a new process for the node, on whatever its disk holds.
    pub fn boot(self: &Arc<System>, node: NodeId) {
        tracing::info!(%node, "boot");
        let host = self.world.boot(node);
        match node {
            NodeId::Council(_) => {
                let retention = self.plan.history_retention;
                let seating = self.machines.seating_of(node);
                understudy_council::serve_seated(&host, self.plan.council(), retention, seating)
            }
            NodeId::Worker(id) => {
                self.workers.lock().remove(&id);
                let generation = self.machines.seats().generation(node);
                host.spawn(self.clone().run_worker(host.clone(), generation));
            }
            NodeId::Gateway(id) => {
                self.gateways.lock().remove(&id);
                host.spawn(self.clone().run_gateway(id, host.clone()));
            }
            NodeId::Operator => unreachable!("the operator is never restarted"),
        }
        self.note_outages();
    }

    async fn run_worker(self: Arc<System>, host: Host, generation: u64) {
        let mut settings = Settings { generation, ..self.plan.worker_settings() };
        let may_move = !self.machines.fleet.machines.is_empty();
        settings.fallback.present_sites = may_move.then(|| self.machines.worker_sites.subscribe());
        let worker = match Worker::start(host.clone(), settings).await {
            Ok(worker) => worker,
            Err(error) => host.halt(error).await,
        };
        query::serve(&worker, self.plan.has_views);
        if generation == self.machines.seats().generation(host.node) {
            self.workers.lock().insert(worker.id(), worker.clone());
        }
        self.follow_roles(worker.council()).await;
    }

    async fn run_gateway(self: Arc<System>, id: GatewayId, host: Host) {
        let council = Client::new(&host, self.plan.council());
        let incarnation = loop {
            if let Ok(incarnation) = council.register().await {
                break incarnation;
            }
        };
        let coordinator = Coordinator::start(host, council.clone(), incarnation);
        self.gateways.lock().insert(id, coordinator.clone());
        (self.start_clients)(&self, &coordinator);
        self.follow_roles(&council).await;
    }

    /// A council that forgot a decision would sooner or later give one epoch of a slice two sets of
    /// roles.
    async fn follow_roles(&self, council: &Client) {
        let mut maps = council.watch_map();
        while maps.changed().await.is_ok() {
            let map = maps.borrow_and_update().clone();
            for slice in self.layout.slices() {
                let roles = *map.roles(slice.id);
                let first =
                    *self.roles_seen.lock().entry((slice.id, roles.epoch)).or_insert_with(|| {
                        tracing::debug!(slice = %slice.id, ?roles);
                        roles
                    });
                assert_eq!(first, roles, "the council decided one epoch of {} twice", slice.id);
            }
        }
    }

    /// The worker, if its process is alive and has started.
    pub fn worker(&self, id: WorkerId) -> Option<Worker> {
        self.workers.lock().get(&id).filter(|_| self.world.is_running(id)).cloned()
    }

    /// Some gateway, once there is one that has started.
    pub async fn gateway(&self) -> Result<Coordinator, Violation> {
        let running = async || {
            let gateways = self.gateways.lock();
            let running = gateways.iter().find(|(id, _)| self.world.is_running(**id));
            running.map(|(_, gateway)| gateway.clone()).ok_or("no gateway has started".to_owned())
        };
        eventually(running).await
    }

    pub async fn leader(&self) -> Option<NodeId> {
        let statuses = self.operator.status().await;
        statuses.into_iter().flatten().max_by_key(|status| status.term)?.leader.map(NodeId::from)
    }

    /// The council's map, if every node is up and every copy and council member is current.
    pub async fn whole_map(&self) -> Result<Arc<Map>, String> {
        if let Some(node) = self.nodes().into_iter().find(|&node| !self.world.is_running(node)) {
            return Err(format!("{node} has halted"));
        }
        for id in self.layout.workers() {
            let status = self.worker(id).ok_or(format!("{id} has not started"))?.status();
            if !status.fallback.serving {
                return Err(format!("{id} is not serving: {status:?}"));
            }
        }
        let members = self.operator.status().await;
        if members
            .iter()
            .any(|member| member.is_none_or(|member| member.state == MemberState::Recovering))
        {
            return Err(format!("the council is not whole: {members:?}"));
        }
        let map = self.operator.refresh_map().await.map_err(|error| error.to_string())?;
        let at_home = |slice: &&understudy_placement::Slice| {
            let roles = map.roles(slice.id);
            roles.standby.is_some() && roles.acting.worker == slice.primary
        };
        match self.layout.slices().iter().find(|slice| !at_home(slice)) {
            Some(slice) => Err(format!("{} is not back home: {:?}", slice.id, map.roles(slice.id))),
            None => Ok(map),
        }
    }

    /// Waits until the system is whole, and has stayed so for long enough that no suspicion is
    /// under way.
    pub async fn until_whole(&self) -> Result<(), Violation> {
        eventually(async || {
            let before = self.whole_map().await?;
            sleep(Duration::from_millis(400)).await;
            let steady = self.whole_map().await?.version == before.version;
            steady.then_some(()).ok_or("the map keeps changing".to_owned())
        })
        .await
    }
}

/// Tries until the attempt succeeds, or else reports its last complaint.
pub async fn eventually<T>(attempt: impl AsyncFn() -> Result<T, String>) -> Result<T, Violation> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match attempt().await {
            Ok(result) => return Ok(result),
            Err(complaint) if Instant::now() > deadline => {
                return Err(Violation::NoConvergence(complaint));
            }
            Err(_) => sleep(Duration::from_millis(100)).await,
        }
    }
}

/// Runs `work` inside a node's process.
pub async fn run_on<T: Send + 'static>(
    host: &Host,
    work: impl Future<Output = T> + Send + 'static,
) -> Result<T, String> {
    let (sender, receiver) = oneshot::channel();
    host.spawn(async move { drop(sender.send(work.await)) });
    match tokio::time::timeout(TIMEOUT, receiver).await {
        Ok(result) => result.map_err(|_| format!("{} has halted", host.node)),
        Err(_) => Err(format!("a request on {} hangs", host.node)),
    }
}
