//! Rows that are held back: in memory while they are few, and then in a file.

use std::io::{self, BufWriter, Read};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::{Buf, Bytes};
use datafusion_common::{DataFusionError, Result};
use datafusion_execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryReservation};
use datafusion_execution::runtime_env::RuntimeEnv;
use datafusion_execution::{SpillFile, SpillWriter};
use futures::executor::block_on;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};

use crate::batches::Batches;
use crate::failure::Failure;

const MAX_BYTES_IN_MEMORY: usize = 16 << 20;
/// Nor does it keep more than this fraction of the pool, so that a session may keep one open.
const POOL_SHARE: usize = 32;

pub struct Spool {
    runtime: Arc<RuntimeEnv>,
    reservation: MemoryReservation,
    max_bytes_in_memory: usize,
    first: Vec<RecordBatch>,
    rest: Option<Overflow>,
    pub rows: usize,
}

/// The rows of a finished [`Spool`], which can be read any number of times.
pub struct Spooled {
    _reservation: MemoryReservation,
    first: Vec<RecordBatch>,
    rest: Option<Arc<dyn SpillFile>>,
    pub rows: usize,
}

struct Overflow {
    file: Arc<dyn SpillFile>,
    writer: StreamWriter<BufWriter<Box<dyn SpillWriter>>>,
}

impl Spool {
    pub fn new(runtime: &Arc<RuntimeEnv>) -> Spool {
        let reservation =
            MemoryConsumer::new("Spool").with_can_spill(true).register(&runtime.memory_pool);
        let max_bytes_in_memory = match runtime.memory_pool.memory_limit() {
            MemoryLimit::Finite(pool) => MAX_BYTES_IN_MEMORY.min(pool / POOL_SHARE),
            _ => MAX_BYTES_IN_MEMORY,
        };
        Spool {
            runtime: runtime.clone(),
            reservation,
            max_bytes_in_memory,
            first: Vec::new(),
            rest: None,
            rows: 0,
        }
    }

    /// One that keeps nothing in memory.
    pub fn on_disk(runtime: &Arc<RuntimeEnv>) -> Spool {
        Spool { max_bytes_in_memory: 0, ..Spool::new(runtime) }
    }

    /// Takes all of `batches`, of which at most `max_bytes_in_memory` stay out of the file.
    pub async fn hold(
        mut self,
        mut batches: Batches,
        max_bytes_in_memory: usize,
    ) -> Result<Spooled> {
        self.max_bytes_in_memory = self.max_bytes_in_memory.min(max_bytes_in_memory);
        while let Some(batch) = batches.try_next().await? {
            self.push(crate::batches::compact(&batch)?)?;
        }
        let rest = self.rest.map(Overflow::finish).transpose()?;
        Ok(Spooled { _reservation: self.reservation, first: self.first, rest, rows: self.rows })
    }

    /// Takes all of `batches` as fast as they come, and then gives them again.
    pub async fn fill(mut self, mut batches: Batches) -> Result<Batches> {
        while let Some(batch) = batches.try_next().await? {
            self.push(batch)?;
        }
        Ok(futures::stream::iter(self.drain()?).boxed())
    }

    pub fn push(&mut self, batch: RecordBatch) -> Result<()> {
        self.rows += batch.num_rows();
        let bytes = datafusion_common::utils::memory::get_record_batch_memory_size(&batch);
        let fits = self.reservation.size() + bytes <= self.max_bytes_in_memory;
        let overflow = match &mut self.rest {
            Some(overflow) => overflow,
            None if fits && self.reservation.try_grow(bytes).is_ok() => {
                self.first.push(batch);
                return Ok(());
            }
            none => {
                let file = self.runtime.disk_manager.create_tmp_file("holding a result")?;
                let writer =
                    StreamWriter::try_new_buffered(file.open_writer()?, batch.schema_ref())?;
                none.insert(Overflow { file, writer })
            }
        };
        Ok(overflow.writer.write(&crate::batches::compact(&batch)?)?)
    }

    /// What it holds apart from its file.
    pub fn bytes_in_memory(&self) -> usize {
        self.reservation.size()
    }

    /// The size of its file.
    pub fn bytes_on_disk(&self) -> u64 {
        self.rest.as_ref().and_then(|overflow| overflow.file.size()).unwrap_or(0)
    }

    /// The rows, in the order in which they came.
    pub fn drain(self) -> Result<impl Iterator<Item = Result<RecordBatch>> + Send> {
        let rest =
            self.rest.map(|overflow| open(overflow.finish()?)).transpose()?.into_iter().flatten();
        let reservation = self.reservation;
        let first = self.first.into_iter().map(Ok);
        Ok(first.chain(rest.inspect(move |_| _ = reservation.free())))
    }
}

impl Overflow {
    fn finish(mut self) -> Result<Arc<dyn SpillFile>> {
        self.writer.finish()?;
        self.writer.flush()?;
        Ok(self.file)
    }
}

impl Spooled {
    /// These columns of the rows, in the order in which the rows came.
    pub fn read(self: Arc<Self>, columns: Vec<usize>) -> Result<Batches> {
        Ok(self.read_all()?.map(move |batch| Ok(batch?.project(&columns)?)).boxed())
    }

    pub fn read_all(self: Arc<Self>) -> Result<Batches> {
        let rest = self.rest.clone().map(open).transpose()?.into_iter().flatten();
        let first = (0..self.first.len()).map(move |nth| Ok(self.first[nth].clone()));
        Ok(futures::stream::iter(first.chain(rest)).boxed())
    }
}

/// After a failure it gives that failure for ever, so that no reader takes it for the end.
fn open(file: Arc<dyn SpillFile>) -> Result<impl Iterator<Item = Result<RecordBatch>>> {
    let contents = Contents { chunk: Bytes::new(), rest: file.read_stream()? };
    let mut reader = Ok::<_, Failure>(StreamReader::try_new(contents, None)?);
    Ok(std::iter::from_fn(move || {
        let batch = match &mut reader {
            Ok(reader) => reader.next()?.map_err(|it| Failure::from(DataFusionError::from(it))),
            Err(failure) => Err(failure.clone()),
        };
        Some(batch.inspect_err(|failure| reader = Err(failure.clone())).map_err(Into::into))
    }))
}

/// What was written to a file. It keeps the file, which counts against its user until it is gone.
struct Contents {
    chunk: Bytes,
    rest: BoxStream<'static, Result<Bytes>>,
}

impl Read for Contents {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.chunk.is_empty() {
            // A node's own spills are read in place, so this waits only for another kind of file.
            let next = block_on(tokio::task::unconstrained(self.rest.try_next()));
            let next = next.map_err(|error| io::Error::other(Failure::from(error)))?;
            self.chunk = next.unwrap_or_default();
        }
        (&mut self.chunk).reader().read(into)
    }
}
