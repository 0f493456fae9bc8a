//! The checker, which verifies that every answer comes from a consistent snapshot that is not
//! stale.
//!
//! It runs after the load has ended, so that it takes nothing from the server being measured.
//!
//! A right answer is the sum of three things: the answer over the data as [`loaded`], the
//! [`effect`] of every transaction that was acknowledged before the query was sent, and the effects
//! of some of the transactions that overlapped the query. The checker subtracts the first two, and
//! [`snapshot`] must account for the rest. That catches a stale answer, part of a transaction, an
//! uncommitted or rolled-back row, and rows that were read at different instants. Finally
//! [`tables`] compares what is stored with what was acknowledged.
//!
//! It does not check that two overlapping queries agree on the order of commits that overlapped
//! them both.

mod effect;
mod loaded;
mod snapshot;
pub mod tables;
#[cfg(test)]
mod tests;

use std::iter::Peekable;
use std::time::Duration;
use std::vec;

use foldhash::HashMap;
use serde::Serialize;

use self::effect::Window;
use self::snapshot::{Candidate, Verdict};
use crate::grocery::sums::DataSet;
use crate::parallel;
use crate::record::{Answer, Commit, Tally, Work};
use crate::totals::{Rows, grouped};

/// How many answers are worked on at once, which bounds the memory that checking takes.
const ANSWERS_AT_ONCE: usize = 20_000;

#[derive(Debug, Default, Serialize)]
pub struct Checked {
    pub answers: usize,
    /// Answers that some transaction had changed, or was changing.
    pub live: usize,
    /// Answers given while a commit that affects them was in flight.
    pub racing: usize,
    /// Racing answers that are within the possible range, but with too many commits in flight to
    /// pin down.
    pub within_bounds_only: usize,
    pub wrong: Tally,
}

/// Adds the answers that no snapshot explains to those already known to be `wrong`.
pub fn answers(
    data: &DataSet,
    mut answers: Vec<Answer>,
    commit_log: &[Commit],
    wrong: Tally,
) -> Checked {
    answers.sort_by_key(|answer| answer.asked);
    let mut replay =
        Replay::new(data, commit_log, answers.iter().filter_map(|answer| Window::of(answer.query)));
    let mut checked = Checked { answers: answers.len(), wrong, ..Checked::default() };
    for answers in answers.chunks(ANSWERS_AT_ONCE) {
        let pasts: Vec<Past> = answers.iter().map(|answer| replay.at(answer)).collect();
        let findings =
            parallel::map(answers.len(), |index| judge(data, &answers[index], &pasts[index]));
        for ((answer, past), finding) in answers.iter().zip(&pasts).zip(findings) {
            checked.live += usize::from(finding.candidates > 0 || !past.settled.is_empty());
            checked.racing += usize::from(finding.candidates > 0);
            match finding.verdict {
                Verdict::Exact => {}
                Verdict::WithinBounds => checked.within_bounds_only += 1,
                Verdict::Wrong => checked.wrong.add(|| finding.describe(answer)),
            }
        }
    }
    checked
}

/// The commit log as it stood when one query was asked.
#[derive(Default)]
struct Past<'a> {
    /// The effect of everything acknowledged by then.
    settled: Rows,
    /// What was not yet acknowledged then, and was sent before the answer came.
    overlapping: Vec<&'a Commit>,
}

/// Steps through the commit log in time, keeping running totals for the windows that some query
/// looked through.
struct Replay<'a> {
    data: &'a DataSet,
    settled: HashMap<Window, Rows>,
    unacknowledged: Peekable<vec::IntoIter<&'a Commit>>,
    unsent: vec::IntoIter<&'a Commit>,
    in_flight: Vec<&'a Commit>,
}

impl<'a> Replay<'a> {
    fn new(
        data: &'a DataSet,
        commit_log: &'a [Commit],
        windows: impl Iterator<Item = Window>,
    ) -> Self {
        let in_order = |time: fn(&Commit) -> Duration| {
            let mut commits: Vec<&Commit> = commit_log.iter().collect();
            commits.sort_by_key(|commit| time(commit));
            commits.into_iter()
        };
        Self {
            data,
            settled: windows.map(|window| (window, Rows::new())).collect(),
            unacknowledged: in_order(|commit| commit.acknowledged).peekable(),
            unsent: in_order(|commit| commit.sent),
            in_flight: Vec::new(),
        }
    }

    /// Answers must come in the order they were asked.
    fn at(&mut self, answer: &Answer) -> Past<'a> {
        let Some(window) = Window::of(answer.query) else { return Past::default() };
        while let Some(commit) =
            self.unacknowledged.next_if(|commit| commit.acknowledged < answer.asked)
        {
            self.settle(&commit.work);
        }
        let newly_sent =
            self.unsent.as_slice().partition_point(|commit| commit.sent < answer.asked);
        self.in_flight.extend(self.unsent.by_ref().take(newly_sent));
        self.in_flight.retain(|commit| commit.acknowledged >= answer.asked);
        let later =
            self.unsent.as_slice().iter().take_while(|commit| commit.sent <= answer.answered);
        let overlapping = self.in_flight.iter().chain(later).copied();
        Past {
            settled: self.settled[&window].clone(),
            overlapping: overlapping.filter(|commit| window.may_show(&commit.work)).collect(),
        }
    }

    fn settle(&mut self, work: &Work) {
        match work {
            Work::Feed(change) => {
                for (sign, line) in change.signed_lines() {
                    for window in Window::showing(self.data, change.store, line) {
                        if let Some(rows) = self.settled.get_mut(&window) {
                            let (key, totals) = window.line_effect(change, line);
                            *rows.entry(key).or_default() += totals * sign;
                        }
                    }
                }
            }
            Work::Batch => {
                for (window, rows) in &mut self.settled {
                    if let Some((key, totals)) = window.effect(self.data, work) {
                        *rows.entry(key).or_default() += totals;
                    }
                }
            }
        }
    }
}

struct Finding {
    verdict: Verdict,
    unexplained: Rows,
    candidates: usize,
}

fn judge(data: &DataSet, answer: &Answer, past: &Past) -> Finding {
    let certain = loaded::answer(data, answer.query).into_iter().chain(past.settled.clone());
    let unexplained =
        grouped(answer.rows.iter().copied().chain(certain.map(|(key, totals)| (key, totals * -1))));
    let candidate = |commit: &&Commit| {
        let effect = Window::of(answer.query)?.effect(data, &commit.work)?;
        Some(Candidate { sent: commit.sent, acknowledged: commit.acknowledged, effect })
    };
    let candidates: Vec<Candidate> = past.overlapping.iter().filter_map(candidate).collect();
    let verdict = snapshot::explain(&unexplained, &candidates, answer.answered);
    Finding { verdict, unexplained, candidates: candidates.len() }
}

impl Finding {
    fn describe(&self, answer: &Answer) -> String {
        let excess: Vec<_> =
            self.unexplained.iter().take(4).map(|(key, totals)| (key, totals.0)).collect();
        format!(
            "{:?}, asked at {:.6} s and answered at {:.6} s with {} rows, \
             exceeds what was acknowledged before it by {excess:?} (key, columns), \
             which no snapshot of the {} commits that overlapped it explains",
            answer.query,
            answer.asked.as_secs_f64(),
            answer.answered.as_secs_f64(),
            answer.rows.len(),
            self.candidates,
        )
    }
}
