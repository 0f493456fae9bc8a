//! Running statements. Each kind is a function that takes a `StatementContext`.
//!
//! A query or a change of rows gets its plan in `generic` or `planning`, and is run by `execute`.
//! `bulk` runs the changes that the workers write, and `integrity` then enforces `UNIQUE` and
//! foreign keys. `ddl` changes the catalog, and `copy` streams rows from and to the client or
//! files.
//!
//! No function here commits or rolls back the client's transaction. A statement that fails may
//! leave some of its changes behind, and the session must then roll back.

mod before_commit;
mod bound_query;
mod bulk;
mod copy;
mod ddl;
mod execute;
mod explain;
mod generic;
mod held;
mod integrity;
mod listing;
mod maintenance;
mod outage;
mod planning;
mod response;
mod skew;

pub use before_commit::before_commit;
pub use bound_query::{BindPoint, plan_as_bound};
pub use copy::{CopyIn, CopyOut, export, load, serve_loads};
pub use ddl::{
    Refilled, RewindPlan, Salvage, check_syntax, define, drop_relations, drop_temporary_relations,
    invented_name, lock_all_tables, program_of, refill, remove_within, sweep_schemas,
};
pub use execute::{Candidate, execute, run_candidate};
pub use explain::{explain, explain_columns};
pub use generic::{make_generic, shared_candidate};
pub use held::Held;
pub use integrity::{validate_foreign_key, validate_unique_index};
pub use maintenance::{erase, lock_tables, maintain, tables_to_erase};
pub use planning::{current_plan, declared, find_plan};
pub use response::Response;
pub use skew::skew_warnings;
