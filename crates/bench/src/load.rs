//! Creating the tables and filling them, by several streams of `COPY` at once.
//!
//! Rows are generated as they are sent. Each table is a sequence of small units (one store's round,
//! one store's stock), and each `COPY` takes a long run of units, in the order in which they would
//! have arrived.

use std::io::Write;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::SinkExt;
use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::task::JoinSet;

use crate::check::tables;
use crate::connection::{Connection, Server};
use crate::error::{BenchError, Failure};
use crate::feed::{FIRST_RECEIPT, Stream};
use crate::grocery::calendar::{Day, PROVISIONAL, TODAY, date};
use crate::grocery::schema::{Layout, MARKER, Table, create_summaries, drop_summaries};
use crate::grocery::sums::DataSet;
use crate::grocery::{CATEGORIES, REGIONS, region};
use crate::parallel;
use crate::sql::Money;

const ROWS_PER_COPY: Range<u64> = 100_000..2_000_000;
const MESSAGE_BYTES: usize = 128 << 10;
const BAR: &str = "{msg:<24} {wide_bar:.green/dim} {human_pos}/{human_len} rows  {elapsed}";

#[derive(Clone, Copy)]
pub struct Loading {
    pub tables: &'static [Table],
    pub streams: usize,
    /// Keep `sale_line` if, less an earlier run's feed, it is exactly this data set's.
    pub reuse: bool,
    pub layout: Layout,
    pub quiet: bool,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Loaded {
    pub rows: u64,
    pub streams: usize,
    pub copy_seconds: f64,
    /// The districts that the server made.
    pub multiplied_rows: u64,
    pub multiply_seconds: f64,
    /// Corrections, indexes and statistics.
    pub finish_seconds: f64,
    pub reused_history: bool,
}

/// What one `COPY` sends.
struct Piece {
    table: Table,
    units: Range<u64>,
}

pub async fn load(
    server: &Arc<Server>,
    data: &Arc<DataSet>,
    loading: Loading,
) -> Result<Loaded, BenchError> {
    let mut connection = server.connect().await?;
    let existing = existing_tables(&mut connection).await?;
    for statement in drop_summaries().iter().filter(|_| existing.contains(&Table::SaleLine)) {
        connection.set_up(statement).await?;
    }
    let kept =
        if loading.reuse { restore(&mut connection, data, &existing).await? } else { Vec::new() };
    let is_replaced = |table: &Table| !kept.contains(table);
    for table in existing.into_iter().filter(is_replaced) {
        connection.set_up(&format!("DROP TABLE {}", table.name())).await?;
    }
    let tables: Vec<Table> = loading.tables.iter().copied().filter(is_replaced).collect();
    for table in &tables {
        connection.set_up(&table.create(server.engine, loading.layout)).await?;
    }

    let bar = if loading.quiet { ProgressBar::hidden() } else { ProgressBar::no_length() };
    bar.set_style(ProgressStyle::with_template(BAR).expect("the template is fixed"));
    bar.set_length(tables.iter().map(|table| units_and_rows(data, *table).1).sum());
    let started = Instant::now();
    let pieces: Vec<Piece> =
        tables.iter().flat_map(|table| pieces(data, *table, loading.streams)).collect();
    copy_all(server, data, pieces, loading.streams, &bar).await?;
    let copied = started.elapsed();

    let mut multiplied_rows = 0;
    for (table, statement) in
        tables.iter().filter_map(|table| Some((table, data.grocery.multiply(*table)?)))
    {
        bar.set_message(format!("multiplying {}", table.name()));
        multiplied_rows += connection.set_up(&statement).await?;
    }
    let multiplied = started.elapsed();

    bar.set_message("correcting");
    for statement in data.grocery.corrections().iter().filter(|_| is_replaced(&Table::SaleLine)) {
        connection.set_up(statement).await?;
    }

    bar.set_message("indexing");
    for statement in loading.tables.iter().flat_map(|table| table.finish(server.engine)) {
        connection.set_up(&statement).await?;
    }
    for statement in create_summaries().iter().filter(|_| loading.layout.has_summaries) {
        connection.set_up(statement).await?;
    }
    bar.finish_and_clear();
    Ok(Loaded {
        rows: bar.position(),
        streams: loading.streams,
        copy_seconds: copied.as_secs_f64(),
        multiplied_rows,
        multiply_seconds: (multiplied - copied).as_secs_f64(),
        finish_seconds: (started.elapsed() - multiplied).as_secs_f64(),
        reused_history: kept.contains(&Table::SaleLine),
    })
}

/// Finds the tables left by an earlier load, and refuses to go on if they might be someone's own.
async fn existing_tables(connection: &mut Connection) -> Result<Vec<Table>, BenchError> {
    let mut existing = Vec::new();
    for table in Table::NIGHT {
        if exists(connection, table.name()).await? {
            existing.push(table);
        }
    }
    if !exists(connection, MARKER).await? {
        if let Some(table) = existing.first() {
            return Err(BenchError::ForeignTable(table.name()));
        }
        connection.set_up(&format!("CREATE TABLE {MARKER} (id int PRIMARY KEY)")).await?;
    }
    Ok(existing)
}

async fn exists(connection: &mut Connection, table: &str) -> Result<bool, BenchError> {
    match connection.command(&format!("SELECT 1 FROM {table} LIMIT 0")).await {
        Ok(_) => Ok(true),
        Err(failure) if failure.code() == "42P01" => Ok(false),
        Err(failure) => Err(BenchError::sql(format!("look for table {table}"))(failure)),
    }
}

/// Removes an earlier run's feed, and says which of the tables that are slow to make are then this
/// data set's.
async fn restore(
    connection: &mut Connection,
    data: &DataSet,
    existing: &[Table],
) -> Result<Vec<Table>, BenchError> {
    if !existing.contains(&Table::SaleLine) {
        return Ok(Vec::new());
    }
    let is_slow =
        |table: &Table| *table == Table::SaleLine || data.grocery.multiply(*table).is_some();
    let slow: Vec<Table> = existing.iter().copied().filter(is_slow).collect();
    if slow.contains(&Table::Stock) {
        connection.set_up(&restore_stock_sql()).await?;
    }
    let today = date(TODAY);
    connection
        .set_up(&format!(
            "DELETE FROM sale_line WHERE sold_on = DATE '{today}' AND receipt_id >= {FIRST_RECEIPT}"
        ))
        .await?;
    let mut kept = Vec::new();
    for table in slow {
        if tables::differences(connection, data, &[], table).await?.is_empty() {
            kept.push(table);
        }
    }
    Ok(kept)
}

/// The statement that puts back what an earlier run's feed sold, which is quicker than making all
/// the stock again.
fn restore_stock_sql() -> String {
    format!(
        "UPDATE stock SET on_hand = stock.on_hand + sold.units FROM (SELECT store_id, \
         sku, sum(quantity) AS units FROM sale_line WHERE sold_on = DATE '{}' \
         AND receipt_id >= {} AND receipt_id < {} GROUP BY store_id, sku) sold \
         WHERE sold.store_id = stock.store_id AND sold.sku = stock.sku",
        date(TODAY),
        Stream::Basket.first_receipt(),
        Stream::LinesOnly.first_receipt()
    )
}

/// How many units of a table are sent, and how many rows.
pub fn units_and_rows(data: &DataSet, table: Table) -> (u64, u64) {
    let size = data.grocery.size;
    let (stores, products) = (size.district_stores() as u64, size.products as u64);
    match table {
        Table::Store => (size.stores as u64, size.stores as u64),
        Table::Product => (products, products),
        Table::SaleLine => (size.rounds() as u64 * stores, size.district_lines_loaded()),
        Table::Stock | Table::Delivery => (stores, stores * size.products_of_a_store() as u64),
        Table::DailySummary => {
            let rows = |day| {
                (1..=size.district_stores())
                    .filter(|store| data.loaded_summary(day, *store).lines() > 0)
                    .count()
            };
            (PROVISIONAL as u64 + 1, (0..=PROVISIONAL).map(rows).sum::<usize>() as u64)
        }
    }
}

fn pieces(data: &DataSet, table: Table, streams: usize) -> impl Iterator<Item = Piece> {
    let (units, rows) = units_and_rows(data, table);
    let rows_each = rows.div_ceil(streams as u64).clamp(ROWS_PER_COPY.start, ROWS_PER_COPY.end);
    let count = rows.div_ceil(rows_each).min(units);
    (0..count).map(move |index| Piece {
        table,
        units: units * index / count..units * (index + 1) / count,
    })
}

async fn copy_all(
    server: &Arc<Server>,
    data: &Arc<DataSet>,
    pieces: Vec<Piece>,
    streams: usize,
    bar: &ProgressBar,
) -> Result<(), BenchError> {
    let pieces = Arc::new(Mutex::new(pieces.into_iter()));
    let mut tasks = JoinSet::new();
    for _ in 0..streams {
        let (server, data, pieces, bar) =
            (server.clone(), data.clone(), pieces.clone(), bar.clone());
        tasks.spawn(async move {
            let mut connection = server.connect().await?;
            let next = || pieces.lock().next();
            while let Some(piece) = next() {
                let action = format!("load {}", piece.table.name());
                bar.set_message(format!("loading {}", piece.table.name()));
                copy(&mut connection, &data, piece, &bar).await.map_err(BenchError::sql(action))?;
            }
            Ok(())
        });
    }
    while let Some(result) = tasks.join_next().await {
        result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))?;
    }
    Ok(())
}

async fn copy(
    connection: &mut Connection,
    data: &Arc<DataSet>,
    piece: Piece,
    bar: &ProgressBar,
) -> Result<(), Failure> {
    let Piece { table, mut units } = piece;
    let statement = format!("COPY {} FROM STDIN WITH (FORMAT csv)", table.name());
    let mut sink = pin!(connection.client().await?.copy_in::<_, Bytes>(&statement).await?);
    let mut sent = 0;
    while !units.is_empty() {
        let data = data.clone();
        let (text, rest) = parallel::blocking(move || {
            let mut text = Vec::with_capacity(2 * MESSAGE_BYTES);
            while text.len() < MESSAGE_BYTES
                && let Some(unit) = units.next()
            {
                write_unit(&data, table, unit, &mut text).expect("writing to memory cannot fail");
            }
            (text, units)
        })
        .await;
        units = rest;
        let rows = text.iter().filter(|byte| **byte == b'\n').count() as u64;
        sink.send(text.into()).await?;
        sent += rows;
        bar.inc(rows);
    }
    match sink.finish().await? {
        stored if stored == sent => Ok(()),
        stored => Err(Failure::Wrong(format!("COPY reported {stored} rows of the {sent} sent"))),
    }
}

pub fn csv_of_units(data: &DataSet, table: Table, units: Range<u64>) -> Vec<u8> {
    let mut text = Vec::new();
    units.for_each(|unit| {
        write_unit(data, table, unit, &mut text).expect("writing to memory cannot fail")
    });
    text
}

/// One day's sale lines.
pub fn csv_of_day(data: &DataSet, day: Day) -> Vec<u8> {
    let stores = data.grocery.size.district_stores() as u64;
    csv_of_units(data, Table::SaleLine, day as u64 * stores..(day as u64 + 1) * stores)
}

fn write_unit(data: &DataSet, table: Table, unit: u64, out: &mut Vec<u8>) -> std::io::Result<()> {
    let grocery = &data.grocery;
    let id = unit as i32 + 1;
    match table {
        Table::Store => writeln!(out, "{id},Store {id},{}", REGIONS[region(id) as usize]),
        Table::Product => {
            let product = grocery.product(id);
            let (category, price) =
                (CATEGORIES[product.category as usize], Money(product.price_cents.into()));
            writeln!(out, "{id},{},{category},{price}", grocery.product_name(id))
        }
        Table::SaleLine => {
            let stores = grocery.size.district_stores() as u64;
            let (round, store) = ((unit / stores) as i32, (unit % stores) as i32 + 1);
            let sold_on = date(round.min(TODAY)).to_string();
            let lines = grocery.lines_of_round(round, store);
            lines.flat_map(|line| grocery.as_first_sent(round, line)).try_for_each(|line| {
                let (receipt, line_no, amount) =
                    (line.receipt, line.line_no, Money(line.cents.into()));
                writeln!(
                    out,
                    "{store},{receipt},{line_no},{sold_on},{},{},{amount}",
                    line.sku, line.quantity
                )
            })
        }
        Table::Stock => grocery.skus_of(id).into_iter().try_for_each(|sku| {
            let stock = grocery.stock(id, sku);
            writeln!(out, "{id},{sku},{},{}", stock.aisle, stock.on_hand)
        }),
        Table::Delivery => grocery
            .skus_of(id)
            .into_iter()
            .try_for_each(|sku| writeln!(out, "{id},{sku},{}", grocery.stock(id, sku).delivery)),
        Table::DailySummary => {
            let sold_on = date(unit as Day);
            let summaries = (1..=grocery.size.district_stores())
                .map(|store| (store, data.loaded_summary(unit as Day, store)));
            summaries.filter(|(_, sold)| sold.lines() > 0).try_for_each(|(store, sold)| {
                writeln!(
                    out,
                    "{sold_on},{store},{},{},{}",
                    sold.lines(),
                    sold.quantity(),
                    Money(sold.cents())
                )
            })
        }
    }
}
