//! Which processes have lately been slower than the other copies of their slices.
//!
//! A task is *outrun* if a hedge answers first, although it began later. That happens to any
//! process now and then. One to which it keeps happening is a *laggard*, usually because other
//! tenants take its machine's cores, and for a while its slices are read from their other copies.
//! A wide query asks those processes in any case, so that costs no message. It also protects the
//! tasks of stages, which cannot be hedged.
//!
//! A hedge that does not win was *in vain*: its work was done twice. Each process is allowed few of
//! those, since all its hedges fall on the same few peers.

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

/// So many hedges for one process may be in vain or under way, and then one for so many tasks.
const MAX_IN_VAIN: f64 = 3.0;
const TASKS_PER_VAIN_HEDGE: f64 = 16.0;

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
    /// The hedges that have not won, less those that have been forgiven since.
    in_vain: f64,
    /// When it was last outrun, or else first hedged.
    noted_at: Instant,
    /// From `noted_at`. It is zero unless the process is a laggard.
    avoided_for: Duration,
}

impl Default for Record {
    fn default() -> Record {
        let (outrun_share, in_vain, avoided_for) = Default::default();
        Record { outrun_share, in_vain, noted_at: Instant::now(), avoided_for }
    }
}

impl Record {
    fn is_avoided(&self) -> bool {
        !self.avoided_for.is_zero() && self.noted_at.elapsed() < self.avoided_for
    }
}

impl Laggards {
    pub fn may_hedge(&self, process: ProcessId) -> bool {
        self.0.lock().get(&process).is_none_or(|it| it.in_vain + 1.0 <= MAX_IN_VAIN)
    }

    /// It counts as in vain until it has won.
    pub fn note_hedge(&self, process: ProcessId) {
        let mut records = self.0.lock();
        records.retain(|_, record| record.noted_at.elapsed() < KEPT_FOR);
        records.entry(process).or_default().in_vain += 1.0;
    }

    pub fn note_outrun(&self, process: ProcessId) {
        let mut records = self.0.lock();
        let record = records.entry(process).or_default();
        record.in_vain = (record.in_vain - 1.0).max(0.0);
        // A task that was sent before then says nothing new.
        if record.is_avoided() {
            return;
        }
        record.outrun_share += LATEST_WEIGHT * (1.0 - record.outrun_share);
        record.noted_at = Instant::now();
        record.avoided_for = match record.outrun_share >= LAGGARDS_SHARE {
            true => (record.avoided_for * 2).clamp(AVOIDED_FOR, MAX_AVOIDED_FOR),
            false => Duration::ZERO,
        };
    }

    /// Notes a task that was not outrun.
    pub fn note_prompt(&self, process: ProcessId) {
        let mut records = self.0.lock();
        let Some(record) = records.get_mut(&process) else { return };
        record.outrun_share *= 1.0 - LATEST_WEIGHT;
        record.in_vain = (record.in_vain - 1.0 / TASKS_PER_VAIN_HEDGE).max(0.0);
        if record.outrun_share < FORGOTTEN_SHARE && record.in_vain == 0.0 {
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
    async fn a_process_whose_tasks_are_all_late_gets_few_hedges_unless_they_win() {
        let hedges = |do_win: bool| {
            let (laggards, process) = (Laggards::default(), ProcessId(1));
            let is_hedged = |_: &_| {
                let may_hedge = laggards.may_hedge(process);
                if may_hedge {
                    laggards.note_hedge(process);
                }
                match may_hedge && do_win {
                    true => laggards.note_outrun(process),
                    false => laggards.note_prompt(process),
                }
                may_hedge
            };
            (0..160).filter(is_hedged).count()
        };
        assert_eq!([false, true].map(hedges), [12, 160]);
    }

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
