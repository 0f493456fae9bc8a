//! A limit on how much the parser may backtrack.
//!
//! When `CAST(`, `ARRAY[` or a bracketed table fails to parse, `sqlparser` reads the same tokens
//! again as something else. A mistake inside n of them thus takes 2^n steps, and a hundred bytes
//! could keep a gateway busy for ever.

use std::cell::Cell;

use understudy_values::Result;

/// An honest statement takes less than one step for each token.
const STEPS_PER_TOKEN: usize = 8;
const STEPS_FOR_ANY_TEXT: usize = 20_000;

/// Some of the parser's recursion is not counted towards its own limit. So a text that may be deep
/// is parsed on a stack of its own, whose pages go back to the system afterwards, and is refused
/// once little of that is left.
const DEEP_STACK_BYTES: usize = 12 << 20;
/// Enough to drop the longest chain of operators.
const MIN_FREE_STACK_BYTES: usize = 3 << 20;

thread_local! {
    /// The parser asks its dialect through a reference that must be static, so the count cannot be
    /// kept there.
    static STEPS_LEFT: Cell<usize> = const { Cell::new(usize::MAX) };
    static STACK_TO_KEEP: Cell<usize> = const { Cell::new(0) };
}

/// What is left for the rest of one text.
pub struct Effort(usize);

impl Effort {
    pub fn for_tokens(count: usize) -> Effort {
        Effort(STEPS_FOR_ANY_TEXT + STEPS_PER_TOKEN * count)
    }

    pub fn spend_on<T>(&mut self, may_be_deep: bool, parse: impl FnOnce() -> T) -> Result<T> {
        STEPS_LEFT.set(self.0);
        STACK_TO_KEEP.set(if may_be_deep { MIN_FREE_STACK_BYTES } else { 0 });
        let parse = || understudy_budget::catch_stop(parse);
        let parsed = if may_be_deep { stacker::grow(DEEP_STACK_BYTES, parse) } else { parse() };
        self.0 = STEPS_LEFT.replace(usize::MAX);
        let parsed = parsed?;
        if self.0 == 0 { Err(understudy_values::error::too_deep()) } else { Ok(parsed) }
    }
}

/// Whether the parser may go on. Once it may not, every alternative that it tries fails at once.
pub fn take_step() -> bool {
    understudy_values::error::keep_stack_or_unwind(STACK_TO_KEEP.get());
    STEPS_LEFT.set(STEPS_LEFT.get().saturating_sub(1));
    STEPS_LEFT.get() > 0
}
