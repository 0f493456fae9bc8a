//! How a statement answers.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::StreamExt;
use futures::stream::BoxStream;
use understudy_dialect::{Format, Result, ResultColumn, SqlError};

use crate::copy::CopyOut;
use crate::interrupt::Interrupt;

pub(crate) type Batches = BoxStream<'static, Result<RecordBatch>>;

pub enum Response {
    Rows(Rows),
    /// With its command tag, such as `UPDATE 3`.
    Done(String),
    /// Feed it with [`Session::copy_data`](crate::Session::copy_data), and end it with `copy_done` or `fail`.
    CopyIn {
        format: Format,
        columns: usize,
    },
    CopyOut(CopyOut),
    /// The statement was empty.
    Empty,
}

#[derive(Clone, Debug)]
pub struct Notice {
    /// `NOTICE` or `WARNING`.
    pub severity: &'static str,
    pub report: SqlError,
}

/// A statement's rows. They may be read later, as a suspended portal's are, until their transaction ends.
/// Dropping them stops the query.
pub struct Rows {
    pub(crate) columns: Arc<[ResultColumn]>,
    pub(crate) batches: Batches,
    pub(crate) tag: Tag,
    pub(crate) interrupt: Arc<Interrupt>,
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
        let batches = &mut self.batches;
        self.interrupt.guard(async { batches.next().await.transpose() }).await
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
