//! The rows and notices that a statement gives its client.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use arrow::array::RecordBatch;
use futures::StreamExt;
use futures::stream::BoxStream;
use understudy_catalog::sequences::RowDraws;
use understudy_compiler::plan::Plan;
use understudy_values::{Result, ResultColumn, SqlError, SqlState, SqlType};

use crate::interrupt::Interrupt;
use crate::open_rows::Watch;

pub(crate) type Batches = BoxStream<'static, Result<RecordBatch>>;

#[derive(Clone, Debug)]
pub struct Notice {
    /// `NOTICE` or `WARNING`.
    pub severity: &'static str,
    pub report: SqlError,
}

/// A statement's rows. They may be read later, as a suspended portal's are, until their transaction
/// ends. Dropping them stops the query.
pub struct Rows {
    pub(crate) columns: Arc<[ResultColumn]>,
    pub(crate) batches: Batches,
    pub(crate) tag: Tag,
    pub(crate) interrupt: Arc<Interrupt>,
    /// The plan and whether it locks its rows, if they need a watch once they are left open.
    pub(crate) to_watch: Option<(Arc<Plan>, bool)>,
    pub(crate) watch: Option<Arc<Watch>>,
    /// Present if the rows are taken from a cursor.
    pub(crate) delivery: Option<Delivery>,
    /// Present for a query that calls `nextval`.
    pub(crate) draws: Option<RowDraws>,
}

/// Tells a cursor if rows that were taken from it are dropped on their way to the client.
pub(crate) struct Delivery {
    has_lost_rows: Arc<AtomicBool>,
    is_under_way: bool,
}

impl Delivery {
    pub fn new(has_lost_rows: Arc<AtomicBool>) -> Delivery {
        Delivery { has_lost_rows, is_under_way: false }
    }
}

impl Drop for Delivery {
    fn drop(&mut self) {
        self.has_lost_rows.fetch_or(self.is_under_way, Ordering::Relaxed);
    }
}

pub(crate) enum Tag {
    /// A verb, to be followed by the number of rows sent.
    Counting(&'static str),
    Fixed(String),
}

impl Rows {
    pub fn columns(&self) -> &[ResultColumn] {
        &self.columns
    }

    /// Honours cancel and `statement_timeout`. May be dropped and called again without losing rows.
    pub async fn next(&mut self) -> Result<Option<RecordBatch>> {
        self.set_under_way(true);
        let batches = &mut self.batches;
        let batch = self.interrupt.guard(async { batches.next().await.transpose() }).await?;
        self.set_under_way(batch.is_some());
        Ok(batch)
    }

    /// Notes whether the client still lacks rows that it has asked for.
    pub(crate) fn set_under_way(&mut self, is_under_way: bool) {
        if let Some(delivery) = &mut self.delivery {
            delivery.is_under_way = is_under_way;
        }
    }

    /// For the first `count` of some rows from [`next`](Self::next), just before the client is
    /// given them.
    pub fn check(&self, rows: &RecordBatch, count: usize) -> Result<()> {
        self.watch.as_ref().map_or(Ok(()), |watch| watch.check(&rows.slice(0, count)))
    }

    /// For rows that were left open, before the client is given more of them.
    pub async fn check_resumed(&mut self) -> Result<()> {
        let Some(draws) = &self.draws else { return Ok(()) };
        self.interrupt.guard(draws.check_again()).await
    }

    /// Waits for the first rows, and keeps them. An error in their place is kept too, unless the
    /// snapshot has been given up, since the statement may then be run again.
    pub(crate) async fn await_first(&mut self) -> Result<()> {
        let first = loop {
            match self.batches.next().await {
                Some(Ok(batch)) if batch.num_rows() == 0 => {}
                Some(Err(error)) if error.state == SqlState::SNAPSHOT_TOO_OLD => return Err(error),
                first => break first,
            }
        };
        let rest = std::mem::replace(&mut self.batches, futures::stream::empty().boxed());
        if let Some(first) = first {
            self.batches = futures::stream::iter([first]).chain(rest).boxed();
        }
        Ok(())
    }

    /// The command tag, given how many rows the client was sent.
    pub fn tag(&self, sent: u64) -> String {
        match &self.tag {
            Tag::Counting(verb) => format!("{verb} {sent}"),
            Tag::Fixed(tag) => tag.clone(),
        }
    }
}

pub(crate) fn one_batch(batch: RecordBatch) -> Batches {
    futures::stream::iter((batch.num_rows() > 0).then_some(Ok(batch))).boxed()
}

pub fn text_columns(names: &[&str]) -> Arc<[ResultColumn]> {
    names
        .iter()
        .map(|&name| ResultColumn { name: name.to_owned(), sql_type: SqlType::Text })
        .collect()
}
