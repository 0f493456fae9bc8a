//! Transcripts of transactions on a simulated system: a real council, real workers and two
//! gateways.

mod backdating;
mod bulk;
mod catalog;
mod deferred_syncs;
mod evicted_copies;
mod failures;
mod isolation;
mod limits;
mod locking;
mod lossy_machines;
mod old_disks;
mod operations;
mod outcomes;
mod queues;
mod receipts;
mod regressions;
mod rounds;
mod safety_rules;
mod sick_disks;
mod slow_networks;
mod stalls;
mod storms;
mod sync_groups;
mod system;
mod takeover;
