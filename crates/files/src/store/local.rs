//! Files on a file system, which no symbolic link can lead out of their prefix.
//!
//! Checking a path and then opening it would leave time to swap a folder for a link. So a path is
//! first *pinned*: opened with `O_PATH`, which reads nothing and never blocks. The kernel is asked
//! where that descriptor really is, and the file is then reached through the descriptor alone.
//! `object_store`'s own file system follows links wherever they lead, and so is not used.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::PathBuf;

use understudy_host::is_exhaustion;
use understudy_values::{Result, SqlError, SqlState, checkpoint};

use super::{Listing, Readers, StoredFile, Wanted, not_found};
use crate::Location;

/// A file or a folder that is known to be within its location's prefix.
struct Pinned(File);

impl Pinned {
    fn of(location: &Location) -> Result<Pinned> {
        let opened =
            File::options().read(true).custom_flags(libc::O_PATH).open(location.to_string());
        let pinned = match opened {
            Ok(file) => Pinned(file),
            Err(error) => {
                // Whether something exists behind a link that leads out is not to be told either.
                if location.components.len() > location.confined_to
                    && (fs::read_link(location.to_string()).is_ok()
                        || Pinned::of(&location.parent())
                            .is_err_and(|it| it.state == SqlState::INSUFFICIENT_PRIVILEGE))
                {
                    return Err(location.outside());
                }
                return Err(failure(location, error));
            }
        };
        let root = location.prefix(location.confined_to.min(location.components.len()));
        let real_root = fs::canonicalize(root.to_string()).at(&root)?;
        let is_within = fs::read_link(pinned.path()).at(location)?.starts_with(real_root);
        match is_within && location.components.len() >= location.confined_to {
            true => Ok(pinned),
            false => Err(location.outside()),
        }
    }

    /// A path that leads to it for as long as it is pinned.
    fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.0.as_raw_fd()).into()
    }
}

/// Calls `change` with a path to the location's own entry in its folder. `change` must not follow
/// that entry if it is a link.
fn at_entry<T>(location: &Location, change: impl FnOnce(PathBuf) -> io::Result<T>) -> Result<T> {
    let folder = Pinned::of(&location.parent())?;
    change(folder.path().join(location.name())).at(location)
}

/// The file that is there, or `None` for a folder.
pub fn file(location: &Location) -> Result<Option<StoredFile>> {
    describe(&Pinned::of(location)?.0, location)
}

fn describe(file: &File, location: &Location) -> Result<Option<StoredFile>> {
    match file.metadata().at(location)? {
        found if found.is_file() => Ok(Some(StoredFile {
            location: location.clone(),
            bytes: found.len(),
            // The number of an inode may differ between the machines that mount a file system.
            version: format!("{}.{:09}", found.mtime(), found.mtime_nsec()),
        })),
        found if found.is_dir() => Ok(None),
        _ => Err(not_a_file(location)),
    }
}

/// An open file as it is now.
pub fn describe_open(file: &File, location: &Location) -> Result<StoredFile> {
    describe(file, location)?.ok_or_else(|| not_a_file(location))
}

pub fn open(location: &Location) -> Result<(File, StoredFile)> {
    let pinned = Pinned::of(location)?;
    let described = describe_open(&pinned.0, location)?;
    Ok((File::open(pinned.path()).at(location)?, described))
}

pub fn create(location: &Location, readers: Readers) -> Result<File> {
    let mode = if readers == Readers::Owner { 0o600 } else { 0o644 };
    at_entry(location, |path| File::options().write(true).create_new(true).mode(mode).open(path))
}

pub fn create_folder(location: &Location) -> Result<()> {
    match Pinned::of(location) {
        Err(error) if error.state == SqlState::UNDEFINED_FILE => {
            create_folder(&location.parent())?;
            let created = at_entry(location, |path| match fs::create_dir(path) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
                created => created,
            });
            created.and_then(|()| sync_folder(&location.parent()))
        }
        found => found.map(drop),
    }
}

pub fn sync_folder(location: &Location) -> Result<()> {
    let folder = Pinned::of(location)?;
    File::open(folder.path()).and_then(|folder| folder.sync_all()).at(location)
}

pub fn rename(from: &Location, to: &Location) -> Result<()> {
    let folder = Pinned::of(&from.parent())?;
    at_entry(to, |path| fs::rename(folder.path().join(from.name()), path))
}

pub fn remove(location: &Location) -> Result<()> {
    at_entry(location, |path| match fs::symlink_metadata(&path)?.is_dir() {
        true => fs::remove_dir_all(path),
        false => fs::remove_file(path),
    })
}

/// Adds the wanted files under `folder`. Links that form a circle end in the kernel's own error.
pub fn list(folder: &Location, wanted: &Wanted, found: &mut Listing) -> Result<()> {
    let pinned = Pinned::of(folder)?;
    for entry in fs::read_dir(pinned.path()).at(folder)? {
        checkpoint()?;
        let entry = entry.at(folder)?;
        let name = entry.file_name().into_string().map_err(|name| {
            SqlState::CHARACTER_NOT_IN_REPERTOIRE
                .error(format!("the name {name:?} in \"{folder}\" is not UTF-8"))
        })?;
        let location = folder.join(&name);
        found.has_links |= entry.file_type().is_ok_and(|kind| kind.is_symlink());
        if entry.path().is_dir() {
            found.pass_folders(&location, folder.components.len()..location.components.len());
            if wanted.may_lie_in(&location) {
                list(&location, wanted, found)?;
            }
        } else if wanted.includes(&location) {
            found.files.extend(file(&location)?);
        }
    }
    Ok(())
}

/// Leaves out each file that is only a link's name for another of them, as under `latest` beside
/// the folder that it leads to. One stays if its own folders put its rows in another partition.
pub fn without_aliases(folder: &Location, files: Vec<StoredFile>) -> Result<Vec<StoredFile>> {
    let real_path = |location: &Location| fs::canonicalize(location.to_string()).at(location);
    let (root, depth) = (real_path(folder)?, folder.components.len());
    let direct_path = |file: &Location| root.join(file.components[depth..].join("/"));
    let listed =
        BTreeMap::from_iter(files.iter().map(|it| (direct_path(&it.location), &it.location)));
    let mut kept = Vec::new();
    for file @ StoredFile { location, .. } in &files {
        checkpoint()?;
        let is_alias = listed.get(&real_path(location)?).is_some_and(|&original| {
            let mut folders = location.components.iter().rev().skip(1);
            original != location
                && folders.all(|it| !it.contains('=') || original.components.contains(it))
        });
        kept.extend((!is_alias).then(|| file.clone()));
    }
    Ok(kept)
}

/// Some of the names in a folder, or `None` if there is no folder.
pub fn sample(folder: &Location, most: usize) -> Result<Option<Vec<String>>> {
    let name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
    super::unless_missing(Pinned::of(folder).and_then(|pinned| {
        match fs::read_dir(pinned.path()) {
            Err(error) if error.kind() == ErrorKind::NotADirectory => Ok(None),
            entries => entries
                .and_then(|it| it.take(most).map(|it| it.map(name).map(Some)).collect())
                .at(folder),
        }
    }))
}

fn not_a_file(location: &Location) -> SqlError {
    SqlState::WRONG_OBJECT_TYPE.error(format!("\"{location}\" is not a regular file"))
}

pub fn failure(location: &Location, error: io::Error) -> SqlError {
    let state = match error.kind() {
        ErrorKind::NotFound => return not_found(location),
        ErrorKind::AlreadyExists => SqlState::DUPLICATE_FILE,
        ErrorKind::PermissionDenied => SqlState::INSUFFICIENT_PRIVILEGE,
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => SqlState::DISK_FULL,
        _ if is_exhaustion(&error) => SqlState::INSUFFICIENT_RESOURCES,
        _ => SqlState::IO_ERROR,
    };
    state.error(format!("could not use \"{location}\": {error}"))
}

pub trait At<T> {
    fn at(self, location: &Location) -> Result<T>;
}

impl<T> At<T> for io::Result<T> {
    fn at(self, location: &Location) -> Result<T> {
        self.map_err(|error| failure(location, error))
    }
}
