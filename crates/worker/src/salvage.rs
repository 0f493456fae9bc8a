//! A worker's part in salvaging a slice that has no current copy.

use serde::{Deserialize, Serialize};
use understudy_council::CopyEnd;
use understudy_fallback::{Assessment, Loss, Role, SalvageError};
use understudy_placement::{SliceId, Timestamp};
use understudy_rows::TableId;
use understudy_storage::Change;
use understudy_transaction::Entry;

use crate::Worker;

/// A copy that an operator could salvage.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SalvageOffer {
    pub assessment: Assessment,
    /// The committed rows in it, of all tables.
    pub rows: u64,
    /// It has every commit up to this.
    pub whole_until: Timestamp,
}

impl Worker {
    /// The slices of which this worker believes that it has a current copy.
    pub fn current_copies(&self) -> Vec<SliceId> {
        let current = self.fallback.copies().filter(|copy| *copy.role().borrow() != Role::Stale);
        current.map(|copy| copy.slice()).collect()
    }

    /// See [`understudy_fallback::assess`].
    pub async fn assess(&self, slice: SliceId) -> Result<SalvageOffer, SalvageError> {
        let copy = self.fallback.copy(slice).ok_or(SalvageError::NoCopy)?;
        let assessment = understudy_fallback::assess(copy).await?;
        let (end, rows) = {
            let state = copy.inspect();
            let (stored, open) = (state.rows(), state.open_transactions().collect());
            let rows = stored.tables().into_iter().map(|table| stored.size(table).rows).sum();
            (CopyEnd { last: assessment.last, seen: stored.latest_timestamp(), open }, rows)
        };
        let whole_until = self.council.whole_until(slice, end).await?;
        Ok(SalvageOffer { assessment, rows, whole_until })
    }

    /// The tables of which this worker's copy has committed rows.
    pub fn tables_held(&self, slice: SliceId) -> Vec<TableId> {
        let Some(state) = self.fallback.copy(slice).map(|it| it.inspect()) else {
            return Vec::new();
        };
        let mut tables = state.rows().tables();
        tables.retain(|&table| state.rows().size(table).rows > 0);
        tables
    }

    /// See [`understudy_fallback::salvage`]. Earlier snapshots may have shown what is lost, so the
    /// slice's horizon is moved past them. A commit that is lost in part is given up whole.
    pub async fn salvage(&self, offer: SalvageOffer) -> Result<(), SalvageError> {
        let SalvageOffer { assessment: agreed, whole_until, .. } = offer;
        let copy = self.fallback.copy(agreed.slice).ok_or(SalvageError::NoCopy)?;
        understudy_fallback::salvage(
            copy,
            agreed,
            whole_until,
            |state, Loss { horizon, commits }| {
                let history_horizon = state.rows().history_horizon();
                Some(Entry::salvage(commits, Change::AdvanceHorizons { horizon, history_horizon }))
            },
        )
        .await
    }
}
