//! The rule for when a directory that a worker has left may be deleted.
//!
//! That the worker serves elsewhere does not show that the directory has nothing of its own. It may
//! have the only intact copy of a file, the inputs of a file that is lost, or the only record of
//! another worker's commits. So it may go only when all of these hold:
//!
//! 1. Its files are that worker's, and that system's.
//! 2. Each slice of which it has a copy or a third worker's record has two current copies.
//! 3. Both of those have read back every file that the slice names, and found it intact.
//! 4. It has no commit that a salvage has given up.
//!
//! A copy that lacks a file which is intact here is given it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use understudy_council::Client;
use understudy_formats::unseal;
use understudy_host::{Bug, Disk, Host, SystemId, probe};
use understudy_placement::{Layout, Member, Position, SliceId, WorkerId};

use crate::bad_sectors::read_around_bad_sectors;
use crate::files::seed::{FileCheck, ask};
use crate::files::transfer::{CHUNK_BYTES, chunk_of};
use crate::log::{self, FileName, Record};
use crate::machine::{FilePath, slice_of_file};
use crate::messages::{BadSectors, Request};
use crate::recovery::checkpoint::{self, CheckpointFile};
use crate::third_copy::{self, file_stored_as, stored_path};

/// Why a former directory must stay.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Need {
    /// It is not what its name says.
    #[error("it holds the files of {0}")]
    Foreign(String),
    /// It cannot be told what is in it.
    #[error("it cannot be read: {0}")]
    Unreadable(String),
    /// It cannot be told which copies are current.
    #[error("the council does not answer")]
    NoCouncil,
    /// The directory may be needed to bring the slice back.
    #[error("it has rows of {0}, which does not have two current copies")]
    FewCopies(SliceId),
    /// It may be the only place where those commits are left.
    #[error("it has commits to {0} that a salvage gave up. Convert, move or delete its files")]
    GivenUp(SliceId),
    /// A file that is intact elsewhere, or may be so here, has yet to reach a copy.
    #[error("{file} has yet to be repaired on {worker}")]
    Unrepaired {
        /// A file that its slice names.
        file: FilePath,
        /// A worker that has a current copy of that slice.
        worker: WorkerId,
    },
    /// A file is intact nowhere, and nothing else keeps the directory. It may have pieces of that
    /// file, or older files with the same rows, which only an operator can make use of.
    #[error("it may have the rows of {file}, which is not intact on {worker}")]
    Damaged {
        /// A file that its slice names.
        file: FilePath,
        /// A worker that has a current copy of that slice.
        worker: WorkerId,
    },
}

/// A directory that `worker` has left, and in which no process is running.
#[derive(Clone)]
pub struct FormerDirectory {
    /// Its network and its threads are used, but not its disk.
    pub host: Host,
    /// Says which copies are current.
    pub council: Client,
    /// The council's.
    pub system: Option<SystemId>,
    /// The worker after which it is named.
    pub worker: WorkerId,
    /// The directory.
    pub disk: Arc<dyn Disk>,
}

/// What is known so far of whether a former directory may go.
pub struct Examination {
    directory: FormerDirectory,
    is_intact: FileCheck,
    own: BTreeSet<SliceId>,
    records: BTreeSet<SliceId>,
    ends: Ends,
    /// A process is asked about each file only until it has found that file intact.
    verified: BTreeSet<(Member, FilePath)>,
    /// In the latest pass, the files that are not intact here, and the workers that lack them.
    lacking: BTreeMap<FilePath, Vec<WorkerId>>,
}

/// The last position that a directory has of each slice.
type Ends = BTreeMap<SliceId, Position>;

impl FormerDirectory {
    /// Finds out whose the directory is, and what it holds.
    pub async fn examine(self, is_intact: FileCheck) -> Result<Examination, Need> {
        let (disk, layout) = (self.disk.clone(), self.council.map().layout.clone());
        let (system, worker) = (self.system, self.worker);
        let own = layout.slices_on(worker).map(|slice| slice.id).collect();
        let (records, ends) =
            self.host.compute(move || records_in(&*disk, &layout, system, worker)).await?;
        let (verified, lacking) = Default::default();
        Ok(Examination { directory: self, is_intact, own, records, ends, verified, lacking })
    }
}

impl Examination {
    /// The slices of other workers for which the directory has a third worker's record, or files.
    pub fn records(&self) -> &BTreeSet<SliceId> {
        &self.records
    }

    /// Succeeds if the directory may be deleted now.
    pub async fn require_redundant(&mut self) -> Result<(), Need> {
        let host = &self.directory.host;
        let records = self.records.iter().filter(|_| !host.planted(Bug::DeleteFormerRecord));
        let slices = Vec::from_iter(records.chain(&self.own).copied());
        let mut outcome = Ok(());
        // One slice's trouble must not keep another from being given a file.
        for &slice in &slices {
            for copy in self.current_copies(slice).await? {
                outcome = outcome.and(self.require_intact(slice, copy).await);
            }
        }
        self.lacking.clear();
        outcome?;
        // The reading may have taken long.
        for slice in slices {
            let copies = self.current_copies(slice).await?;
            if copies.len() < 2 {
                return Err(Need::FewCopies(slice));
            }
            for copy in copies {
                self.require_intact(slice, copy).await?;
            }
        }
        for (&slice, &end) in &self.ends {
            let is_given_up = self.directory.council.is_given_up(slice, end).await;
            if is_given_up.map_err(|_| Need::NoCouncil)? {
                return Err(Need::GivenUp(slice));
            }
        }
        let lacking = std::mem::take(&mut self.lacking).into_iter();
        match lacking.min_by_key(|(_, workers)| workers.len()) {
            Some((file, workers)) => Err(match workers[..] {
                [worker] => Need::Unrepaired { file, worker },
                _ => Need::Damaged { file, worker: workers[0] },
            }),
            None => Ok(()),
        }
    }

    async fn current_copies(&self, slice: SliceId) -> Result<Vec<Member>, Need> {
        let council = &self.directory.council;
        council.refresh_slices(vec![slice]).await.map_err(|_| Need::NoCouncil)?;
        Ok(council.map().roles(slice).copies().collect())
    }

    async fn require_intact(&mut self, slice: SliceId, copy: Member) -> Result<(), Need> {
        let (host, worker) = (&self.directory.host, copy.worker);
        let named: Option<Option<Vec<FilePath>>> =
            ask(host, worker, slice, Request::CurrentFiles(copy.incarnation)).await;
        let named = named.flatten().ok_or(Need::FewCopies(slice))?;
        let mut outcome = Ok(());
        // The reading would otherwise mend all that the second of these bugs does.
        let planted = [Bug::DeleteFormerFilesUnread, Bug::SeedUnderFinalName];
        for file in named.into_iter().filter(|_| !planted.iter().any(|&bug| host.planted(bug))) {
            if self.verified.contains(&(copy, file.clone())) {
                continue;
            }
            let lacks = ask::<bool>(host, worker, slice, Request::Lacks(file.clone())).await;
            if !lacks.ok_or(Need::FewCopies(slice))? {
                self.verified.insert((copy, file));
                continue;
            }
            match self.intact_path(&file).await {
                Ok(None) => self.lacking.entry(file).or_default().push(worker),
                Ok(Some(path)) if self.give(worker, slice, &file, &path).await => {
                    self.verified.insert((copy, file));
                }
                _ => outcome = Err(Need::Unrepaired { file, worker }),
            }
        }
        outcome
    }

    /// Where the directory has the file intact, if it does.
    async fn intact_path(&self, file: &str) -> io::Result<Option<String>> {
        let (is_intact, name) = (self.is_intact.clone(), file.to_owned());
        let find = move || {
            let mut found = Ok(None);
            for path in [name.clone(), stored_path(&name)] {
                match is_intact(&name, &path) {
                    Ok(true) => return Ok(Some(path)),
                    Ok(false) => {}
                    Err(error) => found = Err(error),
                }
            }
            found
        };
        self.directory.host.compute(find).await
    }

    /// Gives whether `worker` now has the file intact.
    async fn give(&self, worker: WorkerId, slice: SliceId, file: &str, path: &str) -> bool {
        let FormerDirectory { host, disk, .. } = &self.directory;
        for offset in (0..).step_by(CHUNK_BYTES as usize) {
            let (disk, path) = (disk.clone(), path.to_owned());
            let read = move || chunk_of(&*disk, &path, offset, BadSectors::Fail);
            let Ok(chunk) = host.compute(read).await else { break };
            let is_last = offset + CHUNK_BYTES >= chunk.file_bytes;
            let request = Request::Give { file: file.to_owned(), offset, chunk };
            if ask(host, worker, slice, request).await != Some(true) {
                break;
            } else if is_last {
                probe!("a file is repaired from a former directory");
                return true;
            }
        }
        false
    }
}

fn unreadable(error: impl ToString) -> Need {
    Need::Unreadable(error.to_string())
}

/// Fails if the directory is another's. It changes nothing, unlike recovery.
fn records_in(
    disk: &dyn Disk,
    layout: &Layout,
    system: Option<SystemId>,
    worker: WorkerId,
) -> Result<(BTreeSet<SliceId>, Ends), Need> {
    let list = |directory| disk.list(directory).map_err(unreadable);
    let (mut records, mut ends) = (BTreeSet::new(), Ends::new());
    let mut reach = |slice, position: Position| {
        let end = ends.entry(slice).or_default();
        *end = position.max(*end);
    };
    for name in list(log::DIRECTORY)?.iter().filter_map(|name| FileName::parse(name)) {
        let bytes = read_around_bad_sectors(disk, &name.path()).map_err(unreadable)?;
        for batch in log::batches(&bytes.unwrap_or_default(), name) {
            for (_, record) in batch.records().map_err(unreadable)? {
                if let Some((slice, [.., last])) = record.entries() {
                    reach(slice, last.position);
                }
                match record {
                    Record::Summary(summary) if summary.system != system => {
                        return Err(Need::Foreign("another system".to_owned()));
                    }
                    Record::Summary(summary) if summary.writer.worker != worker => {
                        return Err(Need::Foreign(summary.writer.worker.to_string()));
                    }
                    Record::Summary(summary) => {
                        summary.third_copies.iter().for_each(|(of, it)| reach(*of, it.span.last()));
                        records = summary.third_copies.into_keys().collect()
                    }
                    Record::ThirdCopyReset { slice, after: None } => _ = records.remove(&slice),
                    Record::ThirdCopyReset { slice, .. }
                    | Record::ThirdCopyEntries { slice, .. } => _ = records.insert(slice),
                    Record::ThirdCopySnapshot { slice, record } => {
                        reach(slice, record.span.last());
                        records.insert(slice);
                    }
                    Record::Entry { .. } => {}
                }
            }
        }
    }
    for slice in layout.slices_on(worker) {
        // One that is damaged has nothing to offer.
        if let Ok(Some(sealed)) = disk.read(&checkpoint::path_of(slice.id))
            && let Ok(CheckpointFile { checkpoint, .. }) = unseal(&sealed)
        {
            reach(slice.id, checkpoint.last());
        }
    }
    // The log may have been lost without the files.
    let mut folders = list("")?.into_iter().filter_map(|name| slice_of_file(&format!("{name}/")));
    if folders.any(|folder| layout.slices_on(worker).all(|slice| slice.id != folder)) {
        return Err(Need::Foreign("another worker".to_owned()));
    }
    let stored = list(third_copy::DIRECTORY)?;
    records.extend(stored.iter().filter_map(|name| slice_of_file(&file_stored_as(name)?)));
    match records.last() {
        Some(last) if last.0 as usize >= layout.slices().len() => {
            Err(Need::Foreign("another system".to_owned()))
        }
        _ => Ok((records, ends)),
    }
}
