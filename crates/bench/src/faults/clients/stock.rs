//! Batches that change every stock row and replace a copy of them all, under small writers and
//! under readers.
//!
//! Each batch also appends to one list. Whoever reads that list knows which batch every row must
//! show, and how many have changed it, so a row that was missed, changed twice or not undone stands
//! out.

use std::collections::BTreeMap;
use std::time::Duration;

use super::lists;
use super::session::{Numbers, Outcome, Session, fixed};
use crate::error::Failure;
use crate::faults::history::{Ending, Fact, StockGroup};
use crate::faults::tables::OPENING_QUANTITY;

/// A streamed result is read in this many gulps, over about two seconds.
const GULPS: i64 = 20;
const BETWEEN_GULPS: Duration = Duration::from_millis(100);

pub async fn batch(session: &mut Session) -> Outcome {
    let (id, rows) = (session.id, session.shared.batch_rows);
    session.begin().await?;
    lists::append_to(session, 0).await?;
    session
        .change(rows, format!("UPDATE faults_stock SET batch = {id}, changes = changes + 1"), None)
        .await?;
    if session.random.chance(0.3) {
        session.command("SAVEPOINT before_mistake").await?;
        session.change(rows / 2, "DELETE FROM faults_stock WHERE id % 2 = 1".into(), None).await?;
        session.command("ROLLBACK TO SAVEPOINT before_mistake").await?;
    }
    session.change(rows, "DELETE FROM faults_stock_copy".into(), None).await?;
    let changes = lists::read_one(session, 0).await?;
    if session.random.chance(0.3) {
        let text: String =
            (0..rows).map(|row| format!("{row}\t{id}\t{changes}\t{OPENING_QUANTITY}\n")).collect();
        session.copy_in("COPY faults_stock_copy FROM STDIN", text).await?;
    } else {
        session
            .change(rows, "INSERT INTO faults_stock_copy SELECT * FROM faults_stock".into(), None)
            .await?;
    }
    read_both_tables(session).await?;
    match session.random.below(10) {
        0..4 => {
            session.shared.rollbacks.notify_waiters();
            session.roll_back().await
        }
        4 => Ok(Ending::Vanished { in_doubt: false }),
        _ => session.commit().await,
    }
}

pub async fn move_some(session: &mut Session) -> Outcome {
    session.begin().await?;
    for sign in ['-', '+'] {
        let id = session.below(session.shared.batch_rows);
        session
            .change(
                1,
                format!("UPDATE faults_stock SET quantity = quantity {sign} 7 WHERE id = {id}"),
                None,
            )
            .await?;
    }
    session.end_somehow().await
}

/// Now and then it idles first, so that its snapshot is older than a batch, a compaction or a
/// failover.
pub async fn read(session: &mut Session) -> Outcome {
    session.begin().await?;
    lists::read_one(session, 0).await?;
    if session.rank == 1 && session.random.chance(0.5) {
        session.think(6000).await;
    }
    read_both_tables(session).await?;
    session.commit().await
}

pub async fn read_both_tables(session: &mut Session) -> Result<(), Failure> {
    let sums = "a.batch, a.changes, count(*), sum(a.id), sum(a.quantity)";
    // For the first join one side must travel between the workers, and for the second both.
    let joins = [
        "",
        "",
        "JOIN faults_stock b ON b.id = a.id",
        "JOIN faults_stock b ON b.id + 1 = a.id + 1",
    ];
    for (table, join) in [("faults_stock", ""), ("faults_stock_copy", *session.random.pick(&joins))]
    {
        let groups = session
            .table(format!("SELECT {sums} FROM {table} a {join} GROUP BY a.batch, a.changes"))
            .await?;
        let group = |[batch, changes, rows, sum_of_ids, quantity]: [i64; 5]| StockGroup {
            batch,
            changes,
            rows,
            sum_of_ids,
            quantity,
        };
        session.saw(Fact::Stock(groups.into_iter().map(group).collect()));
    }
    Ok(())
}

/// Reads every row slowly, padded so that the sockets cannot hold the result, and the query is
/// still running when a fault comes.
pub async fn stream(session: &mut Session) -> Outcome {
    let (gulp, mut taken) = (session.shared.batch_rows / GULPS, 0);
    let (mut groups, mut malformed) = (BTreeMap::<_, StockGroup>::new(), Ok(()));
    let take = |row: Numbers| {
        match fixed(row) {
            Ok([id, batch, changes, quantity]) => {
                let group = groups.entry((batch, changes)).or_default();
                (group.batch, group.changes) = (batch, changes);
                group.rows += 1;
                group.sum_of_ids += id;
                group.quantity += quantity;
            }
            Err(failure) => malformed = Err(failure),
        }
        taken += 1;
        (taken % gulp == 0).then_some(BETWEEN_GULPS)
    };
    session.begin().await?;
    lists::read_one(session, 0).await?;
    let order = session.random.pick(&["", "", " ORDER BY id"]);
    let sql =
        format!("SELECT id, batch, changes, quantity, repeat(' ', 400) FROM faults_stock{order}");
    session.stream(sql, None, take).await?;
    malformed?;
    session.saw(Fact::Stock(groups.into_values().collect()));
    session.commit().await
}
