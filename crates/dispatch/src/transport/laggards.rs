//! Which processes have lately been slower than the other copies of their slices.
//!
//! A task is *outrun* if a hedge answers first, although it began later. That happens to any
//! process now and then. One to which it keeps happening is a *laggard*, usually because other
//! tenants take its machine's cores, and for a while its slices are read from their other copies.
//! A wide query asks those processes in any case, so that costs no message. It also protects the
//! tasks of stages, which cannot be hedged.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use understudy_host::ProcessId;

/// The weight of the latest task in the moving share of those that were outrun.
const LATEST_WEIGHT: f64 = 0.1;
/// Three of the last few tasks make this share.
const LAGGARDS_SHARE: f64 = 0.22;
const FORGOTTEN_SHARE: f64 = 0.01;

/// A laggard gets no tasks by which to clear its name, so it is tried again after this long. If it
/// is then soon outrun once more, the time doubles: a machine is often slow for minutes.
const AVOIDED_FOR: Duration = Duration::from_secs(2);
const MAX_AVOIDED_FOR: Duration = Duration::from_secs(32);
/// A process that has had no task for so long may have ended.
const KEPT_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Laggards(Mutex<BTreeMap<ProcessId, Record>>);

struct Record {
    outrun_share: f64,
    outrun_at: Instant,
    /// From `outrun_at`. It is zero unless the process is a laggard.
    avoided_for: Duration,
}

impl Record {
    fn is_avoided(&self) -> bool {
        !self.avoided_for.is_zero() && self.outrun_at.elapsed() < self.avoided_for
    }
}

impl Laggards {
    pub fn note_outrun(&self, process: ProcessId) {
        let (mut records, now) = (self.0.lock(), Instant::now());
        records.retain(|_, record| now - record.outrun_at < KEPT_FOR);
        let earlier = records.get(&process);
        // A task that was sent before then says nothing new.
        if earlier.is_some_and(Record::is_avoided) {
            return;
        }
        let (before, avoided_for) =
            earlier.map(|it| (it.outrun_share, it.avoided_for)).unwrap_or_default();
        let outrun_share = before + LATEST_WEIGHT * (1.0 - before);
        let avoided_for = match outrun_share >= LAGGARDS_SHARE {
            true => (avoided_for * 2).clamp(AVOIDED_FOR, MAX_AVOIDED_FOR),
            false => Duration::ZERO,
        };
        records.insert(process, Record { outrun_share, outrun_at: now, avoided_for });
    }

    /// Notes a task that was not outrun.
    pub fn note_prompt(&self, process: ProcessId) {
        let mut records = self.0.lock();
        let Some(record) = records.get_mut(&process) else { return };
        record.outrun_share *= 1.0 - LATEST_WEIGHT;
        if record.outrun_share < FORGOTTEN_SHARE {
            records.remove(&process);
        }
    }

    /// In order.
    pub fn current(&self) -> Vec<ProcessId> {
        self.0
            .lock()
            .iter()
            .filter(|(_, it)| it.is_avoided())
            .map(|(process, _)| *process)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_process_that_keeps_being_outrun_is_avoided_and_only_for_a_while() {
        let (laggards, [unlucky, slow]) = (Laggards::default(), [1, 2].map(ProcessId));
        for _ in 0..100 {
            laggards.note_outrun(unlucky);
            (0..9).for_each(|_| laggards.note_prompt(unlucky));
        }
        (0..3).for_each(|_| laggards.note_outrun(slow));
        assert_eq!(laggards.current(), [slow]);
        tokio::time::advance(AVOIDED_FOR).await;
        assert_eq!(laggards.current(), []);
        laggards.note_outrun(slow);
        tokio::time::advance(AVOIDED_FOR).await;
        assert_eq!(laggards.current(), [slow]);

        tokio::time::advance(AVOIDED_FOR).await;
        (0..10).for_each(|_| laggards.note_prompt(slow));
        laggards.note_outrun(slow);
        assert_eq!(laggards.current(), []);
    }
}
