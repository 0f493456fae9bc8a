//! Reading a backup's very large pages of texts or bytes a few values at a time.
//!
//! Earlier versions put up to 1,024 values in a page or a dictionary, however long they were, and
//! the library decompresses a page whole. Here such a page is decompressed as a stream, and given
//! to the library as many small pages of plain values. Only what a backup holds is understood:
//! Zstandard, the first version of pages, and nullable columns that are not lists.

use std::io::{self, BufReader, Read, Take};
use std::vec;

use bytes::Buf;
use parquet::basic::Encoding;
use parquet::column::page::Page;
use understudy_budget::free_memory_bytes;
use understudy_values::{Result, SqlState, checkpoint, reserve};

use super::thrift::Input;
use crate::Source;
use crate::text::malformed;

/// A page that is larger than this is split.
pub(super) const MAX_WHOLE_BYTES: u64 = 4 << 20;
const PART_BYTES: usize = 1 << 20;
/// A value is held so many times over while its page is put together.
const COPIES: usize = 3;
/// A dictionary passes its usual size only with its last values, so most lie within this.
const KEPT_DICTIONARY_BYTES: usize = 2 << 20;

/// As [`reserve`], but it also stops a restore's last resort, which has no budget.
pub(super) fn require_room(bytes: usize) -> Result<()> {
    reserve(bytes)?;
    if bytes > free_memory_bytes() {
        let message =
            format!("a page needs {bytes} bytes, more than are free; raise worker_memory");
        return Err(SqlState::OUT_OF_MEMORY.error(message));
    }
    Ok(())
}

/// Where a compressed page lies.
#[derive(Clone)]
pub(super) struct Body {
    pub source: Source,
    pub start: u64,
    pub length: u64,
}

struct Stream(zstd::Decoder<'static, BufReader<Take<Source>>>, Source);

impl Stream {
    fn open(Body { source, start, length }: &Body) -> Result<Stream> {
        let decoder = zstd::Decoder::new(source.from(*start).take(*length));
        Ok(Stream(decoder.map_err(|error| source.explain(error))?, source.clone()))
    }

    fn bytes(&mut self, length: usize) -> Result<Vec<u8>> {
        reserve(length)?;
        let mut bytes = vec![0; length];
        self.0.read_exact(&mut bytes).map_err(|error| self.1.explain(error))?;
        Ok(bytes)
    }

    /// Levels and plain values alike come after their length.
    fn item(&mut self) -> Result<Vec<u8>> {
        let length = (&self.bytes(4)?[..]).get_u32_le() as usize;
        if length > PART_BYTES {
            require_room(COPIES * length)?;
        }
        self.bytes(length)
    }

    fn rest(&mut self) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        let read = io::copy(&mut (&mut self.0).take(MAX_WHOLE_BYTES), &mut bytes);
        read.map_err(|error| self.1.explain(error))?;
        Ok(bytes)
    }
}

/// Its values are in the order of their first use, so it is seldom read from the start again.
pub(super) struct LongDictionary {
    body: Body,
    first: Vec<Vec<u8>>,
    first_bytes: usize,
    /// With the number of the value that it gives next.
    stream: Option<(Stream, usize)>,
    latest: Option<(usize, Vec<u8>)>,
}

impl LongDictionary {
    pub fn new(body: Body) -> LongDictionary {
        LongDictionary { body, first: Vec::new(), first_bytes: 0, stream: None, latest: None }
    }

    fn value(&mut self, number: usize) -> Result<&[u8]> {
        if number >= self.first.len() && self.latest.as_ref().is_none_or(|it| it.0 != number) {
            self.latest = None;
            let (mut stream, mut next) = match self.stream.take() {
                Some((stream, next)) if next <= number => (stream, next),
                _ => (Stream::open(&self.body)?, 0),
            };
            while next <= number {
                let value = stream.item()?;
                if next == self.first.len()
                    && self.first_bytes + value.len() <= KEPT_DICTIONARY_BYTES
                {
                    self.first_bytes += value.len();
                    self.first.push(value);
                } else if next == number {
                    self.latest = Some((number, value));
                }
                next += 1;
            }
            self.stream = Some((stream, next));
        }
        let latest = self.latest.as_ref().map(|(_, value)| value);
        Ok(self.first.get(number).or(latest).expect("it has just been read"))
    }
}

/// What is left of one data page.
pub(super) struct SplitPage {
    /// For each row, one if it has a value.
    levels: vec::IntoIter<u32>,
    values: Values,
}

enum Values {
    Plain(Stream),
    Numbered(vec::IntoIter<u32>),
}

impl SplitPage {
    pub fn open(body: &Body, rows: usize, uses_dictionary: bool) -> Result<SplitPage> {
        let mut stream = Stream::open(body)?;
        let levels = decode_runs(&stream.item()?, 1, rows)?;
        if !uses_dictionary {
            return Ok(SplitPage { levels: levels.into_iter(), values: Values::Plain(stream) });
        }
        let (rest, count) = (stream.rest()?, levels.iter().filter(|&&level| level > 0).count());
        let (width, runs) = rest.split_first().unwrap_or((&0, &[]));
        let numbers = decode_runs(runs, usize::from(*width), count)?;
        Ok(SplitPage { levels: levels.into_iter(), values: Values::Numbered(numbers.into_iter()) })
    }

    pub fn is_finished(&self) -> bool {
        self.levels.len() == 0
    }

    /// A page of the next few rows.
    pub fn next_part(&mut self, mut dictionary: Option<&mut LongDictionary>) -> Result<Page> {
        let (mut runs, mut values) = (Vec::new(), Vec::new());
        while values.len() < PART_BYTES
            && let Some(level) = self.levels.next()
        {
            // A run of length one.
            runs.extend([1 << 1, level as u8]);
            let mut put = |value: &[u8]| {
                reserve(value.len()).map(|()| {
                    values.extend((value.len() as u32).to_le_bytes());
                    values.extend_from_slice(value);
                })
            };
            match (&mut self.values, &mut dictionary) {
                _ if level == 0 => {}
                (Values::Plain(stream), _) => put(&stream.item()?)?,
                (Values::Numbered(numbers), Some(dictionary)) => {
                    let number = numbers.next().expect("there is one for each value");
                    put(dictionary.value(number as usize)?)?;
                }
                (Values::Numbered(_), None) => return Err(malformed("a dictionary is missing")),
            }
        }
        reserve(values.len())?;
        Ok(Page::DataPage {
            buf: [&(runs.len() as u32).to_le_bytes()[..], &runs, &values].concat().into(),
            num_values: (runs.len() / 2) as u32,
            encoding: Encoding::PLAIN,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        })
    }
}

/// Decodes `count` numbers of so many bits from Parquet's hybrid of runs and bit packing.
fn decode_runs(bytes: &[u8], width: usize, count: usize) -> Result<Vec<u32>> {
    if width > u32::BITS as usize {
        return Err(malformed("the runs in a page are damaged"));
    }
    reserve(count * size_of::<u32>())?;
    let (mut input, mut numbers) = (Input(bytes), Vec::with_capacity(count));
    let number_at = |packed: &[u8], bit: usize| {
        let bytes = packed.iter().skip(bit / 8).take(5).rev();
        let word = bytes.fold(0, |word, &byte| (word << 8) | u64::from(byte));
        ((word >> (bit % 8)) & ((1 << width) - 1)) as u32
    };
    while numbers.len() < count {
        checkpoint()?;
        let (header, left) = (input.unsigned()?, count - numbers.len());
        let length = ((header >> 1) as usize).min(left);
        if header & 1 == 0 {
            let number = number_at(input.take(width.div_ceil(8) as u64)?, 0);
            numbers.extend(std::iter::repeat_n(number, length));
        } else {
            let packed = input.take((length * width) as u64)?;
            numbers.extend((0..left.min(length * 8)).map(|nth| number_at(packed, nth * width)));
        }
    }
    Ok(numbers)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringViewArray};
    use parquet::arrow::ArrowWriter;
    use parquet::basic::{Compression, ZstdLevel};
    use parquet::file::properties::WriterProperties;
    use understudy_values::SqlError;

    use crate::Location;
    use crate::columnar::ParquetReader;

    #[test]
    fn a_backup_with_very_large_pages_is_read_in_small_ones() {
        // Short and long values, nulls, and long values that recur out of order.
        let value = |row: usize| match row % 1500 {
            nth if nth % 7 == 3 || (300..340).contains(&nth) => None,
            nth @ 900..1000 => Some(format!("{:04}", nth * 13 % 60).repeat(50_000)),
            nth => Some((nth % 200).to_string()),
        };
        let column: ArrayRef = Arc::new(StringViewArray::from_iter((0..3000).map(value)));
        let batch = RecordBatch::try_from_iter([("v", column)]).unwrap();
        for has_dictionary in [true, false] {
            let file = tempfile::NamedTempFile::new().unwrap();
            let properties = WriterProperties::builder()
                .set_compression(Compression::ZSTD(ZstdLevel::default()))
                .set_dictionary_enabled(has_dictionary)
                .set_dictionary_page_size_limit(usize::MAX / 2)
                .set_data_page_size_limit(usize::MAX / 2)
                .set_data_page_row_count_limit(1000);
            let mut writer =
                ArrowWriter::try_new(&file, batch.schema(), Some(properties.build())).unwrap();
            writer.write(&batch).unwrap();
            writer.close().unwrap();

            let source = Location::parse(file.path().to_str().unwrap()).unwrap().open().unwrap();
            let mut reader = ParquetReader::with_schema(source, batch.schema()).unwrap();
            reader.max_batch_rows = vec![8];
            let mut rows = 0;
            let outcome = reader.read(&[0], 0..u64::MAX, 1 << 20, |read| {
                assert!(read.columns[0].get_buffer_memory_size() < 5 << 20);
                for found in read.columns[0].as_string_view() {
                    assert!(found == value(rows).as_deref(), "row {rows}");
                    rows += 1;
                }
                Ok::<_, SqlError>(())
            });
            assert_eq!((outcome.map_err(|error| error.message), rows), (Ok(()), 3000));
        }
    }
}
