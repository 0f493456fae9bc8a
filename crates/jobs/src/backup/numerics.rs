//! A `numeric` without a precision fits no type of Parquet, and its stored form means nothing to
//! other tools. So a full backup holds its text, as an export does.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringViewArray, StringViewBuilder};
use arrow::datatypes::{DataType, FieldRef};
use arrow::error::ArrowError;
use understudy_files::columnar::split_intervals;
use understudy_values::{Numeric, NumericColumn, Result};

/// The rows, with texts in place of the columns at these indexes. A short number can have a long
/// text, so a batch ends once its texts take `max_bytes`.
pub fn with_texts(
    columns: Vec<ArrayRef>,
    numerics: &[usize],
    max_bytes: usize,
) -> impl Iterator<Item = Vec<ArrayRef>> {
    let (mut end, rows) = (0, columns[0].len());
    std::iter::from_fn(move || {
        let (start, mut bytes) = (end, 0);
        let mut texts = Vec::from_iter(numerics.iter().map(|&it| (it, StringViewBuilder::new())));
        if numerics.is_empty() {
            end = rows;
        }
        while end < rows && bytes < max_bytes {
            for (index, texts) in &mut texts {
                let stored = columns[*index].as_binary_view();
                let text = stored.is_valid(end).then(|| Numeric::at(stored, end).to_string());
                bytes += text.as_ref().map_or(0, String::len);
                texts.append_option(text);
            }
            end += 1;
        }
        let mut batch = Vec::from_iter(columns.iter().map(|it| it.slice(start, end - start)));
        texts.into_iter().for_each(|(index, mut texts)| batch[index] = Arc::new(texts.finish()));
        (start < end).then_some(batch)
    })
}

pub fn from_texts(texts: &ArrayRef) -> Result<ArrayRef> {
    let mut numbers = NumericColumn::with_capacity(texts.len());
    for text in texts.as_string_view() {
        numbers.push(text.map(Numeric::parse).transpose()?.as_ref());
    }
    Ok(Arc::new(numbers.finish()))
}

/// Gives stored rows whose table is unknown the forms that a full backup has. A column of bytes is
/// taken for a `numeric` if every value in it is the stored form of one.
pub fn for_other_programs(rows: RecordBatch) -> Result<RecordBatch, ArrowError> {
    let text = |bytes: &[u8]| Numeric::if_stored(bytes).map(|it| it.to_string()).ok_or(());
    let present = |(field, column): (&FieldRef, &ArrayRef)| {
        let name = field.name().clone();
        if let DataType::Interval(_) = column.data_type() {
            return split_intervals(column).map(|parts| (name, parts, true));
        }
        // One of only nulls becomes text too, which can be loaded into either type.
        let stored = column.as_binary_view_opt();
        let texts = stored.map(|it| it.iter().map(|value| value.map(text).transpose()));
        Ok(match texts.map(Result::<StringViewArray, ()>::from_iter) {
            Some(Ok(texts)) => {
                (name.replace("Bytes", "Numeric"), Arc::new(texts) as ArrayRef, true)
            }
            _ => (name, column.clone(), true),
        })
    };
    let columns = rows.schema_ref().fields().iter().zip(rows.columns()).map(present);
    RecordBatch::try_from_iter_with_nullable(columns.collect::<Result<Vec<_>, _>>()?)
}
