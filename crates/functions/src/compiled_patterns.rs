//! Compiling regular expressions, and keeping those that a batch uses.

use std::cell::RefCell;

use understudy_values::regexp::{Options, Regexp};
use understudy_values::{Result, SqlError};

/// A batch keeps so many compiled patterns, and so many bytes of them besides the latest.
const MAX_KEPT_PATTERNS: usize = 128;
const MAX_KEPT_BYTES: usize = 4 << 20;

thread_local! {
    /// The patterns of this thread's batch, with their flags.
    static COMPILED: RefCell<Vec<(String, String, Regexp)>> = const { RefCell::new(Vec::new()) };
}

/// Compiles the pattern unless the batch has used it already.
pub(super) fn with<T>(
    pattern: &str,
    flags: &str,
    action: impl FnOnce(&Regexp) -> Result<T>,
) -> Result<T> {
    COMPILED.with_borrow_mut(|compiled| {
        if let Some((.., regexp)) = compiled.iter().find(|it| it.0 == pattern && it.1 == flags) {
            return action(regexp);
        }
        // A join gives its patterns in a cycle. Dropping the oldest would then find none again.
        let bytes: usize = compiled.iter().map(|(.., regexp)| regexp.compiled_bytes()).sum();
        if compiled.len() == MAX_KEPT_PATTERNS || bytes > MAX_KEPT_BYTES {
            compiled.pop();
        }
        compiled.push((pattern.to_owned(), flags.to_owned(), compile(pattern, flags)?));
        action(&compiled[compiled.len() - 1].2)
    })
}

/// Leaves the thread only the pattern that it compiled last, which the next batch may well use.
pub(super) fn end_batch() {
    COMPILED.with_borrow_mut(|compiled| {
        if compiled.len() > 1 {
            compiled.drain(..compiled.len() - 1);
        }
    });
}

fn compile(pattern: &str, flags: &str) -> Result<Regexp> {
    let mut options = Options::default();
    for flag in flags.chars().filter(|&flag| flag != 'g') {
        if !options.set(flag)? {
            return Err(SqlError::invalid_parameter(format!(
                "invalid regular expression option: \"{flag}\""
            )));
        }
    }
    Regexp::new(pattern, options)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_keeps_its_first_patterns_and_leaves_one() {
        let kept = || COMPILED.with_borrow(|all| Vec::from_iter(all.iter().map(|it| it.0.clone())));
        for patterns in [3, 2 * MAX_KEPT_PATTERNS] {
            for nth in (0..patterns).chain(0..patterns) {
                let text = nth.to_string();
                assert!(with(&format!("^{nth}$"), "", |regexp| regexp.is_match(&text)).unwrap());
            }
            assert_eq!(kept().len(), patterns.min(MAX_KEPT_PATTERNS));
            assert_eq!(kept()[..3], ["^0$", "^1$", "^2$"]);
        }
        end_batch();
        assert_eq!(kept().len(), 1);
    }
}
