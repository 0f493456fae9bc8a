//! Asking about the history that `FOR SYSTEM_TIME AS OF` reads.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roaring::RoaringTreemap;
use understudy_host::Bug;
use understudy_placement::Timestamp;
use understudy_rows::TableId;

use super::Client;
use crate::protocol::{ClockReading, Question};
use crate::state::{Command, LEAST_HELD_BYTES, Unreadable};
use crate::{CouncilError, HistoryAccount, Past, PastTable, Resource};

impl Client {
    /// For dating the moment that was `ago` before this call.
    pub async fn read_clock(&self, ago: Duration) -> Result<ClockReading, CouncilError> {
        self.ask(Question::TimeOfDay { ago: ago.as_micros() as i64 }).await
    }

    /// The timestamp that shows what had been committed by `time`, in microseconds since 1970. It
    /// shows the same commits whenever it is asked for. A time that is just ahead is waited for.
    pub async fn timestamp_at(
        &self,
        time: i64,
    ) -> Result<Result<Timestamp, Unreadable>, CouncilError> {
        self.ask(Question::TimestampAt(time)).await
    }

    /// The first time at which `AS OF` shows the commits of this snapshot, or this commit. For a
    /// snapshot, that is when the system's last commit before it was made. `None` if no history is
    /// kept, and the earliest time that is kept if the timestamp is older.
    pub async fn time_of(&self, timestamp: Timestamp) -> Result<Option<i64>, CouncilError> {
        self.ask(Question::TimeOf(timestamp)).await
    }

    /// Whether the snapshot shows a commit to one of these tables that was decided later, and that
    /// `AS OF` therefore leaves out at the snapshot's time.
    pub async fn hides_commits_at(
        &self,
        tables: BTreeSet<TableId>,
        snapshot: Timestamp,
    ) -> Result<bool, CouncilError> {
        self.ask(Question::HidesCommitsAt(tables, snapshot)).await
    }

    /// An entry for `key` that owns the rows which the key had at `timestamp`. If the key had none
    /// then, it is the first that it had later. It comes with how to read those rows without
    /// the commits that have since been backdated past `timestamp`. No further commit can be, once
    /// this has returned.
    ///
    /// The caller found the key in the catalog of `seen_at`. It gets no entry if the key was
    /// removed in between, since the earlier rows are then another table's.
    pub async fn table_entry_at(
        &self,
        key: String,
        timestamp: Timestamp,
        seen_at: Timestamp,
    ) -> Result<PastTable, CouncilError> {
        let mut declared = None;
        loop {
            let question = Question::TableEntryAt(key.clone(), timestamp, seen_at);
            let past = self.ask::<Result<PastTable, CouncilError>>(question).await??;
            let table = past.entry.as_ref().and_then(|entry| entry.table);
            let Some(table) = table.filter(|&table| declared != Some(table)) else {
                return Ok(past);
            };
            if self.link.host.planted(Bug::CorrectBeforeDeclaring) {
                return Ok(past);
            }
            // The answer holds only if it was given after the table's reservations had ended. A new
            // timestamp brings those that could reach back past the old one.
            self.timestamp().await?;
            self.declare_reads(None, &[Resource::table(table)], timestamp).await?;
            declared = Some(table);
        }
    }

    /// All that is known of the past, but for the changes to the catalog up to `after`.
    pub async fn past(&self, after: Timestamp) -> Result<Past, CouncilError> {
        self.ask(Question::Past(after)).await.map(Past::unpack)
    }

    /// Keeps the history from a timestamp on, and the tables that are dropped after it, for the
    /// next backup to a series. A hold never moves back, and ends unless it is renewed.
    pub async fn hold_history(&self, series: String, from: Timestamp) -> Result<(), CouncilError> {
        let former_bytes = LEAST_HELD_BYTES;
        self.propose(Command::HoldHistory { series, from, former_bytes }).await
    }

    /// Sets the retention, although a silent member may have been started with a longer one.
    pub async fn set_retention(&self, retention: Duration) -> Result<(), CouncilError> {
        self.propose(Command::SetRetention(retention)).await
    }

    /// No history below this will be read, as far as this client has heard.
    pub fn history_horizon(&self) -> Timestamp {
        self.cache.rest.read().history_horizon
    }

    /// For a worker: the same for one table, whose history may have been cut later than that.
    pub fn history_horizon_of(&self, table: TableId) -> Timestamp {
        let rest = self.cache.rest.read();
        rest.cuts.get(&table).map_or(rest.history_horizon, |cut| rest.history_horizon.max(*cut))
    }

    /// For a worker: the tables that have been cut, each with that later timestamp.
    pub fn history_cuts(&self) -> Vec<(TableId, Timestamp)> {
        let rest = self.cache.rest.read();
        let later = rest.cuts.iter().filter(|(_, cut)| **cut > rest.history_horizon);
        later.map(|(table, cut)| (*table, *cut)).collect()
    }

    /// Who is charged for the history of these tables. Those that no committed catalog entry has
    /// owned are left out.
    pub async fn history_accounts(
        &self,
        tables: BTreeSet<TableId>,
    ) -> Result<BTreeMap<TableId, HistoryAccount>, CouncilError> {
        self.ask(Question::HistoryAccounts(tables)).await
    }

    /// The undo budget that the members have agreed on. A worker's own may be an old one.
    pub async fn undo_budget(&self) -> Result<u64, CouncilError> {
        self.ask(Question::UndoBudget).await
    }

    /// Gives up, on every worker, each table's history below its timestamp.
    pub async fn cut_history(&self, cuts: Vec<(TableId, Timestamp)>) -> Result<(), CouncilError> {
        self.propose::<()>(Command::CutHistory(cuts.clone())).await?;
        self.cache.rest.write().learn_cuts(cuts);
        Ok(())
    }

    /// Gives up the oldest snapshots, if the tables that have been both made and replaced since
    /// take more than `room`. `sizes` are one worker's bytes of each table that may be among them.
    pub async fn limit_replaced_tables(
        &self,
        sizes: BTreeMap<TableId, u64>,
        room: u64,
    ) -> Result<(), CouncilError> {
        self.ask(Question::LimitReplacedTables { sizes, room }).await
    }

    /// For a worker: when this table was replaced, if it is kept only as history.
    pub fn replaced_at(&self, table: TableId) -> Option<Timestamp> {
        self.cache.rest.read().former.get(&table).map(|(until, _)| *until)
    }

    /// For a worker: those of these [numbers](TableId::number) whose tables have been replaced so.
    pub fn former_among(&self, numbers: &RoaringTreemap) -> RoaringTreemap {
        &self.cache.rest.read().former_numbers & numbers
    }

    /// For a worker: those of these numbers whose tables are [dropped](Self::is_dropped).
    pub fn dropped_among(&self, numbers: &RoaringTreemap) -> RoaringTreemap {
        &self.cache.rest.read().dropped & numbers
    }

    /// For a worker: the dropped tables that are kept for a backup, and when each was dropped.
    pub fn kept_after_drop(&self) -> Vec<(TableId, Timestamp)> {
        let former = &self.cache.rest.read().former;
        let dropped = former.iter().filter(|(_, (_, was_dropped))| *was_dropped);
        dropped.map(|(table, (until, _))| (*table, *until)).collect()
    }
}
