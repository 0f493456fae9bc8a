//! The kernel's clocks, which checkpoints read.

/// Nanoseconds, as of the kernel's last tick. Reading them takes no system call.
#[inline]
pub(crate) fn coarse_time() -> u64 {
    read_clock(libc::CLOCK_MONOTONIC_COARSE)
}

#[inline]
#[allow(unsafe_code)]
pub(crate) fn read_clock(clock: libc::clockid_t) -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the kernel writes only to `time`. Both clocks exist on every Linux that Rust
    // supports.
    unsafe { libc::clock_gettime(clock, &mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
