//! What the clients do. Each workload is built to show one kind of anomaly, on few enough rows to
//! collide.

use tokio::time::timeout;
use understudy_rows::TableId;
use understudy_transaction::{BulkAction, LockMode, Result, TransactionError};

use super::counters::{act_on_band, count, cut_short, overdraw, pipeline, reset};
use super::fills::{
    act_on_totals, compare, fill_totals, fill_unshared, read_during_fill, refill, share_target,
};
use super::medley::medley;
use super::migrations::{cross_commits, migrate, replace_hot_table};
use super::session::Session;
use super::sources::{copy, medley_as_of_start, rebuild};
use crate::history::{Kind, Operated, WhenTaken};
use crate::plan::Workload;
use crate::tables::{
    ACCOUNT_COUNT, ACCOUNTS, BANDS, CANARIES, COUNTERS, Item, LIST_COUNT, LISTS, SALES, SHIFTS,
    Selection,
};

const SHIFT_COUNT: i64 = 16;
pub const TABLE_NAMES: i64 = 2;

/// One kind of transaction.
#[derive(Clone, Copy, Debug)]
pub enum Program {
    Append,
    ReadLists,
    Transfer,
    Total,
    Rota,
    Batch,
    Correction,
    Report,
    Linger,
    Create,
    UseTable,
    Medley,
    Migrate,
    ReplaceHotTable,
    CrossCommits,
    FillTotals,
    Refill,
    FillUnshared,
    ReadDuringFill,
    Compare,
    ActOnTotals,
    ShareTarget,
    Rebuild,
    MedleyAsOfStart,
    Refresh,
    ActOnCopy,
    Count,
    Pipeline,
    CutShort,
    Overdraw,
    Reset,
    ActOnBand,
    ReadCounters,
}

impl Workload {
    pub fn programs(self) -> &'static [Program] {
        use Program::*;
        match self {
            Self::Lists => &[Append, Append, Append, ReadLists],
            Self::Bank => &[Transfer, Transfer, Total],
            Self::Shifts => &[Rota],
            Self::Batches => &[Batch, Batch, Correction, Correction, Report],
            Self::LongSnapshots => &[Linger, Transfer, Transfer, Transfer, Correction, Correction],
            Self::Catalog => &[Create, UseTable, UseTable],
            Self::Medley => &[Medley, Medley, Medley, MedleyAsOfStart, Rota],
            Self::Migrations => &[Migrate, Migrate, Migrate, ReplaceHotTable, CrossCommits],
            Self::Counters => &[
                Count,
                Count,
                Count,
                Count,
                Pipeline,
                Pipeline,
                CutShort,
                Overdraw,
                Reset,
                ActOnBand,
                ReadCounters,
            ],
            Self::Fills => &[
                FillTotals,
                FillTotals,
                Refill,
                Create,
                FillUnshared,
                ReadDuringFill,
                Compare,
                Compare,
                ActOnTotals,
                Rebuild,
                Rebuild,
                ShareTarget,
                Refresh,
                ActOnCopy,
                Transfer,
                Transfer,
                Transfer,
                Transfer,
            ],
        }
    }
}

impl Program {
    pub fn kind(self) -> Kind {
        match self {
            Self::ReadLists
            | Self::Total
            | Self::Report
            | Self::Linger
            | Self::FillUnshared
            | Self::ReadDuringFill
            | Self::ReadCounters
            | Self::Refresh
            | Self::ShareTarget
            | Self::Compare => Kind::Uncontended,
            Self::Create => Kind::Creating,
            _ => Kind::Contended,
        }
    }

    pub async fn run(self, session: &mut Session) -> Result<()> {
        match self {
            Self::Append => append(session).await,
            Self::ReadLists => session.select(LISTS, Selection::All).await.map(drop),
            Self::Transfer => transfer(session).await,
            Self::Total => session.select(ACCOUNTS, Selection::All).await.map(drop),
            Self::Rota => rota(session).await,
            Self::Batch => batch(session).await,
            Self::Correction => correction(session, SALES).await,
            Self::Report => session.select(SALES, Selection::All).await.map(drop),
            Self::Linger => linger(session).await,
            Self::Create => create(session).await,
            Self::UseTable => use_table(session).await,
            Self::FillTotals => fill_totals(session).await,
            Self::Refill => refill(session).await,
            Self::FillUnshared => fill_unshared(session).await,
            Self::ReadDuringFill => read_during_fill(session).await,
            Self::Compare => compare(session).await,
            Self::ActOnTotals => act_on_totals(session).await,
            Self::ShareTarget => share_target(session).await,
            Self::Rebuild => rebuild(session).await,
            Self::MedleyAsOfStart => medley_as_of_start(session).await,
            Self::Refresh => copy(session, false).await,
            Self::ActOnCopy => copy(session, true).await,
            Self::Count => count(session).await,
            Self::Pipeline => pipeline(session).await,
            Self::CutShort => cut_short(session).await,
            Self::Overdraw => overdraw(session).await,
            Self::Reset => reset(session).await,
            Self::ActOnBand => act_on_band(session).await,
            Self::ReadCounters => session.select(COUNTERS, Selection::All).await.map(drop),
            Self::Medley => medley(session).await,
            Self::Migrate => migrate(session).await,
            Self::CrossCommits => cross_commits(session).await,
            Self::ReplaceHotTable => replace_hot_table(session).await,
        }
    }
}

async fn append(session: &mut Session) -> Result<()> {
    for _ in 0..session.dice.roll(1..=4) {
        let key = session.dice.below(LIST_COUNT);
        session.think().await;
        if session.dice.percent(40) {
            session.get(LISTS, &[key]).await?;
        } else {
            let mut item =
                session.lock(LISTS, &[key]).await?.remove(0).unwrap_or(Item::new(key, 0, 0));
            item.list += &format!("{} ", session.system.unique());
            session.put(LISTS, item);
        }
    }
    Ok(())
}

async fn transfer(session: &mut Session) -> Result<()> {
    move_money(session).await?;
    session.think().await;
    if session.dice.percent(25) {
        session.savepoint().await?;
        move_money(session).await?;
        // A query makes the buffered writes reach the workers, so that there is something to undo.
        session.select(ACCOUNTS, Selection::Band(session.dice.below(BANDS))).await?;
        session.roll_back_to_savepoint().await?;
    }
    Ok(())
}

async fn move_money(session: &mut Session) -> Result<()> {
    let (keys, amount) = (session.dice.shuffled(0..ACCOUNT_COUNT), session.dice.below(20) + 1);
    if session.dice.percent(60) {
        return session.add(ACCOUNTS, &[(keys[0], -amount), (keys[1], amount)]).await;
    }
    let accounts = session.lock_to_change(ACCOUNTS, &keys[..2]).await?;
    for (account, change) in accounts.into_iter().flatten().zip([-amount, amount]) {
        session.put(ACCOUNTS, Item { amount: account.amount + change, ..account });
    }
    Ok(())
}

async fn rota(session: &mut Session) -> Result<()> {
    let band = session.dice.below(BANDS);
    if session.dice.percent(15) {
        session.lock_where(SHIFTS, &Selection::Band(band), LockMode::Shared).await?;
    }
    let on_duty = session.select(SHIFTS, Selection::Band(band)).await?;
    let key = if on_duty.len() > 2 {
        session.dice.pick(&on_duty).key
    } else {
        session.dice.below(SHIFT_COUNT)
    };
    session.lock(SHIFTS, &[key]).await?;
    match on_duty.len() {
        0..=2 => session.put(SHIFTS, Item::new(key, band, session.system.unique())),
        _ => session.delete(SHIFTS, key),
    }
    Ok(())
}

async fn batch(session: &mut Session) -> Result<()> {
    for _ in 0..session.dice.roll(1..=3) {
        if session.dice.percent(70) {
            bulk_statement(session).await?;
            continue;
        }
        session.savepoint().await?;
        match session.dice.roll(0..=2) {
            0 => bulk_statement(session).await?,
            1 => _ = timeout(session.dice.milliseconds(1..=40), bulk_statement(session)).await,
            _ => insert_twice(session).await?,
        }
        session.roll_back_to_savepoint().await?;
    }
    if session.dice.percent(30) {
        correction(session, SALES).await?;
    }
    Ok(())
}

fn fresh_items(session: &Session, band: i64) -> Vec<Item> {
    let (count, batch) = (session.dice.pick(&[2, 10, 40, 80]), session.system.unique());
    (0..count).map(|_| Item::new(session.system.unique(), band, batch)).collect()
}

async fn bulk_statement(session: &mut Session) -> Result<()> {
    let band = session.dice.below(BANDS);
    if session.dice.percent(40) {
        return session.bulk(SALES, BulkAction::Insert, fresh_items(session, band)).await;
    }
    session.lock_where(SALES, &Selection::Band(band), LockMode::Exclusive).await?;
    let mut items = session.select(SALES, Selection::Band(band)).await?;
    if items.len() > 60 || session.dice.percent(20) {
        return session.delete_where(SALES, &Selection::Band(band), items).await;
    }
    let (amount, band) =
        (session.system.unique(), session.dice.pick(&[band, band, (band + 1) % BANDS]));
    items.retain(|_| session.dice.percent(80));
    items.iter_mut().for_each(|item| (item.amount, item.band) = (amount, band));
    session.bulk(SALES, BulkAction::Replace, items).await
}

/// A statement that fails after most of its rows have been written.
async fn insert_twice(session: &mut Session) -> Result<()> {
    let mut items = fresh_items(session, 0);
    items.push(items[0].clone());
    match session.bulk(SALES, BulkAction::Insert, items).await {
        Err(TransactionError::DuplicateKey { .. }) => Ok(()),
        Err(error) => Err(error),
        Ok(()) => panic!("one key was inserted twice"),
    }
}

/// Changes one row among the newest, which a batch may be writing just now.
async fn correction(session: &mut Session, table: TableId) -> Result<()> {
    let key = session.system.unique() - session.dice.below(150);
    let key = match session.dice.percent(50) {
        true => session
            .select(table, Selection::Band(session.dice.below(BANDS)))
            .await?
            .pop()
            .map_or(key, |item| item.key),
        false => key,
    };
    match session.lock(table, &[key]).await?.remove(0) {
        Some(_) if session.dice.percent(30) => session.delete(table, key),
        _ => session.put(table, Item::new(key, session.dice.below(BANDS), session.system.unique())),
    }
    Ok(())
}

async fn linger(session: &mut Session) -> Result<()> {
    for _ in 0..3 {
        session
            .select(session.dice.pick(&[ACCOUNTS, ACCOUNTS, SALES, LISTS]), Selection::All)
            .await?;
        session.dice.sleep_ms(0..=session.dice.pick(&[50, 500, 3_000])).await;
    }
    Ok(())
}

/// `CREATE OR REPLACE TABLE … AS SELECT`, from a table that others are changing.
async fn create(session: &mut Session) -> Result<()> {
    let name = session.dice.below(TABLE_NAMES);
    if session.look_up(name).await?.is_some() {
        // Others may have read the table that it replaces.
        session.expect_contention();
    }
    let table = session.create_table(name).await?;
    let mut items = session.select(ACCOUNTS, Selection::All).await?;
    items.extend(fresh_items(session, 0));
    session.bulk(table, BulkAction::Insert, items).await
}

async fn use_table(session: &mut Session) -> Result<()> {
    let name = session.dice.below(TABLE_NAMES);
    let Some(table) = session.look_up(name).await? else { return Ok(()) };
    session.dice.sleep_ms(0..=session.dice.pick(&[0, 30, 1_000])).await;
    match session.dice.roll(0..=7) {
        0 => {
            session.drop_table(name);
            // The checker learns the outcome of a commit in doubt from the slices that it wrote to.
            write_canaries(session, vec![session.system.unique()]).await
        }
        1 | 2 => correction(session, table).await,
        6 | 7 => {
            // It has no reads to check, so only the council can find that the table is gone.
            let item = Item::new(session.system.unique(), 0, 0);
            session.lock(table, &[item.key]).await?;
            session.put(table, item);
            Ok(())
        }
        _ => session.select(table, Selection::All).await.map(drop),
    }
}

/// Writes rows that nobody else will touch.
pub async fn write_canaries(session: &mut Session, keys: Vec<i64>) -> Result<()> {
    if session.dice.percent(50) {
        let items = keys.into_iter().map(|key| Item::new(key, 0, 0)).collect();
        let (table, when_taken) = (CANARIES, WhenTaken::Fail);
        let insert =
            Operated { table, items, inserts: true, when_taken, band_step: None, minimum: 0 };
        return session.operate(insert).await;
    }
    session.lock(CANARIES, &keys).await?;
    keys.into_iter().for_each(|key| session.put(CANARIES, Item::new(key, 0, 0)));
    Ok(())
}
