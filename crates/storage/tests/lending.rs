//! The cache under the real allocator, in a process whose limit is 256 MiB.

use std::alloc::System;

use understudy_budget::{Counting, MemoryLimit, set_memory_limit};
use understudy_host::real;
use understudy_placement::{Incarnation, WorkerId};
use understudy_storage::{Settings, Store};

#[global_allocator]
static ALLOCATOR: Counting<System> = Counting(System);

#[test]
fn the_cache_lends_its_memory_and_takes_it_back() {
    let (bytes, directory) = (256 << 20, tempfile::tempdir().unwrap());
    set_memory_limit(MemoryLimit { bytes, node: "node".into(), setting: "", trim_above: drop });
    let mut settings = Settings::default();
    settings.fit_to(bytes, 1);
    let store = Store::new(real::disk(directory.path()), WorkerId(0), Incarnation(1), settings);
    let resized_beside = |mebibytes: usize| {
        let _held = std::hint::black_box(vec![0_u8; mebibytes << 20]);
        let due = store.due_capacity();
        store.fit_cache();
        assert_eq!(store.due_capacity(), None);
        due.map(|bytes| bytes.div_ceil(4 << 20) * 4)
    };
    let sizes = [0, 120, 176, 250, 0].map(resized_beside);
    assert_eq!(sizes, [None, None, Some(40), Some(16), Some(88)]);
}
