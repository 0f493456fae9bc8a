//! `COPY .. TO STDOUT`: a query's batches, encoded as the client reads them.

use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::{BufMut, Bytes, BytesMut};
use understudy_dialect::{ColumnEncoder, Format, Result, ResultColumn, TimeZone, reserve};

use super::{ESCAPES, SIGNATURE, named_by};
use crate::results::Rows;
use crate::services::Services;
use crate::syntax::{CopyFormat, CopyOptions};

/// The data of `COPY .. TO STDOUT`.
pub struct CopyOut {
    services: Services,
    rows: Rows,
    encoder: Arc<Encoder>,
    header: Option<Bytes>,
    trailer: Option<Bytes>,
    has_ended: bool,
    count: u64,
}

struct Encoder {
    options: CopyOptions,
    columns: Arc<[ResultColumn]>,
    force_quote: Vec<bool>,
    time_zone: TimeZone,
}

impl CopyOut {
    pub(crate) fn new(
        services: Services,
        rows: Rows,
        options: &CopyOptions,
        time_zone: TimeZone,
    ) -> Result<CopyOut> {
        let names: Vec<_> = rows.columns.iter().map(|column| &*column.name).collect();
        let force_quote = named_by(&options.force_quote, &names)?;
        let encoder = Encoder {
            options: options.clone(),
            columns: rows.columns.clone(),
            force_quote,
            time_zone,
        };
        let (header, trailer) = match options.format {
            CopyFormat::Binary => {
                (Some([SIGNATURE, &[0; 8]].concat().into()), Some(Bytes::from_static(&[0xff; 2])))
            }
            _ => (options.header.then(|| encoder.header()), None),
        };
        Ok(CopyOut {
            services,
            rows,
            encoder: Arc::new(encoder),
            header,
            trailer,
            has_ended: false,
            count: 0,
        })
    }

    pub fn format(&self) -> Format {
        self.encoder.options.format.of_values()
    }

    pub fn columns(&self) -> usize {
        self.encoder.columns.len()
    }

    /// Some rows, each to be sent as one `CopyData` message.
    pub async fn next(&mut self) -> Result<Option<Vec<Bytes>>> {
        let mut messages = Vec::new();
        while messages.is_empty() && !self.has_ended {
            if let Some(batch) = self.rows.next().await? {
                self.count += batch.num_rows() as u64;
                let encoder = self.encoder.clone();
                messages = self.services.compute(move || encoder.encode(&batch)).await??;
            } else {
                self.has_ended = true;
                messages.extend(self.trailer.take());
            }
        }
        match (self.header.take(), self.format()) {
            // Clients expect the signature in the same message as what follows it.
            (Some(header), Format::Binary) => {
                messages[0] = [header, messages[0].clone()].concat().into()
            }
            (Some(header), Format::Text) => messages.insert(0, header),
            (None, _) => {}
        }
        Ok((!messages.is_empty()).then_some(messages))
    }

    /// The command tag, once `next` has given `None`.
    pub fn tag(&self) -> String {
        format!("COPY {}", self.count)
    }
}

impl Encoder {
    fn header(&self) -> Bytes {
        let mut line = BytesMut::new();
        for (index, column) in self.columns.iter().enumerate() {
            line.extend((index > 0).then_some(self.options.delimiter));
            self.put_text(column.name.as_bytes(), false, &mut line);
        }
        line.put_u8(b'\n');
        line.freeze()
    }

    fn encode(&self, batch: &RecordBatch) -> Result<Vec<Bytes>> {
        let format = self.options.format.of_values();
        let encoders = (batch.columns().iter().zip(&*self.columns))
            .map(|(array, column)| {
                ColumnEncoder::new(array, column.sql_type, format, self.time_zone)
            })
            .collect::<Result<Vec<_>>>()?;
        let (mut out, mut value, mut ends) = (BytesMut::new(), BytesMut::new(), vec![0]);
        let padding = self.columns.iter().map(|column| column.sql_type.max_padding()).sum();
        for row in 0..batch.num_rows() {
            reserve(padding)?;
            if format == Format::Binary {
                out.put_i16(encoders.len() as i16);
                encoders.iter().for_each(|encoder| encoder.write_field(row, &mut out));
            } else {
                self.put_line(&encoders, row, &mut value, &mut out);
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
