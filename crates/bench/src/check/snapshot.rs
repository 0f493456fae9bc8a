//! The search for a snapshot that explains an answer.
//!
//! A live answer is right if there is one instant, between asking and being answered, at which it
//! was true. At any instant a transaction is surely visible (acknowledged), surely not (`COMMIT`
//! not yet sent), or in flight, and then it is wholly visible or wholly not. Only a handful are in
//! flight at once, however long the query ran, so trying their subsets is cheap. All rows must be
//! explained at the same instant.
//!
//! When a stall leaves dozens in flight for one row, the search may run out of steps. The row is
//! then known only to lie between the least and the most that they allow, and the verdict says so.

use std::collections::BTreeMap;
use std::time::Duration;

use super::effect::Effect;
use crate::totals::{Rows, Totals};

const STEPS_PER_SEARCH: u32 = 200_000;

/// From worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Wrong,
    WithinBounds,
    Exact,
}

/// A transaction whose commit overlapped the query.
pub struct Candidate {
    pub sent: Duration,
    pub acknowledged: Duration,
    pub effect: Effect,
}

/// One row of the answer, at one instant.
#[derive(Default)]
struct Row {
    /// What the transactions in flight have to account for.
    unexplained: Totals,
    in_flight: Vec<Totals>,
    /// Known until the row next changes.
    verdict: Option<Verdict>,
}

/// `unexplained` is the answer less the loaded data and every transaction acknowledged before it
/// was asked.
pub fn explain(unexplained: &Rows, candidates: &[Candidate], answered: Duration) -> Verdict {
    let mut rows: BTreeMap<i64, Row> = BTreeMap::new();
    for (key, totals) in unexplained {
        rows.entry(*key).or_default().unexplained = *totals;
    }
    // At equal times sending sorts first, which is the lenient order.
    let sendings = candidates.iter().map(|candidate| (candidate.sent, false, candidate.effect));
    let acknowledgements =
        candidates.iter().map(|candidate| (candidate.acknowledged, true, candidate.effect));
    let mut events: Vec<_> =
        sendings.chain(acknowledgements).filter(|(time, ..)| *time <= answered).collect();
    events.sort_unstable_by_key(|(time, is_acknowledgement, _)| (*time, *is_acknowledgement));

    let mut best = Verdict::Wrong;
    let mut has_new_choices = true;
    for (_, is_acknowledgement, (key, totals)) in events {
        // An acknowledgement takes a choice away, so the instants just before one are the only ones
        // to try.
        if is_acknowledgement && has_new_choices {
            best = best.max(verdict_now(&mut rows));
            if best == Verdict::Exact {
                return best;
            }
        }
        has_new_choices = !is_acknowledgement;
        let row = rows.entry(key).or_default();
        row.verdict = None;
        if is_acknowledgement {
            let position = row.in_flight.iter().position(|other| *other == totals);
            row.in_flight.remove(position.expect("a commit is sent before it is acknowledged"));
            row.unexplained -= totals;
        } else {
            row.in_flight.push(totals);
        }
    }
    if has_new_choices { best.max(verdict_now(&mut rows)) } else { best }
}

fn verdict_now(rows: &mut BTreeMap<i64, Row>) -> Verdict {
    if rows.values().any(|row| row.verdict == Some(Verdict::Wrong)) {
        return Verdict::Wrong;
    }
    let mut worst = Verdict::Exact;
    for row in rows.values_mut() {
        worst = worst
            .min(*row.verdict.get_or_insert_with(|| some_subset(&row.in_flight, row.unexplained)));
        if worst == Verdict::Wrong {
            break;
        }
    }
    worst
}

/// Whether some of `choices` add up to `target`.
fn some_subset(choices: &[Totals], target: Totals) -> Verdict {
    // bounds[i] holds the least and the most that the choices from i on can add.
    let mut bounds = vec![(Totals::ZERO, Totals::ZERO); choices.len() + 1];
    for (index, choice) in choices.iter().enumerate().rev() {
        let (least, most) = bounds[index + 1];
        bounds[index] = (
            least + choice.combine(Totals::ZERO, i64::min),
            most + choice.combine(Totals::ZERO, i64::max),
        );
    }
    let mut open = vec![(0, target)];
    for _ in 0..STEPS_PER_SEARCH {
        let Some((index, left)) = open.pop() else { return Verdict::Wrong };
        if left == Totals::ZERO {
            return Verdict::Exact;
        }
        let (least, most) = bounds[index];
        if (0..3).all(|column| (least.0[column]..=most.0[column]).contains(&left.0[column])) {
            // Commits mostly become visible in the order they were sent, so taking one is tried
            // first.
            open.push((index + 1, left));
            open.push((index + 1, left - choices[index]));
        }
    }
    Verdict::WithinBounds
}
