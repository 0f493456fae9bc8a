//! Salvage: the last resort for a slice whose latest commits are gone. An operator makes an older
//! copy current, and accepts the loss.
//!
//! It takes two steps, so that nothing is lost unannounced. [`assess`] says how far a copy reaches
//! and how far the slice is known to have got. [`salvage`] then acts only if that still holds.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::sleep;
use understudy_council::Claim;
use understudy_host::probe;
use understudy_placement::{Epoch, Position, Roles, SliceId, Timestamp, TransactionId};

use crate::copy::SliceCopy;
use crate::error::SalvageError;
use crate::files::{repair, sweep, transfer};
use crate::last_copy::{claim, replay};
use crate::machine::{Machine, Role};

/// What a copy that is not current has to offer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assessment {
    /// The slice that was assessed.
    pub slice: SliceId,
    /// The epoch in which it was assessed. Salvage is refused once that has ended.
    pub epoch: Epoch,
    /// The end of the copy's log.
    pub last: Position,
    /// The position that the council has recorded. No commit relies on a later entry.
    pub known: Position,
    /// Files that the copy's state names and its disk lacks.
    pub missing_files: usize,
}

impl Assessment {
    /// How many entries the copy is known to lack. A tail that was overwritten makes this an
    /// underestimate.
    pub fn missing_entries(&self) -> u64 {
        if self.last >= self.known {
            0
        } else {
            self.known.index.saturating_sub(self.last.index).max(1)
        }
    }
}

/// What a salvaged copy must act on before it serves.
pub struct Loss {
    /// It is above every snapshot that can have shown the lost entries.
    pub horizon: Timestamp,
    /// The commits that may have writes among those entries. The copy may have their earlier ones.
    pub commits: Vec<TransactionId>,
}

/// Finds out what salvaging this copy would lose. Call it only for a slice with no current copy
/// running.
pub async fn assess<M: Machine>(copy: &SliceCopy<M>) -> Result<Assessment, SalvageError> {
    let _recovering = copy.recovering.lock().await;
    Ok(assess_in_place(copy).await?.1)
}

/// Makes this copy the only current one, whatever it lacks, provided that it is still as
/// `agreed`. Once this has been polled it runs to its end, even if the future is dropped.
///
/// If that loses entries, the council notes that the copy is exact up to `whole_until`, and
/// `after_loss` is called. Its entry, which must name no file, is applied before anything is
/// served.
pub async fn salvage<M: Machine>(
    copy: &Arc<SliceCopy<M>>,
    agreed: Assessment,
    whole_until: Timestamp,
    after_loss: fn(&M, Loss) -> Option<M::Entry>,
) -> Result<(), SalvageError> {
    let ((sender, receiver), own) = (oneshot::channel(), copy.clone());
    let salvage = async move {
        _ = sender.send(salvage_in_place(&own, agreed, whole_until, after_loss).await)
    };
    copy.node.host.spawn(salvage);
    receiver.await.unwrap_or(Err(SalvageError::Changed))
}

async fn salvage_in_place<M: Machine>(
    copy: &SliceCopy<M>,
    agreed: Assessment,
    whole_until: Timestamp,
    after_loss: fn(&M, Loss) -> Option<M::Entry>,
) -> Result<(), SalvageError> {
    let _recovering = copy.recovering.lock().await;
    let (roles, found) = assess_in_place(copy).await?;
    if found != agreed {
        return Err(SalvageError::Changed);
    }
    if found.missing_files > 0 {
        let spared = sweep::spare_unnamed_files(copy).await;
        spared.map_err(|error| SalvageError::Disk(error.to_string()))?;
    }
    // A survivor that was taken for lost may still be committing. So unless a loss was agreed to,
    // the council tests this claim like any other.
    let is_salvage = found.missing_entries() > 0;
    let whole_until = is_salvage.then_some(whole_until);
    let claim = Claim { last: found.last, is_salvage, whole_until };
    copy.state.lock().salvaging_in = claim.is_salvage.then_some(roles.epoch);
    claim::serve_alone(copy, roles, claim, found.last, None).await;
    if claim.is_salvage {
        begin_after_loss(copy, found.last, after_loss).await;
    }
    if *copy.role.borrow() != Role::Acting {
        return Err(SalvageError::Changed);
    }
    probe!("an operator salvages a copy");
    tracing::warn!(slice = %copy.slice.id, "an operator has salvaged this copy: {found:?}");
    Ok(())
}

/// Takes up the roles with which the council has answered. Until the grant, such a survivor or a
/// gateway's cache could show the lost commits, so the timestamp must be taken after it. It is
/// taken last, so that no later snapshot lists a commit which was settled too early to be named.
async fn begin_after_loss<M: Machine>(
    copy: &SliceCopy<M>,
    last: Position,
    after_loss: fn(&M, Loss) -> Option<M::Entry>,
) {
    let node = &copy.node;
    let ask = async || {
        let commits = node.council.commits_to_give_up(copy.slice.id, last).await?;
        node.council.timestamp().await.map(|issued| Loss { horizon: issued.timestamp, commits })
    };
    let loss = loop {
        match ask().await {
            Ok(loss) => break loss,
            Err(_) => sleep(node.settings.tick()).await,
        }
    };
    let state = &mut *copy.state.lock();
    state.salvaging_in = None;
    let first = after_loss(&state.machine, loss);
    copy.adopt_roles_with(state, *node.council.map().roles(copy.slice.id), first);
}

async fn assess_in_place<M: Machine>(
    copy: &SliceCopy<M>,
) -> Result<(Roles, Assessment), SalvageError> {
    let (slice, roles) = (copy.slice.id, copy.state.lock().roles);
    let known = copy.node.council.recorded(slice).await?;
    replay::follow_third_copies(copy, &roles, known).await;
    repair::gather_lacking(copy).await;
    let last = claim::copy_report(copy, &roles).ok_or(SalvageError::Changed)?.last;
    let missing_files = transfer::lacking_files(copy).len();
    Ok((roles, Assessment { slice, epoch: roles.epoch, last, known, missing_files }))
}
