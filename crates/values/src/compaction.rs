//! Copies of columns that leave out what none of their values refers to.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::DataType;
use datafusion_common::Result;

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
