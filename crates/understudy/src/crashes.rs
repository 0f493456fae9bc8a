//! The times at which a worker has crashed, by which a statement that kills workers is told from
//! one that is only unlucky. The supervisor writes them, and the worker's next process reads them.

use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::{Duration, Instant, UNIX_EPOCH};

use nix::sys::signal::Signal;
use understudy_host::real::HALT_STATUS;
use understudy_host::{Host, Service};
use understudy_placement::NodeId;

use crate::system::System;

const CRASHES_KEPT: usize = 16;
const TIME_TO_DIE: Duration = Duration::from_secs(5);

fn path_of(system: &System, node: NodeId) -> PathBuf {
    system.run_file(&format!("{node}.crashes"))
}

fn now() -> u64 {
    UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs())
}

fn read(path: &Path) -> Vec<u64> {
    std::fs::read_to_string(path).unwrap_or_default().lines().flat_map(str::parse).collect()
}

/// How many processes the kernel has killed for lack of memory, on this whole machine.
fn memory_kills() -> i64 {
    let counters = std::fs::read_to_string("/proc/vmstat").unwrap_or_default();
    counters.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok()).unwrap_or(0)
}

/// Follows the kernel's count of kills for memory, also from one supervisor to the next.
pub struct MemoryKills {
    path: PathBuf,
    count: i64,
    /// A process takes a while to die, so a kill is remembered until then.
    short_until: Option<Instant>,
}

impl MemoryKills {
    /// In a container the kernel may kill the supervisor along with the worker, and systemd stops
    /// it. So a kill that the last supervisor has not accounted for counts against every node.
    pub fn take_over(system: &System) -> MemoryKills {
        let (path, count) = (system.run_file("memory-kills"), memory_kills());
        let accounted = std::fs::read_to_string(&path).ok().and_then(|it| it.parse::<i64>().ok());
        if accounted.is_some_and(|accounted| accounted < count) {
            system.local_seats().iter().for_each(|location| note(system, location.node));
        }
        _ = std::fs::write(&path, count.to_string());
        MemoryKills { path, count, short_until: None }
    }

    /// Whether there has been one lately.
    pub fn is_recent(&mut self) -> bool {
        let before = std::mem::replace(&mut self.count, memory_kills());
        if self.count > before {
            self.short_until = Some(Instant::now() + TIME_TO_DIE);
        }
        if self.short_until.take_if(|until| *until <= Instant::now()).is_some() {
            _ = std::fs::write(&self.path, self.count.to_string());
        }
        self.short_until.is_some()
    }
}

/// The kernel uses the same signal as an operator, so `was_memory_short` must tell them apart.
pub fn is_crash(exit: ExitStatus, was_memory_short: bool) -> bool {
    use Signal::*;
    match exit.signal().map(Signal::try_from) {
        Some(Ok(SIGKILL)) => was_memory_short,
        Some(signal) => matches!(signal, Ok(SIGABRT | SIGSEGV | SIGBUS | SIGILL | SIGFPE)),
        None => exit.code() == Some(HALT_STATUS),
    }
}

pub fn note(system: &System, node: NodeId) {
    let path = path_of(system, node);
    let times = [now()].into_iter().chain(read(&path)).take(CRASHES_KEPT);
    _ = std::fs::write(&path, String::from_iter(times.map(|time| format!("{time}\n"))));
}

/// Tells whoever asks how often this node has crashed within some period before now.
pub fn serve(system: &System, host: &Host) {
    let (path, asked_host) = (path_of(system, host.node), host.clone());
    host.serve(Service::Crashes, move |_, period: Duration| {
        let (path, host) = (path.clone(), asked_host.clone());
        let since = now().saturating_sub(period.as_secs());
        let count = move || read(&path).iter().filter(|it| **it >= since).count();
        async move { host.compute(count).await }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_kill_is_a_crash_only_when_memory_was_short() {
        let by = |signal| ExitStatus::from_raw(signal as i32);
        assert!(is_crash(by(Signal::SIGKILL), true) && is_crash(by(Signal::SIGABRT), false));
        assert!(!is_crash(by(Signal::SIGKILL), false) && !is_crash(by(Signal::SIGTERM), true));
        assert!(!is_crash(ExitStatus::from_raw(0), true));
    }
}
