//! The gateway's shared services: its transaction coordinator, query engine and planning threads.
//!
//! They know nothing of sessions or plans, so every layer that binds or runs a statement can use
//! them.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use tokio::sync::Semaphore;
use understudy_budget::{AskedThread, Budget, Newcomer, StopOnDrop, with_room_for_copies};
use understudy_catalog::sequences::Counters;
use understudy_council::Client;
use understudy_files::Locations;
use understudy_files::progress::Meters;
use understudy_host::Host;
use understudy_jobs::Workers;
use understudy_query::{Engine, IncrementalView};
use understudy_transaction::Coordinator;
use understudy_values::{Result, SqlError, TimeZone};

use crate::directory::Directories;
use crate::monitor::LiveSystem;

/// The binder and the optimizer clone trees freely, and name each expression by printing it,
/// constants and all.
pub const PLAN_COPIES: usize = 2;

/// Planning that lasts longer than this is [throttled](understudy_budget::threads), and gives up
/// its permit so that other statements need not wait for it.
const MAX_PLANNING_TURN: Duration = Duration::from_millis(20);

/// Clones share everything.
#[derive(Clone)]
pub struct Services(Arc<Shared>);

struct Shared {
    coordinator: Coordinator,
    engine: Engine,
    counters: Arc<Counters>,
    planners: Semaphore,
    plans_made: AtomicU64,
    live_system: Arc<dyn LiveSystem>,
    all_workers_bytes: u64,
    file_locations: Locations,
    meters: Meters,
    incremental_views: ViewCache,
    directories: Directories,
}

/// What incremental views keep, by the entries of the table and the view, and the time zone.
type ViewCache = quick_cache::sync::Cache<(Vec<u8>, Vec<u8>, TimeZone), Arc<IncrementalView>>;
const VIEWS_REMEMBERED: usize = 256;

impl Services {
    /// `threads` is the number of cores, of which planning may use half.
    pub fn new(
        coordinator: Coordinator,
        engine: Engine,
        live_system: Arc<dyn LiveSystem>,
        threads: usize,
        all_workers_bytes: u64,
        file_locations: Locations,
    ) -> Services {
        // A time that a client notes must name the same moment in `AS OF`.
        let council = coordinator.council().clone();
        understudy_values::clock::follow(move || council.time_of_day());
        let counters = Arc::new(Counters::new(coordinator.clone()));
        let planners = Semaphore::new(threads.div_ceil(2));
        Services(Arc::new(Shared {
            meters: Meters::serve(coordinator.host()),
            incremental_views: ViewCache::new(VIEWS_REMEMBERED),
            directories: Directories::default(),
            file_locations,
            coordinator,
            engine,
            counters,
            planners,
            plans_made: AtomicU64::new(0),
            live_system,
            all_workers_bytes,
        }))
    }

    pub fn live_system(&self) -> &Arc<dyn LiveSystem> {
        &self.0.live_system
    }

    pub fn coordinator(&self) -> &Coordinator {
        &self.0.coordinator
    }

    pub fn council(&self) -> &Client {
        self.0.coordinator.council()
    }

    pub fn workers(&self) -> Workers {
        Workers { host: self.host().clone(), council: self.council().clone() }
    }

    pub fn host(&self) -> &Host {
        self.0.coordinator.host()
    }

    pub fn incremental_views(&self) -> &ViewCache {
        &self.0.incremental_views
    }

    pub(crate) fn directories(&self) -> &Directories {
        &self.0.directories
    }

    pub fn engine(&self) -> &Engine {
        &self.0.engine
    }

    pub fn counters(&self) -> &Arc<Counters> {
        &self.0.counters
    }

    pub fn file_locations(&self) -> &Locations {
        &self.0.file_locations
    }

    pub fn meters(&self) -> &Meters {
        &self.0.meters
    }

    pub fn plans_made(&self) -> &AtomicU64 {
        &self.0.plans_made
    }

    pub fn all_workers_bytes(&self) -> u64 {
        self.0.all_workers_bytes
    }

    /// Runs `work` away from the threads that carry commits, and on at most half the cores. The
    /// host's compute pool is not used, because it has low priority and a client is waiting for the
    /// plan.
    pub async fn on_planning_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let stop = Budget::until_dropped();
        // First, so that one user cannot fill the queue for the permits.
        let thread = stop.budget().wait_to_plan().await;
        let permit = self.0.planners.acquire().await.map_err(SqlError::internal)?;
        let work = || with_room_for_copies(PLAN_COPIES, work);
        let mut planning = std::pin::pin!(run_on_thread(stop, thread, work));
        if let Ok(planned) = tokio::time::timeout(MAX_PLANNING_TURN, &mut planning).await {
            return planned;
        }
        drop(permit);
        planning.await
    }

    /// Works through a client's data at low priority. A panic fails the statement and not the
    /// gateway.
    pub async fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T> {
        let stop = Budget::until_dropped();
        let budget = stop.budget();
        let work = move || {
            understudy_budget::threads::mark_as_background();
            std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| budget.run(work)))
        };
        let outcome = self.host().compute(work).await;
        outcome.map_err(|_| SqlError::internal("converting the data failed"))
    }
}

/// Does `work` on a thread that may wait. It stops at its next checkpoint if this future is
/// dropped.
pub async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let stop = Budget::until_dropped();
    let thread = stop.budget().wait_for_thread().await;
    run_on_thread(stop, thread, work).await
}

async fn run_on_thread<T: Send + 'static>(
    stop: StopOnDrop,
    (thread, newcomer): (AskedThread, Newcomer),
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let budget = stop.budget();
    let outcome = tokio::task::spawn_blocking(move || {
        thread.run(|| MAY_WAIT.sync_scope((), || budget.run(work)))
    });
    let outcome = newcomer.during(outcome).await;
    outcome.map_err(|panic| SqlError::internal(format!("the statement failed: {panic}")))?
}

tokio::task_local! {
    /// Set while [`run_blocking`] runs its work.
    static MAY_WAIT: ();
}

/// Waits for an answer in the middle of planning. On a thread that also carries commits it does not
/// ask, and gives `None`.
pub fn wait_for<T>(answer: impl Future<Output = T>) -> Option<T> {
    MAY_WAIT.try_with(|()| tokio::runtime::Handle::current().block_on(answer)).ok()
}
