//! `understudy up`: settle the topology, check that it can run here, and supervise its nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::time::Duration;

use understudy_bench::demo::{Demo, QUERIES_TO_TRY};
use understudy_placement::{Layout, NodeId};

use super::{Directory, down};
use crate::error::{Context, Error, Result};
use crate::polling::{STALL_LIMIT, State, StatusPoller, not_serving, sql_url};
use crate::system::{SUPERVISOR, System};
use crate::topology::{DEFAULT_CONSOLE_PORT, DEFAULT_SQL_PORT, Machine, Topology, changes};
use crate::waiting::within;
use crate::{enrolment, joining, predecessor, reconfiguration, releases, supervisor};

const LOOPBACK: &str = "127.0.0.1";

/// Above the well-known ports, and below those that Linux gives to outgoing connections.
const PRIVATE_PORTS: std::ops::Range<u32> = 10_000..32_768;

#[derive(clap::Args, Default)]
pub struct Options {
    #[command(flatten)]
    pub directory: Directory,
    /// Workers in a new system [default: 8]
    #[arg(long)]
    pub workers: Option<u32>,
    /// Workers in each cluster of a new system, from 2 to 16 [default: 4]
    #[arg(long)]
    pub cluster_size: Option<usize>,
    /// Gateways, on consecutive ports [default: 1]
    #[arg(long)]
    pub gateways: Option<u32>,
    /// The first gateway's port for SQL [default: 5439]
    #[arg(long)]
    pub port: Option<u16>,
    /// Return once every node is serving, and leave them running
    #[arg(long)]
    pub detach: bool,
    /// Leave a node that dies dead, until `understudy start`
    #[arg(long)]
    pub no_restart: bool,
    /// Load a small grocery data set
    #[arg(long)]
    pub demo: bool,
    /// Change any setting of the topology, such as worker_memory or undo_budget
    #[arg(long, value_name = "KEY=VALUE")]
    pub set: Vec<String>,
    /// Demand TLS and passwords, with the directory that `understudy credentials` made
    #[arg(long, value_name = "DIR")]
    pub credentials: Option<PathBuf>,
    /// Run one machine's share of the system that this file describes
    #[arg(long, value_name = "FILE", requires = "machine")]
    #[arg(conflicts_with_all = ["dir", "workers", "cluster_size", "gateways", "port"])]
    pub topology: Option<PathBuf>,
    /// This machine's `host` in the topology file
    #[arg(long, value_name = "HOST", requires = "topology")]
    pub machine: Option<String>,
}

pub async fn run(options: Options) -> Result<()> {
    loop {
        let system = prepare(&options).await?;
        tokio::select! {
            ended = start(&system, &options) => return ended,
            () = enrolment::until_mistaken(&system) => {}
        }
        down::run(&system).await?;
    }
}

async fn start(system: &System, options: &Options) -> Result<()> {
    let announce = async || {
        if options.demo {
            println!(
                "Loaded {}. Try:\n\n{QUERIES_TO_TRY}",
                Demo::load(&system.directory).await?.description()
            );
        }
        for warning in system.rack_warnings(&system.layout()?) {
            eprintln!("warning: {warning}");
        }
        releases::review_upgrade(system).await?;
        print_addresses(system);
        Ok::<(), Error>(())
    };
    if options.detach {
        detach(system, options.no_restart).await?;
        return announce().await;
    }
    // Whatever goes wrong while nodes start is only reported. The supervisor keeps the others
    // running, and a service manager that saw this process end would restart them all.
    let starting = async {
        let started = async {
            wait_until_serving(system, || true).await?;
            announce().await
        };
        if let Err(error) = started.await {
            eprintln!("error: {error}");
        }
        std::future::pending().await
    };
    tokio::select! {
        biased;
        stopped = supervisor::run(system, !options.no_restart) => stopped,
        never = starting => never,
    }
}

pub fn print_addresses(system: &System) {
    if let Some((sql, console)) =
        system.locations().iter().find_map(|location| location.client_addresses())
    {
        println!("Connect with:  psql {}", sql_url(&sql));
        println!("Console:       {}", system.console_url(&console));
    }
    println!("Stop with:     understudy down --dir {}", system.directory.display());
}

/// Starts a supervisor in the background, and waits for its nodes. It fails if one of them cannot
/// start, but only once the others serve, and it leaves those running.
pub async fn detach(system: &System, no_restart: bool) -> Result<()> {
    let mut command = system.command("supervise", SUPERVISOR)?;
    let mut supervisor = command
        .args(no_restart.then_some("--no-restart"))
        .spawn()
        .doing("launch the supervisor")?;
    let mut is_supervised = || matches!(supervisor.try_wait(), Ok(None));
    // A machine may have no nodes to wait for, and `down` must find its supervisor.
    within(STALL_LIMIT, || system.pid_of(SUPERVISOR).is_some() || !is_supervised()).await;
    wait_until_serving(system, is_supervised).await
}

/// Writes the system's directory, once it is known that nothing else is using it or its ports.
pub async fn prepare(options: &Options) -> Result<System> {
    let (directory, mut topology, host) = match (&options.topology, &options.machine) {
        (Some(file), Some(host)) => {
            let topology = Topology::read(file)?;
            (topology.machine(host)?.directory.clone(), topology, host.clone())
        }
        _ => {
            let (topology, host) = topology_from_options(options).await?;
            (options.directory.dir.clone(), topology, host)
        }
    };
    options.set.iter().try_for_each(|assignment| topology.settings.set(assignment))?;
    if let Some(credentials) = &options.credentials {
        topology.credentials =
            Some(std::path::absolute(credentials).doing("find the credentials")?);
    }
    let wanted = System::new(&directory, topology.clone(), &host)?;
    wanted.peers()?;
    let existing = open_idle(&directory).await?;
    let patience = if options.detach { STALL_LIMIT } else { Duration::MAX };
    let (system, heard_layout) = reconcile(wanted, &topology, existing.as_ref(), patience).await?;
    // The nodes may have been moved while this machine was away.
    let system = joining::with_latest_seats(&system, &system.operator()?).await;
    if system.is_replaced() {
        return Err(Error::Replaced(system.directory));
    }
    system.require_own_directories()?;
    if !system.has_roster() {
        require_distinct_ports(&system)?;
    }
    for location in system.local_seats() {
        // In a system that exists, a port that is taken is the failure of one node, which reports
        // it.
        if existing.is_none() {
            let (sql, console) = location.client_addresses().unzip();
            for address in [sql, console, Some(location.address())].into_iter().flatten() {
                predecessor::listen(&address).await?;
            }
        }
        _ = std::fs::remove_file(supervisor::failure_mark(&system, location.node));
        _ = std::fs::remove_file(system.stop_mark(location.node));
    }
    // A member that had the layout from any other machine could go on to found a second council.
    let has_member = system.local_nodes().iter().any(|it| matches!(it, NodeId::Council(_)));
    match system.topology.machines.len() {
        1 => system.settle_layout()?,
        _ => system.save_layout(
            system.known_layout()?.or(heard_layout.filter(|_| !has_member)).as_ref(),
        )?,
    }
    // The layout of a machine without data may be that of an earlier system.
    if system.topology.machines.len() > 1
        && existing.is_some()
        && !system.local_seats().iter().any(|it| system.has_data_of(it))
    {
        _ = joining::ask_council(&system, &system.operator()?).await;
    }
    releases::note_upgrade(&system)?;
    // Without their roster, the machines of a resized system would number the nodes wrongly.
    if system.seats.version > 0 {
        system.save_seats()?;
    }
    system.save()?;
    system.close_to_others();
    if let Some(file) = &options.topology {
        reconfiguration::record_source(&system, file)?;
    }
    Ok(system)
}

/// The system that this machine is to run, given `file`, what it ran last, and what the others say.
/// It comes with their layout if their machines have taken the place of the file's.
async fn reconcile(
    mut wanted: System,
    file: &Topology,
    existing: Option<&System>,
    patience: Duration,
) -> Result<(System, Option<Layout>)> {
    existing.map(|it| require_same_layout(it, file)).transpose()?;
    if !wanted.has_roster() {
        // The file may be later than the replacements in the saved seats.
        wanted.machine = file.machine(&wanted.machine.host)?.clone();
        wanted.topology = file.clone();
    }
    let is_new = matches!(existing.unwrap_or(&wanted).known_layout(), Ok(None));
    let heard = enrolment::find(&wanted, is_new, patience).await?;
    let found = heard.clone().and_then(|it| enrolment::in_place_of(&wanted, is_new, it));
    if found.is_none() && !wanted.has_roster() {
        if let Some(heard) = heard.as_ref().filter(|it| it.seats.supersedes(&wanted.seats)) {
            wanted.seats = heard.seats.clone();
        }
        let mut existing = existing.map(|it| it.with_seats(wanted.seats.clone()));
        if let Some(existing) = &mut existing {
            let replaced = reconfiguration::replaced_hosts(existing);
            existing.topology.replacements.former.extend(replaced);
        }
        let wanted = enrolment::old_files::correct(wanted, existing.as_ref(), heard.as_ref())?;
        existing.iter().for_each(|it| releases::warn_of_other_hosts(it, &wanted));
        existing.map(|it| require_same_machines(&it, &wanted)).transpose()?;
        return Ok((wanted, None));
    }
    // A roster knows a machine by its host alone.
    if let Some(existing) = existing.filter(|it| !is_new && it.machine.host != wanted.machine.host)
        && !is_successor(found.as_ref().map_or(&wanted, |it| &it.system), existing)
    {
        return Err(other_machine(existing, &wanted));
    }
    match found {
        Some(found) => {
            let layout = found.layout.clone();
            Ok((enrolment::enrol(found, file, is_new).await?, Some(layout)))
        }
        None if !wanted.is_enrolled() => Err(Error::HasLeft),
        None if file.machine(&wanted.machine.host)?.is_found_as(&wanted.machine) => {
            Ok((wanted, None))
        }
        None => Err(Error::NotAResize(changes::Conflict::Readdressed(wanted.machine.host))),
    }
}

/// Whether the roster has given this machine the nodes of the one whose directory it has.
fn is_successor(system: &System, existing: &System) -> bool {
    let (own, place) = (system.local_nodes(), system.place() as u32);
    let fits = |node: &NodeId| own.contains(node) || system.has_given_up(*node, place);
    let found = existing.node_directories();
    existing.with_seats(system.seats.clone()).is_replaced()
        && found.iter().any(|node| own.contains(node))
        && found.iter().all(fits)
}

/// The system in `directory`, if there is one. It must not be running.
async fn open_idle(directory: &Path) -> Result<Option<System>> {
    if !System::exists_in(directory) {
        return Ok(None);
    }
    let system = System::open(directory)?;
    // Processes that were killed a moment ago may still be dying.
    let idle = || system.pid_of(SUPERVISOR).is_none() && system.running_nodes().is_empty();
    if within(Duration::from_secs(2), idle).await {
        Ok(Some(system))
    } else {
        Err(Error::DirectoryInUse(system.directory))
    }
}

async fn topology_from_options(options: &Options) -> Result<(Topology, String)> {
    let (mut topology, host) = match open_idle(&options.directory.dir).await? {
        Some(existing) => (existing.topology, existing.machine.host),
        None => (on_loopback(), LOOPBACK.to_owned()),
    };
    topology.cluster_size = options.cluster_size.unwrap_or(topology.cluster_size);
    let alone = topology.machines.len() == 1;
    for machine in topology.machines.iter_mut().filter(|machine| machine.host == host) {
        machine.workers = options.workers.unwrap_or(machine.workers);
        machine.gateways = options.gateways.unwrap_or(machine.gateways);
        machine.sql_port = options.port.unwrap_or(machine.sql_port);
        // No other machine needs to be told, so ports that others have taken can simply be given
        // up.
        if alone && machine.is_loopback() {
            let console =
                u32::from(machine.sql_port) + u32::from(DEFAULT_CONSOLE_PORT - DEFAULT_SQL_PORT);
            let sql_ports =
                u32::from(machine.sql_port)..u32::from(machine.sql_port) + machine.gateways;
            let for_console = |port| {
                !sql_ports.contains(&u32::from(port))
                    && TcpListener::bind(machine.address(port)).is_ok()
            };
            machine.console_port = free_ports(console, machine.gateways, for_console)?;
            let for_nodes = |port| TcpListener::bind(machine.node_address(port)).is_ok();
            machine.node_port =
                free_ports(machine.node_port.into(), machine.node_count(), for_nodes)?;
        }
    }
    Ok((topology, host))
}

fn on_loopback() -> Topology {
    // With a loopback address of their own, nodes cannot lose their ports to another system while
    // they are down.
    let [second, third, fourth] = [(); 3].map(|()| rand::random_range(1..255));
    let node_host = Some(format!("127.{second}.{third}.{fourth}"));
    let machine = Machine {
        node_host,
        councils: 3,
        gateways: 1,
        workers: 8,
        ..Machine::new(LOOPBACK.to_owned(), ".".into())
    };
    Topology::new(format!("local-{:016x}", rand::random::<u64>()), vec![machine])
}

/// The first of `count` consecutive free ports.
fn free_ports(preferred: u32, count: u32, is_free: impl Fn(u16) -> bool) -> Result<u16> {
    let free = |port: u32| port < PRIVATE_PORTS.end && is_free(port as u16);
    let random = std::iter::repeat_with(|| rand::random_range(PRIVATE_PORTS)).take(200);
    let first = [preferred]
        .into_iter()
        .chain(random)
        .find(|&first| (first..first.saturating_add(count)).all(free));
    let first = first
        .ok_or(std::io::ErrorKind::AddrInUse)
        .doing(format!("find {count} consecutive free ports"))?;
    Ok(first as u16)
}

/// Rows stay where the first layout put them.
fn require_same_layout(existing: &System, new: &Topology) -> Result<()> {
    let old = &existing.topology;
    for (what, has, asked) in [
        ("the name", old.name.clone(), new.name.clone()),
        ("a worker count of", old.worker_count().to_string(), new.worker_count().to_string()),
        ("a cluster size of", old.cluster_size.to_string(), new.cluster_size.to_string()),
        ("a council of", old.council_size().to_string(), new.council_size().to_string()),
        ("the spread", old.spread.to_string(), new.spread.to_string()),
    ] {
        if has != asked {
            return Err(Error::Mismatch {
                directory: existing.directory.clone(),
                what,
                has,
                asked,
            });
        }
    }
    Ok(())
}

/// Unless the council has a roster, the order of the machines numbers the nodes.
fn require_same_machines(existing: &System, wanted: &System) -> Result<()> {
    let (old, new) = (&existing.topology, &wanted.topology);
    let unfit = |conflict| Error::Unfit { directory: existing.directory.clone(), conflict };
    changes::require_same_places(&old.machines, &new.machines).map_err(unfit)?;
    if existing.last_place() != wanted.place() {
        return Err(other_machine(existing, wanted));
    }
    changes::require_survivors(old, new, &existing.layout()?, wanted.place()).map_err(unfit)?;
    // A seat prevails over a home, so this edit would move nothing.
    let mut members = old.homes().into_iter().zip(new.homes()).take(old.council_size() as usize);
    let stuck = members.find(|(was, is)| {
        was.place != is.place && wanted.seats.machine(is.node, is.place) == was.place
    });
    stuck.map_or(Ok(()), |(member, _)| Err(unfit(changes::Conflict::Seated(member.node))))
}

/// An edit may give a home the port of a node that has been moved to the same machine.
fn require_distinct_ports(system: &System) -> Result<()> {
    let mut taken = BTreeMap::new();
    for location in system.locations() {
        if let Some(other) = taken.insert((location.place, location.port), location.node) {
            let (nodes, address) = ([other, location.node], location.address());
            let conflict = changes::Conflict::SharedPort { nodes, address };
            return Err(Error::Unfit { directory: system.directory.clone(), conflict });
        }
    }
    Ok(())
}

fn other_machine(existing: &System, wanted: &System) -> Error {
    Error::Mismatch {
        directory: existing.directory.clone(),
        what: "the nodes of",
        has: existing.machine.host.clone(),
        asked: format!("those of {}", wanted.machine.host),
    }
}

/// Waits until each of this machine's nodes either serves or has failed to start. Each failure is
/// reported when it is first seen, and makes the result an error unless the node is
/// serving by the end.
async fn wait_until_serving(
    system: &System,
    mut is_supervised: impl FnMut() -> bool,
) -> Result<()> {
    let mut system = system.clone();
    loop {
        system = tokio::select! {
            served = wait_at_seats(&system, &mut is_supervised) => return served,
            reseated = system.until_reseated() => reseated,
        };
    }
}

async fn wait_at_seats(system: &System, mut is_supervised: impl FnMut() -> bool) -> Result<()> {
    let (locations, mut failed) = (system.local_seats(), BTreeSet::new());
    let mut is_awaited = |node| {
        let has_failed = || supervisor::failure_mark(system, node).exists();
        if !is_supervised() {
            // With `--no-restart` it ends once all its nodes have, and only they know the cause.
            let culprit = if has_failed() { node.to_string() } else { SUPERVISOR.to_owned() };
            return Err(system.stillborn(culprit));
        }
        if has_failed() && failed.insert(node) {
            eprintln!("warning: {}", system.stillborn(node));
        }
        Ok(!failed.contains(&node))
    };
    if system.known_layout()?.is_none() {
        // A poller needs the layout to judge a worker, so until then it only watches for failures.
        let poller = StatusPoller::new(system, system.operator()?)?;
        tokio::select! {
            _ = within(Duration::MAX, || !matches!(system.known_layout(), Ok(None))) => {}
            ended = poller.wait_for_some(&locations, &mut is_awaited) => drop(ended?),
        }
    }
    let poller = StatusPoller::new(system, system.operator()?)?;
    let states = poller.wait_for_some(&locations, is_awaited).await?;
    match not_serving(&states) {
        None => Ok(()),
        Some(_) if states.iter().all(|node| node.state != State::Serving) => {
            Err(Error::NoneStarted(system.directory.clone()))
        }
        Some(nodes) => Err(Error::StartedWithout { nodes, directory: system.directory.clone() }),
    }
}
