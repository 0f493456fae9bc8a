//! Takes in other workers' logs, as a standby, as a copy that is catching up, or as a witness.
//!
//! Entries are applied as they arrive. A receipt is given only for the epoch that the copy is in when the
//! receipt is written, so once a standby has taken over, the primary that it deposed can count nothing.

use std::sync::Arc;

use understudy_host::{Bug, Service, codec, probe};
use understudy_placement::{Epoch, Incarnation, SliceId};

use crate::copy::State;
use crate::entry::{Body, Entry};
use crate::log::Record;
use crate::messages::{Ack, Append, Item, Refusal, ReplicationRequest};
use crate::witness::{Note, RecordRequest};
use crate::{Fallback, FilePath, Machine, Role, SliceCopy};

/// An item that has been taken in.
#[derive(Default)]
struct Taken {
    /// The receipt waits until this record of the physical log is durable.
    record: u64,
    /// And is void unless this copy is then still in this epoch.
    valid_in: Option<(SliceId, Epoch)>,
}

impl<M: Machine> Fallback<M> {
    pub(crate) fn serve_replication(&self) {
        let fallback = self.clone();
        self.node.host.serve(Service::Replication, move |_, request: ReplicationRequest| {
            let taken: Vec<_> = request.into_iter().map(|item| fallback.take(item)).collect();
            let last_record = taken.iter().flatten().map(|taken| taken.record).max();
            let synced = fallback.node.log.sync(last_record.unwrap_or(0));
            let fallback = fallback.clone();
            async move {
                synced.await;
                taken.into_iter().map(|taken| fallback.ack(taken?)).collect::<Vec<Ack>>()
            }
        });
    }

    fn take(&self, item: Item) -> Result<Taken, Refusal> {
        match item {
            Item::Append(append) => self.copy(append.slice).ok_or(Refusal::Unwilling)?.take_append(append),
            Item::Note { to, note, record } => self.take_note(to, note, record),
        }
    }

    fn take_note(
        &self,
        to: Incarnation,
        note: Note,
        record: Option<RecordRequest>,
    ) -> Result<Taken, Refusal> {
        if let Some(request) = record {
            // An evicted copy may ask whether this worker still hears the survivor.
            self.node.watch(request.survivor.worker);
            self.node.heard_of(request.survivor);
        }
        let mut witness_state = self.node.witness_state.lock();
        if to != self.node.me.incarnation || !witness_state.is_open(note.slice, note.epoch) {
            probe!("a witness refuses an old epoch");
            let planted = self.node.host.planted(Bug::AcceptOldEpoch);
            return if planted { Ok(Taken::default()) } else { Err(Refusal::Unwilling) };
        }
        let stored = record.map(|request| self.store_missed_changes(&note, request)).transpose()?;
        let complete = witness_state.take(&note, to);
        let record = stored.unwrap_or_else(|| self.node.log.append(&Record::Note(note)));
        if complete { Ok(Taken { record, valid_in: None }) } else { Err(Refusal::Gap) }
    }

    fn ack(&self, taken: Taken) -> Ack {
        let Some((slice, epoch)) = taken.valid_in else { return Ok(()) };
        let roles = self.copies[&slice].state.lock().roles;
        if roles.epoch == epoch { Ok(()) } else { Err(Refusal::Outdated(roles)) }
    }
}

impl<M: Machine> SliceCopy<M> {
    fn take_append(self: &Arc<Self>, append: Append) -> Result<Taken, Refusal> {
        let state = &mut *self.state.lock();
        self.adopt_roles_locked(state, append.roles);
        if append.roles.epoch < state.roles.epoch {
            probe!("a copy refuses an old epoch");
            let planted = self.node.host.planted(Bug::AcceptOldEpoch);
            return if planted { Ok(Taken::default()) } else { Err(Refusal::Outdated(state.roles)) };
        }
        let needs_files = match (state.role, state.following) {
            (Role::Standby, _) => true,
            (Role::Stale, Some(following)) if append.session == Some(following.session) => following.ready,
            _ => return Err(Refusal::Unwilling),
        };
        state.missed.clear(append.replicated, &self.node.missed_change_budget);
        let is_contiguous =
            append.entries.first().is_some_and(|it| it.position.index <= state.last.index + 1);
        if let Err(lacking) = self.follow(state, append.entries, needs_files) {
            probe!("an entry arrives before its files");
            self.fetch_soon(lacking);
            return Err(Refusal::Gap);
        }
        // An entry of the sender's epoch can only have come from the sender.
        if state.last.epoch < append.upto.epoch || state.last.index < append.upto.index {
            return Err(if is_contiguous { Refusal::Unwilling } else { Refusal::Gap });
        }
        state.note_permanent(append.replicated);
        Ok(if append.sync {
            Taken { record: state.last_record(), valid_in: Some((self.slice.id, append.roles.epoch)) }
        } else {
            Taken::default()
        })
    }

    /// Logs and applies those of `entries` that continue this copy's log. With `needs_files`, it stops at
    /// an entry whose files are not all here, and gives those.
    pub(crate) fn follow(
        &self,
        state: &mut State<M>,
        entries: impl IntoIterator<Item = Entry>,
        needs_files: bool,
    ) -> Result<(), Vec<FilePath>> {
        for entry in entries {
            if !entry.follows(state.last) {
                continue;
            }
            match &entry.body {
                Body::Machine(encoded) => {
                    let change = codec::decode(encoded).expect("an entry is checksummed on every journey");
                    let named = M::files_of_entry(&change);
                    let lacking = if named.is_empty() { named } else { self.files.lock().name(named) };
                    if needs_files && !lacking.is_empty() {
                        return Err(lacking);
                    }
                    state.machine.apply(change);
                }
                Body::Compare if state.role == Role::Standby => {
                    self.save_for_comparison(state, entry.position)
                }
                Body::Compare | Body::Noop => {}
            }
            self.log(state, entry);
        }
        Ok(())
    }
}
