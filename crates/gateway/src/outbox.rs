//! Messages to the client. They are gathered until the client is waiting for them, or there are
//! many, and a client that reads slowly holds back its own query and nothing else.

use std::io;
use std::ops::Range;

use bytes::{BufMut, BytesMut};
use pgwire::messages::Message;
use pgwire::messages::response::{CommandComplete, ErrorResponse, NoticeResponse};
use tokio::io::{AsyncWriteExt, WriteHalf};
use understudy_values::{ColumnEncoder, SqlError};

use crate::{Result, Socket};

const FULL_BYTES: usize = 64 << 10;
/// A buffer that a long row has made larger than this is not kept.
const MAX_KEPT_BYTES: usize = 2 * FULL_BYTES;

pub struct Outbox {
    sink: WriteHalf<Box<dyn Socket>>,
    buffer: BytesMut,
    /// Where the latest tag lies in the buffer, until it is sent.
    tag: Option<Range<usize>>,
}

impl Outbox {
    pub fn new(sink: WriteHalf<Box<dyn Socket>>) -> Outbox {
        Outbox { sink, buffer: BytesMut::new(), tag: None }
    }

    pub fn put(&mut self, message: impl Message) -> Result {
        Ok(message.encode(&mut self.buffer).map_err(io::Error::from)?)
    }

    pub fn put_tag(&mut self, tag: String) -> Result {
        let start = self.buffer.len();
        self.put(CommandComplete::new(tag))?;
        self.tag = Some(start..self.buffer.len());
        Ok(())
    }

    /// Takes back the last message, if it is a tag that has not been sent.
    pub fn withdraw_tag(&mut self) {
        if let Some(tag) = self.tag.take().filter(|tag| tag.end == self.buffer.len()) {
            self.buffer.truncate(tag.start);
        }
    }

    pub fn put_error(&mut self, severity: &str, error: SqlError) -> Result {
        self.put(ErrorResponse::new(fields(severity, error)))
    }

    pub fn put_notice(&mut self, severity: &str, notice: SqlError) -> Result {
        self.put(NoticeResponse::new(fields(severity, notice)))
    }

    /// A `DataRow`, written in place because there may be millions.
    pub fn put_row(&mut self, columns: &[ColumnEncoder], row: usize) {
        self.buffer.put_u8(b'D');
        let start = self.buffer.len();
        self.buffer.put_u32(0);
        self.buffer.put_u16(columns.len() as u16);
        columns.iter().for_each(|column| column.write_field(row, &mut self.buffer));
        let length = (self.buffer.len() - start) as u32;
        self.buffer[start..start + 4].copy_from_slice(&length.to_be_bytes());
    }

    pub async fn flush_if_full(&mut self) -> Result {
        if self.buffer.len() >= FULL_BYTES { self.flush().await } else { Ok(()) }
    }

    pub async fn flush(&mut self) -> Result {
        self.tag = None;
        let is_oversized = self.buffer.capacity() > MAX_KEPT_BYTES;
        self.sink.write_all_buf(&mut self.buffer).await?;
        if is_oversized {
            self.buffer = BytesMut::new();
        }
        Ok(self.sink.flush().await?)
    }
}

fn fields(severity: &str, error: SqlError) -> Vec<(u8, String)> {
    let fields = [
        (b'S', Some(severity.to_owned())),
        (b'V', Some(severity.to_owned())),
        (b'C', Some(error.state.code().to_owned())),
        (b'M', Some(error.message)),
        (b'D', error.detail),
        (b'H', error.hint),
        (b'P', error.position.map(|position| position.to_string())),
    ];
    // A message may quote the client's own bytes, and a zero among them would end the field early.
    fields.into_iter().filter_map(|(code, text)| Some((code, text?.replace('\0', "\\0")))).collect()
}
