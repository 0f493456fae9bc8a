//! Which of this worker's evicted copies are making progress in taking over. The answer to a ping
//! names them, and requests wait for those slices instead of being refused.
//!
//! A takeover is a series of *attempts*. One step of an attempt, such as restoring a snapshot, can
//! take any time on a slow worker, so the time that a step takes says nothing. What shows that a
//! takeover cannot succeed is that its attempts end, and get no further than earlier ones.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use understudy_host::{HUNG_AFTER, TAKEOVER_TIMEOUT};
use understudy_placement::{Position, SliceId, WorkerId};

use crate::machine::FilePath;
use crate::node::health::Health;

/// A third worker that cannot open a file is given this long, since it may only be short of
/// descriptors, and going on without the file may cost open transactions their writes.
const UNREADABLE_PATIENCE: Duration = Duration::from_secs(2);

/// The progress of each evicted copy through a third worker's record.
#[derive(Default)]
pub struct Takeovers(Mutex<BTreeMap<SliceId, Takeover>>);

#[derive(Default)]
struct Takeover {
    last_progress: Option<Instant>,
    attempt: Option<Attempt>,
    /// The furthest that any record has been seen to reach.
    seen_upto: Position,
    /// The record ends before the log does, so replaying it cannot lead to a takeover.
    is_record_short: bool,
    /// The most bytes of each file that any one download has fetched.
    fetched_bytes: BTreeMap<FilePath, u64>,
    /// The furthest that a spare machine has followed the record.
    tried_upto: Position,
    /// Where the latest trial ended, and the files that the state names there.
    trial: Option<(Position, Vec<FilePath>)>,
    /// When a third worker first failed to read a file.
    unreadable_since: Option<Instant>,
}

/// The attempt that is running.
struct Attempt {
    began: Instant,
    third: Option<WorkerId>,
    has_progressed: bool,
}

impl Attempt {
    fn has_lost_third_worker(&self, health: &Health) -> bool {
        self.third.is_some_and(|third| health.is_unreachable(third))
    }
}

impl Takeovers {
    pub fn begin_attempt(&self, slice: SliceId, third: Option<WorkerId>) {
        let attempt = Attempt { began: Instant::now(), third, has_progressed: false };
        self.0.lock().entry(slice).or_default().attempt = Some(attempt);
    }

    /// The whole of an attempt that has got further counts as progress, up to its last step.
    pub fn end_attempt(&self, slice: SliceId, health: &Health) {
        if let Some(takeover) = self.0.lock().get_mut(&slice)
            && let Some(attempt) = takeover.attempt.take()
            && attempt.has_progressed
            && !attempt.has_lost_third_worker(health)
        {
            takeover.last_progress = Some(Instant::now());
        }
    }

    pub fn note_progress(&self, slice: SliceId) {
        let takeovers = &mut *self.0.lock();
        let takeover = takeovers.entry(slice).or_default();
        takeover.last_progress = Some(Instant::now());
        if let Some(attempt) = &mut takeover.attempt {
            attempt.has_progressed = true;
        }
    }

    /// Records that a record ends at `position`, and returns whether no earlier one got so far.
    pub fn note_record(&self, slice: SliceId, position: Position) -> bool {
        let takeovers = &mut *self.0.lock();
        let furthest = &mut takeovers.entry(slice).or_default().seen_upto;
        std::mem::replace(furthest, position.max(*furthest)) < position
    }

    /// Records that a download has reached `bytes`, and returns whether no earlier one got so far.
    /// A damaged file is fetched again and again, and that must not keep requests waiting.
    pub fn note_download(&self, slice: SliceId, file: &str, bytes: u64) -> bool {
        let takeovers = &mut *self.0.lock();
        let fetched_bytes = &mut takeovers.entry(slice).or_default().fetched_bytes;
        let most = fetched_bytes.entry(file.to_owned()).or_default();
        std::mem::replace(most, bytes.max(*most)) < bytes
    }

    /// The same for a spare machine that has reached `position`, since a trial that fails is
    /// repeated too.
    pub fn note_trial(&self, slice: SliceId, position: Position) -> bool {
        let takeovers = &mut *self.0.lock();
        let furthest = &mut takeovers.entry(slice).or_default().tried_upto;
        std::mem::replace(furthest, position.max(*furthest)) < position
    }

    pub fn keep_trial(&self, slice: SliceId, position: Position, files: Vec<FilePath>) {
        self.0.lock().entry(slice).or_default().trial = Some((position, files));
    }

    /// The files that the state names at `position`, if a trial has ended there.
    pub fn tried_files(&self, slice: SliceId, position: Position) -> Option<Vec<FilePath>> {
        let takeovers = self.0.lock();
        let (ended_at, files) = takeovers.get(&slice)?.trial.as_ref()?;
        (*ended_at == position).then(|| files.clone())
    }

    /// Records that a third worker cannot read a file, and returns whether to go on without it.
    pub fn note_unreadable(&self, slice: SliceId) -> bool {
        let takeovers = &mut *self.0.lock();
        let since = &mut takeovers.entry(slice).or_default().unreadable_since;
        since.get_or_insert_with(Instant::now).elapsed() >= UNREADABLE_PATIENCE
    }

    pub fn set_record_short(&self, slice: SliceId, is_short: bool) {
        self.0.lock().entry(slice).or_default().is_record_short = is_short;
    }

    pub fn forget(&self, slice: SliceId) {
        self.0.lock().remove(&slice);
    }

    /// The slices that can be taken over, and have made progress within [`TAKEOVER_TIMEOUT`], or
    /// are still in an attempt that began within that time. `disk_wait` is for how long this
    /// worker's disk has left a call unanswered.
    pub fn progressing(&self, health: &Health, disk_wait: Duration) -> Vec<SliceId> {
        let is_progressing = |takeover: &Takeover| {
            let Some(at) = takeover.last_progress else { return false };
            let is_at_work = |attempt: &Attempt| {
                let hangs = disk_wait >= TAKEOVER_TIMEOUT || at.elapsed() >= HUNG_AFTER;
                attempt.began < at + TAKEOVER_TIMEOUT
                    && !hangs
                    && !attempt.has_lost_third_worker(health)
            };
            at.elapsed() < TAKEOVER_TIMEOUT || takeover.attempt.as_ref().is_some_and(is_at_work)
        };
        let takeovers = self.0.lock();
        let going = takeovers.iter().filter(|(_, it)| !it.is_record_short && is_progressing(it));
        going.map(|(slice, _)| *slice).collect()
    }
}
