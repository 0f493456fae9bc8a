//! Counting and logging the statements that fail.
//!
//! A line of the log is short, holds no password, and is paid for from its user's allowance, so
//! that nobody can fill the disk or crowd out the failures of others. The counts leave nothing out.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::time::Instant;
use understudy_values::SqlError;

/// The most that is logged of a statement, or of an error's message.
const MAX_TEXT_BYTES: usize = 256;
/// A user may have this many failures logged at once, and then one in each [`LINE_INTERVAL`].
const MAX_BURST: u32 = 100;
const LINE_INTERVAL: Duration = Duration::from_secs(10);
const MAX_USERS: usize = 16_384;

/// A password can follow any of these words, even in a statement that is misspelled.
const SENSITIVE_WORDS: [&str; 4] = ["user", "role", "password", "secret"];
/// The classes of SQLSTATE whose messages describe the system, and never quote a statement.
const OPERATIONAL_CLASSES: [&str; 5] = ["25", "40", "53", "57", "58"];

// The log and the metrics are the process's own, and so are these.
static COUNTS: Mutex<BTreeMap<String, u64>> = Mutex::new(BTreeMap::new());
static ALLOWANCES: LazyLock<Cache<String, Arc<Mutex<Allowance>>>> =
    LazyLock::new(|| Cache::new(MAX_USERS));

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

    let new = || Ok::<_, Infallible>(Arc::new(Mutex::new(Allowance::new(Instant::now()))));
    let Ok(allowance) = ALLOWANCES.get_or_insert_with(user, new);
    let Some(omitted) = allowance.lock().spend(Instant::now()) else { return };
    let (statement, reason) = statement.shown_with(error);
    tracing::warn!(user, sqlstate, statement, reason, omitted, "a statement failed");
}

fn truncated(text: &str) -> &str {
    &text[..text.floor_char_boundary(MAX_TEXT_BYTES)]
}

/// A token bucket, kept as the time at which it will be full again.
struct Allowance {
    full_at: Instant,
    omitted: u64,
}

impl Allowance {
    fn new(now: Instant) -> Allowance {
        Allowance { full_at: now, omitted: 0 }
    }

    /// If a line may be written, gives the number that were omitted since the last.
    fn spend(&mut self, now: Instant) -> Option<u64> {
        let full_at = self.full_at.max(now) + LINE_INTERVAL;
        if full_at > now + LINE_INTERVAL * MAX_BURST {
            self.omitted += 1;
            return None;
        }
        self.full_at = full_at;
        Some(std::mem::take(&mut self.omitted))
    }
}
