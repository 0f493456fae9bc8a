//! Whether the repair of a damaged file is worth waiting for.
//!
//! Every report of damage starts another attempt, so one is nearly always under way, even for a
//! file that is intact nowhere. The first is waited for. A later one is, once it has fetched more
//! than any before it.

use std::collections::BTreeMap;

use tokio::time::Instant;
use understudy_host::HUNG_AFTER;

#[derive(Default)]
pub(super) struct Repairs(BTreeMap<String, Attempts>);

#[derive(Default)]
struct Attempts {
    /// The bytes that the present attempt has fetched.
    fetched: u64,
    /// The most that an earlier one fetched, and when the last ended, whether or not it succeeded.
    earlier: Option<(u64, Instant)>,
}

impl Repairs {
    pub fn is_promising(&mut self, path: &str) -> bool {
        let is_recent = |(_, ended): (u64, Instant)| ended.elapsed() < HUNG_AFTER;
        self.0.retain(|_, it| it.fetched > 0 || it.earlier.is_some_and(is_recent));
        self.0.get(path).is_none_or(|it| it.earlier.is_none_or(|(most, _)| it.fetched > most))
    }

    pub fn note_fetched(&mut self, path: &str, bytes: u64) {
        self.0.entry(path.to_owned()).or_default().fetched += bytes;
    }

    pub fn note_ended(&mut self, path: String) {
        let attempts = self.0.entry(path).or_default();
        let most = attempts.earlier.map_or(0, |(most, _)| most).max(attempts.fetched);
        *attempts = Attempts { fetched: 0, earlier: Some((most, Instant::now())) };
    }
}
