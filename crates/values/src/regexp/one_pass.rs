//! A match's groups from a single reading of it, for a pattern that never has a choice of ways.
//!
//! The premise is that the next byte always decides which part of the pattern takes it. A match can
//! then be divided in only one way, so PostgreSQL's preferences have nothing to choose between. The
//! library checks that as it builds the automaton.

use std::cell::RefCell;
use std::ops::Range;

use regex_automata::dfa::onepass::{Cache, DFA};
use regex_automata::nfa::thompson;
use regex_automata::util::captures::Captures;
use regex_automata::{Anchored, Input, MatchKind};
use regex_syntax::hir::{Capture, Hir};

use super::{Groups, Part, Shape};

/// For each of its two automata. Building them has no checkpoint.
const MAX_BYTES: usize = 256 << 10;

pub struct OnePass {
    dfa: DFA,
    scratch: RefCell<(Cache, Captures)>,
}

/// Gives `None` if a group need not match exactly once.
fn with_groups(part: &Part) -> Option<Hir> {
    Some(match &part.shape {
        Shape::Plain(hir) => hir.clone(),
        Shape::Group(number, inner) => {
            let sub = Box::new(with_groups(inner)?);
            Hir::capture(Capture { index: *number as u32, name: None, sub })
        }
        Shape::Sequence(parts) => {
            Hir::concat(parts.iter().map(|(part, _)| with_groups(part)).collect::<Option<_>>()?)
        }
        Shape::Alternatives(_) | Shape::Repeated(_) => return None,
    })
}

impl OnePass {
    pub fn new(root: &Part) -> Option<OnePass> {
        let config = thompson::Config::new().nfa_size_limit(Some(MAX_BYTES));
        let nfa = thompson::Compiler::new().configure(config).build_from_hir(&with_groups(root)?);
        let config = DFA::config().match_kind(MatchKind::All).size_limit(Some(MAX_BYTES));
        let dfa = DFA::builder().configure(config).build_from_nfa(nfa.ok()?).ok()?;
        Some(OnePass { scratch: RefCell::new((dfa.create_cache(), dfa.create_captures())), dfa })
    }

    /// The pattern is known to match exactly `span`.
    pub fn groups(&self, text: &str, span: Range<usize>, count: usize) -> Option<Groups> {
        let (cache, captures) = &mut *self.scratch.borrow_mut();
        let input = Input::new(text).range(span.clone()).anchored(Anchored::Yes);
        self.dfa.try_search(cache, &input, captures).ok()?;
        let group = |number| captures.get_group(number).map(|it| it.range());
        (group(0)? == span).then(|| (0..=count).map(group).collect())
    }
}
