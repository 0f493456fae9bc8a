//! What all the copies on one worker share: its write-ahead log, what it stores as a third worker,
//! and its failure detector.

pub mod disk_space;
pub mod health;
pub mod heartbeats;
pub mod long_replies;
pub mod rebuild;
pub mod stall_detector;
pub mod takeovers;
pub mod timers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, Sleep};
use understudy_council::Client;
use understudy_formats::Format;
use understudy_host::codec::decode;
use understudy_host::{Host, NetworkError};
use understudy_placement::{Member, SliceId, WorkerId};

use crate::log::{Log, Record, Summary};
use crate::messages::Request;
use crate::missed_changes::Budget;
use crate::node::disk_space::DiskMeasurements;
use crate::node::health::Health;
use crate::node::long_replies::LongReplies;
use crate::node::rebuild::Rebuild;
use crate::node::stall_detector::StallDetector;
use crate::node::takeovers::Takeovers;
use crate::node::timers::AlignedTimers;
use crate::settings::Settings;
use crate::sync_group::IncompleteGroups;
use crate::third_copy::ThirdCopies;

/// The state of a worker that belongs to no single copy. Locks are taken in this order: a copy, its
/// files, the third copies, and the log.
pub struct Node {
    pub host: Host,
    pub me: Member,
    pub settings: Settings,
    pub council: Client,
    pub log: Log,
    pub third_copies: Mutex<ThirdCopies>,
    pub health: watch::Sender<Health>,
    pub missed_change_budget: Budget,
    pub started: Instant,
    pub stall_detector: StallDetector,
    pub takeovers: Takeovers,
    pub rebuild: Rebuild,
    /// The slices that have no standby, and for which no third worker is to be had.
    pub stranded: Mutex<BTreeSet<SliceId>>,
    pub timers: AlignedTimers,
    /// One of this worker's heartbeats has been answered.
    pub heartbeat_answered: Notify,
    /// When the first of the heartbeats that each worker has left unanswered was due its answer.
    pub heartbeats_due: Mutex<BTreeMap<WorkerId, Instant>>,
    pub long_replies: LongReplies,
    /// The slices that have something to send.
    pub outbox: Mutex<BTreeSet<SliceId>>,
    pub outbox_filled: Notify,
    pub appended_lazily: Notify,
    pub sync_groups: Mutex<IncompleteGroups>,
    /// The last record of the log that is to be synced at leisure.
    pub leisurely_record: watch::Sender<u64>,
    /// Some slice's roles may need to change.
    pub review_roles: Notify,
    pub disk_space: DiskMeasurements,
    /// An operator is draining this worker.
    pub leaving: AtomicBool,
    pub failovers: AtomicU64,
    /// That of the latest summary. A later one must not name a file that has been trimmed.
    pub first_file: AtomicU64,
}

impl Node {
    /// Asks another worker about a slice. Fails rather than waits if that worker seems dead,
    /// silent or hung.
    pub async fn ask<Reply: DeserializeOwned>(
        &self,
        worker: WorkerId,
        slice: SliceId,
        request: Request,
    ) -> Result<Reply, NetworkError> {
        let unreachable = health::unreachable(&self.health, worker);
        tokio::select! {
            biased;
            () = unreachable => Err(NetworkError::Broken(worker.into())),
            reply = long_replies::fetch_reply(&self.host, worker, slice, request) => {
                decode(&reply?).map_err(|_| NetworkError::Garbled(worker.into()))
            }
        }
    }

    /// Counts entries that have been logged, each with its call and the size of its
    /// [group](crate::sync_group) on this worker. If that completes any group, the log is synced up
    /// to `record`. Otherwise that is left for later.
    pub fn sync_with_groups(&self, record: u64, entries: impl IntoIterator<Item = (u32, u32)>) {
        let groups = &mut *self.sync_groups.lock();
        groups.last_held = groups.last_held.max(record);
        match entries.into_iter().filter(|&(call, size)| groups.count(call, size)).count() {
            0 => self.appended_lazily.notify_one(),
            _ => self.log.request_sync(groups.last_held),
        }
    }

    /// Has the record synced after a while, unless some other sync takes it along.
    pub fn sync_at_leisure(&self, record: u64) {
        if self.host.network.leisure().is_zero() {
            return self.log.request_sync(record);
        }
        let raise = |last: &mut u64| std::mem::replace(last, record.max(*last)) < record;
        self.leisurely_record.send_if_modified(raise);
    }

    pub fn is_idle(&self) -> bool {
        self.settings.is_crowded || self.timers.is_idle(self.log.next_lsn().number)
    }

    /// Sleeps for about `period`, and wakes together with the worker's other periodic tasks.
    pub fn sleep_aligned(&self, period: Duration) -> Sleep {
        self.timers.sleep_aligned(period, period / 2)
    }

    pub fn is_leaving(&self) -> bool {
        self.leaving.load(Relaxed)
    }

    /// Logs a summary of all that the log files below `first_file` hold besides entries, so that
    /// they can be trimmed.
    pub async fn log_summary(&self, first_file: u64) {
        let record = {
            let copies = self.third_copies.lock();
            self.log.append(&Record::Summary(Summary {
                format: Format::CURRENT,
                writer: self.me,
                system: self.council.system(),
                first_file: self.first_file.fetch_max(first_file, Relaxed).max(first_file),
                third_copies: copies.records.clone(),
            }))
        };
        self.log.sync(record).await;
    }
}
