//! Batches into pages, and back.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use datafusion_common::Result;
use futures::{Stream, StreamExt, TryStreamExt};
use tokio::time::{Instant, timeout_at};
use understudy_budget::Budget;
use understudy_placement::WorkerId;
use understudy_rows::split_batch;
use understudy_values::held_bytes;

use super::{Count, FragmentId, Page, RowCounts};
use crate::batches::{Batches, compact, in_safe_batches};
use crate::failure::Failure;
use crate::memory::is_frugal;
use crate::pools::take_processor_time;

pub const PAGE_BYTES: usize = 512 << 10;
/// A page holds whole batches. However much memory a worker has, a larger one than this is cut, so
/// that no page comes near the network's size limit.
const MAX_PIECE_BYTES: usize = 64 << 20;

/// How long rows wait for a page to fill. A result that fits one page can be retried alone, so not
/// too briefly.
const LINGER: Duration = Duration::from_millis(100);

/// Pages of about `page_bytes`, counted as sent by `sender`. The last says that it is.
pub fn paginate(
    batches: Batches,
    page_bytes: usize,
    row_counts: Arc<RowCounts>,
    sender: (FragmentId, WorkerId),
) -> impl Stream<Item = Result<Page, Failure>> + Send {
    let in_pieces = |batch| {
        let most = if is_frugal() { PAGE_BYTES } else { MAX_PIECE_BYTES };
        let pieces = split_batch(batch, most, |column| held_bytes(column));
        futures::stream::iter(pieces.into_iter().map(Ok))
    };
    let batches: Batches = batches.map_ok(in_pieces).try_flatten().boxed();
    futures::stream::try_unfold(Some(in_safe_batches(batches).boxed()), move |batches| {
        let row_counts = row_counts.clone();
        async move {
            let Some(mut batches) = batches else { return Ok(None) };
            let (mut page, mut rows_sent, mut deadline) = (Encoder::default(), 0, None);
            let mut last = false;
            while !last && page.len() < page_bytes {
                let next = match deadline {
                    None => batches.next().await,
                    Some(deadline) => match timeout_at(deadline, batches.next()).await {
                        Ok(next) => next,
                        Err(_) => break,
                    },
                };
                match next.transpose()? {
                    None => last = true,
                    Some(batch) if batch.num_rows() == 0 => {}
                    Some(batch) => {
                        page.push(&batch)?;
                        rows_sent += batch.num_rows() as u64;
                        // Batches without columns take no room, and would never fill the page.
                        if *deadline.get_or_insert_with(|| Instant::now() + LINGER) < Instant::now()
                        {
                            break;
                        }
                    }
                }
            }
            row_counts.add([(sender, Count { rows_sent, ..Count::default() })]);
            let (encoded, own) = (page.finish()?, Budget::current());
            let own = own.as_ref().map_or(Duration::ZERO, take_processor_time);
            let page = row_counts.page(encoded, last, own);
            Ok(Some((page, (!last).then_some(batches))))
        }
    })
}

pub fn encode_batches<'b>(batches: impl IntoIterator<Item = &'b RecordBatch>) -> Result<Bytes> {
    let mut encoder = Encoder::default();
    batches.into_iter().try_for_each(|batch| encoder.push(batch))?;
    encoder.finish()
}

pub fn decode_batches(encoded: &[u8]) -> Result<Vec<RecordBatch>> {
    if encoded.is_empty() {
        return Ok(Vec::new());
    }
    Ok(StreamReader::try_new(encoded, None)?.collect::<Result<_, _>>()?)
}

#[derive(Default)]
struct Encoder(Option<StreamWriter<Vec<u8>>>);

impl Encoder {
    fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        let writer = match &mut self.0 {
            Some(writer) => writer,
            none => none.insert(StreamWriter::try_new(Vec::new(), batch.schema_ref())?),
        };
        Ok(writer.write(&compact(batch)?)?)
    }

    fn len(&self) -> usize {
        self.0.as_ref().map_or(0, |writer| writer.get_ref().len())
    }

    fn finish(self) -> Result<Bytes> {
        let mut page = self.0.map(StreamWriter::into_inner).transpose()?.unwrap_or_default();
        // The few bytes that follow a long value have doubled the buffer.
        page.shrink_to(page.len() + 2 * PAGE_BYTES);
        Ok(page.into())
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::BinaryViewArray;

    use super::*;

    #[tokio::test]
    async fn a_frugal_page_has_one_long_value_and_takes_little_more_room() {
        const LONG: usize = 8_000_000;
        let values = BinaryViewArray::from_iter_values([vec![1; LONG], vec![2; LONG]]);
        let batch = RecordBatch::try_from_iter([("v", Arc::new(values) as _)]).unwrap();
        let batches = futures::stream::iter([Ok(batch)]).boxed();
        let pages = paginate(batches, PAGE_BYTES, Arc::default(), (1, WorkerId(0)));
        let room =
            pages.map_ok(|page| page.batches.try_into_mut().unwrap_or_default().capacity() / LONG);
        let query = Budget::until_dropped();
        query.budget().set_frugal(true);
        let room: Vec<_> = query.budget().attach(room.try_collect()).await.unwrap();
        assert_eq!(room, [1, 1, 0]);
    }
}
