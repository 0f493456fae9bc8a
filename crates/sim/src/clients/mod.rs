//! The clients: their pace, the first rows, and the last look at all of them.
//!
//! Work costs real time and waiting does not. So clients run flat out around each fault, where the
//! bugs are, and only tick over in between.

mod counters;
mod erasures;
mod fills;
mod medley;
mod migrations;
mod past;
mod session;
mod sources;
mod workloads;

use std::sync::Arc;

use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use understudy_council::Resource;
use understudy_placement::SliceId;
use understudy_rows::{TableId, Value};
use understudy_transaction::{Coordinator, Result, TransactionError};

use crate::check::{Unchanged, Violation};
use crate::history::{Kind, Wait};
use crate::observer;
use crate::query::Copies;
use crate::system::{System, TIMEOUT, eventually, run_on};
use crate::tables::{
    ACCOUNT_COUNT, ACCOUNTS, CANARIES, COUNTERS, FIXED, Item, OPENING_BALANCE, Selection, shape,
};
use crate::tempo::Pace;
use session::Session;

/// Waits until the client's next transaction is due. False if there is to be none.
async fn next_turn(system: &System, pace: &mut watch::Receiver<Pace>, idle_ms: u64) -> bool {
    let now = pace.wait_for(|pace| *pace != Pace::NotYet).await.map_or(Pace::Stopped, |pace| *pace);
    if matches!(now, Pace::BusyUntil(end) if end < Instant::now()) {
        _ = timeout(system.dice.milliseconds(0..=idle_ms), pace.changed()).await;
    }
    system.dice.sleep_ms(1..=idle_ms / 200).await;
    *pace.borrow() != Pace::Stopped
}

/// Starts the clients of a gateway that has just started.
pub fn start(system: &Arc<System>, gateway: &Coordinator) {
    for _ in 0..system.plan.clients_per_gateway {
        gateway.host().spawn(work(system.clone(), gateway.clone()));
    }
    gateway.host().spawn(time_small_requests(system.clone(), gateway.clone()));
    gateway.host().spawn(ask_what_has_changed(system.clone(), gateway.clone()));
    if system.plan.has_erasures {
        gateway.host().spawn(erasures::erase_rows(system.clone(), gateway.clone()));
    }
    if !system.plan.history_retention.is_zero() {
        gateway.host().spawn(past::ask_about_the_past(system.clone(), gateway.clone()));
    }
}

async fn work(system: Arc<System>, gateway: Coordinator) {
    let mut pace = system.tempo.0.subscribe();
    while next_turn(&system, &mut pace, 3_000).await {
        let program = system.dice.pick(system.dice.pick(&system.plan.workloads).programs());
        let mut session = Session::begin(&system, &gateway, program.kind());
        let statements = program.run(&mut session).await;
        session.finish_carelessly(statements).await;
    }
}

/// Small reads and writes that wait for no lock, so that all their waiting is the system's.
async fn time_small_requests(system: Arc<System>, gateway: Coordinator) {
    let mut pace = system.tempo.0.subscribe();
    while next_turn(&system, &mut pace, 2_000).await {
        let (from, keys) = (Instant::now(), vec![system.unique(), system.unique()]);
        let mut session = Session::begin(&system, &gateway, Kind::Uncontended);
        let statements = match session.take_snapshot().await {
            Ok(()) if system.dice.percent(30) => match keys[0] % 3 {
                0 => session.scan_directly(CANARIES, Selection::Keys(keys)).await.map(drop),
                _ => session.get(CANARIES, &keys).await.map(drop),
            },
            Ok(()) => workloads::write_canaries(&mut session, keys).await,
            Err(error) => Err(error),
        };
        _ = session.finish(statements).await;
        system.stalls.lock().waits.push(Wait { from, to: Instant::now() });
    }
}

/// As a query does before it trusts the rows that its gateway has kept.
async fn ask_what_has_changed(system: Arc<System>, gateway: Coordinator) {
    let (mut pace, council) = (system.tempo.0.subscribe(), gateway.council());
    while next_turn(&system, &mut pace, 6_000).await {
        let Ok(snapshot) = council.timestamp().await else { continue };
        if council
            .declare_reads(None, &FIXED.map(Resource::table), snapshot.timestamp)
            .await
            .is_err()
        {
            continue;
        }
        for table in FIXED {
            let upto = snapshot.timestamp;
            let claim = |after| Unchanged { table, after, upto };
            let changed = council.last_changed(table, upto).await;
            system.unchanged.lock().extend(changed.map(claim));
        }
    }
}

/// Writes one new row to the slice, and to no other.
pub async fn touch(system: &Arc<System>, slice: SliceId) -> Result<Result<()>, Violation> {
    let is_there =
        |&key: &i64| system.layout.slice_for_key(&shape(CANARIES), &[Value::Integer(key)]) == slice;
    let key = std::iter::repeat_with(|| system.unique()).find(is_there).expect("keys are endless");
    let gateway = system.gateway().await?;
    let mut session = Session::begin(system, &gateway, Kind::Uncontended);
    let write = async move {
        let statements = workloads::write_canaries(&mut session, vec![key]).await;
        session.finish(statements).await
    };
    run_on(gateway.host(), write).await.map_err(Violation::NoConvergence)
}

pub async fn load(system: &Arc<System>) -> Result<(), Violation> {
    let gateway = system.gateway().await?;
    let mut session = Session::begin(system, &gateway, Kind::Uncontended);
    let load = async move {
        let keys: Vec<_> = (0..ACCOUNT_COUNT).collect();
        session.lock(ACCOUNTS, &keys).await?;
        keys.into_iter()
            .for_each(|key| session.put(ACCOUNTS, Item::new(key, key % 3, OPENING_BALANCE)));
        if !session.system.plan.history_retention.is_zero() {
            past::TABLES.into_iter().for_each(|it| session.enter_in_catalog(past::key_of(it), it));
        }
        session.finish(Ok(())).await
    };
    let loaded = run_on(gateway.host(), load).await.map_err(Violation::NoConvergence)?;
    loaded.map_err(|error| Violation::Refused(format!("the first rows were refused: {error}")))
}

/// Lets every client finish its transaction.
pub async fn stop(system: &System) -> Result<(), Violation> {
    system.tempo.0.send_replace(Pace::Stopped);
    let stopped = timeout(TIMEOUT, system.tempo.0.closed()).await;
    stopped.map_err(|_| Violation::NoConvergence("a client's request hangs".to_owned()))
}

/// Reads every row from both copies, for the checkers to compare with all that was acknowledged.
pub async fn audit(system: &Arc<System>) -> Result<(), Violation> {
    eventually(async || {
        let gateway = system.gateway().await.map_err(|violation| violation.to_string())?;
        let mut session = Session::begin(system, &gateway, Kind::Uncontended);
        let asked = gateway.clone();
        let audit = async move {
            let statements = read_everything(&mut session, &asked).await;
            session.finish(statements).await
        };
        run_on(gateway.host(), audit)
            .await?
            .map_err(|error| format!("the rows cannot be read: {error}"))
    })
    .await
}

async fn read_everything(session: &mut Session, gateway: &Coordinator) -> Result<()> {
    let mut tables: Vec<TableId> = FIXED.to_vec();
    for name in 0..workloads::TABLE_NAMES {
        tables.extend(session.look_up(name).await?);
    }
    for table in tables {
        session.query(table, Selection::All, Copies::Primary).await?;
        session.query(table, Selection::All, Copies::Fallback).await?;
    }
    read_the_past(session).await?;
    past::ask_again(session, gateway).await
}

/// Reads tables as they were just after some commits, whatever has befallen them since.
async fn read_the_past(session: &mut Session) -> Result<()> {
    for as_of in session.dice.shuffled(session.system.history.commits()).into_iter().take(6) {
        // Only the counters have additions that commit out of order.
        for table in [COUNTERS, session.dice.pick(&FIXED)] {
            let copies = session.dice.pick(&[Copies::Primary, Copies::Fallback]);
            match session.query_as_of(table, as_of, copies).await {
                Err(TransactionError::SnapshotTooOld { .. }) => break,
                read => drop(read?),
            }
            observer::count("clients: a table is read as it was");
        }
    }
    Ok(())
}
