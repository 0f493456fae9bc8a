//! The values of system tables and catalog functions.
//!
//! A value is produced as text, and then parsed by the decoder that `COPY` uses. One small trait
//! can therefore serve every SQL type.

use arrow::array::ArrayRef;
use understudy_values::{ColumnDecoder, Context, Format, Result, SqlType};

/// A Rust value that can be the value of a column or the result of a function.
pub trait Cell {
    /// The value in PostgreSQL's text format, or `None` for null.
    fn text(&self) -> Option<String>;
}

macro_rules! displayed {
    ($($type:ty),*) => {$(
        impl Cell for $type {
            fn text(&self) -> Option<String> {
                Some(self.to_string())
            }
        }
    )*};
}

displayed!(bool, i16, i32, i64, u8, u16, u32, u64, usize, f64, &str, String);

/// Null.
impl Cell for () {
    fn text(&self) -> Option<String> {
        None
    }
}

impl<T: Cell> Cell for Option<T> {
    fn text(&self) -> Option<String> {
        self.as_ref()?.text()
    }
}

/// An array.
impl<T: Cell> Cell for Vec<T> {
    fn text(&self) -> Option<String> {
        let quoted =
            |text: String| format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""));
        let elements: Vec<_> =
            self.iter().map(|cell| cell.text().map_or("NULL".to_owned(), quoted)).collect();
        Some(format!("{{{}}}", elements.join(",")))
    }
}

pub(crate) fn array(
    sql_type: SqlType,
    texts: impl Iterator<Item = Result<Option<String>>>,
) -> Result<ArrayRef> {
    let mut decoder = ColumnDecoder::new(sql_type, Format::Text, Context::default());
    for text in texts {
        // A cell may be long, or slow to compute.
        understudy_values::checkpoint()?;
        decoder.push(text?.as_deref().map(str::as_bytes))?;
    }
    Ok(decoder.finish())
}
