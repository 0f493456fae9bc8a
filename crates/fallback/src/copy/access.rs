//! How a request uses a copy: it locks the copy in the role that it needs, appends an entry, and
//! waits for the entry with the lock released.

use std::ops::{Deref, DerefMut};

use parking_lot::MutexGuard;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use understudy_formats::Encoded;
use understudy_host::Bug;
use understudy_placement::{Epoch, Position, WorkerId};

use crate::copy::primary_state::{Phase, PrimaryState, Redundancy};
use crate::copy::{PublishedState, SliceCopy, State};
use crate::entry::Body;
use crate::error::{DiskFull, NotCurrent, NotPrimary};
use crate::machine::{Machine, Role};
use crate::messages::Request;
use crate::sync_group::SyncGroup;

/// Identifies an appended entry, so that a caller can wait for it and for all earlier entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    /// The epoch in which this copy became the acting primary. If it is deposed and later becomes
    /// the primary again, the same index may belong to another entry.
    primary_since: Epoch,
    position: Position,
}

impl Ticket {
    /// The position for the council to record, once the entry is committed.
    pub fn position(self) -> Position {
        self.position
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Awaited {
    Received,
    Committed,
    CommittedEventually,
}

impl<M: Machine> SliceCopy<M> {
    /// Follows the copy's role. [`Machine::role_changed`] hears of the same changes under the lock.
    pub fn role(&self) -> watch::Receiver<Role> {
        self.role.subscribe()
    }

    /// Waits for at most one tick until this copy has heard of `epoch` and any handback under way
    /// is over. A request may know of a failover before the worker does. In the usual case this
    /// returns at once.
    pub async fn wait_for_epoch(&self, epoch: Epoch) {
        let reached =
            |published: &PublishedState| published.epoch >= epoch && !published.handing_back;
        if !reached(&self.published.borrow()) {
            _ = timeout(self.node.settings.tick(), self.published.subscribe().wait_for(reached))
                .await;
        }
    }

    /// Locks the copy, if it is current in `epoch` or a later one.
    pub fn current(&self, epoch: Epoch) -> Result<Locked<'_, M>, NotCurrent> {
        let (state, host) = (self.state.lock(), &self.node.host);
        let is_current = state.role != Role::Stale || host.planted(Bug::ServeBeforeCatchUp);
        let is_recent = state.roles.epoch >= epoch || host.planted(Bug::AcceptOldEpoch);
        if is_current && is_recent { Ok(Locked(state)) } else { Err(NotCurrent(self.slice.id)) }
    }

    /// Locks the copy, if it is the acting primary in `epoch` or a later one.
    pub fn primary(&self, epoch: Epoch) -> Result<Primary<'_, M>, NotPrimary> {
        let state = self.state.lock();
        self.node.stall_detector.note_work();
        if state.roles.epoch >= epoch
            && state.primary.as_ref().is_some_and(PrimaryState::takes_entries)
        {
            Ok(Primary { copy: self, state })
        } else {
            Err(NotPrimary(self.slice.id))
        }
    }

    /// Locks the copy whatever its role. This is for statistics and housekeeping, and must never be
    /// used to answer a query.
    pub fn inspect(&self) -> Locked<'_, M> {
        Locked(self.state.lock())
    }

    /// Waits until the standby holds the entry in memory, so that the entry outlives the loss of
    /// either copy. If there is no standby and the evicted copy could take over, it waits until the
    /// entry is committed.
    pub async fn received(&self, ticket: Ticket) -> Result<(), NotPrimary> {
        self.wait(ticket, Awaited::Received).await
    }

    /// Waits until the log entry is committed: durable on both copies, or on the survivor and its
    /// third worker. An entry that was appended lazily is synced at once.
    pub async fn committed(&self, ticket: Ticket) -> Result<(), NotPrimary> {
        self.wait(ticket, Awaited::Committed).await
    }

    /// Like [`committed`](Self::committed), but an entry that was appended lazily is left to share
    /// a sync that happens anyway.
    pub async fn committed_eventually(&self, ticket: Ticket) -> Result<(), NotPrimary> {
        self.wait(ticket, Awaited::CommittedEventually).await
    }

    /// The wait survives any change of roles in which this copy stays the acting primary.
    async fn wait(&self, ticket: Ticket, awaited: Awaited) -> Result<(), NotPrimary> {
        let deposed = NotPrimary(self.slice.id);
        let waiting = {
            let state = &mut *self.state.lock();
            let is_alone = state.roles.standby.is_none();
            let primary = state
                .primary
                .as_mut()
                .filter(|it| it.noop.epoch == ticket.primary_since)
                .ok_or(deposed)?;
            let watermark = if awaited == Awaited::Received {
                &mut primary.received
            } else {
                &mut primary.committed
            };
            let Some(waiting) = watermark.wait_for(ticket.position.index) else { return Ok(()) };
            let is_ack_slow = ticket.position.index <= primary.sent_at_leisure;
            let needs_sync = awaited == Awaited::Committed
                || (awaited == Awaited::Received && (is_alone || is_ack_slow));
            if needs_sync && primary.sync_upto < ticket.position.index {
                self.request_sync(state);
                self.propagate(state);
            } else if awaited == Awaited::Received && primary.send_upto < ticket.position.index {
                primary.send_upto = ticket.position.index;
                self.propagate(state);
            } else if awaited == Awaited::CommittedEventually
                && primary.any_sync_upto() < ticket.position.index
                && primary.lazy_since.is_none()
            {
                primary.lazy_since = Some(Instant::now());
                self.node.appended_lazily.notify_one();
            }
            waiting
        };
        waiting.await.map_err(|_| deposed)
    }

    /// Proves that this copy was the acting primary at some moment after the call, and so has every
    /// entry that the council had recorded before it.
    pub async fn confirm_primary(&self) -> Result<(), NotPrimary> {
        let (council, slice) = (&self.node.council, self.slice.id);
        council.refresh_slices(vec![slice]).await.map_err(|_| NotPrimary(slice))?;
        self.adopt_roles(*council.map().roles(slice));
        self.primary(Epoch::default()).map(drop)
    }

    /// True if entries are waiting for nothing but disks: every worker that they need answers its
    /// heartbeats, and no request to the council is holding them up.
    pub fn waits_only_for_disks(&self) -> bool {
        let (roles, redundancy) = {
            let state = self.state.lock();
            let open = state.primary.as_ref().filter(|primary| primary.phase == Phase::Normal);
            (state.roles, open.map(|primary| primary.redundancy))
        };
        let is_well = |member| self.node.health.borrow().fault(member).is_none();
        match redundancy {
            Some(Redundancy::Standby) => roles.standby.is_some_and(is_well),
            Some(Redundancy::ThirdCopy { .. }) => roles.third_worker.is_some_and(is_well),
            Some(Redundancy::None) => true,
            Some(Redundancy::Awaited) | None => false,
        }
    }

    /// True if nothing can be committed, because the other copy is stale and no worker that could
    /// store its missed-change record is up.
    pub fn is_stranded(&self) -> bool {
        self.published.borrow().is_stranded
    }

    /// For a stranded slice: whether its other copy is making progress in catching up.
    pub fn awaits_catch_up(&self) -> bool {
        let has_progressed =
            self.state.lock().primary.as_ref().is_some_and(|it| it.peer_progress.is_recent());
        has_progressed && !self.node.health.borrow().is_unreachable(self.peer)
    }

    pub(crate) fn note_request_of_peer(&self, request: &Request) {
        if self.is_stranded()
            && let Some(primary) = &mut self.state.lock().primary
        {
            primary.peer_progress.note(request);
        }
    }

    /// A worker whose lack of room keeps the slice from having a third copy.
    pub fn third_worker_without_room(&self) -> Option<WorkerId> {
        let is_held_up = self.state.lock().primary.as_ref().is_some_and(|primary| {
            primary.redundancy == Redundancy::Awaited || primary.third_worker.has_no_room
        });
        is_held_up.then(|| self.candidates.last_without_room(&self.node.health.borrow()))?
    }

    /// Applies back pressure. Await it before taking on a new write, but not before finishing an
    /// old one. It waits while too much of the log has yet to reach the other copy, and fails while
    /// a current copy's disk is nearly full, or that of every possible third worker.
    pub async fn wait_for_room(&self) -> Result<(), DiskFull> {
        let published = *self.published.borrow();
        if self.node.is_disk_full() {
            return Err(DiskFull(self.node.me.worker));
        }
        if published.has_standby && self.node.health.borrow().is_full(self.peer) {
            return Err(DiskFull(self.peer));
        }
        if !published.has_standby
            && let Some(full) = self.third_worker_without_room()
        {
            return Err(DiskFull(full));
        }
        if published.congested {
            _ = self.published.subscribe().wait_for(|published| !published.congested).await;
        }
        Ok(())
    }
}

/// A locked copy. Only state that is not replicated may be changed through it.
pub struct Locked<'c, M: Machine>(MutexGuard<'c, State<M>>);

impl<M: Machine> Locked<'_, M> {
    /// The copy's role, which cannot change while the lock is held.
    pub fn role(&self) -> Role {
        self.0.role
    }

    /// The latest epoch that this copy has heard of.
    pub fn epoch(&self) -> Epoch {
        self.0.roles.epoch
    }

    /// The last entry that the machine has applied.
    pub fn position(&self) -> Position {
        self.0.last
    }
}

impl<M: Machine> Deref for Locked<'_, M> {
    type Target = M;

    fn deref(&self) -> &M {
        &self.0.machine
    }
}

impl<M: Machine> DerefMut for Locked<'_, M> {
    fn deref_mut(&mut self) -> &mut M {
        &mut self.0.machine
    }
}

/// The acting primary, locked. The caller decides what to do by reading the machine, and appends
/// the entry before it lets go of the lock.
pub struct Primary<'c, M: Machine> {
    copy: &'c SliceCopy<M>,
    state: MutexGuard<'c, State<M>>,
}

impl<M: Machine> Primary<'_, M> {
    /// Logs the entry, applies it to this copy, and starts to replicate it.
    pub fn append(&mut self, entry: M::Entry) -> Ticket {
        let body = self.body_of(&entry);
        let ticket = self.append_own(body);
        self.state.machine.apply(entry);
        ticket
    }

    /// Like [`append`](Self::append), but each copy's worker syncs the entry together with the rest
    /// of its group.
    pub fn append_in_group(&mut self, entry: M::Entry, group: SyncGroup) -> Ticket {
        self.log_and_apply(entry).request_sync(group);
        self.copy.node.sync_with_groups(self.state.last_record(), [(group.call, group.on_primary)]);
        self.copy.propagate(&mut self.state);
        self.ticket()
    }

    /// Like [`append`](Self::append), but the entry waits some milliseconds for another's sync
    /// before it causes one of its own.
    pub fn append_lazily(&mut self, entry: M::Entry) -> Ticket {
        self.state.primary.as_mut().expect("the acting primary has its state").send_upto =
            self.state.last.index + 1;
        self.append_quietly(entry)
    }

    /// Like [`append_lazily`](Self::append_lazily), and the entry also waits to share another's
    /// message to the standby.
    pub fn append_quietly(&mut self, entry: M::Entry) -> Ticket {
        self.log_and_apply(entry).lazy_since.get_or_insert_with(Instant::now);
        self.copy.propagate(&mut self.state);
        self.copy.node.appended_lazily.notify_one();
        self.ticket()
    }

    /// For an entry that nobody waits for. It rides with the slice's next one, or else is sent and
    /// synced after some seconds.
    pub fn append_idly(&mut self, entry: M::Entry) {
        self.log_and_apply(entry);
        self.copy.propagate(&mut self.state);
    }

    fn log_and_apply(&mut self, entry: M::Entry) -> &mut PrimaryState {
        let body = self.body_of(&entry);
        self.copy.append(&mut self.state, body);
        self.state.machine.apply(entry);
        self.state.primary.as_mut().expect("the acting primary has its state")
    }

    /// Appends an entry that this crate acts on and the machine never sees.
    pub(crate) fn append_own(&mut self, body: Body) -> Ticket {
        self.copy.append(&mut self.state, body);
        self.copy.request_sync(&mut self.state);
        self.copy.propagate(&mut self.state);
        self.ticket()
    }

    /// Encodes the entry, and records that the files it names must now be kept.
    fn body_of(&mut self, entry: &M::Entry) -> Body {
        let named = M::files_of_entry(entry);
        if !named.is_empty() {
            let index = self.state.last.index + 1;
            self.state.file_ages.note(&named, index);
            // The simulator learns from this line which files must be durable.
            named.iter().for_each(|file| tracing::trace!(named_file = file));
            let unshipped = self.copy.files.lock().name(named);
            assert!(unshipped.is_empty(), "an entry names {unshipped:?}, which were not shipped");
            self.state.primary.as_mut().expect("the acting primary has its state").files_named_at =
                index;
        }
        Body::Machine(Encoded::of(entry))
    }

    /// A ticket for everything applied so far. A repeated request waits for this, because its first
    /// attempt may have been applied but not yet committed.
    pub fn ticket(&self) -> Ticket {
        let primary = self.state.primary.as_ref().expect("the acting primary has its state");
        Ticket { primary_since: primary.noop.epoch, position: self.state.last }
    }

    /// The latest epoch that this copy has heard of.
    pub fn epoch(&self) -> Epoch {
        self.state.roles.epoch
    }

    /// The last entry that the machine has applied.
    pub fn position(&self) -> Position {
        self.state.last
    }
}

impl<M: Machine> Deref for Primary<'_, M> {
    type Target = M;

    fn deref(&self) -> &M {
        &self.state.machine
    }
}

impl<M: Machine> DerefMut for Primary<'_, M> {
    fn deref_mut(&mut self) -> &mut M {
        &mut self.state.machine
    }
}
