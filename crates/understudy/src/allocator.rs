//! The allocator, chosen as the process starts.
//!
//! mimalloc is the faster, but it keeps pages for each size in each thread. For a node with little
//! memory that is most of what it has, so such a node uses the C library's, with all of its threads
//! sharing a few heaps.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::ffi::{CStr, OsStr};
use std::os::unix::ffi::OsStrExt;
use std::process::Command;
use std::sync::OnceLock;

use mimalloc::MiMalloc;
use nix::unistd::{SysconfVar, sysconf};
use understudy_placement::NodeId;

/// If this is in the environment, the C library's allocator is used.
const SYSTEM_ALLOCATOR: &CStr = c"UNDERSTUDY_FRUGAL";

pub fn use_system_allocator(command: &mut Command, node: NodeId) {
    // A gateway has many more busy threads, which would queue for two heaps.
    let heaps = if matches!(node, NodeId::Gateway(_)) { "16" } else { "2" };
    command.env(OsStr::from_bytes(SYSTEM_ALLOCATOR.to_bytes()), "1").env("MALLOC_ARENA_MAX", heaps);
    // Left to itself the library raises both, until large buffers lie among small ones and are
    // never given back.
    command.env("MALLOC_MMAP_THRESHOLD_", "262144").env("MALLOC_TRIM_THRESHOLD_", "1048576");
}

/// Undoes the choice that a child would inherit from a process with the system's allocator.
pub fn use_mimalloc(command: &mut Command) {
    command.env_remove(OsStr::from_bytes(SYSTEM_ALLOCATOR.to_bytes()));
}

/// Gives freed memory back to the system at once, if more than `bytes` of the process's own are
/// resident.
pub fn trim_above(bytes: usize) {
    if private_resident_bytes().is_none_or(|resident| resident <= bytes) {
        return;
    }
    if is_frugal() {
        // SAFETY: it may be called at any time, from any thread.
        unsafe { nix::libc::malloc_trim(0) };
    } else {
        mimalloc::collect(true);
    }
}

/// The resident memory that is this process's own, and not mapped from a file.
pub fn private_resident_bytes() -> Option<usize> {
    let pages = std::fs::read_to_string("/proc/self/statm").ok()?;
    let mut pages = pages.split(' ').skip(1).map(|count| count.parse::<usize>().ok());
    let (resident, shared) = (pages.next()??, pages.next()??);
    Some(resident.checked_sub(shared)? * sysconf(SysconfVar::PAGE_SIZE).ok()?? as usize)
}

pub struct Chosen;

/// The answer never changes, so every block goes back to the allocator that it came from.
#[inline]
fn is_frugal() -> bool {
    static IS_FRUGAL: OnceLock<bool> = OnceLock::new();
    // SAFETY: the name ends in a nul, and nothing here changes the environment. Rust's own way to
    // ask would allocate.
    *IS_FRUGAL.get_or_init(|| !unsafe { nix::libc::getenv(SYSTEM_ALLOCATOR.as_ptr()) }.is_null())
}

// SAFETY: each call is passed on unchanged, and always to the same allocator.
unsafe impl GlobalAlloc for Chosen {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { if is_frugal() { System.alloc(layout) } else { MiMalloc.alloc(layout) } }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe {
            if is_frugal() { System.alloc_zeroed(layout) } else { MiMalloc.alloc_zeroed(layout) }
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe {
            if is_frugal() {
                System.realloc(block, layout, size)
            } else {
                MiMalloc.realloc(block, layout, size)
            }
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe {
            if is_frugal() {
                System.dealloc(block, layout)
            } else {
                MiMalloc.dealloc(block, layout)
            }
        }
    }
}
