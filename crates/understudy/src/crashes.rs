//! The times at which a worker has crashed, by which a statement that kills workers is told from
//! one that is only unlucky. The supervisor writes them, and the worker's next life reads them. The
//! workers of one process crash together, and that counts as one crash.
//!
//! A worker names the *culprit* if it can: the statement whose thread aborts, or that has taken the
//! heap past `worker_memory`. The statements that only ran beside that one are then not blamed.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::sync::OnceLock;
use std::time::{Duration, Instant, UNIX_EPOCH};

use nix::libc::{SI_TKILL, siginfo_t};
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, raise, sigaction};
use understudy_budget::blame;
use understudy_host::real::PANIC_STATUS;
use understudy_host::{Crash, Host, Service};
use understudy_placement::NodeId;

use crate::system::{System, shared_process_name};

const CRASHES_KEPT: usize = 16;
const TIME_TO_DIE: Duration = Duration::from_secs(5);

fn path_of(system: &System, node: NodeId) -> PathBuf {
    system.run_file(&format!("{node}.crashes"))
}

fn now() -> u64 {
    UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs())
}

/// Each crash, with its time.
fn read(path: &Path) -> Vec<(u64, Crash)> {
    let crash = |line: &str| {
        let mut numbers = line.split(' ').flat_map(str::parse);
        Some((numbers.next()?, Crash { id: numbers.next()?, culprit: numbers.next() }))
    };
    std::fs::read_to_string(path).unwrap_or_default().lines().filter_map(crash).collect()
}

/// It holds the culprit's number, or nothing. It need only outlive the process, and is not synced.
static CULPRIT: OnceLock<File> = OnceLock::new();

fn culprit_path(system: &System, node: NodeId) -> PathBuf {
    system.run_file(&format!("{node}.culprit"))
}

/// It makes one system call, as a signal handler and an allocator may.
fn name_culprit(culprit: Option<u64>) {
    let Some(file) = CULPRIT.get() else { return };
    _ = match culprit {
        Some(number) => file.write_all_at(&number.to_le_bytes(), 0),
        None => file.set_len(0),
    };
}

/// A stack overflow, a failed allocation and a panic within a panic all end in an abort.
extern "C" fn on_abort(_: c_int, signal: *mut siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid description of the signal.
    // A signal that was sent to the whole process says nothing about the thread that gets it.
    if unsafe { (*signal).si_code } == SI_TKILL && blame::current_owner().is_some() {
        name_culprit(blame::current_owner());
    }
    _ = raise(Signal::SIGABRT);
}

/// From now on this worker tries to say which statement has killed it.
pub fn name_culprits(system: &System, node: NodeId) {
    // The process has one file, to which each of its workers has a link.
    let origin =
        system.run_file(&format!("{}.culprit", shared_process_name(nix::unistd::getpid())));
    let link = culprit_path(system, node);
    _ = std::fs::remove_file(&link);
    let is_first = CULPRIT.get().is_none();
    let Ok(file) = File::options().write(true).create(true).truncate(is_first).open(&origin) else {
        return;
    };
    _ = std::fs::hard_link(origin, link);
    if CULPRIT.set(file).is_err() {
        return;
    }
    blame::report_runaways(name_culprit);
    let flags = SaFlags::SA_RESETHAND | SaFlags::SA_ONSTACK;
    let action = SigAction::new(SigHandler::SigAction(on_abort), flags, SigSet::empty());
    // SAFETY: the handler reads its own thread's variables and makes system calls, and no more.
    _ = unsafe { sigaction(Signal::SIGABRT, &action) };
}

/// The end of a node, as a crash. Those with one `occasion` and one process get the same id.
fn take_crash(system: &System, node: NodeId, occasion: u64) -> Crash {
    let path = culprit_path(system, node);
    let process = std::fs::metadata(&path).map_or_else(|_| rand::random(), |file| file.ino());
    let named = std::fs::read(&path).unwrap_or_default();
    _ = std::fs::remove_file(path);
    Crash { id: occasion ^ process, culprit: named.try_into().ok().map(u64::from_le_bytes) }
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
            let occasion = rand::random();
            for node in system.local_seats().iter().map(|location| location.node) {
                note(system, node, take_crash(system, node, occasion));
            }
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
fn is_crash(exit: ExitStatus, was_memory_short: bool) -> bool {
    use Signal::*;
    match exit.signal().map(Signal::try_from) {
        Some(Ok(SIGKILL)) => was_memory_short,
        Some(signal) => matches!(signal, Ok(SIGABRT | SIGSEGV | SIGBUS | SIGILL | SIGFPE)),
        None => exit.code() == Some(PANIC_STATUS),
    }
}

/// Whoever ends a worker that a statement has taken past its memory, it counts as a crash. Programs
/// such as `earlyoom` do that, and the kernel's count knows nothing of them.
pub fn note_exits(system: &System, exits: &[(NodeId, ExitStatus)], was_memory_short: bool) {
    let occasion = rand::random();
    for &(node, exit) in exits {
        let crash = take_crash(system, node, occasion);
        if is_crash(exit, was_memory_short) || (crash.culprit.is_some() && exit.signal().is_some())
        {
            note(system, node, crash);
        }
    }
}

fn note(system: &System, node: NodeId, crash: Crash) {
    let path = path_of(system, node);
    let crashes = [(now(), crash)].into_iter().chain(read(&path)).take(CRASHES_KEPT);
    let line = |(time, Crash { id, culprit })| match culprit {
        Some(culprit) => format!("{time} {id} {culprit}\n"),
        None => format!("{time} {id}\n"),
    };
    _ = std::fs::write(&path, String::from_iter(crashes.map(line)));
}

/// Tells whoever asks of this node's crashes within some period before now.
pub fn serve(system: &System, host: &Host) {
    let (path, asked_host) = (path_of(system, host.node), host.clone());
    host.serve(Service::Crashes, move |_, period: Duration| {
        let (path, host) = (path.clone(), asked_host.clone());
        let since = now().saturating_sub(period.as_secs());
        let crashes = move || {
            let recent = read(&path).into_iter().filter(|(time, _)| *time >= since);
            Vec::from_iter(recent.map(|(_, crash)| crash))
        };
        async move { host.compute(crashes).await }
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
