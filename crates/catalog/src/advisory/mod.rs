//! Advisory locks, which mean only what the applications that take them agree on.
//!
//! A lock that anybody holds or waits for is an entry of the catalog, with a list of [`Claim`]s. A
//! session changes that list in a small transaction of its own, so the council decides between
//! gateways, and the session's own transaction has no part in it.
//!
//! A session counts its holds itself. The catalog has only its strongest mode for each lock. What
//! it gives up is *unsettled* until the catalog says so too, which is tried for as long as it
//! takes.
//!
//! The claims of a gateway that has restarted, or been silent for ten seconds, are void. If it was
//! only cut off, its session learns that it has [lost](AdvisoryLocks::confirm) a lock before it
//! commits.

mod claims;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use understudy_council::Author;
use understudy_transaction::Coordinator;
use understudy_values::{Result, SqlError, SqlState};

pub(crate) use claims::Claims;
pub use claims::{Claim, Holder, Key, Mode, PREFIX, all_claims, sweep};
use claims::{blockers, change_claims, claims_to, is_deadlocked};

use crate::error::failed;

const MAX_LOCKS: usize = 1000;
/// Each keeps one of the threads that run queries, and the holder needs one to let go.
const MAX_WAITERS: usize = 256;
static WAITERS: Semaphore = Semaphore::const_new(MAX_WAITERS);
/// A waiter looks at its gateway's copy of the catalog this often, which costs no message.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// After so long a waiter says what it waits for, so that a circle of waiters can be found.
const DEADLOCK_TIMEOUT: Duration = Duration::from_secs(1);
const SETTLE_PAUSE: Duration = Duration::from_secs(1);

/// One call's hold on a lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hold {
    pub key: Key,
    pub mode: Mode,
    pub ends_with_transaction: bool,
}

/// Those of one session.
pub struct AdvisoryLocks {
    coordinator: Coordinator,
    holder: Holder,
    author: Author,
    state: Mutex<State>,
    /// Held while the catalog is being changed, so that the session's changes keep their order.
    turn: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    /// How often each has been taken.
    holds: BTreeMap<Hold, u64>,
    awaited: Option<Hold>,
    unsettled: BTreeSet<Key>,
    /// Those that the running transaction has released, and that may have been lost before that.
    unconfirmed: BTreeSet<Key>,
    /// One that had been.
    lost: Option<Key>,
    /// Whether a task goes on trying to settle them.
    is_retrying: bool,
    /// Whether the running statement has taken or released any, so that it must not be repeated.
    is_used: bool,
}

impl State {
    fn mode_of(&self, key: Key) -> Option<Mode> {
        self.holds.keys().filter(|hold| hold.key == key).map(|hold| hold.mode).max()
    }

    fn lose(&mut self, key: Key) -> SqlError {
        self.release_where(|hold| hold.key == key);
        SqlState::LOCK_NOT_AVAILABLE
            .error(format!("the session has lost the advisory lock {key}"))
            .with_detail("Its gateway was silent for so long that the lock was given up.")
    }

    fn release_where(&mut self, is_released: impl Fn(&Hold) -> bool) {
        for (Hold { key, .. }, _) in self.holds.extract_if(.., |hold, _| is_released(hold)) {
            self.unsettled.insert(key);
            self.unconfirmed.insert(key);
        }
    }
}

impl std::fmt::Debug for AdvisoryLocks {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.holder.fmt(formatter)
    }
}

impl AdvisoryLocks {
    pub fn new(coordinator: Coordinator, holder: Holder, author: Author) -> Arc<AdvisoryLocks> {
        let (state, turn) = Default::default();
        Arc::new(AdvisoryLocks { coordinator, holder, author, state, turn })
    }

    /// Waits for the lock until `deadline`, if there is one, or until it is no longer `is_wanted`.
    pub async fn acquire(
        self: Arc<Self>,
        hold: Hold,
        deadline: Option<Instant>,
        is_wanted: impl Fn() -> bool,
    ) -> Result<bool> {
        let acquired = self.wait_for(hold, deadline, &is_wanted).await;
        {
            let mut state = self.state.lock();
            let awaited = state.awaited.take();
            // After a failure the catalog may have a claim that the session does not.
            state.unsettled.extend((awaited.is_some() || acquired.is_err()).then_some(hold.key));
        }
        if acquired == Ok(true) && !is_wanted() {
            self.release(hold);
        }
        self.settle().await;
        acquired
    }

    async fn wait_for(
        &self,
        hold: Hold,
        deadline: Option<Instant>,
        is_wanted: impl Fn() -> bool,
    ) -> Result<bool> {
        let (council, mut asked) = (self.coordinator.council(), Instant::now());
        let mut place = None;
        while !self.try_once(hold).await? {
            loop {
                if !is_wanted() || deadline.is_some_and(|deadline| deadline <= Instant::now()) {
                    return Ok(false);
                } else if place.is_none() {
                    place = Some(WAITERS.try_acquire().map_err(|_| {
                        SqlState::INSUFFICIENT_RESOURCES.error(format!(
                            "{MAX_WAITERS} sessions of this gateway are waiting for advisory locks"
                        ))
                    })?);
                }
                sleep(POLL_INTERVAL).await;
                let catalog = council.latest_catalog();
                if asked.elapsed() >= DEADLOCK_TIMEOUT {
                    if is_deadlocked(council, &catalog, self.holder)? {
                        return Err(SqlState::DEADLOCK_DETECTED.error("deadlock detected"));
                    }
                    (asked, self.state.lock().awaited) = (Instant::now(), Some(hold));
                    break;
                }
                let claims = claims_to(council, &catalog, hold.key)?;
                if blockers(&claims, self.holder, hold.mode).next().is_none() {
                    break;
                }
            }
        }
        Ok(true)
    }

    async fn try_once(&self, hold: Hold) -> Result<bool> {
        let _turn = self.turn.lock().await;
        let (held, mut own) = {
            let mut state = self.state.lock();
            state.is_used = true;
            if state.holds.len() >= MAX_LOCKS && !state.holds.contains_key(&hold) {
                let message = format!("a session can hold at most {MAX_LOCKS} advisory locks");
                return Err(SqlState::PROGRAM_LIMIT_EXCEEDED.error(message));
            }
            (state.mode_of(hold.key), self.own_claims(&state, hold.key))
        };
        let (mut is_granted, mut is_lost) = (held >= Some(hold.mode), false);
        if !is_granted {
            let claim = |_, claims: &mut Vec<Claim>| {
                is_lost = held.is_some() && !self.is_granted_among(claims);
                // Until the council has heard from this gateway again, a claim would be void.
                is_granted = !is_lost
                    && !self.coordinator.council().is_orphan(self.holder.id)
                    && blockers(claims, self.holder, hold.mode).next().is_none();
                let granted = [Claim { holder: self.holder, mode: hold.mode, is_granted }];
                // What it held before is not claimed again, since that may have been lost.
                own.retain(|claim| !claim.is_granted);
                claims.retain(|it| it.holder != self.holder || it.is_granted && !is_granted);
                claims.extend_from_slice(if is_granted { &granted } else { &own });
            };
            change_claims(&self.coordinator, self.author, &[hold.key], claim).await?;
        }
        if is_lost {
            return Err(self.state.lock().lose(hold.key));
        } else if is_granted {
            *self.state.lock().holds.entry(hold).or_default() += 1;
        }
        Ok(is_granted)
    }

    fn is_granted_among(&self, claims: &[Claim]) -> bool {
        claims.iter().any(|claim| claim.holder == self.holder && claim.is_granted)
    }

    fn own_claims(&self, state: &State, key: Key) -> Vec<Claim> {
        let claim = |mode, is_granted| Claim { holder: self.holder, mode, is_granted };
        let awaited = state.awaited.filter(|it| it.key == key).map(|it| claim(it.mode, false));
        state.mode_of(key).map(|mode| claim(mode, true)).into_iter().chain(awaited).collect()
    }

    /// Whether the session had it. Others can take it once it is [settled](Self::settle), as they
    /// can after the next three methods.
    pub fn release(&self, hold: Hold) -> bool {
        let mut state = self.state.lock();
        state.is_used = true;
        match state.holds.get_mut(&hold) {
            None => return false,
            Some(count @ 2..) => *count -= 1,
            Some(_) => state.release_where(|it| *it == hold),
        }
        true
    }

    pub fn release_those_of_session(&self) {
        self.state.lock().release_where(|hold| !hold.ends_with_transaction);
    }

    pub fn release_those_of_transaction(&self) {
        let mut state = self.state.lock();
        state.release_where(|hold| hold.ends_with_transaction);
        (state.unconfirmed, state.lost) = Default::default();
    }

    /// For a session that has ended. This settles them in the background.
    pub fn close(self: &Arc<Self>) {
        self.state.lock().release_where(|_| true);
        if self.is_unsettled() {
            let locks = self.clone();
            self.coordinator.host().spawn(async move { locks.settle().await });
        }
    }

    pub fn is_unsettled(&self) -> bool {
        !self.state.lock().unsettled.is_empty()
    }

    /// Whether the running transaction may have relied on a lock that it had lost.
    pub fn needs_confirming(&self) -> bool {
        let state = self.state.lock();
        !state.holds.is_empty() || !state.unconfirmed.is_empty() || state.lost.is_some()
    }

    /// Whether any has been taken or released since the last call.
    pub fn take_use(&self) -> bool {
        std::mem::take(&mut self.state.lock().is_used)
    }

    /// Tells the catalog what the session has given up. If that fails, it goes on in the
    /// background.
    pub async fn settle(self: &Arc<Self>) {
        if self.try_settling().await.is_ok()
            || std::mem::replace(&mut self.state.lock().is_retrying, true)
        {
            return;
        }
        let locks = self.clone();
        self.coordinator.host().spawn(async move {
            while locks.state.lock().is_retrying {
                sleep(SETTLE_PAUSE).await;
                _ = locks.try_settling().await;
                let mut state = locks.state.lock();
                state.is_retrying = !state.unsettled.is_empty();
            }
        });
    }

    async fn try_settling(&self) -> Result<()> {
        let _turn = self.turn.lock().await;
        let wanted = |state: &State| {
            BTreeMap::from_iter(
                state.unsettled.iter().map(|&key| (key, self.own_claims(state, key))),
            )
        };
        let stored = wanted(&self.state.lock());
        if stored.is_empty() {
            return Ok(());
        }
        // It only weakens claims, and so never takes back a lock that has been lost.
        let mut was_granted = BTreeMap::new();
        let weaken = |key, claims: &mut Vec<Claim>| {
            was_granted.insert(key, self.is_granted_among(claims));
            claims.retain_mut(|claim| {
                let own = stored[&key].iter().find(|it| it.is_granted == claim.is_granted);
                if let Some(own) = own.filter(|_| claim.holder == self.holder) {
                    claim.mode = claim.mode.min(own.mode);
                }
                claim.holder != self.holder || own.is_some()
            });
        };
        let keys = Vec::from_iter(stored.keys().copied());
        change_claims(&self.coordinator, None, &keys, weaken).await?;
        let mut state = self.state.lock();
        for (key, was_granted) in was_granted {
            if state.unconfirmed.remove(&key) && !was_granted {
                state.lost = Some(key);
            }
        }
        let changed = wanted(&state).into_iter().filter(|(key, own)| stored.get(key) != Some(own));
        state.unsettled = changed.map(|(key, _)| key).collect();
        Ok(())
    }

    /// Fails if another session has taken one of the locks, while this gateway was thought dead.
    pub async fn confirm(&self) -> Result<()> {
        let council = self.coordinator.council();
        let _turn = self.turn.lock().await;
        council.timestamp().await.map_err(failed)?;
        let (catalog, mut state) = (council.latest_catalog(), self.state.lock());
        let released = state.unconfirmed.iter().copied().chain(state.lost);
        for key in Vec::from_iter(state.holds.keys().map(|hold| hold.key).chain(released)) {
            if state.lost == Some(key)
                || !self.is_granted_among(&claims::stored_claims(&catalog, key)?)
            {
                return Err(state.lose(key));
            }
        }
        Ok(())
    }
}
