//! PostgreSQL's regular expressions, run on the automata of `regex-automata`.
//!
//! PostgreSQL and Perl agree on whether a pattern matches and on where the leftmost match starts.
//! They differ in everything else. In PostgreSQL a whole pattern prefers either the longest or the
//! shortest match, and only once that is fixed do its parts, from left to right, each take the
//! longest or shortest share that still lets the rest match. So a search has three steps:
//!
//! 1. An ordinary search finds the start.
//! 2. An automaton reports every place where a match from there can end, and one is chosen.
//! 3. If groups are wanted, the match is split among the parts, by running each part's automaton
//!    forwards and that of the remaining parts backwards. Most patterns need only [one
//!    pass](one_pass) for that.
//!
//! Each pass is linear. Some patterns need a pass for each character, so the steps spent on one
//! text are limited. Back-references and look-around have no such automata, and are refused.

mod automaton;
mod classes;
mod one_pass;
mod syntax;

use std::cell::{Cell, OnceCell};
use std::collections::HashMap;
use std::ops::Range;

use regex_automata::{Input, meta};
use regex_syntax::hir::{Dot, Hir, Repetition};

use crate::{Result, SqlError, SqlState};
use automaton::{Automaton, Direction, Positions};
use one_pass::OnePass;
pub use syntax::Options;

/// Of all the automata that one pattern builds.
const MAX_PATTERN_BYTES: usize = 64 << 20;
const MAX_STEPS_FOR_ANY_TEXT: usize = 1 << 28;
const MAX_STEPS_PER_BYTE: usize = 256;
/// The library's search cannot be interrupted, and at worst visits all of its automaton for each
/// byte of the text. It is used only while the product of their sizes is below this.
const MAX_UNINTERRUPTED_WORK: usize = 1 << 32;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Preference {
    Longest,
    Shortest,
}

/// A part of a pattern.
struct Part {
    shape: Shape,
    /// None where the part has no quantifier or alternatives to prefer anything with.
    preference: Option<Preference>,
    /// Whether both preferences occur within it.
    is_mixed: bool,
    has_groups: bool,
    /// The length in bytes, if all of its matches have the same.
    length: Option<usize>,
    forwards: OnceCell<Automaton>,
}

enum Shape {
    /// It has no groups, so how its match divides does not matter.
    Plain(Hir),
    Group(usize, Box<Part>),
    /// Each part, with the backward automaton of all that follow it.
    Sequence(Vec<(Part, OnceCell<Automaton>)>),
    Alternatives(Vec<Part>),
    Repeated(Box<Repeated>),
}

struct Repeated {
    body: Part,
    min: u32,
    max: Option<u32>,
    all_but_last: OnceCell<Automaton>,
    backwards: OnceCell<Automaton>,
}

fn repetition(body: Hir, min: u32, max: Option<u32>) -> Hir {
    Hir::repetition(Repetition { min, max, greedy: true, sub: Box::new(body) })
}

impl Part {
    /// The texts that it matches, without groups or preferences.
    fn language(&self) -> Hir {
        match &self.shape {
            Shape::Plain(hir) => hir.clone(),
            Shape::Group(_, inner) => inner.language(),
            Shape::Sequence(parts) => {
                Hir::concat(parts.iter().map(|(part, _)| part.language()).collect())
            }
            Shape::Alternatives(parts) => {
                Hir::alternation(parts.iter().map(Part::language).collect())
            }
            Shape::Repeated(it) => repetition(it.body.language(), it.min, it.max),
        }
    }

    fn prefers_shortest(&self) -> bool {
        self.preference == Some(Preference::Shortest)
    }
}

fn invalid(reason: &str) -> SqlError {
    SqlState::INVALID_REGULAR_EXPRESSION.error(format!("invalid regular expression: {reason}"))
}

fn too_complex() -> SqlError {
    SqlError::unsupported("a regular expression of this complexity")
}

/// A compiled pattern. It builds its automata as they are needed, and so belongs to one thread.
pub struct Regexp {
    finder: meta::Regex,
    /// The longest text that `finder` may be given.
    max_finder_bytes: usize,
    /// For longer texts: read from the end, it reports every place where a match starts.
    starts: OnceCell<Automaton>,
    one_pass: OnceCell<Option<OnePass>>,
    root: Part,
    groups: usize,
    bytes_left: Cell<usize>,
}

/// Where each group matched, in bytes. The first is the whole match.
pub type Groups = Vec<Option<Range<usize>>>;

impl Regexp {
    pub fn new(pattern: &str, options: Options) -> Result<Regexp> {
        let (root, groups) = syntax::parse(pattern, options)?;
        let finder =
            meta::Regex::builder().build_from_hir(&root.language()).map_err(|_| too_complex())?;
        let max_finder_bytes = MAX_UNINTERRUPTED_WORK / finder.memory_usage().max(1);
        Ok(Regexp {
            finder,
            max_finder_bytes,
            starts: OnceCell::new(),
            one_pass: OnceCell::new(),
            root,
            groups,
            bytes_left: Cell::new(MAX_PATTERN_BYTES),
        })
    }

    /// About how much memory it takes, without what its searches remember.
    pub fn compiled_bytes(&self) -> usize {
        self.finder.memory_usage() + (MAX_PATTERN_BYTES - self.bytes_left.get())
    }

    /// The number of capturing groups.
    pub fn group_count(&self) -> usize {
        self.groups
    }

    pub fn is_match(&self, text: &str) -> Result<bool> {
        if text.len() <= self.max_finder_bytes {
            return Ok(self.finder.is_match(text));
        }
        Ok(self.search(text, 0).next_start()?.is_some())
    }

    /// The successive matches from the byte `start` on. Constraints still see the whole text.
    pub fn search<'s>(&'s self, text: &'s str, start: usize) -> Search<'s> {
        let steps_left = MAX_STEPS_FOR_ANY_TEXT + MAX_STEPS_PER_BYTE * text.len();
        Search { regexp: self, text, next: start, steps_left, starts: None }
    }
}

pub struct Search<'s> {
    regexp: &'s Regexp,
    text: &'s str,
    next: usize,
    steps_left: usize,
    /// Found once, and only in a text that is too long for the library's search.
    starts: Option<Positions>,
}

impl Search<'_> {
    /// An empty match may directly follow another match, but the search then moves on a character.
    pub fn next_match(&mut self) -> Result<Option<Range<usize>>> {
        let Regexp { finder, max_finder_bytes, root, .. } = self.regexp;
        crate::checkpoint()?;
        if self.next > self.text.len() {
            return Ok(None);
        }
        let found = if self.text.len() <= *max_finder_bytes {
            finder.search(&Input::new(self.text).range(self.next..)).map(|found| found.range())
        } else {
            self.next_start()?.map(|start| start..start + root.length.unwrap_or(0))
        };
        let Some(Range { start, mut end }) = found else { return Ok(None) };
        if root.length.is_none() && (root.prefers_shortest() || end < self.text.len()) {
            let automaton = self.built(&root.forwards, Direction::Forwards, || root.language())?;
            automaton.scan(self.text, start..self.text.len(), &mut self.steps_left, |at| {
                end = at;
                !root.prefers_shortest()
            })?;
        }
        let skipped = if start == end {
            self.text[end..].chars().next().map_or(1, char::len_utf8)
        } else {
            0
        };
        self.next = end + skipped;
        Ok(Some(start..end))
    }

    /// Where the next match starts, found by a scan that has checkpoints.
    fn next_start(&mut self) -> Result<Option<usize>> {
        if self.starts.is_none() {
            let Regexp { root, starts, .. } = self.regexp;
            let to_the_end =
                || Hir::concat(vec![root.language(), repetition(Hir::dot(Dot::AnyChar), 0, None)]);
            let automaton = self.built(starts, Direction::Backwards, to_the_end)?;
            self.starts = Some(automaton.ends(
                self.text,
                self.next..self.text.len(),
                &mut self.steps_left,
            )?);
        }
        Ok(self
            .starts
            .as_ref()
            .and_then(|starts| (self.next..=self.text.len()).find(|&at| starts.contains(at))))
    }

    /// The groups of a match that [`Search::next_match`] gave.
    pub fn groups(&mut self, found: Range<usize>) -> Result<Groups> {
        let Regexp { one_pass, root, groups, .. } = self.regexp;
        if let Some(one_pass) = one_pass.get_or_init(|| OnePass::new(root))
            && let Some(groups) = one_pass.groups(self.text, found.clone(), *groups)
        {
            return Ok(groups);
        }
        let mut groups = vec![None; self.regexp.groups + 1];
        groups[0] = Some(found.clone());
        self.assign(&self.regexp.root, found, &mut groups)?;
        Ok(groups)
    }

    fn built<'a>(
        &self,
        slot: &'a OnceCell<Automaton>,
        direction: Direction,
        language: impl FnOnce() -> Hir,
    ) -> Result<&'a Automaton> {
        if let Some(automaton) = slot.get() {
            return Ok(automaton);
        }
        let automaton = Automaton::new(&language(), direction, &self.regexp.bytes_left)?;
        Ok(slot.get_or_init(|| automaton))
    }

    /// Every place within `span` where a match of `part` from its start can end.
    fn ends(&mut self, part: &Part, span: Range<usize>) -> Result<Positions> {
        let automaton = self.built(&part.forwards, Direction::Forwards, || part.language())?;
        automaton.ends(self.text, span, &mut self.steps_left)
    }

    /// Finds the groups of `part`, which is known to match exactly `span`.
    fn assign(&mut self, part: &Part, span: Range<usize>, groups: &mut Groups) -> Result<()> {
        match &part.shape {
            Shape::Plain(_) => Ok(()),
            Shape::Group(number, inner) => {
                groups[*number] = Some(span.clone());
                self.assign(inner, span, groups)
            }
            Shape::Sequence(parts) => self.assign_in_turn(parts, span, groups),
            Shape::Alternatives(choices) => {
                for choice in choices {
                    if self.ends(choice, span.clone())?.contains(span.end) {
                        return self.assign(choice, span, groups);
                    }
                }
                Err(SqlError::internal("no alternative of a regular expression fits its match"))
            }
            Shape::Repeated(repeated) => match self.last_round(part, repeated, span.clone())? {
                Some(start) => self.assign(&repeated.body, start..span.end, groups),
                None => Ok(()),
            },
        }
    }

    fn assign_in_turn(
        &mut self,
        parts: &[(Part, OnceCell<Automaton>)],
        Range { mut start, end }: Range<usize>,
        groups: &mut Groups,
    ) -> Result<()> {
        let needed = parts.iter().rposition(|(part, _)| part.has_groups).map_or(0, |last| last + 1);
        for (index, (part, backwards)) in parts[..needed].iter().enumerate() {
            let rest = || parts[index + 1..].iter().map(|(later, _)| later);
            let middle =
                match (part.length, rest().map(|later| later.length).sum::<Option<usize>>()) {
                    (Some(length), _) => start + length,
                    (_, Some(length)) => end - length,
                    _ => {
                        let ends = self.ends(part, start..end)?;
                        let language = || Hir::concat(rest().map(Part::language).collect());
                        self.meeting(
                            &ends,
                            backwards,
                            language,
                            start..end,
                            part.prefers_shortest(),
                        )?
                    }
                };
            self.assign(part, start..middle, groups)?;
            start = middle;
        }
        Ok(())
    }

    /// The last of `ends`, or the `earliest`, from which the rest matches to the end of `span`.
    fn meeting(
        &mut self,
        ends: &Positions,
        backwards: &OnceCell<Automaton>,
        rest: impl FnOnce() -> Hir,
        span: Range<usize>,
        earliest: bool,
    ) -> Result<usize> {
        let mut meeting = ends.only();
        if meeting.is_none() {
            let automaton = self.built(backwards, Direction::Backwards, rest)?;
            automaton.scan(self.text, span, &mut self.steps_left, |at| {
                meeting = if ends.contains(at) { Some(at) } else { meeting };
                earliest || meeting.is_none()
            })?;
        }
        meeting.ok_or_else(|| SqlError::internal("the parts of a regular expression do not meet"))
    }

    /// Where the last round of a repetition starts, which is the one that its groups report.
    fn last_round(
        &mut self,
        whole: &Part,
        repeated: &Repeated,
        span: Range<usize>,
    ) -> Result<Option<usize>> {
        let Repeated { body, min, max, all_but_last, backwards } = repeated;
        if *min > 0 {
            // The earlier rounds take their share together, and may leave the last one nothing.
            let earlier = || repetition(body.language(), min - 1, max.map(|max| max - 1));
            let automaton = self.built(all_but_last, Direction::Forwards, earlier)?;
            let ends = automaton.ends(self.text, span.clone(), &mut self.steps_left)?;
            return self
                .meeting(&ends, backwards, || body.language(), span, whole.prefers_shortest())
                .map(Some);
        }
        if span.is_empty() {
            let takes_part =
                !body.prefers_shortest() && self.ends(body, span.clone())?.contains(span.end);
            return Ok(takes_part.then_some(span.start));
        } else if *max == Some(1) {
            return Ok(Some(span.start));
        }
        // A depth-first search for rounds that are not empty, each as the body prefers it. A place
        // is tried again only if it is reached in fewer rounds and their number is limited.
        let (mut starts, mut tried) = (vec![span.start], HashMap::new());
        while let Some(&start) = starts.last() {
            let rounds = max.map_or(0, |_| starts.len());
            let is_last = max.is_some_and(|max| rounds == max as usize);
            let is_open = |&end: &usize| {
                end == span.end
                    || (!is_last
                        && end > start
                        && tried.get(&end).is_none_or(|&known| rounds < known))
            };
            let ends = self.ends(body, start..span.end)?;
            let mut open = ends.iter().filter(is_open);
            match if body.prefers_shortest() { open.next() } else { open.next_back() } {
                Some(end) if end == span.end => return Ok(Some(start)),
                Some(end) => {
                    tried.insert(end, rounds);
                    starts.push(end);
                }
                None => drop(starts.pop()),
            }
            if tried.len() * size_of::<[usize; 4]>() > MAX_PATTERN_BYTES {
                return Err(too_complex());
            }
        }
        Err(SqlError::internal("the rounds of a regular expression do not add up to its match"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The library would take minutes over this, without a checkpoint.
    #[test]
    fn a_large_pattern_is_kept_from_the_library_on_a_long_text() {
        let regexp =
            Regexp::new(&format!("^{}b$", ".*a".repeat(5000)), Options::default()).unwrap();
        assert!(regexp.max_finder_bytes < 100_000);
        assert!(!regexp.is_match(&"a".repeat(1_000_000)).unwrap());
    }

    #[test]
    fn one_pass_finds_the_same_groups() {
        let parts =
            ["a*", "(a*)", "(a+?)", "([^b]+)", "b", "(a|ab)", "(()b*)", "é?", "$", r"(\y.)"];
        let mut with_one_pass = 0;
        for choice in 0..1000 {
            let pattern =
                [choice / 100, choice / 10 % 10, choice % 10].map(|it| parts[it]).concat();
            let [usual, general] =
                [(); 2].map(|()| Regexp::new(&pattern, Options::default()).unwrap());
            general.one_pass.get_or_init(|| None);
            for text in ["", "aab", "abbé aéb", "baa"] {
                let groups = |regexp: &Regexp| {
                    let mut search = regexp.search(text, 0);
                    let next = || search.next_match().unwrap().map(|it| search.groups(it).unwrap());
                    Vec::from_iter(std::iter::from_fn(next))
                };
                assert_eq!(groups(&usual), groups(&general), "{pattern:?} in {text:?}");
            }
            with_one_pass += usize::from(matches!(usual.one_pass.get(), Some(Some(_))));
        }
        assert!(with_one_pass > 100);
    }

    #[test]
    fn the_search_of_long_texts_finds_the_same_matches() {
        let patterns =
            ["", "a", "a*", "a+?b", "é|ab", "^a", "b$", r"\y\w+\y", "(a|ab)(c|bcd)?", "x*?", "."];
        for (pattern, text) in
            patterns.iter().flat_map(|it| ["", "aab é abcd\nb", "ééa"].map(|text| (it, text)))
        {
            let mut regexp = Regexp::new(pattern, Options::default()).unwrap();
            let matches = |regexp: &Regexp| {
                let mut search = regexp.search(text, 0);
                let all = Vec::from_iter(std::iter::from_fn(|| search.next_match().unwrap()));
                (regexp.is_match(text).unwrap(), all)
            };
            let expected = matches(&regexp);
            regexp.max_finder_bytes = 0;
            assert_eq!(matches(&regexp), expected, "{pattern:?} in {text:?}");
        }
    }
}
