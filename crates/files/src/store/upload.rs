//! Writing an object: in one request if it is small, and otherwise in parts.
//!
//! The request that makes the object appear is sent only by the thread that finishes the upload,
//! and only while its work is wanted. Once sent it cannot be taken back. So for a name that may be
//! written again it is treated as a commit: it needs a [`Permission`], it depends on the object
//! being still as it was then, and without a clear answer its outcome is unknown.

use bytes::Bytes;
use object_store::{Error, MultipartUpload, ObjectStoreExt, PutPayloadMut};
use tokio::task::JoinSet;
use understudy_values::{Result, SqlError, SqlState};

use super::patience::{LastRequest, Precondition};
use super::s3::{Object, connections};

/// An object has at most 10,000 parts, so this allows files of 160 GB.
const PART_BYTES: usize = 16 << 20;

/// Asked just before the request that makes an object appear.
pub type Permission = Box<dyn Fn() -> Result<()> + Send + Sync>;

/// An object that is being written. It appears, whole, only when it is finished.
pub struct Upload {
    object: Object,
    unsent: PutPayloadMut,
    /// Present from the first full part until the object has appeared.
    parts: Option<Box<dyn MultipartUpload>>,
    /// The one part that is sent while the next is filled.
    in_flight: JoinSet<object_store::Result<()>>,
    bytes: u64,
    checksum: crc32fast::Hasher,
    pub permission: Option<Permission>,
}

impl Upload {
    pub fn new(object: Object) -> Upload {
        let (unsent, in_flight, checksum) = Default::default();
        Upload { object, unsent, parts: None, in_flight, bytes: 0, checksum, permission: None }
    }

    pub fn write(&mut self, mut bytes: &[u8]) -> Result<()> {
        self.checksum.update(bytes);
        self.bytes += bytes.len() as u64;
        while !bytes.is_empty() {
            if self.unsent.content_length() == PART_BYTES {
                self.send_part()?;
            }
            let room = PART_BYTES - self.unsent.content_length();
            let (fitting, rest) = bytes.split_at(room.min(bytes.len()));
            self.unsent.push(Bytes::copy_from_slice(fitting));
            bytes = rest;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<()> {
        if self.parts.is_none() {
            let (whole, last) = (std::mem::take(&mut self.unsent).freeze(), self.last_request()?);
            let put = last.apply_to(self.object.store.put(&self.object.key, whole));
            self.object.wait(put).map_err(|error| self.qualify(&last, error))?;
            return self.ensure_stays_replaceable(&last);
        }
        self.send_part()?;
        self.await_part()?;
        let last = self.last_request()?;
        let parts = self.parts.as_mut().expect("a part has been sent");
        let completed = match self.object.wait(last.apply_to(parts.complete())) {
            // Some stores forget an upload when they complete it, and their answer may be lost.
            Err(error) if error.state == SqlState::UNDEFINED_FILE => {
                self.has_appeared().and_then(|it| if it { Ok(()) } else { Err(error) })
            }
            completed => completed.map(drop),
        };
        completed.map_err(|error| self.qualify(&last, error))?;
        self.parts = None;
        Ok(())
    }

    fn last_request(&self) -> Result<LastRequest> {
        let Some(permission) = &self.permission else {
            return Ok(LastRequest::new(Precondition::None));
        };
        let precondition = self.precondition();
        permission().map(|()| LastRequest::new(precondition))
    }

    /// A failure must not claim that the object is as it was, if the store may have the request.
    fn qualify(&self, last: &LastRequest, mut error: SqlError) -> SqlError {
        if self.permission.is_some() && last.is_in_doubt() {
            error.state = SqlState::STATEMENT_COMPLETION_UNKNOWN;
            error.message = format!("the outcome of the export is unknown: {}", error.message);
        }
        error
    }

    /// A success promises that the next export to this name will stay.
    fn ensure_stays_replaceable(&self, last: &LastRequest) -> Result<()> {
        if self.permission.is_none() || !last.may_recur() {
            return Ok(());
        }
        Err(SqlState::STATEMENT_COMPLETION_UNKNOWN
            .error("the outcome of the export is unknown: the store may write its file again")
            .with_detail(
                "The file is in place, but an unanswered attempt could replace a later one.",
            )
            .with_hint("Send the next export to another name."))
    }

    /// That the object is as it is now. Credentials that may only write get none.
    fn precondition(&self) -> Precondition {
        match self.object.describe() {
            Ok(found) => found.e_tag.map_or(Precondition::None, Precondition::HasTag),
            Err(error) if error.state == SqlState::UNDEFINED_FILE => Precondition::IsAbsent,
            _ => Precondition::None,
        }
    }

    fn send_part(&mut self) -> Result<()> {
        self.await_part()?;
        let object = &self.object;
        let parts = match &mut self.parts {
            Some(parts) => parts,
            none => none.insert(object.wait(object.store.put_multipart(&object.key))?),
        };
        let sending = parts.put_part(std::mem::take(&mut self.unsent).freeze());
        self.in_flight.spawn_on(sending, connections().handle());
        Ok(())
    }

    fn await_part(&mut self) -> Result<()> {
        self.object.wait(async {
            let Some(ended) = self.in_flight.join_next().await else { return Ok(()) };
            ended.map_err(|error| Error::Generic { store: "S3", source: error.into() })?
        })
    }

    /// Whether the object is there, with just what was written here.
    fn has_appeared(&self) -> Result<bool> {
        let (found, mut checksum) = (self.object.describe()?, crc32fast::Hasher::new());
        if found.size != self.bytes {
            return Ok(false);
        }
        for start in (0..found.size).step_by(PART_BYTES) {
            let end = found.size.min(start + PART_BYTES as u64);
            checksum.update(&self.object.read(start..end, found.e_tag.clone())?);
        }
        Ok(checksum.finalize() == self.checksum.clone().finalize())
    }
}

impl Drop for Upload {
    /// A store keeps the parts of an unfinished upload, and charges for them.
    fn drop(&mut self) {
        if let Some(mut parts) = self.parts.take() {
            let mut in_flight = std::mem::take(&mut self.in_flight);
            connections().spawn(async move {
                in_flight.shutdown().await;
                parts.abort().await
            });
        }
    }
}
