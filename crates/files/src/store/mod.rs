//! What can be done at a location, whichever kind of store it is in. All of it blocks.

mod answers;
mod choosing;
mod lakes;
mod local;
mod parts;
mod patience;
mod s3;
mod source;
#[cfg(test)]
mod tests;
mod upload;

use std::fs::File;
use std::io::{self, Read, Write};

use serde::{Deserialize, Serialize};
use understudy_values::{Result, SqlError, SqlState};

use choosing::{Listing, Wanted};
use local::At;
pub use parts::Parts;
use s3::Object;
pub use source::Source;
pub use upload::Permission;
use upload::Upload;

use crate::Location;

/// A file that was found, as it was at that time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredFile {
    pub location: Location,
    pub bytes: u64,
    /// Its time of modification, or a store's tag for its contents.
    pub version: String,
}

/// Who may read a new file on a file system. In a store, the bucket's policy decides.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Readers {
    Owner,
    Everybody,
}

impl Location {
    /// The size of the file that is there, or `None` if there is no file.
    pub fn size(&self) -> Result<Option<u64>> {
        Ok(self.file()?.map(|file| file.bytes))
    }

    fn file(&self) -> Result<Option<StoredFile>> {
        unless_missing(match self.is_local() {
            true => local::file(self),
            false => Object::at(self)?.describe().map(|it| Some(s3::stored(self.clone(), &it))),
        })
    }

    /// Whether it is a folder that exists. A store has none.
    pub fn is_folder(&self) -> Result<bool> {
        Ok(self.is_local() && unless_missing(local::file(self).map(|file| file.is_none()))?)
    }

    /// The files at any depth in this folder that are not hidden.
    pub fn visible_contents(&self) -> Result<Vec<StoredFile>> {
        let wanted = Wanted { depth: self.components.len(), pattern: None, includes_hidden: false };
        Ok(self.list(&wanted)?.files)
    }

    /// Every file at any depth in this folder, in order.
    pub fn contents(&self) -> Result<Vec<StoredFile>> {
        let wanted = Wanted { depth: self.components.len(), pattern: None, includes_hidden: true };
        Ok(self.list(&wanted)?.files)
    }

    fn list(&self, wanted: &Wanted) -> Result<Listing> {
        let mut found = Listing::default();
        if !self.is_local() {
            Object::at(self)?.list(wanted, &mut found)?;
        } else if self.is_folder()? {
            local::list(self, wanted, &mut found)?;
        }
        found.files.sort_by(|one, other| one.location.components.cmp(&other.location.components));
        Ok(found)
    }

    pub fn open(&self) -> Result<Source> {
        Source::open(self)
    }

    /// Starts a new file, whose folder must exist.
    pub fn create(&self, readers: Readers) -> Result<Target> {
        let sink = match self.is_local() {
            true => Sink::Local(local::create(self, readers)?),
            false => Sink::Store(Box::new(Upload::new(Object::at(self)?))),
        };
        Ok(Target { location: self.clone(), sink, bytes: 0 })
    }

    /// Makes a small file, or fails with `58P02` if there is one with other contents. The same ones
    /// are the caller's own, as when a request is sent again after its answer was lost.
    pub fn claim(&self, contents: &[u8]) -> Result<()> {
        let made = match self.is_local() {
            true => local::create(self, Readers::Owner)
                .and_then(|mut it| it.write_all(contents).at(self)),
            false => Object::at(self)?.put_new(contents.to_vec().into()),
        };
        match made {
            Err(error) if error.state == SqlState::DUPLICATE_FILE && self.holds(contents)? => {
                Ok(())
            }
            made => made,
        }
    }

    /// Whether a file is there, with just these contents.
    pub fn holds(&self, contents: &[u8]) -> Result<bool> {
        unless_missing(self.open().and_then(|source| {
            let mut found = Vec::new();
            let read = source.clone().take(contents.len() as u64 + 1).read_to_end(&mut found);
            read.map(|_| found == contents).map_err(|error| source.explain(error))
        }))
    }

    /// Makes this folder and any that it lies in, unless they exist.
    pub fn create_folder(&self) -> Result<()> {
        if self.is_local() { local::create_folder(self) } else { Ok(()) }
    }

    /// Makes durable the names that this folder has gained.
    pub fn sync_folder(&self) -> Result<()> {
        if self.is_local() { local::sync_folder(self) } else { Ok(()) }
    }

    /// Moves a file, over any that is there. A store makes a copy, of at most 5 GB.
    pub fn rename(&self, to: &Location) -> Result<()> {
        match self.is_local() {
            true => local::rename(self, to),
            false => Object::at(self)?.rename(&Object::at(to)?),
        }
    }

    /// Removes a file, or a folder with all that it holds, if there is one.
    pub fn remove(&self) -> Result<()> {
        unless_missing(match self.is_local() {
            true => local::remove(self),
            false => Object::at(self)?.remove(),
        })
    }
}

/// A file that is being written. It does no buffering, and its errors hold an [`SqlError`].
pub struct Target {
    location: Location,
    sink: Sink,
    bytes: u64,
}

enum Sink {
    Local(File),
    Store(Box<Upload>),
}

impl Target {
    /// For a name that may be written again. A store is asked not to let this file replace one that
    /// appears after it was sent, as it otherwise may if the request is slow and is given up.
    pub fn guarded(mut self, permission: Permission) -> Target {
        if let Sink::Store(upload) = &mut self.sink {
            upload.permission = Some(permission);
        }
        self
    }

    /// How much has been written.
    pub fn size(&self) -> u64 {
        self.bytes
    }

    /// Makes the contents durable, and gives their size.
    pub fn finish(self) -> Result<u64> {
        match self.sink {
            Sink::Local(file) => file.sync_all().at(&self.location)?,
            Sink::Store(upload) => upload.finish()?,
        }
        Ok(self.bytes)
    }

    /// The failure to write that lies behind an encoder's error, or else that error itself.
    pub fn explain(error: impl std::error::Error + 'static) -> SqlError {
        let outermost: &(dyn std::error::Error + 'static) = &error;
        let mut causes = std::iter::successors(Some(outermost), |&cause| cause.source());
        let own = causes
            .find_map(|it| it.downcast_ref::<io::Error>()?.get_ref()?.downcast_ref().cloned());
        own.unwrap_or_else(|| SqlState::IO_ERROR.error(format!("could not write a file: {error}")))
    }
}

impl Write for Target {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = match &mut self.sink {
            Sink::Local(file) => file.write_all(bytes).at(&self.location),
            Sink::Store(upload) => upload.write(bytes),
        };
        written.map_err(io::Error::other)?;
        self.bytes += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn not_found(location: &Location) -> SqlError {
    SqlState::UNDEFINED_FILE
        .error(format!("\"{location}\" does not exist"))
        .with_hint("Every machine must see the files at the same location.")
}

fn unless_missing<T: Default>(outcome: Result<T>) -> Result<T> {
    match outcome {
        Err(error) if error.state == SqlState::UNDEFINED_FILE => Ok(T::default()),
        outcome => outcome,
    }
}
