//! Finding what an operator has changed in a machine's topology, so that `restart` can apply it.
//!
//! Nodes start from the topology in the system's directory. `up --topology` copies that from a
//! source file and adds each `--set`, and either file may be edited later. So the directory also
//! records what the source held. Comparing with that record tells an edit from an override.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use understudy_placement::NodeId;

use crate::error::{Context, Error, Result};
use crate::settings::{Changes, Settings};
use crate::system::System;
use crate::topology::{FormerHost, Topology, TopologyError};

const RECORD: &str = "topology-source.toml";

/// The file that was given to `up --topology`, and what it held when it was last applied.
#[derive(Serialize, Deserialize)]
struct Source {
    path: PathBuf,
    applied: Topology,
}

/// Records that `system` has taken all that the file at `path` now holds.
pub fn record_source(system: &System, path: &Path) -> Result<()> {
    let path = std::path::absolute(path).doing(format!("find {}", path.display()))?;
    write_record(system, &Source { applied: Topology::read(&path)?, path })
}

fn write_record(system: &System, source: &Source) -> Result<()> {
    let text = toml::to_string(source)
        .map_err(std::io::Error::other)
        .doing("record the topology's path")?;
    system.write_file(RECORD, &text)
}

fn read_record(system: &System) -> Result<Option<Source>> {
    let path = system.directory.join(RECORD);
    if !path.exists() {
        return Ok(None);
    }
    let text = fs::read_to_string(&path).doing(format!("read {}", path.display()))?;
    let malformed = |source| TopologyError::Malformed { path, source: Box::new(source) };
    Ok(Some(toml::from_str(&text).map_err(malformed)?))
}

/// The hosts that the source had when it was last applied, and that have since been replaced. The
/// releases up to format 9 left no other record of that.
pub fn replaced_hosts(system: &System) -> Vec<FormerHost> {
    let Ok(Some(source)) = read_record(system) else { return Vec::new() };
    let machines = source.applied.machines.into_iter().zip(&system.topology.machines).enumerate();
    let replaced = machines.filter(|(_, (was, is))| was.host != is.host);
    replaced.map(|(place, (was, _))| FormerHost { place, host: was.host }).collect()
}

/// The record of the source, and what that file holds now, unless there is no such file.
fn read_source(system: &System) -> Result<Option<(Source, Topology)>> {
    let Some(source) = read_record(system)? else { return Ok(None) };
    if !source.path.try_exists().doing(format!("find {}", source.path.display()))? {
        return Ok(None);
    }
    let latest = Topology::read(&source.path)?;
    Ok(Some((source, latest)))
}

/// How this machine's files differ from the settings with which a node is `running`. Any other
/// edit is an error, because a rolling restart cannot apply it.
pub fn pending(running: &System) -> Result<Changes> {
    let saved = System::open(&running.directory)?;
    // Other machines may have been replaced since this node started.
    let expected =
        running.with_seats(saved.seats.clone()).with_machines(saved.topology.machines.clone())?;
    require_only_settings(
        &saved.topology,
        &[&expected.topology],
        saved.directory.join("topology.toml"),
    )?;
    let mut wanted = saved.topology.settings.clone();
    if let Some((source, mut latest)) = read_source(running)? {
        // The roster has taken the place of every file's machines.
        if saved.has_roster() {
            latest.machines = saved.topology.machines.clone();
        }
        require_only_settings(&latest, &[&source.applied, &saved.topology], source.path)?;
        wanted = wanted.with(&source.applied.settings.changes_to(&latest.settings))?;
    }
    Ok(running.topology.settings.changes_to(&wanted))
}

/// Saves `changes` for this machine's nodes to start with. All of them may do so at once.
fn save(running: &System, changes: &Changes) -> Result<()> {
    save_settings(running, changes)?;
    read_source(running)?.map_or(Ok(()), |(source, _)| record_source(running, &source.path))
}

fn save_settings(running: &System, changes: &Changes) -> Result<()> {
    let mut saved = System::open(&running.directory)?;
    let settings = saved.topology.settings.with(changes)?;
    if settings != saved.topology.settings {
        saved.topology.settings = settings;
        saved.save()?;
    }
    Ok(())
}

/// Prepares the files of a spare for its first node. It may have missed any number of restarts, so
/// it takes those of its source's edits that all `members` of the council have too. Its other edits
/// await a `restart`, but for one that would discard history.
pub fn settle_former_spare(system: &System, members: &[Settings]) -> Result<()> {
    const RETENTION: &str = "history_retention";
    let Some(longest) = members.iter().max_by_key(|it| it.history_retention()) else {
        return pass_over_edits(system, |name| name == RETENTION);
    };
    // If all the members came to have a shorter retention, everybody's history would be discarded.
    let is_shorter = |it: &Settings| it.history_retention() < longest.history_retention();
    let own = System::open(&system.directory)?.topology.settings;
    if is_shorter(&own) {
        let mut longer = own.changes_to(longest);
        longer.retain(|name, _| name == RETENTION);
        save_settings(system, &longer)?;
    }
    let Some((source, latest)) = read_source(system)? else { return Ok(()) };
    let disputes = Vec::from_iter(members.iter().map(|it| latest.settings.changes_to(it)));
    let mut agreed = source.applied.settings.changes_to(&latest.settings);
    agreed.retain(|name, _| disputes.iter().all(|it| !it.contains_key(name)));
    save_settings(system, &agreed)?;
    let shortens = is_shorter(&latest.settings);
    pass_over_edits(system, |name| agreed.contains_key(name) || shortens && name == RETENTION)
}

/// Records the source's edits of some settings as applied, so that no `restart` takes them.
fn pass_over_edits(system: &System, is_chosen: impl Fn(&str) -> bool) -> Result<()> {
    let Some((mut source, latest)) = read_source(system)? else { return Ok(()) };
    let mut edits = source.applied.settings.changes_to(&latest.settings);
    edits.retain(|name, _| is_chosen(name));
    source.applied.settings = source.applied.settings.with(&edits)?;
    write_record(system, &source)
}

/// The settings with which a process compares its machine's files, to tell `restart` of edits. On a
/// machine that has no nodes, the supervisor does that.
#[derive(Clone)]
pub struct Unedited {
    settings: Arc<Mutex<Settings>>,
    /// Whether the process runs with this setting, and so lacks a new value until it is restarted.
    is_used: fn(&str) -> bool,
}

impl Unedited {
    /// For a node, or else for a supervisor.
    pub fn of(system: &System, node: Option<NodeId>) -> Unedited {
        let is_used = match node {
            Some(NodeId::Gateway(_)) => Settings::concerns_gateways,
            Some(_) => |_: &str| true,
            None => |_: &str| false,
        };
        Unedited { settings: Arc::new(Mutex::new(system.topology.settings.clone())), is_used }
    }

    /// While the machine has nodes, it is they that report its edits.
    pub fn reset(&self, settings: &Settings) {
        *self.settings.lock() = settings.clone();
    }

    pub fn pending(&self, mut system: System) -> Result<Changes> {
        let settings = self.settings.lock();
        system.topology.settings = settings.clone();
        pending(&system)
    }

    pub fn save(&self, system: &System, changes: &Changes) -> Result<()> {
        let mut settings = self.settings.lock();
        save(system, changes)?;
        let mut unused = changes.clone();
        unused.retain(|name, _| !(self.is_used)(name));
        *settings = settings.with(&unused)?;
        Ok(())
    }

    /// Saves changes that the council's members have made. If the machine has missed the `restart`
    /// that made them, they prevail over its own edits of those settings, which may be older.
    pub fn follow(&self, system: &System, changes: &Changes) -> Result<()> {
        let mut settings = self.settings.lock();
        let missed = settings.changes_to(&settings.with(changes)?);
        if missed.is_empty() {
            return Ok(());
        }
        save_settings(system, &missed)?;
        *settings = settings.with(&missed)?;
        pass_over_edits(system, |name| missed.contains_key(name))
    }
}

/// Fails unless each key of `edited`, apart from its settings, is as one of `known` has it.
fn require_only_settings(edited: &Topology, known: &[&Topology], file: PathBuf) -> Result<()> {
    let table =
        |topology: &Topology| toml::Table::try_from(topology).expect("it was read from TOML");
    let (edited, known) = (table(edited), Vec::from_iter(known.iter().copied().map(table)));
    let mut keys = edited.keys().chain(known.iter().flat_map(toml::Table::keys));
    let may_differ = |key: &str| ["settings", "replacements"].contains(&key);
    match keys
        .find(|key| !may_differ(key) && known.iter().all(|it| it.get(*key) != edited.get(*key)))
    {
        Some(key) => Err(Error::NotASetting { key: key.clone(), file }),
        None => Ok(()),
    }
}
