//! The smallest reads and writes: one statement on one row, whose two workers are known.
//!
//! A counter has one writer, so these never queue behind each other. Whatever they wait for is a
//! stall, and whatever refuses them is the state of their own slice.

use super::session::{Outcome, Session};
use crate::error::Failure;
use crate::faults::history::{Ending, Fact};
use crate::faults::tables::COUNTERS;

pub async fn increment(session: &mut Session) -> Outcome {
    let writers = session.shared.incrementers as usize;
    let id = session.random.below((COUNTERS / writers) as u64) as usize * writers
        + session.rank as usize;
    let sql =
        format!("UPDATE faults_counter SET value = value + 1 WHERE id = {id} RETURNING value");
    let value = session.number(sql, Some(Fact::Increment(id))).await?;
    session.saw(Fact::Counter(id, value));
    Ok(Ending::Committed)
}

pub async fn read(session: &mut Session) -> Outcome {
    let id = session.random.below(COUNTERS as u64) as usize;
    let sql = format!("SELECT value FROM faults_counter WHERE id = {id}");
    let value = session.number(sql, Some(Fact::AskCounter(id))).await?;
    session.saw(Fact::Counter(id, value));
    Ok(Ending::Committed)
}

pub async fn audit(session: &mut Session) -> Result<(), Failure> {
    let values =
        session.query("SELECT value FROM faults_counter ORDER BY id".into(), None).await?.concat();
    if values.len() != COUNTERS {
        return Err(Failure::Wrong(format!(
            "there are {} counters, and not {COUNTERS}",
            values.len()
        )));
    }
    values.into_iter().enumerate().for_each(|(id, value)| session.saw(Fact::Counter(id, value)));
    Ok(())
}
