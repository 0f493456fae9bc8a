//! Reading what is left of the slices' machines in a file that no worker serves any more.

use bytes::Bytes;
use understudy_formats::{Encoded, unseal};

use crate::entry::{Body, Entry};
use crate::log::{self, FileName};
use crate::machine::{MachineError, slice_of_file};
use crate::recovery::checkpoint::{Checkpoint, CheckpointFile};
use crate::third_copy::StoredSnapshot;

/// What a checkpoint, a third worker's snapshot or a file of the log has of the machines.
#[derive(Default)]
pub struct Remains {
    /// As from [`Machine::encode`](crate::Machine::encode).
    pub snapshot: Option<Encoded>,
    /// Each is a [`Machine::Entry`](crate::Machine::Entry), of any slice.
    pub entries: Vec<Encoded>,
}

impl Remains {
    /// `None` if the name, which has no directory, is not that of such a file.
    pub fn of(name: &str, contents: &Bytes) -> Result<Option<Remains>, MachineError> {
        let mut remains = Remains::default();
        if let Some(file) = FileName::parse(name) {
            for batch in log::batches(contents, file) {
                for (_, record) in batch.records()? {
                    remains.add(record.entries().map_or(&[], |(_, entries)| entries));
                }
            }
        } else if name.contains(".snapshot-") {
            remains.snapshot = Some(unseal::<StoredSnapshot>(contents)?.encoded);
        } else if name.ends_with(".checkpoint") || slice_of_file(&format!("{name}/")).is_some() {
            let Checkpoint { snapshot, tail, .. } = unseal::<CheckpointFile>(contents)?.checkpoint;
            remains.snapshot = Some(snapshot).filter(|it| !it.bytes().is_empty());
            remains.add(&tail);
        } else {
            return Ok(None);
        }
        Ok(Some(remains))
    }

    fn add(&mut self, entries: &[Entry]) {
        self.entries.extend(entries.iter().filter_map(|entry| match &entry.body {
            Body::Machine(encoded) => Some(encoded.clone()),
            Body::Noop | Body::Compare => None,
        }));
    }
}
