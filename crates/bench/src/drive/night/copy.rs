//! One stream of `COPY` on an idle server, with the text made beforehand so that only the server is
//! timed.
//!
//! The table is a second `sale_line`. On PostgreSQL it has only its primary key, in PostgreSQL's
//! favour.

use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::SinkExt;

use crate::connection::{Connection, Server};
use crate::drive::feeders::expect_rows;
use crate::error::{BenchError, Failure};
use crate::grocery::calendar::DAYS;
use crate::grocery::schema::{Layout, Table};
use crate::grocery::sums::DataSet;
use crate::load::csv_of_day;
use crate::parallel;
use crate::record::night::Copied;

const TABLE: &str = "grocery_bench_copy";
const MESSAGE_BYTES: usize = 128 << 10;

/// Copies the fewest whole days of history that hold `least_rows`, or all of it.
pub async fn one_stream(
    server: &Arc<Server>,
    data: &Arc<DataSet>,
    least_rows: u64,
) -> Result<Copied, BenchError> {
    let days = (1..DAYS).find(|day| data.grocery.lines_before(*day) >= least_rows).unwrap_or(DAYS);
    let source = data.clone();
    let texts = parallel::blocking(move || {
        parallel::map(days as usize, |day| csv_of_day(&source, day as i32))
    });
    let texts: Vec<Bytes> = texts.await.into_iter().map(Bytes::from).collect();
    let rows =
        texts.iter().map(|text| text.iter().filter(|byte| **byte == b'\n').count() as u64).sum();

    let mut connection = server.connect().await?;
    connection.set_up(&format!("DROP TABLE IF EXISTS {TABLE}")).await?;
    connection
        .set_up(&Table::SaleLine.create(server.engine, Layout::default()).replacen(
            Table::SaleLine.name(),
            TABLE,
            1,
        ))
        .await?;
    let began = Instant::now();
    send(&mut connection, &texts, rows).await.map_err(BenchError::sql("copy in one stream"))?;
    let seconds = began.elapsed().as_secs_f64();
    connection.set_up(&format!("DROP TABLE {TABLE}")).await?;
    let bytes = texts.iter().map(|text| text.len() as u64).sum();
    Ok(Copied { rows, bytes, seconds, rows_per_second: rows as f64 / seconds })
}

async fn send(connection: &mut Connection, texts: &[Bytes], rows: u64) -> Result<(), Failure> {
    let statement = format!("COPY {TABLE} FROM STDIN WITH (FORMAT csv)");
    let mut sink = pin!(connection.client().await?.copy_in::<_, Bytes>(&statement).await?);
    for text in texts {
        for message in text.chunks(MESSAGE_BYTES) {
            sink.feed(text.slice_ref(message)).await?;
        }
    }
    expect_rows(TABLE, sink.finish().await?, rows)
}
