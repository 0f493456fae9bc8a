//! The page of memory in which a machine's processes keep their core leases.
//!
//! It has no lock and no list of waiters, since a process may stop at any instruction. The kernel's
//! futex queues give the order, and a process that is paused or killed leaves those by itself.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use nix::time::ClockId;
use nix::unistd::geteuid;

pub type Micros = u64;

const LEASE_LASTS: Micros = 20_000;
/// Nobody is woken when a lease expires, so a waiter looks again this often.
const LOOK_EVERY: Micros = 50_000;
/// This long after the last short request, long work has the whole machine again.
const QUIET_AFTER: Micros = 50_000;
/// The short work's use of the cores is averaged over this long.
const WINDOW: Micros = 250_000;
/// Heavy work comes first at one hand-over in this many.
const HEAVY_FIRST_EVERY: u32 = 4;
const MAX_LEASES: usize = 480;
/// On a machine of four cores, two holders that are preempted or robbed half of the time cannot
/// keep up with the day's long queries. See `journal/slowest-machine.md`.
const MIN_LEASES_IF_ROOM: usize = 3;

/// How much processor time some work has had. The shorter is preferred.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Length {
    Steady,
    Heavy,
}

/// All zeroes is its state at the start, and any other bytes cost only time.
#[repr(C)]
struct Page {
    limited_until: AtomicU64,
    window_began: AtomicU64,
    short_work_in_window: AtomicU64,
    /// In the last window.
    short_millicores: AtomicU64,
    hand_overs: AtomicU32,
    /// A futex for each [`Length`]. It counts the calls to its waiters, so that none is missed.
    calls: [AtomicU32; 2],
    /// When each lease expires.
    expiries: [AtomicU64; MAX_LEASES],
}

pub struct Board {
    page: &'static Page,
    cores: usize,
}

/// Goes to a waiter when dropped.
pub struct Lease<'b> {
    board: &'b Board,
    slot: &'b AtomicU64,
    expiry: Micros,
}

/// By a clock that all the machine's processes share.
pub fn now() -> Micros {
    read(ClockId::CLOCK_MONOTONIC)
}

pub fn thread_time() -> Micros {
    read(ClockId::CLOCK_THREAD_CPUTIME_ID)
}

fn read(clock: ClockId) -> Micros {
    clock.now().map_or(0, |time| Duration::from(time).as_micros() as Micros)
}

/// It is not in `directory` itself, because a write to a mapped file can wait for the disk.
pub fn path_for(directory: &Path) -> PathBuf {
    let (device, inode) = directory.metadata().map_or((0, 0), |it| (it.dev(), it.ino()));
    format!("/dev/shm/understudy-cores-{}-{device}-{inode}", geteuid()).into()
}

impl Board {
    #[allow(unsafe_code)]
    pub fn open(directory: &Path, cores: usize) -> io::Result<Board> {
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600).custom_flags(libc::O_NOFOLLOW);
        let (file, bytes) = (options.open(path_for(directory))?, size_of::<Page>());
        if file.metadata()?.uid() != geteuid().as_raw() {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        nix::fcntl::posix_fallocate(&file, 0, bytes as libc::off_t)?;
        let (anywhere, access) = (std::ptr::null_mut(), libc::PROT_READ | libc::PROT_WRITE);
        // SAFETY: the mapping is new, aligned, backed by the file and never removed. A `Page` has
        // only atomics, for which any bytes are valid.
        let page = unsafe {
            match libc::mmap(anywhere, bytes, access, libc::MAP_SHARED, file.as_raw_fd(), 0) {
                libc::MAP_FAILED => return Err(io::Error::last_os_error()),
                page => &*page.cast(),
            }
        };
        Ok(Board { page, cores: cores.min(MAX_LEASES) })
    }

    pub fn want_limit(&self, now: Micros) {
        // Most calls only read, so that the line stays in every core's cache.
        if self.page.limited_until.load(SeqCst) < now + QUIET_AFTER * 9 / 10 {
            self.page.limited_until.store(now + QUIET_AFTER, SeqCst);
        }
    }

    pub fn add_short_work(&self, used: Micros, now: Micros) {
        let Page { window_began, short_work_in_window, short_millicores, .. } = self.page;
        short_work_in_window.fetch_add(used, SeqCst);
        let next = |began| (now.abs_diff(began) >= WINDOW).then_some(now);
        if let Ok(began) = window_began.fetch_update(SeqCst, SeqCst, next) {
            let used = short_work_in_window.swap(0, SeqCst);
            short_millicores.store(used.saturating_mul(1000) / now.abs_diff(began), SeqCst);
        }
    }

    /// Short work finds an idle core at once only if about a quarter of them are idle.
    fn limit(&self) -> usize {
        let short = (self.page.short_millicores.load(SeqCst) / 1000) as usize;
        let room = self.cores * 3 / 4;
        room.saturating_sub(short).max(self.cores.div_ceil(2)).max(room.min(MIN_LEASES_IF_ROOM))
    }

    /// `None` if no lease is needed.
    pub fn wait_for_lease(&self, length: Length) -> Option<Lease<'_>> {
        loop {
            let (calls, now) = (self.calls(length).load(SeqCst), now());
            if now >= self.page.limited_until.load(SeqCst) {
                return None;
            }
            if let Some(lease) = self.take_free(now, 0) {
                return Some(lease);
            }
            futex(self.calls(length), libc::FUTEX_WAIT, calls);
        }
    }

    /// Takes a lease, if more than `spared` are free.
    fn take_free(&self, now: Micros, spared: usize) -> Option<Lease<'_>> {
        let slots = self.page.expiries[..self.limit()].iter().map(|it| (it, it.load(SeqCst)));
        let (mut free, expiry) = (slots.filter(|it| it.1 <= now).skip(spared), now + LEASE_LASTS);
        let (slot, _) =
            free.find(|&(slot, old)| slot.compare_exchange(old, expiry, SeqCst, SeqCst).is_ok())?;
        Some(Lease { board: self, slot, expiry })
    }

    /// Wakes a waiter that ranks with work of this length or above it, if there is one.
    fn hand_over(&self, from: Length) -> bool {
        let nth = self.page.hand_overs.fetch_add(1, SeqCst);
        (nth.is_multiple_of(HEAVY_FIRST_EVERY) && self.call(Length::Heavy, 1))
            || self.call(Length::Steady, 1)
            || (from == Length::Heavy && self.call(Length::Heavy, 1))
    }

    fn call(&self, length: Length, waiters: u32) -> bool {
        self.calls(length).fetch_add(1, SeqCst);
        futex(self.calls(length), libc::FUTEX_WAKE, waiters) > 0
    }

    /// Wakes every waiter if the limit has ended.
    fn dismiss_if_quiet(&self) -> bool {
        let is_quiet = now() >= self.page.limited_until.load(SeqCst);
        for length in [Length::Steady, Length::Heavy].into_iter().filter(|_| is_quiet) {
            self.call(length, i32::MAX as u32);
        }
        is_quiet
    }

    fn calls(&self, length: Length) -> &AtomicU32 {
        &self.page.calls[length as usize]
    }
}

impl<'b> Lease<'b> {
    pub fn began(&self) -> Micros {
        self.expiry - LEASE_LASTS
    }

    /// Lets a waiter have this one, and gives the caller's next.
    pub fn renew(self, length: Length) -> Option<Lease<'b>> {
        let board = self.board;
        std::mem::ManuallyDrop::new(self).vacate();
        if !board.dismiss_if_quiet() && board.hand_over(length) {
            let calls = board.calls(length).load(SeqCst);
            if let Some(lease) = board.take_free(now(), 1) {
                return Some(lease);
            }
            futex(board.calls(length), libc::FUTEX_WAIT, calls);
        }
        board.wait_for_lease(length)
    }

    /// If it has expired, its slot may be another's by now.
    fn vacate(&self) {
        _ = self.slot.compare_exchange(self.expiry, 0, SeqCst, SeqCst);
    }
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        self.vacate();
        _ = self.board.dismiss_if_quiet() || self.board.hand_over(Length::Heavy);
    }
}

/// A wait lasts [`LOOK_EVERY`] at most. A wake gives the number of threads that it woke.
#[allow(unsafe_code)]
fn futex(word: &AtomicU32, operation: libc::c_int, value: u32) -> libc::c_long {
    let limit = libc::timespec { tv_sec: 0, tv_nsec: (LOOK_EVERY * 1000) as libc::c_long };
    // SAFETY: the kernel only reads `word` and `limit`, which outlive the call.
    unsafe { libc::syscall(libc::SYS_futex, word.as_ptr(), operation, value, &raw const limit) }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two views of one page, as two processes would have.
    fn limited(cores: usize) -> [Board; 2] {
        let directory = tempfile::tempdir().unwrap();
        _ = std::fs::remove_file(path_for(directory.path()));
        let boards = [(); 2].map(|()| Board::open(directory.path(), cores).unwrap());
        std::fs::remove_file(path_for(directory.path())).unwrap();
        boards[0].page.limited_until.store(u64::MAX, SeqCst);
        boards
    }

    fn take_all(board: &Board, now: Micros) -> Vec<Lease<'_>> {
        Vec::from_iter(std::iter::from_fn(|| board.take_free(now, 0)))
    }

    #[test]
    fn long_work_has_what_short_work_leaves_but_never_under_half() {
        let [board, other] = limited(32);
        for (nth, (short_cores, leases)) in (1..).zip([(0, 24), (5, 19), (30, 16)]) {
            other.add_short_work(short_cores * WINDOW, nth * WINDOW);
            assert_eq!(take_all(&board, 1).len(), leases);
        }
        for (cores, leases) in [(1, 1), (2, 1), (4, 3), (8, 4)] {
            let [board, _] = limited(cores);
            board.add_short_work(30 * WINDOW, WINDOW);
            assert_eq!(take_all(&board, 1).len(), leases);
        }
    }

    #[test]
    fn a_paused_process_loses_its_leases_and_cannot_free_anothers() {
        let [paused, other] = limited(4);
        let old = take_all(&paused, 1);
        assert!(other.take_free(LEASE_LASTS, 0).is_none());
        let new = take_all(&other, 1 + LEASE_LASTS);
        assert_eq!(new.len(), 3);
        drop(old);
        assert!(other.take_free(1 + LEASE_LASTS, 0).is_none());
    }

    #[test]
    fn no_lease_is_needed_once_short_requests_have_stopped() {
        let [board, other] = limited(2);
        let _held = take_all(&other, u64::MAX - LEASE_LASTS);
        std::thread::scope(|threads| {
            let waiter = threads.spawn(|| board.wait_for_lease(Length::Heavy).is_none());
            other.page.limited_until.store(0, SeqCst);
            assert!(waiter.join().unwrap());
        });
    }

    #[test]
    fn steady_work_that_never_ends_lets_heavy_work_finish() {
        let [board, other] = limited(1);
        let mut lease = board.wait_for_lease(Length::Steady);
        std::thread::scope(|threads| {
            let heavy = threads.spawn(|| {
                let first = other.wait_for_lease(Length::Heavy).unwrap();
                (0..5).try_fold(first, |lease, _| lease.renew(Length::Heavy)).is_some()
            });
            while !heavy.is_finished() {
                lease = lease.take().unwrap().renew(Length::Steady);
            }
            assert!(heavy.join().unwrap());
        });
    }
}
