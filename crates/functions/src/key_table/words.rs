//! Keys of any types as columns of 64-bit words, which are hashed and compared without regard to
//! what they stand for.
//!
//! Narrow keys share a word. A text has two: its view if it is short, and otherwise its length, its
//! first bytes and a hash, with the bytes kept beside them. Each key also has a bit that says that
//! it is null. A word that is zero in every row is not stored, so nulls and the upper half of a
//! decimal cost nothing until there are any.
//!
//! Keys are equal just if their bits are. So `-0` and `0` differ here, as do `1.0` and `1.00`.

use std::hash::BuildHasher;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, BinaryViewArray, BooleanArray, make_array,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::datatypes::{ArrowNativeType, DataType};
use arrow::row::{RowConverter, SortField};
use foldhash::quality::FixedState;
use understudy_values::{Result, checkpoint, reserve};

use crate::row_format::encoded_rows;

const MAX_INLINE_BYTES: u32 = 12;

/// Where each key lies among the words.
pub(super) struct Layout {
    keys: Vec<Key>,
    /// The bits for nulls come after so many.
    value_words: usize,
}

struct Key {
    data_type: DataType,
    form: Form,
    word: usize,
    shift: usize,
}

enum Form {
    Flag,
    /// Of so many bytes.
    Fixed(usize),
    Bytes,
    /// An array, as the bytes of Arrow's row format.
    Encoded(RowConverter),
}

/// The keys of one batch.
pub(super) struct Words {
    rows: usize,
    /// Each is empty if it is zero in every row.
    each: Vec<Vec<u64>>,
    /// The texts of which some are long, each under its first word.
    long: Vec<(usize, BinaryViewArray)>,
}

/// The keys of the groups.
#[derive(Default)]
pub(super) struct Kept {
    pub len: usize,
    each: Vec<Vec<u64>>,
    /// One for each word, which is empty unless that is the first of some long text.
    long: Vec<LongTexts>,
}

#[derive(Default)]
struct LongTexts {
    /// For each group, up to the last that has such a text.
    starts: Vec<u32>,
    bytes: Vec<u8>,
}

fn is_long(first_word: u64) -> bool {
    first_word as u32 > MAX_INLINE_BYTES
}

fn word_at(words: &[u64], position: usize) -> u64 {
    words.get(position).copied().unwrap_or(0)
}

#[inline(always)]
fn folded_product(left: u64, right: u64) -> u64 {
    let product = u128::from(left) * u128::from(right);
    product as u64 ^ (product >> 64) as u64
}

impl Layout {
    pub fn new(types: impl Iterator<Item = DataType>) -> Result<Layout> {
        let (mut keys, mut used_bits) = (Vec::new(), 0_usize);
        for data_type in types {
            let (form, bits) = match (&data_type, data_type.primitive_width()) {
                (DataType::Boolean, _) => (Form::Flag, 1),
                (DataType::Utf8View | DataType::BinaryView, _) => (Form::Bytes, 128),
                (_, Some(bytes @ ..=16)) => (Form::Fixed(bytes), 8 * bytes),
                (other, _) => {
                    (Form::Encoded(RowConverter::new(vec![SortField::new(other.clone())])?), 128)
                }
            };
            let start = used_bits.next_multiple_of(bits.min(64));
            keys.push(Key { data_type, form, word: start / 64, shift: start % 64 });
            used_bits = start + bits;
        }
        Ok(Layout { keys, value_words: used_bits.div_ceil(64) })
    }

    /// Decoding an array takes several times its bytes.
    pub fn copies_to_decode(&self) -> usize {
        if self.keys.iter().any(|key| matches!(key.form, Form::Encoded(_))) { 3 } else { 1 }
    }

    pub fn words_of(&self, columns: &[ArrayRef]) -> Result<Words> {
        let each = vec![Vec::new(); self.value_words + self.keys.len().div_ceil(64)];
        let mut words = Words { rows: columns[0].len(), each, long: Vec::new() };
        for (nth, (key, column)) in self.keys.iter().zip(columns).enumerate() {
            checkpoint()?;
            assert!(column.data_type().equals_datatype(&key.data_type), "a key keeps its type");
            let nulls = column.nulls().filter(|nulls| nulls.null_count() > 0);
            words.add_key(key, column)?;
            let Some(absent) = nulls.map(|nulls| !nulls.inner()) else { continue };
            let (count, own_bits) = match key.form {
                Form::Flag => (1, 1 << key.shift),
                Form::Fixed(bytes @ ..=8) => (1, u64::MAX >> (64 - 8 * bytes) << key.shift),
                _ => (2, u64::MAX),
            };
            for word in words.each[key.word..][..count].iter_mut().filter(|it| !it.is_empty()) {
                absent.set_indices().for_each(|row| word[row] &= !own_bits);
            }
            let flags = &mut words.each[self.value_words + nth / 64];
            flags.resize(column.len(), 0);
            absent.set_indices().for_each(|row| flags[row] |= 1 << (nth % 64));
        }
        Ok(words)
    }

    pub fn arrays_of(&self, mut kept: Kept) -> Result<Vec<ArrayRef>> {
        kept.widen(self.value_words + self.keys.len().div_ceil(64));
        let (Kept { len, each, mut long }, mut arrays) = (kept, Vec::new());
        for (nth, key) in self.keys.iter().enumerate() {
            checkpoint()?;
            let flags = Some(&each[self.value_words + nth / 64]).filter(|it| !it.is_empty());
            let nulls = flags.map(|flags| {
                NullBuffer::new(BooleanBuffer::collect_bool(len, |at| {
                    flags[at] >> (nth % 64) & 1 == 0
                }))
            });
            let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
            let long = std::mem::take(&mut long[key.word]);
            arrays.push(key.array_of(&each[key.word..], len, long, nulls)?);
        }
        Ok(arrays)
    }
}

impl Key {
    fn array_of(
        &self,
        words: &[Vec<u64>],
        len: usize,
        long: LongTexts,
        nulls: Option<NullBuffer>,
    ) -> Result<ArrayRef> {
        let (low, shift) = (&words[0][..], self.shift);
        let own = (0..len).map(move |at| word_at(low, at) >> shift);
        let pairs = own.clone().zip((0..len).map(|at| word_at(&words[1], at)));
        let whole = |low: u64, high: u64| u128::from(high) << 64 | u128::from(low);
        let values = match &self.form {
            Form::Flag => {
                return Ok(Arc::new(BooleanArray::new(own.map(|it| it & 1 == 1).collect(), nulls)));
            }
            Form::Fixed(1) => Buffer::from_iter(own.map(|it| it as u8)),
            Form::Fixed(2) => Buffer::from_iter(own.map(|it| it as u16)),
            Form::Fixed(4) => Buffer::from_iter(own.map(|it| it as u32)),
            Form::Fixed(8) => Buffer::from_iter(own),
            Form::Fixed(_) => Buffer::from_iter(pairs.map(|(low, it)| whole(low, it ^ sign(low)))),
            form => {
                let view = |(at, (low, high)): (usize, _)| {
                    whole(low, if is_long(low) { u64::from(long.starts[at]) << 32 } else { high })
                };
                let views = pairs.enumerate().map(view).collect();
                let buffers = Vec::from_iter((!long.bytes.is_empty()).then(|| long.bytes.into()));
                let bytes = BinaryViewArray::try_new(views, buffers, nulls)?;
                return Ok(match form {
                    Form::Encoded(converter) => self.decoded(converter, &bytes)?,
                    _ if self.data_type == DataType::Utf8View => Arc::new(bytes.to_string_view()?),
                    _ => Arc::new(bytes),
                });
            }
        };
        let data = ArrayData::builder(self.data_type.clone()).len(len).nulls(nulls);
        Ok(make_array(data.add_buffer(values).build()?))
    }

    fn decoded(&self, converter: &RowConverter, rows: &BinaryViewArray) -> Result<ArrayRef> {
        let null = make_array(ArrayData::new_null(&self.data_type, 1));
        let (null, parser) = (converter.convert_columns(&[null])?, converter.parser());
        let rows = rows.iter().map(|row| row.map_or(null.row(0), |row| parser.parse(row)));
        Ok(converter.convert_rows(rows)?.remove(0))
    }
}

/// What the upper half of a 128-bit number is if the lower holds all of it.
fn sign(low: u64) -> u64 {
    (low as i64 >> 63) as u64
}

impl Words {
    fn add(&mut self, word: usize, shift: usize, values: impl Iterator<Item = u64> + Clone) {
        let words = &mut self.each[word];
        if !words.is_empty() {
            words.iter_mut().zip(values).for_each(|(word, value)| *word |= value << shift);
        } else if values.clone().any(|value| value != 0) {
            words.extend(values.map(move |value| value << shift));
        }
    }

    fn add_fixed<T: ArrowNativeType + Into<u64>>(&mut self, key: &Key, data: &ArrayData) {
        let values = &data.buffer::<T>(0)[..data.len()];
        self.add(key.word, key.shift, values.iter().map(|&value| value.into()));
    }

    fn add_key(&mut self, key: &Key, column: &ArrayRef) -> Result<()> {
        match &key.form {
            Form::Flag => {
                self.add(key.word, key.shift, column.as_boolean().values().iter().map(u64::from))
            }
            Form::Fixed(1) => self.add_fixed::<u8>(key, &column.to_data()),
            Form::Fixed(2) => self.add_fixed::<u16>(key, &column.to_data()),
            Form::Fixed(4) => self.add_fixed::<u32>(key, &column.to_data()),
            Form::Fixed(8) => self.add_fixed::<u64>(key, &column.to_data()),
            Form::Fixed(_) => {
                let data = column.to_data();
                let (halves, _) = data.buffers()[0].typed_data::<u64>().as_chunks();
                let halves = halves[data.offset()..][..data.len()].iter();
                self.add(key.word, 0, halves.clone().map(|&[low, _]| low));
                self.add(key.word + 1, 0, halves.map(|&[low, high]| high ^ sign(low)));
            }
            Form::Bytes => match column.as_string_view_opt() {
                Some(texts) => self.add_bytes(key.word, texts.clone().to_binary_view()),
                None => self.add_bytes(key.word, column.as_binary_view().clone()),
            },
            Form::Encoded(converter) => {
                self.add_bytes(key.word, encoded_rows(converter, std::slice::from_ref(column))?)
            }
        }
        Ok(())
    }

    fn add_bytes(&mut self, word: usize, column: BinaryViewArray) {
        let views = column.views().iter();
        self.add(word, 0, views.clone().map(|&view| view as u64));
        if column.data_buffers().is_empty() || !self.each[word].iter().any(|&it| is_long(it)) {
            return self.add(word + 1, 0, views.map(|view| (view >> 64) as u64));
        }
        let second = |(row, &view): (usize, &u128)| match is_long(view as u64) {
            true if column.is_valid(row) => FixedState::default().hash_one(column.value(row)),
            _ => (view >> 64) as u64,
        };
        self.each[word + 1] = views.enumerate().map(second).collect();
        self.long.push((word, column));
    }

    /// Those of different seeds are independent. A word of zero adds nothing.
    pub fn hashes(&self, seed: u64) -> Vec<u32> {
        let factor = |nth: usize| FixedState::default().hash_one((seed, nth)) | 1 | 1 << 63;
        let mut sums = vec![factor(usize::MAX); self.rows];
        for (nth, words) in self.each.iter().enumerate().filter(|(_, it)| !it.is_empty()) {
            let factor = factor(nth);
            for (sum, &word) in sums.iter_mut().zip(words) {
                *sum = sum.wrapping_add(folded_product(word, factor));
            }
        }
        sums.iter().map(|&sum| (folded_product(sum, 0x9E37_79B9_7F4A_7C15) >> 32) as u32).collect()
    }
}

impl Kept {
    fn widen(&mut self, words: usize) {
        self.each.resize_with(words, Vec::new);
        self.long.resize_with(words, LongTexts::default);
    }

    pub fn memory_bytes(&self) -> usize {
        let of_texts = |it: &LongTexts| it.bytes.capacity() + 4 * it.starts.capacity();
        self.each.iter().map(|it| 8 * it.capacity()).chain(self.long.iter().map(of_texts)).sum()
    }

    /// Makes a group of each of these rows.
    pub fn push(&mut self, words: &Words, rows: &[u32]) -> Result<()> {
        self.widen(words.each.len());
        let (earlier, rows) = (self.len, rows.iter().map(|&row| row as usize));
        self.len += rows.len();
        for (kept, new) in self.each.iter_mut().zip(&words.each) {
            if !new.is_empty() {
                kept.resize(earlier, 0);
                kept.extend(rows.clone().map(|row| new[row]));
            } else if !kept.is_empty() {
                kept.resize(self.len, 0);
            }
        }
        for (word, texts) in &words.long {
            let LongTexts { starts, bytes } = &mut self.long[*word];
            let firsts = &words.each[*word];
            let text = |row| if is_long(firsts[row]) { texts.value(row) } else { &[][..] };
            let needed = bytes.len() + rows.clone().map(|row| text(row).len()).sum::<usize>();
            if needed > bytes.capacity() {
                let fits_views = u32::try_from(needed).is_ok();
                reserve(if fits_views { needed.max(2 * bytes.len()) } else { usize::MAX / 4 })?;
                bytes.reserve(needed - bytes.len());
            }
            starts.resize(earlier, 0);
            for row in rows.clone() {
                starts.push(bytes.len() as u32);
                bytes.extend_from_slice(text(row));
            }
        }
        Ok(())
    }

    /// Which of the rows from `first` on have other keys than the groups that are given for them.
    pub fn differing(&self, words: &Words, first: usize, groups: &[u32]) -> Vec<usize> {
        let mut differing = Vec::new();
        let pairs = || (first..).zip(groups.iter().map(|&group| group as usize));
        for (kept, new) in self.each.iter().zip(&words.each).filter(|(it, _)| !it.is_empty()) {
            let (kept, new) = (&kept[..], &new[..]);
            let difference = move |(row, group): (usize, usize)| kept[group] ^ word_at(new, row);
            if pairs().fold(0, |all, pair| all | difference(pair)) != 0 {
                differing.extend(pairs().filter(|&it| difference(it) != 0).map(|(row, _)| row));
            }
        }
        for (word, texts) in &words.long {
            let (LongTexts { starts, bytes }, firsts) = (&self.long[*word], &words.each[*word]);
            let differs = |&(row, group): &(usize, usize)| {
                is_long(firsts[row])
                    && !bytes[starts[group] as usize..].starts_with(texts.value(row))
            };
            differing.extend(pairs().filter(differs).map(|(row, _)| row));
        }
        differing.sort_unstable();
        differing.dedup();
        differing
    }
}
