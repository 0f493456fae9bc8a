//! The list of unsettled transactions: those that have a timestamp, and whose outcome some slice
//! may not have logged yet.
//!
//! Every gateway keeps a copy of the list, which is brought up to date by each timestamp and each
//! decision that it gets. It sends the list with its reads, so that a worker which meets an
//! uncommitted row need ask nobody about it.
//!
//! The invariants are these:
//!
//! 1. A transaction is listed by the log entry that gives it its timestamp.
//! 2. A commit stays listed until it is durable as a commit on every current copy of its slices.
//! 3. A copy of the list comes with a map that is at least as new. A request that carries both is
//!    refused by any copy of a slice that was evicted too early to hear of an unlisted commit.
//!
//! So a transaction that is unlisted, and still open on a slice, is invisible at every timestamp
//! that had been issued when the list was copied.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use understudy_placement::{SliceId, Timestamp, TransactionId};

use super::outcomes::{Outcomes, SliceMask, Stamp};
use super::positions::UnsettledWrites;

/// A commit on more slices than this concerns many of a query's tasks in any case.
const MAX_NAMED_SLICES: usize = 24;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Listed {
    pub stamp: Stamp,
    pub slices: SliceMask,
}

/// `None` takes the transaction off the list.
type ListChange = (TransactionId, Option<Listed>);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Unsettled {
    listed: BTreeMap<TransactionId, Listed>,
    /// Counts the changes.
    version: u64,
    /// The last changes, and no more of them than the list is long. A client that is further behind
    /// is better served by the whole list.
    recent: VecDeque<ListChange>,
}

/// What a client is told of a listed transaction.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Told {
    pub listed: Listed,
    /// The slices on which it has rows, if it is decided and they are few.
    pub rows_on: Option<Arc<[SliceId]>>,
}

/// What brings a copy of the list up to the version that comes with it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ListUpdate {
    /// The transactions of the last changes before that version, as it has them.
    Changes(Vec<(TransactionId, Option<Told>)>),
    Whole(BTreeMap<TransactionId, Told>),
}

/// A client's copy of the list.
#[derive(Clone, Default)]
pub(crate) struct ListCopy {
    listed: BTreeMap<TransactionId, Told>,
    version: u64,
}

impl Unsettled {
    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn get(&self, transaction: TransactionId) -> Option<Stamp> {
        self.listed.get(&transaction).map(|listed| listed.stamp)
    }

    pub fn iter(&self) -> impl Iterator<Item = (TransactionId, Listed)> {
        self.listed.iter().map(|(&transaction, &listed)| (transaction, listed))
    }

    pub fn insert(&mut self, transaction: TransactionId, listed: Listed) {
        let before = self.listed.insert(transaction, listed);
        assert!(before.is_none_or(|it| !it.stamp.is_decided), "a commit's timestamp is final");
        self.record((transaction, Some(listed)));
    }

    pub fn remove(&mut self, transaction: TransactionId) {
        if self.listed.remove(&transaction).is_some() {
            self.record((transaction, None));
        }
    }

    fn record(&mut self, change: ListChange) {
        self.version += 1;
        self.recent.push_back(change);
        self.recent.drain(..self.recent.len().saturating_sub(self.listed.len()));
    }

    /// `None` if nothing has changed since that version.
    pub fn update_since(&self, known: u64, writes: &UnsettledWrites) -> Option<ListUpdate> {
        let missed = self.version.checked_sub(known).filter(|&missed| missed > 0)?;
        let tell = |id, listed: Listed| {
            let few = writes.slices_of(id).filter(|slices| slices.len() <= MAX_NAMED_SLICES);
            // A participant that has no position is not taken to have no rows.
            let are_all =
                |few: &Arc<[SliceId]>| SliceMask::of(few.iter().copied()) == listed.slices;
            Told { listed, rows_on: few.map(Iterator::collect).filter(are_all) }
        };
        let as_now = |&(id, _): &ListChange| (id, self.listed.get(&id).map(|&it| tell(id, it)));
        Some(match self.recent.len().checked_sub(missed as usize) {
            Some(first) => ListUpdate::Changes(self.recent.range(first..).map(as_now).collect()),
            None => ListUpdate::Whole(self.iter().map(|(id, it)| (id, tell(id, it))).collect()),
        })
    }
}

impl ListCopy {
    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn iter(&self) -> impl Iterator<Item = (TransactionId, Listed)> {
        self.listed.iter().map(|(&transaction, told)| (transaction, told.listed))
    }

    /// The transactions with timestamps up to `upto`, on one slice or on all.
    pub fn outcomes(&self, slice: Option<SliceId>, upto: Timestamp) -> Outcomes {
        let is_wanted = |Told { listed, rows_on }: &Told| {
            let has_rows_on = |slice| rows_on.as_ref().is_none_or(|it| it.contains(&slice));
            listed.stamp.timestamp <= upto
                && slice.is_none_or(|slice| listed.slices.may_include(slice) && has_rows_on(slice))
        };
        let wanted = self.listed.iter().filter(|(_, told)| is_wanted(told));
        Outcomes::in_order(wanted.map(|(&id, it)| ((id, it.listed.stamp), it.rows_on.clone())))
    }

    /// Updates may arrive in any order, but each was asked for when this copy was no newer than it
    /// is now.
    pub fn learn(&mut self, version: u64, update: ListUpdate) {
        let Some(missed) = version.checked_sub(self.version) else { return };
        self.version = version;
        match update {
            ListUpdate::Whole(listed) => self.listed = listed,
            ListUpdate::Changes(mut changes) => {
                let known = changes.len().checked_sub(missed as usize);
                for (transaction, told) in changes.drain(known.expect("an update leaves no gap")..)
                {
                    match told {
                        Some(told) => self.listed.insert(transaction, told),
                        None => self.listed.remove(&transaction),
                    };
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use understudy_placement::{GatewayId, Incarnation};

    use super::*;

    #[test]
    fn a_copy_is_exact_whatever_order_its_updates_arrive_in() {
        let id = |sequence| TransactionId {
            gateway: GatewayId(0),
            incarnation: Incarnation(1),
            sequence,
        };
        let mut history = vec![Unsettled::default()];
        for sequence in 0..12 {
            let mut list = history.last().unwrap().clone();
            let stamp = Stamp { timestamp: Timestamp(sequence), is_decided: true };
            list.insert(id(sequence), Listed { stamp, slices: SliceMask::of([SliceId(1)]) });
            if sequence > 5 {
                list.remove(id(sequence * 5 % 7));
            }
            history.push(list);
        }
        let learn = |copy: &mut ListCopy, list: &Unsettled, known| {
            if let Some(update) = list.update_since(known, &UnsettledWrites::default()) {
                copy.learn(list.version, update);
            }
        };
        for (asked, known) in history.iter().enumerate() {
            for (first, second) in (asked..13).flat_map(|a| (asked..13).map(move |b| (a, b))) {
                let mut copy = ListCopy::default();
                learn(&mut copy, known, 0);
                learn(&mut copy, &history[first], known.version);
                learn(&mut copy, &history[second], known.version);
                let newest = history[first.max(second)].iter().map(|(id, it)| (id, it.stamp));
                assert!(copy.outcomes(None, Timestamp(u64::MAX)).iter().eq(newest));
            }
        }
    }
}
