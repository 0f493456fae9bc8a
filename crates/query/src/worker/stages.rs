//! The tasks of stages, from their installation until they are closed.
//!
//! A task starts when one of its lanes is first pulled. It is then one future in a priority pool,
//! which fills its [outlet](understudy_dispatch::Outlet).

use std::collections::{HashMap, HashSet};
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use datafusion::common::Result;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use understudy_dispatch::{
    Answer, CachedBroadcast, Caller, Count, Failure, FromGateway, Inlet, Installation, Lane, Lanes,
    OpenHandle, Outlet, OutletWriter, Packer, PooledWork, ProbeTurn, Producers, Pull, Replace,
    Reply, Request, Shuffle, Sources, Stage, StageRun, StageTask, StageWork, Task, TaskHandle,
    TaskLocation, TaskShare, ToGateway, in_safe_batches, install_each, panicked,
    take_processor_time, yielding,
};
use understudy_host::codec;
use understudy_operators::{Codec, Operation, Plan, Receive, RenewedGrant, for_this_worker};
use understudy_placement::WorkerId;
use understudy_rows::split_batch;
use understudy_values::held_bytes;

use super::Server;

/// Larger batches are cut before they are packed, since a page holds whole parcels.
const MAX_PACKED_BYTES: usize = 1 << 20;

/// The tasks that a worker keeps under one handle.
type Installed = Mutex<HashMap<StageTask, Arc<Slot>>>;

/// Dropping it stops the task.
struct Slot {
    /// This is dropped first, so that the task's files are removed in its pool.
    task: Arc<InstalledTask>,
    work: OnceLock<PooledWork>,
}

struct InstalledTask {
    server: Arc<Server>,
    held: OpenHandle,
    run: Arc<StageRun>,
    /// An encoded [`Stage`].
    stage: Bytes,
    share: TaskShare,
    broadcasts: Vec<Arc<CachedBroadcast>>,
    outlet: Outlet,
    /// See [`Pull::outlet`].
    outlet_number: u64,
    is_spreading_relay: bool,
    /// The tasks that it has asked for a page.
    opened: Mutex<HashSet<StageTask>>,
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.task.outlet.fail(self.task.lost());
    }
}

impl Server {
    /// Keeps this worker's tasks before it returns, and then passes on the others'.
    pub(super) fn install(
        self: &Arc<Self>,
        mut whole: Installation,
    ) -> Result<BoxFuture<'static, Answer>, Failure> {
        let names = Vec::from_iter(whole.stages.iter().flat_map(|it| it.broadcasts.clone()));
        let broadcasts = self.node.broadcast_cache.get_all(&names)?;
        let own = Vec::from_iter(whole.tasks.extract_if(.., |(it, _)| *it == self.worker.id()));
        // The gateway sends the tasks itself if it loses the worker that was to pass them on.
        if !own.is_empty() && self.registry.kept::<Installed>(whole.handle).is_none() {
            let (held, run) = (self.registry.hold(whole.handle), Arc::new(whole.run.clone()));
            let slot = |(_, share): (_, TaskShare)| {
                let stage = whole.stages.iter().find(|stage| stage.id == share.task.stage)?;
                let task = Arc::new(InstalledTask {
                    server: self.clone(),
                    held: held.clone(),
                    run: run.clone(),
                    stage: stage.stage.clone(),
                    broadcasts: broadcasts.clone(),
                    outlet: Outlet::new(stage.lanes.of(share.task.number), run.spools),
                    outlet_number: self.node.host.random(),
                    is_spreading_relay: matches!(stage.lanes, Lanes::ToMembers(_)),
                    opened: Mutex::default(),
                    share,
                });
                Some((task.share.task, Arc::new(Slot { task, work: OnceLock::new() })))
            };
            let slots = own.into_iter().map(slot).collect::<Option<_>>();
            let slots = slots.ok_or_else(|| Failure::internal("a task came without its stage"))?;
            self.registry.keep(whole.handle, Arc::new(Installed::new(slots)));
        }
        let node = self.node.clone();
        Ok(Box::pin(async move {
            install_each(&node, &whole, &broadcasts, &whole.tasks).await.map(|()| Reply::Done)
        }))
    }

    pub(super) fn pull(&self, pull: Pull) -> Result<BoxFuture<'static, Answer>, Failure> {
        // A task that is missing has been closed, or was given to an earlier run of this process.
        let slot = (self.slot(pull.handle, pull.lane.task))
            .filter(|slot| pull.outlet.is_none_or(|it| it == slot.task.outlet_number))
            .ok_or(Failure::Lost(self.worker.id()))?;
        let task = slot.task.clone();
        let start = || self.node.pools.spawn(task.run.pool, task.clone().run());
        slot.work.get_or_init(|| {
            task.watch_holders();
            task.held.budget.run(|| pull.handle.query.user.run(start))
        });
        Ok(Box::pin(async move {
            let OpenHandle { open, row_counts, budget, .. } = &task.held;
            let place = (pull.lane.number, pull.position);
            let page = task.outlet.page(place, &task.server.node, task.run.pool).await;
            // A task that was closed as it computed has failed as if its query had been cancelled.
            open.has_changed().map_err(|_| task.lost())?;
            let (parcels, is_last) = page?;
            let page = row_counts.page(parcels, is_last, budget.take_processor_time());
            Ok(Reply::Pulled { outlet: task.outlet_number, page })
        }))
    }

    pub(super) fn abandon(&self, handle: TaskHandle, Lane { task, number }: Lane) {
        if self.slot(handle, task).is_some_and(|slot| slot.task.lose_reader(number)) {
            self.stop(handle, task);
        }
    }

    pub(super) fn stop(&self, handle: TaskHandle, task: StageTask) {
        drop(self.registry.kept::<Installed>(handle).and_then(|it| it.lock().remove(&task)));
    }

    fn slot(&self, handle: TaskHandle, task: StageTask) -> Option<Arc<Slot>> {
        self.registry.kept::<Installed>(handle)?.lock().get(&task).cloned()
    }
}

impl InstalledTask {
    fn lost(&self) -> Failure {
        Failure::Lost(self.server.worker.id())
    }

    fn caller(&self) -> Caller {
        let (node, row_counts) = (self.server.node.clone(), self.held.row_counts.clone());
        Caller { node, query: self.held.handle.query, row_counts }
    }

    /// Its readers watch only the worker that runs it. The watch is a task apart, since this one's
    /// thread may be waiting for the very disk that has stalled.
    fn watch_holders(self: &Arc<Self>) {
        let (server, me) = (&self.server, self.server.worker.id());
        let holders = server.executor.holders(me, &self.share.slices).ok();
        let Some(holders) = holders.filter(|it| it.has_others_than(me)) else { return };
        let (task, mut open) = (Arc::downgrade(self), self.held.open.clone());
        let lost = holders.until_one_is_lost(me);
        server.node.host.spawn(async move {
            tokio::select! {
                failure = lost => if let Some(task) = task.upgrade() {
                    task.outlet.fail(failure);
                },
                _ = open.changed() => {}
            }
        });
    }

    /// Says whether that was its last reader.
    fn lose_reader(&self, lane: usize) -> bool {
        let is_unwanted = self.outlet.abandon(lane);
        // It may never have started, while the relays of other groups keep its sources running.
        if is_unwanted
            && self.is_spreading_relay
            && let Ok(Stage { work: StageWork::Relay(sources), .. }) = codec::decode(&self.stage)
        {
            self.abandon_unopened(&sources);
        }
        is_unwanted
    }

    /// For a task that will read no more. A join with one empty side never opens the lanes of the
    /// other, whose producers would keep all its rows. An open lane is abandoned as it is dropped.
    fn abandon_unopened(&self, sources: &Sources) {
        // A spooled lane may yet be read by this task's replacement.
        let is_unwanted =
            |lane: &Lane| !self.run.spools && !self.opened.lock().contains(&lane.task);
        for lane in sources.lanes_for(self.share.task.number).0.filter(is_unwanted) {
            let worker = sources.workers[lane.task.number];
            self.abandon(TaskLocation { worker, handle: self.run.handle }, lane);
        }
    }

    async fn run(self: Arc<Self>) {
        let outcome = AssertUnwindSafe(self.fill_outlet()).catch_unwind().await;
        if let Err(failure) = outcome.unwrap_or_else(|panic| Err(panicked(&*panic))) {
            self.outlet.fail(failure);
        }
        // Whoever lets go last removes the files, and that must not hold up commits.
        if self.outlet.has_spilled() {
            std::future::pending().await
        }
    }

    async fn fill_outlet(self: &Arc<Self>) -> Result<(), Failure> {
        let Stage { work, page_bytes } = codec::decode(&self.stage).map_err(Failure::internal)?;
        let (run, reader) = (self.run.clone(), self.share.task.number);
        let inlet = Inlet { caller: self.caller(), run, producers: self.clone(), reader };
        let (parcels, sources) = match work {
            StageWork::Plan { encoded, shuffle } => {
                let plan = Codec::Whole.read(&encoded, self.server.environment.functions())?;
                (self.compute(&plan, shuffle, inlet)?, sources_of(&plan))
            }
            StageWork::Relay(sources) => (inlet.pages(&sources), Vec::new()),
        };
        #[cfg(test)]
        let parcels = rationed(parcels, self.server.rows_allowed.get().cloned());
        let is_frugal = self.run.handle.query.is_frugal;
        let holders = self.server.executor.holders(self.server.worker.id(), &self.share.slices);
        let stands_for = (&*self.server.node, holders?.workers().len().max(1));
        let mut writer = OutletWriter::new(&self.outlet, stands_for, is_frugal, page_bytes);
        writer.write(yielding(parcels)).await?;
        sources.iter().for_each(|sources| self.abandon_unopened(sources));
        // The last pages may leave before this poll has been charged.
        self.held.row_counts.add_processor_time(take_processor_time(&self.held.budget));
        Ok(writer.finish()?)
    }

    /// Runs the stage's plan, and gives the parcels of each batch.
    fn compute(
        &self,
        plan: &Plan,
        shuffle: Option<Shuffle>,
        inlet: Inlet,
    ) -> Result<BoxStream<'static, Result<Bytes>>> {
        let (environment, TaskShare { task, slices, grant }) =
            (&self.server.environment, self.share.clone());
        let (view, pool) = (self.run.view.clone(), self.run.pool);
        let task = Task { fragment: task.stage, view, slices, leads: task.number == 0, pool };
        let running = self.server.running(task, self.broadcasts.clone(), self.held.clone())?;
        // The keys of a shuffle may be computed by a node that was put above the fragment.
        let has_keys = shuffle.as_ref().is_some_and(|it| it.width < plan.schema().fields().len());
        let shown = if has_keys { plan.children()[0] } else { plan };
        let ready = for_this_worker(plan, Some(shown), &running)?;
        let mut config =
            environment.config().with_extension(running.clone()).with_extension(inlet.into());
        if let Some(grant) = grant {
            config.set_extension(Arc::new(RenewedGrant(grant)));
        }
        let layout = environment.node.council.map().layout.clone();
        let packer = Packer::new(plan.schema(), shuffle, layout, self.share.task.number);
        let batches = in_safe_batches(ready.execute(0, environment.context(config))?.boxed());
        let pieces = batches.map_ok(move |batch| {
            running.count(Count { rows_sent: batch.num_rows() as u64, ..Count::default() });
            stream::iter(split_batch(batch, MAX_PACKED_BYTES, |it| held_bytes(it))).map(Ok)
        });
        // `EXPLAIN` names the workers that have a count.
        let own = (self.share.task.stage, self.server.worker.id());
        self.held.row_counts.add([(own, Count::default())]);
        Ok(pieces.try_flatten().map(move |piece: Result<_>| packer.pack(&piece?)).boxed())
    }
}

fn sources_of(plan: &Plan) -> Vec<Sources> {
    match Receive::of(plan) {
        Some(Receive { sources, .. }) => vec![sources.clone()],
        None => plan.children().into_iter().flat_map(sources_of).collect(),
    }
}

impl Producers for InstalledTask {
    fn pull(&self, worker: WorkerId, pull: Pull, turn: ProbeTurn) -> BoxFuture<'static, Answer> {
        if pull.position == 0 {
            self.opened.lock().insert(pull.lane.task);
        }
        if worker == self.server.worker.id() {
            return super::or_refusal(self.server.pull(pull));
        }
        let Some(neighbour) = self.server.executor.resident(worker) else {
            return self.server.node.peers.call_in_turn(worker, &Request::Pull(pull), turn);
        };
        let (page, peers) =
            (super::or_refusal(neighbour.pull(pull)), self.server.node.peers.clone());
        Box::pin(async move {
            tokio::select! {
                biased;
                page = page => page,
                () = peers.until_lost(worker, turn) => Err(Failure::Lost(worker)),
            }
        })
    }

    fn abandon(&self, TaskLocation { worker, handle }: TaskLocation, lane: Lane) {
        // Otherwise the whole run is being closed.
        if self.held.open.has_changed().is_ok() {
            self.server.node.peers.tell(worker, &Request::Abandon(handle, lane));
        }
    }

    fn replace(
        self: Arc<Self>,
        request: Replace,
    ) -> BoxFuture<'static, Result<TaskLocation, Failure>> {
        async move {
            match self.caller().ask_gateway(&ToGateway::Replace(request)).await {
                FromGateway::Replaced(location) => location,
                _ => Err(Failure::internal("the gateway has answered another question")),
            }
        }
        .boxed()
    }
}

/// Takes a permit for each row.
#[cfg(test)]
fn rationed(
    parcels: BoxStream<'static, Result<Bytes>>,
    allowed: Option<Arc<tokio::sync::Semaphore>>,
) -> BoxStream<'static, Result<Bytes>> {
    let Some(allowed) = allowed else { return parcels };
    let pay = move |some: Bytes| {
        let rows =
            understudy_dispatch::Parcel::all_in(&some).map(|it| it.unwrap().run.0 as u32).sum();
        let permits = allowed.clone().acquire_many_owned(rows);
        permits.map(|permits| permits.expect("it is never closed").forget()).map(|()| Ok(some))
    };
    parcels.and_then(pay).boxed()
}
