//! Appending to lists and reading them. A list records the order of its writers, and a read of it
//! shows where in that order the reader comes.

use std::ops::Range;
use std::sync::atomic::Ordering;

use super::session::{Outcome, Session};
use crate::error::Failure;
use crate::faults::history::{Ending, Fact, ListId};

const LISTS_IN_USE: i64 = 12;
const APPENDS_PER_LIST: i64 = 24;

fn lists_in_use(session: &Session) -> Range<i64> {
    let first = 1 + session.shared.appends.load(Ordering::Relaxed) / APPENDS_PER_LIST;
    first..first + LISTS_IN_USE
}

pub async fn append(session: &mut Session) -> Outcome {
    let lists = lists_in_use(session);
    if session.random.chance(0.15) {
        session.shared.appends.fetch_add(1, Ordering::Relaxed);
        let list = lists.start + session.below(LISTS_IN_USE);
        return append_to(session, list).await.map(|()| Ending::Committed);
    }
    session.begin().await?;
    let mut written = Vec::new();
    for _ in 0..session.random.within(2..=4) {
        let list = lists.start + session.below(LISTS_IN_USE);
        match session.random.below(20) {
            0..10 if !written.contains(&list) => {
                session.shared.appends.fetch_add(1, Ordering::Relaxed);
                append_to(session, list).await?;
                written.push(list);
            }
            10 => append_and_undo(session, list).await?,
            11 => scan(session, list..list + 3).await?,
            _ => drop(read_one(session, list).await?),
        }
    }
    session.end_somehow().await
}

pub async fn read(session: &mut Session) -> Outcome {
    let lists = lists_in_use(session);
    if session.random.chance(0.3) {
        return scan(session, lists).await.map(|()| Ending::Committed);
    }
    session.begin().await?;
    for _ in 0..4 {
        let list = lists.start + session.below(LISTS_IN_USE);
        read_one(session, list).await?;
    }
    session.commit().await
}

/// Holds locks and uncommitted rows on several slices for long enough that most faults find it
/// open. Its lists are its own, so nothing excuses a conflict.
pub async fn linger(session: &mut Session) -> Outcome {
    let first = -8 * session.id;
    session.begin().await?;
    for list in first..first + 6 {
        append_to(session, list).await?;
        session.think(500).await;
        scan(session, first..list + 1).await?;
    }
    session.end_somehow().await
}

pub async fn audit(session: &mut Session) -> Result<(), Failure> {
    for mut row in session.query("SELECT id, elements FROM faults_list".into(), None).await? {
        session.saw(Fact::List(ListId::Row(row.remove(0)), row));
    }
    Ok(())
}

fn upsert(list: i64, element: i64) -> String {
    format!(
        "INSERT INTO faults_list VALUES ({list}, ' {element}') \
         ON CONFLICT (id) DO UPDATE SET elements = faults_list.elements || excluded.elements"
    )
}

pub async fn append_to(session: &mut Session, list: i64) -> Result<(), Failure> {
    let (sql, intent) = (upsert(list, session.id), Some(Fact::Append(ListId::Row(list))));
    if session.random.chance(0.5) {
        return session.change(1, sql, intent).await;
    }
    let elements = session.query(sql + " RETURNING elements", intent).await?.concat();
    session.saw(Fact::List(ListId::Row(list), elements));
    Ok(())
}

/// No transaction has a negative id, so the checker rejects any read that shows this element.
async fn append_and_undo(session: &mut Session, list: i64) -> Result<(), Failure> {
    session.command("SAVEPOINT before_mistake").await?;
    session.change(1, upsert(list, -session.id), None).await?;
    session.command("ROLLBACK TO SAVEPOINT before_mistake").await
}

/// Returns its length.
pub async fn read_one(session: &mut Session, list: i64) -> Result<usize, Failure> {
    let rows =
        session.query(format!("SELECT elements FROM faults_list WHERE id = {list}"), None).await?;
    session.saw(Fact::List(ListId::Row(list), rows.concat()));
    Ok(rows.iter().map(Vec::len).sum())
}

/// A list that the scan does not return was read as empty, and one returned twice has its elements
/// twice.
async fn scan(session: &mut Session, lists: Range<i64>) -> Result<(), Failure> {
    let sql = format!(
        "SELECT id, elements FROM faults_list WHERE id >= {} AND id < {}",
        lists.start, lists.end
    );
    let rows = session.query(sql, None).await?;
    for list in lists {
        let elements = rows.iter().filter(|row| row[0] == list).flat_map(|row| &row[1..]);
        session.saw(Fact::List(ListId::Row(list), elements.copied().collect()));
    }
    Ok(())
}
