//! Tests of the whole system, on real processes and through real clients.

mod access;
mod backup;
mod batch;
mod break_in;
mod budgets;
mod catalog_limits;
mod clients;
mod commands;
mod constraints;
mod copy;
mod faults;
mod isolation;
mod lending;
mod protocol;
mod roles;
mod seeing;
mod sessions;
mod sharing;
mod sql;
mod standard_queries;
mod starting;
mod stored_sql;
mod support;
mod third_copy;
mod upkeep;
mod workloads;
