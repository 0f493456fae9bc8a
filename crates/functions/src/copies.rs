//! Copies of columns that keep no memory but their own alive.

use arrow::array::{Array, ArrayRef, make_array};
use datafusion_common::Result;
use datafusion_common::scalar::copy_array_data;
use understudy_values::{compact_column, held_bytes, reserve};

/// For one who keeps a column and counts only its values. All the columns of a batch that was read
/// from a file or a message lie in one block, so a narrow one would keep the widest alive.
pub(crate) fn fit_to_keep(column: &ArrayRef) -> Result<ArrayRef> {
    // Each of a column's buffers reports the whole of such a block.
    const MAX_BUFFERS: usize = 4;
    let bytes = held_bytes(column);
    if column.get_buffer_memory_size() <= MAX_BUFFERS * bytes {
        return Ok(column.clone());
    }
    reserve(bytes)?;
    compact_column(&make_array(copy_array_data(&column.to_data())))
}
