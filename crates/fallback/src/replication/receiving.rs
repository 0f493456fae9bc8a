//! Receives other workers' log entries, as a standby, as a copy that is catching up, or as a
//! third worker. A copy applies entries as they arrive.

use std::sync::Arc;

use understudy_host::{Bug, Service, probe};
use understudy_placement::{Epoch, SliceId};

use crate::copy::local::LocalCopies;
use crate::copy::{SliceCopy, State};
use crate::entry::{Body, Entry};
use crate::files::{compare, transfer};
use crate::machine::{FilePath, Machine, Role};
use crate::messages::{Ack, Append, Item, Purpose, Refusal, ReplicationRequest};
use crate::sync_group::SyncGroup;
use crate::third_worker;

/// Replay releases the lock, and yields the thread, after this many entries or bytes. A slow worker
/// that held the thread for seconds would be taken for stuck.
const MAX_ENTRIES_PER_LOCK: usize = 256;
const MAX_BYTES_PER_LOCK: u64 = 256 << 10;

/// An item that has been taken in.
#[derive(Default)]
struct Taken {
    /// The ack waits until this record of the physical log is durable.
    record: u64,
    /// The ack becomes a refusal unless this slice's copy is then still in this epoch.
    valid_in: Option<(SliceId, Epoch)>,
}

pub(crate) fn serve_replication<M: Machine>(local: &LocalCopies<M>) {
    let (host, local) = (&local.node.host, local.clone());
    host.serve(Service::Replication, move |_, request: ReplicationRequest| {
        let groups = Vec::from_iter(request.iter().flat_map(sync_groups).copied());
        let taken: Vec<_> = request.into_iter().map(|item| take_item(&local, item)).collect();
        let last_record = taken.iter().flatten().map(|taken| taken.record).max().unwrap_or(0);
        if groups.is_empty() {
            local.node.sync_at_leisure(last_record);
        } else {
            let groups = groups.iter().map(|group| (group.call, group.on_standby));
            local.node.sync_with_groups(last_record, groups);
        }
        let synced = local.node.log.until_durable(last_record);
        let local = local.clone();
        async move {
            synced.await;
            taken.into_iter().map(|taken| acknowledge(&local, taken?)).collect::<Vec<Ack>>()
        }
    });
}

/// There is at least one if the item is to be synced promptly.
fn sync_groups(item: &Item) -> &[SyncGroup] {
    match item {
        Item::Append(append) if append.purpose != Purpose::Sync || !append.groups.is_empty() => {
            &append.groups
        }
        Item::Append(_) | Item::Missed(_) => &[SyncGroup::ALONE],
    }
}

fn take_item<M: Machine>(local: &LocalCopies<M>, item: Item) -> Result<Taken, Refusal> {
    match item {
        Item::Append(append) => {
            take_append(local.copy(append.slice).ok_or(Refusal::Unwilling)?, append)
        }
        Item::Missed(missed) => {
            let record = third_worker::store_missed_changes(local, missed)?;
            Ok(Taken { record, valid_in: None })
        }
    }
}

fn acknowledge<M: Machine>(local: &LocalCopies<M>, taken: Taken) -> Ack {
    let Some((slice, epoch)) = taken.valid_in else { return Ok(()) };
    let roles = local.copies[&slice].state.lock().roles;
    let holds = roles.epoch == epoch || local.node.host.planted(Bug::AcknowledgeAcrossEpochs);
    if holds { Ok(()) } else { Err(Refusal::Outdated(roles)) }
}

fn take_append<M: Machine>(copy: &Arc<SliceCopy<M>>, append: Append) -> Result<Taken, Refusal> {
    let state = &mut *copy.state.lock();
    copy.adopt_roles_locked(state, append.roles);
    if append.roles.epoch < state.roles.epoch {
        probe!("a copy refuses an old epoch");
        let planted = copy.node.host.planted(Bug::AcceptOldEpoch);
        return if planted { Ok(Taken::default()) } else { Err(Refusal::Outdated(state.roles)) };
    }
    let needs_files = match (state.role, state.following) {
        (Role::Standby, _) => true,
        (Role::Stale, Some(following)) if append.session == Some(following.session) => {
            following.ready
        }
        _ => return Err(Refusal::Unwilling),
    };
    state.missed.clear(append.replicated, &copy.node.missed_change_budget);
    let is_contiguous =
        append.entries.first().is_some_and(|it| it.position.index <= state.last.index + 1);
    if let Err(lacking) = follow(copy, state, append.entries, needs_files) {
        probe!("an entry arrives before its files");
        transfer::fetch_soon(copy, lacking);
        return Err(Refusal::Gap);
    }
    // An entry of the sender's epoch can only have come from the sender.
    if state.last.epoch < append.upto.epoch || state.last.index < append.upto.index {
        return Err(if is_contiguous { Refusal::Unwilling } else { Refusal::Gap });
    }
    state.note_permanent(append.replicated);
    Ok(if append.purpose.syncs() {
        Taken { record: state.last_record(), valid_in: Some((copy.slice.id, append.roles.epoch)) }
    } else {
        Taken::default()
    })
}

/// Logs and applies those of `entries` that continue this copy's log. With `needs_files`, it stops
/// at an entry whose files are not all here, and returns those.
pub(crate) fn follow<M: Machine>(
    copy: &SliceCopy<M>,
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
                let change = encoded.decode().expect("an entry is checksummed on every journey");
                let named = M::files_of_entry(&change);
                state.file_ages.note(&named, entry.position.index);
                let lacking = if named.is_empty() { named } else { copy.files.lock().name(named) };
                if needs_files && !lacking.is_empty() {
                    return Err(lacking);
                }
                state.machine.apply(change);
            }
            Body::Compare if state.role == Role::Standby => {
                compare::save_for_comparison(copy, state, entry.position)
            }
            Body::Compare | Body::Noop => {}
        }
        copy.log(state, entry);
    }
    Ok(())
}

/// Logs, applies and syncs entries, whether or not their files are here. If `epoch` is given, it
/// stops when that epoch ends.
pub(crate) async fn apply_backlog<M: Machine>(
    copy: &SliceCopy<M>,
    entries: &[Entry],
    epoch: Option<Epoch>,
) {
    let (mut record, mut rest) = (0, entries);
    while !rest.is_empty() {
        let (mut count, mut bytes) = (0, 0);
        while count < rest.len().min(MAX_ENTRIES_PER_LOCK) && bytes < MAX_BYTES_PER_LOCK {
            (count, bytes) = (count + 1, bytes + rest[count].bytes());
        }
        let entries;
        (entries, rest) = rest.split_at(count);
        {
            let state = &mut *copy.state.lock();
            if epoch.is_some_and(|epoch| epoch != state.roles.epoch) {
                break;
            }
            _ = follow(copy, state, entries.iter().cloned(), false);
            record = state.last_record();
        }
        copy.progress.lock().advance(bytes);
        tokio::task::yield_now().await;
    }
    copy.node.log.sync(record).await;
}
