//! The messages of [`Service::Query`](understudy_host::Service).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use understudy_budget::UserId;
use understudy_placement::{Epoch, NodeId, Roles, SliceId, WorkerId};
use understudy_rows::{ColumnId, TableShape, Value};
use understudy_transaction::ReadView;

use super::{BroadcastHash, Installation, Lane, Pull, ScannedRows, StageTask, TaskLocation};
use crate::failure::Failure;
use crate::pools::PriorityPool;

/// Names one attempt at a query. The number is random, so a restarted gateway never takes it for
/// its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct QueryId {
    pub gateway: NodeId,
    pub number: u64,
    /// Whose share of a worker its tasks use.
    pub user: UserId,
    /// Whether each step of its plan is measured, for `EXPLAIN ANALYZE`.
    pub is_analyzed: bool,
    /// Whether it saves memory at the cost of time. See [`MemoryMode`](crate::memory::MemoryMode).
    pub is_frugal: bool,
    /// Whether its transaction may hold locks, so that commits may be waiting for it.
    pub holds_locks: bool,
}

/// Names work that a worker keeps for a caller. The caller chooses it, and so can close it before
/// any reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TaskHandle {
    pub query: QueryId,
    pub number: u64,
}

/// Numbers the fragments of one plan.
pub type FragmentId = u32;

/// One task's share of a fragment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Task {
    pub fragment: FragmentId,
    pub view: ReadView,
    pub slices: Vec<(SliceId, Epoch)>,
    /// True of exactly one task of the fragment, which produces the rows that belong to no slice.
    pub leads: bool,
    pub pool: PriorityPool,
}

/// Where the copies of some slices are. Only a gateway follows the whole map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Copies {
    pub roles: BTreeMap<SliceId, Roles>,
    /// How often each worker has failed the query.
    pub failures: BTreeMap<WorkerId, usize>,
}

/// What is asked of all of a fragment's workers in pushback.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Read {
    pub view: ReadView,
    /// The fragment's scans, encoded.
    pub scans: Bytes,
    /// The most that one answer may have, for all the scans together.
    pub max_rows: usize,
    /// How many are asked in all.
    pub tasks: usize,
}

/// One process's answer to a [`Read`].
#[derive(Debug, Serialize, Deserialize)]
pub enum Scanned {
    /// The workers whose slices were read, and the rows of each scan.
    Rows(Vec<WorkerId>, Vec<ScannedRows>),
    /// This worker must be sent the plan, for these slices.
    TooMany(WorkerId, Vec<(SliceId, Epoch)>),
}

/// From a gateway or a worker, to a worker.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Gives the rows that the scans find in these slices, if they are few.
    Read {
        read: Read,
        slices: Vec<(SliceId, Epoch)>,
    },
    /// Has an intermediate aggregator send a `Read` to a copy of each of these slices.
    ReadGroup {
        read: Read,
        query: QueryId,
        copies: Copies,
    },
    /// Runs a plan that needs nothing from other workers, and gives its first page.
    Run {
        handle: TaskHandle,
        task: Task,
        plan: Bytes,
        broadcasts: Vec<BroadcastHash>,
        page_bytes: usize,
        /// Whether it should take less than a millisecond, judging by its last run.
        is_brief: bool,
    },
    /// Keeps the tasks of stages until their handle is closed, here and on the other workers named.
    Install(Installation),
    Pull(Pull),
    /// Says that the rest of a lane is not wanted.
    Abandon(TaskHandle, Lane),
    /// Closes one task, of those that are kept under the handle.
    Stop(TaskHandle, StageTask),
    /// Closes the handle, here and on the other workers.
    CloseGroup {
        handle: TaskHandle,
        others: Vec<WorkerId>,
    },
    /// Gives the first page of some columns of the materialized rows that are kept under `rows`.
    ReadMaterialized {
        handle: TaskHandle,
        rows: TaskHandle,
        columns: Vec<usize>,
        pool: PriorityPool,
    },
    /// Holds a cached broadcast until the handle is closed.
    PinBroadcast(TaskHandle, BroadcastHash),
    /// The same for one that the worker lacks.
    CacheBroadcast(TaskHandle, Bytes),
    /// Has the worker send its own copy to another, as `CacheBroadcast`.
    PassBroadcast {
        handle: TaskHandle,
        name: BroadcastHash,
        to: WorkerId,
    },
    Next(TaskHandle),
    Close(TaskHandle),
    Sample {
        table: Arc<TableShape>,
        view: ReadView,
        slices: Vec<(SliceId, Epoch)>,
        with_columns: bool,
    },
    Ping,
}

impl Request {
    /// The size of the plan or the scans that it carries, with all their constants.
    pub fn plan_bytes(&self) -> usize {
        match self {
            Request::Read { read, .. } | Request::ReadGroup { read, .. } => read.scans.len(),
            Request::Run { plan, .. } => plan.len(),
            Request::Install(it) => it.stages.iter().map(|it| it.stage.len()).max().unwrap_or(0),
            _ => 0,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Page(Page),
    /// All of a task's rows, and a last page that has only their counts.
    Glance(ScannedRows, Page),
    /// A page of parcels, and the number of the outlet that it came from.
    Pulled {
        outlet: u64,
        page: Page,
    },
    Scanned(Vec<Scanned>),
    Sample(Sample),
    Done,
}

pub type Answer = Result<Reply, Failure>;

/// From a worker to the gateway of some of its tasks.
#[derive(Debug, Serialize, Deserialize)]
pub enum ToGateway {
    WhichEnded(WhichEnded),
    Replace(Replace),
    /// Asks for one page of a [deposit](crate::deposit).
    ReadDeposit {
        number: u64,
        page: usize,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum FromGateway {
    Ended(Vec<QueryId>),
    Replaced(Result<TaskLocation, Failure>),
    /// In place of `Ended`, if some of the other queries have long been waiting for their clients.
    EndedOrIdle {
        ended: Vec<QueryId>,
        idle: Vec<QueryId>,
    },
    Deposited(Result<Bytes, Failure>),
}

/// Says that one run of a task has failed its reader, and asks where to read instead.
#[derive(Debug, Serialize, Deserialize)]
pub struct Replace {
    pub run: TaskHandle,
    pub task: StageTask,
    pub lost: TaskLocation,
    pub failure: Failure,
}

/// Asks which of some queries have ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WhichEnded {
    /// Each with the processor time that it has used and not yet reported. A query that is
    /// cancelled may never send a page.
    pub queries: Vec<(QueryId, Duration)>,
    /// Whether queries hold more than half of the worker's memory for them, or one has just been
    /// crowded out, or the whole worker is nearly full.
    pub is_short_of_memory: bool,
}

/// A piece of a task's result. The reader asks for each page in turn.
#[derive(Debug, Serialize, Deserialize)]
pub struct Page {
    /// An Arrow stream, the parcels of an exchange, or nothing.
    pub batches: Bytes,
    pub last: bool,
    pub counts: Counts,
    pub steps: StepCounts,
    /// What the query has used on this worker and those that it reads from, and not yet reported.
    pub processor_time: Duration,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Count {
    pub rows_read: u64,
    pub rows_sent: u64,
    /// Those that read slices. They are counted only for `EXPLAIN ANALYZE`.
    pub tasks: u64,
}

pub type Counts = BTreeMap<(FragmentId, WorkerId), Count>;

/// Names a node of a plan that is being measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StepId {
    /// By its fragment, and a hash of its path from the fragment's top.
    OnWorkers(FragmentId, u64),
    AtGateway(usize),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StepCount {
    pub rows: u64,
    pub processor: Duration,
    /// The longest that any one task has been at the step.
    pub elapsed: Duration,
}

impl StepCount {
    pub fn and(self, other: StepCount) -> StepCount {
        StepCount {
            rows: self.rows + other.rows,
            processor: self.processor + other.processor,
            elapsed: self.elapsed.max(other.elapsed),
        }
    }
}

pub type StepCounts = BTreeMap<StepId, StepCount>;

/// The counts of one query that a node has made or received, and not yet passed on. Each page takes
/// them along, so they reach the gateway with no messages of their own.
#[derive(Default)]
pub struct RowCounts {
    fragments: Mutex<Counts>,
    steps: Mutex<StepCounts>,
    processor_time: Mutex<Duration>,
}

impl RowCounts {
    /// A page that takes along all the counts, and this node's `own` processor time.
    pub fn page(&self, batches: Bytes, last: bool, own: Duration) -> Page {
        let processor_time = own + self.take_processor_time();
        Page { batches, last, counts: self.take(), steps: self.take_steps(), processor_time }
    }

    /// Takes in the counts of a page, and gives its rows.
    pub fn open(&self, page: Page) -> Bytes {
        self.add(page.counts);
        self.add_processor_time(page.processor_time);
        page.steps.into_iter().for_each(|(step, count)| self.add_step(step, count));
        page.batches
    }

    pub fn add(&self, counts: impl IntoIterator<Item = ((FragmentId, WorkerId), Count)>) {
        let mut totals = self.fragments.lock();
        for (key, count) in counts {
            let total = totals.entry(key).or_default();
            total.rows_read += count.rows_read;
            total.rows_sent += count.rows_sent;
            total.tasks += count.tasks;
        }
    }

    pub fn take(&self) -> Counts {
        std::mem::take(&mut self.fragments.lock())
    }

    pub fn add_step(&self, step: StepId, count: StepCount) {
        self.steps
            .lock()
            .entry(step)
            .and_modify(|total| *total = total.and(count))
            .or_insert(count);
    }

    pub fn take_steps(&self) -> StepCounts {
        std::mem::take(&mut self.steps.lock())
    }

    /// Notes time that another node has reported.
    pub fn add_processor_time(&self, time: Duration) {
        *self.processor_time.lock() += time;
    }

    pub fn take_processor_time(&self) -> Duration {
        std::mem::take(&mut self.processor_time.lock())
    }
}

/// One worker's answer for some of its slices.
#[derive(Debug, Serialize, Deserialize)]
pub struct Sample {
    pub slices: usize,
    pub rows: u64,
    /// Without those that are deleted or not yet committed.
    pub live_rows: u64,
    pub columns: Vec<ColumnSample>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ColumnSample {
    pub column: ColumnId,
    pub range: Option<(Value, Value)>,
    /// The values that fill most whole segments, each with those segments' share of the rows.
    pub filling: Vec<(Value, f64)>,
    pub sampled: usize,
    /// Of the values sampled, other than null.
    pub tally: super::Tally,
    /// How many of those sampled were null.
    pub nulls: usize,
    /// How many had the most common value other than null.
    pub commonest: usize,
    /// The bytes of all their texts and binary values.
    pub heap_bytes: usize,
    /// The few most common values, if they are short, each with how many had it.
    pub popular: Vec<(Value, usize)>,
}
