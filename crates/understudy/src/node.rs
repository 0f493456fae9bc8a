//! The life of one node: its host, its role's crates wired together, and then nothing more to do.

use std::sync::{Arc, OnceLock};

use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit};
use nix::sys::socket::{Backlog, listen, setsockopt, sockopt};
use tokio::net::TcpListener;
use understudy_budget::MemoryLimit;
use understudy_budget::plan::worker::{JOURNALS, LOCKS, QUERIES, WRITES};
use understudy_gateway::{Access, CancelRelay, Gateway, LoginLimits, Throttle};
use understudy_host::Host;
use understudy_host::real::{Process, home_core};
use understudy_placement::NodeId;
use understudy_query::Executor;
use understudy_sql::Database;
use understudy_worker::Worker;

use crate::allocator::trim_above;
use crate::console::Console;
use crate::error::{Context, Error, Result};
use crate::lifecycle::{Addresses, Exit, Lifecycle};
use crate::monitor::Monitor;
use crate::predecessor::{self, outwait};
use crate::runtimes::{carriers, cores, home_of};
use crate::system::System;
use crate::topology::NodeLocation;
use crate::{admin, console, crashes, joining, program, releases};

/// The allocator keeps pages for each thread, so a worker with little memory cannot have many.
const BYTES_PER_LANE_THREAD: u64 = 32 << 20;

/// Connections that have not logged in, at each stage. Every analyst may reconnect at once.
const MAX_PENDING_SQL_LOGINS: usize = 2048;
const MAX_PENDING_CONSOLE_LOGINS: usize = 256;

/// The part of a machine's cores for statements that overstay on the threads of its workers, or
/// gateways.
const THROTTLED_SHARE: f64 = 0.25;

/// What the nodes of one process have in common.
pub struct Commons {
    process: Process,
    addresses: Addresses,
    executor: OnceLock<Arc<Executor>>,
}

impl Commons {
    /// For the process of `node`. Unless that is shared, call it on the node's own runtime.
    pub fn start(system: &System, node: NodeId, is_shared: bool) -> Result<Commons> {
        system.close_to_others();
        if let Some(credentials) = system.credentials()? {
            understudy_jobs::backup::sign_with_keys_in(credentials.backup_keys());
        }
        let sharers = is_shared.then(|| system.workers_planned_beside(node)).transpose()?;
        understudy_budget::share_among(sharers.unwrap_or(1));
        let (addresses, carriers) = (Addresses::of(system)?, carriers(system, node, sharers));
        if is_shared && let Some(place) = home_of(system, node) {
            home_core::choose(place);
        }
        let process = Process::start(addresses.book.clone(), carriers)?;
        Ok(Commons { process, addresses, executor: OnceLock::new() })
    }
}

/// Returns only if the node cannot start.
pub async fn live(system: &System, exit: Exit, commons: &Commons) -> Result<()> {
    let (life, node) = (exit.life.clone(), exit.life.node());
    let location = system.local_seat(node)?;
    system.require_own_directories()?;
    let lifecycle = Lifecycle::new(system, exit, commons.addresses.clone())?;
    let (directory, address) = (system.directory_of(&location), location.address());
    releases::refuse_to_upgrade_alone(system, &directory).await?;
    system.require_layout_of(&location)?;
    let open = async || Ok(commons.process.open(&life, &directory, &address).await?);
    let host = outwait(open).await?;
    tracing::info!(%node, address, version = *program::VERSION, "starting");
    admin::serve_starting(&host, lifecycle.clone());
    let asker = host.clone();
    let later_edits = move |latest, seats: Arc<_>| {
        let asker = asker.clone();
        async move { crate::joining::later_edits(&latest, &asker, &seats).await }
    };
    tokio::spawn(lifecycle.clone().follow_seats(later_edits));
    tokio::spawn(lifecycle.clone().take_saved_seats());
    crashes::serve(system, &host);
    joining::learn_layout(system, &host).await?;
    // Until now, who shares a process may have rested on a guess at the layout.
    require_no_peer(system, node, &commons.process.nodes())?;
    system.copy_layout_to(&location)?;
    match node {
        NodeId::Council(_) => {
            // This answers the machines that are waiting for it.
            _ = lifecycle.layout_answers.look_up(system)?;
            understudy_council::serve_seated(
                &host,
                system.council_config()?,
                understudy_council::HistoryLimits {
                    retention: system.topology.settings.history_retention(),
                    undo_budget: system.topology.settings.undo_budget_bytes(),
                },
                lifecycle.seating.clone(),
            )
        }
        NodeId::Gateway(_) => {
            let database = start_gateway(&lifecycle, &location, &host).await?;
            admin::serve_gateway(&host, lifecycle, database)
        }
        NodeId::Worker(_) => {
            let worker = start_worker(&lifecycle, &location, &host, commons).await?;
            home_core::join();
            admin::serve_worker(&host, lifecycle, worker)
        }
        NodeId::Operator => return Err(Error::UnknownNode(node)),
    }
    if system.seats.version > 0
        && let Err(error) = system.save_host()
    {
        tracing::warn!(%error, "the machine is not yet closed to earlier releases");
    }
    std::future::pending().await
}

/// Fails if one process with `neighbours` would have both copies of some slice.
pub fn require_no_peer(system: &System, node: NodeId, neighbours: &[NodeId]) -> Result<()> {
    let (NodeId::Worker(worker), true) = (node, neighbours.iter().any(|it| *it != node)) else {
        return Ok(());
    };
    let layout = system.layout()?;
    let mut peers = layout.members(layout.cluster_of(worker)).iter().map(|&it| NodeId::from(it));
    let peer = peers.find(|peer| *peer != node && neighbours.contains(peer));
    peer.map_or(Ok(()), |peer| Err(Error::PeerInProcess(node, peer)))
}

async fn start_worker(
    lifecycle: &Lifecycle,
    location: &NodeLocation<'_>,
    host: &Host,
    commons: &Commons,
) -> Result<Worker> {
    let system = &lifecycle.system;
    let (chosen, sharers) = (&system.topology.settings, system.sharing_workers());
    let memory_bytes = chosen.worker_memory_bytes(sharers);
    let mut settings = understudy_worker::Settings::new(system.council_config()?);
    settings.undo_budget = chosen.undo_budget_bytes();
    settings.temporary_quota = chosen.temporary_quota_bytes();
    settings.rollup_budget = chosen.rollup_budget_bytes();
    settings.fallback.is_crowded = crate::runtimes::is_crowded(system);
    settings.fallback.missed_change_budget = chosen.missed_change_budget_bytes();
    settings.fallback.disk_reserve = chosen.disk_reserve_bytes();
    settings.fallback.sites = system.home_sites();
    settings.fallback.present_sites = Some(lifecycle.worker_sites.subscribe());
    settings.fallback.rebuild_bytes_per_second = chosen.rebuild_bytes_per_second();
    settings.generation = system.seats.generation(location.node);
    let copies = match location.node {
        NodeId::Worker(id) => settings.council.layout.slices_on(id).count(),
        _ => 0,
    };
    let bytes = memory_bytes as usize;
    settings.storage.fit_to(bytes, copies);
    settings.storage.build = crate::program::build_number().unwrap_or_else(|| host.random());
    settings.lock_budget = LOCKS.of(bytes) as u64;
    settings.journal_memory = JOURNALS.of(bytes) as u64;
    settings.write_memory = WRITES.of(bytes) as u64;
    let affordable_threads = (memory_bytes / BYTES_PER_LANE_THREAD).max(1) as usize;
    host.limit_bulk_steps(affordable_threads);
    let queries = understudy_query::Settings {
        memory_bytes: QUERIES.of(bytes),
        spill_directory: system.directory_of(location).join("spill"),
        disk_reserve: chosen.disk_reserve_bytes(),
        temporary_quota: chosen.temporary_quota_bytes(),
        threads: (2 * cores()).div_ceil(sharers as usize).min(cores()).min(affordable_threads),
    };
    limit_statements(location.node, "worker_memory", memory_bytes, sharers);
    crashes::name_culprits(system, location.node);
    let worker = Worker::start(host.clone(), settings).await?;
    lifecycle.take_seats_from(worker.council());
    let new = || Executor::new(&worker, &queries, understudy_budget::sharers());
    let (threads, executor) = (queries.threads, commons.executor.get_or_init(new).clone());
    let serving = understudy_query::serve(worker.clone(), queries, executor);
    understudy_jobs::backup::serve(worker.clone());
    understudy_jobs::erasure::serve(worker.clone());
    understudy_sql::serve_loads(worker.clone(), serving, memory_bytes as usize, threads);
    Ok(worker)
}

async fn start_gateway(
    lifecycle: &Lifecycle,
    location: &NodeLocation<'_>,
    host: &Host,
) -> Result<Database> {
    let system = &lifecycle.system;
    let (sql_address, console_address) =
        location.client_addresses().ok_or(Error::UnknownNode(location.node))?;
    let access = match system.credentials()? {
        Some(credentials) => Some(Access::new(
            credentials.for_clients()?,
            &credentials.password()?,
            &credentials.shared_secret()?,
        )),
        None => None,
    };
    // The console comes first, because it is most wanted when the council is not answering.
    let monitor = Monitor::new(system, host, lifecycle.seating.seats.subscribe())?;
    let (chosen, throttle) = (&system.topology.settings, Arc::new(Throttle::new(access.as_ref())));
    let console = Arc::new(Console {
        monitor: monitor.clone(),
        access: access.clone(),
        throttle: throttle.clone(),
        database: OnceLock::new(),
        last_check: Default::default(),
    });
    let [max_connections, pending_sql, pending_console] =
        connection_limits(chosen.max_connections());
    let limits = |max_pending| LoginLimits { timeout: chosen.login_timeout(), max_pending };
    tokio::spawn(console::serve(
        listen_for_clients(&console_address).await?,
        limits(pending_console),
        console.clone(),
    ));

    let workers: u64 =
        system.topology.machines.iter().map(|machine| u64::from(machine.workers)).sum();
    let memory_bytes = system.topology.settings.gateway_memory_bytes(system.machine.gateways);
    limit_statements(location.node, "gateway_memory", memory_bytes, system.machine.gateways.max(1));
    let settings = understudy_sql::Settings {
        all_workers_bytes: workers
            * system.topology.settings.worker_memory_bytes(system.machine.workers.max(1)),
        // Like their memory, the cores of workers on other machines can only be guessed.
        cores_per_worker: match system.machine.workers {
            0 => 1.0,
            workers => crate::runtimes::cores() as f64 / f64::from(workers),
        },
        gateways: system.topology.machines.iter().map(|machine| u64::from(machine.gateways)).sum(),
        // No process has two workers of one cluster.
        workers_per_process: (chosen.workers_per_process() as u64).min(workers.div_ceil(2)),
        memory_bytes: memory_bytes as usize,
        spill_directory: system.directory_of(location).join("spill"),
        disk_reserve: system.topology.settings.disk_reserve_bytes(),
        temporary_quota: chosen.temporary_quota_bytes(),
        max_connections,
        default_variables: chosen.default_variables(),
        file_locations: chosen.file_locations(),
    };
    if system.topology.machines.len() > 1 && system.owner_of(location.node).is_none() {
        joining::until_council_is_established(system, host).await?;
    }
    let council = understudy_council::Client::new(host, system.council_config()?);
    lifecycle.take_seats_from(&council);
    let database = loop {
        match Database::start(host, council.clone(), settings.clone()).await {
            Ok(database) => break database,
            Err(error) => match council.refusal() {
                Some(refusal) => return Err(refusal.into()),
                None => tracing::warn!(%error, "the gateway cannot start yet"),
            },
        }
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
    };
    monitor.database.get_or_init(|| database.clone());
    database.set_monitor(monitor);
    console.database.get_or_init(|| database.clone());
    database.share_slots_among(lifecycle.gateways.subscribe());
    let relay = CancelRelay::start(&database, lifecycle.gateways.subscribe());
    tokio::spawn(understudy_gateway::serve(
        listen_for_clients(&sql_address).await?,
        limits(pending_sql),
        Gateway {
            database: database.clone(),
            access,
            throttle,
            relay,
            drain: lifecycle.clients.clone(),
        },
    ));
    Ok(database)
}

/// The limits on sessions, pending SQL logins and pending console logins. They are scaled down if
/// clients could otherwise take every file descriptor, and so shut out the administrator.
fn connection_limits(max_connections: usize) -> [usize; 3] {
    let wanted = max_connections + 2 * MAX_PENDING_SQL_LOGINS + 3 * MAX_PENDING_CONSOLE_LOGINS;
    let descriptors = getrlimit(RLIMIT_NOFILE).map_or(usize::MAX, |(soft, _)| soft as usize);
    let available = wanted.min(descriptors / 4 * 3);
    if available < wanted {
        tracing::warn!(
            descriptors,
            "the limit on open files allows fewer clients than max_connections"
        );
    }
    [max_connections, MAX_PENDING_SQL_LOGINS, MAX_PENDING_CONSOLE_LOGINS]
        .map(|limit| (limit * available).div_ceil(wanted))
}

/// The memory that statements share with the rest of the node, and the cores that they may take at
/// the priority of commits. `sharers` is the number of such nodes on the machine.
fn limit_statements(node: NodeId, setting: &'static str, memory_bytes: u64, sharers: u32) {
    let in_process = understudy_budget::sharers();
    let node = if in_process == 1 { node.to_string() } else { format!("the process of {node}") };
    let limit = MemoryLimit { bytes: memory_bytes as usize, node, setting, trim_above };
    understudy_budget::set_memory_limit(limit);
    let own_cores = cores() as f64 * in_process as f64 / f64::from(sharers);
    understudy_budget::threads::throttle_to(own_cores * THROTTLED_SHARE);
}

/// With a longer queue than the default, since every analyst may reconnect at once.
async fn listen_for_clients(address: &str) -> Result<TcpListener> {
    let listener = outwait(|| predecessor::listen(address)).await?;
    let tune = || {
        listen(&listener, Backlog::MAXCONN)?;
        // Connections inherit these. A client whose machine vanishes loses its locks after half a
        // minute.
        setsockopt(&listener, sockopt::KeepAlive, &true)?;
        setsockopt(&listener, sockopt::TcpKeepIdle, &15)?;
        setsockopt(&listener, sockopt::TcpKeepInterval, &3)?;
        setsockopt(&listener, sockopt::TcpKeepCount, &5)
    };
    tune().doing(format!("listen on {address}"))?;
    Ok(listener)
}
