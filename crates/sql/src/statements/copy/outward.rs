//! `COPY .. TO STDOUT`: a query's batches, encoded as the client reads them.

use std::sync::Arc;

use bytes::Bytes;
use understudy_compiler::services::Services;
use understudy_files::text::{CopyOptions, Encoder};
use understudy_values::{Format, Result, TimeZone};

use crate::results::Rows;

/// The data of `COPY .. TO STDOUT`.
pub struct CopyOut {
    services: Services,
    pub(crate) rows: Rows,
    encoder: Arc<Encoder>,
    header: Option<Bytes>,
    trailer: Option<Bytes>,
    has_ended: bool,
    count: u64,
}

impl CopyOut {
    pub(crate) fn new(
        services: Services,
        rows: Rows,
        options: &CopyOptions,
        time_zone: TimeZone,
    ) -> Result<CopyOut> {
        let encoder = Encoder::new(options.clone(), rows.columns.clone(), time_zone)?;
        let (header, trailer) = (encoder.header()?, encoder.trailer());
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
        self.encoder.format()
    }

    pub fn columns(&self) -> usize {
        self.rows.columns.len()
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
