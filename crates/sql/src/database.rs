//! What all the sessions of one gateway share.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicI32, Ordering};

use datafusion::logical_expr::LogicalPlan;
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use understudy_council::Client;
use understudy_dialect::{Result, SqlError, SqlState};
use understudy_host::Host;
use understudy_placement::Incarnation;
use understudy_query::Engine;
use understudy_transaction::Coordinator;

use crate::catalog::{Identity, TEMPORARY_PREFIX};
use crate::error::failed;
use crate::interrupt::Interrupt;
use crate::plan::{PlanCache, Query};
use crate::{Account, Session, ddl};

/// A system holds one database.
const DATABASE_NAME: &str = "understudy";

/// What an operator may choose about a gateway's statements.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Bytes for the parts of queries that run on the gateway.
    pub memory_bytes: usize,
    /// Where those parts spill.
    pub spill_directory: PathBuf,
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
    planners: Arc<Semaphore>,
    /// How the names of this process's temporary schemas begin.
    temporary_prefix: String,
    last_process_id: AtomicI32,
    sessions: Mutex<HashMap<CancelKey, Arc<Interrupt>>>,
}

impl Database {
    /// Registers with the council, through a client that has not registered yet, and starts the
    /// transaction coordinator and the query engine.
    pub async fn start(host: &Host, council: Client, settings: Settings) -> Result<Database> {
        let incarnation: Incarnation = council.register().await.map_err(failed)?;
        let threads = std::thread::available_parallelism().map_or(2, usize::from);
        let Settings { memory_bytes, spill_directory } = settings;
        let of_gateway = format!("{TEMPORARY_PREFIX}{}_", host.node).replace('-', "_");
        let of_process = format!("{of_gateway}{incarnation}_");
        let database = Database(Arc::new(Shared {
            coordinator: Coordinator::start(host.clone(), council.clone(), incarnation),
            engine: Engine::new(
                host.clone(),
                council,
                understudy_query::Settings { memory_bytes, spill_directory, threads },
            ),
            plans: PlanCache::new(),
            planners: Arc::new(Semaphore::new(threads.div_ceil(2))),
            temporary_prefix: of_process.clone(),
            last_process_id: AtomicI32::new(0),
            sessions: Mutex::default(),
        }));
        // The sessions of this gateway's earlier processes had no chance to clear up.
        ddl::sweep_schemas(&database, move |schema| {
            schema.starts_with(&of_gateway) && !schema.starts_with(&of_process)
        });
        Ok(database)
    }

    /// For a client that has proved whatever its account asks.
    pub fn connect(&self, login: Login, account: Account) -> Result<Session> {
        account.may_log_in()?;
        if login.database != DATABASE_NAME {
            let message = format!("database \"{}\" does not exist", login.database);
            return Err(SqlState::INVALID_CATALOG_NAME
                .error(message)
                .with_hint(format!("Connect to \"{DATABASE_NAME}\".")));
        }
        let process_id = self.0.last_process_id.fetch_add(1, Ordering::Relaxed).wrapping_add(1) & i32::MAX;
        let key = CancelKey { process_id, secret: self.host().random() as i32 };
        let temporary_schema = format!("{}{process_id}", self.0.temporary_prefix).into();
        let identity = Identity {
            user: login.user.into(),
            role: account.role.id,
            is_superuser: account.role.is_superuser,
            database: login.database,
            process_id,
            temporary_schema,
        };
        let interrupt = Arc::new(Interrupt::default());
        let session = Session::new(self.clone(), identity, &login.parameters, key, interrupt.clone())?;
        self.0.sessions.lock().insert(key, interrupt);
        Ok(session)
    }

    /// Fails the statement that the session is running, if any, with `57014`. A wrong key does nothing.
    pub fn cancel(&self, key: CancelKey) {
        if let Some(interrupt) = self.0.sessions.lock().get(&key) {
            interrupt.cancel();
        }
    }

    pub(crate) fn disconnect(&self, key: CancelKey) {
        self.0.sessions.lock().remove(&key);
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

    pub(crate) fn plans(&self) -> &PlanCache {
        &self.0.plans
    }

    /// Plans away from the threads that carry commits, and on at most half the cores. The host's pool would not
    /// do: its threads yield to every query, and a dashboard is waiting for this.
    pub(crate) async fn plan_aside<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let permit = self.0.planners.clone().acquire_owned().await.map_err(SqlError::internal)?;
        let planned = tokio::task::spawn_blocking(move || (work(), permit).0);
        planned.await.map_err(|panic| SqlError::internal(format!("planning failed: {panic}")))?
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
        let outcome =
            self.host().compute(|| std::panic::catch_unwind(std::panic::AssertUnwindSafe(work))).await;
        outcome.map_err(|_| SqlError::internal("converting the data failed"))
    }
}
