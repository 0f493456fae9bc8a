//! Scrubbing: reads every file now and then, so that damage is found while the other copy can still
//! repair it.

use std::time::Duration;

use tokio::time::sleep;
use understudy_host::probe;

use crate::copy::SliceCopy;
use crate::copy::local::LocalCopies;
use crate::files::{repair, transfer};
use crate::machine::{FilePath, Machine, Role};

pub(crate) async fn scrub_files<M: Machine>(local: LocalCopies<M>) {
    let settings = &local.node.settings;
    loop {
        sleep(settings.scrub_rest).await;
        for copy in local.copies() {
            let files = M::files_of_snapshot(&copy.inspect().snapshot());
            for file in files {
                let bytes = scrub(copy, file).await;
                sleep(Duration::from_secs_f64(
                    bytes as f64 / settings.scrub_bytes_per_second as f64,
                ))
                .await;
            }
        }
    }
}

/// Returns the bytes read. A file that cannot be repaired now is met again in the next pass.
async fn scrub<M: Machine>(copy: &SliceCopy<M>, file: FilePath) -> u64 {
    let _pinned = copy.pin(vec![file.clone()]);
    let is_dropped = || !copy.is_complete(&file) && !transfer::is_named(copy, &file);
    if *copy.role.borrow() == Role::Stale || is_dropped() {
        return 0;
    }
    if !transfer::is_intact(copy, &file).await {
        probe!("a scrub finds a damaged file");
        if let Err(error) = repair::repair(copy, &file).await {
            tracing::warn!(%error, "{file} is damaged, and cannot yet be replaced");
        }
    }
    transfer::file_sizes(copy, vec![file]).await.iter().sum()
}
