//! Writing rows as text, CSV or binary.

use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::{BufMut, Bytes, BytesMut};
use understudy_values::{ColumnEncoder, Format, Result, ResultColumn, TimeZone, reserve};

use super::{CopyFormat, CopyOptions, ESCAPES, Encoding, Header, SIGNATURE, named_by};

/// A load drops this from the start of its data, so a value that begins with it is protected.
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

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
        for (index, column) in self.columns.iter().enumerate() {
            line.extend((index > 0).then_some(self.options.delimiter));
            self.put_text(column.name.as_bytes(), false, &mut line);
        }
        line.put_u8(b'\n');
        self.transcode(&mut line, 0)?;
        Ok(line.freeze())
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
                self.put_line(&encoders, row, &mut value, &mut out);
                self.transcode(&mut out, ends[row])?;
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
                self.put_text(value, self.force_quote[index], out);
            }
        }
        out.put_u8(b'\n');
    }

    fn put_text(&self, text: &[u8], force_quote: bool, out: &mut BytesMut) {
        let CopyOptions { format, delimiter, quote, escape, ref null, .. } = self.options;
        if format == CopyFormat::Text {
            if text.starts_with(BYTE_ORDER_MARK) {
                out.put_u8(b'\\');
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
        let could_mislead = text == null.as_bytes()
            || (text == b"\\." && self.columns.len() == 1)
            || text.starts_with(BYTE_ORDER_MARK)
            || text.iter().any(|byte| [delimiter, quote, b'\n', b'\r'].contains(byte));
        if !force_quote && !could_mislead {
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
