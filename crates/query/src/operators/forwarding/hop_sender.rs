//! One task's part in one hop: sorting rows by the peer that takes them next, and sending them.
//!
//! While it travels, a row has one more column: how far it has to go, or for a broadcast how many
//! tasks it must reach.

use std::sync::Arc;

use bytes::Bytes;
use datafusion::arrow::array::{AsArray, RecordBatch, UInt32Array};
use datafusion::arrow::compute::{concat_batches, take_record_batch};
use datafusion::arrow::datatypes::UInt32Type;
use datafusion::common::Result;
use futures::{StreamExt, TryStreamExt, stream};
use understudy_placement::WorkerId;

use super::ring::Hop;
use crate::batches::Batches;
use crate::failure::Failure;
use crate::transport::{Address, Peers, Request, SequenceNumber, encode_compressed};

/// About how much is sent to each peer at once.
const MESSAGE_BYTES: usize = 128 << 10;

/// Every task of the system sends at the same time. With a message to each peer under way, they
/// fill the network's queues for so long that heartbeats seem lost.
const BYTES_IN_FLIGHT: usize = 64 << 10;

/// What a value counts as, if its width varies.
const VARYING_BYTES: usize = 64;

pub(super) struct HopSender {
    pub network: Arc<Peers>,
    pub hop: Hop,
    pub peers: Vec<(WorkerId, Address)>,
    pub broadcasts: bool,
}

impl HopSender {
    pub async fn carry(self, mut rows: Batches) -> Result<(), Failure> {
        let flush_bytes = MESSAGE_BYTES * if self.broadcasts { 1 } else { self.peers.len() };
        let (mut pending, mut bytes, mut number) = (Vec::new(), 0, 1);
        while let Some(batch) = rows.try_next().await? {
            let widths = batch
                .columns()
                .iter()
                .map(|column| column.data_type().primitive_width().unwrap_or(VARYING_BYTES));
            bytes += batch.num_rows() * widths.sum::<usize>();
            pending.push(batch);
            if bytes >= flush_bytes {
                self.send(std::mem::take(&mut pending), number, false).await?;
                (bytes, number) = (0, number + 1);
            }
        }
        drop(rows);
        self.send(pending, number, true).await
    }

    async fn send(
        &self,
        pending: Vec<RecordBatch>,
        number: u64,
        last: bool,
    ) -> Result<(), Failure> {
        let messages = self.sort(pending)?.into_iter().enumerate();
        let messages: Vec<_> =
            messages.filter(|(_, batches)| last || !batches.is_empty()).collect();
        // The sender is as far behind its nth peer as that is ahead, so each of a mailbox's senders
        // has another n.
        let post = |(sender, batches): (usize, Bytes)| async move {
            let ((peer, address), sequence) =
                (self.peers[sender], SequenceNumber { sender, number, last });
            self.network
                .call_with_resends(peer, &Request::Post { address, sequence, batches })
                .await
        };
        let bytes: usize = messages.iter().map(|(_, batches)| batches.len()).sum();
        let at_once = (messages.len() * BYTES_IN_FLIGHT / bytes.max(1)).max(1);
        let mut posted = stream::iter(messages).map(post).buffer_unordered(at_once).boxed();
        while posted.try_next().await?.is_some() {}
        Ok(())
    }

    /// Each peer's rows, encoded.
    fn sort(&self, pending: Vec<RecordBatch>) -> Result<Vec<Bytes>> {
        let Some(first) = pending.first() else { return Ok(vec![Bytes::new(); self.peers.len()]) };
        let rows = concat_batches(first.schema_ref(), &pending)?;
        let width = rows.num_columns() - 1;
        let mut by_peer = vec![(Vec::new(), Vec::new()); self.peers.len()];
        let mut give = |peer: u32, row: u32, rest: u32| {
            by_peer[peer as usize].0.push(row);
            by_peer[peer as usize].1.push(rest);
        };
        for (row, &to_go) in (0..).zip(rows.column(width).as_primitive::<UInt32Type>().values()) {
            if self.broadcasts {
                let copies = (0..self.hop.peers)
                    .filter_map(|peer| Some((peer, self.hop.fan_out(to_go, peer)?)));
                copies.for_each(|(peer, rest)| give(peer, row, rest));
            } else {
                let (peer, rest) = self.hop.step(to_go);
                give(peer, row, rest);
            }
        }
        let encode = |(chosen, rest): (Vec<u32>, Vec<u32>)| {
            if chosen.is_empty() {
                return Ok(Bytes::new());
            }
            let (schema, mut columns, _) =
                take_record_batch(&rows, &UInt32Array::from(chosen))?.into_parts();
            columns[width] = Arc::new(UInt32Array::from(rest));
            encode_compressed(&RecordBatch::try_new(schema, columns)?)
        };
        by_peer.into_iter().map(encode).collect()
    }
}
