//! One worker's copy of one slice: its state machine and its log, under one lock.
//!
//! This layer holds the state and the few steps that keep it consistent: adopting new roles,
//! logging an entry, and waking whoever waits. The protocols are functions in higher layers that
//! take a [`SliceCopy`].
//!
//! # Invariants
//!
//! - The log has no gaps. Each entry follows the one before it.
//! - The copy has a [`PrimaryState`] exactly while it is the acting primary, and only then does it
//!   write entries of its own.
//! - The copy's epoch only rises, and its machine is replaced only while it is stale.
//!
//! An entry is logged and applied in one step: on the acting primary when it is appended, and on
//! the other copy when it arrives. This differs from Raft, which applies only committed entries. A
//! machine may therefore hold entries that are not yet committed, and some that never will be.
//! There is no undo at this level, so a copy that is left with such entries is replaced from a
//! snapshot, or rebuilt without them.

pub mod access;
pub mod candidates;
pub mod file_set;
pub mod local;
pub mod peer_progress;
pub mod primary_state;
pub mod progress;
pub mod stream;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;
use understudy_formats::Encoded;
use understudy_host::{Bug, probe};
use understudy_placement::{Epoch, Position, Roles, Slice, SliceId, WorkerId};

use crate::copy::candidates::Candidates;
use crate::copy::file_set::{FileSet, Pinned};
use crate::copy::primary_state::{Phase, PrimaryState, Redundancy, Stage};
use crate::copy::progress::ProgressMeter;
use crate::entry::{Body, Entry};
use crate::log::{Lsn, Record};
use crate::machine::{FilePath, Machine, Role};
use crate::messages::Session;
use crate::missed_changes::{FileAges, MissedChanges};
use crate::node::Node;
use crate::sync_group::SyncGroup;

/// This worker's copy of one slice. Requests reach its machine through [`current`](Self::current)
/// or [`primary`](Self::primary), which check its role under the lock.
pub struct SliceCopy<M: Machine> {
    pub(crate) node: Arc<Node>,
    pub(crate) context: Arc<M::Context>,
    pub(crate) slice: Slice,
    /// The worker that holds the slice's other copy.
    pub(crate) peer: WorkerId,
    pub(crate) candidates: Candidates,
    pub(crate) state: Mutex<State<M>>,
    pub(crate) files: Arc<Mutex<FileSet>>,
    /// The checkpoint on disk covers the log records below this one. The lock is held while a new
    /// checkpoint is written.
    pub(crate) checkpointed: tokio::sync::Mutex<Lsn>,
    /// Held for each attempt to make the copy current, so that an operator's does not overlap the
    /// worker's own.
    pub(crate) recovering: tokio::sync::Mutex<()>,
    pub(crate) published: watch::Sender<PublishedState>,
    pub(crate) role: watch::Sender<Role>,
    pub(crate) progress: Mutex<ProgressMeter>,
}

/// Everything that the copy's lock protects.
pub struct State<M: Machine> {
    pub machine: M,
    pub roles: Roles,
    pub role: Role,
    /// The last entry that has been logged and applied.
    pub last: Position,
    /// The last entry that is durable on this worker's disk.
    pub durable: Position,
    /// No later primary will overwrite the entries up to this index.
    pub permanent: u64,
    /// The entries after `durable`, with the numbers of their records in the physical log.
    unsynced: VecDeque<(u64, Position)>,
    pub missed: MissedChanges,
    pub file_ages: FileAges,
    /// Present exactly while the role is `Acting`.
    pub primary: Option<PrimaryState>,
    /// Present while a stale copy is receiving the live log in order to catch up.
    pub following: Option<Following>,
    /// The last epoch in which this copy asked the council for the slice while it was stale. A
    /// refusal does not settle that, because an earlier attempt may still be on its way.
    pub claimed_in: Option<Epoch>,
    /// The epoch in which a salvage that loses commits is claiming the slice. Only that salvage
    /// then makes this copy the acting primary, whoever hears of the grant first.
    pub salvaging_in: Option<Epoch>,
    pub saved_snapshots: VecDeque<SavedSnapshot<M>>,
    last_published: PublishedState,
}

/// A stale copy's subscription to the live log.
#[derive(Clone, Copy, Debug)]
pub struct Following {
    pub session: Session,
    /// It has every file, and like a standby takes no entry before that entry's files.
    pub ready: bool,
    /// The files that it lacks may not fit beside those that they replace, and the primary has them
    /// all.
    pub needs_room: bool,
}

/// The part of a copy's state that requests wait on. It can be read without the lock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PublishedState {
    pub epoch: Epoch,
    pub handing_back: bool,
    pub congested: bool,
    pub has_standby: bool,
    /// The copy is the acting primary, and its latest commits are on no other disk that is up.
    pub on_one_disk: bool,
    pub awaits_third_worker: bool,
    /// It awaits a third worker, and the council confirms that none is to be had.
    pub is_stranded: bool,
}

impl<M: Machine> State<M> {
    /// The number of the log record that must be synced for all of the copy's entries to be
    /// durable.
    pub fn last_record(&self) -> u64 {
        self.unsynced.back().map_or(0, |(record, _)| *record)
    }

    /// Records that the log is replicated up to `position`, so that no later primary will overwrite
    /// it. The caller must know that this copy's log has not diverged before there.
    pub fn note_permanent(&mut self, position: Position) {
        self.permanent = self.permanent.max(position.index.min(self.last.index));
    }

    /// Replaces the machine with one that a checkpoint has made durable, and returns the old one.
    pub fn install(&mut self, machine: M, position: Position) -> M {
        assert_eq!(self.role, Role::Stale, "only a stale copy is replaced");
        (self.last, self.durable, self.permanent) = (position, position, position.index);
        self.unsynced.clear();
        self.file_ages = FileAges::unknown_upto(position);
        std::mem::replace(&mut self.machine, machine)
    }
}

impl<M: Machine> SliceCopy<M> {
    pub(crate) fn new(
        node: Arc<Node>,
        context: Arc<M::Context>,
        candidates: Candidates,
        recovered: RecoveredCopy<M>,
    ) -> SliceCopy<M> {
        let RecoveredCopy { slice, machine, last, missed, checkpointed, files } = recovered;
        let state = State {
            machine,
            roles: Roles::initial(&slice),
            role: Role::Stale,
            last,
            durable: last,
            permanent: 0,
            unsynced: VecDeque::new(),
            missed,
            file_ages: FileAges::unknown_upto(last),
            primary: None,
            following: None,
            claimed_in: None,
            salvaging_in: None,
            saved_snapshots: VecDeque::new(),
            last_published: PublishedState::default(),
        };
        SliceCopy {
            peer: slice.peer_of(node.me.worker),
            node,
            context,
            slice,
            candidates,
            state: Mutex::new(state),
            files: Arc::new(Mutex::new(FileSet::containing(files))),
            checkpointed: tokio::sync::Mutex::new(checkpointed),
            recovering: tokio::sync::Mutex::default(),
            published: watch::Sender::default(),
            role: watch::Sender::new(Role::Stale),
            progress: Mutex::default(),
        }
    }

    /// The slice of which this is a copy.
    pub fn slice(&self) -> SliceId {
        self.slice.id
    }

    pub(crate) fn adopt_roles(&self, roles: Roles) {
        self.adopt_roles_locked(&mut self.state.lock(), roles);
    }

    /// Takes up the role that `roles` give this process, unless newer ones are known.
    pub(crate) fn adopt_roles_locked(&self, state: &mut State<M>, roles: Roles) {
        if roles.acting != self.node.me || state.salvaging_in != Some(state.roles.epoch) {
            self.adopt_roles_with(state, roles, None);
        }
    }

    /// If the roles make this copy the acting primary, `first` is logged before anything is served.
    pub(crate) fn adopt_roles_with(
        &self,
        state: &mut State<M>,
        roles: Roles,
        first: Option<M::Entry>,
    ) {
        if roles.epoch <= state.roles.epoch {
            return;
        }
        let role = match self.node.me {
            me if roles.acting == me => Role::Acting,
            me if roles.standby == Some(me) => Role::Standby,
            _ => Role::Stale,
        };
        let before = std::mem::replace(&mut state.roles, roles);
        let was = std::mem::replace(&mut state.role, role);
        if was != Role::Stale
            && before.standby.is_some()
            && role == Role::Acting
            && roles.standby.is_none()
        {
            self.node.failovers.fetch_add(1, Relaxed);
        }
        roles.copies().for_each(|member| self.node.heard_of(member));
        if let (Role::Acting, Some(third)) = (role, roles.third_worker) {
            self.node.watch(third.worker);
            self.node.heard_of(third);
        }
        match (&mut state.primary, role) {
            (Some(primary), Role::Acting) => {
                primary.continue_under(&roles);
                if matches!(self.redundancy(state), Redundancy::ThirdCopy { .. }) {
                    // A new third worker is given the record now, and not at the next write.
                    self.append(state, Body::Noop);
                    self.request_sync(state);
                }
            }
            (None, Role::Acting) => {
                let primary =
                    state.primary.insert(PrimaryState::begin(&roles, state.last, state.durable));
                primary.may_be_taken_over = !self.candidates.is_empty();
                // It takes the place of the no-op, so that no crash can leave a log that has
                // reached this epoch without it.
                let body = first.as_ref().map_or(Body::Noop, |it| Body::Machine(Encoded::of(it)));
                self.append(state, body);
                first.into_iter().for_each(|entry| state.machine.apply(entry));
                self.request_sync(state);
            }
            _ => state.primary = None,
        }
        if role != was {
            if role == Role::Stale {
                probe!("a live copy is evicted");
                let (slice, epoch) = (self.slice.id, roles.epoch);
                tracing::warn!(%slice, %epoch, "evicted by {}", self.peer);
            }
            state.following = None;
            state.machine.role_changed(role);
            self.role.send_replace(role);
        }
        self.propagate(state);
        self.node.review_roles.notify_one();
    }

    fn redundancy(&self, state: &State<M>) -> Redundancy {
        let gives_up =
            || state.missed.is_abandoned() && self.node.host.planted(Bug::CommitAlonePastBudget);
        match state.roles.third_worker {
            _ if state.roles.standby.is_some() => Redundancy::Standby,
            _ if self.candidates.is_empty() || gives_up() => Redundancy::None,
            Some(_) => Redundancy::ThirdCopy { base: state.missed.base() },
            None => Redundancy::Awaited,
        }
    }

    /// Logs the next entry. The caller applies it.
    pub(crate) fn log(&self, state: &mut State<M>, entry: Entry) {
        assert!(entry.follows(state.last), "{:?} does not follow {:?}", entry.position, state.last);
        state.last = entry.position;
        let record = self.node.log.append(&Record::Entry {
            slice: self.slice.id,
            entry,
            missed: state.missed,
        });
        state.unsynced.push_back((record, state.last));
    }

    /// Writes the next entry, as the acting primary. The caller must apply it and then call
    /// [`propagate`](Self::propagate).
    pub(crate) fn append(&self, state: &mut State<M>, body: Body) {
        assert_eq!(state.roles.acting, self.node.me, "only the acting primary appends");
        let entry = Entry::after(state.last, state.roles.epoch, body);
        if state.roles.standby.is_none() {
            state.missed.add(entry.bytes(), &self.node.missed_change_budget);
        }
        state.primary.as_mut().expect("only the acting primary appends").push(entry.clone());
        self.log(state, entry);
    }

    /// Asks for every entry so far to be synced without delay, here and on the other workers. The
    /// caller must then call [`propagate`](Self::propagate).
    pub(crate) fn request_sync(&self, state: &mut State<M>) {
        self.node.log.request_sync(state.last_record());
        if let Some(primary) = &mut state.primary {
            primary.request_sync(SyncGroup::ALONE);
        }
    }

    /// The same for entries that nobody is waiting for.
    pub(crate) fn request_sync_at_leisure(&self, state: &mut State<M>) {
        let has_leisure = !self.node.host.network.leisure().is_zero();
        let record = state.last_record();
        match &mut state.primary {
            Some(primary) if has_leisure && primary.standby().is_some() => {
                primary.request_sync_at_leisure();
                self.node.sync_at_leisure(record);
            }
            _ => self.request_sync(state),
        }
    }

    /// Called when the worker's write-ahead log has become durable up to this record.
    pub(crate) fn log_synced(&self, record: u64) {
        let state = &mut *self.state.lock();
        while let Some((_, position)) = state.unsynced.pop_front_if(|(number, _)| *number <= record)
        {
            state.durable = position;
        }
        self.propagate(state);
    }

    /// Must follow every change to the state. It advances the primary's watermarks, queues any
    /// messages that are due, and wakes whoever can now go on.
    pub(crate) fn propagate(&self, state: &mut State<M>) {
        assert_eq!(state.primary.is_some(), state.role == Role::Acting);
        let node = &self.node;
        let mut published =
            PublishedState { epoch: state.roles.epoch, ..PublishedState::default() };
        let redundancy = self.redundancy(state);
        if let Some(primary) = &mut state.primary {
            primary.redundancy = redundancy;
            primary.advance(state.durable.index);
            state.permanent = state.permanent.max(primary.committed.index);
            let is_alone = state.roles.standby.is_none();
            if node.host.planted(Bug::AcknowledgeBeforeFallbackSyncs)
                || (is_alone && node.host.planted(Bug::AcknowledgeBeforeThirdCopy))
            {
                primary.commit_too_soon(state.durable.index);
            } else if node.host.planted(Bug::AcknowledgeWhatFallbackReceived) {
                primary.commit_too_soon(state.durable.index.min(primary.received.index));
            }
            if state.roles.standby.is_some() {
                state.missed.clear(primary.replicated, &node.missed_change_budget);
            }
            if primary.has_messages() && node.outbox.lock().insert(self.slice.id) {
                node.outbox_filled.notify_one();
            }
            let joining = primary.follower.as_ref().and_then(|follower| follower.joining);
            if primary.phase == Phase::HandingBack || matches!(joining, Some((_, Stage::Ready(_))))
            {
                node.review_roles.notify_one();
            }
            published.handing_back = !primary.takes_entries();
            published.congested = primary.is_congested();
            published.has_standby = state.roles.standby.is_some();
            published.on_one_disk = match redundancy {
                Redundancy::Standby => false,
                Redundancy::None => true,
                Redundancy::Awaited if primary.is_stranded => true,
                // A new third worker has the earlier commits once an entry has been committed under
                // it.
                _ => state.last_published.on_one_disk && primary.committed_in < state.roles.epoch,
            };
            published.awaits_third_worker = redundancy == Redundancy::Awaited;
            published.is_stranded = published.awaits_third_worker && primary.is_stranded;
        }
        match (state.last_published.is_stranded, published.is_stranded) {
            (false, true) => _ = self.node.stranded.lock().insert(self.slice.id),
            (true, false) => _ = self.node.stranded.lock().remove(&self.slice.id),
            _ => {}
        }
        if published.is_stranded && !state.last_published.is_stranded {
            probe!("a survivor finds no third worker");
            let slice = self.slice.id;
            tracing::warn!(%slice, "no third worker is up, so nothing is committed");
        }
        if std::mem::replace(&mut state.last_published, published) != published {
            self.published.send_replace(published);
        }
    }
}

/// A snapshot that is kept for a comparison of the two copies, with its files pinned.
pub struct SavedSnapshot<M: Machine> {
    pub position: Position,
    pub snapshot: M::Snapshot,
    pub since: Instant,
    pub pinned: Pinned,
}

/// What crash recovery found of one copy on the disk.
pub struct RecoveredCopy<M> {
    pub slice: Slice,
    pub machine: M,
    pub last: Position,
    pub missed: MissedChanges,
    pub checkpointed: Lsn,
    /// The files that the state names and the disk has.
    pub files: BTreeSet<FilePath>,
}
