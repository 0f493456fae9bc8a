//! The nodes of physical plans: what computes a query's rows, on a gateway or a worker.
//!
//! DataFusion's operators do much of the computing. `physical` has those that we add or put in
//! their place, the rewrites that make a plan ready to run, and the encoding in which a plan
//! travels. Its folders are by kind: reading, joins, aggregates, windows, exchanges and writing.
//!
//! An operator does not know who runs it. It finds the node's [`Environment`] in its context, with
//! a [`RunningTask`] on a worker or a [`FragmentRunner`] on a gateway. Nor does it decide where it
//! runs, which is the planner's work.

mod environment;
mod label_index;
mod physical;
mod row_functions;
mod row_index;

pub use environment::{Environment, HashTable, HashTables};
pub use label_index::max_label_slots;
pub use physical::{
    Barrier, Codec, CollectKeys, CollectedKeys, Concat, ConditionOfRows, DecodedTemplate, Exchange,
    Expression, Foremost, Fragment, FragmentRunner, GatewayBroadcast, Gather, Holders, InTurn,
    Indexing, IntermediateGather, Kept, KeyFilter, KeySet, Keys, LastRound, Location,
    MAX_HASH_TABLE_SHARE, MIN_ROWS_PER_GROUP, Materialize, MaterializedScan, Operation, Outline,
    Output, PartCache, Partition, Payload, PerPart, Plan, PlanTemplates, Receive, RenewedGrant,
    Restarts, Restriction, RowPartitioning, RunFragment, RunningTask, RuntimeFilter, Scan,
    ScanOrigin, Sink, Spilling, Steps, ToFiles, ViewGroups, WEIGHT, check_stage, compiled,
    effects_of, effects_within, exported_files, exporting, for_running, for_this_worker, is_light,
    is_sorted, lookup_keys, measured, nodes_of, over_rows, pack, pack_merging, parameters, probes,
    relabel, step_for, steps_of, suits_threads, until_lost, with_inputs, with_like_inputs,
    with_single_rows,
};
pub use row_functions::{is_new_row_id, new_row_id, require, required_value, row_ids};
