//! Finding what an operator has changed in a machine's topology, so that `restart` can apply it.
//!
//! Nodes start from the topology in the system's directory. `up --topology` copies that from a
//! source file and adds each `--set`, and either file may be edited later. So the directory also
//! records what the source held. Comparing with that record tells an edit from an override.

use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::error::{Context, Error, Result};
use crate::settings::Changes;
use crate::system::System;
use crate::topology::{Topology, TopologyError};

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
    let source = Source { applied: Topology::read(&path)?, path };
    let text = toml::to_string(&source)
        .map_err(std::io::Error::other)
        .doing("record the topology's path")?;
    system.write_file(RECORD, &text)
}

/// The record of the source, and what that file holds now, unless there is no such file.
fn read_source(system: &System) -> Result<Option<(Source, Topology)>> {
    let path = system.directory.join(RECORD);
    if !path.exists() {
        return Ok(None);
    }
    let text = fs::read_to_string(&path).doing(format!("read {}", path.display()))?;
    let malformed = |source| TopologyError::Malformed { path, source: Box::new(source) };
    let source: Source = toml::from_str(&text).map_err(malformed)?;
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
pub fn save(running: &System, changes: &Changes) -> Result<()> {
    let mut saved = System::open(&running.directory)?;
    let settings = saved.topology.settings.with(changes)?;
    if settings != saved.topology.settings {
        saved.topology.settings = settings;
        saved.save()?;
    }
    read_source(running)?.map_or(Ok(()), |(source, _)| record_source(running, &source.path))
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
