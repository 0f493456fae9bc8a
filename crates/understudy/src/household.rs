//! A process of nodes: it begins and ends their lives, and ends with the last.
//!
//! Most processes have one node, which runs on the first thread. In a *shared* process each worker
//! has a thread of its own, and the first takes workers in and sees them off, as it is
//! [asked](crate::system::LOOK). A worker that ends there gives up its name at once. Its threads
//! may be waiting for a hung disk, and keep its directory locked for as long as they do.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::process::CommandExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use nix::sys::resource::{Resource::RLIMIT_NOFILE, getrlimit};
use nix::sys::signal::{SIGUSR1, kill};
use nix::unistd::getpid;
use parking_lot::Mutex;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use understudy_host::real::{LifeId, Priority, ThreadKind, core_leases};
use understudy_placement::NodeId;

use crate::error::{Context, Error, Result};
use crate::lifecycle::{Ending, Exit};
use crate::node::{self, Commons};
use crate::system::{LOOK, NameLock, REFUSED_STATUS, SUPERVISOR, System, shared_process_name};
use crate::{allocator, logging, program, runtimes};

/// A node's threads take about half of these as they start.
const MIN_OPEN_FILES: u64 = 64;

/// Runs the nodes, until the last has ended. Unless it `is_shared`, there is only one.
pub fn run(system: &System, nodes: &[NodeId], is_shared: bool) -> Result<()> {
    let is_shared = is_shared || nodes.len() > 1;
    for &node in nodes {
        system.local_seat(node)?;
        if is_shared && !matches!(node, NodeId::Worker(_)) {
            return Err(Error::SharesNoProcess(node));
        }
    }
    if let Ok((limit @ ..MIN_OPEN_FILES, _)) = getrlimit(RLIMIT_NOFILE) {
        return Err(Error::FewOpenFiles { limit, least: MIN_OPEN_FILES });
    }
    if system.has_own_session(nodes[0]) {
        // This fails for a node that was started by hand, which only leaves it less of the
        // processors.
        _ = nix::unistd::setsid();
    }
    if let Err(error) = core_leases::join(&system.directory) {
        tracing::warn!(%error, "cannot use /dev/shm, so long queries may delay short ones");
    }
    // These threads carry replication and commits. Queries and compaction have their own.
    Priority::Protocol.adopt();
    let household =
        Arc::new(Household { system: system.clone(), is_shared, state: Mutex::default() });
    if is_shared { household.run_shared(nodes) } else { household.run_alone(nodes[0]) }
}

struct Household {
    /// As it was when the process started.
    system: System,
    is_shared: bool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    residents: BTreeMap<LifeId, Resident>,
    /// A worker has left to be restarted, and so must find a new process.
    is_outdated: bool,
}

struct Resident {
    exit: Exit,
    _name: NameLock,
}

type Endings = mpsc::UnboundedSender<(LifeId, Ending)>;

impl Household {
    fn run_alone(self: Arc<Self>, node: NodeId) -> Result<()> {
        let household = self.clone();
        let exit = self.admit(node, move |life, ending| household.see_off(life, ending))?;
        let runtime = runtimes::of_node(&self.system, &exit.life, false).doing("start threads")?;
        runtime.block_on(async {
            let commons = Commons::start(&self.system, node, false)?;
            node::live(&self.system, exit, &commons).await
        })
    }

    fn run_shared(self: Arc<Self>, nodes: &[NodeId]) -> Result<()> {
        let runtime = ThreadKind::Protocol.runtime(0, Some(1), || ()).doing("start threads")?;
        runtime.block_on(async {
            let mut asked =
                signal(SignalKind::from_raw(LOOK as i32)).doing("listen for signals")?;
            let _name = self.system.claim(&shared_process_name(getpid()))?;
            let commons = Arc::new(Commons::start(&self.system, nodes[0], true)?);
            let (endings, mut ended) = mpsc::unbounded_channel();
            logging::divide();
            for &node in nodes {
                self.take_in(Ok(self.system.clone()), node, &commons, &endings);
            }
            loop {
                self.attend_to_requests(&commons, &endings);
                if self.state.lock().residents.is_empty() {
                    return Err(Error::NothingToRun);
                }
                tokio::select! {
                    _ = asked.recv() => {}
                    Some((life, ending)) = ended.recv() => self.see_off(life, ending),
                }
            }
        })
    }

    fn attend_to_requests(&self, commons: &Arc<Commons>, endings: &Endings) {
        let exits = Vec::from_iter(self.state.lock().residents.values().map(|it| it.exit.clone()));
        for exit in exits.iter().filter(|it| self.system.stop_mark(it.life.node()).exists()) {
            exit.end(Ending::Stopped);
        }
        for (node, process) in self.system.offers().into_iter().filter(|it| it.1 == getpid()) {
            // It may have been seated here since the process started.
            let latest = System::open(&self.system.directory);
            let has_room = latest.as_ref().is_ok_and(|latest| self.has_room_for(node, latest));
            // The offer may have been withdrawn meanwhile. And a worker that ends at once may be
            // offered again at once, so this goes before it starts.
            if fs::remove_file(self.system.offer_of(node, process)).is_err() {
                continue;
            }
            match latest {
                Ok(_) if !has_room => self.report(node, REFUSED_STATUS),
                latest => self.take_in(latest, node, commons, endings),
            }
        }
    }

    fn has_room_for(&self, node: NodeId, latest: &System) -> bool {
        let (state, settings) = (self.state.lock(), &latest.topology.settings);
        let others = Vec::from_iter(state.residents.values().map(|it| it.exit.life.node()));
        !state.is_outdated
            && !program::is_replaced()
            && *settings == self.system.topology.settings
            && others.len() < settings.workers_per_process()
            && !others.contains(&node)
            && node::require_no_peer(latest, node, &others).is_ok()
    }

    /// Starts the worker on a thread of its own, or reports why it cannot.
    fn take_in(
        &self,
        system: Result<System>,
        node: NodeId,
        commons: &Arc<Commons>,
        endings: &Endings,
    ) {
        let (commons, endings) = (commons.clone(), endings.clone());
        let admitted = system.and_then(|system| {
            let log = system.open_log(&node.to_string())?;
            Ok((
                self.admit(node, move |life, ending| _ = endings.send((life, ending)))?,
                log,
                system,
            ))
        });
        let (exit, log, system) = match admitted {
            Ok(admitted) => admitted,
            Err(error) => {
                self.system.log_last_words(node, &error.to_string());
                return self.report(node, 1);
            }
        };
        logging::open(exit.life.id(), log);
        understudy_budget::share_among(self.state.lock().residents.len());
        let own_exit = exit.clone();
        let started = ThreadKind::Worker.spawn(move || {
            own_exit.life.id().adopt();
            if catch_unwind(AssertUnwindSafe(|| live_apart(&system, &own_exit, &commons))).is_err()
            {
                own_exit.life.halt(true);
            }
            allocator::trim_above(0);
        });
        if let Err(error) = started.doing("start threads") {
            exit.end(Ending::Failed(error.to_string()));
        }
    }

    /// Takes the node's name, and begins its life.
    fn admit(
        &self,
        node: NodeId,
        on_end: impl Fn(LifeId, Ending) + Send + Sync + 'static,
    ) -> Result<Exit> {
        let mut state = self.state.lock();
        // A process's own lock does not stand in its way.
        if state.residents.values().any(|it| it.exit.life.node() == node) {
            return Err(Error::AlreadyRunning(node.to_string()));
        }
        let _name = self.system.claim(&node.to_string())?;
        // Only now, since `stop` makes the mark and then looks for the name.
        if self.system.stop_mark(node).exists() {
            return Err(Error::Stopped(node));
        }
        let exit = Exit::new(node, !self.is_shared, on_end);
        state.residents.insert(exit.life.id(), Resident { exit: exit.clone(), _name });
        Ok(exit)
    }

    /// For a life that has ended.
    fn see_off(&self, life: LifeId, ending: Ending) {
        let mut state = self.state.lock();
        let Some(node) = state.residents.get(&life).map(|it| it.exit.life.node()) else { return };
        logging::close(life);
        let status = match &ending {
            Ending::Restarting => self.restart_in_place(node),
            Ending::Stopped => 0,
            Ending::Halted(status) => *status,
            Ending::Failed(words) if self.is_shared => {
                self.system.log_last_words(node, words);
                1
            }
            Ending::Failed(words) => {
                eprintln!("error: {words}");
                1
            }
        };
        if self.is_shared {
            self.write_report(node, status);
        }
        state.residents.remove(&life);
        if matches!(ending, Ending::Restarting) && status == 0 {
            state.is_outdated = true;
            self.restart_elsewhere(node);
        }
        if state.residents.is_empty() {
            std::process::exit(status);
        }
        self.wake_supervisor();
    }

    /// Becomes a new process of the installed program, which needs no supervisor. If the node has
    /// or is to have neighbours that cannot be, and it gives a status of success.
    fn restart_in_place(&self, node: NodeId) -> i32 {
        let latest = System::open(&self.system.directory).unwrap_or_else(|_| self.system.clone());
        if self.is_shared || latest.shares_process(node) {
            return 0;
        }
        let command = latest.node_command(&[node]);
        let failed: Result<()> =
            command.and_then(|mut it| Err(it.exec()).doing("run the program again"));
        tracing::error!(?failed, "cannot restart");
        1
    }

    /// `start` finds it a process, with or without a supervisor.
    fn restart_elsewhere(&self, node: NodeId) {
        let name = node.to_string();
        let command = self.system.command("start", &name);
        match command.and_then(|mut it| it.arg(&name).spawn().doing("launch `start`")) {
            Ok(mut start) => drop(std::thread::Builder::new().spawn(move || start.wait())),
            Err(error) => self.system.log_last_words(node, &error.to_string()),
        }
    }

    fn report(&self, node: NodeId, status: i32) {
        self.write_report(node, status);
        self.wake_supervisor();
    }

    /// If the supervisor cannot be told that one worker has ended, the end of all will tell it.
    fn write_report(&self, node: NodeId, status: i32) {
        if let Err(error) = fs::write(self.system.end_report(node), format!("{status}\n")) {
            tracing::error!(%error, "the process ends, since it cannot report the end of {node}");
            std::process::exit(1);
        }
    }

    fn wake_supervisor(&self) {
        self.system.pid_of(SUPERVISOR).inspect(|&supervisor| _ = kill(supervisor, SIGUSR1));
    }
}

/// Returns once the worker's life has ended, and its tasks and its calls to the disk have too.
fn live_apart(system: &System, exit: &Exit, commons: &Commons) {
    let fail = |error: Error| exit.end(Ending::Failed(error.to_string()));
    match runtimes::of_node(system, &exit.life, true).doing("start threads") {
        Ok(runtime) => {
            let living = exit.life.run(Box::pin(node::live(system, exit.clone(), commons)));
            runtime.block_on(living).and_then(Result::err).into_iter().for_each(fail);
        }
        Err(error) => fail(error),
    }
}
