//! Drives one copy of a slice as its acting primary would, without a log or a lock.

use std::sync::Arc;

use understudy_host::Disk;
use understudy_placement::{GatewayId, Incarnation, SliceId, Timestamp, TransactionId, WorkerId};
use understudy_rows::{Column, ColumnId, ColumnType, Key, TableShape, Value};
use understudy_storage::{
    Attempt, Current, Lookup, Planned, Result, Settings, SliceRows, Store, Write,
};

pub const SLICE: SliceId = SliceId(7);

pub fn store(disk: &Arc<dyn Disk>, incarnation: u64, settings: Settings) -> Arc<Store> {
    Store::new(disk.clone(), WorkerId(0), Incarnation(incarnation), settings)
}

pub fn transaction(sequence: u64) -> TransactionId {
    TransactionId { gateway: GatewayId(0), incarnation: Incarnation(1), sequence }
}

pub fn columns(types: &[ColumnType]) -> Vec<Column> {
    (0..)
        .zip(types)
        .map(|(id, &column_type)| Column { id: ColumnId(id), column_type, missing: Value::Null })
        .collect()
}

pub fn plan(
    rows: &SliceRows,
    write: &mut Write,
    by: TransactionId,
    since: Option<Timestamp>,
) -> Result<Planned> {
    loop {
        match rows.plan(write, by, since)? {
            Attempt::Ready(planned) => return Ok(planned),
            Attempt::Cold => write.fetch()?,
        }
    }
}

pub fn look_up(
    rows: &SliceRows,
    shape: &Arc<TableShape>,
    keys: &[Key],
    by: TransactionId,
    snapshot: Timestamp,
) -> Result<Vec<Current>> {
    let mut lookup = Lookup::new(shape.clone(), keys);
    loop {
        match rows.look_up(&mut lookup, by, snapshot)? {
            Attempt::Ready(found) => return Ok(found),
            Attempt::Cold => lookup.fetch()?,
        }
    }
}
