//! What a node's directory holds, as far as the names in it tell.

use std::fs;
use std::path::{Path, PathBuf};

use understudy_fallback::{SEED_PREFIX, SET_ASIDE};
use understudy_placement::NodeId;

const FORMAT_PREFIX: &str = "format-";
const MEMBERS_LOG: &str = "raft";
const WORKERS_LOG: &str = "log";
/// With the numbered ones, these are all the names that a node makes. The directory may be the top
/// of a disk that has other files too.
const NAMES: [&str; 12] = [
    MEMBERS_LOG,
    WORKERS_LOG,
    "checkpoints",
    "clusters.json",
    "derived",
    "identity",
    "rollups",
    "scrub",
    "seats",
    "spill",
    "third-copies",
    "trial",
];

#[derive(Default)]
pub struct Contents {
    /// All that a node has made in it, but for the files that it has set aside.
    pub own: Vec<PathBuf>,
    /// The folders of files that were copied ahead of a move.
    pub seeds: Vec<PathBuf>,
    pub has_files_set_aside: bool,
}

impl Contents {
    pub fn of(directory: &Path) -> Contents {
        let entries = |path: &Path| fs::read_dir(path).into_iter().flatten().flatten();
        let mut contents = Contents::default();
        for entry in entries(directory) {
            let name = entry.file_name().to_string_lossy().into_owned();
            contents.own.extend(is_made_by_a_node(&name).then(|| entry.path()));
            contents.seeds.extend(name.starts_with(SEED_PREFIX).then(|| entry.path()));
        }
        contents.has_files_set_aside = entries(&directory.join(SET_ASIDE)).next().is_some();
        contents
    }

    /// Whether it has a log that a node of this kind does not write.
    pub fn is_of_other_kind_than(&self, node: NodeId) -> bool {
        self.has(MEMBERS_LOG) && !matches!(node, NodeId::Council(_))
            || self.has(WORKERS_LOG) && !matches!(node, NodeId::Worker(_))
    }

    /// A node that the council has never admitted leaves only its format's mark, and what it has
    /// heard of the layout and the seats.
    pub fn has_data(&self) -> bool {
        let mut names = self.own.iter().filter_map(|path| path.file_name()?.to_str());
        let hearsay = [FORMAT_PREFIX, "clusters.json", "seats"];
        names.any(|name| !hearsay.iter().any(|prefix| name.starts_with(prefix)))
    }

    fn has(&self, name: &str) -> bool {
        self.own.iter().any(|path| path.ends_with(name))
    }
}

fn is_made_by_a_node(name: &str) -> bool {
    let is_numbered =
        |prefix| name.strip_prefix(prefix).is_some_and(|it| it.parse::<u32>().is_ok());
    NAMES.contains(&name.trim_end_matches(".new"))
        || [FORMAT_PREFIX, "slice-", "clusters.json."].into_iter().any(is_numbered)
}
