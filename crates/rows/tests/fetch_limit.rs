//! This test has a process to itself, because it sets the process's memory limit.

use understudy_budget::{MemoryLimit, set_memory_limit};
use understudy_rows::{FetchedBytes, MAX_FETCHED_BYTES, Value};

fn rows_allowed(row_bytes: usize) -> usize {
    let (mut bytes, row) = (FetchedBytes::default(), [Value::Bytes(vec![0; row_bytes])]);
    std::iter::repeat_with(|| bytes.add(&row)).take_while(Result::is_ok).count()
}

#[test]
fn less_is_fetched_while_memory_is_full_but_always_one_row() {
    assert_eq!(rows_allowed(64 << 10), 129);
    set_memory_limit(MemoryLimit {
        bytes: 0,
        node: String::new(),
        setting: "",
        trim_above: |_| (),
    });
    assert_eq!(rows_allowed(64 << 10), 3);
    assert_eq!(rows_allowed(2 * MAX_FETCHED_BYTES), 1);
}
