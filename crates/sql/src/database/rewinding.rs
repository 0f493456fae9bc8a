//! A gateway's part in `salvage --rewind`: choosing the time, and running the one transaction that
//! [puts the tables back](RewindPlan) to it.

use serde::{Deserialize, Serialize};
use understudy_catalog::Rewind;
use understudy_catalog::error::failed;
use understudy_jobs::backup::show_time;
use understudy_placement::Timestamp;
use understudy_transaction::Transaction;
use understudy_values::{Result, SqlState};

use super::Database;
use super::review::administrator;
use crate::statements::{RewindPlan, lock_all_tables};

/// It locks every table while clients are at work, and may be chosen to end a deadlock.
const MAX_ATTEMPTS: u32 = 20;

/// What a rewind would do.
#[derive(Serialize, Deserialize)]
pub enum RewindOffer {
    /// No salvage has lost any commit.
    Needless,
    /// The last salvage has been followed by a rewind.
    Done,
    /// It would put the tables back to this timestamp, which has this time.
    Possible {
        /// What to pass to [`Database::rewind`].
        to: Timestamp,
        /// As `AS OF` reads it.
        time: String,
        /// Sentences for the operator.
        effects: Vec<String>,
    },
}

impl Database {
    /// Changes nothing, and needs no worker. `coming` is up to when the copies are exact of a
    /// salvage that has yet to be done. It fails if it can tell that the rewind would.
    pub async fn offer_rewind(&self, coming: Option<Timestamp>) -> Result<RewindOffer> {
        let (mut transaction, mut client) = (self.begin_reading().await?, administrator()?);
        let to = match self.rewind_due(&transaction, coming).await? {
            Ok(Rewind { to }) => to,
            Err(offer) => return Ok(offer),
        };
        let time = self.council().time_of(to).await.map_err(failed)?;
        let Some(time) = time.filter(|_| to >= self.council().history_horizon()) else {
            return Err(SqlState::SNAPSHOT_TOO_OLD
                .error("the history no longer reaches a time at which all copies are exact"));
        };
        let past = self.council().past(to).await.map_err(failed)?;
        let context = &self.context(&mut transaction, &mut client);
        let effects = RewindPlan::of(context, &past, to).await?.describe(context)?;
        Ok(RewindOffer::Possible { to, time: show_time(time), effects })
    }

    /// Does what was offered, or nothing. Gives a sentence for each table that it has changed.
    pub async fn rewind(&self, to: Timestamp) -> Result<Vec<String>> {
        let mut outcome = self.try_rewind(to).await;
        for _ in 1..MAX_ATTEMPTS {
            if outcome.as_ref().is_err_and(|error| error.state.code().starts_with("40")) {
                outcome = self.try_rewind(to).await;
            }
        }
        outcome
    }

    async fn try_rewind(&self, to: Timestamp) -> Result<Vec<String>> {
        let (mut transaction, mut client) = (self.begin_reading().await?, administrator()?);
        let context = &mut self.context(&mut transaction, &mut client);
        let rewind = match self.rewind_due(context.transaction, None).await? {
            Ok(rewind) if rewind.to == to => rewind,
            // As when an earlier attempt has committed without knowing it.
            Err(RewindOffer::Done) => return Ok(Vec::new()),
            _ => {
                return Err(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE
                    .error("the time is no longer the one that was named"));
            }
        };
        // This comes first, so that of two rewinds at once the second conflicts.
        rewind.record(context.transaction, self.council().history_horizon())?;
        lock_all_tables(context).await?;
        let past = self.council().past(to).await.map_err(failed)?;
        let report = RewindPlan::of(context, &past, to).await?.run(context).await?;
        transaction.commit().await.map(|_| report).map_err(failed)
    }

    /// The rewind that the last salvage calls for, or else why there is none.
    async fn rewind_due(
        &self,
        transaction: &Transaction,
        coming: Option<Timestamp>,
    ) -> Result<Result<Rewind, RewindOffer>> {
        let past = self.council().past(Timestamp(u64::MAX)).await.map_err(failed)?;
        let rewinds = Rewind::all(transaction.catalog())?.items;
        let limit = match (coming, past.salvages.last()) {
            (Some(coming), _) => coming,
            (None, Some(last)) if rewinds.iter().any(|(_, date)| *date > last.at) => {
                return Ok(Err(RewindOffer::Done));
            }
            (None, Some(last)) => last.whole_until,
            (None, None) if past.unmeasured_salvage == Timestamp(0) => {
                return Ok(Err(RewindOffer::Needless));
            }
            (None, None) => Timestamp(0),
        };
        let rewind = Rewind::latest_whole(limit, &past.salvages, &rewinds);
        if rewind.to < past.unmeasured_salvage {
            return Err(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE
                .error("an earlier release did not record up to when its salvage was exact"));
        }
        Ok(Ok(rewind))
    }
}
