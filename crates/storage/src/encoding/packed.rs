//! Unsigned integers of one width in bits, as they are held in memory.
//!
//! Each *vector* of 1,024 has the layout of FastLanes, which unpacks with vector instructions and
//! still gives any one value in constant time. The values after the last whole vector are held
//! unpacked. Either way they have the narrowest of four types that fits the width, their *lane*.

// `fastlanes` takes a width that is known only at run time through functions that trust the lengths
// of their slices. `Vectors::vector` and `pack_vector` cut those slices to the right lengths.
#![allow(unsafe_code)]

use std::ops::Range;

use arrow::buffer::{BooleanBuffer, Buffer, ScalarBuffer};
use arrow::datatypes::{ArrowNativeType, ToByteSlice};
use fastlanes::{BitPacking, BitPackingCompare, CmpOp, transpose_bits};

use crate::column::word_of;

pub(super) const VECTOR: usize = 1024;
const WORDS_PER_VECTOR: usize = VECTOR / 64;
/// Unpacking a vector takes as long as picking this many values out of it.
const FEW: usize = 32;

/// An unsigned type in which values are unpacked.
pub(super) trait Lane: BitPacking + BitPackingCompare + ArrowNativeType + Into<u64> {
    fn truncate(value: u64) -> Self;

    fn lanes(values: &[Self]) -> Lanes<'_>;

    fn packed(vectors: Vectors<Self>) -> Packed;
}

/// Some consecutive values of a [`Packed`], in the narrowest type that holds its width.
#[derive(Clone, Copy, Debug)]
pub enum Lanes<'a> {
    /// For a width of up to 8 bits.
    U8(&'a [u8]),
    /// For 9 to 16 bits.
    U16(&'a [u16]),
    /// For 17 to 32 bits.
    U32(&'a [u32]),
    /// For 33 to 64 bits.
    U64(&'a [u64]),
}

/// A list of bit-packed unsigned integers.
pub struct Packed(ByLane);

enum ByLane {
    U8(Vectors<u8>),
    U16(Vectors<u16>),
    U32(Vectors<u32>),
    U64(Vectors<u64>),
}

macro_rules! lanes {
    ($($variant:ident $type:ty),+) => {$(
        impl Lane for $type {
            fn truncate(value: u64) -> $type {
                value as $type
            }

            fn lanes(values: &[$type]) -> Lanes<'_> {
                Lanes::$variant(values)
            }

            fn packed(vectors: Vectors<$type>) -> Packed {
                Packed(ByLane::$variant(vectors))
            }
        }
    )+};
}
lanes!(U8 u8, U16 u16, U32 u32, U64 u64);

macro_rules! by_lane {
    ($packed:expr, |$vectors:ident| $body:expr) => {
        match &$packed.0 {
            ByLane::U8($vectors) => $body,
            ByLane::U16($vectors) => $body,
            ByLane::U32($vectors) => $body,
            ByLane::U64($vectors) => $body,
        }
    };
}

impl Packed {
    /// Every value is less than two to this power.
    pub fn width(&self) -> usize {
        by_lane!(self, |it| it.width)
    }

    /// One value.
    pub fn get(&self, row: usize) -> u64 {
        by_lane!(self, |it| it.get(row))
    }

    /// Shows `visitor` the values of `rows` in order, at most 1,024 at a time.
    pub fn for_each(&self, rows: Range<usize>, mut visitor: impl FnMut(Lanes<'_>)) {
        by_lane!(self, |it| it.for_each(rows, &mut |values| visitor(Lane::lanes(values))))
    }

    pub(super) fn map<T>(&self, rows: Range<usize>, convert: impl Fn(u64) -> T + Copy) -> Vec<T> {
        let mut all = Vec::with_capacity(rows.len());
        by_lane!(self, |it| it.for_each(rows, &mut |values| extend(&mut all, values, convert)));
        all
    }

    /// The rows must be in ascending order.
    pub(super) fn take<T>(&self, rows: &[u32], convert: impl Fn(u64) -> T) -> Vec<T> {
        by_lane!(self, |it| it.take(rows, convert))
    }

    /// A bit for each of `rows`, which is set if its value lies from `low` to `high`.
    pub(super) fn between(&self, rows: Range<usize>, low: u64, high: u64) -> BooleanBuffer {
        let high = high.min(greatest_of(self.width()));
        if low > high {
            return BooleanBuffer::new_unset(rows.len());
        }
        by_lane!(self, |it| it.between(rows, Lane::truncate(low), Lane::truncate(high)))
    }

    /// What it takes beside the piece that it was read from.
    pub(super) fn heap_bytes(&self) -> usize {
        by_lane!(self, |it| size_of_val(it.rest.as_slice()))
    }
}

fn extend<L: Lane, T>(all: &mut Vec<T>, values: &[L], convert: impl Fn(u64) -> T) {
    crate::vectors::extend(all, values.iter().map(move |&value| convert(value.into())));
}

/// The greatest value that has `width` bits.
pub(super) fn greatest_of(width: usize) -> u64 {
    u64::MAX.unbounded_shr(u64::BITS - width as u32)
}

pub(super) struct Vectors<L: ArrowNativeType> {
    width: usize,
    /// How many values are packed. It is a whole number of vectors.
    packed_rows: usize,
    words: Option<ScalarBuffer<L>>,
    rest: Vec<L>,
}

impl<L: Lane> Vectors<L> {
    pub fn new(width: usize, vectors: usize, words: Option<Buffer>, rest: Vec<L>) -> Vectors<L> {
        Vectors { width, packed_rows: vectors * VECTOR, words: words.map(Into::into), rest }
    }

    pub fn into_unpacked(self) -> Vec<L> {
        if self.packed_rows == 0 {
            return self.rest;
        }
        let rows = self.packed_rows + self.rest.len();
        let mut all = Vec::with_capacity(rows);
        self.for_each(0..rows, &mut |values| all.extend_from_slice(values));
        all
    }

    /// Exactly the words of the vector that holds `row`.
    fn vector(&self, row: usize) -> &[L] {
        let length = self.width * L::LANES;
        &self.words.as_deref().unwrap_or_default()[row / VECTOR * length..][..length]
    }

    fn get(&self, row: usize) -> u64 {
        if let Some(index) = row.checked_sub(self.packed_rows) {
            return self.rest[index].into();
        }
        // SAFETY: `vector` has the length that this width needs.
        unsafe { L::unchecked_unpack_single(self.width, self.vector(row), row % VECTOR) }.into()
    }

    fn unpack<'v>(&self, row: usize, room: &'v mut Option<[L; VECTOR]>) -> &'v [L; VECTOR] {
        let values = room.get_or_insert_with(|| [L::default(); VECTOR]);
        // SAFETY: `vector` has the length that this width needs, and `values` has 1,024.
        unsafe { L::unchecked_unpack(self.width, self.vector(row), values) };
        values
    }

    /// Brings the words of these rows into the processor's cache. Unpacking reads them in strides,
    /// and would wait for each line in turn.
    fn touch(&self, rows: &Range<usize>) {
        const LINE_BYTES: usize = 64;
        let [start, end] = [rows.start, rows.end]
            .map(|row| row.min(self.packed_rows) / VECTOR * self.width * L::LANES);
        let words = self.words.as_deref().unwrap_or_default().get(start..end).unwrap_or_default();
        let firsts = words.iter().step_by(LINE_BYTES / size_of::<L>());
        std::hint::black_box(firsts.fold(0_u64, |all, &word| all ^ word.into()));
    }

    fn for_each(&self, mut rows: Range<usize>, visitor: &mut dyn FnMut(&[L])) {
        self.touch(&rows);
        let mut room = None;
        while !rows.is_empty() {
            let (start, count) = (rows.start, rows.len().min(VECTOR - rows.start % VECTOR));
            if let Some(index) = start.checked_sub(self.packed_rows) {
                visitor(&self.rest[index..][..count]);
            } else if count <= FEW {
                let few = &mut [L::default(); FEW][..count];
                (start..).zip(&mut *few).for_each(|(row, slot)| *slot = L::truncate(self.get(row)));
                visitor(few);
            } else {
                visitor(&self.unpack(start, &mut room)[start % VECTOR..][..count]);
            }
            rows.start += count;
        }
    }

    fn take<T>(&self, mut rows: &[u32], convert: impl Fn(u64) -> T) -> Vec<T> {
        let (mut taken, mut room) = (Vec::with_capacity(rows.len()), None);
        while let Some(first) = rows.first().map(|&row| row as usize) {
            let ours;
            (ours, rows) =
                rows.split_at(rows.partition_point(|&row| row as usize / VECTOR <= first / VECTOR));
            if ours.len() <= FEW || first >= self.packed_rows {
                taken.extend(ours.iter().map(|&row| convert(self.get(row as usize))));
            } else {
                let values = self.unpack(first, &mut room);
                taken.extend(ours.iter().map(|&row| convert(values[row as usize % VECTOR].into())));
            }
        }
        taken
    }

    fn between(&self, rows: Range<usize>, lower: L, upper: L) -> BooleanBuffer {
        let passes = move |value: L| (lower <= value) & (value <= upper);
        if rows.len() <= FEW {
            let passes = |nth| passes(L::truncate(self.get(rows.start + nth)));
            return BooleanBuffer::collect_bool(rows.len(), passes);
        }
        let first =
            rows.start - rows.start % if rows.start < self.packed_rows { VECTOR } else { 1 };
        let mut words = Vec::with_capacity((rows.end - first).div_ceil(VECTOR) * WORDS_PER_VECTOR);
        self.touch(&rows);
        let [mut by_lane, mut by_row] = [[0; WORDS_PER_VECTOR]; 2];
        for row in (first..rows.end.min(self.packed_rows)).step_by(VECTOR) {
            let test = CmpOp::Between { lower, upper };
            // SAFETY: `vector` has the length that this width needs.
            unsafe { L::unchecked_unpack_cmp_op(self.width, self.vector(row), &mut by_lane, test) };
            transpose_bits::<L>(&by_lane, &mut by_row);
            words.extend(by_row);
        }
        let [start, end] = [first, rows.end].map(|row| row.saturating_sub(self.packed_rows));
        let (whole, last) = self.rest[start..end].as_chunks::<64>();
        words.extend(whole.iter().map(|values| word_of(values, passes)));
        words.extend((!last.is_empty()).then(|| word_of(last, passes)));
        BooleanBuffer::new(Buffer::from_vec(words), rows.start - first, rows.len())
    }
}

/// Appends the low `width` bits of each value.
pub(super) fn pack_vector<L: Lane>(values: &[L; VECTOR], width: usize, into: &mut Vec<u8>) {
    let words = &mut [L::default(); VECTOR][..width * L::LANES];
    // SAFETY: `values` has 1,024, and `words` has the length that this width needs.
    unsafe { L::unchecked_pack(width, values, words) };
    into.extend_from_slice(words.to_byte_slice());
}
