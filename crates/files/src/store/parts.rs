//! The files of an export to a folder, which must be loaded all together or not at all.
//!
//! They are moved into place one by one, since a store cannot move a folder. A hidden *mark* lies
//! beside them from before the first move until after the last, and stays if the exporter dies.
//!
//! A folder takes only one export. Before the first move the exporter creates a hidden *lock*,
//! which only one can, and then sees that the folder is still empty. After the last move its own
//! files keep others out, and it removes the lock.

use std::collections::BTreeSet;

use understudy_values::{Result, SqlState};

use super::StoredFile;
use crate::Location;

/// The names of one export's files.
#[derive(Clone)]
pub struct Parts {
    pub folder: Location,
    /// Tells the export from any other to the same folder.
    pub number: u32,
}

impl Parts {
    pub fn file(&self, index: usize, extension: &str) -> Location {
        self.folder.join(&format!("part-{index:05}-{:08x}{extension}", self.number))
    }

    pub fn mark(&self) -> Location {
        self.folder.join(&format!("_incomplete-{:08x}", self.number))
    }

    /// Fails with `58P02` if the folder has any file that a load would take.
    pub fn ensure_folder_is_empty(&self) -> Result<()> {
        match self.folder.visible_contents()?.is_empty() {
            true => Ok(()),
            false => Err(SqlState::DUPLICATE_FILE
                .error(format!("\"{}\" is not empty", self.folder))
                .with_hint("Old files would be taken for part of this export.")),
        }
    }

    /// Gains the sole right to move files into the folder, or fails with `58P02`. Either way,
    /// [`unlock`](Self::unlock) must follow.
    pub fn lock(&self) -> Result<()> {
        self.lock_file().claim(&self.signature()).map_err(|error| match error.state {
            SqlState::DUPLICATE_FILE => error
                .state
                .error(format!("another export is writing to \"{}\"", self.folder))
                .with_hint("If it is no longer running, empty the folder and export again."),
            _ => error,
        })?;
        self.ensure_folder_is_empty()
    }

    /// Removes the lock, unless it is another export's.
    pub fn unlock(&self) -> Result<()> {
        if self.lock_file().holds(&self.signature())? { self.lock_file().remove() } else { Ok(()) }
    }

    fn lock_file(&self) -> Location {
        self.folder.join("_export-lock")
    }

    fn signature(&self) -> Vec<u8> {
        format!("{:08x}\n", self.number).into_bytes()
    }

    /// The export that a file belongs to, by its name.
    pub(super) fn of(file: &Location) -> Option<Parts> {
        let (_, rest) = file.name().strip_prefix("part-")?.split_once('-')?;
        let number = rest.split('.').next().filter(|digits| digits.len() == 8)?;
        Some(Parts { folder: file.parent(), number: u32::from_str_radix(number, 16).ok()? })
    }
}

/// What `list` gives, unless that has files of an export that is not whole.
///
/// An export may end, and take its mark away, just after a listing has seen half of it. So only a
/// listing that began after its exports were found to have no mark is believed.
pub(super) fn of_whole_exports(
    mut list: impl FnMut() -> Result<Vec<StoredFile>>,
) -> Result<Vec<StoredFile>> {
    let mut whole = BTreeSet::new();
    loop {
        let (files, known) = (list()?, whole.len());
        for parts in files.iter().filter_map(|file| Parts::of(&file.location)) {
            let mark = parts.mark();
            if whole.insert(mark.to_string()) && mark.size()?.is_some() {
                return Err(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE
                    .error(format!("\"{}\" holds only part of an export", parts.folder))
                    .with_hint("If it is no longer running, empty the folder and export again."));
            }
        }
        if whole.len() == known {
            return Ok(files);
        }
    }
}
