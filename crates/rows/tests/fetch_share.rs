//! This test has a process to itself, because it sets the process's memory limit.

use understudy_budget::{MemoryLimit, set_memory_limit};
use understudy_rows::{FetchedBytes, Value};

#[test]
fn a_fetch_may_have_only_a_small_share_of_the_free_memory() {
    let node = String::new();
    set_memory_limit(MemoryLimit { bytes: 64 << 20, node, setting: "", trim_above: |_| () });
    let (mut bytes, row) = (FetchedBytes::default(), [Value::Bytes(vec![0; 100_000])]);
    assert_eq!(std::iter::repeat_with(|| bytes.add(&row)).take_while(Result::is_ok).count(), 6);
}
