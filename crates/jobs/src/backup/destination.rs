//! The directory that a backup is written to, which a failure leaves fit for another attempt.
//!
//! A backup that fails removes what it wrote. One whose gateway dies cannot, so the next backup
//! does. It knows such remains by their `unfinished` directory and the absence of a manifest, and
//! knows that nobody is still writing them because it can take their lock. A store has no lock that
//! ends with its holder, so there only the same command's next attempt removes them.
//!
//! An operator may also empty the directory and start again, while the first backup is still
//! running or its gateway is paused. That backup stops once it finds its lock gone, but it can be
//! paused between that test and its next step. So no step can touch the tables or the manifest of
//! another backup:
//!
//! - On a file system each step is a rename from or to a name of the backup's own in `unfinished`,
//!   and fails if that is gone.
//! - In a store each file's name has its [`JobId`], and a manifest never replaces another.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::Path;

use understudy_files::Location;
use understudy_values::{SqlError, SqlState};

use super::manifest::{Manifest, within};
use super::{At, JobId, Result, damaged, manifest};

/// Holds a directory for each table that has been saved.
pub const TABLES: &str = "tables";
/// Holds the lock, the owner's folder, and the files that workers are writing. Those two kinds have
/// hexadecimal names.
pub const UNFINISHED: &str = "unfinished";
const LOCK: &str = "lock";
/// The unfinished manifest of an earlier release.
const OLD_DRAFT: &str = "manifest.json.new";

/// The sole right to write a backup to a directory.
pub struct Destination {
    pub owner: Owner,
    lock: Option<Lock>,
}

/// Tells one backup from any other that is written to the same directory.
#[derive(Clone)]
pub struct Owner {
    pub root: Location,
    job: JobId,
}

/// The locked file, or in a store nothing but the existence of an object.
type Lock = Option<File>;

impl JobId {
    /// It must stand between dashes in the name of each file that is written to a store.
    pub(super) fn tag(self) -> String {
        format!("{:016x}-{:x}", self.command, self.attempt)
    }
}

impl Owner {
    fn signature(&self) -> Vec<u8> {
        format!("Backup {:016x} is being written here.\n", self.job.command).into_bytes()
    }

    fn own_folder(&self) -> Location {
        self.root.join(UNFINISHED).join(&self.job.tag())
    }

    /// Whether a file in a store is of this attempt, or of an earlier one of its command.
    fn has_written(&self, file: &Location) -> bool {
        let tag = |attempt| format!("-{}-", JobId { attempt, ..self.job }.tag());
        (0..=self.job.attempt).any(|attempt| file.name().contains(&tag(attempt)))
    }

    /// Fails if the directory is no longer this backup's.
    pub fn confirm(&self) -> Result<()> {
        match self.root.join(UNFINISHED).join(LOCK).holds(&self.signature())? {
            true => Ok(()),
            false => Err(damaged(&self.root, "was emptied while it was being written")),
        }
    }

    /// Makes the directory a backup.
    pub fn complete(&self, manifest: &Manifest) -> Result<()> {
        let (path, sealed) = (self.root.join(manifest::NAME), manifest::seal(manifest)?);
        if path.is_local() {
            let draft = self.own_folder().join(manifest::NAME);
            manifest::write_checked(&draft, &sealed)?;
            return draft.rename(&path).and_then(|()| self.root.sync_folder());
        }
        // A worker that was given up on may have finished a file all the same.
        let files = manifest.files().into_iter();
        self.remove_objects(
            &files.map(|(file, _)| within(&self.root, &file).to_string()).collect(),
        )?;
        path.claim(&sealed)?;
        if path.holds(&sealed)? {
            return Ok(());
        }
        self.confirm().and_then(|()| path.remove())?;
        Err(damaged(&path, "does not read back as it was written"))
    }

    fn remove_objects(&self, kept: &BTreeSet<String>) -> Result<()> {
        let found = self.root.join(TABLES).contents()?.into_iter().map(|it| it.location);
        let mut own = found.filter(|it| self.has_written(it) && !kept.contains(&it.to_string()));
        own.try_for_each(|file| file.remove())
    }

    /// Removes the unfinished files, and its tables too unless there is a manifest.
    fn clear_up(&self) -> Result<()> {
        let tables = self.root.join(TABLES);
        self.confirm()?;
        match self.root.join(manifest::NAME).size()? {
            Some(_) => {}
            None if tables.is_folder()? => tables.rename(&self.own_folder().join(TABLES))?,
            None if tables.is_local() => {}
            None => self.remove_objects(&BTreeSet::new())?,
        }
        // At worst this fails another backup that is still running.
        self.confirm().and_then(|()| self.root.join(UNFINISHED).remove())
    }
}

impl Destination {
    fn of(owner: Owner, lock: Lock) -> Destination {
        Destination { owner, lock: Some(lock) }
    }

    /// Takes a directory that is new, or empty, or holds only what a failed backup left.
    pub fn claim(root: Location, job: JobId) -> Result<Destination> {
        let owner = Owner { root: root.clone(), job };
        let lock = root.join(UNFINISHED).join(LOCK);
        if !root.is_local() {
            let is_own = |file: &Location| *file == lock || owner.has_written(file);
            return match lock.claim(&owner.signature()) {
                Err(error) if error.state == SqlState::DUPLICATE_FILE => Err(in_use(&root)),
                Err(error) => Err(error),
                Ok(()) => {
                    match root.contents().map(|all| all.iter().all(|it| is_own(&it.location))) {
                        Ok(true) => Ok(Destination::of(owner, None)),
                        listed => {
                            lock.remove().and(listed)?;
                            Err(occupied(&root))
                        }
                    }
                }
            };
        }
        root.create_folder()?;
        let was_empty = require_vacant(&root)?;
        create_closed(&lock.parent())?;
        let mut lock =
            File::options().create(true).append(true).open(lock.to_string()).at(&root)?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(in_use(&root)),
            // On a file system without locks, remains cannot be told from a backup that is running.
            Err(TryLockError::Error(_)) if was_empty => {}
            Err(TryLockError::Error(_)) => return Err(occupied(&root)),
        }
        let (tables, own) = (root.join(TABLES), owner.own_folder());
        own.create_folder()?;
        lock.set_len(0).and_then(|()| lock.write_all(&owner.signature())).at(&root)?;
        owner.confirm()?;
        // Another backup may have finished just before the lock was taken.
        require_vacant(&root)?;
        if tables.is_folder()? {
            tables.rename(&own.join(TABLES)).and_then(|()| own.join(TABLES).remove())?;
        }
        root.join(OLD_DRAFT).remove().and_then(|()| create_closed(&tables))?;
        Ok(Destination::of(owner, Some(lock)))
    }

    /// Removes the unfinished files, and everything else unless the backup is complete.
    pub fn close(mut self) {
        let _lock = self.lock.take();
        if let Err(error) = self.owner.clear_up() {
            tracing::warn!(%error, path = %self.owner.root, "a backup may leave unfinished files");
        }
    }
}

impl Drop for Destination {
    /// A backup that is abandoned is dropped on a thread that must not wait for a file system.
    fn drop(&mut self) {
        if let Some(lock) = self.lock.take() {
            let owner = self.owner.clone();
            _ = std::thread::Builder::new().spawn(|| Destination::of(owner, lock).close());
        }
    }
}

fn in_use(root: &Location) -> SqlError {
    SqlState::DUPLICATE_FILE.error(format!("another backup is being written to {root}"))
}

fn occupied(root: &Location) -> SqlError {
    SqlState::DUPLICATE_FILE.error(format!("{root} is not empty"))
}

/// Fails if `root` holds anything but the remains of a backup. Says whether it is empty.
fn require_vacant(location: &Location) -> Result<bool> {
    let root = location.to_string();
    let root = Path::new(&root);
    let names = |directory: &Path| -> io::Result<Vec<String>> {
        fs::read_dir(directory)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    };
    let entries = names(root).at(location)?;
    let is_ours = |name: &String| [TABLES, UNFINISHED, OLD_DRAFT].contains(&name.as_str());
    let is_unfinished = |name: &String| {
        name == LOCK || name.split('-').all(|it| u64::from_str_radix(it, 16).is_ok())
    };
    let holds_remains = entries.iter().all(is_ours)
        && names(&root.join(UNFINISHED)).is_ok_and(|files| files.iter().all(is_unfinished));
    if entries.is_empty() || holds_remains {
        Ok(entries.is_empty())
    } else {
        Err(occupied(location))
    }
}

/// Other users must not learn the tables' names, nor be able to take the lock.
fn create_closed(folder: &Location) -> Result<()> {
    folder
        .create_folder()
        .map(|()| understudy_host::real::privacy::close(Path::new(&folder.to_string())))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::backup::Image;

    #[test]
    fn a_backup_leaves_alone_the_one_that_has_taken_its_place() {
        let folder = tempfile::TempDir::new().unwrap();
        let path = folder.path().join("backup");
        let root = Location::parse(path.to_str().unwrap()).unwrap();
        let claim = |command| Destination::claim(root.clone(), JobId { command, attempt: 0 });
        let first = claim(1).unwrap();
        assert!(claim(2).is_err_and(|error| error.message.contains("another backup")));
        first.owner.confirm().unwrap();

        fs::remove_dir_all(&path).unwrap();
        let (second, saved) = (claim(3).unwrap(), path.join(TABLES).join("saved"));
        fs::write(&saved, "").unwrap();
        assert!(first.owner.confirm().is_err());
        // As if it had been paused just after each look at its lock.
        let sign = |owner: &Owner| fs::write(path.join(UNFINISHED).join(LOCK), owner.signature());
        sign(&first.owner).unwrap();
        let manifest = Manifest::new(Image { entries: Vec::new(), next_id: 1 }, 1);
        assert!(first.owner.complete(&manifest).is_err() && !path.join(manifest::NAME).exists());
        first.close();
        assert!(saved.exists());
        sign(&second.owner).unwrap();
        second.close();
        assert_eq!(fs::read_dir(&path).unwrap().count(), 0);
    }
}
