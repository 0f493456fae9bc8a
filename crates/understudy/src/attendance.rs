//! A supervisor's dealings with the council: it follows the seats, offers the machine's room,
//! copies the files of workers that are to come, and deletes the directories that are given up.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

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
use crate::reconfiguration::{Unedited, settle_former_spare};
use crate::seeding::{self, Seeding};
use crate::settings::Settings;
use crate::system::System;
use crate::tidying::Tidying;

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
    heard: watch::Sender<System>,
    host: Host,
    addresses: AddressBook,
    council: Client,
    /// Until then, `council` has only a guess at it.
    has_layout: bool,
    tidying: Tidying,
    /// Those of the council's members, as last heard while this machine had no node.
    heard_settings: Option<Settings>,
    unedited: Unedited,
    seeding: Seeding,
}

impl Attendant {
    /// It publishes each change of the seats in `latest`, once that has been saved, and in `heard`
    /// if it cannot be.
    pub fn new(
        latest: watch::Sender<System>,
        heard: watch::Sender<System>,
        unedited: Unedited,
    ) -> Result<Attendant> {
        let system = latest.borrow().clone();
        let addresses = AddressBook::from(system.peers()?);
        let host = real::operator(&system.directory, addresses.clone())?;
        let council = Client::new(&host, system.council_config()?);
        let (has_layout, tidying, heard_settings, seeding) = Default::default();
        Ok(Attendant {
            system: latest,
            heard,
            host,
            addresses,
            council,
            has_layout,
            tidying,
            heard_settings,
            unedited,
            seeding,
        })
    }

    /// Returns once a resize has removed this machine, and nothing here may be needed.
    pub async fn run(mut self) {
        let (mut known, mut room, mut topology_due) = (None, None, Instant::now());
        loop {
            if !self.has_layout {
                self.learn_layout().await;
            }
            // A machine that has just lost its nodes may be given others at any moment.
            let is_new_spare = self.heard_settings.is_none() && self.is_spare();
            if (is_new_spare || topology_due <= Instant::now()) && self.follow_topology().await {
                topology_due = Instant::now() + TOPOLOGY_PERIOD;
            }
            let (host, kept) =
                (self.system.borrow().machine.host.clone(), self.tidying.kept.clone());
            let attending =
                self.council.attend(Attendance { host, known, room: room.take(), kept });
            let Ok(Ok(Instructions { seats, wants_room, seed, command, is_established: true })) =
                timeout(ANSWER_LIMIT, attending).await
            else {
                // A client keeps to the first council that answers it, which may be the wrong one.
                if self.council.refusal().is_some() {
                    self.renew_client();
                }
                let heard = joining::with_latest_seats(&self.system(), &self.host).await;
                self.adopt(heard.seats).await;
                sleep(RETRY_PAUSE).await;
                continue;
            };
            let seats = seats.map(Arc::new);
            if let Some(seats) = &seats {
                known = self.adopt(seats.clone()).await.then_some(seats.version);
                block_in_place(|| seeding::discard_unless_resizing(&self.system()));
            }
            let system = self.system();
            if known != Some(system.seats.version) {
                // A disk that is too full for the seats needs the room all the more.
                if let Some(seats) = seats.filter(|it| it.supersedes(&system.seats)) {
                    self.tidy(&system.with_seats(seats));
                }
                sleep(RETRY_PAUSE).await;
                continue;
            }
            // No seats are adopted meanwhile, so no node starts in a directory as it is deleted.
            self.tidy(&system);
            let is_tidy = self.tidying.kept.iter().all(|it| !it.may_be_needed);
            if !system.is_enrolled() && system.local_nodes().is_empty() && is_tidy {
                return;
            }
            // A former directory that is about to be deleted is not in a copier's way for long.
            let seed = seed.into_iter().filter(|&it| !self.tidying.is_pending(it.into())).collect();
            self.seeding.begin(command);
            self.seeding.follow(seed, &system, &self.host, &self.council);
            if wants_room {
                room = self.measure().await.ok();
            }
        }
    }

    /// A machine with no nodes has nobody else to learn it, and would pass for a new one.
    async fn learn_layout(&mut self) {
        let system = self.system();
        let is_known = || matches!(system.known_layout(), Ok(Some(_)));
        // One that has yet to join must go on counting as new.
        let is_listed = async || {
            let heard = joining::topology_of_council(&system, &self.host).await;
            heard.is_some_and(|(all, _)| all.iter().any(|it| it.host == system.machine.host))
        };
        if !is_known() && system.local_nodes().is_empty() && is_listed().await {
            _ = timeout(MEASURING_LIMIT, joining::ask_council(&system, &self.host)).await;
        }
        if is_known() {
            self.has_layout = true;
            self.renew_client();
        }
    }

    fn renew_client(&mut self) {
        if let Ok(config) = self.system().council_config() {
            self.council = Client::new(&self.host, config);
            (self.tidying, self.seeding) = Default::default();
        }
    }

    fn tidy(&mut self, system: &System) {
        let deleted = block_in_place(|| self.tidying.follow(system, &self.host, &self.council));
        deleted.into_iter().for_each(|node| self.seeding.forget(node));
    }

    fn system(&self) -> System {
        self.system.borrow().clone()
    }

    fn is_spare(&self) -> bool {
        let system = self.system.borrow();
        !system.is_replaced() && system.local_nodes().is_empty()
    }

    /// Gives false if the seats are new and cannot be saved. Nodes start from the file.
    async fn adopt(&mut self, seats: Arc<Seats>) -> bool {
        let system = self.system();
        let is_of_other_system = system.seats.version > 0 && system.seats.system != seats.system;
        if !seats.supersedes(&system.seats) && !is_of_other_system {
            return true;
        }
        self.follow_topology().await;
        let was_spare = system.local_nodes().is_empty();
        let system = joining::with_heard_seats(&self.system(), &self.host, seats).await;
        // Its nodes would report its file's edits, which may be older than restarts that it missed.
        if was_spare && !system.local_nodes().is_empty() {
            let members = match self.heard_settings.clone() {
                Some(common) => vec![common],
                None => joining::settings_of_members(&system, &self.host).await,
            };
            if let Err(error) = block_in_place(|| settle_former_spare(&system, &members)) {
                tracing::warn!(%error, "cannot bring the settings of a former spare up to date");
            }
        }
        let saved = system.peers().and_then(|peers| {
            self.addresses.replace(peers);
            block_in_place(|| system.save_replacements().and_then(|()| system.save_seats()))
        });
        match &saved {
            Ok(()) => _ = self.system.send_replace(system),
            Err(error) => {
                tracing::warn!(%error, "cannot save the seats");
                if system.seats.supersedes(&self.heard.borrow().seats) {
                    self.heard.send_replace(system);
                }
            }
        }
        saved.is_ok()
    }

    /// `replace` tells only nodes, which save the news for their machine, and `restart` may miss
    /// one that has none. So that must ask. Gives whether there was an answer.
    async fn follow_topology(&mut self) -> bool {
        let system = self.system();
        let mut heard = None;
        if system.is_replaced() {
            return true;
        } else if system.local_nodes().is_empty() {
            heard = joining::topology_of_council(&system, &self.host).await;
            if heard.is_none() {
                return false;
            }
        }
        let follow = || -> Result<System> {
            if let (Some(before), Some((_, now))) = (&self.heard_settings, &heard) {
                self.unedited.follow(&system, &before.changes_to(now))?;
            }
            let saved = System::open(&system.directory)?.topology;
            if !system.local_nodes().is_empty() {
                self.unedited.reset(&saved.settings);
            }
            let (own, told) = (&system.topology.machines, heard.as_ref().map(|it| &it.0));
            let told = told.unwrap_or(&saved.machines);
            // Other shares are those of a roster, which comes with the seats. So does a notice.
            let is_news = !system.has_roster()
                && system.has_shares_of(told)
                && saved.replacements.revision <= system.topology.replacements.revision;
            let machines = if is_news { told } else { own };
            let mut latest = system.with_machines(machines.clone())?;
            latest.topology.settings = saved.settings.clone();
            if is_news && *machines != saved.machines {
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
