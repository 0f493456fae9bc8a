//! A consistency check: compares the two copies of a slice while it is being written.
//!
//! The primary logs an entry at which each copy saves a snapshot, and each then computes a digest
//! of its own. Both read all their files to do so, which also finds and repairs damage that no
//! query has met.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use understudy_host::probe;
use understudy_placement::{Epoch, Position, SliceId};

use crate::copy::{SavedSnapshot, SliceCopy, State};
use crate::entry::Body;
use crate::error::CompareError;
use crate::files::{repair, transfer};
use crate::machine::{FilePath, Machine};
use crate::messages::Request;
use crate::node::health;

const MAX_SAVED_SNAPSHOTS: usize = 4;
const SAVED_SNAPSHOT_LIFETIME: Duration = Duration::from_secs(30);
const MAX_ATTEMPTS: usize = 3;
const PAUSE_BETWEEN_ATTEMPTS: Duration = Duration::from_millis(250);

/// The digests of a slice's two copies at one position of its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Comparison {
    /// The slice that was compared.
    pub slice: SliceId,
    /// The entry at which both copies were digested.
    pub position: Position,
    /// The acting primary's [`Machine::digest`].
    pub acting_digest: u64,
    /// The standby's [`Machine::digest`].
    pub standby_digest: u64,
}

impl Comparison {
    /// True if the copies are equal. Anything else means a defect or undetected damage.
    pub fn agrees(&self) -> bool {
        self.acting_digest == self.standby_digest
    }
}

/// Digests both copies at one position of the log. It must be called on the acting primary.
///
/// A connection to a healthy standby can break, as when a detour ends. The standby gives up its
/// snapshot when it is asked, so the comparison then starts afresh.
pub async fn compare<M: Machine>(copy: &SliceCopy<M>) -> Result<Comparison, CompareError> {
    let (node, slice) = (&copy.node, copy.slice.id);
    let unreadable = |worker| move |reason| CompareError::Unreadable { worker, reason };
    let mut saved = save_on_both_copies(copy).await?;
    let mut attempts = 1;
    loop {
        let position = saved.position;
        let theirs = node.ask::<Result<u64, String>>(copy.peer, slice, Request::Digest(position));
        let (ours, theirs) = futures::join!(digest_of(copy, saved), theirs);
        // Damage has been repaired by now, so another attempt would hide it.
        let acting_digest = ours.map_err(unreadable(node.me.worker))?;
        let unanswered = match theirs {
            Ok(digest) => {
                let standby_digest = digest.map_err(unreadable(copy.peer))?;
                return Ok(Comparison { slice, position, acting_digest, standby_digest });
            }
            Err(error) => unreadable(copy.peer)(error.to_string()),
        };
        if attempts == MAX_ATTEMPTS {
            return Err(unanswered);
        }
        attempts += 1;
        sleep(PAUSE_BETWEEN_ATTEMPTS).await;
        // An entry would wait for a dead standby until its eviction, which needs the council.
        saved = tokio::select! {
            biased;
            () = health::unreachable(&node.health, copy.peer) => return Err(unanswered),
            saved = save_on_both_copies(copy) => saved?,
        };
    }
}

/// Returns this copy's snapshot, once the standby has the entry at which it saves its own.
async fn save_on_both_copies<M: Machine>(
    copy: &SliceCopy<M>,
) -> Result<SavedSnapshot<M>, CompareError> {
    copy.wait_for_epoch(Epoch::default()).await;
    let (ticket, saved) = {
        let mut primary = copy.primary(Epoch::default())?;
        if !copy.published.borrow().has_standby {
            return Err(CompareError::OneCopy(copy.slice.id));
        }
        (primary.append_own(Body::Compare), save(copy, &primary, primary.position()))
    };
    copy.received(ticket).await?;
    Ok(saved)
}

fn save<M: Machine>(copy: &SliceCopy<M>, machine: &M, position: Position) -> SavedSnapshot<M> {
    let snapshot = machine.snapshot();
    SavedSnapshot {
        position,
        pinned: copy.pin(M::files_of_snapshot(&snapshot)),
        snapshot,
        since: Instant::now(),
    }
}

pub(crate) fn save_for_comparison<M: Machine>(
    copy: &SliceCopy<M>,
    state: &mut State<M>,
    position: Position,
) {
    if state.saved_snapshots.len() == MAX_SAVED_SNAPSHOTS {
        state.saved_snapshots.pop_front();
    }
    state.saved_snapshots.push_back(save(copy, &state.machine, position));
}

pub(crate) fn forget_old_comparisons<M: Machine>(copy: &SliceCopy<M>) {
    copy.state
        .lock()
        .saved_snapshots
        .retain(|saved| saved.since.elapsed() < SAVED_SNAPSHOT_LIFETIME);
}

pub(crate) async fn digest_saved<M: Machine>(
    copy: &SliceCopy<M>,
    position: Position,
) -> Result<u64, String> {
    let saved = {
        let all = &mut copy.state.lock().saved_snapshots;
        all.iter().position(|saved| saved.position == position).and_then(|found| all.remove(found))
    };
    digest_of(copy, saved.ok_or("it did not keep its state at that position")?).await
}

async fn digest_of<M: Machine>(
    copy: &SliceCopy<M>,
    SavedSnapshot { snapshot, pinned, .. }: SavedSnapshot<M>,
) -> Result<u64, String> {
    repair_damaged(copy, M::files_of_snapshot(&snapshot)).await?;
    let context = copy.context.clone();
    let digest = copy.node.host.compute(move || M::digest(&context, snapshot)).await;
    drop(pinned);
    digest.map_err(|error| error.to_string())
}

/// Damage is an error even once it is repaired, because the operator should hear of a failing disk.
async fn repair_damaged<M: Machine>(
    copy: &SliceCopy<M>,
    files: Vec<FilePath>,
) -> Result<(), String> {
    let mut damaged = Vec::new();
    for file in files {
        transfer::forget_cached(&copy.node, &file).await;
        if !transfer::is_intact(copy, &file).await.map_err(|error| error.to_string())? {
            probe!("a comparison finds a damaged file");
            repair::repair(copy, &file)
                .await
                .map_err(|error| format!("{file} is damaged: {error}"))?;
            damaged.push(file);
        }
    }
    match damaged.is_empty() {
        true => Ok(()),
        false => {
            Err(format!("damaged, and now replaced from {}: {}", copy.peer, damaged.join(", ")))
        }
    }
}
