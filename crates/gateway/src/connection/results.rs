//! Sending what a statement answered, in either protocol.

use std::num::NonZeroU64;

use arrow::array::RecordBatch;
use datafusion::common::ScalarValue;
use pgwire::messages::copy::{CopyData, CopyDone, CopyInResponse, CopyOutResponse};
use pgwire::messages::extendedquery::PortalSuspended;
use pgwire::messages::response::EmptyQueryResponse;
use tokio::sync::mpsc::Receiver;
use understudy_sql::{BindPoint, CopyOut, Notice, Parsed, Prepared, Response, Rows};
use understudy_values::{ColumnEncoder, Format, ResultColumn, held_bytes, reserve};

use super::{Connection, Expecting};
use crate::Result;
use crate::encoding::TextIn;

/// The rows of a batch of this size are each checked against the statement's budget.
const LARGE_BYTES: usize = 4 << 20;
/// So much may wait for a held statement's tag.
const SMALL_BYTES: usize = 256 << 10;
/// A byte may be encoded as two hexadecimal digits, and the output buffer may double as it grows.
const MAX_ENCODED_GROWTH: usize = 4;

/// How many of a statement's rows the client wants now, and what for.
#[derive(Clone, Copy)]
pub enum Wanted {
    All,
    Sent(NonZeroU64),
    Skipped(NonZeroU64),
}

/// Rows that the client has not had yet.
pub struct Unsent {
    rows: Rows,
    formats: Vec<Format>,
    /// The rest of the batch in which the client's last request ended.
    remainder: Option<RecordBatch>,
    is_suspended: bool,
}

impl Unsent {
    pub fn new(rows: Rows, formats: Vec<Format>) -> Unsent {
        Unsent { rows, formats, remainder: None, is_suspended: false }
    }
}

pub fn move_tag(rows: u64) -> String {
    format!("MOVE {rows}")
}

fn bytes_of(batch: &RecordBatch) -> usize {
    batch.columns().iter().map(|column| held_bytes(column)).sum()
}

/// The most that one row may gain by it.
fn padding_of(columns: &[ResultColumn]) -> usize {
    columns.iter().map(|column| column.sql_type.max_padding()).sum()
}

fn code_of(format: Format) -> i16 {
    i16::from(format == Format::Binary)
}

pub enum Call<'c> {
    Simple(&'c Parsed),
    Bound(&'c Prepared, &'c [ScalarValue], Option<&'c BindPoint>),
}

impl Connection<'_> {
    /// Runs a call, and sends its notices as it raises them, since it may take all night.
    pub async fn with_notices(
        &mut self,
        mut notices: Receiver<Notice>,
        call: Call<'_>,
    ) -> Result<Response> {
        self.outbox.encoding = self.session.encoding();
        let (session, outbox) = (&mut self.session, &mut *self.outbox);
        let running = async {
            let response = match call {
                Call::Simple(statement) => session.run(statement).await,
                Call::Bound(statement, values, at) => session.execute(statement, values, at).await,
            };
            session.stop_listening();
            response
        };
        let sending = async move {
            while let Some(notice) = notices.recv().await {
                outbox.put_notice(notice.severity, notice.report)?;
                if notices.is_empty() || outbox.is_full() {
                    outbox.flush().await?;
                }
            }
            Result::Ok(())
        };
        // The call is not dropped if its client has gone, since it may be in a commit.
        let (response, sent) = tokio::join!(running, sending);
        sent.and_then(|()| Ok(response?))
    }

    /// Sends the response, and returns the rows that are not wanted yet.
    pub async fn respond(
        &mut self,
        response: Response,
        formats: Vec<Format>,
        wanted: Wanted,
    ) -> Result<Option<Unsent>> {
        match response {
            Response::Rows(rows) => {
                return self.send_rows(Unsent::new(rows, formats), wanted).await;
            }
            Response::Done(tag) => self.complete(tag).await?,
            Response::Empty => self.outbox.put(EmptyQueryResponse::new())?,
            Response::CopyOut(copy) => self.send_copy(copy).await?,
            Response::CopyIn { format, columns } => {
                let code = code_of(format);
                self.outbox.put(CopyInResponse::new(
                    code as i8,
                    columns as i16,
                    vec![code; columns],
                ))?;
                self.expecting = Expecting::CopyData;
                self.outbox.flush().await?;
            }
        }
        Ok(None)
    }

    pub async fn send_rows(
        &mut self,
        mut unsent: Unsent,
        wanted: Wanted,
    ) -> Result<Option<Unsent>> {
        let limit = match wanted {
            Wanted::All => u64::MAX,
            Wanted::Sent(count) | Wanted::Skipped(count) => count.get(),
        };
        let mut sent = 0;
        self.outbox.encoding = self.session.encoding();
        while sent < limit {
            let next = if unsent.remainder.is_some() {
                unsent.remainder.take()
            } else {
                unsent.rows.next().await?
            };
            let Some(batch) = next else {
                let tag = match wanted {
                    Wanted::Skipped(_) => move_tag(sent),
                    _ => unsent.rows.tag(sent),
                };
                self.complete(tag).await?;
                return Ok(None);
            };
            let count = (batch.num_rows() as u64).min(limit - sent) as usize;
            if std::mem::take(&mut unsent.is_suspended) {
                unsent.rows.check_resumed().await?;
            }
            unsent.rows.check(&batch, count)?;
            if !matches!(wanted, Wanted::Skipped(_)) {
                self.send_batch(&batch.slice(0, count), unsent.rows.columns(), &unsent.formats)
                    .await?;
            }
            sent += count as u64;
            unsent.remainder =
                (count < batch.num_rows()).then(|| batch.slice(count, batch.num_rows() - count));
        }
        self.session.leave_open(&mut unsent.rows);
        unsent.is_suspended = true;
        match wanted {
            Wanted::Skipped(_) => self.complete(move_tag(sent)).await?,
            _ => self.outbox.put(PortalSuspended::new())?,
        }
        Ok(Some(unsent))
    }

    async fn send_batch(
        &mut self,
        batch: &RecordBatch,
        columns: &[ResultColumn],
        formats: &[Format],
    ) -> Result {
        let padding = padding_of(columns);
        // Arrow's view arrays can repeat one long value in many rows, so a batch may encode to
        // far more than it occupies. Memory is therefore reserved one row at a time.
        let is_large = bytes_of(batch) > LARGE_BYTES;
        let encoders = self.encoders_of(batch, columns, formats)?;
        for row in 0..batch.num_rows() {
            reserve(padding)?;
            if is_large {
                reserve(padding + MAX_ENCODED_GROWTH * bytes_of(&batch.slice(row, 1)))?;
            }
            self.outbox.put_row(&encoders, row)?;
            self.send_rows_if_full().await?;
        }
        Ok(())
    }

    /// Sends nothing yet. False if the rows are large, or some cannot be encoded.
    pub(super) fn put_small_batch(
        &mut self,
        batch: &RecordBatch,
        columns: &[ResultColumn],
        formats: &[Format],
    ) -> bool {
        self.outbox.encoding = self.session.encoding();
        bytes_of(batch) + batch.num_rows() * padding_of(columns) <= SMALL_BYTES
            && self.encoders_of(batch, columns, formats).is_ok_and(|encoders| {
                (0..batch.num_rows()).all(|row| self.outbox.put_row(&encoders, row).is_ok())
            })
    }

    fn encoders_of(
        &self,
        batch: &RecordBatch,
        columns: &[ResultColumn],
        formats: &[Format],
    ) -> Result<Vec<(ColumnEncoder, TextIn)>> {
        let time_zone = self.session.context().time_zone;
        let all = batch.columns().iter().zip(columns).zip(formats);
        all.map(|((array, column), &format)| {
            let text = TextIn::of(column.sql_type, format, self.outbox.encoding);
            Ok((ColumnEncoder::new(array, column.sql_type, format, time_zone)?, text))
        })
        .collect()
    }

    /// The statement keeps its locks and its memory while the client is slow, so it can be stopped.
    async fn send_rows_if_full(&mut self) -> Result {
        if self.outbox.is_full() {
            self.session.unless_interrupted(self.outbox.flush()).await??;
        }
        Ok(())
    }

    async fn send_copy(&mut self, mut copy: CopyOut) -> Result {
        let (code, columns) = (code_of(copy.format()), copy.columns());
        self.outbox.put(CopyOutResponse::new(code as i8, columns as i16, vec![code; columns]))?;
        while let Some(rows) = copy.next().await? {
            rows.into_iter().try_for_each(|row| self.outbox.put(CopyData::new(row)))?;
            self.send_rows_if_full().await?;
        }
        self.outbox.put(CopyDone::new())?;
        self.complete(copy.tag()).await
    }
}
