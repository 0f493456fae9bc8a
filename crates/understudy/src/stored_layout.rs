//! Where a machine keeps the system's layout, which says what rows each worker's files hold.
//!
//! The machine has one file, so that its commands and its empty nodes need ask nobody. Each worker
//! and each member of the council has a copy in its own directory, because those are all that an
//! operator need keep or move, and the council's log means something else under another layout.

use std::path::Path;
use std::{fs, io};

use understudy_placement::{Layout, NodeId};

use crate::error::{Context, Error, Result};
use crate::system::{Contents, System};
use crate::topology::NodeLocation;

const FILE: &str = "clusters.json";
/// That format stored no layout, and had a rule for it.
const MARK_OF_FORMAT_8: &str = "format-8";

impl System {
    /// The system's layout, unless this machine [has yet to learn it](crate::joining).
    pub fn known_layout(&self) -> Result<Option<Layout>> {
        let of_a_node = || self.local_seats().iter().find_map(|it| self.layout_kept_by(it));
        match layout_in(&self.directory)?.or_else(of_a_node) {
            Some(layout) if layout.worker_count() != self.topology.worker_count() => {
                Err(Error::Mismatch {
                    directory: self.directory.clone(),
                    what: "a worker count of",
                    has: layout.worker_count().to_string(),
                    asked: self.topology.worker_count().to_string(),
                })
            }
            layout => Ok(layout),
        }
    }

    /// The known layout, or else the one that the system will have if it is new.
    pub fn layout(&self) -> Result<Layout> {
        self.known_layout()?.map_or_else(|| Ok(self.topology.choose_layout()?), Ok)
    }

    /// Founds the system, unless this machine knows the layout already.
    pub fn settle_layout(&self) -> Result<()> {
        self.save_layout(Some(&self.layout()?))
    }

    pub fn save_layout(&self, layout: Option<&Layout>) -> Result<()> {
        self.write_file(FILE, &text_of(layout))
    }

    /// Fails if the node's directory was written under another layout than the machine's. Call it
    /// before the directory is changed, which removes the sign that it is of format 8.
    pub fn require_layout_of(&self, location: &NodeLocation) -> Result<()> {
        let Some(own) = self.layout_kept_by(location) else { return Ok(()) };
        if self.known_layout()?.as_ref() != Some(&own) {
            let (node, file) = (self.directory_of(location), self.directory.join(FILE));
            return Err(Error::OtherLayout { node, file });
        }
        layout_in(&self.directory)?.map_or_else(|| self.save_layout(Some(&own)), |_| Ok(()))
    }

    /// Gives the node's open directory its copy. One that has no room for it may still serve.
    pub fn copy_layout_to(&self, location: &NodeLocation) -> Result<()> {
        if holds_data(location) && self.layout_kept_by(location).is_none() {
            let name = format!("{}/{FILE}", location.node);
            if let Err(error) = self.write_file(&name, &text_of(Some(&self.layout()?))) {
                tracing::warn!(%error, "the node's directory has no copy of the layout");
            }
        }
        Ok(())
    }

    /// Whether the node has stored anything that depends on the layout.
    pub fn has_data_of(&self, location: &NodeLocation) -> bool {
        holds_data(location) && Contents::of(&self.directory_of(location)).has_data()
    }

    /// A directory that cannot be read has none. That is for its own node to report.
    fn layout_kept_by(&self, location: &NodeLocation) -> Option<Layout> {
        let directory = self.has_data_of(location).then(|| self.directory_of(location))?;
        let of_format_8 = || {
            let is_marked = directory.join(MARK_OF_FORMAT_8).is_dir();
            is_marked.then(|| self.first_topology().layout_of_format_8().ok())?
        };
        layout_in(&directory).ok()?.or_else(of_format_8)
    }
}

fn holds_data(location: &NodeLocation) -> bool {
    matches!(location.node, NodeId::Council(_) | NodeId::Worker(_))
}

/// A damaged file counts as a missing one, since there are other copies.
fn layout_in(directory: &Path) -> Result<Option<Layout>> {
    let path = directory.join(FILE);
    match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        read => {
            let bytes = read.doing(format!("read {}", path.display()))?;
            Ok(serde_json::from_slice(&bytes).ok())
        }
    }
}

fn text_of(layout: Option<&Layout>) -> String {
    format!("{}\n", serde_json::json!(layout))
}
