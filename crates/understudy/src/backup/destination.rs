//! The directory that a backup is written to, which a failure leaves fit for another attempt.
//!
//! A backup that fails removes what it wrote. One whose gateway dies cannot, so the next backup
//! does. It knows such remains by their `unfinished` directory and the absence of a manifest, and
//! knows that nobody is still writing them because it can take their lock.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use super::{At, BackupError, Result, manifest};

/// Holds a directory for each table that has been saved.
pub const TABLES: &str = "tables";
/// Holds the lock, and the files that workers are writing, which have hexadecimal names.
pub const UNFINISHED: &str = "unfinished";
const LOCK: &str = "lock";

/// The sole right to write a backup to a directory.
pub struct Destination {
    root: PathBuf,
    lock: Option<File>,
}

impl Destination {
    /// Takes a directory that is new, or empty, or holds only what a failed backup left.
    pub fn claim(root: PathBuf) -> Result<Destination> {
        fs::create_dir_all(&root).at(&root)?;
        let was_empty = require_vacant(&root)?;
        let path = root.join(UNFINISHED).join(LOCK);
        let lock = fs::create_dir_all(root.join(UNFINISHED))
            .and_then(|()| File::create(&path))
            .at(&root)?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(BackupError::InUse(root)),
            // On a file system without locks, remains cannot be told from a backup that is running.
            Err(TryLockError::Error(_)) if was_empty => {}
            Err(TryLockError::Error(_)) => return Err(BackupError::Occupied(root)),
        }
        // Another backup may have finished just before the lock was taken.
        require_vacant(&root)?;
        remove_saved(&root).and_then(|()| fs::create_dir(root.join(TABLES))).at(&root)?;
        Ok(Destination { root, lock: Some(lock) })
    }

    /// Removes the unfinished files, and everything else unless the manifest has been written.
    pub fn close(mut self) {
        let _lock = self.lock.take();
        let is_complete = self.root.join(manifest::NAME).try_exists();
        let removed = is_complete
            .and_then(|is_complete| if is_complete { Ok(()) } else { remove_saved(&self.root) })
            .and_then(|()| fs::remove_dir_all(self.root.join(UNFINISHED)));
        if let Err(error) = removed {
            tracing::warn!(%error, path = %self.root.display(), "unfinished files are left in a \
                backup");
        }
    }
}

impl Drop for Destination {
    /// A backup that is abandoned is dropped on a thread that must not wait for a file system.
    fn drop(&mut self) {
        if let Some(lock) = self.lock.take() {
            let root = self.root.clone();
            _ = std::thread::Builder::new()
                .spawn(|| Destination { root, lock: Some(lock) }.close());
        }
    }
}

/// Fails if `root` holds anything but the remains of a backup. Says whether it is empty.
fn require_vacant(root: &Path) -> Result<bool> {
    let names = |directory: &Path| -> io::Result<Vec<String>> {
        fs::read_dir(directory)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    };
    let entries = names(root).at(root)?;
    let is_ours =
        |name: &String| [TABLES, UNFINISHED, manifest::TEMPORARY_NAME].contains(&name.as_str());
    let is_unfinished = |name: &String| name == LOCK || u64::from_str_radix(name, 16).is_ok();
    let holds_remains = entries.iter().all(is_ours)
        && names(&root.join(UNFINISHED)).is_ok_and(|files| files.iter().all(is_unfinished));
    if entries.is_empty() || holds_remains {
        Ok(entries.is_empty())
    } else {
        Err(BackupError::Occupied(root.to_owned()))
    }
}

fn remove_saved(root: &Path) -> io::Result<()> {
    let if_present = |removed: io::Result<()>| match removed {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        removed => removed,
    };
    if_present(fs::remove_file(root.join(manifest::TEMPORARY_NAME)))?;
    if_present(fs::remove_dir_all(root.join(TABLES)))
}
