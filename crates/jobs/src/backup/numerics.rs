//! A `numeric` without a precision fits no type of Parquet, and its stored form means nothing to
//! other tools. So a full backup holds its text, as an export does.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringViewBuilder};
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
