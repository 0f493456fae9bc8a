//! Starting tasks on workers, and carrying rows between them, while workers fail.
//!
//! A plan is opaque bytes here. This crate knows no operator, expression or function, so routing,
//! hedging and retries can be run and tested with any work in a task's place. Rows are Arrow's
//! batches. Of DataFusion it uses the error type, and the traits through which operators reserve
//! memory and write temporary files.
//!
//! # Layers
//!
//! Each layer uses only those below it in this list.
//!
//! - `exchange` carries rows from the tasks of one stage to those of another.
//! - `tasks` starts tasks on other workers, and `task_registry` tracks those that run on this one.
//! - `node` holds what all queries share on one gateway or worker.
//! - `transport` has the messages and the failure detector, `pools` the threads, and `memory`,
//!   `spill`, `spool` and `deposit` the space.
//!
//! Every task reads at its query's snapshot, which either copy of a slice can serve. So a task may
//! be run again, or twice at once, until one of its rows has been used. After that a [`Failure`]
//! goes to the caller, who decides what to start again.

mod batches;
mod deposit;
mod exchange;
mod failure;
mod memory;
mod node;
mod pools;
mod spill;
mod spool;
mod task_registry;
mod tasks;
mod transport;

pub use batches::{
    BATCH_ROWS, Batches, MAX_EXPANDED_BYTES, compact, copy_rows, gathered, in_safe_batches,
    unshared,
};
pub use deposit::Deposit;
pub use exchange::{
    Inlet, Outlet, OutletWriter, Packer, Parcel, Producers, Sorter, install, install_each,
};
pub use failure::Failure;
pub use memory::{MemoryMode, Round, Savings, Setbacks, is_frugal};
pub use node::{Node, Resources, Settings};
pub use pools::{
    InPlace, PooledWork, PriorityPool, PriorityPools, QUICK_FOR_A_TASK, leave_caller, panicked,
    processor_time, take_processor_time, yielding,
};
pub use spill::KeptOnDisk;
pub use spool::{Spool, Spooled};
pub use task_registry::{OpenHandle, TaskRegistry};
pub use tasks::{Assignment, Caller, Division, Job, RetryState, Scatter, TaskRequest, Work};
pub use transport::{
    Answer, Bounds, BroadcastHash, CachedBroadcast, ColumnSample, Copies, Count, Counts,
    Destination, EncodedStage, FragmentId, FromGateway, Installation, Lane, Lanes, Machines,
    PAGE_BYTES, ProbeTurn, Pull, QueryId, Read, Replace, Reply, Request, RowCounts, Sample,
    Scanned, ScannedRows, Shuffle, Skew, Sources, Stage, StageRun, StageTask, StageWork, StepCount,
    StepCounts, StepId, Tally, Task, TaskHandle, TaskLocation, TaskShare, ToGateway,
    WORKERS_PER_MACHINE, WhichEnded, Wiring, answer_probe, decode_batches, encode_batches,
    paginate, plan_bytes,
};
