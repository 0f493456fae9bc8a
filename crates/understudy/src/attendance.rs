//! A supervisor's dealings with the council: it follows the seats, offers the machine's room,
//! copies the files of workers that are to come, and deletes the directories that are given up.

use std::collections::{BTreeMap, BTreeSet};
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use futures::future::join_all;
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, timeout};
use understudy_council::{Attendance, Client, Instructions, Room, Seats, Standing};
use understudy_host::Host;
use understudy_host::real::{self, AddressBook};
use understudy_placement::NodeId;

use crate::admin::{self, Reply, Request};
use crate::error::{Context, Result};
use crate::joining;
use crate::seeding::{self, Seeding};
use crate::settings::Settings;
use crate::system::System;

/// After this long without an answer, the members may be at addresses that this machine lacks.
const ANSWER_LIMIT: Duration = Duration::from_secs(4);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
const TOPOLOGY_PERIOD: Duration = Duration::from_secs(10);
/// Well within the time after which the council takes a supervisor to be gone.
const MEASURING_LIMIT: Duration = Duration::from_millis(750);
/// A machine that is given more nodes than this at once gets them in several rounds.
const PORTS_OFFERED: usize = 16;
const PORTS_TRIED: usize = 1024;

pub struct Attendant {
    system: watch::Sender<System>,
    host: Host,
    addresses: AddressBook,
    council: Client,
    /// The nodes whose directories were to be deleted, and could not or must not be.
    kept: BTreeSet<NodeId>,
    /// The workers that have given up directories here, but were not serving when last asked.
    needed: BTreeSet<NodeId>,
    /// Those of the council's members, as last heard while this machine had no node.
    heard_settings: Option<Settings>,
    seeding: Seeding,
}

impl Attendant {
    /// It publishes each change of the seats in `latest`, once that has been saved.
    pub fn new(latest: watch::Sender<System>) -> Result<Attendant> {
        let system = latest.borrow().clone();
        let addresses = AddressBook::from(system.peers()?);
        let host = real::operator(&system.directory, addresses.clone())?;
        let council = Client::new(&host, system.council_config()?);
        let (kept, needed, heard_settings, seeding) = Default::default();
        Ok(Attendant {
            system: latest,
            host,
            addresses,
            council,
            kept,
            needed,
            heard_settings,
            seeding,
        })
    }

    /// Returns once a resize has removed this machine, and nothing here may be needed.
    pub async fn run(mut self) {
        let (mut known, mut room, mut topology_due) = (None, None, Instant::now());
        loop {
            if topology_due <= Instant::now() && self.follow_topology().await {
                topology_due = Instant::now() + TOPOLOGY_PERIOD;
            }
            let host = self.system.borrow().machine.host.clone();
            let attending = self.council.attend(Attendance { host, known, room: room.take() });
            let Ok(Ok(Instructions { seats, wants_room, seed, command })) =
                timeout(ANSWER_LIMIT, attending).await
            else {
                let heard = joining::with_latest_seats(&self.system(), &self.host).await;
                self.adopt(heard.seats).await;
                sleep(RETRY_PAUSE).await;
                continue;
            };
            if let Some(seats) = seats {
                let version = seats.version;
                known = self.adopt(Arc::new(seats)).await.then_some(version);
                block_in_place(|| seeding::discard_unless_resizing(&self.system()));
            }
            if known != Some(self.system.borrow().seats.version) {
                sleep(RETRY_PAUSE).await;
                continue;
            }
            // No room is offered meanwhile, so no node is seated in a directory as it is deleted.
            if known != Some(0) {
                let unneeded = self.unneeded_directories().await;
                block_in_place(|| self.delete_directories(unneeded));
            }
            let system = self.system();
            if !system.is_enrolled() && system.local_nodes().is_empty() && self.is_tidy(&system) {
                return;
            }
            // A former directory that is about to be deleted is not in a copier's way for long.
            let seed = seed.into_iter().filter(|&it| !self.needed.contains(&it.into())).collect();
            self.seeding.begin(command);
            self.seeding.follow(seed, &system, &self.host, &self.council);
            if wants_room {
                room = self.measure().await.ok();
            }
        }
    }

    fn is_tidy(&self, system: &System) -> bool {
        let mut nodes = system.node_directories().into_iter();
        nodes.all(|it| self.kept.contains(&it) || !system.has_given_up(it, system.place() as u32))
    }

    fn system(&self) -> System {
        self.system.borrow().clone()
    }

    /// Gives false if the seats are new and cannot be saved. Nodes start from the file.
    async fn adopt(&mut self, seats: Arc<Seats>) -> bool {
        let system = self.system();
        let is_of_other_system = system.seats.version > 0 && system.seats.system != seats.system;
        if !seats.supersedes(&system.seats) && !is_of_other_system {
            return true;
        }
        self.follow_topology().await;
        let system = self.system().with_seats(seats);
        let saved = system.peers().and_then(|peers| {
            self.addresses.replace(peers);
            block_in_place(|| system.save_seats())
        });
        match &saved {
            Ok(()) => _ = self.system.send_replace(system),
            Err(error) => tracing::warn!(%error, "cannot save the seats"),
        }
        saved.is_ok()
    }

    /// `replace` and `restart` tell only nodes, which save the news for their machine. So one that
    /// has none must ask. Gives whether there was an answer.
    async fn follow_topology(&mut self) -> bool {
        let system = self.system();
        let mut heard = None;
        if system.local_nodes().is_empty() {
            heard = joining::topology_of_council(&system, &self.host).await;
            if heard.is_none() {
                return false;
            }
        }
        let follow = || -> Result<System> {
            let saved = System::open(&system.directory)?.topology;
            let (own, told) = (&system.topology.machines, heard.as_ref().map(|it| &it.0));
            let told = told.unwrap_or(&saved.machines);
            // Other shares are those of a roster, which comes with the seats.
            let is_news = system.seats.roster.is_none() && system.has_shares_of(told);
            let machines = if is_news { told } else { own };
            let mut latest = system.with_machines(machines.clone())?;
            latest.topology.settings = match (&self.heard_settings, &heard) {
                (Some(before), Some((_, now))) if before != now => {
                    saved.settings.with(&before.changes_to(now))?
                }
                _ => saved.settings.clone(),
            };
            if is_news && *machines != saved.machines || latest.topology.settings != saved.settings
            {
                latest.save()?;
            }
            if *machines != system.topology.machines {
                self.addresses.replace(latest.peers()?);
            }
            Ok(latest)
        };
        match block_in_place(follow) {
            Ok(latest) => {
                self.heard_settings = heard.map(|(_, settings)| settings);
                self.system.send_replace(latest);
            }
            Err(error) => tracing::warn!(%error, "cannot follow the topology"),
        }
        true
    }

    /// A worker may have lost its new disk, and a peer, since it gave up a directory here. That is
    /// then the last copy of some rows. A member's is not, as a majority has just answered.
    async fn unneeded_directories(&mut self) -> Vec<NodeId> {
        let system = self.system();
        let mut nodes = system.node_directories();
        nodes.retain(|&node| system.has_given_up(node, system.place() as u32));
        self.kept.retain(|node| nodes.contains(node));
        nodes.retain(|node| !self.kept.contains(node) && system.pid_of(*node).is_none());
        let is_needed = async |node| {
            matches!(node, NodeId::Worker(_))
                && !matches!(
                    admin::ask(&self.host, node, Request::Status, MEASURING_LIMIT).await,
                    Some(Reply::Worker(status)) if status.fallback.serving
                )
        };
        let mut answers = join_all(nodes.clone().into_iter().map(is_needed)).await.into_iter();
        let needed = BTreeSet::from_iter(nodes.extract_if(.., |_| answers.next() == Some(true)));
        for node in needed.difference(&self.needed) {
            tracing::warn!("the former directory of {node} stays until that worker serves");
        }
        self.needed = needed;
        nodes
    }

    fn delete_directories(&mut self, nodes: Vec<NodeId>) {
        let system = self.system();
        for node in nodes {
            let path = system.directory.join(node.to_string());
            let owner = system.owner_of(node);
            let deleted = match owner.is_none() || owner == system.seats.system {
                true => delete(&path),
                false => Err(io::Error::other("it belongs to another system")),
            };
            match deleted {
                Ok(()) => {
                    tracing::info!("deleted the directory of {node}, which is whole elsewhere")
                }
                Err(error) => tracing::warn!(%error, "the former directory of {node} stays"),
            }
            self.seeding.forget(node);
            self.kept.extend(path.exists().then_some(node));
        }
    }

    async fn measure(&self) -> Result<Room> {
        let system = self.system();
        let (machine, settings) = (&system.machine, &system.topology.settings);
        let free_bytes = block_in_place(|| {
            // A machine that has lost its nodes with its disk must not be given others.
            system.save_seats()?;
            self.host.disk.free_bytes().doing("measure the disk")
        })?;
        let size = async |node| {
            let NodeId::Worker(worker) = node else { return None };
            match admin::ask(&self.host, node, Request::Status, MEASURING_LIMIT).await? {
                Reply::Worker(status) => Some((worker, status.stored_bytes + status.history_bytes)),
                _ => None,
            }
        };
        let sizes = join_all(system.local_nodes().into_iter().map(size)).await;
        let is_free = |port: &u16| TcpListener::bind(machine.node_address(*port)).is_ok();
        let ports = system.spare_ports().take(PORTS_TRIED).filter(is_free).take(PORTS_OFFERED);
        // Healing must give nothing to a machine that is being emptied.
        let stays = system.standing_of(system.place() as u32) == Standing::Joined;
        let free_bytes = if stays { free_bytes } else { 0 };
        Ok(Room {
            seeds: self.seeding.progress(),
            command: self.seeding.command,
            free_bytes: free_bytes.saturating_sub(2 * settings.disk_reserve_bytes()),
            max_workers: settings.max_workers(system.planned_workers()),
            ports: ports.collect(),
            directories: system.node_directories().into_iter().collect(),
            stored_bytes: BTreeMap::from_iter(sizes.into_iter().flatten()),
        })
    }
}

/// The directory itself may be a link or a mount point, which is left for the node's return.
fn delete(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        match entry.file_type()?.is_dir() {
            true => fs::remove_dir_all(entry.path())?,
            false => fs::remove_file(entry.path())?,
        }
    }
    _ = fs::remove_dir(directory);
    Ok(())
}
