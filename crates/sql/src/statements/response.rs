//! How a statement answers.

use understudy_values::{Format, Result, SqlError};

use super::copy::CopyOut;
use crate::results::Rows;

pub enum Response {
    Rows(Rows),
    /// The statement has finished. This is its command tag, such as `UPDATE 3`.
    Done(String),
    /// Feed it with [`Session::copy_data`](crate::Session::copy_data), and end it with `copy_done`
    /// or `fail`.
    CopyIn {
        format: Format,
        columns: usize,
    },
    CopyOut(CopyOut),
    /// The statement was empty.
    Empty,
}

impl Response {
    /// Reads the rows, if any, and gives only the tag.
    pub(crate) async fn drain(self) -> Result<String> {
        match self {
            Response::Done(tag) => Ok(tag),
            Response::Rows(mut rows) => {
                let mut count = 0;
                while let Some(batch) = rows.next().await? {
                    count += batch.num_rows() as u64;
                }
                Ok(rows.tag(count))
            }
            _ => Err(SqlError::internal("this answer has no tag")),
        }
    }
}
