//! The replicated state machine: what the council's members agree on, and the commands that change
//! it.
//!
//! [`State::apply_all`] is deterministic and never fails. A command that is out of date, repeated
//! or meaningless changes nothing, and its answer says so.

mod catalog_history;
mod changes;
mod chronology;
mod counters;
mod decisions;
mod definitions;
mod dropped;
mod history;
mod lineage;
mod nodes;
mod outcomes;
mod past_tables;
mod positions;
mod proposals;
mod salvages;
mod saved_past;
mod seating;
mod slices;
mod timestamps;
mod unsettled;
pub(crate) mod updates;
mod usage;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use understudy_host::codec::encode;
use understudy_placement::{
    GatewayId, Incarnation, Layout, Member, NodeId, Outcome, Position, SliceId, Timestamp,
    TransactionId, WorkerId,
};
use understudy_rows::TableId;

use self::catalog_history::CatalogHistory;
pub use self::catalog_history::Superseded;
pub(crate) use self::catalog_history::{LEAST_HELD_BYTES, Packed};
use self::changes::Changes;
pub use self::chronology::Unreadable;
pub(crate) use self::chronology::{EntryTime, Scale};
pub use self::counters::Counter;
use self::counters::Counters;
use self::decisions::Decisions;
pub use self::decisions::GatewayProcess;
pub(crate) use self::definitions::Kept;
use self::dropped::Dropped;
pub(crate) use self::history::Backdated;
use self::history::{FormerTable, History};
use self::lineage::Lineage;
pub use self::lineage::Mark;
pub(crate) use self::lineage::Witness;
use self::nodes::Nodes;
pub(crate) use self::nodes::Registration;
pub(crate) use self::outcomes::SliceMask;
pub use self::outcomes::{Outcomes, Stamp};
pub use self::past_tables::{PastTable, SerialPlace};
use self::positions::UnsettledWrites;
pub use self::positions::{Claim, Positions};
pub use self::proposals::{
    Change, ChangeResult, CommitDecision, Decision, Proposal, Refusal, Settled, When,
};
use self::salvages::Salvages;
pub use self::salvages::{CopyEnd, SalvagedSlice};
pub use self::saved_past::{Past, PastTimes};
use self::slices::Slices;
use self::timestamps::{TIMED_RANGE_SIZE, TIMESTAMP_RANGE_SIZE, TimestampRange};
use self::unsettled::Listed;
pub(crate) use self::unsettled::{ListCopy, ListUpdate, Unsettled};
use self::updates::{Cursor, Subscription, Update};
pub use self::usage::Resource;
use self::usage::Usage;
pub(crate) use self::usage::{MAX_RESOURCES, Reservation, forget_older_half};
use crate::catalog::{Catalog, CatalogChange, Replacement};
use crate::quarantine::Quarantine;
use crate::roster::Roster;
use crate::seats::{Move, Seats};
use crate::{CouncilError, HistoryAccount};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Opens a range of timestamps above all that have been issued.
    NewTimestampRange,
    /// Gives a [`Registration`], to a node that has never been moved.
    Register {
        node: NodeId,
        process: u64,
        previous: Incarnation,
        layout: u64,
    },
    /// Gives the first id.
    AllocateIds {
        count: u32,
    },
    /// Gives an `Option<Counter>`.
    Lease {
        key: String,
        count: u32,
    },
    /// Gives a [`ChangeResult`] for each change.
    Reconfigure {
        from: Member,
        changes: Vec<Change>,
    },
    /// Gives a `Result<(), CouncilError>`.
    Record(Positions),
    /// Gives a `Result<Outcome, CouncilError>`.
    Abort(TransactionId),
    /// Gives a [`CommitDecision`] for each proposal, and for each report whether it was accepted.
    Commit {
        proposals: Vec<Proposal>,
        settled: Vec<Settled>,
    },
    /// Takes a transaction off the list of unsettled ones, if it is undecided.
    WithdrawStamp(TransactionId),
    /// Reserves the targets of a transaction that may commit at its snapshot.
    Reserve(Reservation),
    /// A reader is about to use what these transactions have reserved.
    Revoke(BTreeSet<TransactionId>),
    DiscardTables(Vec<TableId>),
    SetExpired {
        gateway: GatewayId,
        incarnation: Incarnation,
        expired: bool,
    },
    /// An `AdvanceHorizon` that takes the uses which it forgets for none.
    AdvanceHorizonOfFormat11(Timestamp),
    /// Ended each entry of format 8 while history was kept.
    NoteTime {
        now: i64,
        elapsed: i64,
    },
    SetRetention(Duration),
    /// Advances the history horizon.
    ForgetHistory(Timestamp),
    AdvanceMapVersion,
    SetQuarantined {
        workers: Vec<WorkerId>,
        quarantined: bool,
    },
    /// A leader's first command, with a random number. It also opens a range of timestamps.
    BeginTenure(u64),
    /// Gives a `Result<(), CouncilError>`.
    Hear(Witness),
    /// Gives up the history of each table, and of those that it replaced, below a timestamp.
    CutHistory(Vec<(TableId, Timestamp)>),
    /// Ends each entry while history is kept, and dates the timestamps that the entry issues.
    DateEntry(EntryTime),
    /// Makes the answer for a time of day final, if this entry is later than that time.
    FixTime(i64),
    /// Like `Register`, for a process at the seat of this generation.
    RegisterAtSeat {
        node: NodeId,
        generation: u64,
        process: u64,
        previous: Incarnation,
        layout: u64,
    },
    /// Gives whether the node was moved.
    Reseat(Move),
    /// The node has been whole at the seat of this generation.
    ReleaseFormerSeats {
        node: NodeId,
        generation: u64,
    },
    /// A `Reseat` that nothing forces, and that is therefore refused at any risk.
    Relocate(Move),
    /// Gives whether it is the next revision, and so was taken.
    SetRoster(Roster),
    /// From now on, the changes to the catalog are part of the history.
    KeepCatalogHistory,
    /// See [`Client::hold_history`](crate::Client::hold_history).
    HoldHistory {
        series: String,
        from: Timestamp,
        /// What the catalog entries of former tables may take while it holds.
        #[serde(deserialize_with = "crate::old_formats::former_bytes")]
        former_bytes: u64,
    },
    /// A `SetRoster` in which machines take the places of others. It also raises the generation of
    /// each of these seats, which stay at their places.
    Replace(Roster, Vec<Move>),
    AdvanceHorizon(Timestamp),
    /// A `KeepCatalogHistory` that also sets the history's [room](History::room).
    SetHistoryRoom(u64),
}

impl Command {
    pub fn has_proposals(&self) -> bool {
        matches!(self, Command::Commit { proposals, .. } if !proposals.is_empty())
    }

    /// The size of its [large](When::large_size) proposals.
    pub fn large_size(&self) -> usize {
        let Command::Commit { proposals, .. } = self else { return 0 };
        proposals.iter().filter_map(|proposal| proposal.when.large_size()).sum()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct State {
    pub slices: Slices,
    pub nodes: Nodes,
    pub quarantine: Quarantine,
    pub catalog: Catalog,
    pub decisions: Decisions,
    pub unsettled: Unsettled,
    pub unsettled_writes: UnsettledWrites,
    pub changes: Changes,
    pub usage: Usage,
    pub horizon: Timestamp,
    pub history: History,
    pub timestamps: TimestampRange,
    last_id: u64,
    counters: Counters,
    dropped: Dropped,
    pub lineage: Lineage,
    #[serde(deserialize_with = "crate::old_formats::absent_before_rewinds")]
    salvages: Salvages,
    /// See [`State::to_snapshot`].
    #[serde(skip)]
    pub seats: Arc<Seats>,
}

impl State {
    pub fn initial(layout: Arc<Layout>) -> State {
        State {
            slices: Slices::initial(layout),
            nodes: Nodes::default(),
            quarantine: Quarantine::default(),
            catalog: Catalog::default(),
            decisions: Decisions::default(),
            unsettled: Unsettled::default(),
            unsettled_writes: UnsettledWrites::default(),
            changes: Changes::default(),
            usage: Usage::default(),
            horizon: Timestamp::default(),
            history: History::default(),
            timestamps: TimestampRange::default(),
            last_id: 0,
            counters: Counters::default(),
            dropped: Dropped::default(),
            lineage: Lineage::default(),
            salvages: Salvages::default(),
            seats: Arc::default(),
        }
    }

    /// Applies one entry of the log, and gives an answer for each of its commands.
    pub fn apply_all(&mut self, commands: Vec<Command>) -> Vec<Bytes> {
        let before = self.timestamps;
        let time =
            if let Some(&Command::DateEntry(time)) = commands.last() { Some(time) } else { None };
        if let Some(first) = time.and_then(|time| self.history.chronology.first_timestamp(time)) {
            self.timestamps.skip_to(first);
        } else if time.is_some() {
            self.salvages.limit_readings(Timestamp(before.ceiling));
        }
        let answers = commands.into_iter().map(|command| self.apply(command)).collect();
        if let Some(time) = time {
            let (first, last) = (Timestamp(before.ceiling + 1), Timestamp(self.timestamps.floor));
            self.dropped.extend(self.history.note_time(time, first, last));
            self.limit_backdated();
        }
        let size = if time.is_some() { TIMED_RANGE_SIZE } else { TIMESTAMP_RANGE_SIZE };
        self.timestamps.reopen(before, size);
        answers
    }

    /// Gives the encoding of the answer that the command names, or of `()`.
    fn apply(&mut self, command: Command) -> Bytes {
        self.lineage.count(&command);
        match command {
            Command::NewTimestampRange => _ = self.timestamps.stamp(),
            Command::BeginTenure(tenure) => {
                self.lineage.begin_tenure(tenure);
                self.timestamps.stamp();
            }
            Command::Hear(witness) => return encode(&self.hear(witness)),
            Command::Register { node, process, previous, layout } => {
                return encode(&self.register(node, 0, process, previous, layout));
            }
            Command::RegisterAtSeat { node, generation, process, previous, layout } => {
                return encode(&self.register(node, generation, process, previous, layout));
            }
            Command::Reseat(wanted) => return encode(&self.reseat(wanted)),
            Command::Relocate(wanted) => {
                return encode(&(self.is_free_to_move(wanted.node) && self.reseat(wanted)));
            }
            Command::SetRoster(roster) => return encode(&self.set_roster(roster)),
            Command::Replace(roster, renewed) => return encode(&self.replace(roster, renewed)),
            Command::ReleaseFormerSeats { node, generation } => {
                self.release_former_seats(node, generation)
            }
            Command::AllocateIds { count } => return encode(&self.allocate_ids(count)),
            Command::Lease { key, count } => {
                return encode(&self.counters.lease(&self.catalog, key, count));
            }
            Command::Reconfigure { from, changes } => {
                let results = self.reconfigure(from, &changes);
                changes.iter().for_each(|change| self.note_rebuilt(change.slice));
                return encode(&results);
            }
            Command::Record(positions) => {
                let recorded = self.record(&positions);
                return encode(&recorded.map_err(CouncilError::WritesLost));
            }
            Command::Abort(transaction) => {
                // The transaction may still be running, and is about to lose its locks. Its gateway
                // looks for such a loss whenever the map has a new version.
                self.slices.advance_version();
                return encode(&self.abort(transaction));
            }
            Command::AdvanceMapVersion => self.slices.advance_version(),
            Command::Commit { proposals, settled } => {
                let decisions: Vec<_> =
                    proposals.into_iter().map(|proposal| self.decide_commit(proposal)).collect();
                let accepted = Vec::from_iter(settled.iter().map(|it| self.note_settled(it)));
                return encode(&(decisions, accepted));
            }
            Command::WithdrawStamp(transaction) => {
                if self.unsettled.get(transaction).is_some_and(|stamp| !stamp.is_decided) {
                    self.unsettled.remove(transaction);
                }
            }
            // A reservation that the horizon has passed must not come back, since it has missed the
            // reads made meanwhile.
            Command::Reserve(reservation) if reservation.since < self.horizon => {}
            Command::Reserve(reservation) => {
                let is_over = |transaction| self.decisions.of(transaction) != Decision::Undecided;
                self.usage.reserve(reservation, is_over)
            }
            Command::Revoke(holders) => {
                holders.into_iter().for_each(|holder| drop(self.usage.revoke(holder)))
            }
            Command::DiscardTables(tables) => self.dropped.extend(tables),
            Command::SetExpired { gateway, incarnation, expired } => {
                self.nodes.set_expired(gateway, incarnation, expired);
                self.abort_orphaned_stamps(gateway);
            }
            Command::SetQuarantined { workers, quarantined } => {
                self.quarantine.set(workers, quarantined)
            }
            Command::AdvanceHorizonOfFormat11(horizon) => self.advance_horizon(horizon),
            Command::AdvanceHorizon(horizon) => {
                self.usage.summarize_before(self.horizon.max(horizon));
                self.advance_horizon(horizon)
            }
            Command::NoteTime { now, elapsed } => {
                let (time, issued) = (EntryTime { now, elapsed }, Timestamp(self.timestamps.floor));
                self.dropped.extend(self.history.note_reading(time, issued))
            }
            // It concerns the whole entry.
            Command::DateEntry(_) => {}
            Command::FixTime(time) => self.history.chronology.note_asked(time),
            Command::SetRetention(retention) => {
                let now = self.timestamps.stamp();
                if retention.is_zero() || self.history.retention.is_zero() {
                    self.dropped.extend(self.history.forget_all(now));
                }
                self.history.retention = retention;
            }
            Command::KeepCatalogHistory => self.keep_catalog_history(),
            Command::SetHistoryRoom(room) => {
                self.keep_catalog_history();
                self.history.set_room(room);
            }
            Command::HoldHistory { series, from, former_bytes } => {
                self.dropped.extend(self.history.hold(series, from, former_bytes))
            }
            Command::CutHistory(cuts) => self.cut_history(cuts),
            Command::ForgetHistory(horizon) => {
                // The present must stay readable.
                let horizon = horizon.min(Timestamp(self.timestamps.floor));
                self.dropped.extend(self.history.forget_before(horizon));
            }
        }
        encode(&())
    }

    fn advance_horizon(&mut self, horizon: Timestamp) {
        self.horizon = self.horizon.max(horizon);
        self.usage.forget_before(self.horizon);
        self.counters.forget_before(&self.catalog, self.horizon);
        self.fold_catalog();
    }

    fn keep_catalog_history(&mut self) {
        self.history.catalog.get_or_insert(CatalogHistory::after(self.catalog.last_change()));
    }

    /// Forgets the catalog's versions behind the horizon. The rows that they owned are dropped,
    /// unless they are the past of a table that still exists, or a backup needs them.
    fn fold_catalog(&mut self) {
        let horizon = self.horizon;
        let replaced = self.catalog.replacements().take_while(|it| it.decided <= horizon);
        let replaced = Vec::from_iter(replaced);
        let mut disowned = BTreeSet::from_iter(self.catalog.advance_horizon(horizon));
        for Replacement { key, entry, table, author, until, has_successor, decided } in replaced {
            let (account, entry) = (HistoryAccount { author, key }, Kept::Whole(entry));
            let former = FormerTable { account, entry, table, until, dropped_at: None };
            self.dropped.extend(match (disowned.remove(&table), has_successor) {
                (true, true) => self.history.keep(former),
                (true, false) => self.history.note_dropped(former, decided),
                (false, true) => Vec::new(),
                (false, false) => self.history.forget_key(&former.account.key, table),
            });
        }
        self.dropped.extend(disowned);
    }

    /// The listed commits that have a write after `last`, and those that an adopter has settled but
    /// whose outcomes are kept for their own gateways. Nothing says any more where those wrote, and
    /// no read would show them, so a copy that has not logged one must not commit it later.
    pub fn commits_to_give_up(&self, slice: SliceId, last: Position) -> Vec<TransactionId> {
        let unlisted = self.decisions.commits().filter(|&it| self.unsettled.get(it).is_none());
        self.unsettled_writes.beyond(slice, last).into_iter().chain(unlisted).collect()
    }

    pub fn cursor(&self) -> Cursor {
        Cursor {
            map: self.slices.version(),
            catalog: self.catalog.version(),
            reservations: self.usage.version(),
            gateways: self.nodes.gateway_changes(),
            dropped: self.dropped.count,
            cuts: self.history.cut_count,
            replacements: self.history.replacements,
            quarantine: self.quarantine.version,
            unsettled: self.unsettled.version(),
            seats: self.seats.version,
        }
    }

    pub fn update(&self, subscription: Subscription, known: Cursor) -> Update {
        let worker =
            if let Subscription::Worker(worker) = subscription { Some(worker) } else { None };
        let wants_catalog = subscription == Subscription::MapAndCatalog;
        Update {
            cursor: self.cursor(),
            horizon: self.horizon,
            history_horizon: match self.history.retention.is_zero() {
                true => self.history.horizon.max(self.horizon),
                false => self.history.horizon,
            },
            former: worker.map_or(Vec::new(), |_| self.history.replaced_since(known.replacements)),
            roles: self.slices.changed_since(known.map, worker),
            catalog: wants_catalog.then(|| self.catalog.delta_since(known.catalog)).flatten(),
            reservations: if wants_catalog {
                self.usage.changed_since(known.reservations)
            } else {
                Vec::new()
            },
            gateways: self.nodes.gateways_changed_since(known.gateways),
            dropped: worker.and_then(|_| self.dropped.since(known.dropped)),
            cuts: worker.map_or(Vec::new(), |_| self.history.cuts_since(known.cuts)),
            seats: (self.seats.version > known.seats).then(|| self.seats.clone()),
            quarantine: (self.quarantine.version > known.quarantine)
                .then(|| self.quarantine.clone()),
            unsettled: wants_catalog
                .then(|| self.unsettled.update_since(known.unsettled, &self.unsettled_writes))
                .flatten(),
        }
    }

    /// The update that comes with the answer to a gateway's command. Nobody reads at the timestamp
    /// of a commit that is decided at once, so the list is left to the next snapshot. But whoever
    /// hears of a backdated commit, by the catalog or the reservations, must find it there.
    pub fn update_after(&self, command: &Command, mut known: Cursor) -> Update {
        let now = self.cursor();
        if let Command::Commit { proposals, .. } = command
            && proposals.iter().all(|proposal| matches!(proposal.when, When::Now { .. }))
            && (known.catalog, known.reservations) == (now.catalog, now.reservations)
        {
            known.unsettled = now.unsettled;
        }
        self.update(Subscription::MapAndCatalog, known)
    }

    fn allocate_ids(&mut self, count: u32) -> u64 {
        let first = self.last_id + 1;
        self.last_id += u64::from(count);
        first
    }

    fn register(
        &mut self,
        node: NodeId,
        generation: u64,
        process: u64,
        previous: Incarnation,
        layout: u64,
    ) -> Registration {
        if layout != fingerprint(self.slices.layout()) {
            return Registration::WrongTopology;
        } else if generation != self.seats.generation(node) {
            return Registration::WrongSeat;
        }
        let registration = self.nodes.register(node, process, previous);
        if let (NodeId::Gateway(gateway), Registration::Granted(incarnation)) =
            (node, &registration)
        {
            self.decisions.begin_incarnation((gateway, *incarnation));
            self.abort_orphaned_stamps(gateway);
            for commit in Vec::from_iter(self.decisions.commits_of(gateway)) {
                if self.unsettled.get(commit).is_none() {
                    self.decisions.forget_if_replaced(commit);
                }
            }
        }
        registration
    }

    /// Nobody else would take the undecided stamps of a gateway that has gone off the list.
    fn abort_orphaned_stamps(&mut self, gateway: GatewayId) {
        let Some(status) = self.nodes.gateways().get(&gateway) else { return };
        let orphans = self.unsettled.iter().filter(|&(transaction, listed)| {
            transaction.gateway == gateway
                && !listed.stamp.is_decided
                && status.orphans(transaction)
        });
        for (transaction, _) in Vec::from_iter(orphans) {
            _ = self.abort(transaction);
            self.unsettled.remove(transaction);
        }
    }

    fn note_settled(
        &mut self,
        Settled { by, transactions, positions, watermark }: &Settled,
    ) -> bool {
        if self.record(positions).is_err() {
            return false;
        }
        self.decisions.forget(*by, transactions, watermark);
        for &transaction in transactions {
            self.unsettled.remove(transaction);
            self.unsettled_writes.remove(transaction);
            self.decisions.forget_if_replaced(transaction);
        }
        true
    }

    fn abort(&mut self, transaction: TransactionId) -> Result<Outcome, CouncilError> {
        match self.decisions.of(transaction) {
            Decision::Decided(outcome) => Ok(outcome),
            Decision::Forgotten => Err(CouncilError::Forgotten(transaction)),
            Decision::Undecided => {
                self.decisions.decide(transaction, None);
                self.unsettled.remove(transaction);
                Ok(Outcome::Aborted)
            }
        }
    }

    fn decide_commit(&mut self, proposal: Proposal) -> CommitDecision {
        let transaction = proposal.transaction;
        match self.decisions.of(transaction) {
            Decision::Decided(Outcome::Committed(timestamp)) => {
                return CommitDecision::Committed(timestamp);
            }
            Decision::Decided(Outcome::Aborted) => {
                // The first answer may have been lost with its leader, so its reason is worked out
                // again.
                let reason = self.validate(&proposal).err();
                return CommitDecision::Refused(
                    reason.unwrap_or(CouncilError::Aborted(transaction)),
                );
            }
            Decision::Forgotten => return CommitDecision::Forgotten,
            Decision::Undecided => {}
        }
        if let Err(error) = self.validate(&proposal) {
            // These refusals are for good, so a late copy of this proposal is refused too.
            let may_try_again = match (&error, &proposal.when) {
                // It may yet validate the reads behind its copies.
                (CouncilError::OldCopyUsed, _) => true,
                // It has not tried to validate its reads yet, and may do so now.
                (CouncilError::TargetUsed, When::AtSnapshot { catalog_changes, .. }) => {
                    !catalog_changes.is_empty()
                }
                // Its gateway may find that the change makes no difference to its listings.
                (CouncilError::Conflict { .. }, When::Now { catalog_keys, .. }) => {
                    catalog_keys.iter().any(|key| key == CatalogChange::LISTING)
                }
                _ => false,
            };
            if !may_try_again {
                _ = self.abort(transaction);
            }
            return CommitDecision::Refused(error);
        }
        let Proposal { participants, mut positions, recorded, used, replaced, when, .. } = proposal;
        self.record(&positions).expect("they have just been checked");
        let slices = SliceMask::of(participants);
        let listed =
            |timestamp, is_decided| Listed { stamp: Stamp { timestamp, is_decided }, slices };
        let is_backdated = matches!(when, When::AtSnapshot { .. });
        let timestamp = match when {
            When::Early { written } => {
                if let Some(stamp) = self.unsettled.get(transaction) {
                    return CommitDecision::Stamped(stamp.timestamp);
                }
                let timestamp = self.timestamps.stamp();
                self.changes.note(&written, timestamp);
                self.unsettled.insert(transaction, listed(timestamp, false));
                return CommitDecision::Stamped(timestamp);
            }
            When::At(timestamp) => timestamp,
            When::Now { written, catalog_changes, author, .. } => {
                let timestamp = self.timestamps.stamp();
                self.changes.note(&written, timestamp);
                self.note_superseded(&catalog_changes, timestamp);
                self.catalog.commit(timestamp, timestamp, catalog_changes, author);
                timestamp
            }
            When::AtSnapshot { snapshot, written, catalog_changes, author, .. } => {
                let now = self.timestamps.stamp();
                self.note_backdated(&written, &catalog_changes, snapshot..now);
                self.changes.note(&written, now);
                self.note_superseded(&catalog_changes, now);
                self.catalog.commit(now, snapshot, catalog_changes, author);
                self.usage.note_backdated(transaction, now);
                snapshot
            }
        };
        let replaced = replaced.into_iter().map(|(resource, _)| resource);
        self.usage.refuse_uses_before(replaced, Timestamp(self.timestamps.floor));
        self.usage.note_commit(transaction, &used, timestamp);
        if !is_backdated {
            self.usage.revoke_unspared(&used, timestamp);
        }
        self.decisions.decide(transaction, Some(timestamp));
        self.unsettled.insert(transaction, listed(timestamp, true));
        positions.merge(&recorded);
        self.unsettled_writes.insert(transaction, positions);
        CommitDecision::Committed(timestamp)
    }

    fn validate(&self, proposal: &Proposal) -> Result<(), CouncilError> {
        let Proposal { transaction, ref positions, ref recorded, ref used, ref when, .. } =
            *proposal;
        let logs = &self.slices.positions;
        if let Some(slice) = logs.first_lost(positions).or_else(|| logs.first_given_up(recorded)) {
            return Err(CouncilError::WritesLost(slice));
        }
        when.check_against(&self.catalog)?;
        match *when {
            When::At(timestamp) if self.usage.was_backdated_past(used, timestamp) => {
                Err(CouncilError::Overtaken)
            }
            When::At(timestamp)
                if self.unsettled.get(transaction).is_none_or(|it| it.timestamp != timestamp) =>
            {
                Err(CouncilError::Aborted(transaction))
            }
            When::AtSnapshot { snapshot, .. }
                if !self.usage.can_backdate(transaction, snapshot) =>
            {
                Err(CouncilError::TargetUsed)
            }
            _ if proposal.replaced.iter().any(|&(it, since)| self.usage.was_used(it, since)) => {
                Err(CouncilError::OldCopyUsed)
            }
            _ => Ok(()),
        }
    }
}

/// Tells a node that was started with another topology from one of ours.
pub(crate) fn fingerprint(layout: &Layout) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&encode(layout.clusters()))
}

#[cfg(test)]
mod tests;
