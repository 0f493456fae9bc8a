//! A disk that comes back after a salvage may hold the only copy of the commits that were lost.
//!
//! It must not serve them, so it catches up like any other. But first its state is set aside. Its
//! files get a second name there, which costs no time, and no room until the slice deletes them.

use std::io::ErrorKind;

use understudy_placement::Position;

use super::sweep::{SET_ASIDE, set_aside_path};
use super::transfer;
use crate::copy::SliceCopy;
use crate::error::FileError;
use crate::machine::{FilePath, Machine};

/// Whether the copy, which is about to take the state at `next`, has entries that a salvage lost.
pub(crate) async fn is_given_up<M: Machine>(
    copy: &SliceCopy<M>,
    next: Position,
) -> Result<bool, FileError> {
    let last = copy.state.lock().last;
    // A salvage begins an epoch, so a later state of the same epoch has all of its entries.
    if last == Position::default() || last.epoch == next.epoch && last <= next {
        return Ok(false);
    }
    Ok(copy.node.council.is_given_up(copy.slice.id, last).await?)
}

/// Gives each of the files that the disk has a name among those set aside. The caller syncs that.
pub(crate) async fn link_files<M: Machine>(
    copy: &SliceCopy<M>,
    files: Vec<FilePath>,
) -> Result<(), FileError> {
    let disk = copy.node.host.disk.clone();
    let link = move |file: &FilePath| match disk.link(file, &set_aside_path(file)) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists) => {
            Ok(())
        }
        // Without links, an empty file has the sweep move the file there instead of deleting it.
        Err(_) => disk.create(&set_aside_path(file)).map(drop),
        linked => linked,
    };
    let linked = copy.node.host.compute(move || files.iter().try_for_each(link)).await;
    linked.map_err(|error| transfer::disk_error(&copy.node, SET_ASIDE, error))
}
