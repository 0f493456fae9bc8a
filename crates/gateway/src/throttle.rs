//! Slowing down those who guess passwords.
//!
//! Delaying only a refusal slows nobody, because a guesser can take silence for "no" and hang up.
//! So once an address has given a wrong password for a user, its next attempts at that user wait
//! for their verdict whether they are right or wrong, and only a few may wait at once. Nobody is
//! ever locked out: the right password costs a second more at that address, and nothing at others.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use sha2::{Digest, Sha256};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::allowances::Allowances;

/// The delay after one failure. It doubles with each further one.
const MIN_DELAY: Duration = Duration::from_millis(250);
const MAX_DELAY: Duration = Duration::from_secs(1);
/// With [`MAX_DELAY`], this bounds the guesses that one address can test each second for one user.
const MAX_CONCURRENT_DELAYS: usize = 16;
const FAILURE_MEMORY: Duration = Duration::from_secs(300);
const MAX_RECORDS: usize = 16_384;
/// An address may have so many wrong passwords logged at once, and then one each second.
const MAX_LOGGED_AT_ONCE: u32 = 1000;

/// The recent failed logins at one gateway, by address and user.
pub struct Throttle {
    /// The user's name is hashed, since the client chooses its length.
    records: Cache<(IpAddr, [u8; 32]), Arc<Record>>,
    lines: Allowances<IpAddr>,
}

struct Record {
    /// The current delay, and when the last failure was.
    last_failure: Mutex<Option<(Duration, Instant)>>,
    delays: Semaphore,
}

impl Default for Throttle {
    fn default() -> Throttle {
        let lines = Allowances::new(MAX_LOGGED_AT_ONCE, Duration::from_secs(1));
        Throttle { records: Cache::new(MAX_RECORDS), lines }
    }
}

impl Throttle {
    /// Logs a wrong password, and waits until the client may be told whether it was right.
    pub async fn delay_verdict(&self, client: IpAddr, user: &str, is_right: bool) {
        let key = (client, Sha256::digest(user).into());
        let record = if is_right {
            let Some(record) = self.records.get(&key) else { return };
            record
        } else {
            let user = &user[..user.floor_char_boundary(64)];
            if let Some(omitted) = self.lines.spend(&client) {
                let reason = "wrong password";
                tracing::warn!(%client, user, reason, omitted, "a login was refused");
            }
            let new = || Record {
                last_failure: Mutex::default(),
                delays: Semaphore::new(MAX_CONCURRENT_DELAYS),
            };
            let Ok(record) = self
                .records
                .get_or_insert_with(&key, || Ok::<_, std::convert::Infallible>(Arc::new(new())));
            record
        };
        if let Some(delay) = record.note_attempt(is_right) {
            let _permit = record.delays.acquire().await;
            sleep(delay).await;
        }
        if is_right {
            *record.last_failure.lock() = None;
        }
    }
}

impl Record {
    /// Gives the attempt's delay. After a failure it does not depend on whether the attempt is
    /// right.
    fn note_attempt(&self, is_right: bool) -> Option<Duration> {
        let mut last_failure = self.last_failure.lock();
        let recent = last_failure.filter(|(_, when)| when.elapsed() < FAILURE_MEMORY);
        let delay = recent.map(|(delay, _)| MAX_DELAY.min(2 * delay));
        if is_right {
            return delay;
        }
        let (delay, _) = last_failure.insert((delay.unwrap_or(MIN_DELAY), Instant::now()));
        Some(*delay)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    const GUESSER: [u8; 4] = [10, 0, 0, 1];

    async fn wait(throttle: &Throttle, client: [u8; 4], user: &str, is_right: bool) -> u128 {
        let began = Instant::now();
        throttle.delay_verdict(client.into(), user, is_right).await;
        began.elapsed().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn guesses_slow_the_guesser_and_nobody_else() {
        let throttle = Throttle::default();
        assert_eq!(wait(&throttle, GUESSER, "ann", true).await, 0);
        for expected in [250, 500, 1000, 1000] {
            assert_eq!(wait(&throttle, GUESSER, "ann", false).await, expected);
        }
        assert_eq!(wait(&throttle, GUESSER, "bob", true).await, 0);
        assert_eq!(wait(&throttle, [10, 0, 0, 2], "ann", true).await, 0);
        assert_eq!(
            wait(&throttle, GUESSER, "ann", true).await,
            1000,
            "the time does not give it away"
        );
        assert_eq!(wait(&throttle, GUESSER, "ann", true).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn guessing_on_many_connections_is_little_faster() {
        let throttle = Throttle::default();
        let guesses =
            (0..10 * MAX_CONCURRENT_DELAYS).map(|_| wait(&throttle, GUESSER, "ann", false));
        assert_eq!(join_all(guesses).await.into_iter().max(), Some(10_000));
    }

    #[tokio::test(start_paused = true)]
    async fn a_guess_at_each_of_many_users_cannot_fill_the_log() {
        let (throttle, users) =
            (Throttle::default(), Vec::from_iter((0..1500).map(|n| format!("u{n}"))));
        join_all(users.iter().map(|user| wait(&throttle, GUESSER, user, false))).await;
        sleep(MAX_DELAY).await;
        assert_eq!(throttle.lines.spend(&GUESSER.into()), Some(500));
    }
}
