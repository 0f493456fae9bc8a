//! `COPY` from and to files.
//!
//! A load is a job that the gateway hands out. It cuts the files into pieces, and [`loading`]
//! sends those to the workers as tasks. Each [`task`] decodes its pieces and writes their rows in
//! bulk, in the statement's transaction. An export is a query with one more operator at its top,
//! and is in [`exporting`].

mod exporting;
mod loading;
mod reading;
mod rejects;
mod task;

use understudy_catalog::access::{RoleId, denied};
use understudy_values::Result;

use understudy_files::Location;

pub use exporting::export;
pub use loading::load;
pub use task::serve_loads;

use crate::context::StatementContext;

/// The one way from a statement's text to a location. The user must be a member of `group`.
fn permitted(context: &StatementContext<'_>, path: &str, group: RoleId) -> Result<Location> {
    if !context.scope().actor()?.acts_for(&group) {
        return Err(denied("to COPY from or to a file")
            .with_detail(format!("Only superusers and members of {} may do this.", group.name))
            .with_hint("Anyone can use STDIN and STDOUT, as psql's \\copy does."));
    }
    context.services.file_locations().resolve(path)
}
