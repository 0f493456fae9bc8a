//! What all the sessions of one gateway share.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use datafusion::logical_expr::LogicalPlan;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use understudy_budget::{Budget, with_room_for_copies};
use understudy_council::Client;
use understudy_dialect::{Result, SqlError, SqlState};
use understudy_host::Host;
use understudy_placement::{Incarnation, NodeId};
use understudy_query::Engine;
use understudy_transaction::Coordinator;

use crate::access::RoleId;
use crate::activity::{Activity, Lookout, Waits, process_id};
use crate::catalog::{Identity, TEMPORARY_PREFIX};
use crate::error::failed;
use crate::interrupt::Interrupt;
use crate::plan::{PLAN_COPIES, PlanCache, Query};
use crate::sequences::Counters;
use crate::{Account, Session, ddl};

/// A system holds one database.
const DATABASE_NAME: &str = "understudy";

/// Kept for superusers beyond `max_connections`, so that they can find and end others' sessions.
const RESERVED_CONNECTIONS: usize = 16;

/// The part of a gateway's memory that operators may reserve, and beyond which they spill. The rest is for
/// sessions, plans, and batches on their way.
const QUERY_POOL_PERCENT: usize = 75;

/// After this long, planning is [throttled](understudy_budget::threads), and no longer keeps others waiting.
const MAX_PLANNING_TURN: Duration = Duration::from_millis(20);

/// What an operator may choose about a gateway's statements.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The gateway's memory, which its caches and its pool for queries take their shares of.
    pub memory_bytes: usize,
    /// Where the parts of queries that run on the gateway spill.
    pub spill_directory: PathBuf,
    /// The free space that they must leave.
    pub disk_reserve: u64,
    /// The memory of the workers together, which bounds how much a `COPY` sends them at once, and how many large
    /// queries they are given.
    pub all_workers_bytes: u64,
    /// How many sessions the gateway serves. Superusers may open a few more.
    pub max_connections: usize,
    /// The variables with which every session starts, unless its role or its client sets them.
    pub default_variables: Vec<(String, String)>,
}

/// What a client says when it connects.
#[derive(Clone, Debug, Default)]
pub struct Login {
    pub user: String,
    pub database: String,
    /// The other start-up parameters, `options` included.
    pub parameters: Vec<(String, String)>,
}

/// Lets another connection cancel a session's statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CancelKey {
    pub process_id: i32,
    pub secret: i32,
}

/// Clones share everything.
#[derive(Clone)]
pub struct Database(Arc<Shared>);

struct Shared {
    coordinator: Coordinator,
    engine: Engine,
    plans: PlanCache,
    all_workers_bytes: u64,
    max_connections: usize,
    default_variables: Vec<(String, String)>,
    counters: Counters,
    planners: Semaphore,
    /// How the names of this process's temporary schemas begin.
    temporary_prefix: String,
    connections: AtomicU64,
    /// By process id, with the secret of each one's cancel key.
    sessions: Mutex<HashMap<i32, (i32, Arc<Activity>)>>,
    waits: Waits,
    lookout: OnceLock<Arc<dyn Lookout>>,
}

impl Database {
    /// Registers with the council, through a client that has not registered yet, and starts the
    /// transaction coordinator and the query engine.
    pub async fn start(host: &Host, council: Client, settings: Settings) -> Result<Database> {
        let incarnation: Incarnation = council.register().await.map_err(failed)?;
        let threads = std::thread::available_parallelism().map_or(2, usize::from);
        let Settings {
            memory_bytes,
            spill_directory,
            disk_reserve,
            all_workers_bytes,
            max_connections,
            default_variables,
        } = settings;
        let of_gateway = format!("{TEMPORARY_PREFIX}{}_", host.node).replace('-', "_");
        let of_process = format!("{of_gateway}{incarnation}_");
        let coordinator = Coordinator::start(host.clone(), council.clone(), incarnation);
        let database = Database(Arc::new(Shared {
            counters: Counters::new(coordinator.clone()),
            coordinator,
            engine: Engine::new(
                host.clone(),
                council,
                understudy_query::Settings {
                    memory_bytes: memory_bytes / 100 * QUERY_POOL_PERCENT,
                    spill_directory,
                    disk_reserve,
                    threads,
                },
            )
            .for_workers_with(all_workers_bytes),
            plans: PlanCache::new(memory_bytes),
            all_workers_bytes,
            max_connections,
            default_variables,
            planners: Semaphore::new(threads.div_ceil(2)),
            temporary_prefix: of_process.clone(),
            connections: AtomicU64::default(),
            waits: Waits::default(),
            lookout: OnceLock::new(),
            sessions: Mutex::default(),
        }));
        // The sessions of this gateway's earlier processes had no chance to clear up.
        ddl::sweep_schemas(&database, move |schema| {
            schema.starts_with(&of_gateway) && !schema.starts_with(&of_process)
        });
        Ok(database)
    }

    /// For a client that has proved whatever its account asks.
    pub async fn connect(&self, login: Login, account: Account) -> Result<Session> {
        account.may_log_in()?;
        if login.database != DATABASE_NAME {
            let message = format!("database \"{}\" does not exist", login.database);
            return Err(SqlState::INVALID_CATALOG_NAME
                .error(message)
                .with_hint(format!("Connect to \"{DATABASE_NAME}\".")));
        }
        let NodeId::Gateway(gateway) = self.host().node else {
            unreachable!("only a gateway has a database")
        };
        // The ids go round, and must pass over those of sessions that have lasted since the last time.
        let (connection, process_id) = loop {
            let connection = self.0.connections.fetch_add(1, Ordering::Relaxed);
            if self.activity(process_id(gateway, connection)).is_none() {
                break (connection, process_id(gateway, connection));
            }
        };
        let key = CancelKey { process_id, secret: self.host().random() as i32 };
        let temporary_schema = format!("{}{connection}", self.0.temporary_prefix).into();
        let identity = Identity {
            user: login.user.into(),
            role: account.role.id.clone(),
            is_superuser: account.role.is_superuser,
            database: login.database,
            process_id,
            temporary_schema,
            drawn: Mutex::default(),
        };
        let interrupt = Arc::new(Interrupt::default());
        let parameters = [&self.0.default_variables[..], &account.variables, &login.parameters].concat();
        let session = Session::new(self.clone(), identity, &parameters, key, interrupt)?;
        self.register(&session, &account).await?;
        Ok(session)
    }

    /// Adds the session to the gateway's, if the limits on connections allow it.
    ///
    /// A session is added here before other gateways are asked for their counts. So two logins
    /// that race for a role's last connection may both be refused, but are never both admitted.
    async fn register(&self, session: &Session, account: &Account) -> Result<()> {
        let (role, key) = (&account.role.id, session.cancel_key());
        let too_many = || {
            SqlState::TOO_MANY_CONNECTIONS.error(format!("too many connections for role \"{}\"", role.name))
        };
        let spare = {
            let mut sessions = self.0.sessions.lock();
            let reserved = if account.role.is_superuser { RESERVED_CONNECTIONS } else { 0 };
            if sessions.len() >= self.0.max_connections + reserved {
                return Err(SqlState::TOO_MANY_CONNECTIONS.error("sorry, too many clients already"));
            }
            let spare = |limit: u32| (limit as usize).checked_sub(count_of(&sessions, role) + 1);
            let spare =
                account.connection_limit.map(|limit| spare(limit).ok_or_else(too_many)).transpose()?;
            sessions.insert(key.process_id, (key.secret, session.activity().clone()));
            spare
        };
        if let Some((spare, lookout)) = spare.zip(self.lookout())
            && lookout.count_sessions_elsewhere(role.clone()).await > spare
        {
            return Err(too_many());
        }
        Ok(())
    }

    /// How many sessions the role has on this gateway.
    pub fn count_sessions(&self, role: &RoleId) -> usize {
        count_of(&self.0.sessions.lock(), role)
    }

    /// Fails the statement that the session is running, if any, with `57014`. A wrong key does nothing.
    pub fn cancel(&self, key: CancelKey) {
        if let Some((secret, activity)) = self.0.sessions.lock().get(&key.process_id)
            && *secret == key.secret
        {
            activity.interrupt.cancel();
        }
    }

    pub(crate) fn disconnect(&self, key: CancelKey) {
        self.0.sessions.lock().remove(&key.process_id);
    }

    /// Gives statements the system tables that show other nodes. Only the first call counts.
    pub fn see_through(&self, lookout: Arc<dyn Lookout>) {
        self.0.lookout.get_or_init(|| lookout);
    }

    pub(crate) fn lookout(&self) -> Option<Arc<dyn Lookout>> {
        self.0.lookout.get().cloned()
    }

    pub(crate) fn activity(&self, process_id: i32) -> Option<Arc<Activity>> {
        self.0.sessions.lock().get(&process_id).map(|(_, activity)| activity.clone())
    }

    pub(crate) fn activities(&self) -> Vec<Arc<Activity>> {
        self.0.sessions.lock().values().map(|(_, activity)| activity.clone()).collect()
    }

    pub(crate) fn waits(&self) -> &Waits {
        &self.0.waits
    }

    pub(crate) fn coordinator(&self) -> &Coordinator {
        &self.0.coordinator
    }

    pub fn council(&self) -> &Client {
        self.0.coordinator.council()
    }

    pub fn host(&self) -> &Host {
        self.0.coordinator.host()
    }

    pub(crate) fn engine(&self) -> &Engine {
        &self.0.engine
    }

    pub(crate) fn counters(&self) -> &Counters {
        &self.0.counters
    }

    pub(crate) fn plans(&self) -> &PlanCache {
        &self.0.plans
    }

    /// Plans away from the threads that carry commits, and on at most half the cores. The host's pool would not
    /// do: its threads yield to every query, and a dashboard is waiting for this.
    pub(crate) async fn plan_aside<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let permit = self.0.planners.acquire().await.map_err(SqlError::internal)?;
        let mut planning = std::pin::pin!(run_blocking(|| with_room_for_copies(PLAN_COPIES, work)));
        if let Ok(planned) = tokio::time::timeout(MAX_PLANNING_TURN, &mut planning).await {
            return planned;
        }
        drop(permit);
        planning.await
    }

    pub(crate) fn all_workers_bytes(&self) -> u64 {
        self.0.all_workers_bytes
    }

    pub(crate) async fn optimize(&self, plan: LogicalPlan) -> Result<Query> {
        let database = self.clone();
        self.plan_aside(move || Query::optimize(database.engine().state(), &plan)).await
    }

    /// Works through a client's data at low priority. A panic fails the statement and not the gateway.
    pub(crate) async fn compute<T: Send + 'static>(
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

fn count_of(sessions: &HashMap<i32, (i32, Arc<Activity>)>, role: &RoleId) -> usize {
    sessions.values().filter(|(_, activity)| activity.identity.role.oid == role.oid).count()
}

/// Does `work` on a thread that may wait. It stops at its next checkpoint if this future is dropped.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let stop = Budget::until_dropped();
    let budget = stop.budget();
    let outcome = tokio::task::spawn_blocking(move || budget.run(work)).await;
    outcome.map_err(|panic| SqlError::internal(format!("the statement failed: {panic}")))?
}
