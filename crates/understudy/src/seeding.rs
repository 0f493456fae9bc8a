//! A supervisor's copying of the files of workers that are about to move to its machine.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use tokio::sync::watch;
use tokio::task::{JoinSet, block_in_place};
use understudy_council::{Client, SeedProgress};
use understudy_host::Host;
use understudy_host::real::{self, privacy};
use understudy_placement::{NodeId, WorkerId};
use understudy_worker::Seeder;

use crate::system::{Contents, System, nodes_named_in};

#[derive(Default)]
pub struct Seeding {
    /// The `resize` that the copiers work for.
    pub command: Option<u64>,
    /// Each ends when its set is dropped.
    copiers: BTreeMap<WorkerId, (watch::Receiver<SeedProgress>, JoinSet<()>)>,
}

impl Seeding {
    /// Ends the copiers of any other command. What they have copied stays.
    pub fn begin(&mut self, command: Option<u64>) {
        if command != self.command {
            *self = Seeding { command, ..Seeding::default() };
        }
    }

    /// Copies the files of these workers, and of no others.
    pub fn follow(
        &mut self,
        mut wanted: BTreeSet<WorkerId>,
        system: &System,
        host: &Host,
        council: &Client,
    ) {
        wanted.retain(|&worker| system.local_seat(worker.into()).is_err());
        self.copiers.retain(|worker, _| wanted.contains(worker));
        for worker in wanted {
            self.copiers.entry(worker).or_insert_with(|| {
                let ((progress, watched), mut task) =
                    (watch::channel(SeedProgress::default()), JoinSet::new());
                match block_in_place(|| seeder(worker, system, host, council, progress.clone())) {
                    Ok(Some(seeder)) => _ = task.spawn(understudy_worker::seed(seeder)),
                    Ok(None) => progress.send_modify(|it| it.is_ready = true),
                    Err(failure) => progress.send_modify(|it| it.failure = Some(failure)),
                }
                (watched, task)
            });
        }
    }

    /// For a worker whose directory has been deleted. Its copying begins again.
    pub fn forget(&mut self, node: NodeId) {
        self.copiers.retain(|&worker, _| node != worker.into());
    }

    pub fn progress(&self) -> BTreeMap<WorkerId, SeedProgress> {
        self.copiers
            .iter()
            .map(|(&worker, (progress, _))| (worker, progress.borrow().clone()))
            .collect()
    }
}

/// `None` if the worker is going back to a directory that still has its files.
fn seeder(
    worker: WorkerId,
    system: &System,
    host: &Host,
    council: &Client,
    progress: watch::Sender<SeedProgress>,
) -> Result<Option<Seeder>, String> {
    let (path, settings) = (system.directory.join(worker.to_string()), &system.topology.settings);
    let owner = system.owner_of(worker.into());
    let mut former = system.seats.former(worker.into()).iter();
    if owner.is_some() && owner != system.seats.system {
        return Err(format!("{} belongs to another system; move it away", path.display()));
    } else if owner.is_some() && former.any(|it| it.machine as usize == system.place()) {
        return Ok(None);
    }
    let identity = system.seats.system.ok_or("the council has not named its system")?;
    // Without the folder, the directory would be taken for one that the worker has given up.
    privacy::create_directory(&path.join(understudy_fallback::seed_folder(identity)))
        .map_err(|error| format!("cannot create {}: {error}", path.display()))?;
    Ok(Some(Seeder {
        host: host.clone(),
        council: council.clone(),
        system: identity,
        worker,
        disk: real::disk(&path),
        reserve_bytes: settings.disk_reserve_bytes().saturating_mul(2),
        bytes_per_second: settings.rebuild_bytes_per_second(),
        progress,
    }))
}

/// Deletes what is left of the copies. An interrupted resize keeps them for its next run.
pub fn discard_unless_resizing(system: &System) {
    if system.seats.roster.as_ref().is_none_or(|roster| roster.is_resizing) {
        return;
    }
    let nodes = nodes_named_in(&system.directory).into_iter();
    for node in nodes.filter(|node| matches!(node, NodeId::Worker(_))) {
        let path = system.directory.join(node.to_string());
        for folder in Contents::of(&path).seeds {
            _ = fs::remove_dir_all(folder).and_then(|()| fs::remove_dir(&path));
        }
    }
}
