//! Threads for work on files.

use understudy_budget::Budget;
use understudy_host::real::ThreadKind;
use understudy_values::{Result, SqlError};

/// Starts `work` at once on a thread of its own, of low priority. Files may be on a slow or hung
/// mount, which must hold up nothing else. Dropping the future does not stop the work.
pub fn aside<T: Send + 'static, E: From<SqlError> + Send + 'static>(
    work: impl FnOnce() -> Result<T, E> + Send + 'static,
) -> impl Future<Output = Result<T, E>> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let runtime = tokio::runtime::Handle::try_current().ok();
    let run = move || {
        let _entered = runtime.as_ref().map(|runtime| runtime.enter());
        drop(sender.send(work()));
    };
    let started = ThreadKind::Files.spawn(run);
    async move {
        started.map_err(SqlError::internal)?;
        receiver.await.map_err(|_| SqlError::internal("the work on a file failed"))?
    }
}

/// As [`aside`], but the work has a statement's budget of memory, and stops at its next checkpoint
/// once the future has been dropped.
pub fn aside_with_budget<T: Send + 'static, E: From<SqlError> + Send + 'static>(
    work: impl FnOnce() -> Result<T, E> + Send + 'static,
) -> impl Future<Output = Result<T, E>> {
    let stop = Budget::until_dropped();
    let budget = stop.budget();
    let working = aside(move || {
        understudy_budget::threads::mark_as_background();
        budget.run(work)
    });
    async move {
        let _stop = stop;
        working.await
    }
}
