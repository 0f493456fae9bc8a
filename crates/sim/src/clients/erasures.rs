//! Erasing deleted rows, as `VACUUM FULL` does, and then searching every disk for them.
//!
//! The other clients' checks show that the logs and files which go for that cost no commit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use understudy_transaction::{BulkAction, Coordinator, Result, TransactionError};
use understudy_worker::Worker;
use understudy_worker::erasure::{DroppedColumns, Step, erase};

use super::next_turn;
use super::session::Session;
use crate::history::Kind;
use crate::observer;
use crate::query::Copies;
use crate::system::{System, run_on};
use crate::tables::{COUNTERS, Item, Selection, unshared_table};

const PATIENCE: Duration = Duration::from_secs(6);
const ROWS: i64 = 12;

pub async fn erase_rows(system: Arc<System>, gateway: Coordinator) {
    let mut pace = system.tempo.0.subscribe();
    while next_turn(&system, &mut pace, 3_000).await {
        _ = erase_a_row(&system, &gateway).await;
    }
}

async fn erase_a_row(system: &Arc<System>, gateway: &Coordinator) -> Result<()> {
    let (table, dice) = (unshared_table(system.unique()), &system.dice);
    // No encoding shortens it.
    let secret = format!("{:016x}", gateway.host().random());
    let mut items = Vec::from_iter((0..ROWS).map(|key| Item::new(key, key % 3, key)));
    items[0].list = format!("{secret} ");
    let begin = || Session::begin(system, gateway, Kind::Contended);
    let (mut loader, mut deleter, mut reader) = (begin(), begin(), begin());
    let loaded = match dice.percent(50) {
        true => loader.bulk(table, BulkAction::Insert, items).await,
        false => {
            let locked = loader.lock(table, &Vec::from_iter(0..ROWS)).await;
            locked.map(|_| items.into_iter().for_each(|item| loader.put(table, item)))
        }
    };
    loader.finish(loaded).await?;
    dice.sleep_ms(0..=3_000).await;
    let deleted = deleter.lock(table, &[0]).await.map(|_| deleter.delete(table, 0));
    deleter.finish(deleted).await?;

    let found = &Mutex::new(BTreeMap::new());
    let (secret, mut tables) = (&secret, vec![(table, DroppedColumns::default())]);
    // This one has additions under way all the time. Its history is checked if there is any.
    if system.plan.history_retention.is_zero() {
        tables.push((COUNTERS, DroppedColumns::default()));
    }
    let ask = |id, step: Step| async move {
        let worker = system.worker(id).ok_or("has halted")?;
        let (host, secret) = (worker.host().clone(), secret.clone());
        let stepped = run_on(&host, async move {
            let is_last = matches!(step, Step::Purge { .. });
            worker.erase(step).await.map(|()| is_last.then(|| file_with(&worker, &secret)))
        });
        let searched = stepped.await??;
        found.lock().extend(searched.map(|file| (id, file)));
        Ok(())
    };
    if erase(gateway.council(), &tables, PATIENCE, ask).await.is_ok() {
        observer::count("clients: a row was erased");
        let found = found.lock();
        assert!(found.values().all(Option::is_none), "an erased row is left: {found:?}");
    }
    let mut read = reader.query(table, Selection::All, Copies::Fallback).await;
    // A copy that has been evicted is right not to serve, and the other then must.
    if let Err(TransactionError::Unavailable { slice, fallback, .. }) = read
        && gateway.council().map().roles(slice).copies().all(|it| it.worker != fallback)
    {
        read = reader.query(table, Selection::All, Copies::Either).await;
    }
    reader.finish(read).await
}

fn file_with(worker: &Worker, secret: &str) -> Option<String> {
    let (disk, map) = (&worker.host().disk, worker.council().map());
    let others = ["log", "checkpoints", "third-copies", "set-aside", "derived", "rollups"];
    let slices = map.layout.slices_on(worker.id()).map(|slice| slice.id.to_string());
    let mut files = slices.chain(others.map(String::from)).flat_map(|directory| {
        let names = disk.list(&directory).unwrap_or_default().into_iter();
        names.map(move |name| format!("{directory}/{name}"))
    });
    files.find(|path| {
        let bytes = disk.read(path).ok().flatten().unwrap_or_default();
        bytes.windows(secret.len()).any(|it| it == secret.as_bytes())
    })
}
