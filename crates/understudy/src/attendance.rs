//! A supervisor's dealings with the council: it follows the seats, offers the machine's room, and
//! deletes the directories that their nodes have given up.

use std::collections::{BTreeMap, BTreeSet};
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use futures::future::join_all;
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};
use understudy_council::{Attendance, Client, Instructions, Room, Seats};
use understudy_host::Host;
use understudy_host::real::{self, AddressBook};
use understudy_placement::NodeId;

use crate::admin::{self, Reply, Request};
use crate::error::{Context, Result};
use crate::joining;
use crate::system::System;

/// After this long without an answer, the members may be at addresses that this machine lacks.
const ANSWER_LIMIT: Duration = Duration::from_secs(4);
const RETRY_PAUSE: Duration = Duration::from_millis(500);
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
}

impl Attendant {
    /// It publishes each change of the seats in `latest`, once that has been saved.
    pub fn new(latest: watch::Sender<System>) -> Result<Attendant> {
        let system = latest.borrow().clone();
        let addresses = AddressBook::from(system.peers()?);
        let host = real::operator(&system.directory, addresses.clone())?;
        let council = Client::new(&host, system.council_config()?);
        Ok(Attendant { system: latest, host, addresses, council, kept: BTreeSet::new() })
    }

    pub async fn run(mut self) {
        let (mut known, mut room) = (None, None);
        loop {
            let host = self.system.borrow().machine.host.clone();
            let attending = self.council.attend(Attendance { host, known, room: room.take() });
            let Ok(Ok(Instructions { seats, wants_room })) = timeout(ANSWER_LIMIT, attending).await
            else {
                let heard = joining::with_latest_seats(&self.system(), &self.host).await;
                self.adopt(heard.seats);
                sleep(RETRY_PAUSE).await;
                continue;
            };
            if let Some(seats) = seats {
                let version = seats.version;
                known = self.adopt(Arc::new(seats)).then_some(version);
            }
            if known != Some(self.system.borrow().seats.version) {
                sleep(RETRY_PAUSE).await;
                continue;
            }
            // No room is offered meanwhile, so no node is seated in a directory as it is deleted.
            if known != Some(0) {
                block_in_place(|| self.delete_given_up());
            }
            if wants_room {
                room = self.measure().await.ok();
            }
        }
    }

    fn system(&self) -> System {
        self.system.borrow().clone()
    }

    /// Gives false if the seats are new and cannot be saved. Nodes start from the file.
    fn adopt(&self, seats: Arc<Seats>) -> bool {
        let system = self.system();
        let is_of_other_system = system.seats.version > 0 && system.seats.system != seats.system;
        if !seats.supersedes(&system.seats) && !is_of_other_system {
            return true;
        }
        let system = system.with_seats(seats);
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

    fn delete_given_up(&mut self) {
        let system = self.system();
        for node in system.node_directories() {
            let is_given_up = system.seats.has_given_up(node, system.place() as u32);
            if !is_given_up {
                self.kept.remove(&node);
                continue;
            } else if self.kept.contains(&node) || system.pid_of(node).is_some() {
                continue;
            }
            let path = system.directory.join(node.to_string());
            let owner = match node {
                NodeId::Council(_) => understudy_council::system_of_member(&*real::disk(&path)),
                _ => understudy_council::system_of_worker(&*real::disk(&path)),
            };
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
        let ports = machine.spare_ports().take(PORTS_TRIED).filter(is_free).take(PORTS_OFFERED);
        Ok(Room {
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
