//! Messages to the client. They are gathered until the client is waiting for them, or there are
//! many, and a client that reads slowly holds back its own query and nothing else.

use std::io;
use std::ops::Range;

use bytes::{BufMut, BytesMut};
use pgwire::messages::Message;
use pgwire::messages::response::{CommandComplete, ErrorResponse, NoticeResponse};
use tokio::io::{AsyncWriteExt, WriteHalf};
use understudy_sql::{Encoding, is_changed_result};
use understudy_values::{ColumnEncoder, Format, ResultColumn, SqlError};

use crate::encoding::TextIn;
use crate::{Result, Socket};

const FULL_BYTES: usize = 64 << 10;
/// A buffer that a long row has made larger than this is not kept.
const MAX_KEPT_BYTES: usize = 2 * FULL_BYTES;

pub struct Outbox {
    sink: WriteHalf<Box<dyn Socket>>,
    buffer: BytesMut,
    /// Where the latest tag lies in the buffer, until it is sent.
    tag: Option<Range<usize>>,
    /// The places in the buffer at which the tags of held statements belong.
    gaps: Vec<usize>,
    /// Where the answer to the first of those statements begins.
    held_from: Option<usize>,
    /// The session's, as it was when the latest statement ended.
    pub encoding: Encoding,
}

impl Outbox {
    pub fn new(sink: WriteHalf<Box<dyn Socket>>) -> Outbox {
        Outbox {
            sink,
            buffer: BytesMut::new(),
            tag: None,
            gaps: Vec::new(),
            held_from: None,
            encoding: Encoding::Utf8,
        }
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

    /// What follows answers a held statement, and may yet be withdrawn.
    pub fn begin_held_answer(&mut self) {
        self.held_from.get_or_insert(self.buffer.len());
    }

    /// Leaves room for a tag that is not known yet. Nothing may be sent until it is.
    pub fn leave_gap(&mut self) {
        self.gaps.push(self.buffer.len());
    }

    /// Takes a tag for each gap.
    pub fn fill_gaps(&mut self, tags: Vec<String>) -> Result {
        let gaps = std::mem::take(&mut self.gaps);
        self.held_from = None;
        assert_eq!(gaps.len(), tags.len(), "each held statement has left a gap");
        let (first, end) = (gaps[0], self.buffer.len());
        let after = self.buffer[first..].to_vec();
        self.buffer.truncate(first);
        for ((tag, from), to) in tags.into_iter().zip(&gaps).zip(gaps[1..].iter().chain([&end])) {
            self.put_tag(tag)?;
            self.buffer.put_slice(&after[from - first..to - first]);
        }
        Ok(())
    }

    /// Takes back the answer to the first held statement, if there is one, and all that follows.
    pub fn withdraw_held_answers(&mut self) {
        self.gaps.clear();
        if let Some(first) = self.held_from.take() {
            self.buffer.truncate(first);
        }
    }

    pub fn put_error(&mut self, severity: &str, error: SqlError) -> Result {
        self.withdraw_held_answers();
        self.put_texts(ErrorResponse::new(fields(severity, error)))
    }

    pub fn put_notice(&mut self, severity: &str, notice: SqlError) -> Result {
        self.put_texts(NoticeResponse::new(fields(severity, notice)))
    }

    /// A message that has nothing but text, and must be sent whatever its characters.
    pub fn put_texts(&mut self, message: impl Message) -> Result {
        let start = self.buffer.len();
        self.put(message)?;
        if self.encoding == Encoding::Utf8 {
            return Ok(());
        }
        let written = self.buffer.split_off(start);
        let body = self.encoding.encode_lossily(&String::from_utf8_lossy(&written[5..]));
        self.put_with(written[0], |out| {
            out.put_slice(&body);
            Ok(())
        })
    }

    /// A `RowDescription`.
    pub fn put_columns(&mut self, columns: &[ResultColumn], formats: &[Format]) -> Result {
        let encoding = self.encoding;
        self.put_with(b'T', |out| {
            out.put_u16(columns.len() as u16);
            for (ResultColumn { name, sql_type }, &format) in columns.iter().zip(formats) {
                out.put_slice(&encoding.encode(name.as_bytes())?);
                // The name's end, and no table or column that the values come from.
                out.put_bytes(0, 1 + size_of::<u32>() + size_of::<u16>());
                out.put_u32(sql_type.oid());
                out.put_i16(sql_type.size());
                out.put_i32(sql_type.typmod());
                out.put_i16(i16::from(format == Format::Binary));
            }
            Ok(())
        })
    }

    /// A `DataRow`, written in place because there may be millions.
    pub fn put_row(&mut self, columns: &[(ColumnEncoder, TextIn)], row: usize) -> Result {
        let encoding = self.encoding;
        self.put_with(b'D', |out| {
            out.put_u16(columns.len() as u16);
            for (column, text) in columns {
                let start = out.len();
                column.write_field(row, out);
                if !matches!(text, TextIn::Nothing) && !out[start + 4..].is_ascii() {
                    let value = text.encode(&out[start + 4..], encoding)?.into_owned();
                    out.truncate(start);
                    out.put_i32(value.len() as i32);
                    out.put_slice(&value);
                }
            }
            Ok(())
        })
    }

    /// Leaves nothing of the message if its body cannot be written.
    fn put_with(&mut self, kind: u8, body: impl FnOnce(&mut BytesMut) -> Result) -> Result {
        self.buffer.put_u8(kind);
        let start = self.buffer.len();
        self.buffer.put_u32(0);
        body(&mut self.buffer).inspect_err(|_| self.buffer.truncate(start - 1))?;
        let length = (self.buffer.len() - start) as u32;
        self.buffer[start..start + 4].copy_from_slice(&length.to_be_bytes());
        Ok(())
    }

    pub fn is_full(&self) -> bool {
        self.buffer.len() >= FULL_BYTES
    }

    /// If this is given up, what has not been sent stays for the next call.
    pub async fn flush(&mut self) -> Result {
        assert!(self.gaps.is_empty(), "nothing is sent while a statement is held");
        self.tag = None;
        let is_oversized = self.buffer.capacity() > MAX_KEPT_BYTES;
        self.sink.write_all_buf(&mut self.buffer).await?;
        if is_oversized {
            self.buffer = BytesMut::new();
        }
        Ok(self.sink.flush().await?)
    }

    /// Ends the stream in good order, which under TLS takes a message.
    pub async fn close(&mut self) -> Result {
        Ok(self.sink.shutdown().await?)
    }
}

fn fields(severity: &str, error: SqlError) -> Vec<(u8, String)> {
    let context = error.context().map(str::to_owned);
    // JDBC and asyncpg know this error by the name of the routine that raises it in PostgreSQL.
    let routine = is_changed_result(&error).then(|| "RevalidateCachedQuery".to_owned());
    let fields = [
        (b'S', Some(severity.to_owned())),
        (b'V', Some(severity.to_owned())),
        (b'C', Some(error.state.code().to_owned())),
        (b'M', Some(error.message)),
        (b'D', error.detail),
        (b'H', error.hint),
        (b'P', error.position.map(|position| position.to_string())),
        (b'W', context),
        (b'R', routine),
    ];
    // A message may quote the client's own bytes, and a zero among them would end the field early.
    fields.into_iter().filter_map(|(code, text)| Some((code, text?.replace('\0', "\\0")))).collect()
}
