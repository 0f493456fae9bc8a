//! Launches the nodes that are seated on a machine, and launches again those that die.
//!
//! Nodes do not depend on it: they carry on if it is killed. `start` goes through it when it is
//! alive so that all nodes stay in one session, because Linux compares thread priorities only
//! within a session, and one worker's long queries must give way to another's commits.

use std::collections::BTreeMap;
use std::process::Child;
use std::time::{Duration, Instant};

use nix::sys::signal::{SIGKILL, kill};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::task::JoinSet;
use understudy_placement::NodeId;

use crate::attendance::Attendant;
use crate::enrolment::signpost;
use crate::error::{Context, Error, Result};
use crate::reconfiguration::Unedited;
use crate::system::{SUPERVISOR, System};
use crate::waiting::within;
use crate::{crashes, joining};

const FIRST_DELAY: Duration = Duration::from_millis(250);
const LONGEST_DELAY: Duration = Duration::from_secs(10);
const ROUND: Duration = Duration::from_millis(200);
/// Deaths and requests come as signals, so this is only a backstop.
const IDLE_ROUND: Duration = Duration::from_secs(5);
const NODES_LIMIT: Duration = Duration::from_secs(60);

/// What a node's process takes from the seats as it starts, and cannot change.
#[derive(PartialEq)]
struct Seat {
    generation: u64,
    address: String,
    client_addresses: Option<(String, String)>,
}

struct Supervised {
    node: NodeId,
    seat: Seat,
    child: Option<Child>,
    launched: Instant,
    /// Doubles while the node keeps dying young, so that a broken one does not spin.
    delay: Duration,
    due: Option<Instant>,
}

/// The file that asks the supervisor to launch `node`.
pub fn start_request(system: &System, node: NodeId) -> std::path::PathBuf {
    system.run_file(&format!("{node}.start"))
}

/// The file that exists once `node` has ended in failure, or could not be launched. A node may die
/// too soon for anybody but its parent to see that it ran.
pub fn failure_mark(system: &System, node: NodeId) -> std::path::PathBuf {
    system.run_file(&format!("{node}.failed"))
}

/// Runs in a session of its own, so that it and its nodes outlive the terminal that started them.
pub async fn run_detached(system: &System, restart: bool) -> Result<()> {
    nix::unistd::setsid().doing("leave the terminal's session")?;
    run(system, restart).await
}

/// Runs until told to stop, and then stops the nodes; or, if they are not restarted, until all have
/// died; or until a resize has removed the machine.
pub async fn run(system: &System, restart: bool) -> Result<()> {
    let listen = |kind| signal(kind).doing("listen for signals");
    let (mut interrupt, mut terminate) =
        (listen(SignalKind::interrupt())?, listen(SignalKind::terminate())?);
    let (mut asked, mut child_died) =
        (listen(SignalKind::user_defined1())?, listen(SignalKind::child())?);
    let _claim = system.claim(SUPERVISOR)?;
    let (publisher, mut latest) = watch::channel(system.clone());
    let mut attending = JoinSet::new();
    let (hearer, mut unsaved) = watch::channel(system.clone());
    attending.spawn(attend(publisher.clone(), hearer.clone()));
    let (mut system, mut children) = (system.clone(), Vec::new());
    follow_seats(&system, &system, &mut children).await;
    let mut memory_kills = crashes::MemoryKills::take_over(&system);
    loop {
        let was_memory_short = memory_kills.is_recent();
        children.iter_mut().for_each(|child| child.tend(&system, restart, was_memory_short));
        if !restart && have_all_died(&system, &children).await? {
            return Ok(());
        }
        let is_any_due = children.iter().any(|supervised| supervised.due.is_some());
        tokio::select! {
            _ = interrupt.recv() => break,
            _ = terminate.recv() => break,
            Some(ended) = attending.join_next() => {
                ended.map_err(std::io::Error::other).doing("follow the council")??;
                tracing::info!("this machine has left the system");
                break;
            }
            _ = asked.recv() => {}
            _ = child_died.recv() => {}
            () = until_either_changes(&mut latest, &mut unsaved) => {
                system = latest.borrow_and_update().clone();
                let heard = unsaved.borrow_and_update().clone();
                follow_seats(&system, &heard, &mut children).await;
            }
            () = tokio::time::sleep(if is_any_due { ROUND } else { IDLE_ROUND }) => {}
        }
    }
    for child in children.iter_mut().filter_map(|supervised| supervised.child.as_mut()) {
        drop(child.kill());
    }
    for child in children.iter_mut().filter_map(|supervised| supervised.child.as_mut()) {
        drop(child.wait());
    }
    stop_nodes(&system).await
}

async fn until_either_changes<T>(one: &mut watch::Receiver<T>, other: &mut watch::Receiver<T>) {
    tokio::select! {
        _ = one.changed() => {}
        _ = other.changed() => {}
    }
}

/// A machine that is alone has nothing to hear from the council until another joins. Its own
/// members then save the roster.
async fn attend(latest: watch::Sender<System>, heard: watch::Sender<System>) -> Result<()> {
    while latest.borrow().topology.machines.len() == 1 {
        tokio::time::sleep(IDLE_ROUND).await;
        let saved = latest.borrow().with_saved_seats();
        if saved.seats.roster.is_some() {
            latest.send_replace(saved);
        }
    }
    let mut beside = JoinSet::new();
    let unedited = Unedited::of(&latest.borrow(), None);
    beside.spawn(signpost::keep(latest.subscribe(), unedited.clone()));
    Attendant::new(latest, heard, unedited)?.run().await;
    Ok(())
}

/// A machine with no nodes may yet be given some. A node that has been moved ends by itself, and
/// may hear of the move before its supervisor does.
async fn have_all_died(system: &System, children: &[Supervised]) -> Result<bool> {
    if children.is_empty() || children.iter().any(|it| it.child.is_some()) {
        return Ok(false);
    }
    let latest = joining::with_latest_seats(system, &system.operator()?).await;
    let seated = seated_here(&latest);
    Ok(children.iter().all(|it| seated.get(&it.node) == Some(&it.seat)))
}

fn seated_here(system: &System) -> BTreeMap<NodeId, Seat> {
    let locations = system.local_seats().into_iter();
    BTreeMap::from_iter(locations.map(|it| {
        let (address, client_addresses) = (it.address(), it.client_addresses());
        (it.node, Seat { generation: system.seats.generation(it.node), address, client_addresses })
    }))
}

/// Ends the nodes that have lost their seats here, and takes on those that have gained one. A node
/// starts from the saved seats of `system`, but later ones that were only `heard` are enough to end
/// it. Nobody else can tell it, and its directory cannot be deleted while it runs.
async fn follow_seats(system: &System, heard: &System, children: &mut Vec<Supervised>) {
    let mut seated = seated_here(system);
    if heard.seats.supersedes(&system.seats) {
        let kept = seated_here(heard);
        seated
            .retain(|node, seat| kept.get(node).is_some_and(|it| it.generation == seat.generation));
    }
    let has_left = |it: &mut Supervised| seated.get(&it.node) != Some(&it.seat);
    for Supervised { node, child, .. } in Vec::from_iter(children.extract_if(.., has_left)) {
        tracing::info!("{node} has lost its seat here");
        if let Some(mut child) = child {
            drop(child.kill());
            // A process whose disk hangs may take long to die.
            std::thread::spawn(move || child.wait());
        }
        let is_gone = || system.pid_of(node).inspect(|&pid| _ = kill(pid, SIGKILL)).is_none();
        within(IDLE_ROUND, is_gone).await;
        _ = std::fs::remove_file(failure_mark(system, node));
    }
    for (node, seat) in seated {
        if children.iter().all(|it| it.node != node) {
            let launched = Instant::now();
            let (child, delay, due) = (None, FIRST_DELAY, Some(launched));
            children.push(Supervised { node, seat, child, launched, delay, due });
        }
    }
}

/// Kills this machine's nodes, and waits until they are gone.
pub async fn stop_nodes(system: &System) -> Result<()> {
    let all_gone = || {
        let running = system.running_nodes();
        running.iter().for_each(|&pid| _ = kill(pid, SIGKILL));
        running.is_empty()
    };
    if within(NODES_LIMIT, all_gone).await {
        understudy_host::real::core_leases::remove(&system.directory);
        Ok(())
    } else {
        Err(Error::TimedOut("the nodes to stop".into()))
    }
}

impl Supervised {
    fn tend(&mut self, system: &System, restart: bool, was_memory_short: bool) {
        if let Some(child) = &mut self.child {
            let Ok(Some(exit)) = child.try_wait() else { return };
            tracing::warn!("{} ended with {exit}", self.node);
            self.child = None;
            crashes::note_exit(system, self.node, exit, was_memory_short);
            // Only a node that was drained ends with success.
            if !exit.success() {
                _ = std::fs::write(failure_mark(system, self.node), "");
            }
            self.failed(restart && !exit.success());
        }
        let request = start_request(system, self.node);
        let asked = request.exists() && {
            // Once its request is gone, `start` takes a mark for the failure of the new process.
            _ = std::fs::remove_file(failure_mark(system, self.node));
            std::fs::remove_file(request).is_ok()
        };
        if (asked || self.due.is_some_and(|due| due <= Instant::now()))
            && system.pid_of(self.node).is_none()
        {
            self.launched = Instant::now();
            match system
                .node_command(self.node)
                .and_then(|mut command| command.spawn().doing("launch it"))
            {
                Ok(child) => (self.child, self.due) = (Some(child), None),
                Err(error) => {
                    tracing::error!("{}: {error}", self.node);
                    _ = std::fs::write(failure_mark(system, self.node), "");
                    self.failed(restart);
                }
            }
        }
    }

    fn failed(&mut self, restart: bool) {
        if self.launched.elapsed() > LONGEST_DELAY / 2 {
            self.delay = FIRST_DELAY;
        }
        self.due = restart.then(|| Instant::now() + self.delay);
        self.delay = (self.delay * 2).min(LONGEST_DELAY);
    }
}
