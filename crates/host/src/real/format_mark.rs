//! The mark that names the newest format which a node's directory may hold.
//!
//! It is an empty directory, and is checked before any file is opened, because recovery could take
//! a log of a later format for a damaged one and clear it away. Every release refuses a directory
//! that has any mark which it does not know.
//!
//! Raising the mark is all that an upgrade does to a directory. The new mark is durable before
//! anything else is written, and before the old one goes. So after a crash the directory is either
//! as the old program left it, or closed to that program.
//!
//! The mark is raised only when the first change is due. A node changes nothing until a council of
//! its own release and system has answered it, so one that never hears of such upgrades nothing.

use std::path::{Path, PathBuf};
use std::{fs, io};

use parking_lot::Mutex;
use understudy_formats::Format;

use super::OpenError;
use super::directory::{Directory, create_durably};
use crate::Disk;

const PREFIX: &str = "format-";

/// The directory's marks, if this program knows them all.
fn check(root: &Path) -> Result<Vec<Format>, OpenError> {
    let names = Directory::unclaimed(root).list("");
    let names = names.map_err(|source| OpenError::Directory { path: root.to_owned(), source })?;
    let marks = names.iter().filter_map(|name| name.strip_prefix(PREFIX)?.parse().ok());
    let known: Result<_, _> = marks.map(|number| Format(number).check()).collect();
    known.map_err(|source| OpenError::Format { path: root.to_owned(), source })
}

/// The newest format that the directory may hold, if it has a mark and this program knows it.
pub fn format_of(root: &Path) -> Option<Format> {
    check(root).ok()?.into_iter().max()
}

/// Whether an earlier release could still open the directory, which this program would end.
pub fn awaits_upgrade(root: &Path) -> bool {
    format_of(root).is_some_and(|format| format < Format::CURRENT)
}

/// A directory and its marks, until the current one has taken their place.
#[derive(Default)]
pub struct PendingMark(Mutex<Option<(PathBuf, Vec<Format>)>>);

impl PendingMark {
    /// Raises the mark at once, unless that would close the directory to an earlier release.
    pub fn of(root: &Path) -> Result<PendingMark, OpenError> {
        let mark = PendingMark(Mutex::new(Some((root.to_owned(), check(root)?))));
        if !awaits_upgrade(root) {
            mark.raise()
                .map_err(|source| OpenError::Directory { path: root.to_owned(), source })?;
        }
        Ok(mark)
    }

    /// Call it before every change to the directory.
    pub fn raise(&self) -> io::Result<()> {
        let mut pending = self.0.lock();
        let Some((root, marks)) = &mut *pending else { return Ok(()) };
        let path_of = |format: Format| root.join(format!("{PREFIX}{format}"));
        create_durably(&path_of(Format::CURRENT))?;
        marks.retain(|&mark| mark < Format::CURRENT);
        while let Some(&old) = marks.last() {
            // A process that died here may have made the new mark, and not synced it.
            fs::File::open(&*root)?.sync_all()?;
            fs::remove_dir(path_of(old))?;
            tracing::info!("upgraded the directory from format {old} to {}", Format::CURRENT);
            marks.pop();
        }
        *pending = None;
        Ok(())
    }
}
