//! Handing a row group's pages to the library, each once there is room for what it claims to hold.
//!
//! A page of a few bytes can honestly stand for gigabytes: by compression, by a run of nulls in a
//! list, or by a prefix that its texts share. The library allocates before it looks, and an
//! allocation that fails ends the process.

use std::io::{self, Read};
use std::sync::Arc;

use bytes::{Buf, Bytes};
use flate2::bufread::MultiGzDecoder;
use parking_lot::Mutex;
use parquet::arrow::arrow_reader::RowGroups;
use parquet::basic::{Compression, Encoding, Type};
use parquet::column::page::{Page, PageIterator, PageMetadata, PageReader};
use parquet::errors::{ParquetError, Result as ParquetResult};
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, RowGroupMetaData};
use parquet::file::reader::{ChunkReader, Length, SerializedPageReader};
use parquet::schema::types::ColumnDescriptor;
use understudy_budget::{Budget, Charge};
use understudy_values::{Result, checkpoint, reserve};

use super::long_pages::{Body, LongDictionary, MAX_WHOLE_BYTES, SplitPage, require_room};
use super::thrift::Input;
use super::thrift::Shape::{self, Bool, Int, Struct};
use crate::Source;
use crate::text::malformed;

/// A header's length is not known until it has been read, and its statistics may be long.
const HEADER_WINDOWS: [u64; 4] = [1 << 10, 32 << 10, 1 << 20, 32 << 20];
const MAX_LZ4_RATIO: usize = 256;
/// What the library holds for a value of any usual type, with its levels and its offset.
const VALUE_BYTES: usize = 24;

const KIND: i16 = 1;
const PLAIN_BYTES: i16 = 2;
const STORED_BYTES: i16 = 3;
const FIRST_VERSION: i16 = 5;
const SECOND_VERSION: i16 = 8;
const HEADER: Shape = Struct(&[
    (KIND, Int),
    (PLAIN_BYTES, Int),
    (STORED_BYTES, Int),
    (4, Int),
    (FIRST_VERSION, Struct(&[(VALUES, Int), (ENCODING, Int), (3, Int), (4, Int)])),
    (7, Struct(&[(1, Int), (2, Int)])),
    (SECOND_VERSION, SECOND_HEADER),
]);
const VALUES: i16 = 1;
const ENCODING: i16 = 2;
const PLAIN: u64 = 0;
const RLE_DICTIONARY: u64 = 8;
const ROWS: i16 = 3;
const LEVEL_BYTES: [i16; 2] = [5, 6];
const IS_COMPRESSED: i16 = 7;
const SECOND_HEADER: Shape =
    Struct(&[(1, Int), (2, Int), (ROWS, Int), (4, Int), (5, Int), (6, Int), (IS_COMPRESSED, Bool)]);
const INDEX_PAGE: u64 = 1;
const DICTIONARY_PAGE: u64 = 2;
const SECOND_DATA_PAGE: u64 = 3;

pub(super) struct CheckedRowGroup<'f> {
    pub source: &'f Source,
    pub footer: &'f ParquetMetaData,
    pub group: &'f RowGroupMetaData,
    pub batch_rows: usize,
    pub is_backup: bool,
}

impl RowGroups for CheckedRowGroup<'_> {
    fn num_rows(&self) -> usize {
        self.group.num_rows() as usize
    }

    fn column_chunks(&self, column: usize) -> ParquetResult<Box<dyn PageIterator>> {
        let chunk = self.group.column(column);
        // Some versions of parquet-mr write zero for no dictionary.
        let dictionary = chunk.dictionary_page_offset().filter(|&offset| offset != 0);
        let start = dictionary.unwrap_or(chunk.data_page_offset());
        let (start, length) = (start as u64, chunk.compressed_size() as u64);
        let end = start.checked_add(length).filter(|end| *end <= self.source.size());
        let end = end.ok_or_else(|| self.source.fail(malformed("a column lies outside it")))?;
        let leaf = chunk.column_descr();
        let may_split = self.is_backup
            && matches!(chunk.compression(), Compression::ZSTD(_))
            && leaf.physical_type() == Type::BYTE_ARRAY
            && (leaf.max_rep_level(), leaf.max_def_level()) == (0, 1);
        let staged = Arc::new(StagedPage::default());
        let endless = chunk.clone().into_builder().set_total_compressed_size(i64::MAX).build()?;
        // This fails for a kind of compression that cannot be read.
        SerializedPageReader::new(staged.clone(), &endless, 0, None)?;
        Ok(Box::new(OneChunk(Some(Box::new(CheckedPages {
            staged,
            source: self.source.clone(),
            chunk: endless,
            position: start,
            end,
            batch_rows: self.batch_rows,
            next: None,
            has_dictionary: false,
            room: None,
            may_split,
            long_dictionary: None,
            split: None,
        })))))
    }

    fn row_groups(&self) -> Box<dyn Iterator<Item = &RowGroupMetaData> + '_> {
        Box::new(std::iter::once(self.group))
    }

    fn metadata(&self) -> &ParquetMetaData {
        self.footer
    }
}

struct OneChunk(Option<Box<dyn PageReader>>);

impl Iterator for OneChunk {
    type Item = ParquetResult<Box<dyn PageReader>>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.take().map(Ok)
    }
}

impl PageIterator for OneChunk {}

/// All that the library sees of the file: the header and the body of the page that it is to decode.
#[derive(Default)]
struct StagedPage(Mutex<(Bytes, Bytes)>);

impl Length for StagedPage {
    fn len(&self) -> u64 {
        u64::MAX
    }
}

impl ChunkReader for StagedPage {
    type T = bytes::buf::Reader<Bytes>;

    fn get_read(&self, _: u64) -> ParquetResult<Self::T> {
        Ok(std::mem::take(&mut self.0.lock().0).reader())
    }

    fn get_bytes(&self, _: u64, _: usize) -> ParquetResult<Bytes> {
        Ok(std::mem::take(&mut self.0.lock().1))
    }
}

struct CheckedPages {
    staged: Arc<StagedPage>,
    source: Source,
    chunk: ColumnChunkMetaData,
    /// Of the first header that has not been read.
    position: u64,
    end: u64,
    batch_rows: usize,
    next: Option<Header>,
    has_dictionary: bool,
    /// For what any one batch may make of the current page.
    room: Option<Charge>,
    /// Whether it is a column whose [long pages](super::long_pages) can be read in parts.
    may_split: bool,
    long_dictionary: Option<LongDictionary>,
    split: Option<SplitPage>,
}

struct Header {
    encoded: Bytes,
    summary: PageMetadata,
    body_start: u64,
    stored_bytes: u64,
    plain_bytes: u64,
    /// Where the compressed part of the body begins, if it has one.
    compressed_from: Option<u64>,
    /// The number of values and their encoding, for a data page of the first version.
    values: Option<(u64, u64)>,
}

impl CheckedPages {
    fn peek(&mut self) -> Result<Option<&Header>> {
        while self.next.is_none() && self.position < self.end {
            self.next = self.read_header()?;
        }
        Ok(self.next.as_ref())
    }

    /// Moves past one page. There is nothing to decode in an index page.
    fn read_header(&mut self) -> Result<Option<Header>> {
        let rest = self.end - self.position;
        let mut windows = HEADER_WINDOWS.into_iter().peekable();
        while let Some(window) = windows.next() {
            let bytes = self.source.bytes_at(self.position, window.min(rest))?;
            let mut input = Input(&bytes);
            let header = match input.value(HEADER) {
                Err(_) if window < rest && windows.peek().is_some() => continue,
                header => header?,
            };
            let body_start = self.position + (bytes.len() - input.0.len()) as u64;
            let (kind, stored_bytes) = (header.count(KIND)?, header.count(STORED_BYTES)?);
            self.position = body_start + stored_bytes;
            if self.position > self.end {
                return Err(malformed("a page lies outside its column"));
            }
            let (mut compressed_from, mut num_rows) = (Some(0), None);
            if let Some(second) = header.field(SECOND_VERSION) {
                let levels = second.count(LEVEL_BYTES[0])? + second.count(LEVEL_BYTES[1])?;
                if levels > stored_bytes {
                    return Err(malformed("a page's levels lie outside it"));
                }
                compressed_from = (!second.is_false(IS_COMPRESSED)).then_some(levels);
                num_rows = (kind == SECOND_DATA_PAGE).then_some(second.count(ROWS)? as usize);
            }
            let is_dict = kind == DICTIONARY_PAGE;
            return Ok((kind != INDEX_PAGE).then_some(Header {
                encoded: header.encode().into(),
                summary: PageMetadata { num_rows, num_levels: None, is_dict },
                body_start,
                stored_bytes,
                plain_bytes: header.count(PLAIN_BYTES)?,
                compressed_from,
                values: (header.field(FIRST_VERSION))
                    .and_then(|first| first.count(VALUES).ok().zip(first.count(ENCODING).ok())),
            }));
        }
        unreachable!("the last window gives a header or an error")
    }

    /// Whether the page is one that the library must not be given whole.
    fn begin_to_split(&mut self, header: &Header) -> Result<bool> {
        let (start, length) = (header.body_start, header.stored_bytes);
        let body = Body { source: self.source.clone(), start, length };
        let is_long = header.plain_bytes > MAX_WHOLE_BYTES;
        match header.values {
            _ if header.summary.is_dict && is_long => {
                self.long_dictionary = Some(LongDictionary::new(body));
            }
            Some((rows, RLE_DICTIONARY)) if self.long_dictionary.is_some() => {
                self.split = Some(SplitPage::open(&body, rows as usize, true)?);
            }
            Some((rows, PLAIN)) if is_long => {
                self.split = Some(SplitPage::open(&body, rows as usize, false)?);
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    fn read_page(&mut self) -> Result<Option<Page>> {
        self.room = None;
        let header = loop {
            self.split.take_if(|split| split.is_finished());
            if let Some(split) = &mut self.split {
                return split.next_part(self.long_dictionary.as_mut()).map(Some);
            }
            self.peek()?;
            let Some(header) = self.next.take() else { return Ok(None) };
            if !(self.may_split && self.begin_to_split(&header)?) {
                break header;
            }
        };
        if header.plain_bytes > MAX_WHOLE_BYTES {
            require_room(header.plain_bytes as usize)?;
        }
        let body = self.source.bytes_at(header.body_start, header.stored_bytes)?;
        if let Some(start) = header.compressed_from {
            reserve_to_decompress(self.chunk.compression(), &body[start as usize..], &header)?;
        }
        *self.staged.0.lock() = (header.encoded, body);
        // A decoder that was kept for each column would hold memory that no budget counts.
        let decoder = SerializedPageReader::new(self.staged.clone(), &self.chunk, 0, None);
        let page = decoder.and_then(|mut decoder| decoder.get_next_page());
        let page = page.map_err(|error| malformed(error.to_string()))?;
        if let Some(page) = &page {
            self.has_dictionary |= page.is_dictionary_page();
            if matches!(page.encoding(), Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY)
                && !self.has_dictionary
            {
                return Err(malformed("a column lacks its dictionary"));
            }
            let bytes = decoded_bytes(page, self.chunk.column_descr(), self.batch_rows)?;
            reserve(bytes)?;
            // A dictionary is decoded at once, and counted from then on like any other memory.
            let budget = Budget::current().filter(|_| page.is_data_page());
            self.room = budget.map(|budget| Charge::new(&budget, bytes));
        }
        Ok(page)
    }
}

impl Iterator for CheckedPages {
    type Item = ParquetResult<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}

impl PageReader for CheckedPages {
    fn get_next_page(&mut self) -> ParquetResult<Option<Page>> {
        self.read_page().map_err(|error| self.source.fail(error))
    }

    fn peek_next_page(&mut self) -> ParquetResult<Option<PageMetadata>> {
        if self.split.as_ref().is_some_and(|split| !split.is_finished()) {
            return Ok(Some(PageMetadata { num_rows: None, num_levels: None, is_dict: false }));
        }
        let summary = self.peek().map(|header| header.map(|it| it.summary.clone()));
        summary.map_err(|error| self.source.fail(error))
    }

    fn skip_next_page(&mut self) -> ParquetResult<()> {
        Err(ParquetError::NYI("skipping a page".to_owned()))
    }
}

/// The library decompresses two of the formats to their ends, whatever size the header gives.
fn reserve_to_decompress(format: Compression, compressed: &[u8], header: &Header) -> Result<()> {
    let claimed = header.plain_bytes;
    match format {
        Compression::UNCOMPRESSED => Ok(()),
        Compression::GZIP(_) if !compressed.is_empty() => {
            reserve(claimed as usize)?;
            let mut plain = MultiGzDecoder::new(compressed).take(claimed + 1);
            match io::copy(&mut plain, &mut io::sink()) {
                Ok(found) if found <= claimed => Ok(()),
                Ok(_) => Err(malformed("a page is larger than it claims")),
                Err(error) => Err(malformed(error.to_string())),
            }
        }
        // These bytes end the signatures of LZ4's frames, which only a few old writers used.
        Compression::LZ4 if matches!(compressed, [_, _, 0x4c | 0x4d, 0x18, ..]) => {
            reserve(claimed as usize + 2 * compressed.len() * MAX_LZ4_RATIO)
        }
        _ => reserve(claimed as usize),
    }
}

/// The most that the library may allocate for a page's values while it reads one batch, beyond a
/// fixed width for each row.
fn decoded_bytes(page: &Page, column: &ColumnDescriptor, batch_rows: usize) -> Result<usize> {
    let count = page.num_values() as usize;
    if page.is_dictionary_page() {
        return match count <= page.buffer().len() * 8 {
            true => Ok(count * VALUE_BYTES),
            false => Err(malformed("a dictionary claims more values than it has")),
        };
    }
    // Any number of a list's elements may belong to one row.
    let (in_batch, mut bytes) = match column.max_rep_level() {
        0 => (batch_rows, 0),
        _ => (count, count * (VALUE_BYTES + column.type_length().max(0) as usize)),
    };
    if matches!(page.encoding(), Encoding::DELTA_LENGTH_BYTE_ARRAY | Encoding::DELTA_BYTE_ARRAY) {
        let mut input = values_of(page, column)?;
        if page.encoding() == Encoding::DELTA_BYTE_ARRAY {
            let prefixes = Lengths::start(&mut input, count)?;
            bytes += prefixes.count * size_of::<i32>();
            reserve(bytes)?;
            let (mut total, mut longest) = (0, 0);
            prefixes.read(&mut input, |length| {
                let length = (length as usize).min(page.buffer().len());
                (total, longest) = (total + length, longest.max(length));
            })?;
            // The buffer for them grows by doubling.
            bytes = bytes.saturating_add(2 * total.min(longest * in_batch));
        }
        bytes = bytes.saturating_add(Lengths::start(&mut input, count)?.count * size_of::<i32>());
    }
    Ok(bytes)
}

/// What follows a data page's levels.
#[allow(deprecated)]
fn values_of<'p>(page: &'p Page, column: &ColumnDescriptor) -> Result<Input<'p>> {
    let mut input = Input(page.buffer());
    match *page {
        Page::DataPage { num_values, rep_level_encoding, def_level_encoding, .. } => {
            let levels = [column.max_rep_level(), column.max_def_level()];
            for (most, encoding) in levels.into_iter().zip([rep_level_encoding, def_level_encoding])
            {
                let length = match encoding {
                    _ if most == 0 => 0,
                    Encoding::BIT_PACKED => {
                        (u64::from(num_values) * u64::from(most.ilog2() + 1)).div_ceil(8)
                    }
                    _ => input.take(4)?.get_u32_le().into(),
                };
                input.take(length)?;
            }
        }
        Page::DataPageV2 { rep_levels_byte_len, def_levels_byte_len, .. } => {
            input.take(u64::from(rep_levels_byte_len) + u64::from(def_levels_byte_len))?;
        }
        Page::DictionaryPage { .. } => {}
    }
    Ok(input)
}

/// The header of some lengths in the encoding `DELTA_BINARY_PACKED`.
struct Lengths {
    miniblocks: u64,
    miniblock_values: usize,
    count: usize,
    first: u32,
}

impl Lengths {
    fn start(input: &mut Input, page_values: usize) -> Result<Lengths> {
        let (block_values, miniblocks) = (input.unsigned()?, input.unsigned()?);
        let (count, first) = (input.unsigned()? as usize, input.signed()? as u32);
        let miniblock_values = block_values.checked_div(miniblocks).unwrap_or(0) as usize;
        let is_sound = miniblock_values > 0 && miniblock_values.is_multiple_of(32);
        if !is_sound || block_values > u32::MAX.into() || count > page_values {
            return Err(malformed("the lengths in a page are damaged"));
        }
        Ok(Lengths { miniblocks, miniblock_values, count, first })
    }

    fn read(&self, input: &mut Input, mut visit: impl FnMut(u32)) -> Result<()> {
        let (mut length, mut left) = (self.first, self.count.saturating_sub(1));
        visit(length);
        while left > 0 {
            let least = input.signed()? as u32;
            for &width in input.take(self.miniblocks)? {
                let width = if left == 0 { 0 } else { usize::from(width) };
                if width > u32::BITS as usize {
                    return Err(malformed("the lengths in a page are damaged"));
                }
                let packed = input.take((self.miniblock_values * width / 8) as u64)?;
                for bit in (0..left.min(self.miniblock_values)).map(|nth| nth * width) {
                    checkpoint()?;
                    let bytes = packed[bit / 8..].iter().take(5).rev();
                    let word = bytes.fold(0, |word, &byte| (word << 8) | u64::from(byte));
                    let delta = (word >> (bit % 8)) & ((1 << width) - 1);
                    length = length.wrapping_add(least).wrapping_add(delta as u32);
                    visit(length);
                    left -= 1;
                }
            }
        }
        Ok(())
    }
}
