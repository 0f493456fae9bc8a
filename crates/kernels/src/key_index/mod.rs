//! The hash table of a join. It is built once, and any number of threads may then search it.
//!
//! A row's keys become a [code](coding), which leads to the *first* row that has those keys: by an
//! array if the codes are dense, and otherwise by [hashing](slots), behind a [filter]. If some key
//! has several rows, each first row also has a list of them. So a search costs the same however
//! many there are. For batches that are expected in order, sparse codes are [sorted] instead.
//!
//! Keys are equal as they are in SQL: the two zeros of a float are, and so are two NaNs.

mod coding;
mod filter;
mod slots;
mod sorted;

use arrow::array::{Array, ArrayRef, DynComparator, UInt32Array, make_comparator};
use arrow::compute::{SortOptions, take_arrays};
use arrow::datatypes::DataType;
use datafusion_common::utils::normalize_float_zero;
use datafusion_common::{NullEquality, Result, resources_err};
use understudy_values::checkpoint;

use crate::{LISTED_AT_ONCE, select};
use coding::{Coding, NO_CODE, with_integers};
use filter::Filter;
use slots::{Slots, row_bits};
use sorted::Sorted;

const NO_ROW: u32 = u32::MAX;
/// Slots are numbered in 32 bits too.
const MAX_ROWS: usize = (1 << 31) - 1;
/// So many rows are added between two checkpoints.
const CHUNK_ROWS: usize = 4096;
/// An array may have so many elements, and so many more for each row.
const FREE_CODES: u64 = 1024;
const CODES_PER_ROW: u64 = 8;
/// The filter is used for a batch if it stops over half of so many of its rows.
const SAMPLED_ROWS: usize = 64;

/// How the rows that search an index are expected to come. No answer depends on it.
#[derive(Clone, Copy, PartialEq)]
pub enum Arrival {
    Unordered,
    /// In the order of their keys, with the first the most significant.
    Ordered,
}

/// All the keys of a batch but the last, once for each run of rows in which they do not change.
pub struct Runs<'r> {
    /// The row after each run. They ascend strictly, from above zero to the batch's end.
    pub ends: &'r [u32],
    pub keys: &'r [ArrayRef],
}

pub struct KeyIndex {
    coding: Coding,
    directory: Directory,
    /// Kept only if equal codes do not prove that keys are equal.
    keys: Option<Vec<ArrayRef>>,
    distinct_keys: usize,
    duplicates: Option<Duplicates>,
}

enum Directory {
    /// The first row of each code, and then one element that has none.
    Array(Vec<u32>),
    Hashed(Slots, Filter),
    Sorted(Sorted),
}

/// The rows of list `n` are `rows[starts[n]..starts[n + 1]]`, in order. Some padding follows the
/// last. A list has the number of its first row, or the position of its code if those are sorted.
struct Duplicates {
    starts: Vec<u32>,
    rows: Vec<u32>,
}

/// The rows of a batch whose keys are in an index.
#[derive(Debug, PartialEq)]
pub struct Found {
    /// They ascend.
    rows: Vec<u32>,
    /// For each, the number of the list of indexed rows that have its keys.
    lists: Vec<u32>,
    /// How many of them have had all their pairs taken, and how many the next has had.
    taken: (usize, usize),
}

/// Compares the keys of an indexed row with those of a row of a batch.
struct Equality(Vec<DynComparator>);

impl Equality {
    fn new(ours: &[ArrayRef], theirs: &[ArrayRef]) -> Result<Equality> {
        let comparator = |(ours, theirs): (&ArrayRef, &ArrayRef)| {
            make_comparator(ours, &normalize_float_zero(theirs), SortOptions::default())
        };
        Ok(Equality(ours.iter().zip(theirs).map(comparator).collect::<Result<_, _>>()?))
    }

    #[inline]
    fn holds(&self, ours: u32, theirs: u32) -> bool {
        self.0.iter().all(|compare| compare(ours as usize, theirs as usize).is_eq())
    }
}

impl KeyIndex {
    /// There must be at least one key. `reserve` is asked for memory before it is taken, and
    /// [`bytes`](Self::bytes) says how much has been kept.
    pub fn new(
        keys: Vec<ArrayRef>,
        nulls: NullEquality,
        arrival: Arrival,
        reserve: &mut dyn FnMut(usize) -> Result<()>,
    ) -> Result<KeyIndex> {
        KeyIndex::with_code_bits(keys, nulls, arrival, reserve, NO_CODE.ilog2() - 1)
    }

    /// With few bits, different keys often have one code. That is only of use to tests.
    pub fn with_code_bits(
        keys: Vec<ArrayRef>,
        nulls: NullEquality,
        arrival: Arrival,
        reserve: &mut dyn FnMut(usize) -> Result<()>,
        bits: u32,
    ) -> Result<KeyIndex> {
        let count = keys[0].len();
        if count > MAX_ROWS {
            return resources_err!("a join's hash table is too large");
        }
        let keys = Vec::from_iter(keys.iter().map(normalize_float_zero));
        let coding = Coding::new(&keys, nulls, bits.min(u64::BITS - row_bits(count)));
        let is_dense =
            coding.is_packed() && coding.limit <= FREE_CODES + CODES_PER_ROW * count as u64;
        if arrival == Arrival::Ordered && coding.is_packed() && !is_dense {
            reserve(Sorted::max_bytes(count))?;
            let (sorted, lists) = Sorted::new(coding.codes(&keys)?, coding.limit)?;
            let (distinct_keys, duplicates) = (sorted.len(), Some(lists));
            let directory = Directory::Sorted(sorted);
            return Ok(KeyIndex { coding, directory, keys: None, distinct_keys, duplicates });
        }
        let mut directory = if is_dense {
            reserve((coding.limit as usize + count) * size_of::<u32>())?;
            Directory::Array(vec![NO_ROW; coding.limit as usize + 1])
        } else {
            reserve(Slots::max_bytes(count) + Filter::bytes_for(count) + count * size_of::<u32>())?;
            Directory::Hashed(Slots::new(count), Filter::new(count))
        };
        let equality = (!coding.is_packed()).then(|| Equality::new(&keys, &keys)).transpose()?;
        let mut firsts = Vec::with_capacity(count);
        for start in (0..count).step_by(CHUNK_ROWS) {
            checkpoint()?;
            let chunk = keys.iter().map(|key| key.slice(start, CHUNK_ROWS.min(count - start)));
            let chunk = Vec::from_iter(chunk);
            let codes = coding.codes(&chunk)?;
            if let Directory::Hashed(_, filter) = &mut directory {
                filter.insert(&coding.sketches(&chunk).unwrap_or_else(|| sketches_of(&codes)));
            }
            directory.insert(&codes, &mut firsts, equality.as_ref());
        }
        let distinct_keys = firsts.iter().zip(0..).filter(|&(&first, row)| first == row).count();
        let mut duplicates = None;
        if distinct_keys < firsts.iter().filter(|&&first| first != NO_ROW).count() {
            reserve(2 * count * size_of::<u32>())?;
            duplicates = Some(Duplicates::of(&firsts)?);
        }
        let keys = equality.map(|_| keys);
        Ok(KeyIndex { coding, directory, keys, distinct_keys, duplicates })
    }

    /// Whether no row can match.
    pub fn is_empty(&self) -> bool {
        self.distinct_keys == 0
    }

    /// Whether it holds on to the arrays that it was made from.
    pub fn keeps_keys(&self) -> bool {
        self.keys.is_some()
    }

    /// Whether it can [merge](Self::merge).
    pub fn is_sorted(&self) -> bool {
        matches!(self.directory, Directory::Sorted(_))
    }

    /// What it takes, apart from those.
    pub fn bytes(&self) -> usize {
        let directory = match &self.directory {
            Directory::Array(firsts) => size_of_val(&**firsts),
            Directory::Hashed(slots, filter) => slots.bytes() + filter.bytes(),
            Directory::Sorted(sorted) => sorted.bytes(),
        };
        let of_lists = |it: &Duplicates| size_of_val(&*it.starts) + size_of_val(&*it.rows);
        directory + self.duplicates.as_ref().map_or(0, of_lists)
    }

    pub fn find(&self, keys: &[ArrayRef]) -> Result<Found> {
        if self.is_empty() {
            return Ok(Found::none());
        }
        let (slots, filter) = match &self.directory {
            Directory::Array(firsts) => {
                let (codes, last) = (self.coding.codes(keys)?, firsts.len() as u64 - 1);
                let firsts = codes.iter().map(|&code| firsts[code.min(last) as usize]);
                return Ok(Found::among((0..codes.len() as u32).collect(), firsts.collect()));
            }
            Directory::Hashed(slots, filter) => (slots, filter),
            Directory::Sorted(sorted) => return Ok(sorted.find(&self.coding.codes(keys)?)),
        };
        let (rows, codes) = self.candidates(keys, filter)?;
        let mut firsts = slots.find(&codes);
        if let Some(ours) = &self.keys {
            let equality = Equality::new(ours, keys)?;
            for ((&row, &code), first) in rows.iter().zip(&codes).zip(&mut firsts) {
                if *first != NO_ROW && !equality.holds(*first, row) {
                    *first = slots.find_one(code, |ours| equality.holds(ours, row));
                }
            }
        }
        Ok(Found::among(rows, firsts))
    }

    /// Finds the same as [`find`](Self::find), and sooner. Gives `None` unless the index is sorted,
    /// the batch is in order, and its `last` key has no nulls.
    pub fn merge(&self, Runs { ends, keys }: Runs<'_>, last: &ArrayRef) -> Result<Option<Found>> {
        assert_eq!(ends.last(), Some(&(last.len() as u32)), "the runs cover the batch");
        let (Directory::Sorted(sorted), Some(digit), 0) =
            (&self.directory, self.coding.last_key(), last.null_count())
        else {
            return Ok(None);
        };
        let prefixes =
            if keys.is_empty() { vec![0; ends.len()] } else { self.coding.codes(keys)? };
        Ok(with_integers!(last, values => sorted.merge(ends, &prefixes, values, digit)).flatten())
    }

    /// The rows that may have matches, and their codes.
    fn candidates(&self, keys: &[ArrayRef], filter: &Filter) -> Result<(Vec<u32>, Vec<u64>)> {
        let (count, sampled) = (keys[0].len(), keys[0].len().min(SAMPLED_ROWS));
        let pays = |sample: &[u32]| 2 * filter.passing(sample).len() < sampled;
        let sample =
            Vec::from_iter(keys.iter().map(|key| key.slice((count - sampled) / 2, sampled)));
        let sample = self.coding.sketches(&sample);
        if sample.as_ref().is_some_and(|sample| pays(sample)) {
            let sketches = self.coding.sketches(keys).expect("the sample had some");
            let rows = UInt32Array::from(filter.passing(&sketches));
            let codes = self.coding.codes(&take_arrays(keys, &rows, None)?)?;
            return Ok((rows.values().to_vec(), codes));
        }
        let codes = self.coding.codes(keys)?;
        if !self.coding.is_packed() && pays(&sketches_of(&codes[..sampled])) {
            let rows = filter.passing(&sketches_of(&codes));
            let codes = rows.iter().map(|&row| codes[row as usize]).collect();
            return Ok((rows, codes));
        }
        Ok(((0..count as u32).collect(), codes))
    }

    #[inline]
    fn rows_of<'i>(&'i self, list: &'i u32) -> &'i [u32] {
        let Some(Duplicates { starts, rows }) = &self.duplicates else {
            return std::slice::from_ref(list);
        };
        &rows[starts[*list as usize] as usize..starts[*list as usize + 1] as usize]
    }
}

/// For codes that are hashes already.
fn sketches_of(codes: &[u64]) -> Vec<u32> {
    codes.iter().map(|&code| code as u32).collect()
}

impl Directory {
    /// Takes the rows that follow those of `firsts`, and adds the first row that has each's keys.
    fn insert(&mut self, codes: &[u64], firsts: &mut Vec<u32>, equality: Option<&Equality>) {
        let coded = codes.iter().zip(firsts.len() as u32..);
        match self {
            Directory::Array(known) => firsts.extend(coded.map(|(&code, row)| {
                let Some(first) = known.get_mut(code as usize) else { return NO_ROW };
                *first = row.min(*first);
                *first
            })),
            Directory::Hashed(slots, _) => {
                slots.insert(codes, firsts);
                let Some(equality) = equality else { return };
                for (&code, row) in coded {
                    let first = &mut firsts[row as usize];
                    if *first < row && !equality.holds(*first, row) {
                        *first = slots.insert_one(code, row, |known| equality.holds(known, row));
                    }
                }
            }
            Directory::Sorted(_) => unreachable!("it is made whole"),
        }
    }
}

impl Duplicates {
    fn of(firsts: &[u32]) -> Result<Duplicates> {
        let listed = || firsts.iter().enumerate().filter(|&(_, &first)| first != NO_ROW);
        let (mut starts, mut total) = (vec![0; firsts.len() + 1], 0);
        listed().for_each(|(_, &first)| starts[first as usize] += 1);
        for end in &mut starts {
            total += *end;
            *end = total;
        }
        checkpoint()?;
        let mut rows = vec![0; total as usize + LISTED_AT_ONCE];
        for (row, &first) in listed().rev() {
            starts[first as usize] -= 1;
            rows[starts[first as usize] as usize] = row as u32;
        }
        Ok(Duplicates { starts, rows })
    }
}

impl Found {
    fn none() -> Found {
        Found::among(Vec::new(), Vec::new())
    }

    fn among(mut rows: Vec<u32>, mut lists: Vec<u32>) -> Found {
        if lists.contains(&NO_ROW) {
            let kept = select(rows.len(), |nth| lists[nth] != NO_ROW);
            let pick = |all: &[u32]| kept.iter().map(|&nth| all[nth as usize]).collect();
            (rows, lists) = (pick(&rows), pick(&lists));
        }
        Found { rows, lists, taken: (0, 0) }
    }

    /// The rows that have pairs which have not been taken.
    pub fn rows(&self) -> &[u32] {
        &self.rows[self.taken.0..]
    }

    /// Gives the rows, and from now on numbers them as if the batch had no others.
    pub fn renumber(&mut self) -> Vec<u32> {
        let count = self.rows.len() as u32;
        std::mem::replace(&mut self.rows, (0..count).collect())
    }

    /// Marks every indexed row that matches. Nothing else may have set any of `is_matched`, so that
    /// each key's rows need be visited only once.
    pub fn mark_matches(&self, index: &KeyIndex, is_matched: &mut [bool]) {
        for rows in self.lists.iter().map(|list| index.rows_of(list)) {
            if index.duplicates.is_none() || !is_matched[rows[0] as usize] {
                rows.iter().for_each(|&row| is_matched[row as usize] = true);
            }
        }
    }

    /// Up to so many more pairs: their indexed rows, and the batch's. They are in the order of the
    /// batch's rows, and then of the index's.
    pub fn take_pairs(&mut self, index: &KeyIndex, most: usize) -> [Vec<u32>; 2] {
        let (start, count) = (self.taken.0, self.rows().len().min(most));
        let Some(Duplicates { starts, rows }) = &index.duplicates else {
            self.taken.0 += count;
            return [&self.lists, &self.rows].map(|all| all[start..][..count].to_vec());
        };
        let [mut ours, mut theirs] =
            [(); 2].map(|()| Vec::with_capacity(2 * count + LISTED_AT_ONCE));
        let list_of = |&list: &u32| [list, list + 1].map(|it| starts[it as usize] as usize);
        // Looking for all the lists first lets those misses overlap.
        for lists in self.lists[start..].chunks(most.clamp(1, crate::ROWS_FETCHED)) {
            for [begin, end] in Vec::from_iter(lists.iter().map(list_of)) {
                let (nth, given) = self.taken;
                let (begin, row, before) = (begin + given, self.rows[nth], ours.len());
                let fitting = (end - begin).min(most - before);
                if fitting <= LISTED_AT_ONCE {
                    ours.extend_from_slice(&rows[begin..][..LISTED_AT_ONCE]);
                    theirs.extend_from_slice(&[row; LISTED_AT_ONCE]);
                    ours.truncate(before + fitting);
                } else {
                    ours.extend_from_slice(&rows[begin..][..fitting]);
                }
                theirs.resize(before + fitting, row);
                if fitting < end - begin {
                    self.taken.1 += fitting;
                    return [ours, theirs];
                }
                self.taken = (nth + 1, 0);
            }
        }
        [ours, theirs]
    }
}
