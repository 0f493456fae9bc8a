//! Running the [passes](Pass) that keep the rollups of all a worker's copies up to date.
//!
//! Their steps make way for short requests, as those of a large write do. A worker that has no
//! rollup sets no timer for them.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use understudy_fallback::Role;
use understudy_rollups::Pass;

use crate::Worker;

/// New segments are noticed within this time, or sooner if a query lacks their groups.
const POLL_INTERVAL: Duration = Duration::from_secs(2);
const MIN_PAUSE: Duration = Duration::from_millis(200);
/// A pass visits every segment, so the pause after it grows with their number.
const PAUSE_PER_SEGMENT: Duration = Duration::from_micros(100);
/// A pass keeps its segments' files from being deleted, and other rollups waiting. So a long one
/// ends after this time, and the next goes on from there.
const MAX_PASS: Duration = Duration::from_secs(10);

impl Worker {
    pub(crate) async fn keep_rollups(self) {
        loop {
            match self.rollups.is_empty() {
                true => self.rollups.until_wanted().await,
                false => _ = timeout(POLL_INTERVAL, self.rollups.until_wanted()).await,
            }
            let (rollups, council) = (self.rollups.clone(), self.council.clone());
            let begin = move || {
                let passes = rollups.begin_passes(|table| council.is_dropped(table)).into_iter();
                Vec::from_iter(passes.filter_map(|pass| Some((pass.table()?, pass))))
            };
            let mut pause = MIN_PAUSE;
            for (table, mut pass) in self.host.compute(begin).await {
                let mut copies = Vec::new();
                for copy in self.fallback.copies() {
                    let is_readable = *copy.role().borrow() != Role::Stale;
                    copies.push((copy.inspect().rows().latest_view(table.clone()), is_readable));
                }
                let planned = self.host.compute(move || (pass.plan(&copies), pass));
                let (segments, pass) = planned.await;
                pause += PAUSE_PER_SEGMENT * segments as u32;
                self.take_steps(pass).await;
            }
            sleep(pause).await;
        }
    }

    async fn take_steps(&self, mut pass: Pass) {
        let began = Instant::now();
        while pass.has_steps() && began.elapsed() < MAX_PASS {
            let step = move || {
                pass.step();
                pass
            };
            pass = self.host.compute_in_bulk(step).await;
        }
    }
}
