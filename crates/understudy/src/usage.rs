//! What one node has used, and how many of its clients' statements have failed.

use std::collections::BTreeMap;
use std::time::Duration;

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use serde::{Deserialize, Serialize};
use understudy_host::Disk;

use crate::allocator::private_resident_bytes;

/// A figure is `None` if the operating system would not give it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Usage {
    /// In user and kernel mode together.
    pub processor_time: Option<Duration>,
    pub memory_bytes: Option<u64>,
    /// On the file system that holds the node's directory.
    pub free_disk_bytes: Option<u64>,
    /// By the class of their SQLSTATE. Only a gateway has any.
    pub errors: BTreeMap<String, u64>,
}

impl Usage {
    /// That of this process, in equal parts if workers share it. It may wait for the file system.
    pub fn measure(disk: &dyn Disk) -> Usage {
        let time =
            getrusage(UsageWho::RUSAGE_SELF).ok().map(|it| it.user_time() + it.system_time());
        let sharers = understudy_budget::sharers() as u64;
        Usage {
            processor_time: time
                .map(|time| Duration::from_micros(time.num_microseconds() as u64 / sharers)),
            memory_bytes: private_resident_bytes().map(|bytes| bytes as u64 / sharers),
            free_disk_bytes: disk.free_bytes().ok(),
            errors: understudy_gateway::errors_by_class(),
        }
    }
}
