//! The messages that workers send each other about their slices.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use understudy_formats::Encoded;
use understudy_placement::{Epoch, Incarnation, Member, Position, Roles, SliceId};

use crate::entry::Entry;
use crate::machine::FilePath;
use crate::sync_group::SyncGroup;

/// A request to the `Ping` service. The answer is a [`HeartbeatReply`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub from: Member,
    /// Hold the answer for up to this long.
    pub linger: std::time::Duration,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HeartbeatReply {
    pub incarnation: Incarnation,
    /// For how long it kept the heartbeat. The rest of the round trip was the network's.
    pub lingered: Duration,
    /// The longest that the disk has lately held up a sync of the log, or the thread for commits.
    pub sync_latency: Duration,
    /// The same, of only the syncs that have ended.
    pub slowest_sync: Duration,
    /// For how long the disk has left its oldest call of any kind unanswered.
    pub disk_wait: Duration,
    /// For how long its other tasks have done nothing.
    pub stuck_for: Duration,
    /// Its tasks have lately had to wait a long time for the processor.
    pub busy: bool,
    pub disk_space: DiskSpace,
    pub leaving: bool,
    /// Its own calls get through neither to the asker nor to anybody else.
    pub cannot_call: bool,
}

/// A request to the `Replication` service, with everything that one worker has for another. The
/// answer has an [`Ack`] for each item, and is sent once every item that asks for a sync is
/// durable.
pub type ReplicationRequest = Vec<Item>;

#[derive(Debug, Serialize, Deserialize)]
pub enum Item {
    Append(Append),
    Missed(Missed),
}

/// Entries for the other copy.
#[derive(Debug, Serialize, Deserialize)]
pub struct Append {
    pub slice: SliceId,
    /// The roles are sent in full, so that news of a new epoch travels with its first entry.
    pub roles: Roles,
    /// Present while the other copy is catching up.
    pub session: Option<Session>,
    pub entries: Vec<Entry>,
    /// How far this message and the earlier ones reach.
    pub upto: Position,
    pub replicated: Position,
    pub purpose: Purpose,
    /// A prompt sync may wait until one of these is complete, unless there are none.
    pub groups: Vec<SyncGroup>,
}

/// What the ack of a message stands for, and whether anybody is waiting for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Purpose {
    /// The entries are in memory.
    Receive,
    /// They are durable.
    Sync,
    /// The same, but the message and the sync may each wait to share another's.
    SyncAtLeisure,
    /// Like `Receive`, for a message that is sent only to say how far the log is replicated.
    AnnounceAtLeisure,
}

impl Purpose {
    pub fn syncs(self) -> bool {
        matches!(self, Purpose::Sync | Purpose::SyncAtLeisure)
    }

    pub fn is_at_leisure(self) -> bool {
        matches!(self, Purpose::SyncAtLeisure | Purpose::AnnounceAtLeisure)
    }
}

/// Entries for the third worker, which the evicted copy is missing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Missed {
    pub to: Incarnation,
    pub slice: SliceId,
    pub epoch: Epoch,
    pub survivor: Member,
    /// The last position that both copies are known to have synced.
    pub base: Position,
    /// The survivor can replay its log up to here.
    pub replicated: Position,
    pub entries: Vec<Entry>,
    /// The message is to be refused until the record reaches this, its last position.
    pub upto: Position,
}

/// The answer to one item of a [`ReplicationRequest`].
pub type Ack = Result<(), Refusal>;

/// Why an item was not acknowledged, and so what its sender should do.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Refusal {
    /// Something earlier is missing: send it all again.
    Gap,
    /// The sender's epoch is over.
    Outdated(Roles),
    /// Sending again will not help: the roles must change.
    Unwilling,
    /// The third worker is fetching what its missed-change record lacks: send it again. The count
    /// rises meanwhile.
    Backfilling { fetched_bytes: u64 },
    /// The third worker's disk has no room for a file of the record: appoint another, or else send
    /// it again.
    NoRoom,
}

/// Identifies one attempt to catch up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Session(pub u64);

/// A request to the `Transfer` service. Each is about one slice.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// To the peer of a restarted copy. The answer is [`PeerLogReport`].
    AskPeer { from: Member, roles: Roles },
    /// To a restarted peer that is behind: it takes the sender's log up to there. The answer is
    /// [`PeerLogReport`].
    Equalize { from: Member, roles: Roles, upto: Position },
    /// To the third worker, from the evicted copy: it is to refuse the survivor for the rest of the
    /// epoch. The answer is whether it does, which it will only if it has lost the survivor too.
    /// It is `None` if it cannot say yet, as just after a restart.
    Fence(Roles),
    /// To a third worker. The answer is the `Span` of the missed-change record that it stores, if
    /// any, once that is durable.
    ThirdCopy,
    /// Asks which of the files a third worker stores, or the other copy has on its disk.
    Stored(Vec<FilePath>),
    /// Asks the third worker to fetch these files. The answer says only that it has tried.
    Store { survivor: Member, epoch: Epoch, files: Vec<FilePath> },
    /// From the third worker. The answer is [`Retained`], if the copy is the acting primary in this
    /// epoch.
    Retained { epoch: Epoch, files: Vec<FilePath> },
    /// From the third worker. The answer is a [`RecordSnapshot`], if the copy is the acting primary
    /// in this epoch.
    Snapshot { epoch: Epoch },
    /// To a third worker. The answer is the sealed position and snapshot with which its record
    /// begins, if it does.
    StoredSnapshot,
    /// Asks to catch up. The answer is an optional [`Admission`]. Without a `last` position, the
    /// backlog is a snapshot. `claimed_in` is the last epoch in which the sender asked the council
    /// for the slice.
    Join { from: Member, last: Option<Position>, claimed_in: Option<Epoch> },
    /// Asks for the next entries of the missed-change record.
    Replay { after: Position, upto: u64 },
    /// Reports progress in catching up. The answer is whether the session is still open.
    Report { session: Session, ready: bool },
    /// Asks for the sizes of those of the files that are there.
    Sizes(Vec<FilePath>),
    /// Asks for the file's checksum, which is given only if the file is complete.
    Checksum(FilePath),
    /// Reads part of a file. The answer is a [`Chunk`], or why there is none.
    Read { file: FilePath, offset: u64, bad_sectors: BadSectors },
    /// Asks the other copy to fetch these files. The answer is a result with [`PullFailure`].
    Pull(Vec<FilePath>),
    /// Asks whether the disk can take a large write of this many bytes.
    HasRoom(u64),
    /// Asks for a piece of a [long reply](Reply::Long) or, with no offset, that it be kept.
    Piece { name: u64, offset: Option<usize> },
    /// Asks for a [`DiskReport`].
    DiskSpace,
    /// Asks for the digest of the snapshot that was saved at this position.
    Digest(Position),
    /// Asks for the files that the state names, with their sizes, if the copy is the acting
    /// primary.
    NamedFiles,
    /// Asks the acting primary what is wrong with a file. The answer is an optional [`Defect`].
    Defect(FilePath),
    /// Asks whether the copy is the acting primary.
    IsActing,
    /// Asks the acting primary for the files that its entries up to here name and that no third
    /// worker is known to have, with their sizes.
    UncommittedFiles { upto: u64 },
    /// Asks for the files that the state names. The answer is `None` unless the copy is current,
    /// and is that of this process.
    CurrentFiles(Incarnation),
    /// Asks whether the state names the file, and no holder has it intact. It is read to find out.
    Lacks(FilePath),
    /// Gives the next part of such a file. The answer is whether it was taken and, for the last,
    /// whether the file is now intact.
    Give { file: FilePath, offset: u64, chunk: Chunk },
    /// From a worker that has a record of the slice. The answer is `None` unless the copy is the
    /// acting primary, and otherwise whether any worker that is to relieve the asker has done so.
    IsRecordRelieved,
}

/// What a read does about the parts of a file that the device cannot read.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum BadSectors {
    Fail,
    GiveZeros,
}

/// Why the acting primary cannot give a file that its state names.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Defect {
    Missing,
    Damaged,
    Unreadable,
}

/// A peer's answer to a copy that is attempting last-copy recovery.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum PeerLogReport {
    /// The peer is current, or has heard of a later epoch, so there is nothing to recover.
    Roles(Roles),
    /// It has restarted too.
    Restarted(CopyReport),
}

/// What a restarted worker has of a slice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyReport {
    pub member: Member,
    pub last: Position,
    pub has_all_files: bool,
}

/// The acting primary keeps the live log after `joined_at` for this session.
#[derive(Debug, Serialize, Deserialize)]
pub struct Admission {
    pub session: Session,
    pub roles: Roles,
    pub joined_at: Position,
    pub backlog: Backlog,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Backlog {
    MissedChanges { bytes: u64 },
    Snapshot(Encoded),
}

/// The survivor's machine at a position that is replicated, for a third worker to store.
#[derive(Debug, Serialize, Deserialize)]
pub struct RecordSnapshot {
    pub position: Position,
    pub encoded: Encoded,
    /// The last position that both copies are known to have synced.
    pub base: Position,
    /// The files that it names, less those that the evicted copy is known to have.
    pub missed_files: Vec<FilePath>,
}

/// Which of some files the acting primary still has.
#[derive(Debug, Serialize, Deserialize)]
pub struct Retained {
    /// With their sizes.
    pub files: BTreeMap<FilePath, u64>,
    /// It has not given these up, but cannot open them just now.
    pub unreadable: Vec<FilePath>,
    /// It has not given these up, but they are not on its disk.
    pub missing: Vec<FilePath>,
    /// The others were dropped by entries up to here.
    pub as_of: Position,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub file_bytes: u64,
    pub bytes: Bytes,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum PullFailure {
    DiskFull,
    Other(String),
}

/// How much of a worker's disk is free.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskSpace {
    /// Less than the reserve.
    Full,
    /// More, but it has refused a large write or a new file. A peer with `needed` free bytes would
    /// take that, and have a reserve to spare.
    Short { needed: u64 },
    /// Less than twice the reserve.
    Low,
    #[default]
    Ample,
}

/// A reply of the `Transfer` service.
#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Whole(Bytes),
    /// It must be fetched in pieces, by this name.
    Long {
        name: u64,
        length: usize,
    },
}

/// What explains a write that a disk has refused.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DiskReport {
    /// It is far enough from being full to take the small writes of a disk that is.
    pub has_spare_room: bool,
    pub space: DiskSpace,
    pub was_lately_full: bool,
    pub free_bytes: u64,
}
