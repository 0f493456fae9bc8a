//! Filling one table from another that keeps changing, by a user who may not lock the source.
//!
//! Such a transaction commits at its snapshot. That goes wrong if a reader has seen a later state
//! of the source beside the old target, so the readers here look at both, some time apart.

use understudy_rows::TableId;
use understudy_transaction::{BulkAction, LockMode, Result};

use super::session::Session;
use super::workloads::{TABLE_NAMES, write_canaries};
use crate::history::Kind;
use crate::tables::{ACCOUNTS, Item, Selection, TOTALS, unshared_table};

/// One or two `INSERT .. SELECT` into tables that others use too.
pub async fn fill_totals(session: &mut Session) -> Result<()> {
    session.forbid_read_locks();
    if session.dice.percent(30) {
        // It cannot move its snapshot after this, so the gateways must say who has read its target.
        session.select(ACCOUNTS, Selection::All).await?;
        pause(session).await;
    }
    for _ in 0..session.dice.roll(1..=2) {
        let target = session.dice.pick(&TOTALS);
        if session.dice.percent(40) {
            session.lock_where(target, &Selection::All, LockMode::Exclusive).await?;
            let old = session.select(target, Selection::All).await?;
            session.delete_where(target, &Selection::All, old).await?;
        }
        // One filler's target may be another's source.
        let source = session.dice.pick(&[ACCOUNTS, ACCOUNTS, ACCOUNTS, TOTALS[0]]);
        insert_select(session, target, source).await?;
        pause(session).await;
    }
    Ok(())
}

/// `TRUNCATE` and then `INSERT .. SELECT`, which replaces the table's catalog entry.
pub async fn refill(session: &mut Session) -> Result<()> {
    session.forbid_read_locks();
    let name = session.dice.below(TABLE_NAMES);
    if session.look_up(name).await?.is_none() {
        return Ok(());
    }
    let table = session.create_table(name).await?;
    insert_select(session, table, ACCOUNTS).await?;
    pause(session).await;
    Ok(())
}

/// Nobody else uses the target, so this must succeed through every fault that is tolerated.
pub async fn fill_unshared(session: &mut Session) -> Result<()> {
    let (target, mut filler) =
        (unshared_table(session.system.unique()), session.begin_another(Kind::Uncontended));
    filler.forbid_read_locks();
    let statements = insert_select(&mut filler, target, ACCOUNTS).await;
    filler.dice.sleep_ms(0..=filler.dice.pick(&[30, 300, 2_000])).await;
    // This snapshot lies between the filler's snapshot and its commit, and must get the new rows.
    let source = session.select(ACCOUNTS, Selection::All).await;
    _ = filler.finish(statements).await;
    source.and(session.select(target, Selection::All).await).map(drop)
}

/// The target's only other user reads it before the filler commits, and either before or after it
/// is reserved. Several fillers of one table mostly fail each other, and so would seldom show this.
pub async fn read_during_fill(session: &mut Session) -> Result<()> {
    let (target, mut filler) =
        (unshared_table(session.system.unique()), session.begin_another(Kind::Contended));
    filler.forbid_read_locks();
    let reserves_late = session.dice.percent(50);
    let mut statements = match reserves_late {
        true => filler.select(ACCOUNTS, Selection::All).await.map(drop),
        false => insert_select(&mut filler, target, ACCOUNTS).await,
    };
    pause(&filler).await;
    session.select(ACCOUNTS, Selection::All).await?;
    session.select(target, Selection::All).await?;
    if reserves_late && statements.is_ok() {
        statements = insert_select(&mut filler, target, ACCOUNTS).await;
    }
    _ = filler.finish(statements).await;
    Ok(())
}

/// Two fillers insert different rows into one table, and both must commit. Now and then another
/// finds a key vacant, by a lock or by an insert that it rolls back. Its filler must then fail.
pub async fn share_target(session: &mut Session) -> Result<()> {
    let (target, is_looked_at) =
        (unshared_table(session.system.unique()), session.dice.percent(40));
    let kind = if is_looked_at { Kind::Contended } else { Kind::Uncontended };
    let mut fillers = Vec::new();
    for _ in 0..2 {
        let mut filler = session.begin_another(kind);
        filler.forbid_read_locks();
        let statements = insert_select(&mut filler, target, ACCOUNTS).await;
        pause(&filler).await;
        fillers.push((filler, statements));
    }
    if is_looked_at {
        let mut looker = session.begin_another(Kind::Contended);
        if session.dice.percent(50) {
            let looking = async {
                looker.lock(target, &[0]).await?;
                write_canaries(&mut looker, vec![session.system.unique()]).await
            };
            let statements = looking.await;
            _ = looker.finish(statements).await;
        } else {
            _ = looker.bulk(target, BulkAction::Insert, vec![Item::default()]).await;
            drop(looker);
        }
        let (filler, statements) = &mut fillers[0];
        if statements.is_ok() {
            *statements = filler.bulk(target, BulkAction::Insert, vec![Item::default()]).await;
        }
    }
    let mut has_failed = false;
    for (filler, statements) in session.dice.shuffled(fillers) {
        // The keys of one that is rolled back have been read.
        if has_failed {
            filler.expect_contention();
        }
        has_failed |= filler.finish(statements).await.is_err();
    }
    session.select(target, Selection::All).await.map(drop)
}

/// Reads the source and a target. The second read may come after a filler has committed.
pub async fn compare(session: &mut Session) -> Result<()> {
    session.select(ACCOUNTS, Selection::All).await?;
    pause(session).await;
    let target = match session.dice.percent(60) {
        true => Some(session.dice.pick(&TOTALS)),
        false => session.look_up(session.dice.below(TABLE_NAMES)).await?,
    };
    match target {
        Some(target) => session.select(target, Selection::All).await.map(drop),
        None => Ok(()),
    }
}

/// Reads a target, with or without a lock, and then writes the source.
pub async fn act_on_totals(session: &mut Session) -> Result<()> {
    let target = session.dice.pick(&TOTALS);
    if session.dice.percent(50) {
        session.lock_where(target, &Selection::All, LockMode::Shared).await?;
    }
    session.select(target, Selection::All).await?;
    pause(session).await;
    let keys = session.dice.shuffled(0..4);
    for (account, change) in
        session.lock(ACCOUNTS, &keys[..2]).await?.into_iter().flatten().zip([-1, 1])
    {
        session.put(ACCOUNTS, Item { amount: account.amount + change, ..account });
    }
    Ok(())
}

pub async fn insert_select(session: &mut Session, target: TableId, source: TableId) -> Result<()> {
    session.begin_bulk(target).await?;
    let read = session.select(source, Selection::All).await?;
    let copy = |item: Item| Item::new(session.system.unique(), item.band, item.amount);
    let rows = read.into_iter().take(3).chain([Item::default()]).map(copy).collect();
    session.bulk(target, BulkAction::Insert, rows).await
}

pub async fn pause(session: &Session) {
    session.dice.sleep_ms(0..=session.dice.pick(&[0, 30, 100, 300])).await;
}
