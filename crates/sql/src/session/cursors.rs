//! Cursors: a running query that its client reads a piece at a time, forwards only, until its transaction ends.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::StreamExt;
use tokio::sync::Mutex;
use understudy_dialect::{Result, ResultColumn, SqlError, SqlState};

use super::Session;
use crate::response::{Batches, Response, Rows, Tag};

/// Each holds a query open on the workers.
const MOST_CURSORS: usize = 256;

pub(super) struct Cursor {
    name: String,
    /// How many savepoints there were when it was declared.
    pub depth: usize,
    columns: Arc<[ResultColumn]>,
    /// Shared with the answers to `FETCH`, which are read after the statement has returned.
    unread: Arc<Mutex<Unread>>,
}

struct Unread {
    remainder: Option<RecordBatch>,
    batches: Batches,
}

impl Unread {
    async fn take(&mut self, most: u64) -> Result<Option<RecordBatch>> {
        if self.remainder.is_none() {
            self.remainder = self.batches.next().await.transpose()?;
        }
        let Some(batch) = self.remainder.take() else { return Ok(None) };
        let taken = most.min(batch.num_rows() as u64) as usize;
        self.remainder = (taken < batch.num_rows()).then(|| batch.slice(taken, batch.num_rows() - taken));
        Ok(Some(batch.slice(0, taken)))
    }
}

impl Session {
    /// The columns of a cursor, which the protocol may describe as if it were a portal.
    pub fn cursor_columns(&self, name: &str) -> Option<Arc<[ResultColumn]>> {
        self.cursor(name).ok().map(|cursor| cursor.columns.clone())
    }

    pub(super) fn declare(&mut self, name: &str, rows: Rows) -> Result<()> {
        let open = self.block("DECLARE CURSOR")?;
        if open.cursors.iter().any(|cursor| cursor.name == name) {
            return Err(SqlState::DUPLICATE_CURSOR.error(format!("cursor \"{name}\" already exists")));
        } else if open.cursors.len() >= MOST_CURSORS {
            let message = format!("a transaction can have at most {MOST_CURSORS} cursors open");
            return Err(SqlState::PROGRAM_LIMIT_EXCEEDED.error(message));
        }
        let unread = Arc::new(Mutex::new(Unread { remainder: None, batches: rows.batches.fuse().boxed() }));
        open.cursors.push(Cursor {
            name: name.to_owned(),
            depth: open.depth(),
            columns: rows.columns,
            unread,
        });
        Ok(())
    }

    pub(super) fn fetch(&self, name: &str, count: u64, verb: &'static str) -> Result<Response> {
        let cursor = self.cursor(name)?;
        let batches =
            futures::stream::try_unfold((cursor.unread.clone(), count), |(unread, wanted)| async move {
                let batch = if wanted > 0 { unread.lock().await.take(wanted).await? } else { None };
                Ok::<_, SqlError>(
                    batch.map(|batch| (batch.clone(), (unread, wanted - batch.num_rows() as u64))),
                )
            });
        Ok(Response::Rows(self.client.rows(cursor.columns.clone(), batches.boxed(), Tag::Counting(verb))))
    }

    /// `None` closes them all.
    pub(super) fn close(&mut self, name: Option<&str>) -> Result<()> {
        name.map(|name| self.cursor(name)).transpose()?;
        self.open()?.cursors.retain(|cursor| name.is_some_and(|name| cursor.name != name));
        Ok(())
    }

    fn cursor(&self, name: &str) -> Result<&Cursor> {
        (self.open.iter().flat_map(|open| &open.cursors).find(|cursor| cursor.name == name))
            .ok_or_else(|| SqlState::INVALID_CURSOR_NAME.error(format!("cursor \"{name}\" does not exist")))
    }
}
