//! Ridding a worker's disk of what its copies' states no longer hold, for `VACUUM FULL`.
//!
//! That is in the log, in the checkpoints, in files that nothing names, and in what the worker
//! keeps as a third worker. A purge deletes none of it itself. It writes checkpoints, moves the log
//! to a new file, and then waits for the usual trimming and sweeps, whose rules of safety are
//! unchanged.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use understudy_host::{Bug, probe};
use understudy_placement::SliceId;

use crate::copy::local::LocalCopies;
use crate::durable::Durably;
use crate::files::sweep::SET_ASIDE;
use crate::files::transfer::named_files;
use crate::log::{self, FileName};
use crate::machine::{FilePath, Machine, Role, directory_of};
use crate::recovery::checkpoint;
use crate::third_copy;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// What keeps old bytes on a worker's disk. Each completes a sentence that names the worker.
#[derive(Debug, thiserror::Error)]
pub enum Obstacle {
    /// Its log may be needed to bring the other copy back, or its own state may be old.
    #[error("has a copy of {0}, which lacks a second current copy")]
    OneCopy(SliceId),
    /// Only an operator deletes those.
    #[error("has files in {SET_ASIDE}/, which may hold the rows: convert, move or delete them")]
    SetAside,
    /// The slice's other copy, or its own disk, is slow.
    #[error("cannot yet trim its log")]
    Log,
    /// No query that began before the erasure is left, so this one is of another table or later.
    #[error("still has {0}, which a long query or load is using")]
    InUse(FilePath),
    /// A slice of its peers has had only one copy.
    #[error("still keeps missed changes as a third worker")]
    ThirdCopy,
    /// The disk has failed, or is full.
    #[error("cannot use its disk: {0}")]
    Disk(#[from] io::Error),
}

/// What is yet to be done.
#[derive(Default)]
struct Leftovers {
    unchecked: BTreeSet<SliceId>,
    /// The number of the first log file that may stay.
    first_log: u64,
    unnamed: BTreeMap<SliceId, BTreeSet<FilePath>>,
}

pub(crate) async fn purge<M: Machine>(
    local: &LocalCopies<M>,
    patience: Duration,
) -> Result<(), Obstacle> {
    let (node, host) = (&local.node, &local.node.host);
    may_purge(local).await?;
    let mut left = Leftovers::default();
    for copy in local.copies() {
        let directory = directory_of(copy.slice());
        let listed = list(local, &directory).await?.into_iter();
        left.unnamed.insert(copy.slice(), listed.map(|it| format!("{directory}/{it}")).collect());
    }
    if !host.planted(Bug::PurgeOnlyFiles) {
        left.unchecked.extend(local.copies().map(|copy| copy.slice()));
        node.log.sync_all().await;
        left.first_log = node.log.files.retire().await?;
        // The present file is sealed by the next batch, which an idle worker would never write.
        node.log_summary(0).await;
    }
    let (mut least, mut progressed) = (usize::MAX, Instant::now());
    loop {
        let mut obstacles = left.review(local).await?;
        if obstacles.len() < least {
            (least, progressed) = (obstacles.len(), Instant::now());
        }
        match obstacles.pop() {
            None => break,
            Some(obstacle) if progressed.elapsed() > patience => return Err(obstacle),
            Some(_) => sleep(POLL_INTERVAL).await,
        }
    }
    probe!("a disk is purged");
    let directories = left.unnamed.keys().map(|slice| directory_of(*slice));
    for directory in directories.chain([log::DIRECTORY, third_copy::DIRECTORY].map(String::from)) {
        match host.durably(host.disk.sync_directory(&directory)).await {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error.into()),
            _ => {}
        }
    }
    Ok(())
}

pub(crate) async fn may_purge<M: Machine>(local: &LocalCopies<M>) -> Result<(), Obstacle> {
    require_two_copies(local)?;
    list(local, SET_ASIDE).await?.is_empty().then_some(()).ok_or(Obstacle::SetAside)
}

fn require_two_copies<M: Machine>(local: &LocalCopies<M>) -> Result<(), Obstacle> {
    let lone = local.copies().find(|copy| {
        let state = copy.state.lock();
        state.role == Role::Stale || state.roles.standby.is_none()
    });
    lone.map_or(Ok(()), |copy| Err(Obstacle::OneCopy(copy.slice())))
}

async fn list<M: Machine>(local: &LocalCopies<M>, directory: &str) -> io::Result<Vec<String>> {
    let (disk, directory) = (local.node.host.disk.clone(), directory.to_owned());
    local.node.host.compute(move || disk.list(&directory)).await
}

impl Leftovers {
    /// Moves the work on, and gives one obstacle for each thing that is left.
    async fn review<M: Machine>(
        &mut self,
        local: &LocalCopies<M>,
    ) -> Result<Vec<Obstacle>, Obstacle> {
        require_two_copies(local)?;
        // A forced checkpoint might keep the old snapshot. A standby's must wait for its primary.
        let due = Vec::from_iter(local.copies().filter(|it| self.unchecked.contains(&it.slice())));
        let written = join_all(due.iter().map(|copy| checkpoint::attempt(copy, false))).await;
        self.unchecked =
            due.iter().zip(written).filter(|it| !it.1).map(|it| it.0.slice()).collect();
        let mut obstacles = Vec::from_iter(self.unchecked.iter().map(|_| Obstacle::Log));

        let logs = list(local, log::DIRECTORY).await?;
        let logs = logs.iter().filter_map(|name| FileName::parse(name));
        obstacles.extend(logs.filter(|it| it.number < self.first_log).map(|_| Obstacle::Log));
        for copy in local.copies() {
            let (directory, named) = (directory_of(copy.slice()), named_files(copy));
            let unnamed = self.unnamed.entry(copy.slice()).or_default();
            named.iter().for_each(|file| _ = unnamed.remove(file));
            if !unnamed.is_empty() {
                let listed = BTreeSet::from_iter(list(local, &directory).await?);
                unnamed.retain(|file| listed.contains(&file[directory.len() + 1..]));
                copy.files.lock().hasten(unnamed, 4 * local.node.settings.heartbeat_timeout);
            }
            obstacles.extend(unnamed.iter().cloned().map(Obstacle::InUse));
        }
        let records = local.node.third_copies.lock().records.len();
        let stored = records + list(local, third_copy::DIRECTORY).await?.len();
        obstacles.extend((0..stored).map(|_| Obstacle::ThirdCopy));
        Ok(obstacles)
    }
}
