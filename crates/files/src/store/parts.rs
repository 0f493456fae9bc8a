//! The files of an export to a folder, which must be loaded all together or not at all.
//!
//! They are moved into place one by one, since a store cannot move a folder. A hidden *mark* lies
//! beside them from before the first move until after the last, and stays if the exporter dies.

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

    /// The export that a file belongs to, by its name.
    fn of(file: &Location) -> Option<Parts> {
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
