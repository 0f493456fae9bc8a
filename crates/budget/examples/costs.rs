//! What counting an allocation costs, and a checkpoint, in the thread's processor time.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::hint::black_box;

use mimalloc::MiMalloc;
use understudy_budget::{Budget, Counting, check};

const ROUNDS: usize = 200_000;
const BLOCKS: usize = 100;

fn report(what: &str, mut round: impl FnMut()) {
    let nanoseconds = || {
        let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        // SAFETY: the kernel writes only to `time`.
        unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
        time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
    };
    let before = nanoseconds();
    (0..ROUNDS).for_each(|_| round());
    println!("{what}: {:.1} ns", (nanoseconds() - before) / (ROUNDS * BLOCKS) as f64);
}

fn allocate_and_free(allocator: &impl GlobalAlloc) {
    let layout = |index: usize| Layout::from_size_align(16 + index * 4, 8).expect("it is small");
    // SAFETY: no size is zero, and each block is freed once, with its own layout.
    let blocks: [_; BLOCKS] =
        std::array::from_fn(|index| unsafe { allocator.alloc(layout(index)) });
    for (index, block) in black_box(blocks).into_iter().enumerate() {
        unsafe { allocator.dealloc(block, layout(index)) };
    }
}

fn main() {
    let budget = Budget::watched(|_| None);
    report("allocate and free", || allocate_and_free(&MiMalloc));
    budget.run(|| report("the same, counted", || allocate_and_free(&Counting(MiMalloc))));
    budget.run(|| report("a checkpoint", || (0..BLOCKS).for_each(|_| _ = black_box(check()))));
    report("entering a budget", || (0..BLOCKS).for_each(|_| budget.run(|| black_box(()))));
}
