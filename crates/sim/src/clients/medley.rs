//! Transactions made of random statements. They mean nothing, but the serial replay can judge them
//! all the same.

use tokio::time::timeout;
use understudy_transaction::{BulkAction, LockMode, Result, TransactionError};

use super::counters::operate;
use super::session::Session;
use crate::tables::{BANDS, Item, SHIFTS, Selection};

pub async fn medley(session: &mut Session) -> Result<()> {
    let mut has_savepoint = false;
    for _ in 0..session.dice.roll(1..=6) {
        session.think().await;
        match session.dice.roll(0..=9) {
            0 | 1 => {
                session.savepoint().await?;
                has_savepoint = true;
            }
            2 if has_savepoint => session.roll_back_to_savepoint().await?,
            3 if has_savepoint => {
                _ = timeout(session.dice.milliseconds(0..=15), statement(session)).await;
                session.roll_back_to_savepoint().await?;
            }
            _ => match statement(session).await {
                Err(TransactionError::DuplicateKey { .. } | TransactionError::Deadlock)
                    if has_savepoint =>
                {
                    session.roll_back_to_savepoint().await?;
                }
                outcome => outcome?,
            },
        }
    }
    Ok(())
}

/// Now and then enough of them to make a segment.
fn some_keys(session: &Session) -> Vec<i64> {
    let mut keys = session.dice.shuffled(0..session.dice.pick(&[16, 64]));
    keys.truncate(session.dice.pick(&[1, 2, 4, 48]));
    keys
}

fn some_selection(session: &Session) -> Selection {
    match session.dice.roll(0..=4) {
        0 => Selection::All,
        1 | 2 => Selection::Keys(some_keys(session)),
        _ => Selection::Band(session.dice.below(BANDS)),
    }
}

fn new_item(session: &Session, key: i64) -> Item {
    Item::new(key, session.dice.below(BANDS), session.system.unique())
}

fn change_singly(session: &mut Session, keys: Vec<i64>) {
    for key in keys {
        match session.dice.roll(0..=3) {
            0 => {}
            1 => session.delete(SHIFTS, key),
            _ => session.put(SHIFTS, new_item(session, key)),
        }
    }
}

async fn statement(session: &mut Session) -> Result<()> {
    let (keys, selection) = (some_keys(session), some_selection(session));
    match session.dice.roll(0..=13) {
        0 => drop(session.get(SHIFTS, &keys).await?),
        1 | 2 => drop(session.select(SHIFTS, selection).await?),
        3 => session.lock_where(SHIFTS, &selection, LockMode::Shared).await?,
        4..=6 => {
            session.lock_to_change(SHIFTS, &keys).await?;
            change_singly(session, keys);
        }
        11.. => operate(session, SHIFTS, &keys).await?,
        7 => {
            let first = session.dice.below(4) * 16;
            let items = keys.iter().map(|key| new_item(session, first + key)).collect();
            session.bulk(SHIFTS, BulkAction::Insert, items).await?;
        }
        _ => {
            session.lock_where(SHIFTS, &selection, LockMode::Exclusive).await?;
            let found = session.select(SHIFTS, selection.clone()).await?;
            let renewed: Vec<_> = found.iter().map(|item| new_item(session, item.key)).collect();
            match session.dice.roll(0..=2) {
                0 => session.delete_where(SHIFTS, &selection, found).await?,
                1 => session.bulk(SHIFTS, BulkAction::Replace, renewed).await?,
                _ => change_singly(session, found.iter().map(|item| item.key).collect()),
            }
        }
    }
    Ok(())
}
