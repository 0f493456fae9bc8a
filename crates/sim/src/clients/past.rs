//! Reading tables as of times of day, as `FOR SYSTEM_TIME AS OF` does, and asking again later.
//!
//! The times are mostly the present, which is where a commit that is still on its way, or a fill
//! that is yet to be backdated, could change an answer.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use understudy_council::{CouncilError, PastTable};
use understudy_placement::{CouncilId, Timestamp};
use understudy_rows::TableId;
use understudy_transaction::{BulkAction, Coordinator, Result, TransactionError};

use super::fills::insert_select;
use super::next_turn;
use super::session::Session;
use super::workloads::Program;
use crate::check::{PastAnswer, TimeOfDay};
use crate::history::Kind;
use crate::observer;
use crate::query::Copies;
use crate::system::System;
use crate::tables::{ACCOUNTS, CANARIES, Item, TOTALS, unshared_table};

/// The tables that are read in this way, which therefore need entries in the catalog.
pub const TABLES: [TableId; 4] = [ACCOUNTS, CANARIES, TOTALS[0], TOTALS[1]];

pub fn key_of(table: TableId) -> String {
    format!("past/{table}")
}

pub async fn ask_about_the_past(system: Arc<System>, gateway: Coordinator) {
    let mut pace = system.tempo.0.subscribe();
    while next_turn(&system, &mut pace, 6_000).await {
        let (dice, table) = (&system.dice, system.dice.pick(&TABLES));
        if system.plan.has_wrong_clocks && dice.percent(10) {
            set_clocks(&system);
        }
        if dice.percent(10) {
            _ = ask_about_a_fill(&system, &gateway).await;
            continue;
        }
        let [ahead, back] = [[0, 0, 0, 3, 40], [0, 0, 0, 20, 500]].map(|it| dice.pick(&it));
        let time = time_from_now(&gateway, ahead, back);
        for _ in 0..2 {
            ask(&system, &gateway, table, time).await;
            dice.sleep_ms(0..=200).await;
        }
    }
}

fn time_from_now(gateway: &Coordinator, ahead_ms: u64, back_ms: u64) -> TimeOfDay {
    TimeOfDay {
        shown: gateway.host().time_of_day() + 1_000 * (ahead_ms as i64 - back_ms as i64),
        truly: Instant::now() + Duration::from_millis(ahead_ms) - Duration::from_millis(back_ms),
    }
}

/// Asks about a time at which a fill was running whose source had changed, while the fill commits
/// and afterwards. Others at most insert into its target, so it is backdated unless the first read
/// stops it.
async fn ask_about_a_fill(system: &Arc<System>, gateway: &Coordinator) -> Result<()> {
    let target = unshared_table(system.unique());
    let begin = || Session::begin(system, gateway, Kind::Contended);
    let mut maker = begin();
    let statements =
        maker.begin_statement().await.map(|_| maker.enter_in_catalog(key_of(target), target));
    maker.finish(statements).await?;

    let (mut filler, mut feed) = (begin(), begin());
    filler.forbid_read_locks();
    let filled = insert_select(&mut filler, target, ACCOUNTS).await;
    let fed = Program::Transfer.run(&mut feed).await;
    _ = feed.finish(fed).await;
    let dice = &system.dice;
    if dice.percent(50) {
        let mut other = begin();
        let inserted = other.bulk(target, BulkAction::Insert, vec![Item::default()]).await;
        _ = other.finish(inserted).await;
    }
    let time = time_from_now(gateway, 0, 0);
    let commit = async {
        dice.sleep_ms(0..=100).await;
        _ = filler.finish(filled).await;
    };
    let early = async {
        dice.sleep_ms(0..=100).await;
        ask(system, gateway, target, time).await;
    };
    futures::future::join(commit, early).await;
    ask(system, gateway, target, time).await;
    Ok(())
}

async fn ask(system: &Arc<System>, gateway: &Coordinator, table: TableId, time: TimeOfDay) {
    let mut session = Session::begin(system, gateway, Kind::Contended);
    let statements = read(&mut session, gateway, table, time).await;
    _ = session.finish(statements).await;
}

/// Steps the clock of one member of the council, or of all.
fn set_clocks(System { world, dice, plan, .. }: &System) {
    let (members, error) = (plan.council().members, dice.pick(&[0, 0, -2, -1, 1, 3, 7_200]));
    let only = dice.percent(50).then(|| dice.below(members.into()) as u32);
    for member in (0..members).filter(|&member| only.is_none_or(|only| only == member)) {
        world.set_clock_error(CouncilId(member), error);
    }
}

/// Asks some of the run's questions once more, whatever has befallen the system since.
pub async fn ask_again(session: &mut Session, gateway: &Coordinator) -> Result<()> {
    let asked =
        Vec::from_iter(session.system.past_answers.lock().iter().map(|it| (it.table, it.time)));
    for (table, time) in session.dice.shuffled(asked).into_iter().take(8) {
        read(session, gateway, table, time).await?;
    }
    Ok(())
}

async fn read(
    session: &mut Session,
    gateway: &Coordinator,
    table: TableId,
    time: TimeOfDay,
) -> Result<()> {
    let (council, seen_at) = (gateway.council(), session.begin_statement().await?);
    let Ok(timestamp) = council.timestamp_at(time.shown).await? else { return Ok(()) };
    let PastTable { at: as_of, without, .. } = match council
        .table_entry_at(key_of(table), timestamp, seen_at)
        .await
    {
        Err(CouncilError::SnapshotTooOld { .. } | CouncilError::HistoryCut { .. }) => return Ok(()),
        found => found?,
    };
    if as_of < timestamp {
        observer::count("clients: a time falls within a backdated fill");
    }
    // A query may start long after it was planned.
    session.dice.sleep_ms(0..=session.dice.pick(&[0, 100, 400])).await;
    let items = match rows_without(session, table, as_of, &without).await {
        Err(TransactionError::SnapshotTooOld { .. }) => return Ok(()),
        read => read?,
    };
    observer::count("clients: a table is read as of a time");
    session.system.past_answers.lock().push(PastAnswer { table, time, as_of, without, items });
    Ok(())
}

async fn rows_without(
    session: &mut Session,
    table: TableId,
    as_of: Timestamp,
    without: &[Timestamp],
) -> Result<Vec<Item>> {
    let mut items = session.query_as_of(table, as_of, Copies::Either).await?;
    for &commit in without {
        observer::count("clients: a time falls within a fill that an insert has overtaken");
        let before = session.query_as_of(table, Timestamp(commit.0 - 1), Copies::Either).await?;
        let after = session.query_as_of(table, commit, Copies::Either).await?;
        items.retain(|item| before.contains(item) || !after.contains(item));
    }
    Ok(items)
}
