//! How much memory the values of a column take.

use arrow::array::{Array, AsArray};
use arrow::datatypes::DataType;

/// What a text takes in a column, besides any bytes that do not fit in its view.
pub const VIEW_BYTES: usize = size_of::<u128>();

/// The bytes of an array's own values, whatever larger buffers it shares.
pub fn held_bytes(array: &dyn Array) -> usize {
    let Some(lists) = array.as_list_opt::<i32>() else {
        return array.len() * array.data_type().primitive_width().unwrap_or(VIEW_BYTES)
            + outlying_bytes(array);
    };
    let (start, end) = (lists.offsets()[0] as usize, lists.offsets()[lists.len()] as usize);
    held_bytes(&lists.values().slice(start, end - start))
}

/// Of the values that are too long for their views.
fn outlying_bytes(array: &dyn Array) -> usize {
    match array.data_type() {
        DataType::Utf8View if !array.as_string_view().data_buffers().is_empty() => {
            array.as_string_view().total_buffer_bytes_used()
        }
        DataType::BinaryView if !array.as_binary_view().data_buffers().is_empty() => {
            array.as_binary_view().total_buffer_bytes_used()
        }
        _ => 0,
    }
}
