//! Slowing down those who guess passwords.
//!
//! Delaying only a refusal slows nobody, because a guesser can take silence for "no" and hang up.
//! So once an address has given a wrong password for a user, its next attempts at that user wait
//! for their verdict whether they are right or wrong, and only a few may wait at once. Nobody is
//! ever locked out: the right password costs a second more at that address, and nothing at others.
//!
//! An address that fails for many users is slowed in the same way for all, except those who have
//! logged in from it before. It may be a proxy's, so the wait for a turn is short.

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use sha2::{Digest, Sha256};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};
use understudy_sql::ADMINISTRATOR;

use crate::Access;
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
/// An address may fail for so many users at once before it is slowed, and then for one more in each
/// interval.
const MAX_USERS_AT_ONCE: u32 = 16;
const NEW_USER_INTERVAL: Duration = Duration::from_secs(10);
/// An attempt from such an address waits no longer than this for its turn.
const MAX_WAIT_FOR_TURN: Duration = Duration::from_secs(2);

/// An address and a user. The name is hashed, since the client chooses its length.
type Key = (IpAddr, [u8; 32]);

/// The recent logins at one gateway.
pub struct Throttle {
    records: Cache<Key, Arc<Record>>,
    /// Those who have given the right password.
    familiar: Cache<Key, ()>,
    users_tried: Allowances<IpAddr>,
    /// For the addresses that have used that allowance up.
    turns: Cache<IpAddr, Arc<Semaphore>>,
    lines: Allowances<IpAddr>,
    /// The administrator's password cannot be guessed, so it need not queue behind guesses.
    spares_administrator: bool,
}

struct Record {
    /// The current delay, and when the last failure was.
    last_failure: Mutex<Option<(Duration, Instant)>>,
    delays: Semaphore,
}

impl Default for Throttle {
    fn default() -> Throttle {
        Throttle::new(None)
    }
}

impl Throttle {
    pub fn new(access: Option<&Access>) -> Throttle {
        Throttle {
            records: Cache::new(MAX_RECORDS),
            familiar: Cache::new(MAX_RECORDS),
            users_tried: Allowances::new(MAX_USERS_AT_ONCE, NEW_USER_INTERVAL),
            turns: Cache::new(MAX_RECORDS),
            lines: Allowances::new(MAX_LOGGED_AT_ONCE, Duration::from_secs(1)),
            spares_administrator: access.is_some_and(|it| it.has_long_password),
        }
    }

    /// Logs a wrong password, and waits until the client may be told whether it was right.
    pub async fn delay_verdict(&self, client: IpAddr, user: &str, is_right: bool) {
        let key = (client, Sha256::digest(user).into());
        let tries_many = self.users_tried.is_spent(&client) && self.familiar.get(&key).is_none();
        let record = match is_right {
            true => self.records.get(&key),
            false => Some(self.note_failure(key, user)),
        };
        let for_user = async {
            let Some(record) = record else { return };
            if let Some(delay) = record.note_attempt(is_right) {
                let is_spared = is_right && self.spares_administrator && user == ADMINISTRATOR;
                let _turn = if is_spared { None } else { Some(record.delays.acquire().await) };
                sleep(delay).await;
            }
            if is_right {
                *record.last_failure.lock() = None;
            }
        };
        let for_address = async {
            if tries_many {
                let new = || Ok::<_, Infallible>(Arc::new(Semaphore::new(MAX_CONCURRENT_DELAYS)));
                let Ok(turns) = self.turns.get_or_insert_with(&client, new);
                let _turn = timeout(MAX_WAIT_FOR_TURN, turns.acquire()).await;
                sleep(MAX_DELAY).await;
            }
        };
        tokio::join!(for_user, for_address);
        if is_right {
            self.familiar.insert(key, ());
        }
    }

    fn note_failure(&self, key @ (client, _): Key, user: &str) -> Arc<Record> {
        let user = &user[..user.floor_char_boundary(64)];
        if let Some(omitted) = self.lines.spend(&client) {
            let reason = "wrong password";
            tracing::warn!(%client, user, reason, omitted, "a login was refused");
        }
        let new = || {
            let delays = Semaphore::new(MAX_CONCURRENT_DELAYS);
            Ok::<_, Infallible>(Arc::new(Record { last_failure: Mutex::default(), delays }))
        };
        let Ok(record) = self.records.get_or_insert_with(&key, new);
        if record.last_failure.lock().filter(is_recent).is_none() {
            self.users_tried.spend(&client);
        }
        record
    }
}

fn is_recent((_, failed_at): &(Duration, Instant)) -> bool {
    failed_at.elapsed() < FAILURE_MEMORY
}

impl Record {
    /// Gives the attempt's delay. After a failure it does not depend on whether the attempt is
    /// right.
    fn note_attempt(&self, is_right: bool) -> Option<Duration> {
        let mut last_failure = self.last_failure.lock();
        let recent = last_failure.filter(is_recent);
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
    async fn a_guess_at_each_of_many_users_is_slowed_and_shuts_nobody_out() {
        let (throttle, users) =
            (Throttle::default(), Vec::from_iter((0..2000).map(|n| format!("u{n}"))));
        assert_eq!(wait(&throttle, GUESSER, "ann", true).await, 0);
        for user in &users[..MAX_USERS_AT_ONCE as usize] {
            assert_eq!(wait(&throttle, GUESSER, user, false).await, 250);
        }
        assert_eq!(wait(&throttle, GUESSER, "eve", false).await, 1000);
        assert_eq!(wait(&throttle, GUESSER, "bob", true).await, 1000);
        let flood = join_all(users.iter().map(|user| wait(&throttle, GUESSER, user, false)));
        let logins = async {
            sleep(MIN_DELAY).await;
            let all = [(GUESSER, "ann"), (GUESSER, "new"), ([10, 0, 0, 2], "new")];
            join_all(all.map(|(client, user)| wait(&throttle, client, user, true))).await
        };
        assert_eq!(tokio::join!(flood, logins).1, [0, 3000, 0]);
        sleep(NEW_USER_INTERVAL).await;
        assert_eq!(wait(&throttle, GUESSER, "later", true).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_long_password_of_the_administrator_passes_the_guesses_at_it() {
        for (spares_administrator, expected) in [(true, 1000), (false, 10_000)] {
            let throttle = Throttle { spares_administrator, ..Throttle::default() };
            let guess = |_| wait(&throttle, GUESSER, ADMINISTRATOR, false);
            let login = async {
                sleep(MIN_DELAY).await;
                wait(&throttle, GUESSER, ADMINISTRATOR, true).await
            };
            let flood = join_all((0..10 * MAX_CONCURRENT_DELAYS).map(guess));
            assert_eq!(tokio::join!(flood, login).1, expected);
        }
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
