//! This crate's decoders, for the fuzzer.

use understudy_formats::{Format, unseal};
use understudy_host::codec::{self, exercise};
use understudy_placement::SliceId;

use crate::entry::Entry;
use crate::log::{self, Batch, FileName};
use crate::machine::Machine;
use crate::messages::{
    Ack, Admission, Chunk, Heartbeat, HeartbeatReply, PeerLogReport, RecordSnapshot,
    ReplicationRequest, Reply, Request, Retained,
};
use crate::recovery::checkpoint::{Checkpoint, CheckpointFile};
use crate::third_copy::Span;

/// Decodes the bytes as every kind of message that a worker accepts.
pub fn messages(bytes: &[u8]) {
    exercise::<Heartbeat>(bytes);
    exercise::<HeartbeatReply>(bytes);
    exercise::<ReplicationRequest>(bytes);
    exercise::<Vec<Ack>>(bytes);
    exercise::<(SliceId, Request)>(bytes);
    exercise::<Reply>(bytes);
    exercise::<PeerLogReport>(bytes);
    exercise::<Option<Admission>>(bytes);
    exercise::<Option<Retained>>(bytes);
    exercise::<Option<RecordSnapshot>>(bytes);
    exercise::<Option<Span>>(bytes);
    exercise::<Vec<Entry>>(bytes);
    exercise::<Result<Chunk, String>>(bytes);
}

/// A log file, and then one batch whose checksum is taken to match.
pub fn log<M: Machine>(bytes: &[u8]) {
    let Some(marker) = bytes.first_chunk().filter(|_| bytes.len() >= log::HEADER_BYTES) else {
        return;
    };
    let format = Format::CURRENT;
    let file = FileName { number: 0, marker: u64::from_le_bytes(*marker), format };
    for batch in log::batches(bytes, file).chain([Batch {
        offset: 0,
        first: Default::default(),
        format,
        framed: bytes,
    }]) {
        for (_, record) in batch.records().unwrap_or_default() {
            _ = Entry::files::<M>(record.entries().map_or(&[][..], |(_, entries)| entries));
        }
    }
}

/// A checkpoint whose checksum is taken to match.
pub fn checkpoint<M: Machine>(context: &M::Context, bytes: &[u8]) {
    _ = unseal::<CheckpointFile>(bytes);
    let body = bytes.get(size_of::<Format>()..).unwrap_or_default();
    if let Ok(Checkpoint { slice, snapshot, .. }) = codec::decode(body)
        && let Ok(machine) = M::restore(context, slice, snapshot)
    {
        M::files_of_snapshot(&machine.snapshot());
        M::encode(machine.snapshot());
    }
}
