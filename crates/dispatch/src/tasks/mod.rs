//! Starting tasks on other workers, and reading their rows.
//!
//! Gateways use this, and so do workers that act as intermediate aggregators or read another's
//! stage. `routing` chooses a copy of each slice, `division` makes tasks of those, `scatter` sends
//! the tasks and retries or hedges them, and `cursor` pulls their pages.

mod cursor;
mod division;
mod read;
mod routing;
mod scatter;

pub use cursor::Caller;
pub use division::{Assignment, Division};
pub use routing::RetryState;
pub use scatter::{Job, Scatter, TaskRequest, Work};
