//! Threads for work on files.

use understudy_dialect::{Result, SqlError};
use understudy_host::real::Priority;

/// Starts `work` at once on a thread of its own, of low priority. Files may be on a slow or hung
/// mount, which must hold up nothing else. Dropping the future does not stop the work.
pub fn aside<T: Send + 'static, E: From<SqlError> + Send + 'static>(
    work: impl FnOnce() -> Result<T, E> + Send + 'static,
) -> impl Future<Output = Result<T, E>> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let runtime = tokio::runtime::Handle::try_current().ok();
    let run = move || {
        Priority::Compute.adopt();
        let _entered = runtime.as_ref().map(|runtime| runtime.enter());
        drop(sender.send(work()));
    };
    let started = std::thread::Builder::new().name("files".to_owned()).spawn(run);
    async move {
        started.map_err(SqlError::internal)?;
        receiver.await.map_err(|_| SqlError::internal("the work on a file failed"))?
    }
}
