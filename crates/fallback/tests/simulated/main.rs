//! Replication under faults, with the real council, on the simulated host. All times are simulated.

mod former_directories;
mod last_good_copy;
mod ledger;
mod races;
mod random_faults;
mod restarts;
mod scenarios;
mod system;
mod third_copy;
