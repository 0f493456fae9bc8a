//! Measures this machine's [speed](crate::Speeds), for as long as some gateway keeps asking.
//!
//! There are two readings, and the worse counts. Linux says how much of the time that its cores
//! wanted to run was *stolen* by their host. And a timer shows for how long the process could not
//! run at all, which also covers a container's quota, and a host that does not say. Neither falls
//! with the machine's own load, so taking work away does not make it seem to have recovered.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};

use super::bulk_cpus::BulkCpuSet;

const TICK: Duration = Duration::from_millis(10);
/// A timer may be so late on a machine that is well.
const SLACK: Duration = Duration::from_millis(2);
const READ_EVERY: Duration = Duration::from_secs(1);
const ASKED_WITHIN: Duration = Duration::from_secs(10);

/// The weight of a reading in the moving average. A machine that has been slow often is again.
const WEIGHT_IF_WORSE: f32 = 0.35;
const WEIGHT_IF_BETTER: f32 = 0.1;
/// The speed that is told stays until the average is off by this share, since each change may move
/// some slices to colder caches.
const TOLD_WITHIN: f32 = 0.12;
const LEAST_SPEED: f32 = 0.05;
/// So many hundredths of a second count as run in each reading, so that an idle machine is not
/// judged by a few late wake-ups.
const CREDITED_TICKS: f32 = 25.0;

pub struct Speedometer {
    /// Nothing else may keep its thread for long.
    runtime: Handle,
    bulk_cpus: Arc<BulkCpuSet>,
    /// `None` unless it is measuring.
    state: Mutex<Option<(Average, Instant)>>,
}

#[derive(Clone, Copy)]
struct Average {
    moving: f32,
    told: f32,
}

impl Average {
    const FULL: Average = Average { moving: 1.0, told: 1.0 };

    fn add(&mut self, reading: f32) {
        let weight = if reading < self.moving { WEIGHT_IF_WORSE } else { WEIGHT_IF_BETTER };
        self.moving += weight * (reading.max(LEAST_SPEED) - self.moving);
        if (self.moving - self.told).abs() > TOLD_WITHIN * self.told {
            self.told = self.moving;
        }
    }
}

/// The time of all cores since the machine started, in hundredths of a second.
#[derive(Clone, Copy, Default)]
struct CoreTimes {
    run: u64,
    stolen: u64,
}

impl CoreTimes {
    fn now() -> CoreTimes {
        let text = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        CoreTimes::parse(&text).unwrap_or_default()
    }

    fn parse(text: &str) -> Option<CoreTimes> {
        let fields = text.split_whitespace().skip(1).take(8).map(|it| it.parse().ok());
        let fields: [u64; 8] = fields.collect::<Option<Vec<_>>>()?.try_into().ok()?;
        let [user, nice, system, _idle, _disk_wait, interrupts, soft_interrupts, stolen] = fields;
        Some(CoreTimes { run: user + nice + system + interrupts + soft_interrupts, stolen })
    }

    fn speed_since(self, before: CoreTimes) -> f32 {
        let run = self.run.saturating_sub(before.run) as f32 + CREDITED_TICKS;
        run / (run + self.stolen.saturating_sub(before.stolen) as f32)
    }
}

impl Speedometer {
    pub fn new(runtime: Handle, bulk_cpus: Arc<BulkCpuSet>) -> Arc<Speedometer> {
        Arc::new(Speedometer { runtime, bulk_cpus, state: Mutex::default() })
    }

    pub fn speed(self: &Arc<Self>) -> f32 {
        let mut state = self.state.lock();
        let known = state.map(|(average, _)| average);
        let average = known.unwrap_or(Average::FULL);
        *state = Some((average, Instant::now()));
        drop(state);
        if known.is_none() {
            self.runtime.spawn(self.clone().measure());
        }
        average.told
    }

    async fn measure(self: Arc<Self>) {
        let mut before = CoreTimes::now();
        loop {
            let (running, after) = (share_able_to_run().await, CoreTimes::now());
            let reading = running.min(after.speed_since(std::mem::replace(&mut before, after)));
            let mut state = self.state.lock();
            // Its own pause may be why nobody has asked.
            state.take_if(|(_, asked_at)| asked_at.elapsed() > ASKED_WITHIN && running > 0.5);
            let Some((average, _)) = &mut *state else {
                return self.bulk_cpus.note_speed(Average::FULL.told);
            };
            average.add(reading);
            self.bulk_cpus.note_speed(average.told);
        }
    }
}

/// Of the time until the next reading is due.
async fn share_able_to_run() -> f32 {
    let (began, mut stopped) = (Instant::now(), Duration::ZERO);
    while began.elapsed() < READ_EVERY {
        let slept_at = Instant::now();
        sleep(TICK).await;
        let late = slept_at.elapsed().saturating_sub(TICK);
        stopped += if late > SLACK { late } else { Duration::ZERO };
    }
    1.0 - stopped.div_duration_f32(began.elapsed())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_counts_against_the_time_that_was_wanted() {
        let before = CoreTimes::parse("cpu  10 10 10 500 7 0 10 30 0 0\ncpu0 1 2 3").unwrap();
        let after = CoreTimes::parse("cpu  40 30 25 510 9 0 20 330 0 0\ncpu0 1 2 3").unwrap();
        assert_eq!(after.speed_since(before), 0.25);
        assert!(CoreTimes::parse("cpu 1 2 3 4\ncpu0 1 2 3 4").is_none());
    }

    #[test]
    fn the_speed_that_is_told_falls_soon_rises_slowly_and_ignores_noise() {
        let mut average = Average::FULL;
        let mut after = |readings: &[f32], times| {
            readings.repeat(times).into_iter().for_each(|reading| average.add(reading));
            average.told
        };
        assert_eq!(after(&[0.85, 1.0, 0.95], 20), 1.0);
        assert!(after(&[0.3], 4) < 0.5);
        assert!(after(&[1.0], 4) < 0.7);
        assert!(after(&[1.0], 30) > 0.85);
    }
}
