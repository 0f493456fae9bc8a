//! Writing rows as text, CSV or binary.

use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::{BufMut, Bytes, BytesMut};
use understudy_values::{ColumnEncoder, Format, Result, ResultColumn, TimeZone, reserve};

use super::signatures::could_mislead;
use super::{CopyFormat, CopyOptions, ESCAPES, Encoding, Header, SIGNATURE, named_by};

/// Encodes the batches of one query.
pub struct Encoder {
    options: CopyOptions,
    columns: Arc<[ResultColumn]>,
    force_quote: Vec<bool>,
    time_zone: TimeZone,
}

impl Encoder {
    pub fn new(
        options: CopyOptions,
        columns: Arc<[ResultColumn]>,
        time_zone: TimeZone,
    ) -> Result<Encoder> {
        let names: Vec<_> = columns.iter().map(|column| &*column.name).collect();
        let force_quote = named_by(&options.force_quote, &names)?;
        Ok(Encoder { options, columns, force_quote, time_zone })
    }

    pub fn format(&self) -> Format {
        self.options.format.of_values()
    }

    /// What comes before the first row.
    pub fn header(&self) -> Result<Option<Bytes>> {
        Ok(match self.options.format {
            CopyFormat::Binary => Some([SIGNATURE, &[0; 8]].concat().into()),
            _ if self.options.header == Header::Absent => None,
            _ => Some(self.names()?),
        })
    }

    /// What comes after the last row.
    pub fn trailer(&self) -> Option<Bytes> {
        (self.options.format == CopyFormat::Binary).then_some(Bytes::from_static(&[0xff; 2]))
    }

    fn names(&self) -> Result<Bytes> {
        let mut line = BytesMut::new();
        self.put_safely(&mut line, |protects, line| {
            for (index, column) in self.columns.iter().enumerate() {
                line.extend((index > 0).then_some(self.options.delimiter));
                self.put_text(column.name.as_bytes(), protects && index == 0, line);
            }
            line.put_u8(b'\n');
        })?;
        Ok(line.freeze())
    }

    /// Adds the line that `put` writes, in the statement's encoding. Any line may be a file's
    /// first. So one that begins like a byte-order mark or an archive is written again, and `put`
    /// is then told to protect its first value.
    fn put_safely(
        &self,
        out: &mut BytesMut,
        mut put: impl FnMut(bool, &mut BytesMut),
    ) -> Result<()> {
        let start = out.len();
        put(false, out);
        self.transcode(out, start)?;
        if could_mislead(&out[start..]) {
            out.truncate(start);
            put(true, out);
            self.transcode(out, start)?;
        }
        Ok(())
    }

    /// Puts the line that begins at `start` into the statement's encoding.
    fn transcode(&self, out: &mut BytesMut, start: usize) -> Result<()> {
        if self.options.encoding != Encoding::Utf8 && !out[start..].is_ascii() {
            reserve(out.len() - start)?;
            let line = self.options.encoding.encode(&out[start..])?.into_owned();
            out.truncate(start);
            out.put_slice(&line);
        }
        Ok(())
    }

    /// What a row may gain by being written out: its padding, and the text that stands for null.
    pub(crate) fn max_filler_bytes(&self) -> usize {
        let filler = |it: &ResultColumn| it.sql_type.max_padding().max(self.options.null.len());
        self.columns.iter().map(filler).sum()
    }

    /// The bytes of each row.
    pub fn encode(&self, batch: &RecordBatch) -> Result<Vec<Bytes>> {
        let format = self.options.format.of_values();
        let encoders = (batch.columns().iter().zip(&*self.columns))
            .map(|(array, column)| {
                ColumnEncoder::new(array, column.sql_type, format, self.time_zone)
            })
            .collect::<Result<Vec<_>>>()?;
        let (mut out, mut value, mut ends) = (BytesMut::new(), BytesMut::new(), vec![0]);
        let filler_bytes = self.max_filler_bytes();
        for row in 0..batch.num_rows() {
            reserve(filler_bytes)?;
            if format == Format::Binary {
                out.put_i16(encoders.len() as i16);
                encoders.iter().for_each(|encoder| encoder.write_field(row, &mut out));
            } else {
                self.put_safely(&mut out, |protects, out| {
                    self.put_line(&encoders, row, protects, &mut value, out)
                })?;
            }
            ends.push(out.len());
        }
        let out = out.freeze();
        Ok(ends.windows(2).map(|ends| out.slice(ends[0]..ends[1])).collect())
    }

    fn put_line(
        &self,
        encoders: &[ColumnEncoder],
        row: usize,
        protects_first: bool,
        value: &mut BytesMut,
        out: &mut BytesMut,
    ) {
        for (index, encoder) in encoders.iter().enumerate() {
            if index > 0 {
                out.put_u8(self.options.delimiter);
            }
            if encoder.is_null(row) {
                out.put_slice(self.options.null.as_bytes());
            } else {
                value.clear();
                encoder.write(row, value);
                let is_forced = self.force_quote[index] && self.options.format == CopyFormat::Csv;
                self.put_text(value, is_forced || (protects_first && index == 0), out);
            }
        }
        out.put_u8(b'\n');
    }

    /// A protected value is quoted, or in the text format has its first character escaped.
    fn put_text(&self, mut text: &[u8], is_protected: bool, out: &mut BytesMut) {
        let CopyOptions { format, delimiter, quote, escape, ref null, .. } = self.options;
        if format == CopyFormat::Text {
            if is_protected && !text.is_empty() {
                out.put_u8(b'\\');
                // After a backslash, a letter or a digit might not stand for itself.
                if let [first @ ..0x80, rest @ ..] = text {
                    out.put_slice(format!("{first:03o}").as_bytes());
                    text = rest;
                }
            }
            for &byte in text {
                match ESCAPES.iter().find(|escape| byte < b' ' && escape.1 == byte) {
                    Some(&(letter, _)) => out.put_slice(&[b'\\', letter]),
                    None if byte == b'\\' || byte == delimiter => out.put_slice(&[b'\\', byte]),
                    None => out.put_u8(byte),
                }
            }
            return;
        }
        let needs_quotes = text == null.as_bytes()
            || (text == b"\\." && self.columns.len() == 1)
            || text.iter().any(|byte| [delimiter, quote, b'\n', b'\r'].contains(byte));
        if !is_protected && !needs_quotes {
            return out.put_slice(text);
        }
        out.put_u8(quote);
        for &byte in text {
            if byte == quote || byte == escape {
                out.put_u8(escape);
            }
            out.put_u8(byte);
        }
        out.put_u8(quote);
    }
}
