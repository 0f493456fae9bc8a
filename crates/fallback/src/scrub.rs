//! Reads every file now and then, so that damage is found while the other copy can still make it good.

use std::time::Duration;

use tokio::time::sleep;
use understudy_host::probe;

use crate::{Fallback, FilePath, Machine, Role, SliceCopy};

impl<M: Machine> Fallback<M> {
    pub(crate) async fn scrub_files(self) {
        let settings = &self.node.settings;
        loop {
            sleep(settings.scrub_rest).await;
            for copy in self.copies() {
                let files = M::files_of_snapshot(&copy.inspect().snapshot());
                for file in files {
                    let bytes = copy.scrub(file).await;
                    sleep(Duration::from_secs_f64(bytes as f64 / settings.scrub_bytes_per_second as f64))
                        .await;
                }
            }
        }
    }
}

impl<M: Machine> SliceCopy<M> {
    /// Gives the bytes read. A file that cannot be repaired now is met again in the next pass.
    async fn scrub(&self, file: FilePath) -> u64 {
        let _pinned = self.pin(vec![file.clone()]);
        if *self.role.borrow() == Role::Stale || !self.is_complete(&file) {
            return 0;
        }
        if !self.is_intact(&file).await {
            probe!("a scrub finds a damaged file");
            if let Err(error) = self.repair(&file).await {
                tracing::warn!(%error, "{file} is damaged, and cannot yet be replaced");
            }
        }
        self.sizes(vec![file]).await.iter().sum()
    }
}
