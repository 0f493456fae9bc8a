//! The checkers, and the ways in which a run can fail them.

mod cycles;
mod past;
mod serial;
mod service;
#[cfg(test)]
mod tests;
mod unchanged;

pub use past::{PastAnswer, TimeOfDay, past};
pub use service::{Stalls, service};
pub use unchanged::{Unchanged, unchanged};

use crate::history::{PastRead, Record, Step};
use crate::observer;
use crate::tables::{ACCOUNT_COUNT, ACCOUNTS, OPENING_BALANCE, Selection};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    /// Promises 1, 2 and 4: a lost commit, a stale copy and a dirty read all end as somebody's
    /// wrong answer.
    #[error("wrong answer: {0}")]
    WrongAnswer(String),
    #[error("dependency cycle: {0}")]
    Cycle(String),
    /// Promise 3.
    #[error("refused: {0}")]
    Refused(String),
    #[error("stalled: {0}")]
    Stalled(String),
    #[error("the copies differ: {0}")]
    CopiesDiffer(String),
    #[error("no convergence: {0}")]
    NoConvergence(String),
    #[error("logged an error: {0}")]
    LoggedError(String),
    #[error("{0}")]
    Panic(String),
}

/// Checks all that the clients read. Commits in doubt have known outcomes only if the system
/// `settled`.
pub fn answers(
    history: &[Record],
    past_reads: &[PastRead],
    settled: bool,
) -> Result<(), Violation> {
    totals(history)?;
    cycles::check(history)?;
    serial::check(history, past_reads, observer::commit_of).or_else(|violation| {
        let explained = !settled && history.iter().any(Record::is_in_doubt);
        if explained { Ok(()) } else { Err(violation) }
    })
}

/// Transfers make and lose no money, so every look at all the accounts finds the same sum.
fn totals(history: &[Record]) -> Result<(), Violation> {
    for record in history {
        for step in &record.steps {
            if let Step::Read { table: ACCOUNTS, selection: Selection::All, items } = step
                && let total = items.iter().map(|account| account.amount).sum::<i64>()
                && total != ACCOUNT_COUNT * OPENING_BALANCE
            {
                let number = record.number;
                return Err(Violation::WrongAnswer(format!(
                    "transaction {number} found a total of {total}"
                )));
            }
        }
    }
    Ok(())
}
