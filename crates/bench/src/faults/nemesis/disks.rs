//! Disk faults, which are applied to the directory of a node that is not running.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use tempfile::TempDir;

use crate::error::BenchError;
use crate::random::Random;
use crate::target::Node;

pub struct Backup {
    node: Node,
    copy: TempDir,
}

impl Backup {
    pub fn of(node: &Node) -> Result<Self, BenchError> {
        let make = || {
            let copy = TempDir::new_in(node.dir.join(".."))?;
            for file in files_under(&node.dir)? {
                let to = copy.path().join(file.strip_prefix(&node.dir).map_err(io::Error::other)?);
                to.parent().map(fs::create_dir_all).transpose()?;
                fs::copy(file, to)?;
            }
            io::Result::Ok(Self { node: node.clone(), copy })
        };
        make().map_err(BenchError::io(format!("copy {}", node.dir.display())))
    }

    pub fn restore(self) -> Result<(), BenchError> {
        let from =
            self.copy.path().canonicalize().map_err(BenchError::io("find a copy of a disk"))?;
        self.node.erase()?;
        fs::rename(from, &self.node.dir)
            .map_err(BenchError::io(format!("restore {}", self.node.dir.display())))
    }
}

/// Flips a bit in each of a few files of one sort, so that the many segments do not crowd out the
/// few logs, and damage to a log does not always hide damage to a segment. Returns the files.
pub fn flip_bits(node: &Node, random: &mut Random) -> Result<Vec<PathBuf>, BenchError> {
    let mut flip = || {
        let mut sorts: BTreeMap<_, Vec<PathBuf>> = BTreeMap::new();
        for file in files_under(&node.dir)? {
            let top = file
                .strip_prefix(&node.dir)
                .ok()
                .and_then(|path| path.iter().next())
                .map(ToOwned::to_owned);
            sorts.entry((top, file.extension().map(ToOwned::to_owned))).or_default().push(file);
        }
        let sorts: Vec<_> = sorts.into_values().collect();
        let (files, mut flipped) = (random.pick(&sorts), Vec::new());
        for _ in 0..files.len().min(4) {
            let file = random.pick(files);
            let mut bytes = fs::read(file)?;
            // A log is written in advance, and ends in zeros that mean nothing.
            if let Some(last) = bytes.iter().rposition(|byte| *byte != 0) {
                bytes[random.below(last as u64 + 1) as usize] ^= 1 << random.below(8);
                fs::write(file, bytes)?;
                flipped.push(file.clone());
            }
        }
        io::Result::Ok(flipped)
    };
    flip().map_err(BenchError::io(format!("damage {}", node.dir.display())))
}

fn files_under(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() { files.extend(files_under(&path)?) } else { files.push(path) }
    }
    files.sort();
    Ok(files)
}
