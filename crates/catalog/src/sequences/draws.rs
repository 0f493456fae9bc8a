//! Keeping a statement from giving numbers that its sequence has been set to give again.
//!
//! A statement draws its numbers some time before its client sees them, and a cursor long before.
//! So it remembers its last draw from each origin, and is checked against every later setting.

use std::sync::{Arc, Weak};

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use understudy_council::CatalogView;
use understudy_placement::Timestamp;
use understudy_values::{Result, SqlError, SqlState};

use super::{Counters, Origin, Sequence, counter_of, key, successor_of};
use crate::definitions::{self, Entries, Oid};
use crate::error::failed;

/// A counter, and the number of one of its origins.
type Setting = (Oid, u64);

#[derive(Clone, Copy, PartialEq, Eq)]
struct Draw {
    sequence: Oid,
    value: i64,
    increment: i64,
}

impl Draw {
    fn comes_again_from(self, first: i128) -> bool {
        (first - i128::from(self.value)) * i128::from(self.increment.signum()) <= 0
    }
}

fn set_meanwhile() -> SqlError {
    SqlState::SERIALIZATION_FAILURE.error(
        "could not serialize access: a sequence was set while this statement drew numbers from it",
    )
}

/// What one statement has drawn from leases.
#[derive(Default)]
pub struct Draws {
    last: HashMap<Setting, Draw>,
    /// The same for each sequence whose counter is private.
    last_private: HashMap<Oid, Draw>,
    /// The sequences whose private counters later statements of its session have set back.
    set_back: HashSet<Oid>,
    /// Those that they have restarted, each with the counter that it had before.
    restarted: HashMap<Oid, Oid>,
    count: u64,
    /// The count at the latest check.
    checked: u64,
    /// Those of the queries that are still open, and that may draw during later statements.
    followers: Vec<Weak<Mutex<Draws>>>,
    /// If it is set, draws that other plans make are left out.
    only: Option<Drawer>,
}

/// Tells one plan's calls of `nextval` from those of other plans.
#[derive(Clone, Debug, Default)]
pub struct Drawer(Arc<()>);

impl PartialEq for Drawer {
    fn eq(&self, other: &Drawer) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Draws {
    pub fn is_empty(&self) -> bool {
        self.last.is_empty()
    }

    pub fn clear(&mut self) {
        self.last.clear();
        self.last_private.clear();
        (self.count, self.checked) = (0, 0);
    }

    /// A copy that is told of later draws, and that later statements do not clear.
    pub fn follow(&mut self, only: Option<Drawer>) -> Arc<Mutex<Draws>> {
        let (last, last_private) = (self.last.clone(), self.last_private.clone());
        let copy = Draws { last, last_private, count: self.count, only, ..Draws::default() };
        let copy = Arc::new(Mutex::new(copy));
        self.followers.retain(|follower| follower.strong_count() > 0);
        self.followers.push(Arc::downgrade(&copy));
        copy
    }

    /// A private counter has no `setting`.
    pub(super) fn note(
        &mut self,
        sequence: &Sequence,
        setting: Option<Setting>,
        value: i64,
        drawer: Option<&Drawer>,
    ) {
        let draw = Draw { sequence: sequence.oid, value, increment: sequence.definition.increment };
        self.change(drawer, |draws| match setting {
            Some(setting) => {
                draws.last.insert(setting, draw);
                draws.count += 1;
            }
            None => _ = draws.last_private.insert(draw.sequence, draw),
        });
    }

    /// The open queries go on drawing from the old counter, so even their later draws count.
    pub fn note_restart(&mut self, sequence: Oid, old_counter: Oid) {
        self.for_open_queries(|query| _ = query.restarted.entry(sequence).or_insert(old_counter));
    }

    /// Forgets the restarts of the sequences that have their old counters again in `catalog`.
    pub fn note_rollback(&mut self, catalog: &impl Entries) {
        self.for_open_queries(|query| {
            query.restarted.retain(|&it, old| counter_of(it, catalog).ok().flatten() != Some(*old));
        });
    }

    pub(super) fn note_private_setting(
        &mut self,
        sequence: Oid,
        first: i128,
        drawer: Option<&Drawer>,
    ) {
        self.change(drawer, |draws| _ = draws.last_private.remove(&sequence));
        self.for_open_queries(|query| {
            if query.last_private.get(&sequence).is_some_and(|it| it.comes_again_from(first)) {
                query.set_back.insert(sequence);
            }
        });
    }

    fn for_open_queries(&self, change: impl Fn(&mut Draws)) {
        for follower in self.followers.iter().filter_map(Weak::upgrade) {
            let mut follower = follower.lock();
            if follower.only.is_some() {
                change(&mut follower);
            }
        }
    }

    fn was_reset_by_its_session(&self) -> bool {
        let mut all = self.last.values().chain(self.last_private.values());
        all.any(|it| {
            self.set_back.contains(&it.sequence) || self.restarted.contains_key(&it.sequence)
        })
    }

    /// For a plan that sets the counter itself, and must not fail for that.
    pub(super) fn forget(&mut self, counter: Oid, drawer: Option<&Drawer>) {
        self.change(drawer, |draws| draws.last.retain(|(from, _), _| *from != counter));
    }

    /// Changes each record that answers for the plan's draws.
    fn change(&mut self, drawer: Option<&Drawer>, change: impl Fn(&mut Draws)) {
        change(self);
        for follower in self.followers.iter().filter_map(Weak::upgrade) {
            let mut follower = follower.lock();
            if follower.only.is_none() || follower.only.as_ref() == drawer {
                change(&mut follower);
            }
        }
    }
}

/// The draws behind some rows. A query draws ahead of the rows that its client has asked for.
#[derive(Clone)]
pub struct RowDraws {
    pub counters: Arc<Counters>,
    pub draws: Arc<Mutex<Draws>>,
}

impl RowDraws {
    /// Call it before new rows are handed on.
    pub async fn check(&self) -> Result<()> {
        self.counters.check(&self.draws, DrawnFor::Result).await
    }

    /// Call it before the first rows of a later request, even if they have been checked.
    pub async fn check_again(&self) -> Result<()> {
        Box::pin(self.counters.check_beyond(0, &self.draws, DrawnFor::Result)).await
    }
}

/// What a statement does with the numbers that it draws.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DrawnFor {
    /// They are rows of a table. A statement draws before it waits for its table's lock, whose
    /// holder may then use any number that it does not find there, and set the sequence past it.
    Table,
    /// They are a result, in which only a number that will be given again is wrong.
    Result,
}

impl Counters {
    /// Fails if a `setval` or a `RESTART` since the draws may lead to a second use of their
    /// numbers. Call it before the client learns of them, since only a new timestamp shows that
    /// their leases were in force. Only a query remembers them afterwards.
    pub async fn check(&self, draws: &Mutex<Draws>, purpose: DrawnFor) -> Result<()> {
        // A single number is as good as drawn when its request arrived.
        let harmless = draws.lock().checked.max((purpose == DrawnFor::Result).into());
        self.check_beyond(harmless, draws, purpose).await
    }

    /// The same, unless there have been no more draws than `harmless`.
    async fn check_beyond(
        &self,
        harmless: u64,
        draws: &Mutex<Draws>,
        purpose: DrawnFor,
    ) -> Result<()> {
        let (drawn, count) = {
            let draws = draws.lock();
            if draws.was_reset_by_its_session() {
                return Err(set_meanwhile());
            }
            (draws.last.clone(), draws.count)
        };
        if drawn.is_empty() || count <= harmless {
            return Ok(());
        }
        self.coordinator.timestamp().await.map_err(failed)?;
        let latest = self.coordinator.council().latest_catalog();
        for (&setting, &draw) in &drawn {
            if self.may_come_again(setting, draw, purpose, &latest)? {
                // The query may still be running, and be in the middle of a `setval` of its own.
                drop(self.lease(setting.0).lock_owned().await);
                if draws.lock().last.contains_key(&setting) {
                    return Err(set_meanwhile());
                }
            }
        }
        let mut draws = draws.lock();
        draws.checked = count;
        if draws.only.is_none() {
            draws.last.retain(|setting, last| drawn.get(setting) != Some(last));
        }
        Ok(())
    }

    fn may_come_again(
        &self,
        (counter, settings): Setting,
        draw: Draw,
        purpose: DrawnFor,
        latest: &CatalogView,
    ) -> Result<bool> {
        // Nothing tells which numbers a restarting transaction drew before it committed.
        if successor_of(counter, draw.sequence, latest)?.is_some() {
            return Ok(true);
        }
        let key = key(counter);
        let Some(entry) = latest.get(&key) else { return Ok(false) };
        let newest = definitions::decode::<Origin>(&entry.value)?;
        if newest.settings <= settings {
            return Ok(false);
        } else if purpose == DrawnFor::Table || draw.comes_again_from(newest.first) {
            return Ok(true);
        }
        // Each setting in between must be known, and have gone forward too.
        let mut unknown = newest.settings - settings - 1;
        if unknown > 0 {
            let commits = self.coordinator.council().catalog_commits(Timestamp::default());
            let changes = commits.iter().flat_map(|(_, commit)| commit.iter());
            for entry in changes.filter(|it| it.key == key).filter_map(|it| it.entry.as_ref()) {
                let origin = definitions::decode::<Origin>(&entry.value)?;
                let is_between = (settings + 1..newest.settings).contains(&origin.settings);
                unknown -= u64::from(is_between && !draw.comes_again_from(origin.first));
            }
        }
        Ok(unknown > 0)
    }
}
