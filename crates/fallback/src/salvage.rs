//! The last resort for a slice whose latest commits are gone: an operator names an older copy
//! current.
//!
//! It takes two steps, so that nothing is lost unannounced. An assessment says how far a copy
//! reaches and how far the slice is known to have got. Salvage then acts only if that assessment
//! still holds.

use serde::{Deserialize, Serialize};
use understudy_host::probe;
use understudy_placement::{Epoch, Position, Roles, SliceId};

use crate::{Machine, Role, SalvageError, SliceCopy};

/// What a copy that is not current has to offer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assessment {
    pub slice: SliceId,
    pub epoch: Epoch,
    /// The end of the copy's log.
    pub last: Position,
    /// How far the council and the witness know the slice's log to have got.
    pub known: Position,
    /// Whether the witness answered and has run all along. If not, the log may have gone further
    /// than `known`.
    pub is_witnessed: bool,
    /// Files that the copy's state names and its disk lacks.
    pub missing_files: usize,
}

impl Assessment {
    /// How many entries the copy is known to lack. A tail that was overwritten makes this an
    /// underestimate.
    pub fn missing_entries(&self) -> u64 {
        if self.last >= self.known { 0 } else { self.known.index.saturating_sub(self.last.index).max(1) }
    }
}

impl<M: Machine> SliceCopy<M> {
    /// Only for a slice with no current copy running, because asking the witness ends the epoch.
    pub async fn assess(&self) -> Result<Assessment, SalvageError> {
        let _recovering = self.recovering.lock().await;
        Ok(self.assess_in_place().await?.1)
    }

    /// Makes this copy the only current one, whatever it lacks, provided that it is still as
    /// `agreed`.
    pub async fn salvage(&self, agreed: Assessment) -> Result<(), SalvageError> {
        let _recovering = self.recovering.lock().await;
        let (roles, found) = self.assess_in_place().await?;
        if found != agreed {
            return Err(SalvageError::Changed);
        }
        // The floor does not fall. The copy passes it with its first entry, which is of a later
        // epoch.
        self.serve_alone(roles, found.last.max(found.known), found.last, None).await;
        if *self.role.borrow() != Role::Acting {
            return Err(SalvageError::Changed);
        }
        probe!("an operator salvages a copy");
        tracing::warn!(slice = %self.slice.id, "an operator has salvaged this copy: {found:?}");
        Ok(())
    }

    async fn assess_in_place(&self) -> Result<(Roles, Assessment), SalvageError> {
        let (slice, roles) = (self.slice.id, self.state.lock().roles);
        let witnessed = self.node.council.witnessed(slice).await?;
        let witness = self.ask_witness(&roles).await.unwrap_or_default();
        let known = witnessed.max(witness.log.last());
        self.follow_third_copies(&roles, Some(known)).await;
        self.complete_from(&witness.log, roles.epoch).await;
        let last = self.copy_report(&roles).ok_or(SalvageError::Changed)?.last;
        let (is_witnessed, missing_files) =
            (witness.vouched && !witness.has_restarted, self.lacking_files().len());
        Ok((roles, Assessment { slice, epoch: roles.epoch, last, known, is_witnessed, missing_files }))
    }
}
