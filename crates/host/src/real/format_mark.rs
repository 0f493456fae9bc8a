//! The mark that names the newest format which a node's directory may hold.
//!
//! It is an empty directory, and is checked before any file is opened, because recovery could take
//! a log of a later format for a damaged one and clear it away. Every release refuses a directory
//! that has any mark which it does not know.
//!
//! Raising the mark is all that an upgrade does to a directory. The new mark is durable before
//! anything else is written, and before the old one goes. So after a crash the directory is either
//! as the old program left it, or closed to that program.

use std::fs;
use std::path::Path;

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

/// Whether an earlier release could still open the directory, which this program would end.
pub fn awaits_upgrade(root: &Path) -> bool {
    check(root).is_ok_and(|marks| !marks.is_empty() && !marks.contains(&Format::CURRENT))
}

pub fn raise(root: &Path) -> Result<(), OpenError> {
    let failed = |source| OpenError::Directory { path: root.to_owned(), source };
    let path_of = |format: Format| root.join(format!("{PREFIX}{format}"));
    let marks = check(root)?;
    create_durably(&path_of(Format::CURRENT)).map_err(failed)?;
    for old in marks.into_iter().filter(|&mark| mark < Format::CURRENT) {
        // A process that died here may have made the new mark, and not synced it.
        fs::File::open(root).and_then(|root| root.sync_all()).map_err(failed)?;
        fs::remove_dir(path_of(old)).map_err(failed)?;
        tracing::info!("upgraded the directory from format {old} to {}", Format::CURRENT);
    }
    Ok(())
}
