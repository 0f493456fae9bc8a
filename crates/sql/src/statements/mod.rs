//! Running statements.

mod before_commit;
mod bulk;
mod copy;
mod ddl;
mod execute;
mod explain;
mod integrity;
mod maintenance;
mod planning;
mod response;

pub use before_commit::before_commit;
pub use copy::{CopyIn, CopyOut};
pub use ddl::{define, drop_temporary_relations, remove_within, sweep_schemas};
pub use execute::execute;
pub use explain::{explain, explain_columns};
pub use integrity::{TableChange, enforce_constraints};
pub use maintenance::{lock_tables, maintain};
pub use planning::{current_plan, find_plan};
pub use response::Response;
