//! Cursors: a running query that its client reads a piece at a time, forwards only, until its
//! transaction ends. One that is `WITH HOLD` is run to its end at once, and read from a spool.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::StreamExt;
use tokio::sync::Mutex;
use understudy_budget::Charge;
use understudy_query::{KeptOnDisk, Spool, UserId};
use understudy_values::{Result, ResultColumn, SqlError, SqlState};

use super::Session;
use crate::open_rows::Watch;
use crate::results::{Batches, Rows, Tag};
use crate::statements::Response;

/// Each holds a query open on the workers.
const MAX_CURSORS: usize = 256;

pub(super) struct Cursor {
    name: String,
    /// How many savepoints there were when it was declared.
    pub depth: usize,
    pub is_held: bool,
    columns: Arc<[ResultColumn]>,
    /// Shared with the answers to `FETCH`, which are read after the statement has returned.
    unread: Arc<Mutex<Unread>>,
    /// The rows that a held cursor has in memory, and on disk.
    _spooled: Option<(Arc<Charge>, KeptOnDisk)>,
}

struct Unread {
    remainder: Option<RecordBatch>,
    batches: Batches,
    watch: Option<Arc<Watch>>,
}

impl Unread {
    async fn take(&mut self, most: u64) -> Result<Option<RecordBatch>> {
        if self.remainder.is_none() {
            // If the fetch is cancelled, the query must stop too. A savepoint would otherwise keep
            // it running.
            let mut batches = std::mem::replace(
                &mut self.batches,
                futures::stream::repeat_with(unusable).boxed(),
            );
            self.remainder = batches.next().await.transpose()?;
            self.batches = batches;
        }
        let Some(batch) = self.remainder.take() else { return Ok(None) };
        let taken = most.min(batch.num_rows() as u64) as usize;
        self.remainder =
            (taken < batch.num_rows()).then(|| batch.slice(taken, batch.num_rows() - taken));
        let batch = batch.slice(0, taken);
        self.watch.iter().try_for_each(|watch| watch.check(&batch))?;
        Ok(Some(batch))
    }
}

fn unusable() -> Result<RecordBatch> {
    Err(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE
        .error("the cursor cannot be read after a failed fetch"))
}

impl Session {
    /// The columns of a cursor, which the protocol may describe as if it were a portal.
    pub fn cursor_columns(&self, name: &str) -> Option<Arc<[ResultColumn]>> {
        self.cursor(name).ok().map(|cursor| cursor.columns.clone())
    }

    /// For rows that stay open while other statements run.
    pub fn leave_open(&mut self, rows: &mut Rows) {
        if let Some((plan, locks_rows)) = rows.to_watch.take() {
            rows.watch = Some(self.client.open_rows.watch(&plan, locks_rows));
        }
    }

    pub(super) async fn declare(
        &mut self,
        name: &str,
        mut rows: Rows,
        is_held: bool,
    ) -> Result<()> {
        if self.cursor(name).is_ok() {
            return Err(
                SqlState::DUPLICATE_CURSOR.error(format!("cursor \"{name}\" already exists"))
            );
        } else if self.open()?.cursors.len() + self.held_cursors.len() >= MAX_CURSORS {
            let message = format!("a session can have at most {MAX_CURSORS} cursors open");
            return Err(SqlState::PROGRAM_LIMIT_EXCEEDED.error(message));
        }
        let mut spooled = None;
        if is_held {
            let mut spool = Spool::new(self.services.engine().state().runtime_env());
            let user = UserId(self.client.identity.login.oid.0);
            let mut on_disk = self.services.engine().keep_on_disk(user);
            while let Some(batch) = rows.batches.next().await.transpose()? {
                spool = self
                    .services
                    .on_planning_thread(move || {
                        Ok(user.run(|| spool.push(batch)).map(|()| spool)?)
                    })
                    .await?;
                on_disk.grow_to(spool.bytes_on_disk())?;
            }
            spooled = Some((self.client.memory.keep(spool.bytes_in_memory())?, on_disk));
            rows.batches = futures::stream::iter(spool.drain()?).map(|batch| Ok(batch?)).boxed();
        } else {
            self.leave_open(&mut rows);
        }
        let unread = Arc::new(Mutex::new(Unread {
            remainder: None,
            batches: rows.batches.fuse().boxed(),
            watch: rows.watch,
        }));
        let open = self.open()?;
        open.cursors.push(Cursor {
            is_held,
            name: name.to_owned(),
            depth: open.depth(),
            columns: rows.columns,
            unread,
            _spooled: spooled,
        });
        Ok(())
    }

    pub(super) fn fetch(&self, name: &str, count: u64, verb: &'static str) -> Result<Response> {
        let cursor = self.cursor(name)?;
        let batches = futures::stream::try_unfold(
            (cursor.unread.clone(), count),
            |(unread, wanted)| async move {
                let batch = if wanted > 0 { unread.lock().await.take(wanted).await? } else { None };
                Ok::<_, SqlError>(
                    batch.map(|batch| (batch.clone(), (unread, wanted - batch.num_rows() as u64))),
                )
            },
        );
        Ok(Response::Rows(self.client.rows(
            cursor.columns.clone(),
            batches.boxed(),
            Tag::Counting(verb),
        )))
    }

    /// `None` closes them all.
    pub(super) fn close(&mut self, name: Option<&str>) -> Result<()> {
        name.map(|name| self.cursor(name)).transpose()?;
        let stays = |cursor: &Cursor| name.is_some_and(|name| cursor.name != name);
        self.open()?.cursors.retain(stays);
        self.held_cursors.retain(stays);
        Ok(())
    }

    fn cursor(&self, name: &str) -> Result<&Cursor> {
        (self
            .open
            .iter()
            .flat_map(|open| &open.cursors)
            .chain(&self.held_cursors)
            .find(|cursor| cursor.name == name))
        .ok_or_else(|| {
            SqlState::INVALID_CURSOR_NAME.error(format!("cursor \"{name}\" does not exist"))
        })
    }
}
