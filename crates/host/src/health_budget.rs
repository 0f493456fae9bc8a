//! The budget for health traffic: pings, questions whether something still stands, and attempts to
//! get through.
//!
//! **A late node must never get more traffic for being late.** Lateness is seen by thousands at
//! once, so a limit on each sender protects nobody. All such traffic follows three rules:
//!
//! 1. A sender has one question of a kind outstanding. TCP loses none without saying so.
//! 2. It asks no more often than its *share* allows. That is the receiver's budget, divided among
//!    all who may be asking the same: the processes, for what a process does once for all its
//!    nodes, and otherwise the nodes.
//! 3. Each question that fails doubles the pause before the next. That is a [`Backoff`].
//!
//! Gateways and members are few, so their shares are far shorter than any timeout. Only workers are
//! slowed, and only in a large system.

use std::time::Duration;

use tokio::time::Instant;

use crate::{Bug, Host};

/// A receiver gets at most one question of a kind in this time, from all workers together.
const HEALTH_INTERVAL: Duration = Duration::from_micros(500);

/// A pause grows to this many times its least, or else to `MIN_CEILING`.
const MAX_GROWTH: u32 = 4;
const MIN_CEILING: Duration = Duration::from_secs(1);
/// Failures that are this long past say nothing about the next attempt.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(30);

pub(crate) fn share_among(askers: usize) -> Duration {
    HEALTH_INTERVAL * askers as u32
}

impl Host {
    /// The least time between two of this node's questions to one receiver.
    pub fn health_share(&self) -> Duration {
        self.share_among(self.network.askers())
    }

    /// The same for the questions that this process asks for all its nodes.
    pub(crate) fn process_share(&self) -> Duration {
        self.share_among(self.network.asking_processes())
    }

    /// The [share](Self::health_share) of each worker, whatever this node is.
    pub fn share_of_workers(&self) -> Duration {
        self.share_among(self.network.workers())
    }

    fn share_among(&self, askers: usize) -> Duration {
        if self.planted(Bug::IgnoreHealthBudget) { Duration::ZERO } else { share_among(askers) }
    }

    /// Pauses that begin at `first`, or at this node's share if that is longer.
    pub fn backoff(&self, first: Duration) -> Backoff {
        Backoff::new(first.max(self.health_share()))
    }
}

/// The pauses between attempts that keep failing.
pub struct Backoff {
    least: Duration,
    pause: Duration,
    due: Option<Instant>,
}

impl Backoff {
    pub(crate) fn new(least: Duration) -> Backoff {
        Backoff { least, pause: least, due: None }
    }

    pub(crate) fn least(&self) -> Duration {
        self.least
    }

    /// Notes an attempt or its failure, and gives the pause before the next.
    pub fn defer(&mut self) -> Duration {
        if self.due.is_some_and(|due| due.elapsed() > FORGOTTEN_AFTER) {
            self.reset();
        }
        let pause = self.pause;
        self.pause = (2 * pause).min(MIN_CEILING.max(MAX_GROWTH * self.least));
        self.due = Some(Instant::now() + pause);
        pause
    }

    /// What is left of the latest pause.
    pub(crate) fn remaining(&self) -> Duration {
        self.due.map_or(Duration::ZERO, |due| due.saturating_duration_since(Instant::now()))
    }

    /// For many who share the attempts. Whether the caller is to make the next.
    pub(crate) fn take_turn(&mut self) -> bool {
        let is_due = self.remaining().is_zero();
        if is_due {
            self.defer();
        }
        is_due
    }

    /// Notes a success.
    pub fn reset(&mut self) {
        *self = Backoff::new(self.least);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn pauses_double_up_to_a_ceiling_until_a_success_or_a_long_calm() {
        let pauses = |backoff: &mut Backoff| [(); 5].map(|()| backoff.defer().as_millis());
        let mut backoff = Backoff::new(Duration::from_millis(100));
        assert_eq!(pauses(&mut backoff), [100, 200, 400, 800, 1_000]);
        assert!(!backoff.take_turn());
        backoff.reset();
        assert!(backoff.take_turn() && !backoff.take_turn());

        let mut backoff = Backoff::new(share_among(3_200));
        assert_eq!(pauses(&mut backoff), [1_600, 3_200, 6_400, 6_400, 6_400]);
        tokio::time::sleep(2 * FORGOTTEN_AFTER).await;
        assert_eq!(backoff.defer().as_millis(), 1_600);
    }
}
