//! Starting tasks.

mod channel;
mod cursor;
mod routing;
mod scatter;

pub(crate) use channel::{Channels, StageTasks, url_of};
pub(crate) use cursor::{Caller, Cursor};
pub(crate) use routing::{Assignment, RetryState};
pub(crate) use scatter::{Job, Scatter, TaskRequest};
