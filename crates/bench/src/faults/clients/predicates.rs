//! Work whose conflicts no lock on a row can find, because each transaction writes a row that the
//! others do not.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use super::session::{Outcome, Session};
use crate::error::Failure;
use crate::faults::history::{Fact, ListId};
use crate::faults::tables::SHIFTS;

const QUEUES_IN_USE: i64 = 2;
const TICKETS_PER_QUEUE: i64 = 24;

/// Counts a queue and joins its end. Two that miss each other's new row, a phantom, take the same
/// place.
pub async fn take_ticket(session: &mut Session) -> Outcome {
    let first = session.shared.tickets.fetch_add(1, Ordering::Relaxed) / TICKETS_PER_QUEUE;
    let (holder, queue) = (session.id, first + session.below(QUEUES_IN_USE));
    session.begin().await?;
    let source = if session.random.chance(0.25) {
        format!("SELECT {holder}, {queue}, count(*) FROM faults_ticket WHERE queue = {queue}")
    } else {
        let sql = format!("SELECT place, holder FROM faults_ticket WHERE queue = {queue}");
        let tickets = session.table(sql).await?;
        let place = tickets.len();
        saw_queue(session, queue, tickets);
        format!("VALUES ({holder}, {queue}, {place})")
    };
    let intent = Fact::Append(ListId::Queue(queue));
    session.change(1, format!("INSERT INTO faults_ticket {source}"), Some(intent)).await?;
    session.end_somehow().await
}

fn saw_queue(session: &mut Session, queue: i64, mut tickets: Vec<[i64; 2]>) {
    tickets.sort_unstable();
    let (places, holders): (Vec<i64>, _) =
        tickets.into_iter().map(|[place, holder]| (place, holder)).unzip();
    session.saw(Fact::List(ListId::Queue(queue), holders));
    session.saw(Fact::Places(places));
}

/// Lets a doctor go only if another stays on call. Write skew leaves nobody.
pub async fn swap_shift(session: &mut Session) -> Outcome {
    let shift = session.below(SHIFTS);
    session.begin().await?;
    let on_call = session
        .table(format!("SELECT id FROM faults_doctor WHERE shift = {shift} AND on_call = 1"))
        .await?;
    session.saw(Fact::OnCall(on_call.len() as i64));
    if on_call.len() > 1 {
        let [doctor] = *session.random.pick(&on_call);
        session
            .change(1, format!("UPDATE faults_doctor SET on_call = 0 WHERE id = {doctor}"), None)
            .await?;
    } else {
        session
            .command(&format!("UPDATE faults_doctor SET on_call = 1 WHERE shift = {shift}"))
            .await?;
    }
    session.end_somehow().await
}

pub async fn audit(session: &mut Session) -> Result<(), Failure> {
    for [on_call] in
        session.table("SELECT sum(on_call) FROM faults_doctor GROUP BY shift".into()).await?
    {
        session.saw(Fact::OnCall(on_call));
    }
    let mut queues: BTreeMap<i64, Vec<[i64; 2]>> = BTreeMap::new();
    for [queue, place, holder] in
        session.table("SELECT queue, place, holder FROM faults_ticket".into()).await?
    {
        queues.entry(queue).or_default().push([place, holder]);
    }
    queues.into_iter().for_each(|(queue, tickets)| saw_queue(session, queue, tickets));
    Ok(())
}
