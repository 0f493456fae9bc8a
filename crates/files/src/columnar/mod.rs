//! Parquet files, as other programs write and read them.

mod annotations;
mod footer;
mod habits;
mod long_pages;
mod matching;
mod offset_index;
mod pages;
mod reader;
mod thrift;
mod types;
mod writer;

pub use matching::{ColumnSource, WantedColumns};
pub use reader::{ParquetBatch, ParquetReader};
pub use types::{FileColumn, interval_parts, join_intervals, split_intervals};
pub(crate) use writer::ParquetWriter;
