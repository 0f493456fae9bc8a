//! Keeps the disk from filling: checkpoints, trimming the log, and sweeping files.
//!
//! Checkpoints bound the time of a restart. They are due by the size of the log that it would read,
//! and by the work of applying that, since a small entry may be costly.
//!
//! The log is trimmed from its old end only. A file there stays while recovery would replay any of
//! it, or while it holds part of a missed-change record and what is kept for such records fits the
//! budget. Past that, the worker's own record is abandoned. The entries of one that it stores for
//! another worker are carried forward to the end of the log, since they are the only second copy.

use std::collections::BTreeMap;

use tokio::time::sleep;
use understudy_host::probe;
use understudy_placement::{Position, SliceId};

use crate::copy::SliceCopy;
use crate::copy::local::LocalCopies;
use crate::files::{compare, sweep};
use crate::log::{self, LogFile, Lsn, Record};
use crate::machine::{Machine, Role};
use crate::node::Node;
use crate::recovery::checkpoint;

/// Every start adds a file, however little is written.
const MAX_REPLAYED_FILES: usize = 24;
/// Entries that a current peer has yet to sync may hold back this many times `log_bytes`.
const UNREPLICATED_LOGS: u64 = 8;

fn bytes(files: &[LogFile]) -> u64 {
    files.iter().map(|file| file.bytes).sum()
}

pub(crate) async fn sweep_files<M: Machine>(local: LocalCopies<M>) {
    loop {
        local.node.sleep_aligned(local.node.settings.heartbeat_timeout * 2).await;
        for copy in local.copies() {
            compare::forget_old_comparisons(copy);
            sweep::sweep(copy).await;
        }
    }
}

/// Writes checkpoints and trims the log, for the life of the process. If recovery found damage,
/// everything is written afresh once the copies are current again.
pub(crate) async fn trim_log<M: Machine>(local: LocalCopies<M>, mut damaged: bool) {
    loop {
        // While it is written to, a whole period passes between rounds, however long the last one
        // took.
        let period = local.node.settings.heartbeat_timeout;
        if local.node.is_idle() { local.node.sleep_aligned(period) } else { sleep(period) }.await;
        limit_replay_work(&local).await;
        let sealed = local.node.log.files.sealed();
        let rewrite = damaged && local.copies().all(|copy| *copy.role.borrow() != Role::Stale);
        if sealed.is_empty() && !rewrite {
            continue;
        }
        let replayed = &sealed[checkpointed_files(&local, &sealed).await..];
        if rewrite
            || bytes(replayed) > local.node.settings.log_bytes
            || replayed.len() > MAX_REPLAYED_FILES
        {
            let complete = write_checkpoints(&local, replayed, rewrite).await;
            damaged &= !(rewrite && complete);
        }
        // The newest file is spared, in case a peer has just failed and its missed-change record
        // has yet to begin.
        let is_retired = sealed.last().is_some_and(|it| local.node.log.files.is_retired(it));
        let spared = usize::from(!rewrite && !is_retired).min(sealed.len());
        let checkpointed = checkpointed_files(&local, &sealed[..sealed.len() - spared]).await;
        let unneeded = before_missed_changes(&local, &sealed[..checkpointed]).await;
        if let Some(last) = sealed[..unneeded].last() {
            probe!("the log is trimmed");
            local.node.log_summary(last.name.number + 1).await;
            if let Err(error) = local.node.log.files.trim(last.name.number + 1).await {
                tracing::warn!(%error, "cannot trim the log");
            }
        }
    }
}

/// If a restart would have too much work, checkpoints the copies that make up at least half of it.
async fn limit_replay_work<M: Machine>(local: &LocalCopies<M>) {
    let work_of = |copy: &SliceCopy<M>| copy.state.lock().machine.replay_work();
    let total: u64 = local.copies().map(|copy| work_of(copy)).sum();
    if total <= local.node.settings.replay_work {
        return;
    }
    probe!("a checkpoint is due by the work of a replay");
    let least = total.div_ceil(2 * local.copies().count() as u64);
    for copy in local.copies() {
        if work_of(copy) >= least {
            checkpoint::attempt(copy, false).await;
        }
    }
}

/// How many of the oldest files recovery no longer needs.
async fn checkpointed_files<M: Machine>(local: &LocalCopies<M>, files: &[LogFile]) -> usize {
    let mut replay_from: BTreeMap<SliceId, Lsn> = BTreeMap::new();
    for copy in local.copies() {
        replay_from.insert(copy.slice(), *copy.checkpointed.lock().await);
    }
    let is_replayed = |file: &LogFile| {
        replay_from.iter().any(|(slice, from)| file.contents.has_record_from(*slice, *from))
    };
    files.iter().position(is_replayed).unwrap_or(files.len())
}

/// Checkpoints the slices that need `files`, or all. Returns false if any could not be written.
async fn write_checkpoints<M: Machine>(
    local: &LocalCopies<M>,
    files: &[LogFile],
    all: bool,
) -> bool {
    // A copy that cannot learn whether its last entries will stay holds the log for as long as
    // a record could.
    let force =
        bytes(files) > local.node.settings.log_bytes + local.node.missed_change_budget.limit;
    let mut complete = true;
    for copy in local.copies() {
        let from = *copy.checkpointed.lock().await;
        if all || files.iter().any(|file| file.contents.has_record_from(copy.slice(), from)) {
            complete &= checkpoint::attempt(copy, force).await;
        }
    }
    complete
}

/// How many of the oldest files no missed-change record needs.
async fn before_missed_changes<M: Machine>(local: &LocalCopies<M>, files: &[LogFile]) -> usize {
    let node = &local.node;
    let own = local.copies().map(|copy| before_record_of(copy, files)).min().unwrap_or(files.len());
    for (number, file) in files[..own].iter().enumerate() {
        let (is_needed, entry_bytes) = {
            let copies = node.third_copies.lock();
            let mut starts = copies.records.iter().map(|(slice, it)| (*slice, it.span.after));
            let is_needed =
                starts.any(|(slice, it)| file.contents.has_entry_after(slice, it.index));
            (is_needed, copies.entry_bytes())
        };
        // Carrying entries forward gains nothing while the files hold little else.
        let limit = node.missed_change_budget.limit.max(2 * entry_bytes);
        if is_needed && (bytes(&files[number..]) <= limit || !carry_forward(node, file).await) {
            return number;
        }
    }
    own
}

/// Logs again the entries in `file` that belong to stored records, so that it can be trimmed.
/// Returns false if it cannot be read.
async fn carry_forward(node: &Node, file: &LogFile) -> bool {
    let (disk, name) = (node.host.disk.clone(), file.name);
    let read = move || {
        let contents = disk.read(&name.path()).ok()??;
        let mut stored = BTreeMap::<_, BTreeMap<_, _>>::new();
        let batches: Vec<_> = log::batches(&contents, name).collect();
        let records: Vec<_> = batches.iter().map(|it| it.records().ok()).collect::<Option<_>>()?;
        for (_, record) in records.into_iter().flatten() {
            if let Record::ThirdCopyEntries { slice, entries } = record {
                stored
                    .entry(slice)
                    .or_default()
                    .extend(entries.into_iter().map(|it| (it.position, it)));
            }
        }
        Some((stored, batches.len()))
    };
    let Some((stored, batches)) = node.host.compute(read).await else { return false };
    if batches < file.batches {
        // The scrub will not find this damage once the file is gone.
        file.contents.slices().for_each(|slice| node.third_copies.lock().doubt(slice));
    }
    for (slice, entries) in stored {
        let copies = node.third_copies.lock();
        let Some(span) = copies.span(slice) else { continue };
        let entries: Vec<_> =
            entries.into_values().filter(|it| span.contains(it.position)).collect();
        if !entries.is_empty() {
            probe!("a third worker carries a record's entries forward");
            node.log.append(&Record::ThirdCopyEntries { slice, entries });
        }
    }
    node.log.sync_all().await;
    true
}

/// How many of the oldest files hold no entry of the slice past `after`. Returns `None` if the rest
/// exceed the budget: they hold other slices' entries too, and all of that is disk spent on the
/// record.
fn first_needed(files: &[LogFile], slice: SliceId, after: Position, budget: u64) -> Option<usize> {
    let first = files
        .iter()
        .position(|it| it.contents.has_entry_after(slice, after.index))
        .unwrap_or(files.len());
    (bytes(&files[first..]) <= budget).then_some(first)
}

fn before_record_of<M: Machine>(copy: &SliceCopy<M>, files: &[LogFile]) -> usize {
    let (state, budget) = (&mut *copy.state.lock(), &copy.node.missed_change_budget);
    // A copy that has restarted will need its record again as soon as it is confirmed.
    let is_named = state.roles.copies().any(|member| member.worker == copy.node.me.worker);
    if !is_named || state.missed.is_abandoned() {
        return files.len();
    }
    let base = state.missed.base();
    if state.roles.standby.is_some() {
        // The peer takes these entries from here if both copies lose power. Without them, the slice
        // would come back with one copy. A peer that lags for long is evicted, and the limit is
        // only for when it cannot be.
        let limit = budget.limit.max(UNREPLICATED_LOGS * copy.node.settings.log_bytes);
        return first_needed(files, copy.slice.id, base, limit).unwrap_or(files.len());
    }
    first_needed(files, copy.slice.id, base, budget.limit).unwrap_or_else(|| {
        state.missed.abandon(budget);
        copy.propagate(state);
        files.len()
    })
}
