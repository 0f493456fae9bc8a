//! An entry point through which the fuzzer reaches the private decoders of a segment's pieces.

use bytes::Bytes;
use understudy_host::codec::exercise;
use understudy_rows::ColumnType;

use super::index_page::Page;
use super::{
    Directory, Footer, KeyIndex, PageList, ParquetDirectory, parquet, secondary, write_as_parquet,
};
use crate::file::is_intact;

pub use crate::encoding::fuzzing::{block, blocks};

/// Decodes `bytes` as each kind of piece, as if their checksums had matched. It must never panic.
pub fn pieces(bytes: &[u8]) {
    is_intact("", bytes);
    exercise::<Directory>(bytes);
    exercise::<KeyIndex>(bytes);
    exercise::<PageList>(bytes);
    exercise::<Footer>(bytes);
    exercise::<ParquetDirectory>(bytes);
    _ = parquet::decode_page(bytes);
    crate::tablet_index::exercise(bytes);
    let bytes = Bytes::copy_from_slice(bytes);
    _ = write_as_parquet(&bytes, std::io::sink(), Ok);
    _ = secondary::Page::read(bytes.clone()).map(|page| [0, 99].map(|it| page.positions_of(it)));
    for key in [&[ColumnType::Int64][..], &[ColumnType::Text, ColumnType::Int16]] {
        _ = Page::read(bytes.clone(), key);
    }
}
