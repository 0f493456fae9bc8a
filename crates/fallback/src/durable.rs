//! Halts the worker when a sync fails, since a failed sync cannot safely be retried.

use std::io;

use understudy_host::Host;

pub trait Durably {
    /// Awaits a write or a sync. A full disk is the only error that it gives. After any other, what
    /// the page cache shows may never reach the device, so the worker halts and its peers take
    /// over.
    fn durably(
        &self,
        syncing: impl Future<Output = io::Result<()>> + Send,
    ) -> impl Future<Output = io::Result<()>> + Send;
}

impl Durably for Host {
    async fn durably(
        &self,
        syncing: impl Future<Output = io::Result<()>> + Send,
    ) -> io::Result<()> {
        match syncing.await {
            Err(error) if !is_full(&error) => self.halt(format!("a sync failed: {error}")).await,
            outcome => outcome,
        }
    }
}

pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
