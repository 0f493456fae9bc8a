//! A transaction's snapshot, and how it moves.
//!
//! [Validation](super::reading) lets the snapshot move forward when the transaction locks a row
//! that is newer than it. The invariants are these:
//!
//! 1. The snapshot only moves forward.
//! 2. It moves only if everything read so far is the same at the new timestamp, so the client never
//!    sees a mixture of two states.
//! 3. The rows and the catalog move together, in [`Transaction::move_snapshot`].
//! 4. A snapshot that is exported or imported is *fixed*. It never moves, and no commit gets its
//!    timestamp.

use understudy_council::Hold;
use understudy_host::{Bug, probe};
use understudy_placement::{MapVersion, Timestamp};
use understudy_rows::{Filter, TableShape};

use super::Transaction;
use super::backdating::as_target_used;
use super::catalog::Extent;
use super::reading::Reads;
use crate::protocol::LockMode;
use crate::{Result, TransactionError};

/// A timestamp to read at.
#[derive(Clone, Copy)]
pub(super) struct Moment {
    pub at: Timestamp,
    /// The time of day that the council issued with it, if it was issued as a snapshot.
    pub time: Option<i64>,
}

impl From<Timestamp> for Moment {
    fn from(at: Timestamp) -> Moment {
        Moment { at, time: None }
    }
}

#[derive(Default)]
pub(super) struct Snapshot {
    at: Timestamp,
    time: Option<i64>,
    /// Keeps the first snapshot readable, since a cursor may still be using it after the snapshot
    /// has moved.
    hold: Option<Hold>,
    /// The map's version as the first snapshot was taken.
    first_map: MapVersion,
    /// It has locked a range whose rows may be newer than the snapshot, which must then move before
    /// the next read.
    pub is_behind: bool,
    /// Its reads seemed overwritten, so its snapshot no longer follows the ranges that it locks.
    /// That may prove untrue once pending additions are folded, and it may then commit at a later
    /// timestamp. So its reads under those ranges are validated like plain ones.
    is_pinned: bool,
    /// Its snapshot is another's commit timestamp, which its own commit must not share.
    is_shared: bool,
    is_fixed: bool,
}

impl Snapshot {
    pub fn moment(&self) -> Moment {
        Moment { at: self.at, time: self.time }
    }

    pub fn is_taken(&self) -> bool {
        self.hold.is_some()
    }

    pub fn is_pinned(&self) -> bool {
        self.is_pinned || self.is_fixed
    }

    pub fn is_shared(&self) -> bool {
        self.is_shared
    }

    pub fn is_fixed(&self) -> bool {
        self.is_fixed
    }

    /// Whether the transaction may commit at this timestamp.
    pub fn is_own(&self) -> bool {
        !self.is_shared && !self.is_fixed
    }
}

impl Transaction {
    /// The timestamp at which it reads. It may yet move forward.
    pub fn snapshot(&self) -> Timestamp {
        self.snapshot.at
    }

    /// Takes the first snapshot.
    pub(super) fn start_at(&mut self, Moment { at, time }: Moment) -> Result<()> {
        let hold = self.council().hold(at);
        self.catalog.advance(self.coordinator.council(), at, None)?;
        (self.snapshot.at, self.snapshot.time, self.snapshot.hold) = (at, time, Some(hold));
        self.snapshot.first_map = self.council().map().version;
        Ok(())
    }

    /// Fixes the snapshot, and gives the timestamp at which others see what this transaction does.
    /// `None` if it has no snapshot of its own yet.
    pub fn export_snapshot(&mut self) -> Result<Option<Timestamp>> {
        if !self.snapshot.is_taken() || self.provisional.is_some() {
            return Ok(None);
        }
        let at = self.moment_of_sources().at;
        // No one timestamp shows both its sources as of the start, and its newer targets.
        if at < self.snapshot.at && self.sources.has_targets() {
            return Err(TransactionError::FixedSnapshot);
        }
        (self.snapshot.is_fixed, self.backdating.is_ruled_out) = (true, true);
        Ok(Some(at))
    }

    /// Starts at a snapshot that was exported on this gateway, by a transaction that is still open.
    /// This one must not write.
    pub fn import_snapshot(&mut self, at: Timestamp) -> Result<()> {
        self.snapshot.is_fixed = true;
        self.start_at(at.into())
    }

    /// Fails unless there is a snapshot, and all that has been read of the catalog agrees with it.
    pub(super) fn require_snapshot(&self) -> Result<()> {
        let misuse =
            || TransactionError::Misuse("a transaction was used before its first statement".into());
        self.snapshot.hold.as_ref().ok_or_else(misuse)?;
        self.check_catalog(self.snapshot.at)
    }

    /// The horizon stays at or below this for as long as the transaction runs.
    pub(super) fn first_snapshot(&self) -> Timestamp {
        self.snapshot.hold.as_ref().map_or(self.snapshot.at, Hold::snapshot)
    }

    /// A read `AS OF` is checked against salvages as it is planned, and a slice that is salvaged
    /// later refuses its snapshot. This is for one whose snapshot has since moved past the salvage.
    pub(super) async fn check_later_salvages(&self, table: &TableShape) -> Result<()> {
        let Some(as_of) = table.as_of.map(Timestamp) else { return Ok(()) };
        let (first, map) = (self.first_snapshot(), self.council().map());
        // A salvage changes the map.
        if self.snapshot.at == first || map.version == self.snapshot.first_map {
            return Ok(());
        }
        let slices = map.layout.slices_for_filter(table, &Filter::default());
        let past = Box::pin(self.council().past(Timestamp(u64::MAX))).await?;
        let mut later = past.salvages.iter().filter(|it| it.at > first && it.has_changed(as_of));
        match later.find(|it| it.may_affect(table.id) && slices.contains(&it.slice)) {
            Some(salvaged) => {
                let worker = map.roles(salvaged.slice).acting.worker;
                Err(TransactionError::SnapshotTooOld { snapshot: as_of, worker })
            }
            None => Ok(()),
        }
    }

    /// Makes the snapshot show the newest rows of every locked range.
    pub(super) async fn refresh_snapshot(&mut self) -> Result<()> {
        let moment = self.coordinator.moment().await?;
        let now = moment.at;
        self.check_locked_tables(now)?;
        let is_listed = Box::pin(self.check_listings(Extent::Entries, now)).await.is_err();
        let mut must_move = !is_listed && !self.sources.hold_snapshot();
        if !must_move {
            // The old snapshot will do, if the locked rows are no newer than it. DDL that changes
            // what the transaction has listed leaves it no other.
            if is_listed {
                probe!("transaction: a snapshot stays where the catalog was listed");
            }
            match self.check_unchanged(&self.locks.ranges(|_, _| true), self.snapshot.at, now).await
            {
                Err(TransactionError::Conflict { .. }) if !is_listed => must_move = true,
                checked => checked?,
            }
        }
        if must_move {
            self.move_snapshot_or_pin(moment).await?;
        }
        (self.snapshot.is_behind, self.sources.locked_upto) = (false, self.snapshot.at);
        Ok(())
    }

    /// Moves the snapshot of both the rows and the catalog forward, if all that the transaction has
    /// read of either is the same at `to`. Otherwise it fails, and the snapshot stays.
    pub(super) async fn move_snapshot(&mut self, Moment { at: to, time }: Moment) -> Result<()> {
        assert!(to > self.snapshot.at, "a snapshot only moves forward");
        if self.snapshot.is_fixed {
            return Err(TransactionError::FixedSnapshot);
        }
        probe!("transaction: a snapshot moves");
        self.declare_move(to).await?;
        if !self.reads.is_empty() {
            self.check_reads(to).await?;
        }
        // This also leaves the gateway with a map and a catalog that are at least as new as `to`.
        self.confirm_locks(to).await?;
        if self.catalog.was_listed() {
            Box::pin(self.check_listings(Extent::Entries, to)).await?;
        }
        let old_catalog = self.planted(Bug::KeepOldCatalog).then(|| self.catalog.committed.clone());
        self.check_catalog(to)?;
        self.catalog.advance(self.coordinator.council(), to, self.listings.held_at.take())?;
        old_catalog.into_iter().for_each(|old| self.catalog.committed = old);
        (self.snapshot.at, self.snapshot.time, self.snapshot.is_shared) = (to, time, false);
        self.update_bulk(|active| active.bulk.iter_mut().for_each(|bulk| bulk.snapshot = to));
        Ok(())
    }

    /// Moves the snapshot to `now` or, if its reads have been overwritten and it may still be
    /// backdated, leaves it where it is. The ranges that it has locked are then read as they were.
    async fn move_snapshot_or_pin(&mut self, now: Moment) -> Result<()> {
        if !self.snapshot.is_pinned() {
            match self.move_snapshot(now).await {
                Err(TransactionError::Conflict { .. }) if self.may_backdate() => {}
                moved => return moved,
            }
            probe!("transaction: a snapshot is pinned by overwritten reads");
            self.snapshot.is_pinned = true;
        }
        // Its own changes can only be shown on top of the rows that they replaced, and rows that it
        // has asked to lock for update must be the newest.
        let current =
            self.locks.ranges(|it, mode| mode == LockMode::Exclusive || self.writes.touch(it));
        match self.check_unchanged(&current, self.snapshot.at, now.at).await {
            Err(TransactionError::Conflict { .. }) if self.snapshot.is_fixed => {
                Err(TransactionError::FixedSnapshot)
            }
            checked => checked.map_err(as_target_used),
        }
    }

    /// Rows that were committed at `newest` must not be seen beside older rows, or an older
    /// catalog.
    pub(super) async fn move_snapshot_past(&mut self, newest: Timestamp) -> Result<()> {
        if !self.reads.is_empty() {
            return self.move_snapshot(self.coordinator.moment().await?).await;
        }
        // With no reads to check, this seldom needs a message.
        self.share_snapshot(newest).await
    }

    /// The error for a failed move past the rows of `newer`. A slice that has given up the snapshot
    /// calls all its rows newer. If the transaction could have been backdated, it was that loss
    /// which failed it, and not the change to its source.
    pub(super) async fn explain_failed_move(
        &mut self,
        error: TransactionError,
        newer: Reads,
    ) -> TransactionError {
        if matches!(error, TransactionError::Conflict { .. })
            && self.may_backdate()
            && let Err(lost @ TransactionError::SnapshotTooOld { .. }) =
                self.check_unchanged(&newer, self.snapshot(), self.snapshot()).await
        {
            return lost;
        }
        error
    }

    /// Moves the snapshot to another transaction's commit.
    pub(super) async fn share_snapshot(&mut self, commit: Timestamp) -> Result<()> {
        self.move_snapshot(commit.into()).await?;
        self.snapshot.is_shared = true;
        Ok(())
    }
}
