//! How requests use a copy: lock it in the role that they need, append, and wait.

use std::ops::{Deref, DerefMut};

use parking_lot::MutexGuard;
use tokio::sync::watch;
use tokio::time::timeout;
use understudy_host::{Bug, codec};
use understudy_placement::{Epoch, Position, Witness};

use crate::copy::{Standing, State};
use crate::entry::Body;
use crate::tenure::{Gate, Tenure};
use crate::{DiskFull, Machine, NotCurrent, NotPrimary, Role, SliceCopy};

/// Names an appended entry, and with it all earlier ones, to wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    /// The epoch in which the tenure began. In a later tenure, the index may name another entry.
    tenure: Epoch,
    index: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Awaited {
    Received,
    Counted,
    CountedEventually,
}

impl<M: Machine> SliceCopy<M> {
    /// Follows the copy's role. [`Machine::role_changed`] hears of the same changes under the lock.
    pub fn role(&self) -> watch::Receiver<Role> {
        self.role.subscribe()
    }

    /// Waits, briefly, until this copy has heard of `epoch` and any handback under way is over. A request
    /// may know of a failover before the worker does. Returns at once in the usual case.
    pub async fn reach(&self, epoch: Epoch) {
        let reached = |standing: &Standing| standing.epoch >= epoch && !standing.handing_back;
        if !reached(&self.standing.borrow()) {
            _ = timeout(self.node.settings.tick(), self.standing.subscribe().wait_for(reached)).await;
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
        self.node.lateness.note_work();
        if state.roles.epoch >= epoch && state.tenure.as_ref().is_some_and(Tenure::takes_entries) {
            Ok(Primary { copy: self, state })
        } else {
            Err(NotPrimary(self.slice.id))
        }
    }

    /// Locks the copy whatever its role: for statistics and housekeeping, never for an answer.
    pub fn inspect(&self) -> Locked<'_, M> {
        Locked(self.state.lock())
    }

    /// Waits until the standby holds the entry in memory, so that it outlives the loss of either
    /// copy. Without a standby it waits until the entry counts, if the evicted copy could take
    /// over.
    pub async fn received(&self, ticket: Ticket) -> Result<(), NotPrimary> {
        self.wait(ticket, Awaited::Received).await
    }

    /// Waits until the entry counts: it is durable on every current copy, and witnessed. Hurries a lazy entry.
    pub async fn counted(&self, ticket: Ticket) -> Result<(), NotPrimary> {
        self.wait(ticket, Awaited::Counted).await
    }

    /// Like [`counted`](Self::counted), but lets a lazy entry wait for a sync that happens anyway.
    pub async fn counted_eventually(&self, ticket: Ticket) -> Result<(), NotPrimary> {
        self.wait(ticket, Awaited::CountedEventually).await
    }

    /// Lasts through any change of roles in which this copy stays the acting primary.
    async fn wait(&self, ticket: Ticket, awaited: Awaited) -> Result<(), NotPrimary> {
        let deposed = NotPrimary(self.slice.id);
        let waiting = {
            let state = &mut *self.state.lock();
            let is_alone = state.roles.standby.is_none();
            let tenure =
                state.tenure.as_mut().filter(|it| it.opening.epoch == ticket.tenure).ok_or(deposed)?;
            let mark = if awaited == Awaited::Received { &mut tenure.received } else { &mut tenure.counted };
            let Some(waiting) = mark.wait_for(ticket.index) else { return Ok(()) };
            let needs_sync = awaited == Awaited::Counted || (awaited == Awaited::Received && is_alone);
            if needs_sync && tenure.urgent < ticket.index {
                self.hurry(state);
                self.settle(state);
            } else if awaited == Awaited::Received && tenure.wanted < ticket.index {
                tenure.wanted = ticket.index;
                self.settle(state);
            }
            waiting
        };
        waiting.await.map_err(|_| deposed)
    }

    /// Proves that this copy was the acting primary at some moment after the call, and that all that it had
    /// applied before the call counts.
    pub async fn confirm(&self) -> Result<(), NotPrimary> {
        let ticket = self.primary(Epoch::default())?.append_own(Body::Blank);
        self.counted(ticket).await
    }

    /// Whether entries wait only for disks: everyone whom they need answers, and nothing hangs on the council.
    pub fn waits_only_for_disks(&self) -> bool {
        let (roles, is_open) = {
            let state = self.state.lock();
            (state.roles, state.tenure.as_ref().is_some_and(|tenure| tenure.gate == Gate::Open))
        };
        let is_well = |member| self.node.health.borrow().trouble(member).is_none();
        let witness_is_well = match roles.witness {
            Witness::Worker(member) => is_well(member),
            // The council is not watched, so only a slow disk here speaks for it.
            Witness::Council => !self.node.is_brisk(),
        };
        is_open && witness_is_well && roles.standby.is_none_or(is_well)
    }

    /// To be awaited before taking on new writes, though not before finishing old ones. It waits while too
    /// much of the log has yet to reach the other copy, and fails while a current copy's disk is nearly full.
    pub async fn room(&self) -> Result<(), DiskFull> {
        let standing = *self.standing.borrow();
        if self.node.is_disk_full() {
            return Err(DiskFull(self.node.me.worker));
        }
        if standing.has_standby && self.node.health.borrow().is_full(self.peer) {
            return Err(DiskFull(self.peer));
        }
        if standing.crowded {
            _ = self.standing.subscribe().wait_for(|standing| !standing.crowded).await;
        }
        Ok(())
    }
}

/// A locked copy. Only state that is not replicated may be changed through it.
pub struct Locked<'c, M: Machine>(MutexGuard<'c, State<M>>);

impl<M: Machine> Locked<'_, M> {
    pub fn role(&self) -> Role {
        self.0.role
    }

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

/// The locked acting primary: plan against the machine, then append.
pub struct Primary<'c, M: Machine> {
    copy: &'c SliceCopy<M>,
    state: MutexGuard<'c, State<M>>,
}

impl<M: Machine> Primary<'_, M> {
    /// Logs the entry, applies it here, and sends it on its way to counting.
    pub fn append(&mut self, entry: M::Entry) -> Ticket {
        let body = self.body_of(&entry);
        let ticket = self.append_own(body);
        self.state.machine.apply(entry);
        ticket
    }

    /// Like [`append`](Self::append), but causes no sync of its own for some milliseconds.
    pub fn append_lazily(&mut self, entry: M::Entry) -> Ticket {
        self.state.tenure.as_mut().expect("a primary has a tenure").wanted = self.state.last.index + 1;
        self.append_quietly(entry)
    }

    /// Like [`append_lazily`](Self::append_lazily), and causes no message of its own either.
    pub fn append_quietly(&mut self, entry: M::Entry) -> Ticket {
        let body = self.body_of(&entry);
        self.copy.append(&mut self.state, body);
        self.state.machine.apply(entry);
        self.copy.settle(&mut self.state);
        self.copy.node.appended_lazily.notify_one();
        self.ticket()
    }

    pub(crate) fn append_own(&mut self, body: Body) -> Ticket {
        self.copy.append(&mut self.state, body);
        self.copy.hurry(&mut self.state);
        self.copy.settle(&mut self.state);
        self.ticket()
    }

    fn body_of(&mut self, entry: &M::Entry) -> Body {
        let named = M::files_of_entry(entry);
        if !named.is_empty() {
            let unshipped = self.copy.files.lock().name(named);
            assert!(unshipped.is_empty(), "an entry names {unshipped:?}, which were not shipped");
            self.state.tenure.as_mut().expect("a primary has a tenure").files_named_at =
                self.state.last.index + 1;
        }
        Body::Machine(codec::encode(entry))
    }

    /// Covers everything applied so far: what a repeated request waits for.
    pub fn ticket(&self) -> Ticket {
        let tenure = self.state.tenure.as_ref().expect("a primary has a tenure");
        Ticket { tenure: tenure.opening.epoch, index: self.state.last.index }
    }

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
