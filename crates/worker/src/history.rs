//! MVCC garbage collection, and the enforcement of the undo budget.
//!
//! Each slice's horizon follows the council's, which is the oldest snapshot in use. Before-images
//! below it are dropped, so a snapshot that is held for long makes them pile up. When they fill the
//! budget, or their share of memory, the horizon is moved past that snapshot, and its next read
//! fails with "snapshot too old". Snapshots of the last few seconds are never passed, so that short
//! queries do not pay for a long one.
//!
//! Tables that are truncated, rewritten or dropped stay until the council's horizon passes that. If
//! those that were also made since the horizon fill the budget, the council is asked to move it.
//!
//! A silent gateway may never return, so its snapshots must fail nobody else. A worker asks the
//! council to release them well before the budget, the disk or a quota is used up.
//!
//! The history that `AS OF` reads has only what is left of the budget, and of the disk. A worker
//! that has too much asks the council to cut the history of [those who have most](fair_cuts), and
//! each cut holds on every worker. That history is never counted against a transaction. Since the
//! step cannot be undone, only current copies ask for it, and never for one disk's passing trouble.
//! A dropped table is the exception, since it may have been dropped to make that room.
//!
//! All this runs twice a second on the thread for commits, so it must not visit every table. It
//! works from running totals, and lists the pieces of history only when one is over its limit.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::Instant;
use understudy_council::{HistoryAccount, fair_cuts};
use understudy_fallback::{Role, SliceCopy, room_on_other_copy};
use understudy_host::{Bug, probe};
use understudy_placement::{Epoch, Timestamp};
use understudy_rows::TableId;
use understudy_storage::{Change, HistoryPiece, HistoryWeight, Store};
use understudy_transaction::{Budgets, Entry, SliceState};

use crate::Worker;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const DERIVED_SWEEP_INTERVAL: Duration = Duration::from_secs(20);
const SAFE_SNAPSHOT_AGE: Duration = Duration::from_secs(5);
/// A horizon that nobody holds moves several times in this time.
const HORIZON_IS_HELD_AFTER: Duration = Duration::from_secs(10);
const REPLACED_TABLES_INTERVAL: Duration = Duration::from_secs(5);
const MAX_SAMPLES: usize = 64;
/// A standby may keep this much for some seconds more, so that the horizon needs no message.
const SLIGHT_UNDO_BYTES: u64 = 64 << 10;
/// Writes are refused when the summaries of a copy's segments fill its share of memory, so history
/// may take only this fraction of each share.
const SHARE_OF_SUMMARIES: u64 = 4;
/// Stands for the history horizon that would free the undo journals, since none does.
const IN_USE: Timestamp = Timestamp(u64::MAX);
/// How long a disk must be short of room, while its peers' are not, before history is given up for
/// it. If it fills meanwhile, the worker is left behind and the peers keep the history.
const LONE_SHORTAGE_PATIENCE: Duration = Duration::from_secs(600);

/// One of the things that history takes.
type Measure = fn(HistoryWeight) -> u64;

/// Timestamps that were issued while history was piling up, oldest first, and when each was noted.
#[derive(Default)]
struct TimestampSamples(VecDeque<(Instant, Timestamp)>);

impl TimestampSamples {
    fn note(&mut self, timestamp: Timestamp) {
        if self.0.len() == MAX_SAMPLES {
            self.0 = self.0.iter().copied().step_by(2).collect();
        }
        self.0.push_back((Instant::now(), timestamp));
    }

    /// The next step past `horizon`: the oldest snapshots are given up first, and no more than need
    /// be. So it stops short of a sample at `may_suffice`.
    fn step_after(
        &mut self,
        horizon: Timestamp,
        may_suffice: Option<Timestamp>,
    ) -> Option<Timestamp> {
        self.0.retain(|(_, timestamp)| *timestamp > horizon);
        let &(_, safe) =
            self.0.front().filter(|(noted, _)| noted.elapsed() >= SAFE_SNAPSHOT_AGE)?;
        Some(may_suffice.filter(|&it| horizon < it && it < safe).unwrap_or(safe))
    }
}

/// The council's horizon, when it moved there, and how much room the disk had then.
struct LastMove {
    horizon: Timestamp,
    at: Instant,
    room: u64,
}

/// How much history a disk may keep, if it has `bytes` of that now. Files are deleted a little
/// later, so a writer that is filling the disk needs a head start.
fn share_of_disk(free: u64, bytes: u64, reserve: u64) -> u64 {
    free.saturating_add(bytes).saturating_sub(4 * reserve) / 2
}

impl Worker {
    pub(crate) async fn trim_history(self, store: Arc<Store>, budgets: Budgets, disk_reserve: u64) {
        let Budgets { undo_bytes: undo_budget, journal_memory, .. } = budgets;
        let (mut samples, mut horizon) = (TimestampSamples::default(), Timestamp::default());
        let (mut short_since, mut last_move, mut swept_at) = (None, None, Instant::now());
        let mut last_limited = (Instant::now(), self.council.horizon());
        let memory_per_copy: [(Measure, u64); 2] = [
            (|it| it.summaries, store.settings().summary_bytes as u64 / SHARE_OF_SUMMARIES),
            (|it| it.tablets, store.settings().former_bytes as u64),
        ];
        loop {
            self.fallback.sleep_aligned_or_idle(POLL_INTERVAL).await;
            horizon = horizon.max(self.council.horizon());
            self.advance_horizon(horizon, false);
            if store.has_dropped_files() {
                let store = store.clone();
                self.host.compute(move || store.evict_dropped_files()).await;
            }
            if swept_at.elapsed() >= DERIVED_SWEEP_INTERVAL && store.may_have_derived_files() {
                let store = store.clone();
                self.host.compute(move || store.sweep_derived_files()).await;
                swept_at = Instant::now();
            }
            if store.due_capacity().is_some() {
                let store = store.clone();
                self.host.compute(move || store.fit_cache()).await;
            }
            // A standby hears of a forced horizon later, which must not cause a second step.
            let usage = self.participant.undo_usage();
            let used = usage.bytes_at(horizon);
            let in_memory: u64 =
                self.fallback.copies().map(|copy| copy.inspect().rows().history_memory()).sum();
            let is_short = used > undo_budget / 2 || in_memory > journal_memory / 2;
            self.ask_for_room(is_short, disk_reserve, &mut last_move).await;
            self.free_dropped_tables(disk_reserve).await;
            self.limit_history(undo_budget, memory_per_copy, disk_reserve, &mut short_since).await;
            if last_limited.0.elapsed() >= REPLACED_TABLES_INTERVAL {
                if last_limited.1 == self.council.horizon() {
                    self.limit_replaced_tables(undo_budget.saturating_sub(used)).await;
                }
                last_limited = (Instant::now(), self.council.horizon());
            }
            let is_full = used > undo_budget && self.participant.enforce_undo_budget().is_none();
            if (is_full || in_memory > journal_memory)
                && let Some(forced) = samples.step_after(horizon, usage.horizon_to_fit(undo_budget))
            {
                probe!("worker: an old snapshot is given up");
                horizon = forced;
            }
            if is_short && let Ok(stamp) = self.council.timestamp().await {
                samples.note(stamp.timestamp);
            }
        }
    }

    /// Has a silent gateway's snapshots released, if they may be what this worker's room goes to.
    async fn ask_for_room(
        &self,
        is_short_of_undo: bool,
        disk_reserve: u64,
        last_move: &mut Option<LastMove>,
    ) {
        // Bulk writes are refused below two reserves.
        let free = || self.host.disk.free_bytes().unwrap_or(u64::MAX);
        let room = || free().saturating_sub(2 * disk_reserve);
        let horizon = self.council.horizon();
        last_move.take_if(|last| last.horizon != horizon);
        let last =
            last_move.get_or_insert_with(|| LastMove { horizon, at: Instant::now(), room: room() });
        if last.at.elapsed() >= HORIZON_IS_HELD_AFTER
            && self.council.has_expired_gateway()
            && (is_short_of_undo
                || room() <= last.room / 4 * 3
                || self.participant.is_much_of_a_temporary_quota_used())
        {
            _ = self.council.make_room().await;
        }
    }

    /// Only the council knows which tables have been replaced since its horizon.
    async fn limit_replaced_tables(&self, room: u64) {
        let (horizon, mut sizes) = (self.council.horizon(), BTreeMap::<TableId, u64>::new());
        for copy in self.copies_in_service() {
            let state = copy.inspect();
            for table in state.rows().tables_changed_after(horizon) {
                *sizes.entry(table).or_default() += state.rows().size(table).bytes;
            }
        }
        if sizes.values().sum::<u64>() > room {
            _ = self.council.limit_replaced_tables(sizes, room).await;
        }
    }

    pub(crate) fn history_weight(&self, copy: &SliceCopy<SliceState>) -> HistoryWeight {
        let state = copy.inspect();
        state.rows().history_weight(self.council.former_among(state.rows().table_numbers()))
    }

    /// The pieces of a copy's history that have not been given up yet. It must have been weighed.
    fn history_pieces(&self, copy: &SliceCopy<SliceState>) -> Vec<HistoryPiece> {
        let (state, mut pieces) = (copy.inspect(), Vec::new());
        for table in state.rows().tables_with_history() {
            let horizon = self.council.history_horizon_of(table);
            let all = state.rows().history_of(table, self.council.replaced_at(table));
            pieces.extend(all.filter(|piece| piece.until > horizon));
        }
        pieces
    }

    /// A stale copy applies no horizon, so giving up history would free nothing of it.
    fn copies_in_service(&self) -> impl Iterator<Item = &Arc<SliceCopy<SliceState>>> {
        self.fallback.copies().filter(|copy| *copy.role().borrow() != Role::Stale)
    }

    /// Gives up the dropped tables that are kept for a backup, if this disk is short of room.
    async fn free_dropped_tables(&self, reserve: u64) {
        let bytes = self.fallback.copies().map(|copy| self.history_weight(copy).bytes).sum();
        let free = self.host.disk.free_bytes().unwrap_or(u64::MAX);
        // With no history here, it may be a copy that has no room to catch up with those tables.
        if share_of_disk(free, bytes, reserve) <= bytes {
            let dropped = self.council.kept_after_drop();
            if !dropped.is_empty() {
                _ = self.council.cut_history(dropped).await;
            }
        }
    }

    /// How many of its `bytes` of history the worker may keep for the sake of its disk.
    async fn disk_allowance(
        &self,
        bytes: u64,
        reserve: u64,
        short_since: &mut Option<Instant>,
    ) -> u64 {
        let allowance = |free| share_of_disk(free, bytes, reserve);
        let free = self.host.disk.free_bytes().unwrap_or(u64::MAX);
        let would_make_room = allowance(free) > 0
            || [reserve, 2 * reserve].iter().any(|level| (free..free + bytes).contains(level));
        if allowance(free) >= bytes || !would_make_room {
            *short_since = None;
            return u64::MAX;
        }
        if short_since.get_or_insert_with(Instant::now).elapsed() >= LONE_SHORTAGE_PATIENCE {
            return allowance(free);
        }
        // A slice needs only one of its two disks to have room.
        let rooms = join_all(self.copies_in_service().map(|copy| room_on_other_copy(copy))).await;
        rooms.into_iter().flatten().min().map_or(u64::MAX, |room| allowance(room.max(free)))
    }

    /// Gives up some history, if there is more than may be kept.
    async fn limit_history(
        &self,
        own_budget: u64,
        memory_per_copy: [(Measure, u64); 2],
        disk_reserve: u64,
        short_since: &mut Option<Instant>,
    ) {
        let weights = Vec::from_iter(self.copies_in_service().map(|it| self.history_weight(it)));
        let bytes: u64 = weights.iter().map(|it| it.bytes).sum();
        let mut undo = Vec::new();
        for copy in self.copies_in_service() {
            undo.extend(copy.inspect().rows().undo_bytes_by_table().filter(|(_, it)| *it > 0));
        }
        let on_disk = self.disk_allowance(bytes, disk_reserve, short_since).await;
        let in_use: u64 = undo.iter().map(|(_, bytes)| bytes).sum();
        let mut undo_budget = own_budget;
        // This machine may have missed the `restart` that raised it, and a cut holds on all.
        if bytes > own_budget.saturating_sub(in_use) && !self.host.planted(Bug::CutHistoryAlone) {
            let Ok(agreed) = self.council.undo_budget().await else { return };
            undo_budget = undo_budget.max(agreed);
        }
        let fits = |&weight| memory_per_copy.iter().all(|(of, limit)| of(weight) <= *limit);
        if bytes <= on_disk.min(undo_budget.saturating_sub(in_use)) && weights.iter().all(fits) {
            return;
        }
        let by_copy = Vec::from_iter(self.copies_in_service().map(|it| self.history_pieces(it)));
        let pieces = by_copy.concat();
        if pieces.is_empty() {
            *short_since = None;
            return;
        }
        let by = |pieces: &[HistoryPiece], measure: Measure| {
            Vec::from_iter(pieces.iter().map(|it| (it.table, it.until, measure(it.weight))))
        };
        let mut charged = by(&pieces, |it| it.bytes);
        // What open transactions and snapshots keep is weighed as its table's newest history. It
        // cannot be given up, but nor is it made up for at the expense of those who have less.
        charged.extend(undo.into_iter().map(|(table, bytes)| (table, IN_USE, bytes)));
        let mut limits = vec![(charged, undo_budget), (by(&pieces, |it| it.bytes), on_disk)];
        for (measure, limit) in memory_per_copy {
            limits.extend(by_copy.iter().map(|own| (by(own, measure), limit)));
        }
        limits.retain(|(all, limit)| all.iter().map(|(.., weight)| weight).sum::<u64>() > *limit);
        if limits.is_empty() {
            return;
        }
        let tables = limits.iter().flat_map(|(all, _)| all).map(|(table, ..)| *table).collect();
        let Ok(accounts) = self.council.history_accounts(tables).await else { return };
        // Tables that are still being created have no account, and share this one.
        let unowned = HistoryAccount { author: Some(u64::MAX), key: String::new() };
        let weighed = |(table, until, weight)| {
            (accounts.get(&table).unwrap_or(&unowned), (until, table), weight)
        };
        let excess = limits
            .into_iter()
            .flat_map(|(all, limit)| fair_cuts(all.into_iter().map(weighed), limit));
        let mut cuts = BTreeMap::<TableId, Timestamp>::new();
        for (until, table) in excess.filter(|(until, _)| *until != IN_USE) {
            let cut = cuts.entry(table).or_default();
            *cut = until.max(*cut);
        }
        if !cuts.is_empty() && self.council.cut_history(Vec::from_iter(cuts)).await.is_ok() {
            probe!("worker: history is given up");
        }
    }

    /// Unless it `insists`, it logs nothing for a slice that has nothing to give up, so that an
    /// idle worker leaves its disk alone.
    pub(crate) fn advance_horizon(&self, horizon: Timestamp, insists: bool) {
        for copy in self.fallback.copies() {
            let Ok(mut state) = copy.primary(Epoch::default()) else { continue };
            let dropped = self.council.dropped_among(state.rows().table_numbers());
            let dropped = Vec::from_iter(dropped.iter().map(|it| state.rows().table_numbered(it)));
            // Read afterwards, so that it is past every snapshot that would find a dropped table
            // empty.
            let horizon = horizon.max(self.council.horizon());
            let history_horizon = self.council.history_horizon().min(horizon);
            let (rows, drops) = (state.rows(), insists || !dropped.is_empty());
            let expires = rows.history_horizon() < history_horizon && (drops || rows.has_history());
            if expires || (rows.horizon() < horizon && (drops || rows.undo_bytes() > 0)) {
                let entry =
                    Entry::housekeeping(Change::AdvanceHorizons { horizon, history_horizon });
                match !drops && rows.undo_bytes() < SLIGHT_UNDO_BYTES {
                    true => state.append_idly(entry),
                    false => _ = state.append_quietly(entry),
                }
            }
            for (table, before) in self.council.history_cuts() {
                if state.rows().has_history_before(table, before) {
                    state.append_lazily(Entry::housekeeping(Change::CutHistory { table, before }));
                }
            }
            for table in dropped {
                state.append_lazily(Entry::housekeeping(Change::DropTable(table)));
            }
        }
    }
}
