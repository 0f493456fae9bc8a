//! `LIKE` and `ILIKE`. Patterns here have the backslash as their escape character.
//!
//! The optimizer understands DataFusion's own `LIKE` and prunes by it. But Arrow runs most patterns
//! as regular expressions, which cannot be interrupted and cost up to the product of the pattern's
//! length and the text's. So it is given only constant patterns that are short or plain.

use arrow::array::ArrayRef;
use datafusion_common::ScalarValue;
use datafusion_expr::{Expr, Like, lit};
use memchr::memmem::Finder;
use understudy_values::{Result, SqlType, checkpoint};

use super::{Call, Kernel, Library, Returns, call};

const LIKE: &str = "like_any_pattern";
const ILIKE: &str = "ilike_any_pattern";
/// `LIKE` with a constant pattern whose only wildcard is `%`, and which has at least one.
const LIKE_PIECES: &str = "like_pieces";

/// The functions that stand for `LIKE` or `ILIKE` in a plan.
pub const LIKE_FUNCTIONS: [&str; 3] = [LIKE, ILIKE, LIKE_PIECES];

const MAX_SHORT_PATTERN_BYTES: usize = 128;
const STEPS_BETWEEN_CHECKPOINTS: usize = 1 << 16;

pub(super) fn declare(library: &mut Library) {
    let kernel = |name: &str, run: fn(&Call) -> Result<ArrayRef>| {
        Kernel::new(name.to_owned(), Returns::Always(SqlType::Bool), run).strict()
    };
    library.add(kernel(LIKE_PIECES, like_pieces).failing(crate::Failure::Never));
    // A pattern may become constant later, as a parameter does.
    library.add(
        kernel(LIKE, |call| match_rows(call, false))
            .simplified_by(|arguments| specialized(&arguments[0], &arguments[1], false)),
    );
    library.add(
        kernel(ILIKE, |call| match_rows(call, true))
            .simplified_by(|arguments| specialized(&arguments[0], &arguments[1], true)),
    );
}

/// The expression for `text LIKE pattern`, or for `ILIKE` if it `ignores_case`.
pub fn like(text: Expr, pattern: Expr, ignores_case: bool) -> Expr {
    specialized(&text, &pattern, ignores_case)
        .unwrap_or_else(|| call(if ignores_case { ILIKE } else { LIKE }, [text, pattern]))
}

/// A quicker form, if the pattern is a constant that allows one.
fn specialized(text: &Expr, pattern: &Expr, ignores_case: bool) -> Option<Expr> {
    let constant = pattern.as_literal()?.try_as_str()??;
    let is_short = constant.len() <= MAX_SHORT_PATTERN_BYTES;
    // Arrow folds case by other rules than `lower`, by which PostgreSQL defines `ILIKE`.
    if ignores_case {
        let lower = |value: Expr| call("lower_text", [value]);
        let pattern = || lit(ScalarValue::Utf8View(Some(constant.to_owned())));
        return is_short.then(|| like(lower(text.clone()), lower(pattern()), false));
    }
    let has_only_percents = !constant.contains(['_', '\\']);
    let inner = constant.strip_prefix('%').unwrap_or(constant);
    let is_one_piece = !inner.strip_suffix('%').unwrap_or(inner).contains('%');
    if is_short && has_only_percents && constant.trim_matches('%').contains('%') {
        Some(call(LIKE_PIECES, [text.clone(), pattern.clone()]))
    } else if is_short || (has_only_percents && is_one_piece) {
        let (text, pattern) = (Box::new(text.clone()), Box::new(pattern.clone()));
        Some(Expr::Like(Like::new(false, text, pattern, None, false)))
    } else {
        None
    }
}

/// Searching for each piece in turn is several times quicker than the regular expression that Arrow
/// would build.
fn like_pieces(call: &Call) -> Result<ArrayRef> {
    let (text, pattern) = (call.argument::<&str>(0)?, call.argument::<&str>(1)?(0));
    let (start, rest) = pattern.split_once('%').unwrap_or((pattern, ""));
    let (middle, end) = rest.rsplit_once('%').unwrap_or(("", rest));
    let pieces: Vec<_> =
        middle.split('%').filter(|piece| !piece.is_empty()).map(Finder::new).collect();
    let matches = |text: &str| {
        let text = if start.is_empty() { text } else { text.strip_prefix(start)? };
        let text = if end.is_empty() { text } else { text.strip_suffix(end)? };
        let after = |from: usize, piece: &Finder| {
            Some(from + piece.find(&text.as_bytes()[from..])? + piece.needle().len())
        };
        pieces.iter().try_fold(0, after)
    };
    call.rows(|row| Ok(Some(matches(text(row)).is_some())))
}

fn match_rows(call: &Call, ignores_case: bool) -> Result<ArrayRef> {
    let (text, pattern) = (call.argument::<&str>(0)?, call.argument::<&str>(1)?);
    call.rows(|row| is_match(text(row), pattern(row), ignores_case).map(Some))
}

/// After a mismatch only the latest `%` needs to take more of the text: whatever an earlier one
/// could take, it can take instead.
fn is_match(text: &str, pattern: &str, ignores_case: bool) -> Result<bool> {
    let lower = |character: char| character.to_lowercase().next();
    let (mut text, mut pattern) = (text.chars(), pattern.chars());
    // The text that the latest `%` has not taken, and the pattern that follows it.
    let mut retry = None;
    let mut steps = 0;
    loop {
        steps += 1;
        if steps % STEPS_BETWEEN_CHECKPOINTS == 0 {
            checkpoint()?;
        }
        let fits = match pattern.next() {
            Some('%') if pattern.as_str().is_empty() => return Ok(true),
            Some('%') => {
                retry = Some((text.clone(), pattern.clone()));
                true
            }
            Some('_') => text.next().is_some(),
            Some(next) => {
                let wanted = if next == '\\' { pattern.next().unwrap_or(next) } else { next };
                let Some(found) = text.next() else { return Ok(false) };
                found == wanted || (ignores_case && lower(found) == lower(wanted))
            }
            None if text.as_str().is_empty() => return Ok(true),
            None => false,
        };
        if !fits {
            let Some((untaken, following)) = &mut retry else { return Ok(false) };
            if untaken.next().is_none() {
                return Ok(false);
            }
            (text, pattern) = (untaken.clone(), following.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::StringArray;
    use arrow::compute::kernels::comparison;
    use datafusion_expr::col;

    use super::*;

    /// Every sequence of up to four of the parts.
    fn sequences(parts: &[&str]) -> Vec<String> {
        (0..4).fold(vec![String::new()], |shorter, _| {
            let longer = shorter.iter().flat_map(|it| parts.iter().map(move |p| it.clone() + p));
            longer.chain([String::new()]).collect()
        })
    }

    #[test]
    fn the_matcher_agrees_with_arrow() {
        let texts = sequences(&["a", "é", "É", "%"]);
        let column = StringArray::from(texts.clone());
        for pattern in sequences(&["a", "é", "%", "_", r"\%"]) {
            let constant = StringArray::new_scalar(&pattern);
            let exact = comparison::like(&column, &constant).unwrap();
            let any_case = comparison::ilike(&column, &constant).unwrap();
            for (row, text) in texts.iter().enumerate() {
                let ours = [false, true].map(|case| is_match(text, &pattern, case).unwrap());
                assert_eq!(ours, [exact.value(row), any_case.value(row)], "{text} {pattern}");
            }
        }
    }

    #[test]
    fn arrow_is_given_only_short_or_plain_constants() {
        let long = "a".repeat(MAX_SHORT_PATTERN_BYTES);
        let is_arrows = |pattern, case| matches!(like(col("t"), pattern, case), Expr::Like(_));
        assert!(is_arrows(lit("a_b%"), false) && is_arrows(lit("a_b%"), true));
        assert!(is_arrows(lit(format!("%{long}%")), false));
        assert!(!is_arrows(lit(format!("%{long}%")), true));
        assert!(!is_arrows(lit(format!("%%{long}")), false));
        assert!(!is_arrows(lit(format!("{long}_")), false));
        assert!(!is_arrows(col("pattern"), false));
    }
}
