//! What an operator may ask of any node: to stop, to start again, or to take note of a new
//! machine. The node also follows the seats, and ends if it has lost its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use understudy_council::{Client, Fleet, MemberAddress, Seating, Seats};
use understudy_gateway::Drain;
use understudy_host::real::{AddressBook, Life, LifeId};
use understudy_placement::{GatewayId, NodeId, Site};

use crate::error::Result;
use crate::layout_answers::LayoutAnswers;
use crate::reconfiguration::Unedited;
use crate::system::{LaterEdits, System};
use crate::topology::{Machine, NodeLocation};

/// How long a node that has agreed to leave waits for a sign that the operator heard it agree.
const FAREWELL_LIMIT: Duration = Duration::from_secs(10);
const SAVED_SEATS_PERIOD: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Departure {
    /// Ends with success, which tells the supervisor not to launch it again.
    Stop,
    /// Starts again in a new process of the installed program, if that will do. It needs no
    /// supervisor.
    Restart,
    /// The same, unless it loses its seat first.
    Move,
}

/// Why a node's life has ended.
pub enum Ending {
    /// It was meant to, and is not to be launched again.
    Stopped,
    Restarting,
    /// By itself, with this exit status.
    Halted(i32),
    /// With this error.
    Failed(String),
}

/// A node's life, and the way to end it. Clones share everything.
#[derive(Clone)]
pub struct Exit {
    pub life: Life,
    /// The life then lasts until the process does. Its tasks would otherwise be torn down during
    /// `exec`, when no thread can be started.
    is_alone: bool,
    on_end: Arc<dyn Fn(LifeId, Ending) + Send + Sync>,
}

impl Exit {
    /// `on_end` is called on any thread. If the node `is_alone`, it must end the process.
    /// Otherwise it is called once.
    pub fn new(
        node: NodeId,
        is_alone: bool,
        on_end: impl Fn(LifeId, Ending) + Send + Sync + 'static,
    ) -> Exit {
        let on_end = Arc::new(on_end);
        let on_halt = on_end.clone();
        let life = Life::new(node, move |life, status| on_halt(life, Ending::Halted(status)));
        Exit { life, is_alone, on_end }
    }

    pub fn end(&self, ending: Ending) {
        if self.is_alone || self.life.end() {
            (self.on_end)(self.life.id(), ending);
        }
    }
}

/// A process's addresses of the nodes. Each of its own nodes follows the seats, and some hear of a
/// move later than others.
#[derive(Clone)]
pub struct Addresses {
    pub book: AddressBook,
    /// Those that the book is by.
    seats: Arc<Mutex<Arc<Seats>>>,
}

impl Addresses {
    pub fn of(system: &System) -> Result<Addresses> {
        Ok(Addresses { book: system.address_book()?, seats: Arc::new(system.seats.clone().into()) })
    }

    fn take_from(&self, system: &System) -> Result<()> {
        let (peers, mut seats) = (system.peers()?, self.seats.lock());
        if !seats.supersedes(&system.seats) {
            self.book.replace(peers);
            *seats = system.seats.clone();
        }
        Ok(())
    }
}

pub struct Lifecycle {
    /// As it was when this node started.
    pub system: System,
    pub unedited: Unedited,
    pub layout_answers: LayoutAnswers,
    node: NodeId,
    exit: Exit,
    /// With the latest machines and seats, from which the next four follow.
    latest: Mutex<System>,
    addresses: Addresses,
    pub seating: Seating,
    pub worker_sites: watch::Sender<Vec<Site>>,
    pub gateways: watch::Sender<Vec<GatewayId>>,
    /// Only a gateway has any.
    pub clients: Drain,
    departing: AtomicBool,
    farewell: Notify,
}

impl Lifecycle {
    pub fn new(system: &System, exit: Exit, addresses: Addresses) -> Result<Arc<Lifecycle>> {
        let (node, departing) = (exit.life.node(), AtomicBool::new(false));
        // The node may have been seated here since its process started.
        if system.seats.supersedes(&addresses.seats.lock().clone()) {
            addresses.take_from(system)?;
        }
        Ok(Arc::new(Lifecycle {
            system: system.clone(),
            unedited: Unedited::of(system, Some(node)),
            layout_answers: LayoutAnswers::default(),
            node,
            exit,
            latest: Mutex::new(system.clone()),
            addresses,
            seating: Seating {
                seats: watch::Sender::new(system.seats.clone()),
                fleet: watch::Sender::new(fleet_for(node, system)),
                members: watch::Sender::new(members_of(system)),
            },
            worker_sites: watch::Sender::new(system.worker_sites()),
            gateways: watch::Sender::new(gateways_of(system)),
            clients: Drain::default(),
            departing,
            farewell: Notify::new(),
        }))
    }

    /// The operator asks only after hearing the node agree, so this is the sign that lets it go.
    pub fn is_departing(&self) -> bool {
        let departing = self.departing.load(Relaxed);
        if departing {
            self.farewell.notify_one();
        }
        departing
    }

    pub fn depart_soon(self: Arc<Self>, departure: Departure) {
        tracing::info!(?departure, "leaving, as an operator asked");
        self.departing.store(true, Relaxed);
        tokio::spawn(async move {
            _ = tokio::time::timeout(FAREWELL_LIMIT, self.farewell.notified()).await;
            self.clients.run().await;
            let stops = departure == Departure::Stop;
            self.exit.end(if stops { Ending::Stopped } else { Ending::Restarting });
        });
    }

    pub fn latest(&self) -> System {
        self.latest.lock().clone()
    }

    pub fn edits_since(&self, revision: u64) -> LaterEdits {
        self.latest.lock().edits_since(revision)
    }

    pub fn adopt(&self, machines: Vec<Machine>) -> Result<()> {
        let mut latest = self.latest.lock();
        let mut system = latest.with_machines(machines)?;
        // Settings that were saved since this node started must not be undone.
        system.topology.settings = System::open(&system.directory)?.topology.settings;
        system.save()?;
        self.publish(&system)?;
        *latest = system;
        tracing::info!("took the machines' addresses from a new topology");
        Ok(())
    }

    /// For a worker or a gateway. A member of the council keeps the seats up to date itself.
    pub fn take_seats_from(&self, council: &Client) {
        let (mut heard, known) = (council.watch_seats(), self.seating.seats.clone());
        heard.mark_changed();
        tokio::spawn(async move {
            while heard.changed().await.is_ok() {
                heard.borrow_and_update().clone().publish(&known);
            }
        });
    }

    /// The council cannot tell a node that all its members have moved. The supervisor then finds
    /// the seats by asking other nodes, and saves them.
    pub async fn take_saved_seats(self: Arc<Self>) {
        let mut last_saved = None;
        loop {
            tokio::time::sleep(SAVED_SEATS_PERIOD).await;
            let lifecycle = self.clone();
            let take = move || {
                let saved_at = lifecycle.system.seats_saved_at();
                if saved_at != last_saved {
                    lifecycle.system.with_saved_seats().seats.publish(&lifecycle.seating.seats);
                }
                saved_at
            };
            if self.latest.try_lock().is_some_and(|it| it.topology.machines.len() > 1) {
                last_saved = tokio::task::spawn_blocking(take).await.unwrap_or_default();
            }
        }
    }

    /// `later_edits` asks the other machines how their files differ from the seats' notice.
    pub async fn follow_seats<Asking: Future<Output = LaterEdits>>(
        self: Arc<Self>,
        later_edits: impl Fn(System, Arc<Seats>) -> Asking,
    ) {
        let mut changes = self.seating.seats.subscribe();
        let mut version = self.system.seats.version;
        while let Ok(seats) =
            changes.wait_for(|it| it.version != version).await.map(|it| it.clone())
        {
            if seats.generation(self.node) != self.system.seats.generation(self.node) {
                tracing::info!("leaving, since the council has seated this node elsewhere");
                return self.exit.end(Ending::Stopped);
            }
            version = seats.version;
            let lifecycle = self.clone();
            let Ok(latest) = tokio::task::spawn_blocking(move || lifecycle.latest()).await else {
                return;
            };
            let edits = later_edits(latest, seats.clone()).await;
            let lifecycle = self.clone();
            let take = move || {
                let mut latest = lifecycle.latest.lock();
                *latest = latest.with_seats_and_edits(seats, &edits);
                if latest.local_seat(lifecycle.node).is_err() {
                    tracing::info!("leaving, since a resize has removed this node");
                    lifecycle.exit.end(Ending::Stopped);
                    return Ok(());
                }
                // Until the supervisor has saved the seats, nodes start with a member's.
                if matches!(lifecycle.node, NodeId::Council(_))
                    && let Err(error) = latest.save_replacements()
                {
                    tracing::warn!(%error, "cannot save the machines' new addresses");
                }
                lifecycle.publish(&latest)
            };
            if let Ok(Err(error)) = tokio::task::spawn_blocking(take).await {
                let words = format!("cannot take the nodes' new addresses: {error}");
                return self.exit.end(Ending::Failed(words));
            }
        }
    }

    fn publish(&self, system: &System) -> Result<()> {
        self.addresses.take_from(system)?;
        self.worker_sites.send_replace(system.worker_sites());
        self.gateways.send_replace(gateways_of(system));
        self.seating.members.send_replace(members_of(system));
        self.seating.fleet.send_replace(fleet_for(self.node, system));
        Ok(())
    }
}

fn gateways_of(system: &System) -> Vec<GatewayId> {
    let nodes = system.locations().into_iter().map(|location| location.node);
    nodes.filter_map(|node| if let NodeId::Gateway(id) = node { Some(id) } else { None }).collect()
}

fn members_of(system: &System) -> Vec<MemberAddress> {
    let members = system.locations().into_iter().filter(|it| matches!(it.node, NodeId::Council(_)));
    let address = |it: NodeLocation| MemberAddress {
        generation: system.seats.generation(it.node),
        hash: xxhash_rust::xxh3::xxh3_64(it.address().as_bytes()),
    };
    members.map(address).collect()
}

/// Only a member has a use for it.
fn fleet_for(node: NodeId, system: &System) -> Arc<Fleet> {
    Arc::new(if matches!(node, NodeId::Council(_)) { system.fleet() } else { Fleet::default() })
}

#[cfg(test)]
mod tests {
    use understudy_placement::WorkerId;

    use super::*;

    /// Tasks that were torn down during `exec` would try to start threads, and panic.
    #[test]
    fn only_a_life_that_has_neighbours_ends_before_its_process() {
        for is_alone in [true, false] {
            let (ended, endings) = std::sync::mpsc::channel();
            let exit = Exit::new(WorkerId(0).into(), is_alone, move |_, it| _ = ended.send(it));
            exit.end(Ending::Restarting);
            assert!(matches!(endings.try_recv(), Ok(Ending::Restarting)));
            assert_eq!(exit.life.has_ended(), !is_alone);
        }
    }
}
