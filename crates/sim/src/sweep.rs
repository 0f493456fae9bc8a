//! Many seeds at once, one to a thread.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::time::Duration;

use parking_lot::Mutex;

use crate::{Bug, Report, Violation, simulate};

/// Debug builds of the nested futures need more than a thread's default.
const STACK_BYTES: usize = 16 << 20;

#[derive(Debug, Default)]
pub struct Totals {
    pub seeds: u64,
    pub simulated: Duration,
    pub counts: BTreeMap<String, u64>,
    pub failures: BTreeMap<u64, Violation>,
}

/// Runs the seeds in order, until they run out or `carry_on` says no to a report.
pub fn sweep(
    seeds: Range<u64>,
    threads: usize,
    bug: Option<Bug>,
    carry_on: impl Fn(&Report) -> bool + Sync,
) -> Totals {
    let (seeds, totals) = (Mutex::new(seeds), Mutex::new(Totals::default()));
    let next = || seeds.lock().next();
    let work = || {
        while let Some(seed) = next() {
            let report = simulate(seed, bug);
            if !carry_on(&report) {
                *seeds.lock() = 0..0;
            }
            totals.lock().add(report);
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..threads {
            std::thread::Builder::new()
                .stack_size(STACK_BYTES)
                .spawn_scoped(scope, work)
                .expect("a thread starts");
        }
    });
    totals.into_inner()
}

impl Totals {
    fn add(&mut self, report: Report) {
        self.seeds += 1;
        self.simulated += report.simulated;
        report
            .counts
            .into_iter()
            .for_each(|(name, count)| *self.counts.entry(name).or_default() += count);
        self.failures.extend(report.verdict.err().map(|violation| (report.seed, violation)));
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counts
            .iter()
            .try_for_each(|(name, count)| writeln!(formatter, "{count:>12}  {name}"))?;
        let Totals { seeds, simulated, failures, .. } = self;
        write!(
            formatter,
            "{seeds} seeds, {} simulated seconds, {} failed",
            simulated.as_secs(),
            failures.len()
        )
    }
}
