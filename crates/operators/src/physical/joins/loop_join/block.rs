//! Joining one block of left rows, which is in memory, to a batch of right rows at a time.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, RecordBatch, UInt32Array};
use datafusion::arrow::buffer::BooleanBuffer;
use datafusion::arrow::compute::take;
use datafusion::common::{NullEquality, Result};
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr_common::datum::apply_cmp;
use understudy_host::miniature::Shortcut;
use understudy_values::{checkpoint, held_bytes};

use super::index::{Index, Operands, Probe};
use super::lookups::Lookup;
use super::{LoopJoin, Nearest};
use crate::physical::Expression;
use crate::physical::joins::pairing::{Taken, passing};

/// Where one match is enough, a row first tries this many candidates, and then this many times
/// more in each round.
const FIRST_TRIES: usize = 4;

/// Values that are longer than this on average are not indexed, since sorting them would copy them
/// and could not be stopped.
const MAX_OPERAND_BYTES: usize = 64 << 10;

/// What a block notes about each of its rows.
pub(super) const BYTES_PER_ROW: usize = size_of::<bool>() + size_of::<u64>();

pub(super) struct Block {
    join: Arc<LoopJoin>,
    rows: RecordBatch,
    operands: Operands,
    /// One for each lookup, and then one by the keys alone. Each is built when it is first needed.
    indexes: Vec<Option<Arc<Index>>>,
    is_matched: Vec<bool>,
    matches: usize,
    /// For each row, the last search that found it. Several lookups may find one pair.
    found_by: Vec<u64>,
    searches: u64,
    /// How often the indexes have given a row that needs no further match.
    wasted: usize,
    _memory: MemoryReservation,
    index_memory: MemoryReservation,
}

/// A batch of right rows that is being joined to a block.
pub(super) struct Search {
    pub rows: RecordBatch,
    pub is_matched: Vec<bool>,
    /// How many matches each has had in this block, if only the nearest are wanted.
    matches: Vec<u32>,
    operands: Operands,
    probes: Vec<(Arc<Index>, Probe)>,
    /// The rows that are yet to look for candidates, each with how many it has tried.
    waiting: VecDeque<(u32, u32)>,
    /// The left and the right rows of candidate pairs, of which the first `tested` are done with.
    pairs: [Vec<u32>; 2],
    tested: usize,
}

impl Search {
    pub fn is_finished(&self) -> bool {
        self.waiting.is_empty() && self.tested == self.pairs[0].len()
    }

    /// Lists the next few pairs of the waiting rows that lack matches, until there are enough. No
    /// row has a second turn before the pairs of its first have been tested.
    fn find_nearest(&mut self, nearest: Nearest, enough: usize) {
        Shortcut::NearestMatches.note();
        let ([lefts, rights], mut turns) = (&mut self.pairs, 0..self.waiting.len());
        while lefts.len() < enough
            && turns.next().is_some()
            && let Some((row, tried)) = self.waiting.pop_front()
        {
            if self.matches[row as usize] >= nearest.count {
                continue;
            }
            let [(index, probe)] = &self.probes[..] else { unreachable!("there is one lookup") };
            let wanted = tried as usize..FIRST_TRIES * tried as usize + nearest.count as usize;
            if index.find_nearest(probe, row as usize, nearest.descends, wanted, lefts) {
                self.waiting.push_back((row, tried + (lefts.len() - rights.len()) as u32));
            }
            rights.resize(lefts.len(), row);
        }
    }
}

impl LoopJoin {
    fn operands(&self, side: usize, rows: &RecordBatch) -> Result<Operands> {
        let count = rows.num_rows();
        let compute = |it: &Expression, rows| it.evaluate(rows)?.into_array(count);
        let keys = self.pairing.on.iter().map(|(left, right)| compute([left, right][side], rows));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        let mut wanted = BooleanBuffer::new_set(count);
        if self.pairing.nulls == NullEquality::NullEqualsNothing {
            let nulls = keys.iter().filter_map(|key| key.logical_nulls());
            wanted = nulls.fold(wanted, |all, valid| &all & valid.inner());
        }
        let mut sides = [Taken::Nulls, Taken::Nulls];
        sides[side] = Taken::All(rows);
        let own = self.pairing.filter_input(sides, count)?;
        // The condition may guard an operand from the rows on which it fails. If it does not, it
        // will fail by itself.
        let operands = self.lookups.operands[side].iter().map(|it| compute(it, &own).ok());
        let is_short = |values: &ArrayRef| held_bytes(values) <= (count + 1) * MAX_OPERAND_BYTES;
        let values = operands.map(|values| values.filter(is_short)).collect();
        Ok(Operands { side, keys, values, wanted })
    }
}

impl Block {
    pub fn new(join: Arc<LoopJoin>, rows: RecordBatch, memory: MemoryReservation) -> Result<Block> {
        Ok(Block {
            operands: join.operands(0, &rows)?,
            indexes: vec![None; join.lookups.all.len() + 1],
            is_matched: vec![false; rows.num_rows()],
            matches: 0,
            found_by: vec![0; rows.num_rows()],
            searches: 0,
            wasted: 0,
            index_memory: memory.new_empty(),
            _memory: memory,
            join,
            rows,
        })
    }

    /// Whether no further right row could change what the join gives for this block.
    pub fn is_settled(&self) -> bool {
        let is_unused = self.rows.num_rows() == 0 && !self.join.pairing.gives_alone(1, false);
        is_unused || (self.join.pairing.needs_one_match(0) && self.matches == self.rows.num_rows())
    }

    /// The rows that the join gives for the left side alone, once all the right has been seen.
    pub fn finish(self) -> Result<RecordBatch> {
        self.join.pairing.alone(0, &self.rows, &self.is_matched)
    }

    /// `is_matched` says which of the rows have matched in earlier blocks.
    pub fn search(&mut self, rows: RecordBatch, is_matched: Vec<bool>) -> Result<Search> {
        let mut operands = self.join.operands(1, &rows)?;
        if self.join.pairing.needs_one_match(1) {
            operands.wanted = without(&operands.wanted, &is_matched);
        }
        let (probes, mut waiting) = (self.probes(&operands)?, VecDeque::new());
        if !probes.is_empty() {
            waiting.extend(operands.wanted.set_indices_u32().map(|row| (row, 0)));
        }
        let pairs = Default::default();
        let matches = vec![0; if self.join.nearest.is_some() { rows.num_rows() } else { 0 }];
        Ok(Search { rows, is_matched, matches, operands, probes, waiting, pairs, tested: 0 })
    }

    fn probes(&mut self, right: &Operands) -> Result<Vec<(Arc<Index>, Probe)>> {
        let (all, by_keys) = (&self.join.lookups.all, Lookup::default());
        let has_operands = self.operands.values.is_some() && right.values.is_some();
        let mut probes = Vec::new();
        for number in if has_operands { 0..all.len() } else { all.len()..all.len() + 1 } {
            let lookup = all.get(number).unwrap_or(&by_keys);
            if right.eligible(lookup).count_set_bits() == 0 {
                continue;
            }
            checkpoint()?;
            let index = match &mut self.indexes[number] {
                Some(index) => index,
                none => none.insert(Index::new(lookup, &self.operands, &self.index_memory)?.into()),
            };
            if !index.is_empty() {
                probes.push((index.clone(), index.probe(lookup, right)?));
            }
        }
        Ok(probes)
    }

    /// Tests up to so many more pairs, and gives those that match if the join gives pairs.
    pub fn step(&mut self, search: &mut Search, batch_rows: usize) -> Result<RecordBatch> {
        if search.tested == search.pairs[0].len() {
            if self.is_wasteful() {
                self.operands.wanted = without(&self.operands.wanted, &self.is_matched);
                (self.wasted, search.probes) = (0, Vec::new());
                self.indexes.fill(None);
                self.index_memory.free();
                search.probes = self.probes(&search.operands)?;
            }
            search.pairs.iter_mut().for_each(Vec::clear);
            search.tested = 0;
            match self.join.nearest {
                Some(nearest) => search.find_nearest(nearest, batch_rows),
                None => self.find_candidates(search, batch_rows),
            }
        }
        // A few more than a batch are not worth a step of their own.
        let untested = search.pairs[0].len() - search.tested;
        let count = if untested < 2 * batch_rows { untested } else { batch_rows };
        let mut pairs = search
            .pairs
            .each_ref()
            .map(|it| UInt32Array::from(it[search.tested..][..count].to_vec()));
        search.tested += count;
        let equals = match self.join.pairing.nulls {
            NullEquality::NullEqualsNothing => Operator::Eq,
            NullEquality::NullEqualsNull => Operator::IsNotDistinctFrom,
        };
        for (left, right) in self.operands.keys.iter().zip(&search.operands.keys) {
            let (left, right) = (take(left, &pairs[0], None)?, take(right, &pairs[1], None)?);
            pairs = passing(pairs, apply_cmp(equals, &left.into(), &right.into())?)?;
        }
        let pairs = self.join.pairing.filtered([&self.rows, &search.rows], pairs)?;
        for (&left, &right) in pairs[0].values().iter().zip(pairs[1].values()) {
            let was_matched = std::mem::replace(&mut self.is_matched[left as usize], true);
            self.matches += usize::from(!was_matched);
            search.is_matched[right as usize] = true;
            search.matches.get_mut(right as usize).into_iter().for_each(|count| *count += 1);
        }
        if self.join.pairing.needs_one_match(0) || self.join.pairing.needs_one_match(1) {
            return Ok(self.join.pairing.no_rows());
        }
        let sides = [Taken::At(&self.rows, &pairs[0]), Taken::At(&search.rows, &pairs[1])];
        self.join.pairing.output(sides, pairs[0].len(), None)
    }

    /// Whether it would pay to build the indexes again without the rows that have their match.
    fn is_wasteful(&self) -> bool {
        self.wasted > 16 * self.rows.num_rows().max(4096)
    }

    /// Lists the pairs of the next waiting rows, until there are enough.
    fn find_candidates(&mut self, search: &mut Search, enough: usize) {
        let [one_for_left, one_for_right] =
            [0, 1].map(|side| self.join.pairing.needs_one_match(side));
        let [lefts, rights] = &mut search.pairs;
        while lefts.len() < enough
            && !self.is_wasteful()
            && let Some((row, tried)) = search.waiting.pop_front()
        {
            if one_for_right && search.is_matched[row as usize] {
                continue;
            }
            self.searches += 1;
            let (tried, mut found) = (tried as usize, 0);
            let most = if one_for_right { tried.max(1) * FIRST_TRIES } else { usize::MAX };
            let visit = &mut |left: u32| {
                let found_by = std::mem::replace(&mut self.found_by[left as usize], self.searches);
                if one_for_left && self.is_matched[left as usize] {
                    self.wasted += 1;
                } else if found_by != self.searches {
                    found += 1;
                    if found > tried {
                        lefts.push(left);
                    }
                }
                if found == most { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            };
            let mut probes = search.probes.iter();
            if probes.any(|(index, probe)| index.find(probe, row as usize, visit).is_break()) {
                search.waiting.push_back((row, most as u32));
            }
            rights.resize(lefts.len(), row);
        }
    }
}

fn without(rows: &BooleanBuffer, is_matched: &[bool]) -> BooleanBuffer {
    rows & &BooleanBuffer::collect_bool(is_matched.len(), |row| !is_matched[row])
}
