//! Transactions that mix DDL with locking reads, plain reads and writes, on very few rows and
//! names.
//!
//! A statement that waits for a lock usually gets the row of a transaction that also changed the
//! catalog, and what its own transaction looks up next must agree with that row.

use futures::future::{join, join_all};
use understudy_rows::TableId;
use understudy_transaction::{LockMode, Result};

use super::counters::operate;
use super::session::Session;
use super::workloads::{TABLE_NAMES, write_canaries};
use crate::history::{Kind, Operated, WhenTaken};
use crate::tables::{CANARIES, Item, SHIFTS, Selection};

const HOT_KEYS: i64 = 3;

/// A few random statements, of which one in four is DDL.
pub async fn migrate(session: &mut Session) -> Result<()> {
    let mut has_ddl = false;
    for _ in 0..session.dice.roll(2..=5) {
        session.think().await;
        match session.dice.roll(0..=11) {
            0..=2 => {
                has_ddl = true;
                change_definitions(session).await?
            }
            3 => session.list_tables().await?,
            4..=6 => {
                if let Some(table) = session.look_up(session.dice.below(TABLE_NAMES)).await? {
                    use_rows(session, table).await?
                }
            }
            _ => use_rows(session, SHIFTS).await?,
        }
    }
    if has_ddl {
        // The checker learns the outcome of a commit in doubt from the slices that it wrote to.
        write_canaries(session, vec![session.system.unique()]).await?;
    }
    Ok(())
}

/// Replaces a table while several other sessions of the same gateway update one of its rows. The
/// council refuses those that come after the replacement.
pub async fn replace_hot_table(session: &mut Session) -> Result<()> {
    let updaters = (0..3).map(|_| {
        let mut updater = session.begin_another(Kind::Contended);
        async move {
            let statements = withdraw(&mut updater).await;
            _ = updater.finish(statements).await;
        }
    });
    let updaters = Vec::from_iter(updaters);
    let mut replacer = session.begin_another(Kind::Contended);
    let replace = async move {
        let statements = replace_table(&mut replacer, 0).await;
        replacer.finish(statements).await
    };
    _ = join(join_all(updaters), replace).await;
    Ok(())
}

/// Commits two transactions at the same moment. One reads a row and replaces a table, and the other
/// reads that table and changes the row. If each waited for the other, only a timeout would end it.
pub async fn cross_commits(session: &mut Session) -> Result<()> {
    let (mut ddl, mut writer) =
        (session.begin_another(Kind::Contended), session.begin_another(Kind::Contended));
    let (name, key) = (session.dice.below(TABLE_NAMES), session.system.unique());
    let ddl_statements = async {
        ddl.get(CANARIES, &[key]).await?;
        ddl.look_up(name).await?;
        replace_table(&mut ddl, name).await?;
        write_canaries(&mut ddl, vec![session.system.unique()]).await
    }
    .await;
    let writer_statements = async {
        if let Some(table) = writer.look_up(name).await? {
            writer.get(table, &[0]).await?;
        }
        write_canaries(&mut writer, vec![key]).await
    }
    .await;
    let late_writer = async {
        session.dice.sleep_ms(0..=20).await;
        writer.finish(writer_statements).await
    };
    _ = join(ddl.finish(ddl_statements), late_writer).await;
    Ok(())
}

/// One `UPDATE` of a hot row. It adds or takes 1, and may not leave less than nothing.
async fn withdraw(session: &mut Session) -> Result<()> {
    session.dice.sleep_ms(0..=10).await;
    let Some(table) = session.look_up(0).await? else { return Ok(()) };
    let (items, when_taken) = (vec![Item::new(0, 0, session.dice.pick(&[-1, 1]))], WhenTaken::Add);
    let update = Operated { table, items, inserts: false, when_taken, band_step: None, minimum: 0 };
    session.operate(update).await
}

async fn change_definitions(session: &mut Session) -> Result<()> {
    let name = session.dice.below(TABLE_NAMES);
    let Some(table) = session.look_up(name).await? else {
        return replace_table(session, name).await;
    };
    if session.dice.percent(40) {
        session.lock_where(table, &Selection::All, LockMode::Exclusive).await?;
    }
    match session.dice.roll(0..=5) {
        0 => session.drop_table(name),
        1 | 2 => {
            let other_name = (name + 1) % TABLE_NAMES;
            match session.look_up(other_name).await? {
                Some(other) => session.name_table(name, other),
                None => session.drop_table(name),
            }
            session.name_table(other_name, table);
        }
        _ => replace_table(session, name).await?,
    }
    Ok(())
}

/// `TRUNCATE` or `CREATE TABLE`, and then `INSERT`.
async fn replace_table(session: &mut Session, name: i64) -> Result<()> {
    let table = session.create_table(name).await?;
    session.lock(table, &[0]).await?;
    session.put(table, Item::new(0, 0, 0));
    Ok(())
}

async fn use_rows(session: &mut Session, table: TableId) -> Result<()> {
    let key = session.dice.below(HOT_KEYS);
    match session.dice.roll(0..=9) {
        0 | 1 => drop(session.get(table, &[key]).await?),
        2 => drop(session.select(table, Selection::All).await?),
        3 => {
            session.lock_where(table, &Selection::Band(0), LockMode::Shared).await?;
            session.select(table, Selection::Band(0)).await?;
        }
        4 => drop(session.lock(table, &[key]).await?),
        5 | 6 => operate(session, table, &[key]).await?,
        _ => {
            session.lock(table, &[key]).await?;
            session.put(table, Item::new(key, 0, session.system.unique()));
        }
    }
    Ok(())
}
