//! Keeping the workers' files out of the page cache, as they would be on a machine whose disks are
//! far larger than its memory.

use std::convert::Infallible;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use tokio::time::sleep;

use crate::error::BenchError;
use crate::parallel;
use crate::target::System;

/// The folder of a worker's log, which is only appended to and is never read while it serves.
const LOG: &str = "log";

pub struct Evictor {
    directories: Vec<PathBuf>,
    period: Duration,
}

impl Evictor {
    pub async fn new(system: Option<&System>, period: Duration) -> Result<Self, BenchError> {
        let why = "the page cache can be emptied only for a temporary system, or one in --dir";
        let nodes = system.ok_or(BenchError::Options(why.into()))?.status().await?.nodes;
        let workers = nodes.into_iter().filter(|node| node.role == "worker");
        Ok(Self { directories: workers.map(|node| node.dir).collect(), period })
    }

    pub async fn run(self) -> Infallible {
        loop {
            let directories = self.directories.clone();
            parallel::blocking(move || directories.iter().for_each(|it| evict_under(it))).await;
            sleep(self.period).await;
        }
    }
}

/// Files come and go meanwhile, so one that cannot be opened is passed over.
fn evict_under(directory: &Path) {
    for entry in std::fs::read_dir(directory).into_iter().flatten().flatten() {
        let Ok(kind) = entry.file_type() else { continue };
        if kind.is_dir() && entry.file_name() != LOG {
            evict_under(&entry.path());
        } else if kind.is_file()
            && let Ok(file) = File::open(entry.path())
        {
            _ = posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED);
        }
    }
}
