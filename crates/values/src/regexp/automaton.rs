//! Anchored scans that report every place where a match ends, where a search would report one.

use std::cell::{Cell, RefCell};
use std::ops::Range;

use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::nfa::thompson::{self, State, WhichCaptures};
use regex_automata::{Anchored, Input, MatchKind};
use regex_syntax::hir::Hir;

use super::too_complex;
use crate::Result;

const STEPS_PER_RUN: usize = 256;
const STEPS_PER_CHECKPOINT: usize = 4096;
const CACHE_BYTES: usize = 256 << 10;
/// What computing a state of the DFA is charged, at least, in steps over known states.
const STEPS_PER_NEW_STATE: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    Forwards,
    Backwards,
}

/// A set of places in a text, none before `origin`.
pub struct Positions {
    origin: usize,
    words: Vec<u64>,
}

impl Positions {
    fn insert(&mut self, at: usize) {
        let offset = at - self.origin;
        if self.words.len() <= offset / 64 {
            self.words.resize(offset / 64 + 1, 0);
        }
        self.words[offset / 64] |= 1 << (offset % 64);
    }

    pub fn contains(&self, at: usize) -> bool {
        let offset = at - self.origin;
        self.words.get(offset / 64).is_some_and(|word| word >> (offset % 64) & 1 == 1)
    }

    /// The member, if there is exactly one.
    pub fn only(&self) -> Option<usize> {
        let (last, earlier) = self.words.split_last()?;
        let is_alone = last.is_power_of_two() && earlier.iter().all(|&word| word == 0);
        is_alone.then(|| self.origin + earlier.len() * 64 + last.trailing_zeros() as usize)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = usize> {
        (self.origin..self.origin + self.words.len() * 64).filter(|&at| self.contains(at))
    }
}

pub struct Automaton {
    dfa: DFA,
    cache: RefCell<Cache>,
    direction: Direction,
}

fn spend(left: &mut usize, amount: usize) -> Result<()> {
    let before = *left;
    *left = left.checked_sub(amount).ok_or_else(too_complex)?;
    if before / STEPS_PER_CHECKPOINT != *left / STEPS_PER_CHECKPOINT {
        crate::checkpoint()?;
    }
    Ok(())
}

impl Automaton {
    /// Takes its size out of `bytes_left`.
    pub fn new(
        language: &Hir,
        direction: Direction,
        bytes_left: &Cell<usize>,
    ) -> Result<Automaton> {
        crate::checkpoint()?;
        let config = thompson::Config::new()
            .reverse(direction == Direction::Backwards)
            .which_captures(WhichCaptures::None)
            .nfa_size_limit(Some(bytes_left.get()));
        let nfa = thompson::Compiler::new().configure(config).build_from_hir(language);
        let nfa = nfa.map_err(|_| too_complex())?;
        bytes_left.set(
            bytes_left
                .get()
                .checked_sub(nfa.memory_usage() + CACHE_BYTES)
                .ok_or_else(too_complex)?,
        );
        let config = DFA::config()
            .match_kind(MatchKind::All)
            .unicode_word_boundary(true)
            .cache_capacity(CACHE_BYTES)
            .skip_cache_capacity_check(true);
        let dfa =
            DFA::builder().configure(config).build_from_nfa(nfa).map_err(|_| too_complex())?;
        Ok(Automaton { cache: RefCell::new(dfa.create_cache()), dfa, direction })
    }

    pub fn ends(
        &self,
        text: &str,
        span: Range<usize>,
        steps_left: &mut usize,
    ) -> Result<Positions> {
        let mut ends = Positions { origin: span.start, words: Vec::new() };
        self.scan(text, span, steps_left, |at| {
            ends.insert(at);
            true
        })?;
        Ok(ends)
    }

    /// Reads `span` from one side, and calls `found` at each place where what it has read matches,
    /// until that returns false. It may start over once, and then report the same places again.
    pub fn scan(
        &self,
        text: &str,
        span: Range<usize>,
        steps_left: &mut usize,
        mut found: impl FnMut(usize) -> bool,
    ) -> Result<()> {
        if self.scan_with_dfa(text, span.clone(), steps_left, &mut found)? {
            return Ok(());
        }
        self.scan_with_nfa(text, span, steps_left, &mut found)
    }

    /// The place after so many steps, and the byte that would be read next.
    #[inline]
    fn step(&self, text: &str, span: &Range<usize>, taken: usize) -> (usize, Option<u8>) {
        let (at, next) = match self.direction {
            Direction::Forwards => (span.start + taken, span.start + taken),
            Direction::Backwards => (span.end - taken, (span.end - taken).wrapping_sub(1)),
        };
        (at, text.as_bytes().get(next).copied())
    }

    /// False if it gave up, as it does where a word's boundary depends on a character beyond ASCII.
    fn scan_with_dfa(
        &self,
        text: &str,
        span: Range<usize>,
        steps_left: &mut usize,
        found: &mut impl FnMut(usize) -> bool,
    ) -> Result<bool> {
        let cache = &mut *self.cache.borrow_mut();
        let input = Input::new(text).range(span.clone()).anchored(Anchored::Yes);
        let start = match self.direction {
            Direction::Forwards => self.dfa.start_state_forward(cache, &input),
            Direction::Backwards => self.dfa.start_state_reverse(cache, &input),
        };
        let Ok(mut state) = start else { return Ok(false) };
        let (mut taken, mut clears) = (0, cache.clear_count());
        // Most bytes lead to an ordinary state, so steps are paid for and the cache is watched in
        // runs.
        loop {
            let (first, last) = (taken, span.len().min(taken + STEPS_PER_RUN));
            let mut outcome = None;
            while outcome.is_none() && taken <= last {
                // The DFA announces a match one byte late, once it has seen what follows.
                let (at, byte) = self.step(text, &span, taken);
                let next = match byte {
                    Some(byte) => self.dfa.next_state(cache, state, byte),
                    None => self.dfa.next_eoi_state(cache, state),
                };
                state = next.map_err(|_| too_complex())?;
                taken += 1;
                if state.is_tagged()
                    && (state.is_quit() || state.is_dead() || (state.is_match() && !found(at)))
                {
                    outcome = Some(!state.is_quit());
                }
            }
            let refills = cache.clear_count() - std::mem::replace(&mut clears, cache.clear_count());
            let refill =
                || CACHE_BYTES.max(STEPS_PER_NEW_STATE * self.dfa.get_nfa().states().len());
            spend(steps_left, taken - first + if refills == 0 { 0 } else { refills * refill() })?;
            if let Some(is_done) = outcome.or((taken > span.len()).then_some(true)) {
                return Ok(is_done);
            }
        }
    }

    fn scan_with_nfa(
        &self,
        text: &str,
        span: Range<usize>,
        steps_left: &mut usize,
        found: &mut impl FnMut(usize) -> bool,
    ) -> Result<()> {
        let nfa = self.dfa.get_nfa();
        let mut visited_at = vec![usize::MAX; nfa.states().len()];
        spend(steps_left, visited_at.len() / 8)?;
        let (mut current, mut next) = (vec![nfa.start_anchored()], Vec::new());
        for taken in 0..=span.len() {
            let (at, byte) = self.step(text, &span, taken);
            while let Some(id) = current.pop() {
                if std::mem::replace(&mut visited_at[id.as_usize()], at) == at {
                    continue;
                }
                spend(steps_left, 4)?;
                match nfa.state(id) {
                    State::ByteRange { trans } => {
                        next.extend(
                            byte.filter(|&byte| trans.matches_byte(byte)).map(|_| trans.next),
                        );
                    }
                    State::Sparse(ranges) => {
                        next.extend(byte.and_then(|byte| ranges.matches_byte(byte)))
                    }
                    State::Dense(table) => {
                        next.extend(byte.and_then(|byte| table.matches_byte(byte)))
                    }
                    State::Look { look, next } => {
                        // A backward automaton's constraints are written for a reversed text.
                        let look = if nfa.is_reverse() { look.reversed() } else { *look };
                        current.extend(
                            nfa.look_matcher().matches(look, text.as_bytes(), at).then_some(*next),
                        );
                    }
                    State::Union { alternates } => current.extend(alternates.iter().copied()),
                    State::BinaryUnion { alt1, alt2 } => current.extend([*alt1, *alt2]),
                    State::Capture { next, .. } => current.push(*next),
                    State::Match { .. } if !found(at) => return Ok(()),
                    State::Match { .. } | State::Fail => {}
                }
            }
            if next.is_empty() {
                break;
            }
            std::mem::swap(&mut current, &mut next);
        }
        Ok(())
    }
}
