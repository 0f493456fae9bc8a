//! How often a request that waits for another transaction reports back.
//!
//! Each report starts a search for deadlock, and costs about half as much as a short transaction.
//! A long queue would spend more on reporting than on moving, and so would never drain. Reports
//! therefore become rarer as a wait goes on. On a gateway with a crowd of waiters they nearly stop:
//! a waiter *rests* until a report could change something.
//!
//! - It may be in a cycle. Every cycle is closed by a new report, whose search asks about the next
//!   member. That ends its rest, and its own report ends the rest of the next.
//! - The council is down, so the wait may never end.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::time::{Instant, timeout_at};
use understudy_host::{Bug, coarsely, probe};
use understudy_placement::TransactionId;

use super::Coordinator;
use super::registry::WAIT_EXPIRY;

pub(super) const MIN_WAIT_TIMEOUT: Duration = Duration::from_millis(100);
pub(super) const MAX_WAIT_TIMEOUT: Duration = Duration::from_secs(1);
/// A resting waiter still reports, so that an operator can see whom it waits for.
pub(super) const REST: Duration = WAIT_EXPIRY.saturating_sub(MAX_WAIT_TIMEOUT);
/// So many waiters on one gateway are a crowd.
const CROWD: usize = 32;

/// Takes a wait off the record however it ends, so that it cannot be mistaken for part of a
/// deadlock.
pub(super) struct Waiting<'c> {
    coordinator: &'c Coordinator,
    waiter: TransactionId,
    began: Instant,
}

impl<'c> Waiting<'c> {
    pub fn new(coordinator: &'c Coordinator, waiter: TransactionId, began: Instant) -> Self {
        coordinator.0.waiters.fetch_add(1, Ordering::Relaxed);
        Waiting { coordinator, waiter, began }
    }

    /// `None` unless it may rest. The future ends when it has to report after all.
    pub fn rest(&self) -> Option<BoxFuture<'c, ()>> {
        let Waiting { coordinator, waiter, began } = *self;
        if coordinator.0.waiters.load(Ordering::Relaxed) < CROWD {
            return None;
        }
        let mut is_followed = coordinator.registry().until_followed(waiter)?;
        probe!("transaction: a waiter rests");
        let until_needed = async move {
            if coordinator.host().planted(Bug::RestThroughSearches) {
                std::future::pending().await
            }
            let next_look = || coarsely(Instant::now() + MAX_WAIT_TIMEOUT);
            while timeout_at(next_look(), &mut is_followed).await.is_err()
                && coordinator.router().require_council_after(began.elapsed()).is_ok()
            {}
        };
        Some(until_needed.boxed())
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.coordinator.0.waiters.fetch_sub(1, Ordering::Relaxed);
        self.coordinator.stop_waiting(self.waiter, None);
    }
}
