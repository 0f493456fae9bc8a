//! Counting and logging the statements that fail.
//!
//! A line of the log is short, holds no password, and is paid for from its user's allowance, so
//! that nobody can fill the disk or crowd out the failures of others. The counts leave nothing out.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use understudy_values::SqlError;

use crate::allowances::Allowances;

/// The most that is logged of a statement, or of an error's message.
const MAX_TEXT_BYTES: usize = 256;

/// A password can follow any of these words, even in a statement that is misspelled.
const SENSITIVE_WORDS: [&str; 4] = ["user", "role", "password", "secret"];
/// The classes of SQLSTATE whose messages describe the system, and never quote a statement.
const OPERATIONAL_CLASSES: [&str; 5] = ["25", "40", "53", "57", "58"];

// The log and the metrics are the process's own, and so are these.
static COUNTS: Mutex<BTreeMap<String, u64>> = Mutex::new(BTreeMap::new());
static ALLOWANCES: LazyLock<Allowances<String>> =
    LazyLock::new(|| Allowances::new(100, Duration::from_secs(10)));

/// How many statements have failed in this process, by the first two characters of their SQLSTATE.
pub fn errors_by_class() -> BTreeMap<String, u64> {
    COUNTS.lock().clone()
}

/// The beginning of a statement, kept in case it fails. The default stands for an unknown one.
#[derive(Clone, Default)]
pub struct Excerpt {
    text: Arc<str>,
    is_whole: bool,
}

impl Excerpt {
    pub fn of(statement: &str) -> Excerpt {
        Excerpt { text: truncated(statement).into(), is_whole: statement.len() <= MAX_TEXT_BYTES }
    }

    /// The statement, unless it was too long to keep.
    pub fn whole(&self) -> Option<&str> {
        self.is_whole.then_some(&self.text)
    }

    /// What others may be shown of the statement, and of the message of its error.
    pub fn shown_with<'e>(&self, error: &'e SqlError) -> (String, Option<&'e str>) {
        let (text, is_whole) = self.redacted();
        // A message may quote the part of the statement that is withheld.
        let is_operational =
            OPERATIONAL_CLASSES.iter().any(|it| error.state.code().starts_with(it));
        let reason = (is_whole || is_operational).then(|| truncated(&error.message));
        (if is_whole { text.to_owned() } else { format!("{text} ...") }, reason)
    }

    /// The part that may be logged, and whether that is the whole statement.
    fn redacted(&self) -> (&str, bool) {
        let is_separator = |character: char| !character.is_ascii_alphanumeric() && character != '_';
        let mut end = 0;
        for piece in self.text.split_inclusive(is_separator) {
            let word = piece.trim_end_matches(is_separator);
            if SENSITIVE_WORDS.iter().any(|sensitive| word.eq_ignore_ascii_case(sensitive)) {
                return (&self.text[..end + word.len()], false);
            }
            end += piece.len();
        }
        (&self.text, self.is_whole)
    }
}

/// Counts a failure, and logs it if the user's allowance permits.
pub fn record(user: &str, statement: &Excerpt, error: &SqlError) {
    let sqlstate = error.state.code();
    let class = sqlstate.get(..2).unwrap_or("XX");
    *COUNTS.lock().entry(class.to_owned()).or_default() += 1;

    let Some(omitted) = ALLOWANCES.spend(&user.to_owned()) else { return };
    let (statement, reason) = statement.shown_with(error);
    tracing::warn!(user, sqlstate, statement, reason, omitted, "a statement failed");
}

fn truncated(text: &str) -> &str {
    &text[..text.floor_char_boundary(MAX_TEXT_BYTES)]
}
