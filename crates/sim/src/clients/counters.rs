//! Inserts and additions that collide, on a few rows that others lock, replace and select.
//!
//! Additions change the band as well as the amount, so that rows move in and out of what is read
//! and of what is locked.

use futures::future::join;
use tokio::time::timeout;
use understudy_rows::TableId;
use understudy_transaction::{BulkAction, LockMode, Result};

use super::session::Session;
use super::workloads::write_canaries;
use crate::history::{Kind, Operated, WhenTaken};
use crate::tables::{BANDS, CANARIES, COUNTERS, Item, Selection};

const COUNTER_COUNT: i64 = 5;

fn some_counters(session: &Session) -> Vec<i64> {
    let mut keys = session.dice.shuffled(0..COUNTER_COUNT);
    keys.truncate(session.dice.pick(&[1, 1, 2, 3]));
    keys
}

pub async fn operate(session: &mut Session, table: TableId, keys: &[i64]) -> Result<()> {
    session.operate(some_statement(session, table, keys)).await
}

/// An insert, an upsert or an update of these keys, which must leave some least amount.
fn some_statement(session: &Session, table: TableId, keys: &[i64]) -> Operated {
    let dice = &session.dice;
    let (inserts, when_taken) = dice.pick(&[
        (true, WhenTaken::Fail),
        (true, WhenTaken::Skip),
        (true, WhenTaken::Add),
        (true, WhenTaken::Add),
        (false, WhenTaken::Add),
        (false, WhenTaken::Add),
        (false, WhenTaken::Add),
        (false, WhenTaken::Add),
    ]);
    let amount = || dice.below(20) - if inserts { 0 } else { 12 };
    let items = keys.iter().map(|&key| Item::new(key, dice.below(BANDS), amount())).collect();
    let band_step = dice.pick(&[None, None, Some(-1), Some(1)]);
    let minimum = dice.pick(&[0, 0, 0, 15]);
    Operated { table, items, inserts, when_taken, band_step, minimum }
}

/// Sends several statements at once, as a basket does: inserts, and then batches of one statement
/// for the counters. Some keys have no row, or have one already.
pub async fn pipeline(session: &mut Session) -> Result<()> {
    let dice = session.dice.clone();
    if dice.percent(15) {
        session.savepoint().await?;
    }
    let insert = |key| {
        let (table, items, when_taken) = (CANARIES, vec![Item::new(key, 0, 0)], WhenTaken::Fail);
        Operated { table, items, inserts: true, when_taken, band_step: None, minimum: 0 }
    };
    let mut statements =
        Vec::from_iter((0..dice.below(5)).map(|_| insert(session.system.unique())));
    for _ in 0..dice.pick(&[1, 1, 1, 2]) {
        let mut keys = some_counters(session);
        keys.extend(dice.percent(50).then(|| COUNTER_COUNT + dice.below(COUNTER_COUNT)));
        let whole = some_statement(session, COUNTERS, &keys);
        let parts = whole.items.chunks(dice.pick(&[1, 1, 2]));
        statements.extend(parts.map(|items| Operated { items: items.to_vec(), ..whole.clone() }));
    }
    session.operate_together(statements).await
}

/// Sends operations, and may come back to their rows.
pub async fn count(session: &mut Session) -> Result<()> {
    for _ in 0..session.dice.pick(&[1, 1, 1, 2]) {
        let keys = some_counters(session);
        operate(session, COUNTERS, &keys).await?;
        session.think().await;
        match session.dice.roll(0..=11) {
            0 | 1 => drop(session.get(COUNTERS, &keys[..1]).await?),
            2 => drop(session.get(COUNTERS, &some_counters(session)).await?),
            3 => drop(session.select(COUNTERS, Selection::Band(session.dice.below(BANDS))).await?),
            _ => {}
        }
    }
    Ok(())
}

/// Two transactions add to one row and ask for it back. One gives up waiting, and commits first if
/// it is allowed to.
pub async fn cut_short(session: &mut Session) -> Result<()> {
    let (mut impatient, key) = (session.begin_another(Kind::Contended), some_counters(session)[0]);
    // It may have to wait until this transaction is over.
    session.host().spawn(async move {
        let statements = give_up_on_lock(&mut impatient, key).await;
        _ = impatient.finish(statements).await;
    });
    session.add(COUNTERS, &[(key, 1)]).await?;
    session.get(COUNTERS, &[key]).await?;
    session.dice.sleep_ms(0..=100).await;
    Ok(())
}

async fn give_up_on_lock(session: &mut Session, key: i64) -> Result<()> {
    session.add(COUNTERS, &[(key, 1)]).await?;
    session.savepoint().await?;
    session.dice.sleep_ms(0..=10).await;
    _ = timeout(session.dice.milliseconds(1..=30), session.lock(COUNTERS, &[key])).await;
    session.roll_back_to_savepoint().await
}

/// Two transactions each take more than half of what a counter holds, which only one may do.
pub async fn overdraw(session: &mut Session) -> Result<()> {
    let key = some_counters(session)[0];
    let Some(counter) = session.get(COUNTERS, &[key]).await?.remove(0) else { return Ok(()) };
    let withdraw = async |mut session: Session| {
        let (table, items) = (COUNTERS, vec![Item::new(key, 0, -counter.amount / 2 - 1)]);
        let when_taken = WhenTaken::Add;
        let update =
            Operated { table, items, inserts: false, when_taken, band_step: None, minimum: 0 };
        let statements = session.operate(update).await;
        session.finish_carelessly(statements).await;
    };
    let [one, other] = [(); 2].map(|()| session.begin_another(Kind::Contended));
    join(withdraw(one), withdraw(other)).await;
    Ok(())
}

/// Replaces or deletes counters, under key locks or under a range.
pub async fn reset(session: &mut Session) -> Result<()> {
    if session.dice.percent(60) {
        let keys = some_counters(session);
        session.lock(COUNTERS, &keys).await?;
        session.think().await;
        for key in keys {
            match session.dice.roll(0..=2) {
                0 => session.delete(COUNTERS, key),
                1 => session.put(COUNTERS, Item::new(key, 1, session.dice.below(30))),
                _ => {}
            }
        }
        return write_canaries(session, vec![session.system.unique()]).await;
    }
    let band = Selection::Band(session.dice.below(BANDS));
    session.lock_where(COUNTERS, &band, LockMode::Exclusive).await?;
    let mut items = session.select(COUNTERS, band).await?;
    items.iter_mut().for_each(|item| item.amount /= 2);
    session.bulk(COUNTERS, BulkAction::Replace, items).await
}

/// Writes on the strength of what a band holds, with a shared lock on it or with validation.
pub async fn act_on_band(session: &mut Session) -> Result<()> {
    let band = Selection::Band(session.dice.below(BANDS));
    if session.dice.percent(40) {
        session.lock_where(COUNTERS, &band, LockMode::Shared).await?;
    }
    session.select(COUNTERS, band).await?;
    session.think().await;
    write_canaries(session, vec![session.system.unique()]).await
}
