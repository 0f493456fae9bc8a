//! Text and bytes: a dictionary where values repeat, and otherwise FSST or LZ4.
//!
//! FSST replaces common substrings by one-byte codes. It compresses each *group* of 16 rows by
//! itself, so a block stays compressed in the cache and a few rows cost only their groups. LZ4
//! needs no training and finds long repetitions, so it serves small segments and large documents.
//! Its block is expanded when it is read.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use arrow::array::{
    Array, ArrayRef, BinaryViewArray, LargeBinaryArray, LargeStringArray, MAX_INLINE_VIEW_LEN,
    StringViewArray,
};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::error::ArrowError;
use fsst::{Compressor, Decompressor, ESCAPE_CODE, Symbol};
use understudy_rows::ColumnType;

use super::dictionary::dictionary_of;
use super::input::Input;
use super::packed::greatest_of;
use super::{Integers, Shape, without_nulls};
use crate::key::put_number;
use crate::store::DecodeResult;

const LZ4: usize = 0;
const FSST: usize = 1;
const DICTIONARY: usize = 2;

const GROUP_ROWS: usize = 16;
const SYMBOLS: usize = ESCAPE_CODE as usize;
/// Training takes about a millisecond, which a column with less than this does not repay.
const MIN_TRAINED_BYTES: usize = 512 << 10;
/// A smaller block would not repay its copy of the symbols, of up to 2 KiB. A larger one would need
/// too much memory, since it is expanded into room for eight times its codes.
const FSST_BLOCK_BYTES: Range<usize> = 16 << 10..2 << 20;
/// LZ4 cannot expand its input more than so many times.
const MAX_LZ4_RATIO: usize = 256;

/// Writes the blocks of one column of one segment, which share their symbols.
pub(super) struct StringWriter {
    blocks: usize,
    /// Set by the first block that needs it. It holds `None` if LZ4 did much better there.
    trained: Option<Option<Compressor>>,
}

impl StringWriter {
    pub fn new(blocks: usize) -> StringWriter {
        StringWriter { blocks, trained: None }
    }

    /// As [`ColumnWriter::write`](super::ColumnWriter::write).
    pub fn write(&mut self, array: &BinaryViewArray, into: &mut Vec<u8>) -> Option<Vec<u32>> {
        let (most, rows) = (array.len() / 2, || (0..array.len()).filter(|&it| array.is_valid(it)));
        // A short value lies within its view, which is quicker to hash.
        let codes = match array.lengths().all(|length| length <= MAX_INLINE_VIEW_LEN) {
            true => dictionary_of(rows().map(|it| array.views()[it]), most).map(|it| it.0),
            false => dictionary_of(rows().map(|it| array.value(it)), most).map(|it| it.0),
        };
        let Some(codes) = codes else {
            self.compress(&Vec::from_iter(array.iter().map(Option::unwrap_or_default)), into);
            return None;
        };
        let mut telling = Vec::new();
        for (row, &code) in rows().zip(&codes) {
            if code == telling.len() as i64 {
                telling.push(row as u32);
            }
        }
        let distinct = telling.iter().map(|&row| array.value(row as usize)).collect();
        // Beside each value's first row, a zone map needs one that is out of order, and a null.
        let descent = codes.windows(2).position(|pair| pair[0] > pair[1]);
        telling.extend(descent.map(|nth| telling[codes[nth + 1] as usize]));
        let null = array.nulls().and_then(|nulls| nulls.iter().position(|is_valid| !is_valid));
        telling.extend(null.map(|row| row as u32));
        write_dictionary(codes, distinct, array.nulls(), into);
        Some(telling)
    }

    fn compress(&mut self, values: &[&[u8]], into: &mut Vec<u8>) {
        // A very large value has a block to itself, and a small worker no room for copies of it.
        let joined = if let [only] = *values { Cow::from(only) } else { values.concat().into() };
        let suits_fsst = FSST_BLOCK_BYTES.contains(&joined.len())
            && joined.len() * self.blocks >= MIN_TRAINED_BYTES;
        let mut rest = &*joined;
        let groups = Vec::from_iter(values.chunks(GROUP_ROWS).filter_map(|group| {
            rest.split_off(..group.iter().map(|value| value.len()).sum::<usize>())
        }));
        let trained =
            suits_fsst.then(|| self.trained.get_or_insert_with(|| train(&joined, &groups)));
        let Some(Some(compressor)) = trained else {
            into.push(LZ4 as u8);
            return write_lz4(values, &joined, into);
        };
        let (mut codes, mut lengths) = (Vec::with_capacity(joined.len()), Vec::new());
        for compressed in groups.iter().map(|group| compressor.compress(group)) {
            lengths.push(compressed.len() as i64);
            codes.extend(compressed);
        }
        // The symbols of an earlier block may not suit this one.
        if codes.len() >= joined.len() {
            into.push(LZ4 as u8);
            return write_lz4(values, &joined, into);
        }
        into.push(FSST as u8);
        write_lengths(values, into);
        put_number(compressor.n_symbols() as u64, into);
        for (symbol, &length) in compressor.symbol_table().iter().zip(compressor.symbol_lengths()) {
            into.push(length);
            into.extend(&symbol.to_u64().to_le_bytes()[..length.into()]);
        }
        Integers::write(&lengths, into);
        into.extend(codes);
    }
}

/// Symbols for the column, unless LZ4 would make it a quarter smaller than they do.
fn train(joined: &[u8], groups: &Vec<&[u8]>) -> Option<Compressor> {
    const TRIAL_BYTES: usize = 64 << 10;
    let (compressor, trial) = (Compressor::train(groups), &joined[..joined.len().min(TRIAL_BYTES)]);
    let limit = (lz4_flex::block::compress(trial).len() * 4 / 3).min(trial.len());
    (compressor.compress(trial).len() < limit).then_some(compressor)
}

/// There are `codes` only for the rows that are not null.
fn write_dictionary(
    mut codes: Vec<i64>,
    mut distinct: Vec<&[u8]>,
    nulls: Option<&NullBuffer>,
    into: &mut Vec<u8>,
) {
    if let Some(nulls) = nulls {
        let mut all = vec![0; nulls.len()];
        nulls.valid_indices().zip(codes).for_each(|(row, code)| all[row] = code);
        codes = without_nulls(all, Some(nulls));
        distinct.resize(distinct.len().max(1), b"");
    }
    into.push(DICTIONARY as u8);
    put_number(distinct.len() as u64, into);
    write_lz4(&distinct, &distinct.concat(), into);
    Integers::write(&codes, into);
}

fn write_lengths(values: &[&[u8]], into: &mut Vec<u8>) {
    Integers::write(&Vec::from_iter(values.iter().map(|value| value.len() as i64)), into);
}

fn write_lz4(values: &[&[u8]], joined: &[u8], into: &mut Vec<u8>) {
    write_lengths(values, into);
    let (start, mut header) = (into.len(), Vec::new());
    into.resize(start + lz4_flex::block::get_maximum_output_size(joined.len()), 0);
    let length = lz4_flex::block::compress_into(joined, &mut into[start..]).expect("it has room");
    into.truncate(start + length);
    put_number(length as u64, &mut header);
    into.splice(start..start, header);
}

pub(super) fn read(
    input: &mut Input,
    column_type: ColumnType,
    rows: usize,
    nulls: Option<&NullBuffer>,
) -> DecodeResult<Shape> {
    Ok(match input.count(DICTIONARY)? {
        LZ4 => Shape::Plain(read_lz4(input, column_type, rows, nulls.cloned())?),
        FSST => Shape::Compressed(Box::new(Compressed::read(input, rows)?)),
        _ => {
            let count = input.count(rows)?;
            let values = read_lz4(input, column_type, count, None)?;
            let codes = Integers::read(input, rows)?;
            let must_fit = matches!(&codes, Integers::Packed { base: 0, step: 1, offsets }
                if greatest_of(offsets.width()) < count as u64);
            if !must_fit && codes.between(0..rows, 0, count as i64 - 1).count_set_bits() < rows {
                return Err("a code is not in its dictionary".into());
            }
            Shape::Dictionary { codes, values }
        }
    })
}

fn read_lz4(
    input: &mut Input,
    column_type: ColumnType,
    rows: usize,
    nulls: Option<NullBuffer>,
) -> DecodeResult<ArrayRef> {
    let offsets = offsets_of(&Integers::read(input, rows)?, 0..rows);
    let length = input.count(usize::MAX)?;
    let (compressed, total) = (input.bytes(length)?, offsets[rows] as usize);
    if total > length * MAX_LZ4_RATIO {
        return Err("values are longer than their bytes allow".into());
    }
    Ok(array_of(column_type, offsets, lz4_flex::block::decompress(compressed, total)?, nulls)?)
}

/// Where each of `rows` begins if they are laid end to end, and where the last ends.
fn offsets_of(lengths: &Integers, rows: Range<usize>) -> OffsetBuffer<i64> {
    OffsetBuffer::from_lengths(lengths.map(rows, |length| length as u32 as usize))
}

/// Goes by way of offsets, because text is then validated in one pass and not value by value.
fn array_of(
    column_type: ColumnType,
    offsets: OffsetBuffer<i64>,
    mut bytes: Vec<u8>,
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef, ArrowError> {
    bytes.shrink_to_fit();
    let values = LargeBinaryArray::try_new(offsets, bytes.into(), nulls)?;
    Ok(match column_type {
        ColumnType::Text => {
            Arc::new(StringViewArray::from(&LargeStringArray::try_from_binary(values)?))
        }
        _ => Arc::new(BinaryViewArray::from(&values)),
    })
}

/// A block of text or bytes that FSST has compressed.
pub struct Compressed {
    /// Those of the values, before they were compressed.
    lengths: Integers,
    symbols: [Symbol; SYMBOLS],
    symbol_lengths: [u8; SYMBOLS],
    group_offsets: OffsetBuffer<i64>,
    codes: arrow::buffer::Buffer,
    /// How many groups have been expanded since the block was read.
    groups_expanded: AtomicUsize,
}

impl Compressed {
    fn read(input: &mut Input, rows: usize) -> DecodeResult<Compressed> {
        let lengths = Integers::read(input, rows)?;
        let (mut symbols, mut symbol_lengths) = ([Symbol::ZERO; SYMBOLS], [0; SYMBOLS]);
        for code in 0..input.count(SYMBOLS)? {
            let mut bytes = [0; size_of::<Symbol>()];
            let length = input.count(bytes.len())?;
            bytes[..length].copy_from_slice(input.bytes(length)?);
            (symbols[code], symbol_lengths[code]) = (Symbol::from_slice(&bytes), length as u8);
        }
        let groups = rows.div_ceil(GROUP_ROWS);
        let group_offsets = offsets_of(&Integers::read(input, groups)?, 0..groups);
        let codes = input.shared(group_offsets[groups] as usize)?;
        // The library panics at an escape that nothing follows.
        let ends_in_escape = |bounds: &[i64]| {
            let backwards = codes[bounds[0] as usize..bounds[1] as usize].iter().rev();
            backwards.take_while(|&&code| code == ESCAPE_CODE).count() % 2 == 1
        };
        if group_offsets.windows(2).any(ends_in_escape) {
            return Err("a compressed value is cut short".into());
        }
        let groups_expanded = AtomicUsize::new(0);
        Ok(Compressed { lengths, symbols, symbol_lengths, group_offsets, codes, groups_expanded })
    }

    /// The groups that cover `rows`, end to end, and where each of their rows begins.
    fn expand(&self, rows: Range<usize>) -> (Vec<u8>, OffsetBuffer<i64>) {
        let [first, end] = [rows.start / GROUP_ROWS, rows.end.div_ceil(GROUP_ROWS)];
        self.groups_expanded.fetch_add(end - first, Ordering::Relaxed);
        let codes = self.group_offsets[first] as usize..self.group_offsets[end] as usize;
        let decompressor = Decompressor::new(&self.symbols, &self.symbol_lengths);
        let offsets = offsets_of(&self.lengths, first * GROUP_ROWS..rows.end);
        let offsets = offsets.slice(rows.start % GROUP_ROWS, rows.len());
        (decompressor.decompress(&self.codes[codes]), offsets)
    }

    pub(super) fn slice(
        &self,
        column_type: ColumnType,
        rows: Range<usize>,
        nulls: Option<NullBuffer>,
    ) -> Result<ArrayRef, ArrowError> {
        let (bytes, offsets) = self.expand(rows);
        array_of(column_type, offsets, bytes, nulls)
    }

    /// Whether picking out so many rows is quicker than expanding the `span` in which they lie.
    pub(super) fn is_sparse(rows: usize, span: usize) -> bool {
        rows * 2 * GROUP_ROWS < span
    }

    pub(super) fn take(
        &self,
        column_type: ColumnType,
        rows: &[u32],
        nulls: Option<NullBuffer>,
    ) -> Result<ArrayRef, ArrowError> {
        let (mut taken, mut lengths) = (Vec::new(), Vec::with_capacity(rows.len()));
        for &row in rows {
            let (bytes, offsets) = self.expand(row as usize..row as usize + 1);
            let value = bytes.get(offsets[0] as usize..offsets[1] as usize);
            let value =
                value.ok_or_else(|| ArrowError::ParseError("a value is cut short".into()))?;
            taken.extend_from_slice(value);
            lengths.push(value.len());
        }
        array_of(column_type, OffsetBuffer::from_lengths(lengths), taken, nulls)
    }

    /// Whether it has been expanded as often as twice over, and so will probably be again.
    pub(super) fn is_popular(&self) -> bool {
        self.groups_expanded.load(Ordering::Relaxed) >= 2 * (self.group_offsets.len() - 1)
    }

    pub(super) fn heap_bytes(&self) -> usize {
        size_of::<Compressed>() + self.lengths.heap_bytes() + size_of_val(&*self.group_offsets)
    }
}
