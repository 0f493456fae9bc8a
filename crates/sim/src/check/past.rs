//! One time of day has one answer, with every commit that was acknowledged before it and none that
//! began after it.

use std::collections::BTreeMap;

use tokio::time::Instant;
use understudy_placement::Timestamp;
use understudy_rows::TableId;

use super::{Stalls, Violation};
use crate::history::{Record, Step};
use crate::plan::Plan;
use crate::tables::Item;

#[derive(Clone, Copy, Debug)]
pub struct TimeOfDay {
    /// By a right clock, in microseconds.
    pub shown: i64,
    pub truly: Instant,
}

/// The rows that a table was said to have had at a time. That they are the rows of the timestamp
/// `as_of` is checked with all other reads.
#[derive(Clone, Debug)]
pub struct PastAnswer {
    pub table: TableId,
    pub time: TimeOfDay,
    pub as_of: Timestamp,
    /// The commits up to there that were left out.
    pub without: Vec<Timestamp>,
    pub items: Vec<Item>,
}

pub fn past(
    history: &[Record],
    answers: &[PastAnswer],
    plan: &Plan,
    stalls: &Stalls,
) -> Result<(), Violation> {
    let mut first_answers = BTreeMap::new();
    for PastAnswer { table, time, as_of, without, items } in answers {
        let wrong = |what| Err(Violation::WrongAnswer(format!("{table} as of {time:?} {what}")));
        let first = *first_answers.entry((table, time.shown)).or_insert(items);
        if first != items {
            return wrong(format!("had {} rows, and later {} others", first.len(), items.len()));
        }
        // Times go by the council's clock, so a wrong one moves them.
        for record in history.iter().filter(|_| !plan.has_wrong_clocks) {
            let (timestamp, life) = (record.timestamp(|_| None), stalls.lives.get(&record.number));
            let Some((timestamp, life)) = timestamp.zip(life) else { continue };
            let writes = |step: &Step| matches!(step, Step::Put { table: it, .. } if it == table);
            let is_shown = timestamp <= *as_of && !without.contains(&timestamp);
            if *life.end() < time.truly && !is_shown && record.steps.iter().any(writes) {
                return wrong(format!("lacked transaction {}", record.number));
            }
            if *life.start() > time.truly && is_shown && record.steps.iter().any(writes) {
                return wrong(format!("showed the later transaction {}", record.number));
            }
        }
    }
    Ok(())
}
