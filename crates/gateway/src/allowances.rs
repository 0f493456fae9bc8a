//! How much of something, such as lines of the log, each user or address may cause.

use std::convert::Infallible;
use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::time::Instant;

const MAX_HOLDERS: usize = 16_384;

pub struct Allowances<Holder> {
    held: Cache<Holder, Arc<Mutex<Allowance>>>,
    burst: u32,
    interval: Duration,
}

/// A token bucket, kept as the time at which it will be full again.
struct Allowance {
    full_at: Instant,
    omitted: u64,
}

impl<Holder: Clone + Eq + Hash> Allowances<Holder> {
    /// Each holder may have `burst` lines at once, and then one in each `interval`.
    pub fn new(burst: u32, interval: Duration) -> Self {
        Allowances { held: Cache::new(MAX_HOLDERS), burst, interval }
    }

    /// Whether [`spend`](Self::spend) would now refuse.
    pub fn is_spent(&self, holder: &Holder) -> bool {
        let latest = Instant::now() + self.interval * (self.burst - 1);
        self.held.get(holder).is_some_and(|allowance| allowance.lock().full_at > latest)
    }

    /// If a line may be written, gives the number that were omitted since the holder's last.
    pub fn spend(&self, holder: &Holder) -> Option<u64> {
        let now = Instant::now();
        let new =
            || Ok::<_, Infallible>(Arc::new(Mutex::new(Allowance { full_at: now, omitted: 0 })));
        let Ok(allowance) = self.held.get_or_insert_with(holder, new);
        let mut allowance = allowance.lock();
        let full_at = allowance.full_at.max(now) + self.interval;
        if full_at > now + self.interval * self.burst {
            allowance.omitted += 1;
            return None;
        }
        allowance.full_at = full_at;
        Some(std::mem::take(&mut allowance.omitted))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_is_counted_and_silences_nobody_else() {
        let allowances = Allowances::new(2, Duration::from_secs(1));
        assert_eq!([1; 4].map(|it| allowances.spend(&it)), [Some(0), Some(0), None, None]);
        assert_eq!(allowances.spend(&2), Some(0));
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!([1; 2].map(|it| allowances.spend(&it)), [Some(2), None]);
    }
}
