//! Cursors: a running query that its client reads a piece at a time, forwards only, until its
//! transaction ends. One that is `WITH HOLD` is run to its end at once, and read from a spool.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use arrow::array::RecordBatch;
use futures::{StreamExt, TryStreamExt};
use tokio::sync::Mutex;
use understudy_budget::Charge;
use understudy_catalog::sequences::RowDraws;
use understudy_query::{KeptOnDisk, Spool, UserId};
use understudy_syntax::Command;
use understudy_values::{Result, ResultColumn, SqlError, SqlState, checkpoint};

use super::Session;
use crate::open_rows::Watch;
use crate::results::{Batches, Delivery, Rows, Tag};
use crate::statements::Response;

/// Each holds a query open on the workers.
const MAX_CURSORS: usize = 256;

/// What counts the rows of a spool, in memory and on disk, for as long as it is kept.
type Spooled = (Arc<Charge>, KeptOnDisk);

pub(super) struct Cursor {
    name: String,
    /// How many savepoints there were when it was declared.
    pub depth: usize,
    pub is_held: bool,
    columns: Arc<[ResultColumn]>,
    /// Shared with the answers to `FETCH`, which are read after the statement has returned.
    unread: Arc<Mutex<Unread>>,
    has_lost_rows: Arc<AtomicBool>,
    draws: Option<RowDraws>,
    /// The rows that a held cursor has in memory, and on disk.
    _spooled: Option<Spooled>,
}

impl Cursor {
    /// For a held cursor whose transaction commits. PostgreSQL draws the rest of its numbers now,
    /// so no later setting concerns them. An earlier one goes on failing its fetches.
    pub async fn settle_draws(&mut self) {
        if let Some(draws) = &self.draws
            && draws.check_again().await.is_ok()
        {
            self.draws = None;
        }
    }
}

struct Unread {
    remainder: Option<RecordBatch>,
    batches: Batches,
    watch: Option<Arc<Watch>>,
    /// How many fetches have begun. Only the latest may take rows.
    fetches: u64,
    /// How many more rows belong to that one.
    owed: u64,
    /// The number of the latest fetch whose last rows were passed over.
    cut_short: u64,
}

impl Unread {
    /// Gives the new fetch's number. If the last one's portal was not read to its end, the cursor
    /// still moves past its rows.
    async fn begin_fetch(&mut self, count: u64) -> Result<u64> {
        while self.take().await?.is_some() {
            self.cut_short = self.fetches;
            checkpoint()?;
        }
        (self.fetches, self.owed) = (self.fetches + 1, count);
        Ok(self.fetches)
    }

    /// The next rows of the latest fetch.
    async fn take(&mut self) -> Result<Option<RecordBatch>> {
        if self.owed == 0 {
            return Ok(None);
        }
        if self.remainder.is_none() {
            // If the fetch is cancelled, the query must stop too. A savepoint would otherwise keep
            // it running.
            let mut batches = std::mem::replace(
                &mut self.batches,
                futures::stream::repeat_with(|| Err(unusable())).boxed(),
            );
            self.remainder = batches.next().await.transpose()?;
            self.batches = batches;
        }
        let Some(batch) = self.remainder.take() else { return Ok(None) };
        let taken = self.owed.min(batch.num_rows() as u64) as usize;
        self.owed -= taken as u64;
        self.remainder =
            (taken < batch.num_rows()).then(|| batch.slice(taken, batch.num_rows() - taken));
        let batch = batch.slice(0, taken);
        self.watch.iter().try_for_each(|watch| watch.check(&batch))?;
        Ok(Some(batch))
    }
}

fn unusable() -> SqlError {
    SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE
        .error("the cursor cannot be read after a failed fetch")
}

impl Session {
    /// The columns of a cursor, which the protocol may describe as if it were a portal.
    pub fn cursor_columns(&self, name: &str) -> Option<Arc<[ResultColumn]>> {
        self.cursor(name).ok().map(|cursor| cursor.columns.clone())
    }

    /// The next rows of a cursor that the protocol executes as if it were a portal.
    pub fn execute_cursor(&mut self, name: &str, count: u64) -> Result<Response> {
        self.ensure_not_aborted(&Command::Fetch { name: name.to_owned(), count, send: true })?;
        self.start_clock();
        self.fetch(name, count, "SELECT")
    }

    /// Does nothing if there is no such cursor.
    pub fn close_cursor(&mut self, name: &str) {
        let lists = self.open.iter_mut().map(|open| &mut open.cursors);
        lists.chain([&mut self.held_cursors]).for_each(|it| it.retain(|it| it.name != name));
    }

    /// For rows that stay open while other statements run.
    pub fn leave_open(&mut self, rows: &mut Rows) {
        rows.set_under_way(false);
        if let Some((plan, locks_rows)) = rows.to_watch.take() {
            rows.watch = Some(self.client.open_rows.watch(&plan, locks_rows));
        }
    }

    /// Runs a query to its end, and has its rows read from a spool.
    pub(super) async fn spool(&mut self, rows: &mut Rows) -> Result<Spooled> {
        let mut spool = Spool::new(self.services.engine().state().runtime_env());
        let user = UserId(self.client.identity.login.oid.0);
        let mut on_disk = self.services.engine().keep_on_disk(user);
        while let Some(batch) = rows.batches.next().await.transpose()? {
            let pushing = move || Ok(user.run(|| spool.push(batch)).map(|()| spool)?);
            spool = self.services.on_planning_thread(pushing).await?;
            on_disk.grow_to(spool.bytes_on_disk())?;
        }
        let in_memory = self.client.memory.keep(spool.bytes_in_memory())?;
        rows.batches = futures::stream::iter(spool.drain()?).map(|batch| Ok(batch?)).boxed();
        Ok((in_memory, on_disk))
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
            spooled = Some(self.spool(&mut rows).await?);
        } else {
            self.leave_open(&mut rows);
        }
        let unread = Arc::new(Mutex::new(Unread {
            remainder: None,
            batches: rows.batches.fuse().boxed(),
            watch: rows.watch,
            fetches: 0,
            owed: 0,
            cut_short: 0,
        }));
        let open = self.open()?;
        open.cursors.push(Cursor {
            is_held,
            name: name.to_owned(),
            depth: open.depth(),
            columns: rows.columns,
            unread,
            has_lost_rows: Arc::default(),
            draws: rows.draws,
            _spooled: spooled,
        });
        Ok(())
    }

    pub(super) fn fetch(&self, name: &str, count: u64, verb: &'static str) -> Result<Response> {
        let cursor = self.cursor(name)?;
        if cursor.has_lost_rows.load(Ordering::Relaxed) {
            return Err(unusable());
        }
        let next = |(shared, number, wanted): (Arc<Mutex<Unread>>, _, u64)| async move {
            let mut unread = shared.lock().await;
            let number = match number {
                _ if wanted == 0 => return Ok(None),
                None => unread.begin_fetch(wanted).await?,
                Some(number) if number == unread.fetches => number,
                Some(number) if number > unread.cut_short => return Ok(None),
                Some(_) => return Err(SqlError::unsupported("resuming a FETCH after a later one")),
            };
            Ok(unread.take().await?.map(|batch| {
                let wanted = wanted - batch.num_rows() as u64;
                (batch, (shared.clone(), Some(number), wanted))
            }))
        };
        let batches = futures::stream::try_unfold((cursor.unread.clone(), None, count), next);
        let mut unchecked = cursor.draws.clone();
        let batches = batches.and_then(move |batch| {
            let unchecked = unchecked.take();
            async move {
                if let Some(draws) = unchecked {
                    draws.check_again().await?;
                }
                Ok(batch)
            }
        });
        let rows = self.client.rows(cursor.columns.clone(), batches.boxed(), Tag::Counting(verb));
        let delivery = Some(Delivery::new(cursor.has_lost_rows.clone()));
        Ok(Response::Rows(Rows { delivery, draws: cursor.draws.clone(), ..rows }))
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
