//! What a layer above needs in order to keep its own results for a segment, as rollups are kept.

use std::any::Any;
use std::hash::Hash;
use std::sync::Arc;

use roaring::RoaringBitmap;
use xxhash_rust::xxh3::Xxh3;

use super::{PartView, Seen, TableView};
use crate::Settings;
use crate::store::{Decoded, FileUser};

/// No piece of a file lies at these offsets, and nothing else is cached under them.
const FIRST_CACHED_AT: u64 = 1 << 62;

struct Derived {
    name: u128,
    value: Arc<dyn Any + Send + Sync>,
    bytes: usize,
}

impl Decoded for Derived {
    fn memory_bytes(&self) -> usize {
        self.bytes
    }
}

fn cached_at(name: u128) -> u64 {
    FIRST_CACHED_AT | name as u64 >> 2
}

impl TableView {
    /// About how many segments and runs it has. It lists none of them.
    pub fn part_count(&self) -> usize {
        self.parts.len()
    }
}

impl PartView {
    /// Those of its worker.
    pub fn settings(&self) -> &Settings {
        self.store().settings()
    }

    /// If it shows all that its reader sees of a segment, a hash of that segment's name and
    /// contents. It is the same for every reader, and after a restart.
    pub fn segment_name(&self) -> Option<u128> {
        let (segment, mut hasher) = (self.whole_segment()?, Xxh3::new());
        (segment.file, segment.root().checksum).hash(&mut hasher);
        Some(hasher.digest128())
    }

    /// Puts a value of so many `bytes` in the block cache, until this segment is dropped at latest.
    pub fn keep_derived<T: Any + Send + Sync>(&self, name: u128, value: Arc<T>, bytes: usize) {
        if let Some(segment) = self.part().segment() {
            self.store().keep((segment.file, cached_at(name)), Derived { name, value, bytes });
        }
    }

    /// What was last [kept](Self::keep_derived) under this name, if it is still there.
    pub fn derived<T: Any + Send + Sync>(&self, name: u128) -> Option<Arc<T>> {
        let file = self.part().segment()?.file;
        let kept = self.store().in_cache::<Derived>(file, cached_at(name))?;
        kept.value.clone().downcast().ok().filter(|_| kept.name == name)
    }
}

impl Seen {
    /// How many of the part's rows the reader did not see.
    pub fn unseen_rows(&self) -> u64 {
        self.0.len()
    }

    /// Adds its encoding to `bytes`.
    pub fn write(&self, bytes: &mut Vec<u8>) {
        self.0.serialize_into(bytes).expect("a vector takes any bytes");
    }

    /// Takes one from the start of `bytes`.
    pub fn read(bytes: &mut &[u8]) -> Option<Seen> {
        RoaringBitmap::deserialize_from(bytes).ok().map(|unseen| Seen(Arc::new(unseen)))
    }
}
