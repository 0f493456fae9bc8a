//! A worker's segment files, and the block cache through which all of its slices read them.
//!
//! A file is written once, under a name that no other file ever has, so nothing in the cache can go
//! stale. Every read names the checksum that it expects, which comes from the replicated state or
//! from a piece that has already been checked. No file is held open for longer than one visit, so a
//! damaged file is repaired just by putting the other copy's file in its place.
//!
//! Each slice's files lie in a directory named after it. The store does not sync files, and deletes
//! only one that it failed to write: only the layer that logs changes knows when either is due.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use understudy_budget::cache_bytes_now;
use understudy_formats::Format;
use understudy_host::{Disk, File, is_exhaustion};
use understudy_placement::{Incarnation, SliceId, WorkerId};

use crate::derived::{DerivedFiles, RESERVES_TO_KEEP, RESERVES_TO_WRITE};
use crate::file::{FileId, FileKind, HEADER_BYTES, Piece, header_for, is_intact};
use crate::subjects::Subjects;
use crate::{Result, Settings, StorageError};

/// What a read does when a piece is not in the cache. It is a type parameter so that code under the
/// slice's lock cannot reach the disk by mistake.
pub(crate) trait ReadMode {
    type Failure;

    fn miss<T>(read: impl FnOnce() -> Result<T>) -> std::result::Result<T, Self::Failure>;
}

/// Fails on a cache miss. It is for reads under the slice's lock.
pub(crate) struct CacheOnly;
pub(crate) struct NotCached;

impl ReadMode for CacheOnly {
    type Failure = NotCached;

    fn miss<T>(_: impl FnOnce() -> Result<T>) -> std::result::Result<T, NotCached> {
        Err(NotCached)
    }
}

impl From<NotCached> for StorageError {
    fn from(NotCached: NotCached) -> StorageError {
        StorageError::NotCached
    }
}

/// Reads the disk on a cache miss.
pub(crate) struct CacheOrDisk;

impl ReadMode for CacheOrDisk {
    type Failure = StorageError;

    fn miss<T>(read: impl FnOnce() -> Result<T>) -> Result<T> {
        read()
    }
}

/// What a [`Piece`] decodes to.
pub(crate) trait Decoded: Any + Send + Sync {
    fn memory_bytes(&self) -> usize;
}

/// A value through which a file can be read. The file is in use for as long as the value lives.
pub(crate) trait FileUser: Send + Sync + 'static {
    fn file(&self) -> FileId;

    /// The piece that holds the checksums of all the others.
    fn root(&self) -> Piece;
}

pub(crate) type DecodeResult<T> = std::result::Result<T, Box<dyn std::error::Error>>;

type CacheKey = (FileId, u64);

#[derive(Clone)]
struct Cached {
    decoded: Arc<dyn Any + Send + Sync>,
    bytes: usize,
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<CacheKey, Cached> for ByBytes {
    fn weight(&self, _: &CacheKey, cached: &Cached) -> u64 {
        (size_of::<(CacheKey, Cached)>() + cached.bytes) as u64
    }
}

/// The disk and the cache that all the slices of one worker share.
pub struct Store {
    pub(crate) settings: Settings,
    pub(crate) derived: DerivedFiles,
    pub(crate) subjects: Subjects,
    disk: Arc<dyn Disk>,
    worker: WorkerId,
    incarnation: Incarnation,
    files_named: AtomicU64,
    cache: Cache<CacheKey, Cached, ByBytes, FixedState>,
    /// Whoever can read a file holds its segment, so a file is in use for as long as one of these
    /// is alive.
    users: Mutex<BTreeMap<SliceId, Vec<Weak<dyn FileUser>>>>,
    /// Files that have left a slice's state, but whose pieces may still be cached.
    dropped: Mutex<Vec<FileId>>,
}

impl Store {
    /// The sizes that it was opened with.
    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// The names of new files include `worker` and `incarnation`, so no two stores may be given the
    /// same pair.
    pub fn new(
        disk: Arc<dyn Disk>,
        worker: WorkerId,
        incarnation: Incarnation,
        settings: Settings,
    ) -> Arc<Store> {
        const TYPICAL_PIECE_BYTES: u64 = 16 << 10;
        const MIN_SHARD_BYTES: u64 = 16 << 20;
        // The default number of shards depends on the machine, which a replayed simulation must
        // not.
        let options = OptionsBuilder::new()
            .shards((settings.cache_bytes / MIN_SHARD_BYTES).clamp(1, 16) as usize)
            .weight_capacity(settings.cache_bytes)
            .estimated_items_capacity((settings.cache_bytes / TYPICAL_PIECE_BYTES).max(64) as usize)
            .build()
            .expect("both capacities are given");
        let cache = Cache::with_options(
            options,
            ByBytes,
            FixedState::default(),
            DefaultLifecycle::default(),
        );
        let (files_named, users, dropped) = Default::default();
        Arc::new(Store {
            derived: DerivedFiles::new(disk.clone(), &settings),
            subjects: Subjects::default(),
            settings,
            disk,
            worker,
            incarnation,
            files_named,
            cache,
            users,
            dropped,
        })
    }

    /// The files of a slice that some state, snapshot, view, write or job in this process still
    /// needs.
    ///
    /// A new file is listed from before it is created. To find the files that can be deleted, list
    /// the directory first and call this second.
    pub fn files_in_use(&self, slice: SliceId) -> Vec<String> {
        let mut files = BTreeSet::new();
        let mut note = |user: &Weak<dyn FileUser>| {
            user.upgrade().map(|user| files.insert(user.file())).is_some()
        };
        self.users.lock().entry(slice).or_default().retain(|user| note(user));
        files.iter().map(FileId::to_string).collect()
    }

    /// Reads all that lies at `path`, and gives whether it is the file `name`. A missing file is
    /// not. A failure to read says nothing of the contents.
    pub fn is_intact(&self, name: &str, path: &str) -> io::Result<bool> {
        // Another system's file can have the same name, and a header that is right for it.
        let has_root = |bytes: &[u8]| self.root_of(name).is_none_or(|root| root.is_in(bytes));
        Ok(self.disk.read(path)?.is_some_and(|bytes| is_intact(name, &bytes) && has_root(&bytes)))
    }

    /// It is known only while the file is in use.
    fn root_of(&self, name: &str) -> Option<Piece> {
        let (folder, _) = name.split_once('/')?;
        let users = self.users.lock().iter().find(|it| it.0.to_string() == folder)?.1.clone();
        let mut alive = users.iter().rev().filter_map(Weak::upgrade);
        alive.find(|user| user.file().to_string() == name).map(|user| user.root())
    }

    pub(crate) fn note_user<U: FileUser>(&self, user: &Arc<U>) {
        self.users.lock().entry(user.file().slice).or_default().push(Arc::<U>::downgrade(user));
    }

    pub(crate) fn note_dropped(&self, files: impl Iterator<Item = FileId>) {
        self.dropped.lock().extend(files);
    }

    /// Whether [`evict_dropped_files`](Self::evict_dropped_files) has anything to do.
    pub fn has_dropped_files(&self) -> bool {
        !self.dropped.lock().is_empty()
    }

    /// Removes from the cache the pieces of files that have been dropped, which the cache would
    /// otherwise go on treating as popular. It visits the whole cache, so do not call it under a
    /// slice's lock.
    pub fn evict_dropped_files(&self) {
        let mut files = std::mem::take(&mut *self.dropped.lock());
        files.sort_unstable();
        self.cache.retain(|(file, _), _| files.binary_search(file).is_err());
    }

    /// Whether [`sweep_derived_files`](Self::sweep_derived_files) may have anything to do.
    pub fn may_have_derived_files(&self) -> bool {
        self.derived.may_exist()
    }

    /// Whether the disk has room to spare for a file that can be made again.
    pub fn has_room_to_derive(&self) -> bool {
        self.derived.has_room(RESERVES_TO_WRITE)
    }

    /// Whether such files should be deleted.
    pub fn is_short_of_room(&self) -> bool {
        !self.derived.has_room(RESERVES_TO_KEEP)
    }

    /// Deletes the secondary indexes of segments that are no longer in use, or all of them if the
    /// disk is short of room. It visits every file, so call it seldom.
    pub fn sweep_derived_files(&self) {
        let in_use = || {
            let users = Vec::from_iter(self.users.lock().values().flatten().cloned());
            users.iter().filter_map(|user| Some(user.upgrade()?.file())).collect()
        };
        self.derived.sweep(in_use)
    }

    /// The capacity that the cache should have beside the rest of the process, if that is far from
    /// what it has.
    pub fn due_capacity(&self) -> Option<u64> {
        const STEPS: u64 = 32;
        let (most, capacity) = (self.settings.cache_bytes, self.cache.capacity());
        let due = most.min(cache_bytes_now(self.cache.weight() as usize)? as u64);
        (due.abs_diff(capacity) > most / STEPS || (due == most && capacity < most)).then_some(due)
    }

    /// Gives the cache that capacity. It may free much, so do not call it under a slice's lock.
    pub fn fit_cache(&self) {
        if let Some(bytes) = self.due_capacity() {
            self.cache.set_capacity(bytes);
        }
    }

    pub(crate) fn keep<T: Decoded>(&self, key: CacheKey, decoded: T) -> Arc<T> {
        let (bytes, decoded) = (decoded.memory_bytes(), Arc::new(decoded));
        self.cache.insert(key, Cached { bytes, decoded: decoded.clone() });
        self.fit_cache();
        decoded
    }

    pub(crate) fn new_file(&self, slice: SliceId) -> FileId {
        let number = self.files_named.fetch_add(1, Ordering::Relaxed);
        FileId {
            slice,
            worker: self.worker,
            incarnation: self.incarnation,
            number,
            kind: FileKind::Segment,
            format: Format::CURRENT,
        }
    }

    /// Writes, without syncing it, the file that `user` names. `bytes` begin with room for the
    /// header.
    pub(crate) fn write<U: FileUser>(&self, user: U, mut bytes: Vec<u8>) -> Result<Arc<U>> {
        let (path, user) = (user.file().to_string(), Arc::new(user));
        let (header, body) = bytes.split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&header_for(&path, body));
        self.note_user(&user);
        match self.disk.create(&path).and_then(|created| created.write_at(0, &bytes)) {
            Ok(()) => Ok(user),
            Err(source) => {
                // The usual cause is a full disk, which half a file would keep full.
                let _ = self.disk.remove(&path);
                Err(StorageError::Unwritable { path, source })
            }
        }
    }

    pub(crate) fn load<R: ReadMode, T: Decoded>(
        &self,
        file: FileId,
        piece: &Piece,
        decode: impl FnOnce(Bytes) -> DecodeResult<T>,
    ) -> std::result::Result<Arc<T>, R::Failure> {
        self.load_from::<R, T>(&mut LazyFile::default(), file, piece, decode)
    }

    /// The same, for a caller that may go on to read more of the file.
    pub(crate) fn load_from<R: ReadMode, T: Decoded>(
        &self,
        opened: &mut LazyFile,
        file: FileId,
        piece: &Piece,
        decode: impl FnOnce(Bytes) -> DecodeResult<T>,
    ) -> std::result::Result<Arc<T>, R::Failure> {
        self.cached::<R, T>(file, piece.offset, || decode(opened.piece(self, file, piece)?))
    }

    /// What the cache has for an offset of a file, or else what `read` gives. Something that is not
    /// simply one piece takes an offset that no piece has.
    pub(crate) fn cached<R: ReadMode, T: Decoded>(
        &self,
        file: FileId,
        offset: u64,
        read: impl FnOnce() -> DecodeResult<T>,
    ) -> std::result::Result<Arc<T>, R::Failure> {
        self.cached_if::<R, T>(file, offset, || true, |_| read())
    }

    /// The same, but what is read enters the cache only if it `is_kept`, which `read` is told.
    pub(crate) fn cached_if<R: ReadMode, T: Decoded>(
        &self,
        file: FileId,
        offset: u64,
        is_kept: impl FnOnce() -> bool,
        read: impl FnOnce(bool) -> DecodeResult<T>,
    ) -> std::result::Result<Arc<T>, R::Failure> {
        if let Some(cached) = self.in_cache(file, offset) {
            return Ok(cached);
        }
        let is_kept = is_kept();
        R::miss(|| match read(is_kept) {
            Ok(decoded) if is_kept => Ok(self.keep((file, offset), decoded)),
            Ok(decoded) => Ok(Arc::new(decoded)),
            Err(error) => Err(unreadable(&file.to_string(), error)),
        })
    }

    pub(crate) fn in_cache<T: Decoded>(&self, file: FileId, offset: u64) -> Option<Arc<T>> {
        let cached = self.cache.get(&(file, offset))?;
        Some(cached.decoded.downcast().expect("an offset always has the same type"))
    }

    pub(crate) fn is_cached(&self, file: FileId, offset: u64) -> bool {
        self.cache.contains_key(&(file, offset))
    }

    /// Whether the cache can spend memory to save time, without pushing anything out.
    pub(crate) fn has_spare_room(&self) -> bool {
        self.cache.weight() < self.cache.capacity() / 4 * 3
    }
}

/// A descriptor for one file, which is opened when it is first needed.
#[derive(Default)]
pub(crate) struct LazyFile(Option<Arc<dyn File>>);

impl LazyFile {
    pub fn open(&mut self, store: &Store, file: FileId) -> io::Result<&dyn File> {
        let opened = match self.0.take() {
            Some(opened) => opened,
            None => store.disk.open(&file.to_string())?,
        };
        Ok(&**self.0.insert(opened))
    }

    pub fn piece(&mut self, store: &Store, file: FileId, piece: &Piece) -> DecodeResult<Bytes> {
        piece.checked(self.open(store, file)?.read_at(piece.offset, piece.length)?)
    }
}

fn unreadable(path: &str, error: Box<dyn std::error::Error>) -> StorageError {
    use StorageError::{Damaged, Exhausted};
    match error.downcast::<StorageError>().map_err(|other| other.downcast::<io::Error>()) {
        Ok(error) if matches!(*error, Damaged { .. } | Exhausted { .. }) => *error,
        Ok(error) => damaged(path, error),
        Err(Ok(source)) if is_exhaustion(&source) => {
            Exhausted { path: path.to_owned(), source: *source }
        }
        Err(Ok(error)) => damaged(path, error),
        Err(Err(error)) => damaged(path, error),
    }
}

fn damaged(path: &str, problem: impl ToString) -> StorageError {
    StorageError::Damaged { path: path.to_owned(), problem: problem.to_string() }
}
