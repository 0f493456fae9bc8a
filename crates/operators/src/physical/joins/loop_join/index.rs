//! An index of a join's left rows, for one [`Lookup`].
//!
//! Its entries are sorted by a hash of the values that must be equal, and then by one bounded
//! operand. A tree of maxima over a second bounded operand skips the entries that fail that bound,
//! which is how the periods that hold a day are found. It gives some rows that do not match, since
//! hashes collide and every bound includes its end. It never omits one that does.

use std::ops::{ControlFlow, Range};

use datafusion::arrow::array::{Array, ArrayRef, AsArray};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::{cast, sort};
use datafusion::arrow::datatypes::{DataType, Int64Type};
use datafusion::arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::Result;
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::common::utils::normalize_float_zero;
use datafusion::execution::memory_pool::MemoryReservation;

use super::lookups::{Bound, Lookup, can_index};

/// An entry, with its share of the directory and of the tree.
pub(super) const BYTES_PER_ENTRY: usize = 32;
/// Each node of the tree has two to this power of children.
const FANOUT_BITS: usize = 4;

/// What has been computed from some rows of one side.
pub(super) struct Operands {
    pub side: usize,
    /// The join's keys, which must be equal in every lookup.
    pub keys: Vec<ArrayRef>,
    /// By number. `None` if computing one of them failed, or one is very long.
    pub values: Option<Vec<ArrayRef>>,
    /// The rows that may still find a match that matters.
    pub wanted: BooleanBuffer,
}

impl Operands {
    fn value(&self, number: usize) -> &ArrayRef {
        &self.values.as_ref().expect("only a lookup without terms is used after a failure")[number]
    }

    /// The rows that pass this side's tests, and have no null to compare.
    pub fn eligible(&self, lookup: &Lookup) -> BooleanBuffer {
        let tests = &lookup.tests[self.side];
        let compared = (lookup.equal.iter())
            .chain(lookup.element.iter().map(|(_, pair)| pair))
            .chain(lookup.bounds.iter().map(|bound| &bound.operands));
        let used = compared.map(|pair| &pair[self.side]).chain(tests);
        let valid = used.filter_map(|&it| Some(self.value(it).nulls()?.inner()));
        let passing = tests.iter().map(|&test| self.value(test).as_boolean().values());
        valid.chain(passing).fold(self.wanted.clone(), |all, more| &all & more)
    }

    fn hashes(&self, lookup: &Lookup) -> Result<Hashes> {
        let hash = |columns: Vec<ArrayRef>, rows, seed| {
            let mut hashes = vec![0; rows];
            create_hashes(&columns, &RandomState::with_seed(seed), &mut hashes)?;
            Result::<_>::Ok(hashes)
        };
        let keys = self.keys.iter().filter(|key| can_index(key.data_type()));
        let equal = lookup.equal.iter().map(|pair| self.value(pair[self.side])).chain(keys);
        let mut of_rows = hash(equal.map(normalize_float_zero).collect(), self.wanted.len(), 1)?;
        let mut arrays = None;
        if let Some((side, pair)) = lookup.element {
            let operand = self.value(pair[self.side]);
            let values =
                if side == self.side { operand.as_list::<i32>().values() } else { operand };
            let hashes = hash(vec![values.clone()], values.len(), 2)?;
            match side == self.side {
                true => arrays = Some((operand.clone(), hashes)),
                false => of_rows.iter_mut().zip(hashes).for_each(|(row, value)| *row ^= value),
            }
        }
        Ok(Hashes { of_rows, arrays })
    }
}

struct Hashes {
    of_rows: Vec<u64>,
    /// With the hashes of all their elements.
    arrays: Option<(ArrayRef, Vec<u64>)>,
}

impl Hashes {
    /// One for the row, or one for each element of its array.
    fn of(&self, row: usize) -> impl ExactSizeIterator<Item = u32> {
        let elements = self.arrays.as_ref().map_or(&[0][..], |(arrays, elements)| {
            let offsets = arrays.as_list::<i32>().offsets();
            &elements[offsets[row] as usize..offsets[row + 1] as usize]
        });
        elements.iter().map(move |element| ((self.of_rows[row] ^ element) >> 32) as u32)
    }
}

/// Gives values ranks, so that a greater value never has a lesser rank.
enum Scale {
    Integers,
    /// A value's rank is the number of these, which are sorted, that are less than it.
    Among(RowConverter, Rows),
}

impl Scale {
    fn of(values: &ArrayRef, memory: &MemoryReservation) -> Result<Scale> {
        let held = values.data_type();
        if held.is_signed_integer() || matches!(held, DataType::Date32 | DataType::Timestamp(..)) {
            return Ok(Scale::Integers);
        }
        let converter = RowConverter::new(vec![SortField::new(held.clone())])?;
        let sorted = converter.convert_columns(&[sort(&normalize_float_zero(values), None)?])?;
        memory.try_grow(sorted.size())?;
        Ok(Scale::Among(converter, sorted))
    }

    fn ranks(&self, values: &ArrayRef) -> Result<Vec<i64>> {
        let Scale::Among(converter, sorted) = self else {
            let integers = cast(values, &DataType::Int64)?;
            return Ok(integers.as_primitive::<Int64Type>().values().to_vec());
        };
        let rank = |value| {
            let (mut low, mut high) = (0, sorted.num_rows());
            while low < high {
                let middle = usize::midpoint(low, high);
                if sorted.row(middle) < value { low = middle + 1 } else { high = middle }
            }
            low as i64
        };
        Ok(converter.convert_columns(&[normalize_float_zero(values)])?.iter().map(rank).collect())
    }

    /// Ranks for one side of a bound, reversed if need be so that the left's must be the greater.
    fn heights(&self, bound: &Bound, of: &Operands) -> Result<Vec<i64>> {
        let ranks = self.ranks(of.value(bound.operands[of.side]))?;
        Ok(if bound.is_upper { ranks.into_iter().map(|rank| !rank).collect() } else { ranks })
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    hash: u32,
    rank: i64,
    row: u32,
}

pub(super) struct Index {
    entries: Vec<Entry>,
    /// Where the entries of each of some equal ranges of hashes begin, and then their number.
    directory: Vec<u32>,
    /// The operand that the entries' ranks are of.
    sorted_by: Option<(usize, Scale)>,
    second_bound: Option<(Bound, Scale)>,
    /// The entries' heights for the second bound, and then each level of the maxima of those.
    tree: Vec<Vec<i64>>,
}

/// What an index needs to know of each row of a batch of the right side.
pub(super) struct Probe {
    eligible: BooleanBuffer,
    hashes: Hashes,
    /// The least and the greatest rank that it may match.
    ranks: Vec<[i64; 2]>,
    heights: Vec<i64>,
}

impl Index {
    pub fn new(lookup: &Lookup, left: &Operands, memory: &MemoryReservation) -> Result<Index> {
        let (entries, directory, tree) = Default::default();
        let mut index = Index { entries, directory, sorted_by: None, second_bound: None, tree };
        let eligible = left.eligible(lookup);
        if eligible.count_set_bits() == 0 {
            return Ok(index);
        }
        let hashes = left.hashes(lookup)?;
        let count = eligible.set_indices().map(|row| hashes.of(row).len()).sum::<usize>();
        memory.try_grow(count * BYTES_PER_ENTRY)?;
        let has_opposite = |bound: &&Bound| {
            let mut others = lookup.bounds.iter();
            others.any(|it| it.operands[0] == bound.operands[0] && it.is_upper != bound.is_upper)
        };
        let sorted_by = lookup.bounds.iter().find(has_opposite).or(lookup.bounds.first());
        let (sorted_by, mut ranks) = (sorted_by.map(|bound| bound.operands[0]), Vec::new());
        if let Some(operand) = sorted_by {
            let scale = Scale::of(left.value(operand), memory)?;
            ranks = scale.ranks(left.value(operand))?;
            index.sorted_by = Some((operand, scale));
        }
        index.entries.reserve_exact(count);
        for row in eligible.set_indices() {
            let rank = ranks.get(row).copied().unwrap_or_default();
            index.entries.extend(hashes.of(row).map(|hash| Entry { hash, rank, row: row as u32 }));
        }
        index.entries.sort_unstable();
        index.directory = vec![0; count + 1];
        for entry in &index.entries {
            index.directory[cell_of(entry.hash, count) + 1] += 1;
        }
        (0..count).for_each(|cell| index.directory[cell + 1] += index.directory[cell]);
        if let Some(bound) = lookup.bounds.iter().find(|it| Some(it.operands[0]) != sorted_by) {
            let scale = Scale::of(left.value(bound.operands[0]), memory)?;
            let heights = scale.heights(bound, left)?;
            let leaves = Vec::from_iter(index.entries.iter().map(|it| heights[it.row as usize]));
            let parents = |level: &Vec<i64>| {
                let maxima = level.chunks(1 << FANOUT_BITS).filter_map(|it| it.iter().max());
                (level.len() > 1 << FANOUT_BITS).then(|| maxima.copied().collect())
            };
            index.tree = std::iter::successors(Some(leaves), parents).collect();
            index.second_bound = Some((*bound, scale));
        }
        Ok(index)
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn probe(&self, lookup: &Lookup, right: &Operands) -> Result<Probe> {
        let mut ranks = Vec::new();
        if let Some((operand, scale)) = &self.sorted_by {
            ranks = vec![[i64::MIN, i64::MAX]; right.wanted.len()];
            for bound in lookup.bounds.iter().filter(|it| it.operands[0] == *operand) {
                let ends = scale.ranks(right.value(bound.operands[1]))?;
                for ([least, greatest], end) in ranks.iter_mut().zip(ends) {
                    match bound.is_upper {
                        true => *greatest = end.min(*greatest),
                        false => *least = end.max(*least),
                    }
                }
            }
        }
        let heights = self.second_bound.as_ref().map(|(bound, scale)| scale.heights(bound, right));
        let heights = heights.transpose()?.unwrap_or_default();
        Ok(Probe {
            eligible: right.eligible(lookup),
            hashes: right.hashes(lookup)?,
            ranks,
            heights,
        })
    }

    /// Calls `visit` with the left rows that the probe's `row` may match, perhaps more than once.
    #[inline]
    pub fn find(
        &self,
        probe: &Probe,
        row: usize,
        visit: &mut impl FnMut(u32) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        if !probe.eligible.value(row) {
            return ControlFlow::Continue(());
        }
        for hash in probe.hashes.of(row) {
            let range = self.within_bounds(probe, row, hash);
            match probe.heights.get(row) {
                _ if range.is_empty() => {}
                Some(&height) => self.descend(self.tree.len() - 1, range, height, visit)?,
                None => self.entries[range].iter().try_for_each(|entry| visit(entry.row))?,
            }
        }
        ControlFlow::Continue(())
    }

    /// The entries that have this hash, and whose ranks the probe's `row` allows.
    #[inline]
    fn within_bounds(&self, probe: &Probe, row: usize, hash: u32) -> Range<usize> {
        let cell = cell_of(hash, self.entries.len());
        let start = self.directory[cell] as usize;
        let near = &self.entries[start..self.directory[cell + 1] as usize];
        let [least, greatest] = probe.ranks.get(row).copied().unwrap_or([i64::MIN, i64::MAX]);
        let end = start + near.partition_point(|it| (it.hash, it.rank) <= (hash, greatest));
        end.min(start + near.partition_point(|it| (it.hash, it.rank) < (hash, least)))..end
    }

    /// Adds to `found` the left rows that the probe's `row` may match, in the order of their ranks:
    /// those in the `wanted` places, and any more that have the last one's rank. Says whether there
    /// are others. The lookup must have no array.
    pub fn find_nearest(
        &self,
        probe: &Probe,
        row: usize,
        descends: bool,
        wanted: Range<usize>,
        found: &mut Vec<u32>,
    ) -> bool {
        let Some(hash) = probe.hashes.of(row).next().filter(|_| probe.eligible.value(row)) else {
            return false;
        };
        let all = &self.entries[self.within_bounds(probe, row, hash)];
        let entry = |nth: usize| &all[if descends { all.len() - 1 - nth } else { nth }];
        let mut end = wanted.end.min(all.len());
        while end < all.len() && entry(end).rank == entry(end - 1).rank {
            end += 1;
        }
        found.extend((wanted.start..end).map(|nth| entry(nth).row));
        end < all.len()
    }

    /// Visits the entries in `range` that have at least this height.
    fn descend(
        &self,
        level: usize,
        range: Range<usize>,
        height: i64,
        visit: &mut impl FnMut(u32) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let (bits, maxima) = (level * FANOUT_BITS, &self.tree[level]);
        let nodes = range.start >> bits..((range.end - 1) >> bits) + 1;
        nodes.filter(|&node| maxima[node] >= height).try_for_each(|node| match level {
            0 => visit(self.entries[node].row),
            _ => {
                let beneath = range.start.max(node << bits)..range.end.min((node + 1) << bits);
                self.descend(level - 1, beneath, height, visit)
            }
        })
    }
}

fn cell_of(hash: u32, cells: usize) -> usize {
    ((u64::from(hash) * cells as u64) >> 32) as usize
}
