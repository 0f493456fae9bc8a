//! Reading a Parquet file's footer, none of whose claims is believed until it has been checked.
//!
//! The numbers of the fields are those of the format's `parquet.thrift`. Statistics and the column
//! index are left out, since a load reads every row.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use flatbuffers::VerifierOptions;
use parquet::arrow::ARROW_SCHEMA_META_KEY;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader};
use understudy_values::{Result, reserve};

use super::thrift::Shape::{self, Binary, Bool, Byte, Int, List, Long, Struct, Union};
use super::thrift::{Input, Value};
use crate::Source;
use crate::text::malformed;

const SIGNATURE: &[u8] = b"PAR1";
/// The library follows a schema by recursion.
const MAX_SCHEMA_DEPTH: usize = 100;
/// About what the library comes to hold for an element of a schema, and for a column of a row
/// group.
const ELEMENT_BYTES: usize = 1024;
const CHUNK_BYTES: usize = 512;
/// The parts of Arrow's schema can refer to one part many times over, and each reference becomes a
/// copy. An honest schema shares only a few bytes for each field.
const MAX_ARROW_SCHEMA_GROWTH: usize = 16;

const SCHEMA: i16 = 2;
const FILE_ROWS: i16 = 3;
const ROW_GROUPS: i16 = 4;
const NOTES: i16 = 5;
const FILE: Shape = Struct(&[
    (1, Int),
    (SCHEMA, List(&SCHEMA_ELEMENT)),
    (FILE_ROWS, Long),
    (ROW_GROUPS, List(&ROW_GROUP)),
    (NOTES, List(&Struct(&[(KEY, Binary), (VALUE, Binary)]))),
    (6, Binary),
]);
const KEY: i16 = 1;
const VALUE: i16 = 2;

const NAME: i16 = 4;
const CHILDREN: i16 = 5;
const SCHEMA_ELEMENT: Shape = Struct(&[
    (1, Int),
    (2, Int),
    (3, Int),
    (NAME, Binary),
    (CHILDREN, Int),
    (6, Int),
    (7, Int),
    (8, Int),
    (10, Union(&[(5, DECIMAL), (7, TIME), (8, TIME), (10, INTEGER)])),
]);
const DECIMAL: Shape = Struct(&[(1, Int), (2, Int)]);
const TIME: Shape = Struct(&[(1, Bool), (2, Union(&[]))]);
const INTEGER: Shape = Struct(&[(1, Byte), (2, Bool)]);

const CHUNKS: i16 = 1;
const GROUP_ROWS: i16 = 3;
const ROW_GROUP: Shape = Struct(&[
    (CHUNKS, List(&Struct(&[(2, Long), (3, CHUNK_METADATA), (4, Long), (5, Int)]))),
    (2, Long),
    (GROUP_ROWS, Long),
]);
const CHUNK_METADATA: Shape = Struct(&[
    (1, Int),
    (2, List(&Int)),
    (4, Int),
    (5, Long),
    (6, Long),
    (7, Long),
    (9, Long),
    (11, Long),
]);

pub(super) fn read_footer(source: &Source) -> Result<ParquetMetaData> {
    let not_parquet = || malformed("it does not end as a Parquet file does");
    let end = source.size().checked_sub(8).ok_or_else(not_parquet)?;
    let tail = source.bytes_at(end, 8)?;
    let length = tail.strip_suffix(SIGNATURE).and_then(|length| length.try_into().ok());
    let length = u64::from(u32::from_le_bytes(length.ok_or_else(not_parquet)?));
    let bytes = source.bytes_at(end.checked_sub(length).ok_or_else(not_parquet)?, length)?;

    let file = Input(&bytes).value(FILE)?;
    check_rows(&file)?;
    let chunks: usize = file.list(ROW_GROUPS).iter().map(|group| group.list(CHUNKS).len()).sum();
    let mut needed = check_schema(file.list(SCHEMA))? + chunks * CHUNK_BYTES + 2 * bytes.len();
    for note in file.list(NOTES) {
        if note.binary(KEY) == ARROW_SCHEMA_META_KEY.as_bytes() {
            needed += check_arrow_schema(note.binary(VALUE))?;
        }
    }
    reserve(needed)?;
    ParquetMetaDataReader::decode_metadata(&file.encode())
        .map_err(|error| malformed(error.to_string()))
}

fn check_rows(file: &Value) -> Result<()> {
    let groups = file.list(ROW_GROUPS).iter().map(|group| group.count(GROUP_ROWS).map(u128::from));
    let (found, claimed) = (groups.sum::<Result<u128>>()?, file.count(FILE_ROWS)?);
    // Some writers leave the total at zero.
    if found > i64::MAX as u128 || (claimed > 0 && found != claimed.into()) {
        return Err(malformed(format!("it claims {claimed} rows, and its row groups {found}")));
    }
    Ok(())
}

/// Gives the memory that the schema will take. Each column gets a copy of the names above it.
fn check_schema(elements: &[Value]) -> Result<usize> {
    // For each enclosing group, how many of its children are to come, and the size of its path.
    let (mut groups, mut bytes) = (Vec::<(u64, usize)>::new(), 0);
    for element in elements {
        let mut path_bytes = size_of::<String>() + element.binary(NAME).len();
        if let Some((awaited, enclosing_bytes)) = groups.last_mut() {
            *awaited -= 1;
            path_bytes += *enclosing_bytes;
        }
        bytes += ELEMENT_BYTES + 2 * path_bytes;
        groups.push((element.count(CHILDREN)?, path_bytes));
        if groups.len() > MAX_SCHEMA_DEPTH {
            return Err(malformed(format!("its schema is nested over {MAX_SCHEMA_DEPTH} deep")));
        }
        while groups.pop_if(|(awaited, _)| *awaited == 0).is_some() {}
    }
    if groups.is_empty() { Ok(bytes) } else { Err(malformed("its schema lacks some columns")) }
}

/// Gives the memory that it may take.
fn check_arrow_schema(text: &[u8]) -> Result<usize> {
    let bad = || malformed("its Arrow schema is damaged");
    let bytes = BASE64_STANDARD.decode(text).map_err(|_| bad())?;
    let has_prefix = bytes.len() > 8 && bytes.starts_with(&[0xff; 4]);
    let max_apparent_size = bytes.len() * MAX_ARROW_SCHEMA_GROWTH;
    let options =
        VerifierOptions { max_apparent_size, max_tables: bytes.len() / 4, ..Default::default() };
    arrow::ipc::root_as_message_with_opts(&options, &bytes[if has_prefix { 8 } else { 0 }..])
        .map_err(|_| bad())?;
    Ok(2 * max_apparent_size)
}
