//! Launches the nodes that are seated on a machine, and launches again those that die.
//!
//! Nodes do not depend on it: they carry on if it is killed. `start` goes through it when it is
//! alive so that all nodes stay in one session, because Linux compares thread priorities only
//! within a session, and one worker's long queries must give way to another's commits.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use nix::sys::signal::{SIGKILL, kill};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::task::JoinSet;
use understudy_placement::NodeId;

use crate::attendance::Attendant;
use crate::enrolment::signpost;
use crate::error::{Context, Error, Result};
use crate::launcher::{Launcher, Outcome};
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

/// What a node takes from the seats as it starts, and cannot change.
#[derive(PartialEq)]
struct Seat {
    generation: u64,
    address: String,
    client_addresses: Option<(String, String)>,
}

struct Supervised {
    node: NodeId,
    seat: Seat,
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
    let (mut system, mut children, mut launcher) =
        (system.clone(), Vec::new(), Launcher::default());
    follow_seats(&system, &system, &mut children, &mut launcher).await;
    let mut memory_kills = crashes::MemoryKills::take_over(&system);
    loop {
        let was_memory_short = memory_kills.is_recent();
        note_ends(&system, &mut children, &mut launcher, restart, was_memory_short);
        launch_due(&system, &mut children, &mut launcher, restart);
        if !restart && have_all_died(&system, &children, &launcher).await? {
            return Ok(());
        }
        let is_any_due = launcher.has_open_offers() || children.iter().any(|it| it.due.is_some());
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
                follow_seats(&system, &heard, &mut children, &mut launcher).await;
            }
            () = tokio::time::sleep(if is_any_due { ROUND } else { IDLE_ROUND }) => {}
        }
    }
    launcher.kill_all();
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
async fn have_all_died(
    system: &System,
    children: &[Supervised],
    launcher: &Launcher,
) -> Result<bool> {
    if children.is_empty() || children.iter().any(|it| launcher.has(it.node)) {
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
async fn follow_seats(
    system: &System,
    heard: &System,
    children: &mut Vec<Supervised>,
    launcher: &mut Launcher,
) {
    let mut seated = seated_here(system);
    if heard.seats.supersedes(&system.seats) {
        let kept = seated_here(heard);
        seated
            .retain(|node, seat| kept.get(node).is_some_and(|it| it.generation == seat.generation));
    }
    let has_left = |it: &mut Supervised| seated.get(&it.node) != Some(&it.seat);
    for Supervised { node, .. } in Vec::from_iter(children.extract_if(.., has_left)) {
        tracing::info!("{node} has lost its seat here");
        launcher.evict(system, node, IDLE_ROUND).await;
        _ = std::fs::remove_file(failure_mark(system, node));
    }
    for (node, seat) in seated {
        if children.iter().all(|it| it.node != node) {
            let launched = Instant::now();
            let (delay, due) = (FIRST_DELAY, Some(launched));
            children.push(Supervised { node, seat, launched, delay, due });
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
        system.forget_processes(None);
        understudy_host::real::core_leases::remove(&system.directory);
        Ok(())
    } else {
        Err(Error::TimedOut("the nodes to stop".into()))
    }
}

fn note_ends(
    system: &System,
    children: &mut [Supervised],
    launcher: &mut Launcher,
    restart: bool,
    was_memory_short: bool,
) {
    let (outcomes, mut exits) = (launcher.outcomes(system), Vec::new());
    for child in children {
        match outcomes.get(&child.node) {
            None => {}
            Some(Outcome::Refused) => child.due = Some(Instant::now()),
            Some(Outcome::Ended(_)) if system.stop_mark(child.node).exists() => {
                tracing::info!("{} has been stopped", child.node)
            }
            Some(&Outcome::Ended(exit)) => {
                tracing::warn!("{} ended with {exit}", child.node);
                exits.push((child.node, exit));
                // Only a node that was drained ends with success.
                if !exit.success() {
                    _ = std::fs::write(failure_mark(system, child.node), "");
                }
                child.failed(restart && !exit.success());
            }
        }
    }
    crashes::note_exits(system, &exits, was_memory_short);
}

/// All at once, so that workers which are to share a process start in one.
fn launch_due(
    system: &System,
    children: &mut [Supervised],
    launcher: &mut Launcher,
    restart: bool,
) {
    let (now, mut due) = (Instant::now(), Vec::new());
    for child in children.iter_mut().filter(|child| !launcher.has(child.node)) {
        let request = start_request(system, child.node);
        let asked = request.exists() && {
            // Once its request is gone, `start` takes a mark for the failure of the new process.
            _ = std::fs::remove_file(failure_mark(system, child.node));
            std::fs::remove_file(request).is_ok()
        };
        if system.stop_mark(child.node).exists() {
            child.due = None;
        } else if (asked || child.due.is_some_and(|due| due <= now))
            && system.pid_of(child.node).is_none()
        {
            (child.launched, child.due) = (now, None);
            due.push(child.node);
        }
    }
    if due.is_empty() {
        return;
    }
    for (nodes, error) in launcher.launch(system, &due) {
        for child in children.iter_mut().filter(|child| nodes.contains(&child.node)) {
            tracing::error!("{}: {error}", child.node);
            _ = std::fs::write(failure_mark(system, child.node), "");
            child.failed(restart);
        }
    }
}

impl Supervised {
    fn failed(&mut self, restart: bool) {
        if self.launched.elapsed() > LONGEST_DELAY / 2 {
            self.delay = FIRST_DELAY;
        }
        self.due = restart.then(|| Instant::now() + self.delay);
        self.delay = (self.delay * 2).min(LONGEST_DELAY);
    }
}
