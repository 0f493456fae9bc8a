//! Copies of columns that keep no memory but their own alive.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, make_array};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::DataType;
use datafusion_common::Result;
use datafusion_common::scalar::copy_array_data;
use understudy_values::{held_bytes, reserve};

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

/// The same values, without the texts and the elements that none of them refers to.
pub fn compact_column(column: &ArrayRef) -> Result<ArrayRef> {
    Ok(match column.data_type() {
        DataType::Utf8View => Arc::new(column.as_string_view().gc()),
        DataType::BinaryView => Arc::new(column.as_binary_view().gc()),
        // A few of a grouping's arrays would otherwise bring along the texts of all its groups.
        DataType::List(_) => {
            let (field, offsets, elements, nulls) = column.as_list::<i32>().clone().into_parts();
            let (start, end) = (offsets[0] as usize, offsets[column.len()] as usize);
            let elements = compact_column(&elements.slice(start, end - start))?;
            let offsets = OffsetBuffer::from_lengths(offsets.lengths());
            Arc::new(ListArray::try_new(field, offsets, elements, nulls)?)
        }
        _ => column.clone(),
    })
}
