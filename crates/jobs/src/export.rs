//! Putting the files of an export in place.
//!
//! Files are written under hidden names, and are moved into place only once the query has ended
//! well. So a task that was given up on can finish late and disturb nothing, and an export that
//! fails leaves no file that looks like data. If the gateway dies between two moves, it leaves the
//! mark of [`Parts`], by which a load knows that files are missing. Of exports that overlap in one
//! folder, the first to finish its query succeeds, and the others fail before they move anything.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::RwLock;
use understudy_files::{Location, Parts, WrittenFile, aside};
use understudy_values::Result;

const MOVES_AT_ONCE: usize = 16;
const NOTE: &[u8] =
    b"An export to this folder has not finished, and some of its files are missing.\n";

/// Where an export goes. Dropping it removes whatever has not been published whole.
pub struct Output {
    destination: Location,
    pub is_folder: bool,
    /// The names of its files, if it is a folder.
    parts: Parts,
    may_hold_lock: bool,
    /// The folder or the file that is written first.
    pub unfinished: Location,
    /// Removed last first.
    leftovers: Vec<Location>,
    /// Read-locked by each step of publishing, so that none happens after the cleaning up.
    steps: Arc<RwLock<()>>,
    /// Set before the client is told of a failure. No step begins afterwards.
    is_abandoned: Arc<AtomicBool>,
}

impl Output {
    pub fn prepare(destination: Location, number: u64) -> Result<Output> {
        let is_folder = destination.names_folder() || destination.is_folder()?;
        let hidden = format!("_unfinished-{number:016x}");
        let unfinished = match is_folder {
            true => destination.join(&hidden),
            false if destination.is_local() => destination.parent().join(&hidden),
            // An object appears only when it is whole.
            false => destination.clone(),
        };
        let parts = Parts { folder: destination.clone(), number: number as u32 };
        if is_folder {
            parts.ensure_folder_is_empty()?;
            unfinished.create_folder()?;
        }
        let leftovers = Vec::from_iter((unfinished != destination).then(|| unfinished.clone()));
        Ok(Output {
            destination,
            is_folder,
            parts,
            may_hold_lock: false,
            unfinished,
            leftovers,
            steps: Arc::default(),
            is_abandoned: Arc::default(),
        })
    }

    pub async fn publish(&mut self, written: &[WrittenFile], extension: &str) -> Result<()> {
        let (unfinished, destination) = (self.unfinished.clone(), self.destination.clone());
        if self.is_folder {
            self.publish_parts(written, extension).await?;
        } else if unfinished != destination {
            let moving = move || {
                unfinished.rename(&destination).and_then(|()| destination.parent().sync_folder())
            };
            self.step(moving).await?;
        }
        self.leftovers.clear();
        Ok(())
    }

    async fn publish_parts(&mut self, written: &[WrittenFile], extension: &str) -> Result<()> {
        let (parts, locking) = (self.parts.clone(), self.parts.clone());
        self.may_hold_lock = true;
        self.step(move || locking.lock()).await?;
        let move_of = |(index, file): (usize, &WrittenFile)| {
            (self.unfinished.join(&file.name), parts.file(index, extension))
        };
        let moves: Vec<_> = written.iter().enumerate().map(move_of).collect();
        self.leftovers.push(parts.mark());
        self.leftovers.extend(moves.iter().map(|(_, to)| to.clone()));

        let (mark, folder) = (parts.mark(), parts.folder.clone());
        self.step(move || mark.claim(NOTE).and_then(|()| folder.sync_folder())).await?;
        let moving = stream::iter(moves).map(|(from, to)| self.step(move || from.rename(&to)));
        moving.buffer_unordered(MOVES_AT_ONCE).try_collect::<()>().await?;
        let unfinished = self.unfinished.clone();
        let finishing = move || {
            // A task that was given up on may still be writing there, which does no harm.
            _ = unfinished.remove();
            parts.unlock()?;
            // The moves must be durable before the mark's removal is.
            parts.folder.sync_folder()?;
            parts.mark().remove()?;
            parts.folder.sync_folder()
        };
        self.step(finishing).await
    }

    fn step<F>(&self, work: F) -> impl Future<Output = Result<()>> + use<F>
    where
        F: FnOnce() -> Result<()> + Send + 'static,
    {
        let (steps, is_abandoned) = (self.steps.clone(), self.is_abandoned.clone());
        aside(move || {
            let _step = steps.read();
            if is_abandoned.load(Ordering::Acquire) { Ok(()) } else { work() }
        })
    }
}

impl Drop for Output {
    fn drop(&mut self) {
        self.is_abandoned.store(true, Ordering::Release);
        let (leftovers, steps) = (std::mem::take(&mut self.leftovers), self.steps.clone());
        let mark = self.parts.mark();
        if !leftovers.is_empty() {
            let locked = self.may_hold_lock.then(|| self.parts.clone());
            drop(aside(move || {
                drop(steps.write());
                // The last step may have removed the mark, which must outlast the files.
                if leftovers.contains(&mark) {
                    _ = mark.claim(NOTE);
                }
                let removed = leftovers.iter().rev().try_for_each(Location::remove);
                locked.as_ref().map_or(Ok(()), Parts::unlock).and(removed)
            }));
        }
    }
}
