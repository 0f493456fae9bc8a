//! Asking about the history that `FOR SYSTEM_TIME AS OF` reads.

use understudy_placement::Timestamp;
use understudy_rows::TableId;

use super::Client;
use crate::protocol::Question;
use crate::state::{Command, Unreadable};
use crate::{CatalogEntry, CouncilError};

impl Client {
    /// The timestamp that shows what had been committed by `time`, in microseconds since 1970.
    pub async fn timestamp_at(
        &self,
        time: i64,
    ) -> Result<Result<Timestamp, Unreadable>, CouncilError> {
        self.ask(Question::TimestampAt(time)).await
    }

    /// An entry for `key` that owns the rows which the key had at `timestamp`. If the key had none
    /// then, it is the first that it had later. It comes with the timestamp at which to read those
    /// rows, which is an earlier one if a commit to them has since been backdated past `timestamp`.
    pub async fn table_entry_at(
        &self,
        key: String,
        timestamp: Timestamp,
    ) -> Result<(Option<CatalogEntry>, Timestamp), CouncilError> {
        self.ask(Question::TableEntryAt(key, timestamp)).await?
    }

    /// No history below this will be read, as far as this client has heard.
    pub fn history_horizon(&self) -> Timestamp {
        self.cache.rest.read().history_horizon
    }

    /// Gives up, for the whole system, the history below `horizon`.
    pub async fn forget_history(&self, horizon: Timestamp) -> Result<(), CouncilError> {
        self.propose::<()>(Command::ForgetHistory(horizon)).await?;
        let mut rest = self.cache.rest.write();
        rest.history_horizon = rest.history_horizon.max(horizon);
        Ok(())
    }

    /// For a worker: when this table was replaced, if it is kept only as history.
    pub fn replaced_at(&self, table: TableId) -> Option<Timestamp> {
        self.cache.rest.read().former.get(&table).copied()
    }
}
