//! A gateway's entry point: it starts the shared services, and makes a session for each client.

mod following;
mod image;
mod leftovers;
mod meanings;
mod one_table;
mod point_in_time;
mod refilling;
mod review;
mod rewinding;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use understudy_budget::plan::gateway::QUERIES;
use understudy_catalog::access::{Account, Actor, RoleId};
use understudy_catalog::advisory::{AdvisoryLocks, Holder};
use understudy_catalog::error::failed;
use understudy_compiler::monitor::{Signal, SystemMonitor};
use understudy_compiler::plan::PlanCache;
use understudy_compiler::scope::Identity;
use understudy_compiler::services::Services;
use understudy_council::Client;
use understudy_host::Host;
use understudy_placement::{Incarnation, NodeId, TransactionId};
use understudy_query::Engine;
use understudy_transaction::Coordinator;
use understudy_values::{Result, SqlState};

pub use following::Following;
pub use one_table::TableChoice;
pub use point_in_time::table_in_entry;
pub use rewinding::RewindOffer;

use crate::activity::{CancelKey, Report, SessionRegistry, process_id};
use crate::interrupt::Interrupt;
use crate::session::Session;

/// A system holds one database.
const DATABASE_NAME: &str = "understudy";

/// What an operator may choose about a gateway's statements.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The gateway's memory, which its caches and its pool for queries take their shares of.
    pub memory_bytes: usize,
    /// Where the parts of queries that run on the gateway spill.
    pub spill_directory: PathBuf,
    /// The free space that they must leave.
    pub disk_reserve: u64,
    /// The disk that each user's held cursors may take.
    pub temporary_quota: u64,
    /// The memory of the workers together, which bounds how much a `COPY` sends them at once, and
    /// how many large queries they are given.
    pub all_workers_bytes: u64,
    /// About how many cores each worker has, which bounds how many short queries they are given.
    pub cores_per_worker: f64,
    /// How many gateways share those workers.
    pub gateways: u64,
    /// How many of them share a process, and so a task.
    pub workers_per_process: u64,
    /// How many sessions the gateway serves. Superusers may open a few more.
    pub max_connections: usize,
    /// The variables with which every session starts, unless its role or its client sets them.
    pub default_variables: Vec<(String, String)>,
    /// Where `COPY` may read and write files.
    pub file_locations: understudy_files::Locations,
}

/// What a client says when it connects.
#[derive(Clone, Debug, Default)]
pub struct Login {
    pub user: String,
    pub database: String,
    /// The other start-up parameters, `options` included.
    pub parameters: Vec<(String, String)>,
}

/// Clones share everything.
#[derive(Clone)]
pub struct Database(Arc<Shared>);

struct Shared {
    services: Services,
    plans: Arc<PlanCache>,
    registry: Arc<SessionRegistry>,
    default_variables: Vec<(String, String)>,
    /// How the names of this process's temporary schemas begin.
    temporary_prefix: String,
    incarnation: Incarnation,
    connections: AtomicU64,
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
            temporary_quota,
            all_workers_bytes,
            cores_per_worker,
            gateways,
            workers_per_process,
            max_connections,
            default_variables,
            file_locations,
        } = settings;
        let of_process = format!("{}{incarnation}_", leftovers::prefix_of(host.node));
        let coordinator = Coordinator::start(host.clone(), council.clone(), incarnation);
        coordinator.limit_rows(all_workers_bytes as usize / council.map().layout.worker_count());
        let engine = Engine::new(
            host.clone(),
            council.clone(),
            understudy_query::Settings {
                memory_bytes: QUERIES.of(memory_bytes),
                spill_directory,
                disk_reserve,
                temporary_quota,
                threads,
            },
        )
        .for_workers_with(
            all_workers_bytes,
            cores_per_worker,
            understudy_query::Sharing { gateways, workers_per_process },
        );
        let registry = Arc::new(SessionRegistry::new(host.clone(), max_connections));
        let services = Services::new(
            coordinator,
            engine,
            registry.clone(),
            threads,
            all_workers_bytes,
            file_locations,
        );
        let database = Database(Arc::new(Shared {
            services,
            plans: Arc::new(PlanCache::new(memory_bytes)),
            registry,
            default_variables,
            temporary_prefix: of_process.clone(),
            incarnation,
            connections: AtomicU64::default(),
        }));
        leftovers::sweep(&database.0.services, council, of_process);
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
        // The ids go round, and must pass over those of sessions that have lasted since the last
        // time.
        let (connection, process_id) = loop {
            let connection = self.0.connections.fetch_add(1, Ordering::Relaxed);
            if self.0.registry.activity(process_id(gateway, connection)).is_none() {
                break (connection, process_id(gateway, connection));
            }
        };
        let key = CancelKey { process_id, secret: self.host().random() as i32 };
        let temporary_schema = format!("{}{connection}", self.0.temporary_prefix).into();
        let mut identity = Identity {
            is_superuser: account.role.is_superuser,
            process_id,
            temporary_schema,
            ..Identity::of(account.role.id.clone(), &login.database)
        };
        let id = TransactionId { gateway, incarnation: self.0.incarnation, sequence: connection };
        let (coordinator, author) = (self.0.services.coordinator(), identity.catalog_author());
        identity.advisory =
            Some(AdvisoryLocks::new(coordinator.clone(), Holder { id, process_id }, author));
        let interrupt = Arc::new(Interrupt::default());
        let parameters =
            [&self.0.default_variables[..], &account.variables, &login.parameters].concat();
        let Shared { services, plans, registry, .. } = &*self.0;
        let session = Session::new(
            services.clone(),
            plans.clone(),
            registry.clone(),
            identity,
            &parameters,
            key,
            interrupt,
        )?;
        registry.register(key, session.activity(), &account).await?;
        Ok(session)
    }

    /// What must be known of a user before a client is let in. `None` if there is no such role.
    pub async fn account(&self, user: &str) -> Result<Option<Account>> {
        Account::load(self.council(), user).await
    }

    /// How many sessions the role has on this gateway.
    pub fn count_sessions(&self, role: &RoleId) -> usize {
        self.0.registry.count_sessions(role)
    }

    /// Fails the session's running statement, if any, with `57014`. A wrong key does nothing.
    pub fn cancel(&self, key: CancelKey) {
        self.0.registry.cancel(key);
    }

    /// Cancels or terminates a session of this gateway, and returns whether there is such a
    /// session.
    pub fn apply_signal(&self, signal: Signal) -> Result<bool> {
        self.0.registry.apply_signal(signal)
    }

    /// Gives statements the system tables that show other nodes. Only the first call counts.
    pub fn set_monitor(&self, monitor: Arc<dyn SystemMonitor>) {
        self.0.registry.set_monitor(monitor);
    }

    /// This gateway's sessions. A statement's text is shown only if `viewer` acts for its user.
    pub fn report(&self, viewer: &Actor) -> Report {
        self.0.registry.report(&self.0.services, viewer)
    }

    /// The statements that have ended on this gateway and that `viewer` may see, with at most
    /// `most` of each class.
    pub fn history(&self, viewer: &Actor, most: usize) -> Vec<crate::PastStatement> {
        self.0.registry.history(&self.0.services, viewer, most)
    }

    /// The plan of a session's running statement, if it has one and `viewer` acts for its user.
    pub async fn plan_of(&self, process_id: i32, viewer: &Actor) -> Result<Vec<String>> {
        self.0.registry.plan_of(&self.0.services, process_id, viewer).await
    }

    pub fn council(&self) -> &Client {
        self.0.services.council()
    }

    /// See [`Engine::share_slots_among`](understudy_query::Engine::share_slots_among).
    pub fn share_slots_among(
        &self,
        gateways: tokio::sync::watch::Receiver<Vec<understudy_placement::GatewayId>>,
    ) {
        self.0.services.engine().share_slots_among(gateways);
    }

    pub fn host(&self) -> &Host {
        self.0.services.host()
    }
}
