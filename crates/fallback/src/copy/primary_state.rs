//! The acting primary's bookkeeping for primary-backup replication: how far each entry has got, and
//! what to send next. No I/O happens here.
//!
//! Three watermarks move along the log: *received*, *replicated* and *committed*. The crate's
//! introduction defines them. The state lasts for as long as the copy stays the acting primary,
//! which may be for several epochs.
//!
//! # Invariants
//!
//! - A new primary first appends a no-op. As in Raft, nothing is replicated or committed before
//!   that entry is. So every position that the council records is above whatever a deposed
//!   primary went on writing, and whether a disk is new enough is a comparison of two positions.
//! - A request to the council may take effect at any later time, even after it has failed. So once
//!   the primary has asked for roles under which its watermarks would be wrong, it holds them still
//!   until it hears of a new epoch. [`Phase`] records this.
//! - Nothing is appended during a handback, so that the two logs are equal when the roles swap.

use std::collections::{BTreeMap, VecDeque};

use tokio::sync::oneshot;
use tokio::time::Instant;
use understudy_placement::{Epoch, Member, Position, Roles, SliceId, WorkerId};

use crate::copy::peer_progress::PeerProgress;
use crate::copy::stream::{SentMessage, Stream};
use crate::entry::Entry;
use crate::messages::{Ack, Append, Missed, Purpose, Refusal, Session};
use crate::settings::QUIET_TICKS;
use crate::sync_group::SyncGroup;

const MESSAGE_BYTES: u64 = 1 << 20;
/// New writes wait while the entries that some copy still needs come to more than this.
const MAX_TAIL_BYTES: u64 = 32 << 20;

/// Whether a change of roles is holding up the primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Normal,
    /// The watermarks are held still until the returning copy has passed them.
    Promoting,
    /// The slice is going back to its home primary. Nothing more is appended, and the entries in
    /// flight are left to commit.
    HandingBack,
    /// The council has been asked for new roles. The watermarks are held still until the epoch
    /// changes.
    AwaitingEpoch,
    /// The council has been asked for the handback. The watermarks are held still, and nothing is
    /// appended.
    AwaitingHandback,
}

/// How far a returning copy has got in catching up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// The live log is kept for it while it takes the backlog.
    Backlog,
    /// It follows the live log, and fetches files.
    Live,
    /// It has every file, and can be promoted once it has synced up to here.
    Ready(u64),
}

/// What keeps an entry safe from the loss of the acting primary's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Redundancy {
    Standby,
    /// The third worker stores the missed-change record, which begins after `base`.
    ThirdCopy {
        base: Position,
    },
    /// There is no third worker, and nothing is committed until there is one.
    Awaited,
    /// The entry is on this disk only, because the system has only two workers.
    None,
}

/// The other copy, to which the log is sent: the standby, or a stale copy that is catching up.
#[derive(Debug)]
pub struct Follower {
    pub member: Member,
    /// `None` for the standby.
    pub joining: Option<(Session, Stage)>,
    pub stream: Stream,
}

/// A log index that only rises, and the tasks that wait for it. Dropping it fails their waits.
#[derive(Debug, Default)]
pub struct Watermark {
    pub index: u64,
    waiting: BTreeMap<u64, Vec<oneshot::Sender<()>>>,
}

impl Watermark {
    /// Returns `None` if the watermark has already reached `index`.
    pub fn wait_for(&mut self, index: u64) -> Option<oneshot::Receiver<()>> {
        (index > self.index).then(|| {
            let (sender, receiver) = oneshot::channel();
            let waiting = self.waiting.entry(index).or_default();
            waiting.retain(|sender| !sender.is_closed());
            waiting.push(sender);
            receiver
        })
    }

    fn raise(&mut self, index: u64) {
        self.index = self.index.max(index);
        while let Some(first) = self.waiting.first_entry().filter(|first| *first.key() <= index) {
            first.remove().into_iter().for_each(|sender| _ = sender.send(()));
        }
    }
}

/// What a copy knows only while it is the acting primary.
#[derive(Debug)]
pub struct PrimaryState {
    /// The position of the no-op that this copy appended on becoming the primary.
    pub noop: Position,
    pub phase: Phase,
    pub follower: Option<Follower>,
    pub third_worker: Stream,
    pub received: Watermark,
    pub replicated: Position,
    pub committed: Watermark,
    /// The epoch of the last entry that this primary has committed.
    pub committed_in: Epoch,
    pub redundancy: Redundancy,
    /// The slice can have a third worker, so an evicted copy may depose this one. Without a
    /// standby, an entry is then received only once it is committed, or a lock could be granted
    /// that the successor knows nothing of.
    pub may_be_taken_over: bool,
    /// The council confirms that no third worker is to be had, so writes may be refused.
    pub is_stranded: bool,
    /// What the peer has asked for in this epoch, while the slice was stranded.
    pub peer_progress: PeerProgress,
    /// The replicated index that the follower was last sent.
    announced: u64,
    announcement_due: bool,
    /// The ticks since the follower was last sent anything.
    quiet_ticks: u32,
    /// The entries up to here are to be synced without delay.
    pub sync_upto: u64,
    /// Those up to here are to be synced with others, since nobody is waiting for them. Only a
    /// standby is asked for that, so without one this is not above `sync_upto`.
    pub leisurely_upto: u64,
    /// The last entry that has gone in a message at leisure, whose ack may be slow to come.
    pub sent_at_leisure: u64,
    /// The groups of the entries that the standby has yet to be asked to sync.
    unsent_groups: Vec<SyncGroup>,
    /// When the first entry after both of those was appended.
    pub lazy_since: Option<Instant>,
    /// The entries up to here are to be sent without delay. Later ones wait to share a message.
    pub send_upto: u64,
    /// The last entry that names new files.
    pub files_named_at: u64,
    last: Position,
    /// The entries that are not yet replicated, or that the follower has not yet received.
    tail: VecDeque<Entry>,
    tail_bytes: u64,
    attempts: u64,
}

impl PrimaryState {
    /// Starts the state of a new primary, which must append its no-op next. Any standby that
    /// `roles` name has the same log as this copy, durably.
    pub fn begin(roles: &Roles, last: Position, durable: Position) -> PrimaryState {
        // Attempts are numbered from the epoch, so that an ack from an earlier time as the primary
        // is never mistaken for a new one.
        let attempts = roles.epoch.0 << 32;
        let standby = |member| Follower {
            member,
            joining: None,
            stream: Stream::after(last.index, attempts),
        };
        PrimaryState {
            noop: Position { epoch: roles.epoch, index: last.index + 1 },
            phase: Phase::Normal,
            follower: roles.standby.map(standby),
            third_worker: Stream::after(0, attempts + 1),
            received: Watermark::default(),
            replicated: durable,
            committed: Watermark::default(),
            committed_in: Epoch::default(),
            redundancy: if roles.standby.is_some() {
                Redundancy::Standby
            } else {
                Redundancy::Awaited
            },
            may_be_taken_over: false,
            is_stranded: false,
            peer_progress: PeerProgress::default(),
            announced: 0,
            announcement_due: false,
            quiet_ticks: 0,
            sync_upto: last.index + 1,
            leisurely_upto: 0,
            sent_at_leisure: 0,
            unsent_groups: Vec::new(),
            lazy_since: None,
            send_upto: 0,
            files_named_at: 0,
            last,
            tail: VecDeque::new(),
            tail_bytes: 0,
            attempts: attempts + 1,
        }
    }

    /// Continues as the primary in a new epoch.
    pub fn continue_under(&mut self, roles: &Roles) {
        (self.phase, self.is_stranded) = (Phase::Normal, false);
        self.sync_upto = self.any_sync_upto();
        self.peer_progress = PeerProgress::default();
        self.third_worker = Stream::after(self.committed.index, self.new_attempt());
        let attempt = self.new_attempt();
        self.follower.take_if(|follower| follower.joining.is_none() && roles.standby.is_none());
        if let Some(follower) = &mut self.follower {
            follower.joining.take_if(|_| roles.standby == Some(follower.member));
            follower.stream.rewind(attempt);
        }
        assert_eq!(
            self.standby().map(|standby| standby.member),
            roles.standby,
            "only the primary promotes"
        );
    }

    fn new_attempt(&mut self) -> u64 {
        self.attempts += 1;
        self.attempts
    }

    pub fn standby(&self) -> Option<&Follower> {
        self.follower.as_ref().filter(|follower| follower.joining.is_none())
    }

    /// Keeps the live log after `joined_at`, which is not below the replicated position, for a
    /// returning copy.
    pub fn admit(&mut self, member: Member, session: Session, joined_at: u64) {
        assert!(self.standby().is_none(), "a copy is admitted while there is a standby");
        assert!(joined_at >= self.replicated.index, "the live log has been released");
        let mut stream = Stream::after(joined_at, self.new_attempt());
        // The returning copy has promised nothing about its disk until it is asked to sync.
        (stream.durable, stream.sync_requested, stream.sync_offered) = (0, 0, 0);
        self.follower = Some(Follower { member, joining: Some((session, Stage::Backlog)), stream });
    }

    pub fn push(&mut self, entry: Entry) {
        assert!(self.takes_entries(), "an entry is appended during a handback");
        assert!(entry.position >= self.noop, "an entry comes before the primary's no-op");
        self.last = entry.position;
        self.tail_bytes += entry.bytes();
        self.tail.push_back(entry);
    }

    /// Has the other workers sync every entry so far. The standby waits for the rest of `group`.
    pub fn request_sync(&mut self, group: SyncGroup) {
        if self.standby().is_some() && self.sync_upto < self.last.index {
            self.unsent_groups.push(group);
        }
        (self.sync_upto, self.lazy_since) = (self.last.index, None);
    }

    pub fn request_sync_at_leisure(&mut self) {
        assert!(self.standby().is_some(), "a third worker is asked to sync at leisure");
        (self.leisurely_upto, self.lazy_since) = (self.last.index, None);
    }

    /// The entries up to here will be synced without being asked for again.
    pub fn any_sync_upto(&self) -> u64 {
        self.sync_upto.max(self.leisurely_upto)
    }

    /// True once the no-op is replicated. Until then this primary commits nothing.
    pub fn is_established(&self) -> bool {
        self.replicated >= self.noop
    }

    pub fn takes_entries(&self) -> bool {
        !matches!(self.phase, Phase::HandingBack | Phase::AwaitingHandback)
    }

    pub fn is_congested(&self) -> bool {
        self.tail_bytes > MAX_TAIL_BYTES
    }

    pub fn has_drained(&self) -> bool {
        self.committed.index == self.last.index
    }

    /// No copy will ask again for an entry up to here, or for a file because such an entry names
    /// it.
    pub fn released(&self) -> u64 {
        // That an entry has been committed shows that the third worker, if there is one, has it
        // too.
        self.replicated
            .index
            .min(self.committed.index)
            .min(self.follower.as_ref().map_or(u64::MAX, |follower| follower.stream.received))
    }

    /// Advances the watermarks, given how far this copy's own log is durable.
    pub fn advance(&mut self, durable: u64) {
        if !matches!(self.phase, Phase::Normal | Phase::HandingBack) {
            return;
        }
        let standby = self.standby().map(|standby| &standby.stream);
        let replicated = durable.min(standby.map_or(u64::MAX, |stream| stream.durable));
        let received = standby.map(|stream| stream.received);
        if replicated > self.replicated.index && replicated >= self.noop.index {
            self.replicated = self.position_at(replicated);
        }
        let committed = match self.redundancy {
            Redundancy::Standby | Redundancy::None => self.replicated.index,
            Redundancy::ThirdCopy { .. } => self.replicated.index.min(self.third_worker.durable),
            Redundancy::Awaited => 0,
        };
        if self.is_established() && committed > self.committed.index {
            let position = self.position_at(committed);
            self.committed_in = position.epoch;
            assert!(position >= self.noop, "an entry commits before the no-op");
            self.committed.raise(committed);
        }
        let alone = if self.may_be_taken_over { self.committed.index } else { self.last.index };
        self.received.raise(received.unwrap_or(alone));
        let released = self.released();
        while let Some(entry) = self.tail.pop_front_if(|entry| entry.position.index <= released) {
            self.tail_bytes -= entry.bytes();
        }
    }

    /// A bug that the simulator plants to test its checkers: it commits what only this copy is
    /// known to have synced.
    pub fn commit_too_soon(&mut self, upto: u64) {
        self.committed.raise(upto);
    }

    fn position_at(&self, index: u64) -> Position {
        self.tail[self.tail.len() - 1 - (self.last.index - index) as usize].position
    }

    fn entries_after(&self, index: u64) -> Vec<Entry> {
        let mut bytes = 0;
        let entries = self.tail.range(self.tail.len() - (self.last.index - index) as usize..);
        let fitting = entries.take_while(|entry| {
            let before = bytes;
            bytes += entry.bytes();
            before < MESSAGE_BYTES
        });
        fitting.cloned().collect()
    }

    /// The entries that this primary has appended and not yet committed.
    pub fn uncommitted(&self) -> impl Iterator<Item = &Entry> {
        self.tail.iter().skip_while(|entry| entry.position.index <= self.committed.index)
    }

    /// What the next message to the follower is for, if one is due.
    fn owed_to_follower(&self) -> Option<Purpose> {
        let Follower { joining, stream, .. } = self.follower.as_ref()?;
        let must_wait = match joining {
            Some((_, Stage::Backlog)) => true,
            // It takes entries without their files. If this copy were lost, it could get only
            // those of committed entries, from the third worker.
            Some((_, Stage::Live)) => self.files_named_at > self.committed.index,
            Some((_, Stage::Ready(_))) | None => false,
        };
        if must_wait || !stream.has_room() {
            None
        } else if stream.sync_requested < self.sync_upto {
            Some(Purpose::Sync)
        } else if stream.sent < self.send_upto.max(self.sync_upto) {
            Some(Purpose::Receive)
        } else if stream.sync_offered < self.leisurely_upto {
            Some(Purpose::SyncAtLeisure)
        } else {
            let purpose = joining.map_or(Purpose::AnnounceAtLeisure, |_| Purpose::Receive);
            self.announcement_due.then_some(purpose)
        }
    }

    /// A returning copy is the standby from the moment that the council promotes it, whether or not
    /// this primary ever hears of that, so it must have the files of every entry by then.
    pub fn joiner_may_lack_files(&self) -> bool {
        self.follower.as_ref().is_some_and(|Follower { joining, stream, .. }| {
            matches!(joining, Some((_, Stage::Ready(_)))) && stream.received < self.files_named_at
        })
    }

    fn owes_third_worker(&self) -> bool {
        matches!(self.redundancy, Redundancy::ThirdCopy { .. })
            && self.is_established()
            && self.third_worker.has_room()
            && self.third_worker.sent < self.sync_upto
    }

    pub fn has_messages(&self) -> bool {
        self.owed_to_follower().is_some() || self.owes_third_worker()
    }

    pub fn next_append(
        &mut self,
        slice: SliceId,
        roles: Roles,
    ) -> Option<(Member, Append, SentMessage)> {
        let (purpose, sent) = (self.owed_to_follower()?, self.follower.as_ref()?.stream.sent);
        let entries = self.entries_after(sent);
        let upto = entries.last().map_or(self.last, |entry| entry.position);
        if purpose.is_at_leisure() {
            self.sent_at_leisure = upto.index;
        }
        (self.announced, self.announcement_due, self.quiet_ticks) =
            (self.replicated.index, false, 0);
        let Follower { member, joining, stream } = self.follower.as_mut()?;
        let session = joining.map(|(session, _)| session);
        let (replicated, groups) = (self.replicated, std::mem::take(&mut self.unsent_groups));
        let append = Append { slice, roles, session, entries, upto, replicated, purpose, groups };
        Some((*member, append, stream.record_sent(upto.index, purpose)))
    }

    pub fn next_missed(
        &mut self,
        slice: SliceId,
        roles: &Roles,
    ) -> Option<(WorkerId, Missed, SentMessage)> {
        let Redundancy::ThirdCopy { base } = self.redundancy else { return None };
        let to = roles.third_worker.filter(|_| self.owes_third_worker())?;
        // It needs every entry, and backfills those that are no longer in memory.
        let in_memory_after = self.last.index - self.tail.len() as u64;
        let entries = self.entries_after(self.third_worker.sent.max(in_memory_after));
        let upto = entries.last().map_or(self.last, |entry| entry.position);
        let missed = Missed {
            to: to.incarnation,
            slice,
            epoch: roles.epoch,
            survivor: roles.acting,
            base,
            replicated: self.replicated.min(upto),
            entries,
            upto,
        };
        Some((to.worker, missed, self.third_worker.record_sent(upto.index, Purpose::Sync)))
    }

    pub fn take_ack(&mut self, message: SentMessage, ack: Ack) {
        let streams = self
            .follower
            .iter_mut()
            .map(|follower| &mut follower.stream)
            .chain([&mut self.third_worker]);
        let Some(stream) = streams.into_iter().find(|stream| stream.owns(message)) else { return };
        match ack {
            Ok(()) => stream.acknowledge(message),
            Err(Refusal::Unwilling) => stream.refused = true,
            Err(refusal) => {
                stream.has_no_room |= matches!(refusal, Refusal::NoRoom);
                if let Refusal::Backfilling { fetched_bytes } = refusal {
                    stream.note_backfill(fetched_bytes);
                }
                self.attempts += 1;
                stream.rewind(self.attempts);
            }
        }
    }

    /// Whether entries have waited long enough for a write that would take them along.
    pub fn has_overdue_entries(&self) -> bool {
        self.any_sync_upto() < self.last.index && self.is_done_waiting()
    }

    /// Only a standby that has heard of every file can be left uninformed.
    fn is_done_waiting(&self) -> bool {
        self.quiet_ticks >= QUIET_TICKS
            || self.standby().is_none()
            || self.announced < self.files_named_at.max(self.noop.index)
    }

    /// Counts one tick against any stream that is awaited and has made no progress.
    pub fn tick(&mut self) {
        self.quiet_ticks = self.quiet_ticks.saturating_add(1);
        // The follower checkpoints only what it knows to be replicated, and on an idle slice no
        // later entry tells it.
        self.announcement_due = self.follower.is_some()
            && self.announced < self.replicated.index
            && self.is_done_waiting();
        let (congested, established) = (self.is_congested(), self.is_established());
        let sync_upto = self.any_sync_upto();
        if let Some(Follower { joining, stream, .. }) = &mut self.follower {
            let in_backlog = matches!(joining, Some((_, Stage::Backlog)));
            stream.tick(if in_backlog { congested } else { stream.durable < sync_upto });
        }
        let is_awaited = matches!(self.redundancy, Redundancy::ThirdCopy { .. })
            && self.third_worker.durable < self.sync_upto.min(self.replicated.index);
        self.third_worker.tick(established && is_awaited);
    }
}
