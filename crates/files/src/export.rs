//! Writing a stream of batches as files, on whichever node has the stream.

use std::io::{BufWriter, Write};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use arrow::array::RecordBatch;
use flate2::write::GzEncoder;
use futures::{Stream, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use understudy_budget::{Claim, FairQueue, Permit, UserId, free_memory_bytes, heap_bytes};
use understudy_host::Host;
use understudy_values::{Result, ResultColumn, SqlError, SqlState, TimeZone};

use crate::batches::{MAX_PART_BYTES, written_bytes};
use crate::columnar::ParquetWriter;
use crate::progress::{Counts, MeterId, Reporter};
use crate::text::{CopyFormat, CopyOptions, Encoder};
use crate::{Location, Permission, Readers, Target, aside_with_budget};

/// A folder's file is ended once it has this size, so that a store can move it in one request.
const FILE_BYTES: u64 = 256 << 20;
const TEXT_BUFFER_BYTES: usize = 256 << 10;
/// Of the rows that are encoded at once.
const MAX_FILLER_BYTES: usize = 8 << 20;

/// A batch is copied several times as it is read and encoded, mostly outside its statement's
/// budget. So those of over this fraction of the node's memory take turns, from before they are
/// read.
const LARGE_BATCH_SHARE: usize = 32;
/// The holder may be waiting for its rows or writing to a hung mount, and must not stop the others.
const TURN_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TURN_WAIT: Duration = Duration::from_secs(30);

async fn turn_for(bytes: usize) -> Option<Permit> {
    static TURNS: LazyLock<FairQueue> = LazyLock::new(|| FairQueue::new(1, TURN_TIMEOUT));
    if bytes <= free_memory_bytes().saturating_add(heap_bytes()) / LARGE_BATCH_SHARE {
        return None;
    }
    tokio::time::timeout(MAX_TURN_WAIT, TURNS.acquire(UserId::current(), Claim::Slots(1)))
        .await
        .ok()
}

/// The format of a file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FileFormat {
    Parquet,
    Text(CopyOptions),
}

/// How a whole text file is compressed, or each page of a Parquet file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Compression {
    None,
    Gzip,
    Zstd,
    /// Only for Parquet.
    Snappy,
}

/// What is to be written, and where.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Export {
    pub location: Location,
    /// If so, each writer makes files there under random names, and none if it has no rows.
    /// Otherwise `location` is the one file, and there is one writer.
    pub is_folder: bool,
    pub format: FileFormat,
    pub compression: Compression,
    pub columns: Arc<[ResultColumn]>,
    pub time_zone: TimeZone,
    pub meter: MeterId,
}

/// A file that is whole and durable.
#[derive(Debug, Serialize, Deserialize)]
pub struct WrittenFile {
    pub name: String,
    pub rows: u64,
}

impl Export {
    /// Writes `batches`, with about `memory_bytes` of buffers. If that fails or is dropped, no file
    /// is finished with only some of its rows.
    pub async fn write<E: From<SqlError>>(
        &self,
        host: &Host,
        memory_bytes: usize,
        batches: impl Stream<Item = Result<RecordBatch, E>> + Unpin,
    ) -> Result<Vec<WrittenFile>, E> {
        self.write_with_permission(host, memory_bytes, batches, Box::new(|| Ok(()))).await
    }

    /// The same. If its one file is an object in a store, that appears only with `permission`.
    pub async fn write_with_permission<E: From<SqlError>>(
        &self,
        host: &Host,
        memory_bytes: usize,
        mut batches: impl Stream<Item = Result<RecordBatch, E>> + Unpin,
        permission: Permission,
    ) -> Result<Vec<WrittenFile>, E> {
        let (sender, receiver) = mpsc::channel(1);
        let (export, host) = (self.clone(), host.clone());
        let writing =
            aside_with_budget(move || export.write_files(host, memory_bytes, receiver, permission));
        // Each batch is expected to be as large as the one before it.
        let mut bytes = MAX_PART_BYTES;
        loop {
            let mut turn = turn_for(bytes).await;
            let batch = batches.try_next().await?;
            let is_end = batch.is_none();
            bytes = batch.iter().flat_map(RecordBatch::columns).map(|it| written_bytes(it)).sum();
            if turn.is_none() {
                turn = turn_for(bytes).await;
            }
            // The thread stops listening only when it has failed.
            if sender.send(batch.map(|batch| (turn, batch))).await.is_err() || is_end {
                return Ok(writing.await?);
            }
        }
    }

    /// How the names of its files end.
    pub fn extension(&self) -> String {
        let FileFormat::Text(options) = &self.format else { return ".parquet".to_owned() };
        let format = match options.format {
            CopyFormat::Text => ".txt",
            CopyFormat::Csv => ".csv",
            CopyFormat::Binary => ".bin",
        };
        match self.compression {
            Compression::Gzip => format!("{format}.gz"),
            Compression::Zstd => format!("{format}.zst"),
            Compression::None | Compression::Snappy => format.to_owned(),
        }
    }

    /// `None` marks the end of the batches, and so tells it from a sender that has gone.
    fn write_files(
        &self,
        host: Host,
        memory_bytes: usize,
        mut batches: mpsc::Receiver<Option<(Option<Permit>, RecordBatch)>>,
        permission: Permission,
    ) -> Result<Vec<WrittenFile>> {
        let (mut reporter, mut written) = (Reporter::new(host.clone(), self.meter), Vec::new());
        let start = || {
            let location = self.location.join(&format!("{:x}", host.random()));
            self.start(&location, None, memory_bytes)
        };
        let start_only = || self.start(&self.location, Some(permission), memory_bytes);
        let mut open = (!self.is_folder).then(start_only).transpose()?;
        let abandoned = || SqlState::QUERY_CANCELED.error("the export was abandoned");
        while let Some((_turn, batch)) = batches.blocking_recv().ok_or_else(abandoned)? {
            if batch.num_rows() == 0 {
                continue;
            }
            host.make_way();
            let (mut file, mut writer) = open.take().map_or_else(start, Ok)?;
            let (before, rows) = (writer.size(), batch.num_rows() as u64);
            writer.write(&batch)?;
            file.rows += rows;
            reporter.add(Counts { bytes: writer.size() - before, rows, rejected_rows: 0 });
            if self.is_folder && writer.size() >= FILE_BYTES {
                written.push(writer.finish().map(|()| file)?);
            } else {
                open = Some((file, writer));
            }
        }
        if let Some((file, writer)) = open {
            written.push(writer.finish().map(|()| file)?);
        }
        Ok(written)
    }

    fn start(
        &self,
        location: &Location,
        permission: Option<Permission>,
        memory_bytes: usize,
    ) -> Result<(WrittenFile, Writer)> {
        let target = match permission {
            None => location.create(Readers::Everybody)?,
            Some(permission) => location.create(Readers::Everybody)?.guarded(permission),
        };
        let writer = match &self.format {
            FileFormat::Parquet => {
                let compression = match self.compression {
                    Compression::None => parquet::basic::Compression::UNCOMPRESSED,
                    Compression::Gzip => parquet::basic::Compression::GZIP(Default::default()),
                    Compression::Zstd => parquet::basic::Compression::ZSTD(Default::default()),
                    Compression::Snappy => parquet::basic::Compression::SNAPPY,
                };
                let writer = ParquetWriter::new(target, &self.columns, compression, memory_bytes)?;
                Writer::Parquet(Box::new(writer))
            }
            FileFormat::Text(options) => {
                let encoder = Encoder::new(options.clone(), self.columns.clone(), self.time_zone)?;
                let output = Compressor::new(target, self.compression).map_err(Target::explain)?;
                let mut output = BufWriter::with_capacity(TEXT_BUFFER_BYTES, output);
                output
                    .write_all(&encoder.header()?.unwrap_or_default())
                    .map_err(Target::explain)?;
                Writer::Text(Box::new((encoder, output)))
            }
        };
        Ok((WrittenFile { name: location.name().to_owned(), rows: 0 }, writer))
    }
}

enum Writer {
    Parquet(Box<ParquetWriter>),
    Text(Box<(Encoder, BufWriter<Compressor>)>),
}

impl Writer {
    fn write(&mut self, batch: &RecordBatch) -> Result<()> {
        match self {
            Writer::Parquet(writer) => writer.write(batch),
            Writer::Text(text) => {
                let (encoder, output) = &mut **text;
                let step = (MAX_FILLER_BYTES / encoder.max_filler_bytes().max(1)).max(1);
                (0..batch.num_rows()).step_by(step).try_for_each(|start| {
                    let rows =
                        encoder.encode(&batch.slice(start, step.min(batch.num_rows() - start)))?;
                    rows.iter().try_for_each(|row| output.write_all(row)).map_err(Target::explain)
                })
            }
        }
    }

    fn size(&self) -> u64 {
        match self {
            Writer::Parquet(writer) => writer.size(),
            Writer::Text(text) => text.1.get_ref().target().size(),
        }
    }

    fn finish(self) -> Result<()> {
        let target = match self {
            Writer::Parquet(writer) => writer.finish()?,
            Writer::Text(text) => {
                let (encoder, mut output) = *text;
                let ended = output.write_all(&encoder.trailer().unwrap_or_default());
                ended.and_then(|()| output.into_inner()?.finish()).map_err(Target::explain)?
            }
        };
        target.finish().map(drop)
    }
}

enum Compressor {
    None(Target),
    Gzip(GzEncoder<Target>),
    Zstd(zstd::Encoder<'static, Target>),
}

impl Compressor {
    fn new(target: Target, compression: Compression) -> std::io::Result<Compressor> {
        Ok(match compression {
            Compression::None | Compression::Snappy => Compressor::None(target),
            Compression::Gzip => Compressor::Gzip(GzEncoder::new(target, Default::default())),
            Compression::Zstd => Compressor::Zstd(zstd::Encoder::new(target, 0)?),
        })
    }

    fn target(&self) -> &Target {
        match self {
            Compressor::None(target) => target,
            Compressor::Gzip(encoder) => encoder.get_ref(),
            Compressor::Zstd(encoder) => encoder.get_ref(),
        }
    }

    fn finish(self) -> std::io::Result<Target> {
        match self {
            Compressor::None(target) => Ok(target),
            Compressor::Gzip(encoder) => encoder.finish(),
            Compressor::Zstd(encoder) => encoder.finish(),
        }
    }
}

impl Write for Compressor {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        match self {
            Compressor::None(target) => target.write(bytes),
            Compressor::Gzip(encoder) => encoder.write(bytes),
            Compressor::Zstd(encoder) => encoder.write(bytes),
        }
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}
