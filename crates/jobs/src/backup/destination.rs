//! The directory that a backup is written to, which a failure leaves fit for another attempt.
//!
//! A backup that fails removes what it wrote. One whose gateway dies cannot, so the next backup
//! does. It knows such remains by their `unfinished` directory and the absence of a manifest, and
//! knows that nobody is still writing them because it can take their lock. A store has no
//! lock that ends with its holder, so there the operator must remove them.
//!
//! An operator may also empty the directory and start again, while the first backup is still
//! running or its gateway is paused. That removes the lock. So each backup writes its own number
//! into the lock, and changes nothing more once that is gone.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::Path;

use understudy_files::Location;
use understudy_values::{SqlError, SqlState};

use super::{At, Result, damaged, manifest};

/// Holds a directory for each table that has been saved.
pub const TABLES: &str = "tables";
/// Holds the lock, and the files that workers are writing, which have hexadecimal names.
pub const UNFINISHED: &str = "unfinished";
const LOCK: &str = "lock";

/// The sole right to write a backup to a directory.
pub struct Destination {
    pub owner: Owner,
    lock: Option<Lock>,
    /// Set once the manifest has been written, and has been read back.
    pub is_complete: bool,
}

/// Tells one backup from any other that is written to the same directory.
#[derive(Clone)]
pub struct Owner {
    pub root: Location,
    number: u64,
}

/// The locked file, or in a store nothing but the existence of an object.
type Lock = Option<File>;

impl Owner {
    fn signature(&self) -> Vec<u8> {
        format!("Backup {:016x} is being written here.\n", self.number).into_bytes()
    }

    /// Fails if the directory is no longer this backup's.
    pub fn confirm(&self) -> Result<()> {
        match self.root.join(UNFINISHED).join(LOCK).holds(&self.signature())? {
            true => Ok(()),
            false => Err(damaged(&self.root, "was emptied while it was being written")),
        }
    }
}

impl Destination {
    fn of(owner: Owner, lock: Lock) -> Destination {
        Destination { owner, lock: Some(lock), is_complete: false }
    }

    /// Takes a directory that is new, or empty, or holds only what a failed backup left.
    pub fn claim(root: Location, number: u64) -> Result<Destination> {
        let owner = Owner { root: root.clone(), number };
        let lock = root.join(UNFINISHED).join(LOCK);
        if !root.is_local() {
            return match lock.claim(&owner.signature()) {
                Err(error) if error.state == SqlState::DUPLICATE_FILE => Err(in_use(&root)),
                Err(error) => Err(error),
                Ok(()) => match root.contents().map(|all| all.iter().all(|it| it.location == lock))
                {
                    Ok(true) => Ok(Destination::of(owner, None)),
                    listed => {
                        lock.remove().and(listed)?;
                        Err(occupied(&root))
                    }
                },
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
        // Another backup may have finished just before the lock was taken.
        require_vacant(&root)?;
        remove_saved(&root).and_then(|()| create_closed(&root.join(TABLES)))?;
        if let Err(error) = lock.set_len(0).and_then(|()| lock.write_all(&owner.signature())) {
            remove_saved(&root).and_then(|()| root.join(UNFINISHED).remove())?;
            return Err(error).at(&root);
        }
        Ok(Destination::of(owner, Some(lock)))
    }

    /// Removes the unfinished files, and everything else unless the backup is complete.
    pub fn close(mut self) {
        let (_lock, root) = (self.lock.take(), &self.owner.root);
        let remove = || -> Result<()> {
            self.owner.confirm()?;
            if !self.is_complete {
                root.join(manifest::NAME).remove()?;
                remove_saved(root)?;
            }
            root.join(UNFINISHED).remove()
        };
        if let Err(error) = remove() {
            tracing::warn!(%error, path = %root, "unfinished files may be left in a backup");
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
    let is_ours =
        |name: &String| [TABLES, UNFINISHED, manifest::TEMPORARY_NAME].contains(&name.as_str());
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

fn remove_saved(root: &Location) -> Result<()> {
    root.join(manifest::TEMPORARY_NAME).remove().and_then(|()| root.join(TABLES).remove())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backup_leaves_alone_the_one_that_has_taken_its_place() {
        let folder = tempfile::TempDir::new().unwrap();
        let path = folder.path().join("backup");
        let claim = |n| Destination::claim(Location::parse(path.to_str().unwrap()).unwrap(), n);
        let first = claim(1).unwrap();
        assert!(claim(2).is_err_and(|error| error.message.contains("another backup")));
        first.owner.confirm().unwrap();

        fs::remove_dir_all(&path).unwrap();
        let (second, saved) = (claim(3).unwrap(), path.join(TABLES).join("saved"));
        fs::write(&saved, "").unwrap();
        assert!(first.owner.confirm().is_err());
        first.close();
        assert!(saved.exists());
        second.close();
        assert_eq!(fs::read_dir(&path).unwrap().count(), 0);
    }
}
